//! The columns of a table that is made from a file. Parquet says what they are. For text, the values do. The later files
//! of the load must fit them as they are: a value is never cut to fit a guess.

use ::arrow::datatypes::DataType;
use anyhow::{Result, bail, ensure};
use berth_lake::formats::columns::{of_csv, of_json, sql_name};
use berth_lake::formats::guess::{Guesser, Kind};
use berth_lake::formats::names::Names;
use berth_lake::formats::options::Options;
use berth_lake::formats::{csv, json_lines};
use berth_sql::literals::excerpt;

use super::sources::{Format, Plain};
use super::{parquet, quote_identifier};

const ADVICE: &str = "create the table yourself";

pub struct Columns(Vec<(String, DataType)>);

impl Columns {
    pub fn of(file: &Plain, options: &Options) -> Result<Columns> {
        let typed = |(name, kind): (String, Option<Kind>)| (name, kind.unwrap_or(Kind::Text).data_type());
        let columns = match file.format {
            Format::Parquet => parquet::columns(&file.path, options)?,
            Format::Csv if options.header == Some(false) => bail!("only a header can name the columns"),
            Format::Csv => {
                of_csv(file, options, &Names::default(), usize::MAX)?.into_iter().map(typed).collect()
            }
            Format::JsonLines => {
                let keys = of_json(json_lines::objects(file, options)?.map(|it| Ok(it?.1)))?;
                let widest = |kinds: Vec<Option<Kind>>| kinds.into_iter().flatten().reduce(Kind::with);
                keys.into_columns().into_iter().map(|(name, kinds)| typed((name, widest(kinds)))).collect()
            }
        };
        ensure!(!columns.is_empty(), "it has no columns");
        Ok(Columns(columns))
    }

    /// That of a feed's `operation` is no column of its table.
    pub fn without(mut self, operation: Option<&str>) -> Columns {
        if let Some(at) = operation.and_then(|name| self.names().matched(&[name])[0]) {
            self.0.remove(at);
        }
        self
    }

    pub fn names(&self) -> Names {
        self.0.iter().map(|(name, _)| name).collect()
    }

    /// As CREATE TABLE lists them.
    pub fn definition(&self) -> String {
        let each = self.0.iter().map(|(name, kind)| format!("{} {}", quote_identifier(name), sql_name(kind)));
        Vec::from_iter(each).join(", ")
    }

    /// Fails if a column would change a value of this later file.
    pub fn check(&self, file: &Plain, options: &Options) -> Result<()> {
        let names = self.names();
        let mut matcher = json_lines::KeyMatcher::new(&names);
        let check = |line: u64, at: Option<usize>, text: &str, kind: Kind| match at.map(|at| &self.0[at]) {
            Some((name, column))
                if !(column.is_string() || kind.fits(column) && keeps_digits(column, text)) =>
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
                let (own, kinds): (Vec<_>, Vec<_>) =
                    parquet::columns(&file.path, options)?.into_iter().unzip();
                for (at, kind) in names.matched(&own).into_iter().zip(kinds) {
                    if let Some((name, column)) =
                        at.map(|at| &self.0[at]).filter(|(_, column)| !is_within(&kind, column))
                    {
                        let (kind, column) = (sql_name(&kind), sql_name(column));
                        bail!(
                            "column {name} is of type {kind}, and of type {column} in the first file: {ADVICE}"
                        );
                    }
                }
                Ok(())
            }
            Format::Csv => {
                let layout = csv::Layout::of(file, options, Some(&names))?;
                let found = names.matched(layout.names.as_deref().unwrap_or(&names));
                let guesser = Guesser::new(options, layout.dialect.delimiter);
                csv::each_value(file, &layout, |line, position, text| {
                    match found.get(position).zip(guesser.read(text)) {
                        Some((at, (kind, text))) => check(line, *at, &text, kind).map(|()| true),
                        None => Ok(true),
                    }
                })
            }
            Format::JsonLines => json_lines::objects(file, options)?.try_for_each(|object| {
                let (line, object) = object?;
                let mut values = matcher
                    .columns_of(line, &object)?
                    .into_iter()
                    .zip(&object)
                    .filter(|(_, (_, value))| value.get() != "null");
                values
                    .try_for_each(|(at, (_, value))| check(line, at, value.get(), Kind::of_json(value.get())))
            }),
        }
    }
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
