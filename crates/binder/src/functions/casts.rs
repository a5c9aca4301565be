//! Lowers casts, and brings values that meet to one form. `types` says which casts exist.
//!
//! Most are Arrow's cast, which `berth_sql::rules` gives PostgreSQL's meaning and the session's zone.

use arrow::datatypes::DataType;
use berth_sql::functions::modifiers::{LENGTH_MAX, fitted_text};
use berth_sql::functions::records;
use berth_sql::functions::text::reading::STORED;
use berth_sql::literals::Zone;
use berth_types::{Column, Modifier, Textual};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{Expr, lit, try_cast};
use datafusion::scalar::ScalarValue;

use super::{CastKind, Value, array_form, item_form, numbers};
use crate::types::{Base, Type, TypeModifier};

/// To a type and its modifier.
pub fn cast(value: Value, to: Type, kind: CastKind, zone: &Zone) -> Result<Value> {
    use Base::*;
    let from = value.of;
    if from == to {
        return Ok(value);
    }
    if value.is_null() && to.base != Record {
        return Ok(Value::constant(ScalarValue::try_from(to.form())?, to));
    }
    if from.is_array() && to.is_array() && from.dimensions != to.dimensions {
        return not_impl_err!("arrays with different numbers of dimensions in one place");
    }
    let texts = Type { dimensions: to.dimensions, ..Type::TEXT };
    let converted = match (from.base, to.base) {
        (own, other) if own == other && own != Numeric && from.dimensions == to.dimensions => value,
        (_, JsonPath) if to.is_array() || kind == CastKind::OrNull => {
            return not_impl_err!("this cast to {to}");
        }
        (_, JsonPath) => Value::kernel("jsonpath_in", vec![value], to)?,
        // These are made of its text as it is shown.
        (Bpchar, other) if from.is_array() && !to.is_array() || matches!(other, Bytea | Json | Jsonb) => {
            plain(padded(value)?, to, kind)
        }
        (Jsonb, other) if to.is_array() && (other == Bool || is_number(other)) => {
            return not_impl_err!("a cast of jsonb[] to {to}");
        }
        (Bool, Name) if !to.is_array() => shown(value, zone)?,
        (Int2 | Int4, Oid)
            if !to.is_array() && !matches!(value.expr, Expr::Literal(ScalarValue::Int32(Some(0..)), _)) =>
        {
            unsigned(value)
        }
        (Bpchar, _) if from.modifier.is_none() => {
            let text = Value { of: Type { base: Text, ..from }, ..trimmed(value)? };
            return cast(text, to, kind, zone);
        }
        (Char, Int4) => Value::kernel("ascii", vec![value], to)?,
        (Int4, Char) => {
            use datafusion::logical_expr::{lit, when};
            let (is_zero, letter) = (value.expr.clone().eq(lit(0)), Value::kernel("chr", vec![value], to)?);
            Value { expr: when(is_zero, Value::text("").expr).otherwise(letter.expr)?, ..letter }
        }
        (Text | Varchar | Bpchar | Name, Char) if !to.is_array() => {
            Value::kernel("left", vec![value, Value::integer(1)], to)?
        }
        (Oid | Reg(_), _) => return cast(Value { of: Type { base: Int8, ..from }, ..value }, to, kind, zone),
        (_, Oid | Reg(_)) => cast(value, Type { base: Int8, ..to }, kind, zone)?,
        (own, _) if is_number(own) && to.item().is_text() => numbers::cast(value, texts, kind, zone)?,
        (own, other) if is_number(own) || is_number(other) => {
            let of =
                if from.item().is_text() { Type { dimensions: from.dimensions, ..Type::TEXT } } else { from };
            return numbers::cast(Value { of, ..value }, to, kind, zone);
        }
        (Time, Interval) if !to.is_array() => since_midnight(value)?,
        (Interval, Time) if !to.is_array() => Value::new(midnight().expr + value.expr, Type::TIME),
        (_, Record) => return not_impl_err!("a cast to a record"),
        _ => plain(value, to, kind),
    };
    fitted(converted, to, kind)
}

