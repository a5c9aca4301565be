//! Builds materialized views' rollups in the background: one for each view and each large part of its fact table.
//!
//! Each *pass* lists the rollups that the worker should have, deletes the others, stops their builds, and begins missing
//! ones for a bounded time, largest parts first. Nothing waits for it: a query computes from the rows whatever is not built.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use berth_exec::{FragmentPlan, Memory, Request, RunContext};
use berth_partials::{RollupKey, Rollups};
use berth_protocol::members::ViewStatus;
use berth_protocol::query::Urgency;
use berth_replication::{HeldView, Replicas};
use berth_storage::{Contents, DiskAccount, Part, StoredName};
use berth_types::{Code, Error, Recipe, ReplicaKey, Result, RollupId, Share, TableId, batch_bytes};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::cpu::Cpu;
use crate::run_queue::STACK_BYTES;
use crate::settling::Settling;
use crate::turns::{self, Decision, Turn};

const PAUSE_BETWEEN_PASSES: Duration = Duration::from_millis(500);
/// A pass starts no more builds after this long, so that it never works for long from an old list.
const PASS_MAX: Duration = Duration::from_secs(2);
const ERASE_EVERY: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// After a failure that is the worker's own, such as a full disk. One that the rows cause is not tried again.
const RETRY_AFTER: Duration = Duration::from_secs(30);
/// A view whose builds so many runs in a row have not outlived may be what ends them. It is left alone for a while.
const INTERRUPTIONS_MAX: u64 = 2;
const SUSPECTED_FOR: Duration = Duration::from_secs(600);
/// Builds take a quarter of the cores, up to this many. They have a share of their own, since overload is when views
/// are needed.
const BUILDS_AT_ONCE_MAX: usize = 4;
/// Of the memory for queries, for all those builds together.
const MEMORY_SHARE: usize = 4;
/// Larger recipes are fetched for each build, so that what a worker holds does not depend on the views that there are.
const RECIPES_KEPT: usize = 256;
const KEPT_RECIPE_BYTES_MAX: usize = 32 << 10;

pub struct Views {
    replicas: Arc<Replicas>,
    rollups: Arc<Rollups>,
    /// When outdated rollups are next to be erased, since a purge is or was being swept.
    erase_at: Mutex<Option<Instant>>,
    memory: Arc<Memory>,
    cpu: Arc<Cpu>,
    build_bytes_max: usize,
    builds_at_once: usize,
    started_at: Instant,
    recipes: Cache<(TableId, RollupId), Bytes>,
    missing: Mutex<FxHashMap<RollupKey, Missing>>,
    /// Of the views that have any.
    slowness: Mutex<FxHashMap<TableId, Duration>>,
    settling: Mutex<Settling<(ReplicaKey, StoredName)>>,
}

struct Missing {
    /// None for never.
    build_at: Option<Instant>,
    error: Option<Error>,
}

struct Job {
    view: TableId,
    rollup: RollupId,
    key: RollupKey,
    part: Part,
}

#[derive(Default)]
struct Pass {
    jobs: VecDeque<Job>,
    is_swept: bool,
}

struct Running {
    view: TableId,
    key: RollupKey,
    began: Instant,
    cancel: CancellationToken,
}

impl Views {
    pub fn new(
        replicas: Arc<Replicas>,
        rollups: Arc<Rollups>,
        memory: Arc<Memory>,
        memory_bytes: usize,
        cpu: Arc<Cpu>,
    ) -> Views {
        let builds_at_once = (cpu.threads() / 4).clamp(1, BUILDS_AT_ONCE_MAX);
        let build_bytes_max = memory_bytes / MEMORY_SHARE / builds_at_once;
        Views {
            replicas,
            rollups,
            erase_at: Mutex::default(),
            memory,
            cpu,
            build_bytes_max,
            builds_at_once,
            started_at: Instant::now(),
            recipes: Cache::new(RECIPES_KEPT),
            missing: Mutex::default(),
            slowness: Mutex::default(),
            settling: Mutex::new(Settling::new()),
        }
    }

    /// Never returns.
    pub async fn keep_building(self: Arc<Self>) {
        let (mut is_swept, mut running, mut builds) = (false, Vec::<Running>::new(), FuturesUnordered::new());
        loop {
            let (views, sweeps) = (self.clone(), !is_swept && self.replicas.is_complete());
            let mut pass = spawn_blocking(move || views.due(sweeps)).await.ok().flatten().unwrap_or_default();
            is_swept |= pass.is_swept;
            running
                .iter()
                .filter(|it| !self.missing.lock().contains_key(&it.key))
                .for_each(|it| it.cancel.cancel());
            pass.jobs.retain(|job| running.iter().all(|it| it.key != job.key));
            let began = Instant::now();
            while began.elapsed() < if pass.jobs.is_empty() { PAUSE_BETWEEN_PASSES } else { PASS_MAX } {
                while let Some(job) = self.next_job(&mut pass.jobs, &running) {
                    let (cancel, key) = (CancellationToken::new(), job.key);
                    running.push(Running {
                        view: job.view,
                        key,
                        began: Instant::now(),
                        cancel: cancel.clone(),
                    });
                    builds.push(tokio::spawn(self.clone().build(job, cancel)).map(move |_| key));
                }
                let rest = PAUSE_BETWEEN_PASSES.saturating_sub(began.elapsed());
                tokio::select! {
                    Some(ended) = builds.next() => running.retain(|it| it.key != ended),
                    () = sleep(if running.is_empty() && pass.jobs.is_empty()  { rest } else { LOOK_EVERY }) => {}
                }
            }
        }
    }

