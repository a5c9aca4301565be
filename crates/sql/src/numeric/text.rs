//! Numbers to and from text, and floats.

use std::fmt::{self, Display};
use std::str::FromStr;

use berth_types::{Code, Error, Result};
use num_bigint::BigInt;

use super::{Finite, Number, SCALE_MAX, Small, WHOLE_DIGITS_MAX, overflow, power_of_ten, ten_to};

impl Small {
    /// Reads up to 38 digits, with perhaps a minus and a point. Any other text is for [`Number::read`].
    pub fn read(text: &[u8]) -> Option<Small> {
        let digits = text.strip_prefix(b"-").unwrap_or(text);
        let point = digits.iter().position(|byte| *byte == b'.');
        let (whole, fraction) =
            point.map_or((digits, &[][..]), |point| (&digits[..point], &digits[point + 1..]));
        (1..=38).contains(&(whole.len() + fraction.len())).then_some(())?;
        let mut size = 0i128;
        for run in whole.chunks(18).chain(fraction.chunks(18)) {
            let add = |sum: u64, byte: &u8| byte.is_ascii_digit().then(|| sum * 10 + u64::from(byte - b'0'));
            size = size.wrapping_mul(ten_to(run.len() as i64)?) + i128::from(run.iter().try_fold(0, add)?);
        }
        Some(Small {
            units: if digits.len() < text.len() { -size } else { size },
            scale: fraction.len() as u8,
        })
    }

    /// Reads Arrow's view of a text that we printed, with no branch, and tells whether that was short and finite.
    #[inline(always)]
    pub fn of_stored_view(view: u128) -> (Small, bool) {
        const EACH: u128 = u128::MAX / 255;
        fn eight_digits(bytes: u64) -> u64 {
            let pairs = (bytes.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
            let fours = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
            fours.wrapping_mul(10_000 << 32 | 1) >> 32
        }
        let (length, is_negative) = (view as u32, (view >> 32) as u8 == b'-');
        // Each byte becomes its digit, and the last goes to the top. A minus becomes a zero.
        let bytes =
            (view >> 32) ^ (EACH * u128::from(b'0')) ^ if is_negative { u128::from(b'-' ^ b'0') } else { 0 };
        let bytes = bytes.wrapping_shl(128u32.wrapping_sub(length.wrapping_mul(8)));
        // No digit has this bit, and the point has. What stands before the point moves up into its place.
        let point = bytes & (EACH * 0x10);
        let to_point = if point == 0 { 0 } else { (point << 4).wrapping_sub(1) };
        let digits = bytes & !to_point | (bytes << 8) & to_point;
        let size = eight_digits(digits as u64)
            .wrapping_mul(100_000_000)
            .wrapping_add(eight_digits((digits >> 64) as u64)) as i64;
        let units = if is_negative { size.wrapping_neg() } else { size }.into();
        let is_read = (length.wrapping_sub(1) < 12) & (bytes & (EACH * 0x40) == 0);
        (Small { units, scale: (point.leading_zeros() / 8 % 16) as u8 }, is_read)
    }

    pub fn write(self, out: &mut Vec<u8>) {
        let mut buffer = itoa::Buffer::new();
        let digits = match i64::try_from(self.units) {
            Ok(units) => buffer.format(units),
            Err(_) => buffer.format(self.units),
        };
        with_point(digits, self.scale.into(), out);
    }
}

fn with_point(units: &str, scale: usize, out: &mut Vec<u8>) {
    let digits = units.trim_start_matches('-').as_bytes();
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale));
    out.extend(units.starts_with('-').then_some(b'-'));
    out.extend(if whole.is_empty() { b"0" } else { whole });
    if scale > 0 {
        out.push(b'.');
        out.resize(out.len() + scale - fraction.len(), b'0');
        out.extend(fraction);
    }
}

impl Number {
    /// `None` if the text is no number.
    pub fn read(text: &str) -> Option<Result<Number>> {
        let signed = text.trim_ascii();
        let (is_negative, number) =
            (signed.starts_with('-'), signed.strip_prefix(['-', '+']).unwrap_or(signed));
        if signed.eq_ignore_ascii_case("nan") {
            return Some(Ok(Number::NaN));
        }
        if ["inf", "infinity"].iter().any(|word| word.eq_ignore_ascii_case(number)) {
            return Some(Ok(if is_negative { Number::NegativeInfinity } else { Number::Infinity }));
        }
        let (digits, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        let digits = [whole, fraction].concat();
        if !is_digits(&digits) || !is_digits(exponent.strip_prefix(['-', '+']).unwrap_or(exponent)) {
            return None;
        }
        let Ok(exponent) = exponent.parse::<i32>() else { return Some(Err(overflow())) };
        let (scale, digits) = (fraction.len() as i64 - i64::from(exponent), digits.trim_start_matches('0'));
        if scale > SCALE_MAX || !digits.is_empty() && digits.len() as i64 - scale > WHOLE_DIGITS_MAX {
            return Some(Err(overflow()));
        }
        let size = digits.parse().map_or(BigInt::ZERO, |size: BigInt| size * power_of_ten((-scale).max(0)));
        Some(Ok(Number::Finite(Finite {
            units: if is_negative { -size } else { size },
            scale: scale.max(0),
        })))
    }

    /// The digits that a float is sure of, which are `digits`, and not its exact binary value.
    pub fn of_float(float: f64, digits: u32) -> Number {
        let text = format!("{float:.*e}", digits as usize - 1);
        Number::read(&text).and_then(Result::ok).expect("a float prints as a number").trimmed()
    }

    /// The nearest float, which may be an infinity or zero.
    pub fn nearest<Float: FromStr<Err: fmt::Debug>>(&self) -> Float {
        self.to_string().parse().expect("a number prints as a float")
    }

    /// Rounds it. `kind` names the integer's type.
    pub fn integer<T: TryFrom<i128>>(&self, kind: &str) -> Result<T> {
        if self.finite().is_none() {
            let name = if *self == Number::NaN { "NaN" } else { "infinity" };
            return Err(Code::Unsupported.error(format!("cannot convert {name} to {kind}")));
        }
        let out_of_range = || -> Error { Code::OutOfRange.error(format!("{kind} out of range")) };
        let whole = self.rounded(0, super::Rounding::Nearest)?.small();
        whole.and_then(|whole| whole.units.try_into().ok()).ok_or_else(out_of_range)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Number::Finite(value) => with_point(&value.units.to_string(), value.scale as usize, out),
            Number::NegativeInfinity => out.extend(b"-Infinity"),
            Number::Infinity => out.extend(b"Infinity"),
            Number::NaN => out.extend(b"NaN"),
        }
    }
}

impl Display for Number {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut text = Vec::new();
        self.write(&mut text);
        formatter.write_str(&String::from_utf8_lossy(&text))
    }
}
