//! What a worker counts.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

#[derive(Default)]
pub struct Metrics {
    pub instances: Counter,
    pub cpu_seconds: Counter<f64, AtomicU64>,
    pub scanned_rows: Counter,
    pub streams: Counter,
    pub proxied_pages: Counter,
    pub expired: Counter,
}

impl Metrics {
    pub fn register(&self, registry: &mut Registry) {
        registry.register("berth_instances", "Attempts started", self.instances.clone());
        registry.register("berth_instance_cpu_seconds", "CPU time of attempts", self.cpu_seconds.clone());
        registry.register(
            "berth_scanned_rows",
            "Rows that scans gave to operators",
            self.scanned_rows.clone(),
        );
        registry.register("berth_streams", "Materialized outputs read from workers", self.streams.clone());
        registry.register(
            "berth_proxied_pages",
            "Pages read by way of a coordinator",
            self.proxied_pages.clone(),
        );
        registry.register(
            "berth_expired_queries",
            "Queries freed because a lease ran out",
            self.expired.clone(),
        );
    }
}
