//! A queue for something that [shares](Share) divide by their weights, such as a worker's cores or its disk.
//!
//! Items go in the order of their keys, until one share has fallen behind by more than a tolerance. Then it goes first.
//! A share that leaves its part unused while others wait earns *credit*, so a burst of dashboards passes a standing flood.
//!
//! Invariant: whatever is used while nobody waits is a gift. All debts and credit end when the queue is empty.

use std::collections::BTreeMap;

use crate::share::{Share, ShareId};

/// Both are in the units that are [charged](FairQueue::charge).
#[derive(Debug, Clone, Copy)]
pub struct Fairness {
    pub tolerance: u64,
    pub credit_max: u64,
}

pub struct FairQueue<K, T> {
    fairness: Fairness,
    lanes: Vec<Lane<K, T>>,
    /// The furthest that the least served of the waiting shares has come.
    clock: f64,
}

struct Lane<K, T> {
    share: ShareId,
    weight: f64,
    /// What it has been charged, over its weight.
    served: f64,
    items: BTreeMap<K, T>,
}

impl<K: Ord + Copy, T> FairQueue<K, T> {
    pub fn new(fairness: Fairness) -> Self {
        FairQueue { fairness, lanes: Vec::new(), clock: 0.0 }
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.iter().all(|lane| lane.items.is_empty())
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &T)> {
        self.lanes.iter().flat_map(|lane| &lane.items)
    }

    /// Returns the share's item that had this key.
    pub fn push(&mut self, share: Share, key: K, item: T) -> Option<T> {
        let weight = f64::from(share.limits.weight);
        let least = (self.clock - self.fairness.credit_max as f64 / weight).max(0.0);
        let at = self.lanes.iter().position(|lane| lane.share == share.id).unwrap_or_else(|| {
            self.lanes.push(Lane { share: share.id, weight, served: least, items: BTreeMap::new() });
            self.lanes.len() - 1
        });
        let lane = &mut self.lanes[at];
        (lane.weight, lane.served) = (weight, lane.served.max(least));
        lane.items.insert(key, item)
    }

    pub fn pop(&mut self) -> Option<(ShareId, T)> {
        let Fairness { tolerance, credit_max } = self.fairness;
        let waiting = self.lanes.iter().filter(|lane| !lane.items.is_empty());
        let last = waiting.min_by(|one, other| one.served.total_cmp(&other.served))?;
        let (served_max, clock) = (last.served + tolerance as f64 / last.weight, self.clock.max(last.served));
        self.lanes.retain(|lane| {
            !lane.items.is_empty() || (clock - lane.served) * lane.weight < 2.0 * credit_max as f64
        });
        let eligible =
            self.lanes.iter_mut().filter(|lane| !lane.items.is_empty() && lane.served <= served_max);
        let lane = eligible.min_by_key(|lane| lane.items.keys().next().copied())?;
        let popped = (lane.share, lane.items.pop_first()?.1);
        self.clock = clock;
        if self.is_empty() {
            self.lanes.retain(|lane| lane.share == popped.0);
            (self.clock, self.lanes[0].served) = (0.0, 0.0);
        }
        Some(popped)
    }

    /// For an item that was popped.
    pub fn charge(&mut self, share: ShareId, amount: u64) {
        if let Some(lane) = self.lanes.iter_mut().find(|lane| lane.share == share) {
            lane.served += amount as f64 / lane.weight;
        }
    }

    pub fn remove(&mut self, is_it: impl Fn(&K) -> bool) -> Option<T> {
        let mut lanes = self.lanes.iter_mut();
        lanes.find_map(|lane| lane.items.extract_if(.., |key, _| is_it(key)).next()).map(|(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::share::ShareLimits;

    fn queue() -> FairQueue<u32, char> {
        FairQueue::new(Fairness { tolerance: 2, credit_max: 10 })
    }

    fn add(queue: &mut FairQueue<u32, char>, name: char, weight: u32, keys: std::ops::Range<u32>) {
        let share = Share::of_group(&name.to_string(), ShareLimits { weight, ..ShareLimits::DEFAULT });
        keys.for_each(|key| _ = queue.push(share, key, name));
    }

    fn serve(queue: &mut FairQueue<u32, char>, items: usize) -> String {
        let next = || queue.pop().inspect(|(share, _)| queue.charge(*share, 1)).map(|(_, name)| name);
        std::iter::from_fn(next).take(items).collect()
    }

    #[test]
    fn keys_decide_until_a_share_is_behind_and_then_weights_do() {
        let mut queue = queue();
        add(&mut queue, 'a', 1, 0..1000);
        add(&mut queue, 'b', 1, 1000..2000);
        assert_eq!(serve(&mut queue, 7), "aaababa");
        add(&mut queue, 'c', 8, 2000..3000);
        assert!((795..=805).contains(&serve(&mut queue, 1000).matches('c').count()));
    }

    #[test]
    fn a_burst_passes_a_standing_flood_but_credit_is_bounded() {
        let mut queue = queue();
        add(&mut queue, 'f', 1, 0..1000);
        serve(&mut queue, 500);
        add(&mut queue, 'd', 1, 1000..1100);
        assert_eq!(serve(&mut queue, 13), "dddddddddfdfd");
    }

    #[test]
    fn what_was_used_while_nobody_waited_is_not_held_against_a_share() {
        let mut queue = queue();
        add(&mut queue, 'a', 1, 0..100);
        assert_eq!(serve(&mut queue, 200).len(), 100);
        add(&mut queue, 'a', 1, 0..2);
        add(&mut queue, 'b', 1, 2..4);
        assert_eq!(serve(&mut queue, 4), "aabb");
    }
}
