//! Values of 128 bits that Arrow would hold as strings: whole numerics, and digests (journal/costly-scalars.md).
//!
//! BI tools take a key's `md5`, read integers out of its digits, and add those up as numerics of 39 digits.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array};
use arrow::buffer::NullBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use berth_columns::{Column, Long, Numbers};
use berth_sql::functions::number::column::of_whole;
use berth_sql::functions::text::md5;
use datafusion::error::Result;

use super::exact::Exact;

pub(super) type Arithmetic = fn(&Column, &Column) -> Option<Column>;

/// These three give `None` unless both operands are whole, and every result fits.
pub(super) fn plus(a: &Column, b: &Column) -> Option<Column> {
    combine(a, b, i128::overflowing_add)
}

pub(super) fn minus(a: &Column, b: &Column) -> Option<Column> {
    combine(a, b, i128::overflowing_sub)
}

pub(super) fn times(a: &Column, b: &Column) -> Option<Column> {
    combine(a, b, i128::overflowing_mul)
}

fn combine(a: &Column, b: &Column, operation: impl Fn(i128, i128) -> (i128, bool)) -> Option<Column> {
    let (a, b, mut overflows) = (whole(a)?, whole(b)?, false);
    let mut results = a.values().to_vec();
    for (result, b) in results.iter_mut().zip(b.values()) {
        let (own, is_wrong) = operation(*result, *b);
        (*result, overflows) = (own, overflows | is_wrong);
    }
    let values = Decimal128Array::new(results.into(), NullBuffer::union(a.nulls(), b.nulls()));
    (!overflows).then(|| Column::Long(Long::new(values, of_whole)))
}

fn whole(numbers: &Column) -> Option<Decimal128Array> {
    let decimals = match numbers {
        Column::Long(long) => return Some((*long.values).clone()),
        _ if let Some(exact) = Exact::of(numbers.clone()) => {
            (exact.scale == 0).then(|| Numbers { kind: Long::KIND, ..exact.units }.to_arrow())?
        }
        _ => numbers.to_arrow(),
    };
    decimals.as_primitive_opt::<Decimal128Type>().filter(|decimals| decimals.scale() == 0).cloned()
}

/// Of text, or of integers as they are printed.
pub(super) fn digests(values: &Column) -> Result<Column> {
    let digests = match values.to_numbers().and_then(|integers| md5::of_integers(&integers)) {
        Some(digests) => digests,
        None => md5::of_strings(&cast(&values.to_arrow(), &DataType::Utf8View)?)?,
    };
    Ok(Column::Long(Long::new(digests, md5::hexadecimal)))
}

/// Some bits of a digest, as an integer.
pub(super) struct Bits {
    pub skipped: u32,
    /// From 1 to 64. Those past the digest's end are zero.
    pub length: u32,
    pub is_signed: bool,
}

impl Bits {
    pub fn of(&self, digests: &Long) -> ArrayRef {
        let Bits { skipped, length, is_signed } = *self;
        Arc::new(digests.values.unary::<_, Int64Type>(move |digest| {
            let (first, unused) = ((digest.wrapping_shl(skipped) >> 64) as i64, 64u32.wrapping_sub(length));
            if is_signed { first.wrapping_shr(unused) } else { (first as u64).wrapping_shr(unused) as i64 }
        }))
    }
}
