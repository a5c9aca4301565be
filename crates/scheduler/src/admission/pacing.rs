//! Keeps the cluster's queue on the coordinator, where it has an order, and not on the workers.
//!
//! On the workers a query waits for the slowest of hundreds of queues, and again for each of its stages. So the
//! pacer *releases* queries, earliest deadline first, only while the unfinished cost of those that it has released
//! fits in a *window*, much as TCP sends. With a window of 100 ms, queries of 25 ms go five at once (the fifth
//! finds the window just full), and one more goes whenever 25 ms of work has finished.
//!
//! Each share has a pacer of its own, so none waits here behind another.
//!
//! Invariant: the pacer refuses nothing, and keeps no query for more than `overdue_max` past its deadline, or
//! `held_max` beside other shares. A wrong estimate therefore costs a bounded delay.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::admission::Ticket;
use crate::tuning::admission::{COUNTS_FOR, QUERIES_AT_ONCE_MIN, SOON};

#[derive(Debug, Clone, Copy)]
pub struct PacerLimits {
    pub waiting_max: usize,
    /// This long after its deadline, a query is overdue.
    pub overdue_max: Duration,
    /// No query waits for longer than this after its deadline.
    pub held_max: Duration,
}

/// The work that this coordinator may have queueing on the workers, for a query to go.
#[derive(Debug, Clone, Copy, Default)]
pub struct Window {
    pub full_us: u64,
    /// The smaller window, for a query whose deadline is far off.
    pub calm_us: u64,
    /// The larger one, for a query that is overdue. None is without limit.
    pub overdue_us: Option<u64>,
}

/// Each method returns the queries that may go on.
pub struct Pacer {
    limits: PacerLimits,
    window: Window,
    /// The costs of the waiting queries, by deadline.
    waiting: BTreeMap<(Duration, Ticket), u64>,
    released: BTreeMap<Ticket, Released>,
    unfinished_us: u64,
}

struct Released {
    at: Duration,
    unfinished_us: u64,
}

impl Pacer {
    pub fn new(limits: PacerLimits) -> Pacer {
        Pacer {
            limits,
            window: Window::default(),
            waiting: BTreeMap::new(),
            released: BTreeMap::new(),
            unfinished_us: 0,
        }
    }

    pub fn set_limits(&mut self, limits: PacerLimits) {
        self.limits = limits;
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    /// `cost_us` is the work that later queries would have to wait behind.
    pub fn arrive(&mut self, now: Duration, ticket: Ticket, deadline: Duration, cost_us: u64) -> Vec<Ticket> {
        self.waiting.insert((deadline, ticket), cost_us);
        self.release(now)
    }

    pub fn progress(&mut self, now: Duration, ticket: Ticket, finished_us: u64) -> Vec<Ticket> {
        if let Some(released) = self.released.get_mut(&ticket) {
            let finished_us = finished_us.min(released.unfinished_us);
            released.unfinished_us -= finished_us;
            self.unfinished_us -= finished_us;
        }
        self.release(now)
    }

    pub fn leave(&mut self, now: Duration, ticket: Ticket) -> Vec<Ticket> {
        match self.released.remove(&ticket) {
            Some(released) => self.unfinished_us -= released.unfinished_us,
            None => self.waiting.retain(|(_, other), _| *other != ticket),
        }
        self.release(now)
    }

    pub fn tick(&mut self, now: Duration, window: Window) -> Vec<Ticket> {
        self.window = window;
        for released in self.released.values_mut().filter(|released| now >= released.at + COUNTS_FOR) {
            self.unfinished_us -= std::mem::take(&mut released.unfinished_us);
        }
        self.release(now)
    }

    fn may_go(&self, now: Duration, deadline: Duration) -> bool {
        let window_us = if deadline <= now + SOON { self.window.full_us } else { self.window.calm_us };
        self.unfinished_us <= window_us
            || now >= deadline + self.limits.overdue_max
                && self.window.overdue_us.is_none_or(|window_us| self.unfinished_us <= window_us)
            || now >= deadline + self.limits.held_max
            || self.waiting.len() > self.limits.waiting_max
    }

    fn release(&mut self, now: Duration) -> Vec<Ticket> {
        let mut tickets = Vec::new();
        while let Some((&(deadline, ticket), &cost_us)) = self.waiting.first_key_value()
            && self.may_go(now, deadline)
        {
            self.waiting.pop_first();
            let unfinished_us = cost_us.min(self.window.full_us / QUERIES_AT_ONCE_MIN);
            self.unfinished_us += unfinished_us;
            self.released.insert(ticket, Released { at: now, unfinished_us });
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

    const WINDOW: Window = Window { full_us: 400, calm_us: 250, overdue_us: None };

    /// Queries 0 to 4 have filled its window.
    fn full() -> Pacer {
        let mut pacer =
            Pacer::new(PacerLimits { waiting_max: 3, overdue_max: OVERDUE_MAX, held_max: 2 * OVERDUE_MAX });
        pacer.tick(NOW, WINDOW);
        for ticket in 0..5 {
            assert_eq!(pacer.arrive(NOW, ticket, NOW, 1_000_000), [ticket]);
        }
        pacer
    }

    fn hold(pacer: &mut Pacer, ticket: Ticket, deadline_s: u64) {
        assert!(pacer.arrive(NOW, ticket, Duration::from_secs(deadline_s), 100).is_empty());
    }

    #[test]
    fn finished_work_lets_the_query_with_the_earliest_deadline_go() {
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
    fn beside_other_shares_overdue_queries_have_a_window_too() {
        let (mut pacer, window) = (full(), Window { overdue_us: Some(500), ..WINDOW });
        (10..13).for_each(|ticket| hold(&mut pacer, ticket, 0));
        assert_eq!(pacer.tick(OVERDUE_MAX, window), [10]);
        assert_eq!(pacer.tick(2 * OVERDUE_MAX, window), [11, 12]);
    }

    #[test]
    fn stuck_queries_do_not_hold_up_the_rest() {
        let mut pacer = full();
        hold(&mut pacer, 10, 9);
        assert_eq!(pacer.tick(COUNTS_FOR, WINDOW), [10]);
    }
}
