//! The analyser rule that replaces an operator, cast or call by one that has PostgreSQL's meaning.
//!
//! The invariant: a replacement has the type of what it replaces. So `a + b` of integers becomes a call that fails on
//! overflow, and intervals are compared and sorted by their lengths.
//!
//! Upstream difference: a RANGE frame's offset is added in the key's own type, so a date drops its hours.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field};
use berth_types::ColumnType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::functions::math::expr_fn::nanvl;
use datafusion::logical_expr::expr::{
    AggregateFunction, AggregateFunctionParams, InList, ScalarFunction, WindowFunction, WindowFunctionParams,
};
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, GroupingSet, LogicalPlan, Operator, SortExpr, TryCast,
    WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, cast, lit, when,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::scalar::ScalarValue;

use super::interval_groups::regroup;
use super::{casts, large_constants, short_circuit};
use crate::functions::aggregate::{SQL_SUM, SUM};
use crate::functions::arrays::{MERGE_ZEROS, has_floats};
use crate::functions::datetime::interval_order::{LONGEST, SHORTEST, by_spans, has_fields};
use crate::functions::number::arithmetic::{Arithmetic, decimal};
use crate::functions::number::casts::{AS_NUMERIC, AS_NUMERICS};
use crate::functions::text::concatenation::CONCATENATE;
use crate::functions::text::print::ITEMS_AS_TEXT;
use crate::functions::text::{reading, regex};
use crate::functions::windows;
use crate::search::{any_expression, rewrite_node};

const ORDERED_AGGREGATES: [&str; 5] = ["array_agg", "first_value", "last_value", "nth_value", "string_agg"];

/// Runs after coercion, when operands have their final types.
#[derive(Debug)]
pub(crate) struct Checks;

impl AnalyzerRule for Checks {
    fn name(&self) -> &str {
        "postgres_checks"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|mut node| {
            if let LogicalPlan::Sort(sort) = &mut node {
                by_spans(keys(&mut sort.expr), sort.input.schema());
                let leading = sort.expr.iter_mut().rev().skip(1);
                merge_zeros(leading.map(|key| &mut key.expr), sort.input.schema())?;
            }
            if let LogicalPlan::Join(join) = &mut node {
                by_spans(join.on.iter_mut().map(|(left, _)| left), join.left.schema());
                by_spans(join.on.iter_mut().map(|(_, right)| right), join.right.schema());
            }
            if any_expression(&node, |part| casts::under_plain_cast(part).is_some())? {
                node = rewrite_node(node, casts::without_added_zeros)?.data;
            }
            rewrite_node(node, |expr, schema| rewrite(expr, schema).map(Transformed::yes))?.map_data(regroup)
        })
        .data()
    }
}

