//! After each merge, seal, repair and restart, what a replica has in memory is what it would derive afresh from its disk.

use std::path::Path;

use arrow::array::Int32Array;
use berth_storage::SavedHead;

use super::*;

pub const TABLE_NAME: &str = "equal";
const SPARSE_COLUMNS: i64 = 3;

/// Each sparse column is NULL for one id, so segments of tombstones keep different columns beside their digests.
pub fn encode(table: &Table, write: Write, rows: &[Row]) -> bytes::Bytes {
    let sparse = |null| Int32Array::from_iter(rows.iter().map(|row| (row.0 != null).then_some(row.0 as i32)));
    let mut columns = batch(rows).columns().to_vec();
    columns.extend((0..SPARSE_COLUMNS).map(|null| Arc::new(sparse(null)) as ArrayRef));
    digests::encode_with_notes(table, write, rows, &columns)
}

fn copy_folder(from: &Path, to: &Path) {
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let target = to.join(entry.file_name());
        if entry.path().is_dir() {
            fs::create_dir(&target).unwrap();
            copy_folder(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}

impl World {
    fn compare_with_disk(&self, index: usize) {
        let (node, copy) = (&self.nodes[index], tempfile::tempdir().unwrap());
        copy_folder(node.directory.path(), copy.path());
        let fresh = Store::open(copy.path(), 1 << 20).unwrap();
        for Version { head, rows, .. } in self.pinned().into_iter().map(|at| &self.history[at]) {
            let Some(in_memory) = self.rows(index, *head, 0..self.ids) else { continue };
            let contents = fresh.read(KEY.table, &[(KEY.bucket, *head)]).unwrap().remove(0);
            let on_disk = self.scan(&fresh, contents, 0..self.ids, None).unwrap();
            assert!(in_memory == *rows, "wrong rows in the memory of {index}");
            assert!(on_disk == *rows, "{index} has {} rows on disk, and not {}", on_disk.len(), rows.len());
        }
        assert_eq!([&fresh, &node.store].map(|store| store.usage().stray_tombstones), [0, 0]);
    }

    fn run_comparing(mut self) {
        for _ in 0..120 {
            let written = Vec::from_iter(self.nodes.iter().map(|node| node.store.written_bytes()));
            self.step(false);
            let changed = (0..3).filter(|index| self.nodes[*index].store.written_bytes() != written[*index]);
            changed.for_each(|index| self.compare_with_disk(index));
        }
        self.settle();
    }
}

/// Few ids, so that many rows are equal.
fn world_of_equal_rows(seed: u64) -> World {
    let mut world = World { kind: Kind::Keyless, ids: 20, has_long_pins: seed % 4 == 3, ..World::new(seed) };
    // Tombstones with digests are not merged with whole ones, so only seals keep such a tail short.
    world.is_sealed = true;
    world.table = Table { name: TABLE_NAME.into(), ..table(Kind::Keyless, world.table.sort_by) };
    world.table.columns.extend((0..SPARSE_COLUMNS).map(|_| Column::new("sparse", ColumnType::Integer)));
    world.table.columns.push(Column::new("note", ColumnType::Text));
    world
}

/// Links them unchecked, as a replica takes a peer's. Returns the last head.
fn link_all(world: &World, writes: &[(Write, &[Row])]) -> Head {
    let (store, mut head) = (&world.nodes[SOUND].store, Head::EMPTY);
    for (sequence, (write, rows)) in (0..).zip(writes) {
        let commit = CommitId { writer: WriterId(1), sequence };
        let (id, bytes) = (SegmentId::staged(commit, 0), world.encode(*write, rows));
        store.link(commit, vec![Arrival { key: KEY, id, commit, bytes }], &[(KEY, head, 1)]).unwrap();
        store.derive([KEY]);
        head = head.then(commit);
    }
    head
}

#[test]
fn equal_wide_rows_stay_deleted() {
    (0..6).for_each(|seed| world_of_equal_rows(seed).run_comparing());
}

#[test]
fn every_kind_of_table_has_on_disk_what_it_has_in_memory() {
    (0..6).for_each(|seed| World { ids: 100, ..World::new(seed) }.run_comparing());
}

#[test]
fn merged_tombstones_of_equal_rows_may_keep_different_columns() {
    for is_held in [false, true] {
        let world = world_of_equal_rows(0);
        let rows = Vec::from_iter((0..20).map(|id| (id, 0, 1)));
        // So large a segment stays out of the merge.
        let load = [rows.repeat(7), vec![(19, 1, 1); 20_000]].concat();
        let mut writes = vec![(Write::Append, &load[..])];
        writes.extend([0, 3, 0, 3, 0, 3].map(|first| (Write::Delete(0), &rows[first..])));
        let head = link_all(&world, &writes);
        let (store, right) = (&world.nodes[SOUND].store, world.rows(SOUND, head, 0..20).unwrap());
        assert_eq!(right.len(), 20_000 + 20 + 3 * 3);
        let links = if is_held {
            store.hold([SavedHead { key: KEY, head, generation: 0 }]).unwrap();
            vec![store.held_link(KEY, head).unwrap()]
        } else {
            store.compact(&[(KEY, berth_storage::Vote { head, ..world.catalog().vote })]).unwrap();
            store.chain(KEY, head, Depth::Head).unwrap()
        };
        assert_eq!(links[0].segments.len(), 2 + usize::from(is_held), "the tombstones are merged");
        let peer = &world.nodes[1].store;
        copy(store, peer, peer.shortfall(KEY, links, Depth::Head)).unwrap();
        assert!(world.rows(1, head, 0..20).unwrap() == right);
    }
}

#[test]
fn a_tombstone_that_finds_no_row_is_counted_once() {
    let (world, rows) = (world_of_equal_rows(0), [(1, 0, 1), (2, 0, 1), (3, 0, 1)]);
    let head = link_all(&world, &[(Write::Append, &rows[..2]), (Write::Delete(0), &rows[1..])]);
    assert_eq!(world.rows(SOUND, head, 0..20).unwrap(), rows[..1]);
    assert_eq!(world.nodes[SOUND].store.usage().stray_tombstones, 1);
}
