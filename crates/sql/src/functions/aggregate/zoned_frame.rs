//! Another function, over a RANGE whose offsets go by the calendar of a zone, where a day may have 23 hours.
//!
//! ```text
//! sum(x) OVER (ORDER BY at RANGE '1 day' PRECEDING)
//! over_days_in_zone('sum', ':Europe/Oslo', ..., at, x) OVER (ORDER BY at RANGE BETWEEN CURRENT ROW AND 'slack' FOLLOWING)
//! ```
//!
//! DataFusion's frame only brings the rows, at least as far as the true one reaches. It always holds its own row, so the
//! accumulator is asked once for each, in order. That keeps the rows, and finds the true frame among them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::concat;
use arrow::datatypes::{DataType, IntervalMonthDayNano, TimestampMicrosecondType};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use datafusion::common::{not_impl_datafusion_err, not_impl_err};
use datafusion::error::{DataFusionError, Result};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, Volatility, WindowFrame, WindowFrameBound,
    WindowFrameUnits, WindowFunctionDefinition, lit,
};
use datafusion::physical_expr::expressions::Literal;
use datafusion::scalar::ScalarValue;

use crate::bounds::sizes::{self, SLOT_BYTES};
use crate::error::wrap;
use crate::functions::datetime::long_times::unpacked;
use crate::functions::datetime::zone;
use crate::functions::picking::{IGNORING_NULLS, position_too_small};
use crate::literals::{Interval, Zone};

/// The functions that have a frame and are no aggregates.
pub const PICKING: [&str; 7] = [
    "first_value",
    "last_value",
    "nth_value",
    "nth_value_by_row",
    "first_value_ignoring_nulls",
    "last_value_ignoring_nulls",
    "nth_value_ignoring_nulls",
];

/// The arguments before the function's own: its name, a NULL of its type, the zone, whether the order is descending, and
/// what is added to the key for the frame's start and end, or NULL for no bound. Then comes the key.
const KEY: usize = 6;

/// No statement may call it by name.
pub fn function() -> Arc<AggregateUDF> {
    static FUNCTION: LazyLock<Arc<AggregateUDF>> =
        LazyLock::new(|| Arc::new(OverDays(Signature::variadic_any(Volatility::Immutable)).into()));
    FUNCTION.clone()
}

