//! The analyser rule that replaces an operator, cast or call by one that has PostgreSQL's meaning.
//!
//! The invariant: a replacement has the type of what it replaces. So `a + b` of integers becomes a call that fails on
//! overflow, and values are compared and sorted by their keys.
//!
//! Upstream difference: a RANGE frame's offset is added in the key's own type, so a date drops its hours.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use berth_types::{ColumnType, JSONB, NUMERIC};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::functions::math::expr_fn::nanvl;
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::binary::BinaryTypeCoercer;
use datafusion::logical_expr::expr::{
    AggregateFunction, AggregateFunctionParams, InList, ScalarFunction, WindowFunction, WindowFunctionParams,
};
use datafusion::logical_expr::{
    AggregateUDF, BinaryExpr, Cast, Expr, ExprSchemable, GroupingSet, LogicalPlan, Operator, ScalarUDFImpl,
    SortExpr, TryCast, WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, cast, lit,
    when,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::scalar::ScalarValue;

use super::comparisons::compares;
use super::keys::{self, for_equality, for_order, regroup};
use super::{casts, large_constants, short_circuit};
use crate::failure::Failure;
use crate::functions::aggregate::{distinct_numerics, in_order};
use crate::functions::datetime::interval_order::{LONGEST, SHORTEST, has_fields};
use crate::functions::datetime::intervals::{AS_DIFFERENCE, INTERVAL, SPAN, difference};
use crate::functions::keys::{
    FLOAT_BITS, GREATEST, LEAST, NULLIF, has_order_key, has_parts, has_spellings, is_told_apart,
    shows_spellings,
};
use crate::functions::number::arithmetic::{Arithmetic, chain, decimal};
use crate::functions::text::concatenation::CONCATENATE;
use crate::functions::text::print::ITEMS_AS_TEXT;
use crate::functions::text::regex;
use crate::functions::windows;
use crate::search::rewrite_node;

const ORDERED_AGGREGATES: [&str; 6] =
    ["array_agg", "first_value", "last_value", "nth_value", "string_agg", "sum_in_order"];

/// Repeats do not change their results.
const IGNORING_REPEATS: &str =
    "min max bool_and bool_or bit_and bit_or any_value first_value last_value approx_distinct";
/// Their accumulators drop repeats. DataFusion leaves that to each, and the others would pass over DISTINCT.
const DROPPING_REPEATS: &str =
    "count sum avg bit_xor array_agg string_agg var var_pop stddev stddev_pop median
    percentile_cont approx_median approx_percentile_cont";

/// DataFusion's functions that compare their arguments, or the items of those.
const COMPARING: &str =
    "array_has array_has_all array_has_any array_position array_positions array_min array_max
    array_sort array_distinct array_union array_intersect array_except array_remove_n array_remove_all";

/// Runs after coercion, when operands have their final types.
#[derive(Debug)]
pub struct Checks;

impl AnalyzerRule for Checks {
    fn name(&self) -> &str {
        "postgres_checks"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|mut node| {
            keys::in_operator(&mut node)?;
            let is_condition = matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_));
            let rewritten = rewrite_node(node, |expr, schema| match expr {
                Expr::BinaryExpr(both) if both.op.is_logic_operator() => {
                    let may_part = is_condition && both.op == Operator::And;
                    short_circuit::guarded(both, may_part, schema).map(Transformed::yes)
                }
                other => rewrite(other, schema).map(Transformed::yes),
            });
            rewritten?.map_data(regroup)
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
            for_equality(compared.map(Box::as_mut), schema)?;
            Expr::Case(case)
        }
        Expr::BinaryExpr(mut test) if compares(test.op) => {
            let (kind, sides) = (test.left.get_type(schema)?, [test.left.as_mut(), test.right.as_mut()]);
            let is_order = matches!(test.op, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq);
            if is_order && has_order_key(&kind) {
                for_order(sides, schema)?;
            } else if is_told_apart(&kind) {
                for_equality(sides, schema)?;
            }
            Expr::BinaryExpr(test)
        }
        Expr::Between(mut test) if has_key(&test.expr.get_type(schema)?) => {
            for_order([&mut test.expr, &mut test.low, &mut test.high].map(Box::as_mut), schema)?;
            Expr::Between(test)
        }
        Expr::BinaryExpr(binary) if let Some(operation) = Arithmetic::of(binary.op) => {
            checked(binary, operation, schema)?
        }
        Expr::Negative(operand) => match operand.get_type(schema)? {
            kind if kind.is_signed_integer() || kind.is_floating() => Arithmetic::Negate.call(vec![*operand]),
            _ => Expr::Negative(operand),
        },
        Expr::Cast(Cast { expr, field }) => casts::checked(*expr, field, schema)?,
        Expr::TryCast(TryCast { expr, field }) => casts::tried(*expr, field, schema)?,
        Expr::InList(mut list) => {
            for_equality(list.list.iter_mut().chain([list.expr.as_mut()]), schema)?;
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
        name if name == SPAN.name
            && let Some(duration) = difference(&call.args[0]) =>
        {
            return Ok(duration.clone());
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
        "greatest" if has_key(&call.args[0].get_type(schema)?) => call.func = GREATEST.function(),
        "least" if has_key(&call.args[0].get_type(schema)?) => call.func = LEAST.function(),
        "nullif" if has_spellings(&call.args[0].get_type(schema)?) => call.func = NULLIF.function(),
        name if COMPARING.split_whitespace().any(|own| own == name) => for_equality(&mut call.args, schema)?,
        _ => {}
    }
    Ok(Expr::ScalarFunction(call))
}

fn has_key(kind: &DataType) -> bool {
    has_order_key(kind) || *kind == NUMERIC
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
    let AggregateFunctionParams { args, distinct, order_by, .. } = &call.params;
    if call.func.name() == "sum"
        && !distinct
        && !order_by.is_empty()
        && args[0].get_type(schema)? == DataType::Float64
    {
        call.func = in_order::function();
    }
    // DataFusion would pass the keys as further arguments, which the rest do not expect.
    if !ORDERED_AGGREGATES.contains(&call.func.name()) && !call.func.supports_within_group_clause() {
        call.params.order_by.clear();
    }
    // DataFusion would go by how their items are written.
    if let (name @ ("min" | "max"), [value]) = (call.func.name(), &call.params.args[..])
        && let DataType::List(item) = value.get_type(schema)?
        && [INTERVAL, JSONB, NUMERIC].contains(item.data_type())
    {
        (call.params.order_by, call.params.distinct) =
            (vec![value.clone().sort(name == "min", false)], false);
        call.func = first_value_udaf();
    }
    if let Some(of_distinct) =
        of_distinct_numerics(call.func.name(), &call.params.args, call.params.distinct, schema)?
    {
        (call.func, call.params.distinct) = (of_distinct, false);
    }
    let AggregateFunctionParams { args, distinct, order_by, .. } = &mut call.params;
    let drops_repeats = drops_repeats(call.func.name(), *distinct)?;
    // `array_sorted_set` drops the equal items that this leaves.
    let is_sorted_later = call.func.name() == "array_agg" && order_by.is_empty();
    compared_arguments(call.func.name(), args, drops_repeats && !is_sorted_later, schema)?;
    // These keys must stay the same as the arguments.
    if drops_repeats {
        for_equality(sort_keys(order_by), schema)?;
    } else if !call.func.supports_within_group_clause() {
        for_order(sort_keys(order_by), schema)?;
    }
    guard_arguments(&mut call.params, schema)?;
    Ok(Expr::AggregateFunction(call))
}

/// Whether the call must tell equal values from others. It fails for DISTINCT that nothing is known to honour.
fn drops_repeats(function: &str, is_distinct: bool) -> Result<bool> {
    let is_among = |names: &str| names.split_whitespace().any(|name| name == function);
    match is_distinct && !is_among(IGNORING_REPEATS) {
        true if !is_among(DROPPING_REPEATS) => {
            not_impl_err!("{function}(DISTINCT ...); use SELECT DISTINCT in a subquery")
        }
        drops => Ok(drops),
    }
}

fn of_distinct_numerics(
    function: &str,
    arguments: &[Expr],
    is_distinct: bool,
    schema: &DFSchema,
) -> Result<Option<Arc<AggregateUDF>>> {
    match arguments {
        [value] if is_distinct && value.get_type(schema)? == NUMERIC => {
            Ok(distinct_numerics::in_place_of(function))
        }
        _ => Ok(None),
    }
}

fn window(mut call: WindowFunction, schema: &DFSchema) -> Result<Expr> {
    if let Some(of_distinct) =
        of_distinct_numerics(call.fun.name(), &call.params.args, call.params.distinct, schema)?
    {
        (call.fun, call.params.distinct) = (WindowFunctionDefinition::AggregateUDF(of_distinct), false);
    }
    let drops_repeats = drops_repeats(call.fun.name(), call.params.distinct)?;
    compared_arguments(call.fun.name(), &mut call.params.args, drops_repeats, schema)?;
    for_equality(&mut call.params.partition_by, schema)?;
    for_order(sort_keys(&mut call.params.order_by), schema)?;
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

fn checked(binary: BinaryExpr, operation: Arithmetic, schema: &DFSchema) -> Result<Expr> {
    let operands = [chain::type_of(&binary.left, schema)?, binary.right.get_type(schema)?];
    let kind = BinaryTypeCoercer::new(&operands[0], &binary.op, &operands[1]).get_result_type()?;
    let is_decimal = |kind: &DataType| decimal::holding(kind).as_ref() == Some(kind);
    let unchecked = match kind {
        DataType::Decimal128(DECIMAL128_MAX_PRECISION, _) => operands.iter().all(is_decimal),
        // The simplifier takes `x % 1` for 0, and Arrow's product is slow.
        DataType::Decimal128(..) if matches!(operation, Arithmetic::Remainder | Arithmetic::Multiply) => {
            operands.iter().all(is_decimal)
        }
        _ => (kind.is_integer() || kind.is_floating()) && operands.iter().all(|operand| *operand == kind),
    };
    if !unchecked {
        return Ok(Expr::BinaryExpr(binary));
    }
    let result = operation.return_type(&operands)?;
    let call = chain::extended(*binary.left, operation, *binary.right, result.clone());
    Ok(if result == kind { call } else { cast(call, kind) })
}

/// An argument may be computed even for the rows that FILTER leaves out, as `n / 0` must not be. With an ORDER BY it always
/// is, and so are the keys.
fn guard_arguments(call: &mut AggregateFunctionParams, schema: &DFSchema) -> Result<()> {
    let Some(filter) = call.filter.as_deref().filter(|filter| !filter.is_volatile()) else { return Ok(()) };
    let allowed = if call.order_by.is_empty() { Failure::ByOverflow } else { Failure::Never };
    for value in call.args.iter_mut().chain(sort_keys(&mut call.order_by)) {
        if value.any_column_refs() && Failure::of(value, schema) > allowed {
            *value = when(filter.clone(), std::mem::take(value)).end()?;
        }
    }
    Ok(())
}

fn sort_keys(order: &mut [SortExpr]) -> impl Iterator<Item = &mut Expr> {
    order.iter_mut().map(|key| &mut key.expr)
}

/// For an aggregate that compares the values of its arguments with each other.
fn compared_arguments(
    function: &str,
    arguments: &mut [Expr],
    is_distinct: bool,
    schema: &DFSchema,
) -> Result<()> {
    let Some(kind) = arguments.first().map(|value| value.get_type(schema)).transpose()? else {
        return Ok(());
    };
    match (function, &kind) {
        // DataFusion compares only one level of a nested value.
        ("min" | "max", DataType::List(item)) if item.data_type().is_nested() => {
            not_impl_err!("{function} of nested arrays")
        }
        ("min" | "max", DataType::Map(..)) => not_impl_err!("{function} of maps"),
        ("min" | "max", _) if !has_parts(&kind) => Ok(()),
        ("min" | "max", _) if shows_spellings(&kind) => {
            not_impl_err!("{function} of arrays of intervals or of JSON in this place; use first_value")
        }
        ("min" | "max" | "approx_distinct", _) if is_told_apart(&kind) => for_equality(arguments, schema),
        // DataFusion's takes no floats.
        ("approx_distinct", _) if kind.is_floating() => {
            arguments[0] = FLOAT_BITS.call(vec![std::mem::take(&mut arguments[0])]);
            Ok(())
        }
        _ if !is_distinct => Ok(()),
        // DataFusion would count each array as large as the batch that it came in.
        ("count", DataType::List(_)) => for_order(arguments, schema),
        _ if difference(&arguments[0]).is_some() => Ok(()),
        // A second zero adds nothing, and a sum of nothing but -0 is -0.
        ("sum", _) if kind.is_floating() => Ok(()),
        ("sum" | "avg", &INTERVAL) => {
            arguments[0] = AS_DIFFERENCE.call(vec![std::mem::take(&mut arguments[0])]);
            Ok(())
        }
        _ if function != "count" && shows_spellings(&kind) => {
            not_impl_err!(
                "{function}(DISTINCT ...) of intervals or of JSON; use SELECT DISTINCT in a subquery"
            )
        }
        _ => for_equality(arguments, schema),
    }
}
