//! The columns of a table that is made from a file. Parquet says what they are. For text, the values do. The later files
//! of the load must fit them as they are: a value is never cut to fit a guess.

use std::collections::HashMap;
use std::path::Path;

use ::arrow::datatypes::DataType;
use anyhow::{Context, Result, bail, ensure};
use berth_sql::literals::{self, Zone, excerpt};
use berth_sql::values::{column_for, foreign, pg_type, type_modifier, type_name};

use super::sources::{Format, Plain};
use super::{csv, json_lines, parquet, quote_identifier};

const ADVICE: &str = "create the table yourself";

pub struct Columns(Vec<(String, DataType)>);

/// What a value in text looks like.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Kind {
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

impl Columns {
    pub fn of(file: &Plain, options: &csv::Options) -> Result<Columns> {
        let typed = |(name, kind): (String, Option<Kind>)| (name, kind.unwrap_or(Kind::Text).data_type());
        let columns = match file.format {
            Format::Parquet => of_parquet(&file.path)?,
            Format::Csv => of_csv(&file.path, options)?.into_iter().map(typed).collect(),
            Format::JsonLines => of_json(&file.path)?.into_iter().map(typed).collect(),
        };
        ensure!(!columns.is_empty(), "it has no columns");
        Ok(Columns(columns))
    }

    pub fn names(&self) -> Vec<String> {
        self.0.iter().map(|(name, _)| name.clone()).collect()
    }

    /// As CREATE TABLE lists them.
    pub fn definition(&self) -> String {
        let each = self.0.iter().map(|(name, kind)| format!("{} {}", quote_identifier(name), sql_name(kind)));
        Vec::from_iter(each).join(", ")
    }

    /// Fails if a column would change a value of this later file.
    pub fn check(&self, file: &Plain, options: &csv::Options) -> Result<()> {
        let made: HashMap<_, _> = self.0.iter().map(|(name, kind)| (name.as_str(), kind)).collect();
        let check = |line: u64, name: &str, text: &str, kind_of: fn(&str) -> Kind| match made.get(name) {
            Some(&column)
                if !(column.is_string() || kind_of(text).fits(column) && keeps_digits(column, text)) =>
            {
                bail!(
                    "line {line}, column {name}: {} does not fit the type {}, which is from the first file: {ADVICE}",
                    excerpt(text),
                    sql_name(column)
                )
            }
            _ => Ok(()),
        };
        match file.format {
            Format::Parquet => {
                for (name, kind) in of_parquet(&file.path)? {
                    if let Some(column) = made.get(name.as_str()).filter(|column| !is_within(&kind, column)) {
                        let (kind, column) = (sql_name(&kind), sql_name(column));
                        bail!(
                            "column {name} is of type {kind}, and of type {column} in the first file: {ADVICE}"
                        );
                    }
                }
                Ok(())
            }
            Format::Csv => {
                let header = csv::Header::of(&file.path, options, &self.names())?;
                let names = header.names.unwrap_or_else(|| self.names());
                csv::each_value(&file.path, options, header.is_present, |line, position, text| {
                    names.get(position).map_or(Ok(()), |name| check(line, name, text, Kind::of))
                })
            }
            Format::JsonLines => json_lines::objects(&file.path)?.try_for_each(|object| {
                let (line, object) = object?;
                let mut values = object.iter().filter(|(_, value)| value.get() != "null");
                values.try_for_each(|(name, value)| check(line, name, value.get(), Kind::of_json))
            }),
        }
    }
}

fn sql_name(kind: &DataType) -> String {
    let kind = if kind.is_null() { &DataType::Utf8View } else { kind };
    type_name(&pg_type(kind), Some(type_modifier(kind)))
}

/// Whether the column holds each value of that type as it is, or refuses it.
fn is_within(kind: &DataType, column: &DataType) -> bool {
    use DataType::*;
    match (kind, column) {
        (List(item), List(column)) => is_within(item.data_type(), column.data_type()),
        (Decimal128(_, scale), Decimal128(_, most)) => scale <= most,
        (Decimal128(..), &berth_types::NUMERIC) => true,
        (Null, _) | (Int16 | Int32 | Float32, Float64) | (Date32, Timestamp(..)) => true,
        (_, Null) => kind.is_string(),
        _ => kind == column || kind.is_integer() && (column.is_integer() || column.is_decimal()),
    }
}

/// Whether a type that only Parquet declares would round none of the numbers in `text`, which is of CSV or of JSON.
fn keeps_digits(column: &DataType, text: &str) -> bool {
    let text = text.trim_matches(|it: char| it == '"' || it.is_whitespace());
    match column {
        DataType::List(item) => {
            text.split(['{', '}', '[', ']', ',']).all(|it| keeps_digits(item.data_type(), it))
        }
        DataType::Decimal128(_, scale) => places(text).is_none_or(|places| places <= i64::from(*scale)),
        // In its shortest form, or as the double that it is.
        DataType::Float32 => {
            text.parse::<f32>().ok().zip(text.parse::<f64>().ok()).is_none_or(|(real, double)| {
                real.is_nan() || f64::from(real) == double || real.to_string().parse() == Ok(double)
            })
        }
        _ => true,
    }
}

