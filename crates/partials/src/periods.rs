//! *Periods*: the calendar's months and quarters in UTC, as values of a column of dates or times.

use std::ops::{Bound, Range};

use berth_storage::Span;
use berth_types::{ColumnRange, ColumnType, Value};
use chrono::{Datelike, NaiveDate};

/// A feed changes these, and windows end in them. Earlier periods are quarters.
const RECENT_MONTHS: i32 = 4;
/// A part with more is not worth reading once for each.
const PERIODS_MAX: usize = 12;
const MICROSECONDS_A_DAY: i128 = 86_400_000_000;

/// Months, counted from the year 0.
pub type Period = (i32, i32);

pub struct Periods {
    column: usize,
    per_day: i128,
    first_recent: i32,
}

impl Periods {
    /// `None` unless it is a column of dates or times. The table's rows end at about `latest`.
    pub fn new(column: usize, kind: ColumnType, latest: i128) -> Option<Periods> {
        let per_day = match kind {
            ColumnType::Date => 1,
            ColumnType::Timestamp | ColumnType::TimestampTz => MICROSECONDS_A_DAY,
            _ => return None,
        };
        let periods = Periods { column, per_day, first_recent: 0 };
        Some(Periods { first_recent: quarter(periods.month(latest)? - RECENT_MONTHS + 1), ..periods })
    }

    /// Those that `span` overlaps. `None` if they are too many, or beyond the calendar.
    pub fn of(&self, span: Span) -> Option<Vec<Period>> {
        let period = |month| {
            if month < self.first_recent { (quarter(month), quarter(month) + 3) } else { (month, month + 1) }
        };
        let last = self.month(span.greatest)?;
        let all = std::iter::successors(Some(period(self.month(span.least)?)), |&(_, end)| {
            (end <= last).then(|| period(end))
        });
        Some(Vec::from_iter(all.take(PERIODS_MAX + 1))).filter(|all| all.len() <= PERIODS_MAX)
    }

    /// Its times that are `within` a span.
    pub fn range(&self, (start, end): Period, within: Span) -> Range<i128> {
        let [start, end] = [start, end].map(|month| {
            let day = NaiveDate::from_ymd_opt(month.div_euclid(12), month.rem_euclid(12) as u32 + 1, 1);
            i128::from(day.expect("a period is well inside the calendar").to_epoch_days()) * self.per_day
        });
        start.max(within.least)..end.min(within.greatest.saturating_add(1))
    }

    pub fn column_range(&self, Range { start, end }: Range<i128>) -> ColumnRange {
        ColumnRange {
            column: self.column,
            low: Bound::Included(Value::Number(start)),
            high: Bound::Excluded(Value::Number(end)),
        }
    }

    fn month(&self, time: i128) -> Option<i32> {
        let day = NaiveDate::from_epoch_days(time.div_euclid(self.per_day).try_into().ok()?)?;
        (1..=9999).contains(&day.year()).then(|| day.year() * 12 + day.month0() as i32)
    }
}

/// Its first month.
fn quarter(month: i32) -> i32 {
    month - month.rem_euclid(3)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_periods_of_a_span_have_each_of_its_days_once() {
        let periods = Periods::new(0, ColumnType::Date, 200).unwrap();
        for (least, days) in (-500..400).zip([0, 27, 100, 250].into_iter().cycle()) {
            let span = Span { least, greatest: least + days };
            let ranges = periods.of(span).unwrap().into_iter().map(|period| periods.range(period, span));
            assert!(ranges.flatten().eq(least..=least + days));
        }
        assert_eq!(periods.of(Span { least: 0, greatest: i32::MAX.into() }), None);
        assert_eq!(periods.of(Span::NONE), None);
    }
}
