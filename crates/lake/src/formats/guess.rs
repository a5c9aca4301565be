//! What type a value in text looks like.

use std::borrow::Cow;
use std::sync::LazyLock;

use ::arrow::datatypes::DataType;
use berth_sql::literals::{self, Zone};
use regex::Regex;

use super::options::Options;
use super::spelling::{self, DATE_ORDERS, DECIMAL_MARKS, DateOrder, DecimalMark, NumericDate};

/// A date or a time as programs write them. SQL takes far more, such as the `_a1` of `2024-03-01_a1` for a zone.
static TIME: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x-u) ^ \d{4} (-\d\d?-|/\d\d?/) \d\d?
        ( ( (\ +|[Tt]) \d\d?:\d\d (:\d\d(\.\d+)?)? | T\d{6}(\.\d+)? ) (\ ?[AaPp][Mm])?
          ( \ ?( [Zz] | utc | [+-]\d\d(:?\d\d){0,2} | [+-]\d:\d\d | [A-Z]{3,5} ) | \ [A-Z][a-z]+(/[A-Z][A-Za-z_-]+)+ )?
          (\ BC)? )? $";
    Regex::new(pattern).expect("a valid pattern")
});

/// What a value in text looks like.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Boolean,
    /// A whole number that a double holds too.
    Whole,
    Long,
    Double,
    Date,
    Timestamp,
    TimestampTz,
    Json,
    Text,
}

/// For the fields of a CSV file. It takes any reading that gives a type, and leaves it to the load to settle which is meant.
pub struct Guesser {
    order: Option<DateOrder>,
    mark: Option<DecimalMark>,
    /// Where commas divide fields, `"1,2"` is rather a list than a number.
    has_decimal_commas: bool,
    null: String,
}

impl Guesser {
    pub fn new(options: &Options, delimiter: u8) -> Guesser {
        let has_decimal_commas = delimiter != b',' && options.decimal_mark != Some(DecimalMark::Point);
        Guesser {
            order: options.dates,
            mark: options.decimal_mark,
            has_decimal_commas,
            null: options.null.clone(),
        }
    }

    pub fn kind(&self, text: &str) -> Option<Kind> {
        self.read(text).map(|(kind, _)| kind)
    }

    /// With its spelling in SQL. None if it may stand for NULL.
    pub fn read<'a>(&self, text: &'a str) -> Option<(Kind, Cow<'a, str>)> {
        let text = text.trim();
        if text.is_empty() || text == self.null || spelling::is_null_word(text) {
            return None;
        }
        let typed =
            |text: Cow<'a, str>| Some((Kind::of(&text), text)).filter(|(kind, _)| *kind != Kind::Text);
        let number = |mark| typed(spelling::number(text, mark)?);
        let with_commas = || {
            let marks = &DECIMAL_MARKS[..1 + usize::from(self.has_decimal_commas)];
            marks.iter().filter(|_| text.contains(',')).find_map(|mark| number(*mark))
        };
        // `1.2.10` is rather a version.
        let is_date = |date: &NumericDate| {
            date.is_usual && (self.order.is_some() || date.has_whole_year() || text.contains('/'))
        };
        let date = || {
            let date = NumericDate::of(text).filter(is_date)?;
            DATE_ORDERS.iter().find_map(|order| typed(date.in_order(*order)?.into()))
        };
        let read =
            self.mark.and_then(number).or_else(|| typed(text.into())).or_else(with_commas).or_else(date);
        Some(read.unwrap_or((Kind::Text, text.into())))
    }
}

impl Kind {
    pub fn of(text: &str) -> Kind {
        let unsigned = text.trim_start_matches(['-', '+']);
        // Such as a postal code or a telephone number, which a number would change.
        let is_padded = matches!(unsigned.as_bytes(), [b'0', b'0'..=b'9', ..]);
        match text {
            _ if ["true", "false"].iter().any(|word| word.eq_ignore_ascii_case(text)) => Kind::Boolean,
            _ if unsigned.bytes().all(|digit| digit.is_ascii_digit()) => match text.parse::<i64>() {
                Ok(_) if is_padded || text.starts_with('+') => Kind::Text,
                Ok(number) if number.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS => Kind::Whole,
                Ok(_) => Kind::Long,
                Err(_) => Kind::Text,
            },
            _ if !is_padded && is_double(unsigned) && text.len() - unsigned.len() <= 1 => Kind::Double,
            _ => Kind::of_time(text),
        }
    }

    pub fn of_json(json: &str) -> Kind {
        match json.as_bytes() {
            [b'{' | b'[', ..] => Kind::Json,
            [b'"', ..] => Kind::of_time(json.trim_matches('"')),
            _ => Kind::of(json),
        }
    }

