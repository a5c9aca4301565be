//! Measures what the metadata of a large worker costs: the time to start, and memory.
//!
//! `cargo run --release -p berth-storage --example manifests -- DIRECTORY [GIGABYTES] [FILE_MEGABYTES] [COLUMNS]`
//!
//! It seals one real file, and gives 410 replicas manifests of as many hard links to it as make up the size. Then a new
//! process starts on the folder, and looks up a row in every file.

use std::fs;
use std::ops::Bound;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use berth_storage::{Arrival, SealLimits, Store, segment};
use berth_types::hash::mix;
use berth_types::*;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Ten tables of 8,192 buckets, with three replicas on 600 workers.
const REPLICAS: u32 = 410;
const TABLE: TableId = TableId(0);
const COMMIT: CommitId = CommitId { writer: WriterId(1), sequence: 0 };
const SEGMENT_ROWS: u64 = 65_536;
const CACHE_BYTES: usize = 256 << 20;
/// Fewer than a file system allows.
const HARD_LINKS_MAX: usize = 30_000;

fn table(columns: u64) -> Table {
    Table {
        id: TABLE,
        name: "facts".into(),
        columns: (0..columns).map(|index| Column::new(format!("n{index}"), ColumnType::BigInt)).collect(),
        sort_by: vec![0],
        ..Table::default()
    }
}

/// A seal of one file, in which a value takes about a byte.
fn seal_one(directory: &Path, table: &Table, bytes: u64) -> Link {
    let (store, key) = (Store::open(directory, 0).unwrap(), ReplicaKey { table: TABLE, bucket: 0 });
    let segments = bytes.div_ceil(SEGMENT_ROWS * table.columns.len() as u64) as u32;
    for ordinal in 0..segments {
        let rows = u64::from(ordinal) * SEGMENT_ROWS..u64::from(ordinal + 1) * SEGMENT_ROWS;
        let value =
            |column: u64, row: u64| if column == 0 { row } else { mix(row << 16 | column) >> 56 } as i64;
        let column = |column| {
            Arc::new(Int64Array::from_iter_values(rows.clone().map(|row| value(column, row)))) as ArrayRef
        };
        let rows =
            RecordBatch::try_new(table.schema(), (0..table.columns.len() as u64).map(column).collect())
                .unwrap();
        let bytes = segment::encode(table, &rows).unwrap();
        store
            .stage(vec![Arrival {
                key,
                id: SegmentId::staged(COMMIT, ordinal.into()),
                commit: COMMIT,
                bytes,
            }])
            .unwrap();
    }
    store.link(COMMIT, Vec::new(), &[(key, Head::EMPTY, segments)]).unwrap();
    let seals = Seals { next_base: Some(Head::EMPTY.then(COMMIT)), ..Seals::default() };
    let limits = SealLimits { chunk_bytes: u64::MAX, ..SealLimits::within(0) };
    store.keep_built(vec![store.build_seal(table, 0, &seals, false, limits).unwrap()]).unwrap();
    store.seal(key, store.sealed(key, 1)[0].manifest).unwrap()
}

fn fill(directory: &Path, table: &Table, bytes: u64, file_bytes: u64) {
    let (first, packs) = (directory.join("first"), directory.join("packs"));
    let link = seal_one(&first, table, file_bytes);
    let manifest = link.manifest.as_deref().unwrap();
    let [file] = &manifest.files[..] else { panic!("one chunk makes one file") };
    let mut paths = fs::read_dir(&first).unwrap().map(|entry| entry.unwrap().path());
    let original = paths.find(|path| path.extension().is_some_and(|it| it == "parquet")).unwrap();
    let each = bytes.div_ceil(u64::from(file.length) * u64::from(REPLICAS));
    let files: Vec<_> =
        (0..each).map(|n| SealedFile { id: SegmentId(file.id.0 ^ u128::from(n)), ..file.clone() }).collect();
    let store = Store::open(&packs, 0).unwrap();
    let mut source = original.clone();
    for (count, (bucket, file)) in
        (0..REPLICAS).flat_map(|bucket| files.iter().map(move |file| (bucket, file))).enumerate()
    {
        if count % HARD_LINKS_MAX == HARD_LINKS_MAX - 1 {
            source = first.join(count.to_string());
            fs::copy(&original, &source).unwrap();
        }
        fs::hard_link(&source, packs.join(format!("{}-{bucket}-{:032x}.parquet", TABLE.0, file.id.0)))
            .unwrap();
    }
    let segments = files.iter().map(|file| file.id).collect();
    let link =
        Link { segments, manifest: Some(Arc::new(Manifest { files, ..manifest.clone() })), ..link.clone() };
    store
        .adopt(
            Vec::new(),
            (0..REPLICAS).map(|bucket| (ReplicaKey { table: TABLE, bucket }, link.clone())).collect(),
        )
        .unwrap();
    store.sync().unwrap();
}

fn resident_megabytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() / 1000
}

fn start(directory: &Path, table: &Table) {
    let began = Instant::now();
    let store = Store::open(&directory.join("packs"), CACHE_BYTES).unwrap();
    let heads = Vec::from_iter((0..REPLICAS).map(|bucket| (bucket, Head::EMPTY.then(COMMIT))));
    let contents = store.read(TABLE, &heads).unwrap();
    let (usage, rows) = (store.usage(), contents.iter().map(|contents| contents.rows()).sum::<u64>());
    println!(
        "{} GB in {} files, with {} million rows",
        usage.disk_bytes / 1_000_000_000,
        usage.files,
        rows / 1_000_000
    );
    println!("started in {:.2?}, with {} MB resident", began.elapsed(), resident_megabytes());

    let row = Bound::Included(Value::Number(12_345));
    let scan = Scan {
        table: TABLE,
        replicated: false,
        bucket_key: None,
        columns: vec![1],
        buckets: BucketSet::All,
        ranges: vec![ColumnRange { column: 0, low: row.clone(), high: row }],
        definitions: table.definitions([0, 1]),
        view: None,
    };
    let found: usize = store.scan(contents, &scan).map(|batch| batch.unwrap().num_rows()).sum();
    assert_eq!(found as u64, usage.files);
    let cached = store.usage().cache_bytes / 1_000_000;
    println!(
        "after a lookup in every file, {} MB resident, of which the cache has {cached}",
        resident_megabytes()
    );
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let number = |index: usize, default: u64| arguments.get(index).map_or(default, |it| it.parse().unwrap());
    let (directory, table) = (Path::new(&arguments[1]), table(number(4, 40)));
    if directory.exists() {
        return start(directory, &table);
    }
    fill(directory, &table, number(2, 4500) * 1_000_000_000, number(3, 64) * 1_000_000);
    assert!(Command::new(&arguments[0]).args(&arguments[1..]).status().unwrap().success());
}
