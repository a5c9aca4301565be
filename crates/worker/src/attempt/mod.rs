//! One attempt, from its inputs to its output.

mod by_files;
mod division;
mod drivers;
mod files;
mod partials;
mod view;
mod write;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use arrow::array::RecordBatch;
use berth_columns::Chunk;
use berth_exchange::{Budget, Buffer, Builder, Selection, Storage};
use berth_exec::{BufferRoom, Profile, QueryMemory, Transit, chunk_bytes};
use berth_partials::Teams;
use berth_protocol::query::{Division, Failure, InputSource, Job, OutputStats, Run};
use berth_storage::{Contents, DiskAccount, Scanner};
use berth_telemetry::thread_cpu_time;
use berth_types::{
    Assignment, Bucket, Code, Error, Head, Input, Output, PartialCounts, Partition, Program, ReplicaKey,
    Result, Scan, SplitBy, batch_bytes,
};
use bytes::Bytes;
use futures::future::{Either, select};
use futures::{Stream, stream};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio_util::sync::CancellationToken;

use self::division::Estimates;
use self::view::ViewInput;
use crate::cpu::CpuAccount;
use crate::fetch;
use crate::listing::Listed;
use crate::plan_cache::{PlanCache, Prepared};
use crate::resources::Resources;
use crate::slots::tenure;

/// Beyond this a driver's hash table gains nothing, and misses the processor's caches more.
const DRIVER_BYTES_MAX: u64 = 64 << 20;
/// With less for each of the drivers that run at once, they would spill what one of them alone could hold.
const DRIVER_MEMORY_BYTES_MIN: u64 = 16 << 20;
/// A guess that is only used to size drivers.
const BYTES_FOR_EACH_VALUE: u64 = 12;
/// A reader takes in full pages at about this rate. CPU time beyond that is put down to the number of streams.
const COLLECTED_BYTES_A_US: u64 = 500;
/// Of a plan's constants: in the message, in the program, as literals, and as the set that an `IN` searches.
const PLAN_COPIES: usize = 4;
/// An attempt whose inputs take longer may be waiting for a peer that is gone, and lets another have its slot meanwhile.
const GATHERS_IN_SLOT_MAX: Duration = Duration::from_millis(400);

/// One run of a fragment over an assignment, from the coordinator's [`Run`] until its output is complete.
pub struct Attempt {
    pub worker: Arc<Resources>,
    pub run: Run,
    pub memory: QueryMemory,
    pub memory_bytes_max: u64,
    pub memory_lock: Arc<RwLock<()>>,
    pub account: Arc<CpuAccount>,
    pub disk: Arc<DiskAccount>,
    pub cancel: CancellationToken,
    pub profile: Option<Profile>,
    pub scanned_rows: AtomicU64,
    pub scanned_bytes: AtomicU64,
    pub streams_us: AtomicU64,
    pub partials: Mutex<PartialCounts>,
    pub divisions: Mutex<BTreeSet<Division>>,
    pub written: write::Written,
    pub listed: Listed,
    pub footers: Arc<files::footers::Queue>,
    /// For `run`, and the plan that is made of it.
    pub orders: tokio::sync::Mutex<Transit>,
}

pub struct Finished {
    pub output_stats: OutputStats,
    pub output: AttemptOutput,
    pub drivers: usize,
    pub is_result: bool,
}

pub enum AttemptOutput {
    Inline(Option<Bytes>),
    Materialized(Buffer),
}

/// An input that is wholly on this worker.
enum LocalInput {
    /// Ascending, and what each holds.
    Buckets(Vec<Bucket>, Arc<[Contents]>),
    View(ViewInput),
    Rows(Arc<Buffer>),
    Files(berth_types::DealtFiles),
}

