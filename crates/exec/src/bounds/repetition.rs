//! Joins and `unnest` repeat values, so a batch that they give can be thousands of times the size of what they read.
//! So can one from a scan, if its text was stored in a dictionary.
//!
//! Views of text are repeated for free, and cost only when something copies them. So the output is cut into
//! [`portions`] that are cheap to copy. Arrays and other text are copied at once, so room is reserved before.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Schema};
use berth_sql::bounds::meter::{self, UNRESERVED_BYTES};
use berth_sql::bounds::sizes::{self, SLOT_BYTES};
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::{ExecutionPlan, replace_children_if_necessary};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::expansion::{Expansion, LONG_TEXT_BYTES, PORTION_BYTES_MAX, copy_bytes, in_portions, portions};
use crate::task::task;
use crate::wrapper::WrapperExec;

/// DataFusion's top N tests each batch with a condition whose size is the square of the number of keys.
const TOP_N_KEYS_MAX: usize = 32;

/// Whether any of `values` could fill so many rows, and be small beside a portion.
pub(crate) fn are_cheap_to_repeat(values: &ArrayRef, rows: usize) -> bool {
    sizes::widest_bytes(values) * rows <= PORTION_BYTES_MAX / 8
}

/// A join's condition, for a portion of its `pairs` at a time.
pub(crate) fn test_pairs(condition: &dyn PhysicalExpr, pairs: &RecordBatch) -> Result<ArrayRef> {
    let (rows, bytes) = (pairs.num_rows(), copy_bytes(pairs));
    if bytes > PORTION_BYTES_MAX && rows > 1 {
        meter::check()?;
        let [first, rest] =
            [(0, rows / 2), (rows / 2, rows - rows / 2)].map(|(start, count)| pairs.slice(start, count));
        return Ok(concat(&[&test_pairs(condition, &first)?, &test_pairs(condition, &rest)?])?);
    }
    condition.evaluate(pairs)?.into_array_of_size(rows)
}

/// `take`, for rows that may be picked many times.
pub(crate) fn take(column: &ArrayRef, picked: &UInt32Array) -> Result<ArrayRef> {
    if !sizes::is_copied_whole(column.data_type()) {
        return Ok(arrow::compute::take(column, picked, None)?);
    }
    let bytes = picked.iter().flatten().map(|row| sizes::bytes(column, row as usize..row as usize + 1)).sum();
    meter::admit(bytes, bytes as f64)?;
    let copies = arrow::compute::take(&compacted(column)?, picked, None)?;
    meter::hold(Some(&copies), bytes, 0)?;
    Ok(copies)
}

/// Arrow's `take` makes room by the average row, and counts for that all the items that a slice has left out.
fn compacted(column: &ArrayRef) -> Result<ArrayRef> {
    let is_sparse =
        || column.get_buffer_memory_size() > 2 * (sizes::all_bytes(column) + column.len() * SLOT_BYTES);
    if !column.data_type().is_nested() || !is_sparse() {
        return Ok(column.clone());
    }
    let mut copy =
        arrow::compute::take(column, &UInt32Array::from_iter_values(0..column.len() as u32), None)?;
    copy.shrink_to_fit();
    Ok(copy)
}

/// One of DataFusion's sorts, run in portions.
pub(crate) fn sort_in_portions(sort: &SortExec) -> Result<Arc<dyn ExecutionPlan>> {
    let limit = sort.fetch().filter(|_| sort.expr().len() > TOP_N_KEYS_MAX);
    let input = unshared(sort.input().clone());
    let sort =
        replace_children_if_necessary(Arc::new(sort.with_fetch(sort.fetch().xor(limit))), vec![input])?;
    let sorted = in_portions(sort, Expansion::default())?;
    Ok(if limit.is_some() { Arc::new(GlobalLimitExec::new(sorted, 0, limit)) } else { sorted })
}

/// DataFusion's sort counts the buffers that long values lie in, and copies the values when it spills.
fn unshared(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
    let own_copy = |column: &ArrayRef| match column.as_string_view_opt() {
        Some(texts) if sizes::all_bytes(texts) > LONG_TEXT_BYTES * texts.len() => Arc::new(texts.gc()),
        _ => column.clone(),
    };
    if !input.schema().fields().iter().any(|field| *field.data_type() == DataType::Utf8View) {
        return input;
    }
    WrapperExec::over(input, move |input, partition, context| {
        let copied = move |rows: RecordBatch| {
            Ok(RecordBatch::try_new(rows.schema(), rows.columns().iter().map(own_copy).collect())?)
        };
        let batches = portions(input.execute(partition, context)?).map(move |rows| copied(rows?));
        Ok(Box::pin(RecordBatchStreamAdapter::new(input.schema(), batches)))
    })
}

