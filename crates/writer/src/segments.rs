//! Divides rows into segments, one for each bucket unless it is large: on a coordinator's threads for that, or on a
//! worker's driver.
//!
//! Picking each bucket's rows out of a large buffer would miss the cache for every value. So each batch is
//! first put in bucket order, and then stripes of neighbouring buckets are copied out in runs.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{cast, concat_batches, take, take_record_batch};
use arrow::datatypes::*;
use berth_catalog::ColumnSummary;
use berth_storage::{encode_tombstones, segment};
use berth_types::{
    Bucket, Code, Effect, Error, Key, KeyColumn, Layout, Operation, Result, Table, hash, range_of,
};
use bytes::Bytes;
use rayon::ThreadPool;
use rayon::prelude::*;
use tokio::sync::OnceCell;
use tokio::task::yield_now;

use crate::feed;
use crate::rows::{Rows, Run, Write, bytes_of};

/// With fewer rows from each batch, slicing them out would cost more than picking a bucket's rows out of a stripe.
const STRIPE_ROWS_OF_A_BATCH: u64 = 64;
const STRIPE_ROWS: RangeInclusive<u64> = 2 << 10..=32 << 10;
/// Measured as Arrow arrays. It bounds a message, and lets one large bucket use every thread.
const SEGMENT_BYTES_MAX: u64 = 16 << 20;
/// A seal makes a file of its own for a partition with as much.
const PARTITION_BYTES_MIN: u64 = 2 << 20;
/// A bucket that gets many smaller deletes is sealed for being fed.
const COUNTED_TOMBSTONE_BYTES_MIN: usize = 64 << 10;
const SMALL_ROWS_MAX: usize = 512;
const SMALL_BYTES_MAX: usize = 64 << 10;

/// Some of one table's rows.
pub(crate) struct Encoded {
    pub table: Arc<Table>,
    pub write: Write,
    pub statement: u32,
    /// Those of one bucket are in the order in which they take effect.
    pub segments: Vec<Segment>,
    pub columns: Vec<ColumnSummary>,
}

pub(crate) struct Segment {
    pub bucket: Bucket,
    /// That it may add.
    pub rows: u64,
    pub arrow_bytes: u64,
    pub bytes: Bytes,
    /// What it was made of, if that is little, and has no versions.
    pub small: Option<(Operation, RecordBatch)>,
}

pub(crate) struct Encoder {
    threads: usize,
    /// Started on first use: most coordinators never load.
    pool: OnceCell<Arc<ThreadPool>>,
}

/// A batch in bucket order.
struct Ordered {
    rows: RecordBatch,
    buckets: Vec<Bucket>,
}

/// The rows of neighbouring buckets.
struct Stripe<'a> {
    run: &'a Run,
    rows: RecordBatch,
    /// The bucket and the rows of each segment.
    chunks: Vec<(Bucket, Vec<u32>)>,
}

impl Encoder {
    pub fn new(threads: usize) -> Encoder {
        Encoder { threads, pool: OnceCell::new() }
    }

