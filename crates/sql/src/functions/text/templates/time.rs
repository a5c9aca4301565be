//! Templates for dates and times, such as 'YYYY-MM-DD HH24:MI'.

use std::fmt::Write;

use arrow::temporal_conversions::timestamp_us_to_datetime;
use berth_types::Code;
use chrono::{Datelike, Days, Month, NaiveDate, NaiveDateTime, Timelike, Weekday};
use datafusion::common::not_impl_err;
use datafusion::error::Result;

use crate::error::wrap;
use crate::literals::{Unit, Zone};

const DAYS: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];
/// That of the longest month and the longest day.
const NAME_WIDTH: usize = 9;

#[derive(Clone, Copy)]
pub(super) enum Field {
    /// With its width. A wider value is cut to it if `wraps`, as the year in `YY`.
    Number {
        width: usize,
        wraps: bool,
        of: fn(NaiveDateTime) -> u32,
    },
    /// It takes its case from the template.
    Word {
        width: usize,
        of: fn(NaiveDateTime) -> &'static str,
    },
    /// Of the seconds east of UTC.
    Offset(fn(i64) -> String),
    ZoneName,
}

const fn number(width: usize, of: fn(NaiveDateTime) -> u32) -> Field {
    Field::Number { width, wraps: false, of }
}

const fn last_digits(width: usize, of: fn(NaiveDateTime) -> u32) -> Field {
    Field::Number { width, wraps: true, of }
}

fn year(time: NaiveDateTime) -> u32 {
    time.year_ce().1
}

fn iso_year(time: NaiveDateTime) -> u32 {
    let year = time.iso_week().year();
    year.unsigned_abs() + u32::from(year <= 0)
}

fn month_name(time: NaiveDateTime) -> &'static str {
    Month::try_from(time.month() as u8).expect("a date's month").name()
}

fn day_name(time: NaiveDateTime) -> &'static str {
    DAYS[time.weekday().num_days_from_monday() as usize]
}

const MERIDIEM: Field = Field::Word { width: 0, of: |time| if time.hour12().0 { "PM" } else { "AM" } };
const DOTTED: Field = Field::Word { width: 0, of: |time| if time.hour12().0 { "P.M." } else { "A.M." } };

/// Each comes before those that it starts with.
const FIELDS: &[(&str, Field)] = &[
    ("YYYY", number(4, year)),
    ("YYY", last_digits(3, year)),
    ("YY", last_digits(2, year)),
    ("Y", last_digits(1, year)),
    ("IYYY", number(4, iso_year)),
    ("IYY", last_digits(3, iso_year)),
    ("IY", last_digits(2, iso_year)),
    ("IW", number(2, |time| time.iso_week().week())),
    ("IDDD", number(3, |time| time.iso_week().week0() * 7 + time.weekday().number_from_monday())),
    ("ID", number(1, |time| time.weekday().number_from_monday())),
    ("I", last_digits(1, iso_year)),
    ("CC", number(2, |time| year(time).div_ceil(100))),
    ("Q", number(1, |time| time.quarter())),
    ("MONTH", Field::Word { width: NAME_WIDTH, of: month_name }),
    ("MON", Field::Word { width: 0, of: |time| &month_name(time)[..3] }),
    ("MM", number(2, |time| time.month())),
    ("WW", number(2, |time| time.ordinal().div_ceil(7))),
    ("W", number(1, |time| time.day().div_ceil(7))),
    ("DAY", Field::Word { width: NAME_WIDTH, of: day_name }),
    ("DY", Field::Word { width: 0, of: |time| &day_name(time)[..3] }),
    ("DDD", number(3, |time| time.ordinal())),
    ("DD", number(2, |time| time.day())),
    ("D", number(1, |time| time.weekday().number_from_sunday())),
    ("J", number(1, |time| (time.num_days_from_ce() + 1_721_425).unsigned_abs())),
    ("HH24", number(2, |time| time.hour())),
    ("HH12", number(2, |time| time.hour12().1)),
    ("HH", number(2, |time| time.hour12().1)),
    ("MI", number(2, |time| time.minute())),
    ("SSSSS", number(1, |time| time.num_seconds_from_midnight())),
    ("SSSS", number(1, |time| time.num_seconds_from_midnight())),
    ("SS", number(2, |time| time.second())),
    ("MS", number(3, |time| time.nanosecond() / 1_000_000)),
    ("FF3", number(3, |time| time.nanosecond() / 1_000_000)),
    ("US", number(6, |time| time.nanosecond() / 1000)),
    ("FF6", number(6, |time| time.nanosecond() / 1000)),
    ("AM", MERIDIEM),
    ("PM", MERIDIEM),
    ("A.M.", DOTTED),
    ("P.M.", DOTTED),
    ("OF", Field::Offset(|east_s| Zone::offset_text(east_s / 60 * 60))),
    (
        "TZH",
        Field::Offset(|east_s| format!("{}{:02}", if east_s < 0 { '-' } else { '+' }, east_s.abs() / 3600)),
    ),
    ("TZM", Field::Offset(|east_s| format!("{:02}", east_s.abs() / 60 % 60))),
    ("TZ", Field::ZoneName),
];
/// PostgreSQL knows these too, so they must not be taken for plain text.
const REFUSED: &[&str] =
    &["Y,YYY", "\\", "AD", "A.D.", "BC", "B.C.", "RM", "FF1", "FF2", "FF4", "FF5", "FX", "TM"];

