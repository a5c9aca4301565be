//! Keepers and embedded coordinators that were replaced, and still run; and reads without a majority.
//! `KEEPERS_SEEDS` asks for more seeds.

use berth_keepers::Rule;
use berth_simulation::keeping::{
    Hazard, cut_a_repair_short, forget_a_replacement, move_and_move_back, move_during_a_start,
    move_every_node, move_to_a_lost_keepers_address, run_with, take_over_from_a_copy,
    take_over_from_a_replacement, wake_a_deposed_copy, wake_a_replaced_keeper,
    wake_a_replaced_keeper_beside_an_old_disk,
};
use rayon::prelude::*;

fn run_seeds(hazard: Hazard, must_happen: &str) {
    let seeds = std::env::var("KEEPERS_SEEDS").map_or(500, |seeds| seeds.parse().unwrap());
    let run = |seed| {
        let tally =
            run_with(seed, None, Some(hazard)).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        tally.get(must_happen).copied().unwrap_or(0)
    };
    assert!((0..seeds).into_par_iter().map(run).sum::<u64>() >= seeds, "too few {must_happen}");
}

#[test]
fn replaced_workers_that_run_on_lose_nothing() {
    run_seeds(Hazard::ReplacedWorkers, "workers replaced");
}

/// A run replaces about one keeper, so it takes twice the seeds to meet as many of these as of the other hazards.
#[test]
fn former_keepers_that_erase_their_chains_lose_nothing() {
    let wanted = std::env::var("KEEPERS_SEEDS").map_or(500, |seeds| seeds.parse().unwrap());
    let run = |seed| {
        let tally = run_with(seed, None, Some(Hazard::Purges))
            .unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        tally.get("chains erased").copied().unwrap_or(0)
    };
    assert!((0..2 * wanted).into_par_iter().map(run).sum::<u64>() >= wanted, "too few chains erased");
}

#[test]
fn copies_of_an_embedded_store_confirm_one_history() {
    run_seeds(Hazard::EmbeddedCopies, "bad disks of workers");
    let run = |seed| run_with(seed, Some(Rule::AnswerOnlyIfFollowed), Some(Hazard::EmbeddedCopies));
    assert!((0..500).any(|seed| run(seed) == Err("a stale read".into())));
}

#[test]
fn a_replaced_keeper_does_not_count_for_its_successor() {
    assert_eq!(wake_a_replaced_keeper(false, None), Ok(()));
}

#[test]
fn a_replaced_keeper_and_one_that_missed_the_replacement_are_no_majority() {
    assert_eq!(wake_a_replaced_keeper(true, None), Ok(()));
    assert_eq!(wake_a_replaced_keeper(true, Some(Rule::DistrustMoves)), Err("a stale read".into()));
}

#[test]
fn a_copy_of_an_embedded_store_must_take_over_from_every_keeper() {
    assert_eq!(wake_a_deposed_copy(None), Ok(()));
    assert_eq!(wake_a_deposed_copy(Some(Rule::TakeOverFromAll)), Err("a stale read".into()));
}

#[test]
fn no_read_without_a_majority_is_stale_though_the_store_goes_back_at_every_fault() {
    run_seeds(Hazard::ImpatientMembers, "reads without a majority");
    let is_caught =
        |seed| run_with(seed, Some(Rule::ReadOnlyUnbrokenStore), Some(Hazard::ImpatientMembers)).is_err();
    assert!((0..500).any(is_caught));
}

#[test]
fn a_replaced_worker_that_runs_on_is_no_bad_disk() {
    assert_eq!(wake_a_replaced_keeper_beside_an_old_disk(None), Ok(()));
    let without = Some(Rule::PassOverPredecessors);
    assert_eq!(wake_a_replaced_keeper_beside_an_old_disk(without), Err("a stale read".into()));
    run_seeds(Hazard::ReplacedWorkersBesideBadDisks, "workers replaced");
}

#[test]
fn one_old_disk_does_not_hide_a_replacement() {
    assert_eq!([true, false].map(|it| forget_a_replacement(it, None)), [Ok(()), Ok(())]);
    assert_eq!(forget_a_replacement(true, Some(Rule::VacateOnlyWithDisk)), Err("a stale read".into()));
}

#[test]
fn a_copy_of_an_embedded_store_takes_over_from_no_replacement() {
    for (begun, rule) in [(false, Rule::TakeOverFromNoReplacement), (true, Rule::DistrustUnseated)] {
        assert_eq!(take_over_from_a_replacement(begun, None), Ok(()));
        assert_eq!(take_over_from_a_replacement(begun, Some(rule)), Err("a stale read".into()));
    }
    run_seeds(Hazard::EmbeddedCopiesBesideReplacedWorkers, "reads without a majority");
}

#[test]
fn a_copy_of_an_embedded_store_takes_over_from_no_copy_of_a_keeper() {
    let without = Some(Rule::TakeOverFromNoCopy);
    for others_move in [false, true] {
        assert_eq!(take_over_from_a_copy(others_move, None), Ok(()));
        assert_eq!(take_over_from_a_copy(others_move, without), Err("a stale read".into()));
    }
    run_seeds(Hazard::EmbeddedCopiesBesideCopiedWorkers, "reads without a majority");
}

#[test]
fn all_nodes_may_move_once_the_coordinator_has_ended() {
    assert_eq!(move_every_node(), Ok(()));
}

#[test]
fn a_move_during_a_start_waits_only_if_the_last_coordinator_may_still_run() {
    let outcomes = [(1, false), (2, true), (2, false)].map(|(home, ended)| move_during_a_start(home, ended));
    assert_eq!(outcomes, [Ok(()), Ok(()), Err("commits did not go on".into())]);
}

#[test]
fn an_embedded_store_answers_with_one_keeper_after_a_repair_that_was_cut_short() {
    assert_eq!([false, true].map(cut_a_repair_short), [Ok(()), Ok(())]);
}

#[test]
fn a_keeper_that_moves_back_is_not_its_own_predecessor() {
    assert_eq!(move_and_move_back(), Ok(()));
}

#[test]
fn addresses_that_are_used_again_lose_nothing() {
    run_seeds(Hazard::ReusedAddresses, "addresses taken over");
}

#[test]
fn a_keeper_at_a_lost_ones_address_ends_the_wait_for_it() {
    let without = Some(Rule::PassOverVacated);
    assert_eq!(move_to_a_lost_keepers_address(None), Ok(()));
    assert_eq!(move_to_a_lost_keepers_address(without), Err("commits did not go on".into()));
    let run = |seed, without| run_with(seed, without, Some(Hazard::ReusedAddresses));
    let reaching = (0..100).into_par_iter().filter(|&seed| run(seed, None) != run(seed, without)).count();
    assert!(reaching >= 10, "only {reaching} seeds reach the rule");
}

#[test]
fn a_run_that_was_seated_with_an_empty_disk_is_known_after_it_moves_back() {
    for seed in [6533, 8857] {
        assert_eq!(run_with(seed, None, Some(Hazard::ReusedAddresses)).err(), None);
    }
}

/// A known bug.
#[test]
#[should_panic(expected = "commits did not go on")]
fn a_replacement_whose_seating_was_cut_short_counts_after_a_power_cut() {
    run_with(3283, None, Some(Hazard::ReusedAddresses)).unwrap();
}
