//! Varints and bit packing, as Parquet has them: values of one width lie side by side, the first in the lowest bits.

/// Values are unpacked this many at a time.
pub const LANES: usize = 32;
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

pub fn width_of(greatest: u64) -> u8 {
    (u64::BITS - greatest.leading_zeros()) as u8
}

pub fn put_varint(mut value: u64, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

pub fn put_signed(value: i64, out: &mut Vec<u8>) {
    put_varint((value << 1 ^ value >> 63) as u64, out);
}

#[inline(always)]
pub fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let (value, rest) = match **bytes {
        [low @ ..0x80, ref rest @ ..] => (u64::from(low), rest),
        [low, high @ ..0x80, ref rest @ ..] => (u64::from(low & 0x7f) | u64::from(high) << 7, rest),
        _ => return long_varint(bytes),
    };
    *bytes = rest;
    Some(value)
}

fn long_varint(bytes: &mut &[u8]) -> Option<u64> {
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

#[inline]
pub fn signed(bytes: &mut &[u8]) -> Option<i64> {
    varint(bytes).map(|value| ((value >> 1) ^ (value & 1).wrapping_neg()) as i64)
}

/// Appends `count` values, of which those that `values` lacks are zero. Each must fit in `width` bits.
pub fn pack(values: impl Iterator<Item = u64>, count: usize, width: u8, out: &mut Vec<u8>) {
    let (start, bytes) = (out.len(), (count * usize::from(width)).div_ceil(8));
    out.resize(start + bytes + size_of::<u64>(), 0);
    let (words, width) = (&mut out[start..], u32::from(width));
    let (mut word, mut bits, mut at) = (0u64, 0u32, 0usize);
    for value in values {
        word |= value.wrapping_shl(bits);
        bits = bits.wrapping_add(width);
        if bits >= u64::BITS {
            words[at..][..8].copy_from_slice(&word.to_le_bytes());
            (at, bits) = (at.wrapping_add(8), bits.wrapping_sub(u64::BITS));
            word = value.unbounded_shr(width.wrapping_sub(bits));
        }
    }
    words[at..][..8].copy_from_slice(&word.to_le_bytes());
    out.truncate(start + bytes);
}

/// Values past the end of `bytes` are zero.
#[inline]
pub fn unpack(bytes: &[u8], width: u8, out: &mut [u64; LANES]) -> Option<()> {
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
