//! What one run of each freight fragment's plan costs a worker, apart from scanning and sending.
//!
//!     cargo run --release -p berth-planner --example fragment_plans [QUERY]...
//!
//! Each query is planned for 600 workers and run over 200 assignments of scale 1, on one thread. Among 600
//! processes a fragment plan starts with cold caches, so they are swept before each run. Times are CPU times.
//! `ASSIGNMENTS=10` in the environment makes each assignment as large as it is at scale 20.

mod data;

use std::hint::black_box;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use berth_exec::{FragmentPlan, Memory, Request, RunContext};
use berth_freight::{Class, Generator};
use berth_planner::{Options, Tables};
use berth_types::{Fragment, Input, Output, Partitioning, hash};
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

use self::data::{ASSIGNMENTS, Loaded};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TURNS: usize = 200;
/// Twice a core's own caches.
const SWEEP_BYTES: usize = 4 << 20;

/// The batches of each input.
type InputSource = Vec<Vec<RecordBatch>>;

struct Bench {
    context: RunContext,
    sweep: Vec<u8>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let wanted: Vec<String> = std::env::args().skip(1).collect();
    let generator = Generator::new(1.0, 1);
    let loaded = data::load(&generator);
    let tables: Tables =
        loaded.iter().map(|table| (table.state.table.name.clone(), table.state.clone())).collect();
    let memory = Memory::new(usize::MAX, std::env::temp_dir().join("berth-fragment-plans")).unwrap();
    let context = RunContext { memory: memory.query(usize::MAX), cancel: Default::default() };
    let mut bench = Bench { context, sweep: vec![0; SWEEP_BYTES] };

    println!(
        "{:26} {:>4} {:>8} {:>6} {:>9} {:>9} {:>9} {:>11}",
        "", "runs", "rows in", "bytes", "decode us", "empty us", "run us", "bulk ns/row"
    );
    let (mut totals_us, mut weights) = ([0; 3], 0);
    for query in berth_freight::queries() {
        if !wanted.is_empty() && !wanted.iter().any(|name| name == query.name) {
            continue;
        }
        weights += if query.class == Class::Network { query.weight as u128 } else { 0 };
        let options = Options { workers: 600, ..Options::default() };
        let plan = berth_planner::plan(&query.variants(&generator)[0], &[], &tables, &options).await.unwrap();
        let mut outputs = Vec::new();
        for fragment in &plan.graph.fragments {
            let input_sources = input_sources(fragment, &loaded, &outputs);
            print!("{:26} ", format!("{} {}", query.name, fragment.name));
            let (times_us, rows) = bench.measure(fragment, &input_sources).await;
            for (total, time) in totals_us.iter_mut().zip(times_us).filter(|_| query.class == Class::Network)
            {
                *total += time * input_sources.len() as u128 * query.weight as u128;
            }
            outputs.push(route(&fragment.program.output, &rows));
            if !wanted.is_empty() {
                println!("{}\n", fragment.outline);
            }
        }
    }
    let [decode, empty, run] = totals_us.map(|total| total as f64 / 1e3 / weights.max(1) as f64);
    println!(
        "all runs of the mean network query: decode {decode:.1} ms, empty {empty:.1} ms, run {run:.1} ms"
    );
}