    pub async fn encode(&self, rows: Rows) -> Result<Vec<Encoded>> {
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        let pool = self.pool.get_or_try_init(async || {
            let pool =
                rayon::ThreadPoolBuilder::new().num_threads(self.threads).thread_name(|_| "encode".into());
            let lacking = |error| {
                Code::Busy.error(format!("this coordinator cannot start a thread: {error}; try again"))
            };
            pool.build().map(Arc::new).map_err(lacking)
        });
        let pool = pool.await?.clone();
        let all = move || {
            let runs = rows.into_runs().into_par_iter().map(encode_run);
            Ok(runs.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
        };
        tokio::task::spawn_blocking(move || pool.install(all)).await.map_err(Error::internal)?
    }
}

fn encode_run(mut run: Run) -> Result<Vec<Encoded>> {
    let batches = std::mem::take(&mut run.batches);
    if let Write::DropPartitions(_) = run.write {
        return batches.iter().map(|bounds| encode_times(&run, Operation::DropPartitions, bounds)).collect();
    }
    let ordered = batches.into_par_iter().map(|batch| order(&run, batch)).collect::<Result<Vec<_>>>()?;
    let encode = |buckets| {
        let stripe = Stripe::gather(&run, &ordered, buckets)?;
        let segments = stripe.chunks.par_iter().map(|chunk| stripe.encode(chunk));
        stripe.finish(segments.collect::<Result<_>>()?)
    };
    stripes(&ordered).into_par_iter().with_max_len(1).map(encode).collect()
}

/// The same segment for every bucket, with values of the partition column.
pub(crate) fn encode_times(run: &Run, operation: Operation, times: &RecordBatch) -> Result<Encoded> {
    let Run { table, write, statement, .. } = run.clone();
    let columns =
        table.partitioning.iter().map(|it| KeyColumn { position: it.column, missing: None }).collect();
    let bytes =
        segment::encode_change(&table, Effect { operation, key: Key { columns, ..Key::of(&table) } }, times)?;
    let segment = |bucket| Segment { bucket, rows: 0, arrow_bytes: 0, bytes: bytes.clone(), small: None };
    Ok(Encoded {
        segments: (0..table.buckets()).map(segment).collect(),
        table,
        write,
        statement,
        columns: Vec::new(),
    })
}

/// As [`Encoder::encode`], on the caller's thread. It yields after each step.
pub(crate) async fn encode_in_turn(rows: Rows) -> Result<Vec<Encoded>> {
    let mut encoded = Vec::new();
    for mut run in rows.into_runs() {
        let mut ordered = Vec::new();
        for batch in std::mem::take(&mut run.batches) {
            ordered.push(order(&run, batch)?);
            yield_now().await;
        }
        for buckets in stripes(&ordered) {
            let (stripe, mut segments) = (Stripe::gather(&run, &ordered, buckets)?, Vec::new());
            for chunk in &stripe.chunks {
                yield_now().await;
                segments.push(stripe.encode(chunk)?);
            }
            encoded.push(stripe.finish(segments)?);
        }
    }
    Ok(encoded)
}

/// The buckets of each.
fn stripes(ordered: &[Ordered]) -> Vec<Range<Bucket>> {
    let mut counts = BTreeMap::<Bucket, u64>::new();
    for same in ordered.iter().flat_map(|batch| batch.buckets.chunk_by(Bucket::eq)) {
        *counts.entry(same[0]).or_default() += same.len() as u64;
    }
    let buckets = Vec::from_iter(counts.keys().copied());
    let rows_max =
        (STRIPE_ROWS_OF_A_BATCH * ordered.len() as u64).clamp(*STRIPE_ROWS.start(), *STRIPE_ROWS.end());
    let cuts = segment::cut_by_bytes(counts.into_values(), rows_max);
    cuts.into_iter().map(|cut| buckets[cut.start]..buckets[cut.end - 1] + 1).collect()
}

/// Of each row of a batch that has the columns of this `write`.
pub(crate) fn buckets_of(table: &Table, write: &Write, batch: &RecordBatch) -> Result<Vec<Bucket>> {
    let Layout::Bucketed { key, buckets } = &table.layout else { return Ok(vec![0; batch.num_rows()]) };
    let positions = write.positions(table);
    // A restored copy of a table that was found after a loss has its hidden key.
    if !key.iter().all(|position| positions.contains(position)) {
        return Err(berth_types::Code::WrongObjectType
            .error("the table has no bucket key to delete by: copy its rows to another"));
    }
    let column = |position| positions.iter().position(|at| at == position).expect("a key has the bucket key");
    let key: Vec<ArrayRef> = key.iter().map(|position| batch.column(column(position)).clone()).collect();
    Ok(hash::rows(&key, batch.num_rows())?.into_iter().map(|hash| hash::bucket(hash, *buckets)).collect())
}

/// The rows of one bucket keep their order.
fn order(run: &Run, batch: RecordBatch) -> Result<Ordered> {
    let buckets = buckets_of(&run.table, &run.write, &batch)?;
    if buckets.is_sorted() {
        return Ok(Ordered { buckets, rows: batch });
    }
    let mut keys: Vec<u64> =
        buckets.into_iter().zip(0..).map(|(at, row)| u64::from(at) << 32 | row).collect();
    keys.sort_unstable();
    let rows = UInt32Array::from_iter_values(keys.iter().map(|&key| key as u32));
    Ok(Ordered {
        rows: take_record_batch(&batch, &rows).map_err(Error::internal)?,
        buckets: keys.iter().map(|&key| (key >> 32) as Bucket).collect(),
    })
}

impl<'a> Stripe<'a> {
    fn gather(run: &'a Run, ordered: &[Ordered], wanted: Range<Bucket>) -> Result<Stripe<'a>> {
        let mut runs = Vec::new();
        let mut rows_by_bucket: Vec<Vec<u32>> = vec![Vec::new(); wanted.len()];
        let mut rows = 0..;
        for Ordered { rows: batch, buckets } in ordered {
            let start = buckets.partition_point(|&bucket| bucket < wanted.start);
            let end = buckets.partition_point(|&bucket| bucket < wanted.end);
            if start < end {
                runs.push(batch.slice(start, end - start));
            }
            for (bucket, row) in buckets[start..end].iter().zip(&mut rows) {
                rows_by_bucket[(bucket - wanted.start) as usize].push(row);
            }
        }
        let all = compact(&concat_batches(&ordered[0].rows.schema(), &runs).map_err(Error::internal)?)?;
        let (row_bytes, mut chunks) = (segment::row_bytes(all.columns(), all.num_rows()), Vec::new());
        for (bucket, rows) in wanted.zip(rows_by_bucket) {
            for rows in by_partition(run, &all, &row_bytes, rows)? {
                let cuts = cut_evenly(rows.iter().map(|row| row_bytes[*row as usize]));
                chunks.extend(cuts.into_iter().map(|cut| (bucket, rows[cut].to_vec())));
            }
        }
        Ok(Stripe { run, rows: all, chunks })
    }

    fn encode(&self, (bucket, rows): &(Bucket, Vec<u32>)) -> Result<Vec<Segment>> {
        // They ascend. In a large load a stripe is one bucket, whose rows need no picking.
        let batch = match (rows[rows.len() - 1] - rows[0]) as usize == rows.len() - 1 {
            true => self.rows.slice(rows[0] as usize, rows.len()),
            false => {
                take_record_batch(&self.rows, &UInt32Array::from(rows.clone())).map_err(Error::internal)?
            }
        };
        let mut segments = encode_chunk(self.run, *bucket, &batch)?;
        if self.rows.num_rows() > SMALL_ROWS_MAX {
            segments.iter_mut().for_each(|segment| segment.small = None);
        }
        Ok(segments)
    }

    /// `segments` are those of its chunks.
    fn finish(&self, segments: Vec<Vec<Segment>>) -> Result<Encoded> {
        let Run { table, write, statement, .. } = self.run;
        let summarised = if self.run.is_delete() { &[] } else { &self.rows.columns()[..table.columns.len()] };
        Ok(Encoded {
            table: table.clone(),
            write: write.clone(),
            statement: *statement,
            segments: segments.into_iter().flatten().collect(),
            columns: summarised.iter().map(summarise).collect::<Result<_>>()?,
        })
    }
}

/// Sets apart each partition that has enough of these `rows` for a sealed file, so that a seal can adopt its segments.
/// The rows of one key stay together, and in order.
fn by_partition(run: &Run, all: &RecordBatch, row_bytes: &[u64], rows: Vec<u32>) -> Result<Vec<Vec<u32>>> {
    let is_enough =
        |rows: &[u32]| rows.iter().map(|row| row_bytes[*row as usize]).sum::<u64>() >= PARTITION_BYTES_MIN;
    let Some(partitioning) = run.table.partitioning.filter(|_| !run.is_delete() && is_enough(&rows)) else {
        return Ok(vec![rows]);
    };
    let times = cast(all.column(partitioning.column), &DataType::Int64).map_err(Error::internal)?;
    let (times, kind) = (times.as_primitive::<Int64Type>(), run.table.columns[partitioning.column].kind);
    let mut partitions = BTreeMap::<_, Vec<u32>>::new();
    for row in rows {
        let number =
            times.is_valid(row as usize).then(|| partitioning.number(kind, times.value(row as usize)));
        partitions.entry(number).or_default().push(row);
    }
    let (mut apart, others): (Vec<_>, Vec<_>) = partitions.into_values().partition(|rows| is_enough(rows));
    apart.push_mut(others.concat()).sort_unstable();
    Ok(apart)
}

/// Into as few segments as will do, of about one size.
fn cut_evenly(row_bytes: impl Iterator<Item = u64> + Clone) -> Vec<Range<usize>> {
    let (total, longest) = (row_bytes.clone().sum::<u64>(), row_bytes.clone().max().unwrap_or(0));
    let even = total / total.div_ceil(SEGMENT_BYTES_MAX).max(1) + longest;
    segment::cut_by_bytes(row_bytes, even.min(SEGMENT_BYTES_MAX))
}

pub(crate) fn encode_chunk(
    Run { table, write, .. }: &Run,
    bucket: Bucket,
    rows: &RecordBatch,
) -> Result<Vec<Segment>> {
    let encode = |effect: Option<Effect>, rows: &RecordBatch| {
        let adds_rows = effect.as_ref().is_none_or(|effect| effect.operation != Operation::Delete);
        let (count, arrow_bytes) =
            if adds_rows { (rows.num_rows(), bytes_of(rows)) } else { (0, tombstone_bytes(rows)) };
        let operation = effect.as_ref().map_or(Operation::Insert, |effect| effect.operation);
        let has_versions = effect.as_ref().is_some_and(|effect| effect.key.version.is_some());
        let bytes = match effect {
            Some(effect) => segment::encode_change(table, effect, rows)?,
            None => segment::encode(table, rows)?,
        };
        Ok(Segment {
            bucket,
            rows: count as u64,
            arrow_bytes: arrow_bytes as u64,
            bytes,
            small: if_small(operation, rows).filter(|_| !has_versions),
        })
    };
    let effect = |operation, key| Some(Effect { operation, key });
    match write {
        Write::Append if table.primary_key.is_empty() => Ok(vec![encode(None, rows)?]),
        Write::Append => Ok(vec![encode(effect(Operation::Insert, Key::of(table)), rows)?]),
        Write::Delete(_) => {
            let (arrow_bytes, bytes) = (tombstone_bytes(rows) as u64, encode_tombstones(table, rows)?);
            Ok(vec![Segment {
                bucket,
                rows: 0,
                arrow_bytes,
                bytes,
                small: if_small(Operation::Delete, rows),
            }])
        }
        Write::Expire | Write::DropPartitions(_) => unreachable!("times go to every bucket"),
        Write::Feed => {
            let key = Key::versioned(table);
            let changes = feed::reduce(&key, rows)?.into_iter();
            changes.map(|(operation, rows)| encode(effect(operation, key.clone()), &rows)).collect()
        }
    }
}

fn if_small(operation: Operation, rows: &RecordBatch) -> Option<(Operation, RecordBatch)> {
    (rows.num_rows() <= SMALL_ROWS_MAX && bytes_of(rows) <= SMALL_BYTES_MAX)
        .then(|| (operation, rows.clone()))
}

/// What they add to their tail's size. Until they are sealed, a worker that starts looks them all up again.
fn tombstone_bytes(keys: &RecordBatch) -> usize {
    Some(bytes_of(keys)).filter(|bytes| *bytes >= COUNTED_TOMBSTONE_BYTES_MIN).unwrap_or(0)
}

/// Strings that were gathered from many batches refer to the buffers of them all.
fn compact(batch: &RecordBatch) -> Result<RecordBatch> {
    let compact = |column: &ArrayRef| match column.as_string_view_opt() {
        Some(strings) => Arc::new(strings.gc()),
        None => column.clone(),
    };
    RecordBatch::try_new(batch.schema(), batch.columns().iter().map(compact).collect())
        .map_err(Error::internal)
}

fn summarise(column: &ArrayRef) -> Result<ColumnSummary> {
    let mut summary = ColumnSummary::default();
    summary.nulls = column.null_count() as u64;
    let (all, column) = (column, &without_most_repeats(column)?);
    summary.range = range_of(column);
    summary.draw(all.len(), |row| {
        let value = all.is_valid(row).then(|| all.slice(row, 1))?;
        Some((
            hash::rows(std::slice::from_ref(&value), 1).ok()?[0],
            range_of(&value).map(|(number, _)| number),
        ))
    });
    let nulls = column.nulls();
    for (row, hash) in hash::rows(std::slice::from_ref(column), column.len())?.into_iter().enumerate() {
        if nulls.is_none_or(|nulls| nulls.is_valid(row)) {
            summary.add_hash(hash);
        }
    }
    Ok(summary)
}

/// Decimals and strings are dear to hash, and often few. It keeps each distinct value at least once.
fn without_most_repeats(column: &ArrayRef) -> Result<ArrayRef> {
    let words: &[u128] = match column.data_type() {
        DataType::Decimal128(..) => column.as_primitive::<Decimal128Type>().values().inner().typed_data(),
        DataType::Utf8View => column.as_string_view().views(),
        _ => return Ok(column.clone()),
    };
    let (mut seen, nulls) = ([None; 256], column.nulls());
    let is_new = |row: &u32| {
        let word = words[*row as usize];
        let slot = &mut seen[hash::mix(word as u64 ^ (word >> 64) as u64) as u8 as usize];
        nulls.is_none_or(|nulls| nulls.is_valid(*row as usize)) && slot.replace(word) != Some(word)
    };
    let rows = UInt32Array::from_iter_values((0..column.len() as u32).filter(is_new));
    take(column, &rows, None).map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, StringViewArray};
    use berth_types::{Code, Column, ColumnType, GroupId, TableId};