    /// One that may start now. It may stop a build instead, to make way for one.
    fn next_job(&self, jobs: &mut VecDeque<Job>, running: &[Running]) -> Option<Job> {
        let turn = |it: &Running| Turn {
            view: it.view,
            elapsed: it.began.elapsed(),
            is_stopping: it.cancel.is_cancelled(),
        };
        let (turns, slowness) = (Vec::from_iter(running.iter().map(turn)), self.slowness.lock());
        let is_slow =
            |view| turns.iter().any(|turn| turn.view == view && !turns::slowness(turn.elapsed).is_zero());
        // A view that has turned out slow in this pass is not yet last in the list.
        let is_quick = |job: &Job| !slowness.contains_key(&job.view) && !is_slow(job.view);
        let is_idle = |job: &Job| turns.iter().all(|turn| turn.view != job.view);
        let position = jobs.iter().position(is_quick).or_else(|| jobs.iter().position(is_idle)).unwrap_or(0);
        let view = jobs.get(position)?.view;
        match turns::decide(
            view,
            slowness.get(&view).copied().unwrap_or_default(),
            &turns,
            self.builds_at_once,
        ) {
            Decision::Start => return jobs.remove(position),
            Decision::Stop(turn) => running[turn].cancel.cancel(),
            Decision::Wait => {}
        }
        None
    }

    /// Blocks.
    pub fn statuses(&self) -> Vec<ViewStatus> {
        let status = |held: &HeldView| {
            let mut status =
                ViewStatus { view: held.id, fact_table: Some(held.fact_table), ..ViewStatus::default() };
            for (key, part) in wanted(held, held.rollup?) {
                status.source_rows += part.stored_rows();
                if let Some(size) = self.rollups.size(&key) {
                    status.built_source_rows += part.stored_rows();
                    (status.rows, status.bytes) = (status.rows + size.rows, status.bytes + size.bytes);
                } else if let Some(Missing { error: Some(error), .. }) = self.missing.lock().get(&key) {
                    status.error = Some(error.message.clone());
                }
            }
            Some(status)
        };
        self.replicas.views().iter().flatten().filter_map(status).collect()
    }

    /// Takes up what is on disk, deletes what is not wanted, and gives what is to be built now.
    fn due(&self, sweeps: bool) -> Option<Pass> {
        let (views, rollups, now) = (self.replicas.views()?, &self.rollups, Instant::now());
        let (mut all, mut jobs, mut settling) = (FxHashSet::default(), Vec::new(), self.settling.lock());
        for held in &views {
            let Some(rollup) = held.rollup else { continue };
            for (key, part) in wanted(held, rollup) {
                let (replica, name) = (key.replica, key.part);
                let is_settled = settling.is_settled((replica, name.stored), name.deleted, now);
                if !all.insert(key) || rollups.size(&key).is_some() {
                    continue;
                }
                if !self.missing.lock().contains_key(&key) {
                    if rollups.reopen(&key) {
                        continue;
                    }
                    self.missing.lock().insert(key, self.newly_missing(rollup, now));
                }
                let build_at = self.missing.lock().get(&key).and_then(|missing| missing.build_at);
                if is_settled && build_at.is_some_and(|at| at <= now) {
                    jobs.push(Job { view: held.id, rollup, key, part });
                }
            }
        }
        settling.forget_unseen(now);
        self.missing.lock().retain(|key, _| all.contains(key));
        // The files of a view that has yet to be compiled have not been taken up.
        let sweeps = sweeps && views.iter().all(|held| held.rollup.is_some());
        let swept =
            if sweeps { rollups.sweep(views.iter().filter_map(|held| held.rollup), &all) } else { Ok(()) };
        let erases = self.erase_at.lock().take_if(|at| *at <= now).is_some() || sweeps;
        if self.replicas.is_sweeping() {
            self.erase_at.lock().get_or_insert(now + ERASE_EVERY);
        }
        if let Err(error) = swept.and(rollups.keep_only(&all, erases, &self.replicas.purged()?)) {
            tracing::warn!(%error, "cannot delete rollups that are no longer wanted");
        }
        self.slowness.lock().retain(|id, _| views.iter().any(|held| held.id == *id));
        let slowness = self.slowness.lock().clone();
        // A part's rollups are built one after the other, while its columns are in the cache.
        jobs.sort_by_key(|job| {
            (slowness.get(&job.view), Reverse((job.part.stored_rows(), job.part.stored_name())))
        });
        Some(Pass { jobs: jobs.into(), is_swept: sweeps })
    }