/// How far behind the point the last digit stands that is not zero, if it is a number that has one.
fn places(text: &str) -> Option<i64> {
    text.parse::<f64>().ok()?;
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let zeros = whole.bytes().chain(fraction.bytes()).rev().position(|digit| matches!(digit, b'1'..=b'9'))?;
    Some((fraction.len() as i64 - zeros as i64).saturating_sub(exponent.parse().ok()?))
}

fn of_parquet(path: &Path) -> Result<Vec<(String, DataType)>> {
    let footer = parquet::footer(path)?;
    let columns = footer.schema().fields().iter().map(|field| {
        let (name, kind) = (field.name(), field.data_type());
        let column = column_for(name, &foreign(kind))
            .with_context(|| format!("no column can hold {name}, a {kind}"))?;
        Ok((name.clone(), if kind.is_null() { DataType::Null } else { column.data_type() }))
    });
    columns.collect()
}

fn of_csv(path: &Path, options: &csv::Options) -> Result<Vec<(String, Option<Kind>)>> {
    ensure!(options.header != Some(false), "only a header can name the columns");
    let mut guesses =
        Vec::from_iter(csv::first_line(path, options)?.iter().map(|name| (name.trim().to_owned(), None)));
    csv::each_value(path, options, true, |_, position, text| {
        if let Some((_, guess)) = guesses.get_mut(position) {
            widen(guess, || Kind::of(text));
        }
        Ok(())
    })?;
    let is_value = |(name, guess): &&(String, Option<Kind>)| {
        guess.is_some_and(|kind| kind.with(Kind::of(name)) != Kind::Text)
    };
    if let (None, Some((name, _))) = (options.header, guesses.iter().find(is_value)) {
        bail!(
            "{name} in line 1 looks like a value, and only a header can name the columns: if it is one, give --header"
        );
    }
    Ok(guesses)
}

fn of_json(path: &Path) -> Result<Vec<(String, Option<Kind>)>> {
    let mut guesses: Vec<(String, Option<Kind>)> = Vec::new();
    for object in json_lines::objects(path)? {
        for (name, value) in object?.1 {
            let position = guesses.iter().position(|(known, _)| *known == name).unwrap_or(guesses.len());
            guesses.extend((position == guesses.len()).then_some((name, None)));
            if value.get() != "null" {
                widen(&mut guesses[position].1, || Kind::of_json(value.get()));
            }
        }
    }
    Ok(guesses)
}

fn widen(guess: &mut Option<Kind>, kind: impl FnOnce() -> Kind) {
    *guess = Some(match *guess {
        None => kind(),
        Some(Kind::Text) => Kind::Text,
        Some(held) => held.with(kind()),
    });
}

impl Kind {
    fn of(text: &str) -> Kind {
        let unsigned = text.trim_start_matches(['-', '+']);
        // Such as a postal code or a telephone number, which a number would change.
        let is_padded = matches!(unsigned.as_bytes(), [b'0', b'0'..=b'9', ..]);
        match text {
            "true" | "false" => Kind::Boolean,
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

    fn of_json(json: &str) -> Kind {
        match json.as_bytes() {
            [b'{' | b'[', ..] => Kind::Json,
            [b'"', ..] => Kind::of_time(json.trim_matches('"')),
            _ => Kind::of(json),
        }
    }

    /// Only those that begin with ISO's spelling of a date count.
    fn of_time(text: &str) -> Kind {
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
            Some((_, time)) if is_span(time) => Kind::Text,
            Some((day, time)) if day.as_bytes()[4] == b'-' && literals::timestamp(text).is_ok() => match time
            {
                "" if is_plain(day, b"-") => Kind::Date,
                _ if is_plain(day, b"- ") && is_plain(time, b" T:.") || !names_its_zone() => Kind::Timestamp,
                _ => Kind::TimestampTz,
            },
            _ => Kind::Text,
        }
    }

    /// The narrowest that holds the values of both.
    fn with(self, other: Kind) -> Kind {
        use Kind::*;
        match (self, other) {
            _ if self == other => self,
            (Whole, wider @ (Long | Double)) | (wider @ (Long | Double), Whole) => wider,
            (Date, wider @ (Timestamp | TimestampTz)) | (wider @ (Timestamp | TimestampTz), Date) => wider,
            (Timestamp, TimestampTz) | (TimestampTz, Timestamp) => TimestampTz,
            _ => Text,
        }
    }

    fn data_type(self) -> DataType {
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

    /// A type that no text is taken for was declared by a Parquet file, and need only [keep the digits](keeps_digits).
    fn fits(self, column: &DataType) -> bool {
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
        ] {
            assert_eq!(values.split('|').map(Kind::of).reduce(Kind::with), Some(kind), "{values}");
        }
    }
}
