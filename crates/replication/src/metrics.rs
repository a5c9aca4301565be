//! What a worker's data plane shows to Prometheus.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use berth_storage::IndexProgress;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::Replicas;

#[derive(Default)]
pub(crate) struct Counters {
    pub repaired: AtomicU64,
    pub pulled_links: AtomicU64,
    pub pulled_bytes: AtomicU64,
    pub refused_reads: AtomicU64,
    pub bytes_beside_store: AtomicU64,
    pub indexing: Mutex<IndexProgress>,
}

#[derive(Debug)]
struct Metrics(Weak<Replicas>);

impl Replicas {
    pub fn register_metrics(self: &Arc<Self>, registry: &mut Registry) {
        registry.register_collector(Box::new(Metrics(Arc::downgrade(self))));
    }

    pub fn disk_load(&self) -> berth_storage::DiskLoad {
        self.store.disk_load()
    }

    /// It counts the replicas that `system.replicas` lists.
    pub fn usage(&self) -> berth_storage::Usage {
        let current = self.current.borrow().clone();
        let tables = current.iter().flat_map(|it| &it.desired_state.tables).map(|desired| &desired.table);
        self.store.usage_without(&Vec::from_iter(tables.filter(|it| it.is_system()).map(|it| it.id)))
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(replicas) = self.0.upgrade() else { return Ok(()) };
        let (usage, disk, counters) = (replicas.usage(), replicas.disk_load(), &replicas.counters);
        let indexing = *counters.indexing.lock();
        let gauges = [
            ("berth_replicas", "Replicas of users' tables held, read replicas too", usage.replicas),
            (
                "berth_replicas_lagging",
                "Assigned replicas that lack their newest rows, or some that a snapshot has",
                replicas.incomplete().len() as u64,
            ),
            (
                "berth_replicas_sealing",
                "Assigned replicas whose seal is under way, or published and not yet installed here",
                replicas.seals_outstanding(),
            ),
            (
                "berth_snapshot_buckets_lacking",
                "Old versions of its buckets that snapshots have, and that it has yet to fetch",
                replicas.held_repair.lacking().len() as u64,
            ),
            ("berth_links", "Commits not yet compacted, and one for each replica", usage.links),
            ("berth_segments", "Segments held, staged ones too", usage.segments),
            ("berth_sealed_files", "Sealed files that are not in a pack", usage.files),
            (
                "berth_disk_bytes",
                "Size of the data folder: packs, sealed files, indexes, summaries and spills",
                usage.disk_bytes + counters.bytes_beside_store.load(Relaxed),
            ),
            ("berth_disk_free_bytes", "What is free on the data folder's disk", replicas.store.free_bytes()),
            (
                "berth_disk_reserve_bytes",
                "New rows are refused while no more than this is free",
                replicas.store.reserve_bytes(),
            ),
            ("berth_pack_bytes", "Size of the packs alone: tails, small files and garbage", usage.pack_bytes),
            (
                "berth_set_aside_bytes",
                "Size of the packs kept for their unreadable parts",
                usage.set_aside_bytes,
            ),
            ("berth_disk_failed", "1 while the disk fails or hangs", replicas.check_disk().is_err().into()),
            ("berth_cache_bytes", "Size of the decoded columns and their directories", usage.cache_bytes),
            (
                "berth_bitmap_cache_bytes",
                "The part of the cache that delete bitmaps have",
                usage.bitmap_cache_bytes,
            ),
            ("berth_indexed_rows", "Rows that indexes cover, once for each index", indexing.indexed_rows),
            ("berth_index_pending_rows", "Rows that indexes are yet to cover", indexing.pending_rows),
            ("berth_key_cache_bytes", "Size of what lookups of keys have cached", usage.key_cache_bytes),
            ("berth_disk_queue_bytes", "Bytes of the reads that wait for the disk", disk.outstanding_bytes),
        ];
        for (name, help, value) in gauges {
            ConstGauge::new(value as i64).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Gauge,
            )?)?;
        }
        let totals = [
            ("berth_cache_misses", "Columns of row groups decoded from disk", usage.cache_misses),
            ("berth_read_bytes", "Bytes of segments read, from the kernel's cache too", disk.read_bytes),
            ("berth_disk_reads", "Reads that had to wait for the disk", disk.waited_reads),
            ("berth_disk_read_bytes", "Their bytes", disk.waited_bytes),
            ("berth_disk_wait_microseconds", "Their time, in the queue and on the disk", disk.waited_us),
            ("berth_segments_damaged", "Segments that failed a check", usage.damaged_segments),
            ("berth_stray_tombstones", "Deleted rows that a replica could not find", usage.stray_tombstones),
            ("berth_segment_merges", "Merges done by compaction", usage.merges),
            ("berth_seals", "Published seals that replicas here have installed", usage.seals),
            ("berth_written_bytes", "Bytes written to packs and sealed files", usage.written_bytes),
            (
                "berth_replicas_repaired",
                "Lagging replicas brought up to date",
                counters.repaired.load(Relaxed),
            ),
            ("berth_pulled_links", "Links fetched from peers", counters.pulled_links.load(Relaxed)),
            ("berth_pulled_bytes", "Segment bytes fetched from peers", counters.pulled_bytes.load(Relaxed)),
            (
                "berth_reads_refused",
                "Reads of heads that could not be proved",
                counters.refused_reads.load(Relaxed),
            ),
        ];
        for (name, help, value) in totals {
            ConstCounter::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Counter,
            )?)?;
        }
        Ok(())
    }
}