/// Reserves for a message that has arrived. If its plan must wait for memory, the message may wait only in memory that
/// is spare, or those that wait would hold all that they wait for.
pub fn admit(run: &Run, memory: &QueryMemory) -> Result<Transit> {
    let (mut orders, bytes) = (memory.lasting_transit(), orders_bytes(run, PLAN_COPIES));
    match orders.try_resize(bytes) || orders.resize_if_spare(orders_bytes(run, 1)) {
        true => Ok(orders),
        false => Err(orders.refusal(bytes)),
    }
}

fn orders_bytes(run: &Run, plan_copies: usize) -> usize {
    let input_bytes = run.input_sources.iter().map(|source| match source {
        InputSource::Heads(heads) => size_of_val(&heads[..]),
        InputSource::Files(files) => files.partitions.values().map(|share| share.pieces.len()).sum(),
        InputSource::Rows { inline, .. } => inline.iter().map(Bytes::len).sum(),
    });
    let plan_bytes = if let Job::Fragment(program) = &run.job { program.len() } else { 0 };
    plan_copies * plan_bytes + input_bytes.sum::<usize>()
}

impl Attempt {
    pub async fn finish(self: Arc<Self>) -> Result<Finished, Failure> {
        let mut is_result = false;
        let (buffer, received, drivers) = match &self.run.job {
            Job::Fragment(program) => {
                let prepared = Arc::new(self.prepare(program).await?);
                is_result = prepared.program.output == Output::Result;
                self.run_plan(prepared).await.map_err(|failure| self.written.blame(failure))?
            }
            Job::Relay { partitioned } => {
                let buffer =
                    self.collect(&self.run.input_sources[0], partitioned.then_some(&SplitBy::Repeat)).await?;
                let received = vec![buffer.rows()];
                (buffer, received, 0)
            }
        };
        let inline_bytes_max = u64::from(self.run.limits.inline_bytes_max);
        let is_materialized = buffer.rows() > 0 && buffer.bytes() >= inline_bytes_max;
        let output_stats = OutputStats {
            rows: buffer.rows(),
            bytes: buffer.bytes(),
            is_materialized,
            heavy: buffer.heavy().to_vec(),
            received,
            divisions: self.divisions.lock().iter().copied().collect(),
        };
        let output = match is_materialized {
            true => AttemptOutput::Materialized(buffer),
            false => AttemptOutput::Inline(
                buffer
                    .page(None, 0, usize::MAX)?
                    .rows
                    .as_ref()
                    .map(berth_exchange::encode_rows)
                    .transpose()?,
            ),
        };
        Ok(Finished { output_stats, output, drivers, is_result })
    }

    async fn prepare(&self, program: &[u8]) -> Result<Prepared> {
        let (mut orders, mut structure_bytes) =
            (self.orders.lock().await, PlanCache::decoding_bytes(program)?);
        let bytes = orders_bytes(&self.run, PLAN_COPIES);
        loop {
            let mut _turn = None;
            if !orders.try_resize(bytes + structure_bytes) {
                orders.shrink_to(orders_bytes(&self.run, 1));
                _turn = orders.spare_or_in_turn(bytes + structure_bytes, &self.worker.plan_queue).await?;
            }
            // Only decoding tells the size that it keeps. If that does not fit, it is dropped and made again.
            let prepared = self.worker.plan_cache.prepare(program)?;
            structure_bytes = prepared.plan.structure_bytes();
            if orders.try_resize(bytes + structure_bytes) {
                return Ok(prepared);
            }
        }
    }

