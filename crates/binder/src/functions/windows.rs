//! The functions that only a window can call.

use berth_sql::functions::picking::{IGNORING_NULLS, position_too_small};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, when};

use super::line::*;
use super::{Call, Function, Value};
use crate::types::Type;

pub const LINES: &[&[Function]] = &[&[
    window("row_number", &[], INT8, by_name),
    window("rank", &[], INT8, by_name),
    window("dense_rank", &[], INT8, by_name),
    window("percent_rank", &[], FLOAT8, by_name),
    window("cume_dist", &[], FLOAT8, by_name),
    window("ntile", &[INT4], INT4, by_name),
    window("lag", &[ELEMENT], ELEMENT, by_name),
    window("lag", &[ELEMENT, INT4], ELEMENT, shifted),
    window("lag", &[COMPATIBLE, INT4, COMPATIBLE], COMPATIBLE, shifted),
    window("lead", &[ELEMENT], ELEMENT, by_name),
    window("lead", &[ELEMENT, INT4], ELEMENT, shifted),
    window("lead", &[COMPATIBLE, INT4, COMPATIBLE], COMPATIBLE, shifted),
    window("first_value", &[ELEMENT], ELEMENT, by_name),
    window("last_value", &[ELEMENT], ELEMENT, by_name),
    window("nth_value", &[ELEMENT, INT4], ELEMENT, nth_value),
]];

/// What is called in the place of a function with IGNORE NULLS, if it picks a row's value.
pub fn ignoring_nulls(function: &Function) -> Option<&'static Function> {
    const LAG: Function = window("lag_ignoring_nulls", &[COMPATIBLE, INT4, COMPATIBLE], COMPATIBLE, by_name);
    static ALL: [Function; 5] = [
        LAG,
        LAG.or("lead_ignoring_nulls"),
        LAG.or("first_value_ignoring_nulls"),
        LAG.or("last_value_ignoring_nulls"),
        LAG.or("nth_value_ignoring_nulls"),
    ];
    ALL.iter().find(|line| line.name.strip_suffix(IGNORING_NULLS) == Some(function.name))
}

/// DataFusion reads a distance once, for all rows.
fn has_distance_by_row(call: &Call) -> bool {
    let distance = &call.arguments[1].expr;
    distance.any_column_refs()
        || distance.contains_outer()
        || distance.is_volatile()
        || berth_sql::rewrite::has_call(distance)
}

fn by_row(call: Call) -> Result<Value> {
    let name = format!("{}_by_row", call.function.name);
    call.window(&name)
}

/// The kernel has the function's name.
fn by_name(call: Call) -> Result<Value> {
    let name = call.function.name;
    call.window(name)
}

/// DataFusion would count from the frame's end.
fn nth_value(call: Call) -> Result<Value> {
    if let Expr::Literal(ScalarValue::Int32(Some(..=0)), _) = call.arguments[1].expr {
        return Err(position_too_small());
    }
    if has_distance_by_row(&call) { by_row(call) } else { by_name(call) }
}

fn shifted(mut call: Call) -> Result<Value> {
    if has_distance_by_row(&call) {
        return by_row(call);
    }
    // DataFusion takes a NULL offset for none.
    if call.arguments[1].is_null() {
        call.arguments = vec![Value::constant(ScalarValue::try_from(&call.arguments[0].form)?, call.result)];
    }
    let varies = |part: &Expr| Ok(!matches!(part, Expr::Literal(..) | Expr::Cast(_) | Expr::Negative(_)));
    if !call.arguments.get(2).is_some_and(|default| default.expr.exists(varies).unwrap_or(true)) {
        return by_name(call);
    }
    // It takes only a constant for the default. A second call tells whether the row exists.
    let (name, [value, offset, default]) = (call.function.name, call.take()?);
    let exists = Value::window(name, vec![Value::constant(true, Type::BOOL), offset.clone()], Type::BOOL)?;
    let found = Value::window(name, vec![value, offset], call.result)?;
    Ok(Value { expr: when(exists.expr.is_null(), default.expr).otherwise(found.expr)?, ..found })
}
