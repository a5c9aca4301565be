//! What a worker does so that the bytes of purged rows leave its disk.

use std::sync::atomic::Ordering::Relaxed;

use berth_types::{ReplicaKey, TableId};

use crate::{Intent, Store};

impl Store {
    /// Of the seal that the replica's oldest head stands on, or zero. None if there is no replica.
    pub fn oldest_generation(&self, key: ReplicaKey) -> Option<u32> {
        Some(self.replicas.read().get(&key)?.entries.first()?.link.generation())
    }

    /// A query that needs one fetches it again. Says whether there were any.
    pub fn drop_read_replicas(&self, table: TableId, intent: &impl Intent) -> bool {
        let _tail = self.log.tail();
        let mut replicas = self.replicas.write();
        let before = replicas.len();
        replicas.retain(|key, _| key.table != table || intent.vote(*key).is_some());
        replicas.len() < before
    }

    /// Has [`Store::reclaim`] rewrite every pack that there is now, however little garbage it has.
    pub fn sweep(&self) {
        let end = self.log.packs().iter().map(|pack| pack.number + 1).max();
        self.swept_packs_end.fetch_max(end.unwrap_or(0), Relaxed);
    }
}
