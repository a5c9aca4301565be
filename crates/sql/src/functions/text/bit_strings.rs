//! `text::bit(n)::bigint`, by which tools such as Looker make a number of a digest. There are no other bit strings.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Int32Type};
use berth_types::{Code, Result};

use crate::error::wrap;
use crate::functions::scalar::Scalar;

/// Takes the text, the length of the bit string, and the bits of the integer.
pub const AS_INTEGER: Scalar = Scalar {
    name: "bits_as_integer",
    takes: |kinds| (kinds.len() == 3).then(|| vec![DataType::Utf8View, DataType::Int32, DataType::Int32]),
    gives: |_| DataType::Int64,
    compute: |arguments| {
        let [lengths, widths] = [1, 2].map(|at| arguments[at].as_primitive::<Int32Type>().values());
        let nulls = arguments.iter().fold(None, |nulls, own| NullBuffer::union(nulls.as_ref(), own.nulls()));
        let (texts, mut numbers) = (arguments[0].as_string_view(), vec![0; lengths.len()]);
        for row in (0..numbers.len()).filter(|row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*row))) {
            numbers[row] = integer(texts.value(row), lengths[row], widths[row]).map_err(wrap)?;
        }
        Ok(Arc::new(Int64Array::new(numbers.into(), nulls)) as ArrayRef)
    },
};

/// The first `length` bits, with zeros after those that the text has.
#[inline]
fn integer(text: &str, length: i32, width: i32) -> Result<i64> {
    let bits = bits_of_digest(text).map_or_else(|| first_bits(text), Ok)?;
    if !(1..=width.min(64)).contains(&length) {
        return Err(Code::OutOfRange.error("integer out of range"));
    }
    // Only a bit string as long as the integer has a sign.
    Ok(if length == width { bits as i64 >> (64 - length) } else { (bits >> (64 - length)) as i64 })
}

fn first_bits(text: &str) -> Result<u64> {
    let (digits, step, name) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 4, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1, "binary"),
    };
    let mut bits = 0u64;
    for (at, digit) in digits.chars().enumerate() {
        let invalid = || Code::InvalidData.error(format!("\"{digit}\" is not a valid {name} digit"));
        let value = digit.to_digit(1 << step).ok_or_else(invalid)?;
        bits |= 64usize.checked_sub((at + 1) * step).map_or(0, |shift| u64::from(value) << shift);
    }
    Ok(bits)
}

/// The same for whole runs of 16 hexadecimal digits, with no branch on a digit: a digest's cannot be predicted.
#[inline]
fn bits_of_digest(text: &str) -> Option<u64> {
    let (runs @ [first, ..], []) = text.strip_prefix('x')?.as_bytes().as_chunks::<16>() else { return None };
    let is_digit = |byte: u8| (byte.wrapping_sub(b'0') < 10) | ((byte | 0x20).wrapping_sub(b'a') < 6);
    let of_eight = |digits: u64| {
        // A letter has the bit 0x40, and its low four bits are nine short.
        let halves = (digits & 0x0f0f_0f0f_0f0f_0f0f) + (digits >> 6 & 0x0101_0101_0101_0101) * 9;
        let bytes = (halves | halves >> 4) & 0x00ff_00ff_00ff_00ff;
        let pairs = (bytes | bytes >> 8) & 0x0000_ffff_0000_ffff;
        (pairs | pairs >> 16) & 0xffff_ffff
    };
    let digits = u128::from_be_bytes(*first);
    let is_valid = runs.iter().all(|run| run.iter().fold(true, |all, byte| all & is_digit(*byte)));
    is_valid.then(|| of_eight((digits >> 64) as u64) << 32 | of_eight(digits as u64))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_digest_is_read_as_any_text_is() {
        let mut random = StdRng::seed_from_u64(6);
        for length in [16, 32, 48].repeat(2000) {
            let digit = |_| match random.random_bool(0.98) {
                true => b"0123456789abcdefABCDEF"[random.random_range(0..22)],
                false => random.random_range(0..128),
            };
            let text = format!("x{}", String::from_iter((0..length).map(digit).map(char::from)));
            assert_eq!(bits_of_digest(&text), first_bits(&text).ok(), "{text}");
        }
    }
}
