//! Which queries run now, which wait, and which are told that the cluster is busy.
//!
//! The cluster can have so much estimated work in flight. Each coordinator may use what the others leave,
//! and always its equal part. Within that, each class has its own ceiling, so that heavy queries leave room for
//! dashboards, and neither holds up a lookup.
//!
//! Each share has a queue for each class. Room under a ceiling is lent to whoever asks, first to the share that has
//! least in flight for its weight. What was lent cannot be taken back, so a share that is below its part is *assured*:
//! it has as much again above the ceiling. The workers then divide their time by weight.
//!
//! A query that waits for its client *rests*: it keeps its place among the running, but is no work in flight. To *resume*
//! it needs room again. Such queries have as much again above each ceiling, so that new ones never keep them out.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use berth_protocol::coordinators::{ShareInFlight, Wait};
use berth_types::{Code, Error, Incarnation, Share, ShareId, ShareLimits};

use crate::admission::elsewhere::{Elsewhere, Turn};
use crate::admission::{Ticket, Verdict};
use crate::tuning::shares::{ACTIVE_FOR, HEARD_OF_AFTER};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Light,
    Normal,
    /// It is likely to end in the workers' background, and so to keep its room for long.
    Costly,
    Heavy,
}

pub const CLASSES: usize = Class::Heavy as usize + 1;

#[derive(Debug, Clone, Copy)]
pub struct Claim {
    pub class: Class,
    pub cost_us: u64,
    pub share: ShareId,
    /// Only its resource group's own limit ends its wait.
    pub is_job: bool,
}

#[derive(Debug, Clone)]
pub struct Rules {
    pub coordinator: Incarnation,
    pub running_max: usize,
    /// For each class and share.
    pub waiting_max: usize,
    /// For a share that has no wait of its own.
    pub wait_max: Duration,
}

pub struct CapacityQueue {
    rules: Rules,
    /// These two are as of the last tick.
    now: Duration,
    total_us: u64,
    elsewhere: Elsewhere,
    shares: BTreeMap<ShareId, Account>,
    running: BTreeMap<Ticket, Claim>,
    resting: BTreeMap<Ticket, Claim>,
    /// Those of the resting that wait for room, oldest first.
    resuming: Vec<Ticket>,
    /// By class.
    in_flight_us: [u64; CLASSES],
    last_turn: u64,
}

/// One share's queries. The arrays are by class.
struct Account {
    limits: ShareLimits,
    last_active: Duration,
    running: usize,
    resting: usize,
    in_flight_us: [u64; CLASSES],
    waiting: [VecDeque<Waiter>; CLASSES],
}

struct Waiter {
    ticket: Ticket,
    claim: Claim,
    since: Duration,
    turn: Turn,
}

pub fn wait_ran_out(after: Duration) -> Error {
    Code::Busy.error(format!("busy: the wait for admission ran out after {after:?}; try again in 5 s"))
}

impl Account {
    fn waiting(&self) -> usize {
        self.waiting.iter().map(VecDeque::len).sum()
    }
}

impl CapacityQueue {
    pub fn new(rules: Rules) -> CapacityQueue {
        CapacityQueue {
            rules,
            now: Duration::ZERO,
            total_us: 0,
            elsewhere: Elsewhere::default(),
            shares: BTreeMap::new(),
            running: BTreeMap::new(),
            resting: BTreeMap::new(),
            resuming: Vec::new(),
            in_flight_us: [0; CLASSES],
            last_turn: 0,
        }
    }

    pub fn in_flight_us(&self) -> u64 {
        self.in_flight_us.iter().sum()
    }

    pub fn running(&self) -> usize {
        self.running.len() + self.resting.len()
    }

    pub fn waiting(&self) -> usize {
        self.shares.values().map(Account::waiting).sum()
    }

    pub fn elsewhere(&self) -> &Elsewhere {
        &self.elsewhere
    }

    pub fn is_active(&self, share: ShareId) -> bool {
        self.shares.contains_key(&share)
    }

    /// Whether any other share is active, on any coordinator.
    pub fn has_rival(&self, share: ShareId) -> bool {
        self.shares.keys().chain(self.elsewhere.shares.keys()).any(|other| *other != share)
    }

