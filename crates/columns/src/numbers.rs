//! Integers, booleans, dates, timestamps and decimals' units, as narrow offsets from a base.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Int16Type, Int32Type, Int64Type, TimeUnit,
    TimestampMicrosecondType,
};

use crate::offsets::{Offsets, Width};
use crate::{bits, each_width, simd};

/// A row's value is `base` plus its offset, wrapping. A NULL has any offset.
#[derive(Debug, Clone)]
pub struct Numbers {
    /// One that it [holds](Numbers::holds). Floats are [plain](crate::Column::Plain).
    pub kind: DataType,
    pub base: i64,
    pub offsets: Offsets,
    /// No value lies outside these two, and `least <= greatest` even if all are NULL. Sums rely on that to go
    /// unchecked. The closer they are, the more is quick.
    pub least: i64,
    pub greatest: i64,
    pub nulls: Option<NullBuffer>,
}

impl Numbers {
    pub fn holds(kind: &DataType) -> bool {
        use DataType::*;
        matches!(
            kind,
            Boolean | Int16 | Int32 | Int64 | Date32 | Timestamp(TimeUnit::Microsecond, _) | Decimal128(..)
        )
    }

    pub fn constant(kind: DataType, value: i64, rows: usize) -> Numbers {
        Numbers {
            kind,
            base: value,
            offsets: Offsets::zeros(rows),
            least: value,
            greatest: value,
            nulls: None,
        }
    }

    /// `None` for another type, or for decimals that do not fit 64 bits.
    pub fn of(array: &dyn Array) -> Option<Numbers> {
        #[inline(always)]
        fn narrowed<T: Copy + Ord + Default + Into<i64>, U: Width>(values: &[T]) -> (i64, Offsets, [i64; 2]) {
            let ([least, greatest], mut offsets) =
                (ends(values).map(T::into), vec![U::default(); values.len()]);
            simd!({
                let base = least;
                for (offset, value) in offsets.iter_mut().zip(values) {
                    *offset = U::of((*value).into().wrapping_sub(base) as u64);
                }
            });
            (least, offsets.into(), [least, greatest])
        }
        let shared =
            |values: &ScalarBuffer<i64>| (0, Offsets::U64(values.inner().clone().into()), ends(values));
        let (base, offsets, [least, greatest]) = match array.data_type() {
            DataType::Boolean => {
                (0, Vec::from_iter(array.as_boolean().values().iter().map(u8::from)).into(), [0, 1])
            }
            DataType::Int16 => narrowed::<_, u16>(array.as_primitive::<Int16Type>().values()),
            DataType::Int32 => narrowed::<_, u32>(array.as_primitive::<Int32Type>().values()),
            DataType::Date32 => narrowed::<_, u32>(array.as_primitive::<Date32Type>().values()),
            DataType::Int64 => shared(array.as_primitive::<Int64Type>().values()),
            DataType::Timestamp(..) => shared(array.as_primitive_opt::<TimestampMicrosecondType>()?.values()),
            DataType::Decimal128(..) => {
                shared(&low_halves(array.as_primitive::<Decimal128Type>().values())?.into())
            }
            _ => return None,
        };
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        Some(Numbers { kind: array.data_type().clone(), base, offsets, least, greatest, nulls })
    }

    pub fn rows(&self) -> usize {
        self.offsets.rows()
    }

    /// The value of every row that is not NULL, if its range shows that there is only one.
    pub fn only_value(&self) -> Option<i64> {
        (self.least == self.greatest).then_some(self.least)
    }

    /// What `each` makes of every row's value. Vectorised, if it has no branch.
    #[inline(always)]
    pub fn map<T: Copy + Default>(&self, each: impl Fn(i64) -> T + Copy) -> Vec<T> {
        let base = self.base;
        self.offsets.map(move |offset| each(base.wrapping_add_unsigned(offset)))
    }

    pub fn to_arrow(&self) -> ArrayRef {
        match self.kind {
            DataType::Boolean => {
                let of_false = self.base.wrapping_neg() as u64;
                let truths =
                    each_width!(&self.offsets, all => bits::test(all, move |it| it.wide() != of_false));
                Arc::new(BooleanArray::new(truths, self.nulls.clone()))
            }
            DataType::Int16 => self.array::<Int16Type>(self.map(|value| value as i16)),
            DataType::Int32 => self.array::<Int32Type>(self.map(|value| value as i32)),
            DataType::Date32 => self.array::<Date32Type>(self.map(|value| value as i32)),
            DataType::Int64 => self.array::<Int64Type>(self.values()),
            DataType::Decimal128(..) => self.array::<Decimal128Type>(each_width!(&self.offsets, all => {
                let base = self.base;
                all.iter().map(move |offset| base.wrapping_add_unsigned(offset.wide()).into()).collect()
            })),
            _ => self.array::<TimestampMicrosecondType>(self.values()),
        }
    }

    pub fn values(&self) -> Vec<i64> {
        self.map(|value| value)
    }

    fn array<T: ArrowPrimitiveType>(&self, values: Vec<T::Native>) -> ArrayRef {
        Arc::new(
            PrimitiveArray::<T>::new(values.into(), self.nulls.clone()).with_data_type(self.kind.clone()),
        )
    }
}

/// The least and the greatest.
#[inline(always)]
fn ends<T: Copy + Ord + Default>(values: &[T]) -> [T; 2] {
    simd!({
        let [mut least, mut greatest] = [values.first().copied().unwrap_or_default(); 2];
        for value in values {
            (least, greatest) = (least.min(*value), greatest.max(*value));
        }
        [least, greatest]
    })
}

/// `None` unless those are all there is to them.
fn low_halves(values: &[i128]) -> Option<Vec<i64>> {
    let mut halves = vec![0; values.len()];
    let beyond = simd!({
        let mut beyond = 0;
        for (half, value) in halves.iter_mut().zip(values) {
            *half = *value as i64;
            beyond |= (*value >> 64) as i64 ^ (*half >> 63);
        }
        beyond
    });
    (beyond == 0).then_some(halves)
}
