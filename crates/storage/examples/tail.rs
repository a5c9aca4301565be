//! Measures what a feed's tail costs the scans of large buckets, with memtables and without.
//!
//! `cargo run --release -p berth-storage --example tail -- DIRECTORY [ROWS_PER_COMMIT] [RECENT_ROWS] [COMMITS]`
//!
//! Each bucket has a gigabyte of old rows, which are one segment staged many times, and some recent ones. Then every
//! bucket gets a commit each simulated second, and dashboards read six columns of all that is recent.

use std::ops::{Bound, Range};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use berth_storage::{Arrival, Contents, Store, Vote, segment};
use berth_types::hash::mix;
use berth_types::*;
use bytes::Bytes;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TABLE: TableId = TableId(0);
/// As many as a worker has of one table.
const BUCKETS: u32 = 42;
const COLUMNS: u64 = 64;
const OLD_SEGMENTS: usize = 64;
const OLD_ROWS: u64 = 32_768;
const SCANS_A_SECOND: u32 = 4;

fn encode(table: &Table, times: Range<u64>) -> Bytes {
    let value = |column: u64, time: u64| match column {
        0 => time as i64,
        _ if time < OLD_ROWS => 0,
        _ => (mix(time << 8 | column) >> 52) as i64,
    };
    let column = |column| {
        Arc::new(Int64Array::from_iter_values(times.clone().map(|time| value(column, time)))) as ArrayRef
    };
    let rows = RecordBatch::try_new(table.schema(), (0..COLUMNS).map(column).collect()).unwrap();
    segment::encode(table, &rows).unwrap()
}

fn commit(store: &Store, parent: Head, segments: &[Bytes]) -> Head {
    let commit = CommitId { writer: WriterId(1), sequence: parent.0 ^ hash::bytes(&segments[0]) };
    for key in keys() {
        let arrival = |(bytes, ordinal): (&Bytes, u32)| Arrival {
            key,
            id: SegmentId::staged(commit, ordinal.into()),
            commit,
            bytes: bytes.clone(),
        };
        let arrivals = segments.iter().zip(0..).map(arrival).collect();
        store.link(commit, arrivals, &[(key, parent, segments.len() as u32)]).unwrap();
    }
    parent.then(commit)
}

fn keys() -> impl Iterator<Item = ReplicaKey> {
    (0..BUCKETS).map(|bucket| ReplicaKey { table: TABLE, bucket })
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let number = |index: usize, default: u64| arguments.get(index).map_or(default, |it| it.parse().unwrap());
    let (each, recent, commits) = (number(1, 4), number(2, 10_000), number(3, 1024));
    let columns = (0..COLUMNS).map(|index| Column::new(format!("n{index}"), ColumnType::BigInt)).collect();
    let table = Table { id: TABLE, columns, sort_by: vec![0], ..Table::default() };
    let scan = Scan {
        table: TABLE,
        replicated: false,
        bucket_key: None,
        columns: (1..6).collect(),
        buckets: BucketSet::All,
        ranges: vec![ColumnRange {
            column: 0,
            low: Bound::Included(Value::Number(OLD_ROWS.into())),
            high: Bound::Unbounded,
        }],
        definitions: table.definitions(0..6),
        view: None,
    };
    let store = Store::open(Path::new(&arguments[0]), 4 << 30).unwrap();
    let old = commit(&store, Head::EMPTY, &vec![encode(&table, 0..OLD_ROWS); OLD_SEGMENTS]);
    let read = |head| store.read(TABLE, &Vec::from_iter((0..BUCKETS).map(|bucket| (bucket, head)))).unwrap();

    // The same old and recent rows, and half of the feed's, as if they had been loaded at once.
    let (first, at_rest_rows) = (OLD_ROWS + recent, recent + each * commits / 2);
    let at_rest = read(commit(&store, old, &[encode(&table, OLD_ROWS..OLD_ROWS + at_rest_rows)]));
    let mut head = commit(&store, old, &[encode(&table, OLD_ROWS..first)]);
    let base = head;
    let (mut times, mut parts, mut upkeep) = ([const { Vec::new() }; 3], [0; 3], Duration::ZERO);
    for second in 0..commits {
        let watermark = head;
        head = commit(&store, head, &[encode(&table, first + second * each..first + (second + 1) * each)]);
        if second % 2 == 1 {
            let vote = Vote { head: watermark, watermark, seals: Seals { base, ..Seals::default() } };
            let began = Instant::now();
            store.compact(&Vec::from_iter(keys().map(|key| (key, vote)))).unwrap();
            upkeep += began.elapsed();
        }
        let with = read(head);
        let without = Vec::from_iter(with.iter().map(|bucket| Contents::of(bucket.parts().cloned())));
        let fed_rows = recent + (second + 1) * each;
        for (way, (buckets, rows)) in
            [(at_rest.clone(), at_rest_rows), (without, fed_rows), (with, fed_rows)].into_iter().enumerate()
        {
            parts[way] += buckets[0].for_scans().parts().count() - OLD_SEGMENTS;
            let (buckets, began) = (Arc::<[Contents]>::from(buckets), Instant::now());
            for _ in 0..SCANS_A_SECOND {
                let found: usize =
                    store.scan(buckets.clone(), &scan).map(|batch| batch.unwrap().num_rows()).sum();
                assert_eq!(found as u64, rows * u64::from(BUCKETS));
            }
            times[way].push(began.elapsed() / (SCANS_A_SECOND * BUCKETS));
        }
    }
    for ((way, mut times), parts) in
        ["at rest", "without memtables", "with memtables"].into_iter().zip(times).zip(parts)
    {
        times.sort_unstable();
        println!(
            "{way:18} {:4} parts, a median of {:.1?} for a bucket's scan",
            parts as u64 / commits,
            times[times.len() / 2]
        );
    }
    println!("compaction took {:.1?} a second for each replica", upkeep / (commits as u32 * BUCKETS));
}
