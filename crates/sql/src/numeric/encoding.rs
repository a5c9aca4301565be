//! The bytes of a numeric in its variable form. They pass between workers of one build, and are never stored.
//!
//! ```text
//! first byte   then
//! 0 to 127     the units in 11 bytes, and the first byte is the scale. This fits in Arrow's view, and holds 26 digits.
//! 128          the scale in 2 bytes, and the units in as many as they need
//! 192 and up   a key: with the first byte, 3 bytes of sign and exponent. Then 9 bytes for every 21 digits.
//! ```
//!
//! Keys are equal, and in order, as their numbers are, so they are what is compared, grouped and sorted. A key is also
//! a numeric itself, with no zeros at its end. NaN and the infinities are always keys.

use arrow::datatypes::i256;
use num_bigint::BigInt;

use super::{Finite, Number, SCALE_MAX, Small, WHOLE_DIGITS_MAX, Wide, power_of_ten, ten_to};

const INLINE_BYTES: usize = 12;
/// A view has its length and the scale below the units.
pub const UNITS_SHIFT: u32 = 40;
const LONG: u8 = 128;
const KEY: u8 = 192;

/// The first three bytes of a key.
const NEGATIVE_INFINITY: i64 = (KEY as i64) << 16;
const ZERO: i64 = NEGATIVE_INFINITY + (1 << 21);
const INFINITY: i64 = 0xff_fffe;
const NAN: i64 = 0xff_ffff;
/// More than any exponent is below zero.
const BIAS: i64 = 1 << 15;
const CHUNK_DIGITS: i64 = 21;
const CHUNK_BYTES: usize = 9;

/// Whether Arrow's view holds a scale and units. The empty view of a NULL passes for zero.
#[inline]
pub fn is_inline(view: u128) -> bool {
    (view as u64 & 0x80_ffff_ffff == INLINE_BYTES as u64) | (view == 0)
}

impl Small {
    /// Of a view that [`is_inline`].
    #[inline]
    pub fn of_view(view: u128) -> Small {
        Small { units: view as i128 >> UNITS_SHIFT, scale: (view >> 32) as u8 }
    }

    #[inline]
    pub fn fits_view(self) -> bool {
        self.units << UNITS_SHIFT >> UNITS_SHIFT == self.units
    }

    /// Of one that [fits](Small::fits_view).
    #[inline]
    pub fn view(self) -> u128 {
        (self.units << UNITS_SHIFT) as u128 | u128::from(self.scale) << 32 | INLINE_BYTES as u128
    }

    /// The view of its key, if that fits one.
    #[inline]
    pub fn key_view(self) -> Option<u128> {
        let (digits, signum) = (self.digits(), self.units.signum() as i64);
        let complement = if signum < 0 { ten_to(CHUNK_DIGITS)? } else { 0 };
        let chunk = self.units.wrapping_mul(ten_to(CHUNK_DIGITS - digits)?).wrapping_add(complement);
        let head = ZERO + signum * (BIAS + digits - i64::from(self.scale));
        Some(((head as u128) << 104 | (chunk as u128) << 32).swap_bytes() << 32 | INLINE_BYTES as u128)
    }

    /// Of one with up to 38 digits.
    pub fn encode_key(self, out: &mut Vec<u8>) {
        let (digits, signum) = (self.digits().max(CHUNK_DIGITS), self.units.signum() as i64);
        let power = |exponent| ten_to(exponent).expect("it has at most 38 digits");
        let all = self.units * power(digits - self.digits()) + if signum < 0 { power(digits) } else { 0 };
        let below = power(digits - CHUNK_DIGITS);
        out.extend(&(ZERO + signum * (BIAS + self.digits() - i64::from(self.scale))).to_be_bytes()[5..]);
        let rest = Some(all % below * power(2 * CHUNK_DIGITS - digits)).filter(|rest| *rest != 0);
        [all / below]
            .into_iter()
            .chain(rest)
            .for_each(|chunk| out.extend(&chunk.to_be_bytes()[16 - CHUNK_BYTES..]));
    }

    /// `None` for a key, and for a number that is not small.
    #[inline]
    pub fn decode(bytes: &[u8]) -> Option<Small> {
        let (scale, units) = match *bytes {
            [scale @ ..LONG, ref units @ ..] | [LONG, scale @ ..LONG, 0, ref units @ ..] => (scale, units),
            _ => return None,
        };
        let mut all = [if units.last() >= Some(&0x80) { 0xff } else { 0 }; 16];
        all.get_mut(..units.len())?.copy_from_slice(units);
        Some(Small { units: i128::from_le_bytes(all), scale })
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        Wide::from(self).encode(out)
    }
}

impl Wide {
    pub const BYTES_MAX: usize = 3 + size_of::<i256>();

