//! A parameter whose type the client has left open takes the final type of what it stands beside.
//!
//! In DataFusion few parameters get a type, and that is the one that their neighbour claims while it is bound.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use berth_types::ColumnType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast, lit};

use super::common_type::{typed_and_rewritten, with_final_arms};
use super::follow_numbers;
use super::quoted::{WITH_ITEMS, WITH_PEERS, in_arms, item_type, stands_for_numeric, taken, time_beside};
use crate::functions::number::arithmetic::Arithmetic;
use crate::functions::number::casts::{AS_NUMERIC, AS_NUMERICS, PLAIN_SCALE_MIN};
use crate::rules::compares;
use crate::search::rewrite_node;

/// Its digits come from its value.
const NUMERIC: DataType = DataType::Decimal128(28, PLAIN_SCALE_MIN);

/// Copies of a bound plan in which each use of a parameter has the type that its place calls for. They are only to be
/// read, and the first that has a type for a parameter is right.
pub fn with_typed_parameters(plan: &LogicalPlan) -> Result<Vec<LogicalPlan>> {
    let widened =
        with_numerics(plan.clone()).ok().filter(|widened| widened.transformed).map(|widened| widened.data);
    let followed = |plan| follow_numbers(plan).map(Transformed::yes);
    let typed = |plan| in_plan(attempt(plan, followed), &mut Vec::new());
    widened.into_iter().chain([plan.clone()]).map(typed).collect()
}

/// A numeric in place of each integer that only stands for one. Some calls that we allow then have no type.
fn with_numerics(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let widened = |expr: Expr, schema: &DFSchema| match stands_for_numeric(&expr, schema) {
        true => Ok(Transformed::yes(cast(expr, NUMERIC))),
        false => Ok(Transformed::no(expr)),
    };
    plan.transform_up_with_subqueries(|node| {
        rewrite_node(node, widened)?.map_data(LogicalPlan::recompute_schema)
    })
}

/// A step that fails may do so for want of a parameter's type. If not, it fails again when the statement is described.
fn attempt<T: Clone>(value: T, step: impl FnOnce(T) -> Result<Transformed<T>>) -> T {
    step(value.clone()).map_or(value, |done| done.data)
}

/// `outer` has the columns that its subqueries can refer to, the nearest last.
fn in_plan(plan: LogicalPlan, outer: &mut Vec<DFSchemaRef>) -> Result<LogicalPlan> {
    let depth = outer.len();
    let mut visit = |part| {
        let part = in_plan(part, outer)?;
        if !matches!(part, LogicalPlan::Subquery(_)) {
            outer.push(part.schema().clone());
        }
        Ok(Transformed::yes(part))
    };
    let mut plan = plan.map_children(&mut visit)?.data.map_subqueries(&mut visit)?.data;
    outer.truncate(depth);
    if let LogicalPlan::Limit(limit) = &mut plan {
        limit.skip.iter_mut().chain(&mut limit.fetch).for_each(|count| give(count, || Some(DataType::Int64)));
    }
    let typed = |mut expr: Expr, schema: &DFSchema| {
        if let Expr::OuterReferenceColumn(field, name) = &mut expr
            && let Some((_, now)) =
                outer.iter().rev().find_map(|each| each.qualified_field_from_column(name).ok())
        {
            *field = now.clone();
        }
        in_expression(&mut expr, schema);
        Ok(Transformed::yes(match expr {
            // Only these can claim a type that is not final.
            Expr::Case(_) | Expr::ScalarFunction(_) | Expr::WindowFunction(_) | Expr::BinaryExpr(_) => {
                attempt(expr, |expr| typed_and_rewritten(expr, schema))
            }
            other => other,
        }))
    };
    let as_the_others = |value: &Expr, kinds: &[&DataType]| {
        let mut value = value.clone().unalias();
        give(&mut value, || widest(kinds.iter().copied()));
        Ok(Some(value))
    };
    let plan = attempt(rewrite_node(plan, typed)?.data, |plan| {
        in_arms(plan, |arm| arm.schema().clone(), is_parameter, as_the_others)
    });
    Ok(attempt(attempt(plan, with_final_arms), |plan| plan.recompute_schema().map(Transformed::yes)))
}

fn is_parameter(expr: &Expr) -> bool {
    match expr {
        Expr::Alias(alias) => is_parameter(&alias.expr),
        other => matches!(other, Expr::Placeholder(_)),
    }
}

fn give(expr: &mut Expr, wanted: impl FnOnce() -> Option<DataType>) {
    if let Expr::Placeholder(parameter) = expr
        && let Some(kind) = wanted().filter(|kind| !kind.is_null())
    {
        parameter.field = Some(Arc::new(Field::new("", kind, true)));
    }
}

