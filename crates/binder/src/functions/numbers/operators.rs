//! Arithmetic, comparisons and operations on bits. As in PostgreSQL, integers of two sizes have lines of their own, and
//! so have floats.

use arrow::datatypes::DataType;
use berth_sql::functions::number::arithmetic::{Arithmetic, chain, decimal};
use berth_sql::numeric::forms;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit};
use datafusion::scalar::ScalarValue;

use super::casts::in_form;
use crate::functions::line::*;
use crate::functions::{Call, Function, Slot, Value};
use crate::types::Type;

pub const ARITHMETIC: &[[Function; 4]] = &[
    four(&[INT2, INT2], INT2, arithmetic),
    four(&[INT2, INT4], INT4, arithmetic),
    four(&[INT2, INT8], INT8, arithmetic),
    four(&[INT4, INT2], INT4, arithmetic),
    four(&[INT4, INT4], INT4, arithmetic),
    four(&[INT4, INT8], INT8, arithmetic),
    four(&[INT8, INT2], INT8, arithmetic),
    four(&[INT8, INT4], INT8, arithmetic),
    four(&[INT8, INT8], INT8, arithmetic),
    four(&[FLOAT4, FLOAT4], FLOAT4, arithmetic),
    four(&[FLOAT4, FLOAT8], FLOAT8, arithmetic),
    four(&[FLOAT8, FLOAT4], FLOAT8, arithmetic),
    four(&[FLOAT8, FLOAT8], FLOAT8, arithmetic),
    four(&[NUMERIC, NUMERIC], NUMERIC, arithmetic),
];

pub const REMAINDERS: &[Function] = &[
    scalar("%", &[INT2, INT2], INT2, arithmetic),
    scalar("%", &[INT4, INT4], INT4, arithmetic),
    scalar("%", &[INT8, INT8], INT8, arithmetic),
    scalar("%", &[NUMERIC, NUMERIC], NUMERIC, arithmetic),
    scalar("%", &[FLOAT8, FLOAT8], FLOAT8, arithmetic).extension(),
    scalar("mod", &[INT2, INT2], INT2, arithmetic),
    scalar("mod", &[INT4, INT4], INT4, arithmetic),
    scalar("mod", &[INT8, INT8], INT8, arithmetic),
    scalar("mod", &[NUMERIC, NUMERIC], NUMERIC, arithmetic),
    scalar("mod", &[FLOAT8, FLOAT8], FLOAT8, arithmetic).extension(),
];

pub const COMPARISONS: &[[Function; 6]] = &[
    comparisons(&[INT2, INT2], compare),
    comparisons(&[INT2, INT4], compare),
    comparisons(&[INT2, INT8], compare),
    comparisons(&[INT4, INT2], compare),
    comparisons(&[INT4, INT4], compare),
    comparisons(&[INT4, INT8], compare),
    comparisons(&[INT8, INT2], compare),
    comparisons(&[INT8, INT4], compare),
    comparisons(&[INT8, INT8], compare),
    comparisons(&[FLOAT4, FLOAT4], compare),
    comparisons(&[FLOAT4, FLOAT8], compare),
    comparisons(&[FLOAT8, FLOAT4], compare),
    comparisons(&[FLOAT8, FLOAT8], compare),
    comparisons(&[NUMERIC, NUMERIC], |mut call| {
        call.arguments = super::compared(call.arguments)?;
        call.binary()
    }),
];

pub const SIGNS: &[[Function; 4]] =
    &[signs(&[INT2]), signs(&[INT4]), signs(&[INT8]), signs(&[FLOAT4]), signs(&[FLOAT8]), signs(&[NUMERIC])];

pub const BITS: &[[Function; 6]] = &[
    bits(&[INT2, INT2], &[INT2, INT4]),
    bits(&[INT4, INT4], &[INT4, INT4]),
    bits(&[INT8, INT8], &[INT8, INT4]),
];

const fn four(arguments: Slots, result: Slot, lower: Lower) -> [Function; 4] {
    let plus = scalar("+", arguments, result, lower);
    [plus, plus.or("-"), plus.or("*"), plus.or("/")]
}

const fn signs(operand: Slots) -> [Function; 4] {
    let abs = scalar("abs", operand, operand[0], |call| match call.arguments[0].form {
        berth_types::NUMERIC => call.kernel("numeric_abs"),
        _ => call.kernel("abs"),
    });
    let plus = scalar("+", operand, operand[0], |mut call| {
        Ok(Value { of: call.result, ..call.arguments.remove(0) })
    });
    [plus, scalar("-", operand, operand[0], negate), abs, abs.or("@")]
}

