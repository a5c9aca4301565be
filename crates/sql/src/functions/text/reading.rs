//! Casts from text, by the rules in `literals`.
//!
//! Upstream difference: Arrow's parsers take other spellings than PostgreSQL's, and give some another meaning.

use std::sync::Arc;

use crate::literals::json;
use arrow::array::{
    ArrayRef, AsArray, BooleanArray, FixedSizeBinaryArray, LargeBinaryArray, LargeStringArray, ListBuilder,
    PrimitiveArray, StringViewArray, StringViewBuilder,
};
use arrow::datatypes::*;
use berth_types::{Code, ColumnType, JSON, JSONB, NUMERIC, UUID};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit};
use datafusion::scalar::ScalarValue;

use super::array_text::{self, ITEMS_MAX};
use crate::error::wrap;
use crate::functions::datetime::intervals::{ADD_DAYS, INTERVAL};
use crate::functions::datetime::long_times::exactly;
use crate::functions::datetime::{time, zone};
use crate::functions::items::{Items, lists};
use crate::functions::number::column as numerics;
use crate::functions::scalar::Scalar;
use crate::literals::{self, Qualifier, Zone, printed};

/// Takes text or an array of it, a NULL of the type that is wanted, and perhaps a zone.
pub const READ: Scalar = Scalar {
    name: "read_as",
    takes: |kinds| {
        let ([text, to], zone) = zone::optional(kinds, 2)? else { return None };
        let (text, own) = types(text, to)?;
        (own == *to).then(|| [text, own].into_iter().chain(zone).collect())
    },
    gives: |kinds| kinds[1].clone(),
    compute: |arguments| {
        column(&arguments[0], arguments[1].data_type(), &zone::constant(arguments.get(2))?, false)
    },
};

/// For `TRY_CAST`.
pub const READ_OR_NULL: Scalar = Scalar {
    name: "try_read_as",
    compute: |arguments| {
        column(&arguments[0], arguments[1].data_type(), &zone::constant(arguments.get(2))?, true)
    },
    ..READ
};

/// The value in a column that is [stored as text](berth_types::Textual). As [`READ`], but the text is one that we printed.
/// For a numeric it may also take the most zeros that the text can end in.
pub const STORED: Scalar = Scalar {
    name: "stored_as",
    takes: |kinds| {
        matches!(kinds, [text, _] | [text, _, DataType::Int64] if text.is_string())
            .then(|| [&[DataType::Utf8View], &kinds[1..]].concat())
    },
    compute: |arguments| stored(&arguments[0], arguments[1].data_type()),
    ..READ
};

/// The text that a numeric is read from, and the most zeros that it can end in.
pub fn stored_numeric(value: &Expr) -> Option<(&Expr, usize)> {
    match value {
        Expr::ScalarFunction(call) if call.name() == STORED.name => match &call.args[..] {
            [text, _, Expr::Literal(ScalarValue::Int64(Some(zeros)), _)] => Some((text, *zeros as usize)),
            _ => None,
        },
        _ => None,
    }
}

/// Writes were not always checked, so a table may hold longer arrays and other times than a literal can be.
fn stored(texts: &ArrayRef, kind: &DataType) -> Result<ArrayRef> {
    let source = Source { texts, kind, errors_are_null: false };
    match kind {
        &JSON | &JSONB => Ok(arrow::compute::cast(texts, kind)?),
        &NUMERIC => numerics::variable(texts),
        _ if *kind != DataType::Binary
            && types(&DataType::Utf8View, kind).is_none_or(|(_, own)| own != *kind) =>
        {
            not_impl_err!("a stored {kind}")
        }
        DataType::List(item) => {
            let arrays = source.arrays(usize::MAX)?;
            let Items { values, offsets } = Items::of(&arrays);
            let values =
                if item.data_type().is_string() { values } else { stored(&values, item.data_type())? };
            Ok(lists(offsets, values, &arrays))
        }
        DataType::Time64(_) => source.each::<Time64MicrosecondType>(|text| {
            literals::time(text).or_else(|error| printed::clock(text).ok_or(error))
        }),
        DataType::Date32 => source.each::<Date32Type>(|text| {
            literals::date(text).or_else(|error| printed::date(text).ok_or(error))
        }),
        DataType::Timestamp(..) => source.each::<TimestampMicrosecondType>(|text| {
            literals::timestamp(text).or_else(|error| printed::timestamp(text).ok_or(error))
        }),
        _ => column(texts, kind, &Zone::default(), false),
    }
}

