//! The newest desired state, indexed for the questions that repair, compaction and garbage collection ask.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_protocol::members::{DesiredState, DesiredTable};
use berth_storage::{IndexKey, Intent, SavedHead, Versions, Vote};
use berth_types::{CommitId, Head, Layout, ReplicaKey, TableId, Version};
use rustc_hash::FxHashSet;

/// Much longer than a desired state can be out of date, so that one which predates a move never drops the learner's
/// copy.
pub(crate) const READ_REPLICA_LIFETIME: Duration = Duration::from_secs(90);
/// The watermark trails by this much, so a dropped table stays in the desired state at least this long.
const DROPPED_RETAINED_MIN: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(crate) struct Current {
    /// Its tables ascend by id, and their replicas by bucket.
    pub desired_state: Arc<DesiredState>,
    /// When the heartbeat was sent that last found it current.
    pub confirmed_at: Instant,
    /// As of that heartbeat.
    pub unpinned: Arc<[Range<Version>]>,
    /// Then idle copies of replicated tables go too, since they may have taken the reserve.
    pub is_short_of_room: bool,
    /// When it was last found that a table may have left the desired state with a purge that is yet to be swept.
    pub lost_purges_at: Instant,
}

impl Current {
    /// `last` is the one that the heartbeat named.
    pub fn new(mut desired_state: DesiredState, confirmed_at: Instant, last: Option<&Current>) -> Current {
        for desired in desired_state.tables.iter_mut().map(Arc::make_mut) {
            desired.replicas.sort_by_key(|replica| replica.bucket);
            if std::mem::take(&mut desired.is_left_out) {
                let last = last.and_then(|last| last.table(desired.table.id));
                let last = last.expect("a definition is left out only once it was sent");
                (desired.table, desired.images) = (last.table.clone(), last.images.clone());
            }
        }
        if let Some(gone) = desired_state.gone.take() {
            let changed = FxHashSet::from_iter(desired_state.tables.iter().map(|it| it.table.id).chain(gone));
            let last = &last.expect("changes are sent only after a whole state").desired_state.tables;
            desired_state.tables.extend(last.iter().filter(|it| !changed.contains(&it.table.id)).cloned());
        }
        desired_state.tables.sort_by_key(|desired| desired.table.id);
        let current = Current {
            desired_state: Arc::new(desired_state),
            confirmed_at,
            unpinned: Arc::default(),
            is_short_of_room: false,
            lost_purges_at: confirmed_at,
        };
        let loses_none = |last: &&Current| {
            let mut purged = last.desired_state.tables.iter().filter(|desired| desired.sweeps() > 0);
            last.confirmed_at.elapsed() < DROPPED_RETAINED_MIN
                && !purged.any(|desired| current.is_dropped(desired.table.id))
        };
        let lost_purges_at = last.filter(loses_none).map_or(confirmed_at, |last| last.lost_purges_at);
        Current { lost_purges_at, ..current }
    }

    pub fn heads(&self) -> Vec<(ReplicaKey, Head)> {
        self.votes().map(|(key, vote)| (key, vote.head)).filter(|(_, head)| *head != Head::EMPTY).collect()
    }

    pub fn votes(&self) -> impl Iterator<Item = (ReplicaKey, Vote)> {
        self.votes_since(None)
    }

    /// Those that a coordinator has sent again since `last`, or all without one.
    pub fn tables_since(&self, last: Option<&Current>) -> impl Iterator<Item = &DesiredTable> {
        self.desired_state.tables.iter().map(Arc::as_ref).filter(move |&desired| {
            last.and_then(|last| last.table(desired.table.id)).is_none_or(|old| !std::ptr::eq(old, desired))
        })
    }

    pub fn votes_since(&self, last: Option<&Current>) -> impl Iterator<Item = (ReplicaKey, Vote)> {
        self.tables_since(last).flat_map(|desired| {
            desired.replicas.iter().map(|replica| {
                let key = ReplicaKey { table: desired.table.id, bucket: replica.bucket };
                (key, Vote { head: replica.head, watermark: replica.watermark, seals: replica.seals })
            })
        })
    }

