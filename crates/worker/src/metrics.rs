//! What a worker counts.

use std::sync::atomic::AtomicU64;

use berth_types::PartialCounts;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

#[derive(Default)]
pub struct Metrics {
    pub instances: Counter,
    pub cpu_seconds: Counter<f64, AtomicU64>,
    pub scanned_rows: Counter,
    pub rollups_read: Counter,
    pub staged_segments: Counter,
    pub streams: Counter,
    pub proxied_pages: Counter,
    pub expired: Counter,
    pub partial_hits: Counter,
    pub partial_misses: Counter,
    pub partial_hit_rows: Counter,
    pub partial_missed_rows: Counter,
    pub partial_corrected_rows: Counter,
    pub partial_saved_seconds: Counter<f64, AtomicU64>,
}

impl Metrics {
    pub fn count_partials(&self, counts: PartialCounts) {
        self.partial_hits.inc_by(counts.hits);
        self.partial_misses.inc_by(counts.misses);
        self.partial_hit_rows.inc_by(counts.hit_rows);
        self.partial_missed_rows.inc_by(counts.admitted_rows + counts.unkept_rows);
        self.partial_corrected_rows.inc_by(counts.corrected_rows);
        self.partial_saved_seconds.inc_by(counts.saved_us as f64 / 1e6);
    }

    pub fn register(&self, registry: &mut Registry) {
        registry.register("berth_instances", "Attempts started", self.instances.clone());
        registry.register("berth_instance_cpu_seconds", "CPU time of attempts", self.cpu_seconds.clone());
        registry.register(
            "berth_scanned_rows",
            "Rows that scans gave to operators",
            self.scanned_rows.clone(),
        );
        registry.register(
            "berth_rollups_read",
            "Rollups of views read in place of segments",
            self.rollups_read.clone(),
        );
        registry.register(
            "berth_encoded_segments",
            "Segments that attempts made for writes",
            self.staged_segments.clone(),
        );
        registry.register(
            "berth_partial_hits",
            "Partial aggregates found in the cache",
            self.partial_hits.clone(),
        );
        registry.register(
            "berth_partial_misses",
            "Partial aggregates that it lacked",
            self.partial_misses.clone(),
        );
        registry.register(
            "berth_partial_hit_rows",
            "Stored rows that the hits stood for",
            self.partial_hit_rows.clone(),
        );
        registry.register(
            "berth_partial_missed_rows",
            "Stored rows that were read since no partial stood for them",
            self.partial_missed_rows.clone(),
        );
        registry.register(
            "berth_partial_corrected_rows",
            "Rows that were read to correct partials",
            self.partial_corrected_rows.clone(),
        );
        registry.register(
            "berth_partial_saved_cpu_seconds",
            "What computing the hits had taken",
            self.partial_saved_seconds.clone(),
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
