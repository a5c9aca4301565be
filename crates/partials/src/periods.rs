//! *Periods*: the calendar's months and quarters in UTC, as values of a column of dates or times.

use std::ops::Bound;

use berth_storage::Span;
use berth_types::{ColumnRange, ColumnType, Value};
use chrono::{Datelike, NaiveDate};

/// A feed changes these, and windows end in them. Earlier periods are quarters.
const RECENT_MONTHS: i32 = 4;
/// A file with more is not worth reading once for each.
const PERIODS_MAX: usize = 12;
const MICROSECONDS_A_DAY: i128 = 86_400_000_000;

/// Its first value, and that of the next.
pub type Period = (i128, i128);

pub struct Periods {
    column: usize,
    per_day: i128,
    /// Months are counted from the year 0.
    first_recent: i32,
    /// Those that have been asked for, ascending. The calendar is slow beside a search of them.
    known: Vec<Period>,
}

impl Periods {
    /// `None` unless it is a column of dates or times. The table's rows end at about `latest`.
    pub fn new(column: usize, kind: ColumnType, latest: i128) -> Option<Periods> {
        let per_day = match kind {
            ColumnType::Date => 1,
            ColumnType::Timestamp | ColumnType::TimestampTz => MICROSECONDS_A_DAY,
            _ => return None,
        };
        let periods = Periods { column, per_day, first_recent: 0, known: Vec::new() };
        Some(Periods { first_recent: quarter(periods.month(latest)? - RECENT_MONTHS + 1), ..periods })
    }

    /// Those that `span` overlaps. `None` if they are too many, or beyond the calendar.
    pub fn of(&mut self, span: Span) -> Option<impl Iterator<Item = Period> + use<>> {
        let (mut all, mut time) = ([(0, 0); PERIODS_MAX], span.least);
        for count in 1..=PERIODS_MAX {
            all[count - 1] = self.around(time)?;
            time = all[count - 1].1;
            if time > span.greatest {
                return Some(all.into_iter().take(count));
            }
        }
        None
    }

    pub fn column_range(&self, (start, end): Period) -> ColumnRange {
        ColumnRange {
            column: self.column,
            low: Bound::Included(Value::Number(start)),
            high: Bound::Excluded(Value::Number(end)),
        }
    }

    fn around(&mut self, time: i128) -> Option<Period> {
        let at = self.known.partition_point(|(_, end)| *end <= time);
        if self.known.get(at).is_none_or(|(start, _)| time < *start) {
            let month = self.month(time)?;
            let months = if month < self.first_recent {
                [quarter(month), quarter(month) + 3]
            } else {
                [month, month + 1]
            };
            let ends = months.map(|month| {
                let day = NaiveDate::from_ymd_opt(month.div_euclid(12), month.rem_euclid(12) as u32 + 1, 1);
                i128::from(day.expect("a period is well inside the calendar").to_epoch_days()) * self.per_day
            });
            self.known.insert(at, ends.into());
        }
        Some(self.known[at])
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
        let mut periods = Periods::new(0, ColumnType::Date, 200).unwrap();
        for (least, days) in (-500..400).zip([0, 27, 100, 250].into_iter().cycle()) {
            let span = Span { least, greatest: least + days };
            let ranges =
                periods.of(span).unwrap().map(|(start, end)| start.max(least)..end.min(least + days + 1));
            assert!(ranges.flatten().eq(least..=least + days));
        }
        assert!(periods.of(Span { least: 0, greatest: i32::MAX.into() }).is_none());
        assert!(periods.of(Span::NONE).is_none());
    }
}
