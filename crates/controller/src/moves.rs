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
//!
//! A *repair* is a move off a lost voter. It comes before any other move of its bucket, and waits for none.

use berth_catalog::{Group, MemberState, PendingMove, Snapshot};
use berth_scheduler::placement::layout::{self, Member, Move, Obstacles};
use berth_types::{Bucket, BucketMap, GroupId, Version, WorkerId, Zone};
use rustc_hash::FxHashMap;

use crate::Config;
use crate::setbacks::Setbacks;

/// The moves that should be under way: those that still make sense, and as many more as may be.
pub(crate) fn wanted(
    snapshot: &Snapshot,
    id: GroupId,
    config: &Config,
    setbacks: &Setbacks,
) -> Vec<PendingMove> {
    let group = &*snapshot.groups[&id];
    let members =
        Vec::from_iter(snapshot.active_members().map(|(id, member)| Member { id, zone: member.zone }));
    let spans_zones = members.iter().any(|member| member.zone != members[0].zone);
    let planner = Planner { snapshot, id, group, config, setbacks, members, spans_zones };
    let is_fit = |it: &PendingMove| {
        snapshot.workers[it.to.index()].state == MemberState::Active && !setbacks.bars(id, it.bucket, it.to)
    };
    let is_kept = |it: &PendingMove| {
        is_fit(it) && it.from.is_some_and(|from| planner.is_lost(from) || !planner.has_lost_voter(it.bucket))
    };
    let mut plan = Plan {
        moves: Vec::new(),
        map: group.map.clone(),
        is_moving: vec![false; group.map.buckets() as usize],
        counts: [0; 2],
        bytes: FxHashMap::default(),
    };
    for incoming in group.incoming.iter().filter(|it| is_kept(it)) {
        planner.add(&mut plan, *incoming, true);
    }
    if (0..group.map.buckets()).any(|bucket| planner.has_lost_voter(bucket)) {
        planner.add_moves(&mut plan, true);
    }
    if plan.counts[usize::from(true)] == 0 {
        if group.incoming.first().is_some_and(|incoming| incoming.from.is_none()) {
            return if group.incoming.iter().all(is_fit) { group.incoming.clone() } else { Vec::new() };
        }
        if let Some(moves) = planner.added_replica() {
            return moves;
        }
    }
    planner.add_moves(&mut plan, false);
    plan.moves.sort_unstable_by_key(|incoming| incoming.bucket);
    plan.moves
}

struct Planner<'a> {
    snapshot: &'a Snapshot,
    id: GroupId,
    group: &'a Group,
    config: &'a Config,
    setbacks: &'a Setbacks,
    /// The active workers.
    members: Vec<Member>,
    spans_zones: bool,
}

struct Plan {
    moves: Vec<PendingMove>,
    /// As it will be, also after the moves for which there is no room yet.
    map: BucketMap,
    is_moving: Vec<bool>,
    /// Repairs are counted apart, so that they never wait for others that a long load holds up.
    counts: [usize; 2],
    bytes: FxHashMap<(bool, WorkerId), u64>,
}

/// One search for more moves: repairs, or all others.
struct Search<'a> {
    planner: &'a Planner<'a>,
    is_moving: &'a [bool],
    is_repair: bool,
    bars_nothing: bool,
}

