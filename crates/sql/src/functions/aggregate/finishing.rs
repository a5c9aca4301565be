//! DataFusion's accumulators, with a last step of ours.
//!
//! An average of decimals is rounded like any quotient, and not cut off. A float that two infinities have made
//! a NaN becomes the one NaN, which is larger than any number.
//!
//! Upstream difference: an average of decimals is cut off, four digits after its input's.
//! Upstream bug: a median is infinite if the sum of the two middle values is.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, UInt64Array};
use arrow::compute::cast;
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, Float64Type, UInt64Type, i256};
use datafusion::common::internal_err;
use datafusion::error::Result;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use datafusion::scalar::ScalarValue;

use crate::functions::number::arithmetic::decimal::{divide_rounding, power_of_ten, too_large};
use crate::functions::number::floats::{one_nan, with_one_nan};

#[derive(Debug)]
pub struct Finished<Sums> {
    pub sums: Sums,
    pub kind: DataType,
    pub is_median: bool,
}

impl Accumulator for Finished<Box<dyn Accumulator>> {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.sums.update_batch(columns)
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.sums.retract_batch(columns)
    }

    fn supports_retract_batch(&self) -> bool {
        self.sums.supports_retract_batch()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.sums.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.sums.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.kind.is_floating() {
            let result = self.sums.evaluate()?;
            if self.is_median && matches!(result, ScalarValue::Float64(Some(it)) if it.is_infinite()) {
                let values = self.sums.state()?[0].to_array()?;
                // A window asks again, and the state may have been taken away.
                if self.sums.evaluate()?.is_null() {
                    self.sums.merge_batch(std::slice::from_ref(&values))?;
                }
                return ScalarValue::try_from_array(&medians(&values), 0);
            }
            return Ok(one_nan(result));
        }
        let averages = match &self.sums.state()?[..] {
            [count, sum] => {
                quotients(count.to_array()?.as_primitive(), &widened(&sum.to_array()?)?, &self.kind)?
            }
            [ScalarValue::List(distinct)] => {
                let values = widened(&distinct.value(0))?;
                let sum = arrow::compute::sum_checked(values.as_primitive::<Decimal256Type>())?;
                let sum = ScalarValue::new_primitive::<Decimal256Type>(sum, values.data_type())?;
                quotients(&UInt64Array::from(vec![values.len() as u64]), &sum.to_array()?, &self.kind)?
            }
            other => return internal_err!("an average has the state {other:?}"),
        };
        ScalarValue::try_from_array(&averages, 0)
    }

    fn size(&self) -> usize {
        self.sums.size()
    }
}

impl GroupsAccumulator for Finished<Box<dyn GroupsAccumulator>> {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.sums.update_batch(columns, groups, filter, group_count)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.sums.merge_batch(states, groups, group_count)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        self.sums.state(emit)
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        self.sums.convert_to_state(columns, filter)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        if self.is_median {
            return Ok(medians(&self.sums.state(emit)?[0]));
        }
        if self.kind.is_floating() {
            return self.sums.evaluate(emit).map(with_one_nan);
        }
        let state = self.sums.state(emit)?;
        quotients(state[0].as_primitive::<UInt64Type>(), &widened(&state[1])?, &self.kind)
    }

    fn size(&self) -> usize {
        self.sums.size()
    }
}

/// Of lists of floats without NULLs.
fn medians(lists: &ArrayRef) -> ArrayRef {
    let median = |list: Option<ArrayRef>| {
        let mut values = list.filter(|it| !it.is_empty())?.as_primitive::<Float64Type>().values().to_vec();
        let count = values.len();
        let (lower, &mut high, _) = values.select_nth_unstable_by(count / 2, f64::total_cmp);
        let low = lower.iter().copied().max_by(f64::total_cmp).filter(|_| count % 2 == 0);
        Some(low.map_or(high, |low| low.midpoint(high)))
    };
    with_one_nan(Arc::new(lists.as_list::<i32>().iter().map(median).collect::<Float64Array>()))
}

/// The sums of wide decimals have 256 bits already.
fn widened(decimals: &ArrayRef) -> Result<ArrayRef> {
    match decimals.data_type() {
        DataType::Decimal128(_, scale) => {
            Ok(cast(decimals, &DataType::Decimal256(DECIMAL256_MAX_PRECISION, *scale))?)
        }
        _ => Ok(decimals.clone()),
    }
}

fn quotients(counts: &UInt64Array, sums: &ArrayRef, kind: &DataType) -> Result<ArrayRef> {
    let sums = sums.as_primitive::<Decimal256Type>();
    let DataType::Decimal128(precision, scale) = *kind else { return internal_err!("{kind} is no decimal") };
    let shift = power_of_ten(scale - sums.scale())?;
    let quotient = |(sum, count): (Option<i256>, Option<u64>)| {
        let both = sum.zip(count.filter(|count| *count > 0));
        both.map(|(sum, count)| divide_rounding(sum.wrapping_mul(shift), i256::from_i128(count.into())))
            .transpose()
    };
    let averages = sums.iter().zip(counts).map(quotient).collect::<Result<Decimal128Array, _>>()?;
    let averages = averages.with_precision_and_scale(precision, scale)?;
    averages.validate_decimal_precision(precision).map_err(|_| too_large())?;
    Ok(Arc::new(averages))
}
