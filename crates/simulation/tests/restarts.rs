//! A query that has no rows for its client yet, and loses the input of its last stage again and again.

mod graphs;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use berth_protocol::query::{Failure, OutputStats};
use berth_scheduler::placement::{Instance, Reason, Solution, Unplaceable};
use berth_scheduler::supervisor::{
    Action, Cluster, Event, HedgeReason, Options, PlacementRequest, Routing, Sizes, Supervisor,
};
use berth_types::{Assignment, FragmentId, Input, Output, Version, WorkerId, Zone};
use graphs::{fragment, graph};

/// The first runs everything, and the second is in another zone.
#[derive(Default)]
struct TwoWorkers {
    restarted_at: Option<Version>,
    is_silent: [bool; 2],
}

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Unknown,
    Restarts,
    Pauses,
    Starvation,
}

impl Cluster for TwoWorkers {
    fn workers(&self) -> usize {
        2
    }

    fn zone(&self, worker: WorkerId) -> Zone {
        self.reachable()[worker.index()].1
    }

    fn reachable(&self) -> Vec<(WorkerId, Zone)> {
        vec![(WorkerId(0), Zone(0)), (WorkerId(1), Zone(1))]
    }

    fn is_suspected(&self, worker: WorkerId) -> bool {
        self.is_silent[worker.index()]
    }

    fn may_have_lapsed(&self, worker: WorkerId, _: Duration) -> bool {
        self.is_suspected(worker)
    }

    fn restarted_at(&self, _: WorkerId) -> Option<Version> {
        self.restarted_at
    }

    fn place(&mut self, _: &PlacementRequest) -> Result<Solution, Unplaceable> {
        let instance = Instance { worker: WorkerId(0), assignment: Assignment::default(), cost_us: 1 };
        Ok(Solution { instances: vec![instance], reason: Reason::Once })
    }

    fn may_hedge(&mut self, _: HedgeReason, _: WorkerId, _: u64) -> bool {
        false
    }
}

fn supervisor() -> Supervisor {
    let input = Input::Exchange { from: FragmentId(0), partitioned: false };
    let graph = graph(vec![fragment(Vec::new(), Output::Gather), fragment(vec![input], Output::Result)]);
    let sizes =
        Sizes { tables: Default::default(), ns_per_row: vec![1.0; 2], affinities: Default::default() };
    let options = Options {
        inline_bytes: 0,
        wave_bytes: 1 << 20,
        routing: Routing::Direct,
        always_hedge: false,
        always_vary: false,
    };
    Supervisor::new(Arc::new(graph), sizes, options)
}

/// Whether it outlives a hundred losses, one every three seconds.
fn goes_on(cause: Cause) -> bool {
    let (mut supervisor, mut cluster) = (supervisor(), TwoWorkers::default());
    let (mut events, mut losses) = (VecDeque::from([Event::Tick]), 0);
    while losses < 100 {
        let event = events.pop_front().expect("an attempt is running");
        cluster.is_silent = [false; 2];
        if matches!(event, Event::Failed(..)) {
            losses += 1;
            cluster.restarted_at = (cause == Cause::Restarts).then_some(Version(losses));
            let is_late = [cause == Cause::Pauses || cause == Cause::Starvation, cause == Cause::Starvation];
            cluster.is_silent = is_late;
        }
        for action in supervisor.handle(Duration::from_secs(3 * losses), event, &mut cluster) {
            let order = match action {
                Action::Run(order) => order,
                Action::Fail(_) => return false,
                _ => continue,
            };
            let made = OutputStats { rows: 1, bytes: 1, is_materialized: true, ..Default::default() };
            events.push_back(match order.task.input_sources.first() {
                Some(Some(input)) => Event::Failed(order.attempt, Failure::Source(input.materialized[0].1)),
                _ => Event::Done(order.attempt, made),
            });
        }
    }
    true
}

#[test]
fn restarts_only_delay_it() {
    assert!(goes_on(Cause::Restarts));
}

#[test]
fn losses_that_no_restart_explains_end_it() {
    assert!(!goes_on(Cause::Unknown));
}

#[test]
fn pauses_only_delay_it() {
    assert!(goes_on(Cause::Pauses));
}

#[test]
fn workers_that_are_late_in_several_zones_end_it() {
    assert!(!goes_on(Cause::Starvation));
}
