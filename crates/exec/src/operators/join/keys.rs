//! A join's keys of any type, as columns of 64-bit words.
//!
//! | Key | Its word | Also |
//! |---|---|---|
//! | integer, date, timestamp | the number | |
//! | decimal | the low half | a word for the high half |
//! | text | a hash | the text, which is compared too |
//! | any other | a hash of Arrow's row format | those bytes, which are compared too |
//!
//! Where NULLs match, each key has one more word that says whether it is NULL, and its others are then zero.
//!
//! Invariant: two keys are equal exactly if all their words and texts are.

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, MAX_INLINE_VIEW_LEN};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Int16Type, Int32Type, Int64Type, Schema, TimeUnit,
    TimestampMicrosecondType,
};
use arrow::row::{RowConverter, SortField};
use berth_columns::{Chunk, Column, bits, simd};
use berth_sql::bounds::sizes::SLOT_BYTES;
use berth_sql::functions::with_one_nan;
use berth_types::{hash, same_bytes, text_hashes};
use datafusion::common::utils::normalize_float_zero;
use datafusion::error::Result;

use crate::rows::Rows;

/// 2^64 over the golden ratio. Being odd, it takes no two numbers to the same one.
pub(super) const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

pub(super) struct Keys {
    /// The word of each key, and then the further words of all. None if they are [packed](super::packing).
    pub columns: Vec<ScalarBuffer<i64>>,
    pub texts: Vec<BinaryViewArray>,
    pub hashes: Vec<u64>,
    /// The rows that match nothing.
    pub nulls: Option<NullBuffer>,
}

impl Keys {
    /// At most what the keys of these rows take.
    pub fn bytes(rows: &Chunk, schema: &Schema, keys: &[usize], nulls_match: bool) -> usize {
        let of_key = |key: &usize| {
            let words_bytes = rows.rows * size_of::<i64>() * if nulls_match { 3 } else { 1 };
            match schema.field(*key).data_type() {
                kind if is_whole(kind) => words_bytes,
                DataType::Utf8View if !nulls_match && matches!(rows.columns[*key], Column::Plain(_)) => {
                    words_bytes
                }
                DataType::Utf8View => words_bytes + rows.rows * SLOT_BYTES,
                _ => 6 * rows.rows * SLOT_BYTES + 2 * rows.long_bytes(*key),
            }
        };
        rows.rows * size_of::<u64>() + keys.iter().map(of_key).sum::<usize>()
    }

    pub fn of(keys: impl IntoIterator<Item = Column>, rows: usize, nulls_match: bool) -> Result<Keys> {
        let (mut columns, mut further, mut texts, mut nulls) = (Vec::new(), Vec::new(), Vec::new(), None);
        for key in keys {
            let ((mut word, mut high, text), key_nulls) = match key {
                Column::Numbers(key) if is_whole(&key.kind) => ((key.values().into(), None, None), key.nulls),
                other => {
                    let key = other.to_arrow();
                    (words(&key)?, key.logical_nulls())
                }
            };
            if nulls_match {
                let mut is_valid = vec![1; rows];
                if let Some(valid) = key_nulls.as_ref().map(NullBuffer::inner) {
                    bits::fill_others(&mut is_valid, valid, 0);
                    for words in [Some(&mut word), high.as_mut()].into_iter().flatten() {
                        *words =
                            words.iter().zip(&is_valid).map(|(word, is_valid)| word * is_valid).collect();
                    }
                }
                further.push(is_valid.into());
            } else {
                nulls = NullBuffer::union(nulls.as_ref(), key_nulls.as_ref());
            }
            columns.push(word);
            further.extend(high);
            texts.extend(text);
        }
        columns.extend(further);
        let mut hashes = vec![hash::seed(); rows];
        for column in &columns {
            simd!(for (hash, value) in hashes.iter_mut().zip(&column[..]) {
                *hash = (hash.rotate_left(32) ^ *value as u64).wrapping_mul(MULTIPLIER);
            });
        }
        Ok(Keys { columns, texts, hashes, nulls })
    }

    /// Whether keys with equal hashes are equal.
    pub fn hashes_are_exact(&self) -> bool {
        self.columns.len() <= 1 && self.texts.is_empty()
    }
}

type Words = (ScalarBuffer<i64>, Option<ScalarBuffer<i64>>, Option<BinaryViewArray>);

fn words(key: &ArrayRef) -> Result<Words> {
    Ok(match key.data_type() {
        _ if let Some(numbers) = whole_numbers(key) => (numbers, None, None),
        DataType::Decimal128(..) => {
            let halves = |shift: u32| {
                key.as_primitive::<Decimal128Type>().values().iter().map(move |n| (n >> shift) as i64)
            };
            (halves(0).collect(), Some(halves(64).collect()), None)
        }
        DataType::Utf8View => {
            let texts = key.as_string_view();
            (text_hashes(texts).map(|hash| hash as i64).collect(), None, Some(texts.clone().to_binary_view()))
        }
        DataType::Utf8 | DataType::LargeUtf8 => words(&cast(key, &DataType::Utf8View)?)?,
        other => {
            let converter = RowConverter::new(vec![SortField::new(other.clone())])?;
            let rows = converter.convert_columns(&[with_one_nan(normalize_float_zero(key))])?;
            let rows = || rows.iter().map(|row| row.data());
            (
                rows().map(|row| hash::bytes(row) as i64).collect(),
                None,
                Some(BinaryViewArray::from_iter_values(rows())),
            )
        }
    })
}

/// Whether [`whole_numbers`] takes it.
pub(super) fn is_whole(kind: &DataType) -> bool {
    use DataType::*;
    matches!(kind, Int16 | Int32 | Int64 | Date32 | Timestamp(TimeUnit::Microsecond, _))
}

/// Integers, dates and timestamps as the 64 bits that a runtime filter compares.
pub(super) fn whole_numbers(key: &ArrayRef) -> Option<ScalarBuffer<i64>> {
    Some(match key.data_type() {
        DataType::Int16 => key.as_primitive::<Int16Type>().values().iter().map(|n| i64::from(*n)).collect(),
        DataType::Int32 => key.as_primitive::<Int32Type>().values().iter().map(|n| i64::from(*n)).collect(),
        DataType::Date32 => key.as_primitive::<Date32Type>().values().iter().map(|n| i64::from(*n)).collect(),
        DataType::Int64 => key.as_primitive::<Int64Type>().values().clone(),
        _ => key.as_primitive_opt::<TimestampMicrosecondType>()?.values().clone(),
    })
}

#[inline]
pub(super) fn same_text(a: &BinaryViewArray, a_row: usize, b: &BinaryViewArray, b_row: usize) -> bool {
    match a.views()[a_row] {
        // Another word says whether both are.
        _ if a.is_null(a_row) => true,
        view if view as u32 <= MAX_INLINE_VIEW_LEN => view == b.views()[b_row],
        _ => same_bytes(a.value(a_row), b.value(b_row)),
    }
}
