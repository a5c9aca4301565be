//! Gives an operand the type of its kind, where the one that it has would change the answer.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast, lit};

use super::Number;
use crate::functions::number::arithmetic::Arithmetic;
use crate::rules::compares;
use crate::typing::operators::without_guess;
use crate::typing::quoted;

/// Casts a value that has a cheaper type than its kind, and tells whether it did.
pub(super) fn take_own_type(value: &mut Expr, number: Number, schema: &DFSchema) -> bool {
    let has_type = |test: fn(&DataType) -> bool| value.get_type(schema).is_ok_and(|kind| test(&kind));
    let kind = match number {
        Number::Whole if has_type(DataType::is_integer) => DataType::Decimal128(20, 0),
        Number::Double if !has_type(DataType::is_floating) => DataType::Float64,
        _ => return false,
    };
    *value = cast(std::mem::take(value), kind);
    true
}

/// A quoted constant beside a numeric is one too, whatever type we have for that numeric.
pub(super) fn type_quoted(expr: &mut Expr, parts: &mut [Number]) -> bool {
    use Number::{Double, Numeric, Whole};
    let has = |wanted: &[Number]| parts.iter().any(|part| wanted.contains(&part.general()));
    let (operands, takes_wholes): (Vec<&mut Expr>, bool) = match expr {
        Expr::ScalarFunction(call)
            if call.name() == "log" && parts.len() == 2
                || call.name() == "power" && has(&[Whole, Numeric]) =>
        {
            (call.args.iter_mut().collect(), true)
        }
        _ if !has(&[Whole, Double]) => return false,
        Expr::BinaryExpr(pair) if compares(pair.op) || Arithmetic::of(pair.op).is_some() => {
            (vec![&mut pair.left, &mut pair.right], false)
        }
        Expr::Between(test) => (vec![&mut test.expr, &mut test.low, &mut test.high], false),
        Expr::InList(test) => ([test.expr.as_mut()].into_iter().chain(&mut test.list).collect(), false),
        _ => return false,
    };
    let mut changed = false;
    for (operand, part) in operands.into_iter().zip(parts) {
        if let Some(text) = quoted::quoted(without_guess(operand), false)
            && (takes_wholes || text.trim().parse::<i32>().is_err())
            && let Ok(number) = quoted::numeric(text)
        {
            (*operand, *part, changed) = (lit(number), Numeric, true);
        }
    }
    changed
}

/// PostgreSQL has these only for doubles. DataFusion would compute them of a real in single precision.
pub(crate) const ONLY_OF_DOUBLES: [&str; 24] = [
    "acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh", "cbrt", "cos", "cosh", "cot", "degrees",
    "exp", "ln", "log", "log10", "log2", "radians", "signum", "sin", "sinh", "sqrt", "tan", "tanh",
];

/// Whatever type a float claims, it may yet become a real.
pub(super) fn widen_reals(expr: &mut Expr, parts: &[Number]) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    if !ONLY_OF_DOUBLES.contains(&call.name()) && (call.name(), parts.len()) != ("trunc", 1) {
        return false;
    }
    let floats = call.args.iter_mut().zip(parts).filter(|(_, part)| **part == Number::Float);
    floats.map(|(float, _)| *float = cast(std::mem::take(float), DataType::Float64)).count() > 0
}

/// For an operation that would compute something else in the cheaper type.
pub(super) fn type_operands(expr: &mut Expr, parts: &mut [Number], schema: &DFSchema) -> bool {
    const OF_WHOLES: [&str; 4] = ["ceil", "floor", "signum", "trunc"];
    // The kinds of an array's items are not followed.
    const INTO_ARRAYS: [&str; 4] = ["make_array", "array_agg", "array_append", "array_prepend"];
    const OF_DOUBLES: [&str; 9] = ["*", "/", "round", "sum", "avg", "stddev", "stddev_pop", "var", "var_pop"];
    let (name, operands): (&str, Vec<&mut Expr>) = match expr {
        // Integers add up as floats do.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right })
            if parts.contains(&Number::Integer)
                && [&left, &right].iter().any(|side| side.as_literal().is_some())
                && [&left, &right]
                    .iter()
                    .all(|side| side.get_type(schema).is_ok_and(|kind| kind.is_integer())) =>
        {
            return false;
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if Arithmetic::of(*op).is_some() && !parts.contains(&Number::Other) =>
        {
            ("*", vec![left, right])
        }
        Expr::ScalarFunction(call) => (call.func.name(), call.args.iter_mut().collect()),
        Expr::AggregateFunction(call) => (call.func.name(), call.params.args.iter_mut().collect()),
        Expr::WindowFunction(call) => (call.fun.name(), call.params.args.iter_mut().collect()),
        _ => return false,
    };
    // The second argument of `round` and `trunc` counts places.
    let count = if ["round", "trunc"].contains(&name) { 1 } else { operands.len() };
    let of_any = OF_WHOLES.contains(&name) || INTO_ARRAYS.contains(&name);
    let mut changed = false;
    for (operand, number) in operands.into_iter().zip(parts).take(count) {
        if of_any || *number == Number::Double && OF_DOUBLES.contains(&name) {
            changed |= take_own_type(operand, *number, schema);
            *number = if *number == Number::Double { Number::Float } else { *number };
        }
    }
    changed
}
