//! Keys that are found through an index. One that it wrongly called absent would be in the table twice.

use std::path::PathBuf;

use arrow::array::{BooleanArray, Date32Array, Decimal128Array, Int32Array};
use arrow::compute::cast;

use super::*;

const LOADS: u64 = 6;
const LOAD_ROWS: u64 = 30_000;

/// A key column, by how it is made from the numbers of its rows.
#[derive(Clone, Copy, Debug)]
enum Part {
    Integer,
    BigInt,
    /// Most do not fit 64 bits.
    Decimal,
    /// Some fit their views, and some do not.
    Text,
    /// These three have few values, so a key has one of the others too.
    Label,
    Date,
    Flag,
}

const KEYS: [&[Part]; 7] = [
    &[Part::Text],
    &[Part::Integer],
    &[Part::BigInt],
    &[Part::Decimal],
    &[Part::Label, Part::Integer],
    &[Part::Date, Part::Text],
    &[Part::Flag, Part::Label, Part::BigInt],
];

impl Part {
    fn values(self, numbers: &[u64]) -> ArrayRef {
        let (plain, mixed) = (numbers.iter().copied(), numbers.iter().map(|number| hash::mix(*number)));
        match self {
            Part::Integer => {
                Arc::new(Int32Array::from_iter_values(plain.map(|it| (it as i32).wrapping_mul(0x3d4d_51cb))))
            }
            Part::BigInt => Arc::new(Int64Array::from_iter_values(mixed.map(|it| it as i64))),
            Part::Decimal => {
                let values = Decimal128Array::from_iter_values(mixed.map(|it| i128::from(it as i64) * 3));
                Arc::new(values.with_precision_and_scale(30, 2).unwrap())
            }
            Part::Text => {
                let text = |(it, number): (u64, u64)| format!("{:x}-{number}", it >> (it % 2 * 48));
                Arc::new(StringViewArray::from_iter_values(mixed.zip(plain).map(text)))
            }
            Part::Label => {
                Arc::new(StringViewArray::from_iter_values(mixed.map(|it| "é".repeat(it as usize % 11))))
            }
            Part::Date => Arc::new(Date32Array::from_iter_values(mixed.map(|it| (it % 7) as i32 - 3))),
            Part::Flag => Arc::new(BooleanArray::from_iter(mixed.map(|it| Some(it % 3 == 0)))),
        }
    }
}

/// One replica. Its last column is each row's number.
struct Keyed {
    directory: TempDir,
    store: Arc<Store>,
    table: Table,
    key: &'static [Part],
    catalog: Catalog,
    commits: u64,
    live: BTreeSet<u64>,
    /// No greater number has been used.
    end: u64,
}

