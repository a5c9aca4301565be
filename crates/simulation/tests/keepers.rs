//! A slice of the keepers' seeds, and proof that each of their rules is needed. `KEEPERS_SEEDS` asks for more.

use berth_keepers::Rule;
use berth_simulation::keeping::{
    Tally, forget_a_change_of_keepers, forget_a_promise, lose_one_of_two_keepers, miss_one_read,
    restart_beside_a_dead_keeper, run,
};
use rayon::prelude::*;

#[test]
fn no_confirmed_version_is_lost_and_no_read_is_stale() {
    let seeds = std::env::var("KEEPERS_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let mut total = Tally::new();
    for (seed, outcome) in (0..seeds).into_par_iter().map(|seed| (seed, run(seed, None))).collect::<Vec<_>>()
    {
        for (what, count) in outcome.unwrap_or_else(|breach| panic!("seed {seed}: {breach}")) {
            *total.entry(what).or_default() += count;
        }
    }
    println!("{total:#?}");
    for what in
        ["commits", "rollbacks of the store", "bad disks of workers", "power cuts", "keepers replaced"]
    {
        assert!(total[what] >= seeds / 2, "too few {what}");
    }
    assert!(total.get("runs that wait for an operator").is_none_or(|runs| *runs <= seeds / 100));
}

#[test]
fn leaving_out_any_rule_is_caught() {
    use Rule::*;
    for rule in [
        WaitForKeepers,
        CheckEachRead,
        DistrustRestarts,
        AllAfterPowerCut,
        DistrustBrokenStore,
        WeighTies,
        JointLists,
        HoldWatermark,
    ] {
        let breach = |seed| Some((seed, run(u64::from(seed), Some(rule)).err()?));
        let (seed, breach) = (0..5_000u32)
            .into_par_iter()
            .by_exponential_blocks()
            .find_map_first(breach)
            .unwrap_or_else(|| panic!("{rule:?}"));
        println!("without {rule:?}: {breach}, in seed {seed}");
    }
}

#[test]
fn a_repair_must_confirm_its_promises() {
    assert_eq!(forget_a_promise(false, None), Ok(()));
    assert_eq!(forget_a_promise(true, None), Ok(()));
    assert_eq!(forget_a_promise(true, Some(Rule::ConfirmPromises)), Err("a stale read".into()));
}

#[test]
fn an_old_store_and_one_old_keeper_of_two_lose_nothing() {
    assert_eq!(lose_one_of_two_keepers(), Ok(()));
}

#[test]
fn keepers_that_were_only_slow_get_no_new_ballot() {
    assert_eq!(miss_one_read(), Ok(()));
}

#[test]
fn one_dead_keeper_and_one_restart_stop_no_commit() {
    assert_eq!(restart_beside_a_dead_keeper(false), Ok(()));
}

/// A known bug.
#[test]
#[should_panic(expected = "a stale read")]
fn a_store_that_goes_back_unnoticed_and_one_old_disk_lose_nothing() {
    restart_beside_a_dead_keeper(true).unwrap();
}

#[test]
fn one_old_disk_does_not_hide_an_unfinished_change_of_keepers() {
    assert_eq!(forget_a_change_of_keepers(None), Ok(()));
    assert_eq!(forget_a_change_of_keepers(Some(Rule::RecordChanges)), Err("a stale read".into()));
}
