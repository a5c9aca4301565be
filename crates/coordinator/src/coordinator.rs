//! A coordinator's parts, and how it starts and stops.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::RecordBatch;
use berth_catalog::{Catalog, Presence};
use berth_controller::Controller;
use berth_exec::Memory;
use berth_rpc::{Network, Router, Server};
use berth_scheduler::admission::AdmissionLimits;
use berth_scheduler::placement::Health;
use berth_telemetry::gauge;
use berth_types::{Error, Incarnation, Result};
use berth_writer::Writer;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::runtime::Handle;

use crate::admission::Admission;
use crate::authors::Authors;
use crate::callers::Callers;
use crate::client_memory::{Quota, Quotas};
use crate::coalescing::Flights;
use crate::compilations::Compilations;
use crate::dashboards::Dashboards;
use crate::descriptions::Descriptions;
use crate::fleet::Fleet;
use crate::freshness::Freshness;
use crate::health_check::HealthCheck;
use crate::history::History;
use crate::history_queue::Queue;
use crate::lookups::Lookups;
use crate::metrics::{Metrics, WriteMetrics};
use crate::planners::Planners;
use crate::plans::Plans;
use crate::proofs::Proofs;
use crate::records::Records;
use crate::repeats::Repeats;
use crate::sessions::Sessions;

/// Decoding and running a fragment plan recurse over it.
const STACK_BYTES: usize = 64 << 20;
/// Compiled views may take this part of its memory.
const MEMORY_OVER_VIEWS: usize = 16;
/// And so may kept plans.
const MEMORY_OVER_PLANS: usize = 16;
const PLANS_BYTES_MAX: usize = 256 << 20;
const PLANS_OVER_DESCRIPTIONS: usize = 16;
const PLANS_OVER_SHARED: usize = 8;

pub struct Config {
    pub name: String,
    pub data_dir: PathBuf,
    pub advertise: SocketAddr,
    pub http: String,
    /// Run with the arguments `planner BYTES`, it must call [`crate::serve_as_planner`].
    pub program: PathBuf,
    /// For planning and merging.
    pub threads: usize,
    /// For loads, kept plans, compiled views, slow planning, all merges, and all that is held for clients, together.
    pub memory_bytes: usize,
    pub limits: Limits,
    pub controller: berth_controller::Config,
    pub writer: berth_writer::Config,
}

#[derive(Debug, Clone)]
pub struct Limits {
    pub statement_timeout: Duration,
    /// What a session gets if it asks for more, or for none.
    pub statement_timeout_max: Duration,
    pub admission: AdmissionLimits,
    pub result_cache_bytes: usize,
    pub keeps_query_history: bool,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            statement_timeout: Duration::from_secs(300),
            statement_timeout_max: Duration::from_secs(24 * 3600),
            admission: AdmissionLimits::default(),
            result_cache_bytes: 64 << 20,
            keeps_query_history: true,
        }
    }
}

/// One coordinator process. Queries come in through [`Coordinator::query`], and commits through its
/// [`Writer`].
pub struct Coordinator {
    pub(crate) incarnation: Incarnation,
    pub(crate) address: SocketAddr,
    pub(crate) network: Network,
    pub(crate) catalog: Catalog,
    pub(crate) controller: Arc<Controller>,
    pub(crate) fleet: Arc<Fleet>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) limits: Limits,
    pub(crate) planners: Arc<Planners>,
    pub(crate) plans: Plans,
    pub(crate) descriptions: Descriptions,
    pub(crate) compilations: Arc<Compilations>,
    pub(crate) repeats: Repeats,
    pub(crate) proofs: Proofs,
    pub(crate) flights: Flights,
    pub(crate) dashboards: Dashboards,
    pub(crate) lookups: Lookups,
    pub(crate) health_check: Arc<HealthCheck>,
    pub(crate) records: Arc<Records>,
    pub(crate) history: History,
    pub(crate) history_queue: Arc<Queue>,
    /// Taken from that queue. Whoever commits holds the lock.
    pub(crate) uncommitted_history: tokio::sync::Mutex<Option<RecordBatch>>,
    pub(crate) callers: Callers,
    pub(crate) sessions: Sessions,
    /// Apart from the threads that do I/O, so that no statement can delay a lease or a cancel.
    pub(crate) compute: Handle,
    pub(crate) memory: Memory,
    quotas: Arc<Quotas>,
    writer: Writer,
    /// The tables and views that queries of PostgreSQL's catalog were told of.
    pub described_tables: Counter,
    registry: Registry,
    write_metrics: WriteMetrics,
    pub(crate) is_draining: AtomicBool,
    /// From most workers, which another coordinator reaches.
    pub(crate) is_cut_off: AtomicBool,
    pub(crate) stands_aside: AtomicBool,
}

