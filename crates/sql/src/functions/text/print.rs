//! Values as PostgreSQL prints them, for clients and for casts to text.
//!
//! Upstream difference: Arrow prints a timestamp, for example, with a `T`.

use std::fmt::{Display, LowerExp};
use std::io::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray, StringViewBuilder};
use arrow::compute::cast;
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, DurationMicrosecondType, Float32Type, Float64Type,
    IntervalMonthDayNano, IntervalMonthDayNanoType, Time64MicrosecondType, TimeUnit,
    TimestampMicrosecondType,
};
use arrow::temporal_conversions::MICROSECONDS_IN_DAY as DAY_US;
use berth_types::{ColumnType, JSON, JSONB, NUMERIC, UUID};
use chrono::{Datelike, NaiveDate, TimeDelta};
use datafusion::error::Result;

use super::{array_text, bytea};
use crate::bounds::{meter, sizes};
use crate::functions::datetime::intervals::{DURATION, INTERVAL};
use crate::functions::datetime::long_times::unpacked;
use crate::functions::datetime::zone;
use crate::functions::items::{Items, lists};
use crate::functions::number::column::rows;
use crate::functions::scalar::Scalar;
use crate::literals::{Interval, Zone};

/// It takes the types that Arrow's cast would print otherwise, and perhaps a zone.
pub const AS_TEXT: Scalar = Scalar {
    name: "as_text",
    takes: |kinds| {
        let (kinds, zone) = zone::optional(kinds, 1)?;
        let own = match kinds {
            [kind @ (DataType::Float32 | DataType::Float64 | DataType::Date32)] => kind.clone(),
            [DataType::Time64(_)] => DataType::Time64(TimeUnit::Microsecond),
            [DataType::Timestamp(_, None)] => ColumnType::Timestamp.arrow(),
            [DataType::Timestamp(..)] => ColumnType::TimestampTz.arrow(),
            [DataType::Interval(_)] => INTERVAL,
            [DataType::Duration(_)] => DURATION,
            [kind @ (UUID | JSON | JSONB | NUMERIC)] => kind.clone(),
            [kind] if kind.is_binary() => DataType::Binary,
            [whole @ (DataType::List(_) | DataType::Struct(_))] => whole.clone(),
            _ => return None,
        };
        Some([own].into_iter().chain(zone).collect())
    },
    gives: |_| DataType::Utf8View,
    compute: |arguments| {
        let column = &arguments[0];
        Ok(match column.data_type() {
            DataType::Float32 => texts::<Float32Type>(column, real),
            DataType::Float64 => texts::<Float64Type>(column, double),
            &NUMERIC => written(rows(column), |value, out| value.write(out)),
            DataType::Date32 => texts::<Date32Type>(column, date),
            DataType::Time64(_) => {
                texts::<Time64MicrosecondType>(column, |us, out| clock(us.unsigned_abs(), out))
            }
            DataType::Timestamp(_, None) => texts::<TimestampMicrosecondType>(column, timestamp),
            DataType::Timestamp(..) => {
                let zone = zone::constant(arguments.get(1))?;
                texts::<TimestampMicrosecondType>(column, |us, out| timestamptz(us, &zone, out))
            }
            DataType::Binary => bytea::as_text(column),
            &UUID => Arc::new(
                column
                    .as_fixed_size_binary()
                    .iter()
                    .map(|bytes| bytes.map(uuid))
                    .collect::<StringViewArray>(),
            ),
            &JSON => cast(column, &DataType::Utf8View)?,
            &JSONB => cast(&cast(column, &DataType::LargeUtf8)?, &DataType::Utf8View)?,
            DataType::List(_) => arrays_as_text(arguments)?,
            DataType::Struct(_) => rows_as_text(arguments)?,
            DataType::Interval(_) => texts::<IntervalMonthDayNanoType>(column, interval),
            _ => texts::<DurationMicrosecondType>(column, duration),
        })
    },
};

/// An array of what its items look like in it.
pub const ITEMS_AS_TEXT: Scalar = Scalar {
    name: "items_as_text",
    takes: |kinds| matches!(zone::optional(kinds, 1)?, ([DataType::List(_)], _)).then(|| kinds.to_vec()),
    gives: |_| DataType::new_list(DataType::Utf8View, true),
    compute: |arguments| {
        let Items { values, offsets } = Items::of(&arguments[0]);
        let texts = as_parts(values, &arguments[1..])?;
        Ok(lists(offsets, texts, &arguments[0]))
    },
};

