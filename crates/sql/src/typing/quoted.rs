//! A quoted constant has no type of its own, and takes that of the values beside it.
//!
//! Upstream difference: it is text. That makes a CASE or a UNION text too, and beside a decimal it is cast to that
//! one's precision and scale, so that `price > '19.985'` compares with 19.99.

use std::cell::LazyCell;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use berth_types::ColumnType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, NullEquality};
use datafusion::error::Result;
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, Limit, LogicalPlan, Operator, Projection, Sort, SubqueryAlias, Union,
    WindowFrameBound, WindowFrameUnits, cast, lit,
};
use datafusion::scalar::ScalarValue;

use crate::error::wrap;
use crate::functions::datetime::intervals::INTERVAL;
use crate::functions::scalar::is_tagged;
use crate::functions::text::array_text;
use crate::literals::{Decimal, Interval, Qualifier, exact, exact_decimal, interval, type_with};

/// All their arguments have one type, or are arrays of it.
pub(super) const WITH_PEERS: [&str; 10] = [
    "array_concat",
    "array_has",
    "array_remove",
    "array_replace",
    "coalesce",
    "div",
    "greatest",
    "least",
    "make_array",
    "nullif",
];

/// Each takes one array, and values of its items' type.
pub(super) const WITH_ITEMS: [&str; 7] = [
    "array_append",
    "array_has",
    "array_position",
    "array_positions",
    "array_prepend",
    "array_remove",
    "array_replace",
];

/// A parameter that was declared as text is a `Utf8View`. It must not change the type of a result, which was
/// described without its value.
pub(super) fn quoted(expr: &Expr, is_compared: bool) -> Option<&str> {
    match expr {
        Expr::Alias(alias) => quoted(&alias.expr, is_compared),
        Expr::Literal(ScalarValue::Utf8(text), _) => text.as_deref(),
        Expr::Literal(ScalarValue::Utf8View(text), _) if is_compared => text.as_deref(),
        _ => None,
    }
}

/// With all its digits.
pub(crate) fn numeric(text: &str) -> Result<ScalarValue> {
    exact(text).map_err(wrap)
}

/// `'{1.5,2.25}'`, in the smallest type that holds all its items. `None` if it is no array.
pub(super) fn numerics(text: &str) -> Result<Option<Expr>> {
    let Some(items) = array_text::items(text) else { return Ok(None) };
    let (mut whole, mut places) = (1, 0);
    for item in items.iter().flatten() {
        let (ScalarValue::Decimal128(_, precision, scale) | ScalarValue::Decimal256(_, precision, scale)) =
            numeric(&String::from_utf8_lossy(item))?
        else {
            unreachable!("a numeric is a decimal")
        };
        (whole, places) = (whole.max(precision - scale as u8), places.max(scale));
    }
    let item = type_with(whole, places);
    Ok(Some(cast(lit(text), DataType::new_list(item, true))))
}

pub(super) fn item_type(kind: &DataType) -> &DataType {
    if let DataType::List(item) = kind { item.data_type() } else { kind }
}

/// The type that quoted constants take beside values of these types. There is none if one of those is text.
pub(super) fn taken<'a>(kinds: impl Iterator<Item = &'a DataType>) -> Option<DataType> {
    let kinds: Vec<_> = kinds.map(item_type).filter(|kind| !kind.is_null()).collect();
    let all = |test: fn(&DataType) -> bool| kinds.iter().all(|kind| test(kind));
    let rank = |kind: &DataType| {
        let is_zoned = matches!(kind, DataType::Timestamp(_, Some(_)));
        (kind.is_floating(), kind.is_decimal(), is_zoned, kind.primitive_width())
    };
    let is_one_family = all(DataType::is_numeric)
        || all(DataType::is_temporal)
        || all(|kind| *kind == DataType::Boolean)
        || all(|kind| *kind == DataType::Binary)
        || all(is_tagged);
    match kinds.iter().max_by_key(|kind| rank(kind)).filter(|_| is_one_family)? {
        DataType::Duration(_) => Some(INTERVAL),
        &widest => Some(widest.clone()),
    }
}

