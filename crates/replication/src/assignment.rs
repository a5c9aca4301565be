//! The newest assignment, in the form that upkeep asks questions of.

use std::sync::Arc;
use std::time::{Duration, Instant};

use berth_plan::{CommitId, Head, Layout, ReplicaKey, TableId};
use berth_protocol::members::Assignment;
use berth_storage::{Intent, Vote};

/// Much longer than an assignment can be out of date, so that one which predates a move never drops the
/// newcomer's copy.
const GUEST_LIFETIME: Duration = Duration::from_secs(90);

#[derive(Clone)]
pub(crate) struct Current {
    /// Its tables ascend by id, and their replicas by bucket.
    pub assignment: Arc<Assignment>,
    /// When the check-in was sent that last found it current.
    pub confirmed_at: Instant,
}

impl Current {
    pub fn new(mut assignment: Assignment, confirmed_at: Instant) -> Current {
        assignment.tables.sort_by_key(|assigned| assigned.table.id);
        for assigned in &mut assignment.tables {
            assigned.replicas.sort_by_key(|replica| replica.bucket);
        }
        Current { assignment: Arc::new(assignment), confirmed_at }
    }

    pub fn heads(&self) -> Vec<(ReplicaKey, Head)> {
        self.votes().map(|(key, vote)| (key, vote.head)).filter(|(_, head)| *head != Head::EMPTY).collect()
    }

    pub fn votes(&self) -> impl Iterator<Item = (ReplicaKey, Vote)> {
        self.assignment.tables.iter().flat_map(|assigned| {
            assigned.replicas.iter().map(|replica| {
                let key = ReplicaKey { table: assigned.table.id, bucket: replica.bucket };
                (key, Vote { head: replica.head, floor: replica.floor })
            })
        })
    }

    fn table(&self, table: TableId) -> Option<&berth_protocol::members::AssignedTable> {
        let tables = &self.assignment.tables;
        Some(&tables[tables.binary_search_by_key(&table, |assigned| assigned.table.id).ok()?])
    }
}

impl Intent for Current {
    fn is_dropped(&self, table: TableId) -> bool {
        table < self.assignment.next_table && self.table(table).is_none()
    }

    fn vote(&self, key: ReplicaKey) -> Option<Vote> {
        let replicas = &self.table(key.table)?.replicas;
        let replica = replicas[replicas.binary_search_by_key(&key.bucket, |replica| replica.bucket).ok()?];
        Some(Vote { head: replica.head, floor: replica.floor })
    }

    fn may_still_win(&self, commit: CommitId) -> bool {
        self.assignment.fences.may_still_win(commit)
    }

    fn guest_lifetime(&self, table: TableId) -> Option<Duration> {
        (self.table(table)?.table.layout != Layout::Replicated).then_some(GUEST_LIFETIME)
    }
}
