//! Random fragment graphs: scans, every kind of exchange, outputs that are read twice, and splits.

pub mod arithmetic;

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::Schema;
use berth_scheduler::placement::{Choice, Policy, SkewSplitting, Width};
use berth_scheduler::supervisor::{Options, Routing};
use berth_types::*;
use rand::prelude::*;

use crate::data::{Data, GROUP};

pub struct Query {
    pub graph: Arc<Graph>,
    /// For each fragment, one for each input.
    pub roles: Vec<Vec<Role>>,
    /// The buckets that a pruned reader of a bucket shuffle keeps.
    pub unpruned: BucketSet,
    pub options: Options,
    pub policy: Policy,
    pub answer: u64,
    pub coordinator: usize,
    pub arrives: Duration,
    pub cancelled_after: Option<Duration>,
    /// Its attempts never finish, so only a cancel or a lease can free them.
    pub is_endless: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Partitioned, and divided among skew splits.
    Driving,
    /// Partitioned, and repeated for each skew split.
    Matched,
    Whole,
}

impl Query {
    pub fn draw(data: &Data, coordinators: usize, is_large: bool, random: &mut StdRng) -> Query {
        let buckets = data.map.buckets();
        let unpruned = match random.random_bool(0.3) {
            true => BucketSet::Only((0..buckets).filter(|_| random.random_bool(0.7)).collect()),
            false => BucketSet::All,
        };
        let repeatable_chance = *[0.0, 0.8, 1.0].choose(random).expect("a chance");
        let mut builder = Builder {
            random,
            buckets,
            unpruned,
            repeatable_chance,
            fragments: Vec::new(),
            roles: Vec::new(),
        };
        let depth = builder.random.random_range(0..4);
        builder.fragment(Output::Result, depth);
        let Builder { fragments, roles, unpruned, .. } = builder;
        let result = fragments.last().expect("it was just added");
        let is_sorted = result.partitioning == Partitioning::Hash && result.program.split.is_none();

        let routings = [Routing::Cheapest, Routing::Relayed, Routing::Direct];
        let is_endless = random.random_bool(0.05);
        let is_cancelled = is_endless || random.random_bool(0.1);
        let mut query = Query {
            graph: Arc::new(Graph {
                fragments,
                assembly: Assembly { is_sorted, ..Assembly::default() },
                hidden: 0,
                inexact: Vec::new(),
                tied_by: Vec::new(),
                sorted_by: Vec::new(),
            }),
            roles,
            unpruned,
            options: Options {
                inline_bytes: *[0, 20_000, 8 << 20].choose(random).expect("a size"),
                wave_bytes: *[4_000, 30_000, 4 << 20].choose(random).expect("a size"),
                routing: routings[random.random_range(0..if is_large { 2 } else { 3 })],
                always_vary: random.random_bool(0.5),
                always_hedge: random.random_bool(0.15),
            },
            policy: Policy {
                choice: if random.random_bool(0.1) { Choice::Random } else { Choice::Tracked },
                width: if random.random_bool(0.5) { Width::Widest } else { Width::Auto },
                skew_splitting: if random.random_bool(0.4) {
                    SkewSplitting::Always
                } else {
                    SkewSplitting::Auto
                },
                ..Policy::default()
            },
            answer: 0,
            coordinator: random.random_range(0..coordinators),
            arrives: Duration::from_millis(random.random_range(0..1500)),
            cancelled_after: is_cancelled.then(|| Duration::from_millis(random.random_range(0..2000))),
            is_endless,
        };
        query.answer = arithmetic::reference(&query, &data.tables, random);
        query
    }
}

struct Builder<'a> {
    random: &'a mut StdRng,
    buckets: u32,
    unpruned: BucketSet,
    repeatable_chance: f64,
    fragments: Vec<Fragment>,
    roles: Vec<Vec<Role>>,
}

