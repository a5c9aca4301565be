//! A run that takes too many coincidences for the seeds to find.

use std::pin::pin;

use berth_keepers::{Request, Rule};

use super::coordinator::Coordinator;
use super::world::{Link, Parks, World, drive};

/// Its ballots win a tie.
const SLOW: u64 = 2;

/// One keeper promises a slow repair and forgets it. A lower ballot commits with that keeper, and the slow repair goes on.
/// If the lower ballot `is_hidden`, neither the store nor the keeper that the slow repair hears next shows its term.
pub fn forget_a_promise(is_hidden: bool, without: Option<Rule>) -> Result<(), String> {
    let world = World::new(0, without);
    world.borrow_mut().workers.truncate(3);
    world.borrow_mut().forgets_claims = true;
    world.borrow_mut().heal();
    let (quick, slow) = (Coordinator::new(world.clone(), 1), Coordinator::new(world.clone(), SLOW));
    drive(&world, pin!(quick.commit()));

    let choose = |plain: Parks, hiding: Parks| if is_hidden { hiding } else { plain };
    world.borrow_mut().parks =
        choose(is_late, |link, request| is_late(link, request) || hides(link, request));
    let mut repair = pin!(slow.repair(None));
    drive(&world, repair.as_mut());
    world.borrow_mut().restart_without(0, 1);
    let earlier = world.borrow().store.clone();
    let wanted = is_hidden.then(|| world.borrow().seats());
    drive(&world, pin!(quick.repair(wanted)));

    world.borrow_mut().parks =
        choose(is_slow_keep, |link, request| is_slow_keep(link, request) || hides(link, request));
    world.borrow_mut().release(1);
    let newest = is_hidden.then(|| std::mem::replace(&mut world.borrow_mut().store, earlier));
    let has_ended = drive(&world, repair.as_mut());
    newest.into_iter().for_each(|newest| world.borrow_mut().store = newest);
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

fn is_late((from, to): Link, request: &Request) -> bool {
    from == SLOW && to != Some(0) && !matches!(request, Request::Tell)
}

fn is_slow_keep((from, _): Link, request: &Request) -> bool {
    from == SLOW && matches!(request, Request::Keep { .. })
}

fn hides((from, to): Link, request: &Request) -> bool {
    from != SLOW && to == Some(1) && matches!(request, Request::Keep { .. })
}