    /// Of a share that is active.
    pub fn report(&self, id: ShareId) -> ShareInFlight {
        let account = &self.shares[&id];
        let mut turns = Vec::new();
        if let Some(limit) = account.limits.concurrency {
            for mut queue in account.waiting.iter().map(|queue| queue.iter().map(|waiter| waiter.turn.0)) {
                turns.extend(queue.by_ref().take(limit as usize));
                turns.extend(queue.next_back());
            }
        }
        ShareInFlight {
            id,
            weight: account.limits.weight,
            running: account.running,
            waiting: account.waiting(),
            turns,
            gate: Default::default(),
        }
    }

    /// How many of a share's queries run, and their work.
    pub fn work_of(&self, share: ShareId) -> (usize, u64) {
        self.shares.get(&share).map_or((0, 0), |it| (it.running + it.resting, it.in_flight_us.iter().sum()))
    }

    /// What keeps a waiting query of this claim from starting now.
    pub fn obstacle(&self, claim: Claim) -> Wait {
        let (account, all_weights) = (&self.shares[&claim.share], self.all_weights());
        let running = account.running + self.elsewhere.share(claim.share).running;
        match account.limits.concurrency {
            Some(limit) if running >= limit as usize || self.has_room(claim, all_weights) => {
                Wait::GroupConcurrency
            }
            _ if !self.has_place(claim.share, claim.class, all_weights) => Wait::RunningMax,
            _ => Wait::WorkInFlight,
        }
    }

    /// Makes a share active, with these limits.
    pub fn activate(&mut self, now: Duration, Share { id, limits }: Share) {
        let (running, resting, in_flight_us, waiting) = Default::default();
        let new = Account { limits, last_active: now, running, resting, in_flight_us, waiting };
        let account = self.shares.entry(id).or_insert(new);
        (account.limits, account.last_active) = (limits, now);
    }

    /// For an active share whose queries have yet to arrive here.
    pub fn keep_active(&mut self, now: Duration, share: ShareId) {
        self.account(share).last_active = now;
    }

    /// Every ticket gets one verdict, from this call or a later one, unless it leaves first. Its wait
    /// counts from `since`. Its share must be active.
    pub fn arrive(&mut self, since: Duration, ticket: Ticket, claim: Claim) -> Vec<Verdict> {
        self.last_turn += 1;
        let (turn, waiting_max) = ((self.last_turn, self.rules.coordinator), self.rules.waiting_max);
        let queue = &mut self.account(claim.share).waiting[claim.class as usize];
        if queue.len() >= waiting_max {
            let full =
                format!("busy: the queue is full, with {} queries waiting; try again in 1 s", queue.len());
            return vec![(ticket, Err(Code::Busy.error(full)))];
        }
        queue.insert(
            queue.partition_point(|other| other.since <= since),
            Waiter { ticket, claim, since, turn },
        );
        self.admit()
    }

    /// A running query has turned out to cost at least this.
    pub fn raise(&mut self, ticket: Ticket, class: Class, cost_us: u64) {
        if let Some(claim) = self.stop(ticket) {
            let cost_us = claim.cost_us.max(cost_us.min(self.claim_max_us()));
            self.start(ticket, Claim { class: class.max(claim.class), cost_us, ..claim });
        }
    }

    pub fn rest(&mut self, ticket: Ticket) -> Vec<Verdict> {
        if let Some(claim) = self.stop(ticket) {
            self.account(claim.share).resting += 1;
            self.resting.insert(ticket, claim);
        }
        self.admit()
    }

    /// It gets one more verdict, which is never a refusal.
    pub fn resume(&mut self, ticket: Ticket) -> Vec<Verdict> {
        assert!(self.resting.contains_key(&ticket) && !self.resuming.contains(&ticket));
        self.resuming.push(ticket);
        self.admit()
    }

    /// Forgets a query, whether it was running, resting, waiting or refused.
    pub fn leave(&mut self, ticket: Ticket) -> Vec<Verdict> {
        if self.stop(ticket).is_none() && self.end_rest(ticket).is_none() {
            let queues = self.shares.values_mut().flat_map(|account| &mut account.waiting);
            queues.for_each(|queue| queue.retain(|waiter| waiter.ticket != ticket))
        }
        self.admit()
    }

