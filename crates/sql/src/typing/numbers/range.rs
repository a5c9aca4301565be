//! Statistics that need more range than a fixed scale leaves.
//!
//! A decimal with a quotient's 16 places ends at 1e22, and a product of two at 1e18. Squared averages of bytes, ids or
//! milliseconds pass that. They are rounded numbers anyway, so they are floats, which [`SHORT`] keeps on short decimals.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast};

use super::Number;
use super::exact::constant;
use crate::functions::number::arithmetic::decimal::QUOTIENT_SCALE;
use crate::functions::number::digits::SHORT;

/// Casts the operands that decide whether `expr` is a decimal or a float, and tells whether it did.
pub(super) fn make_room(expr: &mut Expr, parts: &[Number], schema: &DFSchema) -> bool {
    let scale = |value: &Expr| match value.get_type(schema) {
        Ok(DataType::Decimal128(_, scale)) => scale,
        _ => 0,
    };
    let widen = |factors: Vec<&mut Expr>| {
        use Number::{Mean, WideMean};
        let may_overflow = matches!(parts, [WideMean, Mean | WideMean] | [Mean, WideMean])
            && factors.iter().map(|factor| scale(factor)).sum::<i8>() > QUOTIENT_SCALE;
        for factor in factors.into_iter().filter(|_| may_overflow) {
            *factor = cast(std::mem::take(factor), DataType::Float64);
        }
        may_overflow
    };
    let (name, arguments) = match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Multiply, right }) => {
            return widen(vec![left, right]);
        }
        Expr::ScalarFunction(call) if call.name() == "*" => return widen(call.args.iter_mut().collect()),
        Expr::AggregateFunction(call) => (call.func.name(), &mut call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &mut call.params.args),
        _ => return false,
    };
    // The variance of integers fits a decimal, even if we have bigints for them.
    let is_narrowed = ["var", "var_pop"].contains(&name)
        && parts.first() == Some(&Number::Integer)
        && arguments[0].get_type(schema).is_ok_and(|kind| kind == DataType::Int64);
    if is_narrowed {
        arguments[0] = cast(std::mem::take(&mut arguments[0]), DataType::Decimal128(10, 0));
    }
    is_narrowed
}

/// As `power(x - mean, 4)` is.
pub(super) fn is_float_power(expr: &Expr, parts: &[Number]) -> bool {
    matches!((expr, parts), (Expr::ScalarFunction(call), [Number::Mean | Number::WideMean, _])
        if call.name() == "power" && constant(&call.args[1]).is_some_and(|exponent| exponent > 1.0))
}

/// `expr` is a numeric in PostgreSQL.
pub(super) fn kept_short(expr: Expr, schema: &DFSchema) -> Transformed<Expr> {
    let is_float = |value: &Expr| value.get_type(schema).is_ok_and(|kind| kind.is_floating());
    let terms = match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right })
            if is_float(&left) || is_float(&right) =>
        {
            vec![*left, if op == Operator::Minus { -cast(*right, DataType::Float64) } else { *right }]
        }
        Expr::ScalarFunction(ref call)
            if ["*", "/", "power", "sqrt"].contains(&call.name()) && is_float(&expr) =>
        {
            vec![expr]
        }
        _ => return Transformed::no(expr),
    };
    Transformed::yes(SHORT.call(terms))
}
