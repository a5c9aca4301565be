//! What a coordinator counts for each resource group. Metrics need no login, so they name no role.

use std::sync::atomic::AtomicU64;
use std::time::Instant;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use crate::metrics::SECONDS;

type ByGroup<M> = Family<[(&'static str, String); 1], M>;

pub struct GroupMetrics {
    waiting: ByGroup<Gauge>,
    running: ByGroup<Gauge>,
    refused: ByGroup<Counter>,
    cpu_seconds: ByGroup<Counter<f64, AtomicU64>>,
    queued_seconds: ByGroup<Histogram>,
    seconds: ByGroup<Histogram>,
}

/// Counts one query, until it is dropped.
pub struct GroupMeter {
    arrived: Instant,
    /// The group's waiting queries, and later its running ones.
    counted_among: Gauge,
    running: Gauge,
    refused: Counter,
    cpu_seconds: Counter<f64, AtomicU64>,
    queued_seconds: Histogram,
    seconds: Histogram,
}

/// Counts a query that is held at its gate as waiting, until it is dropped.
pub struct Held(Gauge);

impl GroupMetrics {
    pub fn new() -> GroupMetrics {
        let (waiting, running, refused, cpu_seconds) = Default::default();
        let times = || ByGroup::<Histogram>::new_with_constructor(|| Histogram::new(SECONDS));
        GroupMetrics { waiting, running, refused, cpu_seconds, queued_seconds: times(), seconds: times() }
    }

    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("berth_group");
        registry.register("queries_waiting", "Queries that wait for admission", self.waiting.clone());
        registry.register("queries_running", "Admitted queries", self.running.clone());
        registry.register("queries_refused", "Queries that admission refused as busy", self.refused.clone());
        registry.register("cpu_seconds", "CPU time of finished attempts", self.cpu_seconds.clone());
        registry.register("queued_seconds", "The wait for admission", self.queued_seconds.clone());
        registry.register("query_seconds", "From the start of that wait to the end", self.seconds.clone());
    }

    pub fn hold(&self, group: &str) -> Held {
        let waiting = self.waiting.get_or_create(&[("group", group.to_owned())]).clone();
        waiting.inc();
        Held(waiting)
    }

    pub fn refuse(&self, group: &str) {
        self.refused.get_or_create(&[("group", group.to_owned())]).inc();
    }

    pub fn arrive(&self, group: &str) -> GroupMeter {
        let label = [("group", group.to_owned())];
        let meter = GroupMeter {
            arrived: Instant::now(),
            counted_among: self.waiting.get_or_create(&label).clone(),
            running: self.running.get_or_create(&label).clone(),
            refused: self.refused.get_or_create(&label).clone(),
            cpu_seconds: self.cpu_seconds.get_or_create(&label).clone(),
            queued_seconds: self.queued_seconds.get_or_create(&label).clone(),
            seconds: self.seconds.get_or_create(&label).clone(),
        };
        meter.counted_among.inc();
        meter
    }
}

impl GroupMeter {
    pub fn admit(&mut self) {
        std::mem::replace(&mut self.counted_among, self.running.clone()).dec();
        self.running.inc();
        self.queued_seconds.observe(self.arrived.elapsed().as_secs_f64());
    }

    pub fn refuse(&self) {
        self.refused.inc();
    }

    pub fn charge(&self, cpu_us: u64) {
        self.cpu_seconds.inc_by(cpu_us as f64 / 1e6);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl Drop for GroupMeter {
    fn drop(&mut self) {
        self.counted_among.dec();
        self.seconds.observe(self.arrived.elapsed().as_secs_f64());
    }
}
