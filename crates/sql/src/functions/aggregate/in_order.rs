//! `sum(x ORDER BY y)` of floats, whose rounding depends on their order. It collects them as `array_agg` does.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::error::Result;
use datafusion::functions_aggregate::array_agg::ArrayAgg;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use datafusion::scalar::ScalarValue;

use super::sum::add_floats;
use crate::functions::number::floats::one_nan;

pub fn function() -> Arc<AggregateUDF> {
    Arc::new(SumInOrder::default().into())
}

#[derive(Debug, Default, PartialEq, Eq, Hash)]
struct SumInOrder(ArrayAgg);

fn list() -> FieldRef {
    Field::new("", DataType::new_list(DataType::Float64, true), true).into()
}

impl AggregateUDFImpl for SumInOrder {
    fn name(&self) -> &str {
        "sum_in_order"
    }

    fn signature(&self) -> &Signature {
        static FLOATS: LazyLock<Signature> =
            LazyLock::new(|| Signature::exact(vec![DataType::Float64], Volatility::Immutable));
        &FLOATS
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(StateFieldsArgs { return_field: list(), ..call })
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Added(self.0.accumulator(AccumulatorArgs { return_field: list(), ..call })?)))
    }
}

#[derive(Debug)]
struct Added(Box<dyn Accumulator>);

impl Accumulator for Added {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(columns)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.0.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let sorted = self.0.evaluate()?.to_array()?.as_list::<i32>().value(0);
        let mut values = sorted.as_primitive::<Float64Type>().iter().flatten();
        let sum = values.next().map(|first| values.try_fold(first, add_floats)).transpose()?;
        Ok(one_nan(sum.into()))
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}
