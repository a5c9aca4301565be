//! Parquet's two encodings of integers, decoded straight into the width that the cache wants.
//!
//! The `parquet` crate decodes them too, but only into 32 or 64 bits, and dictionary indexes not at all. Both
//! rest on bit packing: values of one width lie side by side, the first in the lowest bits.

/// Values are unpacked this many at a time. Every miniblock of deltas has a multiple of it.
const LANES: usize = 32;
/// The last value is read as a 128-bit word.
const OVERREAD_BYTES: usize = 16;

type Unpack = fn(&[u8], &mut [u64; LANES]);

/// An unsigned integer that keeps the low bits of a wider one.
pub(crate) trait Narrow: Copy + Default {
    fn truncate(value: u64) -> Self;
}

macro_rules! narrow {
    ($($type:ty),*) => {$(
        impl Narrow for $type {
            #[inline(always)]
            fn truncate(value: u64) -> $type {
                value as $type
            }
        }
    )*};
}
narrow!(u8, u16, u32, u64);

/// Appends `count` values of the RLE/bit-packing hybrid, which holds dictionary indexes and definition levels.
/// None if the bytes end too soon.
pub fn hybrid<T: Narrow>(mut bytes: &[u8], width: u8, count: usize, out: &mut Vec<T>) -> Option<()> {
    let (end, mut lanes) = (out.len() + count, [0; LANES]);
    while out.len() < end {
        match run(&mut bytes, width)? {
            Run::Repeated { value, count } => out.resize(end.min(out.len() + count), T::truncate(value)),
            Run::Packed { from, count } => {
                let count = count.min(end - out.len());
                for first in (0..count).step_by(LANES) {
                    unpack(&from[first / 8 * usize::from(width)..], width, &mut lanes)?;
                    out.extend(lanes[..LANES.min(count - first)].iter().map(|value| T::truncate(*value)));
                }
            }
        }
    }
    Some(())
}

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

/// The next run of the hybrid encoding.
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

/// Appends the values of a DELTA_BINARY_PACKED page, each less `base`. All arithmetic wraps, as the encoder's does.
pub fn deltas<T: Narrow>(mut bytes: &[u8], base: i64, out: &mut Vec<T>) -> Option<()> {
    let bytes = &mut bytes;
    let [block_values, miniblocks, count] =
        [varint(bytes)?, varint(bytes)?, varint(bytes)?].map(|n| n as usize);
    let miniblock_values = block_values.checked_div(miniblocks).filter(|n| *n > 0 && n % LANES == 0)?;
    let (end, mut lanes) = (out.len().checked_add(count)?, [0; LANES]);
    let mut value = zigzag(varint(bytes)?).wrapping_sub(base as u64);
    out.extend((count > 0).then_some(T::truncate(value)));
    while out.len() < end {
        let least_delta = zigzag(varint(bytes)?);
        for &width in bytes.split_off(..miniblocks)? {
            for _ in 0..miniblock_values / LANES {
                if out.len() == end {
                    return Some(());
                }
                unpack(bytes, width, &mut lanes)?;
                bytes.split_off(..LANES / 8 * usize::from(width))?;
                let mut values = [T::default(); LANES];
                for (out, delta) in values.iter_mut().zip(&lanes) {
                    value = value.wrapping_add(delta.wrapping_add(least_delta));
                    *out = T::truncate(value);
                }
                // A copy of a known size is a few instructions.
                match end - out.len() {
                    LANES.. => out.extend_from_slice(&values),
                    left => out.extend_from_slice(&values[..left]),
                }
            }
        }
    }
    Some(())
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn zigzag(value: u64) -> u64 {
    (value >> 1) ^ (value & 1).wrapping_neg()
}

/// Values past the end of `bytes` are zero.
#[inline]
fn unpack(bytes: &[u8], width: u8, out: &mut [u64; LANES]) -> Option<()> {
    macro_rules! by_width {
        ($($width:literal)*) => { [$(unpack_width::<$width>),*] };
    }
    // Compiled once for each width, so that every shift and offset is a constant.
    const BY_WIDTH: [Unpack; 65] = by_width!(
        0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32
        33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63 64
    );
    let unpack = BY_WIDTH.get(usize::from(width))?;
    if bytes.len() >= LANES / 8 * usize::from(width) + OVERREAD_BYTES {
        unpack(bytes, out);
    } else {
        let mut padded = [0; size_of::<[u64; LANES]>() + OVERREAD_BYTES];
        padded[..bytes.len()].copy_from_slice(bytes);
        unpack(&padded, out);
    }
    Some(())
}

fn unpack_width<const WIDTH: usize>(bytes: &[u8], out: &mut [u64; LANES]) {
    let bytes = &bytes[..LANES / 8 * WIDTH + OVERREAD_BYTES];
    let mask = ((1u128 << WIDTH) - 1) as u64;
    // Eight values end on a whole byte.
    for (group, out) in out.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        let bytes = &bytes[group * WIDTH..][..WIDTH + OVERREAD_BYTES];
        for (lane, out) in out.iter_mut().enumerate() {
            let (from, shift) = (&bytes[lane * WIDTH / 8..], lane * WIDTH % 8);
            let word = match WIDTH + shift <= 64 {
                true => u64::from_le_bytes(*from.first_chunk().expect("it is padded")) >> shift,
                false => (u128::from_le_bytes(*from.first_chunk().expect("it is padded")) >> shift) as u64,
            };
            *out = word & mask;
        }
    }
}