impl Coordinator {
    pub async fn start(
        config: Config,
        catalog: Catalog,
        server: Server,
        network: Network,
    ) -> Result<Arc<Coordinator>> {
        let Config {
            name,
            data_dir,
            advertise,
            http,
            program,
            threads,
            memory_bytes,
            limits,
            controller,
            writer,
        } = config;
        let incarnation = Incarnation(rand::random());
        let compute = compute_pool(threads)?;
        let views_bytes = memory_bytes / MEMORY_OVER_VIEWS;
        let plans_bytes = (memory_bytes / MEMORY_OVER_PLANS).min(PLANS_BYTES_MAX);
        let shared_bytes = memory_bytes
            .checked_sub(writer.peak_bytes() + views_bytes + plans_bytes)
            .expect("loads are given a part of the memory");
        let memory = Memory::new(shared_bytes, data_dir.join("spill"))?;
        let quotas = Arc::new(Quotas::new(memory.clone(), (memory_bytes / 2).min(shared_bytes / 5 * 4)));
        let planners = Planners::new(
            program,
            threads,
            (memory.clone(), memory_bytes),
            quotas.clone(),
            limits.admission.wait_max,
        );
        let compilations = Compilations::new(planners.clone(), views_bytes);
        let (fleet, admission) =
            (Fleet::new(network.clone()), Admission::new(limits.admission.clone(), incarnation));
        let flights = Flights::new(limits.admission.waiting_max, limits.result_cache_bytes);
        let controller = Controller::new(catalog.clone(), network.clone(), incarnation, controller);
        let mut registry = berth_telemetry::registry();
        register_gauges(&mut registry, &fleet, &admission, &controller, &catalog);
        let reserved = memory.clone();
        gauge(
            &mut registry,
            "berth_coordinator_reserved_bytes",
            "Held for merges and for clients",
            move || reserved.used_bytes() as f64,
        );
        let described_tables = Counter::default();
        registry.register(
            "berth_described_tables",
            "Tables and views that were gathered for queries of the catalog",
            described_tables.clone(),
        );
        registry.register_collector(Box::new(Freshness::start(catalog.clone())));
        let history_queue = Queue::new(limits.keeps_query_history, &mut registry);
        let (descriptions_bytes, authors_bytes) =
            (plans_bytes / PLANS_OVER_DESCRIPTIONS, plans_bytes / PLANS_OVER_SHARED);
        let authors = Authors::new(
            planners.clone(),
            catalog.clone(),
            (network.clone(), advertise),
            authors_bytes,
            &mut registry,
        );
        let coordinator = Arc::new(Coordinator {
            incarnation,
            address: advertise,
            writer: Writer::new(catalog.clone(), network.clone(), writer),
            records: Records::new(
                name.clone(),
                incarnation,
                Metrics::new(&mut registry),
                history_queue.clone(),
            ),
            history_queue,
            uncommitted_history: Default::default(),
            write_metrics: WriteMetrics::new(&mut registry),
            repeats: Repeats::new(),
            proofs: Proofs::new(&mut registry),
            flights,
            dashboards: Dashboards::default(),
            lookups: Lookups::new(),
            descriptions: Descriptions::new(descriptions_bytes),
            plans: Plans::new(
                (planners.clone(), authors.clone()),
                compilations.clone(),
                compute.clone(),
                plans_bytes - descriptions_bytes - authors_bytes,
                &mut registry,
            ),
            health_check: HealthCheck::start(planners.clone(), compute.clone()),
            quotas,
            limits,
            history: History::default(),
            callers: Callers::default(),
            sessions: Sessions::default(),
            is_draining: AtomicBool::new(false),
            is_cut_off: AtomicBool::new(false),
            stands_aside: AtomicBool::new(false),
            network,
            catalog,
            controller,
            fleet,
            admission,
            planners,
            compilations,
            compute,
            memory,
            described_tables,
            registry,
        });
        coordinator.catalog.announce(Presence { name, incarnation, address: advertise, http }).await;
        coordinator.check_no_old_build_runs().await?;

        let mut router = Router::default();
        coordinator.controller.route(&mut router);
        coordinator.route_peers(&mut router);
        coordinator.route_views(&mut router);
        authors.route(&mut router);
        crate::proxy_fetches::route(coordinator.fleet.clone(), coordinator.memory.clone(), &mut router);
        tokio::spawn(server.serve(router));
        tokio::spawn(coordinator.controller.clone().run());
        tokio::spawn(coordinator.clone().watch_workers());
        tokio::spawn(coordinator.clone().keep_large_read_replicas());
        tokio::spawn(coordinator.clone().share_admission());
        tokio::spawn(coordinator.clone().shut_out_old_builds());
        tokio::spawn(coordinator.clone().watch_builds());
        tokio::spawn(coordinator.clone().watch_reach());
        tokio::spawn(coordinator.clone().keep_history());
        tokio::spawn(coordinator.clone().keep_query_history());
        tokio::spawn(coordinator.clone().keep_views_compiled());
        Ok(coordinator)
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn writer(&self) -> &Writer {
        &self.writer
    }

    pub fn controller(&self) -> &Arc<Controller> {
        &self.controller
    }

    pub fn sessions(&self) -> &Sessions {
        &self.sessions
    }

    pub fn quota(&self, user: &str) -> Quota {
        self.quotas.of(user)
    }

    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    pub fn write_metrics(&self) -> &WriteMetrics {
        &self.write_metrics
    }

    pub fn metrics(&self) -> String {
        berth_telemetry::render(&self.registry)
    }

    /// Stops being ready, and returns when its queries have ended.
    pub async fn drain(&self) {
        self.is_draining.store(true, Relaxed);
        while self.records.live() > 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

/// The pool lasts as long as the process.
fn compute_pool(threads: usize) -> Result<Handle> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder
        .worker_threads(threads)
        .thread_name("compute")
        .on_thread_start(|| berth_exec::on_long_poll(hand_over_tasks))
        .thread_stack_size(STACK_BYTES)
        .enable_time()
        .build();
    Ok(Box::leak(Box::new(runtime.map_err(Error::internal)?)).handle().clone())
}

/// Another thread takes over this one's tasks, if it is given a moment to.
fn hand_over_tasks() -> bool {
    tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(20)));
    true
}

