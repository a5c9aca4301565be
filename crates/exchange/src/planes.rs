//! Offsets in as few bits as their range needs.
//!
//! The bits are cut into *planes* whose widths are powers of two: 21 bits are a plane of 16, one of 4 and one of 1. So
//! every loop is over whole lanes, and the compiler vectorises it.
//!
//! ```text
//!  a plane of 4 bits, for offsets a to f      bytes: d·a  e·b  f·c
//! ```

use std::ops::{BitOr, Shl, Shr};

use arrow::array::ArrowNativeTypeOp;
use berth_columns::{Offsets, Width, simd};
use berth_types::{Error, Result};

/// Each is a pass over the offsets, and a fourth would save little.
const PLANES_MAX: u32 = 3;

pub(crate) trait Lane:
    Width + ArrowNativeTypeOp + Shl<u32, Output = Self> + Shr<u32, Output = Self> + BitOr<Output = Self>
{
    const LAST_BIT: u32 = 8 * size_of::<Self>() as u32 - 1;
}

impl Lane for u8 {}
impl Lane for u16 {}
impl Lane for u32 {}
impl Lane for u64 {}

/// Writes how far each is from the least, and returns the least and the greatest.
pub(crate) fn write<T: Lane>(offsets: &[T], into: &mut Vec<u8>) -> [u64; 2] {
    let [least, greatest] = ends(offsets);
    let needed = u64::BITS - (greatest.wide() - least.wide()).leading_zeros();
    let bits = (needed..).find(|bits| bits.count_ones() <= PLANES_MAX).expect("a power of two is one plane");
    into.push(bits as u8);
    for (width, shift) in planes(bits) {
        let (start, shift) = (into.len(), shift & T::LAST_BIT);
        into.resize(start + (offsets.len() * width as usize).div_ceil(8), 0);
        let (plane, part) =
            (&mut into[start..], move |offset: T| (offset.sub_wrapping(least) >> shift).wide());
        match width {
            64 => write_bytes::<8, T>(offsets, plane, part),
            32 => write_bytes::<4, T>(offsets, plane, part),
            16 => write_bytes::<2, T>(offsets, plane, part),
            8 => write_bytes::<1, T>(offsets, plane, part),
            _ => simd!({
                let (part, mask) = ({ part }, u8::MAX >> (8 - width));
                for (at, offsets) in (0..8).step_by(width as usize).zip(offsets.chunks(plane.len())) {
                    for (byte, offset) in plane.iter_mut().zip(offsets) {
                        *byte |= (part(*offset) as u8 & mask).wrapping_shl(at);
                    }
                }
            }),
        }
    }
    [least.wide(), greatest.wide()]
}

/// They count from the least that was written, and have the narrowest width.
pub(crate) fn read(from: &mut &[u8], rows: usize) -> Result<Offsets> {
    match u32::from(take(from, 1)?[0]) {
        bits @ ..=8 => read_as::<u8>(from, rows, bits),
        bits @ ..=16 => read_as::<u16>(from, rows, bits),
        bits @ ..=32 => read_as::<u32>(from, rows, bits),
        bits => read_as::<u64>(from, rows, bits),
    }
}

/// The least and the greatest.
pub(crate) fn ends<T: Width>(offsets: &[T]) -> [T; 2] {
    simd!({
        let [mut least, mut greatest] = [offsets.first().copied().unwrap_or_default(); 2];
        for offset in offsets {
            (least, greatest) = (least.min(*offset), greatest.max(*offset));
        }
        [least, greatest]
    })
}

fn read_as<T: Lane>(from: &mut &[u8], rows: usize, bits: u32) -> Result<Offsets> {
    let mut offsets = vec![T::default(); rows];
    for (width, shift) in planes(bits).filter(|_| rows > 0) {
        let (plane, shift) = (take(from, (rows * width as usize).div_ceil(8))?, shift & T::LAST_BIT);
        let add = move |offset: &mut T, part: u64| *offset = *offset | T::of(part) << shift;
        match width {
            64 => read_bytes::<8, T>(plane, &mut offsets, add),
            32 => read_bytes::<4, T>(plane, &mut offsets, add),
            16 => read_bytes::<2, T>(plane, &mut offsets, add),
            8 => read_bytes::<1, T>(plane, &mut offsets, add),
            _ => simd!({
                let (add, mask) = ({ add }, u8::MAX >> (8 - width));
                for (at, offsets) in (0..8).step_by(width as usize).zip(offsets.chunks_mut(plane.len())) {
                    for (byte, offset) in plane.iter().zip(offsets) {
                        add(offset, u64::from(byte.wrapping_shr(at) & mask));
                    }
                }
            }),
        }
    }
    Ok(offsets.into())
}

/// The width of each, and the bits below it.
fn planes(bits: u32) -> impl Iterator<Item = (u32, u32)> {
    let widths = [64, 32, 16, 8, 4, 2, 1].into_iter().filter(move |width| bits & width != 0);
    widths.map(move |width| (width, bits & !(2 * width - 1)))
}

#[inline(always)]
fn write_bytes<const BYTES: usize, T: Lane>(offsets: &[T], plane: &mut [u8], part: impl Fn(T) -> u64 + Copy) {
    simd!({
        let part = { part };
        for (bytes, offset) in plane.as_chunks_mut::<BYTES>().0.iter_mut().zip(offsets) {
            bytes.copy_from_slice(&part(*offset).to_le_bytes()[..BYTES]);
        }
    })
}

#[inline(always)]
fn read_bytes<const BYTES: usize, T: Lane>(
    plane: &[u8],
    offsets: &mut [T],
    add: impl Fn(&mut T, u64) + Copy,
) {
    simd!({
        let add = { add };
        for (bytes, offset) in plane.as_chunks::<BYTES>().0.iter().zip(offsets) {
            let mut word = [0; 8];
            word[..BYTES].copy_from_slice(bytes);
            add(offset, u64::from_le_bytes(word));
        }
    })
}

pub(crate) fn take<'a>(from: &mut &'a [u8], bytes: usize) -> Result<&'a [u8]> {
    from.split_off(..bytes).ok_or_else(|| Error::internal("an exchange's rows were cut short"))
}

#[cfg(test)]
mod tests {
    use berth_columns::each_width;
    use berth_types::hash::mix;

    use super::*;

    #[test]
    fn offsets_of_every_width_come_back() {
        fn check<T: Lane>() {
            for (bits, rows) in (0..=T::LAST_BIT + 1).flat_map(|bits| [0, 1, 7, 64, 333].map(|it| (bits, it)))
            {
                let below_max = |row| T::MAX.wide() - mix(row).checked_shr(64 - bits).unwrap_or(0);
                let (offsets, mut bytes) = (Vec::from_iter((0..rows).map(below_max).map(T::of)), Vec::new());
                let [least, _] = write(&offsets, &mut bytes);
                assert!(bytes.len() as u64 <= 4 + rows * u64::from(bits + bits / 7) / 8, "{bits}");
                let mut rest = &bytes[..];
                let back = read(&mut rest, offsets.len()).unwrap();
                let back =
                    each_width!(&back, all => Vec::from_iter(all.iter().map(|it| T::of(least + it.wide()))));
                assert!(back == offsets && rest.is_empty(), "{bits} bits, {rows} rows");
            }
        }
        check::<u8>();
        check::<u16>();
        check::<u32>();
        check::<u64>();
    }
}