fn rewrite(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    large_constants::saturate(&mut expr, schema);
    Ok(match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right }) => {
            CONCATENATE.call(vec![*left, *right])
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if regex::is_operator(op) => regex::operation(
            left.cast_to(&DataType::Utf8View, schema)?,
            op,
            right.cast_to(&DataType::Utf8View, schema)?,
        ),
        Expr::ScalarFunction(call) => scalar(call, schema)?,
        Expr::Case(mut case) if case.expr.is_some() => {
            let compared = case.when_then_expr.iter_mut().map(|(when, _)| when).chain(&mut case.expr);
            let mut compared: Vec<&mut Expr> = compared.map(Box::as_mut).collect();
            by_spans(compared.iter_mut().map(|value| &mut **value), schema);
            merge_zeros(compared.into_iter(), schema)?;
            Expr::Case(case)
        }
        Expr::BinaryExpr(binary) if binary.op.is_logic_operator() => short_circuit::guarded(binary, schema)?,
        Expr::BinaryExpr(mut test) if has_floats(&test.left.get_type(schema)?) => {
            merge_zeros([test.left.as_mut(), test.right.as_mut()].into_iter(), schema)?;
            Expr::BinaryExpr(test)
        }
        Expr::BinaryExpr(binary) => checked(binary, schema)?,
        Expr::Negative(operand) => match operand.get_type(schema)? {
            kind if kind.is_signed_integer() || kind.is_floating() => Arithmetic::Negate.call(vec![*operand]),
            _ => Expr::Negative(operand),
        },
        Expr::Cast(Cast { expr, field }) => casts::checked(*expr, field, schema)?,
        Expr::TryCast(TryCast { expr, field }) => {
            let value = reading::read_or_null(*expr, field.data_type(), None, schema)?;
            Expr::TryCast(TryCast {
                expr: Box::new(casts::prepared(value, field.data_type(), None, schema)?),
                field,
            })
        }
        Expr::InList(mut list) => {
            merge_zeros(list.list.iter_mut().chain([list.expr.as_mut()]), schema)?;
            without_case_items(list)
        }
        Expr::AggregateFunction(call) => aggregate(call, schema)?,
        Expr::WindowFunction(call) => window(*call, schema)?,
        // DataFusion gives no row for these over no input.
        Expr::GroupingSet(GroupingSet::GroupingSets(sets)) if sets.iter().all(Vec::is_empty) => {
            return not_impl_err!("GROUPING SETS in which every set is empty");
        }
        other => other,
    })
}

fn scalar(mut call: ScalarFunction, schema: &DFSchema) -> Result<Expr> {
    match call.name() {
        "array_to_string" => {
            if let DataType::List(item) = call.args[0].get_type(schema)?
                && !item.data_type().is_string()
                && !item.data_type().is_list()
            {
                call.args[0] = ITEMS_AS_TEXT.call(vec![std::mem::take(&mut call.args[0])]);
            }
        }
        name if name == regex::SUBSTRING.name && call.args[1].get_type(schema)?.is_integer() => {
            return Ok(regex::by_position(call.args));
        }
        name if [AS_NUMERIC.name, AS_NUMERICS.name].contains(&name) => {
            let kind = call.func.return_type(&[call.args[0].get_type(schema)?])?;
            return casts::checked(call.args.swap_remove(0), Field::new("", kind, true).into(), schema);
        }
        "signum" => {
            let sign = Expr::ScalarFunction(call);
            let zero = ScalarValue::new_zero(&sign.get_type(schema)?)?;
            return Ok(if zero.data_type().is_floating() { nanvl(sign, lit(zero)) } else { sign });
        }
        // It takes far more than the function's bound.
        "array_repeat" if matches!(call.args[0].get_type(schema)?, DataType::Map(..)) => {
            return not_impl_err!("array_repeat of a map");
        }
        "greatest" if has_fields(&call.args[0], schema) => call.func = LONGEST.function(),
        "least" if has_fields(&call.args[0], schema) => call.func = SHORTEST.function(),
        "nullif" if has_fields(&call.args[0], schema) => {
            let [mut value, mut other] = [0, 1].map(|at| call.args[at].clone());
            by_spans([&mut value, &mut other], schema);
            return when(value.eq(other).is_not_true(), call.args[0].clone()).end();
        }
        "nullif" | "array_has" | "array_position" | "array_positions" => {
            merge_zeros(call.args.iter_mut(), schema)?
        }
        _ => {}
    }
    Ok(Expr::ScalarFunction(call))
}

/// Moves a CASE out of an IN list. DataFusion evaluates each item on an empty batch, and takes the item for a constant
/// if that gives one value, as a CASE can.
fn without_case_items(mut test: InList) -> Expr {
    let is_choice = |item: &mut Expr| item.exists(|part| Ok(part.short_circuits())).unwrap_or(true);
    let choices: Vec<Expr> = test.list.extract_if(.., is_choice).collect();
    if choices.is_empty() {
        return Expr::InList(test);
    }
    let (value, negated) = (test.expr.as_ref().clone(), std::mem::take(&mut test.negated));
    let rest = (!test.list.is_empty()).then_some(Expr::InList(test));
    let any = choices.into_iter().map(|choice| value.clone().eq(choice)).chain(rest).reduce(Expr::or);
    let any = any.expect("there is a choice");
    if negated { !any } else { any }
}

