//! Which replicas a round of upkeep visits, so that a commit to one table does not cost a visit to all.
//!
//! A *whole* round visits every replica. Those after it visit only the tables that have changed since, for a time that
//! grows with the replicas. A worker with a few thousand thus makes only whole rounds.
//!
//! Invariant: a replica is left out only if a whole round has finished with the same vote, and no damage has been found since.

use std::time::Duration;

use berth_storage::Vote;
use berth_types::ReplicaKey;

use crate::desired_state::Current;

/// About a hundred times what its visits cost.
const REST_PER_REPLICA: Duration = Duration::from_micros(250);
const REST_MAX: Duration = Duration::from_secs(20);

/// Those of one kind of upkeep.
#[derive(Default)]
pub(crate) struct Rounds {
    last_whole: Option<Round>,
}

#[derive(Clone)]
pub(crate) struct Round {
    pub current: Current,
    damaged_segments: u64,
    /// None if it is whole.
    since: Option<Current>,
}

impl Rounds {
    /// Once one has been whole, all are until one has finished.
    pub fn begin(&mut self, current: Current, damaged_segments: u64) -> Round {
        let replicas: usize = current.desired_state.tables.iter().map(|table| table.replicas.len()).sum();
        let rest = REST_MAX.min(REST_PER_REPLICA * replicas as u32);
        self.last_whole.take_if(|last| {
            last.damaged_segments != damaged_segments
                || current.confirmed_at >= last.current.confirmed_at + rest
        });
        Round { current, damaged_segments, since: self.last_whole.as_ref().map(|last| last.current.clone()) }
    }

    /// It has left nothing that cannot wait.
    pub fn finish(&mut self, round: Round) {
        if round.is_whole() {
            self.last_whole = Some(round);
        }
    }
}

impl Round {
    pub fn is_whole(&self) -> bool {
        self.since.is_none()
    }

    pub fn make_whole(&mut self) {
        self.since = None;
    }

    pub fn votes(&self) -> impl Iterator<Item = (ReplicaKey, Vote)> {
        self.current.votes_since(self.since.as_ref())
    }

    /// Since the last whole one.
    pub fn has_new_purge(&self) -> bool {
        let before = |table| self.since.as_ref().and_then(|it| it.table(table)).map_or(0, |it| it.sweeps());
        self.current
            .tables_since(self.since.as_ref())
            .any(|desired| desired.sweeps() > before(desired.table.id))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;
    use std::time::Instant;

    use berth_protocol::members::{DesiredReplica, DesiredState, DesiredTable, Fences};
    use berth_types::{Head, Table, TableId, Version, WriterId};

    use super::*;

    /// A heartbeat after `last`, which tells of these tables.
    fn hear(last: Option<&Current>, tables: &[u32], buckets: u32) -> Current {
        let (head, watermark, seals) = (Head::EMPTY, Head::EMPTY, Default::default());
        let desired = |id: &u32| DesiredTable {
            table: Table { id: TableId(*id), ..Table::default() },
            is_left_out: false,
            purges: 0,
            images: Arc::default(),
            is_only_saved: false,
            late_purges: 0,
            replicas: (0..buckets).map(|bucket| DesiredReplica { bucket, head, watermark, seals }).collect(),
        };
        let state = DesiredState {
            version: Version(0),
            stamp: 0,
            watermark: Version(0),
            tables: tables.iter().map(desired).map(Arc::new).collect(),
            gone: last.map(|_| Vec::new()),
            rest: None,
            next_table: TableId(9),
            fences: Fences { next_writer: WriterId(0), open: Vec::new() },
            definitions: None,
            losses: Default::default(),
        };
        Current::new(
            state,
            last.map_or_else(Instant::now, |it| it.confirmed_at + Duration::from_secs(2)),
            last,
        )
    }

    /// The tables that each round visits. At each heartbeat one changes, and so many segments have been damaged.
    fn visits(buckets: u32, finishes: bool, heartbeats: &[(u32, u64)]) -> Vec<Vec<u32>> {
        let (mut rounds, mut current) = (Rounds::default(), hear(None, &[0, 1, 2], buckets));
        let visit = |&(table, damaged_segments): &(u32, u64)| {
            current = hear(Some(&current), &[table], buckets);
            let round = rounds.begin(current.clone(), damaged_segments);
            let tables = BTreeSet::from_iter(round.votes().map(|(key, _)| key.table.0));
            finishes.then(|| rounds.finish(round));
            Vec::from_iter(tables)
        };
        heartbeats.iter().map(visit).collect()
    }

    #[test]
    fn many_replicas_are_all_visited_only_after_a_rest() {
        let mut heartbeats = [(1, 0); 12];
        heartbeats[2] = (7, 0);
        let visits = visits(30_000, true, &heartbeats);
        assert_eq!(visits[..2], [vec![0, 1, 2], vec![1]]);
        assert_eq!(visits[2..10], [[1, 7]; 8]);
        assert_eq!(visits[10..], [vec![0, 1, 2, 7], vec![1]]);
    }

    #[test]
    fn all_are_visited_if_they_are_few_or_work_is_left_or_damage_is_found() {
        assert_eq!(visits(2000, true, &[(1, 0); 3]), [[0, 1, 2]; 3]);
        assert_eq!(visits(30_000, false, &[(1, 0); 3]), [[0, 1, 2]; 3]);
        assert_eq!(visits(30_000, true, &[(1, 0), (1, 1), (1, 1)]), [vec![0, 1, 2], vec![0, 1, 2], vec![1]]);
    }
}
