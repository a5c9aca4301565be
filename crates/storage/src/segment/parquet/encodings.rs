//! Parquet's two encodings of integers, which are decoded straight into the width that the cache wants.
//!
//! The `parquet` crate decodes them too, but only into 32 or 64 bits, and dictionary indexes not at all.

use berth_columns::{Width, lanes};

use crate::segment::bits::{pack, put_signed, put_varint, signed, varint, width_of};

/// A shorter run of equal values stays among the packed ones, which decode faster than many runs.
const RUN_VALUES_MIN: usize = 32;
const BLOCK_VALUES: usize = 256;
const MINIBLOCKS: usize = 4;
const MINIBLOCK_VALUES: usize = BLOCK_VALUES / MINIBLOCKS;

pub enum Run<'a> {
    Repeated {
        value: u64,
        count: usize,
    },
    /// `from` goes on to the end of the page.
    Packed {
        from: &'a [u8],
        count: usize,
    },
}

/// In the RLE/bit-packing hybrid, which holds dictionary indexes and definition levels.
pub fn put_hybrid(values: &[u32], width: u8, out: &mut Vec<u8>) {
    let put_packed = |values: &[u32], out: &mut Vec<u8>| {
        if !values.is_empty() {
            let groups = values.len().div_ceil(8);
            put_varint((groups << 1 | 1) as u64, out);
            pack(values.iter().map(|value| u64::from(*value)), 8 * groups, width, out);
        }
    };
    // Only the last packed run may be short of a multiple of eight.
    let (mut packed_from, mut at) = (0, 0);
    while let Some(next) = values[at..].first_chunk::<RUN_VALUES_MIN>() {
        if next.iter().fold(0, |differences, value| differences | value ^ next[0]) != 0 {
            at += 8;
            continue;
        }
        let count = values[at..].iter().take_while(|value| **value == next[0]).count();
        put_packed(&values[packed_from..at], out);
        put_repeated(next[0], count, width, out);
        at += count;
        packed_from = at;
    }
    put_packed(&values[packed_from..], out);
}

pub fn put_repeated(value: u32, count: usize, width: u8, out: &mut Vec<u8>) {
    put_varint((count << 1) as u64, out);
    out.extend_from_slice(&value.to_le_bytes()[..width.div_ceil(8).into()]);
}

/// Fills `out` from the hybrid. None if the bytes end too soon.
pub fn hybrid<T: Width>(mut bytes: &[u8], width: u8, mut out: &mut [T]) -> Option<()> {
    while !out.is_empty() {
        match run(&mut bytes, width).filter(|_| width <= 64)? {
            Run::Repeated { value, count } => out.split_off_mut(..count.min(out.len()))?.fill(T::of(value)),
            Run::Packed { from, count } => {
                lanes::unpack(from, width, out.split_off_mut(..count.min(out.len()))?)
            }
        }
    }
    Some(())
}

/// The next run of the hybrid.
#[inline]
pub fn run<'a>(bytes: &mut &'a [u8], width: u8) -> Option<Run<'a>> {
    let header = usize::try_from(varint(bytes)?).ok()?;
    if header & 1 == 0 {
        let value = bytes.split_off(..usize::from(width.div_ceil(8)))?;
        let value = value.iter().rev().fold(0, |value, byte| value << 8 | u64::from(*byte));
        return Some(Run::Repeated { value, count: header >> 1 });
    }
    let (from, groups) = (*bytes, header >> 1);
    bytes.split_off(..groups.checked_mul(width.into())?)?;
    Some(Run::Packed { from, count: groups.checked_mul(8)? })
}

/// As DELTA_BINARY_PACKED. The differences wrap at `bits`, which is the size of the column's physical type.
pub fn put_deltas(values: &[i64], bits: u32, out: &mut Vec<u8>) {
    [BLOCK_VALUES, MINIBLOCKS, values.len()].into_iter().for_each(|number| put_varint(number as u64, out));
    put_signed(values.first().copied().unwrap_or(0), out);
    let (unused_bits, mut deltas) = (i64::BITS - bits, [0; BLOCK_VALUES]);
    for start in (1..values.len()).step_by(BLOCK_VALUES) {
        let deltas = &mut deltas[..BLOCK_VALUES.min(values.len() - start)];
        for ((delta, value), before) in deltas.iter_mut().zip(&values[start..]).zip(&values[start - 1..]) {
            *delta = value.wrapping_sub(*before).wrapping_shl(unused_bits).wrapping_shr(unused_bits);
        }
        let least = deltas.iter().copied().min().expect("a block has values");
        put_signed(least, out);
        let widths_at = out.len();
        out.extend([0; MINIBLOCKS]);
        for (miniblock, deltas) in deltas.chunks(MINIBLOCK_VALUES).enumerate() {
            let offsets = deltas.iter().map(|delta| delta.wrapping_sub(least) as u64);
            let width = width_of(offsets.clone().fold(0, |all, offset| all | offset));
            out[widths_at + miniblock] = width;
            pack(offsets, MINIBLOCK_VALUES, width, out);
        }
    }
}

/// Fills `out` with all the values of DELTA_BINARY_PACKED, each less `base`, and leaves `bytes` after them. All
/// arithmetic wraps.
pub fn deltas<T: Width>(bytes: &mut &[u8], base: i64, out: &mut [T]) -> Option<()> {
    let [block_values, miniblocks, count] =
        [varint(bytes)?, varint(bytes)?, varint(bytes)?].map(|n| n as usize);
    let miniblock_values = block_values.checked_div(miniblocks).filter(|n| *n > 0 && count == out.len())?;
    let mut value = T::of(signed(bytes)?.wrapping_sub(base) as u64);
    let Some((first, mut out)) = out.split_first_mut() else { return Some(()) };
    *first = value;
    while !out.is_empty() {
        let least_delta = signed(bytes)? as u64;
        // Neighbours of one width are added up in one call, which costs as much as a miniblock does.
        for widths in bytes.split_off(..miniblocks)?.chunk_by(u8::eq) {
            if out.is_empty() {
                break;
            }
            let (width, count) = (widths[0], out.len().min(miniblock_values * widths.len()));
            let (from, own) = (*bytes, out.split_off_mut(..count)?);
            // Those after the last value have no bytes, whatever their widths.
            let stored = if out.is_empty() { count.div_ceil(miniblock_values) } else { widths.len() };
            bytes
                .split_off(..stored * (miniblock_values / 8) * usize::from(width))
                .filter(|_| width <= 64)?;
            value = lanes::add_up(from, width, least_delta, value, own);
        }
    }
    Some(())
}
