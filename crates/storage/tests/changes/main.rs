//! Three replicas of a bucket whose rows change, under restarts, damage, repair, seals and upkeep at different moments,
//! against a model of what each head holds and of which commits must be refused.

mod afresh;
mod cases;
mod catalog;
mod digests;
mod held;
mod indexed;
mod paced;
mod sought;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::Int64Type;
use berth_storage::{
    Arrival, Contents, Purpose::Growth, ScrubCursor, SealLimits, Shortfall, Store, Verdict, segment,
};
use berth_types::*;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use crate::catalog::Catalog;

const KEY: ReplicaKey = ReplicaKey { table: TableId(0), bucket: 0 };
/// It gets every commit, and no fault.
const SOUND: usize = 0;

const LIMITS: SealLimits = SealLimits {
    chunk_bytes: 400 << 10,
    shared_bytes: 1 << 10,
    file_bytes_max: 8 << 20,
    listed_bitmap_bytes: 32,
};

/// An id, a version and a value. The table has the id twice, as a number and as text.
type Row = (i64, i64, i64);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Keyless,
    Keyed,
    Versioned,
}

#[derive(Clone, Copy, PartialEq)]
enum Write {
    Append,
    Upsert,
    Tombstones,
    /// Of rows that were read at this index of the history.
    Delete(usize),
}

#[derive(Default)]
struct Version {
    number: u64,
    is_unpinned: bool,
    head: Head,
    /// Ascending.
    rows: Vec<Row>,
    written: BTreeSet<i64>,
    tombstones: BTreeSet<Row>,
    markers: Markers,
}

/// By id, the highest version that a tombstone has had.
type Markers = BTreeMap<i64, i64>;

struct Node {
    store: Arc<Store>,
    directory: TempDir,
    /// The newest that its upkeep has heard of.
    heard: Catalog,
    /// Heads that it has acknowledged, and that nothing has damaged since.
    owed: BTreeSet<Head>,
    is_damaged: bool,
}

struct World {
    random: SmallRng,
    kind: Kind,
    table: Table,
    nodes: Vec<Node>,
    /// From the watermark on.
    history: Vec<Version>,
    is_sealed: bool,
    has_long_pins: bool,
    /// No disk is damaged, and every repair is a voter's. So no replica may abstain.
    is_all_known: bool,
    seals: Seals,
    next_sequence: u64,
    ids: i64,
}

fn table(kind: Kind, sort_by: Vec<usize>) -> Table {
    let number = |name| Column::new(name, ColumnType::BigInt);
    Table {
        id: KEY.table,
        name: "t".into(),
        columns: vec![
            number("id"),
            number("version"),
            number("value"),
            Column::new("name", ColumnType::Text),
        ],
        group: GroupId(0),
        layout: Layout::Replicated,
        sort_by,
        primary_key: if kind == Kind::Keyless { Vec::new() } else { vec![3, 0] },
        version_by: (kind == Kind::Versioned).then_some(1),
        ..Table::default()
    }
}

fn batch(rows: &[Row]) -> RecordBatch {
    let numbers =
        |pick: fn(&Row) -> i64| Arc::new(Int64Array::from_iter_values(rows.iter().map(pick))) as ArrayRef;
    // Some are NULL unless they are part of a key.
    let values = Int64Array::from_iter(rows.iter().map(|row| (row.2 != 0).then_some(row.2)));
    let names =
        StringViewArray::from_iter_values(rows.iter().map(|row| format!("{} is the id of this", row.0)));
    let columns = [numbers(|row| row.0), numbers(|row| row.1), Arc::new(values), Arc::new(names)];
    RecordBatch::try_from_iter(["id", "version", "value", "name"].into_iter().zip(columns)).unwrap()
}

