//! What is known of the seals under way, and whom to ask next, without I/O.
//!
//! ```text
//! one voter builds ─► the others copy ─► a quorum holds it: publish
//!    ▲    └─ it fails      └─ they keep failing
//!    └───────────┴──────────────────┘   the next voter builds
//! ```
//!
//! None of it has to last. A new leader asks again, and a voter that has built a seal still has it. The holders are
//! asked again in every round, since a disk may be lost, and one counts only while it has not started again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use berth_catalog::{Change, Snapshot, Start};
use berth_protocol::seals::{SealOrder, SealProgress};
use berth_types::hash::mix;
use berth_types::{Measures, Ranges, ReplicaKey, Samples, Sealed, TableId, WorkerId};

use super::due::{SEALS_MAX, changed_tables};

/// A worker that has not answered is not asked for this long, unless it starts again or no quorum is left without it.
const UNREACHABLE_FOR: Duration = Duration::from_secs(5);
/// After a failure a seal rests, twice as long each time, since a full disk or a lost majority may last. The count
/// begins anew when a voter comes back, which may be what the seal lacked, and when a purge begins to wait for it.
const REST_MIN: Duration = Duration::from_millis(250);
const REST_MAX: Duration = Duration::from_secs(30);
/// On full disks only a few seals fit at once, and each frees room for others. So once one is published, those of its
/// table that a purge waits for rest only until that room is back.
const REST_AFTER_PROGRESS: Duration = Duration::from_secs(2);
/// For how long after a publication they go on trying so often.
const PROGRESS_LASTS: Duration = Duration::from_secs(60);
const FAILED_COPIES_MAX: u32 = 4;
const FAILURES_STALLED: u32 = 2;

#[derive(Default)]
pub(super) struct Progress {
    /// As the failure detector has them.
    away: Vec<WorkerId>,
    seals: BTreeMap<ReplicaKey, Seal>,
    /// The catalog in which just those were under way.
    seen: Snapshot,
    /// Those that gave no answer when they were last asked.
    unreachable_until: BTreeMap<WorkerId, Instant>,
    /// By worker, as of the last round.
    starts: Vec<Option<Start>>,
    /// Since the last orders.
    returned: BTreeSet<WorkerId>,
    /// The tables of which a seal has lately ended, and when.
    progressed_at: BTreeMap<TableId, Instant>,
}

#[derive(Default)]
struct Seal {
    generation: u32,
    /// Picks the builder among the voters.
    turn: usize,
    built: Option<Sealed>,
    /// Of its rows, which are the same whoever builds it.
    ranges: Option<Ranges>,
    samples: Option<Samples>,
    /// Each with its start when it was asked.
    holders: BTreeMap<WorkerId, Option<Start>>,
    failures: u32,
    rests_until: Option<Instant>,
    /// A purge waits for the seal after this one.
    holds_up_a_purge: bool,
}

impl Progress {
    /// Takes the workers that the failure detector misses, ascending, and notes those that are back.
    pub fn follow_workers(&mut self, snapshot: &Snapshot, away: Vec<WorkerId>) {
        let starts = Vec::from_iter(snapshot.workers.iter().map(|member| member.start));
        let restarted = (0..).map(WorkerId).zip(self.starts.iter().zip(&starts));
        let restarted = restarted.filter_map(|(worker, (old, new))| (old != new).then_some(worker));
        let found = self.away.iter().copied().filter(|worker| away.binary_search(worker).is_err());
        self.returned.extend(restarted.chain(found));
        self.unreachable_until.retain(|worker, _| !self.returned.contains(worker));
        (self.away, self.starts) = (away, starts);
    }

    /// Whether the bucket's seal, begun or not, cannot be expected to end for now.
    pub fn is_stalled(&self, snapshot: &Snapshot, key: ReplicaKey) -> bool {
        self.seals.get(&key).is_some_and(|seal| seal.failures >= FAILURES_STALLED)
            || self.lacks_quorum(snapshot, key)
    }

    fn lacks_quorum(&self, snapshot: &Snapshot, key: ReplicaKey) -> bool {
        let is_present = |voter| self.away.binary_search(&voter).is_err();
        !self.away.is_empty()
            && snapshot.table(key.table).is_some_and(|state| {
                !snapshot.is_quorum(snapshot.groups[&state.table.group].map.voters(key.bucket), is_present)
            })
    }