    /// `None` for a key, and for a number that is too long.
    #[inline(always)]
    pub fn decode(bytes: &[u8]) -> Option<Wide> {
        let [LONG, scale @ ..LONG, 0, ref units @ ..] = *bytes else {
            return Small::decode(bytes).map(Wide::from);
        };
        let (low, rest) = units.split_first_chunk().filter(|(_, rest)| rest.len() <= 16)?;
        let sign = i128::from(*units.last()? as i8 >> 7);
        let high = rest.iter().rev().fold(sign, |high, byte| high << 8 | i128::from(*byte));
        Some(Wide { units: i256::from_parts(u128::from_le_bytes(*low), high), scale })
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        let mut room = [0; Wide::BYTES_MAX];
        match self.view(&mut room, 0) {
            (view, 0) => out.extend(&view.to_le_bytes()[4..]),
            (_, used) => out.extend(&room[..used]),
        }
    }

    /// Arrow's view of it, and how much it has used of `room`, which lies at `start` in the first buffer.
    #[inline(always)]
    pub fn view(self, room: &mut [u8; Wide::BYTES_MAX], start: usize) -> (u128, usize) {
        let (low, high) = self.units.to_parts();
        let used = match self.small() {
            Some(small) if small.fits_view() => return (small.view(), 0),
            Some(_) => Wide::BYTES_MAX - size_of::<i128>(),
            None => Wide::BYTES_MAX - ((high ^ high >> 127).leading_zeros() as usize - 1) / 8,
        };
        let prefix = [LONG, self.scale, 0, low as u8];
        room[..4].copy_from_slice(&prefix);
        room[3..19].copy_from_slice(&low.to_le_bytes());
        room[19..].copy_from_slice(&high.to_le_bytes());
        ((start as u128) << 96 | u128::from(u32::from_le_bytes(prefix)) << 32 | used as u128, used)
    }
}

impl Number {
    /// Bytes that were never a number's give NaN.
    pub fn decode(bytes: &[u8]) -> Number {
        if let Some(small) = Small::decode(bytes) {
            return small.into();
        }
        let number = match *bytes {
            [LONG, low, high, ref units @ ..] => {
                let (units, scale) =
                    (BigInt::from_signed_bytes_le(units), u16::from_le_bytes([low, high]).into());
                Number::checked(Finite { units, scale }).ok()
            }
            [first @ KEY..=u8::MAX, second, third, ref chunks @ ..] => {
                Number::of_key(u32::from_be_bytes([0, first, second, third]).into(), chunks)
            }
            _ => None,
        };
        number.unwrap_or(Number::NaN)
    }

    fn of_key(head: i64, chunks: &[u8]) -> Option<Number> {
        match head {
            NEGATIVE_INFINITY => return Some(Number::NegativeInfinity),
            ZERO => return Some(0.into()),
            INFINITY => return Some(Number::Infinity),
            _ => {}
        }
        let (exponent, digits) =
            ((head - ZERO).abs() - BIAS, (chunks.len() / CHUNK_BYTES) as i64 * CHUNK_DIGITS);
        if exponent > WHOLE_DIGITS_MAX || digits - exponent > SCALE_MAX + CHUNK_DIGITS {
            return None;
        }
        let chunk = |bytes: &[u8]| BigInt::from_bytes_be(num_bigint::Sign::Plus, bytes);
        let start = BigInt::from(-i32::from(head < ZERO));
        let units = chunks
            .chunks_exact(CHUNK_BYTES)
            .fold(start, |units, next| units * power_of_ten(CHUNK_DIGITS) + chunk(next));
        let (units, scale) = (units * power_of_ten((exponent - digits).max(0)), (digits - exponent).max(0));
        Some(Number::Finite(Finite { units, scale }).trimmed())
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        match (self.small(), self) {
            (Some(small), _) => small.encode(out),
            (_, Number::Finite(Finite { units, scale })) => {
                out.push(LONG);
                out.extend((*scale as u16).to_le_bytes());
                out.extend(units.to_signed_bytes_le());
            }
            _ => self.encode_key(out),
        }
    }

    pub fn encode_key(&self, out: &mut Vec<u8>) {
        let (head, digits) = match self {
            Number::NegativeInfinity => (NEGATIVE_INFINITY, String::new()),
            Number::Infinity => (INFINITY, String::new()),
            Number::NaN => (NAN, String::new()),
            Number::Finite(value) => {
                // A negative number has the ten's complement of its digits, so that more digits make it greater too.
                let (count, signum) = (value.digits(), i64::from(value.signum()));
                let digits = (&value.units + power_of_ten(count) * i32::from(signum < 0)).to_string();
                let zeros = "0".repeat((count as usize).saturating_sub(digits.len()));
                (ZERO + signum * (BIAS + count - value.scale), zeros + &digits)
            }
        };
        out.extend(&head.to_be_bytes()[5..]);
        let digits = digits.trim_end_matches('0');
        for own in if digits.is_empty() { "0" } else { digits }.as_bytes().chunks(CHUNK_DIGITS as usize) {
            let padded = own.iter().chain(std::iter::repeat(&b'0')).take(CHUNK_DIGITS as usize);
            let chunk = padded.fold(0u128, |chunk, digit| chunk * 10 + u128::from(digit - b'0'));
            out.extend(&chunk.to_be_bytes()[16 - CHUNK_BYTES..]);
        }
    }
}
