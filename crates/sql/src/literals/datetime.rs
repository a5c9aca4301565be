//! Dates, times and timestamps.
//!
//! The fields are read from left to right, and what a number means depends on the parts that are known by
//! then: in `jan 8 99 0405` they are the day, the year and the time. No part may be given twice.

use berth_types::Result;

use super::Zone;
use super::calendar::{DAY_US, Date, EPOCH_JULIAN_DAY, SECOND_US};
use super::fields::{self, Clock, Field, Flaw, Read, fraction, fraction_us, leading_number, require};
use super::keyword::{Keyword, keyword};

/// PostgreSQL goes on to 294276, but Arrow's functions end here.
const YEAR_MAX: i64 = 262_000;

/// Whether a date of these days since 1970 can be written.
pub fn is_date(days: i64) -> bool {
    (-EPOCH_JULIAN_DAY..Date { year: YEAR_MAX + 1, month: 1, day: 1 }.days()).contains(&days)
}

/// The same for microseconds. An instant may be a day beyond in UTC.
pub fn is_timestamp(us: i64, is_instant: bool) -> bool {
    let (days, slack) = (us.div_euclid(DAY_US), i64::from(is_instant));
    is_date(days - slack) || is_date(days + slack)
}

/// A time or a zone after the date is ignored: JDBC sends `2026-01-31 +01`.
pub fn date(text: &str) -> Result<i32> {
    Ok(written(text).map_err(|flaw| flaw.error("date", text))?.days as i32)
}

/// A zone may be written, and is ignored.
pub fn timestamp(text: &str) -> Result<i64> {
    Ok(written(text).map_err(|flaw| flaw.error("timestamp", text))?.local_us())
}

/// It is in the `session`'s zone unless it names another.
pub fn timestamptz(text: &str, session: &Zone) -> Result<i64> {
    let written = written(text).map_err(|flaw| flaw.error("timestamptz", text))?;
    match &written.place {
        Some(Place::Offset { east_s }) => Ok(written.local_us() - east_s * SECOND_US),
        Some(Place::Zone(zone)) => zone.instant(written.local_us()),
        None => session.instant(written.local_us()),
    }
}

/// Microseconds since midnight, up to and with 24:00.
pub fn time(text: &str) -> Result<i64> {
    let read = || {
        let parts = Parts::read(&fields::lower_case(text)?, true)?;
        let Clock { minutes, seconds, .. } = parts.clock.ok_or(Flaw::Syntax)?;
        let is_dated = parts.has_date() && parts.days().is_ok();
        require(
            is_dated || !matches!(&parts.place, Some(Place::Zone(zone)) if zone.needs_date()),
            Flaw::Syntax,
        )?;
        let us = parts.time_us()?;
        require(minutes < 60 && seconds <= 60 && us <= DAY_US && is_dated == parts.has_date(), Flaw::Range)?;
        Ok(us)
    };
    read().map_err(|flaw: Flaw| flaw.error("time", text))
}

struct Written {
    days: i64,
    time_us: i64,
    place: Option<Place>,
}

enum Place {
    Offset { east_s: i64 },
    Zone(Zone),
}

impl Written {
    fn local_us(&self) -> i64 {
        self.days * DAY_US + self.time_us
    }
}

fn written(text: &str) -> Read<Written> {
    if let Some(written) = iso(text.as_bytes()) {
        return Ok(written);
    }
    let text = fields::lower_case(text)?;
    if text == "epoch" {
        return Ok(Written { days: 0, time_us: 0, place: Some(Place::Offset { east_s: 0 }) });
    }
    let parts = Parts::read(&text, false)?;
    Ok(Written { days: parts.days()?, time_us: parts.time_us()?, place: parts.place })
}

