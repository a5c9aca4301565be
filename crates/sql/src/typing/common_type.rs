//! The common type of values that are compared, or chosen between.
//!
//! Upstream bug: the default of `lag` and `lead` is cast to the type of their value, whatever it loses.
//!
//! Upstream difference: a float beside a decimal becomes a decimal, and a date or a string beside a timestamp becomes
//! nanoseconds. Both overflow on good values. No duration is longer than a day that is written as an interval.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::type_coercion::binary::binary_numeric_coercion;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, Projection, Union, case, cast, lit, when,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::scalar::ScalarValue;

use super::{array_operators, final_types, operators, quoted, rows, tagged};
use crate::functions::arrays::dimensions;
use crate::functions::checked::common_number;
use crate::functions::datetime::interval_order::measure_range;
use crate::functions::datetime::intervals::SPAN;
use crate::functions::datetime::zone::{is_instant, timestamp_for};
use crate::functions::labelled::ARRAY_ITEM;
use crate::functions::scalar::is_bytes;
use crate::functions::text::bytea;
use crate::functions::text::reading::is_huge;
use crate::rules::compares;
use crate::search::{any_expression, any_operator, rewrite_node};

/// Runs before DataFusion's own coercion, which then has nothing to do.
#[derive(Debug)]
pub(crate) struct CommonType;

impl AnalyzerRule for CommonType {
    fn name(&self) -> &str {
        "postgres_peers"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let mut changed = false;
        plan.transform_up_with_subqueries(|mut node| {
            tagged::check_sort(&node)?;
            // First, since a struct may not hold a `uuid`, though it may hold its text.
            if any_expression(&node, rows::is_list_of_rows)? {
                let typed = |part, schema: &DFSchema| rows::field_by_field(part, typed_and_rewritten, schema);
                node = rewrite_node(node, typed)?.data;
            }
            let node = rewrite_node(node, typed_and_rewritten)?.transform_data(with_final_arms)?;
            changed |= node.transformed;
            if changed { node.map_data(LogicalPlan::recompute_schema) } else { Ok(node) }
        })
        .data()
    }
}

/// For those who must know before the analyser has run. What that would refuse is left for it to report.
pub(crate) fn final_schema(plan: &LogicalPlan) -> DFSchemaRef {
    let is_choice = |part: &Expr| match part {
        Expr::ScalarFunction(call) => ["coalesce", "greatest", "least", "nullif"].contains(&call.name()),
        other => matches!(other, Expr::Case(_) | Expr::WindowFunction(_)),
    };
    let may_change = any_operator(plan, |part| {
        Ok(matches!(part, LogicalPlan::Union(union) if final_types::is_mixed(union))
            || any_expression(part, is_choice)?)
    });
    let analysed =
        may_change.is_ok_and(|may| may).then(|| CommonType.analyze(plan.clone(), &ConfigOptions::new()));
    analysed.and_then(Result::ok).as_ref().unwrap_or(plan).schema().clone()
}

/// If its parts have their final types, then so has the result.
pub(super) fn typed_and_rewritten(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let changed = operators::guess_again(&mut expr, schema)?
        | quoted::in_expression(&mut expr, schema)?
        | tagged::in_expression(&mut expr, schema)?
        | super::wide::in_expression(&mut expr, schema)?;
    Transformed::new_transformed(expr, changed)
        .transform_data(|expr| rewrite(expr, schema))?
        .transform_data(|expr| final_types::of_case(expr, schema))
}

pub(super) fn with_final_arms(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    quoted::in_final_union(plan)?.transform_data(unify_arms)?.transform_data(final_types::of_union)
}

