//! The cluster as of one version. Its large parts are shared with the versions before and after.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use berth_types::{
    Bucket, BucketMap, BucketState, ClusterId, CommitId, GroupId, Head, Incarnation, ManifestId, TableId,
    TableState, Tables, Version, WorkerId, WriterId, Zone,
};
use imbl::{OrdMap, OrdSet};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::labels::{Labels, WeakLabels};
use crate::saved::{Image, Refusals, Saved};
use crate::{ColumnSummary, Find, LockRequest, PendingMove, SessionId};

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    pub cluster: ClusterId,
    pub version: Version,
    /// No query reads a version before this one, and none will.
    pub watermark: Version,
    /// See [`berth_types::FEATURE_VERSION`].
    #[serde(default)]
    pub feature_version: u32,
    #[serde(default)]
    pub access: Arc<crate::Access>,
    /// The visible ones, by name.
    pub tables: Tables,
    /// Those of dropped tables too, while a query may read them.
    pub groups: OrdMap<GroupId, Arc<Group>>,
    /// By [`WorkerId`].
    pub workers: Arc<Vec<Member>>,
    pub writers: OrdMap<WriterId, Registration>,
    pub next_table: TableId,
    pub next_group: GroupId,
    pub next_writer: WriterId,
    /// Whatever changes a table's state makes its entry here anew, which is how [`Snapshot::tables_changed_since`] finds it.
    pub(crate) retained: OrdMap<TableId, Arc<Retained>>,
    /// Derived from `retained`.
    #[serde(skip)]
    pub(crate) by_group: OrdSet<(GroupId, TableId)>,
    pub(crate) drafts: OrdMap<TableId, Draft>,
    pub(crate) lock_queue: Vec<(Version, LockRequest)>,
    /// Derived from `tables`, so that a cached plan can tell at once whether its tables have other views.
    #[serde(default)]
    pub(crate) views_by_fact_table: Arc<BTreeMap<String, Vec<TableId>>>,
    #[serde(default, rename = "labels")]
    pub(crate) weak_labels: WeakLabels,
    #[serde(default, rename = "labels_by_role")]
    pub(crate) labels: Arc<Labels>,
    /// All but `public`, by name.
    #[serde(default)]
    pub schemas: Arc<BTreeMap<String, Schema>>,
    #[serde(default)]
    pub(crate) next_schema: u32,
    /// Oldest first. Each began an [era](crate::eras).
    #[serde(default)]
    pub losses: Vec<Loss>,
    #[serde(default, skip_serializing_if = "Saved::is_unused")]
    pub(crate) saved: Saved,
    /// The last version that has lost values which the log before it may have, and must not keep.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) erased_at: Option<Version>,
    #[serde(skip)]
    pub(crate) refusals: Option<Refusals>,
    /// Only in a transaction's [own view](Snapshot::as_edited): the rights before its edits.
    #[serde(skip)]
    pub(crate) unedited_access: Option<Arc<crate::Access>>,
}

/// Versions that an operator gave up.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    pub unix_s: u64,
    /// The last that stayed.
    pub kept: Version,
    /// The last that was known to have been published.
    pub seen: Version,
    /// Those that have [adopted](crate::survivors) some of its commits, by the names that they had then.
    #[serde(default)]
    pub tables_with_later_rows: BTreeSet<String>,
    #[serde(default)]
    pub(crate) as_kept: Arc<AsKept>,
    #[serde(default)]
    pub(crate) adopted: Arc<BTreeMap<TableId, BTreeMap<Bucket, Head>>>,
    /// Those that its changes may have given to tables. No other table gets one.
    #[serde(default)]
    pub table_ids: Range<TableId>,
    /// Those of them that were [entered again](crate::lost_and_found), even if they have been dropped since.
    #[serde(default)]
    pub found: Arc<BTreeMap<TableId, Found>>,
    /// Kept tables whose only copy of a bucket may still lie on a worker that is not its voter.
    #[serde(default)]
    pub unsettled: Arc<BTreeSet<TableId>>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Found {
    pub name: String,
    pub(crate) kinds: Vec<berth_types::ColumnType>,
    pub(crate) buckets: BTreeMap<Bucket, Find>,
}

/// Of the last version that stayed: its heads, and which commits it had yet to decide.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AsKept {
    pub next_writer: WriterId,
    pub lowest_open: BTreeMap<WriterId, u64>,
    pub tables: BTreeMap<TableId, KeptTable>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeptTable {
    pub columns: usize,
    /// By bucket.
    pub heads: Vec<Head>,
}

