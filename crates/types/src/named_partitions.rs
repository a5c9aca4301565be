//! The partitions that a statement names, as ranges of times.

use std::ops::Range;

use chrono::{Datelike, NaiveDate};

use crate::partitioning::per_day;
use crate::{Code, ColumnType, Result, Table};

impl Table {
    /// The times of the partitions that begin on these days, ascending and apart. Any other day is refused, since its
    /// writer may have meant that day alone.
    pub fn partitions_named(&self, first_days: &[String]) -> Result<Vec<Range<i64>>> {
        let partitions = self.partitioning.ok_or_else(|| {
            Code::WrongObjectType.error(format!("table \"{}\" has no partition_by", self.name))
        })?;
        let number = |day| partitions.number(ColumnType::Date, day);
        let per_day = per_day(self.columns[partitions.column].kind);
        let times = |text: &String| {
            let first = text.parse::<NaiveDate>().ok().filter(|date| (1..=9999).contains(&date.year()));
            let first = first.map(|date| i64::from(date.to_epoch_days()));
            let first = first.filter(|day| number(day - 1) != number(*day)).ok_or_else(|| {
                Code::InvalidSetting.error(format!(
                    "'{text:.40}' names no partition of \"{}\": give the first day of a {}, as YYYY-MM-DD",
                    self.name, partitions.interval
                ))
            })?;
            let days = (first..).take_while(|day| number(*day) == number(first)).count() as i64;
            Ok(first * per_day..(first + days) * per_day)
        };
        let mut all = first_days.iter().map(times).collect::<Result<Vec<_>>>()?;
        all.sort_by_key(|times| times.start);
        all.dedup_by(|later, earlier| {
            let touches = later.start <= earlier.end;
            earlier.end = if touches { later.end } else { earlier.end };
            touches
        });
        Ok(all)
    }
}

/// Whether any of `times`, which are ascending and apart, has one from `least` up to and with `greatest`.
pub fn times_meet(times: &[Range<i64>], least: i128, greatest: i128) -> bool {
    let next = times.get(times.partition_point(|range| i128::from(range.end) <= least));
    next.is_some_and(|range| i128::from(range.start) <= greatest)
}
