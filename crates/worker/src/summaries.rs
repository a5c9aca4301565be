//! Opens a worker's store of summaries, and keeps it within its part of the disk.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use berth_exec::Memory;
use berth_partials::{Rollups, Store};
use berth_protocol::summaries::ListSummaries;
use berth_replication::Replicas;
use berth_rpc::Router;
use berth_telemetry::gauge;
use prometheus_client::registry::Registry;

use crate::resources::Resources;

const ROLLUPS_FOLDER: &str = "rollups";
const FOLDER: &str = "summaries";
/// Summaries may take one part in so many of the memory for queries, and of the bytes that the worker stores.
const MEMORY_OVER_SUMMARIES: usize = 8;
const DATA_OVER_SUMMARIES: u64 = 5;
/// A worker that is killed loses the partials of so long.
const UPKEEP_EVERY: Duration = Duration::from_secs(2);

pub fn open(
    data_dir: &Path,
    build: &str,
    memory: &Memory,
    memory_bytes: usize,
    registry: &mut Registry,
) -> Arc<Store> {
    let reservation = memory.keeper();
    let store = Arc::new(Store::open(
        data_dir.join(FOLDER),
        build,
        memory_bytes / MEMORY_OVER_SUMMARIES,
        reservation,
    ));
    let own = store.clone();
    gauge(registry, "berth_partials_bytes", "Memory of summaries", move || own.memory_bytes() as f64);
    let own = store.clone();
    gauge(registry, "berth_summaries_disk_bytes", "Summaries on disk", move || own.disk_bytes() as f64);
    store
}

pub fn open_rollups(data_dir: &Path, build: &str, replicas: &Replicas) -> Arc<Rollups> {
    Arc::new(Rollups::new(replicas.store().clone(), data_dir.join(ROLLUPS_FOLDER), build))
}

pub fn route(store: Arc<Store>, router: &mut Router) {
    router.on(move |_: ListSummaries| {
        let store = store.clone();
        async { tokio::task::spawn_blocking(move || store.statuses()).await.unwrap_or_default() }
    });
}

/// Never returns.
pub async fn keep_up(worker: Arc<Resources>) {
    let mut has_failed = false;
    loop {
        _ = tokio::time::timeout(UPKEEP_EVERY, worker.summaries.filling()).await;
        let worker = worker.clone();
        let upkeep = move || {
            worker
                .replicas
                .purged()
                .map_or(Ok(()), |is_purged| worker.summaries.upkeep(budget(&worker), &is_purged))
        };
        let outcome = tokio::task::spawn_blocking(upkeep).await.map_err(std::io::Error::other).flatten();
        if let (Err(error), false) = (&outcome, has_failed) {
            tracing::warn!(%error, "cannot keep summaries on disk, and will keep trying");
        }
        has_failed = outcome.is_err();
    }
}

/// The rollups of views count first.
fn budget(Resources { summaries: store, rollups, replicas, .. }: &Resources) -> u64 {
    let usual =
        (replicas.store().usage().disk_bytes / DATA_OVER_SUMMARIES).saturating_sub(rollups.disk_bytes());
    // They take at most half of the room that rows could still have, and so are gone before any row is refused.
    usual.min((replicas.store().spare_bytes().saturating_add(store.disk_bytes())) / 2)
}