    pub fn observe(&mut self, elsewhere: Elsewhere) {
        self.last_turn = self.last_turn.max(elsewhere.last_turn());
        self.elsewhere = elsewhere;
    }

    /// `total_us` is the work that all coordinators together may have in flight.
    pub fn tick(&mut self, now: Duration, total_us: u64) -> Vec<Verdict> {
        (self.now, self.total_us) = (now, total_us);
        let mut verdicts = self.admit();
        for account in self.shares.values_mut() {
            if account.running + account.waiting() > 0 {
                account.last_active = now;
            }
            let wait_max = account.limits.wait.unwrap_or(self.rules.wait_max);
            let is_late = |waiter: &Waiter| {
                now.saturating_sub(waiter.since) >= wait_max
                    && (!waiter.claim.is_job || account.limits.wait.is_some())
            };
            for queue in &mut account.waiting {
                for waiter in queue.iter().filter(|waiter| is_late(waiter)) {
                    verdicts.push((waiter.ticket, Err(wait_ran_out(wait_max))));
                }
                queue.retain(|waiter| !is_late(waiter));
            }
        }
        self.shares.retain(|_, account| account.resting > 0 || now < account.last_active + ACTIVE_FOR);
        verdicts
    }

    fn admit(&mut self) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        while let Some(&ticket) = self.resuming.iter().find(|ticket| self.may_resume(self.resting[ticket])) {
            let claim = self.end_rest(ticket).expect("it was resting");
            self.start(ticket, claim);
            verdicts.push((ticket, Ok(())));
        }
        while let Some(Claim { share, class, .. }) = self.next() {
            let Waiter { ticket, mut claim, .. } =
                self.account(share).waiting[class as usize].pop_front().expect("it has a waiter");
            // One enormous query must not shut out its class, since workers share their time among all.
            claim.cost_us = claim.cost_us.clamp(1, self.claim_max_us());
            self.start(ticket, claim);
            verdicts.push((ticket, Ok(())));
        }
        verdicts
    }

    fn account(&mut self, share: ShareId) -> &mut Account {
        self.shares.get_mut(&share).expect("a share is active while it has queries")
    }

    fn start(&mut self, ticket: Ticket, claim: Claim) {
        let account = self.account(claim.share);
        account.running += 1;
        account.in_flight_us[claim.class as usize] += claim.cost_us;
        self.in_flight_us[claim.class as usize] += claim.cost_us;
        self.running.insert(ticket, claim);
    }

    fn stop(&mut self, ticket: Ticket) -> Option<Claim> {
        let claim = self.running.remove(&ticket)?;
        let account = self.account(claim.share);
        account.running -= 1;
        account.in_flight_us[claim.class as usize] -= claim.cost_us;
        self.in_flight_us[claim.class as usize] -= claim.cost_us;
        Some(claim)
    }

    fn end_rest(&mut self, ticket: Ticket) -> Option<Claim> {
        let claim = self.resting.remove(&ticket)?;
        self.account(claim.share).resting -= 1;
        self.resuming.retain(|other| *other != ticket);
        Some(claim)
    }

    /// Of the queries that are first in their queues and may go, that of the share that is furthest below its weight.
    fn next(&self) -> Option<Claim> {
        let all_weights = self.all_weights();
        let firsts = self.shares.values().flat_map(|account| &account.waiting).filter_map(VecDeque::front);
        let may_go = |first: &&Waiter| self.has_room(first.claim, all_weights) && self.has_its_turn(first);
        let standing = |share| {
            let used_us: u64 = self.shares[&share].in_flight_us.iter().sum();
            (used_us as f64 / self.own_weight(share)) as u64
        };
        Some(firsts.filter(may_go).min_by_key(|first| (standing(first.claim.share), first.since))?.claim)
    }

    fn has_room(&self, Claim { class, share, .. }: Claim, all_weights: f64) -> bool {
        let used_us = self.in_flight_us[class as usize];
        self.has_place(share, class, all_weights)
            && (used_us <= ceiling_us(class, self.limit_us())
                || self.is_assured(share, class, all_weights)
                    && used_us <= 2 * ceiling_us(class, self.total_us))
    }

    /// Among the running. An unread result keeps its place for long, so the last few are never lent.
    fn has_place(&self, share: ShareId, class: Class, all_weights: f64) -> bool {
        let (account, all, has_rival) = (&self.shares[&share], self.rules.running_max, self.has_rival(share));
        let for_class = match class {
            Class::Light => all,
            Class::Normal | Class::Costly => all - all / 8,
            Class::Heavy => all.div_ceil(2),
        };
        let for_lending = all - if has_rival { all / 4 } else { all / 16 };
        let own = for_class as f64 * f64::from(account.limits.weight) / all_weights;
        let is_below_its_part = has_rival && (account.running + account.resting + 1) as f64 <= own;
        self.running() < if is_below_its_part { all } else { for_class.min(for_lending) }
    }

    fn is_assured(&self, share: ShareId, class: Class, all_weights: f64) -> bool {
        let own_us = self.total_us as f64 * self.own_weight(share) / all_weights;
        self.has_rival(share)
            && self.shares[&share].in_flight_us[class as usize] <= ceiling_us(class, own_us as u64)
    }

    /// Whether its group's limit of concurrency lets it start. A coordinator takes its part of the free places at
    /// once. For the last ones a query waits until the others have heard of it, and lets their earlier ones go first.
    fn has_its_turn(&self, waiter: &Waiter) -> bool {
        let (account, others) = (&self.shares[&waiter.claim.share], self.elsewhere.share(waiter.claim.share));
        let Some(limit) = account.limits.concurrency else { return true };
        let places = (limit as usize).saturating_sub(others.running);
        let earlier = others.turns.iter().filter(|turn| **turn < waiter.turn).count();
        account.running < places.saturating_sub(others.waiting) / (self.elsewhere.coordinators + 1)
            || self.now >= waiter.since + HEARD_OF_AFTER && account.running + earlier < places
    }

    fn may_resume(&self, Claim { class, share, .. }: Claim) -> bool {
        self.in_flight_us[class as usize] <= 2 * ceiling_us(class, self.limit_us())
            || self.is_assured(share, class, self.all_weights())
    }

    fn limit_us(&self) -> u64 {
        let equal_part_us = self.total_us / (self.elsewhere.coordinators as u64 + 1);
        self.total_us.saturating_sub(self.elsewhere.cost_us).max(equal_part_us)
    }

    /// A share's weight is divided among the coordinators that have its queries.
    fn own_weight(&self, share: ShareId) -> f64 {
        f64::from(self.shares[&share].limits.weight) / (self.elsewhere.share(share).coordinators + 1) as f64
    }

    /// Of the shares that are active on any coordinator.
    fn all_weights(&self) -> f64 {
        let only_elsewhere = self.elsewhere.shares.iter().filter(|(id, _)| !self.is_active(**id));
        let here = self.shares.values().map(|account| account.limits.weight);
        here.chain(only_elsewhere.map(|(_, share)| share.weight)).map(f64::from).sum()
    }

    fn claim_max_us(&self) -> u64 {
        (self.limit_us() / 16).max(1)
    }
}

