//! A store under commits, crashes, damage and upkeep, against a model of what each head holds.

mod sealing;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use berth_storage::{Arrival, Intent, ScrubCursor, Shortfall, Store, Vote, segment};
use berth_types::SegmentId;
use berth_types::*;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

const TABLE: TableId = TableId(0);
const BUCKETS: usize = 3;

fn key(bucket: usize) -> ReplicaKey {
    ReplicaKey { table: TABLE, bucket: bucket as u32 }
}

fn table() -> Table {
    let columns = vec![Column::new("n", ColumnType::BigInt).not_null()];
    Table { id: TABLE, columns, sort_by: vec![0], ..Table::default() }
}

fn encode(values: &[i64]) -> bytes::Bytes {
    let table = table();
    let rows =
        RecordBatch::try_new(table.schema(), vec![Arc::new(Int64Array::from(values.to_vec()))]).unwrap();
    segment::encode(&table, &rows).unwrap()
}

/// None if the store refuses.
fn values(store: &Arc<Store>, bucket: usize, head: Head) -> Option<Vec<i64>> {
    let contents = store.read(TABLE, &[(bucket as u32, head)]).ok()?;
    let scan = Scan {
        definitions: [(0, Column::new("", ColumnType::BigInt).not_null())].into(),
        table: TABLE,
        replicated: false,
        bucket_key: None,
        columns: vec![0],
        buckets: BucketSet::All,
        ranges: Vec::new(),
        view: None,
    };
    let mut values = Vec::new();
    for batch in store.scan(contents, &scan) {
        let batch = batch.inspect_err(|error| assert_eq!(error.code, Code::Unavailable, "{error}")).ok()?;
        values.extend(batch.column(0).as_primitive::<Int64Type>().values());
    }
    values.sort_unstable();
    Some(values)
}

#[derive(Clone)]
struct Catalog {
    votes: Vec<Vote>,
    lowest_open: u64,
    dropped: bool,
}

impl Catalog {
    fn keyed_votes(&self) -> Vec<(ReplicaKey, Vote)> {
        self.votes.iter().enumerate().map(|(bucket, vote)| (key(bucket), *vote)).collect()
    }
}

impl Intent for Catalog {
    fn is_dropped(&self, _: TableId) -> bool {
        self.dropped
    }
    fn vote(&self, key: ReplicaKey) -> Option<Vote> {
        self.votes.get(key.bucket as usize).copied()
    }
    fn may_still_win(&self, commit: CommitId) -> bool {
        commit.sequence >= self.lowest_open
    }
    fn read_replica_lifetime(&self, _: TableId) -> Option<Duration> {
        Some(Duration::from_secs(60))
    }
}

/// A commit whose segments are staged, and that is not yet decided.
struct Pending {
    commit: CommitId,
    bucket: usize,
    segments: Vec<Vec<i64>>,
    /// The store has acknowledged them, and nothing has damaged its disk since.
    is_owed: bool,
}

struct World {
    random: SmallRng,
    directory: TempDir,
    store: Arc<Store>,
    /// Gets every commit, and no fault.
    peer: (Arc<Store>, TempDir),
    /// For each bucket, from the watermark on: a head, its rows, and whether the store owes it.
    history: Vec<Vec<(Head, Vec<i64>, bool)>>,
    seals: [Seals; BUCKETS],
    pending: Vec<Pending>,
    next_sequence: u64,
    /// The newest that upkeep has heard of.
    heard: Catalog,
    synced: BTreeMap<PathBuf, u64>,
    /// From then on it may acknowledge a link on top of rot that it has not found yet.
    is_damaged: bool,
}

impl World {
    fn new(seed: u64) -> World {
        let (directory, peer) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        World {
            random: SmallRng::seed_from_u64(seed),
            store: Store::open(directory.path(), 0).unwrap(),
            directory,
            peer: (Store::open(peer.path(), 1 << 20).unwrap(), peer),
            history: vec![vec![(Head::EMPTY, Vec::new(), true)]; BUCKETS],
            seals: Default::default(),
            pending: Vec::new(),
            next_sequence: 0,
            heard: Catalog {
                votes: vec![Vote { head: Head::EMPTY, watermark: Head::EMPTY, ..Vote::default() }; BUCKETS],
                lowest_open: 0,
                dropped: false,
            },
            synced: BTreeMap::new(),
            is_damaged: false,
        }
    }

    fn catalog(&self) -> Catalog {
        let vote = |(history, seals): (&Vec<(Head, _, _)>, Seals)| Vote {
            head: history.last().unwrap().0,
            watermark: history[0].0,
            seals,
        };
        let lowest_open = self.pending.first().map_or(self.next_sequence, |pending| pending.commit.sequence);
        Catalog {
            votes: self.history.iter().zip(self.seals).map(vote).collect(),
            lowest_open,
            dropped: false,
        }
    }

