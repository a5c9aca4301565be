//! Runs a graph in this process, taking at random every liberty that the graph gives a real runtime.

use std::collections::BTreeSet;
use std::ops::RangeBounds;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::{cast, concat_batches, take};
use arrow::datatypes::{DataType, Decimal128Type};
use berth_exchange::Router;
use berth_exec::{FragmentPlan, Partitions, Request, RunContext};
use berth_types::{
    Assembly, Fragment, Graph, Input, Layout, Output, Partition, Partitioning, Result, Scan, SkewSplit,
    SplitBy, Value, hash,
};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::tables::Data;

/// An input's rows, and the partition of each if it is partitioned.
#[derive(Clone)]
struct Rows {
    batch: RecordBatch,
    partitions: Option<Vec<Partition>>,
}

pub async fn run(graph: &Graph, data: &Data, context: &RunContext, rng: &mut StdRng) -> Result<RecordBatch> {
    graph.check()?;
    let mut outputs: Vec<Rows> = Vec::new();
    for planned in &graph.fragments {
        let variant = planned.variants.get(rng.random_range(0..=planned.variants.len()));
        let fragment = variant.map_or(planned, |variant| &variant.fragment);
        let read = |input: &Input| match input {
            Input::Files(_) => unreachable!("no query here reads files"),
            Input::Scan(scan) => scanned(scan, data),
            Input::Exchange { from, .. } => outputs[from.index()].clone(),
        };
        let inputs: Arc<[Rows]> = fragment.program.inputs.iter().map(read).collect();
        let decoded = FragmentPlan::decode(&fragment.program.plan)?;
        let is_sorted = graph.assembly.is_sorted && fragment.program.output == Output::Result;
        let mut output = Vec::new();
        for driver in drivers(fragment, &inputs, is_sorted, rng) {
            let partitioned: Vec<_> = fragment.program.inputs.iter().map(Input::is_partitioned).collect();
            let shares = rng.random_bool(0.5);
            let decoded =
                decoded.sharing(partitioned.iter().map(|is_partitioned| shares && !is_partitioned).collect());
            let partitions =
                Partitions { count: driver.len(), in_first_morsel: rng.random_range(1..4), partitioned };
            let (inputs, program, seed) = (inputs.clone(), fragment.program.clone(), rng.random());
            let open = move |Request { index, morsel, .. }| {
                let morsel = &driver[morsel.unwrap_or(0..driver.len())];
                let batches = batches_of(
                    &inputs[index],
                    morsel,
                    program.split_by(index),
                    &mut StdRng::seed_from_u64(seed),
                );
                stream::iter(batches).map(Ok).boxed()
            };
            output.extend(decoded.run(open, Some(partitions), context)?.try_collect::<Vec<_>>().await?);
        }
        outputs.push(routed(
            concat_batches(&fragment.schema, &output).unwrap(),
            &fragment.program.output,
            &inputs,
        )?);
    }
    let (result, Assembly { skip, fetch, .. }) = (outputs.pop().unwrap().batch, graph.assembly);
    let skipped = result.num_rows().min(skip as usize);
    Ok(result.slice(skipped, (result.num_rows() - skipped).min(fetch.unwrap_or(u64::MAX) as usize)))
}

/// Covers the partitions exactly once. A skew split has a driver to itself, and a whole partition is skew split 0 of 1.
fn drivers(fragment: &Fragment, inputs: &[Rows], is_sorted: bool, rng: &mut StdRng) -> Vec<Vec<SkewSplit>> {
    let mut partitions: BTreeSet<Partition> =
        inputs.iter().flat_map(|rows| rows.partitions.iter().flatten().copied()).collect();
    if let Partitioning::Buckets { buckets, .. } = &fragment.partitioning {
        partitions.retain(|partition| buckets.contains(*partition));
    }
    if is_sorted && !partitions.is_empty() {
        let whole: Vec<_> =
            partitions.into_iter().map(|partition| SkewSplit { partition, index: 0, of: 1 }).collect();
        return whole.chunks(rng.random_range(1..20)).map(<[_]>::to_vec).collect();
    }
    let mut drivers = vec![Vec::new(); rng.random_range(1..=5)];
    let whole_drivers = drivers.len();
    for partition in partitions {
        if fragment.program.split.is_some() && rng.random_bool(0.25) {
            let of = rng.random_range(2..=3);
            drivers.extend((0..of).map(|index| vec![SkewSplit { partition, index, of }]));
        } else {
            drivers[rng.random_range(0..whole_drivers)].push(SkewSplit { partition, index: 0, of: 1 });
        }
    }
    drivers.retain(|driver| !driver.is_empty());
    if drivers.is_empty() { vec![vec![]] } else { drivers }
}

fn batches_of(rows: &Rows, driver: &[SkewSplit], split_by: &SplitBy, rng: &mut StdRng) -> Vec<RecordBatch> {
    let split_hashes = match split_by {
        SplitBy::By(columns) => Some(hashes(&rows.batch, columns)),
        SplitBy::Rows(columns) => Some(hashes(&rows.batch, columns).into_iter().map(hash::mix).collect()),
        SplitBy::Repeat => None,
    };
    let is_here = |row: &usize| {
        let in_skew_split = |skew_split: &SkewSplit| {
            split_hashes
                .as_ref()
                .is_none_or(|by| hash::skew_split(by[*row], skew_split.of) == skew_split.index)
        };
        rows.partitions.as_ref().is_none_or(|partitions| {
            driver
                .iter()
                .any(|skew_split| skew_split.partition == partitions[*row] && in_skew_split(skew_split))
        })
    };
    let mut chosen: Vec<usize> = (0..rows.batch.num_rows()).filter(is_here).collect();
    chosen.shuffle(rng);
    chosen.chunks(rng.random_range(3..100)).map(|chunk| taken(&rows.batch, chunk)).collect()
}

/// Skips all that it may.
fn scanned(scan: &Scan, data: &Data) -> Rows {
    let (table, batch) = &data.0[&scan.table];
    let buckets: Option<Vec<Partition>> = match &table.layout {
        Layout::Bucketed { key, buckets } => {
            Some(hashes(batch, key).iter().map(|hash| hash::bucket(*hash, *buckets)).collect())
        }
        Layout::Replicated => None,
    };
    let is_read = |row: &usize| {
        let in_range = |range: &berth_types::ColumnRange| {
            stored(batch.column(range.column), *row)
                .is_some_and(|value| (range.low.as_ref(), range.high.as_ref()).contains(&value))
        };
        buckets.as_ref().is_none_or(|buckets| scan.buckets.contains(buckets[*row]))
            && scan.ranges.iter().all(in_range)
    };
    let read: Vec<usize> = (0..batch.num_rows()).filter(is_read).collect();
    let partitions = buckets.as_ref().map(|buckets| read.iter().map(|row| buckets[*row]).collect());
    Rows { batch: taken(&batch.project(&scan.columns).unwrap(), &read), partitions }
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

fn routed(batch: RecordBatch, output: &Output, inputs: &[Rows]) -> Result<Rows> {
    if output.partitions().is_none() {
        return Ok(Rows { batch, partitions: None });
    }
    let sample = inputs.last().map(|sample| Ok(sample.batch.clone()));
    let routed = Router::new(output, sample.into_iter())?.route(batch.clone().into())?;
    Ok(Rows { batch: routed.chunk.to_batch(&batch.schema()).unwrap(), partitions: routed.partitions })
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
