//! DataFusion gives 0 as the key of a group of -0. A group keeps the sign here if all of its rows have it, which does not
//! depend on their order, or on how they were divided among workers.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, PrimitiveArray};
use arrow::datatypes::{ArrowNativeTypeOp, ArrowPrimitiveType, DataType, FieldRef, Float32Type, Float64Type};

/// For each key that is a float: its position, and whether each group has had nothing but -0 in it.
#[derive(Default)]
pub(super) struct NegativeZeros(Vec<(usize, Vec<bool>)>);

impl NegativeZeros {
    pub fn new(keys: &[FieldRef]) -> NegativeZeros {
        let is_float = |at: &usize| matches!(keys[*at].data_type(), DataType::Float32 | DataType::Float64);
        NegativeZeros((0..keys.len()).filter(is_float).map(|at| (at, Vec::new())).collect())
    }

    /// `numbers` has each row's group, of `count` so far.
    pub fn note(&mut self, keys: &[ArrayRef], numbers: &[usize], count: usize) {
        fn note<T: ArrowPrimitiveType>(
            key: &ArrayRef,
            zero: T::Native,
            numbers: &[usize],
            only: &mut [bool],
        ) {
            for (value, group) in key.as_primitive::<T>().values().iter().zip(numbers) {
                only[*group] &= value.is_eq(zero);
            }
        }
        for (at, only) in &mut self.0 {
            only.resize(count, true);
            match keys[*at].data_type() {
                DataType::Float32 => note::<Float32Type>(&keys[*at], -0.0, numbers, only),
                _ => note::<Float64Type>(&keys[*at], -0.0, numbers, only),
            }
        }
    }

    /// `keys` are those of all groups, in order.
    pub fn restore(self, mut keys: Vec<ArrayRef>) -> Vec<ArrayRef> {
        fn restore<T: ArrowPrimitiveType>(key: &ArrayRef, zero: T::Native, only: Vec<bool>) -> ArrayRef {
            let values = key.as_primitive::<T>().values().iter().zip(only);
            let values = values.map(|(value, is_zero)| if is_zero { zero } else { *value });
            Arc::new(PrimitiveArray::<T>::new(values.collect(), key.nulls().cloned()))
        }
        for (at, only) in self.0.into_iter().filter(|(_, only)| only.contains(&true)) {
            keys[at] = match keys[at].data_type() {
                DataType::Float32 => restore::<Float32Type>(&keys[at], -0.0, only),
                _ => restore::<Float64Type>(&keys[at], -0.0, only),
            };
        }
        keys
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(_, only)| only.capacity()).sum()
    }
}
