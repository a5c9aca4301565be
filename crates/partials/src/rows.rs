//! A few rows of an input that are held in memory: naming them, comparing them, and finding them by key.

use std::num::Wrapping;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BooleanArray, Decimal128Array, RecordBatch, RecordBatchOptions,
    UInt32Array,
};
use arrow::buffer::NullBuffer;
use arrow::compute::{concat_batches, filter_record_batch, take_record_batch};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::row::{RowConverter, Rows, SortField};
use berth_columns::{Chunk, Column, Numbers};
use berth_exec::{Chunks, Reservation, key_bitmaps};
use berth_types::hash::seed;
use berth_types::{Error, Result, batch_bytes};
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// They are copied to be joined into one batch, and again to be compared.
const COPIES: usize = 3;
/// Reading the rows instead would take more, and for longer.
const UNSPARED_BYTES_MAX: usize = 1 << 20;
/// So that their cells stay in the processor's cache.
const DIGESTED_AT_ONCE: usize = 1024;

/// Of some rows with known types: the sum of each one's, and so the same in whatever order they are.
pub type Digest = Wrapping<u128>;

/// Reserves more for a summary's sake, and says whether it could. A little is taken even of a busy worker.
pub fn hold(memory: &mut Reservation, bytes: usize) -> bool {
    memory.grow_if_spare(bytes)
        || memory.bytes() + bytes <= UNSPARED_BYTES_MAX && memory.grow_within_query(bytes)
}

/// What `keep` leaves of `chunks`. `None` if that is more than `rows_max`, or than there is memory to spare for.
pub async fn collect(
    mut chunks: Chunks,
    rows_max: u64,
    memory: &mut Reservation,
    keep: impl Fn(RecordBatch) -> Result<RecordBatch>,
) -> Result<Option<Vec<RecordBatch>>> {
    let (mut batches, mut rows) = (Vec::new(), 0);
    while let Some(chunk) = chunks.try_next().await? {
        let columns = Vec::from_iter(chunk.columns.iter().map(Column::to_arrow));
        let fields = Vec::from_iter(columns.iter().map(|it| Field::new("", it.data_type().clone(), true)));
        let options = RecordBatchOptions::new().with_row_count(Some(chunk.rows));
        let batch = RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options);
        let batch = keep(batch.map_err(Error::internal)?)?;
        rows += batch.num_rows() as u64;
        if rows > rows_max || !hold(memory, COPIES * batch_bytes(&batch)) {
            return Ok(None);
        }
        batches.extend((batch.num_rows() > 0).then_some(batch));
    }
    Ok(Some(batches))
}

pub fn count(batches: &[RecordBatch]) -> u64 {
    batches.iter().map(|batch| batch.num_rows() as u64).sum()
}

/// Without rows it has no columns either.
pub fn concat(batches: &[RecordBatch]) -> Result<RecordBatch> {
    let batches = batches.iter().filter(|batch| batch.num_rows() > 0);
    match batches.clone().next() {
        Some(first) => concat_batches(first.schema_ref(), batches).map_err(Error::internal),
        None => Ok(RecordBatch::new_empty(Arc::new(Schema::empty()))),
    }
}

pub fn chunks(batches: Vec<RecordBatch>) -> Chunks {
    stream::iter(batches.into_iter().filter(|it| it.num_rows() > 0).map(|it| Ok(Chunk::from(it)))).boxed()
}

/// One for each row.
pub fn digests(batch: &RecordBatch, seed: u64) -> Result<Vec<Digest>> {
    let widths = batch.columns().iter().map(|column| 1 + cell_bytes(column));
    let (width, mut all) = (widths.sum::<usize>().max(1), Vec::with_capacity(batch.num_rows()));
    for start in (0..batch.num_rows()).step_by(DIGESTED_AT_ONCE) {
        let some = batch.slice(start, DIGESTED_AT_ONCE.min(batch.num_rows() - start));
        let (mut rows, mut at) = (vec![0; width * some.num_rows()], 0);
        for column in some.columns() {
            let cells = rows.chunks_exact_mut(width).map(|row| &mut row[at..=at + cell_bytes(column)]);
            write_cells(column, cells, seed)?;
            at += 1 + cell_bytes(column);
        }
        all.extend(rows.chunks_exact(width).map(|row| Wrapping(xxh3_128_with_seed(row, seed))));
    }
    Ok(all)
}

/// A value that has no such width is stood for by its own digest.
fn cell_bytes(column: &dyn Array) -> usize {
    column.data_type().primitive_width().filter(|width| [4, 8].contains(width)).unwrap_or(size_of::<u128>())
}

