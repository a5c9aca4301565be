//! Durations as programs write them, respelt as SQL reads them.
//!
//! SQL passes over punctuation, gives a bare number a unit, and applies a sign to one part alone. So it finds a value in
//! `1.12:00:00`, `(1:30:00)`, `1,5 hours` and `-1h30m`, and each is wrong. Only the forms here are let through to it.

use std::sync::LazyLock;

use arrow::datatypes::TimeUnit;
use berth_sql::literals::{Interval, Qualifier, Unit, excerpt, interval};
use regex::{Match, Regex};

use super::doubt::Doubt;

/// Of the first number in `90` or `12:30`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum DurationUnit {
    Days,
    Hours,
    Minutes,
    Seconds,
    Milliseconds,
    Microseconds,
    Nanoseconds,
}

impl DurationUnit {
    pub fn nanoseconds(self) -> i64 {
        match self {
            DurationUnit::Days => 24 * DurationUnit::Hours.nanoseconds(),
            DurationUnit::Hours => 60 * DurationUnit::Minutes.nanoseconds(),
            DurationUnit::Minutes => 60 * DurationUnit::Seconds.nanoseconds(),
            DurationUnit::Seconds => 1_000_000_000,
            DurationUnit::Milliseconds => 1_000_000,
            DurationUnit::Microseconds => 1_000,
            DurationUnit::Nanoseconds => 1,
        }
    }
}

impl From<TimeUnit> for DurationUnit {
    fn from(unit: TimeUnit) -> DurationUnit {
        match unit {
            TimeUnit::Second => DurationUnit::Seconds,
            TimeUnit::Millisecond => DurationUnit::Milliseconds,
            TimeUnit::Microsecond => DurationUnit::Microseconds,
            TimeUnit::Nanosecond => DurationUnit::Nanoseconds,
        }
    }
}

/// An amount with its unit, a clock, or SQL's years and months.
static PART: LazyLock<Regex> = LazyLock::new(|| {
    let amount = r"(?<amount>[0-9]+(?:\.[0-9]+)?|\.[0-9]+) *(?<unit>[a-zA-Zµμ]+)?";
    let clock = r"(?<clock>[0-9]+(?::[0-9]{1,2}){1,2}(?:[.,][0-9]+)?)";
    pattern(&format!(
        r"^(?<gap>,? +(?:and +)?)?(?<sign>[-+])?(?:{clock}|(?<months>[0-9]+-[0-9]{{1,2}})|{amount})"
    ))
});
/// .NET's `1.12:00:00` and `1:12:00:00.0000000`, and Slurm's `1-12:00:00`.
static DAYS_AND_CLOCK: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r"^(-?)([0-9]+)([-.:])((?:[01]?[0-9]|2[0-3]):[0-9]{2}:[0-9]{2}(?:[.,][0-9]+)?)$")
});
/// Django counts this clock forwards from the days. The SQL standard, which may be written just so, counts it backwards.
static OF_DJANGO: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"^-[1-9][0-9]* [0-9]{2}:[0-9]{2}:[0-9]{2}(?:\.[0-9]{6})?$"));

/// Digits with the marks among them.
static DIGITS: LazyLock<Regex> = LazyLock::new(|| pattern(r"\.?[0-9]+(?:[.,:][0-9]+)*"));

struct Part<'a> {
    /// Something divides it from the one before.
    is_apart: bool,
    sign: &'a str,
    digits: &'a str,
    form: Form<'a>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Form<'a> {
    Number,
    WithUnit(&'a str),
    Clock,
    YearsAndMonths,
}

/// The numbers in which a point or a comma may stand between thousands. Those of a clock or of ISO 8601 have none.
pub fn amounts(text: &str) -> impl Iterator<Item = Match<'_>> {
    let is_open = text.contains(['.', ',']) && !text.trim_start_matches(['-', '+']).starts_with('P');
    DIGITS.find_iter(if is_open { text } else { "" }).filter(|it| !it.as_str().contains(':'))
}