fn aggregate(mut call: AggregateFunction, schema: &DFSchema) -> Result<Expr> {
    if call.func == *SQL_SUM {
        call.func = SUM.clone();
        widen(&mut call.params.args[0], schema)?;
    }
    // DataFusion would pass the keys as further arguments, which the rest do not expect.
    if !ORDERED_AGGREGATES.contains(&call.func.name()) && !call.func.supports_within_group_clause() {
        call.params.order_by.clear();
    }
    check_comparable(call.func.name(), &call.params.args, schema)?;
    if call.params.distinct {
        distinct_spans(call.func.name(), &mut call.params.args, schema)?;
    }
    if call.params.distinct && call.params.order_by.is_empty() {
        merge_zeros(call.params.args.iter_mut(), schema)?;
    }
    by_spans(keys(&mut call.params.order_by), schema);
    guard_arguments(&mut call.params, schema)?;
    Ok(Expr::AggregateFunction(call))
}

fn window(mut call: WindowFunction, schema: &DFSchema) -> Result<Expr> {
    if call.fun == WindowFunctionDefinition::AggregateUDF(SQL_SUM.clone()) {
        call.fun = WindowFunctionDefinition::AggregateUDF(SUM.clone());
        widen(&mut call.params.args[0], schema)?;
    }
    check_comparable(call.fun.name(), &call.params.args, schema)?;
    if call.params.distinct {
        distinct_spans(call.fun.name(), &mut call.params.args, schema)?;
    }
    by_spans(keys(&mut call.params.order_by).chain(&mut call.params.partition_by), schema);
    merge_zeros(keys(&mut call.params.order_by).chain(&mut call.params.partition_by), schema)?;
    widen_range(&mut call.params, schema)?;
    windows::make_encodable(&mut call)?;
    Ok(call.into())
}

/// DataFusion adds a RANGE's offset in the key's own type. A date would drop its hours, and past the end of an
/// integer type the frame would take in the NULLs.
fn widen_range(window: &mut WindowFunctionParams, schema: &DFSchema) -> Result<()> {
    let (WindowFrame { units: WindowFrameUnits::Range, start_bound, end_bound, .. }, [key]) =
        (&mut window.window_frame, &mut window.order_by[..])
    else {
        return Ok(());
    };
    let offsets = [start_bound, end_bound].into_iter().filter_map(|bound| match bound {
        WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) => Some(offset),
        WindowFrameBound::CurrentRow => None,
    });
    let offsets: Vec<&mut ScalarValue> = offsets.collect();
    let has_hours = |offset: &&mut ScalarValue| matches!(offset, ScalarValue::IntervalMonthDayNano(Some(length)) if length.nanoseconds != 0);
    let wider = match key.expr.get_type(schema)? {
        DataType::Int16 | DataType::Int32 if offsets.iter().any(|offset| !offset.is_null()) => {
            for offset in offsets {
                *offset = offset.cast_to(&DataType::Int64)?;
            }
            DataType::Int64
        }
        DataType::Date32 if offsets.iter().any(has_hours) => ColumnType::Timestamp.arrow(),
        _ => return Ok(()),
    };
    key.expr = cast(std::mem::take(&mut key.expr), wider);
    Ok(())
}