    fn files(&self) -> BTreeMap<PathBuf, u64> {
        let entries = fs::read_dir(self.directory.path()).unwrap().map(|entry| entry.unwrap());
        entries.map(|entry| (entry.path(), entry.metadata().unwrap().len())).collect()
    }

    fn sync(&mut self) {
        self.store.sync().unwrap();
        self.synced = self.files();
    }

    fn stage(&mut self) {
        let commit = CommitId { writer: WriterId(1), sequence: self.next_sequence };
        self.next_sequence += 1;
        let random = &mut self.random;
        let (bucket, is_owed) = (random.random_range(0..BUCKETS), random.random_bool(0.9));
        let mut segment = || (0..[1, 40, 9000][random.random_range(0..3)]).map(|_| random.random()).collect();
        let segments: Vec<Vec<i64>> = (0..=commit.sequence % 2).map(|_| segment()).collect();
        let arrive = |(rows, ordinal): (&Vec<i64>, u32)| Arrival {
            key: key(bucket),
            id: SegmentId::staged(commit, ordinal.into()),
            commit,
            bytes: encode(rows),
        };
        let arrivals: Vec<_> = segments.iter().zip(0..).map(arrive).collect();
        self.peer.0.stage(arrivals.clone()).unwrap();
        if is_owed {
            self.store.stage(arrivals).unwrap();
            self.sync();
        }
        self.pending.push(Pending { commit, bucket, segments, is_owed });
    }

    /// Links a pending commit, which then wins its swap, loses it and stays pending, or is aborted.
    fn link(&mut self) {
        if self.pending.is_empty() {
            return;
        }
        let index = self.random.random_range(0..self.pending.len());
        let Pending { commit, bucket, ref segments, is_owed } = self.pending[index];
        let (parent, mut rows, parent_is_owed) = self.history[bucket].last().unwrap().clone();
        rows.extend(segments.concat());
        rows.sort_unstable();
        let link = [(key(bucket), parent, segments.len() as u32)];
        assert_eq!(self.peer.0.link(commit, Vec::new(), &link).unwrap(), []);
        let mut acknowledged = false;
        if self.random.random_bool(0.9) {
            let linked = self.store.link(commit, Vec::new(), &link).unwrap().is_empty();
            assert!(linked || !(is_owed && parent_is_owed), "refused a link whose parts it had acknowledged");
            if self.random.random_bool(0.9) {
                self.sync();
                acknowledged = linked && !self.is_damaged;
            }
        }
        match self.random.random_range(0..6) {
            0 => return,
            1 => {}
            _ => self.history[bucket].push((parent.then(commit), rows, acknowledged)),
        }
        self.pending.remove(index);
    }

    fn tidy(store: &Store, catalog: &Catalog) {
        let votes = catalog.keyed_votes();
        store.install_seals(&votes).unwrap();
        store.compact(&votes).unwrap();
        store.collect(catalog, Instant::now());
        store.release_set_aside(votes.into_iter(), [], Instant::now() + Duration::from_secs(3600));
        store.reclaim().unwrap();
    }

    fn pull(&mut self, bucket: usize, depth: Depth) {
        let head = self.history[bucket].last().unwrap().0;
        if self.store.lacking([(key(bucket), head)]).is_empty() {
            return;
        }
        let shortfall =
            self.store.shortfall(key(bucket), self.peer.0.chain(key(bucket), head, depth).unwrap(), depth);
        assert!(sealing::fetch(&self.store, &self.peer.0, key(bucket), shortfall));
        assert_eq!(self.store.lacking([(key(bucket), head)]), []);
    }

    fn restart(&mut self) {
        self.store =
            Store::open(self.directory.path(), [0, 1 << 20][self.random.random_range(0..2)]).unwrap();
        self.synced = self.files();
    }

    /// What was not synced is lost in part: cut short, and with a hole.
    fn lose_power(&mut self) {
        // A sealed file is synced before it gets its name.
        for (path, length) in self.files().into_iter().filter(|(path, _)| path.extension().unwrap() == "pack")
        {
            let synced = self.synced.get(&path).copied().unwrap_or(0);
            let file = File::options().write(true).open(path).unwrap();
            let kept = if self.random.random() { length } else { self.random.random_range(synced..=length) };
            file.set_len(kept).unwrap();
            let hole = self.random.random_range(synced..=kept);
            file.write_all_at(&vec![0; (kept - hole).min(500) as usize], hole).unwrap();
        }
        self.restart();
    }