/// Its [`amounts`] must have a decimal point, and nothing between thousands. What is out of range is left for SQL to refuse.
pub fn respell(text: &str, unit: Option<DurationUnit>) -> Result<String, Doubt> {
    let text = text.trim();
    if let Some(iso) = text.strip_prefix(['-', '+']).or(Some(text)).filter(|it| it.starts_with('P')) {
        let iso = iso.replace(',', ".");
        return if text.starts_with('-') { negated(&iso, text) } else { Ok(iso) };
    }
    if let Some((_, [sign, days, mark, clock])) = DAYS_AND_CLOCK.captures(text).map(|it| it.extract()) {
        if mark == ":" && days.len() > 1 && !clock.contains(['.', ',']) {
            return Err(refusal(
                text,
                "may begin with days, or be a timecode: write its days as in 10.02:03:04",
            ));
        }
        return Ok(format!("{sign}{days} days {sign}{}", clock.replace(',', ".")));
    }
    // Kotlin's, and PostgreSQL's verbose style.
    let negative = text.strip_prefix("-(").and_then(|it| it.strip_suffix(')')).or(text.strip_suffix(" ago"));
    let parts = parts(negative.unwrap_or(text).trim_start_matches("@ ")).ok_or_else(|| unknown(text))?;
    let words = (0..parts.len()).map(|at| Ok(parts[at].sign.to_owned() + &in_words(&parts, at, unit, text)?));
    let words = words.collect::<Result<Vec<_>, Doubt>>()?.join(" ");
    match (negative, has_one_sign_for_all(&parts, text)?) {
        (None, false) => Ok(words),
        (None, true) => negated(&words[1..], text),
        (Some(_), false) => negated(&words, text),
        (Some(_), true) => Err(unknown(text)),
    }
}

/// None unless it has some, and nothing else.
fn parts(mut text: &str) -> Option<Vec<Part<'_>>> {
    let mut parts = Vec::<Part>::new();
    while parts.is_empty() || !text.is_empty() {
        let found = PART.captures(text)?;
        let group = |name| found.name(name).map(|it| it.as_str());
        let (digits, form) = match (group("clock"), group("months"), group("amount")) {
            (Some(clock), ..) => (clock, Form::Clock),
            (_, Some(months), _) => (months, Form::YearsAndMonths),
            (.., amount) => (amount?, group("unit").map_or(Form::Number, Form::WithUnit)),
        };
        // The spaces after a bare number divide it from the next part.
        let length = if form == Form::Number { found[0].trim_end().len() } else { found[0].len() };
        let part = Part { is_apart: group("gap").is_some(), sign: group("sign").unwrap_or(""), digits, form };
        // Only amounts with units may touch, as in `1h30m`. `1h-2h` may be a range.
        let may_touch = |it: &Part| matches!(it.form, Form::WithUnit(_));
        let is_in_place = match parts.last() {
            None => !part.is_apart,
            Some(last) => part.is_apart || may_touch(last) && may_touch(&part) && part.sign.is_empty(),
        };
        parts.push(is_in_place.then_some(part)?);
        text = &text[length..];
    }
    Some(parts)
}

