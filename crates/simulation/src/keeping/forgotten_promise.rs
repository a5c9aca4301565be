//! A run that takes too many coincidences for the seeds to find.

use std::pin::pin;

use berth_keepers::{Request, Rule};

use super::coordinator::Coordinator;
use super::world::{World, drive};

/// Its ballots win a tie.
const SLOW: u64 = 2;

/// One keeper promises a slow repair and forgets it. A lower ballot commits with that keeper, and the slow repair goes on.
pub fn forget_a_promise(without: Option<Rule>) -> Result<(), String> {
    let world = World::new(0, without);
    world.borrow_mut().workers.truncate(3);
    world.borrow_mut().forgets_claims = true;
    world.borrow_mut().heal();
    let (quick, slow) = (Coordinator::new(world.clone(), 1), Coordinator::new(world.clone(), SLOW));
    drive(&world, pin!(quick.commit()));

    world.borrow_mut().parks =
        |(from, to), request| from == SLOW && to != Some(0) && !matches!(request, Request::Tell);
    let mut repair = pin!(slow.repair(None));
    drive(&world, repair.as_mut());
    world.borrow_mut().restart_without(0, 1);
    drive(&world, pin!(quick.repair(None)));

    world.borrow_mut().parks = |(from, _), request| from == SLOW && matches!(request, Request::Keep { .. });
    world.borrow_mut().release(1);
    let has_ended = drive(&world, repair.as_mut());
    drive(&world, pin!(quick.commit()));
    drive(&world, pin!(quick.commit()));

    world.borrow_mut().parks = |_, _| false;
    (0..3).for_each(|worker| world.borrow_mut().release(worker));
    if !has_ended {
        drive(&world, repair);
    }
    drive(&world, pin!(async { while slow.sync(true).await.is_none() {} }));
    world.borrow_mut().breach.take().map_or(Ok(()), Err)
}
