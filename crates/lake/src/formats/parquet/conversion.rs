//! What becomes of each column of a Parquet file on its way to a table or a query, which knows nothing of the file's footer.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, anyhow, bail};
use arrow::array::{ArrayRef, AsArray, IntervalMonthDayNanoArray, StringArray};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{
    DataType, Date32Type, Field, Float64Type, Int32Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, IntervalUnit, TimeUnit,
};
use berth_sql::values::{column_for, foreign, items_of};
use berth_types::{Textual, UTC};
use chrono::NaiveDate;
use parquet::basic::{ConvertedType, LogicalType, Type as Physical};
use postgres_types::{Kind, Type};

use super::annotations::unread_type;
use super::calendar::LegacyCalendar;
use super::footer::{self, Footer};
use super::nested::{self, map_leaves};
use crate::formats::BadRow;
use crate::formats::doubt::Doubt;
use crate::formats::durations::DurationUnit;
use crate::formats::names::Names;
use crate::formats::options::Options;
use crate::formats::spelling::{Class, Speller};

pub struct Conversion {
    /// In the file.
    pub position: usize,
    /// As it is sent.
    pub field: Field,
    is_json: bool,
    /// The name of its type, if only its bytes can be read.
    unread: Option<String>,
    calendar: Option<LegacyCalendar>,
    step: Step,
}

