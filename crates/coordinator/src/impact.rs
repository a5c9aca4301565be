//! What the workers that are away mean for the data.

use berth_catalog::{Group, Snapshot};
use berth_types::{RelationKind, WorkerId};
use serde::Serialize;

const NAMED_MAX: usize = 20;

#[derive(Default, Serialize)]
pub struct Impact {
    /// Some bucket has no replica in reach.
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

/// Of the tables that `snapshot` lists.
pub fn impact(snapshot: &Snapshot, is_in_reach: impl Fn(WorkerId) -> bool + Copy) -> Impact {
    let mut impact = Impact::default();
    let workers = snapshot.active_members().filter(|(id, _)| is_in_reach(*id)).count();
    let every_bucket = |group: &Group, holds: &dyn Fn(&[WorkerId]) -> bool| {
        (0..group.map.buckets()).all(|bucket| holds(group.map.voters(bucket)))
    };
    for (id, group) in &snapshot.groups {
        let tables = snapshot.tables_in(*id).map(|state| &state.table);
        let tables = Vec::from_iter(tables.filter(|it| it.kind() == RelationKind::Table && !it.is_system()));
        impact.lacks_workers |= !tables.is_empty() && workers < group.map.replicas();
        if every_bucket(group, &|voters| snapshot.is_quorum(voters, is_in_reach)) {
            continue;
        }
        let is_readable = every_bucket(group, &|voters| voters.iter().copied().any(is_in_reach));
        let affected = if is_readable { &mut impact.unwritable } else { &mut impact.unreadable };
        let room = NAMED_MAX - affected.first.len();
        affected.count += tables.len();
        affected.first.extend(tables.iter().take(room).map(|table| table.name.clone()));
    }
    impact
}