/// Types the parameters among the operands of `expr`.
fn in_expression(expr: &mut Expr, schema: &DFSchema) {
    let truth = |test: &mut Expr| give(test, || Some(DataType::Boolean));
    let first_column = |rows: &LogicalPlan| Some(rows.schema().fields().first()?.data_type().clone());
    match expr {
        Expr::Cast(to) => give(&mut to.expr, || Some(to.field.data_type().clone())),
        Expr::BinaryExpr(pair) if compares(pair.op) || Arithmetic::of(pair.op).is_some() => {
            among(vec![&mut pair.left, &mut pair.right], schema);
            in_quantified(&mut pair.left, &pair.right, schema);
            in_quantified(&mut pair.right, &pair.left, schema);
        }
        Expr::Between(test) => {
            // Each bound is a comparison by itself.
            if !is_parameter(&test.expr) {
                for bound in [&mut test.low, &mut test.high] {
                    among(vec![&mut test.expr, bound], schema);
                }
            } else {
                among(vec![&mut test.expr, &mut test.low, &mut test.high], schema)
            }
        }
        Expr::InList(test) => among(test.list.iter_mut().chain([test.expr.as_mut()]).collect(), schema),
        Expr::InSubquery(test) => give(&mut test.expr, || first_column(&test.subquery.subquery)),
        Expr::SetComparison(test) => give(&mut test.expr, || first_column(&test.subquery.subquery)),
        Expr::Not(test)
        | Expr::IsTrue(test)
        | Expr::IsFalse(test)
        | Expr::IsNotTrue(test)
        | Expr::IsNotFalse(test) => truth(test),
        Expr::Case(case) => {
            let (mut tested, mut results): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (when.as_mut(), then.as_mut())).unzip();
            results.extend(case.else_expr.as_deref_mut());
            among(results, schema);
            match case.expr.as_deref_mut() {
                Some(value) => {
                    tested.push(value);
                    among(tested, schema)
                }
                None => tested.into_iter().for_each(truth),
            }
        }
        Expr::ScalarFunction(call) if call.args.iter().any(is_parameter) => in_call(call, schema),
        Expr::WindowFunction(call) => match (call.fun.name(), &mut call.params.args[..]) {
            ("lag" | "lead", [value, count, default]) => {
                give(count, || Some(DataType::Int32));
                among(vec![value, default], schema)
            }
            ("ntile", [count]) | ("lag" | "lead" | "nth_value", [_, count]) => {
                give(count, || Some(DataType::Int32))
            }
            _ => {}
        },
        _ => {}
    }
}

/// The binder makes `x > array_max($1)` of `x > ALL ($1)`.
fn in_quantified(bound: &mut Expr, value: &Expr, schema: &DFSchema) {
    if let Expr::ScalarFunction(call) = bound
        && let ("array_min" | "array_max", [items]) = (call.func.name(), &mut call.args[..])
    {
        give(items, || Some(DataType::new_list(widest(types_of([value], schema).iter())?, true)));
    }
}

fn among(peers: Vec<&mut Expr>, schema: &DFSchema) {
    let (open, others): (Vec<_>, Vec<_>) = peers.into_iter().partition(|peer| is_parameter(peer));
    if !open.is_empty() {
        let kind = widest(types_of(others.into_iter().map(|other| &*other), schema).iter());
        open.into_iter().for_each(|parameter| give(parameter, || kind.clone()));
    }
}

fn types_of<'a>(values: impl IntoIterator<Item = &'a Expr>, schema: &DFSchema) -> Vec<DataType> {
    values
        .into_iter()
        .filter(|value| !is_parameter(value))
        .filter_map(|value| value.get_type(schema).ok())
        .collect()
}

/// Text only wins if there is nothing else, since it may be a quoted constant.
fn widest<'a>(kinds: impl Iterator<Item = &'a DataType>) -> Option<DataType> {
    let (texts, others): (Vec<_>, Vec<_>) =
        kinds.filter(|kind| !kind.is_null()).partition(|kind| kind.is_string());
    match taken(others.iter().copied()) {
        Some(item) if others[0].is_list() => Some(DataType::new_list(item, true)),
        widest => widest.or_else(|| others.into_iter().chain(texts).next().cloned()),
    }
}

fn in_call(call: &mut ScalarFunction, schema: &DFSchema) {
    let kinds: Vec<_> = (0..call.args.len())
        .map(|at| is_parameter(&call.args[at]).then(|| taken_by(call, at, schema))?)
        .collect();
    call.args.iter_mut().zip(kinds).for_each(|(argument, kind)| give(argument, || kind));
}

/// The type that a function takes in one place, if that is not text.
fn taken_by(call: &ScalarFunction, position: usize, schema: &DFSchema) -> Option<DataType> {
    use DataType::{Float64, Int32};
    let beside = |places: usize| widest(types_of(call.args.iter().take(places), schema).iter());
    let (name, count) = (call.name(), call.args.len());
    match (name, position, count) {
        _ if [AS_NUMERIC.name, AS_NUMERICS.name].contains(&name) => {
            Expr::ScalarFunction(call.clone()).get_type(schema).ok()
        }
        ("array_position", 2, _) | ("round" | "trunc", 1, _) | ("width_bucket", 3, _) => Some(Int32),
        _ if WITH_ITEMS.contains(&name) => {
            let item = widest(types_of(call.args.iter().take(2), schema).iter().map(item_type))?;
            let is_array = position == usize::from(name == "array_prepend");
            Some(if is_array { DataType::new_list(item, true) } else { item })
        }
        ("round" | "trunc", 0, 2) | ("log", _, 2) | ("div", ..) => Some(NUMERIC),
        ("power" | "width_bucket", ..) => beside(3).filter(DataType::is_decimal).or(Some(Float64)),
        ("atan2" | "nanvl", ..) => Some(Float64),
        ("age", ..) | ("date_bin", 1.., _) => Some(time_beside(types_of(&call.args, schema))),
        ("timezone", 1, _) => Some(ColumnType::TimestampTz.arrow()),
        ("gcd" | "lcm", ..) => beside(count),
        _ if WITH_PEERS.contains(&name) || call.func.inner().is::<Arithmetic>() => beside(count),
        _ => {
            let takes = |kind: &DataType| {
                let mut trial = call.clone();
                trial.args[position] = lit(ScalarValue::try_from(kind).unwrap_or(ScalarValue::Null));
                Expr::ScalarFunction(trial).get_type(schema).is_ok()
            };
            let is_measure = position == 0 || name.starts_with("array_percentile");
            let numbers = if is_measure { [Float64, Int32] } else { [Int32, Float64] };
            numbers.into_iter().find(takes).filter(|_| !takes(&DataType::Utf8View))
        }
    }
}