impl Planner<'_> {
    fn is_lost(&self, worker: WorkerId) -> bool {
        is_lost(self.snapshot, self.setbacks, worker)
    }

    fn has_lost_voter(&self, bucket: Bucket) -> bool {
        self.group.map.voters(bucket).iter().any(|voter| self.is_lost(*voter))
    }

    fn since(&self) -> Version {
        Version(self.snapshot.version.0 + 1)
    }

    fn add_moves(&self, plan: &mut Plan, is_repair: bool) {
        let bars_nothing = self.setbacks.bars_nothing();
        let search = Search { planner: self, is_moving: &plan.is_moving, is_repair, bars_nothing };
        let most = self.config.moving_buckets_max + self.setbacks.stalled_moves();
        let mut moves = layout::moves(&plan.map, &self.members, most, &search);
        // A bucket that nobody has must not use up its learner's room.
        moves.sort_by_cached_key(|it| self.setbacks.stalls(self.id, it.bucket).next().is_some());
        for Move { bucket, from, to } in moves {
            self.add(plan, PendingMove { bucket, from: Some(from), to, since: self.since() }, false);
        }
    }

    fn add(&self, plan: &mut Plan, incoming: PendingMove, is_under_way: bool) {
        let voters = plan.map.voters_mut(incoming.bucket).iter_mut();
        voters.filter(|voter| Some(**voter) == incoming.from).for_each(|voter| *voter = incoming.to);
        plan.is_moving[incoming.bucket as usize] = true;
        let is_repair = incoming.from.is_some_and(|from| self.is_lost(from));
        let count = &mut plan.counts[usize::from(is_repair)];
        let bytes = plan.bytes.entry((is_repair, incoming.to)).or_default();
        if is_under_way
            || *count < self.config.moving_buckets_max && *bytes < self.config.moving_bytes_per_worker
        {
            let tables = self.snapshot.kept_in(self.id);
            *bytes += tables.map(|state| state.buckets[incoming.bucket as usize].bytes).sum::<u64>();
            *count += 1;
            plan.moves.push(incoming);
        }
    }

    /// One more replica for every bucket, in a zone that it lacks if there is one, on the emptiest worker.
    fn added_replica(&self) -> Option<Vec<PendingMove>> {
        let Planner { snapshot, id, group, setbacks, .. } = *self;
        let fit = Vec::from_iter(self.members.iter().filter(|member| !setbacks.rests(member.id)));
        // It needs every bucket, so while one has stalled the other moves have their turn.
        if group.map.replicas() >= group.replicas_wanted.min(fit.len()) || setbacks.bars_a_move_of(id) {
            return None;
        }
        let mut held = vec![0usize; snapshot.workers.len()];
        group.copies().for_each(|(_, worker)| held[worker.index()] += 1);
        let learner = |bucket: Bucket| {
            let voters = group.map.voters(bucket);
            let stalled = Vec::from_iter(setbacks.stalls(id, bucket).map(|(worker, _)| worker));
            let crowd =
                |member: &Member| voters.iter().filter(|voter| snapshot.zone(**voter) == member.zone).count();
            let others = fit.iter().filter(|member| !voters.contains(&member.id));
            let best = others.min_by_key(|it| (stalled.contains(&it.id), crowd(it), held[it.id.index()]));
            let to = best.expect("there are more members than voters").id;
            held[to.index()] += 1;
            PendingMove { bucket, from: None, to, since: self.since() }
        };
        Some((0..group.map.buckets()).map(learner).collect())
    }
}

impl Obstacles for Search<'_> {
    fn may_leave(&self, bucket: Bucket, from: WorkerId) -> bool {
        !self.is_moving[bucket as usize]
            && if self.is_repair { self.planner.is_lost(from) } else { !self.planner.has_lost_voter(bucket) }
    }

    /// Passing over a learner may cost a bucket its third zone, but never its second. A voter that still votes waits
    /// for the learner as long as for a lost worker.
    fn may_take(&self, Move { bucket, from, to }: Move) -> bool {
        let Planner { snapshot, id, group, config, setbacks, spans_zones, .. } = *self.planner;
        if self.bars_nothing {
            return true;
        }
        let is_active = |worker: WorkerId| snapshot.workers[worker.index()].state == MemberState::Active;
        let staying =
            || group.map.voters(bucket).iter().filter(|voter| **voter != from && is_active(**voter));
        let has = |zone: Zone| staying().any(|voter| snapshot.zone(*voter) == zone);
        let is_worth_waiting = || {
            let mut barred = setbacks.barred(id, bucket);
            barred.any(|(it, setback)| {
                setback.lasted < config.replace_after
                    && it != from
                    && is_active(it)
                    && !has(snapshot.zone(it))
            })
        };
        let is_one_zone = || spans_zones && staying().all(|voter| snapshot.zone(*voter) == snapshot.zone(to));
        !(setbacks.bars(id, bucket, to)
            || has(snapshot.zone(to)) && (is_one_zone() || !self.is_repair && is_worth_waiting()))
    }
}

