//! What the zones of a bucket's voters mean for its quorums, and for what it survives.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_types::{BucketMap, GroupId, WorkerId, Zone, is_quorum};
use itertools::Itertools;

use crate::{Group, Member, Snapshot};

/// Counts all groups' [buckets that are short of zones](Snapshot::buckets_short_of_zones), again only where they may differ.
#[derive(Default)]
pub struct ZoneShortage {
    workers: Arc<Vec<Member>>,
    groups: BTreeMap<GroupId, (Arc<Group>, usize)>,
}

impl ZoneShortage {
    pub fn count(&mut self, snapshot: &Snapshot) -> usize {
        if !self.workers.iter().map(|it| it.zone).eq(snapshot.workers.iter().map(|it| it.zone)) {
            *self = ZoneShortage { workers: snapshot.workers.clone(), groups: BTreeMap::new() };
        }
        let counted = |(id, group): (&GroupId, &Arc<Group>)| {
            let known = self.groups.get(id).filter(|(known, _)| Arc::ptr_eq(known, group));
            (
                *id,
                (group.clone(), known.map_or_else(|| snapshot.buckets_short_of_zones(&group.map), |it| it.1)),
            )
        };
        self.groups = snapshot.groups.iter().map(counted).collect();
        self.groups.values().map(|(_, short)| short).sum()
    }
}

impl Snapshot {
    pub fn zone(&self, worker: WorkerId) -> Zone {
        self.workers[worker.index()].zone
    }

    /// Whether the voters for which `counts` holds are a [quorum](is_quorum).
    pub fn is_quorum(&self, voters: &[WorkerId], counts: impl Fn(WorkerId) -> bool) -> bool {
        is_quorum(voters.iter().map(|&voter| (self.zone(voter), counts(voter))))
    }

    /// How many buckets have several voters, and most of them in one zone.
    pub fn buckets_short_of_zones(&self, map: &BucketMap) -> usize {
        let is_short = |voters: &&[WorkerId]| {
            let beside = |voter| voters.iter().filter(move |other| self.zone(**other) == self.zone(voter));
            voters.len() > 1 && voters.iter().any(|&voter| beside(voter).count() >= map.majority())
        };
        (0..map.buckets()).map(|bucket| map.voters(bucket)).filter(is_short).count()
    }

    /// For the client, if the active workers are in too few zones for tables of so many replicas.
    pub fn zone_warning(&self, replicas: usize) -> Option<String> {
        let zones = self.active_members().map(|(_, member)| &member.zone_name).unique().collect_vec();
        match zones[..] {
            _ if replicas < 2 => None,
            [only] => Some(format!(
                "all workers are in zone \"{only}\", so no row survives the loss of that zone's disks"
            )),
            [first, second] if replicas % 2 == 1 => Some(format!(
                "the workers are in only two zones, \"{first}\" and \"{second}\", and a commit needs a replica in \
                 each, so one failed worker can stop commits; add a third zone"
            )),
            _ => None,
        }
    }
}
