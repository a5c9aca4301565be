//! A table's partitions by time. They bound merges and expire as a whole, and the catalog does not list them.

use std::fmt;
use std::str::FromStr;

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use chrono::{DateTime, Datelike, Months, NaiveDate, TimeDelta, Utc};
use serde::{Deserialize, Serialize};

use crate::{Code, ColumnType, Error, Result};

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
/// Days from the Monday before 1 January 1970.
const EPOCH_WEEKDAY: i64 = 3;

/// Partitions begin at midnight in UTC, and weeks on Monday. The rows in which the column is NULL are one more, which
/// never expires.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimePartitions {
    /// A DATE, TIMESTAMP or TIMESTAMPTZ. Its values are *times*: days or microseconds.
    pub column: usize,
    pub interval: PartitionInterval,
    pub retention: Option<Retention>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartitionInterval {
    Day,
    Week,
    #[default]
    Month,
    Year,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    months: u32,
    days: u32,
}

impl TimePartitions {
    /// The number of the partition that has `time`, in a column of this `kind`. Neighbours differ by one.
    pub fn number(&self, kind: ColumnType, time: i64) -> i64 {
        let day = time.div_euclid(per_day(kind));
        let date = || {
            let date = i32::try_from(day).ok().and_then(NaiveDate::from_epoch_days);
            date.unwrap_or(if day < 0 { NaiveDate::MIN } else { NaiveDate::MAX })
        };
        match self.interval {
            PartitionInterval::Day => day,
            PartitionInterval::Week => (day + EPOCH_WEEKDAY).div_euclid(7),
            PartitionInterval::Month => i64::from(date().year()) * 12 + i64::from(date().month0()),
            PartitionInterval::Year => date().year().into(),
        }
    }

    /// The first time that is kept at `now`: the start of the oldest partition that has a moment within the retention.
    pub fn kept_from(&self, kind: ColumnType, now: DateTime<Utc>) -> Option<i64> {
        let Retention { months, days } = self.retention?;
        let oldest = now.date_naive().checked_sub_months(Months::new(months))?;
        let oldest = oldest.checked_sub_signed(TimeDelta::days(days.into()))?;
        let into_partition = match self.interval {
            PartitionInterval::Day => 0,
            PartitionInterval::Week => oldest.weekday().num_days_from_monday(),
            PartitionInterval::Month => oldest.day0(),
            PartitionInterval::Year => oldest.ordinal0(),
        };
        (i64::from(oldest.to_epoch_days()) - i64::from(into_partition)).checked_mul(per_day(kind))
    }

    /// With as much of `earlier`'s retention and interval as it takes to keep, at `now`, all that either of them would.
    pub fn keeping_all_of(mut self, earlier: Option<TimePartitions>, now: DateTime<Utc>) -> TimePartitions {
        let earlier = earlier.unwrap_or(TimePartitions { retention: None, ..self });
        let kept_from = |partitions: TimePartitions| partitions.kept_from(ColumnType::Date, now);
        let by_day =
            |partitions| kept_from(TimePartitions { interval: PartitionInterval::Day, ..partitions });
        if by_day(earlier) < by_day(self) {
            self.retention = earlier.retention;
        }
        if kept_from(earlier) < kept_from(self) {
            self.interval = earlier.interval;
        }
        self
    }
}

impl PartitionInterval {
    /// Whether each of `other`'s partitions lies within one of its own.
    pub fn covers(self, other: PartitionInterval) -> bool {
        use PartitionInterval::*;
        self == other || matches!((self, other), (_, Day) | (Year, Month))
    }
}

impl Retention {
    /// On any day of the year.
    pub fn covers(self, other: Retention) -> bool {
        let (months, days) =
            (i64::from(self.months) - i64::from(other.months), i64::from(self.days) - i64::from(other.days));
        (28 * months).min(31 * months) + days >= 0
    }
}

pub(crate) fn per_day(kind: ColumnType) -> i64 {
    if kind == ColumnType::Date { 1 } else { MICROSECONDS_PER_DAY }
}

impl FromStr for PartitionInterval {
    type Err = Error;