const fn bits(pair: Slots, shift: Slots) -> [Function; 6] {
    let of = pair[0];
    [
        scalar("&", pair, of, |call| bitwise(call, Operator::BitwiseAnd)),
        scalar("|", pair, of, |call| bitwise(call, Operator::BitwiseOr)),
        kernel("#", pair, of, "exclusive_or"),
        kernel("<<", shift, of, "shift_left"),
        kernel(">>", shift, of, "shift_right"),
        scalar("~", pair.split_at(1).0, of, |mut call| {
            call.arguments.push(Value::constant(-1i16, Type::INT2));
            call.kernel("exclusive_or")
        }),
    ]
}

fn bitwise(mut call: Call, operator: Operator) -> Result<Value> {
    let [left, right] = call.exprs()?;
    call.gives(binary_expr(left, operator, right))
}

fn negate(mut call: Call) -> Result<Value> {
    let [value] = call.take()?;
    let expr = match value.expr {
        Expr::Literal(ScalarValue::Decimal128(Some(units), precision, scale), _) => {
            lit(ScalarValue::Decimal128(Some(-units), precision, scale))
        }
        operand if value.form == berth_types::NUMERIC => Arithmetic::Negate.call(vec![operand]),
        operand => Expr::Negative(operand.into()),
    };
    Ok(Value { expr, of: call.result, form: value.form })
}

/// Of integers or of floats, in the wider one's type. An integer constant takes the other side's, if it fits.
fn compare(mut call: Call) -> Result<Value> {
    let [left, right] = call.take()?;
    let fits = |constant: &Value, other: &Value| {
        constant.form.is_integer()
            && constant.expr.as_literal().is_some_and(|it| it.cast_to(&other.form).is_ok())
    };
    let is_wider = left.form.primitive_width() >= right.form.primitive_width();
    let form = if fits(&right, &left) || is_wider && !fits(&left, &right) { &left.form } else { &right.form }
        .clone();
    call.gives(binary_expr(left.cast_to(&form), call.operator()?, right.cast_to(&form)))
}

fn arithmetic(mut call: Call) -> Result<Value> {
    let operator = if call.function.name == "mod" { Operator::Modulo } else { call.operator()? };
    let [left, right] = call.take()?;
    if call.result == Type::NUMERIC {
        return of_numerics(left, operator, right);
    }
    let form = call.result.form();
    call.gives(binary_expr(left.cast_to(&form), operator, right.cast_to(&form)))
}

pub(super) fn of_numerics(mut left: Value, operator: Operator, mut right: Value) -> Result<Value> {
    let operation =
        Arithmetic::of(operator).ok_or_else(|| internal_datafusion_err!("{operator} is no arithmetic"))?;
    if let Some(form) = fixed_result(&left.form, operation, &right.form) {
        return Ok(Value { expr: binary_expr(left.expr, operator, right.expr), of: Type::NUMERIC, form });
    }
    // The kernel gives the variable form if one operand has it.
    match (&left.form, &right.form) {
        (&berth_types::NUMERIC, _) | (_, &berth_types::NUMERIC) => {}
        _ if left.expr.as_literal().is_some() => left = in_form(left, &berth_types::NUMERIC)?,
        _ => right = in_form(right, &berth_types::NUMERIC)?,
    }
    Ok(Value::new(chain::extended(left.expr, operation, right.expr, berth_types::NUMERIC), Type::NUMERIC))
}

/// Its form, if that holds every result. A quotient's scale depends on its operands' values.
fn fixed_result(left: &DataType, operation: Arithmetic, right: &DataType) -> Option<DataType> {
    let ((whole, places), (other_whole, other_places)) = (forms::digits(left)?, forms::digits(right)?);
    match operation {
        Arithmetic::Divide => None,
        Arithmetic::Multiply => forms::fixed(whole + other_whole + 1, places + other_places),
        Arithmetic::Remainder => forms::fixed(whole.max(other_whole), places.max(other_places)),
        _ => forms::fixed(whole.max(other_whole) + 1, places.max(other_places)),
    }?;
    let digits = |whole, places| ((whole + places) as u8, places as i8);
    Some(decimal::result_type(operation, digits(whole, places), digits(other_whole, other_places)))
}