    use super::*;

    fn table(layout: Layout) -> Arc<Table> {
        let column = |name: &str, kind, nullable| Column { nullable, ..Column::new(name, kind) };
        let columns = vec![column("id", ColumnType::BigInt, true), column("body", ColumnType::Text, false)];
        Arc::new(Table {
            id: TableId(0),
            name: "notes".into(),
            columns,
            group: GroupId(0),
            layout,
            sort_by: vec![0],
            ..Table::default()
        })
    }

    fn batch(ids: Int64Array, body: Option<&str>) -> RecordBatch {
        let bodies = StringViewArray::from_iter(std::iter::repeat_n(body, ids.len()));
        RecordBatch::try_from_iter([("a", Arc::new(ids) as ArrayRef), ("b", Arc::new(bodies))]).unwrap()
    }

    #[tokio::test]
    async fn every_row_lands_in_the_bucket_of_its_hash() {
        let table = table(Layout::Bucketed { key: vec![0], buckets: 1000 });
        let ids = Int64Array::from_iter((0..200_000).map(|id| (id % 10 > 0).then_some(id)));
        let mut expected: BTreeMap<Bucket, u64> = BTreeMap::new();
        for hash in hash::rows(&[Arc::new(ids.clone())], ids.len()).unwrap() {
            *expected.entry(hash::bucket(hash, 1000)).or_default() += 1;
        }
        let mut rows = Rows::default();
        for start in (0..ids.len()).step_by(5000) {
            rows.extend(Rows::appended(&table, 0, &batch(ids.slice(start, 5000), Some("some"))).unwrap());
        }
        let encoded = Encoder::new(2).encode(rows).await.unwrap();
        let segments = encoded.iter().flat_map(|stripe| &stripe.segments);
        assert_eq!(segments.map(|it| (it.bucket, it.rows)).collect::<Vec<_>>(), Vec::from_iter(expected));

        let mut summary = ColumnSummary::default();
        encoded.iter().for_each(|stripe| summary.merge(&stripe.columns[0]));
        assert_eq!((summary.nulls, summary.range), (20_000, Some((1.0, 199_999.0))));
    }