pub(super) enum Item {
    Plain(char),
    Field {
        name: &'static str,
        field: Field,
        written: String,
        /// FM: without padding.
        is_tight: bool,
        /// TH or th.
        ordinal: Option<String>,
    },
}

pub struct Template(pub(super) Vec<Item>);

/// A pattern is in capitals or in lower case. A name may also have one capital.
fn strip<'a>(text: &'a str, pattern: &str, is_name: bool) -> Option<(&'a str, &'a str)> {
    let (written, rest) = text.split_at_checked(pattern.len())?;
    let is_lower = |part: &str| !part.contains(char::is_uppercase);
    let is_cased =
        written == pattern || is_lower(written) || is_name && written.get(1..).is_some_and(is_lower);
    (written.eq_ignore_ascii_case(pattern) && is_cased).then_some((written, rest))
}

impl Template {
    pub fn period(&self) -> Option<Unit> {
        self.0.iter().try_fold(Unit::Year, |period, item| {
            let Item::Field { name, .. } = item else { return Some(period) };
            Some(period.min(match *name {
                "YYYY" | "YY" => Unit::Year,
                "Q" | "MONTH" | "MON" | "MM" => Unit::Month,
                "IYYY" | "IW" | "ID" | "WW" | "W" | "DAY" | "DY" | "DDD" | "DD" | "D" | "J" => Unit::Day,
                _ => return None,
            }))
        })
    }

    pub fn new(text: &str) -> Result<Template> {
        let (mut items, mut rest) = (Vec::new(), text);
        while let Some(first) = rest.chars().next() {
            let tight = strip(rest, "FM", false).map(|(_, after)| after);
            let start = tight.unwrap_or(rest);
            let found = FIELDS.iter().find_map(|&(name, field)| {
                Some((name, field, strip(start, name, ["MONTH", "MON", "DAY", "DY"].contains(&name))?))
            });
            let is_refused = REFUSED.iter().any(|name| strip(start, name, false).is_some());
            rest = match found {
                _ if is_refused => return not_impl_err!("the template '{start}'"),
                Some((name, field, (written, after))) => {
                    let suffix = strip(after, "TH", false);
                    let (written, ordinal) = (written.into(), suffix.map(|(written, _)| written.into()));
                    // A fraction's first zeros are no padding.
                    let is_tight = tight.is_some() && !["MS", "US", "FF3", "FF6"].contains(&name);
                    items.push(Item::Field { name, field, written, is_tight, ordinal });
                    suffix.map_or(after, |(_, after)| after)
                }
                None if tight.is_some() => start,
                None if first == '"' => {
                    let (quoted, after) = rest[1..].split_once('"').unwrap_or((&rest[1..], ""));
                    items.extend(quoted.chars().map(Item::Plain));
                    after
                }
                None => {
                    items.push(Item::Plain(first));
                    &rest[first.len_utf8()..]
                }
            };
        }
        Ok(Template(items))
    }

