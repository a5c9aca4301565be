//! Which queries run now, which wait, and which are told that the cluster is busy.
//!
//! The cluster can have so much estimated work in flight. Each coordinator may use what the others leave,
//! and always its equal part, or what the weights of its resource groups come to. Within that, each class has its own queue and its own ceiling, so that
//! heavy queries leave room for dashboards, and neither holds up a lookup.
//!
//! Resource groups share by what they have in flight in all classes together. So while a group waits for room in one class,
//! those that are further above their weights get little of the room in the others.
//!
//! A query that waits for its client *rests*: it keeps its place among the running, but is no work in flight. To *resume*
//! it needs room again. Such queries have as much again above each ceiling, so that new ones never keep them out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use berth_types::Code;

use crate::admission::{Ticket, Verdict};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Light,
    Normal,
    Heavy,
}

#[derive(Debug, Clone, Copy)]
pub struct Claim {
    pub class: Class,
    pub cost_us: u64,
    /// A position in [`Rules::weights`].
    pub group: usize,
}

#[derive(Debug, Clone)]
pub struct Rules {
    pub running_max: usize,
    /// For each class and group.
    pub waiting_max: usize,
    pub wait_max: Duration,
    /// When several resource groups wait, what they have in flight tends to these proportions.
    pub weights: Vec<u32>,
}

/// The room on the workers, as this coordinator last heard.
#[derive(Debug, Clone, Default)]
pub struct Capacity {
    pub total_us: u64,
    pub others_us: u64,
    pub coordinators: u64,
    /// For each resource group, how many other coordinators have its queries. None without groups, or if some do not say.
    pub elsewhere: Option<Vec<u32>>,
}

pub struct CapacityQueue {
    rules: Rules,
    capacity: Capacity,
    running: BTreeMap<Ticket, Claim>,
    resting: BTreeMap<Ticket, Claim>,
    /// Those of the resting that wait for room, oldest first.
    resuming: Vec<Ticket>,
    in_flight_us: BTreeMap<(Class, usize), u64>,
    waiting: BTreeMap<(Class, usize), VecDeque<Waiter>>,
}

struct Waiter {
    ticket: Ticket,
    claim: Claim,
    since: Duration,
}

impl CapacityQueue {
    pub fn new(rules: Rules, capacity: Capacity) -> CapacityQueue {
        assert!(rules.weights.iter().all(|weight| *weight > 0));
        CapacityQueue {
            rules,
            capacity,
            running: BTreeMap::new(),
            resting: BTreeMap::new(),
            resuming: Vec::new(),
            in_flight_us: BTreeMap::new(),
            waiting: BTreeMap::new(),
        }
    }

    pub fn in_flight_us(&self) -> u64 {
        self.in_flight_us.values().sum()
    }

    pub fn running(&self) -> usize {
        self.running.len() + self.resting.len()
    }

    pub fn waiting(&self) -> usize {
        self.waiting.values().map(VecDeque::len).sum()
    }

    /// Those with a query that runs or waits.
    pub fn busy_groups(&self) -> BTreeSet<usize> {
        let running = self.in_flight_us.iter().filter(|(_, used_us)| **used_us > 0).map(|(key, _)| key);
        let waiting = self.waiting.iter().filter(|(_, queue)| !queue.is_empty()).map(|(key, _)| key);
        running.chain(waiting).map(|(_, group)| *group).collect()
    }

    /// Every ticket gets one verdict, from this call or a later one, unless it leaves first. Its wait
    /// counts from `since`.
    pub fn arrive(&mut self, since: Duration, ticket: Ticket, claim: Claim) -> Vec<Verdict> {
        let queue = self.waiting.entry((claim.class, claim.group)).or_default();
        if queue.len() >= self.rules.waiting_max {
            let full =
                format!("busy: the queue is full, with {} queries waiting; try again in 1 s", queue.len());
            return vec![(ticket, Err(Code::Busy.error(full)))];
        }
        queue.insert(queue.partition_point(|other| other.since <= since), Waiter { ticket, claim, since });
        self.admit()
    }

