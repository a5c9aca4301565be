//! The catalog's keepers, by seed. The protocol is the production one, and a catalog is the list of its changes' nonces.
//!
//! The store goes back to any earlier state at any time, or to nothing. Workers go down, hang and restart, also all at once,
//! and fewer than half of any list of keepers have an old or an empty disk. Coordinators die in the middle of anything.
//! Messages are late or lost. Keepers are replaced, and the watermark rises. Once the faults end, commits must go on.

mod coordinator;
mod forgotten_change;
mod forgotten_promise;
mod half_of_two;
mod moves;
mod one_keeper;
mod predecessors;
mod resumed_store;
mod slow_keepers;
mod world;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Waker};

use berth_keepers::Rule;
use futures::future::LocalBoxFuture;
use rand::RngExt;

use self::coordinator::Coordinator;
pub use self::forgotten_change::forget_a_change_of_keepers;
pub use self::forgotten_promise::forget_a_promise;
pub use self::half_of_two::lose_one_of_two_keepers;
pub use self::moves::{move_and_move_back, move_to_a_lost_keepers_address};
pub use self::one_keeper::{
    cut_a_repair_short, move_during_a_start, move_every_node, take_over_from_a_copy,
    take_over_from_a_replacement,
};
pub use self::predecessors::{
    forget_a_replacement, wake_a_deposed_copy, wake_a_replaced_keeper,
    wake_a_replaced_keeper_beside_an_old_disk,
};
pub use self::resumed_store::restart_beside_a_dead_keeper;
pub use self::slow_keepers::miss_one_read;
use self::world::World;

const STEPS_WITH_FAULTS: usize = 6_000;
const STEPS_TO_RECOVER: usize = 40_000;
const COORDINATORS: usize = 3;

/// How often each thing happened.
pub type Tally = BTreeMap<&'static str, u64>;

/// What a run has besides the usual faults. With any of these, coordinators also read without a majority.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Hazard {
    /// The store also goes back whenever a worker stops, as etcd may if a member starts without one of the others.
    ImpatientMembers,
    /// Workers are replaced under their names, and go on running.
    ReplacedWorkers,
    /// The same, while as many other keepers have bad disks as if none were replaced.
    ReplacedWorkersBesideBadDisks,
    /// Each coordinator starts on its own copy of an embedded store.
    EmbeddedCopies,
    /// The same, while workers are replaced and go on running.
    EmbeddedCopiesBesideReplacedWorkers,
    /// The same, from copies of their disks. Some coordinators leave proof that they have ended.
    EmbeddedCopiesBesideCopiedWorkers,
    /// Workers move with their disks or are replaced, also to addresses that they or others have had.
    ReusedAddresses,
    /// Every version is that of a purge, so former keepers erase their chains.
    Purges,
}

/// The promise that was broken, if any.
pub fn run(seed: u64, without: Option<Rule>) -> Result<Tally, String> {
    run_with(seed, without, None)
}

pub fn run_with(seed: u64, without: Option<Rule>, hazard: Option<Hazard>) -> Result<Tally, String> {
    let world = World::new(seed, without);
    world.borrow_mut().hazard = hazard;
    let copies_workers = hazard == Some(Hazard::EmbeddedCopiesBesideCopiedWorkers);
    let needs_operator = copies_workers || hazard == Some(Hazard::EmbeddedCopiesBesideReplacedWorkers);
    let is_embedded = needs_operator || hazard == Some(Hazard::EmbeddedCopies);
    let start = |home: usize| match is_embedded {
        // Until the first commit there is no cluster to copy.
        true if home > 0 && world.borrow().newest.len() == 1 => Running(Vec::new(), None),
        true => Running::of(Coordinator::embedded(world.clone(), home as u32), hazard),
        false => {
            let owner = world.borrow_mut().dice.random();
            Running::of(Coordinator::new(world.clone(), owner), hazard)
        }
    };
    let mut coordinators = Vec::from_iter((0..COORDINATORS).map(start));
    for _ in 0..STEPS_WITH_FAULTS {
        world.borrow_mut().maybe_inflict_fault();
        if world.borrow_mut().dice.random_ratio(1, 800) {
            let victim = world.borrow_mut().dice.random_range(0..COORDINATORS);
            if copies_workers && world.borrow_mut().dice.random() {
                world.borrow_mut().ended.extend(coordinators[victim].1);
            }
            coordinators[victim] = start(victim);
        }
        step(&world, &mut coordinators)?;
    }
    world.borrow_mut().heal();
    if is_embedded {
        // A late message of another copy would depose the one that is left.
        coordinators.clear();
        (0..STEPS_WITH_FAULTS).try_for_each(|_| step(&world, &mut coordinators))?;
        if needs_operator {
            // An operator says that the others have ended.
            world.borrow_mut().without = Some(Rule::TakeOverFromNoReplacement);
        }
        coordinators.push(start(0));
    }
    let count = |what| world.borrow().tally.get(what).copied().unwrap_or(0);
    let (commits, ties) = (count("commits"), count("refusals for a tie"));
    for _ in 0..STEPS_TO_RECOVER {
        step(&world, &mut coordinators)?;
        if count("commits") > commits + 3 {
            return Ok(world.borrow().tally.clone());
        }
    }
    world.borrow_mut().count("runs that wait for an operator");
    match count("refusals for a tie") > ties {
        true => Ok(world.borrow().tally.clone()),
        false => Err("commits did not go on".into()),
    }
}

/// A coordinator with its clients and its upkeep, and its ballots' owner.
struct Running(Vec<LocalBoxFuture<'static, ()>>, Option<u64>);

impl Running {
    fn of(coordinator: Coordinator, hazard: Option<Hazard>) -> Running {
        let coordinator = Rc::new(coordinator);
        let mut running = Running(
            vec![Box::pin(coordinator.clone().keep_serving()), Box::pin(coordinator.clone().keep_tending())],
            Some(coordinator.owner()),
        );
        if hazard.is_some() {
            running.0.push(Box::pin(coordinator.keep_reading_without_majority()));
        }
        running
    }
}

fn step(world: &world::Shared, coordinators: &mut [Running]) -> Result<(), String> {
    for task in coordinators.iter_mut().flat_map(|running| &mut running.0) {
        let _ = task.as_mut().poll(&mut Context::from_waker(Waker::noop()));
    }
    let mut world = world.borrow_mut();
    world.deliver_one();
    world.breach.take().map_or(Ok(()), Err)
}
