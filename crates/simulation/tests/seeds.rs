//! A slice of the seeds, and proof that the checks can fail.

use berth_simulation::{Bug, Counts, Setup, Stress, Violation, run};
use rayon::prelude::*;

fn simulate(seed: u64, bug: Option<Bug>) -> Result<Counts, Violation> {
    run(Setup { seed, bug, ..Setup::default() })
}

fn total_of(seeds: impl IntoParallelIterator<Item = u64>, stress: Option<Stress>) -> Counts {
    let mut total = Counts::default();
    let outcomes = seeds.into_par_iter().map(|seed| (seed, run(Setup { seed, stress, ..Setup::default() })));
    for (seed, outcome) in outcomes.collect::<Vec<_>>() {
        total.add(outcome.unwrap_or_else(|violation| panic!("seed {seed}, {stress:?}: {violation:?}")));
    }
    total
}

#[test]
fn the_promises_hold() {
    let total = total_of(0..1000, None);
    let hard = [
        "redos",
        "orders given up at once",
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
    for what in
        hard.into_iter().chain(["messages repeated", "queries refused as busy", "queries abandoned", "rests"])
    {
        assert!(total.of(what) >= 40, "too few {what}:\n{total}");
    }
    assert!(total.of("queries answered") > 4_000, "{total}");
}

#[test]
fn they_hold_under_overload() {
    let total = total_of(0..98, Some(Stress::Overload));
    assert!(total.of("queries refused as busy") >= 200 && total.of("rests") >= 20, "{total}");
    assert!(total.of("queries answered") > 1_000, "{total}");
}

#[test]
fn the_loss_of_a_zone_fails_no_query() {
    let total = total_of(0..300, Some(Stress::Zone));
    assert!(total.of("redos") >= 400, "{total}");
}

#[test]
fn a_replay_ends_just_where_the_client_is() {
    let total = total_of(0..700, Some(Stress::Replay));
    assert!(total.of("replays that agree") >= 40 && total.of("replays that differ") >= 40, "{total}");
}

#[test]
fn a_result_that_is_withheld_starts_again() {
    let total = total_of(0..700, Some(Stress::Withheld));
    assert!(total.of("results started again") >= 40, "{total}");
}

#[test]
fn two_hundred_workers_that_fail_in_turn_use_up_no_bound() {
    total_of([8100049, 8100449, 8100699, 8103749, 8103899, 8106249], Some(Stress::Zone));
}

#[test]
fn two_lost_messages_far_apart_lose_no_output() {
    total_of([8028299], None);
}

#[test]
fn a_result_does_not_go_out_in_thousands_of_waves() {
    total_of([7018649, 7019149], None);
}

/// A known bug: both queries are late. Their results are made again and again, on networks that lose many messages.
#[test]
fn a_result_that_is_often_replayed_ends_though_late() {
    for (seed, answered) in [(2328, false), (2719, true)] {
        assert!(
            matches!(simulate(seed, None), Err(Violation::Late { is_answered, .. }) if is_answered == answered),
            "seed {seed}"
        );
    }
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
    caught(Bug::ReplayIsSent, |violation| matches!(violation, Violation::Panic(it) if it.contains("twice")));
    caught(Bug::EndlessWait, |violation| matches!(violation, Violation::Hang(_)));
    for bug in [Bug::EndlessLease, Bug::UnreleasedCharge] {
        caught(bug, |violation| matches!(violation, Violation::Leak(_)));
    }
}
