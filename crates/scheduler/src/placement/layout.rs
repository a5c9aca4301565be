//! Which workers store which bucket: [`deal`] makes a new bucket map, and [`moves`] adapts one to its members.
//!
//! A *copyset* is a set of workers that together have all the replicas of some buckets (Cidon et al., 2013).
//! Buckets are dealt in runs, each run to one copyset, so that a worker belongs to only a few:
//!
//! ```text
//! buckets     zone a   zone b   zone c
//! 0 to 4      w0       w4       w8
//! 5 to 9      w3       w1       w5
//! 10 to 14    w6       w7       w2
//! ```
//!
//! Invariant: a bucket's voters are different workers. After that a map aims, in order, to use only members, to have
//! each bucket in as many zones as it can, and to give workers equally many replicas. Every move gains in one of these
//! without losing in an earlier one, so moves come to an end.

use std::collections::{BTreeMap, BTreeSet};

use berth_types::hash::mix;
use berth_types::{Bucket, BucketMap, WorkerId, Zone};
use rustc_hash::FxHashMap;

use crate::tuning::placement::COPYSETS;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Member {
    pub id: WorkerId,
    pub zone: Zone,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Move {
    pub bucket: Bucket,
    pub from: WorkerId,
    pub to: WorkerId,
}

/// Narrows the moves that may be chosen, so that the next best takes the place of one that could not be made.
pub trait Obstacles {
    fn may_leave(&self, _bucket: Bucket, _from: WorkerId) -> bool {
        true
    }

    fn may_take(&self, _candidate: Move) -> bool {
        true
    }
}

impl Obstacles for () {}

/// A new map, with each bucket in as many zones as can be and then as evenly as can be. With fewer members
/// than `replicas`, every member holds every bucket.
pub fn deal(buckets: u32, replicas: usize, members: &[Member], seed: u64) -> BucketMap {
    assert!(replicas > 0 && !members.is_empty());
    let (buckets, replicas) = (buckets as usize, replicas.min(members.len()));
    let fair = buckets * replicas / members.len();
    let mut counts = vec![0; members.len()];
    let mut shared: Vec<FxHashMap<usize, usize>> = vec![FxHashMap::default(); members.len()];
    let mut voters = Vec::with_capacity(buckets * replicas);
    while voters.len() < buckets * replicas {
        // Runs shorten towards the end, so that the counts come out even. Single buckets reuse old copysets.
        let left = buckets - voters.len() / replicas;
        let run = (fair / COPYSETS).min(left / members.len()).max(1);
        let is_new_copyset = run > 1;
        let draw = mix(mix(seed) ^ voters.len() as u64);
        let mut copyset: Vec<usize> = Vec::with_capacity(replicas);
        while copyset.len() < replicas {
            let free = (0..members.len()).filter(|member| !copyset.contains(member));
            let need = |member: usize| {
                (
                    copyset.iter().filter(|peer| members[**peer].zone == members[member].zone).count(),
                    counts[member],
                )
            };
            let least = free.clone().map(need).min();
            let next = free.filter(|member| Some(need(*member)) == least).min_by_key(|member| {
                let together = copyset.iter().filter_map(|peer| shared[*peer].get(member));
                let strangers = if is_new_copyset { 0 } else { copyset.len() - together.clone().count() };
                (strangers, together.sum::<usize>(), mix(draw ^ *member as u64))
            });
            copyset.push(next.expect("there are enough members"));
        }
        for &member in &copyset {
            counts[member] += run;
            copyset.iter().for_each(|peer| *shared[member].entry(*peer).or_default() += run);
        }
        voters.extend(copyset.iter().map(|member| members[*member].id).cycle().take(run * replicas));
    }
    settled(BucketMap::new(replicas, voters), members)
}

/// Uneven zones can leave a new map a few moves short of even, and those cost nothing while it is empty.
fn settled(mut map: BucketMap, members: &[Member]) -> BucketMap {
    loop {
        let moves = moves(&map, members, usize::MAX, &());
        if moves.is_empty() {
            return map;
        }
        for Move { bucket, from, to } in moves {
            map.voters_mut(bucket).iter_mut().filter(|voter| **voter == from).for_each(|voter| *voter = to);
        }
    }
}

/// Up to `most` moves, of different buckets, towards a map held by `members` alone: first off the workers
/// that are not members, then into more zones, then from the fullest to the emptiest. None at all once
/// there is nothing to gain.
pub fn moves(map: &BucketMap, members: &[Member], most: usize, obstacles: &dyn Obstacles) -> Vec<Move> {
    let mut mover = Mover::new(map, members, obstacles);
    let replicas = || (0..map.buckets()).flat_map(|b| map.voters(b).iter().map(move |voter| (b, *voter)));
    for urgent in [Gain::Evacuates, Gain::AddsZone] {
        for (bucket, from) in replicas() {
            if mover.moves.len() < most {
                mover.try_move(bucket, from, urgent);
            }
        }
    }
    let mut buckets_of: BTreeMap<WorkerId, Vec<Bucket>> = BTreeMap::new();
    for (bucket, voter) in replicas().filter(|(_, voter)| mover.zones.contains_key(voter)) {
        buckets_of.entry(voter).or_default().push(bucket);
    }
    // Always from the fullest, or a bucket could leave a worker that then has to be given another.
    while mover.moves.len() < most
        && let Some((&from, buckets)) = buckets_of.iter_mut().max_by_key(|(worker, _)| mover.counts[worker])
        && mover
            .emptiest
            .values()
            .filter_map(BTreeSet::first)
            .any(|(count, _)| count + 1 < mover.counts[&from])
    {
        if !std::iter::from_fn(|| buckets.pop()).any(|bucket| mover.try_move(bucket, from, Gain::Evens)) {
            buckets_of.remove(&from);
        }
    }
    mover.moves
}

#[derive(Clone, Copy, PartialEq)]
enum Gain {
    Evacuates,
    AddsZone,
    Evens,
}

struct Mover<'a> {
    map: &'a BucketMap,
    obstacles: &'a dyn Obstacles,
    zones: FxHashMap<WorkerId, Zone>,
    counts: FxHashMap<WorkerId, usize>,
    /// Each zone's members, emptiest first.
    emptiest: BTreeMap<Zone, BTreeSet<(usize, WorkerId)>>,
    moved: Vec<bool>,
    moves: Vec<Move>,
}

