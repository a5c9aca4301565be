//! Integers as offsets from the least of them, each in as few whole bytes as the greatest needs.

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
    let first = values.first().copied().unwrap_or_default();
    let (least, greatest) =
        values.iter().fold((first, first), |(low, high), &value| (low.min(value), high.max(value)));
    let least: i128 = least.into();
    let width = (u128::BITS - least.abs_diff(greatest.into()).leading_zeros()).div_ceil(8) as usize;
    into.push(width as u8);
    if width > WORD_BYTES {
        return values.iter().for_each(|&value| into.extend(value.into().to_le_bytes()));
    }
    into.extend_from_slice(&least.to_le_bytes()[..size_of::<T>()]);
    let (start, bytes) = (into.len(), values.len() * width);
    into.resize(start + bytes + WORD_BYTES, 0);
    let offsets = &mut into[start..];
    for (row, &value) in values.iter().enumerate() {
        let offset = value.into().wrapping_sub(least) as u64;
        offsets[row.wrapping_mul(width)..][..WORD_BYTES].copy_from_slice(&offset.to_le_bytes());
    }
    into.truncate(start + bytes);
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
    Ok((0..rows).map(value).collect())
}

fn little_endian(bytes: &[u8]) -> i128 {
    bytes.iter().rev().fold(0, |value, byte| value << 8 | i128::from(*byte))
}

pub(crate) fn take<'a>(from: &mut &'a [u8], bytes: usize) -> Result<&'a [u8]> {
    from.split_off(..bytes).ok_or_else(|| Error::internal("a packed column was cut short"))
}