fn rewrite(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if array_operators::in_expression(&mut expr) {
        return Ok(Transformed::yes(expr));
    }
    if let Some(call) = array_operators::joined_again(&expr, schema)? {
        return rewrite(call, schema).map(|rest| Transformed::yes(rest.data));
    }
    let is_prepared = match &mut expr {
        Expr::ScalarFunction(call) => bytea::type_arguments(call, schema)?,
        Expr::WindowFunction(call) => measure_range(&mut call.params, schema)?,
        _ => false,
    };
    if is_prepared {
        return rewrite(expr, schema).map(|rest| Transformed::yes(rest.data));
    }
    match &mut expr {
        Expr::Like(like) if like.expr.get_type(schema)?.is_binary() => not_impl_err!("LIKE on a bytea"),
        Expr::InSubquery(test) => {
            let set = &mut test.subquery.subquery;
            let element = set.schema().field(0).data_type().clone();
            let value = test.expr.get_type(schema)?;
            match (wider(&value, &element), wider(&element, &value)) {
                (Some(kind), _) => *test.expr = cast(std::mem::take(&mut test.expr), kind),
                (_, Some(kind)) => *set = with_types(set, &[Some(kind)])?,
                _ => return Ok(Transformed::no(expr)),
            }
            Ok(Transformed::yes(expr))
        }
        // Coercion names a whole grouping set after its keys if it changes one, so each gets a fixed name.
        Expr::GroupingSet(_) => expr.map_children(|key| match key {
            Expr::Column(_) | Expr::Alias(_) => Ok(Transformed::no(key)),
            _ => Ok(Transformed::yes(key.clone().alias(key.schema_name().to_string()))),
        }),
        Expr::ScalarFunction(call) if call.name() == "round" => {
            let changed = call.args.get_mut(1).map(|digits| fold_digits(digits, schema)).transpose()?;
            Ok(Transformed::new_transformed(expr, changed == Some(true)))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if compares(*op) && is_huge(left) != is_huge(right) =>
        {
            for side in [left, right] {
                **side = cast(std::mem::take(side), DataType::Float64);
            }
            Ok(Transformed::yes(expr))
        }
        Expr::ScalarFunction(call)
            if ["array_has", "array_position", "array_positions"].contains(&call.name()) =>
        {
            let changed = unify_sought(&mut call.args, schema);
            Ok(Transformed::new_transformed(expr, changed))
        }
        Expr::WindowFunction(call) if ["lag", "lead"].contains(&call.fun.name()) => {
            let arguments = &mut call.params.args;
            let mut changed = make_room_for_default(arguments, schema)?;
            // DataFusion takes a NULL offset for none.
            if let [value, Expr::Literal(offset, _), ..] = &arguments[..]
                && offset.is_null()
            {
                (*arguments, changed) = (vec![lit(ScalarValue::try_from(value.get_type(schema)?)?)], true);
            }
            Ok(Transformed::new_transformed(expr, changed))
        }
        Expr::ScalarFunction(call)
            if ["concat", "concat_ws", "format_identifier", "format_literal"].contains(&call.name()) =>
        {
            let changed = abbreviate_truths(&mut call.args, schema)?;
            Ok(Transformed::new_transformed(expr, changed))
        }
        // Its result has the type of its first argument, and not the common one.
        Expr::ScalarFunction(call)
            if let ("nullif", [value, other]) = (call.name(), &call.args[..])
                && let (own, DataType::Timestamp(_, zone)) =
                    (value.get_type(schema)?, other.get_type(schema)?)
                && (own == DataType::Date32
                    || matches!(own, DataType::Timestamp(_, None)) && zone.is_some()) =>
        {
            let is_equal = with_common_type(value.clone().eq(other.clone()), schema)?.data;
            when(is_equal.is_not_true(), value.clone()).end().map(Transformed::yes)
        }
        // A real is compared as a double, and stays a real. Not beside a double: the binder took that call for one.
        Expr::ScalarFunction(call)
            if let ("nullif", [value, other]) = (call.name(), &call.args[..])
                && value.get_type(schema)? == DataType::Float32
                && let kind = other.get_type(schema)?
                && (kind.is_decimal() || may_pass_a_real(other, &kind)) =>
        {
            call.args.iter_mut().for_each(|peer| *peer = cast(std::mem::take(peer), DataType::Float64));
            Ok(Transformed::yes(cast(expr, DataType::Float32)))
        }
        Expr::ScalarFunction(call) if call.name() == "age" => {
            let changed = as_instants(&mut call.args, schema)?;
            Ok(Transformed::new_transformed(expr, changed))
        }
        Expr::Case(case) if case.expr.is_some() => {
            let tested = case.when_then_expr.iter_mut().map(|(when, _)| when).chain(&mut case.expr);
            let changed = unify_all(tested.map(Box::as_mut).collect(), false, schema);
            Transformed::new_transformed(expr, changed).transform_data(|expr| with_common_type(expr, schema))
        }
        Expr::ScalarFunction(call) if ["make_array", "array_concat"].contains(&call.name()) => {
            let changed = unify_all(call.args.iter_mut().collect(), true, schema);
            Ok(Transformed::new_transformed(expr, changed))
        }
        _ => with_common_type(expr, schema),
    }
}

/// Where PostgreSQL has the call for instants, a local time that the clocks skip moves past the gap.
fn as_instants(times: &mut [Expr], schema: &DFSchema) -> Result<bool> {
    let kinds = times.iter().map(|time| time.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let common = timestamp_for(&kinds);
    let is_local = |kind: &DataType| matches!(kind, DataType::Date32 | DataType::Timestamp(_, None));
    let moved = times.iter_mut().zip(&kinds).filter(|(_, kind)| is_instant(&common) && is_local(kind));
    Ok(moved.map(|(time, _)| *time = cast(std::mem::take(time), common.clone())).count() > 0)
}

/// Whether the list is that of an array of numerics, which no real beside it narrows.
fn is_array_of_numerics(list: &[Expr], schema: &DFSchema) -> bool {
    let is_marked = |item: &Expr| {
        matches!(item, Expr::ScalarFunction(call) if call.name() == "labelled"
            && call.args[1].as_literal().and_then(ScalarValue::try_as_str) == Some(Some(ARRAY_ITEM)))
    };
    list.iter().any(is_marked)
        && !list.iter().any(|item| item.get_type(schema).is_ok_and(|kind| kind.is_floating()))
}

/// DataFusion reads a text in the scale of the decimal beside it.
fn would_round(own: &DataType, other: &DataType) -> bool {
    own.is_string() && matches!(other, DataType::Decimal128(..))
}

/// What a value of its `own` type becomes beside one of the `other`, where DataFusion would choose another type.
fn wider(own: &DataType, other: &DataType) -> Option<DataType> {
    match (own, other) {
        (DataType::Date32, DataType::Timestamp(..)) => Some(other.clone()),
        (DataType::Int32 | DataType::Int64, DataType::Float32) => Some(DataType::Float64),
        _ if would_round(own, other) => Some(berth_types::NUMERIC),
        _ => (own.is_decimal() && other.is_floating()).then_some(DataType::Float64),
    }
}

/// DataFusion looks for no value among decimals or times of another type than its own.
fn unify_sought(arguments: &mut [Expr], schema: &DFSchema) -> bool {
    let [items, value, ..] = arguments else { return false };
    let (Ok(DataType::List(item)), Ok(kind)) = (items.get_type(schema), value.get_type(schema)) else {
        return false;
    };
    // The binder looks for a NULL in the array of an `ALL`.
    if kind.is_null() && is_bytes(item.data_type()) {
        *value = cast(std::mem::take(value), item.data_type().clone());
        return true;
    }
    let kinds = [item.data_type(), &kind];
    let is_moment = |kind: &&DataType| matches!(kind, DataType::Date32 | DataType::Timestamp(..));
    let common = if kinds.iter().all(is_moment) {
        common_timestamp(kinds.into_iter()).cloned()
    } else if would_round(kinds[0], kinds[1]) || would_round(kinds[1], kinds[0]) {
        Some(berth_types::NUMERIC)
    } else {
        common_number(kinds[0], kinds[1])
    };
    let Some(common) = common.filter(|_| kinds[0] != kinds[1]) else { return false };
    *items = cast(std::mem::take(items), DataType::new_list(common.clone(), true));
    *value = cast(std::mem::take(value), common);
    true
}

/// Gives one type to the values that `expr` compares or chooses between.
fn with_common_type(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_comparison = matches!(expr, Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_));
    let is_case = matches!(expr, Expr::Case(_));
    let is_choice = matches!(&expr, Expr::ScalarFunction(call) if call.name() != "coalesce");
    // An operator compares a real with a numeric as doubles. A list of constants is an array of their common type.
    let has_one_type = match &expr {
        Expr::InList(list) => {
            list.list.len() > 1
                && !list.list.iter().any(Expr::any_column_refs)
                && !is_array_of_numerics(&list.list, schema)
        }
        Expr::ScalarFunction(call) => call.name() != "nullif",
        _ => !is_comparison,
    };
    let peers: Vec<&mut Expr> = match &mut expr {
        Expr::BinaryExpr(binary) if compares(binary.op) => vec![&mut binary.left, &mut binary.right],
        Expr::Between(between) => vec![&mut between.expr, &mut between.low, &mut between.high],
        Expr::InList(list) => list.list.iter_mut().chain([list.expr.as_mut()]).collect(),
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|(_, then)| then).chain(&mut case.else_expr);
            results.map(Box::as_mut).collect()
        }
        Expr::ScalarFunction(call) if ["coalesce", "nullif", "greatest", "least"].contains(&call.name()) => {
            call.args.iter_mut().collect()
        }
        _ => Vec::new(),
    };
    let kinds: Vec<_> = peers.iter().map(|peer| peer.get_type(schema).unwrap_or(DataType::Null)).collect();
    if is_case {
        final_types::check_matched("CASE", &kinds)?;
    }
    // What is chosen keeps its months, unless a duration is among the choices.
    let is_span = |kind: &DataType| match kind {
        DataType::Duration(_) => is_comparison || is_choice,
        DataType::Interval(_) => is_comparison,
        _ => false,
    };
    let changed =
        if kinds.iter().any(is_span) { as_spans(peers, &kinds) } else { unify(peers, &kinds, has_one_type) };
    Ok(Transformed::new_transformed(expr, changed))
}

