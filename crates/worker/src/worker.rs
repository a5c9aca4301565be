//! A worker's parts, and its answers to coordinators' calls.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use berth_exec::{Memory, Profile, Transit};
use berth_protocol::members::ListViews;
use berth_protocol::query::{
    Abort, Done, Failure, Fetch, Life, Page, Release, Renewal, Renewed, Report, Run, Usage, WorkerLoad,
};
use berth_replication::Replicas;
use berth_rpc::{Backlog, Network, Router, Server, Unsent};
use berth_scheduler::load::Burden;
use berth_scheduler::tuning::lease::{RENEW_EVERY, TERM};
use berth_storage::DiskAccount;
use berth_telemetry::gauge;
use berth_types::{Code, Incarnation, Result};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use crate::attempt::{self, Attempt, AttemptOutput, Finished};
use crate::calm::CalmMark;
use crate::cpu::Cpu;
use crate::fetch;
use crate::listing::{Entry, Kind, Listing};
use crate::metrics::Metrics;
use crate::plan_cache::PlanCache;
use crate::queries::{Materialized, Queries, Registration};
use crate::resources::Resources;
use crate::slots::AllSlots;
use crate::summaries;
use crate::views::Views;

/// Admission keeps the count far below this.
const LISTED_MAX: usize = 20_000;
/// Of the room beyond its limits, what a seal may count on for one long row. The rest is the process's own.
const LONG_ROW_ROOM_BYTES: usize = 128 << 20;
/// Batch work keeps its memory while it sits out a peak. So a share that serves dashboards has so many times its part.
const DASHBOARDS_MEMORY_WEIGHT: u32 = 8;
const EXPIRE_EVERY: Duration = Duration::from_millis(500);

pub struct Config {
    pub name: String,
    pub zone: String,
    pub data_dir: PathBuf,
    pub advertise: SocketAddr,
    pub threads: usize,
    /// For all queries together, their exchange buffers included. One query may have half.
    pub memory_bytes: usize,
    pub cache_bytes: usize,
    /// Whether the process has grown well past those two, by what the kernel says.
    pub is_overgrown: fn() -> bool,
    pub coordinators: watch::Receiver<Vec<SocketAddr>>,
}

/// One worker process.
pub struct Worker {
    pub(crate) resources: Arc<Resources>,
    pub(crate) listing: Arc<Listing>,
    pub(crate) registry: Registry,
    queries: Arc<Queries>,
    views: Arc<Views>,
    memory: Arc<Memory>,
    memory_bytes: u64,
    is_draining: AtomicBool,
    follows_a_calm_end: bool,
    /// When each coordinator last renewed its lease.
    lessees: Mutex<Vec<(SocketAddr, Instant)>>,
}

impl Worker {
    /// The runtime that calls this does the worker's I/O, for which one thread is enough.
    pub async fn start(config: Config, server: Server, network: Network) -> Result<Arc<Worker>> {
        let (data_dir, threads) = (config.data_dir.clone(), config.threads);
        let worker = Arc::new(Worker::open(config, network)?);
        let mut router = worker.router();
        berth_backup::Agent::route(worker.resources.replicas.clone(), data_dir, threads, &mut router);
        tokio::spawn(server.serve(router));
        tokio::spawn(worker.resources.replicas.clone().maintain());
        tokio::spawn(worker.clone().expire_leases());
        tokio::spawn(worker.views.clone().keep_building());
        tokio::spawn(summaries::keep_up(worker.resources.clone()));
        Ok(worker)
    }

