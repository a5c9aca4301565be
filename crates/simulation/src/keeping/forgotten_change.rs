//! A change of keepers stops before its end, and one old disk hides it from the next repair.

use std::pin::pin;

use berth_keepers::{Request, Rule};

use super::coordinator::Coordinator;
use super::world::{World, drive};

/// Keeper 0 is to be the only one. Keeper 1 misses that, and keeper 2 forgets it. Those two are asked to commit. Then the store is
/// put back, and keeper 0 alone answers.
pub fn forget_a_change_of_keepers(without: Option<Rule>) -> Result<(), String> {
    let world = World::of_three(without);
    let (first, later) = (Coordinator::new(world.clone(), 1), Coordinator::new(world.clone(), 2));
    drive(&world, pin!(first.commit()));
    drive(&world, pin!(first.sync(true)));
    world.borrow_mut().settle();
    let (copy, writes) = (world.borrow().store.clone(), world.borrow().workers[2].disks.len());

    world.borrow_mut().take_down_only(&[1]);
    world.borrow_mut().parks = |_, request| matches!(request, Request::Keep { term, .. } if term.step == 2);
    let wanted = world.borrow().seats()[..1].to_vec();
    drive(&world, pin!(later.repair(Some(wanted))));
    world.borrow_mut().release(0);

    world.borrow_mut().take_down_only(&[0]);
    let lost = world.borrow().workers[2].disks.len() - writes;
    world.borrow_mut().restart_without(2, lost);
    drive(&world, pin!(first.commit()));

    world.borrow_mut().settle();
    world.borrow_mut().store = copy;
    world.borrow_mut().continuity += 1;
    world.borrow_mut().take_down_only(&[1, 2]);
    let has_committed = drive(&world, pin!(Coordinator::new(world.clone(), 3).commit()));
    world.borrow_mut().outcome(has_committed)
}
