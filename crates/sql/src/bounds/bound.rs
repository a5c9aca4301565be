//! The kinds of scalar function, by how the cost of a call follows from its arguments.
//!
//! The factors allow for copies of the arguments, for buffers that double, and for text beyond ASCII.
//! `tests/extremes` calls every function to see that they hold.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{cast, max};
use arrow::datatypes::{DataType, Float64Type, Int64Type, IntervalMonthDayNanoType, TimeUnit};
use berth_types::{JSON, JSONB, NUMERIC};
use datafusion::error::Result;
use datafusion::logical_expr::ColumnarValue;

use super::pattern::Pattern;
use super::sizes::{self, SLOT_BYTES};
use super::sorting::RUN_ITEMS;
use crate::literals::json;

const SLOT: f64 = SLOT_BYTES as f64;
/// Patterns that are longer together are not read: their length alone costs too much.
const PATTERN_BYTES_MAX: usize = 1 << 20;
/// The crude bound admits any shorter text, and saves reading it twice.
const LONG_JSON_BYTES: f64 = 1e6;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum CostBound {
    /// It takes and gives only values of a fixed width, in a fixed time. For a long numeric it asks the meter itself.
    Fixed,
    /// It asks the meter itself, for all but its result.
    Metered,
    /// It reads each argument once or twice, and gives about as much.
    Linear,
    /// As linear, but a byte may become an item, a token or a few words.
    Expands,
    /// The same, but linear for JSON, which is text already.
    Prints,
    /// It sorts or hashes the items of arrays.
    Sorts,
    /// The same, but for one long array of plain values it asks the meter itself.
    Picks,
    /// As [`CostBound::Expands`], once for each level of JSON, if it is given or gives JSON or an array. Otherwise linear.
    ReadsJson,
    /// The same, but one long text that it reads as JSON costs what its structure calls for.
    ReadsText,
    /// Linear, but each comma in the first argument may become an item, if it gives an array.
    ReadsStored,
    /// It may compare every part of a JSON value with every part of the second argument.
    ComparesJson,
    /// It may use one argument once for each of the others.
    EachArgument,
    /// It may compare every byte of the first argument with every byte of the second.
    Searches,
    /// It always does, and slowly.
    Aligns,
    /// It may compare every item of the first argument with every item of the second.
    ComparesItems,
    /// The second argument says how many times the first is repeated.
    RepeatsText,
    /// The same, as the items of an array.
    RepeatsItem,
    /// The second argument is the result's length.
    Pads,
    /// It lists the values from the first argument to the second.
    Series,
    /// Each match of the second argument in the first becomes the third.
    Replaces,
    /// The other arguments may be repeated for each item of the first.
    EachItem,
    /// The second argument is a LIKE pattern.
    Like,
    /// The second argument is a regular expression, of which it finds one match.
    Matches,
    /// It gives the groups of that match.
    Captures,
    /// It finds all matches. That can be quadratic, so it asks the meter between them.
    MatchesAll,
    /// It finds all matches, and each becomes the third argument, which may name its groups.
    ReplacesMatches,
}

/// The most that a call takes, with its result and its temporary copies.
#[derive(Debug, Clone, Copy)]
pub(super) struct Cost {
    pub bytes: f64,
    pub steps: f64,
}

/// A constant counts once for every row, since most functions copy it to each.
pub(super) struct Arguments<'a> {
    pub values: &'a [ColumnarValue],
    pub rows: usize,
}

