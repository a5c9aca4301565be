//! Intervals: `1 day 2 hours ago`, SQL's `1-2 3 4:05:06`, and ISO 8601's `P1Y2M3DT4H`.

use berth_types::Result;

use super::Unit;
use super::calendar::{DAY_US, rounded_us};
use super::fields::{self, Clock, Field, Flaw, Read, fraction, leading_number, require};

/// Its parts are kept apart, since neither a month nor a day has one length.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub us: i64,
}

impl Interval {
    /// Whether its hours come to over 292 years, where Arrow's nanoseconds end.
    pub fn is_long(self) -> bool {
        self.us.checked_mul(1000).is_none()
    }
}

/// What follows the text in `INTERVAL '1 2' DAY TO HOUR`. Its last unit is that of a bare number, and all that
/// is finer is cut off.
#[derive(Debug, Clone, Copy)]
pub struct Qualifier {
    pub first: Unit,
    pub last: Unit,
    /// Of the seconds' fraction.
    pub digits: u32,
}

impl Qualifier {
    pub const NONE: Qualifier = Qualifier { first: Unit::Year, last: Unit::Second, digits: 6 };

    pub fn apply(self, Interval { months, days, us }: Interval) -> Interval {
        match self.last.length_us() {
            None if self.last == Unit::Year => Interval { months: months / 12 * 12, days: 0, us: 0 },
            None => Interval { months, days: 0, us: 0 },
            Some(DAY_US) => Interval { months, days, us: 0 },
            _ if self.last == Unit::Second => {
                Interval { months, days, us: rounded_us(us, self.digits).unwrap_or(us) }
            }
            Some(length) => Interval { months, days, us: us / length * length },
        }
    }
}

pub fn interval(text: &str, qualifier: Qualifier) -> Result<Interval> {
    let sum = match fields::lower_case(text).and_then(|text| in_words(&text, qualifier)) {
        Err(Flaw::Syntax) => iso(text),
        other => other,
    };
    let interval = sum.and_then(Sum::total).map_err(|flaw| flaw.error("interval", text))?;
    Ok(qualifier.apply(interval))
}

/// A whole number, and a fraction with the same sign.
type Amount = (i64, f64);

/// Wide enough that no text overflows it.
#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    us: i128,
}

impl Sum {
    /// A fraction of a year is rounded to months. One of a month or a week becomes days, and then time.
    fn add(&mut self, (whole, fraction): Amount, unit: Unit) {
        let whole = i128::from(whole);
        let days = match (unit, unit.months(), unit.length_us()) {
            (Unit::Month, ..) => {
                self.months += whole;
                fraction * 30.0
            }
            (_, Some(months), _) => {
                self.months += whole * i128::from(months);
                self.months += (fraction * (months / 12) as f64 * 12.0).round_ties_even() as i128;
                0.0
            }
            (Unit::Day, ..) => {
                self.days += whole;
                fraction
            }
            (_, _, Some(length)) => {
                self.us += whole * i128::from(length);
                return self.add_us(fraction * length as f64);
            }
            _ => {
                self.days += whole * 7;
                fraction * 7.0
            }
        };
        self.days += days as i128;
        self.add_us(days.fract() * DAY_US as f64);
    }

    /// A half goes towards zero.
    fn add_us(&mut self, us: f64) {
        self.us += us as i128 + if us.fract().abs() > 0.5 { us.signum() as i128 } else { 0 };
    }

    fn total(self) -> Read<Interval> {
        let (Ok(months), Ok(days), Ok(us)) =
            (self.months.try_into(), self.days.try_into(), i64::try_from(self.us))
        else {
            return Err(Flaw::Range);
        };
        Ok(Interval { months, days, us })
    }
}

