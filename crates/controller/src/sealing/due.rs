//! Which buckets to seal: those whose tail is large or old, and those that a purge waits for.

use std::time::Instant;

use berth_catalog::{Change, SealState, Snapshot};
use berth_types::{Bucket, BucketState, ReplicaKey, TableId, TableState};
use rustc_hash::FxHashMap;

use crate::Config;

/// Seals that are making progress in the whole cluster.
pub(super) const SEALS_MAX: usize = 2048;
/// A tail as large as its bucket's files is sealed at this fraction of the usual size, so that a first load is.
const SMALL_BUCKET_DIVISOR: u64 = 16;

/// Since when each bucket has had a tail, as far as this coordinator has seen.
#[derive(Default)]
pub(super) struct Tails(FxHashMap<TableId, Vec<Option<Instant>>>);

impl Tails {
    /// The buckets that are due, by table. A seal that `is_stalled` is not begun, and takes no other's place.
    pub fn due(
        &mut self,
        snapshot: &Snapshot,
        config: &Config,
        is_stalled: impl Fn(ReplicaKey) -> bool,
        now: Instant,
    ) -> Vec<(TableId, Vec<Bucket>)> {
        self.0.retain(|table, _| snapshot.table(*table).is_some());
        let (mut due, mut under_way) = (Vec::new(), 0);
        for state in snapshot.tables.values().filter(|state| !snapshot.was_found(state.table.id)) {
            let table = state.table.id;
            let ages = self.0.entry(table).or_insert_with(|| vec![None; state.buckets.len()]);
            let seals = snapshot.seal_states(table);
            for (bucket, ((since, contents), seal)) in
                (0..).zip(ages.iter_mut().zip(&state.buckets).zip(seals))
            {
                let seals = seal.seals();
                let key = ReplicaKey { table, bucket };
                under_way += usize::from(seals.next_base.is_some() && !is_stalled(key));
                if contents.head == seals.base && !seal.owes_purge || seals.next_base.is_some() {
                    *since = None;
                } else if (now >= *since.get_or_insert(now) + config.seal_after
                    || seal.owes_purge
                    || is_large(contents, &seal, config))
                    && !is_stalled(key)
                {
                    due.push((*since, table, bucket));
                }
            }
        }
        // Those that have waited longest go first, so that no table starves another.
        due.sort_unstable();
        let mut by_table: FxHashMap<TableId, Vec<Bucket>> = FxHashMap::default();
        for (_, table, bucket) in due.into_iter().take(SEALS_MAX.saturating_sub(under_way)) {
            by_table.entry(table).or_default().push(bucket);
        }
        by_table.into_iter().collect()
    }
}

/// How far one table is sealed.
#[derive(Debug, Default, Clone, Copy)]
pub struct SealBacklog {
    /// As Arrow in memory.
    pub tail_bytes: u64,
    /// Those that are being sealed, and those whose tail is large enough to be.
    pub buckets: u64,
}

pub(super) fn backlog(snapshot: &Snapshot, state: &TableState, config: &Config) -> SealBacklog {
    let mut backlog = SealBacklog::default();
    for (bucket, seal) in state.buckets.iter().zip(snapshot.seal_states(state.table.id)) {
        backlog.tail_bytes += tail_bytes(bucket, &seal);
        backlog.buckets += u64::from(seal.seals().next_base.is_some() || is_large(bucket, &seal, config));
    }
    backlog
}

fn tail_bytes(bucket: &BucketState, seal: &SealState) -> u64 {
    bucket.bytes.saturating_sub(seal.bytes)
}

fn is_large(bucket: &BucketState, seal: &SealState, config: &Config) -> bool {
    let large_bytes = seal.bytes.clamp(config.seal_bytes / SMALL_BUCKET_DIVISOR, config.seal_bytes);
    tail_bytes(bucket, seal) >= large_bytes.max(1)
}

/// Leaves out what another coordinator has begun meanwhile.
pub(super) fn beginning(snapshot: &Snapshot, table: TableId, buckets: &[Bucket]) -> Option<Change> {
    let state = snapshot.visible_table(table)?;
    let is_due = |bucket: &Bucket| {
        let seal = snapshot.seal_state(table, *bucket);
        let seals = seal.seals();
        seals.next_base.is_none() && (seal.owes_purge || seals.base != state.buckets[*bucket as usize].head)
    };
    let buckets: Vec<Bucket> = buckets.iter().copied().filter(is_due).collect();
    (!buckets.is_empty()).then_some(Change::BeginSeals { table, buckets })
}