impl CostBound {
    pub fn cost(self, call: &Arguments) -> Result<Cost> {
        if self == CostBound::Metered || self == CostBound::Picks && call.is_one_long_list() {
            return Ok(Cost { bytes: 0.0, steps: 0.0 });
        }
        let (rows, width) = (call.rows as f64, call.values.len() as f64);
        let given =
            (0..call.values.len()).map(|at| call.total(at)).sum::<f64>() + rows * SLOT * (width + 1.0);
        let (bytes, steps) = match self {
            CostBound::Fixed | CostBound::Metered | CostBound::Linear => (0.0, 0.0),
            CostBound::Prints
                if call.values.first().is_some_and(|it| matches!(it.data_type(), JSON | JSONB)) =>
            {
                (0.0, 0.0)
            }
            CostBound::Expands | CostBound::Prints => (given * 48.0, given * 64.0),
            CostBound::ReadsText if let Some(cost) = call.of_long_json()? => cost,
            CostBound::ReadsJson | CostBound::ReadsText
                if call.values.iter().all(|value| {
                    !matches!(value.data_type(), JSON | JSONB | DataType::Binary | DataType::List(_))
                }) =>
            {
                (0.0, 0.0)
            }
            CostBound::ReadsJson | CostBound::ReadsText => (given * 48.0, given * 200.0),
            CostBound::ReadsStored => {
                let items = if call.values[1].data_type().is_list() { call.commas(0)? + rows } else { 0.0 };
                (items * SLOT * 4.0, items * 200.0)
            }
            CostBound::ComparesJson => (given * 48.0, given * 200.0 + call.total(0) * call.widest(1) * 16.0),
            CostBound::Sorts | CostBound::Picks => (given * 8.0, given * 64.0),
            CostBound::EachArgument => (call.total(0) * width * 2.0, given * width),
            CostBound::Searches => (call.total(1) * 16.0, call.total(0) * call.widest(1)),
            CostBound::Aligns => (given * 12.0, call.total(0) * call.widest(1) * 4.0),
            CostBound::ComparesItems => (given * 8.0, call.total(0) * call.widest(1) / 32.0),
            CostBound::RepeatsText | CostBound::RepeatsItem => {
                let slots = if self == CostBound::RepeatsItem { rows * SLOT } else { 0.0 };
                let made = (call.total(0) + slots) * call.largest(1)?;
                (made * 3.0, made * 8.0)
            }
            CostBound::Pads => {
                let made = rows * call.largest(1)?;
                (made * 12.0 + given * 8.0, made * 16.0)
            }
            CostBound::Series => {
                let items = call.series_items()?;
                (items * SLOT * 2.0, items * 200.0)
            }
            CostBound::Replaces => {
                let made = (call.total(0) / call.constant(1).max(1.0) + rows) * call.widest(2);
                (made * 3.0, made * 2.0 + call.total(0) * call.widest(1))
            }
            CostBound::EachItem => {
                let others = (1..call.values.len()).map(|at| call.widest(at)).sum::<f64>();
                let made = call.items(0) * (others + SLOT);
                (made * 3.0, made * 8.0)
            }
            CostBound::Like
            | CostBound::Matches
            | CostBound::Captures
            | CostBound::MatchesAll
            | CostBound::ReplacesMatches => self.with_pattern(call)?,
        };
        Ok(Cost { bytes: bytes + given * 4.0, steps: steps + given * 24.0 })
    }

    fn with_pattern(self, call: &Arguments) -> Result<(f64, f64)> {
        let (rows, text) = (call.rows as f64, call.total(0) + call.rows as f64);
        let pattern = if self == CostBound::Like { Pattern::of_like(call.widest(1)) } else { call.regex(1)? };
        let patterns = if matches!(call.values[1], ColumnarValue::Scalar(_)) { 1.0 } else { rows };
        let (mut bytes, mut steps) = (patterns * pattern.compile_bytes, patterns * pattern.compile_steps);
        let groups = if matches!(self, CostBound::Like | CostBound::Matches) { 0.0 } else { pattern.groups };
        // Each state of the search has its own copy of where the groups are.
        bytes += pattern.atoms.min(1e6) * groups * SLOT * 8.0;
        steps += text * pattern.atoms * (16.0 + groups);
        if matches!(self, CostBound::MatchesAll | CostBound::ReplacesMatches) {
            steps += text * 100.0;
        }
        let made = match self {
            CostBound::Captures => (text + rows * SLOT) * (groups + 1.0),
            CostBound::MatchesAll => text * SLOT * 2.0 * (groups + 1.0),
            CostBound::ReplacesMatches => text * call.widest(2),
            _ => 0.0,
        };
        Ok((bytes + made * 3.0, steps + made * 4.0))
    }
}

