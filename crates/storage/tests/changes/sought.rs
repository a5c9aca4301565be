//! Keys that are found by bisection. The twin is sorted by another column, and so searches for them.

use arrow::array::{Date32Array, Decimal128Array};
use arrow::compute::cast;

use super::*;

/// An account, an id, a day and a share, which are the key.
type Name = (i64, i64, i32, i128);
/// By key, a row's version and a number that no other row has.
type Rows = BTreeMap<Name, (i64, i64)>;

const VERSION: usize = 4;
const NUMBER: usize = 5;

struct Replica {
    directory: TempDir,
    store: Arc<Store>,
    table: Table,
    catalog: Catalog,
    /// Of the stores before the last restart.
    bisections: u64,
}

impl Replica {
    fn new(sort_by: Vec<usize>, version_by: Option<usize>, cache_bytes: usize) -> Replica {
        use ColumnType::*;
        let kinds = [Integer, Integer, Date, Decimal { precision: 30, scale: 2 }, BigInt, BigInt];
        let columns = kinds.map(|kind| Column::new("", kind)).into();
        let table =
            Table { columns, primary_key: vec![0, 1, 2, 3], version_by, ..table(Kind::Keyed, sort_by) };
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), cache_bytes).unwrap();
        Replica { directory, store, table, catalog: Catalog::default(), bisections: 0 }
    }

    /// False for a duplicate key.
    fn commit(&mut self, operation: Operation, rows: &Rows) -> bool {
        let shares = Decimal128Array::from_iter_values(rows.keys().map(|it| it.3));
        let columns: [ArrayRef; 6] = [
            Arc::new(Int64Array::from_iter_values(rows.keys().map(|it| it.0))),
            Arc::new(Int64Array::from_iter_values(rows.keys().map(|it| it.1))),
            Arc::new(Date32Array::from_iter_values(rows.keys().map(|it| it.2))),
            Arc::new(shares.with_precision_and_scale(30, 2).unwrap()),
            Arc::new(Int64Array::from_iter_values(rows.values().map(|it| it.0))),
            Arc::new(Int64Array::from_iter_values(rows.values().map(|it| it.1))),
        ];
        let key =
            if operation == Operation::Upsert { Key::versioned(&self.table) } else { Key::of(&self.table) };
        let typed = columns.iter().zip(&self.table.columns);
        let typed = typed.map(|(values, column)| ("", cast(values, &column.kind.arrow()).unwrap()));
        let width = if operation == Operation::Delete { VERSION } else { columns.len() };
        let batch = RecordBatch::try_from_iter(typed.take(width)).unwrap();
        let bytes = segment::encode_change(&self.table, Effect { operation, key }, &batch).unwrap();

        let Replica { store, catalog, .. } = self;
        let (commit, parent) =
            (CommitId { writer: WriterId(1), sequence: catalog.lowest_open }, catalog.vote.head);
        let (id, head) = (SegmentId::staged(commit, 0), parent.then(commit));
        catalog.lowest_open += 1;
        store.stage(vec![Arrival { key: KEY, id, commit, bytes }]).unwrap();
        match store.check_link(commit, KEY, parent, head, &[Step { ordinal: 0, unseen: None }], || true) {
            Verdict::Failed(Violation::Duplicate(_)) => return false,
            Verdict::Passed(link) => assert!(store.link_checked(vec![link]).unwrap().is_empty()),
            _ => panic!("a wrong verdict on {operation:?}"),
        }
        catalog.vote.head = head;
        true
    }

    fn seal(&mut self) {
        let Replica { store, catalog: Catalog { vote, .. }, table, .. } = self;
        let (generation, seals) =
            (vote.seals.generation + 1, Seals { next_base: Some(vote.head), ..vote.seals });
        store.keep_built(vec![store.build_seal(table, KEY.bucket, &seals, false, LIMITS).unwrap()]).unwrap();
        let manifest = store.sealed(KEY, generation).last().unwrap().manifest;
        vote.seals = Seals { generation, base: vote.head, manifest, next_base: None };
        store.install_seals(&[(KEY, *vote)]).unwrap();
    }

    fn tidy(&mut self) {
        self.catalog.vote.watermark = self.catalog.vote.head;
        self.store.compact(&[(KEY, self.catalog.vote)]).unwrap();
        self.store.collect(&self.catalog, Instant::now() + Duration::from_secs(3600));
    }

    /// Ascending.
    fn numbers(&self) -> Vec<i64> {
        let scan = Scan {
            table: KEY.table,
            replicated: false,
            bucket_key: None,
            columns: vec![NUMBER],
            buckets: BucketSet::All,
            ranges: Vec::new(),
            definitions: self.table.definitions(NUMBER..NUMBER + 1),
            view: None,
        };
        let contents = self.store.read(KEY.table, &[(KEY.bucket, self.catalog.vote.head)]).unwrap();
        let numbers = |batch: Result<RecordBatch>| {
            batch.unwrap().column(0).as_primitive::<Int64Type>().values().to_vec()
        };
        let mut all = Vec::from_iter(self.store.scan(contents, &scan).flat_map(numbers));
        all.sort_unstable();
        all
    }
}

