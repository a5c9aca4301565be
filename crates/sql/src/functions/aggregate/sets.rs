//! A set of integers for each of many groups (journal/distinct-sets.md).
//!
//! Values are only appended as they come. Now and then they are sorted by group, and each group's repeats are dropped
//! with a table of its own. That misses the processor's cache far less than one table of all groups would.

use berth_columns::{prefetch, simd};
use berth_types::{Code, hash};
use datafusion::error::Result;

use crate::bounds::meter;
use crate::error::wrap;

const UNSETTLED_MIN: usize = 8192;
/// Beyond as many as are settled, so many more may wait if they have seldom repeated.
const UNSETTLED_EXTRA_MAX: usize = 256 << 10;
/// So few are compared with each other.
const COMPARED_MAX: usize = 8;
/// Values are marked in a bitmap of their range, if that has at most so many bits for each.
const BITS_FOR_EACH_VALUE: u128 = 128;
/// The slots of so many are fetched together, so that their cache misses overlap.
const VALUES_TOGETHER: usize = 64;

pub trait Member: Copy + Ord + Default + Into<i128> {}
impl Member for i64 {}
impl Member for i128 {}

#[derive(Debug, Clone, Default)]
pub struct Sets<T> {
    /// Without repeats, group after group.
    settled: Vec<T>,
    /// How many of those each group has.
    sizes: Vec<u32>,
    unsettled: Vec<T>,
    /// Of each of those.
    groups: Vec<u32>,
    seldom_repeats: bool,
}

impl<T: Member> Sets<T> {
    /// `groups` has one for each of `values`, of `count` so far.
    pub fn add(
        &mut self,
        values: impl Iterator<Item = T>,
        groups: impl Iterator<Item = u32>,
        count: usize,
    ) -> Result<()> {
        self.sizes.resize(count, 0);
        self.unsettled.extend(values);
        self.groups.extend(groups);
        assert_eq!(self.unsettled.len(), self.groups.len());
        let extra = if self.seldom_repeats { (14 * self.settled.len()).min(UNSETTLED_EXTRA_MAX) } else { 0 };
        if self.unsettled.len() >= UNSETTLED_MIN.max(self.settled.len() + count + extra) {
            self.settle()?;
        }
        Ok(())
    }

    /// With the room that settling them takes.
    pub fn bytes(&self) -> usize {
        (self.settled.capacity() + self.unsettled.capacity() + self.unsettled.len()) * size_of::<T>()
            + (self.sizes.capacity() + self.groups.capacity()) * size_of::<u32>()
            + (self.settled.len() + self.unsettled.len()) * size_of::<u64>()
    }

    /// The values, group after group, and how many each of `count` groups has. It is then empty.
    pub fn take(&mut self, count: usize) -> Result<(Vec<T>, Vec<u32>)> {
        self.sizes.resize(count, 0);
        self.settle()?;
        let Sets { settled, sizes, .. } = std::mem::take(self);
        Ok((settled, sizes))
    }

    /// The same for a state. If they have seldom repeated, that is left to whoever merges it.
    pub fn take_for_merge(&mut self, count: usize) -> Result<(Vec<T>, Vec<u32>)> {
        if !self.seldom_repeats || self.unsettled.is_empty() {
            return self.take(count);
        }
        self.sizes.resize(count, 0);
        let (all, ends) = std::mem::take(self).by_group()?;
        Ok((all, ends.into_iter().scan(0, |start, end| Some(end - std::mem::replace(start, end))).collect()))
    }

    fn settle(&mut self) -> Result<()> {
        let (before, added) = (self.settled.len(), self.unsettled.len());
        if added == 0 {
            return Ok(());
        }
        let (mut all, ends) = self.by_group()?;
        let (mut start, mut kept, mut table) = (0, 0, Vec::new());
        for (size, end) in self.sizes.iter_mut().zip(ends.into_iter().map(|end| end as usize)) {
            if end - start > *size as usize {
                *size = drop_repeats(&mut all[start..end], &mut table)? as u32;
            }
            if kept < start {
                all.copy_within(start..start + *size as usize, kept);
            }
            (start, kept) = (end, kept + *size as usize);
        }
        all.truncate(kept);
        (self.settled, self.seldom_repeats) = (all, 8 * (kept - before) > 7 * added);
        Ok(())
    }

    /// Takes all values out, with where each group's end.
    fn by_group(&mut self) -> Result<(Vec<T>, Vec<u32>)> {
        // Arrow's offsets have 32 bits.
        if self.settled.len() + self.unsettled.len() > i32::MAX as usize {
            return Err(wrap(
                Code::OutOfMemory.error("these distinct values are too many to hold in memory"),
            ));
        }
        let mut all = vec![T::default(); self.settled.len() + self.unsettled.len()];
        let mut next = vec![0u32; self.sizes.len()];
        let changes = simd!(self.groups.iter().zip(&self.groups[1..]).filter(|(a, b)| a != b).count());
        let runs = (16 * changes < self.groups.len()).then(|| Vec::from_iter(self.groups.chunk_by(u32::eq)));
        match &runs {
            Some(runs) => runs.iter().for_each(|run| next[run[0] as usize] += run.len() as u32),
            None => self.groups.iter().for_each(|group| next[*group as usize] += 1),
        }
        let (mut settled, mut start) = (&self.settled[..], 0);
        for (next, size) in next.iter_mut().zip(&self.sizes) {
            if *size > 0 {
                let own = settled.split_off(..*size as usize).expect("each group has its values");
                all[start as usize..][..own.len()].copy_from_slice(own);
            }
            (*next, start) = (start + size, start + size + *next);
        }
        let mut values = &self.unsettled[..];
        for run in runs.iter().flatten() {
            let (next, own) =
                (&mut next[run[0] as usize], values.split_off(..run.len()).expect("they pair up"));
            all[*next as usize..][..own.len()].copy_from_slice(own);
            *next += own.len() as u32;
        }
        for (value, group) in values.iter().zip(&self.groups) {
            let next = &mut next[*group as usize];
            (all[*next as usize], *next) = (*value, next.wrapping_add(1));
        }
        self.unsettled.clear();
        self.groups.clear();
        Ok((all, next))
    }
}