impl Arguments<'_> {
    /// The bytes of an argument in all rows.
    fn total(&self, at: usize) -> f64 {
        match self.values.get(at) {
            Some(ColumnarValue::Array(column)) => sizes::all_bytes(column) as f64,
            _ => self.constant(at) * self.rows as f64,
        }
    }

    /// Its bytes in its largest row.
    fn widest(&self, at: usize) -> f64 {
        match self.values.get(at) {
            Some(ColumnarValue::Array(column)) => sizes::widest_bytes(column) as f64,
            _ => self.constant(at),
        }
    }

    /// Its bytes if it is a constant, or else none.
    fn constant(&self, at: usize) -> f64 {
        match self.values.get(at) {
            Some(ColumnarValue::Scalar(value)) => sizes::scalar_bytes(value) as f64,
            _ => 0.0,
        }
    }

    pub fn constant_bytes(&self) -> usize {
        (0..self.values.len()).map(|at| self.constant(at) as usize + SLOT_BYTES).sum()
    }

    /// Its items in all rows.
    fn items(&self, at: usize) -> f64 {
        match &self.values[at] {
            ColumnarValue::Array(column) => sizes::items(column, 0..column.len()) as f64,
            ColumnarValue::Scalar(_) => self.total(at) / SLOT,
        }
    }

    /// Its commas in all rows.
    fn commas(&self, at: usize) -> Result<f64> {
        let texts = cast(&self.values[at].to_array(1)?, &DataType::Utf8View)?;
        let commas =
            texts.as_string_view().iter().flatten().flat_map(str::bytes).filter(|byte| *byte == b',');
        let copies = if matches!(self.values[at], ColumnarValue::Scalar(_)) { self.rows } else { 1 };
        Ok(commas.count() as f64 * copies as f64)
    }

    /// Whether the first argument is one array of many items, which are compared much as they are.
    fn is_one_long_list(&self) -> bool {
        let Some(ColumnarValue::Array(lists)) = self.values.first() else { return false };
        let is_plain = |kind: &DataType| match kind {
            DataType::Interval(_) | DataType::Duration(_) => false,
            kind => sizes::is_fixed(kind) || matches!(kind, DataType::Utf8View | &NUMERIC),
        };
        self.rows == 1
            && matches!(lists.data_type(), DataType::List(item) if is_plain(item.data_type()))
            && self.items(0) > RUN_ITEMS as f64
    }

    /// The bytes and steps of reading the first argument as the second's type, if it is one long text of JSON.
    fn of_long_json(&self) -> Result<Option<(f64, f64)>> {
        let [text, to, ..] = self.values else { return Ok(None) };
        if self.rows != 1 || !text.data_type().is_string() || self.total(0) < LONG_JSON_BYTES {
            return Ok(None);
        }
        Ok(match to.data_type() {
            JSON => Some((self.total(0), 0.0)),
            JSONB => {
                let text = cast(&text.to_array(1)?, &DataType::Utf8View)?;
                let text = text.as_string_view().value(0).as_bytes();
                let ((made, parts), (depth, open)) =
                    (json::sizes_to_normalise(text, false), json::nesting(text));
                Some(((3 * made + 3 * open) as f64, (4 * made * (depth + 1) + 8 * parts) as f64))
            }
            _ => None,
        })
    }

    /// Its largest value, as a count.
    fn largest(&self, at: usize) -> Result<f64> {
        let counts = cast(&self.values[at].to_array(1)?, &DataType::Int64)?;
        Ok(max(counts.as_primitive::<Int64Type>()).unwrap_or(0).max(0) as f64)
    }

    fn regex(&self, at: usize) -> Result<Pattern> {
        let Some(patterns) = self.values.get(at) else { return Ok(Pattern::default()) };
        let patterns = cast(&patterns.to_array(1)?, &DataType::Utf8View)?;
        if let bytes @ PATTERN_BYTES_MAX.. = sizes::all_bytes(&patterns) {
            return Ok(Pattern::of_like(bytes as f64));
        }
        Ok(patterns
            .as_string_view()
            .iter()
            .flatten()
            .map(Pattern::of_regex)
            .fold(Pattern::default(), Pattern::max))
    }

    fn series_items(&self) -> Result<f64> {
        // A time zone may come fourth.
        let columns = self.values.iter().take(3).map(|value| numbers(&value.to_array(self.rows)?));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let items = |row: usize| match &columns[..] {
            [start, _, step] if step[row] == f64::MIN_POSITIVE && !start[row].is_nan() => f64::INFINITY,
            [stop] => stop[row],
            [start, stop] => stop[row] - start[row],
            [start, stop, step] if step[row] != 0.0 => (stop[row] - start[row]) / step[row],
            _ => 0.0,
        };
        // A double cannot tell the largest bigints apart.
        let unseen = |row: usize| if columns[0][row].abs() > 1e17 { 2048.0 } else { 1.0 };
        Ok((0..self.rows).map(|row| items(row).max(0.0) + unseen(row)).sum())
    }
}

/// Dates, timestamps and intervals are in microseconds. NULL is NaN, which counts for nothing.
fn numbers(array: &ArrayRef) -> Result<Vec<f64>> {
    if let Some(intervals) = array.as_primitive_opt::<IntervalMonthDayNanoType>() {
        let micros = |months: i32, days: i32, nanos: i64| {
            // The least that it can be, since `1 month -30 days` may never get anywhere.
            let lengths = [28.0, 31.0]
                .map(|month| (f64::from(months) * month + f64::from(days)) * 864e8 + nanos as f64 / 1e3);
            match lengths {
                [short, long] if short * long <= 0.0 && months != 0 => f64::MIN_POSITIVE,
                [short, long] => {
                    if short.abs() < long.abs() {
                        short
                    } else {
                        long
                    }
                }
            }
        };
        let each =
            intervals.iter().map(|each| each.map_or(f64::NAN, |i| micros(i.months, i.days, i.nanoseconds)));
        return Ok(each.collect());
    }
    let array = match array.data_type().is_temporal() {
        true => cast(&cast(array, &DataType::Timestamp(TimeUnit::Microsecond, None))?, &DataType::Int64)?,
        false => array.clone(),
    };
    let doubles = cast(&array, &DataType::Float64)?;
    Ok(doubles.as_primitive::<Float64Type>().iter().map(|each| each.unwrap_or(f64::NAN)).collect())
}
