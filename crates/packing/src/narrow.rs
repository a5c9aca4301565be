//! Integers as offsets from the least of them, each in as few whole bytes as the greatest needs.

use berth_columns::simd;
use berth_types::{Error, Result};

/// Offsets are moved a word at a time, and overlap. Wider ones go as the two words of the value itself.
const WORD_BYTES: usize = 8;

pub(crate) trait Integer: Copy + Ord + Default + Into<i128> {
    /// The low bits of `value`.
    fn wrap(value: i128) -> Self;
}

macro_rules! integers {
    ($($type:ty),*) => {$(
        impl Integer for $type {
            fn wrap(value: i128) -> Self {
                value as $type
            }
        }
    )*};
}
integers!(i16, i32, i64, i128);

pub(crate) fn write<T: Integer>(values: &[T], into: &mut Vec<u8>) {
    let [least, greatest] = ends(values);
    let width = (u128::BITS - least.abs_diff(greatest).leading_zeros()).div_ceil(8) as usize;
    into.push(width as u8);
    if width > WORD_BYTES {
        return values.iter().for_each(|&value| into.extend(value.into().to_le_bytes()));
    }
    into.extend_from_slice(&least.to_le_bytes()[..size_of::<T>()]);
    let (start, bytes) = (into.len(), values.len() * width);
    into.resize(start + bytes + WORD_BYTES, 0);
    let offsets = &mut into[start..];
    match width {
        0 => {}
        1 => write_as::<1, T>(values, least, offsets),
        2 => write_as::<2, T>(values, least, offsets),
        4 => write_as::<4, T>(values, least, offsets),
        8 => write_as::<8, T>(values, least, offsets),
        _ => {
            for (row, &value) in values.iter().enumerate() {
                let offset = value.into().wrapping_sub(least) as u64;
                offsets[row.wrapping_mul(width)..][..WORD_BYTES].copy_from_slice(&offset.to_le_bytes());
            }
        }
    }
    into.truncate(start + bytes);
}

/// The least and the greatest. Vectors have no lanes of 128 bits, which few values need.
fn ends<T: Integer>(values: &[T]) -> [i128; 2] {
    let first: i128 = values.first().copied().unwrap_or_default().into();
    let (ends, beyond) = simd!({
        let (mut least, mut greatest, mut beyond) = (first as i64, first as i64, 0);
        for &value in values {
            let (low, high) = (value.into() as i64, (value.into() >> 64) as i64);
            (least, greatest, beyond) = (least.min(low), greatest.max(low), beyond | (high ^ (low >> 63)));
        }
        ([least, greatest], beyond)
    });
    match beyond {
        0 => ends.map(i128::from),
        _ => values
            .iter()
            .fold([first; 2], |[low, high], &value| [low.min(value.into()), high.max(value.into())]),
    }
}

/// Vectorised, for the widths that the processor knows.
fn write_as<const WIDTH: usize, T: Integer>(values: &[T], least: i128, into: &mut [u8]) {
    simd!({
        let least = least as u64;
        for (bytes, &value) in into.as_chunks_mut::<WIDTH>().0.iter_mut().zip(values) {
            bytes.copy_from_slice(&(value.into() as u64).wrapping_sub(least).to_le_bytes()[..WIDTH]);
        }
    })
}

fn read_as<const WIDTH: usize, T: Integer>(offsets: &[u8], least: i128) -> Vec<T> {
    let value = |bytes: &[u8; WIDTH]| {
        let mut word = [0; WORD_BYTES];
        word[..WIDTH].copy_from_slice(bytes);
        T::wrap(least.wrapping_add(u64::from_le_bytes(word).into()))
    };
    offsets.as_chunks().0.iter().map(value).collect()
}

pub(crate) fn read<T: Integer>(from: &mut &[u8], rows: usize) -> Result<Vec<T>> {
    let width = usize::from(take(from, 1)?[0]);
    if width > WORD_BYTES {
        let (values, _) = take(from, rows * size_of::<i128>())?.as_chunks();
        return Ok(values.iter().map(|value| T::wrap(i128::from_le_bytes(*value))).collect());
    }
    let least = little_endian(take(from, size_of::<T>())?);
    if width == 0 {
        return Ok(vec![T::wrap(least); rows]);
    }
    let offsets = take(from, rows * width)?;
    let mask = u64::MAX >> (8 * (WORD_BYTES - width));
    let value = |row: usize| {
        let rest = &offsets[row.wrapping_mul(width)..];
        let word =
            rest.first_chunk().map_or_else(|| little_endian(rest) as u64, |word| u64::from_le_bytes(*word));
        T::wrap(least.wrapping_add((word & mask).into()))
    };
    Ok(match width {
        1 => read_as::<1, T>(offsets, least),
        2 => read_as::<2, T>(offsets, least),
        4 => read_as::<4, T>(offsets, least),
        8 => read_as::<8, T>(offsets, least),
        _ => (0..rows).map(value).collect(),
    })
}

pub(crate) fn little_endian(bytes: &[u8]) -> i128 {
    bytes.iter().rev().fold(0, |value, byte| value << 8 | i128::from(*byte))
}

pub(crate) fn take<'a>(from: &mut &'a [u8], bytes: usize) -> Result<&'a [u8]> {
    from.split_off(..bytes).ok_or_else(|| Error::internal("a packed column was cut short"))
}
