//! The read replicas of *large* buckets: those that no query should wait for a copy of. Coordinators have them fetched
//! beforehand and kept up to date, and a copy counts only while it is ready.
//!
//! Such a bucket needs as many copies as it has workers' worth of the cluster's work. A *giant* is known to need them by its
//! size alone, so they *stand* whether or not it is read. Any others must be paid for by reads.
//! While it is not read they follow only its seals, so that a load's rows are not copied twice.
//!
//! Files pass down a tree, so the voters send three copies however many there are:
//!
//! ```text
//! voters ─► 0 ─► 3 ─► 9, 10
//!           │    4 ─► 11, 12
//!           1 ─► 5, 6
//!           2 ─► 7, 8
//! ```
//!
//! Invariant: the order of a bucket's copies follows from the bucket and the members, so all coordinators, and one that has
//! just started, build the same tree.

use std::collections::BTreeMap;
use std::time::Duration;

use berth_types::{Bucket, GroupId, WorkerId};

use crate::placement::skew::rendezvous;
use crate::placement::{Health, WorkerView};
use crate::tuning::placement::OUTLIER;
use crate::tuning::read_replicas::{
    COPIED_BYTES_MAX, FED_BY_A_COPY, FED_BY_VOTERS, FOR_A_LARGE_BUCKET_MAX, REPLACED_AFTER, VOTERS_PART_MAX,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct ReadReplica {
    pub group: GroupId,
    pub bucket: Bucket,
    pub worker: WorkerId,
}

/// What its worker last said of a copy.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum CopyState {
    #[default]
    Fetching,
    /// It has the last seal, and was asked for no more.
    Sealed,
    Ready,
    Absent,
}

/// What to ask of a copy's worker.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Errand {
    /// Otherwise it is wanted only if it is there already, as after this coordinator's restart.
    pub may_fetch: bool,
    /// Otherwise it follows only seals.
    pub is_read: bool,
    /// The copy that it takes files from. None for the voters.
    pub upstream: Option<WorkerId>,
}

#[derive(Debug, Default)]
pub(super) struct Tree {
    copies: Vec<(WorkerId, CopyState)>,
    /// The first so many may be fetched.
    paid_for: usize,
    pub is_read: bool,
}

/// How long each worker has been down. One that restarts, or is only slow to answer, keeps its place in the trees.
#[derive(Debug, Default)]
pub(super) struct Absences(Vec<Duration>);

/// How many read replicas a bucket needs that has so many `workers`' worth of the work.
pub(super) fn needed(workers: f64, voters: usize) -> usize {
    match workers > VOTERS_PART_MAX * voters as f64 {
        true => (workers.ceil() as usize - voters).min(FOR_A_LARGE_BUCKET_MAX),
        false => 0,
    }
}

/// The giants of a group whose buckets have these `bytes`, each with its number of standing read replicas.
pub fn giants(bytes: &[u64], voters: usize, workers: usize) -> BTreeMap<Bucket, usize> {
    let all = bytes.iter().sum::<u64>() as f64;
    let least = (f64::from(OUTLIER) * all / bytes.len() as f64).max(COPIED_BYTES_MAX as f64);
    let large = (0..).zip(bytes).map(|(bucket, bytes)| (bucket, *bytes as f64)).filter(|it| it.1 > least);
    large.map(|(bucket, bytes)| (bucket, needed(bytes / all * workers as f64, voters))).collect()
}

impl Absences {
    pub fn tick(&mut self, elapsed: Duration, workers: &[WorkerView]) {
        // One that is down when it is first seen has been removed.
        self.0.resize(workers.len(), REPLACED_AFTER);
        for (absence, view) in self.0.iter_mut().zip(workers) {
            *absence = if view.health == Health::Down { *absence + elapsed } else { Duration::ZERO };
        }
    }

    fn present(&self) -> impl Iterator<Item = WorkerId> {
        (0..).map(WorkerId).zip(&self.0).filter(|(_, it)| **it < REPLACED_AFTER).map(|(worker, _)| worker)
    }
}

impl Tree {
    pub fn choose(
        &mut self,
        (bucket, voters): (Bucket, &[WorkerId]),
        (count, paid_for): (usize, usize),
        absences: &Absences,
        workers: &[WorkerView],
    ) {
        let others = absences.present().filter(|worker| !voters.contains(worker));
        let with_state = |(rank, worker)| {
            let unasked = if rank < paid_for { CopyState::Fetching } else { CopyState::Absent };
            (worker, self.rank(worker).map_or(unasked, |former| self.copies[former].1))
        };
        let chosen = rendezvous(bucket, count, others, workers).into_iter().enumerate();
        (self.copies, self.paid_for) = (chosen.map(with_state).collect(), paid_for);
    }