/// As much of it as the peer can give.
fn copy(peer: &Store, store: &Store, Shortfall { links, segments, files, .. }: Shortfall) -> Option<()> {
    for (commit, file) in files {
        if let Some((download, _)) = store.begin_download(KEY, commit, file.clone(), Growth).unwrap() {
            download.write_at(0, &peer.export_range(KEY, file.id, 0, file.length)?).unwrap();
            store.finish_download(&download).unwrap().is_empty().then_some(())?;
        }
    }
    let fetch = |(commit, id)| Some(Arrival { key: KEY, id, commit, bytes: peer.export(KEY, id)? });
    let arrivals = segments.into_iter().map(fetch).collect::<Option<_>>()?;
    store.adopt(arrivals, links.into_iter().map(|link| (KEY, link)).collect()).unwrap();
    store.derive([KEY]);
    Some(())
}

impl World {
    fn new(seed: u64) -> World {
        let mut random = SmallRng::seed_from_u64(seed);
        let kind = *[Kind::Keyless, Kind::Keyed, Kind::Versioned].choose(&mut random).unwrap();
        let sort_by = [vec![], vec![0], vec![3, 0], vec![2, 0]].choose(&mut random).unwrap().clone();
        let node = |cache_bytes| {
            let directory = tempfile::tempdir().unwrap();
            let store = Store::open(directory.path(), cache_bytes).unwrap();
            Node { store, directory, heard: Catalog::default(), owed: BTreeSet::new(), is_damaged: false }
        };
        World {
            ids: *[8, 300, 300, 100_000].choose(&mut random).unwrap(),
            is_sealed: random.random_bool(0.7),
            has_long_pins: false,
            is_all_known: false,
            random,
            kind,
            table: table(kind, sort_by),
            nodes: vec![node(64 << 20), node(0), node(1 << 20)],
            history: vec![Version { head: Head::EMPTY, ..Version::default() }],
            seals: Seals::default(),
            next_sequence: 0,
        }
    }

    fn newest(&self) -> &Version {
        self.history.last().unwrap()
    }

    /// With distinct ids, as the writer makes them, unless the table has no key.
    fn random_rows(&mut self) -> Vec<Row> {
        let count = [1, 1, 5, 5, 40, 40, 1500, 1500, 1500, 40_000][self.random.random_range(0..10)];
        let count = if count > 1500 && self.newest().rows.len() > 1500 { 40 } else { count.min(self.ids) };
        let random = &mut self.random;
        let row =
            |_| (random.random_range(0..self.ids), random.random_range(0..4), random.random_range(0..3));
        let mut rows = Vec::from_iter((0..count).map(row));
        if self.kind != Kind::Keyless {
            rows.sort_unstable_by_key(|row| row.0);
            rows.dedup_by_key(|row| row.0);
        }
        rows.shuffle(random);
        rows
    }

    fn random_write(&mut self, live: &[Row]) -> (Write, Vec<Row>) {
        let mut rows = self.random_rows();
        let write = match self.random.random_range(0..if self.kind == Kind::Keyless { 4 } else { 9 }) {
            0 | 1 => Write::Append,
            2 | 3 if self.has_long_pins => Write::Delete(self.random_pin()),
            2 | 3 => {
                Write::Delete(self.history.len() - 1 - self.random.random_range(0..self.history.len().min(3)))
            }
            4 | 5 => Write::Tombstones,
            _ => Write::Upsert,
        };
        match write {
            Write::Append if self.kind != Kind::Keyless && self.random.random_bool(0.05) => {
                rows.push(rows[0])
            }
            Write::Append if self.kind != Kind::Keyless && self.random.random_bool(0.9) => {
                rows.retain(|row| live.binary_search_by_key(&row.0, |live| live.0).is_err())
            }
            Write::Delete(read) if self.random.random_bool(0.9) => {
                rows = self.history[read].rows.sample(&mut self.random, rows.len()).copied().collect()
            }
            _ => {}
        }
        (write, rows)
    }