/// As they look in an array or a row.
fn as_parts(values: ArrayRef, zone: &[ArrayRef]) -> Result<ArrayRef> {
    let letter = |truth: Option<bool>| truth.map(|truth| if truth { "t" } else { "f" });
    match values.as_boolean_opt() {
        Some(truths) => Ok(Arc::new(truths.iter().map(letter).collect::<StringViewArray>())),
        None => printed(&[&[values], zone].concat()),
    }
}

fn rows_as_text(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let rows = arguments[0].as_struct();
    let fields = rows
        .columns()
        .iter()
        .map(|field| as_parts(field.clone(), &arguments[1..]))
        .collect::<Result<Vec<_>>>()?;
    // Each level of rows doubles the quotes of those inside it.
    meter::admit(fields.iter().map(|field| 4 * sizes::all_bytes(field)).sum(), 0.0)?;
    let is_special = |symbol: char| symbol.is_ascii_whitespace() || "\"\\(),".contains(symbol);
    let quoted = |text: &str| match text.is_empty() || text.contains(is_special) {
        true => format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\"\"")),
        false => text.to_owned(),
    };
    let text = |row| {
        let each =
            fields.iter().map(|field| field.is_valid(row).then(|| quoted(field.as_string_view().value(row))));
        rows.is_valid(row)
            .then(|| format!("({})", Vec::from_iter(each.map(Option::unwrap_or_default)).join(",")))
    };
    Ok(Arc::new((0..rows.len()).map(text).collect::<StringViewArray>()))
}

/// What a cast to text gives, of the first of `arguments`. A zone may come second.
pub fn printed(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    match (AS_TEXT.takes)(&[arguments[0].data_type().clone()]) {
        Some(taken) => (AS_TEXT.compute)(&[&[cast(&arguments[0], &taken[0])?], &arguments[1..]].concat()),
        None => Ok(cast(&arguments[0], &DataType::Utf8View)?),
    }
}

fn uuid(bytes: &[u8]) -> String {
    let digits = format!("{:032x}", u128::from_be_bytes(bytes.try_into().expect("its type says so")));
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-")
}

fn arrays_as_text(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let is_nested = arguments[0].as_list::<i32>().value_type().is_list();
    let text = |items: ArrayRef| {
        let mut out = vec![b'{'];
        for (position, item) in items.as_string_view().iter().enumerate() {
            out.extend((position > 0).then_some(b','));
            match item {
                Some(item) if !is_nested => array_text::write_item(item.as_bytes(), &mut out),
                other => out.extend(other.unwrap_or("NULL").as_bytes()),
            }
        }
        String::from_utf8_lossy(&out).into_owned() + "}"
    };
    let items = (ITEMS_AS_TEXT.compute)(arguments)?;
    Ok(Arc::new(items.as_list::<i32>().iter().map(|items| items.map(text)).collect::<StringViewArray>()))
}

fn texts<T: ArrowPrimitiveType>(column: &ArrayRef, write: impl Fn(T::Native, &mut Vec<u8>)) -> ArrayRef {
    written(column.as_primitive::<T>().iter(), write)
}

fn written<T>(values: impl ExactSizeIterator<Item = Option<T>>, write: impl Fn(T, &mut Vec<u8>)) -> ArrayRef {
    let (mut texts, mut text) = (StringViewBuilder::with_capacity(values.len()), Vec::new());
    for value in values {
        text.clear();
        let is_written = value.map(|value| write(value, &mut text));
        texts.append_option(is_written.map(|()| String::from_utf8_lossy(&text)));
    }
    Arc::new(texts.finish())
}

pub fn show(value: impl Display, out: &mut Vec<u8>) {
    write!(out, "{value}").expect("a Vec takes all that is written");
}

pub fn integer(value: impl itoa::Integer, out: &mut Vec<u8>) {
    out.extend(itoa::Buffer::new().format(value).as_bytes());
}

pub fn real(value: f32, out: &mut Vec<u8>) {
    float(value, f64::from(1e-4f32)..1e6, out);
}

pub fn double(value: f64, out: &mut Vec<u8>) {
    float(value, 1e-4..1e15, out);
}

/// The shortest digits that read back the same, with an exponent where PostgreSQL uses one.
fn float<T: Display + LowerExp + Copy + Into<f64>>(value: T, plain: std::ops::Range<f64>, out: &mut Vec<u8>) {
    let size = value.into().abs();
    if size.is_infinite() {
        out.extend(if value.into() < 0.0 { "-Infinity" } else { "Infinity" }.as_bytes());
    } else if size > 0.0 && !plain.contains(&size) {
        let text = format!("{value:e}");
        let (digits, exponent) = text.split_once('e').expect("it was written with an exponent");
        let (sign, exponent) = exponent.strip_prefix('-').map_or(('+', exponent), |exponent| ('-', exponent));
        show(format_args!("{digits}e{sign}{exponent:0>2}"), out);
    } else {
        show(value, out);
    }
}