    pub fn workers(&self) -> impl Iterator<Item = WorkerId> {
        self.copies.iter().map(|(worker, _)| *worker)
    }

    /// The last fill the places of those that are not, so that the others keep their stripes.
    pub fn ready(&self) -> Vec<WorkerId> {
        let if_ready =
            |(worker, state): &(WorkerId, CopyState)| (*state == CopyState::Ready).then_some(*worker);
        let (first, later) = self.copies.split_at(self.copies.iter().filter_map(if_ready).count());
        let mut stand_ins = later.iter().filter_map(if_ready);
        first.iter().filter_map(|copy| if_ready(copy).or_else(|| stand_ins.next())).collect()
    }

    pub fn set_state(&mut self, worker: WorkerId, state: CopyState) {
        if let Some(rank) = self.rank(worker) {
            self.copies[rank].1 = state;
        }
    }

    pub fn errand(&self, worker: WorkerId) -> Option<Errand> {
        let rank = self.rank(worker)?;
        let parent = |rank: &usize| Some(rank.checked_sub(FED_BY_VOTERS)? / FED_BY_A_COPY);
        let mut above = std::iter::successors(parent(&rank), parent).map(|rank| self.copies[rank]);
        let upstream = above.find(|(_, state)| *state != CopyState::Absent).map(|(worker, _)| worker);
        Some(Errand { may_fetch: rank < self.paid_for, is_read: self.is_read, upstream })
    }

    fn rank(&self, worker: WorkerId) -> Option<usize> {
        self.workers().position(|it| it == worker)
    }
}

#[cfg(test)]
mod tests {
    use berth_types::Zone;

    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn a_giant_has_the_copies_that_its_size_needs() {
        let standing = |large: &[u64], others: u64, workers| {
            let bytes = [large, &vec![others * GIB / 1000; 1000]].concat();
            Vec::from_iter(giants(&bytes, 3, workers).into_values())
        };
        assert_eq!(standing(&[13 * GIB], 87, 600), [76]);
        assert_eq!(standing(&[13 * GIB], 87, 90), [9]);
        assert_eq!(standing(&[13 * GIB], 87, 24), [0], "its voters are enough");
        assert_eq!(standing(&[GIB], 7, 600), [0; 0], "a query can wait for it");
        assert_eq!(standing(&[40 * GIB, 5 * GIB], 55, 600), [96, 28]);
        assert!(giants(&[100 * GIB; 16], 3, 600).is_empty(), "none stands out");
    }

    #[test]
    fn every_copy_feeds_two_and_one_that_is_absent_is_passed_over() {
        let mut workers: Vec<_> = (0..600).map(|id| WorkerView::idle(Zone(id % 3), 1)).collect();
        let (voters, mut absences, mut tree) =
            ([0, 1, 2].map(WorkerId), Absences::default(), Tree::default());
        let mut choose = |tree: &mut Tree, workers: &[WorkerView], seconds| {
            absences.tick(Duration::from_secs(seconds), workers);
            tree.choose((5, &voters), (61, 61), &absences, workers);
            Vec::from_iter(tree.workers())
        };
        let order = choose(&mut tree, &workers, 1);
        let fed_by =
            |tree: &Tree, it| order.iter().filter(|of| tree.errand(**of).unwrap().upstream == it).count();
        assert_eq!(fed_by(&tree, None), 3);
        assert!(order.iter().all(|copy| fed_by(&tree, Some(*copy)) <= 2));

        order.iter().for_each(|copy| tree.set_state(*copy, CopyState::Ready));
        tree.set_state(order[3], CopyState::Absent);
        assert_eq!(tree.ready(), [&order[..3], &order[60..], &order[4..60]].concat());
        assert_eq!([3, 0].map(|rank| fed_by(&tree, Some(order[rank]))), [0, 4]);

        workers[order[3].index()].health = Health::Down;
        workers[order[4].index()].health = Health::Suspect;
        assert_eq!(choose(&mut tree, &workers, 30), order, "a restart moves no copy");
        let later = choose(&mut tree, &workers, 300);
        assert_eq!(Vec::from_iter(order.iter().filter(|it| !later.contains(it))), [&order[3]]);
    }
}
