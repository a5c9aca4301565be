//! Rebalancing policy: which buckets should move next, and which moves may take effect. Pure.
//!
//! A move changes one replica of a bucket, in every table of its group, by way of a learner, as in Raft:
//!
//! ```text
//!                        voters     learner   former voter
//!                        w0 w1 w2
//! Change::PlanMoves      w0 w1 w2   w3                       w3 fetches the bucket, and is sent new commits
//! Change::FinishMoves    w0 w1 w3             w2             w2 keeps it for queries of earlier versions
//! Change::Watermark      w0 w1 w3                            w2 may drop it
//! ```
//!
//! A move with no `from` adds a replica. All buckets of a group have equally many, so they gain one together.

use berth_catalog::{Group, MemberState, PendingMove, Snapshot};
use berth_scheduler::placement::layout::{self, Member, Move};
use berth_types::{Bucket, GroupId, Version, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Config;

/// The moves that should be under way: those that still make sense, and as many more as may be.
/// `backed_off` workers have failed as learners lately, so they keep what they hold but get no more.
pub(crate) fn wanted(
    snapshot: &Snapshot,
    id: GroupId,
    config: &Config,
    backed_off: &FxHashSet<WorkerId>,
) -> Vec<PendingMove> {
    let group = &snapshot.groups[&id];
    let members: Vec<Member> =
        snapshot.active_members().map(|(id, member)| Member { id, zone: member.zone }).collect();
    let is_fit = |worker: WorkerId| {
        snapshot.workers[worker.index()].state == MemberState::Active && !backed_off.contains(&worker)
    };
    let kept: Vec<PendingMove> =
        group.incoming.iter().copied().filter(|incoming| is_fit(incoming.to)).collect();
    let is_adding_replica = group.incoming.first().is_some_and(|incoming| incoming.from.is_none());
    if is_adding_replica {
        return if kept.len() == group.incoming.len() { kept } else { Vec::new() };
    }
    let since = Version(snapshot.version.0 + 1);
    let fit: Vec<Member> = members.iter().copied().filter(|member| is_fit(member.id)).collect();
    if group.map.replicas() < group.replicas_wanted.min(fit.len()) {
        return added_replica(snapshot, group, &fit, since);
    }
    let mut map = group.map.clone();
    let mut limits = MoveLimits { snapshot, group: id, config, counts: [0; 2], bytes: FxHashMap::default() };
    for incoming in &kept {
        let voters = map.voters_mut(incoming.bucket).iter_mut();
        voters.filter(|voter| Some(**voter) == incoming.from).for_each(|voter| *voter = incoming.to);
        limits.take(incoming);
    }
    let is_moving = |bucket| kept.binary_search_by_key(&bucket, |incoming| incoming.bucket).is_ok();
    let more = layout::moves(&map, &members, config.moving_buckets_max + kept.len()).into_iter();
    let more = more.map(|Move { bucket, from, to }| PendingMove { bucket, from: Some(from), to, since });
    let mut all: Vec<PendingMove> =
        more.filter(|it| is_fit(it.to) && !is_moving(it.bucket) && limits.take(it)).collect();
    all.extend(kept);
    all.sort_unstable_by_key(|incoming| incoming.bucket);
    all
}

/// Bounds the moves that are under way. Those that replace a lost worker are counted apart, so that they
/// never wait for others that a long load holds up.
struct MoveLimits<'a> {
    snapshot: &'a Snapshot,
    group: GroupId,
    config: &'a Config,
    counts: [usize; 2],
    bytes: FxHashMap<(bool, WorkerId), u64>,
}

impl MoveLimits<'_> {
    fn take(&mut self, incoming: &PendingMove) -> bool {
        let is_repair = is_repair(self.snapshot, incoming);
        let count = &mut self.counts[usize::from(is_repair)];
        let bytes = self.bytes.entry((is_repair, incoming.to)).or_default();
        let has_room =
            *count < self.config.moving_buckets_max && *bytes < self.config.moving_bytes_per_worker;
        if has_room {
            let tables = self.snapshot.kept_in(self.group);
            *bytes += tables.map(|state| state.buckets[incoming.bucket as usize].bytes).sum::<u64>();
            *count += 1;
        }
        has_room
    }
}

fn is_repair(snapshot: &Snapshot, incoming: &PendingMove) -> bool {
    let from = incoming.from.map(|worker| &snapshot.workers[worker.index()]);
    from.is_some_and(|member| member.state != MemberState::Active && !member.dismissed)
}

