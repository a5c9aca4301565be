//! Why a store must not go back without a coordinator's noticing, as it may if it is resumed from a snapshot of its memory.

use std::pin::pin;

use super::coordinator::Coordinator;
use super::world::{World, drive};

/// Keeper 0 dies and keeper 1 restarts, which must not stop commits. If the store `is_resumed`, that and keeper 1 have just lost a
/// commit of another coordinator. This one sees the same either way.
pub fn restart_beside_a_dead_keeper(is_resumed: bool) -> Result<(), String> {
    let world = World::of_three(None);
    let (idle, other) = (Coordinator::new(world.clone(), 1), Coordinator::new(world.clone(), 2));
    drive(&world, pin!(idle.commit()));
    drive(&world, pin!(idle.sync(true)));
    let memory = world.borrow().store.clone();
    if is_resumed {
        world.borrow_mut().take_down_only(&[2]);
        drive(&world, pin!(other.commit()));
        world.borrow_mut().settle();
        world.borrow_mut().store = memory;
    }
    world.borrow_mut().take_down_only(&[0]);
    world.borrow_mut().restart_without(1, is_resumed.into());
    let has_committed = drive(&world, pin!(idle.commit()));
    world.borrow_mut().outcome(has_committed)
}
