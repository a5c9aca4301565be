//! What a coordinator counts.

use std::time::{SystemTime, UNIX_EPOCH};

use berth_protocol::coordinators::{QueryRecord, QueryState};
use berth_types::Result;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

pub const SECONDS: [f64; 14] =
    [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 3.0, 5.0, 10.0, 30.0, 300.0];

const SUCCESS: &str = "00000";

type BySqlstate = Family<[(&'static str, &'static str); 1], Counter>;

/// Of clients' commits and backups.
#[derive(Clone, Default)]
pub struct WriteMetrics {
    commits: BySqlstate,
    failed_commits: Counter,
    backup_unix_s: Gauge,
}

#[derive(Clone)]
pub struct Metrics {
    queries: BySqlstate,
    seconds: Histogram,
    queued_seconds: Histogram,
    instances: Counter,
    retries: Counter,
    hedges: Counter,
    coalesced: Counter,
    with_hits: Counter,
}

impl Metrics {
    pub fn new(registry: &mut Registry) -> Metrics {
        let metrics = Metrics {
            queries: Family::default(),
            seconds: Histogram::new(SECONDS),
            queued_seconds: Histogram::new(SECONDS),
            instances: Counter::default(),
            retries: Counter::default(),
            hedges: Counter::default(),
            coalesced: Counter::default(),
            with_hits: Counter::default(),
        };
        registry.register("berth_queries", "Queries that have ended, by SQLSTATE", metrics.queries.clone());
        registry.register(
            "berth_query_seconds",
            "From a query's arrival to its end",
            metrics.seconds.clone(),
        );
        registry.register("berth_queued_seconds", "The wait for admission", metrics.queued_seconds.clone());
        registry.register("berth_placed_instances", "First attempts", metrics.instances.clone());
        registry.register("berth_retries", "Attempts that retried lost work", metrics.retries.clone());
        registry.register("berth_hedges", "Attempts that hedged a slow one", metrics.hedges.clone());
        registry.register(
            "berth_coalesced_queries",
            "Queries that took the rows of an identical one",
            metrics.coalesced.clone(),
        );
        registry.register(
            "berth_queries_with_partial_hits",
            "Queries that found partial aggregates cached",
            metrics.with_hits.clone(),
        );
        metrics
    }

    pub fn count(&self, ended: &QueryRecord) {
        let sqlstate = match &ended.state {
            QueryState::Failed(error) => error.code.sqlstate(),
            _ => SUCCESS,
        };
        self.queries.get_or_create(&[("sqlstate", sqlstate)]).inc();
        self.seconds.observe(ended.elapsed_us as f64 / 1e6);
        self.queued_seconds.observe(ended.queued_us as f64 / 1e6);
        self.instances.inc_by(ended.totals.instances.into());
        self.retries.inc_by(ended.totals.retries.into());
        self.hedges.inc_by(ended.totals.hedges.into());
        self.coalesced.inc_by(ended.totals.is_coalesced.into());
        self.with_hits.inc_by((ended.totals.partial_hits > 0).into());
    }
}

impl WriteMetrics {
    pub(crate) fn new(registry: &mut Registry) -> WriteMetrics {
        let metrics = WriteMetrics::default();
        drop(metrics.commits.get_or_create(&[("sqlstate", SUCCESS)]));
        registry.register(
            "berth_commits",
            "Clients' commits that have ended, by SQLSTATE",
            metrics.commits.clone(),
        );
        registry.register(
            "berth_failed_commits",
            "Those that failed, or whose outcome is unknown, for a fault of the cluster",
            metrics.failed_commits.clone(),
        );
        registry.register(
            "berth_last_backup_seconds",
            "When the last whole backup that succeeded here began, since 1970",
            metrics.backup_unix_s.clone(),
        );
        metrics
    }

    pub fn count_commit<T>(&self, outcome: &Result<T>) {
        let sqlstate = outcome.as_ref().map_or_else(|error| error.code.sqlstate(), |_| SUCCESS);
        self.commits.get_or_create(&[("sqlstate", sqlstate)]).inc();
        // Short of resources, out of reach, a bug, or unknown. A conflict or a duplicate key is the client's.
        let is_the_clusters = ["53", "58", "XX", "40003"].iter().any(|class| sqlstate.starts_with(class));
        self.failed_commits.inc_by(is_the_clusters.into());
    }

    pub fn note_backup(&self, began: SystemTime) {
        let unix_s = began.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64;
        self.backup_unix_s.inner().fetch_max(unix_s, std::sync::atomic::Ordering::Relaxed);
    }
}