/// The part `at` that position, without its sign. `text` is for errors.
fn in_words(parts: &[Part], at: usize, bare: Option<DurationUnit>, text: &str) -> Result<String, Doubt> {
    let (Part { digits, form, .. }, is_alone) = (&parts[at], parts.len() == 1);
    let (before, after) = (at.checked_sub(1).map(|at| &parts[at]), parts.get(at + 1));
    let unit_of = |part: Option<&Part>| match part?.form {
        Form::WithUnit(word) => Unit::named(word),
        _ => None,
    };
    let doubt = |why: &str| Err(Doubt::open(format!("{} {why}", excerpt(text))));
    let is_short_clock = digits.matches(':').count() == 1;
    Ok(match *form {
        Form::Number | Form::Clock if is_alone && is_zero(digits) => "0".into(),
        Form::Number if is_alone => match bare {
            Some(DurationUnit::Nanoseconds) => in_microseconds(digits),
            Some(unit) => format!("{digits} {unit:?}"),
            None => return doubt("has no unit: give --duration-unit, such as seconds or days"),
        },
        Form::Number if after.is_some_and(|it| it.form == Form::Clock) && !digits.contains('.') => {
            format!("{digits} days")
        }
        // With a fraction it ends in seconds.
        Form::Clock if is_alone && is_short_clock && !digits.contains(['.', ',']) => match bare {
            Some(DurationUnit::Hours) => format!("{digits}:00"),
            Some(DurationUnit::Minutes) => digits.replace(':', " minutes ") + " seconds",
            _ => return doubt("may begin with hours or with minutes: give --duration-unit hours or minutes"),
        },
        Form::Clock if after.is_none() => digits.replace(',', "."),
        // SQL's, or Slurm's days and hours, which have no sign.
        Form::YearsAndMonths if is_alone && parts[at].sign.is_empty() && !is_zero(digits) => match bare {
            Some(DurationUnit::Days) => digits.replace('-', " days ") + " hours",
            _ => {
                return doubt(
                    "may be days and hours, or years and months: give --duration-unit days, or write it with a sign",
                );
            }
        },
        Form::YearsAndMonths if at == 0 => (*digits).into(),
        Form::WithUnit("ns" | "nanosecond" | "nanoseconds") => in_microseconds(digits),
        Form::WithUnit("µs" | "μs") => format!("{digits} us"),
        Form::WithUnit(word @ ("m" | "M")) => {
            let is_minutes = unit_of(before) == Some(Unit::Hour)
                || unit_of(after).is_some_and(|it| it < Unit::Minute)
                || word == "m" && after.is_none() && unit_of(before).is_none_or(|it| it < Unit::Month);
            if !is_minutes {
                return Err(refusal(text, "may have minutes or months: write min or mon"));
            }
            format!("{digits} min")
        }
        Form::WithUnit(word) if Unit::named(word).is_some() => format!("{digits} {word}"),
        _ => return Err(unknown(text)),
    })
}

/// Whether a minus before the first part is meant for the others too.
fn has_one_sign_for_all(parts: &[Part], text: &str) -> Result<bool, Doubt> {
    let [first, rest @ ..] = parts else { return Ok(false) };
    if first.sign != "-" || rest.iter().any(|it| !it.sign.is_empty()) {
        return Ok(false);
    }
    if rest.iter().all(|it| is_zero(it.digits)) {
        return Ok(rest.is_empty());
    }
    match (first.form, rest) {
        _ if is_zero(first.digits) => Ok(true),
        // Go's `-1h30m`.
        _ if rest.iter().all(|it| !it.is_apart) => Ok(true),
        // Oracle's and Trino's `-1 02:00:00.000`.
        (Form::Number, _) if !OF_DJANGO.is_match(text) => Ok(true),
        // Python's `-1 day, 22:00:00`, and BigQuery's `-1-2 3 4:5:6`.
        (Form::WithUnit("day" | "days"), [Part { form: Form::Clock, .. }]) | (Form::YearsAndMonths, _) => {
            Ok(false)
        }
        _ => {
            Err(refusal(text, "may be negative as a whole, or only in its first part: give each part a sign"))
        }
    }
}

fn negated(literal: &str, text: &str) -> Result<String, Doubt> {
    let Interval { months, days, us } = interval(literal, Qualifier::NONE).map_err(|_| unknown(text))?;
    Ok(format!("{months} mons {days} days {us} us ago"))
}

fn in_microseconds(nanoseconds: &str) -> String {
    let (whole, fraction) = nanoseconds.split_once('.').unwrap_or((nanoseconds, ""));
    let whole = format!("{whole:0>4}");
    let (us, ns) = whole.split_at(whole.len() - 3);
    format!("{us}.{ns}{fraction} us")
}

fn is_zero(digits: &str) -> bool {
    !digits.contains(|it| matches!(it, '1'..='9'))
}

fn unknown(text: &str) -> Doubt {
    refusal(text, "is no duration in a form that is read: write it as 36:00:00, 1 day 12 hours or P1DT12H")
}

