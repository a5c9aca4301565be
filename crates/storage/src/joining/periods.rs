//! Times of which the readers tell only days or months apart, as codes into a stretch of the calendar.

use arrow::buffer::NullBuffer;
use berth_columns::{Calendar, Coded, Column, Grain, Numbers, Offsets, Width};
use berth_types::ColumnType;

pub(super) struct Periods {
    pub grain: Grain,
    calendar: Calendar,
}

impl Periods {
    pub fn new(grain: Grain) -> Option<Periods> {
        grain.is_period().then_some(Periods { grain, calendar: Calendar::default() })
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
        let (first, last) = (runs.iter().min()?.0, runs.iter().max()?.0);
        if first == last {
            let only = Numbers::constant(kind.clone(), grain.start_of(&kind, first)?, rows);
            return Some(Column::Numbers(Numbers { nulls: nulls.clone(), ..only }));
        }
        let (first, entries) = self.calendar.covering((grain, &kind), first..=last, rows)?;
        let codes = if entries.len() <= 0x100 { codes::<u8> } else { codes::<u16> }(&runs, first, rows);
        Some(Column::Coded(Coded { codes, entries, nulls: nulls.clone() }))
    }
}