enum Step {
    Keep,
    Cast,
    /// Lists of nothing but NULLs.
    Untyped,
    /// With what each leaf is, unless all are plain.
    Json(Vec<Leaf>),
    /// Times that do not say so are in UTC.
    Instants,
    Interval,
    SoManyMonths,
    /// Microseconds that the file calls something else.
    Durations,
    /// From durations in the first unit to numbers of the second.
    Counts(DurationUnit, DurationUnit),
    /// Likewise to floats, which may have fractions.
    Amounts(DurationUnit, DurationUnit),
    /// From pandas' periods of so many months, counted from 1970, to their first days.
    Months(i64),
    /// Text for a column of dates or durations. The second has been shown the file's values.
    Respell(Speller, OnceLock<Speller>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Leaf {
    Plain,
    /// A UUID or an enum.
    Text,
    Json,
}

impl Conversion {
    /// Of the columns that are loaded. `table` has the names and types of the table's, unless it is yet to be made.
    pub fn all(
        footer: &Footer,
        table: Option<&[(String, Type)]>,
        options: &Options,
    ) -> Result<Vec<Conversion>> {
        let names = Names::from_iter(table.into_iter().flatten().map(|(name, _)| name));
        let is_wanted = |name: &String| {
            !options.ignored(&[name])[0] && (table.is_none() || names.closest(name).is_some())
        };
        if let Some(name) = range_index(footer).filter(is_wanted) {
            bail!(
                "pandas has kept its index {name} as a range, and not as a column: write the file with index=True, or give --ignore {name}"
            );
        }
        let mut all = Vec::new();
        let fields = options.wanted(footer.reader.schema().fields().iter().enumerate(), |(_, it)| it.name());
        let found = names.matched(&Vec::from_iter(fields.iter().map(|(_, field)| field.name())));
        for ((position, field), found) in fields.into_iter().zip(found) {
            let (name, target) = (field.name(), table.zip(found).map(|(table, at)| &table[at]));
            let is_spare_index = name.starts_with("__index_level_") && table.is_some() && target.is_none();
            if !is_spare_index {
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
        column: Option<&(String, Type)>,
        options: &Options,
    ) -> Result<Conversion> {
        let (field, declared) = (footer.reader.schema().field(position), &footer.declared[position]);
        let (all, target) = (footer.reader.parquet_schema(), column.map(|(_, kind)| kind));
        let leaves = (0..all.num_columns()).filter(|leaf| all.get_column_root_idx(*leaf) == position);
        let leaves = Vec::from_iter(leaves.map(|leaf| all.column(leaf)));
        let is_int96 = leaves.iter().any(|leaf| leaf.physical_type() == Physical::INT96);
        let (kind, class) = (field.data_type(), target.map(Class::of));
        let unread = unread_type(footer, position);
        if let Some((name, target)) = unread.as_ref().zip(target)
            && (*kind != DataType::Binary || *target != Type::BYTEA)
        {
            return Err(unsupported(name, field));
        }
        let is_held = column_for(field.name(), &foreign(kind)).is_some();
        let is_for_json = target.is_some_and(|target| [Type::JSON, Type::JSONB].contains(target));
        let item = if let DataType::List(item) = kind { item.data_type() } else { kind };
        let with_item = |item: DataType| match kind {
            DataType::List(own) => DataType::List(Arc::new(own.as_ref().clone().with_data_type(item))),
            _ => item,
        };
        let is_for_instants =
            target.is_some_and(|it| [Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY].contains(it));
        let is_for_numbers = target.is_some_and(|it| match it.kind() {
            Kind::Array(item) => Class::of(item).is_number(),
            _ => Class::of(it).is_number(),
        });
        let is_duration = is_unmarked_duration(footer, position)?;
        let unit = match item {
            DataType::Duration(unit) => Some(DurationUnit::from(*unit)),
            _ => is_duration.then_some(DurationUnit::Microseconds),
        };
        let (step, sent) = match kind {
            _ if let Some(own) = unit.filter(|_| is_for_numbers) => {
                let wanted = options.duration_unit.context(
                    "it has durations, and a number has no unit: give --duration-unit, or load it as an INTERVAL",
                )?;
                let floats = [Type::FLOAT4, Type::FLOAT8, Type::FLOAT4_ARRAY, Type::FLOAT8_ARRAY];
                match target.is_some_and(|it| floats.contains(it)) {
                    true => (Step::Amounts(own, wanted), with_item(DataType::Float64)),
                    false => (Step::Counts(own, wanted), with_item(DataType::Int64)),
                }
            }
            _ if is_duration => (Step::Durations, DataType::Duration(TimeUnit::Microsecond)),
            _ if footer::is_interval(declared) => {
                (Step::Interval, DataType::Interval(IntervalUnit::MonthDayNano))
            }
            _ if let Some(frequency) = period(footer, position) => match frequency.as_str() {
                "D" => (Step::Cast, DataType::Date32),
                "M" => (Step::Months(1), DataType::Date32),
                "Q-DEC" => (Step::Months(3), DataType::Date32),
                "Y-DEC" | "A-DEC" => (Step::Months(12), DataType::Date32),
                _ => bail!(
                    "pandas' periods of {frequency} are not read: write it after .dt.to_timestamp(), or give --ignore"
                ),
            },
            DataType::List(item) if item.data_type().is_null() && !is_for_json => {
                (Step::Untyped, DataType::new_list(DataType::Utf8, true))
            }
            _ if kind.is_nested() && (is_for_json || !is_held) => {
                let leaves = Vec::from_iter(leaves.iter().map(|it| {
                    match (it.logical_type_ref(), it.converted_type()) {
                        (Some(LogicalType::Uuid), _) | (_, ConvertedType::ENUM) => Leaf::Text,
                        (_, ConvertedType::JSON) => Leaf::Json,
                        _ => Leaf::Plain,
                    }
                }));
                let are_plain = leaves.iter().all(|it| *it == Leaf::Plain);
                (Step::Json(if are_plain { Vec::new() } else { leaves }), DataType::LargeUtf8)
            }
            // Hive writes instants so too. Only Arrow's schema can say that they are none.
            _ if is_int96
                && is_for_instants
                && footer.value("ARROW:schema").is_none()
                && let DataType::Timestamp(unit, None) = item =>
            {
                (Step::Instants, with_item(DataType::Timestamp(*unit, Some(UTC.into()))))
            }
            _ if *item == DataType::Binary
                && leaves[0].converted_type() == ConvertedType::ENUM
                && target.is_none_or(|it| ![Type::BYTEA, Type::BYTEA_ARRAY].contains(it)) =>
            {
                (Step::Cast, with_item(DataType::Utf8))
            }
            DataType::Int32 if !is_for_numbers && is_sparks_interval(footer, position) => {
                (Step::SoManyMonths, DataType::Interval(IntervalUnit::MonthDayNano))
            }
            DataType::FixedSizeBinary(_) if !is_held || target == Some(&Type::BYTEA) => {
                (Step::Cast, DataType::Binary)
            }
            _ if *item == DataType::Utf8
                && let Some(class) = class.filter(|it| it.is_temporal()) =>
            {
                (Step::Respell(options.speller(class), OnceLock::new()), kind.clone())
            }
            _ => (Step::Keep, kind.clone()),
        };
        Ok(Conversion {
            position,
            field: Field::new(field.name(), sent, true),
            is_json: matches!(step, Step::Json(_))
                || declared.get_basic_info().converted_type() == ConvertedType::JSON,
            unread,
            calendar: LegacyCalendar::of(
                footer,
                is_int96 && footer.value("org.apache.spark.version").is_some(),
            ),
            step,
        })
    }

    /// The type that a new table gives it. Null if the file does not tell.
    pub fn column_type(&self) -> Result<DataType> {
        let (name, kind) = (self.field.name(), self.field.data_type());
        Ok(match (&self.step, kind) {
            _ if let Some(unread) = &self.unread => {
                return Err(unsupported(unread, &self.field).context(format!("column {name}")));
            }
            _ if self.is_json => Textual::Jsonb.arrow(),
            (_, DataType::Null) => DataType::Null,
            (Step::Untyped, _) => DataType::new_list(DataType::Null, true),
            _ => column_for(name, &foreign(kind))
                .with_context(|| {
                    format!("no column can hold {name}, a {kind}: give --ignore to leave it out")
                })?
                .data_type(),
        })
    }

    /// For values that have been given the shape and the types of their table of Iceberg, which override the file's.
    pub fn reshaped(self) -> Conversion {
        match self.step {
            Step::Json(_) => Conversion { step: Step::Json(Vec::new()), ..self },
            Step::Instants => Conversion { step: Step::Keep, ..self },
            _ => self,
        }
    }

    /// Call it before `values` are applied. If the order of their dates matters, it is taken from the first of `all` the
    /// file's values that shows one, so that it is the same whichever rows are read.
    pub fn settle_dates<I>(&self, values: &ArrayRef, all: impl FnOnce() -> Result<I>) -> Result<()>
    where
        I: Iterator<Item = Result<ArrayRef>>,
    {
        let Step::Respell(told, settled) = &self.step else { return Ok(()) };
        if !told.class.has_dates() || told.is_settled() || settled.get().is_some() {
            return Ok(());
        }
        let texts = |values: &ArrayRef| cast(&items_of(values), &DataType::Utf8View);
        let mut speller = told.clone();
        let needs_order = |text| speller.temporal(text).is_err() || speller.is_settled();
        if texts(values)?.as_string_view().iter().flatten().any(needs_order) {
            let (mut speller, mut all) = (told.clone(), all()?);
            while !speller.is_settled()
                && let Some(values) = all.next()
            {
                texts(&values?)?.as_string_view().iter().flatten().for_each(|text| speller.see(text));
            }
            settled.get_or_init(|| speller);
        }
        Ok(())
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
            Step::Cast | Step::Untyped | Step::Instants => {
                let strictly = CastOptions { safe: false, ..CastOptions::default() };
                cast_with_options(values, self.field.data_type(), &strictly)
                    .map_err(|it| BadRow::of(it.into()))?
            }
            Step::Json(leaves) if leaves.is_empty() => nested::as_json(values)?,
            Step::Json(leaves) => {
                let mut leaves = leaves.iter();
                nested::as_json(&map_leaves(values, &mut |leaf| match leaves.next() {
                    Some(Leaf::Text) => nested::bytes_as_text(leaf),
                    Some(Leaf::Json) => Ok(cast(leaf, &DataType::LargeUtf8)?),
                    _ => Ok(leaf.clone()),
                })?)?
            }
            Step::Interval => {
                let intervals = values.as_fixed_size_binary().iter().map(|bytes| bytes.map(interval));
                Arc::new(IntervalMonthDayNanoArray::from_iter(intervals))
            }
            Step::Durations => cast(&cast(values, &DataType::Int64)?, self.field.data_type())?,
            Step::Counts(own, wanted) => map_leaves(values, &mut |durations| {
                let counts = cast(durations, &DataType::Int64)?;
                let counts = counts.as_primitive::<Int64Type>();
                Ok(Arc::new(counts.try_unary::<_, Int64Type, _>(|count| recounted(count, *own, *wanted))?))
            })?,
            Step::Amounts(own, wanted) => map_leaves(values, &mut |durations| {
                let (own, wanted) = (own.nanoseconds(), wanted.nanoseconds());
                let (times, parts) = ((own / wanted).max(1) as f64, (wanted / own).max(1) as f64);
                let counts = cast(durations, &DataType::Int64)?;
                let counts = counts.as_primitive::<Int64Type>();
                Ok(Arc::new(counts.unary::<_, Float64Type>(|count| count as f64 * times / parts)))
            })?,
            Step::SoManyMonths => {
                let months = values.as_primitive::<Int32Type>();
                Arc::new(
                    months.unary::<_, IntervalMonthDayNanoType>(|it| IntervalMonthDayNano::new(it, 0, 0)),
                )
            }
            Step::Months(months) => Arc::new(counts()?.try_unary::<_, Date32Type, _>(|periods| {
                first_day(periods.saturating_mul(*months))
                    .context("a period is out of range")
                    .map_err(BadRow::of)
            })?),
            Step::Respell(told, settled) => map_leaves(values, &mut |texts| {
                let speller = settled.get().unwrap_or(told);
                let texts = cast(texts, &DataType::Utf8)?;
                // Each by itself, so that it does not matter how the rows are cut into batches.
                let respell = |text| speller.clone().temporal(text).map_err(Doubt::into_error);
                let respelt = texts.as_string::<i32>().iter().map(|text| text.map(respell).transpose());
                Ok(Arc::new(respelt.collect::<Result<StringArray>>()?))
            })?,
        })
    }
}

fn unsupported(name: &str, field: &Field) -> anyhow::Error {
    let bytes = if *field.data_type() == DataType::Binary { ", or read its bytes as a BYTEA" } else { "" };
    anyhow!(
        "Parquet's type {name} is not supported: write it as JSON or text, give --ignore {}{bytes}",
        field.name()
    )
}

/// The name of an index whose values count up evenly. pandas then writes only where they start and stop.
fn range_index(footer: &Footer) -> Option<String> {
    let metadata: serde_json::Value = serde_json::from_str(footer.value("pandas")?).ok()?;
    let name = metadata["index_columns"][0]["name"].as_str()?;
    Names::from_iter(footer.reader.schema().fields().iter().map(|it| it.name()))
        .closest(name)
        .is_none()
        .then(|| name.to_owned())
}

/// Its frequency, if pandas wrote the column as periods.
fn period(footer: &Footer, position: usize) -> Option<String> {
    let field = footer.written.as_ref()?.fields().get(position)?;
    let metadata =
        field.extension_type_metadata().filter(|_| field.extension_type_name() == Some("pandas.period"))?;
    let metadata: serde_json::Value = serde_json::from_str(metadata).unwrap_or_default();
    Some(metadata["freq"].as_str().unwrap_or("an unknown length").to_owned())
}

/// Spark writes one as a count of months or of microseconds, and says so only in its own schema.
fn is_sparks_interval(footer: &Footer, position: usize) -> bool {
    footer.sparks_type(position, "\"interval ").as_str().is_some_and(|kind| kind.starts_with("interval "))
}

/// Whether the column has microseconds under another type. fastparquet calls them times of day, and writes no others.
fn is_unmarked_duration(footer: &Footer, position: usize) -> Result<bool> {
    let field = footer.reader.schema().field(position);
    let writer = footer.reader.metadata().file_metadata().created_by().unwrap_or_default();
    match field.data_type() {
        DataType::Int64 => Ok(is_sparks_interval(footer, position)),
        DataType::Time64(_) if writer.starts_with("fastparquet") => {
            let pandas: serde_json::Value =
                footer.value("pandas").and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default();
            let mut columns = pandas["columns"].as_array().into_iter().flatten();
            let column = columns.find(|it| it["name"] == **field.name());
            // Depending on its release, it leaves the other units as they are.
            match column.and_then(|it| it["numpy_type"].as_str()) {
                Some("timedelta64[ns]" | "timedelta64[us]") => Ok(true),
                _ => bail!(
                    "fastparquet has lost the unit of its durations: write them as timedelta64[us], or give --ignore"
                ),
            }
        }
        _ => Ok(false),
    }
}

fn recounted(count: i64, own: DurationUnit, wanted: DurationUnit) -> Result<i64> {
    let (length, unit) =
        (i128::from(count) * i128::from(own.nanoseconds()), i128::from(wanted.nanoseconds()));
    let whole = i64::try_from(length / unit).ok().filter(|_| length % unit == 0);
    let misfit = || format!("no BIGINT holds {count} {own:?} in {wanted:?}: give another --duration-unit");
    whole.with_context(misfit).map_err(BadRow::of)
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
