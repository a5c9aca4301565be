//! Keeps the cluster's queue here, where it has an order, and not on the workers.
//!
//! There a query waits for the slowest of hundreds of queues, and again for each of its stages. So queries are
//! let go only as fast as the workers finish what they have, and the one that is due first goes first. This is
//! advice about order: it refuses nothing, and a wrong estimate delays a query by a bounded time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::admission::Ticket;

/// One query fills at most one part in so many of the window, since it may use few of the workers.
const QUERIES_AT_ONCE_MIN: u64 = 4;
/// Work that takes longer is waiting for something other than a core, or was badly estimated.
const COUNTS_FOR: Duration = Duration::from_millis(500);
/// A query that is due later than this only takes time that nobody else wants.
const SOON: Duration = Duration::from_millis(250);

#[derive(Debug, Clone, Copy)]
pub struct Bounds {
    pub held_max: usize,
    /// No query is held for longer than this after it is due.
    pub overdue_max: Duration,
}

/// The work that this coordinator may have queueing on the workers, for a query to go.
#[derive(Debug, Clone, Copy, Default)]
pub struct Window {
    pub full_us: u64,
    /// For one that is not due soon.
    pub calm_us: u64,
}

/// Each method returns the queries that may go on.
pub struct Pacer {
    bounds: Bounds,
    window: Window,
    /// Their costs, by the time at which they are due.
    held: BTreeMap<(Duration, Ticket), u64>,
    gone: BTreeMap<Ticket, Gone>,
    unfinished_us: u64,
}

struct Gone {
    at: Duration,
    unfinished_us: u64,
}

impl Pacer {
    pub fn new(bounds: Bounds) -> Pacer {
        Pacer {
            bounds,
            window: Window::default(),
            held: BTreeMap::new(),
            gone: BTreeMap::new(),
            unfinished_us: 0,
        }
    }

    /// `cost_us` is the work that later queries would have to wait behind.
    pub fn arrive(&mut self, now: Duration, ticket: Ticket, due: Duration, cost_us: u64) -> Vec<Ticket> {
        self.held.insert((due, ticket), cost_us);
        self.let_go(now)
    }

    pub fn progress(&mut self, now: Duration, ticket: Ticket, finished_us: u64) -> Vec<Ticket> {
        if let Some(gone) = self.gone.get_mut(&ticket) {
            let finished_us = finished_us.min(gone.unfinished_us);
            gone.unfinished_us -= finished_us;
            self.unfinished_us -= finished_us;
        }
        self.let_go(now)
    }

    pub fn leave(&mut self, now: Duration, ticket: Ticket) -> Vec<Ticket> {
        match self.gone.remove(&ticket) {
            Some(gone) => self.unfinished_us -= gone.unfinished_us,
            None => self.held.retain(|(_, held), _| *held != ticket),
        }
        self.let_go(now)
    }

    pub fn tick(&mut self, now: Duration, window: Window) -> Vec<Ticket> {
        self.window = window;
        for gone in self.gone.values_mut().filter(|gone| now >= gone.at + COUNTS_FOR) {
            self.unfinished_us -= std::mem::take(&mut gone.unfinished_us);
        }
        self.let_go(now)
    }

    fn may_go(&self, now: Duration, due: Duration) -> bool {
        let window_us = if due <= now + SOON { self.window.full_us } else { self.window.calm_us };
        self.unfinished_us <= window_us
            || now >= due + self.bounds.overdue_max
            || self.held.len() > self.bounds.held_max
    }

    fn let_go(&mut self, now: Duration) -> Vec<Ticket> {
        let mut tickets = Vec::new();
        while let Some((&(due, ticket), &cost_us)) = self.held.first_key_value()
            && self.may_go(now, due)
        {
            self.held.pop_first();
            let unfinished_us = cost_us.min(self.window.full_us / QUERIES_AT_ONCE_MIN);
            self.unfinished_us += unfinished_us;
            self.gone.insert(ticket, Gone { at: now, unfinished_us });
            tickets.push(ticket);
        }
        tickets
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::ZERO;
    const OVERDUE_MAX: Duration = Duration::from_millis(100);

    const WINDOW: Window = Window { full_us: 400, calm_us: 250 };

    /// Queries 0 to 4 have filled its window.
    fn full() -> Pacer {
        let mut pacer = Pacer::new(Bounds { held_max: 3, overdue_max: OVERDUE_MAX });
        pacer.tick(NOW, WINDOW);
        for ticket in 0..5 {
            assert_eq!(pacer.arrive(NOW, ticket, NOW, 1_000_000), [ticket]);
        }
        pacer
    }

    fn hold(pacer: &mut Pacer, ticket: Ticket, due_s: u64) {
        assert!(pacer.arrive(NOW, ticket, Duration::from_secs(due_s), 100).is_empty());
    }

    #[test]
    fn finished_work_lets_the_query_that_is_due_first_go() {
        let mut pacer = full();
        hold(&mut pacer, 10, 9);
        hold(&mut pacer, 11, 0);
        hold(&mut pacer, 12, 0);
        assert!(pacer.leave(NOW, 12).is_empty());
        assert!(pacer.progress(NOW, 0, 60).is_empty());
        assert_eq!(pacer.progress(NOW, 1, 60), [11]);
        assert!([2, 3].iter().all(|ticket| pacer.leave(NOW, *ticket).is_empty()), "it waits for calm");
        assert_eq!(pacer.leave(NOW, 4), [10]);
    }

    #[test]
    fn neither_the_wait_nor_the_queue_grows_without_bound() {
        let mut pacer = full();
        (10..13).for_each(|ticket| hold(&mut pacer, ticket, ticket - 10));
        assert_eq!(pacer.tick(OVERDUE_MAX, WINDOW), [10]);
        hold(&mut pacer, 13, 3);
        assert_eq!(pacer.arrive(NOW, 14, Duration::from_secs(4), 100), [11]);
    }

    #[test]
    fn stuck_queries_do_not_hold_up_the_rest() {
        let mut pacer = full();
        hold(&mut pacer, 10, 9);
        assert_eq!(pacer.tick(COUNTS_FOR, WINDOW), [10]);
    }
}
