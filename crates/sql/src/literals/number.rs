//! Numbers and booleans.

use std::num::{IntErrorKind, ParseIntError};
use std::str::FromStr;

use berth_types::{Code, ColumnType, Error, Result};
use datafusion::scalar::ScalarValue;

use super::{excerpt, invalid};
use crate::numeric::{Number, Numeric, Small};

const DIGITS_MAX: u8 = 38;

/// What stands in for a plain `NUMERIC` column where that cannot be had, as for a `version_by`. It refuses
/// the digits that it has no place for, and is known by a precision that is hardly ever declared or computed.
pub const PLAIN_NUMERIC: ColumnType = ColumnType::Decimal { precision: DIGITS_MAX - 1, scale: 18 };
/// Drivers write a double with up to these many digits, of which the last two are noise.
const DOUBLE_DIGITS_MAX: usize = 17;
/// What may be such a double is rounded to a [`PLAIN_NUMERIC`] if it then has at least these units, which is 12 digits.
const DOUBLE_UNITS_MIN: i128 = 10i128.pow(11);

fn out_of_range(kind: &str, text: &str) -> Error {
    Code::OutOfRange.error(format!("value \"{}\" is out of range for type {kind}", excerpt(text)))
}

/// A word may be cut short, as long as it is still only one.
pub fn boolean(text: &str) -> Result<bool> {
    let word = text.trim_ascii();
    let starts = |whole: &&str| whole.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
    match (["true", "yes", "on", "1"].iter().any(starts), ["false", "no", "off", "0"].iter().any(starts)) {
        (is_true, is_false) if is_true != is_false => Ok(is_true),
        _ => Err(invalid("boolean", text)),
    }
}

pub fn integer<T: FromStr<Err = ParseIntError>>(kind: &str, text: &str) -> Result<T> {
    text.trim_ascii().parse().map_err(|error: ParseIntError| match error.kind() {
        IntErrorKind::PosOverflow | IntErrorKind::NegOverflow => out_of_range(kind, text),
        _ => invalid(kind, text),
    })
}

/// A number that would become zero or an infinity is out of range.
pub fn float<T: FromStr + Copy + Into<f64>>(kind: &str, text: &str) -> Result<T> {
    let value: T = text.trim_ascii().parse().map_err(|_| invalid(kind, text))?;
    let mut digits = text.bytes().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    match value.into() {
        // The sign of a NaN would decide where it sorts.
        wide if wide.is_nan() => "NaN".parse().map_err(|_| invalid(kind, text)),
        wide if (wide == 0.0 || wide.is_infinite()) && digits.any(|digit| (b'1'..=b'9').contains(&digit)) => {
            Err(out_of_range(kind, text))
        }
        _ => Ok(value),
    }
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
        _ if ["nan", "inf", "infinity"].iter().any(|word| word.eq_ignore_ascii_case(number)) => {
            Err(Code::Unsupported.error(format!(
                "not supported: {signed} as a numeric of up to 38 digits; use a plain NUMERIC"
            )))
        }
        _ => Err(invalid("numeric", text)),
    }
}

/// In units of its last place. Rounds half away from zero, but a [`PLAIN_NUMERIC`] drops no digit but a double's last few.
pub fn decimal(text: &str, precision: u8, scale: i8) -> Result<i128> {
    to_scale(text, precision, scale, |units, digits| {
        digits <= DOUBLE_DIGITS_MAX && units.abs() >= DOUBLE_UNITS_MIN
    })
}

/// For the digits of a float, which nobody wrote. A [`PLAIN_NUMERIC`] rounds them too, though never to zero.
pub fn rounded_decimal(text: &str, precision: u8, scale: i8) -> Result<i128> {
    to_scale(text, precision, scale, |units, _| units != 0)
}

/// `plain_may_round` is given the rounded units, and the number of significant digits that were written.
fn to_scale(text: &str, precision: u8, scale: i8, plain_may_round: fn(i128, usize) -> bool) -> Result<i128> {
    let Written { negative, whole, fraction, scale: written_scale } = written(text)?;
    let kept = (whole.len() + fraction.len()) as i64 + i64::from(scale) - written_scale;
    let mut digits =
        whole.bytes().chain(fraction.bytes()).map(|digit| digit - b'0').chain(std::iter::repeat(0));
    let push = |sum: i128, digit: u8| sum.checked_mul(10)?.checked_add(digit.into());
    let truncated = digits.by_ref().take(kept.max(0) as usize).try_fold(0, push);
    let rounds_up = kept >= 0 && digits.next() >= Some(5);
    let units = truncated
        .and_then(|value| value.checked_add(rounds_up.into()))
        .filter(|value| *value < 10i128.pow(precision.into()))
        .map(|value| if negative { -value } else { value })
        .ok_or_else(|| out_of_range(&format!("numeric({precision},{scale})"), text))?;
    let mut dropped = whole.bytes().chain(fraction.bytes()).skip(kept.max(0) as usize);
    let is_plain = ColumnType::Decimal { precision, scale } == PLAIN_NUMERIC;
    if is_plain
        && dropped.any(|digit| digit != b'0')
        && !plain_may_round(units, [whole, fraction].concat().trim_matches('0').len())
    {
        return Err(too_many_places(text, scale));
    }
    Ok(units)
}

fn too_many_places(text: &str, most: i8) -> Error {
    let text = excerpt(text);
    Code::OutOfRange
        .error(format!("value \"{text}\" has more than the {most} places of a plain numeric: round it"))
}

/// With the scale that it is written in.
pub fn number(text: &str) -> Result<Number> {
    Number::read(text).unwrap_or_else(|| Err(invalid("numeric", text)))
}

/// The same as a constant, in the smallest form that holds it.
pub fn exact(text: &str) -> Result<ScalarValue> {
    let value = match Small::read(text.as_bytes()) {
        Some(small) => Numeric::Small(small),
        None => number(text)?.into(),
    };
    Ok(value.smallest_constant())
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
        for text in ["", ".", "1.2.3", "--1", "1e"] {
            assert_eq!(decimal(text, 5, 2).unwrap_err().code, Code::InvalidData, "{text}");
        }
    }
}
