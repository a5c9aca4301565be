//! Dates, [durations] and numbers as people write them, respelt as SQL reads them.
//!
//! `03/04/2024` and `1,234` each have two readings. A column of a file keeps to one convention, which is settled by an
//! option, or by a value that has only one reading, such as `25/04/2024`.

use std::borrow::Cow;

use berth_sql::literals::excerpt;
use postgres_types::Type;
use serde::{Deserialize, Serialize};

use super::doubt::Doubt;
use super::durations::{self, DurationUnit};

/// What programs write for a missing number or date.
const NULL_WORDS: [&str; 7] = ["NA", "N/A", "#N/A", "NULL", "None", "NaT", r"\N"];
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
/// Between thousands, whatever the decimal mark.
const SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum DateOrder {
    Dmy,
    Mdy,
    Ymd,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum DecimalMark {
    #[value(alias = ".")]
    Point,
    #[value(alias = ",")]
    Comma,
}

pub const DATE_ORDERS: [DateOrder; 3] = [DateOrder::Dmy, DateOrder::Mdy, DateOrder::Ymd];
pub const DECIMAL_MARKS: [DecimalMark; 2] = [DecimalMark::Point, DecimalMark::Comma];

/// Of a column's type.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// Every character counts.
    Text,
    Boolean,
    Whole,
    Fraction,
    Dated,
    DatedArray,
    Duration,
    Other,
}

/// What the other files of a statement mean for `1.234` in this one.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Neighbours {
    /// It is a fraction only if this file shows a decimal point.
    HaveCommas,
    /// They may take it for a fraction, since this file's decimal commas were not seen in time.
    MayPresume,
}

/// For the values of one column of one file.
#[derive(Clone)]
pub struct Speller {
    pub class: Class,
    pub order: Option<DateOrder>,
    pub mark: Option<DecimalMark>,
    pub unit: Option<DurationUnit>,
    /// The file is likely to be from where `1.234` is over a thousand.
    pub doubts_points: bool,
    pub neighbours: Option<Neighbours>,
}

impl Class {
    pub fn of(kind: &Type) -> Class {
        match *kind {
            Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::BYTEA => Class::Text,
            Type::BOOL => Class::Boolean,
            Type::INT2 | Type::INT4 | Type::INT8 => Class::Whole,
            Type::FLOAT4 | Type::FLOAT8 | Type::NUMERIC => Class::Fraction,
            Type::DATE | Type::TIMESTAMP | Type::TIMESTAMPTZ => Class::Dated,
            Type::DATE_ARRAY | Type::TIMESTAMP_ARRAY | Type::TIMESTAMPTZ_ARRAY => Class::DatedArray,
            Type::INTERVAL => Class::Duration,
            _ => Class::Other,
        }
    }

    pub fn has_dates(self) -> bool {
        matches!(self, Class::Dated | Class::DatedArray)
    }

    /// Its text is respelt in every format, and not only in CSV.
    pub fn is_temporal(self) -> bool {
        self.has_dates() || self == Class::Duration
    }

    pub fn is_number(self) -> bool {
        matches!(self, Class::Whole | Class::Fraction)
    }

    pub fn has_fractions(self) -> bool {
        matches!(self, Class::Fraction | Class::Duration)
    }

    /// The parts of a field that are read by the column's decimal mark.
    pub fn numbers_in(self, text: &str) -> impl Iterator<Item = &str> {
        let amounts = durations::amounts(if self == Class::Duration { text } else { "" });
        amounts.map(|it| it.as_str()).chain(self.is_number().then_some(text))
    }
}

pub fn is_null_word(text: &str) -> bool {
    text.len() <= 4 && NULL_WORDS.iter().any(|word| word.eq_ignore_ascii_case(text))
}

impl Speller {
    pub fn new(class: Class) -> Speller {
        Speller { class, order: None, mark: None, unit: None, doubts_points: false, neighbours: None }
    }

    pub fn is_settled(&self) -> bool {
        if self.class.has_dates() { self.order.is_some() } else { self.mark.is_some() }
    }

    /// Learns what it can from a value. Its doubts are told when the value is read.
    pub fn see(&mut self, text: &str) {
        if !self.is_settled() {
            _ = self.respell(text);
        }
    }

