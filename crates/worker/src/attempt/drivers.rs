//! Runs an attempt's drivers. A *driver* is one run of the fragment plan over some of the attempt's assignment.
//! As many run at once as the worker has threads, and all write to one output buffer.
//!
//! ```text
//!  assignment  0 1 2 3 4 5 6 7
//!  drivers     0 1 2 3 │ 4 5 6 7      the second runs out of memory
//!                        4 5 │ 6 7    and is run again in halves
//! ```
//!
//! Invariant: each partition's output is in the buffer exactly once. So a driver is run again only if none of its
//! rows are there. When one runs out of memory:
//!
//! 1. If it has written nothing, it is halved, down to one partition or skew split.
//! 2. If that fails too, it runs with none of the query's other drivers on this worker, and waits a while for
//!    other queries to free memory. Then the attempt fails.
//! 3. If it has written rows, the whole output is dropped, and all drivers start again. This time each keeps its
//!    rows to itself until it has ended.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use berth_exchange::{Buffer, Builder, Router, Selection};
use berth_exec::{Batches, Partitions, Request, RunContext};
use berth_types::{
    Assignment, Bucket, Code, Error, Input, Result, RuntimeFilter, Scan, SplitBy, batch_bytes,
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{Attempt, LocalInput, input_bytes};
use crate::plan_cache::Prepared;

/// The size of the first morsel, which is chosen before it is known how many rows the scans leave out.
const FIRST_MORSEL_BYTES: u64 = 8 << 20;
/// How long a driver waits for other queries to give memory back, before its query is refused as busy.
const MEMORY_WAIT_MAX: Duration = Duration::from_secs(20);
/// The driver at the head of the queue may run for long, so the others try again this often.
const MEMORY_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
const MEMORY_RETRY_PAUSE: Duration = Duration::from_millis(20);

/// What an attempt's drivers share.
struct Drivers {
    attempt: Arc<Attempt>,
    prepared: Arc<Prepared>,
    inputs: Arc<[LocalInput]>,
    /// Each driver keeps its rows until it has ended, so that it can be run again at any point. That costs a copy.
    buffers_output: bool,
    is_only_driver: bool,
    partitions_in_first_morsel: usize,
    /// The fewest partitions, from two up, with which a driver has run out of memory.
    too_many_partitions: AtomicUsize,
    /// A driver ran out of memory with some of its rows in the output.
    has_partial_output: AtomicBool,
    router: Arc<Router>,
    output: Mutex<Option<Builder>>,
    output_rows: AtomicU64,
}

enum Ran {
    Whole,
    /// None of its rows is in the output, so it can be run again.
    ShortOfMemory(Error),
}

/// The output of all the drivers together, one for each of `assignments`.
pub(super) async fn run(
    attempt: &Arc<Attempt>,
    prepared: &Arc<Prepared>,
    inputs: Arc<[LocalInput]>,
    assignments: &[Assignment],
) -> Result<Buffer> {
    let program = &prepared.program;
    let partitioned_bytes = input_bytes(&program.inputs, &inputs, Input::is_partitioned).max(1);
    let partitions_in_first_morsel =
        (attempt.run.assignment.whole.len() as u64 * FIRST_MORSEL_BYTES / partitioned_bytes).max(1) as usize;
    let sample =
        inputs.last().into_iter().filter_map(LocalInput::rows).flat_map(|rows| rows.clone().read(None));
    let router = Arc::new(Router::new(&program.output, sample)?);
    let drivers = |buffers_output| {
        Arc::new(Drivers {
            attempt: attempt.clone(),
            prepared: prepared.clone(),
            inputs: inputs.clone(),
            buffers_output,
            is_only_driver: assignments.len() == 1,
            partitions_in_first_morsel,
            too_many_partitions: AtomicUsize::new(usize::MAX),
            has_partial_output: AtomicBool::new(false),
            router: router.clone(),
            output_rows: AtomicU64::new(0),
            output: Mutex::new(Some(attempt.builder(program.output.partitions().is_some()))),
        })
    };
    let streaming = drivers(false);
    match streaming.run_all(assignments).await {
        Err(error) if error.code == Code::OutOfMemory && streaming.has_partial_output.load(Relaxed) => {
            drop(streaming);
            drivers(true).run_all(assignments).await
        }
        output => output,
    }
}

impl Drivers {
    async fn run_all(self: &Arc<Self>, assignments: &[Assignment]) -> Result<Buffer> {
        let Attempt { worker, account, .. } = &*self.attempt;
        if assignments.len() == 1 || worker.cpu.threads() == 1 {
            for assignment in assignments {
                self.clone().run(assignment.clone()).await?;
            }
        } else {
            let running = stream::iter(assignments.to_vec())
                .map(|assignment| worker.cpu.spawn(account.clone(), self.clone().run(assignment)));
            let ended = running.buffer_unordered(worker.cpu.threads()).map(Result::flatten);
            ended.try_collect::<()>().await?;
        }
        let output = self.output.lock().take().expect("the output is taken once");
        output.finish()
    }

    /// Drivers are sized by a guess. One that runs out of memory is run in halves, and at the last with none of
    /// the query's other drivers beside it.
    async fn run(self: Arc<Self>, assignment: Assignment) -> Result<()> {
        let (mut pending, mut is_everything) = (vec![assignment], self.is_only_driver);
        while let Some(mut assignment) = pending.pop() {
            let partitions = assignment.whole.len();
            if partitions < self.too_many_partitions.load(Relaxed) {
                let beside_others = self.attempt.memory_lock.read().await;
                let Ran::ShortOfMemory(_) = self.run_once(&assignment, is_everything).await? else {
                    continue;
                };
                drop(beside_others);
                self.too_many_partitions.fetch_min(partitions.max(2), Relaxed);
            }
            if partitions >= 2 {
                is_everything = false;
                pending.extend([Assignment::of(assignment.whole.split_off(partitions / 2)), assignment]);
                continue;
            }
            self.run_alone(&assignment, is_everything).await?;
        }
        Ok(())
    }

    /// Runs a driver with none of the query's others beside it. If other queries have the memory that it needs,
    /// it queues for that: drivers that all tried again at once would only take it from each other.
    async fn run_alone(self: &Arc<Self>, assignment: &Assignment, is_everything: bool) -> Result<()> {
        let _alone = self.attempt.memory_lock.write().await;
        let (began, mut first_in_queue) = (Instant::now(), None);
        while let Ran::ShortOfMemory(error) = self.run_once(assignment, is_everything).await? {
            let error = self.attempt.memory.busy_if_crowded_out(error);
            if error.code != Code::Busy || began.elapsed() > MEMORY_WAIT_MAX {
                return Err(error);
            }
            match first_in_queue {
                None => {
                    first_in_queue =
                        timeout(MEMORY_QUEUE_TIMEOUT, self.attempt.worker.memory_queue.lock()).await.ok()
                }
                Some(_) => sleep(MEMORY_RETRY_PAUSE.max(began.elapsed() / 8)).await,
            }
        }
        Ok(())
    }

    async fn run_once(self: &Arc<Self>, assignment: &Assignment, is_everything: bool) -> Result<Ran> {
        let Prepared { program, plan } = &*self.prepared;
        let read_bytes = Arc::new(AtomicU64::new(0));
        let partitions = (assignment.skew_splits.is_empty()
            && assignment.whole.len() > self.partitions_in_first_morsel)
            .then(|| Partitions {
                count: assignment.whole.len(),
                in_first_morsel: self.partitions_in_first_morsel,
                partitioned: program.inputs.iter().map(Input::is_partitioned).collect(),
            });
        let (drivers, assignment, counter) = (self.clone(), assignment.clone(), read_bytes.clone());
        let open = move |Request { index, morsel, runtime_filters }| {
            let counter = counter.clone();
            let count = move |batch: &_| _ = counter.fetch_add(batch_bytes(batch) as u64, Relaxed);
            let morsel = morsel.map(|morsel| Assignment::of(assignment.whole[morsel].iter().copied()));
            let rows = drivers.input(
                index,
                morsel.as_ref().unwrap_or(&assignment),
                is_everything && morsel.is_none(),
                runtime_filters,
            );
            rows.inspect_ok(count).boxed()
        };
        let context = RunContext { memory: self.attempt.memory.clone(), cancel: self.attempt.cancel.clone() };
        let (mut batches, mut has_output) = (plan.run(open, partitions, &context)?, false);
        let mut batches = stream::poll_fn(|context| match self.attempt.outgrown(read_bytes.load(Relaxed)) {
            Some(error) => Poll::Ready(Some(Err(error))),
            None => batches.poll_next_unpin(context),
        });
        let give = |routed| {
            self.output.lock().as_mut().expect("drivers end before the output is taken").push(routed)
        };
        let mut kept =
            self.buffers_output.then(|| self.attempt.builder(program.output.partitions().is_some()));
        let rows_max = self.attempt.run.limits.rows_max.unwrap_or(u64::MAX);
        while self.output_rows.load(Relaxed) < rows_max
            && let Some(batch) = batches.next().await
        {
            let batch = match batch {
                Err(error) if error.code == Code::OutOfMemory && !has_output => {
                    return Ok(Ran::ShortOfMemory(error));
                }
                batch => batch.inspect_err(|_| self.has_partial_output.store(true, Relaxed))?,
            };
            let routed = self.router.route(&batch)?;
            match &mut kept {
                Some(kept) => kept.push(routed)?,
                None => {
                    has_output |= batch.num_rows() > 0;
                    self.output_rows.fetch_add(batch.num_rows() as u64, Relaxed);
                    give(routed)?
                }
            }
        }
        for routed in
            kept.map(Builder::finish).transpose()?.into_iter().flat_map(|kept| Arc::new(kept).read(None))
        {
            give(routed?)?;
            tokio::task::yield_now().await;
        }
        Ok(Ran::Whole)
    }

    fn input(
        &self,
        index: usize,
        assignment: &Assignment,
        is_everything: bool,
        runtime_filters: Vec<RuntimeFilter>,
    ) -> Batches {
        let program = &self.prepared.program;
        match (&self.inputs[index], &program.inputs[index]) {
            (LocalInput::Buckets(buckets, contents), Input::Scan(scan)) => {
                let attempt = self.attempt.clone();
                let wanted = buckets_to_read(scan, assignment, is_everything, &runtime_filters);
                let mut scanner = attempt.worker.replicas.scan(contents.clone(), scan);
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
                        scanner.skew_split(own, &siblings, by)
                    }
                    (&[own], SplitBy::By(by)) if program.is_split_in_scans() => {
                        scanner.skew_split(own, &[own], by)
                    }
                    (&[own], SplitBy::By(by)) => {
                        let (batches, by) =
                            (attempt.batches_of(scanner.through(runtime_filters)), by.clone());
                        return batches
                            .map(move |batch| berth_exchange::keep_skew_split(&batch?, &by, own))
                            .boxed();
                    }
                    _ => scanner,
                };
                attempt.batches_of(scanner.through(runtime_filters)).boxed()
            }
            (LocalInput::View(input), Input::Scan(scan @ Scan { view: Some(view), .. })) => {
                assert!(assignment.skew_splits.is_empty() || *program.split_by(index) == SplitBy::Repeat);
                let wanted = buckets_to_read(&view.stored, assignment, is_everything, &runtime_filters);
                input.read(&self.attempt, (scan, view), wanted, runtime_filters)
            }
            (LocalInput::Rows(rows), input) if input.is_partitioned() => {
                let selection = (!is_everything).then(|| Selection::new(assignment, program.split_by(index)));
                stream::iter(rows.clone().read(selection)).map_ok(berth_exchange::without_partitions).boxed()
            }
            (LocalInput::Rows(rows), _) => stream::iter(rows.clone().read(None)).boxed(),
            (LocalInput::Buckets(..) | LocalInput::View(_), _) => {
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
