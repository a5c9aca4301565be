//! The upkeep of a table that is being fed, which passes most replicas by.

use berth_storage::{Agenda, Vote};

use super::*;

impl World {
    fn tidy_fed(&self, index: usize) -> Agenda {
        let Node { store, heard, .. } = &self.nodes[index];
        let votes = [(KEY, heard.vote)];
        for (_, manifest) in store.install_seals(&votes).unwrap() {
            self.copy_seal(SOUND, index, manifest);
        }
        store.install_seals(&votes).unwrap();
        let agenda = store.agenda(&votes, heard, |_| true);
        store.compact(&agenda.compacted).unwrap();
        store.pass_seals(&agenda.passing).unwrap();
        store.collect_except(&agenda.resting, heard, Instant::now());
        if !store.may_put_off_reclaiming() {
            store.reclaim().unwrap();
        }
        store.warm(&agenda.warmed);
        agenda
    }

    fn keyed() -> World {
        World { kind: Kind::Keyed, table: table(Kind::Keyed, vec![0]), ..World::new(0) }
    }

    /// The commit is over, and has not won.
    fn stage_upsert(&mut self, ids: std::ops::Range<i64>) -> CommitId {
        let commit = CommitId { writer: WriterId(1), sequence: self.next_sequence };
        let bytes = self.encode(Write::Upsert, &Vec::from_iter(ids.map(|id| (id, 0, 1))));
        let arrival = Arrival { key: KEY, id: SegmentId::staged(commit, 0), commit, bytes };
        self.nodes[SOUND].store.stage(vec![arrival]).unwrap();
        self.next_sequence += 1;
        commit
    }

    fn link_upsert(&mut self, ids: std::ops::Range<i64>) -> Head {
        let (commit, parent) = (self.stage_upsert(ids), self.newest().head);
        self.nodes[SOUND].store.link(commit, Vec::new(), &[(KEY, parent, 1)]).unwrap();
        self.nodes[SOUND].store.derive([KEY]);
        parent.then(commit)
    }

    /// The watermark keeps up.
    fn upsert(&mut self, ids: std::ops::Range<i64>) {
        self.history = vec![Version { head: self.link_upsert(ids), ..Version::default() }];
    }

    fn round(&mut self) -> Agenda {
        self.nodes[SOUND].heard = self.catalog();
        self.tidy_fed(SOUND)
    }

    fn parts(&self) -> usize {
        let read = self.nodes[SOUND].store.read(KEY.table, &[(KEY.bucket, self.newest().head)]);
        read.unwrap()[0].parts().count()
    }
}

#[test]
fn a_fed_replica_is_merged_as_often_as_its_scans_need() {
    // Merges, and the most parts that one was left with.
    let feed = |scans: usize, rounds_a_commit: usize| {
        let (mut world, mut most) = (World::keyed(), 0);
        let store = world.nodes[SOUND].store.clone();
        for id in 0..34 {
            world.upsert(id..id + 1);
            let head = world.newest().head;
            (0..scans).for_each(|_| _ = store.try_read(KEY.table, &[(KEY.bucket, head)]).unwrap());
            (0..rounds_a_commit).for_each(|_| _ = world.round());
            most = most.max(world.parts());
        }
        let merges = store.usage().merges;
        let agenda = store.agenda(&[(KEY, world.catalog().vote)], &world.catalog(), |_| false);
        store.compact(&agenda.compacted).unwrap();
        assert_eq!(world.parts(), 1, "the feed has stopped");
        (merges, most)
    };
    assert_eq!([feed(0, 1), feed(0, 2), feed(1, 2), feed(120, 1)], [(4, 7), (4, 7), (33, 1), (33, 1)]);
}

#[test]
fn a_replica_that_the_feed_passes_by_is_merged_in_the_end_and_at_once_if_its_tail_is_large() {
    let rounds_waited = |rows: i64| {
        let mut world = World::keyed();
        (0..3).for_each(|commit| world.upsert(commit * rows..(commit + 1) * rows));
        (0..100).position(|_| !world.round().compacted.is_empty())
    };
    assert_eq!([rounds_waited(1), rounds_waited(10_000)], [Some(32), Some(1)]);
}