pub fn decimal(unscaled: impl Display, scale: i8, out: &mut Vec<u8>) {
    let start = out.len();
    show(unscaled, out);
    place_point(start, scale, out);
}

/// As [`decimal`], and several times as fast.
pub fn decimal128(unscaled: i128, scale: i8, out: &mut Vec<u8>) {
    let start = out.len();
    match i64::try_from(unscaled) {
        Ok(small) => integer(small, out),
        Err(_) => integer(unscaled, out),
    }
    place_point(start, scale, out);
}

/// Among the digits from `start` on.
fn place_point(start: usize, scale: i8, out: &mut Vec<u8>) {
    let digits_at = start + usize::from(out[start] == b'-');
    let places = usize::from(scale.unsigned_abs());
    if scale > 0 {
        let missing = (places + 1).saturating_sub(out.len() - digits_at);
        (0..missing).for_each(|_| out.insert(digits_at, b'0'));
        out.insert(out.len() - places, b'.');
    } else if out[digits_at] != b'0' {
        out.resize(out.len() + places, b'0');
    }
}

pub fn date(days: i32, out: &mut Vec<u8>) {
    dated(days.into(), |_| {}, out);
}

/// `time` writes what stands between the date and its era.
fn dated(days: i64, time: impl FnOnce(&mut Vec<u8>), out: &mut Vec<u8>) {
    let Some(date) = NaiveDate::default().checked_add_signed(TimeDelta::days(days)) else {
        return out.extend(if days < 0 { "-infinity" } else { "infinity" }.as_bytes());
    };
    let (common_era, year) = date.year_ce();
    let two = |value: u32| [b'0' + (value / 10 % 10) as u8, b'0' + (value % 10) as u8];
    if year >= 10_000 {
        integer(year / 10_000, out);
    }
    let [[c0, c1], [y0, y1], [m0, m1], [d0, d1]] = [year / 100, year, date.month(), date.day()].map(two);
    out.extend([c0, c1, y0, y1, b'-', m0, m1, b'-', d0, d1]);
    time(out);
    if !common_era {
        out.extend(b" BC");
    }
}

pub fn timestamp(us: i64, out: &mut Vec<u8>) {
    local_time(us, "", out);
}

pub fn timestamptz(us: i64, zone: &Zone, out: &mut Vec<u8>) {
    match zone.east_s(us) {
        0 => local_time(us, "+00", out),
        east_s => local_time(us.saturating_add(east_s * 1_000_000), &Zone::offset_text(east_s), out),
    }
}

fn local_time(us: i64, offset: &str, out: &mut Vec<u8>) {
    let time = |out: &mut Vec<u8>| {
        out.push(b' ');
        clock(us.rem_euclid(DAY_US) as u64, out);
        out.extend(offset.as_bytes());
    };
    dated(us.div_euclid(DAY_US), time, out);
}

pub fn clock(us: u64, out: &mut Vec<u8>) {
    let (seconds, fraction) = (us / 1_000_000, us % 1_000_000);
    show(format_args!("{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60), out);
    if fraction != 0 {
        show(format_args!(".{fraction:06}"), out);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

pub fn interval(value: IntervalMonthDayNano, out: &mut Vec<u8>) {
    let Interval { months, days, us } = unpacked(value);
    fields(months, days.into(), us, out);
}

pub fn duration(us: i64, out: &mut Vec<u8>) {
    fields(0, us / DAY_US, us % DAY_US, out);
}

fn fields(months: i32, days: i64, us: i64, out: &mut Vec<u8>) {
    let start = out.len();
    let mut after_negative = false;
    for (amount, unit) in [(i64::from(months / 12), "year"), (i64::from(months % 12), "mon"), (days, "day")] {
        if amount != 0 {
            let sign = if after_negative && amount > 0 { "+" } else { "" };
            show(format_args!("{sign}{amount} {unit}{} ", if amount == 1 { "" } else { "s" }), out);
            after_negative = amount < 0;
        }
    }
    if us == 0 && out.len() > start {
        out.pop();
        return;
    }
    if us < 0 || after_negative {
        out.push(if us < 0 { b'-' } else { b'+' });
    }
    clock(us.unsigned_abs(), out);
}
