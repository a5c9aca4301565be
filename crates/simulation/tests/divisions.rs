//! A supervisor whose attempts report how their skew splits have divided a partition.

mod graphs;

use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::{Division, OutputStats};
use berth_scheduler::placement::{Instance, Reason, Solution, Unplaceable};
use berth_scheduler::supervisor::{
    Action, Cluster, Event, HedgeReason, Options, PlacementRequest, Sizes, Supervisor,
};
use berth_types::{Assignment, FragmentId, Input, Output, SkewSplit, Version, WorkerId, Zone};
use graphs::{fragment, graph};

/// Each takes one skew split.
struct TwoWorkers;

impl Cluster for TwoWorkers {
    fn workers(&self) -> usize {
        2
    }

    fn zone(&self, _: WorkerId) -> Zone {
        Zone(0)
    }

    fn reachable(&self) -> Vec<(WorkerId, Zone)> {
        vec![(WorkerId(0), Zone(0)), (WorkerId(1), Zone(0))]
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

    fn place(&mut self, _: &PlacementRequest) -> Result<Solution, Unplaceable> {
        let instance = |index: u16| {
            let skew_splits = vec![SkewSplit { partition: 0, index, of: 2 }];
            let assignment = Assignment { whole: Vec::new(), skew_splits };
            Instance { worker: WorkerId(index.into()), assignment, cost_us: 1 }
        };
        Ok(Solution { instances: vec![instance(0), instance(1)], reason: Reason::Once })
    }

    fn may_hedge(&mut self, _: HedgeReason, _: WorkerId, _: u64) -> bool {
        false
    }
}

/// Whether the query fails, once the two attempts of its first stage have reported these.
fn is_refused(divisions: [Division; 2]) -> bool {
    let input = Input::Exchange { from: FragmentId(0), partitioned: false };
    let graph = graph(vec![fragment(Vec::new(), Output::Gather), fragment(vec![input], Output::Result)]);
    let sizes = Sizes { ns_per_row: vec![1.0; 2], ..Sizes::default() };
    let mut supervisor = Supervisor::new(Arc::new(graph), sizes, Options::default());
    let mut handle = |event| supervisor.handle(Duration::ZERO, event, &mut TwoWorkers);
    let mut last = Vec::new();
    for (action, division) in handle(Event::Tick).into_iter().zip(divisions) {
        let Action::Run(order) = action else { panic!("{action:?}") };
        last = handle(Event::Done(
            order.attempt,
            OutputStats { divisions: vec![division], ..Default::default() },
        ));
    }
    matches!(last.first().expect("the stage has ended"), Action::Fail(_))
}

#[test]
fn splits_of_one_input_and_partition_must_divide_it_alike() {
    let first = Division { partition: 0, input: 0, digest: 7 };
    assert!(is_refused([first, Division { digest: 8, ..first }]));
    assert!(!is_refused([first, first]));
    assert!(!is_refused([first, Division { input: 1, digest: 8, ..first }]));
}