    fn newly_missing(&self, rollup: RollupId, now: Instant) -> Missing {
        if self.rollups.interruptions(rollup) < INTERRUPTIONS_MAX {
            return Missing { build_at: Some(now), error: None };
        }
        let error =
            Code::Unavailable.error("a worker ended twice while building it, and will try again later");
        Missing { build_at: Some(self.started_at + SUSPECTED_FOR), error: Some(error) }
    }

    async fn build(self: Arc<Self>, job: Job, cancel: CancellationToken) {
        // Without its recipe, it is due again in the next pass.
        let Some(Ok(recipe)) = cancel.run_until_cancelled(self.recipe(&job)).await else { return };
        let (Job { view, rollup, key, part }, began) = (job, Instant::now());
        let (views, token, (done, outcome)) = (self.clone(), cancel.clone(), oneshot::channel());
        let work = move || {
            let rollups = &views.rollups;
            let build = || {
                let urgency = Urgency {
                    deadline_in_us: 0,
                    is_background: false,
                    is_batch_if_long: false,
                    share: Share::SUMMARIES,
                };
                let (account, builder) = (views.cpu.open_account(urgency, Arc::default()), views.clone());
                let rows = async move { (builder.rows(&recipe, part, token).await, recipe) };
                let (rows, recipe) = futures::executor::block_on(views.cpu.spawn(account, rows))?;
                rollups.write(&key, &recipe.table, &rows?)
            };
            let built = rollups.while_building(rollup, || catch_unwind(AssertUnwindSafe(build)));
            done.send(built.unwrap_or_else(|panic| Err(Error::from_panic(panic))))
        };
        let outcome =
            match std::thread::Builder::new().name("rollup".into()).stack_size(STACK_BYTES).spawn(work) {
                Ok(_) => outcome.await.map_err(Error::internal).flatten(),
                Err(cause) => Err(Code::Busy.error(format!("cannot start a thread: {cause}"))),
            };
        match turns::slowness(began.elapsed()) {
            Duration::ZERO => self.slowness.lock().remove(&view),
            slowness => self.slowness.lock().insert(view, slowness),
        };
        match outcome {
            Ok(()) => _ = self.missing.lock().remove(&key),
            Err(_) if cancel.is_cancelled() => {}
            Err(error) => {
                let may_pass =
                    matches!(error.code, Code::Busy | Code::DiskFull | Code::Unavailable | Code::OutOfMemory);
                let build_at = may_pass.then(|| Instant::now() + RETRY_AFTER);
                self.missing.lock().insert(key, Missing { build_at, error: Some(error) });
            }
        }
    }

    async fn recipe(&self, &Job { view, rollup, .. }: &Job) -> Result<Recipe> {
        if let Some(encoded) = self.recipes.get(&(view, rollup)) {
            return postcard::from_bytes(&encoded).map_err(Error::internal);
        }
        let recipe = self.replicas.recipe(view, rollup).await?;
        let encoded = postcard::to_stdvec(&recipe).map_err(Error::internal)?;
        if encoded.len() <= KEPT_RECIPE_BYTES_MAX {
            self.recipes.insert((view, rollup), encoded.into());
        }
        Ok(recipe)
    }

    async fn rows(&self, recipe: &Recipe, part: Part, cancel: CancellationToken) -> Result<RecordBatch> {
        let context = RunContext { memory: self.memory.query(self.build_bytes_max), cancel };
        let (replicas, contents) = (self.replicas.clone(), Contents::of([part]));
        let scan = recipe.program.scans().next().expect("a recipe scans its table").clone();
        let disk = Arc::new(DiskAccount::of(Share::SUMMARIES, true));
        let open = move |Request { runtime_filters, .. }| {
            let mut scanner =
                replicas.scan([contents.clone()], &scan).through(runtime_filters).charged_to(disk.clone());
            stream::poll_fn(move |context| scanner.poll_next(context)).boxed()
        };
        let plan = FragmentPlan::decode(&recipe.program.plan)?;
        let (mut output, mut reservation) = (plan.run(open, None, &context)?, context.memory.reserve());
        let (schema, mut batches) = (recipe.table.schema(), Vec::new());
        while let Some(batch) = output.try_next().await? {
            // They are copied once to be joined, and again to be sorted.
            reservation.try_grow(3 * batch_bytes(&batch))?;
            batches.push(
                RecordBatch::try_new(schema.clone(), batch.columns().to_vec()).map_err(Error::internal)?,
            );
        }
        concat_batches(&schema, &batches).map_err(Error::internal)
    }
}

fn wanted(held: &HeldView, rollup: RollupId) -> impl Iterator<Item = (RollupKey, Part)> {
    held.buckets.iter().flat_map(move |bucket| RollupKey::all(rollup, bucket))
}