impl<'a> Mover<'a> {
    fn new(map: &'a BucketMap, members: &[Member], obstacles: &'a dyn Obstacles) -> Mover<'a> {
        let mut counts: FxHashMap<_, _> = members.iter().map(|member| (member.id, 0)).collect();
        for voter in (0..map.buckets()).flat_map(|bucket| map.voters(bucket)) {
            counts.entry(*voter).and_modify(|count| *count += 1);
        }
        let mut emptiest: BTreeMap<Zone, BTreeSet<_>> = BTreeMap::new();
        for member in members {
            emptiest.entry(member.zone).or_default().insert((counts[&member.id], member.id));
        }
        let zones = members.iter().map(|member| (member.id, member.zone)).collect();
        Mover {
            map,
            obstacles,
            zones,
            counts,
            emptiest,
            moved: vec![false; map.buckets() as usize],
            moves: Vec::new(),
        }
    }

    fn try_move(&mut self, bucket: Bucket, from: WorkerId, gain: Gain) -> bool {
        let voters = self.map.voters(bucket);
        let crowd = |zone: Zone| {
            voters.iter().filter(|voter| **voter != from && self.zones.get(voter) == Some(&zone)).count()
        };
        let now = self.zones.get(&from).map(|zone| (crowd(*zone), self.counts[&from]));
        let hopeless = match (gain, now) {
            (Gain::Evacuates, now) => now.is_some(),
            (Gain::AddsZone, now) => now.is_none_or(|(crowd, _)| crowd == 0),
            (Gain::Evens, _) => false,
        };
        if hopeless || self.moved[bucket as usize] || !self.obstacles.may_leave(bucket, from) {
            return false;
        }
        let may_take = |to| !voters.contains(&to) && self.obstacles.may_take(Move { bucket, from, to });
        let offers = self.emptiest.iter().filter_map(|(zone, members)| {
            let (count, to) = members.iter().find(|(_, to)| may_take(*to))?;
            Some((crowd(*zone), *count, *to))
        });
        let Some((crowd, count, to)) = offers.min() else { return false };
        let gains = now.is_none_or(|(crowd_now, count_now)| {
            crowd < crowd_now || (gain == Gain::Evens && crowd == crowd_now && count + 1 < count_now)
        });
        if gains {
            self.recount(from, -1);
            self.recount(to, 1);
            self.moved[bucket as usize] = true;
            self.moves.push(Move { bucket, from, to });
        }
        gains
    }

    fn recount(&mut self, worker: WorkerId, change: isize) {
        let Some(count) = self.counts.get_mut(&worker) else { return };
        let members = self.emptiest.get_mut(&self.zones[&worker]).expect("a member's zone is listed");
        members.remove(&(*count, worker));
        *count = count.strict_add_signed(change);
        members.insert((*count, worker));
    }
}
