//! Which buckets should move next, and which moves may take effect. Pure.

use berth_catalog::{Group, Incoming, MemberState, Snapshot};
use berth_placement::layout::{self, Member, Move};
use berth_plan::{Bucket, GroupId, Version, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Config;

/// The moves that should be under way: those that still make sense, or else the next batch.
/// `shunned` workers have failed as newcomers lately, so they keep what they hold but get no more.
pub(crate) fn wanted(
    snapshot: &Snapshot,
    id: GroupId,
    config: &Config,
    shunned: &FxHashSet<WorkerId>,
) -> Vec<Incoming> {
    let group = &snapshot.groups[&id];
    let members: Vec<Member> =
        snapshot.active_members().map(|(id, member)| Member { id, zone: member.zone }).collect();
    let is_fit = |worker: WorkerId| {
        snapshot.workers[worker.index()].state == MemberState::Active && !shunned.contains(&worker)
    };
    let kept: Vec<Incoming> = group.incoming.iter().copied().filter(|incoming| is_fit(incoming.to)).collect();
    let is_broken_widening = kept.len() < group.incoming.len() && group.incoming[0].from.is_none();
    if !kept.is_empty() && !is_broken_widening {
        return kept;
    }
    let since = Version(snapshot.version.0 + 1);
    let fit: Vec<Member> = members.iter().copied().filter(|member| is_fit(member.id)).collect();
    if group.map.replicas() < group.replicas_wanted.min(fit.len()) {
        return widening(snapshot, group, &fit, since);
    }
    let mut bytes_to: FxHashMap<WorkerId, u64> = FxHashMap::default();
    let mut batch = Vec::new();
    for Move { bucket, from, to } in layout::moves(&group.map, &members, config.moving_buckets_max) {
        let bytes = bytes_to.entry(to).or_default();
        if is_fit(to) && *bytes < config.moving_bytes_per_worker {
            *bytes += snapshot.tables_in(id).map(|state| state.buckets[bucket as usize].bytes).sum::<u64>();
            batch.push(Incoming { bucket, from: Some(from), to, since });
        }
    }
    batch.sort_unstable_by_key(|incoming| incoming.bucket);
    batch
}

/// One more replica for every bucket, in a zone that it lacks if there is one, on the emptiest worker.
fn widening(snapshot: &Snapshot, group: &Group, members: &[Member], since: Version) -> Vec<Incoming> {
    let mut held = vec![0usize; snapshot.workers.len()];
    group.copies().for_each(|(_, worker)| held[worker.index()] += 1);
    let newcomer = |bucket: Bucket| {
        let holders = group.map.holders(bucket);
        let crowd = |member: &Member| {
            holders.iter().filter(|holder| snapshot.workers[holder.index()].zone == member.zone).count()
        };
        let others = members.iter().filter(|member| !holders.contains(&member.id));
        let best = others.min_by_key(|member| (crowd(member), held[member.id.index()]));
        let to = best.expect("there are more members than holders").id;
        held[to.index()] += 1;
        Incoming { bucket, from: None, to, since }
    };
    (0..group.map.buckets()).map(newcomer).collect()
}

/// The moves that no load stands in the way of. One that began before a move was planned has staged nothing
/// on the newcomer, and would lose a voter; but a worker that is lost is no voter anyway.
pub(crate) fn unhindered(snapshot: &Snapshot, id: GroupId, oldest_load: Version) -> Vec<Incoming> {
    let is_lost = |worker: WorkerId| {
        let member = &snapshot.workers[worker.index()];
        member.state != MemberState::Active && !member.dismissed
    };
    let incoming = snapshot.groups.get(&id).into_iter().flat_map(|group| &group.incoming);
    incoming.filter(|it| it.since <= oldest_load || it.from.is_some_and(is_lost)).copied().collect()
}

#[cfg(test)]
mod tests {
    use berth_catalog::{Change, Ticket};

    use super::*;
    use crate::fixture::{GROUP, cluster, give_up, join};

    fn next(snapshot: &Snapshot, config: &Config) -> Vec<Incoming> {
        wanted(snapshot, GROUP, config, &FxHashSet::default())
    }

    fn planned(snapshot: &Snapshot, incoming: Vec<Incoming>) -> Snapshot {
        snapshot.then(&Change::PlanMoves { group: GROUP, incoming }).unwrap()
    }

    /// Carries out batches until none is wanted, and returns how many buckets each worker holds.
    fn settle(mut snapshot: Snapshot, config: &Config) -> Vec<usize> {
        loop {
            let batch = next(&snapshot, config);
            if batch.is_empty() {
                let map = &snapshot.groups[&GROUP].map;
                let held =
                    |id| (0..map.buckets()).filter(|&bucket| map.holders(bucket).contains(&id)).count();
                return snapshot.members().map(|(id, _)| held(id)).collect();
            }
            assert!(batch[0].from.is_none() || batch.len() <= config.moving_buckets_max);
            let buckets = batch.iter().map(|incoming| incoming.bucket).collect();
            let finish = Change::FinishMoves { group: GROUP, buckets, ticket: Ticket(0) };
            snapshot = planned(&snapshot, batch).then(&finish).unwrap();
        }
    }

    #[test]
    fn a_cluster_that_grows_from_one_worker_gains_its_replicas_and_evens_out() {
        let config = Config { moving_buckets_max: 5, ..Config::default() };
        assert_eq!(settle(join(&cluster(1), 6), &config), [30; 6]);
    }

    #[test]
    fn a_lost_worker_ends_up_with_nothing() {
        assert_eq!(settle(give_up(&cluster(4), 1), &Config::default()), [60, 0, 60, 60]);
    }

    #[test]
    fn a_newcomer_is_sent_only_so_many_bytes_at_once() {
        let config = Config { moving_bytes_per_worker: 2500, ..Config::default() };
        assert_eq!(next(&join(&cluster(3), 4), &config).len(), 3);
    }

    #[test]
    fn moves_to_a_newcomer_that_fails_are_called_off() {
        let grown = join(&cluster(3), 4);
        let moving = planned(&grown, next(&grown, &Config::default()));
        assert!(!next(&moving, &Config::default()).is_empty());
        assert_eq!(wanted(&moving, GROUP, &Config::default(), &FxHashSet::from_iter([WorkerId(3)])), []);
    }

    #[test]
    fn only_the_replacement_of_a_lost_worker_overtakes_an_older_load() {
        for (snapshot, overtakes) in [(join(&cluster(3), 4), false), (give_up(&cluster(6), 1), true)] {
            let moving = planned(&snapshot, next(&snapshot, &Config::default()));
            assert_eq!(unhindered(&moving, GROUP, snapshot.version).is_empty(), !overtakes);
            assert_eq!(unhindered(&moving, GROUP, moving.version), moving.groups[&GROUP].incoming);
        }
    }
}