    fn damage(&mut self) {
        let files: Vec<_> = self.files().into_iter().filter(|(_, length)| *length > 0).collect();
        let Some((path, length)) = files.get(self.random.random_range(0..=files.len())) else { return };
        let file = File::options().read(true).write(true).open(path).unwrap();
        // Often near the start, where the first listing and summary are.
        let offset = self.random.random_range(0..*length) % [200, u64::MAX][self.random.random_range(0..2)];
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ self.random.random_range(1..=255)], offset).unwrap();
        if self.random.random_bool(0.1) {
            fs::remove_file(path).unwrap();
            self.restart();
        }
        self.is_damaged = true;
        self.history.iter_mut().flatten().for_each(|(.., is_owed)| *is_owed = false);
        self.pending.iter_mut().for_each(|pending| pending.is_owed = false);
    }

    fn step(&mut self, may_damage: bool) {
        let bucket = self.random.random_range(0..BUCKETS);
        match self.random.random_range(0..20) {
            0..=4 => self.stage(),
            5..=10 => self.link(),
            11 => {
                let passed = self.random.random_range(0..self.history[bucket].len());
                self.history[bucket].drain(..passed);
            }
            12 => self.heard = self.catalog(),
            13 | 14 => {
                let before = self.files();
                World::tidy(&self.store, &self.heard);
                if before.keys().any(|path| !path.exists()) {
                    self.synced = self.files();
                }
            }
            15 => World::tidy(&self.peer.0, &self.catalog()),
            16 => self.pull(bucket, Depth::Watermark),
            17 if self.random.random() => self.restart(),
            17 => {
                // A pull is not synced, so it leaves something to tear.
                self.pull(bucket, Depth::Watermark);
                self.lose_power();
            }
            18 if may_damage => self.damage(),
            _ => self.check(bucket),
        }
    }

    fn check(&self, bucket: usize) {
        for (head, rows, is_owed) in &self.history[bucket] {
            match values(&self.store, bucket, *head) {
                Some(found) => assert!(found == *rows, "wrong rows at {head}"),
                None => assert!(!is_owed, "lost {head}, which it had acknowledged"),
            }
        }
    }

    /// Once all is decided, repair makes it whole and upkeep leaves nothing but the rows.
    fn settle(&mut self) {
        (0..BUCKETS).for_each(|bucket| self.check(bucket));
        self.pending.clear();
        self.history.iter_mut().for_each(|history| drop(history.drain(..history.len() - 1)));
        assert_eq!(self.store.scrub(ScrubCursor::default(), u64::MAX), None);
        (0..BUCKETS).for_each(|bucket| self.pull(bucket, Depth::Watermark));
        World::tidy(&self.peer.0, &self.catalog());
        self.fetch_seals(&self.catalog());
        (0..3).for_each(|_| World::tidy(&self.store, &self.catalog()));
        self.check_seals();
        let mut rows = 0;
        for bucket in 0..BUCKETS {
            let (head, expected, _) = &self.history[bucket][0];
            assert!(values(&self.store, bucket, *head).as_ref() == Some(expected));
            rows += expected.len() as u64;
        }
        let usage = self.store.usage();
        // One for each seal, and one for each tail.
        let links = |(history, seals): (&Vec<(Head, _, _)>, Seals)| {
            u64::from(seals.generation > 0) + u64::from(history[0].0 != seals.base)
        };
        assert_eq!(usage.links, self.history.iter().zip(self.seals).map(links).sum::<u64>());
        let files = self
            .seals
            .iter()
            .enumerate()
            .filter_map(|(bucket, seals)| self.store.seal(key(bucket), seals.manifest));
        assert!(
            usage.segments <= 6 * usage.links + files.map(|link| link.segments.len() as u64).sum::<u64>(),
            "{usage:?}"
        );
        assert!(usage.disk_bytes <= 20 * rows + (self.files().len() as u64 * (256 << 10)), "{usage:?}");

        World::tidy(&self.store, &Catalog { votes: Vec::new(), lowest_open: 0, dropped: true });
        let usage = self.store.usage();
        assert_eq!((usage.replicas, usage.cache_bytes, self.files().len()), (0, 0, 0));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn crashes_and_upkeep_lose_nothing_that_was_acknowledged(seed: u64) {
        let mut world = World::new(seed);
        (0..200).for_each(|_| world.step(false));
        world.settle();
    }

    #[test]
    fn damage_is_refused_and_repaired(seed: u64) {
        let mut world = World::new(seed);
        (0..200).for_each(|_| world.step(true));
        world.settle();
    }
}

#[test]
fn a_pack_that_a_power_cut_left_empty_is_deleted() {
    let mut world = World::new(3405962202054713424);
    (0..200).for_each(|_| world.step(true));
    world.settle();
}

