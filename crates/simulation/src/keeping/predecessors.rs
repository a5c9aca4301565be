//! A process that hung, and was replaced meanwhile, wakes beside a keeper that has missed a commit.

use std::pin::pin;
use std::time::Duration;

use berth_keepers::{Request, Rule};

use super::coordinator::Coordinator;
use super::world::{Claimed, Shared, Store, World, drive};

/// Keeper 0 hangs and is replaced, and keeper 2 is cut off before or after that. Then the store is put back, while only the
/// old keeper 0 and keeper 2 answer.
pub fn wake_a_replaced_keeper(misses_replacement: bool, without: Option<Rule>) -> Result<(), String> {
    wake_a_keeper(misses_replacement, false, without)
}

/// The same, but keeper 1 answers too, with a disk from before the commit.
pub fn wake_a_replaced_keeper_beside_an_old_disk(without: Option<Rule>) -> Result<(), String> {
    wake_a_keeper(false, true, without)
}

fn wake_a_keeper(misses_replacement: bool, has_old_disk: bool, without: Option<Rule>) -> Result<(), String> {
    let world = World::of_three(without);
    let (first, later) = (Coordinator::new(world.clone(), 1), Coordinator::new(world.clone(), 2));
    drive(&world, pin!(first.commit()));
    drive(&world, pin!(first.commit()));
    let copy = (world.borrow().store.clone(), world.borrow().claimed);

    world.borrow_mut().take_down_only(if misses_replacement { &[0, 2] } else { &[0] });
    world.borrow_mut().replace(0);
    let wanted = world.borrow().seats();
    drive(&world, pin!(first.repair(Some(wanted))));
    world.borrow_mut().settle();
    world.borrow_mut().take_down_only(&[2]);
    let has_committed = drive(&world, pin!(first.commit()));
    world.borrow_mut().require(has_committed || misses_replacement, "the new keeper does not count");

    put_back(&world, copy, if has_old_disk { &[0] } else { &[0, 1] });
    if has_old_disk {
        world.borrow_mut().restart_without(1, 1);
    }
    commit_once_healed(&world, &later)
}

/// A second copy of an embedded store starts while keeper 2 is cut off. Then keeper 1 loses its disk, and keeper 0 is away.
pub fn wake_a_deposed_copy(without: Option<Rule>) -> Result<(), String> {
    let world = World::of_three(without);
    let first = Coordinator::embedded(world.clone(), 1);
    drive(&world, pin!(first.commit()));
    world.borrow_mut().settle();

    let second = Coordinator::embedded(world.clone(), 2);
    world.borrow_mut().take_down_only(&[2]);
    let mut commit = pin!(second.commit());
    let has_committed = drive(&world, commit.as_mut());
    world.borrow_mut().settle();

    world.borrow_mut().take_down_only(&[0]);
    world.borrow_mut().restart_without(1, usize::MAX);
    drive(&world, pin!(first.commit()));
    world.borrow_mut().heal();
    let has_committed = has_committed || drive(&world, commit);
    world.borrow_mut().outcome(has_committed)
}

/// Keeper 1 hangs and is replaced, and keeper 0 is not told: it is down and has `lost_its_address` to the replacement, or else it
/// has moved and is slow. Then the store and keeper 2 are put back, and only the new keeper 1 is away.
pub fn forget_a_replacement(lost_its_address: bool, without: Option<Rule>) -> Result<(), String> {
    let world = World::of_three(without);
    let (first, later) = (Coordinator::new(world.clone(), 1), Coordinator::new(world.clone(), 2));
    drive(&world, pin!(first.commit()));
    drive(&world, pin!(first.commit()));
    let (copy, writes) = {
        let world = &mut *world.borrow_mut();
        world.settle();
        world.take_down_only(if lost_its_address { &[0, 1] } else { &[1] });
        world.replace(1);
        world.restart_without(0, 0);
        match lost_its_address {
            true => world.workers[1].address = world.workers[0].address,
            false => world.workers[0].address.set_port(2),
        }
        world.parks = |link, request| link == (1, Some(0)) && matches!(request, Request::Keep { .. });
        ((world.store.clone(), world.claimed), world.workers[2].disks.len())
    };
    let wanted = world.borrow().seats();
    drive(&world, pin!(first.repair(Some(wanted))));
    drive(&world, pin!(first.commit()));

    put_back(&world, copy, &[1]);
    let lost = world.borrow().workers[2].disks.len() - writes;
    world.borrow_mut().restart_without(2, lost);
    commit_once_healed(&world, &later)
}

/// Gives the store that `copy`, and wakes the worker that was replaced.
fn put_back(world: &Shared, copy: (Store, Claimed), down: &[usize]) {
    let world = &mut *world.borrow_mut();
    world.settle();
    (world.store, world.claimed) = copy;
    world.continuity += 1;
    world.take_down_only(down);
    world.replaced[0].1.down_until = Duration::ZERO;
}

/// It may commit sooner.
fn commit_once_healed(world: &Shared, coordinator: &Coordinator) -> Result<(), String> {
    let mut commit = pin!(coordinator.commit());
    let has_committed = drive(world, commit.as_mut());
    world.borrow_mut().heal();
    let has_committed = has_committed || drive(world, commit);
    world.borrow_mut().outcome(has_committed)
}