/// Given up, or drained while it is away.
fn is_lost(snapshot: &Snapshot, setbacks: &Setbacks, worker: WorkerId) -> bool {
    let member = &snapshot.workers[worker.index()];
    member.state != MemberState::Active && (!member.dismissed || setbacks.is_away(worker))
}

/// The moves that need not wait for a bulk load. A load that began before a move was planned has staged nothing on the
/// learner, and would lose a voter by the move. Repairs never wait, since a lost worker gives no vote anyway.
pub(crate) fn promotable(
    snapshot: &Snapshot,
    id: GroupId,
    setbacks: &Setbacks,
    oldest_load: Version,
) -> Vec<PendingMove> {
    let incoming = snapshot.groups.get(&id).into_iter().flat_map(|group| &group.incoming);
    let is_repair = |it: &PendingMove| it.from.is_some_and(|from| is_lost(snapshot, setbacks, from));
    incoming.filter(|it| it.since <= oldest_load || is_repair(it)).copied().collect()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use berth_catalog::{Change, WaiterId};

    use super::*;
    use crate::fixture::{GROUP, cluster, give_up, join};

    fn next(snapshot: &Snapshot, config: &Config) -> Vec<PendingMove> {
        wanted(snapshot, GROUP, config, &Setbacks::default())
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
        assert_eq!(wanted(&moving, GROUP, &Config::default(), &away(3, 0)), []);
    }

    /// For so many seconds.
    fn away(worker: u32, seconds: u64) -> Setbacks {
        let (mut setbacks, began) = (Setbacks::default(), Instant::now());
        (0..=seconds).for_each(|at| setbacks.tick(vec![WorkerId(worker)], began + Duration::from_secs(at)));
        setbacks
    }

    #[test]
    fn a_drain_gives_up_a_zone_only_for_a_learner_that_stays_unfit() {
        let draining =
            cluster(6).then(&Change::Drain { workers: vec![WorkerId(0)], dismissed: true }).unwrap();
        let leaving = |snapshot, seconds| {
            let moves = wanted(snapshot, GROUP, &Config::default(), &away(3, seconds));
            moves.iter().filter(|it| it.from == Some(WorkerId(0))).count()
        };
        assert_eq!((leaving(&draining, 10), leaving(&draining, 60)), (0, 30));
        assert_eq!(leaving(&give_up(&cluster(6), 0), 0), 30, "a repair does not wait");
    }

    #[test]
    fn a_dead_worker_that_is_drained_is_lost() {
        let draining =
            cluster(6).then(&Change::Drain { workers: vec![WorkerId(0)], dismissed: true }).unwrap();
        let moving = planned(&draining, next(&draining, &Config::default()));
        assert_eq!(promotable(&moving, GROUP, &Setbacks::default(), draining.version), []);
        assert_eq!(promotable(&moving, GROUP, &away(0, 0), draining.version).len(), 30);
    }

    #[test]
    fn only_the_replacement_of_a_lost_worker_overtakes_an_older_load() {
        for (snapshot, overtakes) in [(join(&cluster(3), 4), false), (give_up(&cluster(6), 1), true)] {
            let moving = planned(&snapshot, next(&snapshot, &Config::default()));
            assert_eq!(
                promotable(&moving, GROUP, &Setbacks::default(), snapshot.version).is_empty(),
                !overtakes
            );
            assert_eq!(
                promotable(&moving, GROUP, &Setbacks::default(), moving.version),
                moving.groups[&GROUP].incoming
            );
        }
    }
}
