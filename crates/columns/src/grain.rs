//! How finely a column's readers tell its values apart, so that a scan need not decode what makes no difference.

use arrow::datatypes::{DataType, TimeUnit};
use chrono::{Datelike, NaiveDate};

const MINUTE_US: i64 = 60_000_000;
const DAY_US: i64 = 1440 * MINUTE_US;
/// Since 1970: those of the years 1000 to 9999.
const USUAL_DAYS: std::ops::Range<i64> = -354_285..2_932_897;

/// An input may give, in place of a value, any other that is [alike](Grain::are_alike). NULLs stay where they are.
///
/// The finest comes first, and each divides the later ones. So two readers together need the `min` of theirs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Grain {
    Exact,
    /// These five are periods of a date or a timestamp, in UTC.
    Minute,
    Hour,
    Day,
    Month,
    Year,
    /// Only whether it is NULL.
    Presence,
}

impl Grain {
    /// Whether all the values from `least` to `greatest` are, in a column of this `kind`.
    pub fn are_alike(self, kind: &DataType, least: i64, greatest: i64) -> bool {
        let are_in_one = |length: i64| least.div_euclid(length) == greatest.div_euclid(length);
        let date = |time: i64| {
            NaiveDate::from_epoch_days(time.div_euclid(Grain::Day.length(kind)?).try_into().ok()?)
        };
        match self {
            Grain::Presence => true,
            Grain::Month | Grain::Year if let Some((first, last)) = date(least).zip(date(greatest)) => {
                first.year() == last.year() && (self == Grain::Year || first.month() == last.month())
            }
            _ => are_in_one(self.length(kind).unwrap_or(1)),
        }
    }

    pub fn is_period(self) -> bool {
        !matches!(self, Grain::Exact | Grain::Presence)
    }

    /// The number of the period that has `time`, in a column of this `kind`. `None` unless its year has four digits.
    pub fn period_of(self, kind: &DataType, time: i64) -> Option<i64> {
        let day = Some(time.div_euclid(Grain::Day.length(kind)?)).filter(|day| USUAL_DAYS.contains(day))?;
        if self >= Grain::Month { self.number_of(day) } else { Some(time.div_euclid(self.length(kind)?)) }
    }

    /// The other way round, for a number within some thousands of one that [`Grain::period_of`] gave.
    pub fn start_of(self, kind: &DataType, period: i64) -> Option<i64> {
        Some(self.length(kind)? * if self >= Grain::Month { self.first_day_of(period) } else { period })
    }

    /// For months and years: the one that has this day since 1970, counted from the year 0.
    pub fn number_of(self, day: i64) -> Option<i64> {
        let date = NaiveDate::from_epoch_days(day.try_into().ok()?)?;
        Some((12 * i64::from(date.year()) + i64::from(date.month0())).div_euclid(self.months()))
    }

    /// The other way round, for a number up to one that [`Grain::number_of`] gave.
    pub fn first_day_of(self, number: i64) -> i64 {
        let month = number * self.months();
        let date = NaiveDate::from_ymd_opt(month.div_euclid(12) as i32, month.rem_euclid(12) as u32 + 1, 1);
        date.expect("it lies between two dates").to_epoch_days().into()
    }

    fn months(self) -> i64 {
        if self == Grain::Year { 12 } else { 1 }
    }

    /// Of its period, or of a day if that is shorter, in the units of a column of time.
    pub fn length(self, kind: &DataType) -> Option<i64> {
        match (kind, self) {
            (DataType::Date32, _) | (DataType::Timestamp(..), Grain::Exact) => Some(1),
            (DataType::Timestamp(TimeUnit::Microsecond, _), Grain::Minute) => Some(MINUTE_US),
            (DataType::Timestamp(TimeUnit::Microsecond, _), Grain::Hour) => Some(60 * MINUTE_US),
            (DataType::Timestamp(TimeUnit::Microsecond, _), _) => Some(DAY_US),
            _ => None,
        }
    }
}
