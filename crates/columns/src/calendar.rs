//! A stretch of days, months or other periods, as the entries of a dictionary that lasts from chunk to chunk.

use std::ops::RangeInclusive;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;

use crate::{Grain, Numbers};

/// Over ten years of days. A code fits two bytes.
const ENTRIES_MAX: i64 = 4096;

#[derive(Default)]
pub struct Calendar {
    /// The [numbers](Grain::period_of) of some periods, and the start of each.
    known: Option<(RangeInclusive<i64>, ArrayRef)>,
    rows_seen: usize,
}

impl Calendar {
    /// The number of its first period, and its entries, for a chunk of so many `rows` that has the `wanted` periods.
    /// `None` if those lie too far apart. It is always asked with one grain and one kind.
    pub fn covering(
        &mut self,
        (grain, kind): (Grain, &DataType),
        wanted: RangeInclusive<i64>,
        rows: usize,
    ) -> Option<(i64, ArrayRef)> {
        let (mut first, mut last) = wanted.into_inner();
        self.rows_seen += rows;
        if let Some((known, entries)) = &self.known {
            let (start, end, more) = (*known.start(), *known.end(), entries.len() as i64 / 2);
            if start <= first && last <= end {
                return Some((start, entries.clone()));
            }
            // It grows by half at least, so that it seldom has to.
            let start = if first < start { first.min(start - more) } else { start };
            let end = if last > end { last.max(end + more) } else { end };
            (end - start < ENTRIES_MAX).then(|| (first, last) = (start, end));
        }
        (last - first < ENTRIES_MAX.min(self.rows_seen as i64 / 2)).then_some(())?;
        let starts = (first..=last).map(|period| Some(grain.start_of(kind, period)? as u64));
        let (kind, offsets) = (kind.clone(), starts.collect::<Option<Vec<_>>>()?.into());
        let starts = Numbers { kind, base: 0, offsets, least: i64::MIN, greatest: i64::MAX, nulls: None };
        Some((first, self.known.insert((first..=last, starts.to_arrow())).1.clone()))
    }
}