    /// The heads that snapshots have of a bucket, oldest first, each with those snapshots' numbers.
    pub fn images_of(&self, key: ReplicaKey) -> impl DoubleEndedIterator<Item = (&Range<u64>, SavedHead)> {
        self.table(key.table).into_iter().flat_map(|desired| desired.images.iter()).filter_map(move |image| {
            let (_, head, generation) =
                image.heads[image.heads.binary_search_by_key(&key.bucket, |it| it.0).ok()?];
            Some((&image.numbers, SavedHead { key, head, generation }))
        })
    }

    /// The same, of all the buckets that it votes on.
    pub fn saved_heads(&self) -> impl Iterator<Item = SavedHead> {
        let tables = self.desired_state.tables.iter().filter(|desired| !desired.images.is_empty());
        let keys = tables.flat_map(|desired| {
            desired
                .replicas
                .iter()
                .map(|replica| ReplicaKey { table: desired.table.id, bucket: replica.bucket })
        });
        keys.flat_map(|key| self.saved_heads_of(key))
    }

    /// The replicas that have been moved here since `last`, or all without one. Those of a new table miss nothing.
    pub fn given_since(&self, last: Option<&Current>) -> Vec<ReplicaKey> {
        let is_given = |key: &ReplicaKey| {
            last.is_none_or(|last| key.table < last.desired_state.next_table && last.vote(*key).is_none())
        };
        self.votes_since(last).map(|(key, _)| key).filter(is_given).collect()
    }

    pub fn is_sealing(&self, key: ReplicaKey) -> bool {
        self.vote(key).is_some_and(|vote| vote.seals.next_base.is_some())
    }

    pub fn is_replicated(&self, table: TableId) -> bool {
        self.table(table).is_some_and(|desired| desired.table.layout == Layout::Replicated)
    }

    pub fn indexes(&self) -> Vec<IndexKey> {
        let tables = self.desired_state.tables.iter().filter(|it| !it.is_only_saved).map(|it| &it.table);
        let mut keys = Vec::from_iter(
            tables.flat_map(|table| table.indexes.iter().map(|index| (table.id, index.columns[0]))),
        );
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    pub fn table(&self, table: TableId) -> Option<&DesiredTable> {
        let tables = &self.desired_state.tables;
        Some(&tables[tables.binary_search_by_key(&table, |desired| desired.table.id).ok()?])
    }
}

impl Intent for Current {
    fn is_dropped(&self, table: TableId) -> bool {
        let awaits_search = self.was_lost(table) && !self.desired_state.losses.found.contains(&table);
        table < self.desired_state.next_table && self.table(table).is_none() && !awaits_search
    }

    fn was_lost(&self, table: TableId) -> bool {
        self.desired_state.losses.table_ids.iter().any(|ids| ids.contains(&table))
    }

    fn is_unsettled(&self, table: TableId) -> bool {
        self.was_lost(table) || self.desired_state.losses.unsettled.contains(&table)
    }

    fn vote(&self, key: ReplicaKey) -> Option<Vote> {
        let replicas = &self.table(key.table)?.replicas;
        let replica = replicas[replicas.binary_search_by_key(&key.bucket, |replica| replica.bucket).ok()?];
        Some(Vote { head: replica.head, watermark: replica.watermark, seals: replica.seals })
    }

    fn may_still_win(&self, commit: CommitId) -> bool {
        self.desired_state.fences.may_still_win(commit)
    }

    fn predates_a_loss(&self, commit: CommitId) -> bool {
        commit.writer.era() < self.desired_state.fences.next_writer.era()
    }

    fn is_saved(&self, key: ReplicaKey, head: Head) -> bool {
        self.images_of(key).any(|(_, saved)| saved.head == head)
    }

    /// Those that it must hold apart, since they are not the newest. Each comes once, and the latest first.
    fn saved_heads_of(&self, key: ReplicaKey) -> impl Iterator<Item = SavedHead> {
        let mut later = self.vote(key).map(|vote| vote.head);
        let all = self.images_of(key).rev().map(|(_, saved)| saved);
        all.filter(move |saved| later.replace(saved.head) != Some(saved.head))
    }

    fn versions(&self) -> Option<Versions<'_>> {
        let DesiredState { version, watermark, .. } = *self.desired_state;
        Some(Versions { newest: version, watermark, unpinned: &self.unpinned })
    }

    fn read_replica_lifetime(&self, table: TableId) -> Option<Duration> {
        (self.table(table)?.table.layout != Layout::Replicated || self.is_short_of_room)
            .then_some(READ_REPLICA_LIFETIME)
    }
}
