//! What replicas take outside a worker's `memory` and `cache`. No query is to blame for it, or can give it back.

use crate::worker::Worker;

const REPLICA_BYTES: usize = 4 << 10;

impl Worker {
    /// It visits each replica.
    pub fn replicas_bytes(&self) -> usize {
        self.resources.replicas.store().usage().replicas as usize * REPLICA_BYTES
    }
}