    async fn run_plan(
        self: &Arc<Self>,
        prepared: Arc<Prepared>,
    ) -> Result<(Buffer, Vec<u64>, usize), Failure> {
        let program = &prepared.program;
        let take_slot = || self.worker.slots.take(&self.worker.cpu, &self.account, self.run.cost_us);
        let (slot, mut gathering) = (take_slot().await, std::pin::pin!(self.gather(program)));
        let (cpu, account) = (self.worker.cpu.clone(), self.account.clone());
        let tier = cpu.expected_tier(&account);
        let patience = std::pin::pin!(tenure(cpu, account, tier, GATHERS_IN_SLOT_MAX));
        let (mut inputs, _slot) = match select(&mut gathering, patience).await {
            Either::Left((inputs, _)) => (inputs?, slot),
            Either::Right(_) => {
                drop(slot);
                (gathering.await?, take_slot().await)
            }
        };
        let received = inputs.iter().map(|input| input.rows().map_or(0, |rows| rows.rows())).collect();
        let assignment = self.split_by_files(&mut inputs);
        let assignments = self.divide(&assignment, &prepared, &inputs, self.teams(program).await?);
        let is_in_ranges = self.run.export.as_ref().is_some_and(|orders| orders.is_sorted);
        let assignments = if is_in_ranges { files::consecutive(&assignments) } else { assignments };
        let inputs: Arc<[LocalInput]> = inputs.into();
        let lost = || {
            inputs.iter().filter(|it| matches!(it, LocalInput::View(view) if view.has_lost_rollup())).count()
        };
        loop {
            let lost_before = lost();
            match drivers::run(self, &prepared, inputs.clone(), &assignments).await {
                // No other replica is needed for what this one can compute.
                Err(_) if lost() > lost_before => {}
                output => return Ok((output?, received, assignments.len())),
            }
        }
    }

    async fn gather(&self, program: &Program) -> Result<Vec<LocalInput>, Failure> {
        assert_eq!(program.inputs.len(), self.run.input_sources.len());
        let mut inputs = Vec::with_capacity(program.inputs.len());
        for (index, (input, input_source)) in program.inputs.iter().zip(&self.run.input_sources).enumerate() {
            inputs.push(match (input, input_source) {
                (Input::Scan(scan), InputSource::Heads(heads)) => self.read(index, scan, heads).await?,
                (_, InputSource::Files(files)) => LocalInput::Files(files.clone()),
                _ => LocalInput::Rows(Arc::new(
                    self.collect(input_source, input.is_partitioned().then(|| program.split_by(index)))
                        .await?,
                )),
            });
        }
        Ok(inputs)
    }

    async fn read(&self, input: usize, scan: &Scan, heads: &[(Bucket, Head)]) -> Result<LocalInput, Failure> {
        match self.worker.replicas.read(self.run.coordinator, scan.table, heads).await {
            Ok(mut contents) => {
                let buckets: Vec<_> = heads.iter().map(|(bucket, _)| *bucket).collect();
                for split in self.run.split_seals.iter().filter(|split| split.input == input) {
                    let Ok(at) = buckets.binary_search(&split.bucket) else { continue };
                    let key = ReplicaKey { table: scan.table, bucket: split.bucket };
                    let sealed = self.worker.replicas.read_on_seal(key, heads[at].1, split.seals).await;
                    contents[at] = sealed.ok_or(Failure::OtherSeal)?;
                }
                match &scan.view {
                    Some(view) => Ok(LocalInput::View(ViewInput::new(self, scan, view, buckets, &contents)?)),
                    None => Ok(LocalInput::Buckets(buckets, contents.into())),
                }
            }
            Err(missing) => Err(Code::Unavailable
                .error(format!(
                    "{} cannot get {} buckets of {} at the query's version, such as {}",
                    self.worker.name,
                    missing.len(),
                    scan.table,
                    missing[0],
                ))
                .into()),
        }
    }

    /// `split_by` is given for a partitioned input.
    async fn collect(
        &self,
        input_source: &InputSource,
        split_by: Option<&SplitBy>,
    ) -> Result<Buffer, Failure> {
        let (buffer, used_us) = timed(self.receive(input_source, split_by)).await;
        let buffer = buffer?;
        self.streams_us.fetch_add(used_us.saturating_sub(buffer.bytes() / COLLECTED_BYTES_A_US), Relaxed);
        Ok(buffer)
    }