/// A cell is a one and its value, or stays all zeros for a NULL.
fn write_cells<'a>(column: &ArrayRef, cells: impl Iterator<Item = &'a mut [u8]>, seed: u64) -> Result<()> {
    fn write<'a, const N: usize>(
        cells: impl Iterator<Item = &'a mut [u8]>,
        nulls: Option<&NullBuffer>,
        value: impl Fn(usize) -> [u8; N],
    ) {
        for (row, cell) in cells.enumerate().filter(|(row, _)| nulls.is_none_or(|it| it.is_valid(*row))) {
            cell[0] = 1;
            cell[1..=N].copy_from_slice(&value(row));
        }
    }
    fn stored<const N: usize>(data: &ArrayData) -> impl Fn(usize) -> [u8; N] {
        let values = &data.buffers()[0].as_chunks().0[data.offset()..];
        |row| values[row]
    }
    let (data, nulls) = (column.to_data(), column.nulls());
    let digest = |bytes: &[u8]| xxh3_128_with_seed(bytes, seed).to_le_bytes();
    match (column.data_type().primitive_width(), column.data_type()) {
        (Some(4), _) => write(cells, nulls, stored::<4>(&data)),
        (Some(8), _) => write(cells, nulls, stored::<8>(&data)),
        (Some(16), _) => write(cells, nulls, stored::<16>(&data)),
        (_, DataType::Utf8View) => {
            let texts = column.as_string_view();
            write(cells, nulls, |row| digest(texts.value(row).as_bytes()))
        }
        (_, DataType::Binary) => write(cells, nulls, |row| digest(column.as_binary::<i32>().value(row))),
        (_, kind) => {
            let converter = RowConverter::new(vec![SortField::new(kind.clone())]).map_err(Error::internal)?;
            let values = converter.convert_columns(std::slice::from_ref(column)).map_err(Error::internal)?;
            write(cells, nulls, |row| digest(values.row(row).data()))
        }
    }
    Ok(())
}

pub fn digest(batches: &[RecordBatch], seed: u64) -> Result<Digest> {
    batches.iter().map(|batch| Ok(digests(batch, seed)?.into_iter().sum::<Digest>())).sum()
}

/// The rows that one of the two has more often than the other, each at least once.
pub fn differing(both: [&RecordBatch; 2]) -> Result<Vec<RecordBatch>> {
    let [Some(old), Some(new)] = &[comparable(both[0], seed())?, comparable(both[1], seed())?] else {
        return Ok(both.into_iter().filter(|batch| batch.num_rows() > 0).cloned().collect());
    };
    // Equal rows are counted under the first of them.
    let mut firsts = FxHashMap::<&[u8], u32>::with_capacity_and_hasher(new.num_rows(), Default::default());
    let mut excess = vec![0i32; old.num_rows() + new.num_rows()];
    for (at, row) in (0..).zip(old.iter().chain(new)) {
        excess[*firsts.entry(row.data()).or_insert(at) as usize] +=
            if (at as usize) < old.num_rows() { -1 } else { 1 };
    }
    let (mut found, excess) = (Vec::new(), <[_; 2]>::from(excess.split_at(old.num_rows())));
    for (batch, excess) in both.into_iter().zip(excess) {
        found.push(filter(batch, excess.iter().map(|excess| *excess != 0).collect())?);
    }
    found.retain(|batch| batch.num_rows() > 0);
    Ok(found)
}

/// The keys that are in just one version of some [bitmaps](berth_types::JoinLink::bitmap), given the rows that differ.
pub fn flipped_keys(rows: &RecordBatch, upper_bits: usize, bitmap: usize) -> Result<Vec<i64>> {
    let (mut labels, mut versions) = (rows.clone(), FxHashMap::<(Digest, i64), Vec<&[u8]>>::default());
    labels.remove_column(bitmap);
    let groups = digests(&labels, seed())?.into_iter().zip(integers(rows.column(upper_bits)));
    for (group, bytes) in groups.zip(rows.column(bitmap).as_binary::<i32>()) {
        versions.entry(group).or_default().extend(bytes);
    }
    let mut keys = Vec::new();
    for ((_, block), own) in versions {
        key_bitmaps::flipped(own.into_iter(), |at| {
            keys.push(block << key_bitmaps::BLOCK_BITS | i64::from(at))
        });
    }
    Ok(keys)
}

/// The values of a column of integers, with any number for a NULL.
pub fn integers(column: &dyn Array) -> Vec<i64> {
    Numbers::of(column).expect("a link is between integers").values()
}

/// `keys` ascend.
pub fn has_any(keys: &[i64], range: RangeInclusive<i64>) -> bool {
    keys.get(keys.partition_point(|key| key < range.start())).is_some_and(|key| key <= range.end())
}

