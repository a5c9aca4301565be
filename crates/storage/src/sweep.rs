//! What a worker does so that the bytes of purged rows leave its disk.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use berth_types::{CommitId, ReplicaKey, TableId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::log::Place;
use crate::{Intent, Store};

impl Store {
    /// Of the seal that the replica's oldest head stands on, or zero. None if there is no replica.
    pub fn oldest_generation(&self, key: ReplicaKey) -> Option<u32> {
        Some(self.replicas.read().get(&key)?.entries.first()?.link.generation())
    }

    /// Those that may still win, and that it keeps segments of the table for.
    pub fn open_commits(&self, table: TableId, intent: &impl Intent) -> FxHashSet<CommitId> {
        let replicas = self.replicas.read();
        let segments = replicas.iter().filter(|(key, _)| key.table == table).flat_map(|(_, it)| &it.segments);
        let mut commits = FxHashSet::from_iter(segments.map(|(_, segment)| segment.label.commit));
        commits.retain(|commit| intent.may_still_win(*commit));
        commits
    }

    /// A query that needs one fetches it again.
    pub fn drop_read_replicas(&self, table: TableId, intent: &impl Intent) {
        let _tail = self.log.tail();
        self.replicas.write().retain(|key, replica| {
            // It may have become a voter of an empty bucket since, which takes no catching up.
            let is_new = || replica.segments.values().all(|it| intent.may_still_win(it.label.commit));
            key.table != table || intent.is_unsettled(table) || intent.vote(*key).is_some() || is_new()
        });
    }

    /// A pack that was put back may have any rows. It is [set aside](crate::salvage), and so goes only once nothing is lacking.
    /// So does a sealed file that no bucket lists.
    pub fn sweep_packs_put_back(&self) {
        let taken = self.log.take_in_packs(|pack| {
            *self.set_aside_at.lock() = Instant::now();
            pack.set_aside.store(true, SeqCst);
        });
        if let Err(error) = taken.and_then(|_| self.log.files.take_in()) {
            tracing::warn!(%error, "cannot look for packs that were put back");
        }
    }

    /// As [`Store::sweep`], for all tables that are dropped. Call it after [`Store::collect`].
    pub fn sweep_dropped(&self, intent: &impl Intent) {
        for pack in self.log.packs() {
            if pack.tables().into_iter().any(|table| intent.is_dropped(table)) {
                pack.is_swept.store(true, SeqCst);
            }
        }
    }

    /// Has [`Store::reclaim`] rewrite every pack that has any garbage of the table, however little, and
    /// [`Store::update_indexes`] every run.
    pub fn sweep(&self, table: TableId) {
        self.indexes.sweep(table);
        let _tail = self.log.tail();
        let mut live = FxHashMap::<u64, u64>::default();
        for (_, replica) in self.replicas.read().iter().filter(|(key, _)| key.table == table) {
            let segments = replica.segments.values().filter_map(|segment| match &*segment.place.lock() {
                Place::Pack { pack, .. } => Some(pack.number),
                Place::File(_) | Place::Memory(_) => None,
            });
            let links = replica.entries.iter().map(|entry| entry.pack);
            let links = links.chain(replica.held.heads.iter().map(|held| held.pack));
            for pack in segments.chain(links).chain(replica.candidates.iter().map(|(_, pack)| *pack)) {
                *live.entry(pack).or_default() += 1;
            }
        }
        for pack in self.log.packs() {
            let has_gaps = pack.gaps.get().is_some_and(|gaps| !gaps.is_empty());
            if has_gaps || pack.records_of(table) > live.get(&pack.number).copied().unwrap_or(0) {
                pack.is_swept.store(true, SeqCst);
            }
        }
    }
}
