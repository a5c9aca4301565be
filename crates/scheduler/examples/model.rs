//! A model of 150 queries that reach 600 workers at once through three coordinators, none of which hears
//! of the others' choices in time. It also times the solver.
//!
//! `cargo run --release -p berth-scheduler --example model`

use std::collections::{BTreeMap, BTreeSet};
use std::hint::black_box;
use std::time::{Duration, Instant};

use berth_scheduler::placement::layout::{self, Member};
use berth_scheduler::placement::*;
use berth_types::{Bucket, BucketMap, GroupId, WorkerId, Zone};
use rand::prelude::*;

const WORKERS: u32 = 600;
const BUCKETS: u32 = 8192;
const QUERIES: usize = 150;
const COORDINATORS: usize = 3;
const FIXED_US: f32 = 500.0;
const SEEDS: u64 = 5;

struct Cluster {
    map: BucketMap,
    read_replicas: BTreeMap<Bucket, Vec<WorkerId>>,
    /// What every coordinator last heard, which is no longer true.
    reports: Vec<WorkerView>,
}

impl Cluster {
    fn new(random: &mut StdRng) -> Cluster {
        let member = |id: u32| Member { id: WorkerId(id), zone: Zone((id % 3) as u16) };
        let members: Vec<_> = (0..WORKERS).map(member).collect();
        let map = layout::deal(BUCKETS, 3, &members, random.random());
        let report = |member: &Member| WorkerView {
            backlog_us: random.random_range(0..2_000),
            ..WorkerView::idle(member.zone, 1)
        };
        Cluster { map, read_replicas: BTreeMap::new(), reports: members.iter().map(report).collect() }
    }

    fn place(&self, work: &[Work], workers: &[WorkerView], policy: Policy, seed: u64) -> Solution {
        let home = Home::Replicas { map: &self.map, read_replicas: &self.read_replicas };
        let fixed_cost_us = FIXED_US;
        place(&Problem {
            work,
            home,
            workers,
            avoid: &[],
            reread: Some(0.1),
            splits_by_position: false,
            affinity: None,
            broadcast_us: 0.0,
            fixed_cost_us,
            policy,
            seed,
        })
        .unwrap()
    }

    /// Gives read replicas to the buckets that would have them after five seconds of such bursts.
    fn warm_up(&mut self, mut query: impl FnMut() -> Vec<Work>, count: usize) {
        let mut demand = ReadReplicas::default();
        for _ in 0..5 {
            (0..count).for_each(|_| demand.observe(GroupId(0), &query(), WORKERS as usize, FIXED_US));
            demand.tick(Duration::from_secs(1), |_| Some(&self.map), |_, _| 0, &self.reports);
        }
        self.read_replicas = demand.of(GroupId(0)).clone();
    }

    /// Each worker's work, and the number of instances.
    fn burst(&self, queries: &[Vec<Work>], policy: Policy, random: &mut StdRng) -> (Vec<f64>, usize) {
        let mut ledgers = vec![self.reports.clone(); COORDINATORS];
        let (mut done_us, mut instances) = (vec![0.0; WORKERS as usize], 0);
        for (index, work) in queries.iter().enumerate() {
            let tracked = &mut ledgers[index % COORDINATORS];
            for instance in self.place(work, tracked, policy, random.random()).instances {
                if policy.choice == Choice::Tracked {
                    tracked[instance.worker.index()].backlog_us += instance.cost_us;
                    tracked[instance.worker.index()].recent_us += instance.cost_us as f32;
                }
                done_us[instance.worker.index()] += instance.cost_us as f64;
                instances += 1;
            }
        }
        (done_us, instances)
    }

    /// No choice of replicas can beat the most crowded set of buckets: their work over their voters. This
    /// finds that set by dropping the least loaded voter of an even spread, again and again.
    fn best_possible_us(&self, queries: &[Vec<Work>]) -> f64 {
        let mut costs_us: BTreeMap<Bucket, f64> = BTreeMap::new();
        for work in queries.iter().flatten() {
            *costs_us.entry(work.partition).or_default() += f64::from(work.cost_us + FIXED_US);
        }
        let mut best_us: f64 = 0.0;
        while !costs_us.is_empty() {
            let mut loads: BTreeMap<WorkerId, f64> = BTreeMap::new();
            for (bucket, cost_us) in &costs_us {
                self.map
                    .voters(*bucket)
                    .iter()
                    .for_each(|voter| *loads.entry(*voter).or_default() += cost_us);
            }
            best_us = best_us.max(costs_us.values().sum::<f64>() / loads.len() as f64);
            let (lightest, _) = loads.into_iter().min_by(|a, b| a.1.total_cmp(&b.1)).unwrap();
            costs_us.retain(|bucket, _| !self.map.voters(*bucket).contains(&lightest));
        }
        best_us
    }
}