    /// None is NULL. What has no reading at all is left for the coordinator to judge.
    pub fn respell<'a>(&mut self, text: &'a str) -> Result<Option<Cow<'a, str>>, Doubt> {
        if self.class == Class::Text {
            return Ok(Some(text.into()));
        }
        let text = text.trim();
        match self.class {
            _ if text.is_empty() => Ok(None),
            Class::Text | Class::Other => Ok(Some(text.into())),
            _ if is_null_word(text) => {
                let message =
                    format!("{text} is no value of the column's type: if it is NULL, give --null '{text}'");
                Err(Doubt::closed(message))
            }
            Class::Boolean => Ok(Some(text.into())),
            Class::Whole | Class::Fraction => self.number(text).map(Some),
            Class::Dated | Class::DatedArray => self.temporal(text).map(Some),
            Class::Duration => {
                let (mut plain, mut end) = (String::new(), 0);
                for amount in durations::amounts(text) {
                    plain += &text[end..amount.start()];
                    plain += &self.number(amount.as_str())?;
                    end = amount.end();
                }
                Ok(Some(durations::respell(&(plain + &text[end..]), self.unit)?.into()))
            }
        }
    }

    /// A duration, a date, or the literal of an array of dates, outside CSV. Numbers have a decimal point there.
    pub fn temporal<'a>(&mut self, text: &'a str) -> Result<Cow<'a, str>, Doubt> {
        if self.class == Class::Duration {
            return durations::respell(text, self.unit).map(Cow::from);
        }
        if self.class == Class::Dated || !text.contains('{') {
            return self.date(text);
        }
        let (mut items, mut is_quoted, mut start) = (Vec::new(), false, 0);
        for (at, sign) in text.match_indices(['{', '}', ',', '"']) {
            if sign == "\"" || !is_quoted {
                items.push((&text[start..at], sign));
                start = at + 1;
            }
            is_quoted ^= sign == "\"";
        }
        // A later item may settle an earlier one.
        if !self.is_settled() {
            items.iter().for_each(|(item, _)| _ = self.date(item));
        }
        let respelt = items.into_iter().map(|(item, sign)| Ok(self.date(item)? + sign));
        Ok((respelt.collect::<Result<String, Doubt>>()? + &text[start..]).into())
    }

    fn date<'a>(&mut self, text: &'a str) -> Result<Cow<'a, str>, Doubt> {
        if is_count_of_time(text.trim()) {
            let message =
                format!("{} is a count of days or seconds, and no date: load it as a number", excerpt(text));
            return Err(Doubt::closed(message));
        }
        // SQL would take all but the last four for a year.
        if text.trim().bytes().take_while(u8::is_ascii_digit).count() == 7 {
            let why =
                "may have a century or a day of the year: write it as 2024-04-03, or load it as a number";
            return Err(Doubt::closed(format!("{} {why}", excerpt(text))));
        }
        let plain = |text| with_plain_offset(without_dash(text));
        let Some(date) = NumericDate::of(text.trim()) else { return plain(text.into()) };
        let read = |order| date.in_order(order).map(Cow::from);
        choose(&mut self.order, &DATE_ORDERS, read, text, "--dates dmy, mdy or ymd").and_then(plain)
    }

    fn number<'a>(&mut self, text: &'a str) -> Result<Cow<'a, str>, Doubt> {
        if text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-') {
            return Ok(text.into());
        }
        let may_be_plain = || self.class.has_fractions() && text.contains('.') && text.parse::<f64>().is_ok();
        let is_plain = self.mark.is_none() && !self.doubts_points && may_be_plain();
        let is_contested = match self.neighbours {
            Some(Neighbours::HaveCommas) => is_plain,
            Some(Neighbours::MayPresume) => self.mark == Some(DecimalMark::Comma) && may_be_plain(),
            None => false,
        };
        if is_contested && is_presumed_fraction(text) {
            let message = format!(
                "{text} may be a fraction or {}, since only some of the files show decimal commas: give --decimal-mark \
                 point or comma, and read apart any files that differ in that",
                text.replace('.', "")
            );
            return Err(Doubt::open(message));
        }
        let marks = if is_plain { &DECIMAL_MARKS[..1] } else { &DECIMAL_MARKS };
        let read = |mark| number(text, mark);
        let number = choose(&mut self.mark, marks, read, text, "--decimal-mark point or comma")?;
        // As pandas writes whole numbers in a column with gaps.
        Ok(match number.split_once('.') {
            Some((whole, places))
                if self.class == Class::Whole && places.bytes().all(|digit| digit == b'0') =>
            {
                whole.to_owned().into()
            }
            _ => number,
        })
    }
}

