//! Computes a costly function of one column once for each value in a batch.
//!
//! Dashboards truncate, take apart and print dates and times, and search text. That takes 30 to 200 ns a
//! row, but a batch has few days, hours or strings.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, Date32Type, Field, Schema, TimeUnit, TimestampMicrosecondType};
use berth_sql::bounds::{meter, sizes};
use berth_types::{NUMERIC, UTC};
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{CastExpr, Column, LikeExpr, Literal};

use super::groups::Groups;
use super::{Expr, evaluate};
use crate::bounds::repetition::are_cheap_to_repeat;

const ROWS_MIN: usize = 64;
/// Periods are numbered in a table with a slot for each, from the batch's first to its last.
const SLOTS_FOR_EACH_ROW_MAX: usize = 8;
const MINUTE_US: i64 = 60_000_000;
/// These take less time than finding the distinct strings would.
const QUICK_ON_TEXT: [&str; 6] = ["starts_with", "ends_with", "substr", "left", "character_length", "nullif"];
const QUICK_ON_NUMERICS: [&str; 5] = ["stored_as", "canonical", "+", "-", "*"];

/// What rows must have in common to give the same result. For timestamps, the finest comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum MemoKey {
    Value,
    Minute,
    Hour,
    Day,
}

impl MemoKey {
    /// `None` if nothing would be gained.
    pub fn of(expr: &Expr, schema: &Schema) -> Option<MemoKey> {
        let mut column = None;
        if expr.is::<Column>() || !reads_one(expr, &mut column) {
            return None;
        }
        match schema.field(column?).data_type() {
            DataType::Date32 if has_part(expr, |part| part.is::<ScalarFunctionExpr>()) => {
                Some(MemoKey::Value)
            }
            DataType::Utf8View if has_part(expr, is_slow_on_text) => Some(MemoKey::Value),
            DataType::Timestamp(TimeUnit::Microsecond, zone)
                if zone.as_deref().is_none_or(|zone| zone == UTC) =>
            {
                Some(period(expr)).filter(|period| *period != MemoKey::Value)
            }
            _ => None,
        }
    }

    /// `None` if these rows have too few repeats, or their values are long.
    pub fn evaluate(self, expr: &Expr, rows: &RecordBatch) -> Result<Option<ArrayRef>> {
        let mut position = None;
        reads_one(expr, &mut position);
        let Some(position) = position.filter(|_| rows.num_rows() >= ROWS_MIN) else { return Ok(None) };
        let column = rows.column(position);
        let field = Arc::new(Field::new("", column.data_type().clone(), true));
        let instants = || column.as_primitive::<TimestampMicrosecondType>().values().iter();
        let numbered = match (self, column.as_primitive_opt::<Date32Type>()) {
            (MemoKey::Value, Some(days)) => number(column, days.values().iter().map(|day| i64::from(*day))),
            (MemoKey::Value, None) if looks_unique(column, &field)? => None,
            (MemoKey::Value, None) => {
                let (mut groups, mut numbers) = (Groups::new(std::slice::from_ref(&field))?, Vec::new());
                groups.number(std::slice::from_ref(column), &mut numbers)?;
                Some((groups.into_keys()?.swap_remove(0), numbers.into_iter().map(|n| n as u32).collect()))
            }
            (MemoKey::Minute, _) => number(column, instants().map(|us| us.div_euclid(MINUTE_US))),
            (MemoKey::Hour, _) => number(column, instants().map(|us| us.div_euclid(60 * MINUTE_US))),
            (MemoKey::Day, _) => number(column, instants().map(|us| us.div_euclid(1440 * MINUTE_US))),
        };
        let Some((values, numbers)) = numbered else { return Ok(None) };
        // The columns before it are never read, but must be there.
        let schema = Arc::new(Schema::new(vec![field; position + 1]));
        let results = evaluate(expr, &RecordBatch::try_new(schema, vec![values; position + 1])?)?;
        if !are_cheap_to_repeat(&results, rows.num_rows()) {
            return Ok(None);
        }
        let repeated = take(&results, &UInt32Array::from(numbers), None)?;
        if !sizes::is_fixed(repeated.data_type()) {
            // The charge for `results` ends here, but their text lives on.
            meter::hold(Some(&repeated), sizes::all_bytes(&repeated), 0)?;
        }
        Ok(Some(repeated))
    }
}