    /// `us` is an instant if there is a `zone`, and else a local time.
    pub fn format(&self, us: i64, zone: Option<&Zone>, out: &mut String) -> Result<()> {
        let out_of_range = || wrap(Code::OutOfRange.error("timestamp out of range"));
        let east_s = zone.map_or(0, |zone| zone.east_s(us));
        let time =
            timestamp_us_to_datetime(us.saturating_add(east_s * 1_000_000)).ok_or_else(out_of_range)?;
        for item in &self.0 {
            let (name, field, written, padding, ordinal) = match item {
                Item::Plain(character) => {
                    out.push(*character);
                    continue;
                }
                Item::Field { name, field, written, is_tight, ordinal } => {
                    (*name, *field, written, usize::from(!is_tight), ordinal)
                }
            };
            let start = out.len();
            match field {
                Field::Number { width, wraps, of } => {
                    let value = if wraps { of(time) % 10u32.pow(width as u32) } else { of(time) };
                    out.extend((name == "CC" && !time.year_ce().0).then_some('-'));
                    write!(out, "{value:0width$}", width = width * padding)?;
                    out.extend(ordinal.as_ref().map(|case| cased_like(case, ordinal_suffix(value))));
                }
                Field::Word { width, of } => write!(out, "{:width$}", of(time), width = width * padding)?,
                Field::Offset(text) => out.push_str(&text(east_s)),
                Field::ZoneName => out.extend(zone.map(|zone| zone.abbreviation(us))),
            }
            match field {
                Field::Number { .. } => {}
                _ if written == name => out[start..].make_ascii_uppercase(),
                _ if written.starts_with(char::is_lowercase) => out[start..].make_ascii_lowercase(),
                _ => {}
            }
        }
        Ok(())
    }

