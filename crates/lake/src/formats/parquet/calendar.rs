//! Spark's legacy calendar, which is Julian before 15 October 1582. Its files count days by that, and say so in their footers.

use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::compute::{cast, min};
use arrow::datatypes::{DataType, Date32Type, Int64Type, TimeUnit};
use chrono::{Datelike, NaiveDate};

use super::footer::Footer;

/// Days from 1970.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
const JULIAN_MARCH_OF_YEAR_0: i64 = -719_470;
const YEAR_1900: i64 = -25_567;

#[derive(Clone, Copy)]
pub struct LegacyCalendar {
    /// Spark shifts older times by the offsets that Java has for the writer's zone, which no other library shares.
    is_in_utc: bool,
}

impl LegacyCalendar {
    /// That of one column, which may be of the type INT96.
    pub fn of(footer: &Footer, is_int96: bool) -> Option<LegacyCalendar> {
        let (key, since) = match is_int96 {
            true => ("org.apache.spark.legacyINT96", "3.1.0"),
            false => ("org.apache.spark.legacyDateTime", "3.0.0"),
        };
        // As Spark compares them.
        let is_old = footer.value("org.apache.spark.version").is_some_and(|version| version < since);
        let is_in_utc =
            matches!(footer.value("org.apache.spark.timeZone"), Some("UTC" | "Etc/UTC" | "GMT" | "Z"));
        (is_old || footer.value(key).is_some()).then_some(LegacyCalendar { is_in_utc })
    }

    /// The dates and times that the writer meant, at any depth.
    pub fn rebase(self, values: &ArrayRef) -> Result<ArrayRef> {
        Ok(match values.data_type() {
            DataType::Date32 => {
                let days = values.as_primitive::<Date32Type>();
                Arc::new(days.unary::<_, Date32Type>(|day| same_date(day.into()) as i32))
            }
            DataType::Timestamp(unit @ (TimeUnit::Millisecond | TimeUnit::Microsecond), _) => {
                let day: i64 = if *unit == TimeUnit::Millisecond { 86_400_000 } else { 86_400_000_000 };
                let numbers = cast(values, &DataType::Int64)?;
                let numbers = numbers.as_primitive::<Int64Type>();
                ensure!(
                    self.is_in_utc || min(numbers).is_none_or(|earliest| earliest >= YEAR_1900 * day),
                    "it has a time before 1900 in Spark's legacy calendar: write the file again with \
                     spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED"
                );
                let shift = |days: i64| (same_date(days) - days) * day;
                let rebased =
                    numbers.unary::<_, Int64Type>(|time| time.saturating_add(shift(time.div_euclid(day))));
                cast(&rebased, values.data_type())?
            }
            kind if kind.is_nested() => {
                let data = values.to_data();
                let children = data
                    .child_data()
                    .iter()
                    .map(|child| Ok(self.rebase(&make_array(child.clone()))?.to_data()));
                let children = children.collect::<Result<_>>()?;
                make_array(data.into_builder().child_data(children).build()?)
            }
            _ => values.clone(),
        })
    }
}

/// The day that has the year, month and day in the Gregorian calendar that `day` has in the legacy one.
fn same_date(day: i64) -> i64 {
    if day >= FIRST_GREGORIAN_DAY {
        return day;
    }
    // In years that begin in March the leap day comes last, so the calendars differ only in where years begin.
    let days = day - JULIAN_MARCH_OF_YEAR_0;
    let year = (4 * days + 3).div_euclid(1461);
    let day_of_year = days - (1461 * year).div_euclid(4);
    let march = i32::try_from(year).ok().and_then(|year| NaiveDate::from_ymd_opt(year, 3, 1));
    // The coordinator refuses a date that is out of range.
    march.map_or(day, |march| i64::from(march.num_days_from_ce()) - 719_163 + day_of_year)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_julian_day_keeps_its_name() {
        for (day, date) in [
            (-719_164, "0001-01-01"),
            (-354_280, "1000-01-01"),
            (-354_222, "1000-02-28"),
            (-354_220, "1000-03-01"),
            (-141_428, "1582-10-04"),
            (-141_427, "1582-10-15"),
        ] {
            assert_eq!(Date32Type::to_naive_date_opt(same_date(day) as i32).unwrap().to_string(), date);
        }
    }
}
