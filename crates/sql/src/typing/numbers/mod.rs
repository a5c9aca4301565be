//! Infers which kind of number PostgreSQL has for each value: an integer of some width, a numeric or a float.
//!
//! Berth computes some values in a cheaper type. The year of a date is an integer, where PostgreSQL has a numeric or
//! a float. A small constant is a bigint, and until coercion a CASE or a UNION has the type of
//! its first arm. So PostgreSQL's kind is tracked through the bound plan, and the few operations whose answer depends
//! on it are changed: `extract(year FROM d) / 10` must keep its fraction, which a division of integers would drop.
//!
//! Upstream difference: every integer constant is a bigint, so `to_hex(-1)` has 16 digits.

mod early_types;
mod exact;
mod operands;
mod places;
mod range;
mod recursion;

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, DFSchemaRef, NullEquality};
use datafusion::error::Result;
use datafusion::functions::math::{log10, round};
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, Projection, RecursiveQuery, Subquery,
    Union, WindowFunctionDefinition, cast, lit,
};
use datafusion::scalar::ScalarValue;

use super::common_type::final_schema;
use super::integers::is_unsigned;
use super::quoted;
use crate::functions::aggregate::{SQL_SUM, SUM};
use crate::functions::datetime::extract;
use crate::functions::number::arithmetic::Arithmetic;
use crate::functions::number::arithmetic::wide::is_wide;
use crate::functions::number::bits;
use crate::functions::number::digits::ROUND_AS_NUMERIC;
use crate::search::rewrite_node;
use crate::suffix::{as_written, is_of_bigints};
use early_types::{check_digits_kept, with_types_found, with_types_kept, without_early_casts};
pub(crate) use operands::ONLY_OF_DOUBLES;
use operands::{take_own_type, type_operands, type_quoted, widen_reals};
pub(crate) use range::may_not_meet;

/// Of two that meet, the later wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Number {
    /// An array of integers. It comes first, since one that it meets may be of any numbers.
    Integers,
    Other,
    Integer,
    Bigint,
    /// A numeric that is always whole, and for which we may have an integer.
    Whole,
    /// We have a decimal, or a float for what no fixed scale has the [`range`] for.
    Numeric,
    /// A numeric that comes from an average, and so has been rounded.
    Mean,
    /// The same, but as large as a bigint may be. Seconds since 1970 count as one.
    WideMean,
    /// A double for which we may have an exact number.
    Double,
    Float,
}

impl Number {
    /// As PostgreSQL knows it.
    fn general(self) -> Number {
        if matches!(self, Number::Mean | Number::WideMean) { Number::Numeric } else { self }
    }
}

type Scope = HashMap<Column, Number>;

/// Call this once on a plan that was bound from SQL, when its parameters have been filled in.
pub fn follow_numbers(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(Follower::default().plan(plan)?.0.data)
}

/// The same, and the result's columns get the types of their kinds: a client or a new table knows of nothing else.
/// If it `is_wide`, arithmetic on decimals is done on plain numerics.
pub(crate) fn follow_numbers_to_result(plan: LogicalPlan, is_wide: bool) -> Result<LogicalPlan> {
    // The client may have been told the types of the narrow plan.
    let told = is_wide.then(|| follow_numbers_to_result(plan.clone(), false)).transpose()?;
    let (Transformed { data: plan, .. }, numbers) = Follower { is_wide, ..Follower::default() }.plan(plan)?;
    let plan = with_outputs(plan, |value, at, schema| take_own_type(value, numbers[at], schema))?;
    let Some(told) = told else { return Ok(plan) };
    let (told, now) = (final_schema(&told), final_schema(&plan));
    with_outputs(plan, |value, at, _| {
        let kind = range::as_told(now.field(at).data_type(), told.field(at).data_type());
        kind.map(|kind| *value = cast(std::mem::take(value), kind)).is_some()
    })
}

