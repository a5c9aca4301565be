//! Which values each group has had, for a call to which a repeated value makes no difference.
//!
//! It stands before the call's own state, and spares that most rows. So it may be emptied or given up at any time, which it
//! is when memory is short.

use arrow::array::UInt32Array;
use arrow::buffer::BooleanBuffer;
use berth_columns::{Column, Numbers, bits, simd};
use datafusion::error::Result;

use super::grouping::Grouping;
use crate::encoding::column_of_type;
use crate::operators::groups::Groups;

/// A larger bitmap would miss the processor's cache as a hash table does.
const BITS_MAX: usize = 1 << 24;
/// Each row earns the clearing of so many bytes, so that a few rows never pay for a large bitmap.
const BYTES_FOR_EACH_ROW: usize = 32;
/// With more, hashing each chunk's dictionary saves little.
const INTERNED_MAX: usize = 1 << 16;

/// A number's *id* is its place in the range that there has been so far, and NULL's is 0.
#[derive(Default)]
pub(super) struct SeenValues {
    /// Numbers the entries of dictionaries that are not numbers already.
    interned: Option<Groups>,
    /// The number whose id is 1.
    least: i64,
    /// Every id is less. It is a little more than is needed, so that it seldom changes.
    ids: usize,
    /// For each group, one for each id.
    bits: Vec<u64>,
    earned_bytes: usize,
}

impl SeenValues {
    /// Those of the `wanted` rows whose value may be new to their group. `None` if it cannot tell.
    pub fn new_rows(
        &mut self,
        values: &Column,
        wanted: Option<&BooleanBuffer>,
        grouping: &Grouping,
    ) -> Result<Option<UInt32Array>> {
        let numbers = match values {
            Column::Coded(coded) if !Numbers::holds(coded.entries.data_type()) => {
                let kind = coded.entries.data_type();
                let interned = match &mut self.interned {
                    // 0 and -0 would have one id.
                    _ if kind.is_floating() => return Ok(None),
                    Some(interned) if interned.count() > INTERNED_MAX.min(BITS_MAX / grouping.count) => {
                        return Ok(None);
                    }
                    Some(interned) => interned,
                    none => none.insert(Groups::new(&[column_of_type(kind.clone())])?),
                };
                Some(interned.intern(values)?)
            }
            _ => values.to_numbers(),
        };
        Ok(numbers.and_then(|numbers| self.new_numbers(&numbers, wanted, grouping)))
    }

    /// The same, of numbers.
    pub fn new_numbers(
        &mut self,
        numbers: &Numbers,
        wanted: Option<&BooleanBuffer>,
        grouping: &Grouping,
    ) -> Option<UInt32Array> {
        self.earned_bytes += grouping.rows * BYTES_FOR_EACH_ROW;
        self.make_room(numbers, BITS_MAX / grouping.count)?;
        let (width, words) = (self.ids, (self.ids * grouping.count).div_ceil(64));
        let left = self.earned_bytes.checked_sub((words - self.bits.len()) * size_of::<u64>());
        self.earned_bytes = left.filter(|_| words <= BITS_MAX / 64)?;
        self.bits.resize(words, 0);
        let (seen, groups, before_least) =
            (&mut self.bits[..], grouping.narrow(), self.least.wrapping_sub(1));
        let mut places = numbers.map(move |value| value.wrapping_sub(before_least) as u32);
        if let Some(nulls) = &numbers.nulls {
            bits::fill_others(&mut places, nulls.inner(), 0);
        }
        simd!({
            let width = width as u32;
            for (place, group) in places.iter_mut().zip(groups) {
                *place = place.wrapping_add(group.wrapping_mul(width));
            }
        });
        let bit = |place: u32| (place as usize / 64, 1u64 << (place % 64));
        // First with no write and no branch, since most have been seen.
        let unseen = {
            let (seen, last) = (&*seen, seen.len().checked_sub(1)?);
            bits::test(&places, move |place| seen[bit(place).0.min(last)] & bit(place).1 == 0)
        };
        let (mut new, mut count) =
            (bits::positions(&crate::operators::narrow::within(unseen, wanted)), 0usize);
        for at in 0..new.len() {
            let (word, bit) = bit(places[new[at] as usize]);
            new[count] = new[at];
            count = count.wrapping_add(usize::from(seen[word] & bit == 0));
            seen[word] |= bit;
        }
        new.truncate(count);
        Some(new.into())
    }

    pub fn bytes(&self) -> usize {
        self.bits.capacity() * size_of::<u64>() + self.interned.as_ref().map_or(0, Groups::bytes)
    }

    /// It forgets all if the ids have to change.
    fn make_room(&mut self, numbers: &Numbers, ids_max: usize) -> Option<()> {
        let (mut least, mut greatest) = (i128::from(numbers.least), i128::from(numbers.greatest));
        let (own_least, own_greatest) =
            (i128::from(self.least), i128::from(self.least) + self.ids as i128 - 2);
        if least < own_least || greatest > own_greatest {
            if self.ids > 1 {
                let spare = self.ids as i128 / 2;
                least = if least < own_least { least - spare / 2 } else { own_least };
                greatest = if greatest > own_greatest { greatest + spare } else { own_greatest };
            }
            let ids = usize::try_from(greatest - least + 2).ok().filter(|ids| *ids <= ids_max)?;
            (self.least, self.ids) = (least.try_into().ok()?, ids);
            self.bits.clear();
        }
        Some(())
    }
}
