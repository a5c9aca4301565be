//! DISTINCT for any aggregate of one float: the set of values is the state, and is aggregated at the end.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::functions_aggregate::array_agg::DistinctArrayAggAccumulator;
use datafusion::logical_expr::Accumulator;
use datafusion::scalar::ScalarValue;

#[derive(Debug)]
pub struct DistinctFloats<A> {
    values: DistinctArrayAggAccumulator,
    /// The aggregate of no values.
    empty: A,
}

impl<A: Accumulator + Clone + 'static> DistinctFloats<A> {
    pub fn before(empty: A) -> Result<Box<dyn Accumulator>> {
        let values = DistinctArrayAggAccumulator::try_new(&DataType::Float64, None, true)?;
        Ok(Box::new(DistinctFloats { values, empty }))
    }
}

impl<A: Accumulator + Clone + 'static> Accumulator for DistinctFloats<A> {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.values.update_batch(&[cast(&columns[0], &DataType::Float64)?])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.values.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.values.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let values = self.values.evaluate()?.to_array()?.as_list::<i32>().value(0);
        let mut all = self.empty.clone();
        all.update_batch(&[values])?;
        all.evaluate()
    }

    fn size(&self) -> usize {
        self.values.size()
    }
}
