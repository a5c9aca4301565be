//! Runs an attempt's drivers. A *driver* is one run of the fragment plan over some of the attempt's assignment.
//! As many run at once as the worker has threads and the query has memory for, and all write to one output buffer.
//!
//! ```text
//!  assignment  0 1 2 3 4 5 6 7
//!  drivers     0 1 2 3 │ 4 5 6 7
//! ```
//!
//! Invariant: each partition's output is in the buffer exactly once.
//!
//! Operators spill, so a driver is short of memory only for what cannot: a large value, or its first batch on a node
//! that others have filled. Then the whole output is dropped, and the drivers run again one at a time, with none of the
//! query's others on this worker. They wait a while for other queries to free memory, and then the attempt fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use berth_columns::Chunk;
use berth_exchange::{Buffer, Builder, Packer, Router, Rows, Selection, arrow_bytes};
use berth_exec::{Chunks, MEMORY_WAIT_MAX, Partitions, Request, RunContext, Shortage, Transit, chunk_bytes};
use berth_protocol::query::Division;
use berth_types::{
    Assignment, Bucket, Code, ColumnRange, Input, Output, Result, RuntimeFilter, Scan, SkewSplit, SplitBy,
};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OwnedRwLockReadGuard;
use tokio::time::{sleep, timeout};

use super::write::Sink;
use super::{Attempt, LocalInput};
use crate::plan_cache::Prepared;

/// The size of the first morsel, which is chosen before it is known how many rows the scans leave out.
const FIRST_MORSEL_BYTES: u64 = 1 << 20;
/// So a scan that has a range is taken to keep one row in this many.
const ROWS_FOR_EACH_IN_RANGE: u64 = 8;
/// A row must fit in one message, with the rest of its page.
const ROW_BYTES_MAX: usize = berth_rpc::FRAME_BYTES_MAX - (12 << 20);
/// The attempt at the head of the queue may run for long, so the others try again this often.
const MEMORY_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
const MEMORY_RETRY_PAUSE: Duration = Duration::from_millis(20);
const _: () = assert!(MEMORY_WAIT_MAX.as_secs() == berth_scheduler::tuning::MEMORY_WAIT_MAX.as_secs());

/// What an attempt's drivers share.
pub(super) struct Drivers {
    pub attempt: Arc<Attempt>,
    pub prepared: Arc<Prepared>,
    pub inputs: Arc<[LocalInput]>,
    /// With the tables of joins that they have in common.
    plan: berth_exec::FragmentPlan,
    is_only_driver: bool,
    partitions_in_first_morsel: usize,
    router: Arc<Router>,
    /// With what it holds beyond its budget.
    output: Mutex<Option<(Builder, Transit)>>,
    output_rows: AtomicU64,
    /// Drivers that are stopped end a little later, and until then their memory is not free.
    _beside_others: Option<OwnedRwLockReadGuard<()>>,
}

