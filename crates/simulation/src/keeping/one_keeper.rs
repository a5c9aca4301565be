//! An embedded store's coordinator answers on the word of one keeper.

use std::net::SocketAddr;
use std::ops::Range;
use std::pin::pin;

use berth_keepers::{Request, Rule};

use super::coordinator::Coordinator;
use super::world::{World, drive};

/// Keeper 1 restarts, and dies while it is sent the log. Keeper 0 is down. The repair may have been meant to do without that one.
pub fn cut_a_repair_short(drops_a_keeper: bool) -> Result<(), String> {
    let world = World::of_three(None);
    let coordinator = Coordinator::embedded(world.clone(), 1);
    drive(&world, pin!(coordinator.commit()));
    world.borrow_mut().settle();

    world.borrow_mut().take_down_only(&[0]);
    world.borrow_mut().restart_without(1, 0);
    world.borrow_mut().parks = match drops_a_keeper {
        true => |link, request| {
            link.1 == Some(1) && matches!(request, Request::Keep { term, .. } if term.step == 1)
        },
        false => |link, request| link.1 == Some(1) && matches!(request, Request::Keep { .. }),
    };
    let wanted = drops_a_keeper.then(|| world.borrow().seats()[1..].to_vec());
    drive(&world, pin!(coordinator.repair(wanted)));
    world.borrow_mut().take_down_only(&[0, 1]);
    drive(&world, pin!(coordinator.read_without_majority()));
    let world = &mut *world.borrow_mut();
    world.require(world.tally.contains_key("reads without a majority"), "queries did not go on");
    world.outcome(true)
}

/// Keeper 0 is replaced and runs on, and a copy of the store takes over from the others. The first coordinator then reaches only
/// the old keeper 0. It may have `begun` to seat the replacement.
pub fn take_over_from_a_replacement(begun: bool, without: Option<Rule>) -> Result<(), String> {
    let world = World::of_three(without);
    let first = Coordinator::embedded(world.clone(), 1);
    drive(&world, pin!(first.commit()));
    world.borrow_mut().settle();

    world.borrow_mut().replace(0);
    let replaced = std::mem::take(&mut world.borrow_mut().replaced);
    if begun {
        world.borrow_mut().parks = |link, request| {
            link.0 >> 32 == 1
                && link.1 != Some(1)
                && matches!(request, Request::Keep { term, .. } if term.step == 2)
        };
        let wanted = world.borrow().seats();
        drive(&world, pin!(first.repair(Some(wanted))));
    }
    drive(&world, pin!(Coordinator::embedded(world.clone(), 2).commit()));

    world.borrow_mut().settle();
    world.borrow_mut().take_down_only(&[0, 1, 2]);
    world.borrow_mut().replaced = replaced;
    drive(&world, pin!(first.read_without_majority()));
    world.borrow_mut().outcome(true)
}

/// As above, but keeper 0 is replaced from a copy of its disk, and the `others_move` with theirs.
pub fn take_over_from_a_copy(others_move: bool, without: Option<Rule>) -> Result<(), String> {
    let world = World::of_three(without);
    let first = Coordinator::embedded(world.clone(), 1);
    drive(&world, pin!(first.commit()));
    world.borrow_mut().settle();

    world.borrow_mut().replace_by_a_copy(0);
    let replaced = std::mem::take(&mut world.borrow_mut().replaced);
    if others_move {
        move_away(&mut world.borrow_mut(), 1..3);
    }
    drive(&world, pin!(Coordinator::embedded(world.clone(), 2).commit()));

    world.borrow_mut().settle();
    world.borrow_mut().take_down_only(&[0, 1, 2]);
    world.borrow_mut().replaced = replaced;
    drive(&world, pin!(first.read_without_majority()));
    world.borrow_mut().outcome(true)
}

/// The coordinator leaves proof that it has ended, and all start at new addresses.
pub fn move_every_node() -> Result<(), String> {
    let world = World::of_three(None);
    let first = Coordinator::embedded(world.clone(), 1);
    drive(&world, pin!(first.commit()));
    world.borrow_mut().settle();
    world.borrow_mut().ended.push(first.owner());
    move_away(&mut world.borrow_mut(), 0..3);
    let has_committed = drive(&world, pin!(Coordinator::embedded(world.clone(), 2).commit()));
    world.borrow_mut().outcome(has_committed)
}

/// Keeper 0 moves while the first step of a start is on its way to it, and the coordinator starts again. The first coordinator is
/// at home 1. Where that is the others' `home` too, keepers 1 and 2 have moved before.
pub fn move_during_a_start(home: u32, has_ended: bool) -> Result<(), String> {
    let world = World::of_three(None);
    let first = Coordinator::embedded(world.clone(), 1);
    drive(&world, pin!(first.commit()));
    world.borrow_mut().settle();
    world.borrow_mut().ended.extend(has_ended.then(|| first.owner()));
    if home == 1 {
        move_away(&mut world.borrow_mut(), 1..3);
    }

    world.borrow_mut().parks = |link, request| link.1 != Some(1) && matches!(request, Request::Keep { .. });
    drive(&world, pin!(Coordinator::embedded(world.clone(), home).repair(None)));
    world.borrow_mut().parks = |_, _| false;
    move_away(&mut world.borrow_mut(), 0..1);
    let has_committed = drive(&world, pin!(Coordinator::embedded(world.clone(), home).commit()));
    world.borrow_mut().outcome(has_committed)
}

fn move_away(world: &mut World, workers: Range<usize>) {
    for index in workers {
        world.move_to(index, SocketAddr::new(world.workers[index].address.ip(), 100));
    }
}