/// For one of DataFusion's joins, or its `unnest`.
pub(crate) fn charged(operator: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let children = operator.children();
    let has = |test: fn(&DataType) -> bool| {
        let in_schema = |schema: &Schema| schema.fields().iter().any(|field| test(field.data_type()));
        children.iter().any(|child| in_schema(&child.schema()))
    };
    if !has(sizes::is_copied_whole) {
        return in_portions(operator, Expansion::default());
    }
    let unnested: Option<Arc<[usize]>> = operator
        .downcast_ref::<UnnestExec>()
        .map(|unnest| unnest.list_column_indices().iter().map(|list| list.index_in_input_schema).collect());
    let watched = children.into_iter().enumerate().map(|(side, child)| {
        let unnested = unnested.clone();
        WrapperExec::over(child.clone(), move |input, partition, context| {
            watch(input, partition, context, side, unnested.clone())
        })
    });
    let watched = watched.collect();
    Ok(WrapperExec::over(
        replace_children_if_necessary(operator, watched)?,
        |operator, partition, context| {
            let room = Arc::new(Mutex::new(Room {
                reservation: MemoryConsumer::new("repeated values").register(context.memory_pool()),
                batch_rows: context.session_config().batch_size(),
                sides: Default::default(),
            }));
            let context =
                task(context.session_config().clone().with_extension(room.clone()), context.runtime_env());
            let output = portions(operator.execute(partition, context)?).inspect(move |_| _ = &room);
            Ok(Box::pin(RecordBatchStreamAdapter::new(operator.schema(), output)))
        },
    ))
}

/// For the largest batch that the operator could make of what it has read so far.
struct Room {
    reservation: MemoryReservation,
    batch_rows: usize,
    sides: [Side; 2],
}

/// Only the bytes that a copy would take count.
#[derive(Default, Clone, Copy)]
struct Side {
    rows: usize,
    bytes: usize,
    widest_bytes: usize,
}

fn watch(
    input: &Arc<dyn ExecutionPlan>,
    partition: usize,
    context: Arc<TaskContext>,
    side: usize,
    unnested: Option<Arc<[usize]>>,
) -> Result<SendableRecordBatchStream> {
    let room = context.session_config().get_extension::<Mutex<Room>>();
    let room = room.ok_or_else(|| internal_datafusion_err!("an operator's input was read without it"))?;
    let (lists, batch_rows) = (unnested.clone().unwrap_or_default(), context.session_config().batch_size());
    let batches = input
        .execute(partition, context)?
        .map_ok(move |rows| stream::iter(by_items(rows, lists.clone(), batch_rows)));
    let batches = batches.try_flatten().map(move |rows| {
        let (rows, mut room) = (rows?, room.lock());
        let bytes = match &unnested {
            Some(lists) => unnested_bytes(&rows, lists),
            None => room.joined_bytes(&rows, side),
        };
        room.reservation.try_resize(bytes.saturating_sub(UNRESERVED_BYTES))?;
        let columns = rows.columns().iter().map(compacted).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
        Ok(RecordBatch::try_new_with_options(rows.schema(), columns, &options)?)
    });
    Ok(Box::pin(RecordBatchStreamAdapter::new(input.schema(), batches)))
}

impl Room {
    fn joined_bytes(&mut self, rows: &RecordBatch, side: usize) -> usize {
        let copied = || rows.columns().iter().filter(|column| sizes::is_copied_whole(column.data_type()));
        let read = &mut self.sides[side];
        read.rows += rows.num_rows();
        read.bytes += copied().map(|column| sizes::all_bytes(column)).sum::<usize>();
        read.widest_bytes = read.widest_bytes.max(copied().map(|column| sizes::widest_bytes(column)).sum());
        let repeated = |own: Side, other: Side| {
            (own.widest_bytes * self.batch_rows).min(own.bytes.saturating_mul(other.rows))
        };
        let [left, right] = self.sides;
        repeated(left, right) + repeated(right, left)
    }
}

/// The rows that `unnest` makes of one.
fn items_of(rows: &RecordBatch, lists: &[usize], row: usize) -> usize {
    lists.iter().map(|list| sizes::items(rows.column(*list), row..row + 1)).max().unwrap_or(0)
}

/// Cuts `rows` so that `unnest` makes at most `items_max` of each part, or the part is a single row.
fn by_items(
    rows: RecordBatch,
    lists: Arc<[usize]>,
    items_max: usize,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let mut items = 0;
        let fit = (start..rows.num_rows()).take_while(|row| {
            items += items_of(&rows, &lists, *row).max(1);
            lists.is_empty() || items <= items_max
        });
        let count = fit.count().max(1);
        start += count;
        (start <= rows.num_rows()).then(|| Ok(rows.slice(start - count, count)))
    })
}

fn unnested_bytes(rows: &RecordBatch, lists: &[usize]) -> usize {
    let of_row = |row: usize| {
        let copied = |(at, column): (usize, &ArrayRef)| {
            let is_repeated = !lists.contains(&at) && sizes::is_copied_whole(column.data_type());
            SLOT_BYTES + if is_repeated { sizes::bytes(column, row..row + 1) } else { 0 }
        };
        items_of(rows, lists, row) * rows.columns().iter().enumerate().map(copied).sum::<usize>()
    };
    (0..rows.num_rows()).map(of_row).sum()
}