/// The output of all the drivers together, one for each of `assignments`.
pub(super) async fn run(
    attempt: &Arc<Attempt>,
    prepared: &Arc<Prepared>,
    inputs: Arc<[LocalInput]>,
    assignments: &[Assignment],
) -> Result<Buffer> {
    let program = &prepared.program;
    let likely_bytes = |(input, ready): (&Input, &LocalInput)| match input {
        _ if !input.is_partitioned() => 0,
        Input::Scan(scan) if !scan.ranges.is_empty() => ready.bytes(input) / ROWS_FOR_EACH_IN_RANGE,
        _ => ready.bytes(input),
    };
    let partitioned_bytes = program.inputs.iter().zip(&*inputs).map(likely_bytes).sum::<u64>().max(1);
    let partitions_in_first_morsel =
        (attempt.run.assignment.whole.len() as u64 * FIRST_MORSEL_BYTES / partitioned_bytes).max(1) as usize;
    let sample =
        inputs.last().into_iter().filter_map(LocalInput::rows).flat_map(|rows| rows.clone().read(None));
    let sample = sample.map(|chunk| Rows::from(chunk?).to_batch());
    let router = Arc::new(Router::new(&program.output, sample)?);
    let runs_often = assignments.len() > 1
        || attempt.run.assignment.whole.len() > partitions_in_first_morsel
        || !program.decomposable.is_empty();
    let is_same = |(at, input): (usize, &Input)| {
        runs_often && !input.is_partitioned() && program.decomposable.iter().all(|it| it.scan != at)
    };
    let drivers = |_beside_others: Option<_>| {
        // Drivers that are short of memory free each table as soon as they can.
        let same = program.inputs.iter().enumerate().map(|input| _beside_others.is_some() && is_same(input));
        let plan = prepared.plan.sharing(same.collect());
        Arc::new(Drivers {
            attempt: attempt.clone(),
            prepared: prepared.clone(),
            inputs: inputs.clone(),
            plan,
            is_only_driver: assignments.len() == 1,
            partitions_in_first_morsel,
            router: router.clone(),
            output_rows: AtomicU64::new(0),
            output: Mutex::new(Some((attempt.builder(), attempt.memory.transit()))),
            _beside_others,
        })
    };
    let beside_others = attempt.memory_lock.clone().read_owned().await;
    match drivers(Some(beside_others)).run_all(assignments, attempt.drivers_at_once()).await {
        Err(error) if error.code == Code::OutOfMemory => {
            Box::pin(run_alone(attempt, || drivers(None).run_all(assignments, 1))).await
        }
        output => output,
    }
}

/// If other queries have the memory that it needs, it queues for that: attempts that all tried again at once would only
/// take it from each other. It waits without working, until there is room for as much as it was refused.
async fn run_alone<F: Future<Output = Result<Buffer>>>(
    attempt: &Attempt,
    run: impl Fn() -> F,
) -> Result<Buffer> {
    let _alone = attempt.memory_lock.write().await;
    let (began, mut first_in_queue) = (Instant::now(), None);
    loop {
        let (busy, wanted_bytes) = match run().await.map_err(|error| attempt.memory.shortage(error)) {
            Ok(output) => return Ok(output),
            Err(Shortage::Own(error)) => return Err(error),
            Err(Shortage::CrowdedOut(busy, wanted_bytes)) => (busy, wanted_bytes),
        };
        loop {
            if began.elapsed() > MEMORY_WAIT_MAX {
                return Err(busy);
            }
            match first_in_queue {
                None => {
                    let turn = timeout(MEMORY_QUEUE_TIMEOUT, attempt.worker.memory_queue.lock()).await;
                    first_in_queue = turn.ok().map(|turn| (attempt.memory.first_in_line(), turn));
                }
                Some(_) => sleep(MEMORY_RETRY_PAUSE.max(began.elapsed() / 8)).await,
            }
            if attempt.memory.has_room_for(wanted_bytes) {
                break;
            }
        }
    }
}

impl Drivers {
    async fn run_all(self: Arc<Self>, assignments: &[Assignment], threads: usize) -> Result<Buffer> {
        let Attempt { worker, account, .. } = &*self.attempt;
        let sink = Sink::of(&self.attempt)?.map(Arc::new);
        if assignments.len() == 1 || threads == 1 {
            for assignment in assignments {
                self.clone().run(assignment.clone(), sink.clone()).await?;
            }
        } else {
            let running = stream::iter(assignments.to_vec()).map(|assignment| {
                worker.cpu.spawn(account.clone(), self.clone().run(assignment, sink.clone()))
            });
            running.buffer_unordered(threads).map(Result::flatten).try_collect::<()>().await?;
        }
        if let Some(sink) = sink {
            sink.finish(&|batch| self.write(batch)).await?;
        }
        let (output, _held) = self.output.lock().take().expect("the output is taken once");
        output.finish()
    }