    /// What a write does to `live`, or why it is refused.
    fn model(
        &self,
        live: &mut Vec<Row>,
        markers: &mut Markers,
        write: Write,
        rows: &[Row],
    ) -> Result<(), &'static str> {
        if let Write::Delete(read) = write {
            let was_changed = |unseen: &Version, row: &Row| match self.kind {
                Kind::Keyless => {
                    unseen.tombstones.contains(row) && self.history[read].rows.binary_search(row).is_ok()
                }
                _ => unseen.written.contains(&row.0),
            };
            if self.history[read + 1..].iter().any(|unseen| rows.iter().any(|row| was_changed(unseen, row))) {
                return Err("conflict");
            }
        }
        let (mut deleted, mut added) = (BTreeSet::new(), Vec::new());
        for row in rows {
            let found = match self.kind {
                Kind::Keyless => {
                    let from = live.partition_point(|live| live < row);
                    (from..live.len()).take_while(|at| live[*at] == *row).find(|at| !deleted.contains(at))
                }
                _ => live.binary_search_by_key(&row.0, |live| live.0).ok(),
            };
            let is_blind = matches!(write, Write::Upsert | Write::Tombstones);
            if self.kind == Kind::Versioned && write == Write::Tombstones {
                markers.entry(row.0).and_modify(|highest| *highest = row.1.max(*highest)).or_insert(row.1);
            }
            match (write, found) {
                (Write::Upsert, _) if markers.get(&row.0).is_some_and(|highest| row.1 < *highest) => continue,
                (Write::Append, Some(_)) if self.kind != Kind::Keyless => return Err("duplicate"),
                (Write::Delete(_), None) if self.kind == Kind::Keyless => return Err("conflict"),
                (_, Some(at)) if is_blind && self.kind == Kind::Versioned && row.1 < live[at].1 => continue,
                (Write::Append, _) => {}
                (_, found) => deleted.extend(found),
            }
            added.extend(matches!(write, Write::Append | Write::Upsert).then_some(*row));
        }
        let kept = live.iter().enumerate().filter(|(at, _)| !deleted.contains(at)).map(|(_, row)| *row);
        *live = kept.chain(added).collect();
        live.sort_unstable();
        let has_duplicate = self.kind != Kind::Keyless && live.windows(2).any(|pair| pair[0].0 == pair[1].0);
        if has_duplicate { Err("duplicate") } else { Ok(()) }
    }

    fn encode(&self, write: Write, rows: &[Row]) -> bytes::Bytes {
        let (operation, key) = match write {
            _ if self.table.name == digests::TABLE_NAME => return digests::encode(&self.table, write, rows),
            _ if self.table.name == afresh::TABLE_NAME => return afresh::encode(&self.table, write, rows),
            Write::Append if self.kind == Kind::Keyless => {
                return segment::encode(&self.table, &batch(rows)).unwrap();
            }
            Write::Append => (Operation::Insert, Key::of(&self.table)),
            Write::Upsert => (Operation::Upsert, Key::versioned(&self.table)),
            Write::Tombstones => (Operation::Delete, Key::versioned(&self.table)),
            Write::Delete(_) => (Operation::Delete, Key::of(&self.table)),
        };
        let columns =
            if operation == Operation::Delete { key.positions().collect() } else { vec![0, 1, 2, 3] };
        segment::encode_change(
            &self.table,
            Effect { operation, key },
            &batch(rows).project(&columns).unwrap(),
        )
        .unwrap()
    }

    fn commit(&mut self) {
        let commit = CommitId { writer: WriterId(1), sequence: self.next_sequence };
        self.next_sequence += 1;
        let (parent, mut live) = (self.newest().head, self.newest().rows.clone());
        let (mut expected, mut written, mut markers) =
            (Ok(()), BTreeSet::new(), self.newest().markers.clone());
        let (mut arrivals, mut steps, mut tombstones) = (Vec::new(), Vec::new(), BTreeSet::new());
        for _ in 0..self.random.random_range(1..4) {
            let ordinal = steps.len() as u64;
            let (write, rows) = self.random_write(&live);
            if rows.is_empty() || expected.is_err() {
                continue;
            }
            expected = self.model(&mut live, &mut markers, write, &rows);
            written.extend(rows.iter().map(|row| row.0));
            tombstones.extend(rows.iter().filter(|_| matches!(write, Write::Delete(_))));
            let id = SegmentId::staged(commit, ordinal);
            arrivals.push(Arrival { key: KEY, id, commit, bytes: self.encode(write, &rows) });
            let unseen = match write {
                Write::Delete(read) => Some(Unseen { read: self.history[read].head, newest: parent }),
                _ => None,
            };
            steps.push(Step { ordinal, unseen });
        }
        if steps.is_empty() {
            return;
        }
        let head = parent.then(commit);
        for (index, node) in self.nodes.iter_mut().enumerate() {
            if index != SOUND && self.random.random_bool(0.1) {
                continue;
            }
            node.store.stage(arrivals.clone()).unwrap();
            if !(commit.sequence + index as u64).is_multiple_of(3) {
                node.store.note_commit(commit, berth_types::Version(commit.sequence));
            }
            let outcome = match node.store.check_link(commit, KEY, parent, head, &steps, || true) {
                Verdict::Passed(link) => {
                    if node.store.link_checked(vec![link]).unwrap().is_empty() && !node.is_damaged {
                        node.owed.insert(head);
                    }
                    Ok(())
                }
                Verdict::Failed(Violation::Conflict) => Err("conflict"),
                Verdict::Failed(Violation::Duplicate(_)) => Err("duplicate"),
                Verdict::Held => panic!("it holds a head that nobody has made"),
                Verdict::Abstains if self.is_all_known => panic!("{index} has forgotten a commit"),
                Verdict::Incomplete | Verdict::Abstains => {
                    assert_ne!(index, SOUND, "a replica that has missed nothing cannot check a commit");
                    continue;
                }
            };
            assert_eq!(outcome, expected, "replica {index} of a {:?} table", self.kind);
        }
        // Otherwise it has lost its compare-and-swap, and gives up.
        if expected.is_ok() && self.random.random_bool(0.9) {
            let (number, is_unpinned) = (self.next_sequence, false);
            self.history.push(Version {
                number,
                is_unpinned,
                head,
                rows: live,
                written,
                tombstones,
                markers,
            });
        }
    }

    fn tidy(&self, index: usize) {
        let Node { store, heard, .. } = &self.nodes[index];
        let votes = [(KEY, heard.vote)];
        for (_, manifest) in store.install_seals(&votes).unwrap() {
            self.copy_seal(SOUND, index, manifest);
        }
        store.install_seals(&votes).unwrap();
        store.compact(&votes).unwrap();
        store.collect(heard, Instant::now() + Duration::from_secs(4 * self.next_sequence));
        store.release_set_aside(votes.into_iter(), [], Instant::now() + Duration::from_secs(3600));
        store.reclaim().unwrap();
        // It fails if it meets damage.
        _ = store.update_indexes(&[]);
    }

    /// From whichever peer has it, merged in that peer's own way.
    fn pull(&mut self, index: usize) {
        let (store, head) = (&self.nodes[index].store, self.newest().head);
        let depth =
            if self.is_all_known || self.random.random_bool(0.8) { Depth::Watermark } else { Depth::Head };
        for peer in [3 - index, SOUND].map(|peer| &self.nodes[peer].store) {
            let chain = peer.chain(KEY, head, depth).filter(|_| !store.lacking([(KEY, head)]).is_empty());
            let Some(shortfall) = chain.map(|chain| store.shortfall(KEY, chain, depth)) else { continue };
            copy(peer, store, shortfall);
        }
        assert!(self.nodes[index].is_damaged || store.lacking([(KEY, head)]).is_empty(), "a repair failed");
    }

    /// Begins a seal, or has some replica build the one that has begun, and publishes it.
    fn seal(&mut self, builder: usize, purges: bool) {
        let Some(base) = self.seals.next_base else {
            self.seals.next_base = Some(self.newest().head).filter(|head| *head != Head::EMPTY);
            return;
        };
        let (store, generation) = (&self.nodes[builder].store, self.seals.generation + 1);
        match store.build_seal(&self.table, KEY.bucket, &self.seals, purges, LIMITS) {
            Ok(built) => store.keep_built(vec![built]).unwrap(),
            Err(error) => return assert!(builder != SOUND && error.code == Code::Unavailable, "{error}"),
        }
        let manifest = store.sealed(KEY, generation).last().unwrap().manifest;
        if self.copy_seal(builder, SOUND, manifest).is_some() {
            self.seals = Seals { generation, base, manifest, next_base: None };
        }
    }

    fn copy_seal(&self, from: usize, to: usize, manifest: ManifestId) -> Option<()> {
        let [peer, store] = [from, to].map(|index| &self.nodes[index].store);
        let (_, shortfall) = store.propose(vec![(KEY, peer.seal(KEY, manifest)?)]).unwrap().remove(0);
        copy(peer, store, Shortfall { links: Vec::new(), ..shortfall })
    }

    fn restart(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.store =
            Store::open(node.directory.path(), [0, 1 << 20][self.random.random_range(0..2)]).unwrap();
    }

    /// Flips a byte, or empties the disk.
    fn damage(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.owed.clear();
        if self.random.random_bool(0.3) {
            (node.directory, node.is_damaged) = (tempfile::tempdir().unwrap(), false);
            return self.restart(index);
        }
        let paths = fs::read_dir(node.directory.path()).unwrap().map(|entry| entry.unwrap().path());
        let paths = Vec::from_iter(BTreeSet::from_iter(paths.filter(|path| path.is_file())));
        let Some(path) = paths.choose(&mut self.random) else { return };
        let file = File::options().read(true).write(true).open(path).unwrap();
        let (offset, mut byte) = (self.random.random_range(0..=file.metadata().unwrap().len()), [0]);
        if file.read_exact_at(&mut byte, offset).is_ok() {
            file.write_all_at(&[!byte[0]], offset).unwrap();
            node.is_damaged = true;
        }
    }

    /// Those with ids in `range`. None if the store refuses.
    fn rows(&self, index: usize, head: Head, range: std::ops::Range<i64>) -> Option<Vec<Row>> {
        let store = &self.nodes[index].store;
        self.scan(store, store.read(KEY.table, &[(KEY.bucket, head)]).ok()?.remove(0), range, None)
    }

    fn scan(
        &self,
        store: &Arc<Store>,
        contents: Contents,
        range: std::ops::Range<i64>,
        split: Option<SkewSplit>,
    ) -> Option<Vec<Row>> {
        let [low, high] =
            [range.start, range.end - 1].map(|id| std::ops::Bound::Included(Value::Number(id.into())));
        let scan = Scan {
            table: KEY.table,
            replicated: false,
            bucket_key: None,
            columns: vec![0, 1, 2],
            buckets: BucketSet::All,
            ranges: vec![ColumnRange { column: 0, low, high }],
            definitions: self.table.definitions(0..3),
            view: None,
        };
        let mut rows = Vec::new();
        let scanner = store.scan([contents], &scan);
        for batch in split.into_iter().fold(scanner, |scanner, own| scanner.skew_split(own, &[own], &[0, 2]))
        {
            let batch =
                batch.inspect_err(|error| assert_eq!(error.code, Code::Unavailable, "{error}")).ok()?;
            let column = |at: usize| {
                batch.column(at).as_primitive::<Int64Type>().iter().map(Option::unwrap_or_default)
            };
            rows.extend(
                column(0).zip(column(1)).zip(column(2)).map(|((id, version), value)| (id, version, value)),
            );
        }
        rows.sort_unstable();
        Some(rows)
    }

    fn check(&mut self, index: usize) {
        let start = self.random.random_range(0..self.ids);
        let range = if self.random.random() { 0..self.ids } else { start..start + 1 + self.ids / 10 };
        let pinned = self.pinned();
        let older = pinned.sample(&mut self.random, 2).map(|at| &self.history[*at]);
        for Version { head, rows, .. } in older.chain(self.history.last()) {
            let expected = rows.iter().filter(|row| range.contains(&row.0));
            match self.rows(index, *head, range.clone()) {
                Some(found) => assert!(found.iter().eq(expected), "wrong rows on {index}, {:?}", self.kind),
                None => assert!(
                    !self.nodes[index].owed.contains(head),
                    "{index} lost a head that it acknowledged"
                ),
            }
        }
    }

    /// Replicas that stand on the published seal give each skew split the same rows, which add up.
    fn check_splits(&mut self) {
        let (of, range) =
            (self.random.random_range(2..5), self.random.random_range(0..self.ids) / 2..self.ids);
        let pin = *self.pinned().choose(&mut self.random).unwrap();
        let Version { head, rows, .. } = &self.history[pin];
        let splits_on = |Node { store, .. }: &Node| {
            let contents = store.read_on_seal(KEY, *head, self.seals.manifest)?;
            let split = |index| Some(SkewSplit { partition: KEY.bucket, index, of });
            (0..of).map(|index| self.scan(store, contents.clone(), range.clone(), split(index))).collect()
        };
        let found: Vec<Vec<Vec<Row>>> = self.nodes.iter().filter_map(splits_on).collect();
        for splits in &found {
            assert!(*splits == found[0], "replicas of a {:?} table split its rows differently", self.kind);
            let mut all = splits.concat();
            all.sort_unstable();
            assert!(all.iter().eq(rows.iter().filter(|row| range.contains(&row.0))), "splits do not add up");
        }
    }

    fn step(&mut self, may_damage: bool) {
        let (any, faulty) = (self.random.random_range(0..3), self.random.random_range(1..3));
        match self.random.random_range(0..26) {
            0..=7 => self.commit(),
            8 => self.unpin(),
            23 if self.has_long_pins => self.unpin(),
            9..=12 => {
                if self.random.random_bool(0.7) {
                    self.nodes[any].heard = self.catalog();
                }
                self.tidy(any);
            }
            13..=16 => self.pull(faulty),
            17 => self.restart(faulty),
            18 if may_damage => self.damage(faulty),
            19 | 20 if self.is_sealed => {
                let purges = self.random.random_bool(0.2);
                self.seal(any, purges)
            }
            21 | 22 if self.is_sealed => self.check_splits(),
            _ => self.check(any),
        }
    }

    /// Repair makes every replica whole, and upkeep leaves each few segments.
    fn settle(&mut self) {
        self.history.drain(..self.history.len() - 1);
        for index in [SOUND, 1, 2] {
            self.nodes[index].store.scrub(ScrubCursor::default(), u64::MAX);
            (self.nodes[index].heard, self.nodes[index].is_damaged) = (self.catalog(), false);
            if index != SOUND {
                self.pull(index);
            }
            (0..3).for_each(|_| self.tidy(index));
            self.restart(index);
            let Version { head, rows, .. } = self.newest();
            assert!(
                self.rows(index, *head, 0..self.ids).as_ref() == Some(rows),
                "wrong rows on {index} at rest"
            );
            let contents = self.nodes[index].store.read(KEY.table, &[(KEY.bucket, *head)]).unwrap().remove(0);
            assert_eq!(contents.rows(), rows.len() as u64);
            assert!(self.is_sealed || contents.parts().count() <= 12, "{} parts", contents.parts().count());
        }
    }
}

fn run(seed: u64, may_damage: bool) {
    run_world(World::new(seed), may_damage)
}

fn run_world(mut world: World, may_damage: bool) {
    (0..200).for_each(|_| world.step(may_damage));
    world.settle();
    // A seal that purges leaves no deleted row in any part.
    if world.seals.next_base.is_some() {
        world.seal(SOUND, false);
    }
    (0..2).for_each(|_| world.seal(SOUND, true));
    world.settle();
    for Node { store, .. } in &world.nodes {
        let contents = store.read(KEY.table, &[(KEY.bucket, world.newest().head)]).unwrap().remove(0);
        assert_eq!(contents.parts().map(|part| part.stored_rows()).sum::<u64>(), contents.rows());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(60) })]

    #[test]
    fn every_replica_has_the_same_rows_and_refuses_the_same_commits(seed: u64) {
        run(seed, false);
    }

    #[test]
    fn damage_and_empty_disks_bring_no_row_back(seed: u64) {
        run(seed, true);
    }

    #[test]
    fn old_pins_are_read_and_checked_after_the_heads_between_have_gone(seed: u64, may_damage: bool) {
        run_world(World { has_long_pins: true, is_all_known: !may_damage, ..World::new(seed) }, may_damage);
    }
}
