//! Tables that a small integer indexes, so that its rows need no hash.

use std::sync::{Arc, Weak};

use arrow::array::{Array, UInt32Array};
use berth_columns::{Coded, Column, Width, bits, each_width, simd};
use datafusion::error::Result;

const UNKNOWN: u32 = u32::MAX;
/// A larger table would miss the processor's cache as a hash table does.
pub(super) const SLOTS_MAX: usize = 1 << 19;
/// Fewer rows are as soon looked up by their values.
const CODED_ROWS_MIN: usize = 32;

/// A number for each of some slots, which is found when a row first has the slot.
#[derive(Default)]
pub(super) struct Slots {
    numbers: Vec<u32>,
    unknown: usize,
}

/// A number for each code, for as long as the dictionaries stay the same.
#[derive(Default)]
pub(super) struct ByCode {
    entries: Vec<Weak<dyn Array>>,
    slots: Slots,
}

impl ByCode {
    /// The keys, if they all have the same codes and NULLs, as the columns of one dimension do.
    pub fn shared_by<'a>(keys: &[&'a Column]) -> Option<Vec<&'a Coded>> {
        let Column::Coded(first) = keys[0] else { return None };
        (first.entries.len() <= SLOTS_MAX && first.codes.rows() >= CODED_ROWS_MIN).then_some(())?;
        let others = keys[1..].iter().map(|key| match key {
            Column::Coded(own) if own.codes == first.codes && own.nulls == first.nulls => Some(own),
            _ => None,
        });
        [Some(first)].into_iter().chain(others).collect()
    }

    /// As [`Slots::number`].
    pub fn number(
        &mut self,
        columns: &[&Coded],
        mut number: impl FnMut(&UInt32Array) -> Result<Vec<u32>>,
    ) -> Result<Vec<u32>> {
        let addresses = columns.iter().map(|coded| Arc::as_ptr(&coded.entries).addr());
        if addresses.ne(self.entries.iter().map(|last| last.as_ptr().addr())) {
            self.entries = columns.iter().map(|coded| Arc::downgrade(&coded.entries)).collect();
            self.slots.clear();
        }
        let Coded { codes, entries, nulls } = columns[0];
        self.slots.grow(entries.len() + usize::from(nulls.is_some()));
        let Some(nulls) = nulls else {
            return each_width!(codes, codes => self.slots.number(codes, &mut number));
        };
        let mut codes = codes.map(|code| code as u32);
        bits::fill_others(&mut codes, nulls.inner(), entries.len() as u32);
        self.slots.number(&codes, &mut number)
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
            let mut numbers = self.look_up(slots);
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
        Ok(self.look_up(slots))
    }

    fn learn<W: Width>(&mut self, slots: &[W], rows: &UInt32Array, numbers: Vec<u32>) {
        for (row, number) in rows.values().iter().zip(numbers) {
            self.numbers[slots[*row as usize].wide() as usize] = number;
        }
    }

    fn look_up<W: Width>(&self, slots: &[W]) -> Vec<u32> {
        let numbers = &self.numbers[..];
        slots.iter().map(move |slot| numbers[slot.wide() as usize]).collect()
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