/// One more replica for every bucket, in a zone that it lacks if there is one, on the emptiest worker.
fn added_replica(snapshot: &Snapshot, group: &Group, members: &[Member], since: Version) -> Vec<PendingMove> {
    let mut held = vec![0usize; snapshot.workers.len()];
    group.copies().for_each(|(_, worker)| held[worker.index()] += 1);
    let learner = |bucket: Bucket| {
        let voters = group.map.voters(bucket);
        let crowd = |member: &Member| {
            voters.iter().filter(|voter| snapshot.workers[voter.index()].zone == member.zone).count()
        };
        let others = members.iter().filter(|member| !voters.contains(&member.id));
        let best = others.min_by_key(|member| (crowd(member), held[member.id.index()]));
        let to = best.expect("there are more members than voters").id;
        held[to.index()] += 1;
        PendingMove { bucket, from: None, to, since }
    };
    (0..group.map.buckets()).map(learner).collect()
}

/// The moves that need not wait for a bulk load. A load that began before a move was planned has staged nothing on the
/// learner, and would lose a voter by the move. Repairs never wait, since a lost worker gives no vote anyway.
pub(crate) fn promotable(snapshot: &Snapshot, id: GroupId, oldest_load: Version) -> Vec<PendingMove> {
    let incoming = snapshot.groups.get(&id).into_iter().flat_map(|group| &group.incoming);
    incoming.filter(|it| it.since <= oldest_load || is_repair(snapshot, it)).copied().collect()
}

#[cfg(test)]
mod tests {
    use berth_catalog::{Change, WaiterId};

    use super::*;
    use crate::fixture::{GROUP, cluster, give_up, join};

    fn next(snapshot: &Snapshot, config: &Config) -> Vec<PendingMove> {
        wanted(snapshot, GROUP, config, &FxHashSet::default())
    }

    fn planned(snapshot: &Snapshot, incoming: Vec<PendingMove>) -> Snapshot {
        snapshot.then(&Change::PlanMoves { group: GROUP, incoming }).unwrap()
    }

    /// Carries out batches until none is wanted, and returns how many buckets each worker holds.
    fn settle(mut snapshot: Snapshot, config: &Config) -> Vec<usize> {
        loop {
            let batch = next(&snapshot, config);
            if batch.is_empty() {
                let map = &snapshot.groups[&GROUP].map;
                let held = |id| (0..map.buckets()).filter(|&bucket| map.voters(bucket).contains(&id)).count();
                return snapshot.members().map(|(id, _)| held(id)).collect();
            }
            assert!(batch[0].from.is_none() || batch.len() <= config.moving_buckets_max);
            let buckets = batch.iter().map(|incoming| incoming.bucket).collect();
            let finish = Change::FinishMoves { group: GROUP, buckets, waiter_id: WaiterId(0) };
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
    fn a_learner_is_sent_only_so_many_bytes_at_once() {
        let config = Config { moving_bytes_per_worker: 2500, ..Config::default() };
        assert_eq!(next(&join(&cluster(3), 4), &config).len(), 3);
    }

    #[test]
    fn repair_does_not_wait_for_moves_that_are_held_up() {
        let config = Config { moving_buckets_max: 3, ..Config::default() };
        let grown = join(&cluster(5), 6);
        let moving = planned(&grown, next(&grown, &config));
        assert_eq!(next(&moving, &config), moving.groups[&GROUP].incoming);
        let all = next(&give_up(&moving, 1), &config);
        assert_eq!((all.len(), all.iter().filter(|it| it.from == Some(WorkerId(1))).count()), (6, 3));
    }

    #[test]
    fn moves_to_a_learner_that_fails_are_called_off() {
        let grown = join(&cluster(3), 4);
        let moving = planned(&grown, next(&grown, &Config::default()));
        assert!(!next(&moving, &Config::default()).is_empty());
        assert_eq!(wanted(&moving, GROUP, &Config::default(), &FxHashSet::from_iter([WorkerId(3)])), []);
    }

    #[test]
    fn only_the_replacement_of_a_lost_worker_overtakes_an_older_load() {
        for (snapshot, overtakes) in [(join(&cluster(3), 4), false), (give_up(&cluster(6), 1), true)] {
            let moving = planned(&snapshot, next(&snapshot, &Config::default()));
            assert_eq!(promotable(&moving, GROUP, snapshot.version).is_empty(), !overtakes);
            assert_eq!(promotable(&moving, GROUP, moving.version), moving.groups[&GROUP].incoming);
        }
    }
}