/// `retype` is given each output with its position, and tells whether it has changed it.
fn with_outputs(
    plan: LogicalPlan,
    retype: impl Fn(&mut Expr, usize, &DFSchema) -> bool,
) -> Result<LogicalPlan> {
    let typed = |(at, column): (usize, Column)| {
        let mut value = Expr::Column(column.clone());
        match retype(&mut value, at, plan.schema()) {
            true => value.alias_qualified(column.relation, column.name),
            false => value,
        }
    };
    let values: Vec<Expr> = plan.schema().columns().into_iter().enumerate().map(typed).collect();
    if values.iter().all(|value| matches!(value, Expr::Column(_))) {
        return Ok(plan);
    }
    Projection::try_new(values, Arc::new(plan)).map(LogicalPlan::Projection)
}

/// Makes plain numerics of the columns in which the arms [`may_not_meet`].
fn with_wide_arms(union: Union) -> Result<Transformed<LogicalPlan>> {
    let schemas = Vec::from_iter(union.inputs.iter().map(|arm| final_schema(arm)));
    let needs_room = |at: usize| {
        let kinds = || schemas.iter().map(|schema| schema.field(at).data_type());
        let finest =
            kinds().max_by_key(|kind| if let DataType::Decimal128(_, scale) = kind { *scale } else { 0 });
        !kinds().any(DataType::is_floating)
            && kinds().zip(finest.iter().cycle()).any(|(a, b)| may_not_meet(a, b))
    };
    let widened = Vec::from_iter((0..union.schema.fields().len()).map(needs_room));
    if !widened.contains(&true) {
        return Ok(Transformed::no(LogicalPlan::Union(union)));
    }
    let widen = |value: &mut Expr, at: usize, _: &DFSchema| {
        widened[at].then(|| *value = cast(std::mem::take(value), berth_types::NUMERIC)).is_some()
    };
    let arms =
        union.inputs.into_iter().map(|arm| with_outputs(Arc::unwrap_or_clone(arm), widen).map(Arc::new));
    Ok(Transformed::yes(LogicalPlan::Union(Union::try_new_with_loose_types(arms.collect::<Result<_>>()?)?)))
}

#[derive(Default)]
struct Follower {
    /// The input columns of each operator from the root down, as far as they are known.
    scopes: Vec<Scope>,
    /// Their schemas, with the types that they have come to have.
    schemas: Vec<DFSchemaRef>,
    /// Of the expressions that have been visited, and whose parents have not.
    pending: Vec<Number>,
    is_wide: bool,
}

impl Follower {
    /// Also gives the kind of each column.
    fn plan(&mut self, plan: LogicalPlan) -> Result<(Transformed<LogicalPlan>, Vec<Number>)> {
        let (mut inputs, first) = (Vec::new(), self.pending.len());
        let outer_schemas = self.schemas.len();
        self.scopes.push(Scope::new());
        let bound_term = match &plan {
            LogicalPlan::RecursiveQuery(query) => Some(query.recursive_term.clone()),
            _ => None,
        };
        let mut plan = plan.map_children(|input| {
            let (input, numbers) = self.plan(input)?;
            self.scope().extend(input.data.schema().columns().into_iter().zip(numbers.iter().copied()));
            self.schemas.push(input.data.schema().clone());
            inputs.push(numbers);
            Ok(input)
        })?;
        if let (LogicalPlan::RecursiveQuery(query), Some(term)) = (&mut plan.data, bound_term) {
            self.schemas.truncate(outer_schemas);
            plan.transformed |= self.make_room_for_rounds(query, term, &inputs[0])?;
        }
        let plan = plan
            .transform_data(without_early_casts)?
            .transform_data(|plan| quoted::in_set_operation(plan, final_schema))?
            .transform_data(|plan| match plan {
                LogicalPlan::Union(union) if self.is_wide => with_wide_arms(union),
                other => Ok(Transformed::no(other)),
            })?;
        let this = RefCell::new(&mut *self);
        let mut plan = plan
            .transform_data(|node| rewrite_node(node, |expr, schema| this.borrow_mut().expr(expr, schema)))?;
        if plan.transformed {
            plan = plan.map_data(|node| match node {
                LogicalPlan::Values(rows) => with_types_found(rows),
                LogicalPlan::RecursiveQuery(query) => with_types_kept(query),
                other => other.recompute_schema(),
            })?;
        }
        if let LogicalPlan::RecursiveQuery(query) = &plan.data {
            check_digits_kept(query)?;
        }
        let own = self.pending.split_off(first);
        let numbers = self.outputs(&plan.data, own, inputs);
        self.scopes.pop();
        self.schemas.truncate(outer_schemas);
        Ok((plan, numbers))
    }

