//! For any processor.

use crate::{Ahead, Width};

/// For each byte, the positions of its bits.
pub static POSITIONS_IN_BYTE: [[u8; 8]; 256] = {
    let (mut table, mut at) = ([[0; 8]; 256], 0usize);
    while at < 256 * 8 {
        let (byte, bit) = (at / 8, at % 8);
        table[byte][(byte % (1 << bit)).count_ones() as usize] = bit as u8;
        at += 1;
    }
    table
};

/// Values are unpacked this many at a time.
const LANES: usize = 32;
/// The last value is read as a 128-bit word.
const OVERREAD_BYTES: usize = 16;

type Unpack = fn(&[u8], &mut [u64; LANES]);

#[inline(never)]
pub fn unpack<T: Width>(bytes: &[u8], width: u8, out: &mut [T]) {
    unpack_through(bytes, width, out, T::of)
}

#[inline(never)]
pub fn add_up<T: Width>(bytes: &[u8], width: u8, least: u64, sum: T, out: &mut [T]) -> T {
    let mut sum = sum.wide();
    unpack_through(bytes, width, out, |delta| {
        sum = sum.wrapping_add(delta.wrapping_add(least));
        T::of(sum)
    });
    T::of(sum)
}

#[inline(never)]
pub fn look_up<T: Width>(codes: &mut [T], entries: &[T]) {
    let replace = |code: &mut T| *code = entries[code.wide() as usize];
    let (eights, rest) = codes.as_chunks_mut::<8>();
    eights.iter_mut().for_each(|eight| eight.iter_mut().for_each(replace));
    rest.iter_mut().for_each(replace);
}

pub fn spread<T: Copy>(mut values: &[T], mask: &[u64], out: &mut [T]) {
    for (out, &(mut word)) in out.chunks_mut(64).zip(mask) {
        for value in values.split_off(..word.count_ones() as usize).expect("each row has a value") {
            out[word.trailing_zeros() as usize] = *value;
            word &= word.wrapping_sub(1);
        }
    }
}

pub fn compress<T: Width>(values: &[T], mask: &[u64], mut out: &mut [T], mut ahead: Ahead) {
    for (values, &(mut word)) in values.chunks(64).zip(mask) {
        ahead.fetch_64::<T>();
        let out = out.split_off_mut(..word.count_ones() as usize).expect("each row has a place");
        if word == u64::MAX {
            out.copy_from_slice(values);
            continue;
        }
        for out in out {
            *out = values[word.trailing_zeros() as usize];
            word &= word.wrapping_sub(1);
        }
    }
}

/// It is vectorised where it is inlined.
#[inline(always)]
pub fn keep_members<T: Width>(values: &[T], step: i32, bits: &[u64], mask: &mut [u64], mut ahead: Ahead) {
    let (last, end) = (bits.len().checked_sub(1).expect("it has bits"), 64 * bits.len() as u64);
    let is_member = move |value: T| {
        let place = value.wide().min(1 << 32).wrapping_add_signed(step.into());
        (place < end) & (bits[(place as usize / 64).min(last)] >> (place % 64) & 1 == 1)
    };
    for (word, values) in mask.iter_mut().zip(values.chunks(64)) {
        ahead.fetch_64::<T>();
        *word &= test_word(values, is_member);
    }
}

#[inline(always)]
pub fn list<T: Width>(mask: &[u64], first: T, mut out: &mut [T]) {
    // Several are always written, and as many are counted as are right. So few branches are mispredicted.
    let (mut first, is_sparse) = (first.wide(), out.len() < 8 * mask.len());
    for mut word in mask.iter().copied() {
        if !is_sparse && out.len() >= 64 {
            for (byte, first) in
                word.to_le_bytes().into_iter().zip((0..8).map(|at| first.wrapping_add(8 * at)))
            {
                for (row, bit) in out[..8].iter_mut().zip(&POSITIONS_IN_BYTE[usize::from(byte)]) {
                    *row = T::of(first.wrapping_add((*bit).into()));
                }
                out = &mut out[byte.count_ones() as usize..];
            }
            word = 0;
        }
        while word != 0 {
            let found = word.count_ones().min(4) as usize;
            for row in out.iter_mut().take(4) {
                (*row, word) =
                    (T::of(first.wrapping_add(word.trailing_zeros().into())), word & word.wrapping_sub(1));
            }
            out = &mut out[found..];
        }
        first = first.wrapping_add(64);
    }
}

/// The bits of `word` that `mask` has, side by side. The others are set. It is quickest if few are clear.
pub fn compress_word(word: u64, mask: u64) -> u64 {
    let (mut kept, mut clear) = (u64::MAX, mask & !word);
    while clear != 0 {
        kept ^= 1 << (mask & ((1 << clear.trailing_zeros()) - 1)).count_ones();
        clear &= clear - 1;
    }
    kept
}

#[inline(always)]
fn unpack_through<T>(mut bytes: &[u8], width: u8, out: &mut [T], mut convert: impl FnMut(u64) -> T) {
    let (mut lanes, (whole, rest)) = ([0; LANES], out.as_chunks_mut::<LANES>());
    for out in whole {
        unpack_lanes(bytes, width, &mut lanes);
        out.iter_mut().zip(&lanes).for_each(|(out, value)| *out = convert(*value));
        bytes = bytes.get(LANES / 8 * usize::from(width)..).unwrap_or_default();
    }
    if !rest.is_empty() {
        unpack_lanes(bytes, width, &mut lanes);
        rest.iter_mut().zip(&lanes).for_each(|(out, value)| *out = convert(*value));
    }
}

/// Values past the end of `bytes` are zero.
#[inline]
fn unpack_lanes(bytes: &[u8], width: u8, out: &mut [u64; LANES]) {
    macro_rules! by_width {
        ($($width:literal)*) => { [$(unpack_width::<$width>),*] };
    }
    // Compiled once for each width, so that every shift and offset is a constant.
    const BY_WIDTH: [Unpack; 65] = by_width!(
        0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32
        33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63 64
    );
    let unpack = BY_WIDTH[usize::from(width)];
    if bytes.len() >= LANES / 8 * usize::from(width) + OVERREAD_BYTES {
        unpack(bytes, out);
    } else {
        let mut padded = [0; size_of::<[u64; LANES]>() + OVERREAD_BYTES];
        padded[..bytes.len()].copy_from_slice(bytes);
        unpack(&padded, out);
    }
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

#[inline(always)]
pub fn test_word<T: Copy>(items: &[T], passes: impl Fn(T) -> bool) -> u64 {
    let (mut bytes, mut word) = ([0u8; 64], [0u8; 8]);
    for (byte, item) in bytes.iter_mut().zip(items) {
        *byte = u8::from(passes(*item));
    }
    for (bits, eight) in word.iter_mut().zip(bytes.as_chunks().0) {
        // The product has the low bits of eight bytes side by side in its top one.
        *bits = (u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    }
    u64::from_le_bytes(word)
}
