//! `md5`, of many short texts at once. BI tools take it of a key in every row.
//!
//! One digest is a chain of 64 steps that each wait for the last. Those of many rows go side by side in vectors
//! (journal/costly-scalars.md). A text of more than one block goes to the library.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, StringArray, StringViewArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use berth_columns::{Numbers, simd};
use datafusion::error::Result;
use md5::{Digest, Md5};

use crate::functions::scalar::Scalar;

pub const MD5: Scalar = Scalar {
    name: "md5",
    takes: |kinds| match kinds {
        [kind] if kind.is_string() || kind.is_binary() => Some(kinds.to_vec()),
        [DataType::Null] => Some(vec![DataType::Utf8View]),
        _ => None,
    },
    gives: |_| DataType::Utf8View,
    compute: |arguments| Ok(hexadecimal(&of_strings(&arguments[0])?)),
};

const LANES: usize = 32;
/// A block also has a byte that ends the text, and its length.
const ONE_BLOCK_BYTES_MAX: usize = 55;
const START: [u32; 4] = [0x6745_2301, 0xefcd_ab89, 0x98ba_dcfe, 0x1032_5476];

/// One word of each row.
type Lanes = [u32; LANES];

/// A digest's first byte is the top one of its 128 bits.
pub fn of_strings(column: &ArrayRef) -> Result<Decimal128Array> {
    let values = match column.data_type().is_string() {
        true => cast(column, &DataType::Utf8View)?.as_string_view().clone().to_binary_view(),
        false => cast(column, &DataType::BinaryView)?.as_binary_view().clone(),
    };
    let mut digests = vec![0; values.len()];
    for (first, digests) in (0..).step_by(LANES).zip(digests.chunks_mut(LANES)) {
        let (mut blocks, mut long) = ([[0u8; 64]; LANES], Vec::new());
        for (lane, block) in blocks.iter_mut().enumerate().take(digests.len()) {
            match values.value(first + lane) {
                text if text.len() > ONE_BLOCK_BYTES_MAX => long.push((lane, text)),
                text => {
                    block[..text.len()].copy_from_slice(text);
                    block[text.len()] = 0x80;
                    block[56..].copy_from_slice(&(8 * text.len() as u64).to_le_bytes());
                }
            }
        }
        simd!({
            let mut words = [[0; LANES]; 16];
            for (lane, block) in blocks.iter().enumerate() {
                for (words, bytes) in words.iter_mut().zip(block.as_chunks().0) {
                    words[lane] = u32::from_le_bytes(*bytes);
                }
            }
            compress(&words, digests)
        });
        long.into_iter()
            .for_each(|(lane, text)| digests[lane] = i128::from_be_bytes(Md5::digest(text).into()));
    }
    Ok(Decimal128Array::new(digests.into(), values.nulls().cloned()))
}

/// The same of their digits, which go straight into the blocks. `None` if any may be negative, or have over 15.
pub fn of_integers(integers: &Numbers) -> Option<Decimal128Array> {
    const LIMIT: u64 = 10u64.pow(15);
    (integers.least >= 0 && (integers.greatest as u64) < LIMIT).then_some(())?;
    let (values, mut words) = (integers.map(|value| (value as u64).min(LIMIT - 1)), [[0; LANES]; 16]);
    let mut digests = vec![0; values.len()];
    simd!(for (values, digests) in values.chunks(LANES).zip(digests.chunks_mut(LANES)) {
        for (lane, value) in values.iter().enumerate() {
            let digits = u128::from(eight_digits(value / 100_000_000))
                | u128::from(eight_digits(value % 100_000_000)) << 64;
            let unused_bits = (digits | 1 << 120).trailing_zeros() & !7;
            // The first of the sixteen is always a zero, which makes room for the byte that ends the text.
            let ended = (digits | u128::from_le_bytes([b'0'; 16])) >> 8 | 0x80 << 120;
            let text = ended.wrapping_shr(unused_bits.wrapping_sub(8));
            for (at, words) in words[..4].iter_mut().enumerate() {
                words[lane] = (text >> (32 * at)) as u32;
            }
            words[14][lane] = u128::BITS.wrapping_sub(unused_bits);
        }
        compress(&words, digests);
    });
    Some(Decimal128Array::new(digests.into(), integers.nulls.clone()))
}

/// One in each byte, the first in the lowest. Each step halves all the groups of digits at once.
#[inline(always)]
fn eight_digits(value: u64) -> u64 {
    let fours = (value / 10_000) | (value % 10_000) << 32;
    let hundreds = fours.wrapping_mul(10_486) >> 20 & 0x7f_0000_007f;
    let twos = hundreds | fours.wrapping_sub(hundreds.wrapping_mul(100)) << 16;
    let tens = twos.wrapping_mul(103) >> 10 & 0x000f_000f_000f_000f;
    tens | twos.wrapping_sub(tens.wrapping_mul(10)) << 8
}

pub fn hexadecimal(digests: &Decimal128Array) -> ArrayRef {
    let bytes = Vec::from_iter(digests.values().iter().map(|digest| digest.to_be_bytes()));
    let mut digits = vec![0u8; 32 * digests.len()];
    simd!(for (pair, byte) in digits.as_chunks_mut().0.iter_mut().zip(bytes.as_flattened()) {
        let digit = |half: u8| half.wrapping_add(if half < 10 { b'0' } else { b'a' - 10 });
        *pair = [digit(byte >> 4), digit(byte & 15)];
    });
    let offsets = OffsetBuffer::from_repeated_length(32, digests.len());
    Arc::new(StringViewArray::from(&StringArray::new(offsets, digits.into(), digests.nulls().cloned())))
}