impl Keyed {
    /// Every load's keys are spread over those of the others.
    fn new(key: &'static [Part], is_sorted_by_key: bool) -> Keyed {
        let kinds = key.iter().map(|part| ColumnType::from_arrow(part.values(&[]).data_type()).unwrap());
        let table = Table {
            columns: kinds.chain([ColumnType::BigInt]).map(|kind| Column::new("", kind)).collect(),
            primary_key: (0..key.len()).collect(),
            ..table(Kind::Keyed, if is_sorted_by_key { (0..key.len()).collect() } else { vec![key.len()] })
        };
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), 1 << 20).unwrap();
        let (catalog, commits, live, end) = Default::default();
        let mut keyed = Keyed { directory, store, table, key, catalog, commits, live, end };
        (0..LOADS).for_each(|_| keyed.insert(LOAD_ROWS));
        keyed.update();
        keyed
    }

    fn insert(&mut self, rows: u64) {
        self.end += rows;
        self.commit(Operation::Insert, &Vec::from_iter(self.end - rows..self.end));
    }

    fn commit(&mut self, operation: Operation, numbers: &[u64]) {
        let mut columns = Vec::from_iter(self.key.iter().map(|part| part.values(numbers)));
        if operation != Operation::Delete {
            columns.push(Arc::new(Int64Array::from_iter_values(numbers.iter().map(|it| *it as i64))));
        }
        let typed = columns.iter().zip(&self.table.columns);
        let typed = typed.map(|(values, column)| ("", cast(values, &column.kind.arrow()).unwrap()));
        let effect = Effect { operation, key: Key::of(&self.table) };
        let bytes = segment::encode_change(&self.table, effect, &RecordBatch::try_from_iter(typed).unwrap());

        self.commits += 1;
        let (commit, parent) =
            (CommitId { writer: WriterId(1), sequence: self.commits }, self.catalog.vote.head);
        let (id, head) = (SegmentId::staged(commit, 0), parent.then(commit));
        self.store.stage(vec![Arrival { key: KEY, id, commit, bytes: bytes.unwrap() }]).unwrap();
        let is_duplicate = operation == Operation::Insert && numbers.iter().any(|it| self.live.contains(it));
        match self.store.check_link(commit, KEY, parent, head, &[Step { ordinal: 0, unseen: None }], || true)
        {
            Verdict::Failed(Violation::Duplicate(_)) if is_duplicate => return,
            Verdict::Passed(link) if !is_duplicate => self.store.link_checked(vec![link]).unwrap(),
            _ => panic!("a wrong verdict on {operation:?} by {:?}", self.key),
        };
        self.catalog.vote.head = head;
        match operation {
            Operation::Delete => numbers.iter().for_each(|number| _ = self.live.remove(number)),
            _ => self.live.extend(numbers),
        }
        assert_eq!(self.contents().rows(), self.live.len() as u64, "{operation:?} by {:?}", self.key);
    }

    fn contents(&self) -> Contents {
        self.store.read(KEY.table, &[(KEY.bucket, self.catalog.vote.head)]).unwrap().remove(0)
    }

    fn update(&self) {
        if let Err(error) = self.store.update_indexes(&[]) {
            assert_eq!(error.message, "a file of an index is damaged");
        }
    }

    fn runs(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.directory.path().join("indexes")).into_iter().flatten();
        Vec::from_iter(BTreeSet::from_iter(entries.map(|entry| entry.unwrap().path())))
    }

    /// Looks for absent keys until every load has been searched in vain many times over.
    fn provoke(&mut self) {
        for round in 0..60 {
            self.commit(Operation::Delete, &Vec::from_iter((0..100).map(|at| (1 << 30) + 100 * round + at)));
        }
        self.update();
    }

    fn seal(&mut self, purges: bool) {
        let Keyed { store, catalog: Catalog { vote, .. }, .. } = self;
        let (generation, seals) =
            (vote.seals.generation + 1, Seals { next_base: Some(vote.head), ..vote.seals });
        store
            .keep_built(vec![store.build_seal(&self.table, KEY.bucket, &seals, purges, LIMITS).unwrap()])
            .unwrap();
        let manifest = store.sealed(KEY, generation).last().unwrap().manifest;
        vote.seals = Seals { generation, base: vote.head, manifest, next_base: None };
        store.install_seals(&[(KEY, *vote)]).unwrap();
        self.tidy();
    }

    fn tidy(&mut self) {
        self.catalog.vote.watermark = self.catalog.vote.head;
        self.catalog.lowest_open = self.commits + 1;
        self.store.compact(&[(KEY, self.catalog.vote)]).unwrap();
        self.store.collect(&self.catalog, Instant::now() + Duration::from_secs(3600));
    }

    /// The bytes that one commit reads.
    fn cost(&mut self, numbers: impl Iterator<Item = u64>) -> u64 {
        let before = self.store.disk_load().read_bytes;
        self.commit(Operation::Upsert, &Vec::from_iter(numbers));
        self.store.disk_load().read_bytes - before
    }

    fn harm(&self, random: &mut SmallRng, foreign: &mut Vec<u8>) {
        let Some(run) = self.runs().choose(random).cloned() else { return };
        let Some(mut bytes) = fs::read(&run).ok().filter(|bytes| !bytes.is_empty()) else { return };
        let (other, at) = (std::mem::replace(foreign, bytes.clone()), random.random_range(0..bytes.len()));
        match random.random_range(0..7) {
            0 => bytes[at] ^= 1 << random.random_range(0..8),
            1 => bytes.truncate(at),
            2 => bytes[..at].fill(0),
            3 => bytes[..at / 4096 * 4096].rotate_left(if at < 4096 { 0 } else { 4096 }),
            4 => bytes.iter_mut().zip(other).take(at / 4096 * 4096).for_each(|(own, other)| *own = other),
            5 => bytes = other,
            _ => return fs::remove_file(run).unwrap(),
        }
        fs::write(run, bytes).unwrap();
    }
}

