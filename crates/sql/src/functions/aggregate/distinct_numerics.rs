//! `sum(DISTINCT x)` and its kin, of numerics in the variable form.
//!
//! They have names of their own, and no DISTINCT. The planner would take 1.0 and 1.00 for two values, and given their
//! keys it would lose their scales.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use berth_types::NUMERIC;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use datafusion::scalar::ScalarValue;

use super::numerics::Formula;
use crate::functions::number::column::{collect, keys, rows};
use crate::numeric::Numeric;

const FORMULAS: [(&str, Formula); 6] = [
    ("sum_of_distinct", Formula::Sum),
    ("avg_of_distinct", Formula::Avg),
    ("var_of_distinct", Formula::Variance { is_of_sample: true, is_root: false }),
    ("var_pop_of_distinct", Formula::Variance { is_of_sample: false, is_root: false }),
    ("stddev_of_distinct", Formula::Variance { is_of_sample: true, is_root: true }),
    ("stddev_pop_of_distinct", Formula::Variance { is_of_sample: false, is_root: true }),
];

pub fn functions() -> impl Iterator<Item = Arc<AggregateUDF>> {
    FORMULAS.into_iter().map(|(name, formula)| Arc::new(OfDistinct { name, formula }.into()))
}

/// What stands for the aggregate with this name, and DISTINCT.
pub fn in_place_of(name: &str) -> Option<Arc<AggregateUDF>> {
    functions().find(|function| function.name().strip_suffix("_of_distinct") == Some(name))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OfDistinct {
    name: &'static str,
    formula: Formula,
}

impl AggregateUDFImpl for OfDistinct {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> =
            LazyLock::new(|| Signature::exact(vec![NUMERIC], Volatility::Immutable));
        &OWN
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(NUMERIC)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![
            Field::new(format_state_name(call.name, "values"), DataType::new_list(NUMERIC, true), true)
                .into(),
        ])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Set { formula: self.formula, values: HashMap::new(), heap_bytes: 0 }))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

#[derive(Debug)]
struct Set {
    formula: Formula,
    /// By their keys. Of equal values it keeps the one with the most places.
    values: HashMap<Box<[u8]>, Numeric>,
    heap_bytes: usize,
}

impl Set {
    fn column(&self) -> Result<ArrayRef> {
        collect(self.values.values().map(|value| Ok(Some(value.clone()))))
    }
}

impl Accumulator for Set {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let keys = keys(&columns[0])?;
        for (key, value) in keys.as_binary_view().iter().flatten().zip(rows(&columns[0]).flatten()) {
            match self.values.get_mut(key) {
                Some(kept) if kept.scale() >= value.scale() => {}
                Some(kept) => *kept = value,
                None => {
                    self.heap_bytes += 2 * key.len();
                    self.values.insert(key.into(), value);
                }
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![SingleRowListArrayBuilder::new(self.column()?).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut all = self.formula.accumulator();
        all.update_batch(&[self.column()?])?;
        all.evaluate()
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<(Box<[u8]>, Numeric)>() + self.heap_bytes
    }
}
