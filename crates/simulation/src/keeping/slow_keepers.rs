//! Keepers miss one question, as on a link that another coordinator's copies fill.

use std::pin::pin;
use std::time::Duration;

use super::coordinator::Coordinator;
use super::world::{World, drive};

pub fn miss_one_read() -> Result<(), String> {
    let world = World::of_three(None);
    let coordinator = Coordinator::new(world.clone(), 1);
    drive(&world, pin!(coordinator.commit()));
    world.borrow_mut().settle();
    let claimed = world.borrow().claimed;

    world.borrow_mut().take_down_only(&[0, 1, 2]);
    world.borrow_mut().after(Duration::from_millis(20), World::heal);
    let has_committed = drive(&world, pin!(coordinator.commit()));
    let world = &mut *world.borrow_mut();
    world.require(world.claimed == claimed, "the catalog was copied for nothing");
    world.outcome(has_committed)
}
