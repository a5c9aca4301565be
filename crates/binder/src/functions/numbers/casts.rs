//! Casts to and from numbers. Most are Arrow's, which `berth_sql::rules` gives PostgreSQL's meaning.

use arrow::datatypes::DataType;
use berth_sql::functions::number::casts;
use berth_sql::literals::Zone;
use berth_sql::numeric::{Numeric, Small, forms};
use berth_types::NUMERIC;
use datafusion::common::Result;
use datafusion::logical_expr::{lit, try_cast};
use datafusion::scalar::ScalarValue;

use crate::functions::{CastKind, Value, array_form, item_form};
use crate::types::{Base, Type, TypeModifier};

/// From or to a number, or an array of them.
pub fn cast(value: Value, to: Type, kind: CastKind, _zone: &Zone) -> Result<Value> {
    let or_null = kind == CastKind::OrNull;
    let value = if to.base == Base::Numeric { exactly(value) } else { value };
    let form = to.form();
    match (value.of.base, to.base, to.modifier) {
        (Base::Numeric, Base::Numeric, None) if value.of.dimensions == to.dimensions => {
            Ok(Value { of: to, ..value })
        }
        (_, Base::Numeric, Some(TypeModifier::Digits { precision, scale }))
            if item_form(&form) == NUMERIC =>
        {
            let digits =
                [precision.into(), scale.into()].map(|digits: i32| Value::constant(digits, Type::INT4));
            let value = converted(value, to.unmodified(), or_null)?;
            let arguments = [value].into_iter().chain(digits).chain([Value::constant(or_null, Type::BOOL)]);
            Value::kernel("numeric_fit", arguments.collect(), to)
        }
        _ => converted(value, to, or_null),
    }
}

/// Integers become numerics of the smallest fixed form that holds them. Other values stay as they are.
pub(super) fn exactly(value: Value) -> Value {
    let of = Type { dimensions: value.of.dimensions, ..Type::NUMERIC };
    let digits = match value.of.base {
        Base::Int2 => 5,
        Base::Int4 => 10,
        Base::Int8 => 19,
        _ => return value,
    };
    if let Some(whole) = whole(&value) {
        return Value::constant(Numeric::Small(Small::whole(whole)).smallest_constant(), of);
    }
    let form = array_form(DataType::Decimal128(digits, 0), of.dimensions);
    Value { of, expr: value.cast_to(&form), form }
}

/// Its value, if it is a constant integer.
pub(super) fn whole(value: &Value) -> Option<i64> {
    match *value.expr.as_literal()? {
        ScalarValue::Int16(whole) => whole.map(i64::from),
        ScalarValue::Int32(whole) => whole.map(i64::from),
        ScalarValue::Int64(whole) => whole,
        _ => None,
    }
}

/// To the form of a column of this type.
fn converted(value: Value, to: Type, or_null: bool) -> Result<Value> {
    let form = to.form();
    let expr = match value.expr.as_literal() {
        _ if value.form == form => value.expr,
        _ if or_null => try_cast(value.expr, form),
        // One that does not fit fails only if a row reaches it.
        Some(constant)
            if to.base == Base::Numeric
                && let Some(fitted) = forms::constant_in(constant, &form) =>
        {
            lit(fitted)
        }
        _ => value.cast_to(&form),
    };
    Ok(Value::new(expr, to))
}

/// Of a numeric or an array of them, in a form that holds it.
pub fn in_form(value: Value, form: &DataType) -> Result<Value> {
    let of = value.of;
    let expr = match value.expr.as_literal().and_then(|constant| forms::constant_in(constant, form)) {
        _ if value.form == *form => value.expr,
        Some(constant) => lit(constant),
        None if item_form(form) == NUMERIC => casts::call(value.expr, &value.form, form)?,
        None => value.cast_to(form),
    };
    Ok(Value { expr, of, form: form.clone() })
}