/// The form that nearly all loaded data has, read without allocating: `2026-01-31[ 10:00[:00[.5]][+01[:00]|Z]]`.
fn iso(text: &[u8]) -> Option<Written> {
    fn number(digits: &[u8]) -> Option<i64> {
        digits
            .iter()
            .try_fold(0, |sum, digit| digit.is_ascii_digit().then(|| sum * 10 + i64::from(digit - b'0')))
    }
    let below = |limit: i64, digits: [u8; 2]| number(&digits).filter(|value| *value < limit);
    let &[y0, y1, y2, y3, b'-', m0, m1, b'-', d0, d1, ref rest @ ..] = text else { return None };
    let date = Date { year: number(&[y0, y1, y2, y3])?, month: number(&[m0, m1])?, day: number(&[d0, d1])? };
    let days = (date.year > 0 && date.exists()).then(|| date.days())?;
    let &[b' ' | b'T', h0, h1, b':', m0, m1, ref rest @ ..] = rest else {
        return rest.is_empty().then_some(Written { days, time_us: 0, place: None });
    };
    let (seconds, rest) = match *rest {
        [b':', s0, s1, ref rest @ ..] => (below(60, [s0, s1])?, rest),
        // With a fraction, two parts are minutes and seconds.
        [b'.', ..] => return None,
        _ => (0, rest),
    };
    let seconds = below(24, [h0, h1])? * 3600 + below(60, [m0, m1])? * 60 + seconds;
    let (us, rest) = match rest {
        [b'.', rest @ ..] => {
            let (digits, rest) =
                rest.split_at(rest.iter().take(9).take_while(|byte| byte.is_ascii_digit()).count());
            let ns = number(digits)? * 10i64.pow(9 - digits.len() as u32);
            // An exact half is left to `fraction_us`.
            ((ns % 1000 != 500).then_some((ns + 500) / 1000)?, rest)
        }
        _ => (0, rest),
    };
    let offset = |sign: u8, hours, minutes| {
        let seconds = below(16, hours)? * 3600 + below(60, minutes)? * 60;
        Some(Place::Offset { east_s: if sign == b'-' { -seconds } else { seconds } })
    };
    let place = match *rest {
        [] => None,
        [b'Z'] => Some(Place::Offset { east_s: 0 }),
        [sign @ (b'+' | b'-'), h0, h1] => Some(offset(sign, [h0, h1], *b"00")?),
        [sign @ (b'+' | b'-'), h0, h1, b':', m0, m1] => Some(offset(sign, [h0, h1], [m0, m1])?),
        _ => return None,
    };
    Some(Written { days, time_us: seconds * SECOND_US + us, place })
}

#[derive(Default)]
struct Parts {
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    /// Of one or two digits, and so between 1970 and 2069.
    is_year_short: bool,
    is_month_named: bool,
    is_day_of_year: bool,
    is_julian: bool,
    clock: Option<Clock>,
    place: Option<Place>,
    weekday: Option<()>,
    is_afternoon: Option<bool>,
    is_before_christ: Option<bool>,
}

fn once<T>(part: &mut Option<T>, value: T) -> Read<()> {
    require(part.replace(value).is_none(), Flaw::Syntax)
}

impl Parts {
    fn read(text: &str, is_time_only: bool) -> Read<Parts> {
        let (fields, mut parts) = (fields::split(text)?, Parts::default());
        let starts_with_date = matches!(fields[..], [_, Field::Clock(_), ..] | [_, .., Field::Joined(_)]);
        let mut label = None;
        for (position, field) in fields.iter().enumerate() {
            let takes_date = !is_time_only || position == 0 && starts_with_date;
            match (*field, label.take()) {
                (Field::Number(text), Some(Keyword::JulianDayFollows)) => parts.julian_day(text)?,
                (_, Some(Keyword::JulianDayFollows)) => {
                    return Err(Flaw::Unsupported("this form of Julian day"));
                }
                (Field::Clock(text), _) => {
                    let clock = Clock::read(text, false)?;
                    require(clock.total_us()? <= DAY_US, Flaw::Range)?;
                    once(&mut parts.clock, clock)?;
                }
                (Field::Number(text), Some(_)) => parts.packed_time(text)?,
                (Field::Joined(text), Some(_)) => parts.packed_time_and_offset(text)?,
                (_, Some(_)) => return Err(Flaw::Syntax),
                (Field::Number(text), None)
                    if is_time_only
                        && takes_date
                        && text.contains('.')
                        && matches!(fields[..], [.., Field::Joined(_)]) =>
                {
                    parts.date(text)?
                }
                (Field::Number(text), None) if is_time_only => parts.packed_time(text)?,
                (Field::Number(text), None) => parts.number(text)?,
                (Field::Joined(text), None) if takes_date && parts.month.and(parts.day).is_none() => {
                    parts.date(text)?
                }
                (Field::Joined(text), None) if text.as_bytes()[0].is_ascii_digit() => {
                    parts.packed_time_and_offset(text)?
                }
                (Field::Joined(name), None) => once(&mut parts.place, region(name)?)?,
                (Field::Signed { is_negative, text }, None) => {
                    once(&mut parts.place, offset(is_negative, text)?)?
                }
                (Field::Word(word), None) => label = parts.word(word, is_time_only)?,
            }
        }
        require(label != Some(Keyword::TimeFollows), Flaw::Syntax)?;
        Ok(parts)
    }

    fn has_date(&self) -> bool {
        self.year.or(self.month).or(self.day).is_some()
    }

