//! Where each day ends in a cached column of sorted timestamps. A reader of days then needs none of its eight bytes a row.

use berth_columns::Grain;
use berth_types::ColumnType;

use crate::decoded::{Days, Decoded, Offsets, Values};
use crate::taken::Taken;

const DAY_US: i64 = 86_400_000_000;
/// With fewer for each day, the rows themselves are read as quickly.
const DAY_ROWS_MIN: usize = 8;
const TAKEN_ROWS_MIN: usize = 16;

impl Decoded {
    /// If they do for a reader of that grain, and are quicker than so many of its rows.
    #[inline]
    pub fn days_for(&self, grain: Grain, rows: usize) -> Option<&Days> {
        self.days.as_deref().filter(|_| grain.is_period() && grain >= Grain::Day && rows >= TAKEN_ROWS_MIN)
    }
}

impl Days {
    /// `None` unless the column is all there, in order and without NULLs.
    pub fn of(kind: ColumnType, column: &Decoded) -> Option<Days> {
        let (ColumnType::Timestamp | ColumnType::TimestampTz, Values::Numbers { base, offsets }, None) =
            (kind, &column.values, &column.nulls)
        else {
            return None;
        };
        // Narrower ones span about an hour at most.
        let Offsets::U64(offsets) = offsets else { return None };
        let day = |offset: &u64| Grain::Day.period_of(&kind.arrow(), base.checked_add_unsigned(*offset)?);
        let (first, last) = (day(offsets.first()?)?, day(offsets.last()?)?);
        let end = |day: i64| offsets.partition_point(|it| *it < (DAY_US * (day + 1)).abs_diff(*base)) as u32;
        (first.abs_diff(last) < (offsets.len() / DAY_ROWS_MIN) as u64 && offsets.is_sorted())
            .then(|| Days { first, ends: (first..=last).map(end).collect() })
    }

    pub fn bytes(&self) -> usize {
        size_of::<Days>() + size_of_val(&*self.ends)
    }

    /// The start of each day that has any of `rows`, and how many.
    pub fn runs(&self, rows: &Taken) -> impl Iterator<Item = (i64, usize)> {
        let (mut rows_before, mut counted) = (rows.counter(), 0);
        let run = move |(day, end): (i64, &u32)| {
            let before = std::mem::replace(&mut counted, rows_before(*end as usize));
            (counted > before).then_some((day * DAY_US, counted - before))
        };
        (self.first..).zip(&self.ends).filter_map(run)
    }
}