/// What `age` and `date_bin` take an open argument for, beside arguments of these types.
pub(super) fn time_beside(kinds: Vec<DataType>) -> DataType {
    let timestamp = kinds.into_iter().find(|kind| matches!(kind, DataType::Timestamp(..)));
    timestamp.unwrap_or(ColumnType::TimestampTz.arrow())
}

/// Whether it gives an integer, where PostgreSQL has a numeric or a float.
pub(super) fn stands_for_numeric(value: &Expr, schema: &DFSchema) -> bool {
    matches!(value, Expr::ScalarFunction(call) if ["date_part", "exact_date_part", "round", "trunc", "div"].contains(&call.name()))
        && value.get_type(schema).is_ok_and(|kind| kind.is_integer())
}

/// The number, if `value` is a quoted constant that is no integer, and `other` only [stands for](stands_for_numeric) one.
pub(super) fn fraction_beside(value: &Expr, other: &Expr, schema: &DFSchema) -> Option<Expr> {
    let text = quoted(value, false).filter(|text| text.trim().parse::<i32>().is_err())?;
    stands_for_numeric(other, schema).then(|| numeric(text).ok().map(lit))?
}

pub(super) fn typed(text: &str, kind: &DataType) -> Result<Expr> {
    Ok(match kind {
        _ if kind.is_decimal() => lit(numeric(text)?),
        DataType::List(item)
            if item.data_type().is_decimal()
                && let Some(array) = numerics(text)? =>
        {
            array
        }
        _ => cast(lit(text), kind.clone()),
    })
}

/// The same as [`taken`], where a constant stands for a whole value and never for an item of an array.
fn taken_whole(kinds: &[&DataType]) -> Option<DataType> {
    let item = taken(kinds.iter().copied());
    match kinds.iter().find(|kind| kind.is_list()) {
        Some(&array) => Some(item.map_or_else(|| array.clone(), |item| DataType::new_list(item, true))),
        None => item,
    }
}

/// Types the quoted constants among the operands of `expr`, and says whether there were any.
pub(crate) fn in_expression(expr: &mut Expr, schema: &DFSchema) -> Result<bool> {
    use Operator::*;
    let among = |peers: Vec<&mut Expr>, is_compared| among(peers, is_compared, false, schema);
    match expr {
        Expr::BinaryExpr(test)
            if matches!(test.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom) =>
        {
            among(vec![&mut test.left, &mut test.right], true)
        }
        // Each bound is a comparison by itself.
        Expr::Between(test) if quoted(&test.expr, true).is_none() => {
            Ok(among(vec![&mut test.expr, &mut test.low], true)?
                | among(vec![&mut test.expr, &mut test.high], true)?)
        }
        Expr::Between(test) => among(vec![&mut test.expr, &mut test.low, &mut test.high], true),
        Expr::InList(test) => among(test.list.iter_mut().chain([test.expr.as_mut()]).collect(), true),
        Expr::Case(case) => {
            let (mut tested, mut results): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (when.as_mut(), then.as_mut())).unzip();
            tested.extend(case.expr.as_deref_mut());
            results.extend(case.else_expr.as_deref_mut());
            Ok(among(tested, true)? | among(results, false)?)
        }
        Expr::ScalarFunction(call) if WITH_PEERS.contains(&call.name()) => {
            let has_arrays = call.name().starts_with("array_");
            self::among(call.args.iter_mut().collect(), false, has_arrays, schema)
        }
        Expr::ScalarFunction(call) if WITH_ITEMS.contains(&call.name()) => {
            let (("array_prepend", [value, items]) | (_, [items, value, ..])) =
                (call.func.name(), &mut call.args[..])
            else {
                return Ok(false);
            };
            let array = items.get_type(schema).ok().filter(DataType::is_list);
            let Some((text, kind)) = quoted(value, false).zip(taken(array.iter())) else { return Ok(false) };
            let item = typed(text, &kind)?;
            // The type that the call was bound with.
            *value = if kind.is_decimal() { cast(item, berth_types::NUMERIC) } else { item };
            Ok(true)
        }
        Expr::ScalarFunction(call) if ["age", "date_bin"].contains(&call.name()) => {
            let stride = usize::from(call.name() == "date_bin");
            let times = call.args.iter_mut().skip(stride);
            let (open, others): (Vec<_>, Vec<_>) = times.partition(|time| quoted(time, false).is_some());
            let kinds: Vec<_> = others.iter().filter_map(|time| time.get_type(schema).ok()).collect();
            let kind = time_beside(kinds);
            Ok(open.into_iter().map(|time| *time = cast(std::mem::take(time), kind.clone())).count() > 0)
        }
        Expr::WindowFunction(call) if ["lag", "lead"].contains(&call.fun.name()) => {
            among(call.params.args.iter_mut().step_by(2).collect(), false)
        }
        Expr::WindowFunction(call) => in_frame(&mut call.params, schema),
        _ => Ok(false),
    }
}