    fn has_whole_date(&self) -> bool {
        self.year.and(self.month).and(self.day).is_some()
    }

    /// Returns the word if it labels the next field.
    fn word(&mut self, word: &str, is_time_only: bool) -> Read<Option<Keyword>> {
        match keyword(word) {
            None => once(&mut self.place, Place::Zone(Zone::named(word).map_err(|_| Flaw::Syntax)?))?,
            Some(Keyword::Month(_) | Keyword::Weekday) if is_time_only => return Err(Flaw::Syntax),
            Some(Keyword::Month(month)) => {
                // In `8 jan`, the 8 was taken for a month.
                if !self.is_month_named && self.day.is_none() {
                    self.day = self.month.take_if(|day| (1..=31).contains(day));
                }
                self.is_month_named = true;
                once(&mut self.month, month)?;
            }
            Some(Keyword::Weekday) => once(&mut self.weekday, ())?,
            Some(Keyword::Afternoon(is_so)) => once(&mut self.is_afternoon, is_so)?,
            Some(Keyword::BeforeChrist(is_so)) => once(&mut self.is_before_christ, is_so)?,
            Some(Keyword::MidnightInUtc) => {
                once(&mut self.clock, Clock::default())?;
                once(&mut self.place, Place::Offset { east_s: 0 })?;
            }
            Some(Keyword::TimeFollows) if !is_time_only && !self.has_whole_date() => {
                return Err(Flaw::Syntax);
            }
            label @ Some(Keyword::TimeFollows | Keyword::JulianDayFollows) => return Ok(label),
            Some(Keyword::Filler) => {}
            Some(Keyword::Unsupported(what)) => return Err(Flaw::Unsupported(what)),
        }
        Ok(None)
    }

    /// A field such as `1999-01-08`, `1/8/99` or `08-jan-1999`. Only a zone may come before it.
    fn date(&mut self, text: &str) -> Read<()> {
        let pieces =
            || text.split(|mark: char| !mark.is_ascii_alphanumeric()).filter(|piece| !piece.is_empty());
        let is_word = |piece: &&str| piece.as_bytes()[0].is_ascii_alphabetic();
        let is_mixed = |piece: &str| piece.contains(char::is_alphabetic) && piece.contains(char::is_numeric);
        require(!pieces().any(is_mixed), Flaw::Unsupported("digits and letters with nothing between them"))?;
        for word in pieces().filter(is_word) {
            let Some(Keyword::Month(month)) = keyword(word) else { return Err(Flaw::Syntax) };
            once(&mut self.month, month)?;
        }
        let has_name = pieces().any(|piece| is_word(&piece));
        pieces().filter(|piece| !is_word(piece)).try_for_each(|digits| self.date_part(digits, has_name))?;
        let is_first = self.clock.is_none()
            && self.weekday.is_none()
            && self.is_afternoon.or(self.is_before_christ).is_none();
        require(self.has_whole_date() && is_first, Flaw::Syntax)
    }

    fn number(&mut self, text: &str) -> Read<()> {
        match text.find('.') {
            Some(_) if !self.has_date() => self.date(text),
            Some(3..) => self.packed_time(text),
            Some(_) if self.has_whole_date() => Err(Flaw::Syntax),
            Some(_) => Err(Flaw::Unsupported("a fraction in a date")),
            None if text.len() >= 6
                && !self.has_whole_date()
                && (!self.has_date() || self.clock.is_none()) =>
            {
                let (year, rest) = text.split_at(text.len() - 4);
                self.is_year_short = year.len() == 2;
                once(&mut self.year, small(year)?)?;
                once(&mut self.month, small(&rest[..2])?)?;
                once(&mut self.day, small(&rest[2..])?)
            }
            None => self.date_part(text, self.is_month_named),
        }
    }