fn refusal(text: &str, why: &str) -> Doubt {
    Doubt::closed(format!("{} {why}", excerpt(text)))
}

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("a valid pattern")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str, unit: Option<DurationUnit>) -> Result<Interval, String> {
        let respelt = respell(text, unit).map_err(|doubt| doubt.to_string())?;
        interval(&respelt, Qualifier::NONE).map_err(|error| error.to_string())
    }

    fn iso(text: &str) -> Result<Interval, String> {
        Ok(interval(text, Qualifier::NONE).unwrap())
    }

    #[test]
    fn each_writers_duration_is_what_it_meant() {
        for (meant, spellings) in [
            (
                "P1DT12H",
                "1.12:00:00|1:12:00:00|1:12:00:00,0000000|1-12:00:00|1 days 12:00:00|1 day, 12:00:00",
            ),
            (
                "P1DT12H",
                "+01 12:00:00.000000|1 12:00|0-0 1 12:0:0|1d 12h|1d12h|1 day and 12 hours|1.5 days|+P1DT12H",
            ),
            (
                "P-1DT-2H",
                "-1.02:00:00|-1:2:00:00|-01 02:00:00.000000|-1 02:00:00.000|-1 2:00:00|-P1DT2H|-(1d 2h)",
            ),
            ("P-1DT-2H", "-1 days -02:00:00|@ 1 day 2 hours ago|-1d -2h|-1d2h|+0-0 -1 -2:00:00|P-1DT-2H"),
            ("P-1DT22H", "-1 day, 22:00:00|-1 days +22:00:00|-1 day 22:00:00|P-1DT22H0M0S|-1 +22:00:00"),
            ("PT-1H-30M", "-1h30m0s|-01:30:00|-0 01:30:00|-0 days 01:30:00|-1.5h|-90m|PT-1H-30M|-PT1,5H"),
            ("PT62.5S", "1m2.5s|1:02.5|00:01:02,500|1M 2.5S|62500ms|62500000µs|62500000000ns|1m 2s 500ms"),
            ("PT838H59M59S", "838:59:59|838h59m59s|838H 59M 59S"),
            ("P-1Y-2M", "-1-2|-01-02|-1 years -2 mons|-P1Y2M|-1-2 0 0:0:0"),
            (
                "P-1Y-2M3DT4H",
                "-1-2 3 4:0:0|-1 years -2 mons +3 days 04:00:00|@ 1 year 2 mons -3 days -4 hours ago",
            ),
            ("P-1D", "-1 00:00:00|-1 days +00:00:00|-1 day, 0:00:00|-1.00:00:00"),
            ("PT0S", "0|0.0|00:00|0s|@ 0|-0|5ns|0 days 00:00:00.000000001"),
        ] {
            for text in spellings.split('|') {
                assert_eq!(read(text, None), iso(meant), "{text}");
            }
        }
    }

    #[test]
    fn any_other_is_refused_with_its_cause() {
        for (cause, spellings) in [
            ("has no unit", "90|1.5|-3"),
            ("hours or with minutes", "12:30|-3:45"),
            ("negative as a whole", "-1 22:00:00|-1 22:00:00.000001|-1 day 2 hours|-1h 30m|-1 year 3 days"),
            ("minutes or months", "1M|1y 2m|1y2m3d|2m 3d"),
            ("timecode", "10:02:03:04"),
            ("days and hours, or years and months", "1-02|1-2|0-11"),
            (
                "no duration in a form",
                "(1:30:00)|1,5 hours|1,000 days|1 h 30|1'30\"|1-2 days|10:00-11:00|1h-2h|<1 day",
            ),
            (
                "no duration in a form",
                "1900-01-01 12:00:00|12:00:00 AM|1.12:00|1.25:00:00|12.30.00|1.1574E-05|1/2 day",
            ),
            (
                "no duration in a form",
                "−1:00:00|1:00:00-|1.5 12:00:00|1 2|1:00:00 2 days|@|, 1 day|-1h30m ago|-P",
            ),
        ] {
            for text in spellings.split('|') {
                assert!(
                    read(text, None).is_err_and(|it| it.contains(cause)),
                    "{text}: {:?}",
                    read(text, None)
                );
            }
        }
    }

    #[test]
    fn a_unit_settles_only_what_has_none() {
        use DurationUnit::*;
        for (text, unit, meant) in [
            ("1.5", Days, "P1DT12H"),
            ("1-02", Days, "P1DT2H"),
            ("+1-02", Days, "P1Y2M"),
            ("-12:30", Hours, "PT-12H-30M"),
            ("-90:30", Minutes, "PT-90M-30S"),
            ("-1500", Milliseconds, "PT-1.5S"),
            ("1500000000", Nanoseconds, "PT1.5S"),
            ("12:30:00", Minutes, "PT12H30M"),
        ] {
            assert_eq!(read(text, Some(unit)), iso(meant), "{text}");
        }
        assert!(read("12:30", Some(Seconds)).is_err());
    }
}