#[test]
fn every_key_of_every_type_is_found_through_its_index() {
    for (key, is_sorted_by_key) in KEYS.into_iter().flat_map(|key| [(key, true), (key, false)]) {
        let mut keyed = Keyed::new(key, is_sorted_by_key);
        keyed.provoke();
        assert!(keyed.cost(1 << 29..(1 << 29) + 1) < 16 << 10, "{key:?} has no index");
        // With keys this far apart, a neighbour's stripe seldom hides that of a key which was missed.
        (0..5).for_each(|first| _ = keyed.cost((first..keyed.end).step_by(1499)));
        (0..31).for_each(|first| _ = keyed.cost((first..keyed.end).step_by(31)));
        assert_eq!(keyed.contents().rows(), LOADS * LOAD_ROWS + 1);
    }
}

#[test]
fn no_harm_to_an_index_doubles_a_row() {
    for seed in 0..14 {
        let (mut random, mut foreign) = (SmallRng::seed_from_u64(seed), Vec::new());
        let mut keyed = Keyed::new(KEYS[seed as usize % KEYS.len()], seed % 2 == 0);
        for step in 0..150 {
            if step % 50 == 0 {
                keyed.provoke();
                assert!(!keyed.runs().is_empty());
            }
            let count = *[1, 1, 10, 10, 100, 100, 3000].choose(&mut random).unwrap();
            let numbers = BTreeSet::from_iter((0..count).map(|_| random.random_range(0..keyed.end)));
            let numbers = Vec::from_iter(numbers);
            keyed.commit(if step % 4 == 0 { Operation::Delete } else { Operation::Upsert }, &numbers);
            match random.random_range(0..30) {
                0..=5 => keyed.commit(Operation::Insert, &[random.random_range(0..keyed.end)]),
                6 | 7 => keyed.insert(count * 5),
                8..=10 => keyed.harm(&mut random, &mut foreign),
                11 => keyed.store = Store::open(keyed.directory.path(), 1 << 20).unwrap(),
                12 => keyed.seal(random.random_bool(0.3)),
                13 => {
                    let narrow = keyed.table.columns.iter_mut().filter(|it| it.kind == ColumnType::Integer);
                    narrow.for_each(|column| column.kind = ColumnType::BigInt);
                }
                14..=19 => keyed.tidy(),
                _ => keyed.update(),
            }
        }
    }
}

#[test]
fn keys_that_zones_find_get_no_index() {
    let mut world = World::new(0);
    (world.kind, world.table) = (Kind::Keyed, table(Kind::Keyed, vec![0]));
    let (store, mut parent) = (&world.nodes[SOUND].store, Head::EMPTY);
    for sequence in 0..40 {
        let first = sequence as i64 * 5000;
        let rows = Vec::from_iter((first - 10..first + 5000).map(|id| (id, 0, 1)));
        let commit = CommitId { writer: WriterId(1), sequence };
        let (id, bytes) = (SegmentId::staged(commit, 0), world.encode(Write::Upsert, &rows));
        store.link(commit, vec![Arrival { key: KEY, id, commit, bytes }], &[(KEY, parent, 1)]).unwrap();
        store.derive([KEY]);
        parent = parent.then(commit);
    }
    store.update_indexes(&[]).unwrap();
    assert_eq!(store.read(KEY.table, &[(KEY.bucket, parent)]).unwrap()[0].rows(), 200_010);
    assert!(!world.nodes[SOUND].directory.path().join("indexes").exists());
}

#[test]
fn a_purge_leaves_no_hash_of_a_deleted_key() {
    let mut keyed = Keyed::new(&[Part::Text], true);
    keyed.seal(false);
    keyed.provoke();
    let bytes = |keyed: &Keyed| keyed.runs().iter().map(|run| fs::metadata(run).unwrap().len()).sum::<u64>();
    let whole = bytes(&keyed);

    keyed.commit(Operation::Delete, &[7]);
    keyed.seal(true);
    keyed.update();
    assert_eq!(bytes(&keyed), whole, "one file of many is not worth a rewrite");
    keyed.store.sweep(KEY.table);
    keyed.update();
    assert!((whole / 2..whole).contains(&bytes(&keyed)));
    keyed.cost((0..keyed.end).step_by(997));
}
