//! A call is computed in a type that holds its `output_type`. A cast of its result could not bring back the hours of a
//! date, or the digits of a quotient.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};
use berth_binder::functions::resolve::resolve;
use berth_binder::functions::{self, CastKind, Value};
use berth_binder::types::Type;
use berth_sql::literals::Zone;
use berth_sql::session::SESSION;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast};

/// With so many digits beyond its scale, a quotient of decimals is rounded as the true one would be.
const GUARD_DIGITS: i32 = 40;
const ANY_INTEGER: DataType = DataType::Decimal128(20, 0);

/// `call`, so that a cast to `kind` gives the value that it has in that type.
pub fn scalar(mut call: Expr, kind: &DataType, input: &DFSchema) -> Result<Expr> {
    use Operator::*;
    let form = |value: &Expr| value.get_type(input).unwrap_or(DataType::Null);
    let is_exact = |value: &Expr| form(value).is_integer() || form(value).is_decimal();
    let numeric = |value: &Expr| -> Result<Value> {
        let decimal = if form(value).is_integer() { cast(value.clone(), ANY_INTEGER) } else { value.clone() };
        Ok(Value::new(SESSION.udf("to_numeric")?.call(vec![decimal]), Type::NUMERIC))
    };
    match &mut call {
        Expr::BinaryExpr(BinaryExpr { left, op: Divide, right })
            if is_exact(left)
                && is_exact(right)
                && !kind.is_floating()
                && [&form(left), &form(right), kind].into_iter().any(DataType::is_decimal) =>
        {
            // A quotient has at least the scale of its dividend.
            let places = Value::constant(i32::from(scale(kind)) + GUARD_DIGITS, Type::INT4);
            let dividend = in_sql("round", vec![numeric(left)?, places])?;
            return from_numeric(in_sql("/", vec![dividend, numeric(right)?])?, kind);
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Plus | Minus, right })
            if kind.is_temporal()
                && [form(left), form(right)].iter().any(|side| matches!(side, DataType::Interval(_))) =>
        {
            let dates = [left, right].into_iter().filter(|side| form(side) == DataType::Date32);
            dates.for_each(|date| convert(date, DataType::Timestamp(TimeUnit::Microsecond, None)));
        }
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Plus | Minus | Multiply | Divide | BitwiseShiftLeft,
            right,
        }) => {
            for side in [left, right] {
                match form(side) {
                    own if own == *kind => {}
                    own if own.is_numeric() && kind.is_floating() => convert(side, DataType::Float64),
                    own if own.is_integer()
                        && kind.is_signed_integer()
                        && own.primitive_width() < kind.primitive_width() =>
                    {
                        convert(side, kind.clone())
                    }
                    _ => {}
                }
            }
        }
        // DataFusion takes integers through floats in these.
        Expr::ScalarFunction(function) if !kind.is_floating() && function.args.iter().all(is_exact) => {
            let arguments = match (function.name(), &function.args[..]) {
                ("power", [base, exponent]) => vec![numeric(base)?, numeric(exponent)?],
                ("round" | "trunc" | "ceil" | "floor", [value]) => vec![numeric(value)?],
                ("round" | "trunc", [value, places]) => {
                    vec![numeric(value)?, Value::new(cast(places.clone(), DataType::Int32), Type::INT4)]
                }
                _ => return Ok(call),
            };
            return from_numeric(in_sql(function.name(), arguments)?, kind);
        }
        _ => {}
    }
    Ok(call)
}

/// The same for what a sum or an average adds up.
pub fn added_up(value: &mut Expr, is_average: bool, kind: &DataType, input: &DFSchema) {
    let Ok(own) = value.get_type(input) else { return };
    let is_exact = own.is_integer() || own.is_decimal();
    // A sum of integers may overflow, and an average of decimals has few digits.
    let falls_short_of_a_float = if is_average { own.is_decimal() } else { own.is_integer() };
    if kind.is_floating() && falls_short_of_a_float {
        convert(value, DataType::Float64);
    } else if is_average && !kind.is_floating() && is_exact && (own.is_integer() || scale(&own) < scale(kind))
    {
        convert(value, DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale(kind)));
    }
}

fn scale(kind: &DataType) -> i8 {
    if let DataType::Decimal128(_, scale) = kind { *scale } else { 0 }
}

fn convert(value: &mut Expr, kind: DataType) {
    *value = cast(std::mem::take(value), kind);
}

/// An integer is truncated, and a decimal rounded.
fn from_numeric(value: Value, kind: &DataType) -> Result<Expr> {
    let value = if kind.is_integer() { in_sql("trunc", vec![value])? } else { value };
    Ok(functions::cast(value, Type::of_form(kind), CastKind::Explicit, &Zone::default())?.expr)
}

/// SQL's own function or operator of numerics.
fn in_sql(name: &str, arguments: Vec<Value>) -> Result<Value> {
    let types = Vec::from_iter(arguments.iter().map(|argument| Some(argument.of)));
    let Ok(choice) = resolve(functions::overloads(name), &types, false) else {
        return plan_err!("{name} does not take these arguments");
    };
    functions::lower_call(choice.function, arguments, choice.result, None, &Zone::default())
}