    pub fn rest(&mut self, ticket: Ticket) -> Vec<Verdict> {
        if let Some(claim) = self.stop(ticket) {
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
        if self.stop(ticket).is_none() {
            self.resting.remove(&ticket);
            self.resuming.retain(|other| *other != ticket);
            self.waiting.values_mut().for_each(|queue| queue.retain(|waiter| waiter.ticket != ticket))
        }
        self.admit()
    }

    pub fn tick(&mut self, now: Duration, capacity: Capacity) -> Vec<Verdict> {
        self.capacity = capacity;
        let mut verdicts = self.admit();
        let wait_max = self.rules.wait_max;
        for queue in self.waiting.values_mut() {
            while let Some(waiter) = queue.pop_front_if(|waiter| now.saturating_sub(waiter.since) >= wait_max)
            {
                let late =
                    format!("busy: the wait for admission ran out after {wait_max:?}; try again in 5 s");
                verdicts.push((waiter.ticket, Err(Code::Busy.error(late))));
            }
        }
        verdicts
    }

    fn admit(&mut self) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        while let Some(at) =
            self.resuming.iter().position(|ticket| self.may_resume(self.resting[ticket].class))
        {
            let ticket = self.resuming.remove(at);
            let claim = self.resting.remove(&ticket).expect("it was resting");
            verdicts.push(self.start(ticket, claim));
        }
        while let Some(key) = self.next_queue() {
            let Waiter { ticket, mut claim, .. } =
                self.waiting.get_mut(&key).and_then(VecDeque::pop_front).expect("it has a waiter");
            // One enormous query must not shut out its class, since workers share their time among all.
            claim.cost_us = claim.cost_us.clamp(1, self.claim_max_us());
            verdicts.push(self.start(ticket, claim));
        }
        verdicts
    }

    fn start(&mut self, ticket: Ticket, claim: Claim) -> Verdict {
        *self.in_flight_us.entry((claim.class, claim.group)).or_default() += claim.cost_us;
        self.running.insert(ticket, claim);
        (ticket, Ok(()))
    }

    fn stop(&mut self, ticket: Ticket) -> Option<Claim> {
        let claim = self.running.remove(&ticket)?;
        *self.in_flight_us.entry((claim.class, claim.group)).or_default() -= claim.cost_us;
        Some(claim)
    }

    /// Of the queues whose class has room, that of the group that is furthest below its weight.
    fn next_queue(&self) -> Option<(Class, usize)> {
        let firsts = || self.waiting.values().filter_map(VecDeque::front);
        // Counting half of the next query rounds shares to the nearest whole query, and not in favour of small weights.
        let half_us = firsts().map(|first| first.claim.cost_us).min()?.min(self.claim_max_us()) / 2;
        let standing = |first: &Waiter| match self.used_us(|(_, group)| *group == first.claim.group) {
            0 => 0,
            used_us => ((used_us + half_us) as f64 / self.own_weight(first.claim.group)) as u64,
        };
        // Heavy queries give way, so nobody is held back for them.
        let lowest = firsts().filter(|first| first.claim.class != Class::Heavy).map(standing).min();
        let may_go = |first: &&Waiter| {
            self.has_room(first.claim.class)
                && (lowest.is_none_or(|lowest| standing(first) <= lowest) || self.is_assured(first.claim))
        };
        let next = firsts().filter(may_go).min_by_key(|first| (standing(first), first.since))?;
        Some((next.claim.class, next.claim.group))
    }

    /// A group has its part of the lowest ceiling in every class, so that its scans never shut out its lookups.
    fn is_assured(&self, Claim { class, group, .. }: Claim) -> bool {
        let all: f64 = self.busy_groups().into_iter().map(|busy| self.own_weight(busy)).sum();
        let assured_us = self.ceiling_us(Class::Heavy) as f64 * self.own_weight(group) / all;
        self.used_us(|key| *key == (class, group)) as f64 <= assured_us
    }

    /// Whether another group waits for room, which this one may be ahead of or behind.
    pub fn has_rival(&self, group: usize) -> bool {
        let mut firsts = self.waiting.values().filter_map(VecDeque::front);
        firsts.any(|first| first.claim.class != Class::Heavy && first.claim.group != group)
    }

    fn has_room(&self, class: Class) -> bool {
        let running_max = self.rules.running_max;
        let running_max = match class {
            Class::Light => running_max,
            Class::Normal => running_max - running_max / 8,
            Class::Heavy => running_max.div_ceil(2),
        };
        self.running() < running_max && self.used_us(|(other, _)| *other == class) <= self.ceiling_us(class)
    }

    /// Whether one more would have to wait, if these were in flight too.
    pub fn is_full_with(&self, class: Class, more: impl Iterator<Item = Claim>) -> bool {
        let claim_max_us = self.claim_max_us();
        let more_us: u64 = more.filter(|it| it.class == class).map(|it| it.cost_us.min(claim_max_us)).sum();
        !self.has_room(class) || self.used_us(|(other, _)| *other == class) + more_us > self.ceiling_us(class)
    }

    fn may_resume(&self, class: Class) -> bool {
        self.used_us(|(other, _)| *other == class) <= 2 * self.ceiling_us(class)
    }

    fn ceiling_us(&self, class: Class) -> u64 {
        match class {
            Class::Light => self.limit_us() / 2,
            Class::Normal => self.limit_us(),
            Class::Heavy => self.limit_us() / 4,
        }
    }

    fn used_us(&self, counts: impl Fn(&(Class, usize)) -> bool) -> u64 {
        self.in_flight_us.iter().filter(|(key, _)| counts(key)).map(|(_, used_us)| used_us).sum()
    }

