//! Varints and bit packing, as Parquet has them: values of one width lie side by side, the first in the lowest bits.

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