impl Builder<'_> {
    /// Adds a fragment with this output, after those that it reads.
    fn fragment(&mut self, output: Output, depth: u32) -> FragmentId {
        let is_one_result = output == Output::Result && self.random.random_bool(0.6);
        let (partitioning, mut inputs) = match (is_one_result, self.random.random_range(0..6)) {
            (true, _) if depth == 0 => self.scans(1),
            (true, _) | (_, 0) if depth > 0 => {
                (Partitioning::Single, vec![(self.exchange(Output::Gather, depth), Role::Whole)])
            }
            (_, 1 | 2) if depth > 0 => {
                (Partitioning::Hash, self.shuffles(Output::Hash { by: vec![0] }, depth))
            }
            (_, 3) if depth > 0 => {
                let output = Output::BucketsOf { group: GROUP, buckets: self.buckets, by: vec![0] };
                let mut inputs = self.shuffles(output, depth);
                inputs.push((scan(0, &self.unpruned), Role::Driving));
                (Partitioning::Buckets { group: GROUP, buckets: self.unpruned.clone() }, inputs)
            }
            _ => {
                let most = *[3, 30, u32::MAX, u32::MAX, u32::MAX].choose(self.random).expect("a count");
                self.scans(most)
            }
        };
        if depth > 0 && self.random.random_bool(0.3) {
            inputs.push((self.exchange(Output::Broadcast, depth), Role::Whole));
        }
        let (inputs, roles): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
        let may_split = !is_one_result && partitioning != Partitioning::Single;
        let split_by =
            |role: &Role| if *role == Role::Driving { SplitBy::Rows(vec![0]) } else { SplitBy::Repeat };
        let split = (may_split && self.random.random_bool(0.6))
            .then(|| Split { by_input: roles.iter().map(split_by).collect() });
        let mut fragment = Fragment {
            name: self.fragments.len().to_string(),
            partitioning,
            program: Arc::new(Program {
                plan: Default::default(),
                inputs,
                output,
                split,
                decomposable: Vec::new(),
            }),
            is_volatile: false,
            schema: Arc::new(Schema::empty()),
            merges_only: self.random.random_bool(0.6),
            variants: Vec::new(),
            is_on_demand: false,
            is_repeatable: self.random.random_bool(self.repeatable_chance),
            reread_ns_per_row: 2_000.0,
            cost_ns_per_row: 10f64.powf(self.random.random_range(4.0..6.3)),
            estimated_rows: 10.0,
            estimated_row_bytes: 10f64.powf(self.random.random_range(2.0..6.0)),
            outline: String::new(),
            operators: Default::default(),
            unsummarised: None,
        };
        if fragment.partitioning == Partitioning::Hash && self.random.random_bool(0.3) {
            self.add_variant(&mut fragment);
        }
        self.add(fragment, roles)
    }

    fn add(&mut self, fragment: Fragment, roles: Vec<Role>) -> FragmentId {
        self.fragments.push(fragment);
        self.roles.push(roles);
        FragmentId(self.fragments.len() as u16 - 1)
    }

    /// One that also waits for a fragment that runs on demand. That input has no role, so the sum is the same.
    fn add_variant(&mut self, fragment: &mut Fragment) {
        let side = fragment.sources().next().expect("it reads a shuffle");
        let (inputs, output) = (vec![fragment.program.inputs[0].clone()], Output::Hash { by: vec![1] });
        let program = Arc::new(Program { inputs, output, split: None, ..Program::clone(&fragment.program) });
        let from =
            self.add(Fragment { program, is_on_demand: true, ..fragment.clone() }, vec![Role::Driving]);
        let mut variant = fragment.clone();
        let program = Arc::make_mut(&mut variant.program);
        program.inputs.push(Input::Exchange { from, partitioned: true });
        program.split.iter_mut().for_each(|split| split.by_input.push(SplitBy::Repeat));
        fragment.variants.push(Variant {
            sides: [side; 2],
            purpose: Purpose::Spread { side: 0 },
            fragment: variant,
        });
    }

    /// A co-located join over at most `most` buckets, which may be none.
    fn scans(&mut self, most: u32) -> (Partitioning, Vec<(Input, Role)>) {
        let buckets = if most == u32::MAX {
            BucketSet::All
        } else {
            let count = self.random.random_range(0..=most) as usize;
            let mut buckets = (0..self.buckets).sample(self.random, count);
            buckets.sort_unstable();
            BucketSet::Only(buckets)
        };
        let mut inputs = vec![(scan(0, &buckets), Role::Driving)];
        if self.random.random_bool(0.5) {
            inputs.push((scan(1, &buckets), Role::Matched));
        }
        (Partitioning::Buckets { group: GROUP, buckets }, inputs)
    }

    fn shuffles(&mut self, output: Output, depth: u32) -> Vec<(Input, Role)> {
        let mut inputs = vec![(self.exchange(output.clone(), depth), Role::Driving)];
        if self.random.random_bool(0.5) {
            let role = if self.random.random_bool(0.5) { Role::Driving } else { Role::Matched };
            inputs.push((self.exchange(output, depth), role));
        }
        inputs
    }

    fn exchange(&mut self, output: Output, depth: u32) -> Input {
        let partitioned = output.partitions().is_some();
        let again = self.fragments.iter().position(|fragment| fragment.program.output == output);
        let from = match again.filter(|_| self.random.random_bool(0.4)) {
            Some(position) => FragmentId(position as u16),
            None => self.fragment(output, depth - 1),
        };
        Input::Exchange { from, partitioned }
    }
}

fn scan(table: u32, buckets: &BucketSet) -> Input {
    let (table, buckets) = (TableId(table), buckets.clone());
    Input::Scan(Scan {
        definitions: Default::default(),
        table,
        replicated: false,
        bucket_key: None,
        columns: vec![0],
        buckets,
        ranges: Vec::new(),
        view: None,
    })
}