/// The reading of `text` by the `settled` convention. It settles that if only one of `all` can read it.
fn choose<'a, C: Copy>(
    settled: &mut Option<C>,
    all: &[C],
    read: impl Fn(C) -> Option<Cow<'a, str>>,
    text: &'a str,
    option: &str,
) -> Result<Cow<'a, str>, Doubt> {
    if let Some(value) = settled.and_then(&read) {
        return Ok(value);
    }
    let doubt = |why: String, is_open| Doubt { message: format!("{} {why}", excerpt(text)), is_open };
    let mut readings = all.iter().filter_map(|&convention| Some((convention, read(convention)?))).peekable();
    let Some((convention, value)) = readings.next() else { return Ok(text.into()) };
    if settled.is_some() {
        let why = format!("is not written as the column's other values are, or as {option} says: correct it");
        return Err(doubt(why, false));
    }
    *settled = readings.peek().is_none().then_some(convention);
    match readings.find(|(_, other)| *other != value) {
        Some((_, other)) => {
            Err(doubt(format!("may be {} or {}: give {option}", excerpt(&value), excerpt(&other)), true))
        }
        None => Ok(value),
    }
}

/// The one mark with which it is a number, as for `2,5` or `0.125`.
pub fn mark_shown(text: &str) -> Option<DecimalMark> {
    let mut marks =
        DECIMAL_MARKS.into_iter().filter(|it| text.contains(['.', ',']) && number(text, *it).is_some());
    marks.next().filter(|_| marks.next().is_none())
}

/// Whether it is like `1.234`, which is over a thousand where the comma is the decimal mark.
pub fn is_presumed_fraction(text: &str) -> bool {
    text.contains('.') && DECIMAL_MARKS.iter().all(|mark| number(text, *mark).is_some())
}

