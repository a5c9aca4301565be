//! Competing commits in a simulated cluster, replayable by seed.

mod appends;
mod bank;
mod relayouts;
mod workers;
mod world;

use std::collections::BTreeSet;
use std::time::Duration;

use berth_catalog::CasOutcome;
use berth_protocol::data::Linked;
use berth_types::{Code, Error, WorkerId};

use self::appends::Appends;
use self::bank::Bank;
use self::relayouts::{Relayouts, Tally};
use self::world::{Scenario, Workload, World};
use super::{Action, DURATION_MAX, Event};

/// `BERTH_SEEDS=10000` runs more.
fn worlds<W: Workload>(scenario: Scenario) -> impl Iterator<Item = World<W>> {
    let seeds = std::env::var("BERTH_SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    (0..seeds).map(move |seed| {
        println!("seed {seed}");
        World::new(seed, scenario).run()
    })
}

const CALM: Scenario =
    Scenario { faults: 0.0, moves: false, new_disks: false, zones: 3, dead: None, handicap: 1 };

#[test]
fn every_answer_is_true_and_every_head_has_a_majority_in_a_storm() {
    for world in worlds::<Appends>(Scenario { faults: 0.03, moves: true, ..CALM }) {
        assert!(world.log.len() > world.answers.len() / 2, "{:?}", world.failures());
    }
}

#[test]
fn no_commit_counts_on_a_disk_that_is_gone() {
    for world in worlds::<Appends>(Scenario { faults: 0.03, new_disks: true, ..CALM }) {
        assert!(world.log.len() > world.answers.len() / 2, "{:?}", world.failures());
    }
    for world in worlds::<Appends>(Scenario { new_disks: true, moves: true, ..CALM }) {
        assert_eq!(world.failures(), [] as [&Error; 0]);
    }
}

#[test]
fn commits_to_other_buckets_share_versions_and_keep_their_quorums() {
    let mut shared = 0;
    for world in worlds::<Appends<false>>(Scenario { faults: 0.01, moves: true, new_disks: true, ..CALM }) {
        assert!(world.log.len() > world.answers.len() / 2, "{:?}", world.failures());
        shared += world.log.len() - BTreeSet::from_iter(world.log.values()).len();
    }
    assert!(shared > 0);
}

#[test]
fn every_head_is_in_both_of_two_zones() {
    for world in worlds::<Appends>(Scenario { faults: 0.03, zones: 2, ..CALM }) {
        assert!(world.log.len() > world.answers.len() / 2, "{:?}", world.failures());
    }
}

#[test]
fn all_that_holds_when_segments_travel_with_the_links() {
    let storm = Scenario { faults: 0.03, ..CALM };
    for scenario in [
        Scenario { moves: true, ..storm },
        Scenario { new_disks: true, ..storm },
        Scenario { zones: 2, ..storm },
    ] {
        for world in worlds::<Appends<true, true>>(scenario) {
            assert!(world.log.len() > world.answers.len() / 2, "{:?}", world.failures());
        }
    }
    for world in worlds::<Appends<true, true>>(Scenario { new_disks: true, moves: true, ..CALM }) {
        assert_eq!(world.failures(), [] as [&Error; 0]);
    }
    for world in
        worlds::<Appends<false, true>>(Scenario { faults: 0.01, moves: true, new_disks: true, ..CALM })
    {
        assert!(world.log.len() > world.answers.len() / 2, "{:?}", world.failures());
    }
}

#[test]
fn rows_that_change_lose_nothing_while_disks_are_replaced_under_commits() {
    for world in worlds::<Bank>(Scenario { new_disks: true, handicap: 10, ..CALM }).take(10) {
        world.workload.audit();
    }
}

#[test]
fn nothing_fails_while_buckets_move() {
    for world in worlds::<Appends>(Scenario { moves: true, ..CALM }) {
        assert_eq!(world.failures(), [] as [&Error; 0]);
    }
}

#[test]
fn nothing_waits_for_a_dead_replica() {
    for world in worlds::<Appends>(Scenario { dead: Some(WorkerId(1)), ..CALM }) {
        assert!(
            world.failures().is_empty() && world.slowest() < Duration::from_secs(1),
            "{:?}",
            world.slowest()
        );
    }
}

#[test]
fn a_commit_waits_for_as_long_as_its_checks_get_further() {
    let (mut machine, calls) = World::<Appends>::new(0, CALM).begin_apart();
    let Some(&Action::Link { worker, .. }) = calls.first() else { panic!() };
    let hour = Duration::from_secs(3600);
    for minute in 1..=60 {
        assert!(machine.handle(hour * minute / 60, Event::Progressed(worker)).is_empty());
    }
    assert_eq!(machine.wake_at(), Some(hour + DURATION_MAX));
    assert!(matches!(machine.handle(hour + DURATION_MAX, Event::Tick)[..], [Action::Finish(Err(_))]));
}

#[test]
fn a_commit_that_links_again_sends_its_segments_only_to_those_that_may_lack_them() {
    let mut world = World::<Appends<true, true>>::new(0, CALM);
    let (mut machine, mut actions) = world.begin_apart();
    let Action::Link { worker: refusing, .. } = actions[0] else { panic!() };
    for action in std::mem::take(&mut actions) {
        let Action::Link { call, worker, message, .. } = action else { panic!() };
        assert!(!message.lists_staged());
        let refused = message.links.iter().map(|link| link.key).filter(|_| worker == refusing).collect();
        let reply = Ok(Linked { refused, ..Linked::default() });
        actions.extend(machine.handle(Duration::ZERO, Event::Linked(call, reply)));
    }
    assert!(matches!(actions[..], [Action::Append(..)]));
    let again =
        machine.handle(Duration::ZERO, Event::Appended(Ok(CasOutcome::Lost), world.with_another_commit()));
    assert!(again.len() > 1);
    for action in again {
        let Action::Link { worker, message, .. } = action else { panic!() };
        assert_eq!(message.stage.segments.is_empty(), worker != refusing);
    }
}

#[test]
fn a_slow_writer_is_not_starved_by_quick_ones() {
    for world in worlds::<Appends>(Scenario { handicap: 10, ..CALM }) {
        assert!(
            world.failures().is_empty() && world.slowest() < Duration::from_secs(2),
            "{:?}",
            world.slowest()
        );
    }
}

#[test]
fn rows_that_change_lose_nothing_through_seals_moves_and_lost_disks() {
    let (mut codes, mut committed) = (Vec::new(), 0);
    for world in worlds::<Bank>(Scenario { faults: 0.02, moves: true, ..CALM }) {
        codes.extend(world.failures().iter().map(|error| error.code));
        committed += world.log.len();
        world.workload.audit();
    }
    assert!(codes.contains(&Code::Conflict) && codes.contains(&Code::UniqueViolation));
    assert!(committed > codes.len(), "{committed} committed, and {} did not", codes.len());
}

#[test]
fn rows_that_change_lose_nothing_while_their_table_changes_its_layout() {
    let mut all = Tally::default();
    let stormy = worlds::<Relayouts>(Scenario { faults: 0.02, moves: true, ..CALM });
    for world in stormy.chain(worlds(Scenario { new_disks: true, ..CALM }).take(10)) {
        let Relayouts { bank, tally, .. } = &world.workload;
        bank.audit();
        all.switches_won += tally.switches_won;
        all.switches_refused += tally.switches_refused;
        all.steps_in_doubt += tally.steps_in_doubt;
    }
    println!("{all:?}");
    assert!(all.switches_won.min(all.switches_refused).min(all.steps_in_doubt) > 10);
}
