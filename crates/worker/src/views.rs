//! Builds materialized views' rollups in the background: one for each view and each large part of its fact table.
//!
//! Each *pass* lists the rollups that the worker should have, deletes the others, and builds missing ones for a
//! bounded time, largest parts first. Nothing waits for it: a query computes from the rows whatever is not built.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use berth_exec::{FragmentPlan, Memory, Request, RunContext};
use berth_planner::views::{Recipe, recipe};
use berth_protocol::members::ViewStatus;
use berth_replication::{HeldView, Replicas};
use berth_storage::{Contents, Part, RollupKey, StoredName};
use berth_types::{Code, Error, ReplicaKey, Result, TableId, batch_bytes};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use crate::settling::Settling;

const PAUSE_BETWEEN_PASSES: Duration = Duration::from_millis(500);
/// A pass starts no more builds after this long, so that it never works for long from an old list.
const PASS_MAX: Duration = Duration::from_secs(2);
/// After a failure that is the worker's own, such as a full disk. One that the rows cause is not tried again.
const RETRY_AFTER: Duration = Duration::from_secs(30);
/// Builds take a quarter of the cores, up to this many. They have threads of their own: under overload, work without a
/// deadline would never run on the queries', and overload is when views are needed.
const BUILDS_AT_ONCE_MAX: usize = 4;
/// Of the memory for queries, for all builds together.
const MEMORY_SHARE: usize = 4;

pub struct Views {
    replicas: Arc<Replicas>,
    memory: Arc<Memory>,
    build_bytes_max: usize,
    builds_at_once: usize,
    builders: Mutex<FxHashMap<TableId, Result<Arc<Builder>>>>,
    missing: Mutex<FxHashMap<RollupKey, Missing>>,
    settling: Mutex<Settling<(ReplicaKey, StoredName)>>,
}

struct Builder {
    recipe: Recipe,
    plan: FragmentPlan,
}

struct Missing {
    /// None for never.
    build_at: Option<Instant>,
    error: Option<Error>,
}

struct Job {
    key: RollupKey,
    part: Part,
    builder: Arc<Builder>,
}

impl Views {
    pub fn new(replicas: Arc<Replicas>, memory: Arc<Memory>, memory_bytes: usize, threads: usize) -> Views {
        let builds_at_once = (threads / 4).clamp(1, BUILDS_AT_ONCE_MAX);
        let build_bytes_max = memory_bytes / MEMORY_SHARE / builds_at_once;
        Views {
            replicas,
            memory,
            build_bytes_max,
            builds_at_once,
            builders: Mutex::default(),
            missing: Mutex::default(),
            settling: Mutex::new(Settling::new()),
        }
    }

    /// Never returns.
    pub async fn keep_building(self: Arc<Self>) {
        let mut is_swept = false;
        loop {
            let (views, sweeps) = (self.clone(), !is_swept && self.replicas.is_complete());
            let jobs = spawn_blocking(move || views.due(sweeps)).await.ok().flatten();
            is_swept |= sweeps && jobs.is_some();
            let (jobs, began) = (jobs.unwrap_or_default(), Instant::now());
            let in_time = stream::iter(jobs).take_while(|_| std::future::ready(began.elapsed() < PASS_MAX));
            let builds = in_time.map(|job| {
                let views = self.clone();
                spawn_blocking(move || views.build(&job))
            });
            builds.buffer_unordered(self.builds_at_once).count().await;
            tokio::time::sleep(PAUSE_BETWEEN_PASSES.saturating_sub(began.elapsed())).await;
        }
    }

    /// Blocks.
    pub fn statuses(&self) -> Vec<ViewStatus> {
        let status = |held: &HeldView| {
            let mut status = ViewStatus { view: held.id, ..ViewStatus::default() };
            let builder = match self.builder(held) {
                Ok(builder) => builder,
                Err(error) => return ViewStatus { error: Some(error.message), ..status },
            };
            for (key, part) in wanted(held, &builder) {
                status.source_rows += part.stored_rows();
                if let Some(size) = self.replicas.rollups().size(&key) {
                    status.built_source_rows += part.stored_rows();
                    (status.rows, status.bytes) = (status.rows + size.rows, status.bytes + size.bytes);
                } else if let Some(Missing { error: Some(error), .. }) = self.missing.lock().get(&key) {
                    status.error = Some(error.message.clone());
                }
            }
            status
        };
        self.replicas.views().iter().flatten().map(status).collect()
    }

