//! A keeper starts at another address, with its disk.

use std::net::SocketAddr;
use std::pin::pin;

use berth_keepers::{Request, Rule};

use super::Hazard;
use super::coordinator::Coordinator;
use super::world::{World, drive};

/// Keeper 0 joins and is seated elsewhere, but its disk never hears of that. After a power cut it starts at its first address.
pub fn move_and_move_back() -> Result<(), String> {
    let world = World::of_three(None);
    world.borrow_mut().hazard = Some(Hazard::ReusedAddresses);
    let coordinator = Coordinator::new(world.clone(), 1);
    drive(&world, pin!(coordinator.commit()));
    world.borrow_mut().settle();
    let first = world.borrow().workers[0].address;

    world.borrow_mut().move_to(0, SocketAddr::new(first.ip(), 2));
    world.borrow_mut().parks = |link, request| link == (1, Some(0)) && !matches!(request, Request::Tell);
    let wanted = world.borrow().seats();
    drive(&world, pin!(coordinator.repair(Some(wanted))));
    drive(&world, pin!(coordinator.commit()));

    world.borrow_mut().move_to(0, first);
    (1..3).for_each(|index| world.borrow_mut().restart_without(index, 0));
    let has_committed = drive(&world, pin!(Coordinator::new(world.clone(), 2).commit()));
    world.borrow_mut().outcome(has_committed)
}

/// Keeper 0 dies, and keeper 1 restarts at its address.
pub fn move_to_a_lost_keepers_address(without: Option<Rule>) -> Result<(), String> {
    let world = World::of_three(without);
    let coordinator = Coordinator::new(world.clone(), 1);
    drive(&world, pin!(coordinator.commit()));
    drive(&world, pin!(coordinator.sync(true)));
    world.borrow_mut().settle();
    world.borrow_mut().take_down_only(&[0]);
    let address = world.borrow().workers[0].address;
    world.borrow_mut().move_to(1, address);
    let has_committed = drive(&world, pin!(coordinator.commit()));
    world.borrow_mut().outcome(has_committed)
}