/// `call` has one key, and a result of this `kind`.
pub fn in_place_of(mut call: WindowFunction, kind: &DataType, zone: &Zone) -> Result<Expr> {
    let (frame, key) = (&call.params.window_frame, &call.params.order_by[0]);
    // Towards the later rows.
    let step = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::CurrentRow => Some(IntervalMonthDayNano::ZERO),
        WindowFrameBound::Following(ScalarValue::IntervalMonthDayNano(offset)) => *offset,
        WindowFrameBound::Preceding(ScalarValue::IntervalMonthDayNano(offset)) => {
            offset.map(|it| it.wrapping_neg())
        }
        _ => None,
    };
    let steps = [&frame.start_bound, &frame.end_bound].map(step);
    let added = |step: Option<IntervalMonthDayNano>| {
        lit(ScalarValue::IntervalMonthDayNano(
            step.map(|step| if key.asc { step } else { step.wrapping_neg() }),
        ))
    };
    let own = [
        lit(call.fun.name()),
        lit(ScalarValue::try_from(kind)?),
        zone::argument(zone),
        lit(!key.asc),
        added(steps[0]),
        added(steps[1]),
        key.expr.clone(),
    ];
    // No month has more than 31 days, and no clock has been changed by more than a day.
    let reach = |step: IntervalMonthDayNano| {
        let days = 31 * i128::from(step.months.max(0)) + i128::from(step.days.max(0));
        let days = if days > 0 { days + 2 } else { 0 };
        let ns = i64::try_from(days * i128::from(NANOSECONDS_IN_DAY) + i128::from(step.nanoseconds.max(0)));
        Some(IntervalMonthDayNano::new(0, 0, ns.ok()?))
    };
    let end = WindowFrameBound::Following(ScalarValue::IntervalMonthDayNano(steps[1].and_then(reach)));
    call.params.window_frame =
        WindowFrame::new_bounds(WindowFrameUnits::Range, WindowFrameBound::CurrentRow, end);
    call.params.args.splice(..0, own);
    call.fun = WindowFunctionDefinition::AggregateUDF(function());
    Ok(call.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OverDays(Signature);

fn misused() -> DataFusionError {
    not_impl_datafusion_err!("this call of over_days_in_zone")
}

impl AggregateUDFImpl for OverDays {
    fn name(&self) -> &str {
        "over_days_in_zone"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        kinds.get(1).cloned().ok_or_else(misused)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Err(misused())
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let constant = |at: usize| Some(call.exprs.get(at)?.downcast_ref::<Literal>()?.value());
        let text = |at| constant(at).and_then(ScalarValue::try_as_str).flatten().ok_or_else(misused);
        let added = |at| match constant(at) {
            Some(ScalarValue::IntervalMonthDayNano(step)) => Ok(step.map(unpacked)),
            _ => Err(misused()),
        };
        let (name, to_start, kind) = (text(0)?, added(4)?, call.return_field.data_type());
        let value = match name.trim_end_matches(IGNORING_NULLS) {
            "nth_value_by_row" => {
                return not_impl_err!("a position that is not a constant, over a frame of days");
            }
            "first_value" => Value::Nth(1),
            "last_value" => Value::Nth(-1),
            "nth_value" => match constant(KEY + 2).ok_or_else(misused)?.cast_to(&DataType::Int64)? {
                ScalarValue::Int64(Some(nth @ 1..)) => Value::Nth(nth),
                ScalarValue::Int64(None) => Value::Nth(i64::MAX),
                _ => return Err(position_too_small()),
            },
            _ => {
                static ALL: LazyLock<Vec<Arc<AggregateUDF>>> =
                    LazyLock::new(crate::functions::aggregate_functions);
                let function = ALL.iter().find(|function| function.name() == name).ok_or_else(misused)?;
                let own = AccumulatorArgs {
                    exprs: &call.exprs[KEY + 1..],
                    expr_fields: &call.expr_fields[KEY + 1..],
                    ..call.clone()
                };
                let total = if to_start.is_some() {
                    function.create_sliding_accumulator(own)
                } else {
                    function.accumulator(own)
                }?;
                if to_start.is_some() && !total.supports_retract_batch() {
                    return not_impl_err!("{name} over a frame whose start moves");
                }
                Value::Total(total, function.default_value(kind)?)
            }
        };
        Ok(Box::new(Frames {
            value,
            ignores_nulls: name.ends_with(IGNORING_NULLS),
            null: ScalarValue::try_from(kind)?,
            zone: Zone::named(text(2)?).map_err(wrap)?,
            is_descending: constant(3) == Some(&ScalarValue::Boolean(Some(true))),
            added: [to_start, added(5)?],
            rows: VecDeque::new(),
            bytes: 0,
            dropped: 0,
            current: 0,
            ends: 0..0,
            summed: 0..0,
        }))
    }
}

#[derive(Debug)]
enum Value {
    /// With its value for no rows.
    Total(Box<dyn Accumulator>, ScalarValue),
    /// From 1, or -1 for the last.
    Nth(i64),
}

#[derive(Debug)]
struct Row {
    key: Option<i64>,
    arguments: Vec<ArrayRef>,
}

/// Rows are counted from the partition's first.
#[derive(Debug)]
struct Frames {
    value: Value,
    ignores_nulls: bool,
    null: ScalarValue,
    zone: Zone,
    is_descending: bool,
    added: [Option<Interval>; 2],
    rows: VecDeque<Row>,
    bytes: usize,
    /// Those before `rows`.
    dropped: usize,
    current: usize,
    /// Of the last frame. As in PostgreSQL they only go forward, though a day before a later time may be earlier.
    ends: Range<usize>,
    /// Those that the total has.
    summed: Range<usize>,
}

impl Row {
    fn bytes(&self) -> usize {
        /// An array of one value, with its buffers.
        const ARRAY_BYTES: usize = 16 * SLOT_BYTES;
        self.arguments.iter().map(|value| ARRAY_BYTES + sizes::all_bytes(value)).sum()
    }
}

impl Frames {
    fn row(&self, at: usize) -> &Row {
        &self.rows[at - self.dropped]
    }

    /// The first row from `from` on that is after the current key and `added`, or else is at it and not `passes_peers`.
    fn bound(&self, from: usize, added: Interval, passes_peers: bool) -> Result<usize> {
        let target =
            self.row(self.current).key.map(|key| self.zone.add(key, added)).transpose().map_err(wrap)?;
        let is_before = |at: &usize| {
            let order = match (self.row(*at).key, target) {
                (Some(key), Some(target)) if self.is_descending => target.cmp(&key),
                (Some(key), Some(target)) => key.cmp(&target),
                (None, None) => std::cmp::Ordering::Equal,
                // NULLs are all at one end.
                _ => at.cmp(&self.current),
            };
            order.is_lt() || passes_peers && order.is_eq()
        };
        Ok(from + (from..self.dropped + self.rows.len()).take_while(is_before).count())
    }

    fn columns(&self, rows: Range<usize>) -> Result<Option<Vec<ArrayRef>>> {
        let column = |at: usize| {
            Ok(concat(&Vec::from_iter(rows.clone().map(|row| self.row(row).arguments[at].as_ref())))?)
        };
        (!rows.is_empty())
            .then(|| (0..self.row(rows.start).arguments.len()).map(column).collect())
            .transpose()
    }

    fn value_of(&mut self, frame: Range<usize>) -> Result<ScalarValue> {
        if let Value::Nth(nth) = self.value {
            let mut counted = frame
                .filter(|at| !self.ignores_nulls || self.row(*at).arguments[0].logical_null_count() == 0);
            let at = if nth < 0 { counted.next_back() } else { counted.nth(nth as usize - 1) };
            return at.map_or(Ok(self.null.clone()), |at| {
                ScalarValue::try_from_array(&self.row(at).arguments[0], 0)
            });
        }
        let leaving = self.columns(self.summed.start..frame.start.min(self.summed.end))?;
        let coming = self.columns(self.summed.end.max(frame.start)..frame.end)?;
        self.summed = frame;
        let Value::Total(total, of_none) = &mut self.value else { unreachable!("see above") };
        coming.map_or(Ok(()), |columns| total.update_batch(&columns))?;
        leaving.map_or(Ok(()), |columns| total.retract_batch(&columns))?;
        if self.summed.is_empty() { Ok(of_none.clone()) } else { total.evaluate() }
    }
}

impl Accumulator for Frames {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        for (at, key) in columns[KEY].as_primitive::<TimestampMicrosecondType>().iter().enumerate() {
            // A slice would keep its whole batch.
            let own = |column: &ArrayRef| ScalarValue::try_from_array(column, at)?.compacted().to_array();
            let row = Row { key, arguments: columns[KEY + 1..].iter().map(own).collect::<Result<_>>()? };
            self.bytes += row.bytes();
            self.rows.push_back(row);
        }
        Ok(())
    }

    fn retract_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let ([to_start, to_end], count) = (self.added, self.dropped + self.rows.len());
        if self.current >= count {
            return Err(misused());
        }
        let start = to_start.map_or(Ok(0), |added| self.bound(self.ends.start, added, false))?;
        self.ends = start..to_end.map_or(Ok(count), |added| self.bound(self.ends.end, added, true))?;
        let value = self.value_of(start..self.ends.end.max(start))?;
        self.current += 1;
        // A total from the first row on never looks back.
        let is_read_again = to_start.is_some() || matches!(self.value, Value::Nth(_));
        let needed = self.current.min(self.ends.end).min(if is_read_again { start } else { count });
        self.bytes -= self.rows.drain(..needed - self.dropped).map(|row| row.bytes()).sum::<usize>();
        self.dropped = needed;
        Ok(value)
    }

    fn size(&self) -> usize {
        let total = if let Value::Total(total, _) = &self.value { total.size() } else { 0 };
        size_of::<Self>() + self.rows.capacity() * size_of::<Row>() + self.bytes + total
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Err(misused())
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        Err(misused())
    }
}
