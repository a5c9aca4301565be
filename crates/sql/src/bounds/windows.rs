//! DataFusion computes a window's value for every row of a batch, or of a whole partition, in one loop. The values
//! may each be as large as the partition, and take as long. So the function asks the meter from inside that loop.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef, SchemaRef};
use berth_types::Compaction;
use datafusion::error::Result;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::window_state::WindowAggState;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, PartitionEvaluator, Signature, WindowFrameBound,
    WindowFrameUnits, WindowFunctionDefinition,
};
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr, WindowExpr};
use datafusion::physical_plan::windows::create_window_expr;
use datafusion::scalar::ScalarValue;

use super::{meter, sizes};

/// Each row's value is held alone, then in its partition's array, and then in the batch's.
const COPIES: usize = 3;
const ROWS_BETWEEN_CHECKS: usize = 16;
const ROWS_BETWEEN_SIZINGS: usize = 4096;

/// The same call, with an aggregate that asks the meter.
pub fn charged(call: &Arc<dyn WindowExpr>, input: SchemaRef) -> Result<Arc<dyn WindowExpr>> {
    let plain = call.as_any().downcast_ref().map(PlainAggregateWindowExpr::get_aggregate_expr);
    let sliding = || call.as_any().downcast_ref().map(SlidingAggregateWindowExpr::get_aggregate_expr);
    let Some(aggregate) = plain.or_else(sliding) else { return Ok(call.clone()) };
    let frame = call.get_window_frame();
    let is_at_edge = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::CurrentRow => frame.units == WindowFrameUnits::Range && call.order_by().is_empty(),
        other => other.is_unbounded(),
    };
    let is_whole = plain.is_some() && is_at_edge(&frame.start_bound) && is_at_edge(&frame.end_bound);
    create_window_expr(
        &WindowFunctionDefinition::AggregateUDF(Arc::new(
            OverWindow { function: aggregate.fun().clone(), is_whole }.into(),
        )),
        call.name().to_owned(),
        &call.expressions(),
        call.partition_by(),
        call.order_by(),
        frame.clone(),
        input,
        aggregate.ignore_nulls(),
        aggregate.is_distinct(),
        None,
    )
}

fn hold(value: &ScalarValue, rows: usize) -> Result<()> {
    let shares_its_text = !sizes::is_copied_whole(&value.data_type());
    match sizes::scalar_bytes(value) {
        0 => Ok(()),
        bytes => meter::hold(None, bytes.saturating_mul(COPIES * if shares_its_text { 1 } else { rows }), 0),
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OverWindow {
    function: AggregateUDF,
    /// Its one value is copied to all rows of the partition.
    is_whole: bool,
}

#[derive(Debug)]
struct ChargedAccumulator {
    accumulator: Box<dyn Accumulator>,
    is_whole: bool,
    rows_read: usize,
    rows_given: usize,
}

impl OverWindow {
    fn charged(&self, accumulator: Box<dyn Accumulator>) -> Result<Box<dyn Accumulator>> {
        // A batch can have a partition for each of its rows.
        meter::hold(None, accumulator.size(), 0)?;
        Ok(Box::new(ChargedAccumulator { accumulator, is_whole: self.is_whole, rows_read: 0, rows_given: 0 }))
    }
}

impl AggregateUDFImpl for OverWindow {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        self.function.coerce_types(kinds)
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        self.function.return_type(kinds)
    }

    fn return_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.function.return_field(arguments)
    }

    fn is_nullable(&self) -> bool {
        self.function.is_nullable()
    }

    fn default_value(&self, kind: &DataType) -> Result<ScalarValue> {
        self.function.default_value(kind)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.charged(self.function.accumulator(call)?)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.charged(self.function.create_sliding_accumulator(call)?)
    }
}

impl Accumulator for ChargedAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let rows = values.first().map_or(0, |column| column.len());
        self.rows_read += rows;
        if rows > ROWS_BETWEEN_SIZINGS {
            let bytes: usize =
                values.iter().map(|column| sizes::all_bytes(column) + rows * sizes::SLOT_BYTES).sum();
            meter::admit(bytes, bytes as f64)?;
        }
        self.accumulator.update_batch(values)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.rows_given.is_multiple_of(ROWS_BETWEEN_CHECKS) {
            meter::check()?;
        }
        self.rows_given += 1;
        if self.rows_given.is_multiple_of(ROWS_BETWEEN_SIZINGS)
            && self.rows_given.is_multiple_of(self.rows_given.next_power_of_two() / 8)
        {
            meter::admit(self.accumulator.size(), 0.0)?;
        }
        let value = self.accumulator.evaluate()?;
        hold(&value, if self.is_whole { self.rows_read } else { 1 }).map(|()| value)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.accumulator.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.accumulator.supports_retract_batch()
    }

    fn size(&self) -> usize {
        self.accumulator.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.accumulator.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.accumulator.merge_batch(states)
    }
}

/// For the functions that are no aggregates, of which `first_value` and its kin repeat a value.
#[derive(Debug)]
pub struct ChargedEvaluator(pub Box<dyn PartitionEvaluator>);

impl PartitionEvaluator for ChargedEvaluator {
    fn evaluate(&mut self, values: &[ArrayRef], range: &Range<usize>) -> Result<ScalarValue> {
        if range.end.is_multiple_of(ROWS_BETWEEN_SIZINGS) {
            meter::check()?;
        }
        let value = self.0.evaluate(values, range)?;
        hold(&value, 1).map(|()| value)
    }

    fn evaluate_all(&mut self, values: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        meter::check()?;
        self.0.evaluate_all(values, rows)
    }

    fn evaluate_all_with_rank(&self, rows: usize, ranks: &[Range<usize>]) -> Result<ArrayRef> {
        meter::check()?;
        self.0.evaluate_all_with_rank(rows, ranks)
    }

    fn memoize(&mut self, state: &mut WindowAggState) -> Result<()> {
        // It takes one of these as the value of all later rows.
        state.out_col = Compaction::ToCompute.column(&state.out_col);
        self.0.memoize(state)
    }

    fn get_range(&self, row: usize, rows: usize) -> Result<Range<usize>> {
        self.0.get_range(row, rows)
    }

    fn is_causal(&self) -> bool {
        self.0.is_causal()
    }

    fn supports_bounded_execution(&self) -> bool {
        self.0.supports_bounded_execution()
    }

    fn uses_window_frame(&self) -> bool {
        self.0.uses_window_frame()
    }

    fn include_rank(&self) -> bool {
        self.0.include_rank()
    }
}
