//! Histories that are chosen, and not drawn.

use super::*;

#[test]
fn a_trickle_of_upserts_does_not_rewrite_a_large_tail() {
    let mut world = World::new(0);
    (world.kind, world.table) = (Kind::Keyed, table(Kind::Keyed, vec![0]));
    let mut upsert = |ids: std::ops::Range<i64>| {
        let rows = Vec::from_iter(ids.map(|id| (id, 0, 1)));
        let commit = CommitId { writer: WriterId(1), sequence: world.next_sequence };
        let (store, parent) = (&world.nodes[SOUND].store, world.newest().head);
        let (id, bytes) = (SegmentId::staged(commit, 0), world.encode(Write::Upsert, &rows));
        store.stage(vec![Arrival { key: KEY, id, commit, bytes }]).unwrap();
        let (head, steps) = (parent.then(commit), [Step { ordinal: 0, unseen: None }]);
        let Verdict::Passed(link) = store.check_link(commit, KEY, parent, head, &steps, || true) else {
            panic!()
        };
        store.link_checked(vec![link]).unwrap();
        world.next_sequence += 1;
        world.history = vec![Version { head, ..world.history.remove(0) }];
        world.nodes[SOUND].heard = world.catalog();
        world.tidy(SOUND);
        world.nodes[SOUND].store.usage().written_bytes
    };
    // The last two become a tombstone for the first, and their rows.
    let loaded = [0..100_000, 99_999..110_000, 110_000..125_000].map(&mut upsert);
    let trickled = (0..20).map(|id| upsert(id..id + 1)).last().unwrap();
    assert!(trickled - loaded[2] < loaded[2] - loaded[1], "{loaded:?}, then {trickled}");
}

#[test]
fn a_restart_does_not_bring_back_a_damaged_shortcut_that_repair_has_replaced() {
    run(18292006135639267137, true);
}

#[test]
fn an_insert_that_links_again_is_read_only_if_its_keys_may_meet_others() {
    let mut world = World::new(0);
    (world.kind, world.table) = (Kind::Keyed, table(Kind::Keyed, vec![0]));
    // It has no cache.
    let store = &world.nodes[1].store;
    let stage = |sequence, ids: Vec<i64>| {
        let commit = CommitId { writer: WriterId(1), sequence };
        let bytes = world.encode(Write::Append, &Vec::from_iter(ids.into_iter().map(|id| (id, 0, 1))));
        store.stage(vec![Arrival { key: KEY, id: SegmentId::staged(commit, 0), commit, bytes }]).unwrap();
        commit
    };
    // Whether it passed, and whether anything was read.
    let link = |commit, parent: Head| {
        let (steps, read_bytes) = ([Step { ordinal: 0, unseen: None }], store.disk_load().read_bytes);
        let verdict = store.check_link(commit, KEY, parent, parent.then(commit), &steps, || true);
        let has_read = store.disk_load().read_bytes > read_bytes;
        match verdict {
            Verdict::Passed(link) => (store.link_checked(vec![link]).unwrap().is_empty(), has_read),
            Verdict::Failed(Violation::Duplicate(_)) => (false, has_read),
            _ => panic!(),
        }
    };
    let [low, high] = [(0, 0..5000), (1, 5000..10_000)].map(|(sequence, ids)| stage(sequence, ids.collect()));
    let overlapping = stage(2, (4999..10_000).collect());
    let repeating = stage(3, (20_000..25_000).chain([20_000]).collect());
    let others = [high, overlapping, repeating];
    assert_eq!(link(low, Head::EMPTY), (true, true));
    assert_eq!(others.map(|it| link(it, Head::EMPTY)), [(true, true), (true, true), (false, true)]);
    assert!(!store.take_check_progress(overlapping));
    assert_eq!(
        others.map(|it| link(it, Head::EMPTY.then(low))),
        [(true, false), (false, true), (false, true)]
    );
    assert_eq!(
        [high, overlapping, overlapping].map(|it| store.take_check_progress(it)),
        [false, true, false]
    );
}
