//! The units of intervals, `extract` and `date_trunc`, which share their spellings.

use super::calendar::{DAY_US, HOUR_US, MINUTE_US, SECOND_US};

/// From the shortest to the longest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
}

impl Unit {
    /// PostgreSQL looks at ten letters and no more.
    pub fn named(name: &str) -> Option<Unit> {
        Some(match name.get(..10).unwrap_or(name).to_ascii_lowercase().as_str() {
            "us" | "usec" | "usecs" | "usecond" | "useconds" | "microsecon" => Unit::Microsecond,
            "ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecon" => Unit::Millisecond,
            "s" | "sec" | "secs" | "second" | "seconds" => Unit::Second,
            "m" | "min" | "mins" | "minute" | "minutes" => Unit::Minute,
            "h" | "hr" | "hrs" | "hour" | "hours" => Unit::Hour,
            "d" | "day" | "days" => Unit::Day,
            "w" | "week" | "weeks" => Unit::Week,
            "mon" | "mons" | "month" | "months" => Unit::Month,
            "qtr" | "quarter" => Unit::Quarter,
            "y" | "yr" | "yrs" | "year" | "years" => Unit::Year,
            "dec" | "decs" | "decade" | "decades" => Unit::Decade,
            "c" | "cent" | "century" | "centuries" => Unit::Century,
            "mil" | "mils" | "millennia" | "millennium" => Unit::Millennium,
            _ => return None,
        })
    }

    /// Of a day or less.
    pub fn length_us(self) -> Option<i64> {
        [1, 1000, SECOND_US, MINUTE_US, HOUR_US, DAY_US].get(self as usize).copied()
    }

    /// Of a month or more.
    pub fn months(self) -> Option<i64> {
        let position = (self as usize).checked_sub(Unit::Month as usize)?;
        Some([1, 3, 12, 120, 1200, 12_000][position])
    }
}