/// DataFusion casts the default of `lag` and `lead` to the type of their value, whatever it loses.
fn make_room_for_default(arguments: &mut [Expr], schema: &DFSchema) -> Result<bool> {
    let [value, _, default] = arguments else { return Ok(false) };
    let (kind, other) = (value.get_type(schema)?, default.get_type(schema)?);
    // That cast would also be in UTC, whatever the session's zone.
    // And it would take a quoted array for one item.
    if is_instant(&kind) && other != kind || kind.is_list() && other.is_string() {
        *default = cast(std::mem::take(default), kind);
        return Ok(true);
    }
    let wider = match (&kind, &other) {
        (DataType::Date32 | DataType::Timestamp(..), DataType::Timestamp(..)) => Some(other),
        (DataType::Duration(_), DataType::Interval(_)) => Some(other),
        (_, DataType::Float64) if kind.is_numeric() => Some(other),
        _ if kind.is_floating() || !kind.is_numeric() => None,
        (_, DataType::Float32) => Some(other),
        (_, DataType::Int64) if default.as_literal().is_some_and(|value| value.cast_to(&kind).is_err()) => {
            binary_numeric_coercion(&kind, &other)
        }
        (_, DataType::Decimal128(..) | DataType::Decimal256(..)) => binary_numeric_coercion(&kind, &other),
        _ => None,
    };
    let Some(wider) = wider.filter(|wider| *wider != kind) else { return Ok(false) };
    *value = cast(std::mem::take(value), wider);
    Ok(true)
}