/// One account has whole row groups, and neighbouring keys differ in any one column. Some shares do not fit 64 bits.
fn random_name(random: &mut SmallRng, is_wide: bool) -> Name {
    let account = if random.random_bool(0.6) { 7 } else { random.random_range(-40..40) };
    let id = random.random_range(0..if account == 7 { 6000 } else { 60 });
    let share = random.random_range(0..2) << if is_wide && id % 1000 == 0 { 70 } else { 0 };
    (account, id, random.random_range(-2..2), share)
}

#[test]
fn a_bisection_finds_the_rows_that_a_search_does() {
    for seed in 0..6 {
        let (mut random, mut live, mut number) = (SmallRng::seed_from_u64(seed), Rows::new(), 0);
        let (version_by, cache_bytes) =
            ((seed % 2 == 1).then_some(VERSION), [0, 256 << 10, 64 << 20][seed as usize % 3]);
        let mut twins =
            [vec![0, 1, 2, 3], vec![NUMBER]].map(|sort_by| Replica::new(sort_by, version_by, cache_bytes));
        for step in 0..120 {
            let count = if step == 0 {
                40_000
            } else {
                *[1, 1, 3, 3, 20, 20, 150, 2000].choose(&mut random).unwrap()
            };
            let row = |_| {
                number += 1;
                (random_name(&mut random, seed >= 3), (random.random_range(0..4), number))
            };
            let rows = Rows::from_iter((0..count).map(row));
            let operation =
                [Operation::Upsert, Operation::Upsert, Operation::Delete, Operation::Insert][step % 4];
            let passes = operation != Operation::Insert || rows.keys().all(|name| !live.contains_key(name));
            for (name, row) in rows.iter().filter(|_| passes) {
                match operation {
                    Operation::Delete => _ = live.remove(name),
                    _ if version_by.is_some() && live.get(name).is_some_and(|old| row.0 < old.0) => {}
                    _ => _ = live.insert(*name, *row),
                }
            }
            let chore = random.random_range(0..24);
            for replica in &mut twins {
                assert_eq!(replica.commit(operation, &rows), passes, "seed {seed}, step {step}");
                match chore {
                    0 if passes => replica.seal(),
                    1 => replica.table.columns[step % 2].kind = ColumnType::BigInt,
                    2 => replica.store.warm(&[(KEY, replica.catalog.vote)]),
                    3 => {
                        replica.bisections += replica.store.usage().bisections;
                        replica.store = Store::open(replica.directory.path(), cache_bytes).unwrap();
                    }
                    4..8 => replica.tidy(),
                    _ => {}
                }
                if step % 10 == 9 {
                    let expected = BTreeSet::from_iter(live.values().map(|row| row.1));
                    assert!(replica.numbers().into_iter().eq(expected), "seed {seed}, step {step}");
                }
            }
        }
        let [sorted, twin] = twins.map(|replica| replica.bisections + replica.store.usage().bisections);
        assert!(sorted > 100 && twin == 0, "{sorted} and {twin} bisections");
    }
}
