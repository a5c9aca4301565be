//! What a snapshot has stays on the disk while the link that lists it cannot be read.

#[path = "../support/decided.rs"]
mod decided;

use berth_storage::SavedHead;

use self::decided::Decided;
use super::*;

impl World {
    /// Nobody reads an earlier version afterwards.
    fn advance(&mut self, write: Write, rows: &[Row]) {
        let commit = CommitId { writer: WriterId(1), sequence: self.next_sequence };
        let (store, parent) = (&self.nodes[SOUND].store, self.newest().head);
        let (id, bytes) = (SegmentId::staged(commit, 0), self.encode(write, rows));
        store.link(commit, vec![Arrival { key: KEY, id, commit, bytes }], &[(KEY, parent, 1)]).unwrap();
        store.derive([KEY]);
        self.next_sequence += 1;
        self.history = vec![Version { head: parent.then(commit), ..Version::default() }];
    }

    fn tidy_beside(&self, saved: SavedHead) {
        let (store, votes) = (&self.nodes[SOUND].store, [(KEY, self.catalog().vote)]);
        let later = Instant::now() + Duration::from_secs(3600);
        store.install_seals(&votes).unwrap();
        for _ in 0..2 {
            store.compact(&votes).unwrap();
            store.collect(&Decided(votes[0].1, Some(saved)), later);
            store.release_set_aside(votes.into_iter(), [saved], later);
            store.sweep(KEY.table);
            store.reclaim().unwrap();
        }
    }

    fn packs(&self) -> BTreeMap<std::path::PathBuf, Vec<u8>> {
        let paths = fs::read_dir(self.nodes[SOUND].directory.path()).unwrap().map(|it| it.unwrap().path());
        let packs = paths.filter(|path| path.extension().is_some_and(|it| it == "pack"));
        packs.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }
}

#[test]
fn a_snapshot_comes_back_with_the_packs_that_were_unreadable_or_missing() {
    for (is_missing, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::new(0);
        (world.kind, world.table) = (Kind::Keyless, table(Kind::Keyless, vec![0]));
        let rows = Vec::from_iter((0..30_000).map(|id| (id, hash::mix(id as u64) as i64, 1)));
        world.advance(Write::Append, &rows[1..]);
        (0..2).for_each(|_| world.seal(SOUND, false));
        world.advance(Write::Append, &rows[..1]);
        let saved = SavedHead { key: KEY, head: world.newest().head, generation: 1 };
        world.nodes[SOUND].store.hold([saved]).unwrap();
        world.advance(Write::Delete(0), &rows[10..]);
        world.tidy_beside(saved);
        (0..2).for_each(|_| world.seal(SOUND, true));
        world.tidy_beside(saved);
        assert_eq!(world.nodes[SOUND].store.usage().files, 1, "only the snapshot has a file");
        world.pull(1);

        let packs = world.packs();
        for (path, bytes) in &packs {
            if is_missing { fs::remove_file(path) } else { fs::write(path, vec![0; bytes.len()]) }.unwrap();
        }
        world.restart(SOUND);
        let [store, peer] = [SOUND, 1].map(|index| world.nodes[index].store.clone());
        let newest = peer.chain(KEY, world.newest().head, Depth::Watermark).unwrap();
        copy(&peer, &store, store.shortfall(KEY, newest, Depth::Watermark)).unwrap();
        world.tidy_beside(saved);
        assert_eq!(store.unheld([saved]), [saved]);

        packs.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        if restarts {
            world.restart(SOUND)
        } else {
            store.salvage(&[], &[saved]).unwrap()
        }
        world.tidy_beside(saved);
        assert!(world.rows(SOUND, saved.head, 0..30_000) == Some(rows), "missing: {is_missing}");
        assert_eq!(world.nodes[SOUND].store.set_aside_bytes(), 0);
    }
}

#[test]
fn a_head_whose_link_cannot_be_written_is_not_compacted_away() {
    let mut world = World::new(0);
    (world.kind, world.table) = (Kind::Keyless, table(Kind::Keyless, vec![0]));
    world.advance(Write::Append, &[(1, 1, 1), (2, 2, 2)]);
    let saved = SavedHead { key: KEY, head: world.newest().head, generation: 0 };
    world.advance(Write::Delete(0), &[(1, 1, 1)]);
    world.restart(SOUND);
    let (store, folder) = (&world.nodes[SOUND].store, world.nodes[SOUND].directory.path());
    fs::rename(folder, folder.with_extension("away")).unwrap();
    assert!(store.hold([saved]).is_err());
    fs::rename(folder.with_extension("away"), folder).unwrap();
    world.tidy_beside(saved);
    store.hold([saved]).unwrap();
    world.tidy_beside(saved);
    assert_eq!((world.rows(SOUND, saved.head, 0..9).unwrap().len(), store.usage().links), (2, 1));
}