    /// Follows the catalog, and says what to ask of each worker.
    pub fn orders(&mut self, snapshot: &Snapshot, now: Instant) -> BTreeMap<WorkerId, Vec<SealOrder>> {
        let returned = std::mem::take(&mut self.returned);
        let is_reachable =
            |worker: &WorkerId| self.unreachable_until.get(worker).is_none_or(|until| now >= *until);
        let (mut known, mut orders) = (std::mem::take(&mut self.seals), BTreeMap::<_, Vec<_>>::new());
        self.progressed_at.retain(|_, at| now < *at + PROGRESS_LASTS);
        let published = known.iter().filter(|(key, seal)| {
            snapshot.seal_state(key.table, key.bucket).seals().generation >= seal.generation
        });
        self.progressed_at.extend(published.map(|(key, _)| (key.table, now)));
        let mut keys = BTreeSet::from_iter(known.keys().copied());
        for table in changed_tables(&mut self.seen, snapshot) {
            let buckets = 0..snapshot.visible_table(table).map_or(0, |state| state.buckets.len() as u32);
            let begun =
                buckets.zip(snapshot.seal_states(table)).filter(|(_, it)| it.seals().next_base.is_some());
            keys.extend(begun.map(|(bucket, _)| ReplicaKey { table, bucket }));
        }
        for key @ ReplicaKey { table, bucket } in keys {
            let seal_state = snapshot.seal_state(table, bucket);
            let seals = seal_state.seals();
            if let Some(state) = snapshot.visible_table(table).filter(|_| seals.next_base.is_some()) {
                let map = &snapshot.groups[&state.table.group].map;
                let generation = seals.generation + 1;
                let mut seal =
                    known.remove(&key).filter(|seal| seal.generation == generation).unwrap_or_else(|| {
                        let turn = mix(u64::from(bucket) << 32 | u64::from(generation)) as u16;
                        Seal { generation, turn: turn.into(), ..Seal::default() }
                    });
                let voters = map.voters(bucket);
                let held_up_a_purge = std::mem::replace(&mut seal.holds_up_a_purge, seal_state.owes_purge);
                if seal.holds_up_a_purge && !held_up_a_purge || voters.iter().any(|it| returned.contains(it))
                {
                    (seal.failures, seal.rests_until) = (0, None);
                }
                if (seal_state.purges || seal_state.owes_purge) && self.progressed_at.contains_key(&table) {
                    seal.rests_until = seal.rests_until.min(Some(now + REST_AFTER_PROGRESS));
                }
                let needs_all = !self.unreachable_until.is_empty()
                    && !snapshot.is_quorum(voters, |voter| is_reachable(&voter));
                let asked = match self.lacks_quorum(snapshot, key) {
                    true => Vec::new(),
                    false => seal.asked(voters, is_reachable, needs_all, now),
                };
                let built = seal.built.map(|built| built.manifest);
                for worker in asked {
                    orders.entry(worker).or_default().push(SealOrder {
                        key,
                        seals,
                        purges: seal_state.purges,
                        built,
                        measures: built.is_none() && snapshot.awaits_ranges(key),
                        samples: snapshot.awaits_samples(table),
                    });
                }
                self.seals.insert(key, seal);
            }
        }
        // Stalled seals have no bound, so this is the messages'. Those that have failed least go first.
        for orders in orders.values_mut().filter(|orders| orders.len() > SEALS_MAX) {
            orders.sort_by_cached_key(|order| self.seals[&order.key].failures);
            orders.truncate(SEALS_MAX);
            orders.sort_unstable_by_key(|order| order.key);
        }
        orders
    }