    /// The month comes first, then the day, unless the year stands out by having three digits or more.
    fn date_part(&mut self, digits: &str, is_month_named: bool) -> Read<()> {
        let (value, is_long, had_year) = (small(digits)?, digits.len() >= 3, self.year.is_some());
        let part = match (self.year, self.month, self.day) {
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&value) => {
                (self.month, self.is_day_of_year) = (Some(1), true);
                &mut self.day
            }
            (None, None, None) if is_long => &mut self.year,
            (None, Some(_), None) if is_long && is_month_named => &mut self.year,
            (_, None, None) | (None, None, Some(_)) => &mut self.month,
            (_, Some(_), None) => &mut self.day,
            (None, Some(_), Some(_)) => &mut self.year,
            (Some(_), Some(_), Some(_)) => return self.packed_time(digits),
            (Some(_), None, Some(_)) => return Err(Flaw::Syntax),
        };
        *part = Some(value);
        self.is_year_short |= !had_year && self.year.is_some() && !is_long;
        Ok(())
    }

    /// `hhmm` or `hhmmss`, with or without a fraction.
    fn packed_time(&mut self, text: &str) -> Read<()> {
        let (digits, rest) = text.split_at(text.find('.').unwrap_or(text.len()));
        require(matches!(digits.len(), 4 | 6), Flaw::Syntax)?;
        let pair = |at: usize| digits.get(at..at + 2).map_or(Ok(0), small);
        once(
            &mut self.clock,
            Clock { hours: pair(0)?, minutes: pair(2)?, seconds: pair(4)?, us: fraction_us(rest)? },
        )
    }

    /// `040506-08` looks like a date.
    fn packed_time_and_offset(&mut self, text: &str) -> Read<()> {
        let (time, west) = text.split_once('-').filter(|_| self.clock.is_none()).ok_or(Flaw::Syntax)?;
        require(time.len() < 6 || self.has_date() == self.has_whole_date(), Flaw::Syntax)?;
        once(&mut self.place, offset(true, west)?)?;
        self.packed_time(time)
    }

    fn julian_day(&mut self, text: &str) -> Read<()> {
        let (digits, rest) = text.split_at(text.find('.').unwrap_or(text.len()));
        let Date { year, month, day } = Date::of(small(digits)? - EPOCH_JULIAN_DAY);
        require(!self.has_date(), Flaw::Syntax)?;
        (self.year, self.month, self.day, self.is_julian) = (Some(year), Some(month), Some(day), true);
        if rest.is_empty() {
            return Ok(());
        }
        once(&mut self.clock, Clock { us: (fraction(rest)? * DAY_US as f64) as i64, ..Clock::default() })
    }

    fn days(&self) -> Read<i64> {
        let (Some(year), Some(month), Some(day)) = (self.year, self.month, self.day) else {
            return Err(Flaw::Syntax);
        };
        let year = match year {
            _ if self.is_julian => year,
            1.. if self.is_before_christ == Some(true) => 1 - year,
            _ if self.is_year_short && self.is_before_christ != Some(true) => {
                year + if year < 70 { 2000 } else { 1900 }
            }
            0 => return Err(Flaw::Range),
            _ => year,
        };
        let date = Date { year, month, day };
        require((self.is_day_of_year || date.exists()) && date.days() >= -EPOCH_JULIAN_DAY, Flaw::Range)?;
        require(year <= YEAR_MAX, Flaw::Unsupported("years after 262000"))?;
        Ok(date.days())
    }

    fn time_us(&self) -> Read<i64> {
        let mut clock = self.clock.unwrap_or_default();
        if let Some(is_afternoon) = self.is_afternoon {
            require(clock.hours <= 12, Flaw::Range)?;
            clock.hours = clock.hours % 12 + 12 * i64::from(is_afternoon);
        }
        clock.total_us()
    }
}

/// A number that fits 32 bits.
fn small(digits: &str) -> Read<i64> {
    let (value, rest) = leading_number(digits)?;
    require(rest.is_empty() && !digits.is_empty(), Flaw::Syntax)?;
    require(value <= i32::MAX.into(), Flaw::Range)?;
    Ok(value)
}

fn region(name: &str) -> Read<Place> {
    // PostgreSQL takes nearly any word with a digit in it for a zone in POSIX's form.
    let has_digit = name.contains(|next: char| next.is_ascii_digit());
    Zone::of_region(name).map(Place::Zone).ok_or(if has_digit {
        Flaw::Unsupported("this time zone")
    } else {
        Flaw::Zone
    })
}

/// `h`, `hmm`, `h:mm` or `h:mm:ss`.
fn offset(is_west: bool, text: &str) -> Read<Place> {
    let (mut parts, mut rest) = ([0; 3], text);
    for (position, part) in parts.iter_mut().enumerate() {
        let Some(digits) = rest.strip_prefix(if position == 0 { "" } else { ":" }) else { break };
        (*part, rest) = leading_number(digits)?;
    }
    if text.len() > 2 && rest.is_empty() && !text.contains(':') {
        parts = [parts[0] / 100, parts[0] % 100, 0];
    }
    let [hours, minutes, seconds] = parts;
    require(hours < 16 && minutes < 60 && seconds < 60, Flaw::Offset)?;
    require(rest.is_empty(), Flaw::Syntax)?;
    let seconds = hours * 3600 + minutes * 60 + seconds;
    Ok(Place::Offset { east_s: if is_west { -seconds } else { seconds } })
}