/// SQL would take the time in `2024-04-25 - 10:30` or `2024-04-25 - 10 PM` for the offset of a zone.
pub fn without_dash(text: Cow<'_, str>) -> Cow<'_, str> {
    let is_day = |day: &str| {
        let parts = day.split(|it: char| !it.is_alphanumeric());
        let parts = parts.filter(|it| it.starts_with(char::is_numeric) || month_named(it).is_some());
        !day.contains(':') && matches!(Vec::from_iter(parts.map(str::len))[..], [6 | 8] | [_, _, _])
    };
    // A date may have an offset, but none has a space after its sign, or a half of the day.
    let is_time =
        |rest: &str| rest.starts_with(' ') || ["AM", "PM", "am", "pm"].iter().any(|it| rest.ends_with(it));
    match text.match_indices('-').take(3).find(|(at, _)| is_time(&text[at + 1..]) && is_day(&text[..*at])) {
        Some((at, _)) => {
            let (day, time) = (text[..at].trim_end(), text[at + 1..].trim_start());
            let (hour, rest) = time.split_at(time.bytes().take_while(u8::is_ascii_digit).count());
            let half = rest.split_whitespace().next().unwrap_or_default();
            let is_hour = hour.len() <= 2 && ["am", "pm"].iter().any(|it| it.eq_ignore_ascii_case(half));
            format!("{day} {hour}{}{rest}", if is_hour { ":00" } else { "" }).into()
        }
        None => text,
    }
}

/// SQL would take Excel's `45376.125` for a day of the year 45376, and `1709251201` for one of the year 170925.
fn is_count_of_time(text: &str) -> bool {
    let (whole, rest) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    match rest.strip_prefix('.').or(rest.strip_prefix(',').filter(|_| whole.len() == 5)) {
        Some(places) => whole.len() > 4 && places.bytes().all(|it| it.is_ascii_digit()),
        None => whole.len() > 8,
    }
}

/// Programs write `GMT+0100` or `CET+0100` for an hour east of Greenwich. To SQL it is a zone of POSIX, a hundred hours west.
fn with_plain_offset(text: Cow<'_, str>) -> Result<Cow<'_, str>, Doubt> {
    let bytes = text.as_bytes();
    let is_among = |word: &str, all: &[&str]| all.iter().any(|it| it.eq_ignore_ascii_case(word));
    let signs = (1..bytes.len()).filter(|at| b"+-".contains(&bytes[at - 1]) && bytes[*at].is_ascii_digit());
    for sign in signs.map(|after| after - 1) {
        let before = text[..sign].trim_end_matches(|it: char| it.is_ascii_alphabetic() || "/_.".contains(it));
        let (name, offset) = (&text[before.len()..sign], &text[sign..]);
        let word = name.trim_end_matches('.').rsplit(['/', '_', '.']).next().unwrap_or(name);
        let is_greenwich = is_among(word, &["GMT", "UTC", "UT"]);
        let is_of_date = month_named(word).is_some() || !before.contains(|it: char| it.is_ascii_digit());
        // As in `p.m.` and `PMEST`, which would be lost with the name.
        let may_have_half_of_day = name.contains('.')
            || name.len() > 2
                && is_among(&name[..2], &["AM", "PM"])
                && !is_among(name, &["AMT", "AMST", "PMST", "PMDT"])
                && !name.starts_with("America/");
        match word {
            _ if may_have_half_of_day && !word.is_empty() && !is_of_date => {
                let why = format!("has {name} before its offset: write it as 10:30 PM +01:00");
                return Err(Doubt::closed(format!("{} {why}", excerpt(&text))));
            }
            // `Etc/GMT+1` is a name, and does lie west.
            _ if is_greenwich && name != word => {}
            _ if word.is_empty() || is_of_date && !is_greenwich => {}
            _ if is_among(word, &["AM", "PM", "BC", "AD"]) => {
                return Ok(format!("{before}{name} {offset}").into());
            }
            _ if is_greenwich || bytes.get(sign + 2).is_some_and(u8::is_ascii_digit) => {
                return Ok(format!("{before} {offset}").into());
            }
            _ => {
                let why = "may be east of Greenwich, or west as in POSIX: write its offset as +01:00";
                return Err(Doubt::closed(format!("{} {why}", excerpt(&text))));
            }
        }
    }
    Ok(text)
}

/// A date whose parts SQL would take in an order of its own, and what follows it: `03/04/2024`, `030424` or `03-Apr-24`.
pub struct NumericDate<'a> {
    parts: [&'a str; 3],
    time: &'a str,
    /// Nothing but a date is likely to be written so, which is not true of `030424` or `3,4,24`.
    pub is_usual: bool,
}

impl<'a> NumericDate<'a> {
    pub fn of(text: &'a str) -> Option<NumericDate<'a>> {
        let run = |text: &'a str, of: fn(&u8) -> bool| text.split_at(text.bytes().take_while(of).count());
        let digits = |text| run(text, u8::is_ascii_digit);
        let gap = |text| run(text, |it| it.is_ascii_whitespace() || it.is_ascii_punctuation() && *it != b':');
        let (lead, rest) = gap(text);
        let (first, rest) = digits(rest);
        if lead.contains(['-', '+', '.']) || !matches!(first.len(), 1 | 2 | 6) {
            return None;
        }
        if first.len() == 6 {
            let is_year = rest.starts_with(['-', '/', '.']);
            let parts = [&first[..2], &first[2..4], &first[4..]];
            return (!is_year).then_some(NumericDate { parts, time: rest, is_usual: false });
        }
        let (before, rest) = gap(rest);
        let named = Some(run(rest, u8::is_ascii_alphabetic)).filter(|(word, _)| month_named(word).is_some());
        let (second, rest) = named.unwrap_or_else(|| digits(rest));
        let (after, rest) = gap(rest);
        let (third, time) = digits(rest);
        let is_date =
            matches!((named, second.len(), third.len()), (None, 1 | 2, 1 | 2 | 4) | (Some(_), _, 1 | 2));
        let is_usual = lead.is_empty()
            && named.is_none()
            && [before, after].iter().all(|gap| ["/", ".", "-", ""].contains(&gap.trim_end()));
        is_date.then(|| NumericDate {
            parts: [first, second, third],
            time: time.trim_start_matches(','),
            is_usual,
        })
    }

    pub fn has_whole_year(&self) -> bool {
        self.parts[2].len() == 4
    }

    /// In ISO's spelling. A year of two digits is from 1970 to 2069, as in PostgreSQL.
    pub fn in_order(&self, order: DateOrder) -> Option<String> {
        let named = month_named(self.parts[1]);
        let [year, month, day] = match (order, self.parts) {
            // Those who put the month first write `03-Apr-24` too.
            (DateOrder::Mdy, [day, month, year]) if named.is_some() => [year, month, day],
            (DateOrder::Dmy, [day, month, year])
            | (DateOrder::Mdy, [month, day, year])
            | (DateOrder::Ymd, [year, month, day]) => [year, month, day],
        };
        let within =
            |text: &str, most| text.parse::<u8>().ok().filter(|n| text.len() <= 2 && (1..=most).contains(n));
        let (month, day) = (named.or_else(|| within(month, 12))?, within(day, 31)?);
        let year = match (year.len(), year.parse::<u16>().ok()?) {
            (4, year) => year,
            (_, year) => year + if year < 70 { 2000 } else { 1900 },
        };
        Some(format!("{year:04}-{month:02}-{day:02}{}", self.time))
    }
}

/// By three or more of its first letters.
fn month_named(word: &str) -> Option<u8> {
    let is_meant = |name: &str| {
        word.len() >= 3 && name.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word))
    };
    (1..).zip(MONTHS).find_map(|(number, name)| is_meant(name).then_some(number))
}

/// With a point, and nothing between its thousands. None if it is no number with that mark.
pub fn number(text: &str, mark: DecimalMark) -> Option<Cow<'_, str>> {
    let (own, other) = if mark == DecimalMark::Point { ('.', ',') } else { (',', '.') };
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let (sign, unsigned) = text.split_at(usize::from(text.starts_with(['-', '+'])));
    let (whole, fraction) =
        unsigned.split_once(own).map_or((unsigned, None), |(whole, it)| (whole, Some(it)));
    let places = fraction.map_or("", |it| it.split(['e', 'E']).next().unwrap_or(it));
    if !is_digits(places) || whole.is_empty() && places.is_empty() {
        return None;
    }
    if is_digits(whole) {
        return Some(if own == '.' { text.into() } else { text.replace(own, ".").into() });
    }
    let separator =
        whole.chars().find(|it| !it.is_ascii_digit()).filter(|it| *it == other || SEPARATORS.contains(it))?;
    let (first, rest) = whole.split_once(separator)?;
    let is_grouped = matches!(first.as_bytes(), [b'1'..=b'9', ..])
        && first.len() <= 3
        && rest.split(separator).all(|group| group.len() == 3 && is_digits(group));
    let fraction = fraction.map_or(String::new(), |it| format!(".{it}"));
    is_grouped.then(|| format!("{sign}{}{fraction}", whole.replace(separator, "")).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `?` is a doubt that is open, and `!` one that is not.
    fn respelt(class: Class, values: &str) -> String {
        let mut speller = Speller::new(class);
        let each = values.split('|').map(|text| match speller.respell(text) {
            Ok(value) => value.map_or("NULL".into(), Cow::into_owned),
            Err(doubt) => if doubt.is_open { "?" } else { "!" }.into(),
        });
        Vec::from_iter(each).join("|")
    }

    #[test]
    fn only_a_value_with_one_reading_settles_a_column() {
        for (class, values, expected) in [
            (
                Class::Dated,
                "4/4/2024|03/04/2024|25.4.2024 10:00|03/04/2024",
                "2024-04-04|?|2024-04-25 10:00|2024-04-03",
            ),
            (Class::Dated, "04/25/2024|03-04-2024|25/04/2024", "2024-04-25|2024-03-04|!"),
            (Class::Dated, "25/12/23|2024-03-04|31/12/99|1/2/03", "?|2024-03-04|1999-12-31|2003-02-01"),
            (
                Class::Dated,
                "030424|20240403|123456-01-02|311299 1030|030424",
                "?|20240403|123456-01-02|1999-12-31 1030|2024-04-03",
            ),
            (
                Class::Dated,
                "03-Apr-24|03APR99|3 April 2024|99-Apr-03|24-Apr-03",
                "?|1999-04-03|3 April 2024|1999-04-03|2024-04-03",
            ),
            (Class::Dated, "03 / 04 / 2024|03_04_2024|03,04,2024|#03/04/2024#|'03/04/2024", "?|?|?|?|?"),
            (Class::Dated, "2024-01-15 10:30 p.m.-05:00|2024-01-15 10:30PMEST-05:00", "!|!"),
            (Class::Dated, "1240403|2021101 10:30|2024-04-03 10:30 CET-1", "!|!|!"),
            (
                Class::Dated,
                "03-Apr-2024|Wed-03-Apr-2024|10:30 Apr-03-2024",
                "03-Apr-2024|Wed-03-Apr-2024|10:30 Apr-03-2024",
            ),
            (Class::Fraction, "1,234|1 234|2,5|1.234|1.5", "?|1234|2.5|1234|!"),
            (Class::Fraction, "1.234|-1,234.5e3|1,23|NaN", "1.234|-1234.5e3|!|NaN"),
            (Class::Whole, "1.000| 12 | |2.0|1.000|2.5|NA", "?|12|NULL|2|1|2.5|!"),
            (Class::Text, " 1,5 ||NA", " 1,5 ||NA"),
        ] {
            assert_eq!(respelt(class, values), expected);
        }
    }
}
