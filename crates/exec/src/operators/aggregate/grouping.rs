//! The groups of one chunk's rows, in whichever form each call wants them.

use std::cell::OnceCell;
use std::ops::Range;

use arrow::array::UInt32Array;
use arrow::buffer::BooleanBuffer;
use berth_columns::{Coded, Column, Width, bits, each_width, simd};
use datafusion::error::Result;

/// Shorter runs are not worth a loop each.
const RUN_ROWS_MIN: usize = 32;
/// With fewer for each slot, a chunk's own slots save nothing.
const SLOT_ROWS_MIN: usize = 8;
/// The rows of so few slots are counted in a pass for each, with vectors.
const COUNTED_SLOTS_MAX: usize = 24;
const FEW_SLOTS: usize = 256;
/// The slot of rows that a call passes over.
const LEFT_OUT: usize = FEW_SLOTS - 1;

type Runs = Vec<(usize, Range<usize>)>;

#[derive(Default)]
pub(super) struct Grouping {
    pub rows: usize,
    /// Of the groups so far.
    pub count: usize,
    /// Those from this number on each have a row here.
    pub known: usize,
    /// If groups come in long runs of rows, as periods of the sort column do.
    pub runs: Option<Runs>,
    few: OnceCell<Few>,
    narrow: OnceCell<Vec<u32>>,
    wide: OnceCell<Vec<usize>>,
}

/// A byte for each row, its *slot*, which decides its group. A table of all slots needs no check of its bounds.
#[derive(Clone)]
pub(super) struct Few {
    pub slots: Vec<u8>,
    /// Each slot that has rows, with its group and how many they are.
    pub used: Vec<(usize, usize, i64)>,
}

impl Grouping {
    pub fn new(groups: Vec<u32>, count: usize) -> Grouping {
        Grouping {
            rows: groups.len(),
            count,
            known: count,
            runs: runs_of(&groups),
            narrow: groups.into(),
            ..Grouping::default()
        }
    }

    /// All are of the only group.
    pub fn single(rows: usize) -> Grouping {
        Grouping { rows, count: 1, known: 1, runs: Some(vec![(0, 0..rows)]), ..Grouping::default() }
    }

    /// If the codes and ranges of `keys` have few combinations. `number` is given the first row of each that occurs, and says
    /// their groups, and how many groups there then are.
    pub fn of_few(
        keys: &[&Column],
        number: impl FnOnce(&UInt32Array) -> Result<(Vec<u32>, usize)>,
    ) -> Result<Option<Grouping>> {
        if let [Column::Coded(Coded { codes, nulls: None, .. })] = keys
            && let Some(runs) = each_width!(codes, codes => runs_of(codes))
        {
            return Grouping::of_runs(runs, number).map(Some);
        }
        let Some((slots, count)) = slots_of(keys) else { return Ok(None) };
        let grouping = Grouping { rows: slots.len(), ..Grouping::default() };
        if let Some(runs) = runs_of(&slots) {
            return Grouping::of_runs(runs, number).map(Some);
        }
        let Few { slots, used } = Few::new(slots, count);
        let first = |slot: usize| memchr::memchr(slot as u8, &slots).expect("it has rows") as u32;
        let mut firsts = Vec::from_iter(used.into_iter().map(|(slot, _, rows)| (first(slot), slot, rows)));
        firsts.sort_unstable();
        let (groups, count) = number(&UInt32Array::from_iter_values(firsts.iter().map(|(row, ..)| *row)))?;
        let used =
            firsts.into_iter().zip(groups).map(|((_, slot, rows), group)| (slot, group as usize, rows));
        Ok(Some(Grouping {
            count,
            known: count,
            few: Few { slots, used: used.collect() }.into(),
            ..grouping
        }))
    }

    /// Neighbouring runs may be of one group, as the days of a week are.
    fn of_runs(
        runs: Runs,
        number: impl FnOnce(&UInt32Array) -> Result<(Vec<u32>, usize)>,
    ) -> Result<Grouping> {
        let (groups, count) =
            number(&UInt32Array::from_iter_values(runs.iter().map(|run| run.1.start as u32)))?;
        let mut runs =
            Vec::from_iter(groups.into_iter().zip(runs).map(|(group, (_, rows))| (group as usize, rows)));
        runs.dedup_by(|later, earlier| (later.0 == earlier.0).then(|| earlier.1.end = later.1.end).is_some());
        Ok(Grouping {
            rows: runs.last().map_or(0, |run| run.1.end),
            count,
            known: count,
            runs: Some(runs),
            ..Grouping::default()
        })
    }

    /// Of only these rows.
    pub fn take(&self, rows: &[u32]) -> Grouping {
        let groups = if rows.is_empty() { &[] } else { self.narrow() };
        Grouping::new(rows.iter().map(|row| groups[*row as usize]).collect(), self.count)
    }

    pub fn few(&self) -> Option<&Few> {
        if self.count > LEFT_OUT.min(self.rows / SLOT_ROWS_MIN) {
            return self.few.get();
        }
        Some(self.few.get_or_init(|| {
            let (groups, mut slots) = (self.narrow(), vec![0; self.rows]);
            simd!(for (slot, group) in slots.iter_mut().zip(groups) {
                *slot = *group as u8;
            });
            Few::new(slots, self.count)
        }))
    }

