//! Tombstones that name whole rows by their *digests*, so that a delete needs little room even on a full disk.
//!
//! They have all the columns of other tombstones, and then two with 128 bits of BLAKE3. Only the few columns that help a
//! lookup to narrow its rows keep their values. The others are NULL.
//!
//! Invariant: rows that a [`Comparison`](crate::keys::Comparison) finds equal have one digest, in every build and
//! however their columns have been widened. In one segment, tombstones with one digest are equal in all columns.

use std::cmp::Reverse;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use berth_types::{ColumnType, Effect, Error, Key, Operation, Result, Table, hash};
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::segment::{Shape, arrow_bytes, encode_change};
use crate::stored::Segment;
use crate::zone::Zone;

/// Fewer rows stay whole, so that those of small statements are alike, and can be merged.
const ROWS_MIN: usize = 16;
/// For each row, as Arrow. No wider column keeps its values, and a digest stands for no less.
const NARROW_BYTES: u64 = 64;
/// Besides the partition column and the first one of the sort key.
const TELLING_COLUMNS: usize = 2;
const SAMPLE_ROWS: usize = 256;

/// Makes a segment of tombstones, with digests if that is worth it. `keys` have the columns of [`Table::identity`].
pub fn encode_tombstones(table: &Table, keys: &RecordBatch) -> Result<Bytes> {
    let (effect, rows) = (Effect { operation: Operation::Delete, key: Key::of(table) }, keys.num_rows());
    let left_out =
        if effect.key.is_unique || rows < ROWS_MIN { Vec::new() } else { needless_columns(table, keys)? };
    if left_out.iter().map(|at| arrow_bytes(keys.column(*at))).sum::<u64>() <= NARROW_BYTES * rows as u64 {
        return encode_change(table, effect, keys);
    }
    let mut columns = [keys.columns(), &digests(keys.columns())?].concat();
    left_out.into_iter().for_each(|at| columns[at] = new_null_array(columns[at].data_type(), rows));
    let kinds = effect.key.positions().map(|position| table.columns[position].kind);
    let shape = Shape { kinds: kinds.chain([ColumnType::BigInt; 2]).collect(), sort_by: Vec::new() };
    shape.encode_sorted(&columns, Some(effect))
}

fn needless_columns(table: &Table, keys: &RecordBatch) -> Result<Vec<usize>> {
    // An expiry's conflicts are found by the partition column.
    let needed = [table.partitioning.map(|it| it.column), table.sort_by.first().copied()];
    let (mut telling, mut needless, sample_rows) = (Vec::new(), Vec::new(), keys.num_rows().min(SAMPLE_ROWS));
    for (at, position) in table.identity().into_iter().enumerate().filter(|it| !needed.contains(&Some(it.1)))
    {
        let (values, bytes) = (keys.column(at), arrow_bytes(keys.column(at)));
        let is_ranked = Zone::ranks(table.columns[position].kind) && values.null_count() == 0;
        if is_ranked && bytes <= NARROW_BYTES * values.len() as u64 {
            let distinct = FxHashSet::from_iter(hash::rows(&[values.slice(0, sample_rows)], sample_rows)?);
            telling.push((Reverse(distinct.len()), bytes, at));
        } else {
            needless.push(at);
        }
    }
    telling.sort_unstable();
    needless.extend(telling.into_iter().skip(TELLING_COLUMNS).map(|(.., at)| at));
    Ok(needless)
}

/// The two columns that have a segment's digests, if it is such tombstones.
pub(crate) fn digest_columns(segment: &Segment) -> Option<[usize; 2]> {
    let effect = segment.effect.as_ref().filter(|effect| effect.operation == Operation::Delete)?;
    let first = effect.key.positions().count();
    (first < segment.shape.kinds.len()).then_some([first, first + 1])
}

/// Gives each tombstone the values of the first with its digest, since their segments may have kept different columns.
/// 0.2.0 would take them for tombstones of different rows, and spend only one.
pub(crate) fn made_alike(columns: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
    let [low, high] = [2, 1].map(|back| columns[columns.len() - back].as_primitive::<Int64Type>().values());
    let mut firsts = FxHashMap::default();
    let rows = low.iter().zip(high).zip(0..).map(|(digest, row)| *firsts.entry(digest).or_insert(row));
    let rows = UInt32Array::from_iter_values(rows);
    columns.iter().map(|column| take(column, &rows, None).map_err(Error::internal)).collect()
}

/// The [`digest_columns`] of rows that are whole.
pub(crate) fn digests(columns: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
    let widest = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8View | DataType::Decimal128(..) => Ok(column.clone()),
        DataType::Float32 | DataType::Float64 => cast(column, &DataType::Float64),
        _ => cast(column, &DataType::Int64),
    };
    let columns = columns.iter().map(widest).collect::<Result<Vec<_>, _>>().map_err(Error::internal)?;
    let mut hasher = blake3::Hasher::new();
    let digest = |row| {
        hasher.reset();
        for column in &columns {
            hasher.update(&[column.is_valid(row).into()]);
            match column.data_type() {
                _ if column.is_null(row) => continue,
                DataType::Utf8View => {
                    let text = column.as_string_view().value(row);
                    hasher.update(&(text.len() as u64).to_le_bytes()).update(text.as_bytes())
                }
                DataType::Int64 => {
                    hasher.update(&column.as_primitive::<Int64Type>().value(row).to_le_bytes())
                }
                DataType::Float64 => {
                    hasher.update(&column.as_primitive::<Float64Type>().value(row).to_le_bytes())
                }
                _ => hasher.update(&column.as_primitive::<Decimal128Type>().value(row).to_le_bytes()),
            };
        }
        let digest =
            u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"));
        (digest as i64, (digest >> 64) as i64)
    };
    let (low, high): (Vec<_>, Vec<_>) = (0..columns[0].len()).map(digest).unzip();
    Ok(vec![Arc::new(Int64Array::from(low)), Arc::new(Int64Array::from(high))])
}

#[cfg(test)]
mod tests {
    use arrow::array::{Float32Array, Int16Array, StringViewArray};

    use super::*;

    /// Stored tombstones depend on these very bytes.
    #[test]
    fn a_digest_is_of_each_value_in_its_widest_type() {
        let row: [ArrayRef; 4] = [
            Arc::new(Int16Array::from(vec![-2])),
            Arc::new(StringViewArray::from(vec![None::<&str>])),
            Arc::new(Float32Array::from(vec![0.5])),
            Arc::new(StringViewArray::from(vec!["ab"])),
        ];
        let [number, float, length] = [(-2i64).to_le_bytes(), 0.5f64.to_le_bytes(), 2u64.to_le_bytes()];
        let bytes = [&[1][..], &number, &[0, 1], &float, &[1], &length, b"ab"].concat();
        let halves = digests(&row).unwrap().into_iter();
        let digest =
            Vec::from_iter(halves.flat_map(|it| it.as_primitive::<Int64Type>().value(0).to_le_bytes()));
        assert_eq!(digest, blake3::hash(&bytes).as_bytes()[..16]);
    }
}