    /// Tells coordinators to place work elsewhere, and returns when what is here has ended.
    pub async fn drain(&self) {
        self.is_draining.store(true, Relaxed);
        // Every coordinator hears of it in the reply to its next renewal.
        tokio::time::sleep(RENEW_EVERY.mul_f32(1.2)).await;
        while self.listing.len() > 0 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    pub fn instances_started(&self) -> u64 {
        self.resources.metrics.instances.get()
    }

    fn open(config: Config, network: Network) -> Result<Worker> {
        let Config {
            name,
            zone,
            data_dir,
            advertise,
            threads,
            memory_bytes,
            cache_bytes,
            is_overgrown,
            coordinators,
        } = config;
        let spill_directory = data_dir.join("spill");
        let cores = threads as u32;
        let replicas = Replicas::open(
            berth_replication::Config {
                name: name.clone(),
                zone,
                address: advertise,
                cores,
                data_dir: data_dir.clone(),
                cache_bytes,
                coordinators,
            },
            network.clone(),
        )?;
        let mark = CalmMark::within(&spill_directory);
        let follows_a_calm_end = mark.was_left();
        // Whatever an earlier process spilled belongs to queries that have ended.
        let _ = std::fs::remove_dir_all(&spill_directory);
        let store = replicas.store().clone();
        store.limit_rows(memory_bytes + cache_bytes + LONG_ROW_ROOM_BYTES);
        let memory = Memory::keeping_free(memory_bytes, spill_directory, move || store.reserve_bytes())?;
        let memory = Arc::new(memory.full_while(is_overgrown));
        tokio::spawn(mark.keep(is_overgrown));
        let used = memory.clone();
        // Beside other shares, operators spill from half.
        let cpu = Cpu::new(threads, move || used.used_bytes() > memory_bytes / 8 * 3);
        let (listing, metrics) = (Arc::<Listing>::default(), Metrics::default());

        let mut registry = berth_telemetry::registry();
        let summaries = summaries::open(&data_dir, network.build(), &memory, memory_bytes, &mut registry);
        metrics.register(&mut registry);
        replicas.register_metrics(&mut registry);
        let (listed, used, meter) = (listing.clone(), memory.clone(), cpu.clone());
        gauge(&mut registry, "berth_instances_and_buffers", "What queries hold here", move || {
            listed.len() as f64
        });
        let cached = summaries.clone();
        gauge(&mut registry, "berth_query_memory_bytes", "Memory reserved by queries", move || {
            used.used_bytes().saturating_sub(cached.memory_bytes()) as f64
        });
        let used = memory.clone();
        gauge(
            &mut registry,
            "berth_transit_bytes",
            "Memory of queries' plans, and of rows on their way",
            move || used.transit_bytes() as f64,
        );
        gauge(&mut registry, "berth_slowdown", "Busy time over CPU time", move || meter.slowdown().into());

        let (plan_cache, spill_disk) = (PlanCache::new(), memory.disk().expect("it was given one"));
        let rollups = summaries::open_rollups(&data_dir, network.build(), &replicas);
        let views = Arc::new(Views::new(
            replicas.clone(),
            rollups.clone(),
            memory.clone(),
            memory_bytes,
            cpu.clone(),
        ));
        let resources = Resources {
            name,
            network,
            replicas,
            cpu,
            slots: AllSlots::new(memory_bytes, threads),
            plan_cache,
            summaries,
            rollups,
            spill_disk,
            metrics,
            memory_queue: Default::default(),
            page_queue: Default::default(),
            plan_queue: Default::default(),
            is_overgrown,
        };
        Ok(Worker {
            resources: Arc::new(resources),
            listing,
            registry,
            queries: Queries::new(),
            views,
            memory,
            memory_bytes: memory_bytes as u64,
            is_draining: AtomicBool::new(false),
            follows_a_calm_end,
            lessees: Mutex::default(),
        })
    }

    fn router(self: &Arc<Self>) -> Router {
        let mut router = Router::default();
        self.resources.replicas.route(&mut router);
        summaries::route(self.resources.summaries.clone(), &mut router);
        let worker = self.clone();
        router.on(move |run: Run| worker.run(run));
        let worker = self.clone();
        router.on_large(move |fetch: Fetch, backlog| worker.clone().fetch(fetch, backlog.clone()));
        let (queries, began, follows_a_calm_end) =
            (self.queries.clone(), Instant::now(), self.follows_a_calm_end);
        router.on(move |Abort { query, attempt }| {
            queries.abort(query, attempt);
            async move { Life { age: began.elapsed(), follows_a_calm_end } }
        });
        let queries = self.queries.clone();
        router.on(move |Release { query }| {
            queries.release(query);
            async {}
        });
        let worker = self.clone();
        router.on(move |renewal: Renewal| std::future::ready(worker.renew(renewal)));
        let views = self.views.clone();
        router.on(move |_: ListViews| {
            let views = views.clone();
            async { tokio::task::spawn_blocking(move || views.statuses()).await.unwrap_or_default() }
        });
        router
    }

    fn renew(&self, Renewal { cluster, worker, coordinator, from, renew }: Renewal) -> Option<Renewed> {
        if !self.resources.replicas.hear_from(coordinator, cluster) || worker != self.resources.name {
            return None;
        }
        let (load, progress) = (self.load(renew.coordinator), self.listing.progress_for(renew.coordinator));
        self.queries.renew(renew);
        let mut lessees = self.lessees.lock();
        lessees.retain(|(address, renewed)| *address != from && renewed.elapsed() < TERM);
        let others = lessees.iter().map(|(address, _)| *address).collect();
        lessees.push((from, Instant::now()));
        Some(Renewed { load, progress, others })
    }

    /// Takes the attempt's slot before it returns, so that an abort that follows finds it.
    fn run(self: &Arc<Self>, run: Run) -> impl Future<Output = Report> + use<> {
        let mut share = run.limits.urgency.share;
        if !run.limits.urgency.is_batch_if_long {
            share.limits.weight = share.limits.weight.saturating_mul(DASHBOARDS_MEMORY_WEIGHT);
        }
        let memory_bytes_max = run
            .limits
            .memory_bytes_max
            .unwrap_or(self.memory_bytes / 2)
            .min(share.limits.memory_bytes(self.memory_bytes));
        let registration = match self.listing.len() < LISTED_MAX {
            true => self
                .queries
                .enter(run.query, run.attempt, || self.memory.query_in(share, memory_bytes_max as usize)),
            false => None,
        };
        let (worker, coordinator) = (self.clone(), run.query.coordinator);
        let admitted = registration
            .ok_or_else(|| self.refusal("has too many instances, or the query has ended"))
            .and_then(|registration| {
                Ok((attempt::admit(&run, &registration.shared.memory)?, run, registration))
            });
        async move {
            let outcome = match admitted {
                Ok((orders, run, registration)) => {
                    worker.attempt(run, orders, registration, memory_bytes_max).await
                }
                Err(refusal) => Err(refusal),
            };
            Report { outcome, load: worker.load(coordinator) }
        }
    }

    async fn attempt(
        self: &Arc<Self>,
        run: Run,
        orders: Transit,
        registration: Registration,
        memory_bytes_max: u64,
    ) -> Result<Done, Failure> {
        let began = Instant::now();
        self.resources.metrics.instances.inc();
        let threads = self.resources.cpu.threads() as u32;
        let Burden { cost_us, background_us } =
            Burden::new(run.cost_us, run.limits.urgency.is_background, threads);
        let entry = Entry {
            query: run.query,
            fragment: run.fragment,
            attempt: run.attempt,
            kind: Kind::Instance { cost_us, background_us },
        };
        let attempt = Arc::new(Attempt {
            footers: Arc::default(),
            divisions: Mutex::default(),
            worker: self.resources.clone(),
            memory: registration.shared.memory.clone(),
            memory_bytes_max,
            memory_lock: registration.shared.memory_lock.clone(),
            account: self.resources.cpu.open_account_for(
                &run,
                registration.shared.cpu_us.clone(),
                &registration.unwanted,
            ),
            disk: Arc::new(DiskAccount::of(run.limits.urgency.share, run.limits.urgency.is_background)),
            cancel: registration.cancel.clone(),
            profile: run.is_profiled.then(Profile::default),
            scanned_rows: AtomicU64::new(0),
            scanned_bytes: AtomicU64::new(0),
            streams_us: AtomicU64::new(0),
            partials: Default::default(),
            written: Default::default(),
            listed: self.listing.add(entry),
            orders: orders.into(),
            run,
        });
        attempt.listed.show_time_of(&attempt.account);
        let running = self.resources.cpu.spawn(attempt.account.clone(), attempt.clone().finish());
        let running = self.resources.replicas.unless_stuck_on_disk(running, || attempt.account.used_us());
        let ended = attempt.cancel.run_until_cancelled(running).await;
        let (cpu_us, scanned_rows) = (attempt.account.used_us(), attempt.scanned_rows.load(Relaxed));
        self.resources.metrics.cpu_seconds.inc_by(cpu_us as f64 / 1e6);
        self.resources.metrics.scanned_rows.inc_by(scanned_rows);
        let partials = *attempt.partials.lock();
        self.resources.metrics.count_partials(partials);

        // A fragment plan that saw the cancel ends in an error, which is no fault of the query's.
        let stopped = || self.refusal("stopped the attempt: it was aborted, or its lease ran out");
        let ended = ended.filter(|_| !attempt.cancel.is_cancelled()).ok_or_else(stopped)?;
        let Finished { output_stats, output, drivers, is_result } = ended.map_err(Failure::Worker)???;
        let mut cursors = Vec::new();
        let inline = match output {
            AttemptOutput::Inline(rows) => rows,
            AttemptOutput::Materialized(buffer) => {
                if is_result {
                    cursors = buffer.cursors(fetch::PAGE_BYTES);
                }
                let kind = Kind::Buffer { rows: output_stats.rows, bytes: output_stats.bytes };
                let _listed = self.listing.add(Entry { kind, ..entry });
                let is_kept =
                    registration.keep(Materialized { buffer, account: attempt.account.clone(), _listed });
                is_kept.then_some(None).ok_or_else(stopped)?
            }
        };
        let usage = Usage {
            cpu_us,
            streams_us: attempt.streams_us.load(Relaxed),
            wall_us: began.elapsed().as_micros() as u64,
            scanned_rows,
            scanned_bytes: attempt.scanned_bytes.load(Relaxed),
            memory_bytes: attempt.memory.peak_bytes() as u64,
            drivers: drivers as u32,
            partials,
        };
        let operators = attempt.profile.as_ref().map(Profile::operators).unwrap_or_default();
        Ok(Done { output_stats, inline, cursors, usage, operators })
    }

    async fn fetch(self: Arc<Self>, fetch: Fetch, backlog: Backlog) -> (Option<Page>, Option<Unsent>) {
        let Some(materialized) = self.queries.materialized(fetch.query, fetch.attempt) else {
            return (None, None);
        };
        let serving = fetch::serve(&self.resources.cpu, materialized, fetch, self.memory.query(0), backlog);
        let served = self.resources.replicas.unless_stuck_on_disk(serving, || 0).await.flatten();
        let served =
            served.inspect_err(|error| tracing::warn!(%error, "a materialized output cannot be read"));
        served.ok().flatten().unzip()
    }

    fn refusal(&self, why: &str) -> Failure {
        Failure::Worker(Code::Unavailable.error(format!("{} {why}", self.resources.name)))
    }

    fn load(&self, asker: Incarnation) -> WorkerLoad {
        let others = self.listing.backlog_of_others(asker);
        WorkerLoad {
            others_us: others.cost_us,
            others_background_us: others.background_us,
            slowdown: self.resources.cpu.slowdown(),
            is_draining: self.is_draining.load(Relaxed),
            has_failed_disk: self.resources.replicas.check_disk().is_err(),
            has_stalled_disk: self.resources.replicas.is_disk_stalled(),
            is_out_of_touch: self.resources.replicas.check_heartbeats().is_err(),
            is_refilling: self.resources.replicas.is_refilling(),
        }
    }

    async fn expire_leases(self: Arc<Self>) {
        loop {
            let (began, pause) = (Instant::now(), self.queries.next_expiry().max(EXPIRE_EVERY));
            tokio::time::sleep(pause).await;
            if began.elapsed() > pause + EXPIRE_EVERY / 2 {
                // This process was starved or paused, and renewals may be waiting in its sockets.
                tokio::time::sleep(EXPIRE_EVERY).await;
            }
            let queries = self.queries.expire();
            if queries > 0 {
                self.resources.metrics.expired.inc_by(queries as u64);
                tracing::warn!(queries, "freed the queries of a coordinator that has gone quiet");
            }
        }
    }
}
