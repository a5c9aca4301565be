//! What `place` promises for any problem, and what it decides in the cases that it exists for.

use std::collections::{BTreeMap, BTreeSet};

use berth_scheduler::placement::layout::{self, Member};
use berth_scheduler::placement::*;
use berth_types::{Bucket, BucketMap, SkewSplit, WorkerId, Zone};
use proptest::prelude::*;

#[derive(Debug, Clone)]
struct Case {
    map: BucketMap,
    read_replicas: BTreeMap<Bucket, Vec<WorkerId>>,
    prefer: Option<Vec<WorkerId>>,
    workers: Vec<WorkerView>,
    avoid: Vec<WorkerId>,
    work: Vec<Work>,
    reread: Option<f32>,
    affinity: Option<Affinity>,
    broadcast_us: f32,
    splits_by_position: bool,
    policy: Policy,
    seed: u64,
}

impl Case {
    fn even(workers: u32, buckets: u32, cost_us: f32) -> Case {
        let member = |id: u32| Member { id: WorkerId(id), zone: Zone((id % 3) as u16) };
        let members: Vec<_> = (0..workers).map(member).collect();
        Case {
            map: layout::deal(buckets, 3, &members, 1),
            read_replicas: BTreeMap::new(),
            prefer: None,
            workers: members.iter().map(|member| WorkerView::idle(member.zone, 1)).collect(),
            avoid: Vec::new(),
            work: (0..buckets)
                .map(|partition| Work { partition, may_be_copied: true, skew_split: None, cost_us })
                .collect(),
            reread: Some(0.1),
            affinity: None,
            broadcast_us: 0.0,
            splits_by_position: false,
            policy: Policy::default(),
            seed: 7,
        }
    }

    fn try_place(&self) -> Result<Solution, Unplaceable> {
        let home = match &self.prefer {
            Some(prefer) => Home::Anywhere { prefer },
            None => Home::Replicas { map: &self.map, read_replicas: &self.read_replicas },
        };
        let Case { work, workers, avoid, reread, policy, seed, .. } = self;
        let (reread, policy, seed) = (*reread, *policy, *seed);
        place(&Problem {
            work,
            home,
            broadcast_us: self.broadcast_us,
            splits_by_position: self.splits_by_position,
            workers,
            avoid,
            reread,
            affinity: self.affinity,
            fixed_cost_us: 500.0,
            policy,
            seed,
        })
    }

    fn place(&self) -> Vec<Instance> {
        self.try_place().unwrap().instances
    }

    fn health(&self, worker: WorkerId) -> Health {
        if self.avoid.contains(&worker) { Health::Down } else { self.workers[worker.index()].health }
    }

    fn best_health(&self, partition: Option<u32>) -> Health {
        let health = |worker: &WorkerId| self.health(*worker);
        match partition.filter(|_| self.prefer.is_none()) {
            Some(partition) => self.map.voters(partition).iter().map(health).min(),
            None => (0..self.workers.len() as u32).map(|id| health(&WorkerId(id))).min(),
        }
        .unwrap()
    }
}

fn worker() -> impl Strategy<Value = WorkerView> {
    let health = prop_oneof![8 => Just(Health::Up), 1 => Just(Health::Suspect), 1 => Just(Health::Down)];
    let backlog_us = prop_oneof![Just(0), 0..5_000_000u64];
    (0..4u16, 1..9u32, health, backlog_us, prop_oneof![Just(1.0), 0.5..20f32]).prop_map(
        |(zone, cores, health, backlog_us, slowdown)| WorkerView {
            zone: Zone(zone),
            cores,
            health,
            backlog_us,
            recent_us: backlog_us as f32,
            slowdown,
        },
    )
}