fn among(
    mut peers: Vec<&mut Expr>,
    is_compared: bool,
    takes_arrays: bool,
    schema: &DFSchema,
) -> Result<bool> {
    if peers.iter().all(|peer| quoted(peer, is_compared).is_none()) {
        return Ok(false);
    }
    let others = peers.iter().filter(|peer| quoted(peer, is_compared).is_none());
    let kinds: Vec<_> = others.map(|peer| peer.get_type(schema).unwrap_or(DataType::Null)).collect();
    let kind = if takes_arrays { taken(kinds.iter()) } else { taken_whole(&Vec::from_iter(&kinds)) };
    let Some(kind) = kind else { return Ok(false) };
    let takes_fractions = kind.is_integer() && peers.iter().any(|peer| stands_for_numeric(peer, schema));
    for peer in &mut peers {
        let Some(text) = quoted(peer, is_compared) else { continue };
        **peer = match takes_arrays && text.trim_start().starts_with('{') {
            true => typed(text, &DataType::new_list(kind.clone(), true))?,
            false if takes_fractions && text.trim().parse::<i32>().is_err() => lit(numeric(text)?),
            false => typed(text, &kind)?,
        };
    }
    Ok(true)
}

/// `RANGE '90' PRECEDING` over times is 90 seconds. Arrow would read it as months. Over decimals, an offset would be
/// rounded to the key's scale.
fn in_frame(window: &mut WindowFunctionParams, schema: &DFSchema) -> Result<bool> {
    let [key] = &mut window.order_by[..] else { return Ok(false) };
    if window.window_frame.units != WindowFrameUnits::Range {
        return Ok(false);
    }
    let mut changed = false;
    for bound in [&mut window.window_frame.start_bound, &mut window.window_frame.end_bound] {
        let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else {
            continue;
        };
        let ScalarValue::Utf8(Some(text)) = offset else { continue };
        match key.expr.get_type(schema) {
            Ok(kind) if kind.is_temporal() => {
                let Interval { months, days, us } = interval(text, Qualifier::NONE).map_err(wrap)?;
                let Some(nanoseconds) = us.checked_mul(1000) else {
                    return datafusion::common::not_impl_err!("a frame's offset of over 292 years of hours");
                };
                *offset = ScalarValue::new_interval_mdn(months, days, nanoseconds);
            }
            Ok(DataType::Decimal128(digits, places)) => {
                let Decimal { precision, scale, .. } = exact_decimal(text).map_err(wrap)?;
                if scale <= places && precision as i8 - scale <= digits as i8 - places {
                    continue;
                }
                let wider = DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale.max(places));
                key.expr = cast(std::mem::take(&mut key.expr), wider);
            }
            _ => continue,
        }
        changed = true;
    }
    Ok(changed)
}

/// For `'1.5' IN (SELECT ...)` and its kin, before the planner takes them apart.
pub(crate) fn before_subquery(
    test: &mut Expr,
    final_schema: fn(&LogicalPlan) -> DFSchemaRef,
) -> Result<bool> {
    let (value, rows) = match test {
        Expr::InSubquery(test) => (test.expr.as_mut(), &test.subquery.subquery),
        Expr::SetComparison(test) => (test.expr.as_mut(), &test.subquery.subquery),
        _ => return Ok(false),
    };
    let Some(text) = quoted(value, true) else { return Ok(false) };
    let schema = final_schema(rows);
    let Some(kind) = taken_whole(&Vec::from_iter(schema.fields().iter().map(|field| field.data_type())))
    else {
        return Ok(false);
    };
    *value = typed(text, &kind)?;
    Ok(true)
}

