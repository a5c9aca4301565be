//! Expressions that a rollup would change: it computes them for rows that a join drops, and its keys have no -0.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use berth_sql::failure::{ARITHMETIC, Failure, MODEST_FLOAT_MAX, are_modest, is_among};
use berth_types::NUMERIC;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Expr;

use super::region::children;
use crate::tree::estimate::Estimate;
use crate::tree::{Col, ColSet, Columns};

/// Whether it may fail for some rows, as a division may. An overflow does not count, or no arithmetic could be stored.
pub fn may_fail(expr: &Expr, columns: &Columns) -> bool {
    Failure::of(expr, columns) == Failure::Maybe
}

/// Whether its type may be too narrow for some row's value, or for a sum. A float's is taken not to be while the table
/// has held no value within 10^270 of that.
pub fn may_overflow(expr: &Expr, rows: &Estimate, columns: &Columns) -> bool {
    const NEVER: &str =
        "coalesce nullif nullif_by_key greatest least greatest_by_key least_by_key isnan signum ceil floor";
    let is_modest = |part: &Expr| match part {
        Expr::Column(_) => are_modest(rows.value(part).range),
        Expr::Literal(ScalarValue::Float64(Some(number)), _) => number.abs() < MODEST_FLOAT_MAX,
        _ => true,
    };
    let width = |operand: &Expr| match operand.as_literal().map(|it| it.cast_to(&DataType::Int16)) {
        Some(Ok(_)) => 2,
        _ => {
            columns.kind_of(columns.unwidened(operand)).and_then(|kind| kind.primitive_width()).unwrap_or(16)
        }
    };
    let has_room = || match columns.kind_of(expr) {
        Some(DataType::Decimal128(digits, _)) => digits < DECIMAL128_MAX_PRECISION,
        Some(NUMERIC) => true,
        // A product may also be too small.
        Some(DataType::Float64) => {
            !matches!(expr, Expr::ScalarFunction(call) if is_among("* /", call.name()))
                && expr.exists(|part| Ok(!is_modest(part))).is_ok_and(|found| !found)
        }
        Some(kind) if kind.is_integer() => {
            children(expr).into_iter().all(|it| Some(2 * width(it)) <= kind.primitive_width())
        }
        _ => false,
    };
    let overflows_itself = match expr {
        Expr::Cast(cast) => {
            let is_cut =
                matches!(columns.kind_of(&cast.expr), Some(DataType::Timestamp(..) | DataType::Boolean));
            !is_cut && !cast.field.data_type().is_string() && std::ptr::eq(columns.unwidened(expr), expr)
        }
        Expr::BinaryExpr(binary) => binary.op.is_numerical_operators() && !has_room(),
        Expr::Negative(_) => !has_room(),
        Expr::AggregateFunction(call) => match call.params.args.first().and_then(|it| columns.kind_of(it)) {
            _ if call.func.name() != "sum" => false,
            Some(DataType::Decimal128(digits, _)) => digits > DECIMAL128_MAX_PRECISION - 10,
            Some(NUMERIC) => false,
            _ => !has_room(),
        },
        Expr::ScalarFunction(call) => match call.name() {
            "to_numeric" | "%" => false,
            "cast_number" | "float_to_numeric" | "stored_as" => true,
            "date_pli" | "interval_mul" | "age" | "round_timestamp" => true,
            name => (name == "/" || is_among(ARITHMETIC, name)) && !is_among(NEVER, name) && !has_room(),
        },
        _ => false,
    };
    overflows_itself || children(expr).into_iter().any(|part| may_overflow(part, rows, columns))
}

/// Whether it may give another result if one of `keys` is 0 in place of -0, other than in the sign of a zero.
pub fn tells_zeros_apart(expr: &Expr, keys: &ColSet, columns: &Columns) -> bool {
    let sees_signs = match expr {
        Expr::Cast(cast) => !cast.field.data_type().is_numeric(),
        Expr::ScalarFunction(call) => {
            !is_among(ARITHMETIC, call.name()) && !is_among("/ % float_to_numeric", call.name())
        }
        Expr::AggregateFunction(call) => !is_among("count sum avg approx_distinct", call.func.name()),
        _ => false,
    };
    let may_be_zero = |part: &Expr| {
        !Col::used_by([part]).is_disjoint(keys) && columns.kind_of(part).is_none_or(|kind| kind.is_floating())
    };
    children(expr)
        .into_iter()
        .any(|part| sees_signs && may_be_zero(part) || tells_zeros_apart(part, keys, columns))
}
