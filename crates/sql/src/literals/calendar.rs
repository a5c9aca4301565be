//! The Gregorian calendar, carried back before its time. The year 0 is 1 BC.

pub const SECOND_US: i64 = 1_000_000;
pub const MINUTE_US: i64 = 60 * SECOND_US;
pub const HOUR_US: i64 = 60 * MINUTE_US;
pub const DAY_US: i64 = 24 * HOUR_US;
/// Dates and weekdays repeat after 400 years.
pub const CYCLE_DAYS: i64 = 146_097;
/// The Julian day of 1970-01-01.
pub const EPOCH_JULIAN_DAY: i64 = 2_440_588;
/// From 0000-03-01 to 1970-01-01. A year that is counted from March has its leap day last.
const EPOCH_DAYS: i64 = 719_468;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Date {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl Date {
    /// Of days since 1970.
    #[inline]
    pub fn of(days: i64) -> Date {
        let (cycle, day) =
            ((days + EPOCH_DAYS).div_euclid(CYCLE_DAYS), (days + EPOCH_DAYS).rem_euclid(CYCLE_DAYS));
        let year = (day - day / 1460 + day / 36_524 - day / 146_096) / 365;
        let day = day - (365 * year + year / 4 - year / 100);
        let month = (5 * day + 2) / 153;
        Date {
            year: cycle * 400 + year + i64::from(month >= 10),
            month: (month + 2) % 12 + 1,
            day: day - (153 * month + 2) / 5 + 1,
        }
    }

    /// Since 1970.
    #[inline]
    pub fn days(self) -> i64 {
        let year = self.year - i64::from(self.month <= 2);
        let (cycle, year) = (year.div_euclid(400), year.rem_euclid(400));
        let day = (153 * ((self.month + 9) % 12) + 2) / 5 + self.day - 1;
        cycle * CYCLE_DAYS + 365 * year + year / 4 - year / 100 + day - EPOCH_DAYS
    }

    pub fn new_year(year: i64) -> Date {
        Date { year, month: 1, day: 1 }
    }

    pub fn exists(self) -> bool {
        (1..=12).contains(&self.month) && (1..=self.days_in_month()).contains(&self.day)
    }

    /// A day that the other month lacks becomes its last.
    pub fn plus_months(self, months: i64) -> Date {
        let months = self.year * 12 + self.month - 1 + months;
        let moved = Date { year: months.div_euclid(12), month: months.rem_euclid(12) + 1, day: 1 };
        Date { day: self.day.min(moved.days_in_month()), ..moved }
    }

    fn days_in_month(self) -> i64 {
        match self.month {
            2 => 28 + i64::from(self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0)),
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }
}

/// 1970 began on a Thursday.
#[inline]
pub fn days_since_monday(days: i64) -> i64 {
    (days + 3).rem_euclid(7)
}

/// The year and the week of ISO 8601, in which a week belongs to the year of its Thursday.
pub fn iso_week(days: i64) -> (i64, i64) {
    let thursday = days - days_since_monday(days) + 3;
    let year = Date::of(thursday).year;
    (year, (thursday - Date::new_year(year).days()) / 7 + 1)
}

/// To `digits` places of a second, with halves away from zero.
pub fn rounded_us(us: i64, digits: u32) -> Option<i64> {
    let step = 10i64.pow(6u32.saturating_sub(digits));
    Some(us.checked_add(us.signum() * (step / 2))? / step * step)
}