    fn from_str(text: &str) -> Result<PartitionInterval> {
        use PartitionInterval::*;
        let named = [Day, Week, Month, Year]
            .into_iter()
            .find(|interval| text.eq_ignore_ascii_case(&interval.to_string()));
        named.ok_or_else(|| {
            Code::InvalidDefinition
                .error(format!("partition_interval must be day, week, month or year, not {text}"))
        })
    }
}

impl fmt::Display for PartitionInterval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            PartitionInterval::Day => "day",
            PartitionInterval::Week => "week",
            PartitionInterval::Month => "month",
            PartitionInterval::Year => "year",
        })
    }
}

impl FromStr for Retention {
    type Err = Error;

    fn from_str(text: &str) -> Result<Retention> {
        // Arrow would take a bare number for months.
        let has_unit = text.trim_end().ends_with(char::is_alphabetic);
        let interval = parse_interval_month_day_nano(text).ok().filter(|it| has_unit && it.nanoseconds == 0);
        let retention = interval.and_then(|interval| {
            Some(Retention { months: interval.months.try_into().ok()?, days: interval.days.try_into().ok()? })
        });
        retention.filter(|retention| retention.months > 0 || retention.days > 0).ok_or_else(|| {
            Code::InvalidDefinition.error(format!(
                "retention must be whole days, weeks, months or years, such as '7 years', not {text}"
            ))
        })
    }
}

impl fmt::Display for Retention {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [(self.months / 12, "year"), (self.months % 12, "month"), (self.days, "day")];
        let parts = parts.iter().filter(|(count, _)| *count > 0);
        let words: Vec<_> = parts
            .map(|(count, unit)| format!("{count} {unit}{}", if *count == 1 { "" } else { "s" }))
            .collect();
        f.write_str(&words.join(" "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_change_expires_rows_unforeseen_and_no_restore_expires_any() {
        let all = ["day", "week", "month", "year"].into_iter().flat_map(|interval| {
            ["", "1 day", "30 days", "1 month", "365 days", "13 months"].map(|it| TimePartitions {
                column: 0,
                interval: interval.parse().unwrap(),
                retention: it.parse().ok(),
            })
        });
        let table = |partitions| crate::Table { partitioning: Some(partitions), ..Default::default() };
        for now in (0..366).map(|day| DateTime::UNIX_EPOCH + TimeDelta::days(20_000 + day)) {
            let kept_from = |partitions: TimePartitions| partitions.kept_from(ColumnType::Date, now);
            for (old, new) in all.clone().flat_map(|old| all.clone().map(move |new| (old, new))) {
                assert!(kept_from(new) <= kept_from(old) || table(new).expires_sooner_than(&table(old)));
                assert!(kept_from(new.keeping_all_of(Some(old), now)) <= kept_from(old).min(kept_from(new)));
            }
        }
    }

    #[test]
    fn only_partitions_that_lie_wholly_beyond_the_retention_expire() {
        let now = "2027-03-31T23:59:59Z".parse().unwrap();
        for (interval, retention, first) in [
            ("day", "1 month", "2027-02-28"),
            ("week", "10 days", "2027-03-15"),
            ("month", "1 year 2 months", "2026-01-01"),
            ("YEAR", "60 years", "1967-01-01"),
        ] {
            let (interval, parsed) = (interval.parse().unwrap(), retention.parse::<Retention>().unwrap());
            assert_eq!(parsed.to_string(), retention);
            let partitions = TimePartitions { column: 0, interval, retention: Some(parsed) };
            for kind in [ColumnType::Date, ColumnType::TimestampTz] {
                let kept = partitions.kept_from(kind, now).unwrap();
                assert_eq!(
                    kept,
                    i64::from(first.parse::<NaiveDate>().unwrap().to_epoch_days()) * per_day(kind)
                );
                assert_eq!(partitions.number(kind, kept), partitions.number(kind, kept - 1) + 1);
                assert!(partitions.number(kind, i64::MIN / 2) < partitions.number(kind, i64::MAX / 2));
            }
        }
        for unclear in ["7", "0 days", "-1 day", "36 hours", "soon"] {
            assert!(unclear.parse::<Retention>().is_err(), "{unclear}");
        }
    }
}