#[test]
fn what_a_commit_that_lost_has_left_goes_in_the_next_round() {
    let cases: [fn(&mut World); 4] = [
        |world| _ = world.stage_upsert(0..1),
        |world| _ = world.link_upsert(0..1),
        // It is still open in one round.
        |world| {
            world.stage_upsert(0..1);
            world.tidy_fed(SOUND);
        },
        |world| {
            world.link_upsert(0..1);
            assert!(world.tidy_fed(SOUND).resting.contains(&KEY));
        },
    ];
    for (lose, is_overtaken) in cases.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        let mut world = World::keyed();
        world.upsert(0..1);
        world.round();
        world.upsert(1..2);
        assert!(world.round().resting.contains(&KEY));
        lose(&mut world);
        if is_overtaken {
            world.upsert(2..3);
        }
        assert!(world.round().compacted.is_empty());
        assert_eq!(world.nodes[SOUND].store.usage().segments, 2 + u64::from(is_overtaken));
        assert!(world.round().resting.contains(&KEY));
    }
}

#[test]
fn what_a_seal_has_replaced_goes_with_the_watermark_and_takes_no_merge() {
    let mut world = World::keyed();
    let store = world.nodes[SOUND].store.clone();
    (0..5).for_each(|id| world.upsert(id..id + 1));
    let before = world.newest().head;
    world.upsert(5..6);
    (0..2).for_each(|_| world.seal(SOUND, false));
    (6..8).for_each(|id| world.upsert(id..id + 1));
    world.nodes[SOUND].heard = world.catalog();
    world.nodes[SOUND].heard.vote = Vote { watermark: before, ..world.catalog().vote };
    (0..2).for_each(|_| _ = world.tidy_fed(SOUND));
    assert!(store.lacking([(KEY, before)]).is_empty());
    world.round();
    assert_eq!((store.usage().segments, store.usage().merges), (3, 0));
}

#[test]
fn reclaiming_waits_only_while_there_is_little_to_free() {
    let mut world = World::keyed();
    let store = world.nodes[SOUND].store.clone();
    world.upsert(0..1000);
    world.stage_upsert(0..50_000);
    store.reclaim().unwrap();
    world.upsert(0..1);
    assert!(store.may_put_off_reclaiming());
    store.collect(&world.catalog(), Instant::now());
    assert!(!store.may_put_off_reclaiming(), "a load was given up");
    store.reclaim().unwrap();
    assert!(store.may_put_off_reclaiming());
    let paths = fs::read_dir(world.nodes[SOUND].directory.path()).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file()).for_each(|path| fs::remove_file(path).unwrap());
    assert!(!store.may_put_off_reclaiming(), "its packs were deleted");
}

#[test]
fn replicas_that_wait_have_the_same_rows_and_keep_nothing_of_lost_commits() {
    let (mut rests, mut passes) = (0, 0);
    for seed in 0..24 {
        let mut world =
            World { ids: 300, has_long_pins: seed % 3 == 0, is_all_known: true, ..World::new(seed) };
        let mut lost = BTreeSet::new();
        for _ in 0..250 {
            let (any, faulty) = (world.random.random_range(0..3), world.random.random_range(1..3));
            match world.random.random_range(0..40) {
                0..=9 => {
                    let (sequence, parent) = (world.next_sequence, world.newest().head);
                    world.commit();
                    lost.extend((world.newest().head == parent).then_some(sequence));
                }
                10..=12 => world.unpin(),
                13..=19 => world.pull(faulty),
                20 => world.restart(faulty),
                21 | 22 if world.is_sealed => world.seal(any, false),
                23..=34 => {
                    world.nodes[any].heard = world.catalog();
                    let (agenda, Node { store, heard, .. }) = (world.tidy_fed(any), &world.nodes[any]);
                    (rests, passes) = (rests + agenda.resting.len(), passes + agenda.passing.len());
                    let left = || store.staged_segments(KEY, |commit| lost.contains(&commit.sequence)).len();
                    if let before @ 1.. = left()
                        && agenda.resting.contains(&KEY)
                    {
                        store.collect(heard, Instant::now());
                        assert_eq!(left(), before, "seed {seed}");
                    }
                }
                _ => world.check(any),
            }
        }
        world.settle();
    }
    assert!(rests > 100 && passes > 10, "{rests} rests, {passes} passes");
}
