//! Bucket maps: as dealt, and as they follow the members.

use std::collections::{BTreeMap, BTreeSet};

use berth_scheduler::placement::layout::{Member, Move, Obstacles, deal, moves};
use berth_types::{BucketMap, WorkerId, Zone};
use proptest::prelude::*;

fn members(zones: impl IntoIterator<Item = u16>) -> Vec<Member> {
    (0..).zip(zones).map(|(id, zone)| Member { id: WorkerId(id), zone: Zone(zone) }).collect()
}

fn three_zones(workers: u16) -> Vec<Member> {
    members((0..workers).map(|id| id % 3))
}

fn replicas_on(map: &BucketMap, member: &Member) -> usize {
    (0..map.buckets()).filter(|bucket| map.voters(*bucket).contains(&member.id)).count()
}

fn spread<'a>(map: &BucketMap, members: impl Iterator<Item = &'a Member>) -> usize {
    let counts: BTreeSet<_> = members.map(|member| replicas_on(map, member)).collect();
    counts.last().map_or(0, |most| most - counts.first().unwrap())
}

fn assert_in_most_zones(map: &BucketMap, members: &[Member]) {
    let zone_of: BTreeMap<_, _> = members.iter().map(|member| (member.id, member.zone)).collect();
    let zones = zone_of.values().collect::<BTreeSet<_>>().len();
    for voters in (0..map.buckets()).map(|bucket| map.voters(bucket)) {
        assert_eq!(voters.iter().collect::<BTreeSet<_>>().len(), voters.len());
        assert_eq!(voters.iter().map(|h| zone_of[h]).collect::<BTreeSet<_>>().len(), zones.min(voters.len()));
    }
}

/// Makes moves until there are none, and counts them.
fn settle(map: &mut BucketMap, members: &[Member], most: usize) -> usize {
    let mut count = 0;
    loop {
        let batch = moves(map, members, most, &());
        assert!(batch.len() <= most);
        assert_eq!(batch.iter().map(|step| step.bucket).collect::<BTreeSet<_>>().len(), batch.len());
        if batch.is_empty() {
            return count;
        }
        count += batch.len();
        assert!(count < 3 * map.buckets() as usize * map.replicas(), "the moves never end");
        for Move { bucket, from, to } in batch {
            *map.voters_mut(bucket).iter_mut().find(|voter| **voter == from).unwrap() = to;
        }
    }
}

proptest! {
    #[test]
    fn a_map_is_safe_and_even_whatever_the_members(
        zones in prop::collection::vec(0..5u16, 1..25), buckets in 1..400u32, replicas in 1..6usize, seed: u64,
    ) {
        let members = members(zones);
        let map = deal(buckets, replicas, &members, seed);
        prop_assert_eq!((map.buckets(), map.replicas()), (buckets, replicas.min(members.len())));
        assert_in_most_zones(&map, &members);
        for zone in (0..5).map(Zone) {
            prop_assert!(spread(&map, members.iter().filter(|member| member.zone == zone)) <= 1);
        }
        prop_assert_eq!(moves(&map, &members, 10, &()), []);
    }

    #[test]
    fn moves_end_in_a_safe_and_even_map(
        zones in prop::collection::vec(0..4u16, 8..25), first in 3..8usize, gone in 0..4usize, most in 1..50usize,
    ) {
        let members = members(zones);
        let mut map = deal(100, 3, &members[..first], 0);
        settle(&mut map, &members[gone..], most);
        assert_in_most_zones(&map, &members[gone..]);
        for zone in (0..4).map(Zone) {
            prop_assert!(spread(&map, members[gone..].iter().filter(|member| member.zone == zone)) <= 1);
        }
    }
}

#[test]
fn six_hundred_workers_each_have_about_sixteen_peers() {
    let members = three_zones(600);
    let map = deal(8192, 3, &members, 1);
    assert_eq!(spread(&map, members.iter()), 1);
    for member in &members {
        let copysets =
            (0..8192).map(|bucket| map.voters(bucket)).filter(|copyset| copyset.contains(&member.id));
        let peers = copysets.flatten().collect::<BTreeSet<_>>().len() - 1;
        assert!((10..=24).contains(&peers), "{peers}");
    }
    assert_ne!(map.voters(0), deal(8192, 3, &members, 2).voters(0));
}

#[test]
fn no_more_is_moved_than_must_be() {
    let members = three_zones(61);
    let mut map = deal(8192, 3, &members[..60], 1);
    assert_eq!(settle(&mut map, &members, 64), replicas_on(&map, &members[60]));
    let leaving = replicas_on(&map, &members[0]);
    assert_eq!(settle(&mut map, &members[1..], 64), leaving);
}

#[test]
fn an_even_map_is_not_searched_for_moves() {
    struct Unasked;
    impl Obstacles for Unasked {
        fn may_leave(&self, bucket: u32, _: WorkerId) -> bool {
            panic!("bucket {bucket} was tried")
        }
    }
    let members = three_zones(600);
    assert_eq!(moves(&deal(256, 3, &members, 0), &members, usize::MAX, &Unasked), []);
}
