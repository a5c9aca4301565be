//! Statistics that need more range than a fixed scale leaves.
//!
//! A decimal with a quotient's 16 places ends at 1e22, and a product of two at 1e18. Squared averages of bytes, ids or
//! milliseconds pass that. They are rounded numbers anyway, so they are floats, which [`SHORT`] keeps on short decimals.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use berth_types::NUMERIC;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast, lit};

use super::Number;
use super::exact::constant;
use crate::functions::number::arithmetic::Arithmetic;
use crate::functions::number::arithmetic::decimal::QUOTIENT_SCALE;
use crate::functions::number::casts::AS_NUMERIC;
use crate::functions::number::digits::SHORT;
use crate::functions::number::powers::{POWER, SQUARE};
use crate::functions::text::reading::is_huge;
use crate::typing::common_type::final_schema;

const TOTALS: [&str; 6] = ["sum", "avg", "stddev", "stddev_pop", "var", "var_pop"];
const WITH_PEERS: [&str; 5] = ["coalesce", "nullif", "greatest", "least", "make_array"];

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

/// Casts the operands of arithmetic on decimals, and of comparisons and choices, to plain numerics, and tells whether it did.
pub(super) fn widen(expr: &mut Expr, schema: &DFSchema) -> bool {
    let is_decimal =
        |value: &Expr| !is_huge(value) && matches!(value.get_type(schema), Ok(DataType::Decimal128(..)));
    let operands: Vec<&mut Expr> = match expr {
        Expr::BinaryExpr(pair) if Arithmetic::of(pair.op).is_some() || crate::rules::compares(pair.op) => {
            vec![&mut pair.left, &mut pair.right]
        }
        Expr::ScalarFunction(call) if ["*", "/", AS_NUMERIC.name].contains(&call.name()) => {
            call.args.iter_mut().collect()
        }
        Expr::ScalarFunction(call) if WITH_PEERS.contains(&call.name()) => call.args.iter_mut().collect(),
        Expr::Between(test) => vec![&mut test.expr, &mut test.low, &mut test.high],
        Expr::InList(test) => test.list.iter_mut().chain([test.expr.as_mut()]).collect(),
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|(_, then)| then).chain(&mut case.else_expr);
            results.map(Box::as_mut).collect()
        }
        Expr::ScalarFunction(call) if [POWER.name, SQUARE.name].contains(&call.name()) => {
            let exponent = call.args.get(1).cloned().unwrap_or(lit(2));
            *expr = POWER.call(vec![cast(call.args.swap_remove(0), NUMERIC), exponent]);
            return true;
        }
        Expr::AggregateFunction(call) if TOTALS.contains(&call.func.name()) => {
            call.params.args.iter_mut().collect()
        }
        Expr::WindowFunction(call) if TOTALS.contains(&call.fun.name()) => {
            call.params.args.iter_mut().collect()
        }
        _ => return false,
    };
    let decimals = operands.into_iter().filter(|operand| is_decimal(operand));
    decimals.map(|operand| *operand = cast(std::mem::take(operand), NUMERIC)).count() > 0
}

/// The same for a value that is compared with the rows of a subquery.
pub(super) fn widen_sought(expr: &mut Expr, schema: &DFSchema) -> bool {
    let (value, rows) = match expr {
        Expr::InSubquery(test) => (test.expr.as_mut(), &test.subquery.subquery),
        Expr::SetComparison(test) => (test.expr.as_mut(), &test.subquery.subquery),
        _ => return false,
    };
    let (Ok(own), [other]) = (value.get_type(schema), &final_schema(rows).fields().to_vec()[..]) else {
        return false;
    };
    let is_widened = !is_huge(value) && may_not_meet(&own, other.data_type());
    if is_widened {
        *value = cast(std::mem::take(value), NUMERIC);
    }
    is_widened
}

/// Whether the decimal that both would become may lack the digits for one.
pub(crate) fn may_not_meet(one: &DataType, other: &DataType) -> bool {
    let digits = |kind: &DataType| match *kind {
        DataType::Decimal128(precision, scale) => Some((precision as i8 - scale, scale)),
        DataType::Int16 => Some((5, 0)),
        DataType::Int32 => Some((10, 0)),
        _ => kind.is_integer().then_some((19, 0)),
    };
    digits(one).zip(digits(other)).is_some_and(|((whole, places), (other_whole, other_places))| {
        whole.max(other_whole) + places.max(other_places) > DECIMAL128_MAX_PRECISION as i8
    })
}

/// What a widened output must be cast to, for a PostgreSQL client to find the type that it was `told`.
pub(super) fn as_told(now: &DataType, told: &DataType) -> Option<DataType> {
    match (now, told) {
        (DataType::List(now), DataType::List(told)) => {
            as_told(now.data_type(), told.data_type()).map(|item| DataType::new_list(item, true))
        }
        _ if told.is_decimal() => (!now.is_decimal()).then_some(NUMERIC),
        _ => (told.is_numeric() && now != told).then(|| told.clone()),
    }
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