    pub fn narrow(&self) -> &[u32] {
        self.narrow.get_or_init(|| match (&self.runs, self.few.get()) {
            (Some(runs), _) => {
                let mut groups = Vec::with_capacity(self.rows);
                runs.iter().for_each(|(group, rows)| groups.resize(rows.end, *group as u32));
                groups
            }
            (_, Some(Few { slots, used })) => {
                let mut groups = [0; FEW_SLOTS];
                used.iter().for_each(|(slot, group, _)| groups[*slot] = *group as u32);
                slots.iter().map(|slot| groups[usize::from(*slot)]).collect()
            }
            _ => unreachable!("it has one form"),
        })
    }

    pub fn wide(&self) -> &[usize] {
        self.wide.get_or_init(|| self.narrow().iter().map(|group| *group as usize).collect())
    }
}

impl Few {
    /// Each of so many slots is its own group.
    fn new(slots: Vec<u8>, count: usize) -> Few {
        let used = counted(&slots, (0..count).map(|slot| (slot, slot)));
        assert_eq!(
            used.iter().map(|(.., rows)| rows).sum::<i64>(),
            slots.len() as i64,
            "a value is out of its range"
        );
        Few { used, slots }
    }

    /// Of only the `wanted` rows. The others have a slot that is not used.
    pub fn only(&self, wanted: &BooleanBuffer) -> Few {
        let mut slots = self.slots.clone();
        bits::fill_others(&mut slots, wanted, LEFT_OUT as u8);
        Few { used: counted(&slots, self.used.iter().map(|(slot, group, _)| (*slot, *group))), slots }
    }
}

/// Those of some slots and their groups that have rows, and how many.
fn counted(
    slots: &[u8],
    possible: impl ExactSizeIterator<Item = (usize, usize)>,
) -> Vec<(usize, usize, i64)> {
    let lanes = (possible.len() > COUNTED_SLOTS_MAX)
        .then(|| in_lanes(slots, slots, 0u32, |rows, _| rows.wrapping_add(1)));
    let rows_of = |slot: usize| match &lanes {
        Some(lanes) => lanes.iter().map(|lane| lane[slot] as usize).sum(),
        None => memchr::memchr_iter(slot as u8, slots).count(),
    };
    possible.map(|(slot, group)| (slot, group, rows_of(slot) as i64)).filter(|(.., rows)| *rows > 0).collect()
}

/// Folds each slot's items. Neighbouring rows go to different tables, so that none waits for the store of the one before.
#[inline(never)]
pub(super) fn in_lanes<T: Copy, U: Copy>(
    slots: &[u8],
    items: &[T],
    start: U,
    fold: impl Fn(U, T) -> U,
) -> [[U; FEW_SLOTS + 8]; 4] {
    // The 8 keep a slot's places from lying 4 KiB apart, which a processor takes for the same place at first.
    let mut lanes = [[start; FEW_SLOTS + 8]; 4];
    let mut add = |slots: &[u8], items: &[T]| {
        for ((lane, slot), item) in lanes.iter_mut().zip(slots).zip(items) {
            lane[usize::from(*slot)] = fold(lane[usize::from(*slot)], *item);
        }
    };
    let (slots, items) = (slots.as_chunks::<4>(), items.as_chunks::<4>());
    slots.0.iter().zip(items.0).for_each(|(slots, items)| add(slots, items));
    add(slots.1, items.1);
    lanes
}

/// Each row's combination of the keys' codes, and how many there are.
fn slots_of(keys: &[&Column]) -> Option<(Vec<u8>, usize)> {
    let (rows, mut count, mut digits) = (keys[0].rows(), 1, Vec::new());
    for key in keys {
        let (offsets, step, last, nulls) = match key {
            Column::Coded(coded) => (&coded.codes, 0, coded.entries.len() as u64 - 1, &coded.nulls),
            Column::Numbers(it) => {
                (&it.offsets, it.base.wrapping_sub(it.least), it.greatest.abs_diff(it.least), &it.nulls)
            }
            _ => return None,
        };
        digits.push((offsets, step as u8, last as u8, nulls, count as u8));
        count *= last.min(FEW_SLOTS as u64) as usize + 1 + usize::from(nulls.is_some());
        if count > LEFT_OUT.min(rows / SLOT_ROWS_MIN) {
            return None;
        }
    }
    let mut slots = vec![0u8; rows];
    for (offsets, step, last, nulls, stride) in digits {
        let own = move |offset: u64| (offset as u8).wrapping_add(step).wrapping_mul(stride);
        if let Some(nulls) = nulls {
            let (each, valid) = (offsets.map(own), bits::bytes(nulls.inner()));
            simd!({
                let of_null = last.wrapping_add(1).wrapping_mul(stride);
                for ((slot, own), is_valid) in slots.iter_mut().zip(&each).zip(&valid) {
                    *slot = slot.wrapping_add(std::hint::select_unpredictable(*is_valid != 0, *own, of_null));
                }
            });
        } else if last > 0 {
            offsets.update(&mut slots, move |slot, offset| slot.wrapping_add(own(offset)));
        }
    }
    Some((slots, count))
}

/// It gives up as soon as they are short.
fn runs_of<W: Width>(groups: &[W]) -> Option<Runs> {
    let (mut runs, mut start) = (Vec::new(), 0);
    while let Some(&group) = groups.get(start) {
        if runs.len() > 2 + start / RUN_ROWS_MIN {
            return None;
        }
        let is_same = |block: &&[W; 32]| block.iter().fold(true, |all, other| all & (*other == group));
        let mut end = start + 32 * groups[start..].as_chunks().0.iter().take_while(is_same).count();
        end += groups[end..].iter().take_while(|other| **other == group).count();
        runs.push((group.wide() as usize, start..end));
        start = end;
    }
    Some(runs)
}