    async fn receive(
        &self,
        input_source: &InputSource,
        split_by: Option<&SplitBy>,
    ) -> Result<Buffer, Failure> {
        let InputSource::Rows { inline, materialized } = input_source else {
            return Err(Error::internal("buckets for an exchange").into());
        };
        let mut intake = fetch::Intake::new(self.builder(), &self.memory);
        for rows in inline {
            intake.push(rows.clone()).await?;
        }
        if !materialized.is_empty() {
            self.worker.metrics.streams.inc_by(materialized.len() as u64);
            let part = split_by.map(|split_by| Selection::new(&self.run.assignment, split_by).encode());
            let wanted = fetch::ReadRequest {
                query: self.run.query,
                memory: &self.memory,
                coordinator: self.run.coordinator,
                part,
                materialized,
                first_source: self.run.attempt.0 as usize,
                timeout: self.run.limits.timeout,
            };
            fetch::collect(&self.worker, wanted, &mut intake).await?;
        }
        Ok(intake.finish()?)
    }

    /// For a scan, or a reader of a buffer, to tell what it holds.
    fn hold(&self) -> impl FnMut(usize) -> Result<()> + Send + use<> {
        let mut transit = self.memory.transit();
        move |bytes| transit.resize(bytes)
    }

    /// Counts the scan's rows, its memory, its reads and its waits for the disk.
    fn batches_of(self: &Arc<Self>, scanner: Scanner) -> impl Stream<Item = Result<RecordBatch>> + use<> {
        self.scanned(scanner, Scanner::poll_next, |batch| (batch.num_rows(), batch_bytes(batch)))
    }

    fn chunks_of(self: &Arc<Self>, scanner: Scanner) -> impl Stream<Item = Result<Chunk>> + use<> {
        self.scanned(scanner, Scanner::poll_chunk, |chunk| (chunk.rows, chunk_bytes(chunk)))
    }

    fn scanned<R>(
        self: &Arc<Self>,
        scanner: Scanner,
        poll: fn(&mut Scanner, &mut Context) -> Poll<Option<Result<R>>>,
        rows_and_bytes: fn(&R) -> (usize, usize),
    ) -> impl Stream<Item = Result<R>> + use<R> {
        let mut scanner = scanner.charged_to(self.disk.clone()).within(self.hold());
        let (attempt, mut wait) = (self.clone(), None);
        stream::poll_fn(move |context| {
            drop(wait.take());
            let polled = poll(&mut scanner, context);
            match &polled {
                Poll::Ready(Some(Ok(batch))) => {
                    let (rows, bytes) = rows_and_bytes(batch);
                    attempt.scanned_rows.fetch_add(rows as u64, Relaxed);
                    attempt.scanned_bytes.fetch_add(bytes as u64, Relaxed);
                }
                Poll::Ready(_) => {}
                Poll::Pending => wait = Some(attempt.worker.cpu.wait_for_disk()),
            }
            polled
        })
    }

    /// Some operators hold far more than they reserve. So when the process itself has grown too large, the
    /// drivers that have read enough to be the cause fail as out of memory, unless their rows only pass through.
    fn outgrown(&self, read_bytes: u64) -> Option<Error> {
        (read_bytes > self.memory_bytes_max / 2
            && !self.memory.holds_little()
            && (self.worker.is_overgrown)())
        .then(|| {
            if self.listed.has_rivals() {
                self.memory.note_stop_beside_others();
            }
            let name = &self.worker.name;
            Code::OutOfMemory
                .error(format!("{name} is out of memory: filter earlier, or select fewer columns"))
        })
    }

    fn builder(&self) -> Builder {
        // Operators that cannot spill need the memory more than a buffer does.
        let budget = Box::new(Allowance {
            room: self.memory.buffer_room(),
            bytes_left: self.memory_bytes_max as usize / 8,
        });
        Builder::new(Some(Storage { budget, disk: self.worker.spill_disk.clone() }))
    }

    fn drivers_at_once(&self) -> usize {
        ((self.memory_bytes_max / DRIVER_MEMORY_BYTES_MIN) as usize).clamp(1, self.worker.cpu.threads())
    }

