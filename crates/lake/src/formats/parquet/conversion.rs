//! What becomes of each column of a Parquet file on its way to a table or a query, which knows nothing of the file's footer.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use arrow::array::{ArrayRef, AsArray, IntervalMonthDayNanoArray, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Date32Type, Field, Int64Type, IntervalMonthDayNano, IntervalUnit};
use berth_sql::values::{column_for, foreign};
use berth_types::Textual;
use chrono::NaiveDate;
use parquet::basic::{ConvertedType, Type as Physical};
use postgres_types::Type;

use super::calendar::LegacyCalendar;
use super::footer::{self, Footer};
use super::nested;
use crate::formats::options::Options;
use crate::formats::spelling::{Class, Speller};

pub struct Conversion {
    /// In the file.
    pub position: usize,
    /// As it is sent.
    pub field: Field,
    is_json: bool,
    calendar: Option<LegacyCalendar>,
    step: Step,
}

enum Step {
    Keep,
    Cast,
    Json,
    Interval,
    /// From pandas' periods of so many months, counted from 1970, to their first days.
    Months(i64),
    /// Text for a column of dates.
    Dates(Speller),
}

impl Conversion {
    /// Of the columns that are loaded. `table` has the names and types of the table's, unless it is yet to be made.
    pub fn all(
        footer: &Footer,
        table: Option<&[(String, Type)]>,
        options: &Options,
    ) -> Result<Vec<Conversion>> {
        let is_wanted = |name: &String| {
            !options.ignores(name) && table.is_none_or(|table| table.iter().any(|(column, _)| column == name))
        };
        if let Some(name) = range_index(footer).filter(is_wanted) {
            bail!(
                "pandas has kept its index {name} as a range, and not as a column: write the file with index=True, or give --ignore {name}"
            );
        }
        let mut all = Vec::new();
        for (position, field) in footer.reader.schema().fields().iter().enumerate() {
            let name = field.name();
            let target =
                table.and_then(|table| table.iter().find(|(column, _)| column == name)).map(|(_, kind)| kind);
            let is_spare_index = name.starts_with("__index_level_") && table.is_some() && target.is_none();
            if !is_spare_index && !options.ignores(name) {
                all.push(
                    Conversion::of(footer, position, target, options)
                        .with_context(|| format!("column {name}"))?,
                );
            }
        }
        Ok(all)
    }

    pub fn of(
        footer: &Footer,
        position: usize,
        target: Option<&Type>,
        options: &Options,
    ) -> Result<Conversion> {
        let (field, declared) = (footer.reader.schema().field(position), &footer.declared[position]);
        let (kind, class) = (field.data_type(), target.map(Class::of));
        let is_held = column_for(field.name(), &foreign(kind)).is_some();
        let is_for_json = target.is_some_and(|target| [Type::JSON, Type::JSONB].contains(target));
        let (step, sent) = match kind {
            _ if footer::is_interval(declared) => {
                (Step::Interval, DataType::Interval(IntervalUnit::MonthDayNano))
            }
            // A column of numbers takes their counts.
            _ if let Some(frequency) = period(footer, position).filter(|_| class != Some(Class::Whole)) => {
                match frequency.as_str() {
                    "D" => (Step::Cast, DataType::Date32),
                    "M" => (Step::Months(1), DataType::Date32),
                    "Q-DEC" => (Step::Months(3), DataType::Date32),
                    "Y-DEC" | "A-DEC" => (Step::Months(12), DataType::Date32),
                    _ => bail!(
                        "pandas' periods of {frequency} are not read: write it after .dt.to_timestamp(), or give --ignore"
                    ),
                }
            }
            DataType::List(item) if item.data_type().is_null() && !is_for_json => {
                (Step::Cast, DataType::new_list(DataType::Utf8, true))
            }
            _ if kind.is_nested() && (is_for_json || !is_held) => (Step::Json, DataType::LargeUtf8),
            DataType::FixedSizeBinary(_) if !is_held || target == Some(&Type::BYTEA) => {
                (Step::Cast, DataType::Binary)
            }
            DataType::Utf8 if class == Some(Class::Dated) => {
                (Step::Dates(Speller::of_dates(options.dates)), DataType::Utf8)
            }
            _ => (Step::Keep, kind.clone()),
        };
        let leaves = footer.reader.parquet_schema();
        let is_int96 = footer.value("org.apache.spark.version").is_some()
            && (0..leaves.num_columns()).any(|leaf| {
                leaves.get_column_root_idx(leaf) == position
                    && leaves.column(leaf).physical_type() == Physical::INT96
            });
        Ok(Conversion {
            position,
            field: Field::new(field.name(), sent, true),
            is_json: matches!(step, Step::Json)
                || declared.get_basic_info().converted_type() == ConvertedType::JSON,
            calendar: LegacyCalendar::of(footer, is_int96),
            step,
        })
    }

