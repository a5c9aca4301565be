//! The learners and moves that have made no progress lately, which the next plans pass over. Pure.
//!
//! None of it has to last: a new leader finds out again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use berth_types::{Bucket, GroupId, WorkerId};

const UNREACHABLE_REST: Duration = Duration::from_secs(5);
/// After a stall the rest is as long as the trouble has lasted, so it doubles, within these bounds.
const STALLED_REST_MIN: Duration = Duration::from_secs(15);
const STALLED_REST_MAX: Duration = Duration::from_secs(60);
/// A learner that has not failed for this long after its rest has recovered.
const LEARNERS_KEPT_FOR: Duration = Duration::from_secs(30);
/// A move that has stalled comes after all others for this long.
const MOVES_KEPT_FOR: Duration = Duration::from_secs(3600);

/// What kept one try at a group's moves from its end.
#[derive(Default)]
pub(crate) struct Failures {
    pub unreachable: Vec<WorkerId>,
    pub full: Vec<WorkerId>,
    /// Each with its learner. The fault may lie with either, so neither is blamed.
    pub stalled: Vec<(Bucket, WorkerId)>,
}

#[derive(Default)]
pub(crate) struct Setbacks {
    /// As the failure detector has them.
    away: Vec<WorkerId>,
    learners: BTreeMap<WorkerId, Setback>,
    moves: BTreeMap<(GroupId, Bucket, WorkerId), Setback>,
}

#[derive(Clone, Copy)]
pub(crate) struct Setback {
    since: Instant,
    /// As of the last tick.
    is_resting: bool,
    rests_until: Instant,
    /// From its first failure to its last.
    pub lasted: Duration,
}

impl Setbacks {
    pub fn tick(&mut self, away: Vec<WorkerId>, now: Instant) {
        self.learners.retain(|_, it| now < it.rests_until + LEARNERS_KEPT_FOR);
        self.moves.retain(|_, it| now < it.rests_until + MOVES_KEPT_FOR);
        self.learners
            .values_mut()
            .chain(self.moves.values_mut())
            .for_each(|it| it.is_resting = now < it.rests_until);
        away.iter().for_each(|worker| fail(&mut self.learners, *worker, now, |_| UNREACHABLE_REST));
        self.away = away;
    }

    pub fn note(&mut self, group: GroupId, failures: &Failures, now: Instant) {
        let rest = |lasted: Duration| lasted.clamp(STALLED_REST_MIN, STALLED_REST_MAX);
        failures
            .unreachable
            .iter()
            .for_each(|worker| fail(&mut self.learners, *worker, now, |_| UNREACHABLE_REST));
        failures.full.iter().for_each(|worker| fail(&mut self.learners, *worker, now, rest));
        failures
            .stalled
            .iter()
            .for_each(|&(bucket, to)| fail(&mut self.moves, (group, bucket, to), now, rest));
    }

    pub fn is_away(&self, worker: WorkerId) -> bool {
        self.away.binary_search(&worker).is_ok()
    }

    /// Whether the worker should get nothing for now. It keeps what it holds.
    pub fn rests(&self, worker: WorkerId) -> bool {
        self.learners.get(&worker).is_some_and(|it| it.is_resting)
    }

    pub fn bars(&self, group: GroupId, bucket: Bucket, to: WorkerId) -> bool {
        self.rests(to) || self.moves.get(&(group, bucket, to)).is_some_and(|it| it.is_resting)
    }

    /// The learners that the bucket must not go to for now.
    pub fn barred(&self, group: GroupId, bucket: Bucket) -> impl Iterator<Item = (WorkerId, &Setback)> {
        let learners = self.learners.iter().map(|(worker, it)| (*worker, it));
        learners.chain(self.stalls(group, bucket)).filter(|(_, it)| it.is_resting)
    }

    /// The learners that have failed to fetch the bucket, lately or not.
    pub fn stalls(&self, group: GroupId, bucket: Bucket) -> impl Iterator<Item = (WorkerId, &Setback)> {
        let all = (group, bucket, WorkerId(0))..=(group, bucket, WorkerId(u32::MAX));
        self.moves.range(all).map(|(&(.., to), it)| (to, it))
    }

    pub fn stalled_moves(&self) -> usize {
        self.moves.len()
    }

    pub fn bars_a_move_of(&self, group: GroupId) -> bool {
        self.moves.iter().any(|((of, ..), it)| *of == group && it.is_resting)
    }

    pub fn bars_nothing(&self) -> bool {
        !self.learners.values().chain(self.moves.values()).any(|it| it.is_resting)
    }
}

fn fail<K: Ord>(all: &mut BTreeMap<K, Setback>, key: K, now: Instant, rest: impl Fn(Duration) -> Duration) {
    let first = Setback { since: now, is_resting: true, rests_until: now, lasted: Duration::ZERO };
    let setback = all.entry(key).or_insert(first);
    setback.lasted = now.saturating_duration_since(setback.since);
    (setback.is_resting, setback.rests_until) = (true, setback.rests_until.max(now + rest(setback.lasted)));
}
