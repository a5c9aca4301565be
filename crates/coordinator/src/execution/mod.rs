//! Carries out one supervisor's orders, and tells it what came of them. Every decision is the supervisor's.

mod delivered;
mod delivery;
mod forward;
mod inquest;
mod pages;
mod row_queue;
mod splits;
mod withholding;

pub use delivery::lost_the_rest;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use berth_exchange::Selection;
use berth_protocol::coordinators::{AttemptCause, AttemptRecord, AttemptState, ReplacementReason};
use berth_protocol::query::{
    Abort, AttemptLimits, Failure, InputSource, Job, Release, Report, Run, Source, Usage,
};
use berth_rpc::Unreachable;
use berth_scheduler::load::SpeedSample;
use berth_scheduler::supervisor::{
    Action, Activity, Cause, Event, HedgeReason, Order, Role, Sizes, Sources, Step, Supervisor, Task,
};
use berth_scheduler::tuning::FIXED_COST_US;
use berth_types::{
    Assignment, AttemptId, Caching, FragmentId, Graph, Head, Input, PartialCounts, Program, Result, Scan,
    SplitBy, WorkerId,
};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use rustc_hash::FxHashMap;
use tokio::time::{Interval, MissedTickBehavior};

use self::delivery::Outbox;
use self::forward::Forwarder;
use self::inquest::Inquest;
use self::pages::Paging;
use self::withholding::Withholding;
use crate::admission::{Permit, check_trivial};
use crate::fleet::Reservation;
use crate::plans::Planned;
use crate::records::Live;
use crate::repeats::Fingerprint;
use crate::workers::Workers;
use crate::writing::WriteRun;
use crate::writing::graph::exporting;
use crate::{Charge, Quota, explain};

const TICK: Duration = Duration::from_millis(50);
/// A smaller result is whole before its first row goes out, however many waves it takes.
const FIRST_BYTES: usize = 64 << 10;
const UNCHARGED_PROGRAM_BYTES: usize = 256 << 10;
/// How long a worker may be silent before its attempt fails. It is hedged long before, unless the budget for
/// hedges is spent.
const TIMEOUT: Duration = Duration::from_millis(2500);
/// Giving up on a worker can cost a query all that it has done, so it waits about as long as it has run.
/// Where workers are silent only because they are starved, its retries then slow down instead of adding to that.
const TIMEOUT_MAX: Duration = Duration::from_secs(8);
/// A query that has outputs on more workers than this does not wake each one to free a small output. That goes with the
/// worker's next message, which is at the latest a renewal.
const RELEASED_AT_ONCE_MAX: usize = 16;
const LINGERING_BYTES_MAX: u64 = 512 << 10;

/// An attempt that got no reply.
struct Lost {
    cause: Unreachable,
    /// If the worker seems to have died.
    inquest: Option<Inquest>,
}

/// The I/O of one admitted query. Dropping it frees all that the query has on workers.
pub struct QueryExecution {
    pub(crate) workers: Workers,
    pub(crate) live: Arc<Live>,
    pub(crate) planned: Arc<Planned>,
    pub(crate) outbox: Outbox,
    /// It must be set before the run, if the workers are to stage the rows.
    pub(crate) write: Option<WriteRun>,
    forwarder: Forwarder,
    /// For each materialized output of the result.
    pagings: FxHashMap<AttemptId, Paging>,
    ticks: Interval,
    quota: Quota,
    supervisor: Supervisor,
    sizes: Sizes,
    /// For each fragment.
    caching: Vec<Caching>,
    is_profiled: bool,
    /// Kept until the last row has been read.
    permit: Permit,
    activity: Activity,
    admitted: Instant,
    /// The CPU time of the last fragment, if that runs here.
    merge_us: Arc<AtomicU64>,
    calls: FuturesUnordered<BoxFuture<'static, (AttemptId, Result<Report, Lost>)>>,
    acquittals: FuturesUnordered<BoxFuture<'static, Option<Event>>>,
    reservations: FxHashMap<AttemptId, Reservation>,
    /// The attempts that are running or whose output is materialized.
    on_workers: FxHashMap<AttemptId, WorkerId>,
}