    #[tokio::test]
    async fn a_large_bucket_becomes_several_segments() {
        let body = "x".repeat(1 << 20);
        let rows =
            Rows::appended(&table(Layout::Replicated), 0, &batch((0..40).collect(), Some(&body))).unwrap();
        let segments = Encoder::new(2).encode(rows).await.unwrap().remove(0).segments;
        assert_eq!(segments.iter().map(|segment| segment.rows).collect::<Vec<_>>(), [14, 14, 12]);
    }

    #[tokio::test]
    async fn long_values_that_lie_together_make_no_large_segment() {
        let (table, body) = (table(Layout::Replicated), "x".repeat(1 << 20));
        let mut rows = Rows::appended(&table, 0, &batch((0..40).collect(), Some(&body))).unwrap();
        rows.extend(Rows::appended(&table, 0, &batch((40..10_000).collect(), Some(""))).unwrap());
        let segments = Encoder::new(2).encode(rows).await.unwrap().remove(0).segments;
        assert_eq!(segments.iter().map(|segment| segment.rows).collect::<Vec<_>>(), [14, 14, 9972]);
    }

    #[test]
    fn a_null_in_a_required_column_is_refused() {
        let refused = Rows::appended(&table(Layout::Replicated), 0, &batch((0..1).collect(), None));
        assert_eq!(refused.err().unwrap().code, Code::NotNullViolation);
    }
}