    /// Only those that begin with the year count.
    fn of_time(text: &str) -> Kind {
        let text = &*spelling::without_dash(text.into());
        let is_plain = |part: &str, signs: &[u8]| {
            part.bytes().all(|byte| byte.is_ascii_digit() || signs.contains(&byte))
        };
        let names_its_zone = || {
            let elsewhere = Zone::of_session("9").expect("an offset is a zone");
            literals::timestamptz(text, &Zone::default()) == literals::timestamptz(text, &elsewhere)
        };
        // PostgreSQL takes the end of `10:00-11:00` for an offset. Programs that write one write the seconds too.
        let is_span = |time: &str| {
            time.split_once('-').is_some_and(|(start, end)| {
                let colons = |part: &str| part.matches(':').count();
                is_plain(start, b" :.") && is_plain(end, b" :.") && colons(start) == colons(end)
            })
        };
        match text.split_at_checked(10) {
            Some((_, time)) if !TIME.is_match(text) || is_span(time) => Kind::Text,
            Some((day, time)) if literals::timestamp(text).is_ok() => {
                match time {
                    "" if is_plain(day, b"-/") => Kind::Date,
                    _ if is_plain(day, b"-/ ") && is_plain(time, b" T:.") => Kind::Timestamp,
                    _ if names_its_zone() => Kind::TimestampTz,
                    // A word that SQL passes over, such as `SAT`.
                    _ if text.bytes().rev().take(3).all(|it| it.is_ascii_uppercase()) => Kind::Text,
                    _ => Kind::Timestamp,
                }
            }
            _ => Kind::Text,
        }
    }

    /// The narrowest that holds the values of both.
    pub fn with(self, other: Kind) -> Kind {
        use Kind::*;
        match (self, other) {
            _ if self == other => self,
            (Whole, wider @ (Long | Double)) | (wider @ (Long | Double), Whole) => wider,
            (Date, wider @ (Timestamp | TimestampTz)) | (wider @ (Timestamp | TimestampTz), Date) => wider,
            (Timestamp, TimestampTz) | (TimestampTz, Timestamp) => TimestampTz,
            _ => Text,
        }
    }

    pub fn data_type(self) -> DataType {
        use berth_types::{ColumnType, Textual};
        match self {
            Kind::Boolean => ColumnType::Boolean.arrow(),
            Kind::Whole | Kind::Long => ColumnType::BigInt.arrow(),
            Kind::Double => ColumnType::Double.arrow(),
            Kind::Date => ColumnType::Date.arrow(),
            Kind::Timestamp => ColumnType::Timestamp.arrow(),
            Kind::TimestampTz => ColumnType::TimestampTz.arrow(),
            Kind::Json => Textual::Jsonb.arrow(),
            Kind::Text => ColumnType::Text.arrow(),
        }
    }

    /// A type that no text is taken for was declared by a Parquet file, and need only keep the digits.
    pub fn fits(self, column: &DataType) -> bool {
        let widest = match column {
            _ if column.is_integer() => Kind::Long,
            DataType::Boolean => Kind::Boolean,
            DataType::Float64 => Kind::Double,
            DataType::Date32 => Kind::Date,
            DataType::Timestamp(_, None) => Kind::Timestamp,
            DataType::Timestamp(_, Some(_)) => Kind::TimestampTz,
            _ => return true,
        };
        widest.with(self) == widest
    }
}

/// One with more digits than every double keeps counts only if it is a double as programs print them: in its shortest
/// form, or rounded to that length. A large amount with a few places may pass for the latter by chance.
fn is_double(unsigned: &str) -> bool {
    let digits = |text: &str| {
        let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
        mantissa.replace('.', "").trim_matches('0').to_owned()
    };
    let is_amount = unsigned.split_once('.').is_none_or(|(_, places)| places.len() <= 8)
        && !unsigned.contains(['e', 'E']);
    unsigned.parse::<f64>().is_ok_and(|number| {
        let is_kept = |length: usize| number.is_normal() && length <= f64::DIGITS as usize;
        let is_as_printed = |written: String| match written.len() {
            0 => true,
            length => {
                is_kept(length)
                    || digits(&format!("{number:e}")) == written
                    || !is_amount && length < 100 && digits(&format!("{number:.*e}", length - 1)) == written
            }
        };
        number.is_finite() && (is_kept(unsigned.len()) || is_as_printed(digits(unsigned)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guess_keeps_all_that_the_values_say() {
        for (values, kind) in [
            ("1|-2|0.5|+1e3|1.000000000000000056e-01", Kind::Double),
            ("1|9007199254740993", Kind::Long),
            ("0.5|9007199254740993", Kind::Text),
            ("12345678901234567.89", Kind::Text),
            ("0.0|0.30000000000000004|0.10000000000000001|5e-324", Kind::Double),
            ("99999999999999.99", Kind::Text),
            ("9007199254740993.0", Kind::Text),
            ("80000000000000.09", Kind::Text),
            ("123456789012345.59", Kind::Text),
            ("1.234e-323", Kind::Text),
            ("+4712345678", Kind::Text),
            ("01.5", Kind::Text),
            ("2024-01-01|2024-01-01 10:00 PM", Kind::Timestamp),
            ("2024-01-01 10:00 PST", Kind::TimestampTz),
            ("2024-01-01 10:00-11:00", Kind::Text),
            ("2024-01-01 10:00:00 - 11:00:00", Kind::Text),
            ("2024-01-01 10:00:00-11:00|2024-01-01T10:00-11:00|2024-01-01 10:00-05", Kind::TimestampTz),
            ("2024-01-01t10:00:00z", Kind::TimestampTz),
            ("2024-01-01 10:00:00.5 +0530|2024/1/1 9:00 Europe/Oslo", Kind::TimestampTz),
        ] {
            assert_eq!(values.split('|').map(Kind::of).reduce(Kind::with), Some(kind), "{values}");
        }
        let endings =
            "_a1|-rc1| East|2| Q1| (est)| 9:00-11:00 AM| 10:00 West| 10:00 SAT| 10:00 UTC+2| 1030| - 2| EST";
        for ending in endings.split('|') {
            assert_eq!(Kind::of(&format!("2024-03-01{ending}")), Kind::Text, "{ending}");
        }
    }
}
