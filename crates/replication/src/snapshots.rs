//! A worker's side of snapshots: it holds their old heads, and tells their room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::snapshots::{MeasureSnapshots, Room, SnapshotRoom, Taken};
use berth_rpc::Router;
use berth_storage::{Intent, SavedHead, Store};
use berth_types::{Head, ReplicaKey, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Replicas;
use crate::desired_state::Current;

/// Measuring visits every sealed file. While the disk has room to grow by this fraction, it is done only so often.
const ROOMY_DIVISOR: u64 = 4;
const MEASURE_EVERY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Snapshots {
    within_limits_at: Mutex<Option<Instant>>,
}

impl Replicas {
    pub(crate) fn route_snapshots(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |call: MeasureSnapshots| this.clone().measure_snapshots(call));
    }

    /// Call it before anything else is done about `current`.
    pub(crate) async fn hold_snapshots(&self, current: &Current) -> Result<()> {
        let current = current.clone();
        self.on_disk(move |store| store.hold(current.saved_heads())).await?
    }

    /// Those of `heads` that snapshots have.
    pub(crate) fn saved_among(&self, heads: &[(ReplicaKey, Head)]) -> Vec<SavedHead> {
        let Some(current) = self.current.borrow().clone() else { return Vec::new() };
        heads
            .iter()
            .filter_map(|&(key, head)| current.saved_heads_of(key).find(|it| it.head == head))
            .collect()
    }

    async fn measure_snapshots(self: Arc<Self>, call: MeasureSnapshots) -> Result<SnapshotRoom> {
        self.check_addressee(call.to)?;
        let Some(current) = self.current.borrow().clone() else { return Ok(SnapshotRoom::default()) };
        let this = self.clone();
        self.on_disk(move |store| {
            let mut within_limits_at = this.snapshots.within_limits_at.lock();
            if call.only_if_crowded
                && within_limits_at.is_some_and(|at| at.elapsed() < MEASURE_EVERY)
                && store.spare_bytes() > store.usage().disk_bytes / ROOMY_DIVISOR
            {
                return SnapshotRoom::default();
            }
            let room = measure(store, &current);
            let is_crowded = room.disk.is_exceeded() || room.memory.is_exceeded();
            *within_limits_at = (!is_crowded).then(Instant::now);
            if is_crowded || !call.only_if_crowded { room } else { SnapshotRoom::default() }
        })
        .await
    }
}

fn measure(store: &Store, current: &Current) -> SnapshotRoom {
    let mut taken = BTreeMap::<_, [u64; 2]>::new();
    for desired in &current.desired_state.tables {
        let (table, images) = (desired.table.id, &desired.images);
        let Some((first, last)) = images.first().zip(images.last()) else { continue };
        for key in desired.replicas.iter().map(|replica| ReplicaKey { table, bucket: replica.bucket }) {
            if desired.is_only_saved {
                taken.entry((table, first.numbers.start, last.numbers.end)).or_default()[0] +=
                    store.bytes_in_use(key);
            }
            let mut numbers = FxHashMap::default();
            for (own, saved) in current.images_of(key) {
                numbers.entry(saved.head).or_insert(own.clone()).end = own.end;
            }
            for room in store.held_room(key) {
                if let Some((oldest, newest)) = numbers.get(&room.oldest).zip(numbers.get(&room.newest)) {
                    let [disk, memory] = taken.entry((table, oldest.start, newest.end)).or_default();
                    (*disk, *memory) = (*disk + room.disk_bytes, *memory + room.memory_bytes);
                }
            }
        }
    }
    let room = |which: usize, allowed_bytes| {
        let all = taken.iter().map(|(&(table, start, end), it)| Taken {
            table,
            numbers: start..end,
            bytes: it[which],
        });
        Room { taken: all.filter(|taken| taken.bytes > 0).collect(), allowed_bytes }
    };
    // So they leave at least half of the room that rows would have without them.
    SnapshotRoom { disk: room(0, store.spare_bytes()), memory: room(1, store.held_memory_bytes_max()) }
}