#[test]
fn a_watermark_that_stays_leaves_every_head_readable_and_the_newest_in_few_segments() {
    let mut world = World::new(0);
    let voter = world.peer.0.clone();
    for sequence in 0..200 {
        let (commit, row) = (CommitId { writer: WriterId(1), sequence }, sequence as i64);
        let (parent, ..) = *world.history[0].last().unwrap();
        let arrival =
            Arrival { key: key(0), id: SegmentId::staged(commit, 0), commit, bytes: encode(&[row]) };
        voter.link(commit, vec![arrival], &[(key(0), parent, 1)]).unwrap();
        world.history[0].push((parent.then(commit), (0..=row).collect(), false));
        world.next_sequence += 1;
        if sequence % 2 == 1 {
            World::tidy(&voter, &world.catalog());
        }
        world.pull(0, Depth::Head);
        World::tidy(&world.store, &Catalog { votes: Vec::new(), ..world.catalog() });
    }
    for (head, rows, _) in &world.history[0] {
        assert!(values(&voter, 0, *head).as_ref() == Some(rows));
    }
    let (newest, rows, _) = world.history[0].last().unwrap();
    assert_eq!(
        voter.chain(key(0), *newest, Depth::Head).unwrap().iter().flat_map(|link| &link.segments).count(),
        1
    );
    assert!(values(&world.store, 0, *newest).as_ref() == Some(rows));
    assert!(world.store.usage().segments < 40, "a read replica keeps {:?}", world.store.usage());

    let empty = tempfile::tempdir().unwrap();
    world.store = Store::open(empty.path(), 0).unwrap();
    world.pull(0, Depth::Watermark);
    for (head, rows, _) in &world.history[0] {
        assert!(values(&world.store, 0, *head).as_ref() == Some(rows), "a refilled voter lacks {head}");
    }
}

#[test]
fn replicas_that_compact_at_different_moments_have_the_same_segments() {
    let mut world = World::new(0);
    let stores = [world.store.clone(), world.peer.0.clone()];
    for sequence in 0..600 {
        let commit = CommitId { writer: WriterId(1), sequence };
        let (parent, ..) = *world.history[0].last().unwrap();
        let (head, bytes) = (parent.then(commit), encode(&vec![0; world.random.random_range(1..300)]));
        world.history[0].push((head, Vec::new(), false));
        let behind_watermark = world.history[0].len().saturating_sub(6);
        world.history[0].drain(..behind_watermark);
        world.next_sequence += 1;
        let is_compared = sequence % 50 == 49;
        for store in &stores {
            let arrival =
                Arrival { key: key(0), id: SegmentId::staged(commit, 0), commit, bytes: bytes.clone() };
            store.link(commit, vec![arrival], &[(key(0), parent, 1)]).unwrap();
            if is_compared || world.random.random_bool(0.3) {
                World::tidy(store, &world.catalog());
            }
        }
        if is_compared {
            let [ours, theirs] = stores
                .each_ref()
                .map(|store| store.chain(key(0), head, Depth::Head).unwrap().remove(0).segments);
            assert_eq!(BTreeSet::from_iter(ours), BTreeSet::from_iter(theirs), "after {sequence}");
        }
    }
}

#[test]
fn a_read_replica_copy_goes_only_when_idle_and_decided() {
    let world = World::new(0);
    let (commit, store) = (CommitId { writer: WriterId(1), sequence: 5 }, &world.store);
    let arrival = Arrival { key: key(0), id: SegmentId::staged(commit, 0), commit, bytes: encode(&[7]) };
    store.link(commit, vec![arrival], &[(key(0), Head::EMPTY, 1)]).unwrap();
    let remains = |lowest_open, seconds_later| {
        let now = Instant::now() + Duration::from_secs(seconds_later);
        store.collect(&Catalog { votes: Vec::new(), lowest_open, dropped: false }, now);
        store.usage().links == 1
    };
    assert!(remains(6, 30), "the assignment may predate a move to this worker");
    assert!(remains(5, 3600), "its commit may still win");
    let pinned = store.read(TABLE, &[(0, Head::EMPTY.then(commit))]).unwrap();
    assert!(!remains(6, 3600));

    store.reclaim().unwrap();
    assert_eq!(world.files().len(), 0);
    let scan = Scan {
        definitions: [(0, Column::new("", ColumnType::BigInt).not_null())].into(),
        table: TABLE,
        replicated: false,
        bucket_key: None,
        columns: vec![0],
        buckets: BucketSet::All,
        ranges: Vec::new(),
        view: None,
    };
    assert_eq!(store.scan(pinned, &scan).next().unwrap().unwrap().num_rows(), 1);
}
