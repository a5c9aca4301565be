//! `avg` of floats, which fails where their sum does. Its state is DataFusion's: a count and a sum.
//!
//! Upstream difference: an average whose sum overflows is infinite.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, UInt64Array};
use arrow::compute::binary;
use arrow::datatypes::{DataType, Float64Type, UInt64Type};
use datafusion::error::Result;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use datafusion::scalar::ScalarValue;

use super::sum::{FloatSum, GroupSums};

#[derive(Debug, Default)]
pub struct FloatMean {
    count: u64,
    sum: FloatSum,
}

impl Accumulator for FloatMean {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.count += (columns[0].len() - columns[0].null_count()) as u64;
        self.sum.update_batch(columns)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.count += arrow::compute::sum(states[0].as_primitive::<UInt64Type>()).unwrap_or(0);
        self.sum.merge_batch(&states[1..])
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.count.into(), self.sum.evaluate()?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(match self.sum.evaluate()? {
            ScalarValue::Float64(Some(sum)) if self.count > 0 => mean(self.count, sum).into(),
            _ => ScalarValue::Float64(None),
        })
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

/// Unlike a sum, it starts from 0, and so is not -0 if all values are.
fn mean(count: u64, sum: f64) -> f64 {
    (sum + 0.0) / count as f64
}

pub struct FloatMeans {
    counts: GroupSums<UInt64Type>,
    sums: GroupSums<Float64Type>,
}

impl Default for FloatMeans {
    fn default() -> FloatMeans {
        FloatMeans { counts: GroupSums::new(DataType::UInt64), sums: GroupSums::new(DataType::Float64) }
    }
}

/// A 1 for each value that is not NULL.
fn ones(values: &ArrayRef) -> [ArrayRef; 1] {
    [Arc::new(UInt64Array::new(vec![1; values.len()].into(), values.nulls().cloned()))]
}

impl GroupsAccumulator for FloatMeans {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.counts.update_batch(&ones(&columns[0]), groups, filter, group_count)?;
        self.sums.update_batch(columns, groups, filter, group_count)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.counts.merge_batch(&states[..1], groups, group_count)?;
        self.sums.merge_batch(&states[1..], groups, group_count)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.counts.evaluate(emit)?, self.sums.evaluate(emit)?])
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let counts = self.counts.convert_to_state(&ones(&columns[0]), filter)?;
        Ok([counts, self.sums.convert_to_state(columns, filter)?].concat())
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let state = self.state(emit)?;
        let means: Float64Array =
            binary(state[0].as_primitive::<UInt64Type>(), state[1].as_primitive::<Float64Type>(), mean)?;
        Ok(Arc::new(means))
    }

    fn size(&self) -> usize {
        self.counts.size() + self.sums.size()
    }
}
