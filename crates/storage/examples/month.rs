//! Feeds one replica for some simulated days, with the upkeep and the seals of a real worker, and counts what it writes.
//!
//! `cargo run --release -p berth-storage --example month -- DIRECTORY [DAYS] [ROWS_PER_COMMIT] [SECONDS_PER_COMMIT] [keyed]`
//!
//! The defaults add about 150 MB a day. One row in a hundred is up to a year late. With `keyed`, they are upserts of new keys.

#[path = "../tests/support/decided.rs"]
mod decided;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray, TimestampMicrosecondArray};
use berth_storage::{Arrival, SealLimits, Store, Vote, segment};
use berth_types::hash::mix;
use berth_types::*;

use self::decided::Decided;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const KEY: ReplicaKey = ReplicaKey { table: TableId(0), bucket: 0 };
const DAY_S: u64 = 86_400;
/// 1 January 2027.
const START_S: u64 = 20_819 * DAY_S;
const UPKEEP_EVERY_S: u64 = 2;
const WATERMARK_LAG_S: u64 = 6;
/// The coordinator's defaults.
const SEAL_BYTES: u64 = 16 << 20;
const SEAL_AFTER_S: u64 = 3600;
const CACHE_BYTES: usize = 256 << 20;
const NUMBERS: u64 = 9;

fn table(is_keyed: bool) -> Table {
    let mut columns = vec![Column::new("at", ColumnType::Timestamp), Column::new("note", ColumnType::Text)];
    columns.extend((0..NUMBERS).map(|index| Column::new(format!("n{index}"), ColumnType::BigInt)));
    let primary_key = if is_keyed { vec![0, columns.len() - 1] } else { Vec::new() };
    Table {
        id: KEY.table,
        name: "events".into(),
        columns,
        sort_by: if is_keyed { primary_key.clone() } else { vec![0] },
        primary_key,
        partitioning: Some(TimePartitions { column: 0, interval: PartitionInterval::Month, retention: None }),
        ..Table::default()
    }
}

fn rows(table: &Table, second: u64, count: u64) -> RecordBatch {
    let draws = |column: u64| (0..count).map(move |row| mix(mix(second << 24 | row) ^ column));
    let time = |draw: u64| {
        let late_s = if draw.is_multiple_of(100) { (draw >> 8) % (365 * DAY_S) } else { 0 };
        ((START_S + second - late_s) * 1_000_000 + (draw >> 40) % 1_000_000) as i64
    };
    let note = |draw: u64| format!("scanned at depot {}", draw % 300);
    let mut columns: Vec<ArrayRef> = vec![
        Arc::new(TimestampMicrosecondArray::from_iter_values(draws(100).map(time))),
        Arc::new(StringViewArray::from_iter_values(draws(101).map(note))),
    ];
    // From 4 to 44 bits of each.
    let number =
        |column| Int64Array::from_iter_values(draws(column).map(|draw| (draw >> (60 - 5 * column)) as i64));
    columns.extend((0..NUMBERS).map(|column| Arc::new(number(column)) as ArrayRef));
    RecordBatch::try_new(table.schema(), columns).unwrap()
}

fn encode(table: &Table, rows: &RecordBatch) -> bytes::Bytes {
    if table.primary_key.is_empty() {
        return segment::encode(table, rows).unwrap();
    }
    segment::encode_change(table, Effect { operation: Operation::Upsert, key: Key::of(table) }, rows).unwrap()
}

fn seal(store: &Store, table: &Table, vote: &mut Vote) -> Sealed {
    let begun = Seals { next_base: Some(vote.head), ..vote.seals };
    let built = store.build_seal(table, KEY.bucket, &begun, false, SealLimits::within(256 << 20)).unwrap();
    store.keep_built(vec![built]).unwrap();
    let sealed = store.sealed(KEY, begun.generation + 1)[0];
    vote.seals =
        Seals { generation: sealed.generation, base: vote.head, manifest: sealed.manifest, next_base: None };
    store.install_seals(&[(KEY, *vote)]).unwrap();
    sealed
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let number = |index: usize, default: u64| arguments.get(index).map_or(default, |it| it.parse().unwrap());
    let (days, count, every_s) = (number(1, 30), number(2, 55), number(3, 1));
    let (store, table) =
        (Store::open(Path::new(&arguments[0]), CACHE_BYTES).unwrap(), table(arguments.len() > 4));
    let (mut vote, mut heads) = (Vote::default(), VecDeque::new());
    let (mut sent_bytes, mut seal_written_bytes, mut sealed_bytes, mut sealed_at_s) = (0, 0, 0, 0);
    let (mut parts_seen, mut looks, mut sealing) = (0, 0, Duration::ZERO);
    println!(
        "day  sent MB  on disk MB  written MB  by seals  / sent  / on disk  files  mean parts  sealing s"
    );
    for second in (every_s..=days * DAY_S).step_by(every_s as usize) {
        let commit = CommitId { writer: WriterId(1), sequence: second };
        let bytes = encode(&table, &rows(&table, second, count));
        sent_bytes += bytes.len() as u64;
        let arrival = Arrival { key: KEY, id: SegmentId::staged(commit, 0), commit, bytes };
        store.link(commit, vec![arrival], &[(KEY, vote.head, 1)]).unwrap();
        store.derive([KEY]);
        vote.head = vote.head.then(commit);
        heads.push_back((second, vote.head));
        if second % UPKEEP_EVERY_S < every_s {
            while let Some((_, head)) = heads.pop_front_if(|(at, _)| *at + WATERMARK_LAG_S <= second) {
                vote.watermark = head;
            }
            let contents = store.read(KEY.table, &[(KEY.bucket, vote.head)]).unwrap().remove(0);
            (parts_seen, looks) = (parts_seen + contents.for_scans().parts().count(), looks + 1);
            if contents.bytes() - sealed_bytes >= sealed_bytes.clamp(SEAL_BYTES / 16, SEAL_BYTES)
                || second >= sealed_at_s + SEAL_AFTER_S
            {
                let (began, before) = (Instant::now(), store.usage().written_bytes);
                (sealed_bytes, sealed_at_s) = (seal(&store, &table, &mut vote).bytes, second);
                seal_written_bytes += store.usage().written_bytes - before;
                sealing += began.elapsed();
            }
            store.compact(&[(KEY, vote)]).unwrap();
            store.collect(&Decided(vote, None), Instant::now());
            store.reclaim().unwrap();
        }
        if second % DAY_S < every_s {
            let usage = store.usage();
            let [sent, on_disk, written, by_seals] =
                [sent_bytes, usage.disk_bytes, usage.written_bytes, seal_written_bytes]
                    .map(|bytes| bytes as f64 / 1e6);
            println!(
                "{:3} {sent:8.0} {on_disk:11.0} {written:11.0} {by_seals:9.0} {:7.2} {:10.2} {:6} {:11} {:10.1}",
                second / DAY_S,
                written / sent,
                written / on_disk,
                usage.files,
                std::mem::take(&mut parts_seen) / std::mem::take(&mut looks),
                sealing.as_secs_f64(),
            );
        }
    }
}
