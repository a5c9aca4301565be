//! Two tables, indexed by [ids](super::ids), that spare most rows a hash table. Each stands before one and only remembers
//! what that has said. So either may be emptied or given up at any time, which it is when memory is short.

use arrow::array::UInt32Array;
use arrow::buffer::BooleanBuffer;
use berth_columns::{Column, bits, simd};
use datafusion::error::Result;

use super::grouping::Grouping;
use super::ids::{ByCode, Ids, Numbered, Slots};
use crate::operators::groups::Groups;

/// Larger ones would miss the processor's cache as a hash table does.
const SLOTS_MAX: usize = 1 << 19;
const BITS_MAX: usize = 1 << 25;
/// Each row earns the clearing of so many bytes, so that a few rows never pay for a large table.
const BYTES_FOR_EACH_ROW: usize = 32;
/// After failures in a row, it lets as many chunks pass before it tries again, up to this.
const PAUSE_MAX: usize = 32;

/// The group of each combination of the keys' ids.
#[derive(Default)]
pub(super) struct KnownGroups {
    keys: Vec<Ids>,
    /// The sum of the keys' epochs, for which the slots hold.
    epochs: Option<usize>,
    slots: Slots,
    /// If the keys have the same codes, as columns of one dimension do, those lead straight to groups.
    by_code: ByCode,
    earned_bytes: usize,
    failures: usize,
    pause: usize,
}

/// Which values each group has had, for a call to which a repeated value makes no difference.
#[derive(Default)]
pub(super) struct SeenValues {
    ids: Ids,
    epoch: usize,
    /// For each group, one for each id.
    bits: Vec<u64>,
    earned_bytes: usize,
}

impl KnownGroups {
    /// `None` if the rows must be hashed.
    pub fn number(&mut self, keys: &[&Column], groups: &mut Groups) -> Result<Option<Numbered>> {
        let coded = keys.iter().map(|key| if let Column::Coded(coded) = key { Some(coded) } else { None });
        if let Some(all) = coded.collect::<Option<Vec<_>>>()
            && all[0].entries.len() <= SLOTS_MAX
            && all[1..].iter().all(|other| other.codes == all[0].codes && other.nulls == all[0].nulls)
        {
            return self
                .by_code
                .number(&all, |rows, numbers| groups.number_rows(keys, rows, numbers))
                .map(Some);
        }
        self.earned_bytes += keys[0].rows() * BYTES_FOR_EACH_ROW;
        if self.pause > 0 {
            self.pause -= 1;
            return Ok(None);
        }
        let Some((slots, count)) = self.slots_of(keys)? else {
            (self.pause, self.failures) = (self.failures.min(PAUSE_MAX), self.failures + 1);
            return Ok(None);
        };
        self.failures = 0;
        let epochs = Some(self.keys.iter().map(|key| key.epoch).sum());
        if epochs != self.epochs {
            let Some(left) = self.earned_bytes.checked_sub(count * size_of::<u32>()) else { return Ok(None) };
            (self.earned_bytes, self.epochs) = (left, epochs);
            self.slots.clear();
            self.slots.grow(count);
        }
        self.slots.number(slots, |rows, numbers| groups.number_rows(keys, rows, numbers)).map(Some)
    }

    pub fn bytes(&self) -> usize {
        self.slots.bytes() + self.by_code.bytes() + self.keys.iter().map(Ids::bytes).sum::<usize>()
    }

    /// Each row's slot, and how many slots there are.
    fn slots_of(&mut self, keys: &[&Column]) -> Result<Option<(Numbered, usize)>> {
        self.keys.resize_with(keys.len(), Ids::default);
        let (mut slots, mut count) = (Numbered::Same(0), 1);
        for (ids, key) in self.keys.iter_mut().zip(keys) {
            let Some(own) = ids.of(key, SLOTS_MAX / count)? else { return Ok(None) };
            slots = combined(slots, own, count as u32);
            count *= ids.count;
            if count > SLOTS_MAX {
                return Ok(None);
            }
        }
        Ok(Some((slots, count)))
    }
}

fn combined(slots: Numbered, ids: Numbered, stride: u32) -> Numbered {
    let slot = move |slot: u32, id: u32| slot.wrapping_add(id.wrapping_mul(stride));
    simd!(match (slots, ids) {
        (Numbered::Same(same), Numbered::Same(id)) => Numbered::Same(slot(same, id)),
        (Numbered::Same(same), Numbered::Each(mut ids)) => {
            for id in &mut ids {
                *id = slot(same, *id);
            }
            Numbered::Each(ids)
        }
        (Numbered::Each(mut slots), Numbered::Same(id)) => {
            for each in &mut slots {
                *each = slot(*each, id);
            }
            Numbered::Each(slots)
        }
        (Numbered::Each(mut slots), Numbered::Each(ids)) => {
            for (each, id) in slots.iter_mut().zip(&ids) {
                *each = slot(*each, *id);
            }
            Numbered::Each(slots)
        }
    })
}

impl SeenValues {
    /// Those of the `wanted` rows whose value may be new to their group. `None` if it cannot tell.
    pub fn new_rows(
        &mut self,
        values: &Column,
        wanted: Option<&BooleanBuffer>,
        grouping: &Grouping,
    ) -> Result<Option<UInt32Array>> {
        self.earned_bytes += grouping.rows * BYTES_FOR_EACH_ROW;
        let ids = match self.ids.of(values, BITS_MAX / grouping.count)? {
            Some(Numbered::Each(ids)) => ids,
            Some(Numbered::Same(id)) => vec![id; grouping.rows],
            None => return Ok(None),
        };
        if std::mem::replace(&mut self.epoch, self.ids.epoch) != self.ids.epoch {
            self.bits.clear();
        }
        let (width, words) = (self.ids.count, (self.ids.count * grouping.count).div_ceil(64));
        let left = self.earned_bytes.checked_sub((words - self.bits.len()) * size_of::<u64>());
        let Some(left) = left.filter(|_| words <= BITS_MAX / 64) else { return Ok(None) };
        self.earned_bytes = left;
        self.bits.resize(words, 0);
        let (seen, groups, mut new) = (&mut self.bits[..], grouping.narrow(), Vec::new());
        let mut places = ids;
        simd!({
            let width = width as u32;
            for (place, group) in places.iter_mut().zip(groups) {
                *place = place.wrapping_add(group.wrapping_mul(width));
            }
        });
        let bit = |place: u32| (place as usize / 64, 1u64 << (place % 64));
        // First with no write and no branch, since most have been seen.
        let unseen = {
            let seen = &*seen;
            bits::test(&places, move |place| seen[bit(place).0] & bit(place).1 == 0)
        };
        for row in crate::operators::narrow::within(unseen, wanted).set_indices() {
            let (word, bit) = bit(places[row]);
            new.extend((seen[word] & bit == 0).then_some(row as u32));
            seen[word] |= bit;
        }
        Ok(Some(new.into()))
    }

    pub fn bytes(&self) -> usize {
        self.bits.capacity() * size_of::<u64>() + self.ids.bytes()
    }
}
