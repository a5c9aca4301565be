//! For processors with AVX2, which nearly all x86 servers have.
//!
//! Eight packed values end on a whole byte. Each half of a vector is loaded with the bytes of four, and then a shuffle, a
//! shift and a mask leave one in each lane of 32 bits. What has no such loop here goes to the portable one.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use crate::{Ahead, Width};

use super::portable::{self, POSITIONS_IN_BYTE};

/// A wider value may lie in five bytes.
const WIDTH_MAX: u8 = 25;
/// The second half's load ends within so many bytes.
const READ_BYTES: usize = 32;

#[inline]
pub fn is_there() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt")
}

/// By width: the bytes of each lane, and its shift.
static UNPACKINGS: [[[u32; 8]; 2]; WIDTH_MAX as usize + 1] = {
    let (mut all, mut at) = ([[[0; 8]; 2]; WIDTH_MAX as usize + 1], 0);
    while at < 8 * all.len() {
        let (width, lane) = (at / 8, at % 8);
        let bit = (lane * width - lane / 4 * (width / 2 * 8)) as u32;
        all[width][0][lane] = bit / 8 * 0x0101_0101 + 0x0302_0100;
        all[width][1][lane] = bit % 8;
        at += 1;
    }
    all
};

/// For each byte of a mask, how many bits are set below each of its own. A clear one has the top bit instead.
static RANKS_IN_BYTE: [[u8; 8]; 256] = {
    let (mut table, mut at) = ([[0x80; 8]; 256], 0usize);
    while at < 256 * 8 {
        let (byte, bit) = (at / 8, at % 8);
        if byte >> bit & 1 == 1 {
            table[byte][bit] = (byte % (1 << bit)).count_ones() as u8;
        }
        at += 1;
    }
    table
};

#[target_feature(enable = "avx2")]
pub fn unpack<T: Width>(mut bytes: &[u8], width: u8, mut out: &mut [T]) {
    each_eight(&mut bytes, width, &mut out, |values, out| store(values, out));
    portable::unpack(bytes, width, out)
}

#[target_feature(enable = "avx2")]
pub fn add_up<T: Width>(mut bytes: &[u8], width: u8, least: u64, sum: T, mut out: &mut [T]) -> T {
    if size_of::<T>() == 8 {
        return portable::add_up(bytes, width, least, sum, out);
    }
    let (all_least, mut before) = (_mm256_set1_epi32(least as i32), _mm256_set1_epi32(sum.wide() as i32));
    each_eight(&mut bytes, width, &mut out, |deltas, out| {
        let mut sums = _mm256_add_epi32(deltas, all_least);
        sums = _mm256_add_epi32(sums, _mm256_slli_si256::<4>(sums));
        sums = _mm256_add_epi32(sums, _mm256_slli_si256::<8>(sums));
        let of_halves = _mm256_shuffle_epi32::<0xff>(sums);
        sums = _mm256_add_epi32(sums, _mm256_permute2x128_si256::<0x08>(of_halves, of_halves));
        store(_mm256_add_epi32(sums, before), out);
        before = _mm256_add_epi32(before, _mm256_permutevar8x32_epi32(sums, _mm256_set1_epi32(7)));
    });
    let sum = T::of(_mm256_cvtsi256_si32(before) as u64);
    if out.is_empty() { sum } else { portable::add_up(bytes, width, least, sum, out) }
}

#[target_feature(enable = "avx2")]
pub fn look_up<T: Width>(mut codes: &mut [T], entries: &[T]) {
    if size_of::<T>() == 1 && entries.len() <= 16 {
        let table: [T; 32] = std::array::from_fn(|at| entries.get(at % 16).copied().unwrap_or_default());
        while let Some(codes) = codes.split_off_mut(..32) {
            write(_mm256_shuffle_epi8(read(&table), read(codes)), codes);
        }
    }
    portable::look_up(codes, entries)
}

#[target_feature(enable = "avx2,popcnt")]
pub fn spread<T: Width>(mut values: &[T], mut mask: &[u64], mut out: &mut [T]) {
    while size_of::<T>() < 8 && values.len() >= 64 && out.len() >= 64 {
        for byte in mask.split_off_first().expect("it has all rows").to_le_bytes() {
            let ranks = load(&RANKS_IN_BYTE[usize::from(byte)]);
            let is_set = _mm256_cmpgt_epi32(_mm256_set1_epi32(8), ranks);
            let spread = _mm256_and_si256(_mm256_permutevar8x32_epi32(load(values), ranks), is_set);
            store(spread, out.split_off_mut(..8).expect("it has 64"));
            values = &values[byte.count_ones() as usize..];
        }
    }
    portable::spread(values, mask, out)
}

