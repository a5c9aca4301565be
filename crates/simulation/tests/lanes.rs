//! Over many queries, a large cluster's readers and relays must keep to a small part of all pairs of workers.

mod graphs;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::OutputStats;
use berth_scheduler::placement::{Policy, ReadReplicas, Solution, Unplaceable, WorkerView};
use berth_scheduler::supervisor::{
    Action, Cluster, Event, HedgeReason, Options, Order, PlacementRequest, Role, Sizes, Supervisor,
};
use berth_types::{Fragment, FragmentId, Input, Output, Partitioning, Version, WorkerId, Zone, hash};
use graphs::{fragment, graph};

const READERS: FragmentId = FragmentId(2);

/// 600 workers whose short queues follow from a seed.
struct Fleet(u64);

impl Cluster for Fleet {
    fn workers(&self) -> usize {
        600
    }

    fn zone(&self, _: WorkerId) -> Zone {
        Zone(0)
    }

    fn reachable(&self) -> Vec<(WorkerId, Zone)> {
        (0..600).map(|id| (WorkerId(id), Zone(0))).collect()
    }

    fn is_suspected(&self, _: WorkerId) -> bool {
        false
    }

    fn may_have_lapsed(&self, _: WorkerId, _: Duration) -> bool {
        false
    }

    fn restarted_at(&self, _: WorkerId) -> Option<Version> {
        None
    }

    fn place(&mut self, demand: &PlacementRequest) -> Result<Solution, Unplaceable> {
        let view = |id| WorkerView {
            backlog_us: hash::mix(self.0 << 32 | id) % 1000,
            ..WorkerView::idle(Zone(0), 1)
        };
        // The one first instance stands for a scan on every worker.
        let demand = PlacementRequest {
            prefer: if demand.prefer.len() == 1 { &[] } else { demand.prefer },
            ..*demand
        };
        let views = Vec::from_iter((0..600).map(view));
        demand.place(
            |_| unreachable!("nothing is scanned"),
            &ReadReplicas::default(),
            &views,
            Policy::default(),
            0,
        )
    }

    fn may_hedge(&mut self, _: HedgeReason, _: WorkerId, _: u64) -> bool {
        false
    }
}

/// The few readers of a shuffle of 36 MB from every worker.
fn readers(fleet: Fleet) -> Vec<Order> {
    readers_at(fleet, 100.0)
}

fn readers_at(mut fleet: Fleet, ns_per_row: f64) -> Vec<Order> {
    let shuffle = || Output::Hash { by: vec![0] };
    let reading = |from, output| Fragment {
        partitioning: Partitioning::Hash,
        ..fragment(vec![Input::Exchange { from: FragmentId(from), partitioned: true }], output)
    };
    let fragments = vec![
        fragment(Vec::new(), shuffle()),
        reading(0, shuffle()),
        reading(1, shuffle()),
        reading(2, Output::Result),
    ];
    let sizes = Sizes { ns_per_row: vec![1.0, 1e8, ns_per_row, 1.0], ..Sizes::default() };
    let mut supervisor = Supervisor::new(Arc::new(graph(fragments)), sizes, Options::default());
    let (mut events, mut readers) = (VecDeque::from([Event::Tick]), Vec::new());
    while let Some(event) = events.pop_front() {
        for action in supervisor.handle(Duration::ZERO, event, &mut fleet) {
            let Action::Run(order) = action else { panic!("{action:?}") };
            if (order.task.fragment, order.task.role) == (READERS, Role::Fragment) {
                readers.push(order);
                continue;
            }
            let rows_in = if order.task.assignment.whole.contains(&0) { 1000 } else { 0 };
            let received = vec![rows_in; order.task.input_sources.len()];
            let stats = OutputStats {
                rows: 1000,
                bytes: 60_000,
                is_materialized: true,
                received,
                ..Default::default()
            };
            events.push_back(Event::Done(order.attempt, stats));
        }
    }
    readers
}

#[test]
fn many_bytes_have_several_readers_however_little_their_rows_are_guessed_to_cost() {
    assert_eq!(readers_at(Fleet(0), 1.0).len(), 14);
}

#[test]
fn nearly_all_workers_read_and_each_relay_serves_few_of_them() {
    let mut served = BTreeMap::<WorkerId, BTreeSet<WorkerId>>::new();
    for reader in (0..300).map(Fleet).flat_map(readers) {
        for (relay, _) in &reader.task.input_sources[0].as_ref().unwrap().materialized {
            served.entry(*relay).or_default().insert(reader.worker);
        }
    }
    let all_readers = BTreeSet::from_iter(served.values().flatten());
    assert!(all_readers.len() > 550, "{} readers of {} relays", all_readers.len(), served.len());
    assert!(served.len() > 200 && served.values().all(|readers| readers.len() <= 75));
}
