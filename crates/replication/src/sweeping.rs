//! After a purge, gets the bytes of a table's deleted rows off this disk.
//!
//! The purge has left them out of the sealed files. They may still be in the files and packs that older versions are
//! read from, among the garbage of packs that are not worth rewriting, and in read replicas, which are never sealed.

use std::time::Instant;

use berth_storage::{Intent, Store};
use berth_types::{ReplicaKey, TableId};
use rustc_hash::FxHashMap;

use crate::desired_state::{Current, READ_REPLICA_LIFETIME};

/// It is not stored, so a worker that starts sweeps once more.
#[derive(Default)]
pub(crate) struct Sweeper {
    /// By table, how many of its purges it has heard of.
    purges: FxHashMap<TableId, u32>,
    /// The replicas that may still stand on a seal from before this generation.
    awaited: FxHashMap<ReplicaKey, u32>,
    /// Whose read replicas are yet to be dropped.
    tables: Vec<TableId>,
    /// When it was last asked to catch up, and so to become a voter of what may look like a read replica.
    pub caught_up_at: Option<Instant>,
}

impl Sweeper {
    /// Call it between collecting and reclaiming. Never waits for the disk.
    pub fn sweep(&mut self, store: &Store, current: &Current) {
        self.purges.retain(|table, _| !current.is_dropped(*table));
        for desired in current.desired_state.tables.iter().filter(|desired| desired.purges > 0) {
            let table = desired.table.id;
            if self.purges.insert(table, desired.purges).is_none_or(|known| known < desired.purges) {
                let replicas = desired.replicas.iter();
                self.awaited.extend(
                    replicas.map(|it| (ReplicaKey { table, bucket: it.bucket }, it.seals.generation)),
                );
                self.tables.push(table);
            }
        }
        let mut has_garbage = false;
        if self.caught_up_at.is_none_or(|at| current.confirmed_at > at + READ_REPLICA_LIFETIME) {
            for table in self.tables.drain(..) {
                has_garbage |= store.drop_read_replicas(table, current);
            }
        }
        // All at once, since a sweep rewrites every pack.
        if !self.awaited.is_empty() {
            let is_old =
                |key, generation| store.oldest_generation(key).is_some_and(|oldest| oldest < generation);
            self.awaited.retain(|key, generation| is_old(*key, *generation));
            has_garbage |= self.awaited.is_empty();
        }
        if has_garbage {
            store.sweep();
        }
    }
}