fn register_gauges(
    registry: &mut Registry,
    fleet: &Arc<Fleet>,
    admission: &Arc<Admission>,
    controller: &Arc<Controller>,
    catalog: &Catalog,
) {
    for (name, help, health) in [
        ("berth_workers_up", "Workers that answer", Health::Up),
        (
            "berth_workers_suspect",
            "Workers that do not answer, are stopping or without a disk",
            Health::Suspect,
        ),
        ("berth_workers_down", "Workers that are out of reach or removed", Health::Down),
    ] {
        let fleet = fleet.clone();
        gauge(registry, name, help, move || fleet.count(health) as f64);
    }
    let fleet = fleet.clone();
    gauge(registry, "berth_read_replicas", "Further copies that popular buckets have", move || {
        fleet.read_replicas().read().count() as f64
    });
    admission.metrics.register(registry);
    let (running, waiting, controller, catalog) =
        (admission.clone(), admission.clone(), controller.clone(), catalog.clone());
    gauge(registry, "berth_queries_running", "Admitted queries", move || running.occupancy().running as f64);
    gauge(registry, "berth_queries_waiting", "Queries that wait for admission", move || {
        waiting.occupancy().waiting as f64
    });
    gauge(registry, "berth_replicas_lagging", "Replicas that are being repaired", move || {
        controller.lagging().len() as f64
    });
    let (layout, shortage) =
        (catalog.clone(), parking_lot::Mutex::new(berth_catalog::ZoneShortage::default()));
    gauge(
        registry,
        "berth_buckets_short_of_zones",
        "Buckets with most of their replicas in one zone",
        move || shortage.lock().count(&layout.cached()) as f64,
    );
    let contact = catalog.clone();
    gauge(registry, "berth_catalog_out_of_reach", "1 while no quorum of etcd is heard here", move || {
        (!contact.contact().is_heard).into()
    });
    let features = catalog.clone();
    gauge(registry, "berth_feature_version", "The cluster's, which FINISH UPGRADE raises", move || {
        features.cached().feature_version.into()
    });
    gauge(registry, "berth_version", "The newest version seen here", move || {
        catalog.cached().version.0 as f64
    });
}