fn checked(binary: BinaryExpr, schema: &DFSchema) -> Result<Expr> {
    let Some(operation) = Arithmetic::of(binary.op) else { return Ok(Expr::BinaryExpr(binary)) };
    let operands = [binary.left.get_type(schema)?, binary.right.get_type(schema)?];
    let kind = Expr::BinaryExpr(binary.clone()).get_type(schema)?;
    let is_decimal = |kind: &DataType| decimal::holding(kind).as_ref() == Some(kind);
    let unchecked = match kind {
        DataType::Decimal128(DECIMAL128_MAX_PRECISION, _) => operands.iter().all(is_decimal),
        // The simplifier takes `x % 1` for 0.
        DataType::Decimal128(..) if operation == Arithmetic::Remainder => operands.iter().all(is_decimal),
        _ => (kind.is_integer() || kind.is_floating()) && operands.iter().all(|operand| *operand == kind),
    };
    if !unchecked {
        return Ok(Expr::BinaryExpr(binary));
    }
    operation.call(vec![*binary.left, *binary.right]).cast_to(&kind, schema)
}

/// With groups, an argument is computed even for the rows that FILTER leaves out, as `n / 0` must not be.
fn guard_arguments(call: &mut AggregateFunctionParams, schema: &DFSchema) -> Result<()> {
    let filter = call.filter.as_deref().filter(|filter| !filter.is_volatile() && call.order_by.is_empty());
    let Some(filter) = filter else { return Ok(()) };
    let has_domain = |part: &Expr| {
        Ok(match part {
            Expr::ScalarFunction(inner) => !["+", "-", "*", "labelled", "coalesce"].contains(&inner.name()),
            Expr::BinaryExpr(binary) => matches!(binary.op, Operator::Divide | Operator::Modulo),
            Expr::Cast(cast) => cast.expr.get_type(schema)?.is_string(),
            _ => false,
        })
    };
    for argument in call.args.iter_mut().filter(|argument| argument.any_column_refs()) {
        if argument.exists(has_domain)? {
            *argument = when(filter.clone(), std::mem::take(argument)).end()?;
        }
    }
    Ok(())
}

fn widen(summand: &mut Expr, schema: &DFSchema) -> Result<()> {
    if summand.get_type(schema)?.is_integer() {
        *summand = cast(std::mem::take(summand), DataType::Int64);
    }
    Ok(())
}

fn keys(order: &mut [SortExpr]) -> impl Iterator<Item = &mut Expr> {
    order.iter_mut().map(|key| &mut key.expr)
}

/// DataFusion compares only one level of a nested value.
fn check_comparable(function: &str, arguments: &[Expr], schema: &DFSchema) -> Result<()> {
    let ("min" | "max", [value]) = (function, arguments) else { return Ok(()) };
    match value.get_type(schema)? {
        DataType::List(item) if item.data_type().is_nested() => not_impl_err!("{function} of nested arrays"),
        DataType::Map(..) => not_impl_err!("{function} of maps"),
        _ => Ok(()),
    }
}

/// For the arguments of a call with DISTINCT.
fn distinct_spans(function: &str, arguments: &mut [Expr], schema: &DFSchema) -> Result<()> {
    if function == "regr_count" {
        // DataFusion would pass over the word.
        return not_impl_err!("regr_count(DISTINCT ...); use SELECT DISTINCT in a subquery");
    } else if function == "count" {
        by_spans(arguments, schema);
    } else if !["min", "max"].contains(&function) && arguments.iter().any(|value| has_fields(value, schema)) {
        return not_impl_err!("{function}(DISTINCT ...) of intervals; use SELECT DISTINCT in a subquery");
    }
    Ok(())
}

/// Comparisons, joins and groups take -0 for 0, but sorts, windows, DISTINCT aggregates, IN lists, `nullif`
/// and `CASE x WHEN` do not, nor does anything inside an array. Adding 0 makes it so.
pub(crate) fn merge_zeros<'a>(keys: impl Iterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    for key in keys {
        let kind = key.get_type(schema)?;
        if kind.is_floating() {
            let zero = Expr::Literal(ScalarValue::new_zero(&kind)?, None);
            *key = Arithmetic::Add.call(vec![std::mem::take(key), zero]);
        } else if has_floats(&kind) {
            *key = MERGE_ZEROS.call(vec![std::mem::take(key)]);
        }
    }
    Ok(())
}