fn ceiling_us(class: Class, limit_us: u64) -> u64 {
    match class {
        Class::Light => limit_us / 2,
        Class::Normal | Class::Costly => limit_us,
        Class::Heavy => limit_us / 4,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::ZERO;
    const TOTAL_US: u64 = 1600;
    const ALONE: Elsewhere = Elsewhere { coordinators: 0, cost_us: 0, queries: 0, shares: BTreeMap::new() };

    fn admission(elsewhere: Elsewhere) -> CapacityQueue {
        let wait_max = Duration::from_secs(5);
        let mut queue = CapacityQueue::new(Rules {
            coordinator: Incarnation(1),
            running_max: 1000,
            waiting_max: 50,
            wait_max,
        });
        queue.observe(elsewhere);
        queue.tick(NOW, TOTAL_US);
        queue
    }

    /// Groups 0 and 1 have weights of 1 and 3.
    fn flood(
        admission: &mut CapacityQueue,
        tickets: std::ops::Range<u64>,
        class: Class,
        group: u32,
    ) -> Vec<Verdict> {
        let share = Share::of_group(
            &group.to_string(),
            ShareLimits { weight: 1 + 2 * group, ..ShareLimits::DEFAULT },
        );
        admission.activate(NOW, share);
        tickets
            .flat_map(|ticket| {
                admission.arrive(NOW, ticket, Claim { class, cost_us: 50, share: share.id, is_job: false })
            })
            .collect()
    }

    #[test]
    fn every_query_of_a_flood_is_admitted_or_told_why_not() {
        let mut admission = admission(ALONE);
        let mut verdicts = flood(&mut admission, 0..200, Class::Normal, 0);
        assert_eq!((admission.running(), admission.waiting()), (33, 50));
        assert!(verdicts.last().unwrap().1.as_ref().unwrap_err().message.contains("queue is full"));
        verdicts.extend(admission.tick(Duration::from_secs(5), TOTAL_US));
        assert!(verdicts.last().unwrap().1.as_ref().unwrap_err().message.contains("ran out"));
        assert_eq!(verdicts.len(), 200);
        (0..200).for_each(|ticket| _ = admission.leave(ticket));
        assert_eq!(admission.in_flight_us(), 0);
    }

    #[test]
    fn heavy_queries_leave_room() {
        let mut admission = admission(ALONE);
        flood(&mut admission, 0..40, Class::Heavy, 0);
        assert_eq!(admission.running(), 9);
        assert_eq!(flood(&mut admission, 40..50, Class::Normal, 0).len(), 10);
    }

    #[test]
    fn resting_queries_make_room_and_resume_a_few_at_a_time() {
        let mut admission = admission(ALONE);
        for ticket in 0..40 {
            assert_eq!(flood(&mut admission, ticket..ticket + 1, Class::Heavy, 0).len(), 1);
            admission.rest(ticket);
        }
        assert_eq!((admission.running(), admission.in_flight_us()), (40, 0));
        assert_eq!(flood(&mut admission, 100..120, Class::Heavy, 0).len(), 9);
        assert_eq!((0..40).flat_map(|ticket| admission.resume(ticket)).count(), 8, "new ones keep none out");
        assert!(admission.leave(8).is_empty());
        assert!(matches!(admission.rest(0)[..], [(9, Ok(()))]));
        let refused = admission.tick(Duration::from_secs(60), TOTAL_US);
        assert!(refused.iter().all(|(ticket, _)| *ticket >= 100), "one that has begun is never refused");
        (0..120).for_each(|ticket| _ = admission.leave(ticket));
        assert_eq!((admission.running(), admission.in_flight_us()), (0, 0));
    }

    #[test]
    fn busy_peers_leave_a_coordinator_its_equal_part() {
        let mut admission = admission(Elsewhere { cost_us: 5000, coordinators: 1, ..ALONE });
        flood(&mut admission, 0..40, Class::Normal, 0);
        assert_eq!(admission.running(), 17);
    }

    #[test]
    fn a_share_gets_its_part_at_once_though_all_the_room_was_lent() {
        let mut admission = admission(ALONE);
        flood(&mut admission, 0..80, Class::Normal, 0);
        assert_eq!(flood(&mut admission, 100..150, Class::Normal, 1).len(), 25);
        assert_eq!(
            flood(&mut admission, 200..210, Class::Light, 0).len(),
            10,
            "its scans keep no lookup out"
        );
        let admitted: Vec<Verdict> = (0..33).flat_map(|ticket| admission.leave(ticket)).collect();
        assert_eq!(Vec::from_iter(admitted.iter().map(|(ticket, _)| *ticket)), Vec::from_iter(33..42));
    }

    #[test]
    fn one_shares_unread_results_do_not_take_every_place() {
        let mut admission = admission(ALONE);
        for ticket in 0..939 {
            flood(&mut admission, ticket..ticket + 1, Class::Light, 0);
            admission.rest(ticket);
        }
        assert_eq!((admission.running(), admission.waiting()), (938, 1));
        assert!(matches!(flood(&mut admission, 2000..2001, Class::Heavy, 1)[..], [(2000, Ok(()))]));
    }

    #[test]
    fn any_number_of_shares_have_at_most_twice_the_room() {
        let mut admission = admission(ALONE);
        for group in 0..500 {
            flood(&mut admission, group.into()..u64::from(group) + 1, Class::Normal, group);
        }
        assert_eq!(admission.in_flight_us(), 2 * TOTAL_US + 50);
    }
}
