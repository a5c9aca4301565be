//! Times of which the readers tell only days or months apart, as codes into a stretch of the calendar.

use std::ops::RangeInclusive;

use arrow::array::ArrayRef;
use arrow::buffer::NullBuffer;
use berth_columns::{Coded, Column, Grain, Numbers, Offsets, Width};
use berth_types::ColumnType;

const ENTRIES_MAX: i64 = 4096;

pub(super) struct Periods {
    grain: Grain,
    /// The numbers of some periods, and the start of each.
    known: Option<(RangeInclusive<i64>, ArrayRef)>,
    rows_seen: usize,
}

impl Periods {
    pub fn new(grain: Grain) -> Option<Periods> {
        grain.is_period().then_some(Periods { grain, known: None, rows_seen: 0 })
    }

    /// `runs` has a time for each run of rows. `None` if those are of one period, or lie too far apart.
    pub fn coded(
        &mut self,
        kind: ColumnType,
        runs: impl Iterator<Item = (i64, usize)>,
        rows: usize,
        nulls: &Option<NullBuffer>,
    ) -> Option<Column> {
        fn codes<T: Width>(runs: &[(i64, usize)], first: i64, rows: usize) -> Offsets {
            let mut codes = Vec::with_capacity(rows);
            runs.iter().for_each(|(own, rows)| codes.resize(codes.len() + rows, T::of((own - first) as u64)));
            codes.into()
        }
        let (grain, kind) = (self.grain, kind.arrow());
        let runs: Vec<_> =
            runs.map(|(time, rows)| Some((grain.period_of(&kind, time)?, rows))).collect::<Option<_>>()?;
        let (mut first, mut last) = (runs.iter().min()?.0, runs.iter().max()?.0);
        self.rows_seen += rows;
        if first == last {
            let only = Numbers::constant(kind.clone(), grain.start_of(&kind, first)?, rows);
            return Some(Column::Numbers(Numbers { nulls: nulls.clone(), ..only }));
        }
        if !self.known.as_ref().is_some_and(|(known, _)| known.contains(&first) && known.contains(&last)) {
            // It grows by half at least, so that it seldom has to.
            if let Some((known, entries)) = &self.known {
                let (start, end, more) = (*known.start(), *known.end(), entries.len() as i64 / 2);
                let grown = (
                    if first < start { first.min(start - more) } else { start },
                    if last > end { last.max(end + more) } else { end },
                );
                (first, last) = if grown.1 - grown.0 < ENTRIES_MAX { grown } else { (first, last) };
            }
            (last - first < ENTRIES_MAX.min(self.rows_seen as i64 / 2)).then_some(())?;
            let starts = (first..=last).map(|period| Some(grain.start_of(&kind, period)? as u64));
            let offsets = starts.collect::<Option<Vec<_>>>()?.into();
            let starts = Numbers { kind, base: 0, offsets, least: i64::MIN, greatest: i64::MAX, nulls: None };
            self.known = Some((first..=last, starts.to_arrow()));
        }
        let (known, entries) = self.known.clone()?;
        let codes =
            if entries.len() <= 0x100 { codes::<u8> } else { codes::<u16> }(&runs, *known.start(), rows);
        Some(Column::Coded(Coded { codes, entries, nulls: nulls.clone() }))
    }
}
