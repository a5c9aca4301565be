//! Cuts the text of a date, a time or an interval into fields, by their looks alone.
//!
//! ```text
//! jan   8,      1999-01-08  04:05:06.7  -08:00  europe/oslo
//! Word  Number  Joined      Clock       Signed  Joined
//! ```

use berth_types::{Code, Error};

use super::calendar::{HOUR_US, MINUTE_US, SECOND_US};
use super::excerpt;
use super::keyword::keyword;

const FIELDS_MAX: usize = 25;
const TEXT_BYTES_MAX: usize = 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Field<'a> {
    /// Digits, with one point at most.
    Number(&'a str),
    /// Digits with colons.
    Clock(&'a str),
    /// Parts with `-`, `/` or `.` between them: a date, or a zone's name.
    Joined(&'a str),
    /// An offset from UTC, or an amount. The text is what follows the sign.
    Signed {
        is_negative: bool,
        text: &'a str,
    },
    Word(&'a str),
}

/// What is wrong with a text. The error that quotes it is only made at the end.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    Syntax,
    Range,
    Offset,
    Zone,
    /// PostgreSQL reads it.
    Unsupported(&'static str),
}

pub type Read<T> = Result<T, Flaw>;

impl Flaw {
    pub fn error(self, kind: &str, text: &str) -> Error {
        let text = excerpt(text);
        match self {
            Flaw::Syntax => Code::InvalidDatetime.error(format!("invalid input for type {kind}: \"{text}\"")),
            Flaw::Range => Code::DatetimeOverflow.error(format!("{kind} out of range: \"{text}\"")),
            Flaw::Offset => {
                Code::DatetimeOverflow.error(format!("time zone offset out of range: \"{text}\""))
            }
            Flaw::Zone => Code::InvalidSetting.error(format!("time zone not recognized in \"{text}\"")),
            Flaw::Unsupported(what) => {
                Code::Unsupported.error(format!("not supported: {what}, in \"{text}\""))
            }
        }
    }
}

pub fn require(holds: bool, otherwise: Flaw) -> Read<()> {
    if holds { Ok(()) } else { Err(otherwise) }
}

pub fn lower_case(text: &str) -> Read<String> {
    let text = text.trim_ascii();
    require(text.len() <= TEXT_BYTES_MAX && text.is_ascii(), Flaw::Syntax)?;
    Ok(text.to_ascii_lowercase())
}

/// `text` comes from [`lower_case`]. A keyword ends before a digit, where a zone such as `est5edt` goes on.
pub fn split(text: &str) -> Read<Vec<Field<'_>>> {
    let at = |position: usize| text.as_bytes().get(position).copied().unwrap_or(0);
    let past = |from: usize, test: &dyn Fn(u8) -> bool| {
        from + text.bytes().skip(from).take_while(|byte| test(*byte)).count()
    };
    let digits_or = |from, more: &[u8]| past(from, &|byte| byte.is_ascii_digit() || more.contains(&byte));
    let name_or =
        |from, more: &[u8]| past(from, &|byte| byte.is_ascii_alphanumeric() || more.contains(&byte));
    let (mut fields, mut start) = (Vec::new(), 0);
    while start < text.len() {
        let (kind, end): (fn(_) -> _, _) = match at(start) {
            b'0'..=b'9' => {
                let end = digits_or(start, b"");
                match at(end) {
                    b':' => (Field::Clock, digits_or(end, b":.")),
                    mark @ (b'-' | b'/' | b'.') => match digits_or(end + 1, b"") {
                        second if second == end + 1 => (Field::Joined, name_or(end, &[mark])),
                        second if at(second) == mark => (Field::Joined, digits_or(second, &[mark])),
                        second if mark == b'.' => (Field::Number, second),
                        second => (Field::Joined, second),
                    },
                    _ => (Field::Number, end),
                }
            }
            b'.' => (Field::Number, digits_or(start + 1, b"")),
            b'a'..=b'z' => {
                let end = past(start, &|byte| byte.is_ascii_alphabetic());
                let goes_on = match at(end) {
                    b'+' | b'0'..=b'9' => keyword(&text[start..end]).is_none(),
                    next => b"-/.".contains(&next),
                };
                if goes_on { (Field::Joined, name_or(end, b"+-/_.:")) } else { (Field::Word, end) }
            }
            sign @ (b'+' | b'-') => {
                start = past(start + 1, &|byte| byte.is_ascii_whitespace());
                if sign == b'-' && text[start..].starts_with("infinity") {
                    continue;
                }
                require(at(start).is_ascii_digit(), Flaw::Syntax)?;
                let end = digits_or(start, b":.-");
                match sign {
                    b'-' => (|text| Field::Signed { is_negative: true, text }, end),
                    _ => (|text| Field::Signed { is_negative: false, text }, end),
                }
            }
            other => {
                require(other.is_ascii_whitespace() || other.is_ascii_punctuation(), Flaw::Syntax)?;
                start += 1;
                continue;
            }
        };
        fields.push(kind(&text[start..end]));
        start = end;
    }
    require(fields.len() <= FIELDS_MAX, Flaw::Syntax)?;
    Ok(fields)
}

/// The number that a text starts with, which is 0 if there is none, and the rest.
pub fn leading_number(text: &str) -> Read<(i64, &str)> {
    let (digits, rest) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    Ok((if digits.is_empty() { 0 } else { digits.parse().map_err(|_| Flaw::Range)? }, rest))
}

/// Of a point and its digits, or of nothing.
pub fn fraction(text: &str) -> Read<f64> {
    match text {
        "" | "." => Ok(0.0),
        _ => text.parse().ok().filter(|_| text.starts_with('.') && !text.contains('e')).ok_or(Flaw::Syntax),
    }
}

/// PostgreSQL rounds a double, so which way a half goes depends on its binary digits.
pub fn fraction_us(text: &str) -> Read<i64> {
    Ok((fraction(text)? * 1e6).round_ties_even() as i64)
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Clock {
    pub hours: i64,
    pub minutes: i64,
    pub seconds: i64,
    pub us: i64,
}

impl Clock {
    /// Two parts are hours and minutes, unless they have a fraction or `ends_in_seconds`.
    pub fn read(text: &str, ends_in_seconds: bool) -> Read<Clock> {
        let (first, rest) = leading_number(text)?;
        let (second, rest) = leading_number(rest.strip_prefix(':').ok_or(Flaw::Syntax)?)?;
        let clock = match rest.strip_prefix(':') {
            Some(rest) => {
                let (seconds, rest) = leading_number(rest)?;
                Clock { hours: first, minutes: second, seconds, us: fraction_us(rest)? }
            }
            None if rest.is_empty() && !ends_in_seconds => {
                Clock { hours: first, minutes: second, seconds: 0, us: 0 }
            }
            None => Clock { hours: 0, minutes: first, seconds: second, us: fraction_us(rest)? },
        };
        require(clock.minutes < 60 && clock.seconds <= 60, Flaw::Range)?;
        Ok(clock)
    }

    pub fn total_us(self) -> Read<i64> {
        let rest = self.minutes * MINUTE_US + self.seconds * SECOND_US + self.us;
        self.hours.checked_mul(HOUR_US).and_then(|us| us.checked_add(rest)).ok_or(Flaw::Range)
    }
}