fn scan(cost_us: f32, skew: f32) -> Vec<Work> {
    let work = |partition| Work {
        partition,
        may_be_copied: true,
        skew_split: None,
        cost_us: if partition == 77 { skew * cost_us } else { cost_us },
    };
    (0..BUCKETS).map(work).collect()
}

/// Three of a thousand buckets, the n-th 1/n as often as the first.
fn popular(random: &mut StdRng) -> Vec<Work> {
    let rank = |_| 1000f64.powf(random.random()) as u64;
    let bucket = |rank| (berth_types::hash::mix(rank) % u64::from(BUCKETS)) as Bucket;
    let buckets: BTreeSet<Bucket> = (0..3).map(rank).map(bucket).collect();
    buckets
        .into_iter()
        .map(|partition| Work { partition, may_be_copied: true, skew_split: None, cost_us: 5_000.0 })
        .collect()
}

/// Each with whether popular buckets have read replicas.
fn policies() -> [(&'static str, Policy, bool); 6] {
    let unsplit = Policy { skew_splitting: SkewSplitting::Off, ..Policy::default() };
    [
        ("least loaded by the last report", Policy { choice: Choice::LeastLoaded, ..unsplit }, false),
        ("random", Policy { choice: Choice::Random, ..unsplit }, false),
        ("tracked, always widest, no skew splitting", Policy { width: Width::Widest, ..unsplit }, false),
        ("tracked, no skew splitting", unsplit, false),
        ("tracked", Policy::default(), false),
        ("tracked, with read replicas", Policy::default(), true),
    ]
}

fn busiest(done_us: &[f64]) -> f64 {
    done_us.iter().copied().fold(0.0, f64::max)
}

/// The mean of each figure over the seeds.
fn averaged<const N: usize>(trial: impl Fn(Cluster, &mut StdRng) -> [f64; N]) -> [f64; N] {
    (0..SEEDS).fold([0.0; N], |sums, seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let figures = trial(Cluster::new(&mut random), &mut random);
        std::array::from_fn(|index| sums[index] + figures[index] / SEEDS as f64)
    })
}

fn all_buckets(title: &str, work: Vec<Work>, count: usize) {
    println!("\n{title}\n\n| Policy | busiest / mean | busiest, ms | instances a query |\n|---|---|---|---|");
    let queries = vec![work; count];
    for (name, policy, read_replicas) in policies() {
        let [ratio, busiest_ms, width] = averaged(|mut cluster, random| {
            cluster.warm_up(|| queries[0].clone(), if read_replicas { count } else { 0 });
            let (done_us, instances) = cluster.burst(&queries, policy, random);
            let mean_us = done_us.iter().sum::<f64>() / f64::from(WORKERS);
            [busiest(&done_us) / mean_us, busiest(&done_us) / 1e3, instances as f64 / count as f64]
        });
        println!("| {name} | {ratio:.2} | {busiest_ms:.0} | {width:.0} |");
    }
}

fn popular_buckets() {
    println!(
        "\n150 queries of three popular buckets\n\n| Policy | busiest / the best the map allows |\n|---|---|"
    );
    let [least_loaded, random, _, _, tracked, with_read_replicas] = policies();
    for (name, policy, read_replicas) in [least_loaded, random, tracked, with_read_replicas] {
        let [ratio] = averaged(|mut cluster, random| {
            cluster.warm_up(|| popular(random), if read_replicas { QUERIES } else { 0 });
            let queries: Vec<_> = (0..QUERIES).map(|_| popular(random)).collect();
            [busiest(&cluster.burst(&queries, policy, random).0) / cluster.best_possible_us(&queries)]
        });
        println!("| {name} | {ratio:.2} |");
    }
}

fn timings() {
    println!("\nTime to place one query\n\n| Query | median, us |\n|---|---|");
    let cluster = Cluster::new(&mut StdRng::seed_from_u64(0));
    let one = scan(100.0, 1.0)[..1].to_vec();
    for (name, work) in [
        ("one bucket", one),
        ("all buckets, one zone", scan(10.0, 50.0)),
        ("all buckets, all zones", scan(5e3, 50.0)),
    ] {
        let time = |seed| {
            let started = Instant::now();
            black_box(cluster.place(&work, &cluster.reports, Policy::default(), seed));
            started.elapsed()
        };
        let mut times: Vec<_> = (0..1001).map(time).collect();
        times.sort();
        println!("| {name} | {:.1} |", times[500].as_secs_f64() * 1e6);
    }
}

fn main() {
    all_buckets("150 light scans (10 us a bucket)", scan(10.0, 1.0), QUERIES);
    all_buckets("150 scans (200 us a bucket), one bucket at 50x", scan(200.0, 50.0), QUERIES);
    all_buckets("150 heavy scans (5 ms a bucket), one bucket at 50x", scan(5e3, 50.0), QUERIES);
    all_buckets("One very heavy scan (100 ms a bucket), one bucket at 50x", scan(1e5, 50.0), 1);
    popular_buckets();
    timings();
}
