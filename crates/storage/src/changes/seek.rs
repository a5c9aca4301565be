//! Finds a few keys in a row group that is sorted by them, by bisecting its columns one after another.
//!
//! ```text
//! account  1 1 2 2 2 2 2 3      key (2, 7)
//!              └───────┘
//! booking  4 9 3 5 7 8 9 1
//!                  ▲
//! ```
//!
//! It copies no row and hashes nothing, and reads of each column only the pages that those before it have left.

use std::ops::Range;

use berth_types::Result;
use smallvec::SmallVec;

use crate::decoded::{Decoded, Values, each_width, number};
use crate::stored::picking::Picking;

/// The rows of a row group that may have the key of a change's `row`.
pub(super) struct Candidate {
    pub row: u32,
    pub run: Range<usize>,
}

pub(super) type Candidates = SmallVec<[Candidate; 8]>;

/// `columns` are of numbers, and the first that the rows are sorted by. Each comes with its value in every row of the
/// change, which is within its zone for every candidate. False if it has stopped early, at a NULL or a wide decimal.
pub(super) fn seek<'a>(
    picking: &mut Picking,
    columns: impl Iterator<Item = (usize, &'a [i128])>,
    candidates: &mut Candidates,
) -> Result<bool> {
    for (column, wanted) in columns {
        let chunk = &picking.directory.chunks[column];
        if candidates.is_empty() || chunk.zone.least == chunk.zone.greatest && !chunk.may_have_nulls {
            continue;
        }
        let held = picking.hold_runs(column, candidates.iter().map(|it| it.run.clone()))?;
        let Decoded { values: Values::Numbers { base, offsets }, nulls: None, rows, .. } = held.get(column)
        else {
            picking.release(held);
            return Ok(false);
        };
        each_width!(offsets, offsets => candidates.retain_mut(|Candidate { row, run }| {
            let offsets = &offsets[run.start - rows.start..run.end - rows.start];
            let equal = equal_range(offsets, |offset| number(*base, *offset).into(), wanted[*row as usize]);
            *run = run.start + equal.start..run.start + equal.end;
            !equal.is_empty()
        }));
        picking.release(held);
    }
    Ok(true)
}

/// Few items are equal as a rule, so their end is sought from their start, in lines that are at hand.
fn equal_range<T>(items: &[T], value: impl Fn(&T) -> i128, wanted: i128) -> Range<usize> {
    debug_assert!(
        items.is_sorted_by_key(&value),
        "a segment is sorted by all the columns that its shape names"
    );
    let start = items.partition_point(|item| value(item) < wanted);
    let (rest, mut reach) = (&items[start..], 1);
    while rest.get(reach - 1).is_some_and(|item| value(item) == wanted) {
        reach *= 4;
    }
    start..start + rest[..(reach - 1).min(rest.len())].partition_point(|item| value(item) == wanted)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_any_length_is_found_wherever_it_lies() {
        for (before, equal, after) in
            (0..70).flat_map(|equal| [(0, equal, 0), (3, equal, 0), (2, equal, 70 - equal)])
        {
            let items = [vec![-5; before], vec![7; equal], vec![9; after]].concat();
            assert_eq!(equal_range(&items, |item| *item, 7), before..before + equal);
        }
    }
}