/// `concat` and `format` print a boolean as `t` or `f`.
fn abbreviate_truths(arguments: &mut [Expr], schema: &DFSchema) -> Result<bool> {
    let mut changed = false;
    for truth in arguments.iter_mut().filter(|value| matches!(value.get_type(schema), Ok(DataType::Boolean)))
    {
        *truth = case(std::mem::take(truth)).when(lit(true), lit("t")).when(lit(false), lit("f")).end()?;
        changed = true;
    }
    Ok(changed)
}

/// The scale of `round(x, 2)` depends on whether the 2 is a literal. Coercion would hide it in a cast, and
/// the optimiser bring it back, and so change the type under operators that have relied on it.
pub(super) fn fold_digits(digits: &mut Expr, schema: &DFSchema) -> Result<bool> {
    if digits.any_column_refs() || !digits.get_type(schema)?.is_integer() {
        return Ok(false);
    }
    let simplifier = ExprSimplifier::new(SimplifyContext::builder().build());
    *digits =
        simplifier.simplify(simplifier.coerce(cast(std::mem::take(digits), DataType::Int32), schema)?)?;
    Ok(true)
}

fn unify_arms(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Union(union) = &plan else { return Ok(Transformed::no(plan)) };
    let common = |column| {
        let kinds = || union.inputs.iter().map(move |arm| arm.schema().field(column).data_type());
        match common_timestamp(kinds()) {
            Some(timestamp) => kinds().any(|kind| *kind == DataType::Date32).then(|| timestamp.clone()),
            None if !kinds().any(DataType::is_decimal) => None,
            None => {
                kinds().filter(|kind| kind.is_floating()).max_by_key(|kind| kind.primitive_width()).cloned()
            }
        }
    };
    let kinds: Vec<_> = (0..union.schema.fields().len()).map(common).collect();
    if kinds.iter().all(Option::is_none) {
        return Ok(Transformed::no(plan));
    }
    let arms = union.inputs.iter().map(|arm| with_types(arm, &kinds)).collect::<Result<_>>()?;
    Ok(Transformed::yes(LogicalPlan::Union(Union::try_new_with_loose_types(arms)?)))
}