/// Again for a UNION whose arms have their final types: one that claimed to be text may have been a CASE of numbers.
pub(super) fn in_final_union(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match plan {
        LogicalPlan::Union(_) => in_set_operation(plan, |arm| arm.schema().clone()),
        other => Ok(Transformed::no(other)),
    }
}

pub(crate) fn in_set_operation(
    plan: LogicalPlan,
    final_schema: fn(&LogicalPlan) -> DFSchemaRef,
) -> Result<Transformed<LogicalPlan>> {
    let typed = |value: &Expr, kinds: &[&DataType]| {
        quoted(value, false).zip(taken_whole(kinds)).map(|(text, kind)| typed(text, &kind)).transpose()
    };
    in_arms(plan, final_schema, |value| quoted(value, false).is_some(), typed)
}

/// Replaces each open value in the arms of a set operation, given the final types of the others in its column.
pub(super) fn in_arms(
    plan: LogicalPlan,
    final_schema: fn(&LogicalPlan) -> DFSchemaRef,
    is_open: impl Fn(&Expr) -> bool,
    typed: impl Fn(&Expr, &[&DataType]) -> Result<Option<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    match &plan {
        LogicalPlan::Union(_) => {}
        // DataFusion plans INTERSECT and EXCEPT as joins in which NULLs match.
        LogicalPlan::Join(join)
            if join.null_equality == NullEquality::NullEqualsNull
                && join.on.len() == join.right.schema().fields().len()
                && join.on.len() == join.left.schema().fields().len() => {}
        _ => return Ok(Transformed::no(plan)),
    }
    let arms = plan.inputs();
    let schemas: Vec<_> = arms.iter().map(|arm| LazyCell::new(|| final_schema(arm))).collect();
    let mut constants = vec![Vec::new(); arms.len()];
    for column in 0..arms[0].schema().fields().len() {
        let open = |arm| Some(&select_list(arm)?.expr[column]).filter(|value| is_open(value));
        for (own, value) in constants.iter_mut().zip(&arms).filter_map(|(own, arm)| Some((own, open(arm)?))) {
            let others = arms.iter().zip(&schemas).filter(|(arm, _)| open(arm).is_none());
            // Text stays text, and most such constants are labels.
            let kinds = others.map(|(arm, schema)| match arm.schema().field(column).data_type() {
                text if text.is_string() => text,
                _ => schema.field(column).data_type(),
            });
            let kinds: Vec<_> = kinds.collect();
            own.extend(typed(value, &kinds)?.map(|value| (column, value)));
        }
    }
    if constants.iter().all(Vec::is_empty) {
        return Ok(Transformed::no(plan));
    }
    let mut values = constants.into_iter();
    plan.map_children(|arm| with_values(arm, values.next().unwrap_or_default()))?.map_data(
        |plan| match plan {
            LogicalPlan::Union(union) => {
                Union::try_new_with_loose_types(union.inputs).map(LogicalPlan::Union)
            }
            other => other.recompute_schema(),
        },
    )
}

fn select_list(arm: &LogicalPlan) -> Option<&Projection> {
    match arm {
        LogicalPlan::Projection(list) => Some(list),
        LogicalPlan::Distinct(Distinct::All(rows))
        | LogicalPlan::Limit(Limit { input: rows, .. })
        | LogicalPlan::Sort(Sort { input: rows, .. })
        | LogicalPlan::SubqueryAlias(SubqueryAlias { input: rows, .. }) => select_list(rows),
        _ => None,
    }
}

/// With other values at some positions of its [`select_list`].
fn with_values(arm: LogicalPlan, mut values: Vec<(usize, Expr)>) -> Result<Transformed<LogicalPlan>> {
    match arm {
        _ if values.is_empty() => Ok(Transformed::no(arm)),
        LogicalPlan::Projection(Projection { mut expr, input, schema, .. }) => {
            for (column, value) in values {
                let (table, field) = schema.qualified_field(column);
                expr[column] = value.alias_qualified(table.cloned(), field.name());
            }
            Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(expr, input)?)))
        }
        _ => arm
            .map_children(|rows| with_values(rows, std::mem::take(&mut values)))?
            .map_data(LogicalPlan::recompute_schema),
    }
}