    /// `replies` is None if the worker gave none.
    pub fn hear(
        &mut self,
        asked_at: &Snapshot,
        worker: WorkerId,
        orders: &[SealOrder],
        replies: Option<Vec<SealProgress>>,
        now: Instant,
    ) {
        let Some(replies) = replies else {
            self.unreachable_until.insert(worker, now + UNREACHABLE_FOR);
            self.seals.values_mut().for_each(|seal| _ = seal.holders.remove(&worker));
            return;
        };
        self.returned.extend(self.unreachable_until.remove(&worker).map(|_| worker));
        for (order, reply) in orders.iter().zip(replies) {
            let is_current = |seal: &&mut Seal| {
                seal.generation == order.seals.generation + 1
                    && seal.built.map(|built| built.manifest) == order.built
            };
            let Some(seal) = self.seals.get_mut(&order.key).filter(is_current) else { continue };
            seal.holders.remove(&worker);
            match reply {
                SealProgress::Working => {}
                SealProgress::Held(sealed)
                | SealProgress::Measured(sealed, _)
                | SealProgress::Sampled(sealed, ..) => {
                    assert!(
                        *seal.built.get_or_insert(sealed) == sealed,
                        "a worker holds the seal that it was asked for"
                    );
                    seal.holders.insert(worker, asked_at.workers[worker.index()].start);
                }
                SealProgress::Failed => seal.fail(now),
            }
            match reply {
                SealProgress::Measured(_, ranges) => seal.ranges = Some(ranges),
                SealProgress::Sampled(_, ranges, samples) => {
                    (seal.ranges, seal.samples) = (Some(ranges), Some(samples))
                }
                _ => {}
            }
        }
    }

    /// Those that have a seal which is built.
    pub fn tables_to_publish(&self) -> BTreeSet<TableId> {
        self.seals.iter().filter(|(_, seal)| seal.built.is_some()).map(|(key, _)| key.table).collect()
    }

    /// Of the table's seals that a quorum of their voters at `snapshot` hold.
    pub fn publication(&self, snapshot: &Snapshot, table: TableId) -> Option<Change> {
        let map = &snapshot.groups[&snapshot.visible_table(table)?.table.group].map;
        let seals =
            self.seals.range(ReplicaKey { table, bucket: 0 }..=ReplicaKey { table, bucket: u32::MAX });
        let ready = seals.filter_map(|(key, seal)| {
            let is_next = snapshot.seal_state(table, key.bucket).seals().generation + 1 == seal.generation;
            let holds =
                |voter: WorkerId| seal.holders.get(&voter) == Some(&snapshot.workers[voter.index()].start);
            let is_held = snapshot.is_quorum(map.voters(key.bucket), holds);
            Some((key.bucket, seal.built.filter(|_| is_next && is_held)?))
        });
        let sealed: Vec<_> = ready.collect();
        let keys = sealed.iter().map(|&(bucket, _)| ReplicaKey { table, bucket });
        let ranges = keys.clone().filter(|key| snapshot.awaits_ranges(*key)).try_fold(
            Ranges::default(),
            |mut all, key| {
                all.merge(self.seals[&key].ranges.as_ref()?);
                Some(all)
            },
        );
        let samples =
            keys.filter(|key| snapshot.awaits_ranges(*key)).try_fold(Samples::default(), |mut all, key| {
                all.merge(self.seals[&key].samples.as_ref()?);
                Some(all)
            });
        let ranges = ranges.map(|ranges| match samples.filter(|_| snapshot.awaits_samples(table)) {
            Some(samples) => Measures::Sampled { ranges, samples },
            None => Measures::Ranges(ranges),
        });
        (!sealed.is_empty()).then_some(Change::PublishSeals { table, sealed, ranges })
    }
}

impl Seal {
    fn asked(
        &mut self,
        voters: &[WorkerId],
        is_reachable: impl Fn(&WorkerId) -> bool,
        needs_all: bool,
        now: Instant,
    ) -> Vec<WorkerId> {
        if self.rests_until.is_some_and(|until| now < until) {
            return Vec::new();
        }
        if !self.holders.keys().any(|holder| voters.contains(holder) && is_reachable(holder)) {
            (self.built, self.holders) = (None, BTreeMap::new());
        }
        if self.built.is_some() {
            return voters.iter().copied().filter(|voter| needs_all || is_reachable(voter)).collect();
        }
        let builder = |turn: usize| voters[turn % voters.len()];
        let turn = (self.turn..self.turn + voters.len()).find(|turn| is_reachable(&builder(*turn)));
        self.turn = turn.unwrap_or(self.turn);
        Vec::from_iter(turn.map(builder))
    }