fn plain(value: Value, to: Type, kind: CastKind) -> Value {
    // It has a length only if it is known to fit one.
    let modifier =
        value.of.modifier.filter(|_| value.of.is_text() && to.base != Base::Bpchar && !to.is_array());
    let of = Type { modifier: modifier.filter(|_| to.is_text()), ..to };
    match kind {
        CastKind::OrNull if value.form != to.form() => Value::new(try_cast(value.expr, to.form()), of),
        _ => value.typed(of),
    }
}

fn is_number(base: Base) -> bool {
    matches!(base, Base::Int2 | Base::Int4 | Base::Int8 | Base::Float4 | Base::Float8 | Base::Numeric)
}

/// `value` has the form of `to`, and is given its modifier.
fn fitted(value: Value, to: Type, kind: CastKind) -> Result<Value> {
    let (name, number) = match (value.of.modifier, to.modifier) {
        (Some(_), None) if (value.of.base, to.base) == (Base::Bpchar, Base::Bpchar) => return padded(value),
        (Some(TypeModifier::Length(own)), Some(TypeModifier::Length(length))) if own <= length => {
            return Ok(Value { of: to, ..value });
        }
        (_, Some(TypeModifier::Length(length))) => {
            let (cuts, is_char) = (kind != CastKind::Implicit, to.base == Base::Bpchar);
            let modifier = if is_char { Modifier::Char(length) } else { Modifier::Varchar(length) };
            // One that is too long fails only if a row reaches it.
            if let Some(Ok(text)) = value.as_text().map(|text| fitted_text(text, modifier, cuts)) {
                return Ok(Value { of: to, ..Value::text(text) });
            }
            (
                [["fit_varchar", "fit_char"], ["cut_varchar", "cut_char"]][usize::from(cuts)]
                    [usize::from(is_char)],
                length,
            )
        }
        (_, Some(TypeModifier::Places(places @ ..6))) => {
            (if to.is_array() { "round_timestamps" } else { "round_timestamp" }, places.into())
        }
        _ => return Ok(Value { of: to, ..value }),
    };
    Value::kernel(name, vec![value, Value::integer(number.into())], to)
}

/// A `CHAR(n)` or an array of them with its spaces, as a `bpchar` of no length. Other values stay as they are.
pub fn padded(value: Value) -> Result<Value> {
    let (Base::Bpchar, Some(TypeModifier::Length(length))) = (value.of.base, value.of.modifier) else {
        return Ok(value);
    };
    let of = value.of.unmodified();
    Value::kernel("pad_chars", vec![value, Value::integer(length.into())], of)
}

/// A `bpchar` of no length, or an array of them, without its spaces.
pub fn trimmed(value: Value) -> Result<Value> {
    let of = value.of;
    match value.as_text() {
        Some(text) => Ok(Value { of, ..Value::text(text.trim_end_matches(' ')) }),
        None if of.is_array() => {
            Value::kernel("cut_char", vec![value, Value::integer(LENGTH_MAX as i64)], of)
        }
        None => Value::kernel("rtrim", vec![value], of),
    }
}

/// The text that a client would be sent. Unlike a cast's, it has `t` for true, and the spaces of a `CHAR`.
pub fn shown(value: Value, zone: &Zone) -> Result<Value> {
    match value.of.unmodified() {
        Type::BPCHAR => Ok(Value { of: Type::TEXT, ..padded(value)? }),
        Type::BOOL => Value::kernel("left", vec![value.typed(Type::TEXT), Value::integer(1)], Type::TEXT),
        _ => cast(value, Type::TEXT, CastKind::Explicit, zone),
    }
}

/// The 32 bits of an integer, as a `bigint`.
pub fn unsigned(integer: Value) -> Value {
    Value::new(integer.typed(Type::INT8).expr & lit(i64::from(u32::MAX)), Type::INT8)
}

fn midnight() -> Value {
    Value::constant(ScalarValue::Time64Microsecond(Some(0)), Type::TIME)
}

