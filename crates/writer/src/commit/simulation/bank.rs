//! Transfers, increments, claims and a feed, on one table with a primary key and on workers that are real stores.
//!
//! A transaction computes its rows from what some replica answers. The *books* instead apply what it meant, such as
//! "add one", at its place in the catalog's log. Whatever any replica ever answers must be the books at that head. So a
//! lost update, a key that is there twice and a row that comes back all show as one difference.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use berth_catalog::{BucketDelta, Change, Commit, Edit, Snapshot, TableDelta};
use berth_protocol::data::{Link, Linked, StagedSegment};
use berth_storage::segment;
use berth_types::{
    BucketSet, Column, ColumnType, CommitId, Effect, Head, Key, Operation, ReplicaKey, Result, Scan, Table,
    TableId, Version, WorkerId,
};
use rand::RngExt;
use rand::rngs::StdRng;

use super::workers::Workers;
use super::world::{BUCKETS, GROUP, WORKERS, Workload, heads};
use crate::commit::{BucketWrite, OrderedSegment, Proposal};
use crate::definition::TableSpec;

pub const TABLE: &str = "bank";
/// Ids. An account or a counter that has no row is at zero.
const ACCOUNTS: Range<i64> = 0..12;
const COUNTERS: Range<i64> = 12..14;
const PARCELS: Range<i64> = 14..30;

/// By id.
type Rows = BTreeMap<i64, i64>;

#[derive(Clone, Copy)]
enum Meaning {
    Add(i64),
    Insert(i64),
    Upsert(i64),
    Delete,
}

#[derive(Default)]
pub struct Bank {
    pub workers: Workers,
    /// What each commit means for each id.
    meanings: BTreeMap<CommitId, BTreeMap<i64, Meaning>>,
    /// The versions that running transactions have read.
    pub pins: BTreeMap<CommitId, Version>,
    books: Rows,
    books_by_head: BTreeMap<(ReplicaKey, Head), Rows>,
    /// From the watermark on.
    versions: Vec<Arc<Snapshot>>,
}

impl Bank {
    /// At the end: every voter catches up, and has the books.
    pub fn audit(&self) {
        let catalog = self.versions.last().unwrap();
        (0..WORKERS).for_each(|worker| self.workers.tidy(WorkerId(worker), catalog));
        for bucket in 0..BUCKETS {
            let voters = catalog.groups[&GROUP].map.voters(bucket);
            assert!(voters.iter().all(|voter| self.read(*voter, catalog, bucket).is_some()));
        }
        assert_eq!(self.books.range(ACCOUNTS).map(|(_, balance)| balance).sum::<i64>(), 0);
    }

    /// None if the worker refuses.
    fn read(&self, worker: WorkerId, catalog: &Snapshot, bucket: u32) -> Option<Rows> {
        let (store, (key, head)) = (self.workers.store(worker), heads(catalog, bucket)[0]);
        let scan = Scan {
            table: key.table,
            replicated: false,
            bucket_key: None,
            columns: vec![0, 1],
            buckets: BucketSet::All,
            ranges: Vec::new(),
            definitions: catalog.table(key.table)?.table.definitions(0..2),
            view: None,
        };
        let mut rows = Rows::new();
        for batch in store.scan(store.read(key.table, &[(bucket, head)]).ok()?, &scan).map(Result::unwrap) {
            let [ids, values] =
                [0, 1].map(|column| batch.column(column).as_primitive::<Int64Type>().values());
            for (id, value) in ids.iter().zip(values) {
                assert_eq!(rows.insert(*id, *value), None, "{worker} has key {id} twice");
            }
        }
        let books = self.books_by_head.get(&(key, head)).cloned().unwrap_or_default();
        assert_eq!(rows, books, "{worker} differs from the books");
        Some(rows)
    }

    fn balance(&self, catalog: &Snapshot, id: i64, random: &mut StdRng) -> i64 {
        let (bucket, worker) =
            (bucket_of(catalog.tables[TABLE].table.id, id), WorkerId(random.random_range(0..WORKERS)));
        let (key, head) = heads(catalog, bucket)[0];
        self.workers.pull(worker, key, head);
        let rows = self.read(worker, catalog, bucket).expect("some worker holds the newest head");
        rows.get(&id).copied().unwrap_or(0)
    }
}

/// Each table that takes the bank's place spreads the ids in another way.
fn bucket_of(table: TableId, id: i64) -> u32 {
    id as u32 / (table.0 % 3 + 1) % BUCKETS
}

/// One segment: what it does, its one row, and the head that it was computed from.
pub type Step = (Operation, Vec<i64>, Option<Head>);

pub fn proposal(commit: CommitId, table: &Table, steps: Vec<Step>, edits: Vec<Edit>) -> Proposal {
    let mut writes = BTreeMap::new();
    for (operation, row, read) in steps {
        let key = ReplicaKey { table: table.id, bucket: bucket_of(table.id, row[0]) };
        let (segments, unstaged) = Default::default();
        let new = BucketWrite { key, segments, needs_steps: true, unstaged, private: None };
        let write = writes.entry(key.bucket).or_insert(new);
        let column = |value: i64| ("", Arc::new(Int64Array::from(vec![value])) as ArrayRef);
        let row = RecordBatch::try_from_iter(row.into_iter().map(column)).unwrap();
        let bytes = segment::encode_change(table, Effect { operation, key: Key::of(table) }, &row);
        let ordinal = write.segments.len() as u64;
        write.segments.push(OrderedSegment { ordinal, read });
        write.unstaged.push(StagedSegment { key, ordinal, bytes: bytes.unwrap() });
    }
    let buckets = writes.keys().map(|&bucket| BucketDelta { bucket, rows: 4, bytes: 64 }).collect();
    let delta = TableDelta { table: table.id, buckets, columns: Vec::new(), deletes_at_s: None };
    let tables = Vec::from_iter((!writes.is_empty()).then_some(delta));
    let commit = Commit { id: commit, lowest_open: commit.sequence + 1, tables, edits, label: None };
    Proposal { commit: Arc::new(commit), writes: writes.into_values().collect() }
}

