//! The inner loops of decoding and selecting, which no compiler vectorises by itself (journal/decoding.md).
//!
//! Each is written for any processor, for AVX2 and for AVX-512. A test holds them equal.
//!
//! A *mask* has a bit for each row, of which the first is the lowest of the first word. Bits past the last row are clear.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

use arrow::array::BooleanBufferBuilder;

pub(crate) use self::portable::test_word;
use crate::{Ahead, Width};

macro_rules! dispatch {
    ($($(#[$doc:meta])* fn $name:ident($($argument:ident: $kind:ty),*) $(-> $result:ty)?;)*) => {$(
        $(#[$doc])*
        #[inline]
        #[allow(unsafe_code)]
        pub fn $name<T: Width>($($argument: $kind),*) $(-> $result)? {
            #[cfg(target_arch = "x86_64")]
            if avx512::is_there() {
                // SAFETY: the processor has every feature that the function was compiled for.
                return unsafe { avx512::$name($($argument),*) };
            } else if avx2::is_there() {
                // SAFETY: likewise.
                return unsafe { avx2::$name($($argument),*) };
            }
            portable::$name($($argument),*)
        }

        #[cfg(test)]
        mod $name {
            use super::*;

            /// All that this processor can run.
            #[allow(unsafe_code)]
            pub fn versions<T: Width>() -> Vec<fn($($kind),*) $(-> $result)?> {
                #[cfg(target_arch = "x86_64")]
                if avx2::is_there() {
                    // SAFETY: as above.
                    return vec![$name, portable::$name, |$($argument),*| unsafe { avx2::$name($($argument),*) }];
                }
                vec![$name]
            }
        }
    )*};
}

dispatch! {
    /// Fills `out` from values of `width` bits, which is 64 at most. Those past the end of `bytes` are zero.
    fn unpack(bytes: &[u8], width: u8, out: &mut [T]);
    /// The same for deltas, to each of which `least` is added: `out` gets their running sum, from `sum` on. It wraps.
    fn add_up(bytes: &[u8], width: u8, least: u64, sum: T, out: &mut [T]) -> T;
    /// Replaces each of `codes` by its entry.
    fn look_up(codes: &mut [T], entries: &[T]);
    /// Puts `values` at the rows of a mask. The other rows of `out` are zero, and stay so.
    fn spread(values: &[T], mask: &[u64], out: &mut [T]);
    /// Fills `out` with the `values` at the rows of a mask.
    fn compress(values: &[T], mask: &[u64], out: &mut [T], ahead: Ahead);
    /// Clears the rows of a mask whose `values`, plus `step`, are not the positions of set `bits`. Those are under 2^31.
    fn keep_members(values: &[T], step: i32, bits: &[u64], mask: &mut [u64], ahead: Ahead);
    /// Fills `out` with the rows of a mask, counted from `first`.
    fn list(mask: &[u64], first: T, out: &mut [T]);
}

pub use portable::spread as spread_any;

/// The `values` at the `count` rows of a mask.
pub fn compressed<T: Width>(values: &[T], mask: &[u64], count: usize) -> Vec<T> {
    let mut kept = vec![T::default(); count];
    compress(values, mask, &mut kept, Ahead::NONE);
    kept
}

/// Appends to `out` the bits of `words` that are at the rows of a mask.
#[inline]
pub fn compress_bits(words: impl Iterator<Item = u64>, mask: &[u64], out: &mut BooleanBufferBuilder) {
    // The builder takes a word a byte at a time, so it is given all at once.
    let (mut kept, mut count) = (vec![[0; 8]; mask.len() + 1], 0usize);
    crate::simd!({
        let mut last = 0;
        for (word, mask) in words.zip(mask) {
            let both = u128::from(last) | u128::from(compress_word(word, *mask)) << (count % 64);
            let (at, end) = (count / 64, count.wrapping_add(mask.count_ones() as usize));
            last = if end / 64 == at { both as u64 } else { (both >> 64) as u64 };
            (kept[at], kept[end / 64], count) = ((both as u64).to_le_bytes(), last.to_le_bytes(), end);
        }
    });
    out.append_packed_range(0..count, kept.as_flattened());
}

/// The bits of `word` that `mask` has, side by side. The others are clear.
#[inline(always)]
#[allow(unsafe_code)]
fn compress_word(word: u64, mask: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("bmi2") {
        // SAFETY: the processor has that instruction.
        return unsafe { std::arch::x86_64::_pext_u64(word, mask) };
    }
    portable::compress_word(word, mask) & !u64::MAX.unbounded_shl(mask.count_ones())
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Bit by bit.
    fn value(bytes: &[u8], width: u8, index: usize) -> u64 {
        let bit = |at: usize| u64::from(bytes[at / 8] >> (at % 8) & 1);
        (0..usize::from(width)).fold(0, |value, own| value | bit(index * usize::from(width) + own) << own)
    }

    fn check<T: Width>(random: &mut SmallRng) {
        for (width, _) in (0..=64u8).flat_map(|width| (0..20).map(move |turn| (width, turn))) {
            let count: usize = [64, random.random_range(1..300)][random.random_range(0..2)];
            let length = (count * usize::from(width)).div_ceil(8) + [0, 100][random.random_range(0..2)];
            let bytes = Vec::from_iter((0..length).map(|_| random.random::<u8>()));
            let values = Vec::from_iter((0..count).map(|index| T::of(value(&bytes, width, index))));
            let zeros = |count: usize| vec![T::default(); count];

            for unpack in unpack::versions::<T>() {
                let mut out = zeros(count);
                unpack(&bytes, width, &mut out);
                assert_eq!(out, values, "width {width}");
            }

            let (least, first) = (random.random(), T::of(random.random()));
            let sums = Vec::from_iter(values.iter().scan(first.wide(), |sum, delta| {
                *sum = sum.wrapping_add(delta.wide()).wrapping_add(least);
                Some(T::of(*sum))
            }));
            for add_up in add_up::versions::<T>() {
                let mut out = zeros(count);
                assert_eq!(add_up(&bytes, width, least, first, &mut out), sums[count - 1]);
                assert_eq!(out, sums, "width {width}");
            }

            let entries = &values[..1 + (random.random_range(0..count) >> random.random_range(0..5))];
            let codes = Vec::from_iter((0..count).map(|_| random.random_range(0..entries.len().min(256))));
            for look_up in look_up::versions::<T>() {
                let mut out = Vec::from_iter(codes.iter().map(|code| T::of(*code as u64)));
                look_up(&mut out, entries);
                assert!(out.iter().eq(codes.iter().map(|code| &entries[*code])));
            }

            let share = [0.0, 0.1, 0.9, 1.0][random.random_range(0..4)];
            let rows = Vec::from_iter((0..count).filter(|_| random.random_bool(share)));
            let (mut mask, mut sparse) = (vec![0u64; count.div_ceil(64)], zeros(count));
            rows.iter().for_each(|&row| {
                (mask[row / 64], sparse[row]) = (mask[row / 64] | 1 << (row % 64), values[row])
            });
            let dense = Vec::from_iter(rows.iter().map(|row| values[*row]));
            for compress in compress::versions::<T>() {
                let mut out = zeros(rows.len());
                compress(&values, &mask, &mut out, Ahead::of(&bytes));
                assert_eq!(out, dense);
            }
            let (word, mut kept) = (random.random::<u64>(), BooleanBufferBuilder::new(0));
            compress_bits([word].into_iter(), &mask, &mut kept);
            for (at, row) in rows.iter().take_while(|row| **row < 64).enumerate() {
                let bits = [kept.get_bit(at).into(), portable::compress_word(word, mask[0]) >> at & 1];
                assert_eq!(bits, [word >> row & 1; 2]);
            }
            let words = Vec::from_iter(mask.iter().map(|_| random.random::<u64>()));
            kept.truncate(kept.len().min(usize::from(width)));
            let before = kept.len();
            compress_bits(words.iter().copied(), &mask, &mut kept);
            let bits = (before..kept.len()).map(|at| kept.get_bit(at));
            assert!(bits.eq(rows.iter().map(|row| words[row / 64] >> (row % 64) & 1 == 1)));
            for list in list::versions::<T>() {
                let mut out = zeros(rows.len());
                list(&mask, first, &mut out);
                assert!(
                    out.into_iter().eq(rows.iter().map(|row| T::of(first.wide().wrapping_add(*row as u64))))
                );
            }
            let bits = Vec::from_iter(
                (0..1 + (random.random_range(0..200) >> random.random_range(0..5)))
                    .map(|_| random.random::<u64>()),
            );
            let step = [0, random.random_range(-300..300), random.random()][random.random_range(0..3)];
            for keep_members in keep_members::versions::<T>() {
                let mut kept = mask.clone();
                keep_members(&values, step, &bits, &mut kept, Ahead::of(&bytes));
                for (row, value) in values.iter().enumerate() {
                    let place =
                        usize::try_from(i128::from(value.wide()) + i128::from(step)).unwrap_or(usize::MAX);
                    let is_member = bits.get(place / 64).is_some_and(|word| word >> (place % 64) & 1 == 1);
                    assert_eq!(kept[row / 64] >> (row % 64) & 1 == 1, is_member && rows.contains(&row));
                }
            }
            for spread in spread::versions::<T>() {
                let mut out = zeros(count);
                spread(&dense, &mask, &mut out);
                assert_eq!(out, sparse);
            }
        }
    }

    #[test]
    fn all_versions_of_each_loop_agree_with_its_definition() {
        let random = &mut SmallRng::seed_from_u64(1);
        [check::<u8>, check::<u16>, check::<u32>, check::<u64>].iter().for_each(|check| check(random));
    }
}
