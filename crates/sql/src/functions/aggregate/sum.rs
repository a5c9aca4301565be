//! Accumulators for sums that fail instead of wrapping.

use std::fmt::Debug;
use std::marker::PhantomData;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray};
use arrow::compute::sum_checked;
use arrow::datatypes::{
    ArrowNativeTypeOp, ArrowNumericType, DataType, Decimal128Type, Decimal256Type, Float64Type, i256,
};
use arrow::error::ArrowError;
use datafusion::error::Result;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use datafusion::physical_expr::NullState;
use datafusion::scalar::ScalarValue;

use super::groups::each_alone;

/// Without groups, or over a window's frame.
#[derive(Debug)]
pub struct Sum<T: ArrowNumericType> {
    kind: DataType,
    sum: T::Native,
    values: usize,
}

pub struct GroupSums<T: ArrowNumericType> {
    kind: DataType,
    sums: Vec<T::Native>,
    nulls: NullState,
}

/// DataFusion's accumulator collects the values, and they are added here.
#[derive(Debug)]
pub struct DistinctSum<T> {
    kind: DataType,
    values: Box<dyn Accumulator>,
    /// What adds them if they are floats.
    of_floats: fn() -> Box<dyn Accumulator>,
    number: PhantomData<fn() -> T>,
}

/// DataFusion's starts from 0, which a sum of nothing but -0 is not.
#[derive(Debug, Default)]
pub struct FloatSum(Option<f64>);

pub fn add_floats(a: f64, b: f64) -> Result<f64, ArrowError> {
    if a.overflows(b, a + b) { Err(ArrowError::ArithmeticOverflow("overflow".into())) } else { Ok(a + b) }
}

pub trait Summand: ArrowNativeTypeOp {
    #[inline]
    fn overflows(self, other: Self, wrapped_sum: Self) -> bool {
        wrapped_sum.is_lt(self) != other.is_lt(Self::ZERO)
    }
}

impl Summand for i64 {}
impl Summand for u64 {}
impl Summand for i128 {}
impl Summand for i256 {}

impl Summand for f64 {
    #[inline]
    fn overflows(self, other: f64, sum: f64) -> bool {
        sum.is_infinite() && self.is_finite() && other.is_finite()
    }
}

impl Accumulator for FloatSum {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let values = columns[0].as_primitive::<Float64Type>();
        if let Some(sum) = arrow::compute::sum(values) {
            let is_negative_zero = sum == 0.0 && values.iter().flatten().all(f64::is_sign_negative);
            // Only a sum that is not finite may have overflowed.
            let before = self.0.unwrap_or(-0.0);
            self.0 = Some(match sum.is_finite() {
                true => add_floats(before, if is_negative_zero { -0.0 } else { sum })?,
                false => values.iter().flatten().try_fold(before, add_floats)?,
            });
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.0.into())
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

impl<T: ArrowNumericType> Sum<T> {
    pub fn new(kind: DataType) -> Self {
        Sum { kind, sum: T::Native::ZERO, values: 0 }
    }
}

impl<T: ArrowNumericType + Debug> Accumulator for Sum<T> {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let values = columns[0].as_primitive::<T>();
        self.sum = self.sum.add_checked(sum_checked(values)?.unwrap_or_default())?;
        self.values += values.len() - values.null_count();
        Ok(())
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let values = columns[0].as_primitive::<T>();
        self.sum = self.sum.sub_checked(sum_checked(values)?.unwrap_or_default())?;
        self.values -= values.len() - values.null_count();
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let sum = ScalarValue::new_primitive::<T>((self.values > 0).then_some(self.sum), &self.kind)?;
        if self.kind.is_decimal() {
            fits(&sum.to_array()?)?;
        }
        Ok(sum)
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

impl<T: ArrowNumericType> GroupSums<T> {
    pub fn new(kind: DataType) -> Self {
        GroupSums { kind, sums: Vec::new(), nulls: NullState::new() }
    }
}

impl<T: ArrowNumericType<Native: Summand> + Send> GroupsAccumulator for GroupSums<T> {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        // Only -0 leaves every float as it is.
        self.sums.resize(group_count, T::Native::ZERO.neg_wrapping());
        let (sums, mut overflowed) = (&mut self.sums[..], false);
        self.nulls.accumulate(groups, columns[0].as_primitive::<T>(), filter, group_count, |group, value| {
            let (before, after) = (sums[group], sums[group].add_wrapping(value));
            if before.overflows(value, after) {
                overflowed = true;
            }
            sums[group] = after;
        });
        if overflowed {
            return Err(ArrowError::ArithmeticOverflow(format!("a sum does not fit in {}", self.kind)).into());
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.update_batch(states, groups, None, group_count)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let sums = PrimitiveArray::<T>::new(emit.take_needed(&mut self.sums).into(), self.nulls.build(emit));
        let sums: ArrayRef = Arc::new(sums.with_data_type(self.kind.clone()));
        fits(&sums)?;
        Ok(sums)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit)?])
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        each_alone(GroupSums::<T>::new(self.kind.clone()), columns, filter)
    }

    fn size(&self) -> usize {
        self.sums.capacity() * size_of::<T::Native>() + self.nulls.size()
    }
}

impl<T> DistinctSum<T> {
    pub fn new(kind: DataType, values: Box<dyn Accumulator>) -> Self {
        DistinctSum { kind, values, of_floats: || Box::new(FloatSum::default()), number: PhantomData }
    }

    pub fn of_floats(values: Box<dyn Accumulator>, of_floats: fn() -> Box<dyn Accumulator>) -> Self {
        DistinctSum { of_floats, ..DistinctSum::new(DataType::Float64, values) }
    }
}

impl<T: ArrowNumericType + Debug> Accumulator for DistinctSum<T> {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.values.update_batch(columns)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.values.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.values.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut sum: Box<dyn Accumulator> = match self.kind {
            DataType::Float64 => (self.of_floats)(),
            _ => Box::new(Sum::<T>::new(self.kind.clone())),
        };
        sum.update_batch(&[self.values.state()?[0].to_array()?.as_list::<i32>().value(0)])?;
        sum.evaluate()
    }

    fn size(&self) -> usize {
        self.values.size()
    }
}

fn fits(sums: &ArrayRef) -> Result<(), ArrowError> {
    if let Some(sums) = sums.as_primitive_opt::<Decimal256Type>() {
        return sums.validate_decimal_precision(sums.precision());
    }
    let decimals = sums.as_primitive_opt::<Decimal128Type>();
    decimals.map_or(Ok(()), |sums| sums.validate_decimal_precision(sums.precision()))
}