    fn limit_us(&self) -> u64 {
        let Capacity { total_us, others_us, .. } = self.capacity;
        let own_us =
            self.weighted_part().map_or(self.equal_part_us(), |part| (total_us as f64 * part) as u64);
        total_us.saturating_sub(others_us).max(own_us)
    }

    /// A group's weight is divided among the coordinators that have its queries.
    fn own_weight(&self, group: usize) -> f64 {
        let others = self.capacity.elsewhere.as_ref().map_or(0, |elsewhere| elsewhere[group]);
        f64::from(self.rules.weights[group]) / f64::from(others + 1)
    }

    /// What those weights come to here, of all the groups that have queries.
    fn weighted_part(&self) -> Option<f64> {
        let (elsewhere, own) = (self.capacity.elsewhere.as_ref()?, self.busy_groups());
        let busy = (0..elsewhere.len()).filter(|group| elsewhere[*group] > 0 || own.contains(group));
        let all: f64 = busy.map(|group| f64::from(self.rules.weights[group])).sum();
        (!own.is_empty()).then(|| own.iter().map(|group| self.own_weight(*group)).sum::<f64>() / all)
    }

    fn equal_part_us(&self) -> u64 {
        self.capacity.total_us / self.capacity.coordinators.max(1)
    }

    /// Parts keep their proportions only if a query counts the same on every coordinator.
    fn claim_max_us(&self) -> u64 {
        let of_us = if self.capacity.elsewhere.is_some() { self.equal_part_us() } else { self.limit_us() };
        (of_us / 16).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::ZERO;
    const ALONE: Capacity = Capacity { total_us: 1600, others_us: 0, coordinators: 1, elsewhere: None };

    fn admission(capacity: Capacity) -> CapacityQueue {
        let rules = Rules {
            running_max: 1000,
            waiting_max: 50,
            wait_max: Duration::from_secs(5),
            weights: vec![1, 3],
        };
        CapacityQueue::new(rules, capacity)
    }

    fn flood(
        admission: &mut CapacityQueue,
        tickets: std::ops::Range<u64>,
        class: Class,
        group: usize,
    ) -> Vec<Verdict> {
        tickets
            .flat_map(|ticket| admission.arrive(NOW, ticket, Claim { class, cost_us: 50, group }))
            .collect()
    }

    #[test]
    fn every_query_of_a_flood_is_admitted_or_told_why_not() {
        let mut admission = admission(ALONE);
        let mut verdicts = flood(&mut admission, 0..200, Class::Normal, 0);
        assert_eq!((admission.running(), admission.waiting()), (33, 50));
        assert!(verdicts.last().unwrap().1.as_ref().unwrap_err().message.contains("queue is full"));
        verdicts.extend(admission.tick(Duration::from_secs(5), ALONE));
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
        let refused = admission.tick(Duration::from_secs(60), ALONE);
        assert!(refused.iter().all(|(ticket, _)| *ticket >= 100), "one that has begun is never refused");
        (0..120).for_each(|ticket| _ = admission.leave(ticket));
        assert_eq!((admission.running(), admission.in_flight_us()), (0, 0));
    }

    #[test]
    fn busy_peers_leave_a_coordinator_its_equal_part() {
        let mut admission = admission(Capacity { others_us: 5000, coordinators: 2, ..ALONE });
        flood(&mut admission, 0..40, Class::Normal, 0);
        assert_eq!(admission.running(), 17);
    }

    #[test]
    fn a_group_that_waits_holds_back_its_rivals_scans_and_not_their_lookups() {
        let mut admission = admission(ALONE);
        assert_eq!(flood(&mut admission, 0..40, Class::Light, 1).len(), 17);
        assert_eq!(flood(&mut admission, 100..140, Class::Normal, 0).len(), 6);
        assert_eq!(admission.leave(0).len(), 1);
        let admitted =
            (1..40).flat_map(|ticket| admission.leave(ticket)).filter(|(ticket, _)| *ticket >= 100);
        assert_eq!(admitted.count(), 27, "room that nobody else waits for");
        flood(&mut admission, 200..210, Class::Normal, 1);
        assert_eq!(flood(&mut admission, 300..310, Class::Light, 0).len(), 3);
    }

    #[test]
    fn groups_that_both_wait_assignment_by_weight() {
        let mut admission = admission(ALONE);
        flood(&mut admission, 0..80, Class::Normal, 0);
        flood(&mut admission, 100..150, Class::Normal, 1);
        let admitted: Vec<Verdict> = (0..33).flat_map(|ticket| admission.leave(ticket)).collect();
        assert!((24..=25).contains(&admitted.iter().filter(|(ticket, _)| *ticket >= 100).count()));
    }
}