fn with_types(plan: &Arc<LogicalPlan>, kinds: &[Option<DataType>]) -> Result<Arc<LogicalPlan>> {
    let columns = plan.schema().columns().into_iter().zip(kinds).map(|(column, kind)| match kind {
        Some(kind) => {
            cast(Expr::Column(column.clone()), kind.clone()).alias_qualified(column.relation, column.name)
        }
        None => Expr::Column(column),
    });
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns.collect(), plan.clone())?)))
}

fn as_spans(peers: Vec<&mut Expr>, kinds: &[DataType]) -> bool {
    let others = peers.into_iter().zip(kinds).filter(|(_, kind)| !matches!(kind, DataType::Duration(_)));
    others.map(|(peer, _)| *peer = SPAN.call(vec![std::mem::take(peer)])).count() > 0
}

/// With a zone if any has one.
fn common_timestamp<'a>(kinds: impl Iterator<Item = &'a DataType>) -> Option<&'a DataType> {
    kinds
        .filter(|kind| matches!(kind, DataType::Timestamp(TimeUnit::Microsecond, _)))
        .max_by_key(|kind| is_instant(kind))
}

fn unify_all(peers: Vec<&mut Expr>, has_one_type: bool, schema: &DFSchema) -> bool {
    let kinds: Vec<_> = peers.iter().map(|peer| peer.get_type(schema).unwrap_or(DataType::Null)).collect();
    unify(peers, &kinds, has_one_type)
}

/// Whether it is an integer that may have more bits than a real.
fn may_pass_a_real(value: &Expr, kind: &DataType) -> bool {
    let is_small = |whole: &i64| whole.unsigned_abs() <= 1 << f32::MANTISSA_DIGITS;
    matches!(kind, DataType::Int32 | DataType::Int64)
        && !matches!(value, Expr::Literal(ScalarValue::Int64(Some(whole)), _) if is_small(whole))
}

fn unify(peers: Vec<&mut Expr>, kinds: &[DataType], has_one_type: bool) -> bool {
    if kinds.iter().any(|own| kinds.iter().any(|other| would_round(own, other))) {
        peers.into_iter().for_each(|peer| *peer = cast(std::mem::take(peer), berth_types::NUMERIC));
        return true;
    }
    let has_float = kinds.iter().any(|kind| dimensions(kind).1.is_floating());
    let is_real = has_one_type && !kinds.contains(&DataType::Float64);
    let timestamp = common_timestamp(kinds.iter());
    let mut changed = false;
    for (peer, kind) in peers.into_iter().zip(kinds) {
        let to = match timestamp {
            Some(timestamp) if *kind == DataType::Date32 || kind.is_string() => timestamp.clone(),
            _ if has_float && kind.is_decimal() && is_real => DataType::Float32,
            _ if has_float && kind.is_decimal() => DataType::Float64,
            _ if !has_one_type && kinds.contains(&DataType::Float32) && may_pass_a_real(peer, kind) => {
                DataType::Float64
            }
            _ if has_float
                && let (count @ 1.., DataType::Decimal128(..) | DataType::Decimal256(..)) =
                    dimensions(kind) =>
            {
                (0..count).fold(DataType::Float64, |item, _| DataType::new_list(item, true))
            }
            _ => continue,
        };
        *peer = cast(std::mem::take(peer), to);
        changed = true;
    }
    changed
}