/// From right to left, so that each amount comes after its unit. No unit may be given twice.
fn in_words(text: &str, qualifier: Qualifier) -> Read<Sum> {
    let units = |finest: Unit, coarsest: Unit| (2u16 << coarsest as u16) - (1 << finest as u16);
    let ends_in_seconds = (qualifier.first, qualifier.last) == (Unit::Minute, Unit::Second);
    let (mut sum, mut given, mut is_ago) = (Sum::default(), 0, false);
    let mut unit = Some(qualifier.last);
    for field in fields::split(text)?.into_iter().rev() {
        let (sign, text) = match field {
            Field::Word("ago") => {
                (is_ago, unit) = (true, None);
                continue;
            }
            Field::Word(word) => {
                unit = Some(Unit::named(word).ok_or(Flaw::Syntax)?).filter(|unit| *unit != Unit::Quarter);
                continue;
            }
            Field::Signed { is_negative, text } => (if is_negative { -1 } else { 1 }, text),
            Field::Number(text) | Field::Clock(text) | Field::Joined(text) => (1, text),
        };
        let own = if text.contains(':') {
            // As in PostgreSQL, this replaces the time that a fraction of a day to its right has left.
            sum.us = (sign * Clock::read(text, ends_in_seconds)?.total_us()?).into();
            unit = Some(Unit::Day);
            units(Unit::Microsecond, Unit::Hour)
        } else {
            let (whole, rest) = leading_number(text)?;
            let amount = match rest.strip_prefix('-') {
                Some(months) => {
                    let (months, rest) = leading_number(months)?;
                    require(months < 12 && whole <= i32::MAX.into(), Flaw::Range)?;
                    require(rest.is_empty(), Flaw::Syntax)?;
                    unit = Some(Unit::Month);
                    (sign * (whole * 12 + months), 0.0)
                }
                None => (sign * whole, sign as f64 * fraction(rest)?),
            };
            let own = unit.ok_or(Flaw::Syntax)?;
            sum.add(amount, own);
            unit = Some(if own == Unit::Hour { Unit::Day } else { own });
            units(if own == Unit::Second && amount.1 != 0.0 { Unit::Microsecond } else { own }, own)
        };
        require(given & own == 0, Flaw::Syntax)?;
        given |= own;
    }
    require(given != 0, Flaw::Syntax)?;
    Ok(if is_ago { Sum { months: -sum.months, days: -sum.days, us: -sum.us } } else { sum })
}

fn iso(text: &str) -> Read<Sum> {
    let text = text.strip_prefix('P').filter(|rest| !rest.is_empty()).ok_or(Flaw::Syntax)?;
    let (date, time) = text.split_once('T').unwrap_or((text, ""));
    let date_units = [('Y', Unit::Year), ('M', Unit::Month), ('D', Unit::Day), ('W', Unit::Week)];
    let time_units = [('H', Unit::Hour), ('M', Unit::Minute), ('S', Unit::Second)];
    let mut sum = Sum::default();
    iso_half(date, &date_units, '-', "yyyymmdd".len(), &mut sum)?;
    iso_half(time, &time_units, ':', "hhmmss".len(), &mut sum)?;
    Ok(sum)
}

/// Amounts with their letters, or up to three amounts with `mark` between them, or with nothing.
fn iso_half(text: &str, units: &[(char, Unit)], mark: char, packed_digits: usize, sum: &mut Sum) -> Read<()> {
    let amount = |text: &str| {
        let is_plain = !text.starts_with('+') && !text.contains(char::is_alphabetic);
        let value: f64 = text.parse().ok().filter(|_| is_plain).ok_or(Flaw::Syntax)?;
        require(value.abs() <= 1e15, Flaw::Range)?;
        Ok((value as i64, value.fract()))
    };
    if text.is_empty() || text.ends_with(char::is_alphabetic) {
        for piece in text.split_inclusive(char::is_alphabetic) {
            let labelled =
                units.iter().find_map(|(letter, unit)| Some((piece.strip_suffix(*letter)?, *unit)));
            let (number, unit) = labelled.ok_or(Flaw::Syntax)?;
            sum.add(amount(number)?, unit);
        }
        return Ok(());
    }
    require(
        !text.starts_with('-') && !text.contains('.') || text.contains(mark) && mark == ':',
        Flaw::Unsupported("this form of ISO 8601"),
    )?;
    require(!text.contains("--"), Flaw::Unsupported("this form of ISO 8601"))?;
    let pieces: Vec<&str> = match text.len() == packed_digits
        && text.bytes().all(|byte| byte.is_ascii_digit())
    {
        true => vec![&text[..packed_digits - 4], &text[packed_digits - 4..][..2], &text[packed_digits - 2..]],
        false => text.splitn(3, mark).collect(),
    };
    pieces
        .into_iter()
        .zip(units)
        .try_for_each(|(piece, (_, unit))| amount(piece).map(|amount| sum.add(amount, *unit)))
}