/// Whether no value comes twice in some short runs from all over it.
fn looks_unique(column: &ArrayRef, field: &Arc<Field>) -> Result<bool> {
    const RUNS: u32 = 32;
    const RUN_ROWS: u32 = 8;
    let stride @ 32.. = column.len() as u32 / RUNS else { return Ok(false) };
    let starts =
        (0..RUNS).map(|run| run * stride + berth_types::hash::mix(run.into()) as u32 % (stride - RUN_ROWS));
    let sample =
        take(column, &UInt32Array::from_iter_values(starts.flat_map(|start| start..start + RUN_ROWS)), None)?;
    let mut groups = Groups::new(std::slice::from_ref(field))?;
    groups.number(&[sample], &mut Vec::new())?;
    Ok(groups.count() as u32 == RUNS * RUN_ROWS)
}

/// One value of `column` for each of its rows' `periods` and for NULL, and each row's position among those.
fn number(column: &ArrayRef, periods: impl Iterator<Item = i64>) -> Option<(ArrayRef, Vec<u32>)> {
    let mut periods: Vec<i64> = periods.collect();
    if let Some(nulls) = column.nulls() {
        let own = nulls.valid_indices().map(|row| periods[row]).min()? - 1;
        (!nulls.inner()).set_indices().for_each(|row| periods[row] = own);
    }
    let (least, greatest) = (*periods.iter().min()?, *periods.iter().max()?);
    let span = usize::try_from(greatest - least).ok()?;
    let mut slots = (span < periods.len() * SLOTS_FOR_EACH_ROW_MAX).then(|| vec![u32::MAX; span + 1])?;
    let mut firsts = Vec::new();
    let numbers = periods.iter().zip(0..).map(|(period, row)| {
        let slot = &mut slots[period.wrapping_sub(least) as usize];
        if *slot == u32::MAX {
            *slot = firsts.len() as u32;
            firsts.push(row);
        }
        *slot
    });
    let numbers = numbers.collect();
    Some((take(column, &UInt32Array::from(firsts), None).ok()?, numbers))
}

/// Whether its value depends on nothing but one column, which is put in `column`.
fn reads_one(expr: &Expr, column: &mut Option<usize>) -> bool {
    match expr.downcast_ref::<Column>() {
        Some(read) => *column.get_or_insert(read.index()) == read.index(),
        None => !expr.is_volatile_node() && expr.children().into_iter().all(|child| reads_one(child, column)),
    }
}

fn has_part(expr: &Expr, is_wanted: fn(&Expr) -> bool) -> bool {
    is_wanted(expr) || expr.children().into_iter().any(|child| has_part(child, is_wanted))
}

fn is_slow_on_text(expr: &Expr) -> bool {
    let is_quick = |call: &ScalarFunctionExpr| {
        QUICK_ON_TEXT.contains(&call.name())
            || *call.return_type() == NUMERIC && QUICK_ON_NUMERICS.contains(&call.name())
    };
    expr.downcast_ref().is_some_and(|call| !is_quick(call))
        || expr.downcast_ref::<LikeExpr>().is_some_and(LikeExpr::case_insensitive)
}

/// The longest period within which a function of a timestamp in UTC surely has one value.
fn period(expr: &Expr) -> MemoKey {
    if let Some(cast) = expr.downcast_ref::<CastExpr>()
        && cast.expr().is::<Column>()
        && *cast.cast_type() == DataType::Date32
    {
        return MemoKey::Day;
    }
    if let Some(call) = expr.downcast_ref::<ScalarFunctionExpr>()
        && ["date_trunc", "date_part"].contains(&call.name())
        && let [unit, instant] = call.args()
        && instant.is::<Column>()
        && let Some(unit) = unit.downcast_ref::<Literal>().and_then(|unit| unit.value().try_as_str()?)
    {
        return match unit.to_ascii_lowercase().as_str() {
            "minute" => MemoKey::Minute,
            "hour" => MemoKey::Hour,
            "day" | "dow" | "isodow" | "doy" | "week" | "month" | "quarter" | "year" => MemoKey::Day,
            _ => MemoKey::Value,
        };
    }
    let own = if expr.is::<Column>() { MemoKey::Value } else { MemoKey::Day };
    expr.children().into_iter().map(period).fold(own, MemoKey::min)
}