#[target_feature(enable = "avx2,popcnt")]
pub fn compress<T: Width>(mut values: &[T], mut mask: &[u64], mut out: &mut [T], mut ahead: Ahead) {
    while size_of::<T>() < 8 && values.len() >= 64 && out.len() >= 64 {
        ahead.fetch_64::<T>();
        for byte in mask.split_off_first().expect("it has all rows").to_le_bytes() {
            let eight = load(values.split_off(..8).expect("it has 64"));
            // The next one overwrites what is too much.
            store(_mm256_permutevar8x32_epi32(eight, load(&POSITIONS_IN_BYTE[usize::from(byte)])), out);
            out = &mut out[byte.count_ones() as usize..];
        }
    }
    portable::compress(values, mask, out, ahead)
}

#[target_feature(enable = "avx2")]
pub fn keep_members<T: Width>(values: &[T], step: i32, bits: &[u64], mask: &mut [u64], ahead: Ahead) {
    portable::keep_members(values, step, bits, mask, ahead)
}

#[target_feature(enable = "avx2,popcnt")]
pub fn list<T: Width>(mask: &[u64], first: T, out: &mut [T]) {
    portable::list(mask, first, out)
}

/// Gives `each` eight values and their place, for as long as it can read them. It leaves the rest.
#[inline]
#[target_feature(enable = "avx2")]
fn each_eight<T>(bytes: &mut &[u8], width: u8, out: &mut &mut [T], mut each: impl FnMut(__m256i, &mut [T])) {
    let Some([shuffle, shifts]) = UNPACKINGS.get(usize::from(width)) else { return };
    let (shuffle, shifts, mask) = (read(shuffle), read(shifts), _mm256_set1_epi32(!(-1 << width)));
    while let Some(own) = bytes.first_chunk::<READ_BYTES>()
        && let Some(eight) = out.split_off_mut(..8)
    {
        let halves = _mm256_set_m128i(read(&own[usize::from(width / 2)..]), read(own));
        each(_mm256_and_si256(_mm256_srlv_epi32(_mm256_shuffle_epi8(halves, shuffle), shifts), mask), eight);
        *bytes = &bytes[usize::from(width)..];
    }
}

/// Eight, each in a lane of 32 bits.
#[inline]
#[target_feature(enable = "avx2")]
fn load<T: Width>(from: &[T]) -> __m256i {
    match size_of::<T>() {
        1 => _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(read(from))),
        2 => _mm256_cvtepu16_epi32(read(from)),
        _ => read(from),
    }
}

/// The low bits of its eight lanes.
#[inline]
#[target_feature(enable = "avx2")]
fn store<T: Width>(lanes: __m256i, to: &mut [T]) {
    let halves = |all| (_mm256_castsi256_si128(all), _mm256_extracti128_si256::<1>(all));
    match size_of::<T>() {
        1 => {
            let (low, high) = halves(_mm256_shuffle_epi8(lanes, _mm256_set1_epi32(0x0c08_0400)));
            write(_mm_cvtsi128_si64(_mm_unpacklo_epi32(low, high)), to)
        }
        2 => {
            let (low, high) = halves(_mm256_shuffle_epi8(lanes, _mm256_set1_epi64x(0x0d0c_0908_0504_0100)));
            write(_mm_unpacklo_epi64(low, high), to)
        }
        4 => write(lanes, to),
        _ => {
            write(_mm256_cvtepu32_epi64(halves(lanes).0), to);
            write(_mm256_cvtepu32_epi64(halves(lanes).1), &mut to[4..])
        }
    }
}

/// Any bytes are one of these.
trait Bits: Copy {}
impl Bits for i64 {}
impl Bits for __m128i {}
impl Bits for __m256i {}

#[inline(always)]
fn read<B: Bits, T: Width>(from: &[T]) -> B {
    assert!(size_of_val(from) >= size_of::<B>());
    // SAFETY: `from` has so many bytes.
    unsafe { from.as_ptr().cast::<B>().read_unaligned() }
}

#[inline(always)]
fn write<B: Bits, T: Width>(bits: B, to: &mut [T]) {
    assert!(size_of_val(to) >= size_of::<B>());
    // SAFETY: `to` has so many bytes, and any bytes are an integer.
    unsafe { to.as_mut_ptr().cast::<B>().write_unaligned(bits) }
}