    /// `term` is the recursive term as it was bound. Tells whether `query` has changed.
    #[inline(never)]
    fn make_room_for_rounds(
        &mut self,
        query: &mut RecursiveQuery,
        mut term: Arc<LogicalPlan>,
        first: &[Number],
    ) -> Result<bool> {
        let mut changed = false;
        // One column's places may pass to another in the next round.
        while let columns @ [_, ..] = &recursion::too_narrow(query, first)[..] {
            term = Arc::new(recursion::widen(query, columns, Arc::unwrap_or_clone(term))?);
            (query.recursive_term, changed) = (Arc::new(self.plan(term.as_ref().clone())?.0.data), true);
        }
        Ok(changed)
    }

    fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("an operator is being visited")
    }

    fn outputs(&mut self, plan: &LogicalPlan, own: Vec<Number>, inputs: Vec<Vec<Number>>) -> Vec<Number> {
        let width = plan.schema().fields().len();
        let widest = |rows: &mut dyn Iterator<Item = &[Number]>| {
            let wider =
                |all: Vec<Number>, row: &[Number]| all.iter().zip(row).map(|(a, b)| *a.max(b)).collect();
            rows.fold(vec![Number::Other; width], wider)
        };
        match plan {
            LogicalPlan::Projection(_) => own,
            LogicalPlan::Distinct(Distinct::On(node)) => own[node.on_expr.len()..][..width].to_vec(),
            LogicalPlan::Values(_) => widest(&mut own.chunks(width.max(1))),
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                widest(&mut inputs.iter().map(Vec::as_slice))
            }
            // Only INTERSECT and EXCEPT let NULLs match.
            LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
                widest(&mut inputs.iter().map(Vec::as_slice))
            }
            LogicalPlan::TableScan(scan)
                if as_written(scan.table_name.table()) == "generate_series()"
                    && !is_of_bigints(scan.table_name.table())
                    && plan.schema().field(0).data_type().is_integer() =>
            {
                vec![Number::Integer]
            }
            _ => {
                if matches!(plan, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)) {
                    self.scope().extend(plan.expressions().iter().map(as_column).zip(own));
                }
                if let LogicalPlan::Unnest(rows) = plan {
                    let sources = plan.schema().iter().zip(&rows.dependency_indices);
                    let items = sources.filter(|((_, field), at)| {
                        field.data_type().is_integer() && inputs[0].get(**at) == Some(&Number::Integers)
                    });
                    self.scope().extend(items.map(|(item, _)| (Column::from(item), Number::Integer)));
                }
                let scope = self.scope();
                let known = |(column, field): (Column, &FieldRef)| {
                    // `unnest` keeps the name of its array.
                    let number = scope.get(&column).copied().filter(|number| *number != Number::Other);
                    number.unwrap_or_else(|| of_type(field.data_type()))
                };
                plan.schema().columns().into_iter().zip(plan.schema().fields()).map(known).collect()
            }
        }
    }

    /// Its children have been visited.
    fn expr(&mut self, mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
        let mut count = 0;
        expr.apply_children(|_| {
            count += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
        let mut parts = self.pending.split_off(self.pending.len() - count);
        if let Some(subquery) = subquery_of(&mut expr) {
            let (plan, numbers) = self.plan(subquery.subquery.as_ref().clone())?;
            subquery.subquery = Arc::new(plan.data);
            let is_value = matches!(expr, Expr::ScalarSubquery(_));
            self.pending.push(numbers.first().copied().filter(|_| is_value).unwrap_or(Number::Other));
            let was_quoted = quoted::before_subquery(&mut expr, final_schema)?;
            let was_widened = self.is_wide && range::widen_sought(&mut expr, schema);
            return Ok(Transformed::new_transformed(expr, plan.transformed || was_quoted || was_widened));
        }
        let was_typed = self.type_outer_column(&mut expr, schema)
            | type_quoted(&mut expr, &mut parts)
            | widen_reals(&mut expr, &parts)
            | type_operands(&mut expr, &mut parts, schema)
            | range::make_room(&mut expr, &parts, schema);
        let number = match &expr {
            Expr::Column(column) => self.scope().get(column).copied(),
            Expr::OuterReferenceColumn(_, column) => {
                self.scopes.iter().rev().skip(1).find_map(|scope| scope.get(column).copied())
            }
            Expr::GroupingSet(_) => {
                let mut parts = parts.iter();
                expr.apply_children(|key| {
                    self.scope().extend(parts.next().map(|number| (as_column(key), *number)));
                    Ok(TreeNodeRecursion::Continue)
                })?;
                Some(Number::Other)
            }
            // The binder's own cast of `ntile`.
            Expr::Cast(to) if parts == [Number::Integer] && is_unsigned(&to.expr, schema) => {
                Some(Number::Integer)
            }
            other => from_parts(other, &parts),
        };
        let own = || expr.get_type(schema).map_or(Number::Other, |kind| of_type(&kind));
        self.pending.push(match number.unwrap_or_else(own) {
            // The days between two dates.
            Number::Bigint if matches!(expr, Expr::BinaryExpr(_)) && parts == [Number::Other; 2] => {
                Number::Integer
            }
            number => number,
        });
        let is_numeric = number.map(Number::general) == Some(Number::Numeric);
        let general = Vec::from_iter(parts.iter().map(|part| part.general()));
        let expr =
            Transformed::new_transformed(expr, was_typed).transform_data(
                |expr| match range::is_float_power(&expr, &parts) {
                    true => Ok(Transformed::no(expr)),
                    false => rewrite(expr, &general, schema),
                },
            )?;
        let mut expr =
            if is_numeric { expr.transform_data(|expr| Ok(range::kept_short(expr, schema)))? } else { expr };
        expr.transformed |= self.is_wide && range::widen(&mut expr.data, schema);
        Ok(expr)
    }

    /// A subquery is planned before the query around it, so it must know what type a number there has come to have.
    fn type_outer_column(&self, expr: &mut Expr, own: &DFSchema) -> bool {
        let Expr::OuterReferenceColumn(field, column) = expr else { return false };
        let now =
            self.schemas.iter().rev().find_map(|schema| schema.qualified_field_from_column(column).ok());
        match now.map(|(_, now)| now.data_type()) {
            Some(kind) if kind.is_numeric() && kind != field.data_type() && !own.has_column(column) => {
                *field = Arc::new(field.as_ref().clone().with_data_type(kind.clone()));
                true
            }
            _ => false,
        }
    }
}

fn as_column(expr: &Expr) -> Column {
    let (table, name) = expr.qualified_name();
    Column::new(table, name)
}

fn subquery_of(expr: &mut Expr) -> Option<&mut Subquery> {
    match expr {
        Expr::ScalarSubquery(subquery) => Some(subquery),
        Expr::Exists(test) => Some(&mut test.subquery),
        Expr::InSubquery(test) => Some(&mut test.subquery),
        Expr::SetComparison(test) => Some(&mut test.subquery),
        _ => None,
    }
}

fn of_type(kind: &DataType) -> Number {
    match kind {
        DataType::Int64 | DataType::UInt64 => Number::Bigint,
        _ if kind.is_integer() => Number::Integer,
        _ if kind.is_decimal() => Number::Numeric,
        _ if kind.is_floating() => Number::Float,
        _ => Number::Other,
    }
}

/// `None` if our own type says it.
fn from_parts(expr: &Expr, parts: &[Number]) -> Option<Number> {
    let widest = parts.iter().copied().max();
    match expr {
        Expr::Literal(ScalarValue::Int64(Some(value)), _) if i32::try_from(*value).is_ok() => {
            Some(Number::Integer)
        }
        Expr::Alias(_) | Expr::Negative(_) => widest,
        Expr::BinaryExpr(BinaryExpr { op: Operator::BitwiseAnd | Operator::BitwiseOr, .. }) => widest,
        Expr::BinaryExpr(binary) if Arithmetic::of(binary.op).is_none() => {
            Some(Number::Other).filter(|_| binary.op.is_logic_operator() || binary.op.supports_propagation())
        }
        Expr::BinaryExpr(binary) => arithmetic(binary.op == Operator::Divide, parts),
        Expr::Case(case) => {
            let arms = &parts[usize::from(case.expr.is_some())..];
            arms.chunks(2).filter_map(<[Number]>::last).copied().max()
        }
        Expr::ScalarFunction(call) => of_call(call.name(), &call.args, parts),
        Expr::AggregateFunction(call) => of_call(call.func.name(), &call.params.args, parts),
        Expr::WindowFunction(call) => of_call(call.fun.name(), &call.params.args, parts),
        _ => None,
    }
}

fn arithmetic(divides: bool, operands: &[Number]) -> Option<Number> {
    let widest = operands.iter().copied().max().filter(|_| operands.iter().all(|it| *it > Number::Other))?;
    Some(if divides && widest == Number::Whole { Number::Numeric } else { widest })
}

fn of_call(name: &str, arguments: &[Expr], parts: &[Number]) -> Option<Number> {
    use Number::{Bigint, Double, Float, Integer, Integers, Mean, Numeric, Other, Whole, WideMean};
    let parts = parts.get(..arguments.len())?;
    let (first, widest) = (*parts.first()?, *parts.iter().max()?);
    Some(match name {
        "factorial" => Whole,
        "date_part" => Double,
        "ntile" => Integer,
        "gcd" | "lcm" | "make_array" | "generate_series" if parts.iter().any(|part| *part != Integer) => {
            return None;
        }
        "gcd" | "lcm" => Integer,
        "make_array" | "generate_series" => Integers,
        "array_elements" if first == Integers => Integers,
        extract::EXACT if extract::is_epoch(arguments[0].as_literal()?) => WideMean,
        extract::EXACT if extract::has_fraction(arguments[0].as_literal()?) => Numeric,
        extract::EXACT => Whole,
        "*" | "/" => arithmetic(name == "/", parts)?,
        "nullif" if widest == Bigint => first.max(Integer),
        "coalesce" | "nullif" | "greatest" | "least" | "exclusive_or" => widest,
        "lag" | "lead" => parts.get(2).map_or(first, |default| first.max(*default)),
        _ if first <= Other => return None,
        "labelled" | "abs" | "min" | "max" | "first_value" | "last_value" | "nth_value" | "shift_left"
        | "shift_right" => first,
        "sum" if first == Integer => Bigint,
        "sum" if first == Bigint => Numeric,
        "sum" => first,
        "round" => first.general().max(Whole),
        "trunc" if parts.len() == 2 => first.general().max(Whole),
        "avg" if first != Bigint => first.max(Mean),
        "avg" | "stddev" | "stddev_pop" | "var" | "var_pop" => first.max(WideMean),
        "log" if parts.len() == 2 && widest.general() <= Numeric => Numeric,
        "ceil" | "floor" | "trunc" | "signum" | "sqrt" | "exp" | "ln" | "log" | "log10" | "power" => {
            if matches!(widest.general(), Whole | Numeric) { Numeric } else { Float }
        }
        _ => return None,
    })
}

fn rewrite(mut expr: Expr, parts: &[Number], schema: &DFSchema) -> Result<Transformed<Expr>> {
    let has_type =
        |value: &Expr, test: fn(&DataType) -> bool| value.get_type(schema).is_ok_and(|kind| test(&kind));
    match (&mut expr, parts) {
        // The planner knows whole parts by this name.
        (Expr::ScalarFunction(call), _)
            if call.name() == extract::EXACT
                && of_call(call.name(), &call.args, parts) == Some(Number::Whole) =>
        {
            call.func = extract::function()
        }
        (Expr::ScalarFunction(call), _)
            if of_call(call.name(), &call.args, parts) == Some(Number::Numeric)
                && let Some(exact) = exact::of_numerics(call, schema) =>
        {
            expr = exact;
        }
        (Expr::ScalarFunction(call), _)
            if ["round", "trunc", "ceil", "floor"].contains(&call.name())
                && has_type(&call.args[0], is_wide) =>
        {
            expr = places::of_wide(call, schema)?;
        }
        // DataFusion divides two logarithms, so that of 1000 is less than 3.
        (Expr::ScalarFunction(call), [_]) if call.name() == "log" => {
            call.func = crate::functions::checked::checked(log10())
        }
        (
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Divide | Operator::Multiply), right }),
            _,
        ) => {
            let operation = Arithmetic::of(*op).expect("it is arithmetic");
            let Some(widest @ (Number::Whole | Number::Numeric)) = arithmetic(false, parts) else {
                return Ok(Transformed::no(expr));
            };
            let mut operands = vec![std::mem::take(left.as_mut()), std::mem::take(right.as_mut())];
            // A numeric neither truncates nor overflows.
            for operand in operands.iter_mut().filter(|_| widest == Number::Whole) {
                if operation == Arithmetic::Divide {
                    *operand =
                        cast(std::mem::take(operand), DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0));
                } else if has_type(operand, |kind| *kind == DataType::Int32) {
                    *operand = cast(std::mem::take(operand), DataType::Int64);
                }
            }
            expr = operation.call(operands);
        }
        (Expr::AggregateFunction(call), [Number::Integer, ..]) if call.func == *SQL_SUM => {
            call.func = SUM.clone()
        }
        (Expr::WindowFunction(call), [Number::Integer, ..])
            if call.fun == WindowFunctionDefinition::AggregateUDF(SQL_SUM.clone()) =>
        {
            call.fun = WindowFunctionDefinition::AggregateUDF(SUM.clone());
        }
        (Expr::ScalarFunction(call), [Number::Integer, _])
            if [bits::SHIFT_LEFT.name, bits::SHIFT_RIGHT.name].contains(&call.name())
                && has_type(&call.args[0], |kind| *kind == DataType::Int64) =>
        {
            call.args[0] = cast(std::mem::take(&mut call.args[0]), DataType::Int32);
        }
        // DataFusion prints 64 bits of any negative number.
        (Expr::ScalarFunction(call), [Number::Integer]) if call.name() == "to_hex" => {
            call.args[0] =
                cast(std::mem::take(&mut call.args[0]), DataType::Int64) & lit(i64::from(u32::MAX));
        }
        (
            Expr::ScalarFunction(call),
            [Number::Integer | Number::Bigint | Number::Whole | Number::Numeric, _],
        ) if ["round", "trunc"].contains(&call.name())
            && let Some(decimal) = places::with_all_places(call, schema)? =>
        {
            expr = decimal;
        }
        // A float's half goes to the even number, and a numeric's away from zero.
        (Expr::ScalarFunction(call), [Number::Float]) if call.name() == "round" => {
            expr = Arithmetic::RoundToEven.call(std::mem::take(&mut call.args));
        }
        (Expr::ScalarFunction(call), [Number::Numeric, _])
            if call.name() == "round" && has_type(&call.args[0], DataType::is_floating) =>
        {
            expr = ROUND_AS_NUMERIC.call(std::mem::take(&mut call.args));
        }
        // These keep their argument's scale, which would show in text. Rounding again takes it off.
        (Expr::ScalarFunction(call), _)
            if ["ceil", "floor", "trunc"].contains(&call.name())
                && has_type(&call.args[0], DataType::is_decimal)
                && call.args[1..].iter().all(|places| places.as_literal().is_some()) =>
        {
            let places = call.args.get(1).cloned();
            expr = round().call([expr].into_iter().chain(places).collect());
        }
        (Expr::Cast(to), [Number::Numeric])
            if to.field.data_type().is_integer() && !has_type(&to.expr, DataType::is_decimal) =>
        {
            *to.expr = round().call(vec![std::mem::take(&mut to.expr)]);
        }
        _ => return Ok(Transformed::no(expr)),
    }
    Ok(Transformed::yes(expr))
}
