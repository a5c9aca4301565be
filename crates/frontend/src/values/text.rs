//! Reads values from text as PostgreSQL does, for COPY and for parameters.

use std::num::{IntErrorKind, ParseIntError};
use std::str::FromStr;

use arrow::array::timezone::Tz;
use arrow::datatypes::Date32Type;
use berth_plan::{Code, Error, Result};
use chrono::{DateTime, NaiveDate, NaiveTime};

const DIGITS_MAX: i64 = 38;

pub fn invalid(kind: &str, text: &str) -> Error {
    Code::InvalidData.error(format!("invalid input for type {kind}: \"{}\"", excerpt(text)))
}

fn out_of_range(kind: &str, text: &str) -> Error {
    Code::OutOfRange.error(format!("value \"{}\" is out of range for type {kind}", excerpt(text)))
}

pub fn excerpt(text: &str) -> String {
    match text.char_indices().nth(80) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}

pub fn utf8(bytes: &[u8]) -> Result<&str> {
    let text = std::str::from_utf8(bytes).ok().filter(|_| !bytes.contains(&0));
    text.ok_or_else(|| Code::InvalidData.error("text must be UTF-8, without zero bytes"))
}

pub fn boolean(text: &str) -> Result<bool> {
    let is_any = |words: [&str; 6]| words.iter().any(|word| word.eq_ignore_ascii_case(text.trim()));
    if is_any(["t", "true", "y", "yes", "on", "1"]) {
        Ok(true)
    } else if is_any(["f", "false", "n", "no", "off", "0"]) {
        Ok(false)
    } else {
        Err(invalid("boolean", text))
    }
}

pub fn integer<T: FromStr<Err = ParseIntError>>(kind: &str, text: &str) -> Result<T> {
    text.trim_ascii().parse().map_err(|error: ParseIntError| match error.kind() {
        IntErrorKind::PosOverflow | IntErrorKind::NegOverflow => out_of_range(kind, text),
        _ => invalid(kind, text),
    })
}

pub fn float<T: FromStr + Copy + Into<f64>>(kind: &str, text: &str) -> Result<T> {
    let value: T = text.trim_ascii().parse().map_err(|_| invalid(kind, text))?;
    if value.into().is_infinite() && !text.contains(['i', 'I']) {
        return Err(out_of_range(kind, text));
    }
    Ok(value)
}

/// A number as written: its digits, and how many of them stand after the point.
struct Written<'a> {
    negative: bool,
    whole: &'a str,
    fraction: &'a str,
    scale: i64,
}

fn written(text: &str) -> Result<Written<'_>> {
    let signed = text.trim_ascii();
    let number = signed.strip_prefix(['-', '+']).unwrap_or(signed);
    let (digits, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let all_digits = whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    match exponent.parse::<i16>() {
        Ok(exponent) if all_digits && whole.len() + fraction.len() > 0 => {
            let scale = fraction.len() as i64 - i64::from(exponent);
            Ok(Written { negative: signed.starts_with('-'), whole, fraction, scale })
        }
        _ => Err(invalid("numeric", text)),
    }
}

/// Rounds half away from zero.
pub fn decimal(text: &str, precision: u8, scale: i8) -> Result<i128> {
    let Written { negative, whole, fraction, scale: written_scale } = written(text)?;
    let kept = (whole.len() + fraction.len()) as i64 + i64::from(scale) - written_scale;
    let mut digits =
        whole.bytes().chain(fraction.bytes()).map(|digit| digit - b'0').chain(std::iter::repeat(0));
    let push = |sum: i128, digit: u8| sum.checked_mul(10)?.checked_add(digit.into());
    let truncated = digits.by_ref().take(kept.max(0) as usize).try_fold(0, push);
    let rounds_up = kept >= 0 && digits.next() >= Some(5);
    truncated
        .and_then(|value| value.checked_add(rounds_up.into()))
        .filter(|value| *value < 10i128.pow(precision.into()))
        .map(|value| if negative { -value } else { value })
        .ok_or_else(|| out_of_range(&format!("numeric({precision},{scale})"), text))
}

/// The value, precision and scale of the smallest decimal that holds the number.
pub fn exact_decimal(text: &str) -> Result<(i128, u8, i8)> {
    let scale = written(text)?.scale.clamp(0, DIGITS_MAX) as i8;
    let value = decimal(text, DIGITS_MAX as u8, scale)?;
    let digits = value.unsigned_abs().checked_ilog10().unwrap_or(0) as u8 + 1;
    Ok((value, digits.max(scale as u8), scale))
}