/// A table that a transaction has created and not committed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub owner: CommitId,
    pub state: Arc<TableState>,
}

/// A visible table, a draft, or a dropped table that a query may still read.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Retained {
    pub name: String,
    /// No earlier version has it.
    pub since: Version,
    /// The last version that changed its rows.
    #[serde(default)]
    pub written_at: Version,
    /// What that was before the labelled commits that have come last, if any have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub written_before_loads: Option<Version>,
    /// The last few ids that it had before a TRUNCATE, the newest first.
    #[serde(default)]
    pub replaces: Vec<TableId>,
    /// What its columns [have been called](Snapshot::is_or_was_called), by position. Oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_names: Vec<(usize, String)>,
    /// See [`Snapshot::deleted_since_s`] and [`Snapshot::purges`].
    #[serde(default)]
    pub deleted_since_s: Option<u64>,
    #[serde(default)]
    pub purges: u32,
    /// What `deleted_since_s` was when the purge under way began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub purging_since_s: Option<u64>,
    /// Of the buckets that the purge under way has sealed, and of the commits since it began. None if some are unknown.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ranges_after_purge: Option<berth_types::Ranges>,
    /// Its last purge has left its columns' samples and sketches with no deleted row.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_recounted: bool,
    /// See [`Snapshot::late_purges`].
    #[serde(default)]
    pub late_purges: u32,
    /// It has the rows of the table that it [`replaces`](Self::replaces), unlike after a TRUNCATE or a restore.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_copy: bool,
    pub history: History,
    /// By bucket. Empty until its first seal.
    #[serde(default)]
    pub seals: Arc<Vec<SealState>>,
    pub columns: Arc<Vec<ColumnSummary>>,
    /// When it was dropped, and what it held then.
    pub dropped: Option<(Version, Arc<TableState>)>,
    /// While it is in the recycle bin.
    #[serde(default)]
    pub recycled_unix_s: Option<u64>,
    /// Orders the tables that one commit has put there.
    #[serde(default)]
    pub recycled_nth: u64,
    /// See [`Snapshot::charged_for`].
    #[serde(default)]
    pub creator: Option<String>,
    #[serde(skip)]
    pub bulk: Bulk,
}

/// What a table's [room](crate::room) is worked out from, so that no append need measure all definitions again.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(crate) struct Bulk {
    pub kept_bytes: usize,
    pub buckets: usize,
    pub replicas: usize,
}

impl Retained {
    /// When it was dropped, if it cannot be brought back.
    pub fn discarded_at(&self) -> Option<Version> {
        self.dropped.as_ref().filter(|_| self.recycled_unix_s.is_none()).map(|(at, _)| *at)
    }
}

/// How far one bucket is sealed. Its fields' names are short because a checkpoint repeats them for every bucket.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct SealState {
    #[serde(rename = "g")]
    pub(crate) generation: u32,
    #[serde(rename = "h")]
    pub(crate) base: Head,
    #[serde(rename = "m")]
    pub(crate) manifest: ManifestId,
    /// Of the rows at the base, as Arrow in memory.
    #[serde(rename = "b")]
    pub bytes: u64,
    /// The bucket as it was when the next seal began.
    #[serde(rename = "n")]
    pub(crate) next: Option<BucketState>,
    /// The last seal to begin rewrites every file that has a deleted row.
    #[serde(rename = "p")]
    pub purges: bool,
    /// The next one to begin will, and is due.
    #[serde(rename = "o", default)]
    pub owes_purge: bool,
}

/// Tables whose buckets lie, and move, together.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// What `colocate_with` calls it. Only while it has a table or a draft.
    pub name: Option<String>,
    pub map: BucketMap,
    /// More than the map has, while there are too few workers.
    pub replicas_wanted: usize,
    /// Moves under way: ascending by bucket, and one for each at most.
    pub incoming: Vec<PendingMove>,
    /// Voters that gave a bucket up at a version after the watermark, so that queries may still ask them.
    pub former: Vec<(Version, Bucket, WorkerId)>,
}

/// A worker that has joined the cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub zone: Zone,
    pub zone_name: String,
    pub address: SocketAddr,
    pub cores: u32,
    pub state: MemberState,
    /// Drained on request, as against given up for lost.
    pub dismissed: bool,
    /// As of its last heartbeat. Empty if that build did not say.
    #[serde(default)]
    pub build: String,
    /// The highest that its build knows.
    #[serde(default)]
    pub feature_version: u32,
    /// None if its build, or that of the coordinator that recorded it, did not say.
    #[serde(default)]
    pub start: Option<Start>,
}