/// Moves the first of each value to the front, and says how many those are. `table` is scratch.
#[inline]
fn drop_repeats<T: Member>(values: &mut [T], table: &mut Vec<u32>) -> Result<usize> {
    if values.len() <= COMPARED_MAX {
        return Ok(keep(values, |value, kept| !kept.contains(&value)));
    }
    let (least, greatest) =
        simd!(values.iter().fold((values[0], values[0]), |(low, high), it| (low.min(*it), high.max(*it))));
    let (least, span) = (least.into(), greatest.into().abs_diff(least.into()));
    table.clear();
    if span >= BITS_FOR_EACH_VALUE * values.len() as u128 {
        return drop_by_hash(values, table);
    }
    table.resize(span as usize / 32 + 1, 0);
    let table = &mut table[..];
    Ok(keep(values, |value, _| {
        let place = value.into().wrapping_sub(least) as usize;
        let (word, bit) = (&mut table[place / 32], 1 << (place % 32));
        std::mem::replace(word, *word | bit) & bit == 0
    }))
}

/// `is_new` is also given those that were kept before.
#[inline(always)]
fn keep<T: Copy>(values: &mut [T], mut is_new: impl FnMut(T, &[T]) -> bool) -> usize {
    let mut kept = 0usize;
    for at in 0..values.len() {
        let value = values[at];
        values[kept] = value;
        kept = kept.wrapping_add(is_new(value, &values[..kept]).into());
    }
    kept
}

/// A slot has a kept value's position plus one, and above that some bits of its hash.
fn drop_by_hash<T: Member>(values: &mut [T], table: &mut Vec<u32>) -> Result<usize> {
    let room = if values.len() <= 1 << 15 { 8 } else { 2 };
    table.resize((room * values.len()).next_power_of_two(), 0);
    let (mask, seed, table, mut kept) = ((table.len() - 1) as u32, hash::seed(), &mut table[..], 0u32);
    let fold = |word: u64| {
        let product = u128::from(word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        product as u64 ^ (product >> 64) as u64
    };
    for start in (0..values.len()).step_by(VALUES_TOGETHER) {
        if start % (1 << 16) == VALUES_TOGETHER {
            meter::check()?;
        }
        let mut hashes = [0; VALUES_TOGETHER];
        for (hash, value) in hashes.iter_mut().zip(values[start..].iter().map(|value| (*value).into())) {
            *hash = fold(fold(value as u64 ^ seed) ^ (value >> 64) as u64) as u32;
            prefetch(table.as_ptr().wrapping_add((*hash & mask) as usize));
        }
        for (at, hash) in (start..values.len()).zip(hashes) {
            let (value, tag, mut slot) = (values[at], hash & !mask, hash & mask);
            let is_other = |tagged: u32| tagged ^ tag > mask || values[(tagged ^ tag) as usize - 1] != value;
            while table[slot as usize] != 0 && is_other(table[slot as usize]) {
                slot = slot.wrapping_add(1) & mask;
            }
            if table[slot as usize] == 0 {
                (values[kept as usize], kept) = (value, kept.wrapping_add(1));
                table[slot as usize] = tag | kept;
            }
        }
    }
    Ok(kept as usize)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn each_group_has_each_of_its_values_once() {
        let mut random = StdRng::seed_from_u64(1);
        for case in 0..96 {
            let (count, domain) = ([1, 7, 5000][case % 3], [3, 900, 40_000, 1i64 << 40][case / 3 % 4]);
            let (stride, run) = ([1, 1000, 1 << 64, i128::MAX / 3][case / 12 % 4], [1, 100][case / 48]);
            let (mut sets, mut expected) = (Sets::<i128>::default(), vec![BTreeSet::new(); count + 1]);
            for _ in 0..random.random_range(1..30_000 / run) {
                let group = random.random_range(0..count);
                let values = Vec::from_iter(
                    (0..run).map(|_| random.random_range(-1..domain as i128).wrapping_mul(stride)),
                );
                expected[group].extend(values.iter().copied());
                sets.add(values.into_iter(), std::iter::repeat_n(group as u32, run), count).unwrap();
            }
            let (mut values, sizes) = sets.take(count + 1).unwrap();
            let mut rest = &mut values[..];
            for (size, expected) in sizes.into_iter().zip(expected) {
                let own = rest.split_off_mut(..size as usize).unwrap();
                own.sort_unstable();
                assert!(own.iter().eq(&expected), "case {case}");
            }
            assert!(rest.is_empty());
        }
    }
}