    async fn run(self: Arc<Self>, assignment: Assignment, sink: Option<Arc<Sink>>) -> Result<()> {
        let (program, plan) = (&self.prepared.program, &self.plan);
        let read_bytes = Arc::new(AtomicU64::new(0));
        let partitions = assignment.skew_splits.is_empty().then(|| Partitions {
            count: assignment.whole.len(),
            in_first_morsel: self.partitions_in_first_morsel,
            partitioned: program.inputs.iter().map(Input::is_partitioned).collect(),
        });
        let sink = sink.map(|sink| (sink, assignment.clone()));
        let export = self.attempt.run.export.as_ref().map(|orders| (orders, assignment.clone()));
        let states = self.state_source(&assignment);
        let (drivers, counter) = (self.clone(), read_bytes.clone());
        let open = move |mut request: Request| {
            let counter = counter.clone();
            let count = move |chunk: &_| _ = counter.fetch_add(chunk_bytes(chunk) as u64, Relaxed);
            let morsel =
                request.morsel.take().map(|morsel| Assignment::of(assignment.whole[morsel].iter().copied()));
            let (local, is_everything) =
                (&drivers.inputs[request.index], drivers.is_only_driver && morsel.is_none());
            let rows =
                drivers.input(request, (local, None), morsel.as_ref().unwrap_or(&assignment), is_everything);
            rows.inspect_ok(count).boxed()
        };
        let context = RunContext { memory: self.attempt.memory.clone(), cancel: self.attempt.cancel.clone() };
        let profile = self.attempt.profile.as_ref();
        if let Some((sink, assignment)) = sink {
            let batches =
                self.watched(plan.run_with(open, partitions, &context, profile, states)?, &read_bytes);
            return Box::pin(sink.drain(batches, &assignment, &|batch| self.write(batch))).await;
        }
        if let Some((orders, assignment)) = export {
            let batches =
                self.watched(plan.run_with(open, partitions, &context, profile, states)?, &read_bytes);
            return self.write(&Box::pin(self.attempt.write_files(orders, &assignment, batches)).await?);
        }
        let chunks = match program.output {
            Output::Result => {
                plan.run_with(open, partitions, &context, profile, states)?.map_ok(Chunk::from).boxed()
            }
            _ => plan.run_for_chunks(open, partitions, &context, profile, states)?,
        };
        let mut chunks = self.watched(chunks, &read_bytes);
        let rows_max = self.attempt.run.limits.rows_max.unwrap_or(u64::MAX);
        while self.output_rows.load(Relaxed) < rows_max
            && let Some(chunk) = chunks.try_next().await?
        {
            self.write_chunk(chunk)?;
        }
        Ok(())
    }

    /// They end in an error if the driver has outgrown the worker.
    fn watched<R>(
        &self,
        mut rows: BoxStream<'static, Result<R>>,
        read_bytes: &AtomicU64,
    ) -> impl Stream<Item = Result<R>> {
        stream::poll_fn(move |context| match self.attempt.outgrown(read_bytes.load(Relaxed)) {
            Some(error) => Poll::Ready(Some(Err(error))),
            None => rows.poll_next_unpin(context),
        })
    }

    fn write(&self, batch: &RecordBatch) -> Result<()> {
        self.write_chunk(batch.clone().into())
    }

    fn write_chunk(&self, chunk: Chunk) -> Result<()> {
        let chunk = Packer::admit(chunk);
        // A plan gives so much at once only in a single row.
        let bytes = arrow_bytes(&chunk);
        if bytes > ROW_BYTES_MAX {
            return Err(Code::OutOfMemory.error(format!(
                "a row of {} MiB is more than the {} MiB that can pass between nodes: select fewer columns",
                bytes >> 20,
                ROW_BYTES_MAX >> 20
            )));
        }
        self.output_rows.fetch_add(chunk.rows as u64, Relaxed);
        let routed = self.router.route(chunk)?;
        let mut output = self.output.lock();
        let (builder, held) = output.as_mut().expect("drivers end before the output is taken");
        held.resize(builder.unbudgeted_bytes_with(bytes))?;
        builder.push(routed)?;
        held.resize(builder.unbudgeted_bytes())
    }