/// One run of a worker, and so one disk. What a worker said it had synced counts only while its start is the one at
/// which it was asked: a later run is healthy once it has the heads of the version that it joined at, and no more.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Start {
    pub incarnation: Incarnation,
    /// A late heartbeat of an earlier run may be recorded again, and must not pass for the first record.
    pub joined_at: Version,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    Active,
    /// Still votes on and serves what it holds, but is given nothing new.
    Draining,
    /// Holds nothing that any query can need.
    Removed,
}

/// A coordinator's right to commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub session: SessionId,
    pub since: Version,
    /// Its commits below this sequence number can no longer win: this is the writer's fence.
    pub lowest_open: u64,
}

impl Snapshot {
    /// The version before any change.
    pub fn empty(cluster: ClusterId) -> Snapshot {
        Snapshot { cluster, ..Snapshot::default() }
    }

    /// A visible table or a draft.
    pub fn table(&self, id: TableId) -> Option<&Arc<TableState>> {
        self.visible_table(id).or_else(|| Some(&self.drafts.get(&id)?.state))
    }

    pub fn visible_table(&self, id: TableId) -> Option<&Arc<TableState>> {
        self.tables.get(&self.retained.get(&id)?.name).filter(|state| state.table.id == id)
    }

    /// Like [`Snapshot::table`], but it also finds a dropped table that a query may still be reading.
    pub fn retained_table(&self, id: TableId) -> Option<&Arc<TableState>> {
        self.retained.get(&id)?.dropped.as_ref().map(|(_, state)| state).or_else(|| self.table(id))
    }

    /// Every table that workers must keep, with its heads at the watermark or a little before.
    pub fn retained_tables(&self) -> impl ExactSizeIterator<Item = (&Arc<TableState>, &[Head])> {
        self.retained.iter().map(|(&id, retained)| {
            (self.retained_table(id).expect("it is live or dropped"), retained.history.watermark_heads())
        })
    }

    /// The dropped tables that are retained only for queries, each with the versions that have it.
    pub fn dropped_tables(&self) -> impl Iterator<Item = (TableId, Range<Version>)> {
        let all =
            self.retained.iter().filter_map(|(&id, table)| Some((id, table.since..table.discarded_at()?)));
        all.filter(|(id, _)| !self.has_saved_rows(*id))
    }

    pub(crate) fn has_saved_rows(&self, id: TableId) -> bool {
        self.saved.pasts.get(&id).is_some_and(|past| past.images.iter().any(Image::has_rows))
    }

    /// All that is known of a table's columns.
    pub fn summaries(&self, id: TableId) -> &[ColumnSummary] {
        self.retained.get(&id).map_or(&[], |table| &table.columns)
    }

    /// The visible ones.
    pub fn tables_in(&self, group: GroupId) -> impl Iterator<Item = &Arc<TableState>> {
        self.retained_in(group).filter_map(|id| self.visible_table(id))
    }

    /// Those whose rows must move with the group's buckets: visible ones, drafts, recycled ones and those of saved versions.
    pub fn kept_in(&self, group: GroupId) -> impl Iterator<Item = &Arc<TableState>> {
        let recycled =
            |id| self.retained_table(id).filter(|_| self.is_recycled(id) || self.has_saved_rows(id));
        self.retained_in(group).filter_map(move |id| self.table(id).or_else(|| recycled(id)))
    }

    pub(crate) fn retained_in(&self, group: GroupId) -> impl Iterator<Item = TableId> {
        self.by_group.range((group, TableId(0))..=(group, TableId(u32::MAX))).map(|(_, id)| *id)
    }

    /// Derives what is not stored.
    pub(crate) fn indexed(mut self) -> Snapshot {
        for table in Vec::from_iter(self.retained_tables().map(|(state, _)| state.table.clone())) {
            self.by_group.insert((table.group, table.id));
            self.note_definition(&table);
        }
        self
    }

    /// A retained table's heads at the watermark, or a little before.
    pub fn watermark_heads(&self, id: TableId) -> &[Head] {
        self.retained.get(&id).map_or(&[], |table| table.history.watermark_heads())
    }