    /// The type that a new table gives it. Null if the file does not tell.
    pub fn column_type(&self) -> Result<DataType> {
        let (name, kind) = (self.field.name(), self.field.data_type());
        Ok(match (&self.step, kind) {
            _ if self.is_json => Textual::Jsonb.arrow(),
            (_, DataType::Null) => DataType::Null,
            (Step::Cast, DataType::List(_)) => DataType::new_list(DataType::Null, true),
            _ => column_for(name, &foreign(kind))
                .with_context(|| {
                    format!("no column can hold {name}, a {kind}: give --ignore to leave it out")
                })?
                .data_type(),
        })
    }

    /// Whether the file's statistics speak of the values that it gives.
    pub fn keeps_values(&self) -> bool {
        matches!(self.step, Step::Keep) && (self.calendar.is_none() || !self.field.data_type().is_temporal())
    }

    pub fn apply(&self, values: &ArrayRef) -> Result<ArrayRef> {
        let values = &self.calendar.map_or(Ok(values.clone()), |calendar| calendar.rebase(values))?;
        let counts = || values.as_primitive_opt::<Int64Type>().context("its periods are no numbers");
        Ok(match &self.step {
            Step::Keep => values.clone(),
            Step::Cast => cast(values, self.field.data_type())?,
            Step::Json => nested::as_json(values)?,
            Step::Interval => {
                let intervals = values.as_fixed_size_binary().iter().map(|bytes| bytes.map(interval));
                Arc::new(IntervalMonthDayNanoArray::from_iter(intervals))
            }
            Step::Months(months) => Arc::new(counts()?.try_unary::<_, Date32Type, _>(|periods| {
                first_day(periods.saturating_mul(*months)).context("a period is out of range")
            })?),
            Step::Dates(speller) => {
                let mut speller = speller.clone();
                let values = cast(values, &DataType::Utf8)?;
                let dates = values
                    .as_string::<i32>()
                    .iter()
                    .map(|text| text.map(|text| speller.date(text)).transpose());
                Arc::new(dates.collect::<Result<StringArray, _>>()?)
            }
        })
    }
}

/// The name of an index whose values count up evenly. pandas then writes only where they start and stop.
fn range_index(footer: &Footer) -> Option<String> {
    let metadata: serde_json::Value = serde_json::from_str(footer.value("pandas")?).ok()?;
    let name = metadata["index_columns"][0]["name"].as_str()?;
    footer.reader.schema().column_with_name(name).is_none().then(|| name.to_owned())
}

/// Its frequency, if pandas wrote the column as periods.
fn period(footer: &Footer, position: usize) -> Option<String> {
    let field = footer.written.as_ref()?.fields().get(position)?;
    let metadata =
        field.extension_type_metadata().filter(|_| field.extension_type_name() == Some("pandas.period"))?;
    let metadata: serde_json::Value = serde_json::from_str(metadata).unwrap_or_default();
    Some(metadata["freq"].as_str().unwrap_or("an unknown length").to_owned())
}

/// Of the month that is so many after January 1970.
fn first_day(months: i64) -> Option<i32> {
    let year = i32::try_from(1970 + months.div_euclid(12)).ok()?;
    NaiveDate::from_ymd_opt(year, 1 + months.rem_euclid(12) as u32, 1).map(Date32Type::from_naive_date)
}

/// From months, days and milliseconds.
fn interval(bytes: &[u8]) -> IntervalMonthDayNano {
    let part = |at: usize| u32::from_le_bytes(bytes.as_chunks().0[at]);
    IntervalMonthDayNano::new(part(0) as i32, part(1) as i32, i64::from(part(2)) * 1_000_000)
}