    /// With a `period`, a scan gives only its rows in that range.
    pub fn input(
        &self,
        Request { index, runtime_filters, grains, .. }: Request,
        (local, period): (&LocalInput, Option<&ColumnRange>),
        assignment: &Assignment,
        is_everything: bool,
    ) -> Chunks {
        let program = &self.prepared.program;
        match (local, &program.inputs[index]) {
            (LocalInput::Buckets(buckets, contents), Input::Scan(scan)) => {
                let attempt = self.attempt.clone();
                let wanted = buckets_to_read(scan, assignment, is_everything, &runtime_filters);
                let narrowed = period.map(|range| Scan {
                    ranges: [&scan.ranges[..], std::slice::from_ref(range)].concat(),
                    ..scan.clone()
                });
                let mut scanner =
                    attempt.worker.replicas.scan(contents.clone(), narrowed.as_ref().unwrap_or(scan));
                if let Some(wanted) = wanted {
                    scanner = scanner.only(
                        wanted.iter().filter_map(|partition| buckets.binary_search(partition).ok()).collect(),
                    );
                }
                let scanner = match (assignment.skew_splits.as_slice(), program.split_by(index)) {
                    _ if scan.replicated => scanner,
                    (&[own], SplitBy::Rows(by)) => {
                        let all = attempt.run.assignment.skew_splits.iter().copied();
                        let siblings: Vec<_> = all.filter(|other| other.partition == own.partition).collect();
                        let scanner = scanner.skew_split(own, &siblings, by);
                        let division = |digest| Division { partition: own.partition, input: index, digest };
                        attempt.divisions.lock().extend(scanner.division().map(division));
                        scanner
                    }
                    (&[own], SplitBy::By(by)) if program.is_split_in_scans() => {
                        scanner.skew_split(own, &[own], by)
                    }
                    (&[own], SplitBy::By(by)) => {
                        let (batches, by) =
                            (attempt.batches_of(scanner.through(runtime_filters)), by.clone());
                        return batches
                            .map(move |batch| {
                                berth_exchange::keep_skew_split(&batch?, &by, own).map(Chunk::from)
                            })
                            .boxed();
                    }
                    _ => scanner,
                };
                attempt.chunks_of(scanner.through(runtime_filters).for_grains(grains)).boxed()
            }
            (LocalInput::View(input), Input::Scan(scan @ Scan { view: Some(view), .. })) => {
                assert!(assignment.skew_splits.is_empty() || *program.split_by(index) == SplitBy::Repeat);
                let wanted = buckets_to_read(&view.stored, assignment, is_everything, &runtime_filters);
                input.read(&self.attempt, (scan, view), wanted, runtime_filters).map_ok(Chunk::from).boxed()
            }
            (LocalInput::Rows(rows), input) if input.is_partitioned() => {
                // Only the attempt's own splits were fetched, so one without siblings has all that is here.
                let all = &self.attempt.run.assignment.skew_splits;
                let has_siblings =
                    |own: &SkewSplit| all.iter().any(|it| it.partition == own.partition && it != own);
                let split_by = match assignment.skew_splits.iter().any(has_siblings) {
                    true => program.split_by(index),
                    false => &SplitBy::Repeat,
                };
                let selection = (!is_everything).then(|| Selection::new(assignment, split_by));
                stream::iter(rows.clone().read_within(selection, self.attempt.hold())).boxed()
            }
            (LocalInput::Rows(rows), _) => {
                stream::iter(rows.clone().read_within(None, self.attempt.hold())).boxed()
            }
            (LocalInput::Files(files), Input::Files(scan)) => {
                self.attempt.read_files(scan, files.only(assignment))
            }
            (LocalInput::Buckets(..) | LocalInput::View(_) | LocalInput::Files(_), _) => {
                unreachable!("buckets are read for scans alone")
            }
        }
    }
}

/// `None` for all that the attempt has. A join with few keys needs only the buckets that those hash to.
fn buckets_to_read(
    scan: &Scan,
    assignment: &Assignment,
    is_everything: bool,
    runtime_filters: &[RuntimeFilter],
) -> Option<Vec<Bucket>> {
    let own = (!scan.replicated && !is_everything).then(|| assignment.partitions().to_vec());
    let Some((key, buckets)) = scan.bucket_key else { return own };
    let mut on_key = runtime_filters.iter().filter(|runtime_filter| runtime_filter.column == key);
    match (on_key.find_map(|runtime_filter| runtime_filter.buckets(buckets, assignment.whole.len())), own) {
        (Some(keyed), Some(own)) => {
            Some(own.into_iter().filter(|partition| keyed.binary_search(partition).is_ok()).collect())
        }
        (keyed, own) => keyed.or(own),
    }
}
