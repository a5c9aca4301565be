//! What replicas take of a worker's memory. No query is to blame for it, or can give it back.

use crate::worker::Worker;

const REPLICA_BYTES: usize = 4 << 10;
/// So many are part of the program's own state, and cost the cache nothing.
const UNCOUNTED_REPLICAS: usize = 4096;

impl Worker {
    /// Keeps the cache so far below its size from now on. Returns how much of that it gives.
    pub fn shrink_cache(&self, bytes: usize) -> usize {
        self.resources.replicas.store().make_room_for_state(bytes)
    }

    /// Has the cache make room for them, and returns what they take beyond that. It visits each replica.
    pub fn replicas_bytes(&self) -> usize {
        let store = self.resources.replicas.store();
        let counted = (store.usage().replicas as usize).saturating_sub(UNCOUNTED_REPLICAS);
        store.make_room_for_replicas(counted * REPLICA_BYTES)
    }
}