impl Bench {
    /// Prints a line. Returns the median times to decode, to run on nothing and to run, and the output.
    async fn measure(
        &mut self,
        fragment: &Fragment,
        input_sources: &[InputSource],
    ) -> ([u128; 3], RecordBatch) {
        let bytes = &fragment.program.plan;
        let decoded = FragmentPlan::decode(bytes).unwrap();
        let nothing = vec![Vec::new(); fragment.program.inputs.len()];
        let (mut decoding, mut empty, mut running, mut output) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for turn in 0..TURNS {
            let input_source = &input_sources[turn % input_sources.len()];
            decoding.push(self.cold(&nothing, async |_| drop(FragmentPlan::decode(bytes))).await.0);
            empty.push(self.cold(&nothing, async |context| run(&decoded, &nothing, context).await).await.0);
            let (time, rows) =
                self.cold(input_source, async |context| run(&decoded, input_source, context).await).await;
            running.push(time);
            if turn < input_sources.len() {
                output.extend(rows);
            }
        }
        let all = |(index, input): (usize, &Input)| {
            let assignments = if input.is_partitioned() { input_sources } else { &input_sources[..1] };
            assignments.iter().flat_map(|input_source| input_source[index].clone()).collect()
        };
        let bulk: InputSource = fragment.program.inputs.iter().enumerate().map(all).collect();
        let bulk_time = self.cold(&nothing, async |context| run(&decoded, &bulk, context).await).await.0;

        let times_us = [decoding, empty, running].map(median_us);
        let rows = |input_source: &InputSource| {
            input_source.iter().flatten().map(RecordBatch::num_rows).sum::<usize>()
        };
        println!(
            "{:4} {:8} {:6} {:9} {:9} {:9} {:11.1}",
            input_sources.len(),
            input_sources.iter().map(rows).sum::<usize>() / input_sources.len(),
            bytes.len(),
            times_us[0],
            times_us[1],
            times_us[2],
            bulk_time.as_nanos() as f64 / rows(&bulk).max(1) as f64,
        );
        (times_us, concat_batches(&fragment.schema, &output).unwrap())
    }

    /// Only `input_source` is in the caches, as if it had just been scanned.
    async fn cold<T>(
        &mut self,
        input_source: &InputSource,
        work: impl AsyncFnOnce(&RunContext) -> T,
    ) -> (Duration, T) {
        self.sweep.iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
        for column in input_source.iter().flatten().flat_map(RecordBatch::columns) {
            black_box(column.to_data().buffers()[0].iter().step_by(64).fold(0, |all, byte| all ^ byte));
        }
        let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let start = now();
        let outcome = work(&self.context).await;
        (now() - start, outcome)
    }
}

async fn run(decoded: &FragmentPlan, input_source: &InputSource, context: &RunContext) -> Vec<RecordBatch> {
    let input_source = input_source.clone();
    let open = move |request: Request| stream::iter(input_source[request.index].clone()).map(Ok).boxed();
    decoded.run(open, None, context).unwrap().try_collect().await.unwrap()
}

/// One for each run.
fn input_sources(fragment: &Fragment, tables: &[Loaded], outputs: &[Vec<RecordBatch>]) -> Vec<InputSource> {
    let mut assignments: Vec<usize> = match &fragment.partitioning {
        Partitioning::Single => vec![0],
        Partitioning::Buckets { buckets: berth_types::BucketSet::Only(buckets), .. } => {
            buckets.iter().map(|bucket| *bucket as usize % *ASSIGNMENTS).collect()
        }
        _ => (0..*ASSIGNMENTS).collect(),
    };
    assignments.sort_unstable();
    assignments.dedup();
    let input = |input: &Input, assignment: usize| match input {
        Input::Files(_) => unreachable!("no query here reads files"),
        Input::Scan(scan) => tables[scan.table.0 as usize].scan(scan, assignment),
        Input::Exchange { from, partitioned } => {
            data::in_batches(&outputs[from.index()][if *partitioned { assignment } else { 0 }])
        }
    };
    assignments
        .into_par_iter()
        .map(|assignment| fragment.program.inputs.iter().map(|each| input(each, assignment)).collect())
        .collect()
}

fn route(output: &Output, rows: &RecordBatch) -> Vec<RecordBatch> {
    let partitions: Vec<u32> = match output {
        Output::Hash { by } => data::hashes(rows, by).into_iter().map(hash::partition).collect(),
        Output::BucketsOf { by, buckets, .. } => {
            data::hashes(rows, by).into_iter().map(|hash| hash::bucket(hash, *buckets)).collect()
        }
        Output::Ranges { order, .. } => {
            // Only the time is of interest, for which any partitions will do.
            let keys: Vec<usize> = order.iter().map(|key| key.column).collect();
            data::hashes(rows, &keys).into_iter().map(hash::partition).collect()
        }
        Output::Gather | Output::Broadcast | Output::Result => return vec![rows.clone()],
    };
    data::deal(rows, &partitions)
}

fn median_us(mut times: Vec<Duration>) -> u128 {
    times.sort_unstable();
    times[times.len() / 2].as_micros()
}
