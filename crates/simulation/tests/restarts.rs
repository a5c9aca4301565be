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

struct OneWorker {
    restarted_at: Option<Version>,
}

impl Cluster for OneWorker {
    fn workers(&self) -> usize {
        1
    }

    fn zone(&self, _: WorkerId) -> Zone {
        Zone(0)
    }

    fn reachable(&self) -> Vec<(WorkerId, Zone)> {
        vec![(WorkerId(0), Zone(0))]
    }

    fn is_suspected(&self, _: WorkerId) -> bool {
        false
    }

    fn may_have_lapsed(&self, _: WorkerId, _: Duration) -> bool {
        false
    }

    fn restarted_at(&self, _: WorkerId) -> Option<Version> {
        self.restarted_at
    }

    fn place(&mut self, _: &PlacementRequest) -> Result<Solution, Unplaceable> {
        let instance = Instance { worker: WorkerId(0), assignment: Assignment::default(), cost_us: 1 };
        Ok(Solution { instances: vec![instance], reason: Reason::Once })
    }

    fn may_hedge(&mut self, _: HedgeReason, _: u64) -> bool {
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
fn goes_on(by_restarts: bool) -> bool {
    let (mut supervisor, mut cluster) = (supervisor(), OneWorker { restarted_at: None });
    let (mut events, mut losses) = (VecDeque::from([Event::Tick]), 0);
    while losses < 100 {
        let event = events.pop_front().expect("an attempt is running");
        if matches!(event, Event::Failed(..)) {
            losses += 1;
            cluster.restarted_at = by_restarts.then_some(Version(losses));
        }
        for action in supervisor.handle(Duration::from_secs(3 * losses), event, &mut cluster) {
            let order = match action {
                Action::Run(order) => order,
                Action::Fail(_) => return false,
                _ => continue,
            };
            let (heavy, received) = Default::default();
            let made = OutputStats { rows: 1, bytes: 1, is_materialized: true, heavy, received };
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
    assert!(goes_on(true));
}

#[test]
fn losses_that_no_restart_explains_end_it() {
    assert!(!goes_on(false));
}

/// A known issue, so this is expected to fail: workers that are paused in turn look like starved ones.
#[test]
#[should_panic(expected = "a known bug")]
fn pauses_only_delay_it() {
    assert!(goes_on(false), "a known bug: the 17th lost output ends the query");
}
