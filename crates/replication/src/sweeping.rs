//! After a purge, gets the bytes of a table's deleted rows off this disk.
//!
//! The purge has left them out of the sealed files. They may still be in the files and packs that older versions are
//! read from, in what open commits have staged, among the garbage of packs that are not worth rewriting, and in read
//! replicas, which are never sealed. So every worker sweeps, and again whenever one of those has let go. It does not
//! wait for the last, which may be a transaction that began after the purge.
//!
//! A dropped table takes its count of purges out of the desired state. So a worker that may have missed one, because it
//! has just started or was out of touch, sweeps all the dropped tables that it has garbage of.

use std::time::{Duration, Instant};

use berth_storage::{Intent, Store};
use berth_types::{CommitId, ReplicaKey, TableId, Version};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::desired_state::{Current, READ_REPLICA_LIFETIME};

/// Before each sweep of a table. It lets the watermark pass, and fetches that were under way end.
const PAUSE: Duration = Duration::from_secs(8);

/// It is not stored, so a worker that starts sweeps once more.
#[derive(Default)]
pub(crate) struct Sweeper {
    /// By table, how many of its purges it has heard of.
    purges: FxHashMap<TableId, u32>,
    /// One outlives its table, whose garbage may too.
    pending: FxHashMap<TableId, Purge>,
    /// The last [`Current::lost_purges_at`] that it has heard of.
    lost_purges_at: Option<Instant>,
    /// When the dropped tables are to be swept.
    dropped_due_at: Option<Instant>,
    /// When it was last asked to catch up, and so to become a voter of what may look like a read replica.
    pub caught_up_at: Option<Instant>,
}

struct Purge {
    /// It had ended by then.
    version: Version,
    /// The replicas that may still stand on a seal from before this generation.
    awaited: FxHashMap<ReplicaKey, u32>,
    /// The commits that were open when the watermark last moved, up to `version`.
    open: FxHashSet<CommitId>,
    /// At the last sweep.
    swept: Option<Holds>,
    not_before: Instant,
}

/// What may keep deleted rows here.
#[derive(Clone, Copy, PartialEq)]
struct Holds {
    watermark: Version,
    replicas: usize,
    commits: usize,
    keeps_read_replicas: bool,
}

impl Sweeper {
    /// Call it between collecting and reclaiming. Says whether it must be called again, even if nothing changes.
    pub fn sweep(&mut self, store: &Store, current: &Current) -> bool {
        if self.hear_of_purges(current) {
            store.sweep_packs_put_back();
        }
        let keeps_read_replicas =
            self.caught_up_at.is_some_and(|at| current.confirmed_at <= at + READ_REPLICA_LIFETIME);
        self.pending.retain(|table, purge| !purge.advance(store, current, *table, keeps_read_replicas));
        self.sweep_dropped(store, current);
        self.dropped_due_at.is_some()
            || self.pending.values().any(|purge| current.confirmed_at < purge.not_before)
    }

    pub fn is_busy(&self) -> bool {
        !self.pending.is_empty()
    }

    fn sweep_dropped(&mut self, store: &Store, current: &Current) {
        if self.dropped_due_at.take_if(|at| *at <= current.confirmed_at).is_some() {
            store.sweep_dropped(current);
        }
        if self.dropped_due_at.is_none()
            && self.lost_purges_at.replace(current.lost_purges_at) != Some(current.lost_purges_at)
        {
            self.dropped_due_at = Some(current.confirmed_at + PAUSE);
        }
    }

    /// Says whether there was a new one.
    fn hear_of_purges(&mut self, current: &Current) -> bool {
        let mut has_heard = false;
        self.purges.retain(|table, _| !current.is_dropped(*table));
        for desired in current.desired_state.tables.iter().filter(|desired| desired.sweeps() > 0) {
            let table = desired.table.id;
            // Its read replicas cannot go yet.
            if current.is_unsettled(table) {
                continue;
            }
            if self.purges.insert(table, desired.sweeps()).is_some_and(|known| known >= desired.sweeps()) {
                continue;
            }
            let replicas = desired.replicas.iter();
            let awaited = replicas.map(|it| (ReplicaKey { table, bucket: it.bucket }, it.seals.generation));
            // One purge after another must not put the sweeps off.
            let not_before =
                self.pending.get(&table).map_or(current.confirmed_at + PAUSE, |it| it.not_before);
            let (version, open) = (current.desired_state.version, FxHashSet::default());
            self.pending
                .insert(table, Purge { version, awaited: awaited.collect(), open, swept: None, not_before });
            has_heard = true;
        }
        has_heard
    }
}

impl Purge {
    /// Says whether that was the last sweep: nothing held any rows at the one before.
    fn advance(
        &mut self,
        store: &Store,
        current: &Current,
        table: TableId,
        keeps_read_replicas: bool,
    ) -> bool {
        if current.confirmed_at < self.not_before {
            return false;
        }
        let watermark = current.desired_state.watermark.min(self.version);
        if self.swept.is_none_or(|swept| swept.watermark != watermark) {
            self.open = store.open_commits(table, current);
        }
        self.open.retain(|commit| current.may_still_win(*commit));
        self.awaited.retain(|key, generation| {
            current.vote(*key).is_some()
                && store.oldest_generation(*key).is_some_and(|oldest| oldest < *generation)
        });
        let holds =
            Holds { watermark, replicas: self.awaited.len(), commits: self.open.len(), keeps_read_replicas };
        let is_unchanged = self.swept.replace(holds) == Some(holds);
        let is_free =
            holds == Holds { watermark: self.version, replicas: 0, commits: 0, keeps_read_replicas: false };
        if is_unchanged && !is_free {
            return false;
        }
        if !keeps_read_replicas {
            store.drop_read_replicas(table, current);
        }
        store.sweep(table);
        // A change of layout, done or rolled back, has left a copy of the same rows under another id.
        store.sweep_dropped(current);
        self.not_before = current.confirmed_at + PAUSE;
        is_unchanged
    }
}
