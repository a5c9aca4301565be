//! Why a repair cannot move on with one of two keepers, even if its own chain is whole.

use std::pin::pin;
use std::time::Duration;

use super::coordinator::Coordinator;
use super::world::{World, drive};

/// Of three workers, two are the keepers. One of those goes down, and the third comes back. Then the store and the other keeper
/// are put back, which looks just like a power cut while the third was gone. So that must be served, and must not be stale.
pub fn lose_one_of_two_keepers() -> Result<(), String> {
    let world = World::new(0, None);
    world.borrow_mut().workers.truncate(3);
    world.borrow_mut().heal();
    let (first, later) = (Coordinator::new(world.clone(), 1), Coordinator::new(world.clone(), 2));
    let seat = |index: usize| world.borrow().seats().swap_remove(index);
    let take_down_only = |down: usize| {
        for (index, worker) in world.borrow_mut().workers.iter_mut().enumerate() {
            worker.down_until = if index == down { Duration::MAX } else { Duration::ZERO };
        }
    };
    drive(&world, pin!(first.commit()));
    take_down_only(2);
    drive(&world, pin!(first.repair(Some(vec![seat(0), seat(1)]))));
    drive(&world, pin!(first.commit()));
    let (store, claimed) = (world.borrow().store.clone(), world.borrow().claimed);
    let writes = world.borrow().workers[0].disks.len();

    take_down_only(1);
    world.borrow_mut().restart_without(0, 0);
    drive(&world, pin!(first.repair(Some(vec![seat(0), seat(1), seat(2)]))));
    drive(&world, pin!(first.commit()));

    take_down_only(2);
    {
        let world = &mut *world.borrow_mut();
        (world.store, world.claimed) = (store, claimed);
        world.continuity += 1;
        world.restart_without(0, world.workers[0].disks.len() - writes);
        world.restart_without(1, 0);
    }
    let has_read = drive(&world, pin!(async { while later.sync(true).await.is_none() {} }));
    world.borrow_mut().require(has_read, "it waits for a worker that is no keeper");
    world.borrow_mut().breach.take().map_or(Ok(()), Err)
}