    /// Takes up what is on disk, deletes what is not wanted, and gives what is to be built now.
    fn due(&self, sweeps: bool) -> Option<Vec<Job>> {
        let (views, rollups, now) = (self.replicas.views()?, self.replicas.rollups(), Instant::now());
        self.builders.lock().retain(|id, _| views.iter().any(|held| held.id == *id));
        let (mut all, mut jobs, mut settling) = (FxHashSet::default(), Vec::new(), self.settling.lock());
        for held in &views {
            let Ok(builder) = self.builder(held) else { continue };
            for (key, part) in wanted(held, &builder) {
                let (replica, name) = (key.replica, key.part);
                let is_settled = settling.is_settled((replica, name.stored), name.deleted, now);
                if !all.insert(key) || rollups.size(&key).is_some() {
                    continue;
                }
                let known = self.missing.lock().get(&key).map(|missing| missing.build_at);
                if known.is_none() {
                    if rollups.reopen(&key) {
                        continue;
                    }
                    self.missing.lock().insert(key, Missing { build_at: Some(now), error: None });
                }
                if is_settled && known.unwrap_or(Some(now)).is_some_and(|at| at <= now) {
                    jobs.push(Job { key, part, builder: builder.clone() });
                }
            }
        }
        settling.forget_unseen(now);
        self.missing.lock().retain(|key, _| all.contains(key));
        if let Err(error) =
            rollups.keep_only(&all).and_then(|()| if sweeps { rollups.sweep() } else { Ok(()) })
        {
            tracing::warn!(%error, "cannot delete rollups that are no longer wanted");
        }
        // A part's rollups are built one after the other, while its columns are in the cache.
        jobs.sort_by_key(|job| std::cmp::Reverse((job.part.stored_rows(), job.part.stored_name())));
        Some(jobs)
    }

    fn builder(&self, held: &HeldView) -> Result<Arc<Builder>> {
        let make = || {
            let recipe = recipe(&held.view)?;
            Ok(Arc::new(Builder { plan: FragmentPlan::decode(&recipe.program.plan)?, recipe }))
        };
        self.builders.lock().entry(held.id).or_insert_with(make).clone()
    }

    fn build(&self, job: &Job) {
        let outcome = futures::executor::block_on(self.rows(job))
            .and_then(|rows| self.replicas.rollups().write(&job.key, &job.builder.recipe.table, &rows));
        let mut missing = self.missing.lock();
        let Err(error) = outcome else {
            missing.remove(&job.key);
            return;
        };
        let may_pass =
            matches!(error.code, Code::Busy | Code::DiskFull | Code::Unavailable | Code::OutOfMemory);
        let build_at = may_pass.then(|| Instant::now() + RETRY_AFTER);
        missing.insert(job.key, Missing { build_at, error: Some(error) });
    }

    async fn rows(&self, Job { part, builder, .. }: &Job) -> Result<RecordBatch> {
        let context =
            RunContext { memory: self.memory.query(self.build_bytes_max), cancel: CancellationToken::new() };
        let (replicas, contents) = (self.replicas.clone(), Contents::of([part.clone()]));
        let scan = builder.recipe.program.scans().next().expect("a recipe scans its table").clone();
        let open = move |Request { runtime_filters, .. }| {
            let mut scanner = replicas.scan([contents.clone()], &scan).through(runtime_filters);
            stream::poll_fn(move |context| scanner.poll_next(context)).boxed()
        };
        let (mut output, mut reservation) =
            (builder.plan.run(open, None, &context)?, context.memory.reserve());
        let (schema, mut batches) = (builder.recipe.table.schema(), Vec::new());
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

fn wanted(held: &HeldView, builder: &Builder) -> impl Iterator<Item = (RollupKey, Part)> {
    held.buckets.iter().flat_map(|bucket| RollupKey::all(builder.recipe.id, bucket))
}