fn draw(random: &mut StdRng) -> BTreeMap<i64, Meaning> {
    let (number, payer) = (random.random_range(1..1000), random.random_range(ACCOUNTS));
    let payee = (payer + random.random_range(1..ACCOUNTS.end)) % ACCOUNTS.end;
    match random.random_range(0..6) {
        0 | 1 => [(payer, Meaning::Add(-number)), (payee, Meaning::Add(number))].into(),
        2 => [(random.random_range(COUNTERS), Meaning::Add(1))].into(),
        3 => [(random.random_range(PARCELS), Meaning::Insert(number))].into(),
        _ => {
            let meaning = |is_delete| if is_delete { Meaning::Delete } else { Meaning::Upsert(number) };
            (0..4).map(|_| (random.random_range(PARCELS), meaning(random.random()))).collect()
        }
    }
}

impl Workload for Bank {
    fn tables() -> Vec<TableSpec> {
        vec![TableSpec {
            name: TABLE.into(),
            columns: ["id", "value"].map(|name| Column::new(name, ColumnType::BigInt)).into(),
            primary_key: vec!["id".into()],
            buckets: Some(BUCKETS),
            ..TableSpec::default()
        }]
    }

    fn propose(&mut self, commit: CommitId, catalog: &Arc<Snapshot>, random: &mut StdRng) -> Proposal {
        let (table, meanings, mut steps) = (&catalog.tables[TABLE].table, draw(random), Vec::new());
        for (&id, meaning) in &meanings {
            let (_, head) = heads(catalog, bucket_of(table.id, id))[0];
            steps.extend(match *meaning {
                Meaning::Add(more) => {
                    let row = vec![id, self.balance(catalog, id, random) + more];
                    vec![(Operation::Delete, vec![id], Some(head)), (Operation::Insert, row, None)]
                }
                Meaning::Insert(value) => vec![(Operation::Insert, vec![id, value], None)],
                Meaning::Upsert(value) => vec![(Operation::Upsert, vec![id, value], None)],
                Meaning::Delete => vec![(Operation::Delete, vec![id], None)],
            });
        }
        self.meanings.insert(commit, meanings);
        self.pins.insert(commit, catalog.version);
        proposal(commit, table, steps, Vec::new())
    }

    fn link(&mut self, worker: WorkerId, message: Link, random: &mut StdRng) -> Linked {
        self.workers.link(worker, message, random.random_bool(0.7))
    }

    fn catch_up(&mut self, worker: WorkerId, key: ReplicaKey, head: Head) {
        assert!(self.workers.pull(worker, key, head), "no worker holds the head of {key}");
    }

    fn appended(&mut self, change: &Change, catalog: &Arc<Snapshot>) {
        self.versions.retain(|older| older.version >= catalog.watermark);
        self.versions.push(catalog.clone());
        let Change::Commit(commit) = change else { return };
        for (&id, meaning) in self.meanings.get(&commit.id).into_iter().flatten() {
            match *meaning {
                Meaning::Add(more) => *self.books.entry(id).or_default() += more,
                Meaning::Insert(value) => assert_eq!(self.books.insert(id, value), None, "key {id} is live"),
                Meaning::Upsert(value) => _ = self.books.insert(id, value),
                Meaning::Delete => _ = self.books.remove(&id),
            }
        }
        for bucket in 0..BUCKETS {
            let (key, head) = heads(catalog, bucket)[0];
            let own = self.books.iter().filter(|(id, _)| bucket_of(key.table, **id) == bucket);
            self.books_by_head.insert((key, head), own.map(|(id, value)| (*id, *value)).collect());
        }
    }

    fn upkeep(&mut self, catalog: &Arc<Snapshot>, random: &mut StdRng) -> Option<Change> {
        let (worker, bucket) = (WorkerId(random.random_range(0..WORKERS)), random.random_range(0..BUCKETS));
        self.read(worker, self.versions.get(random.random_range(0..self.versions.len().max(1)))?, bucket);
        match random.random_range(0..20) {
            0..6 => self.workers.tidy(worker, catalog),
            6..12 => {
                let (key, _) = heads(catalog, bucket)[0];
                return self.workers.seal(catalog, key, random.random_range(0..3));
            }
            12..15 => {
                let oldest = self.pins.values().copied().min().unwrap_or(catalog.version);
                return (oldest > catalog.watermark).then_some(Change::Watermark(oldest));
            }
            15 => return Some(Change::BeginPurge(catalog.tables[TABLE].table.id)),
            16 => self.workers.back_up(worker),
            17 => self.workers.restart(worker),
            _ => self.workers.lose_disk(worker, catalog, random.random()),
        }
        None
    }

    fn replace_disk(&mut self, worker: WorkerId, catalog: &Snapshot) {
        self.workers.lose_disk(worker, catalog, true);
        self.workers.tidy(worker, catalog);
    }

    fn answered(&mut self, commit: CommitId, _: &Result<Version>) {
        self.pins.remove(&commit);
    }
}