    pub fn drafts(&self) -> impl Iterator<Item = &Arc<TableState>> {
        self.drafts.values().map(|draft| &draft.state)
    }

    pub(crate) fn is_active(&self, worker: WorkerId) -> bool {
        self.workers.get(worker.index()).is_some_and(|member| member.state == MemberState::Active)
    }

    pub fn members(&self) -> impl Iterator<Item = (WorkerId, &Member)> {
        (0..).map(WorkerId).zip(self.workers.iter())
    }

    pub fn active_members(&self) -> impl Iterator<Item = (WorkerId, &Member)> {
        self.members().filter(|(_, member)| member.state == MemberState::Active)
    }

    /// Whether `counts` holds for a majority of the active workers. If there are three or more zones and one has at
    /// least half of the workers, it must hold for a majority in a majority of the zones instead, so that any one zone
    /// may be down.
    pub fn most_workers(&self, counts: impl Fn(&Member) -> bool) -> bool {
        let is_enough = |some: usize, all: usize| 2 * some > all;
        let mut zones: BTreeMap<Zone, (usize, usize)> = BTreeMap::new();
        for (_, member) in self.active_members() {
            let (some, all) = zones.entry(member.zone).or_default();
            (*some, *all) = (*some + usize::from(counts(member)), *all + 1);
        }
        let (some, all) = zones.values().fold((0, 0), |sum, zone| (sum.0 + zone.0, sum.1 + zone.1));
        // A plain count tolerates the most failed workers. With two zones, no rule could tolerate the loss of either.
        if zones.len() < 3 || zones.values().all(|zone| 2 * zone.1 < all) {
            return is_enough(some, all);
        }
        is_enough(zones.values().filter(|(some, all)| is_enough(*some, *all)).count(), zones.len())
    }

    pub fn member_named(&self, name: &str) -> Option<(WorkerId, &Member)> {
        self.members().find(|(_, member)| member.name == name)
    }

    pub fn may_still_win(&self, commit: CommitId) -> bool {
        self.writers.get(&commit.writer).is_some_and(|writer| commit.sequence >= writer.lowest_open)
    }

    pub fn lock_queue(&self) -> impl Iterator<Item = &LockRequest> {
        self.lock_queue.iter().map(|(_, request)| request)
    }

    /// Whether raising the watermark to `watermark` would let anything go. Raising it makes a version too, so
    /// without this an idle cluster's log would grow for ever.
    pub fn retains_up_to(&self, watermark: Version) -> bool {
        let commits = self.retained.values().filter_map(|table| table.history.next_watermark());
        let drops = self.dropped_tables().map(|(_, versions)| versions.end);
        let moves = self.groups.values().filter_map(|group| Some(group.former.first()?.0));
        let lock_queue = self.lock_queue.first().map(|(at, _)| *at);
        drops.chain(moves).chain(commits).chain(lock_queue).any(|at| at <= watermark)
    }
}

impl Group {
    pub fn incoming(&self, bucket: Bucket) -> Option<&PendingMove> {
        let index = self.incoming.binary_search_by_key(&bucket, |incoming| incoming.bucket).ok()?;
        Some(&self.incoming[index])
    }

    /// The workers that a commit to `bucket` is sent to: its voters, and then its learner.
    pub fn recipients(&self, bucket: Bucket) -> impl Iterator<Item = WorkerId> {
        self.map.voters(bucket).iter().copied().chain(self.incoming(bucket).map(|incoming| incoming.to))
    }

    /// Ascending: those of which the worker must keep a [copy](Group::copies).
    pub fn buckets_of(&self, worker: WorkerId) -> impl Iterator<Item = Bucket> {
        self.copies().filter(|(_, holder)| *holder == worker).map(|(bucket, _)| bucket).sorted().dedup()
    }

    /// Every copy that must be kept: of voters, learners and former voters. It may repeat one.
    pub fn copies(&self) -> impl Iterator<Item = (Bucket, WorkerId)> {
        let voters = (0..self.map.buckets())
            .flat_map(|bucket| self.map.voters(bucket).iter().map(move |&worker| (bucket, worker)));
        let incoming = self.incoming.iter().map(|incoming| (incoming.bucket, incoming.to));
        voters.chain(incoming).chain(self.former.iter().map(|&(_, bucket, worker)| (bucket, worker)))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// No other schema has had it.
    pub id: u32,
    pub comment: Option<String>,
    /// The coordinator whose client owns it, if it is temporary.
    pub temporary_of: Option<SessionId>,
}