/// What [`READ`] takes and gives on the way between two types, if it is on that way.
fn types(from: &DataType, to: &DataType) -> Option<(DataType, DataType)> {
    use DataType::*;
    let own = match (from, to) {
        (List(from), List(to)) => {
            let (text, own) = types(from.data_type(), to.data_type())?;
            return Some((DataType::new_list(text, true), DataType::new_list(own, true)));
        }
        _ if !from.is_string() => return None,
        (_, Boolean | Int16 | Int32 | Int64 | Float32 | Float64 | Decimal128(..) | Date32) => to.clone(),
        (_, Timestamp(_, None)) => ColumnType::Timestamp.arrow(),
        (_, Timestamp(..)) => ColumnType::TimestampTz.arrow(),
        (_, Time32(_) | Time64(_)) => Time64(TimeUnit::Microsecond),
        (_, Interval(_)) => INTERVAL,
        (_, &UUID | &JSON | &JSONB | &NUMERIC) => to.clone(),
        (_, List(item)) if item.data_type().is_string() => DataType::new_list(Utf8View, true),
        (_, List(item)) if !item.data_type().is_list() => {
            DataType::new_list(types(from, item.data_type())?.1, true)
        }
        _ => return None,
    };
    Some((Utf8View, own))
}

/// `value` as it is, unless it is text. Then it is read as `to`, or as a type that Arrow casts to that exactly.
pub fn read(value: Expr, to: &DataType, session: Option<&Zone>, schema: &DFSchema) -> Result<Expr> {
    let Some((text, own)) = types(&value.get_type(schema)?, to) else { return Ok(value) };
    // An INSERT has thousands, and a call would be folded for each.
    if let Some(constant) = value.as_literal().and_then(ScalarValue::try_as_str) {
        let texts: ArrayRef = Arc::new(StringViewArray::from(vec![constant]));
        let values = column(&texts, &own, session.unwrap_or(&Zone::default()), false)?;
        return Ok(lit(ScalarValue::try_from_array(&values, 0)?));
    }
    Ok(READ.call(arguments(value.cast_to(&text, schema)?, own, session)?))
}

/// The same, with NULL for what cannot be read.
pub fn read_or_null(value: Expr, to: &DataType, session: Option<&Zone>, schema: &DFSchema) -> Result<Expr> {
    let Some((text, own)) = types(&value.get_type(schema)?, to) else { return Ok(value) };
    Ok(READ_OR_NULL.call(arguments(value.cast_to(&text, schema)?, own, session)?))
}

fn arguments(text: Expr, kind: DataType, session: Option<&Zone>) -> Result<Vec<Expr>> {
    // DataFusion takes the NULLs of both timestamp types for equal, and would compute just one of the two calls.
    let zone = (session.is_some() || zone::is_instant(&kind))
        .then(|| zone::argument(session.unwrap_or(&Zone::default())));
    Ok([text, lit(ScalarValue::try_from(kind)?)].into_iter().chain(zone).collect())
}

/// `'now'`, `'today'` and their kin, in terms of `now()`.
pub fn relative(value: &Expr, to: &DataType) -> Option<Expr> {
    let is_dated = matches!(to, DataType::Date32 | DataType::Timestamp(..));
    let now = || time::now().call(Vec::new());
    match relative_word(value)? {
        None if is_dated || matches!(to, DataType::Time64(_)) => Some(now()),
        Some(days) if is_dated => Some(ADD_DAYS.call(vec![cast(now(), DataType::Date32), lit(days)])),
        _ => None,
    }
}

/// Whether it is a constant such as `'today'`, which may mean something else when the statement is run again.
pub fn is_relative_time(expr: &Expr) -> bool {
    relative_word(expr).is_some()
}

/// The days from today, or none for `'now'`.
fn relative_word(constant: &Expr) -> Option<Option<i64>> {
    let text = constant.as_literal()?.try_as_str()??.trim_ascii();
    let words = [("now", None), ("yesterday", Some(-1)), ("today", Some(0)), ("tomorrow", Some(1))];
    words.into_iter().find(|(word, _)| word.eq_ignore_ascii_case(text)).map(|(_, days)| days)
}

