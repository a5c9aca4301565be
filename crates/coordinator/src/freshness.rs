//! When each table's rows last changed, for `/metrics`. The catalog has no clock, so a coordinator notes when it first sees
//! a change. Metrics need no login, so a table goes by its `oid`.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Catalog, Snapshot};
use berth_types::{Head, TableId};
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;

use crate::history::since_epoch;

/// PostgreSQL keeps the ids below this for itself.
pub const FIRST_USER_OID: i32 = 16_384;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Each is a series in Prometheus. Those that changed last are shown.
const TABLES_MAX: usize = 1000;

pub struct Freshness {
    catalog: Catalog,
    /// The version that was last looked at, and the tables that have changed since this coordinator began.
    seen: Mutex<(Arc<Snapshot>, BTreeMap<TableId, Duration>)>,
}

impl Freshness {
    pub fn start(catalog: Catalog) -> Arc<Freshness> {
        let seen = Mutex::new((catalog.cached(), BTreeMap::new()));
        let freshness = Arc::new(Freshness { catalog, seen });
        let watcher = freshness.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(LOOK_EVERY).await;
                watcher.look();
            }
        });
        freshness
    }

    fn look(&self) {
        let (before, changed_at) = &mut *self.seen.lock();
        let now = self.catalog.cached();
        for id in now.tables_changed_since(before) {
            let lasting =
                now.visible_table(id).filter(|it| !it.table.is_temporary() && !it.table.is_system());
            let Some(state) = lasting else {
                changed_at.remove(&id);
                continue;
            };
            let earlier = before.visible_table(id);
            let head_before = |bucket: usize| earlier.map_or(Head::EMPTY, |it| it.buckets[bucket].head);
            if state.buckets.iter().enumerate().any(|(bucket, it)| it.head != head_before(bucket)) {
                changed_at.insert(id, since_epoch());
            }
        }
        *before = now;
    }
}

impl Collector for Freshness {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.look();
        let mut tables = Vec::from_iter(self.seen.lock().1.iter().map(|(id, at)| (*at, *id)));
        tables.sort_unstable();
        let (name, help) =
            ("berth_table_last_commit_seconds", "When a table's rows last changed, since 1970");
        let mut encoder = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        tables.iter().rev().take(TABLES_MAX).try_for_each(|(at, id)| {
            let labels = [("oid", FIRST_USER_OID.wrapping_add(id.0 as i32))];
            ConstGauge::new(at.as_secs_f64()).encode(encoder.encode_family(&labels)?)
        })
    }
}

impl fmt::Debug for Freshness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Freshness")
    }
}