/// The date that the text starts with, and what follows it.
fn leading_date(text: &str) -> Option<(NaiveDate, &str)> {
    let text = text.trim_ascii();
    let (date, rest) = text.split_at(text.find([' ', 'T']).unwrap_or(text.len()));
    let (year, month_and_day) = date.split_once('-').filter(|(year, _)| year.len() >= 4)?;
    let (month, day) = month_and_day.split_once('-')?;
    Some((NaiveDate::from_ymd_opt(year.parse().ok()?, month.parse().ok()?, day.parse().ok()?)?, rest))
}

/// A time or a zone after the date is ignored: JDBC sends `2026-01-31 +01`.
pub fn date(text: &str) -> Result<i32> {
    let is_zone = |rest: &str| rest.trim_ascii().parse::<Tz>().is_ok();
    match leading_date(text) {
        Some((date, rest)) if rest.is_empty() || is_zone(rest) || local_time(text).is_some() => {
            Ok(Date32Type::from_naive_date(date))
        }
        _ => Err(invalid("date", text)),
    }
}

/// Microseconds since 1970. A zone may be written, and is ignored.
pub fn timestamp(text: &str) -> Result<i64> {
    local_time(text).map(|(local_us, _)| local_us).ok_or_else(|| invalid("timestamp", text))
}

/// Microseconds since 1970. Where no zone is written, it is UTC.
pub fn timestamptz(text: &str) -> Result<i64> {
    let instant = |(local_us, zone): (i64, Option<Tz>)| {
        let Some(zone) = zone else { return Some(local_us) };
        let local = DateTime::from_timestamp_micros(local_us)?.naive_utc();
        Some(local.and_local_timezone(zone).latest()?.timestamp_micros())
    };
    local_time(text).and_then(instant).ok_or_else(|| invalid("timestamptz", text))
}

/// What the clock showed, in microseconds since 1970, and its zone if one is written.
fn local_time(text: &str) -> Option<(i64, Option<Tz>)> {
    let (date, rest) = leading_date(text)?;
    let rest = rest.get(1..).unwrap_or_default().trim_ascii_start();
    let (time, zone) =
        rest.split_at(rest.find(|c| !matches!(c, '0'..='9' | ':' | '.')).unwrap_or(rest.len()));
    let time_us = if time.is_empty() { 0 } else { time_of_day(time).ok()? };
    let zone = match zone.trim_ascii() {
        "" | "Z" => None,
        zone => Some(zone.parse().ok()?),
    };
    Some((date.and_time(NaiveTime::MIN).and_utc().timestamp_micros() + time_us, zone))
}

/// Microseconds since midnight, rounded.
pub fn time_of_day(text: &str) -> Result<i64> {
    let mut parts = text.trim_ascii().splitn(3, ':');
    let mut below = |limit: u8| parts.next()?.parse::<u8>().ok().filter(|part| *part < limit).map(i64::from);
    let minutes = below(24).zip(below(60)).map(|(hours, minutes)| hours * 60 + minutes);
    let micros = decimal(parts.next().unwrap_or("0"), 8, 6).ok().filter(|us| (0..=60_000_000).contains(us));
    minutes
        .zip(micros)
        .map(|(minutes, us)| minutes * 60_000_000 + us as i64)
        .ok_or_else(|| invalid("time", text))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decimals_round_half_away_from_zero_and_never_wrap() {
        for (text, value) in
            [("1.005", 101), ("-1.005", -101), (" .004", 0), ("1e2", 10_000), ("5e-3", 1), ("9e-9", 0)]
        {
            assert_eq!(decimal(text, 5, 2), Ok(value), "{text}");
        }
        for text in ["999.995", "1e300", &"9".repeat(60)] {
            assert_eq!(decimal(text, 5, 2).unwrap_err().code, Code::OutOfRange, "{text}");
        }
        for text in ["", ".", "1.2.3", "--1", "NaN", "1e"] {
            assert_eq!(decimal(text, 5, 2).unwrap_err().code, Code::InvalidData, "{text}");
        }
    }

    #[test]
    fn an_offset_moves_only_a_timestamp_with_time_zone() {
        assert_eq!(timestamptz("1970-01-01 02:00:00.0000015+01"), Ok(3_600_000_002));
        assert_eq!(timestamp("1970-01-01T02:00+01:00"), Ok(7_200_000_000));
        assert_eq!(timestamptz("1970-01-01 09:00:00 Asia/Tokyo"), Ok(0));
        assert_eq!(date("1970-01-02 +01"), Ok(1));
        for text in ["1970-02-30", "1970-01-01 25:00", "1970-01-01 x", "01-02-1970", "1970-01-01 1"] {
            assert!(timestamptz(text).is_err() && date(text).is_err(), "{text}");
        }
    }
}
