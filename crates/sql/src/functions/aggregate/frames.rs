//! Aggregates over a window's moving frame that never subtract.
//!
//! Upstream bug: rows that leave the frame are subtracted from a running total. With floats that keeps their rounding
//! errors for good: after one NaN every sum is NaN, and after 1e20 small values are lost.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::concat;
use arrow::datatypes::Float64Type;
use datafusion::common::internal_err;
use datafusion::error::Result;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF};
use datafusion::scalar::ScalarValue;

use crate::functions::number::floats::one_nan;

/// A queue made of two stacks, so that a row costs the same however long the frame is.
#[derive(Debug, Default)]
pub struct FloatTotal {
    is_average: bool,
    /// The oldest row is last. Each has the total of itself and all that are newer here.
    leaving: Vec<Total>,
    arrived: Vec<Option<f64>>,
    arrived_total: Total,
}

#[derive(Debug, Clone, Copy)]
struct Total {
    sum: f64,
    count: usize,
    /// Whether all its values are.
    is_finite: bool,
}

/// Any other aggregate, computed anew for each frame.
pub struct Recomputed {
    start: Box<dyn Fn() -> Result<Box<dyn Accumulator>> + Send + Sync>,
    /// The frame's rows, as runs of the arguments' columns.
    runs: VecDeque<Vec<ArrayRef>>,
}

/// Rows mostly come one at a time, and are read far sooner as one run.
const RUNS_MAX: usize = 8;

impl Default for Total {
    /// Only -0 leaves every float as it is.
    fn default() -> Total {
        Total { sum: -0.0, count: 0, is_finite: true }
    }
}

impl Total {
    fn with(self, value: Option<f64>) -> Total {
        value.map_or(self, |value| Total {
            sum: self.sum + value,
            count: self.count + 1,
            is_finite: self.is_finite && value.is_finite(),
        })
    }
}

impl FloatTotal {
    pub fn new(is_average: bool) -> FloatTotal {
        FloatTotal { is_average, ..FloatTotal::default() }
    }
}

impl Accumulator for FloatTotal {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        for value in columns[0].as_primitive::<Float64Type>() {
            self.arrived.push(value);
            self.arrived_total = self.arrived_total.with(value);
        }
        Ok(())
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        for _ in 0..columns[0].len() {
            if self.leaving.is_empty() {
                let mut total = Total::default();
                for value in self.arrived.drain(..).rev() {
                    total = total.with(value);
                    self.leaving.push(total);
                }
                self.arrived_total = Total::default();
            }
            self.leaving.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let older = self.leaving.last().copied().unwrap_or_default();
        let (sum, count) = (older.sum + self.arrived_total.sum, older.count + self.arrived_total.count);
        if !sum.is_finite() && older.is_finite && self.arrived_total.is_finite {
            return Err(arrow::error::ArrowError::ArithmeticOverflow("overflow".into()).into());
        }
        let value = if self.is_average { (sum + 0.0) / count as f64 } else { sum };
        Ok(one_nan((count > 0).then_some(value).into()))
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame has one phase")
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame has one phase")
    }

    fn size(&self) -> usize {
        (self.leaving.capacity() + self.arrived.capacity()) * size_of::<Total>()
    }
}

impl Recomputed {
    pub fn new(function: Arc<AggregateUDF>, call: &AccumulatorArgs) -> Recomputed {
        let (return_field, schema, name) =
            (call.return_field.clone(), call.schema.clone(), call.name.to_owned());
        let (exprs, expr_fields, is_distinct) =
            (call.exprs.to_vec(), call.expr_fields.to_vec(), call.is_distinct);
        let start = move || {
            function.accumulator(AccumulatorArgs {
                return_field: return_field.clone(),
                schema: &schema,
                ignore_nulls: false,
                order_bys: &[],
                is_reversed: false,
                name: &name,
                is_distinct,
                exprs: &exprs,
                expr_fields: &expr_fields,
            })
        };
        Recomputed { start: Box::new(start), runs: VecDeque::new() }
    }
}

impl fmt::Debug for Recomputed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Recomputed")
    }
}

impl Accumulator for Recomputed {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.runs.push_back(columns.to_vec());
        if self.runs.len() > RUNS_MAX {
            let whole =
                |column: usize| concat(&Vec::from_iter(self.runs.iter().map(|run| run[column].as_ref())));
            self.runs = [(0..columns.len()).map(whole).collect::<Result<_, _>>()?].into();
        }
        Ok(())
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let mut leaving = columns[0].len();
        while leaving > 0
            && let Some(run) = self.runs.pop_front()
        {
            let rows = run[0].len();
            if rows > leaving {
                self.runs
                    .push_front(run.iter().map(|column| column.slice(leaving, rows - leaving)).collect());
            }
            leaving = leaving.saturating_sub(rows);
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut accumulator = (self.start)()?;
        self.runs.iter().try_for_each(|run| accumulator.update_batch(run))?;
        accumulator.evaluate().map(one_nan)
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame has one phase")
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame has one phase")
    }

    fn size(&self) -> usize {
        self.runs.iter().flatten().map(|column| column.get_buffer_memory_size()).sum()
    }
}