pub fn column(texts: &ArrayRef, kind: &DataType, zone: &Zone, errors_are_null: bool) -> Result<ArrayRef> {
    let source = Source { texts, kind, errors_are_null };
    match *kind {
        DataType::List(_) if texts.data_type().is_string() => {
            column(&source.arrays(ITEMS_MAX)?, kind, zone, errors_are_null)
        }
        DataType::Utf8View => Ok(texts.clone()),
        DataType::Binary => (super::bytea::FROM_TEXT.compute)(std::slice::from_ref(texts)),
        UUID => Ok(Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(
            source.values::<_, Vec<_>>(literals::uuid)?.into_iter(),
            16,
        )?)),
        JSON => Ok(Arc::new(
            source.values::<_, LargeStringArray>(|text| json::checked(text).map(|_| text.to_owned()))?,
        )),
        JSONB => Ok(Arc::new(source.values::<_, LargeBinaryArray>(|text| json::normalised(text, false))?)),
        DataType::List(ref item) => {
            let Items { values, offsets } = Items::of(texts);
            Ok(lists(offsets, column(&values, item.data_type(), zone, errors_are_null)?, texts))
        }
        DataType::Boolean => Ok(Arc::new(source.values::<_, BooleanArray>(literals::boolean)?)),
        DataType::Int16 => source.each::<Int16Type>(|text| literals::integer("smallint", text)),
        DataType::Int32 => source.each::<Int32Type>(|text| literals::integer("integer", text)),
        DataType::Int64 => source.each::<Int64Type>(|text| literals::integer("bigint", text)),
        DataType::Float32 => source.each::<Float32Type>(|text| literals::float("real", text)),
        DataType::Float64 => source.each::<Float64Type>(|text| literals::float("double precision", text)),
        DataType::Decimal128(precision, scale) => {
            source.each::<Decimal128Type>(|text| literals::decimal(text, precision, scale))
        }
        NUMERIC => numerics::parse(texts.as_string_view().iter(), |text| match literals::number(text) {
            Err(_) if errors_are_null => Ok(None),
            outcome => outcome.map(Some),
        }),
        DataType::Date32 => source.each::<Date32Type>(literals::date),
        DataType::Timestamp(_, None) => source.each::<TimestampMicrosecondType>(literals::timestamp),
        DataType::Timestamp(..) => {
            source.each::<TimestampMicrosecondType>(|text| literals::timestamptz(text, zone))
        }
        DataType::Time64(_) => source.each::<Time64MicrosecondType>(literals::time),
        _ => source
            .each::<IntervalMonthDayNanoType>(|text| exactly(literals::interval(text, Qualifier::NONE)?)),
    }
}

fn not_an_array(text: &str) -> berth_types::Error {
    if array_text::each_item(text, usize::MAX, |_| {}).is_some() {
        Code::TooComplex.error(format!("an array may have {ITEMS_MAX} items"))
    } else if text.trim_start().starts_with('[') || text.matches('{').count() > 1 {
        Code::Unsupported.error("not supported: text as an array with bounds, or of two dimensions")
    } else {
        Code::InvalidData.error("malformed array literal")
    }
}

struct Source<'a> {
    texts: &'a ArrayRef,
    kind: &'a DataType,
    errors_are_null: bool,
}

impl Source<'_> {
    /// Of texts, with up to `most` in each.
    fn arrays(&self, most: usize) -> Result<ArrayRef> {
        let mut arrays = ListBuilder::new(StringViewBuilder::new());
        for text in self.texts.as_string_view() {
            // Some functions would see the items of a NULL array, so none is added before all are known to be good.
            let is_malformed = |text: &&str| {
                array_text::each_item(text, most, |_| {}).is_none()
                    && not_an_array(text).code == Code::InvalidData
            };
            let text = text.filter(|text| !(self.errors_are_null && is_malformed(text)));
            if let Some(text) = text {
                array_text::each_item(text, most, |item| arrays.values().append_option(item))
                    .ok_or_else(|| wrap(not_an_array(text)))?;
            }
            arrays.append(text.is_some());
        }
        Ok(Arc::new(arrays.finish()))
    }

    fn each<T: ArrowPrimitiveType>(
        &self,
        read: impl Fn(&str) -> berth_types::Result<T::Native>,
    ) -> Result<ArrayRef> {
        Ok(Arc::new(self.values::<_, PrimitiveArray<T>>(read)?.with_data_type(self.kind.clone())))
    }

    fn values<T, All: FromIterator<Option<T>>>(
        &self,
        read: impl Fn(&str) -> berth_types::Result<T>,
    ) -> Result<All> {
        let values = self.texts.as_string_view().iter().map(|text| match text.map(&read).transpose() {
            Err(error) if self.errors_are_null && error.code != Code::Unsupported => Ok(None),
            other => other,
        });
        values.collect::<berth_types::Result<All>>().map_err(wrap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::functions::text::print;

    #[test]
    fn what_was_stored_without_a_check_reads_back() {
        let array = |item: ColumnType| DataType::new_list(item.arrow(), true);
        let long = format!("{{{}0}}", "0,".repeat(ITEMS_MAX));
        let cases = [
            (DataType::Time64(TimeUnit::Microsecond), "25:00:00.5"),
            (array(ColumnType::Date), r#"{-infinity,2024-01-01,"9000-01-01 BC",262100-01-01,infinity}"#),
            (array(ColumnType::TimestampTz), r#"{-infinity,"9000-01-01 10:00:00.25+00 BC",NULL}"#),
            (array(ColumnType::Text), "{\u{a0}a,b\u{3000}}"),
            (array(ColumnType::Integer), &long),
        ];
        for (kind, text) in cases {
            let values = stored(&(Arc::new(StringViewArray::from(vec![text])) as ArrayRef), &kind).unwrap();
            assert!(print::printed(&[values]).unwrap().as_string_view().value(0) == text, "{kind}");
        }
    }
}
