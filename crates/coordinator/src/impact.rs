//! What the workers that are away, and the replicas that lag, mean for the data.

use std::collections::HashSet;

use berth_catalog::{Group, Snapshot};
use berth_types::{RelationKind, ReplicaKey, WorkerId};
use serde::Serialize;

const NAMED_MAX: usize = 20;

#[derive(Default, Serialize)]
pub struct Impact {
    /// Some bucket has no replica in reach that has its rows.
    unreadable: Affected,
    /// They can be read, but some bucket has no quorum.
    unwritable: Affected,
    /// Whether the workers in reach are too few to hold all the replicas of some table.
    lacks_workers: bool,
}

#[derive(Default, Serialize)]
struct Affected {
    count: usize,
    first: Vec<String>,
}

impl Impact {
    pub fn has_unreadable_table(&self) -> bool {
        self.unreadable.count > 0
    }
}

/// Of the tables that `snapshot` lists.
pub fn impact(
    snapshot: &Snapshot,
    lagging: &HashSet<(WorkerId, ReplicaKey)>,
    is_in_reach: impl Fn(WorkerId) -> bool + Copy,
) -> Impact {
    let mut impact = Impact::default();
    let workers = snapshot.active_members().filter(|(id, _)| is_in_reach(*id)).count();
    let every_bucket = |group: &Group, holds: &dyn Fn(&[WorkerId]) -> bool| {
        (0..group.map.buckets()).all(|bucket| holds(group.map.voters(bucket)))
    };
    let has_no_source = |key: &&ReplicaKey| {
        snapshot.table(key.table).is_some_and(|state| {
            let map = &snapshot.groups[&state.table.group].map;
            !map.voters(key.bucket).iter().any(|it| is_in_reach(*it) && !lagging.contains(&(*it, **key)))
        })
    };
    let lagging_buckets = lagging.iter().map(|(_, key)| key);
    let stranded = HashSet::<_>::from_iter(lagging_buckets.filter(has_no_source).map(|key| key.table));
    for (id, group) in &snapshot.groups {
        let tables = snapshot.tables_in(*id).map(|state| &state.table);
        let tables = Vec::from_iter(tables.filter(|it| it.kind() == RelationKind::Table && !it.is_system()));
        impact.lacks_workers |= !tables.is_empty() && workers < group.map.replicas();
        let is_writable = every_bucket(group, &|voters| snapshot.is_quorum(voters, is_in_reach));
        let is_readable = every_bucket(group, &|voters| voters.iter().copied().any(is_in_reach));
        for table in tables {
            let affected = match (is_readable && !stranded.contains(&table.id), is_writable) {
                (false, _) => &mut impact.unreadable,
                (true, false) => &mut impact.unwritable,
                (true, true) => continue,
            };
            affected.count += 1;
            affected.first.extend((affected.count <= NAMED_MAX).then(|| table.name.clone()));
        }
    }
    impact
}
