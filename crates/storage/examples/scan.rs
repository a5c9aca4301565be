//! Times a worker's storage under a dashboard: a few days out of two years, from every bucket.
//!
//! `cargo run --release -p berth-storage --example scan -- [buckets] [rows in each] [flushes]`

use std::ops::Bound;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::*;
use berth_storage::{Arrival, Store, Vote, segment};
use berth_types::SegmentId;
use berth_types::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const DAYS: i32 = 730;
const DAY: usize = 1;

fn table() -> Table {
    use ColumnType::*;
    let kinds =
        [BigInt, Date, Date, Text, Integer, Integer, Double, Decimal { precision: 12, scale: 2 }, Text];
    Table {
        id: TableId(0),
        name: "facts".into(),
        columns: kinds.map(|kind| Column::new("", kind)).into(),
        group: GroupId(0),
        layout: Layout::Replicated,
        sort_by: vec![DAY],
        ..Table::default()
    }
}

fn rows(table: &Table, count: usize, random: &mut SmallRng) -> RecordBatch {
    let mut draw =
        |below: i32| (0..count).map(|_| random.random_range(0..below)).collect::<Vec<_>>().into_iter();
    let status = |n| ["delivered", "in transit", "cancelled"][n as usize];
    let columns: Vec<ArrayRef> = vec![
        Arc::new(Int64Array::from_iter_values(draw(10_000_000).map(i64::from))),
        Arc::new(Date32Array::from_iter_values(draw(DAYS))),
        Arc::new(Date32Array::from_iter(draw(DAYS).map(|day| (day % 20 != 0).then_some(day)))),
        Arc::new(StringViewArray::from_iter_values(draw(3).map(status))),
        Arc::new(Int32Array::from_iter_values(draw(300))),
        Arc::new(Int32Array::from_iter_values(draw(40))),
        Arc::new(Float64Array::from_iter_values(draw(100_000).map(f64::from))),
        Arc::new(
            Decimal128Array::from_iter_values(draw(9_000_000).map(i128::from))
                .with_data_type(table.columns[7].kind.arrow()),
        ),
        Arc::new(StringViewArray::from_iter_values(draw(400_000).map(|n| format!("Customer number {n}")))),
    ];
    RecordBatch::try_new(table.schema(), columns).unwrap()
}

fn between(column: usize, low: i32, high: i32) -> ColumnRange {
    let bound = |value: i32| Bound::Included(Value::Number(value.into()));
    ColumnRange { column, low: bound(low), high: bound(high) }
}

/// Prints the median of `runs`, for each of `buckets`.
fn time(what: &str, buckets: u32, runs: i32, mut work: impl FnMut(i32) -> usize) {
    let mut timings: Vec<_> = (0..runs)
        .map(|run| (Instant::now(), work(run)))
        .map(|(start, rows)| (start.elapsed(), rows))
        .collect();
    timings.sort();
    let (elapsed, rows) = timings[timings.len() / 2];
    let each_us = elapsed.as_secs_f64() * 1e6 / f64::from(buckets);
    println!("{what:<44} {each_us:>9.3} us a bucket {:>8.1} rows a bucket", rows as f64 / f64::from(buckets));
}

fn load(store: &Store, table: &Table, buckets: u32, rows_each: usize, flushes: u32) -> Head {
    let commit = CommitId { writer: WriterId(1), sequence: 1 };
    let key = |bucket| ReplicaKey { table: table.id, bucket };
    let mut random = SmallRng::seed_from_u64(1);
    for flush in 0..flushes {
        let batches: Vec<_> =
            (0..buckets).map(|_| rows(table, rows_each / flushes as usize, &mut random)).collect();
        let (id, mut arrivals) = (SegmentId::staged(commit, flush.into()), Vec::new());
        let mut encode = |_| {
            let encoded = batches.iter().map(|batch| segment::encode(table, batch).unwrap());
            arrivals.extend(encoded.zip(0..).map(|(bytes, bucket)| Arrival {
                key: key(bucket),
                id,
                commit,
                bytes,
            }));
            batches.iter().map(RecordBatch::num_rows).sum()
        };
        if flush == 0 {
            time("encode", buckets, 1, encode)
        } else {
            _ = encode(0)
        }
        store.stage(arrivals).unwrap();
    }
    let links: Vec<_> = (0..buckets).map(|bucket| (key(bucket), Head::EMPTY, flushes)).collect();
    assert_eq!(store.link(commit, Vec::new(), &links).unwrap(), []);
    let head = Head::EMPTY.then(commit);
    let votes: Vec<_> =
        (0..buckets).map(|bucket| (key(bucket), Vote { head, watermark: head, ..Vote::default() })).collect();
    time("compact", buckets, 1, |_| usize::from(store.compact(&votes).unwrap()));
    store.reclaim().unwrap();
    head
}