    fn fail(&mut self, now: Instant) {
        self.failures += 1;
        self.rests_until =
            Some(now + REST_MAX.min(REST_MIN * (1 << self.failures.min(16).saturating_sub(1))));
        if self.built.is_none() || self.failures.is_multiple_of(FAILED_COPIES_MAX) {
            (self.turn, self.built, self.holders) = (self.turn + 1, None, BTreeMap::new());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{cluster, restart};
    use crate::sealing::ROUND_EVERY;

    const TABLE: TableId = TableId(0);
    const HELD: SealProgress =
        SealProgress::Held(Sealed { generation: 1, manifest: berth_types::ManifestId(1), rows: 1, bytes: 1 });

    /// One bucket's seal, on three workers.
    struct Sealing {
        snapshot: Snapshot,
        progress: Progress,
        away: Vec<WorkerId>,
        now: Instant,
    }

    impl Sealing {
        fn begin() -> Sealing {
            let snapshot = cluster(3).then(&Change::BeginSeals { table: TABLE, buckets: vec![0] }).unwrap();
            Sealing { snapshot, progress: Progress::default(), away: Vec::new(), now: Instant::now() }
        }

        /// It has just failed, and rests for as long as any does.
        fn resting() -> Sealing {
            let mut sealing = Sealing::begin();
            for _ in 0..10 {
                while sealing.round(|_| Some(SealProgress::Failed)).is_empty() {}
            }
            sealing
        }

        /// Says who was asked.
        fn round(&mut self, reply: impl Fn(WorkerId) -> Option<SealProgress>) -> Vec<WorkerId> {
            self.now += ROUND_EVERY;
            self.progress.follow_workers(&self.snapshot, self.away.clone());
            let orders = self.progress.orders(&self.snapshot, self.now);
            for (&worker, orders) in &orders {
                self.progress.hear(
                    &self.snapshot,
                    worker,
                    orders,
                    reply(worker).map(|it| vec![it]),
                    self.now,
                );
            }
            orders.into_keys().collect()
        }

        /// How long it takes from now on, if nothing fails.
        fn time_left(&mut self) -> Duration {
            let began = self.now;
            while self.progress.publication(&self.snapshot, TABLE).is_none() {
                self.round(|_| Some(HELD));
            }
            self.now - began
        }
    }

    #[test]
    fn a_seal_rests_until_a_voter_is_back_or_a_purge_waits() {
        assert!(Sealing::resting().time_left() >= REST_MAX);

        let mut sealing = Sealing::resting();
        sealing.snapshot = restart(&sealing.snapshot, WorkerId(1));
        assert_eq!(sealing.time_left(), 2 * ROUND_EVERY);

        let mut sealing = Sealing::resting();
        sealing.away = vec![WorkerId(1)];
        assert!(sealing.round(|_| None).is_empty());
        sealing.away.clear();
        assert_eq!(sealing.time_left(), 2 * ROUND_EVERY);

        let mut sealing = Sealing::resting();
        sealing.snapshot = sealing.snapshot.then(&Change::BeginPurge(TABLE)).unwrap();
        assert_eq!(sealing.round(|_| Some(SealProgress::Failed)).len(), 1);
        let asked = (0..60).flat_map(|_| sealing.round(|_| Some(SealProgress::Failed))).count();
        assert!(asked < 10, "on a full disk it rests again: {asked}");
    }

    #[test]
    fn a_seal_that_a_purge_waits_for_is_tried_soon_after_another_is_published() {
        let mut sealing = Sealing::begin();
        for change in [Change::BeginSeals { table: TABLE, buckets: vec![1] }, Change::BeginPurge(TABLE)] {
            sealing.snapshot = sealing.snapshot.then(&change).unwrap();
        }
        let key = ReplicaKey { table: TABLE, bucket: 0 };
        while sealing.progress.seals.get(&key).is_none_or(|seal| seal.failures < 10) {
            sealing.round(|_| Some(SealProgress::Failed));
        }
        let SealProgress::Held(sealed) = HELD else { unreachable!() };
        let publication = Change::PublishSeals { table: TABLE, sealed: vec![(1, sealed)], ranges: None };
        sealing.snapshot = sealing.snapshot.then(&publication).unwrap();
        assert_eq!(sealing.time_left(), REST_AFTER_PROGRESS + 2 * ROUND_EVERY);
    }

    #[test]
    fn voters_that_did_not_answer_are_asked_if_there_is_no_quorum_without_them() {
        let mut sealing = Sealing::begin();
        let builder = sealing.round(|_| Some(HELD))[0];
        assert_eq!(sealing.round(|worker| (worker == builder).then_some(HELD)).len(), 3);
        assert_eq!(sealing.time_left(), ROUND_EVERY);
    }
}
