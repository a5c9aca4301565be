//! Runs a graph in this process, taking at random every liberty that the graph gives a real runtime.

use std::collections::BTreeSet;
use std::ops::RangeBounds;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::{cast, concat_batches, take};
use arrow::datatypes::{DataType, Decimal128Type};
use berth_engine::{Body, Request, RunContext, Units};
use berth_plan::{
    Cut, Fragment, Graph, Input, Layout, Output, Partitioning, Piece, Result, Scan, Unit, Value, hash,
};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::tables::Data;

/// An input's rows, and the unit of each if it is partitioned.
struct Rows {
    batch: RecordBatch,
    units: Option<Vec<Unit>>,
}

pub async fn run(graph: &Graph, data: &Data, context: &RunContext, rng: &mut StdRng) -> Result<RecordBatch> {
    graph.check()?;
    let mut outputs: Vec<RecordBatch> = Vec::new();
    for fragment in &graph.fragments {
        let read = |input: &Input| match input {
            Input::Scan(scan) => scanned(scan, data),
            Input::Exchange { from, .. } => {
                routed(&outputs[from.index()], &graph.fragment(*from).program.output)
            }
        };
        let inputs: Arc<[Rows]> = fragment.program.inputs.iter().map(read).collect();
        let body = Body::decode(&fragment.program.body)?;
        let mut output = Vec::new();
        for lane in lanes(fragment, &inputs, rng) {
            let partitioned: Vec<_> = fragment.program.inputs.iter().map(Input::is_partitioned).collect();
            let units = Units { count: lane.len(), in_first_part: rng.random_range(1..4), partitioned };
            let (inputs, program, seed) = (inputs.clone(), fragment.program.clone(), rng.random());
            let open = move |Request { index, part, .. }| {
                let part = &lane[part.unwrap_or(0..lane.len())];
                let batches =
                    batches_of(&inputs[index], part, program.cut(index), &mut StdRng::seed_from_u64(seed));
                stream::iter(batches).map(Ok).boxed()
            };
            output.extend(body.run(open, Some(units), context)?.try_collect::<Vec<_>>().await?);
        }
        outputs.push(concat_batches(&fragment.schema, &output).unwrap());
    }
    Ok(outputs.pop().unwrap())
}

/// Covers the units exactly once. A piece has a lane to itself, and a whole unit is piece 0 of 1.
fn lanes(fragment: &Fragment, inputs: &[Rows], rng: &mut StdRng) -> Vec<Vec<Piece>> {
    let mut units: BTreeSet<Unit> =
        inputs.iter().flat_map(|rows| rows.units.iter().flatten().copied()).collect();
    if let Partitioning::Buckets { buckets, .. } = &fragment.partitioning {
        units.retain(|unit| buckets.contains(*unit));
    }
    let mut lanes = vec![Vec::new(); rng.random_range(1..=5)];
    let whole_lanes = lanes.len();
    for unit in units {
        if fragment.program.split.is_some() && rng.random_bool(0.25) {
            let of = rng.random_range(2..=3);
            lanes.extend((0..of).map(|index| vec![Piece { unit, index, of }]));
        } else {
            lanes[rng.random_range(0..whole_lanes)].push(Piece { unit, index: 0, of: 1 });
        }
    }
    lanes.retain(|lane| !lane.is_empty());
    if lanes.is_empty() { vec![vec![]] } else { lanes }
}

fn batches_of(rows: &Rows, lane: &[Piece], cut: &Cut, rng: &mut StdRng) -> Vec<RecordBatch> {
    let cut_by = match cut {
        Cut::By(columns) => Some(hashes(&rows.batch, columns)),
        Cut::Rows(columns) => Some(hashes(&rows.batch, columns).into_iter().map(hash::mix).collect()),
        Cut::Repeat => None,
    };
    let is_here = |row: &usize| {
        let in_piece =
            |piece: &Piece| cut_by.as_ref().is_none_or(|by| hash::piece(by[*row], piece.of) == piece.index);
        rows.units
            .as_ref()
            .is_none_or(|units| lane.iter().any(|piece| piece.unit == units[*row] && in_piece(piece)))
    };
    let mut chosen: Vec<usize> = (0..rows.batch.num_rows()).filter(is_here).collect();
    chosen.shuffle(rng);
    chosen.chunks(rng.random_range(3..100)).map(|chunk| taken(&rows.batch, chunk)).collect()
}

/// Skips all that it may.
fn scanned(scan: &Scan, data: &Data) -> Rows {
    let (table, batch) = &data.0[&scan.table];
    let buckets: Option<Vec<Unit>> = match &table.layout {
        Layout::Bucketed { key, buckets } => {
            Some(hashes(batch, key).iter().map(|hash| hash::bucket(*hash, *buckets)).collect())
        }
        Layout::Replicated => None,
    };
    let is_read = |row: &usize| {
        let in_range = |range: &berth_plan::ColumnRange| {
            stored(batch.column(range.column), *row)
                .is_some_and(|value| (range.low.as_ref(), range.high.as_ref()).contains(&value))
        };
        buckets.as_ref().is_none_or(|buckets| scan.buckets.contains(buckets[*row]))
            && scan.ranges.iter().all(in_range)
    };
    let read: Vec<usize> = (0..batch.num_rows()).filter(is_read).collect();
    let units = buckets.as_ref().map(|buckets| read.iter().map(|row| buckets[*row]).collect());
    Rows { batch: taken(&batch.project(&scan.columns).unwrap(), &read), units }
}

fn stored(column: &dyn Array, row: usize) -> Option<Value> {
    column.is_valid(row).then(|| match column.data_type() {
        DataType::Utf8View => Value::Text(column.as_string_view().value(row).into()),
        DataType::Decimal128(..) => Value::Number(column.as_primitive::<Decimal128Type>().value(row)),
        _ => Value::Number(
            cast(column, &DataType::Decimal128(20, 0)).unwrap().as_primitive::<Decimal128Type>().value(row),
        ),
    })
}

fn routed(batch: &RecordBatch, output: &Output) -> Rows {
    let units = match output {
        Output::Hash { by } => Some(hashes(batch, by).into_iter().map(hash::partition).collect()),
        Output::BucketsOf { buckets, by, .. } => {
            Some(hashes(batch, by).iter().map(|hash| hash::bucket(*hash, *buckets)).collect())
        }
        _ => None,
    };
    Rows { batch: batch.clone(), units }
}

fn hashes(batch: &RecordBatch, columns: &[usize]) -> Vec<u64> {
    hash::rows(batch.project(columns).unwrap().columns(), batch.num_rows()).unwrap()
}

fn taken(batch: &RecordBatch, rows: &[usize]) -> RecordBatch {
    let indices = UInt32Array::from_iter_values(rows.iter().map(|row| *row as u32));
    let columns = batch.columns().iter().map(|column| take(column, &indices, None).unwrap()).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    RecordBatch::try_new_with_options(batch.schema(), columns, &options).unwrap()
}