fn main() {
    let argument =
        |position, default: u32| std::env::args().nth(position).map_or(default, |text| text.parse().unwrap());
    let (buckets, rows_each, flushes) = (argument(1, 8192), argument(2, 1200) as usize, argument(3, 4));
    let (table, directory) = (table(), tempfile::tempdir().unwrap());
    let open = || Store::open(directory.path(), 16 << 30).unwrap();
    let head = load(&open(), &table, buckets, rows_each, flushes);
    let store = open();
    let heads: Vec<_> = (0..buckets).map(|bucket| (bucket, head)).collect();

    let scan_in = |store: &Arc<Store>, what, runs, columns: &[usize], days: i32, more: &[ColumnRange]| {
        time(what, buckets, runs, |run| {
            // Half of them end in the last 12 days, and all in the last 150.
            let age = 150f64.powf(f64::from(run * 37 % 101) / 101.0) as i32;
            let first = (DAYS - days - age).max(0);
            let ranges = [&[between(DAY, first, first + days - 1)], more].concat();
            let scan = Scan {
                definitions: table.definitions(0..table.columns.len()),
                table: table.id,
                replicated: false,
                bucket_key: None,
                columns: columns.into(),
                buckets: BucketSet::All,
                ranges,
                view: None,
            };
            store
                .scan(store.read(table.id, &heads).unwrap(), &scan)
                .map(|batch| batch.unwrap().num_rows())
                .sum()
        })
    };
    let scan = |what, runs, columns: &[usize], days, more: &[ColumnRange]| {
        scan_in(&store, what, runs, columns, days, more)
    };
    for (what, share) in [("no cache", 0.0), ("a cache of 5%", 0.05), ("a cache of 15%", 0.15)] {
        let small =
            Store::open(directory.path(), (store.usage().disk_bytes as f64 * share) as usize).unwrap();
        scan_in(&small, what, 303, &[DAY, 3, 5, 6], 30, &[]);
    }
    time("read", buckets, 101, |_| store.read(table.id, &heads).unwrap().len());
    scan("cold: 30 days, 4 columns", 1, &[DAY, 3, 5, 6], 30, &[]);
    let votes: Vec<_> = heads
        .iter()
        .map(|&(bucket, head)| {
            (ReplicaKey { table: table.id, bucket }, Vote { head, watermark: head, ..Vote::default() })
        })
        .collect();
    time("warm the other 5 columns", buckets, 1, |_| {
        store.warm(&votes);
        0
    });
    scan("30 days, no column", 101, &[], 30, &[]);
    scan("30 days, 4 columns", 101, &[DAY, 3, 5, 6], 30, &[]);
    scan("7 days, 4 numbers", 101, &[0, DAY, 4, 7], 7, &[]);
    scan("30 days, dates with NULLs", 101, &[2], 30, &[]);
    scan("30 days, short strings", 101, &[3], 30, &[]);
    scan("30 days, long strings", 101, &[8], 30, &[]);
    scan("30 days, 4 columns, 1 in 300 wanted", 101, &[0, DAY, 4, 7], 30, &[between(4, 7, 7)]);
    scan("30 days, 4 columns, 1 in 6 wanted", 101, &[0, DAY, 4, 7], 30, &[between(4, 0, 49)]);
    scan("30 days, 4 columns, 9 in 10 wanted", 101, &[0, DAY, 4, 7], 30, &[between(4, 0, 269)]);
    scan("all days, 4 columns", 11, &[DAY, 3, 5, 6], DAYS, &[]);
    let (usage, rows) = (store.usage(), f64::from(buckets) * rows_each as f64);
    let arrow: u64 = store.read(table.id, &heads).unwrap().iter().map(|contents| contents.bytes()).sum();
    let [disk, cache, arrow] = [usage.disk_bytes, usage.cache_bytes, arrow].map(|bytes| bytes as f64 / rows);
    println!("bytes a row: {disk:.1} on disk, {cache:.1} in cache, {arrow:.1} as Arrow");
}
