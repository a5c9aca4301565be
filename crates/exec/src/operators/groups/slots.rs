//! Tables that a small integer indexes, so that its rows need no hash.

use std::sync::{Arc, Weak};

use arrow::array::{Array, UInt32Array};
use berth_columns::{Coded, Column, Offsets, Width, bits, each_width, simd};
use datafusion::error::Result;

const UNKNOWN: u32 = u32::MAX;
/// A larger table would miss the processor's cache as a hash table does.
pub(super) const SLOTS_MAX: usize = 1 << 19;
/// Fewer rows are as soon looked up by their values.
const CODED_ROWS_MIN: usize = 32;
/// Of several keys' codes. Of more, too few would come twice.
const COMBINATIONS_MAX: usize = 1 << 16;
const COMBINATIONS_FOR_EACH_ROW_MAX: usize = 2;

/// A number for each of some slots, which is found when a row first has the slot.
#[derive(Default)]
pub(super) struct Slots {
    numbers: Vec<u32>,
    unknown: usize,
}

/// A number for each combination of some keys' codes, for as long as their dictionaries stay the same.
#[derive(Default)]
pub(super) struct ByCode {
    /// Each key's entries, and the weight of its code in a slot.
    digits: Vec<(Weak<dyn Array>, usize)>,
    /// That came with those.
    rows_seen: usize,
    slots: Slots,
}

impl ByCode {
    /// As [`Slots::number`]. `None` unless all `keys` are coded, and that pays.
    pub fn number(
        &mut self,
        keys: &[&Column],
        mut number: impl FnMut(&UInt32Array) -> Result<Vec<u32>>,
    ) -> Option<Result<Vec<u32>>> {
        let (rows, mut count, mut digits) = (keys[0].rows(), 1usize, Vec::<(&Coded, usize)>::new());
        for key in keys {
            let Column::Coded(own) = key else { return None };
            // The columns of one dimension have the same codes. A digit's greatest value stands for NULL.
            let is_repeated =
                digits.first().is_some_and(|(first, _)| own.codes == first.codes && own.nulls == first.nulls);
            digits.push((own, if is_repeated { 0 } else { count }));
            count = count.checked_mul(if is_repeated { 1 } else { own.entries.len() + 1 })?;
        }
        let is_one_digit = digits[1..].iter().all(|(_, weight)| *weight == 0);
        (rows >= CODED_ROWS_MIN && count <= if is_one_digit { SLOTS_MAX + 1 } else { COMBINATIONS_MAX })
            .then_some(())?;
        let names = digits.iter().map(|(coded, weight)| (Arc::as_ptr(&coded.entries).addr(), *weight));
        if names.ne(self.digits.iter().map(|(entries, weight)| (entries.as_ptr().addr(), *weight))) {
            self.digits =
                digits.iter().map(|(coded, weight)| (Arc::downgrade(&coded.entries), *weight)).collect();
            self.slots.clear();
            self.rows_seen = 0;
        }
        self.rows_seen += rows;
        (is_one_digit || count <= COMBINATIONS_FOR_EACH_ROW_MAX * self.rows_seen).then_some(())?;
        if let (Coded { codes, nulls: None, .. }, true) = (digits[0].0, is_one_digit) {
            self.slots.grow(count - 1);
            return Some(each_width!(codes, codes => self.slots.number(codes, &mut number)));
        }
        self.slots.grow(count);
        let mut slots = vec![0u32; rows];
        for (Coded { codes, entries, nulls }, weight) in digits.into_iter().filter(|(_, weight)| *weight > 0)
        {
            let add =
                move |slot: u32, code: u64| slot.wrapping_add((code as u32).wrapping_mul(weight as u32));
            let Some(nulls) = nulls else {
                codes.update(&mut slots, add);
                continue;
            };
            let mut codes = codes.map(|code| code as u32);
            bits::fill_others(&mut codes, nulls.inner(), entries.len() as u32);
            Offsets::from(codes).update(&mut slots, add);
        }
        Some(self.slots.number(&slots, &mut number))
    }

