//! Gives a column's values small numbers that hold from one chunk to the next, without hashing its rows.
//!
//! A number's *id* is its place in the range that the column has had so far. A dictionary's entries are hashed, each
//! when a row first has it. NULL has the id 0.
//!
//! Invariant: until [`Ids::epoch`] changes, rows with one id have equal values.

use std::sync::{Arc, Weak};

use arrow::array::{Array, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use berth_columns::{Coded, Column, Numbers, bits, simd};
use datafusion::error::Result;

use crate::encoding::column_of_type;
use crate::operators::groups::Groups;
use crate::operators::narrow::numbers_of;

const UNKNOWN: u32 = u32::MAX;
/// With more, hashing each chunk's dictionary saves little.
const INTERNED_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Ids {
    /// Every id is less. It is a little more than is needed, so that it seldom changes.
    pub count: usize,
    pub epoch: usize,
    /// The number whose id is 1.
    least: i64,
    interned: Option<Box<(Groups, ByCode)>>,
}

/// A number for each row.
pub(super) enum Numbered {
    Same(u32),
    Each(Vec<u32>),
}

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

impl Ids {
    /// `None` if the column has no such form, or would need over `count_max`.
    pub fn of(&mut self, column: &Column, count_max: usize) -> Result<Option<Numbered>> {
        match column {
            Column::Coded(Coded { nulls: Some(nulls), .. })
            | Column::Numbers(Numbers { nulls: Some(nulls), .. })
                if nulls.null_count() == nulls.len() =>
            {
                self.count = self.count.max(1);
                Ok(Some(Numbered::Same(0)))
            }
            Column::Coded(coded) => self.of_codes(column, coded, count_max.min(INTERNED_MAX)),
            _ if self.interned.is_some() => Ok(None),
            _ => Ok(numbers_of(column.clone()).and_then(|numbers| self.of_numbers(&numbers, count_max))),
        }
    }

    pub fn bytes(&self) -> usize {
        self.interned.as_deref().map_or(0, |(values, by_code)| values.bytes() + by_code.bytes())
    }

    fn of_numbers(&mut self, numbers: &Numbers, count_max: usize) -> Option<Numbered> {
        let (mut least, mut greatest) = (i128::from(numbers.least), i128::from(numbers.greatest));
        let (own_least, own_greatest) =
            (i128::from(self.least), i128::from(self.least) + self.count as i128 - 2);
        if least < own_least || greatest > own_greatest {
            if self.count > 1 {
                let spare = self.count as i128 / 4;
                least = if least < own_least { least - spare } else { own_least };
                greatest = if greatest > own_greatest { greatest + spare } else { own_greatest };
            }
            let count = usize::try_from(greatest - least + 2).ok().filter(|count| *count <= count_max)?;
            (self.least, self.count, self.epoch) = (least.try_into().ok()?, count, self.epoch + 1);
        }
        let before_least = self.least.wrapping_sub(1);
        let id = move |value: i64| value.wrapping_sub(before_least) as u32;
        (self.count <= count_max).then(|| match (numbers.only_value(), &numbers.nulls) {
            (Some(value), None) => Numbered::Same(id(value)),
            (_, nulls) => Numbered::Each(with_nulls_as(0, numbers.map(id), nulls)),
        })
    }

    fn of_codes(&mut self, column: &Column, coded: &Coded, count_max: usize) -> Result<Option<Numbered>> {
        // Floats are left out, since 0 and -0 would have one id.
        let kind = coded.entries.data_type();
        if !(Numbers::holds(kind)
            || kind.is_integer()
            || matches!(kind, DataType::Utf8View | DataType::BinaryView))
        {
            return Ok(None);
        }
        if self.interned.is_none() {
            self.interned = Some((Groups::new(&[column_of_type(kind.clone())])?, ByCode::default()).into());
            (self.count, self.epoch) = (0, self.epoch + 1);
        }
        let Some((values, by_code)) = self.interned.as_deref_mut().filter(|_| self.count <= count_max) else {
            return Ok(None);
        };
        let ids = by_code.number(&[coded], |rows, ids| {
            values.number_rows(&[column], rows, ids)?;
            ids.iter_mut().for_each(|id| *id += 1);
            Ok(())
        })?;
        if values.count() >= self.count {
            (self.count, self.epoch) = (values.count() * 3 / 2 + 1, self.epoch + 1);
        }
        Ok((self.count <= count_max).then_some(ids))
    }
}

impl ByCode {
    /// As [`Slots::number`]. All `columns` have the same codes and NULLs.
    pub fn number(
        &mut self,
        columns: &[&Coded],
        number: impl FnOnce(&UInt32Array, &mut Vec<usize>) -> Result<()>,
    ) -> Result<Numbered> {
        let addresses = columns.iter().map(|coded| Arc::as_ptr(&coded.entries).addr());
        if addresses.ne(self.entries.iter().map(|last| last.as_ptr().addr())) {
            self.entries = columns.iter().map(|coded| Arc::downgrade(&coded.entries)).collect();
            self.slots.clear();
        }
        let Coded { codes, entries, nulls } = columns[0];
        self.slots.grow(entries.len() + usize::from(nulls.is_some()));
        let slots = match (entries.len(), nulls) {
            (1, None) => Numbered::Same(0),
            (count, _) => Numbered::Each(with_nulls_as(count as u32, codes.map(|code| code as u32), nulls)),
        };
        self.slots.number(slots, number)
    }

    pub fn bytes(&self) -> usize {
        self.slots.bytes()
    }
}

impl Slots {
    pub fn clear(&mut self) {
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
    pub fn number(
        &mut self,
        slots: Numbered,
        number: impl FnOnce(&UInt32Array, &mut Vec<usize>) -> Result<()>,
    ) -> Result<Numbered> {
        let each = match &slots {
            Numbered::Same(slot) => std::slice::from_ref(slot),
            Numbered::Each(each) => each,
        };
        let mut numbers = vec![0; each.len()];
        if self.unknown == self.numbers.len() || !look_up(&self.numbers, each, &mut numbers) {
            let (firsts, mut found) = (UInt32Array::from(self.firsts(each)), Vec::new());
            number(&firsts, &mut found)?;
            for (row, number) in firsts.values().iter().zip(found) {
                self.numbers[each[*row as usize] as usize] = number as u32;
            }
            look_up(&self.numbers, each, &mut numbers);
        }
        Ok(if let Numbered::Same(_) = slots { Numbered::Same(numbers[0]) } else { Numbered::Each(numbers) })
    }

    fn firsts(&mut self, slots: &[u32]) -> Vec<u32> {
        let (numbers, unknown) = (&mut self.numbers[..], self.unknown);
        let (mut firsts, mut count) = (vec![0; unknown.min(slots.len())], 0usize);
        let are_few = unknown < slots.len() / 8;
        for (row, slot) in slots.iter().enumerate() {
            let Some(first) = firsts.get_mut(count) else { break };
            let number = &mut numbers[*slot as usize];
            let is_new = *number == UNKNOWN;
            if are_few && !is_new {
                continue;
            }
            // Otherwise a branch would be mispredicted. So each row is written, and counted only if its slot is new.
            (*first, *number) = (row as u32, number.wrapping_add(is_new.into()));
            count = count.wrapping_add(is_new.into());
        }
        self.unknown -= count;
        firsts.truncate(count);
        firsts
    }
}

/// Whether all were known.
fn look_up(table: &[u32], slots: &[u32], numbers: &mut [u32]) -> bool {
    simd!({
        let (table, mut greatest, mut last_slot) = (table, 0, 0);
        let last = table.len().checked_sub(1).expect("a row has a slot");
        // The bounds are checked once, afterwards, so that the loop has no branch.
        for (number, slot) in numbers.iter_mut().zip(slots) {
            *number = table[(*slot as usize).min(last)];
            (greatest, last_slot) = (greatest.max(*number), last_slot.max(*slot));
        }
        assert!(last_slot as usize <= last, "a value lies outside its column's range");
        greatest != UNKNOWN
    })
}

fn with_nulls_as(null: u32, mut numbers: Vec<u32>, nulls: &Option<NullBuffer>) -> Vec<u32> {
    if let Some(nulls) = nulls {
        let valid = bits::bytes(nulls.inner());
        simd!({
            let of_null = null;
            for (number, is_valid) in numbers.iter_mut().zip(&valid) {
                *number = std::hint::select_unpredictable(*is_valid != 0, *number, of_null);
            }
        });
    }
    numbers
}