impl QueryExecution {
    pub fn new(
        workers: Workers,
        live: Arc<Live>,
        planned: Arc<Planned>,
        permit: Permit,
        quota: Quota,
        is_profiled: bool,
        timeout: Duration,
    ) -> QueryExecution {
        let mut sizes = planned.sizes(&workers.snapshot, planned.costs.ns_per_row());
        let caching = advise_on_caching(&workers, &planned, &mut sizes);
        let mut ticks = tokio::time::interval_at(tokio::time::Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // A write is run again if it loses the rest of its rows.
        let asked = if live.is_write { Some(0) } else { workers.settings.withheld_bytes };
        let disk = workers.coordinator.memory.disk();
        let time_left = timeout.saturating_sub(Duration::from_micros(live.elapsed_us()));
        let withholding = Withholding::new(asked, disk.as_deref(), time_left);
        QueryExecution {
            outbox: Outbox::new(planned.schema.clone(), &planned.graph, &quota, disk, withholding),
            write: None,
            pagings: FxHashMap::default(),
            activity: Activity::working(Duration::from_micros(live.elapsed_us())),
            ticks,
            supervisor: Supervisor::new(planned.graph.clone(), sizes.clone(), workers.settings.supervisor),
            workers,
            live,
            planned,
            forwarder: Forwarder::new(quota.empty_charge()),
            quota,
            sizes,
            caching,
            is_profiled,
            permit,
            admitted: Instant::now(),
            merge_us: Arc::default(),
            calls: FuturesUnordered::new(),
            acquittals: FuturesUnordered::new(),
            reservations: FxHashMap::default(),
            on_workers: FxHashMap::default(),
        }
    }

    /// Runs the query until its result is whole, or large enough to be worth passing on.
    pub async fn run(&mut self) -> Result<(Vec<RecordBatch>, Charge)> {
        self.supervise(Event::Tick)?;
        while !self.outbox.is_finished() && !self.outbox.has_ready(FIRST_BYTES) {
            if self.permit.has_passed_its_group {
                check_trivial(self.live.record().totals.cpu_us + self.merge_us.load(Relaxed))?;
            }
            self.step().await?;
        }
        self.outbox.take_ready()
    }

    /// Waits for one thing to happen, and acts on it. Nothing is lost if the future is dropped.
    pub async fn step(&mut self) -> Result<()> {
        for charge in [&mut self.outbox.charge, &mut self.forwarder.charge] {
            if charge.owes() {
                Box::pin(charge.settle()).await?;
            }
        }
        let event = tokio::select! {
            Some((attempt, reply)) = self.calls.next() => Some(self.hear(attempt, reply)?),
            Some(acquittal) = self.acquittals.next() => acquittal,
            page = self.outbox.next_page() => self.read(page)?,
            () = self.permit.resumed() => Some(self.activity.resume(self.now())),
            _ = self.ticks.tick() => Some(Event::Tick),
        };
        if self.outbox.is_finished() {
            self.learn();
            self.permit.rest();
            return Ok(());
        }
        match event.map_or(Step::Nothing, |event| self.activity.hear(self.now(), event, &self.supervisor)) {
            Step::Supervise(event) => self.supervise(event)?,
            Step::Rest => self.permit.rest(),
            Step::Resume => self.permit.resume(),
            Step::Nothing => {}
        }
        Ok(())
    }

    /// As it is being run, which may differ from how it was planned.
    pub fn graph(&self) -> &Graph {
        self.supervisor.graph()
    }

    /// Whether the tables need not be read again, unless a worker is lost.
    pub fn is_result_made(&self) -> bool {
        self.supervisor.is_result_made()
    }

    fn now(&self) -> Duration {
        Duration::from_micros(self.live.elapsed_us())
    }

    fn supervise(&mut self, event: Event) -> Result<()> {
        let mut placed = None;
        self.workers.just_split.clear();
        self.supervisor.set_withheld(self.outbox.withholds_all());
        for action in self.supervisor.handle(self.now(), event, &mut self.workers) {
            match action {
                Action::Run(order) => {
                    if placed.replace(order.task.fragment) != Some(order.task.fragment) {
                        explain::note_placement(&self.live, order.task.fragment, &self.supervisor);
                    }
                    self.start(order)?
                }
                Action::Abort { attempt, worker } => self.abort(attempt, worker),
                Action::Free { attempt, worker } => self.free(attempt, worker),
                Action::Fail(error) => return Err(error),
                Action::Deliver(delivery) => self.deliver(delivery)?,
                Action::Rewind => self.outbox.rewind()?,
                Action::Restart => self.outbox.restart(),
            }
        }
        Ok(())
    }

    fn start(&mut self, order: Order) -> Result<()> {
        let Order { attempt, worker, task, program, cause, inline_bytes_max } = order;
        let coordinator = self.workers.coordinator.clone();
        let mut urgency = self.permit.urgency();
        // Only a large write is made on the workers.
        urgency.is_background |= self.write.is_some();
        let reservation = coordinator.fleet.reserve(worker, task.cost_us, urgency.is_background, cause);
        let (job, input_sources) = self.job(&task, &program)?;
        // Each message has a copy of its own, and there may be hundreds.
        let program_bytes = if let Job::Fragment(encoded) = &job { encoded.len() } else { 0 };
        let charge = self.quota.charge(program_bytes.saturating_sub(UNCHARGED_PROGRAM_BYTES))?;
        let graph = &self.planned.graph;
        let (write, rows_max) = match self.planned.write.as_ref().zip(self.write.as_ref()) {
            Some((plan, run)) => (plan.orders(run, self.supervisor.graph(), &task)?, plan.rows_max(&task)),
            None => (None, task.rows_max),
        };
        let caching = self.caching[task.fragment.index()];
        let run = Run {
            write,
            export: self
                .planned
                .export
                .clone()
                .filter(|_| task.role == Role::Fragment && task.fragment == exporting(graph)),
            query: self.live.id,
            fragment: task.fragment,
            attempt,
            coordinator: coordinator.address,
            job,
            assignment: task.assignment.clone(),
            input_sources,
            split_seals: splits::seals(&task, &program, caching, &self.workers.snapshot, &self.sizes),
            cost_us: task.cost_us,
            caching,
            purges: self.purges(),
            is_profiled: self.is_profiled,
            limits: AttemptLimits {
                inline_bytes_max,
                rows_max,
                is_sorted: graph.assembly.is_sorted && task.fragment.index() + 1 == graph.fragments.len(),
                memory_bytes_max: self.workers.settings.planner.memory_bytes,
                urgency,
                is_write: self.live.is_write,
                timeout: self.fetch_timeout(),
            },
        };
        let (sent, reply) = (Instant::now(), reservation.peer.call(&run, self.timeout(TIMEOUT)));
        let (peer, abort) = (reservation.peer.clone(), Abort { query: self.live.id, attempt });
        self.calls.push(Box::pin(async move {
            let _charge = charge;
            match reply.await {
                Ok(report) => (attempt, Ok(report)),
                Err(cause) => {
                    let inquest = Inquest { peer, abort, sent };
                    let seems_dead = Box::pin(inquest.seems_dead(&cause)).await;
                    (attempt, Err(Lost { cause, inquest: seems_dead.then_some(inquest) }))
                }
            }
        }));
        self.on_workers.insert(attempt, worker);
        self.note_start(&task, worker, cause, reservation.backlog_us);
        self.reservations.insert(attempt, reservation);
        Ok(())
    }

    fn timeout(&self, least: Duration) -> Duration {
        self.admitted.elapsed().clamp(least, TIMEOUT_MAX)
    }

    /// How long a reader waits for a producer that does not answer. Losing an output costs more than a hedge.
    fn fetch_timeout(&self) -> Duration {
        self.timeout(2 * self.workers.coordinator.fleet.tracker().suspicion_timeout())
    }

    fn job(&mut self, task: &Task, program: &Arc<Program>) -> Result<(Job, Vec<InputSource>)> {
        if let Role::Relay { partitioned, .. } = task.role {
            let sources = task.input_sources[0].as_ref().expect("a relay has sources");
            let input_source =
                self.rows_input_source(sources, &task.assignment, partitioned.then_some(&SplitBy::Repeat))?;
            return Ok((Job::Relay { partitioned }, vec![input_source]));
        }
        let input_source = |(index, input): (usize, &Input)| match (input, &task.input_sources[index]) {
            (Input::Scan(scan), _) => Ok(self.heads_input_source(scan, &task.assignment)),
            (Input::Files(scan), _) => Ok(InputSource::Files(scan.files.only(&task.assignment))),
            (Input::Exchange { partitioned, .. }, sources) => {
                let sources = sources.as_ref().expect("an exchange has sources");
                self.rows_input_source(
                    sources,
                    &task.assignment,
                    partitioned.then(|| program.split_by(index)),
                )
            }
        };
        let input_sources = program.inputs.iter().enumerate().map(input_source).collect::<Result<_>>()?;
        Ok((Job::Fragment(self.planned.encoded(task.fragment, program)?), input_sources))
    }

    fn purges(&self) -> Vec<berth_types::Purges> {
        let tables = self.sizes.tables.keys();
        tables
            .map(|&table| berth_types::Purges { table, count: self.workers.snapshot.purges(table) })
            .collect()
    }

    fn heads_input_source(&self, scan: &Scan, assignment: &Assignment) -> InputSource {
        let state = &self.sizes.tables[&scan.table].buckets;
        let buckets = if scan.replicated { vec![0] } else { assignment.partitions() };
        let read = buckets.into_iter().filter(|bucket| scan.replicated || scan.buckets.contains(*bucket));
        InputSource::Heads(
            read.map(|bucket| (bucket, state[bucket as usize].head))
                .filter(|(_, head)| *head != Head::EMPTY)
                .collect(),
        )
    }

    fn rows_input_source(
        &mut self,
        sources: &Arc<Sources>,
        assignment: &Assignment,
        split_by: Option<&SplitBy>,
    ) -> Result<InputSource> {
        let inline = self
            .forwarder
            .encoded(sources, || split_by.map(|split_by| Selection::new(assignment, split_by)))?;
        let members = &self.workers.snapshot.workers;
        let address = |worker: WorkerId| match members.get(worker.index()) {
            Some(member) => member.address,
            None => self.workers.coordinator.fleet.peer(worker).address(),
        };
        let materialized = sources
            .materialized
            .iter()
            .map(|&(worker, attempt)| Source { worker, address: address(worker), attempt })
            .collect();
        Ok(InputSource::Rows { inline, materialized })
    }

    fn free(&mut self, attempt: AttemptId, worker: WorkerId) {
        if self.on_workers.remove(&attempt).is_some() {
            self.workers.coordinator.fleet.peer(worker).notify(&Abort { query: self.live.id, attempt });
        }
    }

    fn abort(&mut self, attempt: AttemptId, worker: WorkerId) {
        self.reservations.remove(&attempt);
        self.free(attempt, worker);
        let record = &mut self.live.record().attempts[attempt.0 as usize];
        if record.state != AttemptState::Failed {
            record.state = AttemptState::Aborted;
            record.ended_us.get_or_insert(self.live.elapsed_us());
        }
    }

    /// Records an attempt's reply, and turns it into an event for the supervisor.
    fn hear(&mut self, attempt: AttemptId, mut reply: Result<Report, Lost>) -> Result<Event> {
        let mut query = self.live.record();
        let worker = query.attempts[attempt.0 as usize].worker;
        let fleet = &self.workers.coordinator.fleet;
        let inquest = reply.as_mut().err().and_then(|lost| lost.inquest.take());
        let death =
            inquest.and_then(|it| Some((it, fleet.tracker().zone_if_in_service(fleet.now(), worker)?)));
        fleet.tracker().observe(worker, reply.as_ref().ok().map(|report| report.load));
        let outcome =
            reply.map_or_else(|lost| Err(Failure::Worker(lost.cause.into())), |report| report.outcome);
        let cpu_us = outcome.as_ref().map_or(0, |done| done.usage.cpu_us);
        let counted_us = query.attempts[attempt.0 as usize].usage.cpu_us.min(cpu_us);
        query.totals.cpu_us += cpu_us - counted_us;
        query.totals.unfinished_us -= counted_us;
        self.permit.limits().check_cpu_time(query.totals.cpu_us - query.totals.unfinished_us)?;
        query.totals.partial_hits += outcome.as_ref().map_or(0, |done| done.usage.partials.hits);
        query.totals.saved_us += outcome.as_ref().map_or(0, |done| done.usage.partials.saved_us);
        let record = &mut query.attempts[attempt.0 as usize];
        if self.reservations.remove(&attempt).is_some() {
            self.permit.progress(record.cost_us, cpu_us);
            record.ended_us = Some(self.live.elapsed_us());
            record.state = if outcome.is_ok() { AttemptState::Done } else { AttemptState::Failed };
        }
        let done = match outcome {
            Ok(done) => done,
            Err(_) if let Some((inquest, zone)) = death => {
                let acquittal = async move { Some(Event::Acquitted(attempt, inquest.acquittal().await?)) };
                self.acquittals.push(Box::pin(acquittal));
                return Ok(Event::Died(attempt, zone));
            }
            Err(failure) => return Ok(Event::Failed(attempt, failure)),
        };
        (record.rows, record.bytes, record.usage) =
            (done.output_stats.rows, done.output_stats.bytes, done.usage);
        if record.state == AttemptState::Done {
            let fragment = record.fragment.index();
            query.totals.scanned_rows += done.usage.scanned_rows;
            query.totals.scanned_bytes += done.usage.scanned_bytes;
            query.totals.memory_bytes = query.totals.memory_bytes.max(done.usage.memory_bytes);
            query.fragments[fragment].add_operators(&done.operators);
        }
        if !done.output_stats.is_materialized {
            self.on_workers.remove(&attempt);
        }
        if !done.cursors.is_empty() {
            let mean_bytes = done.output_stats.bytes as usize / done.cursors.len();
            self.pagings.insert(attempt, Paging { cursors: done.cursors, mean_bytes });
        }
        if let Some(rows) = done.inline {
            self.forwarder.keep(attempt, rows, self.outbox.has_begun.load(Relaxed))?;
        }
        Ok(Event::Done(attempt, done.output_stats))
    }

    fn note_start(&self, task: &Task, worker: WorkerId, cause: Cause, backlog_us: u64) {
        let query = &mut *self.live.record();
        let replaces = match cause {
            Cause::First => None,
            Cause::Retry { of } => Some((of, ReplacementReason::Lost)),
            Cause::Hedge { of, why: HedgeReason::Suspected } => Some((of, ReplacementReason::Suspected)),
            Cause::Hedge { of, why: HedgeReason::Straggler } => Some((of, ReplacementReason::Straggler)),
            Cause::Hedge { of, why: HedgeReason::Forced } => Some((of, ReplacementReason::Forced)),
        };
        let (cause, count) = match cause {
            Cause::First => (AttemptCause::First, &mut query.totals.instances),
            Cause::Retry { .. } => (AttemptCause::Retry, &mut query.totals.retries),
            Cause::Hedge { .. } => (AttemptCause::Hedge, &mut query.totals.hedges),
        };
        *count += 1;
        query.attempts.push(AttemptRecord {
            fragment: task.fragment,
            worker,
            is_relay: task.role != Role::Fragment,
            cause,
            replaces,
            partitions: task.assignment.whole.len() as u32,
            skew_splits: task.assignment.skew_splits.len() as u32,
            cost_us: task.cost_us,
            backlog_us,
            started_us: self.live.elapsed_us(),
            ended_us: None,
            state: AttemptState::Running,
            rows: 0,
            bytes: 0,
            usage: Usage::default(),
        });
    }

    /// Corrects the plan's costs by the CPU time that its attempts really took. What they spent on streams is
    /// left out: a dearer fragment gets more instances, and they would then need more streams.
    /// How they differ among themselves corrects the workers' speed factors.
    fn learn(&self) {
        /// The part of the fixed cost that is spent inside an attempt, and so shows in its CPU time.
        const FIXED_INSIDE_US: f64 = 0.4 * FIXED_COST_US as f64;
        let mut estimated_and_observed_us = vec![(0.0, 0.0); self.sizes.ns_per_row.len()];
        let mut samples = vec![Vec::new(); self.sizes.ns_per_row.len()];
        let mut partials = vec![PartialCounts::default(); self.sizes.ns_per_row.len()];
        let query = self.live.record();
        for attempt in
            query.attempts.iter().filter(|attempt| attempt.state == AttemptState::Done && !attempt.is_relay)
        {
            let (estimated_us, observed_us) = &mut estimated_and_observed_us[attempt.fragment.index()];
            *estimated_us += (attempt.cost_us as f64 - f64::from(FIXED_COST_US)).max(0.0);
            let cpu_us = attempt.usage.cpu_us.saturating_sub(attempt.usage.streams_us) as f64;
            *observed_us += (cpu_us - FIXED_INSIDE_US).max(cpu_us / 4.0);
            partials[attempt.fragment.index()] += attempt.usage.partials;
            // Hits and misses say nothing of a processor's speed, and nor do files, whose rows are only guessed.
            let reads_files = self.graph().fragment(attempt.fragment).program.file_scans().next().is_some();
            if !reads_files && attempt.skew_splits == 0 && attempt.usage.partials.hits == 0 {
                let sample =
                    SpeedSample { worker: attempt.worker, cost_us: attempt.cost_us, cpu_us: cpu_us as u64 };
                samples[attempt.fragment.index()].push(sample);
            }
        }
        for samples in samples.iter().filter(|samples| samples.len() > 1) {
            self.workers.coordinator.fleet.tracker().learn_speeds(samples);
        }
        for (fragment, (estimated_us, observed_us)) in (0..).map(FragmentId).zip(estimated_and_observed_us) {
            // A variant with other partitions has an estimate of its own, whose error every run would apply again.
            let is_as_planned = self.graph().fragment(fragment).partitioning
                == self.planned.graph.fragment(fragment).partitioning;
            if is_as_planned && estimated_us >= 1.0 {
                let index = fragment.index();
                let ns_per_row = self.sizes.ns_per_row[index] * observed_us / estimated_us;
                if partials[index].hits == 0 {
                    self.planned.costs.learn(fragment, ns_per_row);
                    self.planned.costs.learn_rate(fragment, ns_per_row, observed_us);
                } else {
                    self.planned.costs.learn_from_hits(fragment, ns_per_row);
                }
                if let Some(fingerprint) = self.planned.fingerprints[index] {
                    self.workers.coordinator.repeats.learn(fingerprint, self.caching[index], partials[index]);
                }
            }
        }
    }
}

/// How each fragment is to use the cache of partials. Their affinities go into `sizes`.
fn advise_on_caching(workers: &Workers, planned: &Planned, sizes: &mut Sizes) -> Vec<Caching> {
    let has_run = planned.has_run.swap(true, Relaxed);
    let advise = |(index, fingerprint): (usize, &Option<Fingerprint>)| {
        let Some(fingerprint) = *fingerprint else {
            return Caching::Off;
        };
        let advice = workers.coordinator.repeats.advise(fingerprint, has_run, sizes.ns_per_row[index]);
        sizes.affinities.extend(advice.affinity.map(|affinity| (FragmentId(index as u16), affinity)));
        if workers.settings.planner.always_cache { Caching::Always } else { advice.caching }
    };
    planned.fingerprints.iter().enumerate().map(advise).collect()
}

impl Drop for QueryExecution {
    fn drop(&mut self) {
        let mut may_wait = FxHashMap::<WorkerId, bool>::default();
        for (attempt, worker) in &self.on_workers {
            let record = &self.live.record().attempts[attempt.0 as usize];
            *may_wait.entry(*worker).or_insert(true) &=
                record.state == AttemptState::Done && record.bytes <= LINGERING_BYTES_MAX;
        }
        let (release, is_wide) = (Release { query: self.live.id }, may_wait.len() > RELEASED_AT_ONCE_MAX);
        for (worker, may_wait) in may_wait {
            let peer = self.workers.coordinator.fleet.peer(worker);
            if is_wide && may_wait { peer.notify_later(&release) } else { peer.notify(&release) }
        }
        let ended_us = self.live.elapsed_us();
        for attempt in
            self.live.record().attempts.iter_mut().filter(|attempt| attempt.state == AttemptState::Running)
        {
            (attempt.state, attempt.ended_us) = (AttemptState::Aborted, Some(ended_us));
        }
    }
}