    pub fn bytes(&self) -> usize {
        self.slots.bytes()
    }
}

impl Slots {
    fn clear(&mut self) {
        self.numbers.clear();
        self.unknown = 0;
    }

    pub fn grow(&mut self, count: usize) {
        let more = count.saturating_sub(self.numbers.len());
        self.numbers.reserve_exact(more);
        self.numbers.resize(self.numbers.len() + more, UNKNOWN);
        self.unknown += more;
    }

    pub fn bytes(&self) -> usize {
        self.numbers.capacity() * size_of::<u32>()
    }

    /// `number` is given the first row of each slot that is new, and says their numbers.
    pub fn number<W: Width>(
        &mut self,
        slots: &[W],
        number: &mut dyn FnMut(&UInt32Array) -> Result<Vec<u32>>,
    ) -> Result<Vec<u32>> {
        let firsts = if self.unknown == self.numbers.len() {
            self.firsts(slots.iter().copied().zip(0..slots.len() as u32))
        } else {
            let mut numbers = gather(&self.numbers, slots);
            if self.unknown == 0 || simd!(numbers.iter().fold(0, |most, it| most.max(*it))) != UNKNOWN {
                return Ok(numbers);
            }
            let missed = bits::positions(&bits::test(&numbers, |number| number == UNKNOWN));
            let firsts = self.firsts(missed.iter().map(|row| (slots[*row as usize], *row)));
            self.learn(slots, &firsts, number(&firsts)?);
            for row in missed.into_iter().map(|row| row as usize) {
                numbers[row] = self.numbers[slots[row].wide() as usize];
            }
            return Ok(numbers);
        };
        self.learn(slots, &firsts, number(&firsts)?);
        Ok(gather(&self.numbers, slots))
    }

    fn learn<W: Width>(&mut self, slots: &[W], rows: &UInt32Array, numbers: Vec<u32>) {
        for (row, number) in rows.values().iter().zip(numbers) {
            self.numbers[slots[*row as usize].wide() as usize] = number;
        }
    }

    /// Of `rows`, each of which comes after its slot.
    fn firsts<W: Width>(&mut self, rows: impl ExactSizeIterator<Item = (W, u32)>) -> UInt32Array {
        let (numbers, unknown) = (&mut self.numbers[..], self.unknown);
        let (mut firsts, mut count) = (vec![0; unknown.min(rows.len())], 0usize);
        let are_few = unknown < rows.len() / 8;
        for (slot, row) in rows {
            let Some(first) = firsts.get_mut(count) else { break };
            let number = &mut numbers[slot.wide() as usize];
            let is_new = *number == UNKNOWN;
            if are_few && !is_new {
                continue;
            }
            // Otherwise a branch would be mispredicted. So each row is written, and counted only if its slot is new.
            (*first, *number) = (row, number.wrapping_add(is_new.into()));
            count = count.wrapping_add(is_new.into());
        }
        self.unknown -= count;
        firsts.truncate(count);
        firsts.into()
    }
}

/// The items of `table` at some `places`. Their bounds are checked together, so that the loop is vectorised.
pub(super) fn gather<W: Width>(table: &[u32], places: &[W]) -> Vec<u32> {
    #[inline(always)]
    fn fill<W: Width>(table: &[u32], places: &[W], items: &mut [u32]) -> W {
        let (mut furthest, last) = (W::default(), table.len() - 1);
        for row in 0..places.len().min(items.len()) {
            (items[row], furthest) =
                (table[(places[row].wide() as usize).min(last)], furthest.max(places[row]));
        }
        furthest
    }
    let mut items = vec![0; places.len()];
    assert!(places.is_empty() || simd!(fill(table, places, &mut items)).wide() < table.len() as u64);
    items
}