/// A time of day as an interval. DataFusion would take 24:00 for a day.
pub fn since_midnight(time: Value) -> Result<Value> {
    Value::kernel("time_mi_time", vec![time, midnight()], Type::INTERVAL)
}

/// The form in which values of one type meet, as in a CASE or a UNION.
pub fn common_form(of: Type, forms: &[DataType]) -> DataType {
    match (of.base, forms) {
        (Base::Numeric, [_, ..]) => {
            array_form(numbers::common_form(&Vec::from_iter(forms.iter().map(item_form))), of.dimensions)
        }
        (Base::Record, [first, others @ ..]) => {
            others.iter().fold(first.clone(), |common, other| records::common_form(&common, other))
        }
        _ => of.form(),
    }
}

/// The same value, in a [common form](common_form).
pub fn in_form(value: Value, form: &DataType) -> Result<Value> {
    match value.of.base {
        _ if value.form == *form => Ok(value),
        Base::Numeric => numbers::in_form(value, form),
        // `to_json` would show the wrong ones.
        Base::Record if !has_names_of(&value.form, form) => {
            not_impl_err!("rows whose fields have different names in one place")
        }
        Base::Record => by_position(value, form),
        _ => Ok(Value { of: value.of, form: form.clone(), expr: value.cast_to(form) }),
    }
}

fn has_names_of(own: &DataType, other: &DataType) -> bool {
    match (item_form(own), item_form(other)) {
        (DataType::Struct(own), DataType::Struct(other)) => own.iter().zip(&other).all(|(own, other)| {
            own.name() == other.name() && has_names_of(own.data_type(), other.data_type())
        }),
        _ => true,
    }
}

/// A row or an array of them in a [common form](common_form), whatever its fields are called.
pub fn by_position(value: Value, form: &DataType) -> Result<Value> {
    let null = lit(ScalarValue::try_from(form)?);
    let expr = match value.expr {
        expr if value.form == *form => expr,
        _ if value.is_null() => null,
        expr => records::CAST.call(vec![expr, null]),
    };
    Ok(Value { expr, of: value.of, form: form.clone() })
}

/// The [common form](common_form) of one value or more. A NULL fits any.
pub fn form_of_all(values: &[Value]) -> DataType {
    let forms = values.iter().filter(|value| !value.is_null()).map(|value| value.form.clone());
    common_form(values[0].of, &Vec::from_iter(forms))
}

/// Values of one type, each in their [common form](common_form).
pub fn in_common_form(values: Vec<Value>) -> Result<Vec<Value>> {
    if values.is_empty() {
        return Ok(values);
    }
    let form = form_of_all(&values);
    values.into_iter().map(|value| in_form(value, &form)).collect()
}

/// The value in a table's column, which may be stored as its text.
pub fn read_column(stored: Expr, column: &Column) -> Result<Value> {
    let of = Type::of_column(column);
    if column.textual.is_none() {
        return Ok(Value { expr: stored, of, form: column.data_type() });
    }
    let zeros = column.textual.and_then(Textual::zeros_max).filter(|_| of == Type::NUMERIC);
    let arguments = [stored, lit(ScalarValue::try_from(of.form())?)].into_iter();
    Ok(Value::new(STORED.call(arguments.chain(zeros.map(|zeros| lit(zeros as i64))).collect()), of))
}

/// A stored `uuid` is compared as the text that it is stored as, by which a scan can skip and a join finds its buckets.
pub fn as_stored_texts(values: Vec<Value>) -> Vec<Value> {
    let is_stored =
        |value: &Value| matches!(&value.expr, Expr::ScalarFunction(call) if call.name() == STORED.name);
    if !values.iter().any(|value| value.of == Type::UUID && is_stored(value)) {
        return values;
    }
    let text = |value: Value| match value.expr {
        Expr::ScalarFunction(mut call) if call.name() == STORED.name => {
            Value::new(call.args.swap_remove(0), Type::TEXT)
        }
        _ => value.typed(Type::TEXT),
    };
    values.into_iter().map(text).collect()
}