fn policy() -> impl Strategy<Value = Policy> {
    let choice =
        prop_oneof![4 => Just(Choice::Tracked), 1 => Just(Choice::Random), 1 => Just(Choice::LeastLoaded)];
    let width = prop_oneof![Just(Width::Auto), Just(Width::Widest), Just(Width::Narrowest)];
    let skew_splitting =
        prop_oneof![Just(SkewSplitting::Auto), Just(SkewSplitting::Off), Just(SkewSplitting::Always)];
    (choice, width, skew_splitting).prop_map(|(choice, width, skew_splitting)| Policy {
        choice,
        width,
        skew_splitting,
        ..Policy::default()
    })
}

prop_compose! {
    fn case()(workers in prop::collection::vec(worker(), 1..30))(
        costs in prop::collection::btree_map(
            0..128u32,
            (prop_oneof![1 => Just(0.0), 8 => 0.0..3_000f32, 1 => 0.0..9e6f32], prop::bool::weighted(0.1)),
            0..100,
        ),
        prefer in prop::option::weighted(0.3, prop::collection::vec(0..workers.len() as u32, 0..20)),
        avoid in prop::collection::vec(0..workers.len() as u32, 0..3),
        read_replicas in prop::collection::btree_map(0..128u32, 0..workers.len() as u32, 0..20),
        workers in Just(workers), replicas in 1..5usize,
        splits_by_position in any::<bool>(),
        broadcast_us in prop_oneof![Just(0.0), 0f32..1e6],
        reread in prop::option::of(0f32..1.5), policy in policy(), seed in any::<u64>(),
        affinity in prop::option::weighted(0.3, (any::<u64>(), 0.1..100f32, any::<bool>())),
    ) -> Case {
        let affinity = affinity.map(|(seed, miss_factor, may_split)| Affinity { seed, miss_factor, may_split, splits_keep_summaries: false });
        let members: Vec<_> = (0..).zip(&workers).map(|(id, view)| Member { id: WorkerId(id), zone: view.zone }).collect();
        let work = costs.into_iter().flat_map(|(partition, (cost_us, is_split))| {
            let skew_splits = if is_split { [0, 2].map(|index| Some(SkewSplit { partition, index, of: 3 })).to_vec() } else { vec![None] };
            skew_splits.into_iter().map(move |skew_split| Work { partition, may_be_copied: partition % 3 > 0, skew_split, cost_us })
        });
        let ids = |ids: Vec<u32>| ids.into_iter().map(WorkerId).collect();
        Case {
            map: layout::deal(128, replicas, &members, seed),
            read_replicas: read_replicas.into_iter().map(|(bucket, read_replica)| (bucket, vec![WorkerId(read_replica)])).collect(),
            prefer: prefer.map(ids), avoid: ids(avoid), work: work.collect(), workers, reread, affinity, policy, seed, broadcast_us, splits_by_position,
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn the_work_is_covered_exactly_once(case in case()) {
        let Ok(solution) = case.try_place() else { return Ok(()) };
        prop_assert_eq!(&solution, &case.try_place().unwrap());
        let mut placed: BTreeMap<u32, Vec<Option<SkewSplit>>> = BTreeMap::new();
        for Instance { assignment, .. } in &solution.instances {
            prop_assert!(assignment.whole.is_sorted() && assignment.is_empty() == case.work.is_empty());
            assignment.whole.iter().for_each(|partition| placed.entry(*partition).or_default().push(None));
            assignment.skew_splits.iter().for_each(|skew_split| placed.entry(skew_split.partition).or_default().push(Some(*skew_split)));
        }
        for asked in case.work.chunk_by(|a, b| a.partition == b.partition) {
            let partition = asked[0].partition;
            let mut parts = placed.remove(&partition).unwrap_or_default();
            parts.sort();
            if parts != asked.iter().map(|work| work.skew_split).collect::<Vec<_>>() {
                prop_assert!(case.reread.is_some() && case.policy.skew_splitting != SkewSplitting::Off && asked[0].skew_split.is_none());
                let of = parts.len().max(2) as u16;
                prop_assert_eq!(parts, (0..of).map(|index| Some(SkewSplit { partition, index, of })).collect::<Vec<_>>());
            }
        }
        prop_assert!(placed.is_empty());
        let workers: BTreeSet<_> = solution.instances.iter().map(|instance| instance.worker).collect();
        prop_assert_eq!(workers.len(), solution.instances.len());
        prop_assert!(!case.work.is_empty() || workers.len() == 1);
    }

    #[test]
    fn work_goes_to_the_healthiest_that_can_do_it_or_is_refused(case in case()) {
        let solution = match case.try_place() {
            Ok(solution) => solution,
            Err(Unplaceable { partition }) => {
                prop_assert_eq!(case.best_health(partition), Health::Down);
                return Ok(());
            }
        };
        for Instance { worker, assignment, .. } in &solution.instances {
            prop_assert_ne!(case.health(*worker), Health::Down);
            for partition in assignment.partitions() {
                prop_assert_eq!(case.health(*worker), case.best_health(Some(partition)));
            }
            for partition in assignment.whole.iter().filter(|_| case.prefer.is_none()) {
                let is_read_replica = case.read_replicas.get(partition).is_some_and(|read_replicas| read_replicas.contains(worker));
                prop_assert!(is_read_replica || case.map.voters(*partition).contains(worker));
            }
            if let Some(prefer) = case.prefer.as_ref().filter(|p| p.iter().any(|w| case.health(*w) == Health::Up)) {
                prop_assert!(prefer.contains(worker));
            }
        }
    }
}

fn costliest_us(instances: &[Instance]) -> f32 {
    instances.iter().map(|instance| instance.cost_us).max().unwrap() as f32
}

#[test]
fn only_heavy_work_uses_every_zone_and_does_so_on_a_busy_cluster_too() {
    assert_eq!(Case::even(600, 8192, 10.0).place().len(), 200);
    let mut heavy = Case::even(600, 8192, 2_000.0);
    assert_eq!(heavy.place().len(), 600);
    assert!(costliest_us(&heavy.place()) <= 16.0 * 2_000.0 + 500.0);
    heavy.workers.iter_mut().for_each(|view| view.backlog_us = 300_000);
    assert_eq!(heavy.place().len(), 600);
    assert!(Case::even(4, 8192, 0.2).place().len() <= 2);
}

#[test]
fn buckets_stay_at_home_while_queues_differ_a_little_and_leave_a_worker_that_is_far_behind() {
    let mut case = Case::even(60, 840, 1_000.0);
    let mut readers = |seed: u64, first_backlog_us: u64| -> BTreeSet<(u32, WorkerId)> {
        for (id, view) in (0..).zip(&mut case.workers) {
            view.backlog_us = 300_000 + berth_types::hash::mix(seed << 8 | id) % 20_000;
        }
        (case.seed, case.workers[0].backlog_us) = (seed, first_backlog_us);
        let buckets =
            |one: Instance| one.assignment.whole.into_iter().map(move |bucket| (bucket, one.worker));
        case.place().into_iter().flat_map(buckets).collect()
    };
    let usual = readers(1, 300_000);
    assert_eq!(readers(2, 300_000), usual);
    let relieved = readers(3, 600_000);
    assert!(usual.difference(&relieved).all(|(_, worker)| worker.0 == 0));
    assert!(relieved.iter().all(|(_, worker)| worker.0 != 0));
}

#[test]
fn a_zone_spills_only_the_buckets_of_a_worker_in_trouble() {
    let troubles: [fn(&mut WorkerView); 4] = [
        |view| view.health = Health::Down,
        |view| view.health = Health::Suspect,
        |view| view.slowdown = 10.0,
        |view| view.backlog_us = 100_000,
    ];
    for trouble in troubles {
        let mut case = Case::even(600, 8192, 10.0);
        case.workers[..3].iter_mut().for_each(trouble);
        let instances = case.place();
        assert!(instances.iter().all(|instance| instance.worker.0 >= 3));
        assert!((200..=210).contains(&instances.len()), "{}", instances.len());
    }
}

#[test]
fn with_no_queue_to_see_recent_work_decides() {
    for (buckets, cost_us) in [(1, 5_000.0), (8192, 10.0)] {
        let mut case = Case::even(600, 8192, cost_us);
        case.work.truncate(buckets);
        for rested in 0..3 {
            for view in &mut case.workers {
                view.recent_us = if view.zone == Zone(rested) { 50_000.0 } else { 100_000.0 };
            }
            assert!(case.place().iter().all(|i| case.workers[i.worker.index()].zone == Zone(rested)));
        }
    }
}

#[test]
fn in_a_busy_zone_a_few_milliseconds_do_not_pay_for_relieving_a_worker() {
    let mut case = Case::even(600, 8192, 10.0);
    for (id, view) in case.workers.iter_mut().enumerate() {
        view.backlog_us = if id < 12 { 12_000 } else { 3_000 };
    }
    assert_eq!(case.place().len(), 200);
}

#[test]
fn noisy_loads_do_not_widen_a_query() {
    let mut case = Case::even(600, 8192, 10.0);
    for (id, view) in (0..).zip(&mut case.workers) {
        view.backlog_us = (berth_types::hash::mix(id) % 1000).pow(2);
    }
    assert!(case.place().len() <= 240);
}

#[test]
fn a_bucket_of_fifty_times_the_mean_is_split_onto_the_same_read_replicas_each_time() {
    let mut case = Case::even(60, 820, 100_000.0);
    case.work[17].cost_us *= 50.0;
    let mean_us = 869.0 * 100_000.0 / 60.0;
    assert!(costliest_us(&case.place()) < 1.2 * mean_us, "{}", costliest_us(&case.place()) / mean_us);
    let helpers = |case: &Case| -> BTreeSet<_> {
        case.place().iter().filter(|i| !i.assignment.skew_splits.is_empty()).map(|i| i.worker).collect()
    };
    assert!(helpers(&case).len() > 3);
    assert_eq!(helpers(&case), helpers(&Case { seed: 8, ..case.clone() }));

    // Further copies are cold, and an idle cluster has no need of them.
    let (first, voters) = (helpers(&case), case.map.voters(17).to_vec());
    let mut read_replicas: Vec<_> = (0..60).map(WorkerId).filter(|worker| !voters.contains(worker)).collect();
    read_replicas.sort_by_key(|read_replica| !first.contains(read_replica));
    case.read_replicas.insert(17, read_replicas);
    first.iter().for_each(|worker| case.workers[worker.index()].recent_us = 1e6);
    assert_eq!(helpers(&case), first);

    case.policy.skew_splitting = SkewSplitting::Off;
    assert!(costliest_us(&case.place()) > 3.0 * mean_us);
    assert!(case.place().iter().all(|i| !i.assignment.whole.contains(&17) || voters.contains(&i.worker)));
}

#[test]
fn a_large_bucket_is_shared_by_all_its_copies_even_where_it_would_leave_a_summary() {
    let mut case = Case::even(60, 820, 100.0);
    let voters = case.map.voters(17).to_vec();
    let ready: Vec<_> = (0..60).map(WorkerId).filter(|worker| !voters.contains(worker)).take(11).collect();
    case.read_replicas.insert(17, ready.clone());
    let mut readers = |cost_us, seed| -> Vec<_> {
        case.work[17] = Work { cost_us, may_be_copied: false, ..case.work[17] };
        case.affinity =
            Some(Affinity { seed, miss_factor: 1.0, may_split: false, splits_keep_summaries: false });
        let reading = case.place().into_iter().filter(|it| it.assignment.partitions().contains(&17));
        reading.map(|it| it.worker).collect()
    };
    let copies = BTreeSet::from_iter(voters.into_iter().chain(ready));
    assert_eq!(BTreeSet::from_iter(readers(10e6, 1)), copies, "a long miss is split");
    assert_eq!(readers(1e5, 1).len(), 1, "a short one is whole");
    assert_eq!(readers(1e5, 1), readers(0.5e5, 1), "and returns to its summary");
    assert_eq!(BTreeSet::from_iter((0..200).flat_map(|seed| readers(1e5, seed))), copies);
}

#[test]
fn the_splits_of_a_large_bucket_return_to_their_summaries_whatever_the_queues_and_the_hits() {
    let mut case = Case { splits_by_position: true, ..Case::even(60, 820, 100.0) };
    let ready = (0..60).map(WorkerId).filter(|worker| !case.map.voters(17).contains(worker)).take(20);
    case.read_replicas.insert(17, ready.collect());
    let mut splits = |seed: u64, miss_factor: f32| {
        (case.seed, case.reread) = (seed, Some(0.01 * miss_factor));
        case.work[17] = Work { cost_us: 500_000.0 / miss_factor, may_be_copied: false, ..case.work[17] };
        case.affinity =
            Some(Affinity { seed: 1, miss_factor, may_split: false, splits_keep_summaries: true });
        (0..).zip(&mut case.workers).for_each(|(id, view)| view.backlog_us = id * seed % 7 * 20_000);
        let each = |it: Instance| it.assignment.skew_splits.into_iter().map(move |split| (split, it.worker));
        BTreeMap::from_iter(case.place().into_iter().flat_map(each))
    };
    let first = splits(0, 1.0);
    assert_eq!(BTreeSet::from_iter(first.values()).len(), 8);
    assert!((1..20).all(|seed| splits(seed, 5.0 * seed as f32) == first));
}

#[test]
fn a_large_bucket_is_split_finely_behind_any_queue_and_each_copy_keeps_to_its_stripe() {
    let mut case = Case { splits_by_position: true, reread: Some(0.001), ..Case::even(120, 1640, 100.0) };
    let ready = (0..120).map(WorkerId).filter(|worker| !case.map.voters(17).contains(worker)).take(70);
    let ready = case.read_replicas.entry(17).or_insert(ready.collect()).clone();
    ready.iter().for_each(|copy| case.workers[copy.index()].backlog_us = 5_000_000);
    let counts = [0.07, 0.11, 0.5, 1.0, 30.0].map(|cost_s| {
        case.work[17] = Work { cost_us: cost_s * 1e6, may_be_copied: false, ..case.work[17] };
        let each = |it: Instance| it.assignment.skew_splits.into_iter().map(move |split| (split, it.worker));
        let splits = Vec::from_iter(case.place().into_iter().flat_map(each));
        for (SkewSplit { index, of, .. }, worker) in &splits {
            assert_eq!(ready.iter().position(|copy| copy == worker).unwrap() as u16 % of, *index);
        }
        splits.len()
    });
    assert_eq!(counts, [0, 2, 8, 16, 32]);
}

#[test]
fn a_large_buckets_voters_are_spared_until_two_of_its_many_copies_have_failed_the_work() {
    // Twelve are the fewest for which they are.
    [12, 13, 20].into_iter().for_each(check_that_voters_are_spared);
}

fn check_that_voters_are_spared(copies: usize) {
    let mut case = Case::even(60, 820, 100.0);
    let voters = BTreeSet::from_iter(case.map.voters(17).iter().copied());
    let ready: Vec<_> =
        (0..60).map(WorkerId).filter(|worker| !voters.contains(worker)).take(copies).collect();
    case.read_replicas.insert(17, ready.clone());
    let mut readers = |avoid: &[WorkerId]| {
        let mut readers = BTreeSet::new();
        for (seed, cost_us) in (0..200).zip([1e3, 1e5, 1e7].into_iter().cycle()) {
            let affinity =
                Affinity { seed, miss_factor: 1.0, may_split: false, splits_keep_summaries: false };
            case.work[17] = Work { cost_us, may_be_copied: false, ..case.work[17] };
            (case.affinity, case.seed, case.avoid) =
                ((seed % 2 == 0).then_some(affinity), seed, avoid.to_vec());
            let reading = case.place().into_iter().filter(|it| it.assignment.partitions().contains(&17));
            readers.extend(reading.map(|it| it.worker));
        }
        readers
    };
    assert_eq!(readers(&[]), BTreeSet::from_iter(ready.clone()));
    // One that has failed the work is not ready for it, which leaves too few of twelve.
    let helping = voters.iter().filter(|_| copies == 12);
    assert_eq!(readers(&ready[..1]), ready[1..].iter().chain(helping).copied().collect());
    assert_eq!(readers(&ready[..2]), voters);
}

#[test]
fn a_scan_keeps_to_one_zone_where_starting_the_others_and_sending_them_its_broadcast_would_take_longer() {
    let returning = Affinity { seed: 1, miss_factor: 1.0, may_split: false, splits_keep_summaries: false };
    for affinity in [None, Some(returning)] {
        let instances = |workers: u32, each_ms: f32, broadcast_us| {
            let case = Case::even(workers, 12 * workers, each_ms * 1000.0 / 12.0);
            Case { broadcast_us, affinity, ..case }.place().len()
        };
        assert_eq!([instances(600, 10.0, 0.0), instances(600, 10.0, 12_000.0)], [600, 200]);
        assert_eq!(instances(600, 200.0, 12_000.0), 600);
        assert_eq!(
            [instances(600, 5.0, 0.0), instances(60, 5.0, 0.0)],
            [200, 60],
            "starting all takes longer"
        );
        assert_eq!(instances(6, 10.0, 12_000.0), 6);
    }
}

#[test]
fn a_bucket_gets_fewer_skew_splits_the_more_of_its_cost_each_would_repeat() {
    let mut case = Case::even(60, 820, 100_000.0);
    case.work[17].cost_us *= 50.0;
    let skew_splits = [0.15, 0.35, 0.6].map(|reread| {
        case.reread = Some(reread);
        case.place().iter().map(|instance| instance.assignment.skew_splits.len()).sum::<usize>()
    });
    assert!(skew_splits[0] > 3 && skew_splits[1..] == [3, 0], "{skew_splits:?}");
}

#[test]
fn a_lost_assignment_is_spread_over_the_survivors() {
    let mut case = Case::even(600, 8192, 2_000.0);
    case.work.retain(|work| case.map.voters(work.partition).contains(&WorkerId(0)));
    case.avoid = vec![WorkerId(0)];
    assert!(costliest_us(&case.place()) < 5.0 * 2_000.0);
}

#[test]
fn partitions_go_in_runs_to_as_many_workers_as_they_pay_for() {
    let exchange =
        |cost_us| Case { prefer: Some((100..300).map(WorkerId).collect()), ..Case::even(600, 2400, cost_us) };
    assert_eq!(exchange(1.0).place().len(), 1);
    assert_eq!(exchange(10.0).place().len(), 6);
    let mut heavy = exchange(1_000.0);
    assert_eq!(heavy.place().len(), 200);
    assert!(heavy.place().iter().all(|i| i.assignment.whole.windows(2).all(|pair| pair[0] + 1 == pair[1])));
    heavy.work[5].cost_us = 100_000.0;
    assert!(costliest_us(&heavy.place()) < 100_000.0 / 4.0);
}

#[test]
fn a_bucket_that_is_too_large_to_copy_is_split_among_its_voters_alone() {
    let mut case = Case::even(60, 820, 0.0);
    case.work = vec![Work { partition: 17, may_be_copied: true, skew_split: None, cost_us: 10e6 }];
    assert!(case.place().len() > 3);
    case.work[0].may_be_copied = false;
    assert_eq!(case.place().len(), 3);
}

#[test]
fn late_copies_of_a_split_bucket_are_for_a_queue_and_not_for_a_faster_core() {
    let mut case = Case::even(60, 820, 0.0);
    case.work = vec![Work { partition: 17, may_be_copied: true, skew_split: None, cost_us: 60_000.0 }];
    let mut copies = case.map.voters(17).to_vec();
    let read_replicas: Vec<_> =
        (0..60).map(WorkerId).filter(|worker| !copies.contains(worker)).take(29).collect();
    copies.extend(&read_replicas);
    case.read_replicas.insert(17, read_replicas);
    let (early, late) = copies.split_at(24);
    let uses_late = |case: &Case| case.place().iter().any(|instance| late.contains(&instance.worker));
    assert!(case.place().len() > 1);

    let mut slow = case.clone();
    early.iter().for_each(|worker| slow.workers[worker.index()].slowdown = 2.5);
    assert!(!uses_late(&slow));
    early.iter().for_each(|worker| case.workers[worker.index()].backlog_us = 30_000);
    assert!(uses_late(&case));
}

#[test]
fn work_with_summaries_keeps_its_buckets_together_until_a_worker_is_far_behind() {
    for (cold_us, instances) in [(20.0, 4), (5_000.0, 12)] {
        let sets = |case: &Case| {
            let each =
                case.place().into_iter().map(|it| (it.worker, BTreeSet::from_iter(it.assignment.whole)));
            BTreeMap::from_iter(each)
        };
        let case = |miss_factor: f32, seed| Case {
            affinity: Some(Affinity { seed: 5, miss_factor, may_split: false, splits_keep_summaries: false }),
            seed,
            ..Case::even(12, 192, cold_us / miss_factor)
        };
        let (first, mut later) = (sets(&case(1.0, 1)), case(50.0, 2));
        (0..).zip(&mut later.workers).for_each(|(number, view)| view.backlog_us = number * 20_000);
        assert_eq!((first.len(), &first), (instances, &sets(&later)));

        let behind = *first.keys().next().unwrap();
        later.workers[behind.index()].backlog_us = 5_000_000;
        let moved = sets(&later);
        assert!(!moved.contains_key(&behind));
        assert!(first.iter().skip(1).all(|(worker, buckets)| moved[worker].is_superset(buckets)));
    }
}

#[test]
fn work_with_summaries_is_even_beside_a_giant_bucket_and_stays_where_it_is_as_rows_come() {
    for (workers, buckets, may_split) in [(3, 64, false), (24, 512, false), (24, 512, true)] {
        let mut case = Case::even(workers, buckets, 5_000.0);
        case.work[9].cost_us *= buckets as f32 / 6.0;
        let mut loads_us = vec![0; workers as usize];
        for seed in 0..30 {
            case.affinity =
                Some(Affinity { seed, miss_factor: 1.0, may_split, splits_keep_summaries: false });
            let assignments = |case: &Case| Vec::from_iter(case.place().into_iter().map(|it| it.assignment));
            let mut later = Case { seed, ..case.clone() };
            later.work.iter_mut().for_each(|work| work.cost_us *= 1.0 + (work.partition % 7) as f32 / 500.0);
            assert_eq!(assignments(&case), assignments(&later));
            for Instance { worker, assignment, .. } in case.place() {
                let cost_us = |partition: &u32| case.work[*partition as usize].cost_us as u64;
                let splits =
                    assignment.skew_splits.iter().map(|it| cost_us(&it.partition) / u64::from(it.of));
                loads_us[worker.index()] += assignment.whole.iter().map(cost_us).chain(splits).sum::<u64>();
            }
        }
        let mean_us = loads_us.iter().sum::<u64>() / u64::from(workers);
        assert!(loads_us.iter().all(|load_us| *load_us < mean_us * 13 / 10), "{loads_us:?}");
    }
}

#[test]
fn its_peers_share_the_summarised_work_of_a_worker_that_is_away() {
    let mut case = Case::even(3, 96, 5_000.0);
    case.affinity =
        Some(Affinity { seed: 5, miss_factor: 1.0, may_split: false, splits_keep_summaries: false });
    case.workers[1].health = Health::Suspect;
    let buckets = Vec::from_iter(case.place().iter().map(|it| it.assignment.whole.len()));
    assert!(matches!(buckets[..], [46..=50, 46..=50]), "{buckets:?}");
}