/// Clears the flags of the rows whose integer in `column` is NULL, or does not pass.
pub fn require(flags: &mut [bool], column: &dyn Array, passes: impl Fn(i64) -> bool) {
    flags.iter_mut().zip(integers(column)).for_each(|(flag, value)| *flag &= passes(value));
    flags.iter_mut().zip(column.nulls().into_iter().flatten()).for_each(|(flag, is_valid)| *flag &= is_valid);
}

pub fn filter(batch: &RecordBatch, flags: Vec<bool>) -> Result<RecordBatch> {
    filter_record_batch(batch, &BooleanArray::from(flags)).map_err(Error::internal)
}

/// No row is named twice, and they may come in any order.
pub fn take(batch: &RecordBatch, rows: Vec<u32>) -> Result<RecordBatch> {
    if rows.len() == batch.num_rows() {
        return Ok(batch.clone());
    }
    take_record_batch(batch, &UInt32Array::from(rows)).map_err(Error::internal)
}

/// `None` without columns. A bitmap takes ten times as long to convert as to digest.
fn comparable(batch: &RecordBatch, seed: u64) -> Result<Option<Rows>> {
    let digest = |bytes: Option<&[u8]>| Some(xxh3_128_with_seed(bytes?, seed) as i128);
    let columns = Vec::from_iter(batch.columns().iter().map(|column| match column.as_binary_opt::<i32>() {
        Some(bytes) => Arc::new(Decimal128Array::from_iter(bytes.iter().map(digest))) as ArrayRef,
        None => column.clone(),
    }));
    let fields = Vec::from_iter(columns.iter().map(|column| SortField::new(column.data_type().clone())));
    let convert = || RowConverter::new(fields)?.convert_columns(&columns);
    (batch.num_columns() > 0).then(convert).transpose().map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use arrow::array::{Float64Array, Int64Array};
    use arrow::compute::cast;
    use berth_types::hash::mix;

    use super::*;

    fn batch(values: &[Option<f64>]) -> RecordBatch {
        RecordBatch::try_from_iter_with_nullable([(
            "",
            Arc::new(Float64Array::from(values.to_vec())) as ArrayRef,
            true,
        )])
        .unwrap()
    }

    #[test]
    fn rows_are_named_and_compared_whatever_their_order_but_not_whatever_their_number() {
        let (key, [zero, one]) =
            (|values: &[_]| digest(&[batch(values)], 0).unwrap(), [Some(0.0), Some(1.0)]);
        assert_eq!(key(&[zero, one, None]), key(&[None, one, zero]));
        assert_ne!(key(&[zero, one]), key(&[zero, one, one, one]));
        assert_ne!(key(&[zero]), key(&[None]));
        assert_ne!(key(&[zero]), key(&[Some(-0.0)]));
        let found = differing([&batch(&[zero, one, None]), &batch(&[None, one, one, zero])]).unwrap();
        assert_eq!(found, [batch(&[one])]);
    }

    #[test]
    fn rows_of_any_types_have_one_digest_only_if_they_are_equal() {
        use DataType::*;
        let kinds = [Int16, Int32, Int64, Float64, Decimal128(30, 2), Boolean, Utf8View, Binary];
        let mut draws = (0..).map(mix);
        for (first, second) in kinds.iter().flat_map(|first| kinds.iter().map(move |second| (first, second)))
        {
            let mut column = |kind: &DataType| {
                let values = [None, Some(0), Some(1), Some(256), Some(-1)];
                let drawn =
                    Int64Array::from_iter(draws.by_ref().take(1500).map(|at| values[at as usize % 5]));
                let texts = cast(&drawn, &Utf8).unwrap();
                (
                    "",
                    cast(if *kind == Binary || *kind == Utf8View { &texts } else { &drawn }, kind).unwrap(),
                    true,
                )
            };
            let all = RecordBatch::try_from_iter_with_nullable([column(first), column(second)]).unwrap();
            let (mut by_row, mut by_digest) = (FxHashMap::default(), FxHashMap::default());
            for batch in [all.slice(3, 1400), all] {
                let rows = comparable(&batch, 0).unwrap().unwrap();
                for (row, digest) in
                    rows.iter().map(|row| row.data().to_vec()).zip(digests(&batch, 7).unwrap())
                {
                    assert_eq!(*by_row.entry(row.clone()).or_insert(digest), digest);
                    assert_eq!(*by_digest.entry(digest).or_insert(row.clone()), row);
                }
            }
            assert!(by_row.len() >= 9);
        }
    }
}