/// RFC 1321's four rounds, over the only block of each lane.
#[inline(always)]
fn compress(words: &[Lanes; 16], digests: &mut [i128]) {
    let mut state = START.map(|word| [word; LANES]);
    round::<0>(&mut state, words, |b, c, d| b & c | !b & d);
    round::<1>(&mut state, words, |b, c, d| b & d | c & !d);
    round::<2>(&mut state, words, |b, c, d| b ^ c ^ d);
    round::<3>(&mut state, words, |b, c, d| c ^ (b | !d));
    for (lanes, start) in state.iter_mut().zip(START) {
        for word in lanes {
            *word = word.wrapping_add(start).swap_bytes();
        }
    }
    for (lane, digest) in digests.iter_mut().enumerate().take(LANES) {
        *digest = state.iter().fold(0, |digest, words| digest << 32 | i128::from(words[lane]));
    }
}

#[inline(always)]
fn round<const ROUND: usize>(
    [a, b, c, d]: &mut [Lanes; 4],
    words: &[Lanes; 16],
    mix: impl Fn(u32, u32, u32) -> u32 + Copy,
) {
    let shifts = [[7, 12, 17, 22], [5, 9, 14, 20], [4, 11, 16, 23], [6, 10, 15, 21]][ROUND];
    let (first_word, stride) = [(0, 1), (1, 5), (5, 3), (0, 7)][ROUND];
    let input = |at: usize| (&words[(first_word + stride * at) % 16], SINES[16 * ROUND + at]);
    for at in [0, 4, 8, 12] {
        step(a, [b, c, d], input(at), shifts[0], mix);
        step(d, [a, b, c], input(at + 1), shifts[1], mix);
        step(c, [d, a, b], input(at + 2), shifts[2], mix);
        step(b, [c, d, a], input(at + 3), shifts[3], mix);
    }
}

#[inline(always)]
fn step(
    a: &mut Lanes,
    [b, c, d]: [&Lanes; 3],
    (words, sine): (&Lanes, u32),
    shift: u32,
    mix: impl Fn(u32, u32, u32) -> u32,
) {
    for lane in 0..LANES {
        let sum = a[lane].wrapping_add(words[lane]).wrapping_add(sine);
        a[lane] = sum.wrapping_add(mix(b[lane], c[lane], d[lane])).rotate_left(shift).wrapping_add(b[lane]);
    }
}

#[rustfmt::skip]
const SINES: [u32; 64] = [
    0xd76aa478, 0xe8c7b756, 0x242070db, 0xc1bdceee, 0xf57c0faf, 0x4787c62a, 0xa8304613, 0xfd469501,
    0x698098d8, 0x8b44f7af, 0xffff5bb1, 0x895cd7be, 0x6b901122, 0xfd987193, 0xa679438e, 0x49b40821,
    0xf61e2562, 0xc040b340, 0x265e5a51, 0xe9b6c7aa, 0xd62f105d, 0x02441453, 0xd8a1e681, 0xe7d3fbc8,
    0x21e1cde6, 0xc33707d6, 0xf4d50d87, 0x455a14ed, 0xa9e3e905, 0xfcefa3f8, 0x676f02d9, 0x8d2a4c8a,
    0xfffa3942, 0x8771f681, 0x6d9d6122, 0xfde5380c, 0xa4beea44, 0x4bdecfa9, 0xf6bb4b60, 0xbebfbc70,
    0x289b7ec6, 0xeaa127fa, 0xd4ef3085, 0x04881d05, 0xd9d4d039, 0xe6db99e5, 0x1fa27cf8, 0xc4ac5665,
    0xf4292244, 0x432aff97, 0xab9423a7, 0xfc93a039, 0x655b59c3, 0x8f0ccc92, 0xffeff47d, 0x85845dd1,
    0x6fa87e4f, 0xfe2ce6e0, 0xa3014314, 0x4e0811a1, 0xf7537e82, 0xbd3af235, 0x2ad7d2bb, 0xeb86d391,
];

#[cfg(test)]
mod tests {
    use arrow::array::{BinaryArray, Int64Array};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_gives_what_the_library_does() {
        let mut random = StdRng::seed_from_u64(5);
        let mut value = |_| {
            let length = random.random_range(0..140);
            random.random_bool(0.9).then(|| Vec::from_iter((0..length).map(|_| random.random::<u8>())))
        };
        let values = BinaryArray::from_iter((0..2001).map(&mut value)).slice(3, 1997);
        let hexadecimal = |value| format!("{:032x}", u128::from_be_bytes(Md5::digest(value).into()));
        let expected = StringViewArray::from_iter(values.iter().map(|value| value.map(hexadecimal)));
        assert_eq!((MD5.compute)(&[Arc::new(values) as _]).unwrap().as_string_view(), &expected);
    }

    #[test]
    fn an_integer_has_the_digest_of_its_text() {
        let mut random = StdRng::seed_from_u64(5);
        let around_powers = (0..15).flat_map(|digits| [10i64.pow(digits), 10i64.pow(digits + 1) - 1]);
        let any = (0..20_000).map(|at| random.random_range(0..10i64.pow(1 + at % 15)));
        let integers = Int64Array::from_iter_values((0..10_001).chain(around_powers).chain(any));
        let texts = cast(&integers, &DataType::Utf8View).unwrap();
        assert_eq!(of_integers(&Numbers::of(&integers).unwrap()), of_strings(&texts).ok());
        for beyond in [-1, 10i64.pow(15)] {
            assert_eq!(of_integers(&Numbers::constant(DataType::Int64, beyond, 1)), None);
        }
    }
}