    fn divide(
        &self,
        assignment: &Assignment,
        prepared: &Prepared,
        ready: &[LocalInput],
        teams: Option<Teams>,
    ) -> Vec<Assignment> {
        if self.run.limits.is_sorted {
            return vec![assignment.clone()];
        }
        let (cpu, inputs) = (&self.worker.cpu, &prepared.program.inputs);
        let stored_bytes =
            input_bytes(inputs, ready, |input| input.is_partitioned() && matches!(input, Input::Scan(_)));
        let estimates = Estimates {
            cost_us: self.run.cost_us,
            stored_bytes,
            shuffled_bytes: input_bytes(inputs, ready, Input::is_partitioned) - stored_bytes,
            repeated_bytes: input_bytes(inputs, ready, |input| !input.is_partitioned()),
            driver_bytes_max: (self.memory_bytes_max / 8 / self.drivers_at_once() as u64)
                .clamp(1 << 20, DRIVER_BYTES_MAX),
            threads: cpu.idle_threads() + 1,
            is_reduced: prepared.plan.ends_in_reduction() || teams.is_some(),
        };
        let partitioned = || inputs.iter().zip(ready).filter(|(input, _)| input.is_partitioned());
        let rows = |partition| partitioned().filter_map(|(_, ready)| ready.rows_of(partition)).sum();
        match teams {
            Some(teams) => partials::divide(assignment, &teams, estimates, rows),
            None => division::divide(assignment, &estimates, rows),
        }
    }
}

fn input_bytes(inputs: &[Input], ready: &[LocalInput], counts: fn(&Input) -> bool) -> u64 {
    let counted = inputs.iter().zip(ready).filter(|(input, _)| counts(input));
    counted.map(|(input, ready)| ready.bytes(input)).sum()
}

impl LocalInput {
    fn bytes(&self, input: &Input) -> u64 {
        match (self, input) {
            (LocalInput::Buckets(_, contents), Input::Scan(scan)) => {
                let rows: u64 = contents.iter().map(Contents::rows).sum();
                rows * scan.columns.len().max(1) as u64 * BYTES_FOR_EACH_VALUE
            }
            (LocalInput::View(view), Input::Scan(scan)) => {
                view.rows() * scan.columns.len().max(1) as u64 * BYTES_FOR_EACH_VALUE
            }
            (LocalInput::Rows(rows), _) => rows.bytes(),
            (LocalInput::Files(files), Input::Files(scan)) => {
                files.rows() * scan.columns.len().max(1) as u64 * BYTES_FOR_EACH_VALUE
            }
            (LocalInput::Buckets(..) | LocalInput::View(_) | LocalInput::Files(_), _) => {
                unreachable!("buckets are read for scans alone")
            }
        }
    }

    fn rows(&self) -> Option<&Arc<Buffer>> {
        if let LocalInput::Rows(rows) = self { Some(rows) } else { None }
    }

    /// If it is a scan that has this bucket.
    fn rows_of(&self, partition: Partition) -> Option<u64> {
        match self {
            LocalInput::Buckets(buckets, contents) => {
                Some(contents[buckets.binary_search(&partition).ok()?].rows())
            }
            LocalInput::View(view) => view.rows_of(partition),
            LocalInput::Files(files) => Some(files.rows_of(partition)),
            LocalInput::Rows(_) => None,
        }
    }
}

/// Also returns the microseconds of CPU time that `work` took.
async fn timed<F: Future>(work: F) -> (F::Output, u64) {
    let (mut work, mut used) = (std::pin::pin!(work), Duration::ZERO);
    let output = std::future::poll_fn(|context| {
        let before = thread_cpu_time();
        let poll = work.as_mut().poll(context);
        used += thread_cpu_time() - before;
        poll
    })
    .await;
    (output, used.as_micros() as u64)
}

struct Allowance {
    room: BufferRoom,
    bytes_left: usize,
}

impl Budget for Allowance {
    fn try_grow(&mut self, bytes: usize) -> bool {
        let fits = bytes <= self.bytes_left && self.room.try_grow(bytes);
        if fits {
            self.bytes_left -= bytes;
        }
        fits
    }
}
