//! A slice of the seeds, and proof that the checks can fail.

use berth_simulation::{Bug, Counts, Setup, Violation, run};
use rayon::prelude::*;

fn simulate(seed: u64, bug: Option<Bug>) -> Result<Counts, Violation> {
    run(Setup { seed, bug, trace: false })
}

#[test]
fn the_promises_hold() {
    let mut total = Counts::default();
    for (seed, outcome) in
        (0..1000).into_par_iter().map(|seed| (seed, simulate(seed, None))).collect::<Vec<_>>()
    {
        total.add(outcome.unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}")));
    }
    let hard = [
        "redos",
        "hedges",
        "relays",
        "deliveries before the last",
        "deliveries lost",
        "previews",
        "replays",
        "instances on demand",
        "instances with skew splits",
        "replicas on another seal",
        "leases expired",
        "messages lost",
        "queries failed",
    ];
    for what in hard.into_iter().chain(["messages repeated", "queries refused as busy", "queries abandoned"])
    {
        assert!(total.of(what) >= 20, "too few {what}:\n{total}");
    }
    assert!(total.of("queries answered") > 2_000, "{total}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..30 {
        assert_eq!(simulate(seed, None), simulate(seed, None));
    }
}

#[test]
fn every_planted_bug_is_caught() {
    let caught = |bug, is_expected: fn(&Violation) -> bool| {
        let shows = |seed| simulate(seed, Some(bug)).is_err_and(|violation| is_expected(&violation));
        assert!((0..500).any(shows), "{bug:?} went unnoticed");
    };
    for bug in [Bug::DroppedRow, Bug::PartitionReadTwice, Bug::StaleReplica, Bug::AnySeal] {
        caught(bug, |violation| matches!(violation, Violation::WrongAnswer(_)));
    }
    caught(Bug::GoneIsEmpty, |violation| matches!(violation, Violation::InternalError(..)));
    caught(Bug::EndlessWait, |violation| matches!(violation, Violation::Hang(_)));
    for bug in [Bug::EndlessLease, Bug::UnreleasedCharge] {
        caught(bug, |violation| matches!(violation, Violation::Leak(_)));
    }
}
