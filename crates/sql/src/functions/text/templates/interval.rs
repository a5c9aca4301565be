//! A template's fields of an interval, and so of a time of day. Each has the interval's sign, and hours do not end at 24.

use std::fmt::Write;

use berth_types::Code;
use datafusion::common::not_impl_err;
use datafusion::error::Result;

use super::time::{Item, Template, cased_like, ordinal_suffix};
use crate::error::wrap;
use crate::literals::Interval;
use crate::literals::calendar::{HOUR_US, MINUTE_US, SECOND_US};

pub fn format(interval: Interval, template: &Template, out: &mut String) -> Result<()> {
    let (months, days, us) = (i64::from(interval.months), i64::from(interval.days), interval.us);
    let (years, hours) = (months / 12, us / HOUR_US);
    for item in &template.0 {
        let (name, written, is_tight, ordinal) = match item {
            Item::Plain(character) => {
                out.push(*character);
                continue;
            }
            Item::Field { name, written, is_tight, ordinal, .. } => (*name, written, *is_tight, ordinal),
        };
        // PostgreSQL widens some fields for their minus, and not others.
        let signed = |whole: i64, shown: i64, digits: usize| (shown, digits + usize::from(whole < 0));
        let (value, width) = match name {
            "YYYY" => signed(years, years, 4),
            "YYY" => signed(years, years % 1000, 3),
            "YY" => signed(years, years % 100, 2),
            "Y" => (years % 10, 1),
            "MM" => signed(months % 12, months % 12, 2),
            "DDD" => (months * 30 + days, 3),
            "DD" => (days, 2),
            "HH24" => signed(hours, hours, 2),
            "HH" | "HH12" => signed(hours, if hours % 12 == 0 { 12 } else { hours % 12 }, 2),
            "MI" => signed(us / MINUTE_US % 60, us / MINUTE_US % 60, 2),
            "SS" => signed(us / SECOND_US % 60, us / SECOND_US % 60, 2),
            "SSSS" | "SSSSS" => (us / SECOND_US, 1),
            "MS" | "FF3" => (us % SECOND_US / 1000, 3),
            "US" | "FF6" => (us % SECOND_US, 6),
            "AM" | "PM" | "A.M." | "P.M." => {
                let half = if hours % 24 < 12 { "a" } else { "p" };
                out.push_str(&cased_like(written, &format!("{half}{}", &written[1..])));
                continue;
            }
            "DAY" | "DY" | "D" | "ID" | "OF" | "TZ" | "TZH" | "TZM" => {
                let message = format!("invalid format specification for an interval value: {written}");
                return Err(wrap(Code::InvalidDatetime.error(message)));
            }
            _ => return not_impl_err!("{written} of an interval"),
        };
        write!(out, "{value:0width$}", width = if is_tight { 0 } else { width })?;
        let suffix = ordinal_suffix((value.unsigned_abs() % 100) as u32);
        out.extend(ordinal.as_ref().map(|case| cased_like(case, suffix)));
    }
    Ok(())
}