    /// Microseconds since 1970 on the local clock, and its seconds east of UTC if the text has them. As in PostgreSQL,
    /// the text may end before the template does.
    pub fn parse(&self, text: &str) -> Result<(i64, Option<i64>)> {
        let invalid = || wrap(Code::InvalidData.error(format!("'{text}' does not fit the template")));
        let (mut year, mut month, mut day, mut hour, mut minute, mut second, mut us) =
            (0, 1, 1, None, 0, 0, 0);
        let (mut rest, mut is_afternoon) = (text.trim_start(), None);
        let (mut week, mut weekday, mut has_weeks, mut has_months) = (0, Weekday::Mon, false, false);
        let (mut is_west, mut zone_hours, mut zone_minutes) = (false, None, None);
        for (position, item) in self.0.iter().enumerate() {
            let (name, field) = match item {
                _ if rest.is_empty() => break,
                Item::Plain(plain) => {
                    let stands_for = |c: char| plain.is_alphanumeric() || !c.is_alphanumeric();
                    rest = rest.strip_prefix(stands_for).unwrap_or(rest);
                    continue;
                }
                Item::Field { name, ordinal: Some(_), .. } => return not_impl_err!("reading {name}TH"),
                Item::Field { name, field, .. } => (*name, *field),
            };
            rest = rest.trim_start();
            if name == "TZH" {
                is_west = rest.starts_with('-');
                rest = rest.strip_prefix(['+', '-']).unwrap_or(rest);
            }
            has_weeks |= matches!(name, "IYYY" | "IW" | "ID");
            has_months |= matches!(name, "YYYY" | "YY" | "MM" | "MON" | "MONTH" | "DD");
            // A number ends at its width only if another field follows at once.
            let is_packed = matches!(self.0.get(position + 1), Some(Item::Field { .. }));
            let length = match field {
                Field::Number { width, .. } if is_packed => run(rest, u8::is_ascii_digit).min(width),
                Field::Offset(_) if is_packed => run(rest, u8::is_ascii_digit).min(2),
                Field::Number { .. } | Field::Offset(_) => run(rest, u8::is_ascii_digit),
                _ => run(rest, u8::is_ascii_alphabetic),
            };
            let word;
            (word, rest) = rest.split_at(length);
            let value = || word.parse::<u32>().map_err(|_| invalid());
            match name {
                "YYYY" | "IYYY" => year = value()?,
                "YY" if length > 2 => year = value()?,
                "YY" => year = value().map(|short| short + if short < 70 { 2000 } else { 1900 })?,
                "MM" => month = value()?,
                "MON" | "MONTH" => month = word.parse::<Month>().map_err(|_| invalid())?.number_from_month(),
                "DD" => day = value()?,
                "DY" | "DAY" => weekday = word.parse().map_err(|_| invalid())?,
                "IW" => week = value()?,
                "ID" => {
                    weekday = u8::try_from(value()?.wrapping_sub(1))
                        .ok()
                        .and_then(|days| days.try_into().ok())
                        .unwrap_or(Weekday::Sun)
                }
                "TZH" if value()? < 16 => zone_hours = Some(value()?),
                "TZM" if value()? < 60 => zone_minutes = Some(value()?),
                "HH24" => hour = Some(value()?),
                "HH" | "HH12" => {
                    hour = Some(value()?);
                    is_afternoon.get_or_insert(false);
                }
                "AM" | "PM" if word.eq_ignore_ascii_case("am") => is_afternoon = Some(false),
                "AM" | "PM" if word.eq_ignore_ascii_case("pm") => is_afternoon = Some(true),
                "MI" => minute = value()?,
                "SS" => second = value()?,
                // Further digits than it has make it a count, and no fraction.
                "MS" if length > 3 => us = Some(value()?).filter(|ms| *ms < 1000).ok_or_else(invalid)? * 1000,
                "MS" | "US" if length <= 6 => us = value()? * 10u32.pow(6 - length as u32),
                "AM" | "PM" | "MS" | "US" | "TZH" | "TZM" => return Err(invalid()),
                _ => return not_impl_err!("reading {name} by a template"),
            }
        }
        let hour = match (hour, is_afternoon) {
            (_, None) => hour.unwrap_or(0),
            (Some(hour @ 1..=12), Some(is_afternoon)) => hour % 12 + 12 * u32::from(is_afternoon),
            _ => {
                let message = format!("the hour in '{text}' is invalid for the 12-hour clock");
                return Err(wrap(Code::InvalidDatetime.error(message)));
            }
        };
        if has_weeks && has_months {
            return Err(wrap(Code::InvalidDatetime.error("invalid combination of date conventions")));
        }
        let date = i32::try_from(year).ok().and_then(|year| match week {
            0 => NaiveDate::from_ymd_opt(year, month, day),
            _ => NaiveDate::from_isoywd_opt(year, 1, weekday)?
                .checked_add_days(Days::new(7 * u64::from(week - 1))),
        });
        let minutes = zone_hours.map(|hours| 60 * hours).into_iter().chain(zone_minutes).reduce(|a, b| a + b);
        let east_s = minutes.map(|minutes| i64::from(minutes) * if is_west { -60 } else { 60 });
        let time = date.and_then(|date| date.and_hms_micro_opt(hour, minute, second, us));
        Ok((time.ok_or_else(invalid)?.and_utc().timestamp_micros(), east_s))
    }
}

fn run(text: &str, of: fn(&u8) -> bool) -> usize {
    text.bytes().take_while(of).count()
}

pub(super) fn ordinal_suffix(value: u32) -> &'static str {
    match (value % 100, value % 10) {
        (11..=13, _) => "th",
        (_, 1) => "st",
        (_, 2) => "nd",
        (_, 3) => "rd",
        _ => "th",
    }
}

pub(super) fn cased_like(written: &str, lower: &str) -> String {
    if written.starts_with(char::is_uppercase) { lower.to_ascii_uppercase() } else { lower.into() }
}
