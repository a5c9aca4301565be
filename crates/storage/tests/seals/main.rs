//! What a seal writes: which files, with which rows, and at what cost.

mod bitmaps;
#[path = "../support/decided.rs"]
mod decided;
mod memory;
mod outages;

use std::collections::BTreeSet;
use std::fs;
use std::ops::Bound;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Instant;

use arrow::array::{ArrayRef, AsArray, Date32Array, Int32Array, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::{Date32Type, Int64Type};
use berth_storage::{Arrival, Crew, SealLimits, Store, Vote, segment};
use berth_types::*;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tempfile::TempDir;

use self::decided::Decided;

const KEY: ReplicaKey = ReplicaKey { table: TableId(0), bucket: 0 };
const LIMITS: SealLimits = SealLimits {
    chunk_bytes: 1 << 20,
    shared_bytes: 64 << 10,
    file_bytes_max: 16 << 20,
    listed_bitmap_bytes: 0,
};

/// A day and a number, which does not compress.
type Row = (Option<i32>, i64);

/// One replica of a table that has a partition for each week, and is sorted by its numbers.
struct Bucket {
    directory: TempDir,
    store: Arc<Store>,
    table: Table,
    limits: SealLimits,
    vote: Vote,
    rows: Vec<Row>,
}

fn rows(count: usize, seed: u64, day: impl Fn(usize) -> Option<i32>) -> Vec<Row> {
    (0..count).map(|row| (day(row), hash::mix(seed << 32 | row as u64) as i64)).collect()
}

fn week(day: i32) -> i32 {
    (day + 3).div_euclid(7)
}

fn rows_in(batch: &RecordBatch) -> Vec<Row> {
    let numbers = batch.column(1).as_primitive::<Int64Type>().values().iter().copied();
    batch.column(0).as_primitive::<Date32Type>().iter().zip(numbers).collect()
}

impl Bucket {
    fn new() -> Bucket {
        let directory = tempfile::tempdir().unwrap();
        let table = Table {
            id: KEY.table,
            name: "t".into(),
            columns: vec![Column::new("day", ColumnType::Date), Column::new("n", ColumnType::BigInt)],
            sort_by: vec![1],
            partitioning: Some(TimePartitions {
                column: 0,
                interval: PartitionInterval::Week,
                retention: None,
            }),
            ..Table::default()
        };
        let store = Store::open(directory.path(), 0).unwrap();
        Bucket { directory, store, table, limits: LIMITS, vote: Vote::default(), rows: Vec::new() }
    }

    fn commit(&mut self, rows: Vec<Row>) {
        let days = Date32Array::from_iter(rows.iter().map(|row| row.0));
        self.commit_columns(vec![
            Arc::new(days),
            Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.1))),
        ]);
        self.rows.extend(rows);
    }

    fn expire(&mut self, kept_from: i32) {
        let key = Key { columns: vec![KeyColumn { position: 0, missing: None }], ..Key::of(&self.table) };
        let row =
            RecordBatch::try_from_iter([("day", Arc::new(Date32Array::from(vec![kept_from])) as ArrayRef)])
                .unwrap();
        self.link(
            segment::encode_change(&self.table, Effect { operation: Operation::Expire, key }, &row).unwrap(),
        );
        self.rows.retain(|row| row.0.is_none_or(|day| day >= kept_from));
    }

    fn commit_columns(&mut self, columns: Vec<ArrayRef>) {
        let rows = RecordBatch::try_new(self.table.schema(), columns).unwrap();
        self.link(segment::encode(&self.table, &rows).unwrap());
    }

    fn link(&mut self, bytes: bytes::Bytes) {
        let commit = CommitId { writer: WriterId(1), sequence: self.vote.head.0 };
        let arrival = Arrival { key: KEY, id: SegmentId::staged(commit, 0), commit, bytes };
        assert_eq!(self.store.link(commit, vec![arrival], &[(KEY, self.vote.head, 1)]).unwrap(), []);
        self.store.derive([KEY]);
        self.vote.head = self.vote.head.then(commit);
    }

    fn seal(&mut self) -> Arc<Manifest> {
        let begun = Seals { next_base: Some(self.vote.head), ..self.vote.seals };
        self.publish(self.store.build_seal(&self.table, 0, &begun, false, self.limits).unwrap())
    }

    fn publish(&mut self, built: berth_storage::Built) -> Arc<Manifest> {
        let (base, generation) = (self.vote.head, self.vote.seals.generation + 1);
        self.store.keep_built(vec![built]).unwrap();
        let manifest = self.store.sealed(KEY, generation)[0].manifest;
        self.vote = Vote {
            head: base,
            watermark: base,
            seals: Seals { generation, base, manifest, next_base: None },
        };
        assert_eq!(self.store.install_seals(&[(KEY, self.vote)]).unwrap(), []);
        self.tidy();
        self.store.seal(KEY, manifest).unwrap().manifest.unwrap()
    }

    fn restart(&mut self, cache_bytes: usize) {
        self.store.sync().unwrap();
        self.store = Store::open(self.directory.path(), cache_bytes).unwrap();
    }

    /// Flips a bit of the segment that has these bytes.
    fn rot(&self, segment: &[u8], offset: usize) {
        for path in fs::read_dir(self.directory.path()).unwrap().map(|entry| entry.unwrap().path()) {
            let mut file = fs::read(&path).unwrap();
            if let Some(start) = file.windows(segment.len()).rposition(|bytes| bytes == segment) {
                file[start + offset] ^= 1;
                fs::write(path, file).unwrap();
            }
        }
    }

    fn tidy(&self) {
        self.store.compact(&[(KEY, self.vote)]).unwrap();
        self.store.collect(&Decided(self.vote, None), Instant::now());
        self.store.reclaim().unwrap();
    }

    fn contents(&self) -> berth_storage::Contents {
        self.store.read(KEY.table, &[(0, self.vote.head)]).unwrap().remove(0)
    }

    fn scan(&self, contents: berth_storage::Contents, ranges: Vec<ColumnRange>) -> Result<Vec<RecordBatch>> {
        let columns = Vec::from_iter(0..self.table.columns.len());
        let definitions = self.table.definitions(columns.iter().copied());
        let scan = Scan {
            table: KEY.table,
            replicated: false,
            bucket_key: None,
            columns,
            buckets: BucketSet::All,
            ranges,
            definitions,
            view: None,
        };
        self.store.scan(vec![contents], &scan).collect()
    }

    fn check(&self) {
        let mut found =
            Vec::from_iter(self.scan(self.contents(), Vec::new()).unwrap().iter().flat_map(rows_in));
        let mut expected = self.rows.clone();
        found.sort_unstable();
        expected.sort_unstable();
        assert!(found == expected, "{} rows for {}", found.len(), expected.len());
    }

    /// Each file of its own, as another program reads it.
    fn files(&self) -> Vec<(PathBuf, Vec<Row>)> {
        let paths = fs::read_dir(self.directory.path()).unwrap().map(|entry| entry.unwrap().path());
        let read = |path: PathBuf| {
            let reader = ParquetRecordBatchReaderBuilder::try_new(fs::File::open(&path).unwrap()).unwrap();
            (path, reader.build().unwrap().flat_map(|batch| rows_in(&batch.unwrap())).collect())
        };
        paths.filter(|path| path.extension().is_some_and(|it| it == "parquet")).map(read).collect()
    }
}

#[test]
fn a_load_larger_than_a_chunk_becomes_sorted_parquet_files_of_one_partition_each() {
    let mut bucket = Bucket::new();
    for seed in 0..20 {
        bucket.commit(rows(80_000, seed, |row| (row % 3 > 0).then_some(row as i32 % 11 - 7)));
    }
    bucket.seal();
    bucket.check();
    let files = bucket.files();
    assert!((3..=48).contains(&files.len()), "{} files", files.len());
    for (_, rows) in &files {
        assert!(rows.is_sorted_by_key(|row| row.1));
        assert_eq!(BTreeSet::from_iter(rows.iter().map(|row| row.0.map(week))).len(), 1);
    }
    assert!(bucket.store.usage().disk_bytes < 1_600_000 * 10, "the tail is gone: {:?}", bucket.store.usage());
}

#[test]
fn a_load_in_no_order_of_time_ends_in_few_files_for_each_of_many_partitions() {
    let mut bucket = Bucket::new();
    for seed in 0..24 {
        bucket.commit(rows(80_000, seed, |row| (row % 50 > 0).then_some(7 * (row as i32 % 61))));
    }
    let files = bucket.seal().files.len();
    bucket.check();
    let usage = bucket.store.usage();
    assert!(files <= 5 * 61 && usage.written_bytes < 6 * usage.disk_bytes, "{files} files, {usage:?}");
}

#[test]
fn neither_a_start_nor_a_scan_of_other_partitions_touches_a_file() {
    let mut bucket = Bucket::new();
    (0..3).for_each(|number| bucket.commit(rows(90_000, number, |_| Some(7 * number as i32))));
    bucket.seal();
    for (path, _) in bucket.files().iter().filter(|(_, rows)| rows[0].0 != Some(7)) {
        fs::write(path, "").unwrap();
    }
    bucket.store = Store::open(bucket.directory.path(), 0).unwrap();
    let day = Bound::Included(Value::Number(7));
    let found =
        bucket.scan(bucket.contents(), vec![ColumnRange { column: 0, low: day.clone(), high: day }]).unwrap();
    assert_eq!(found.iter().map(RecordBatch::num_rows).sum::<usize>(), 90_000);
    assert_eq!(bucket.scan(bucket.contents(), Vec::new()).unwrap_err().code, Code::Unavailable);
}

#[test]
fn tiny_partitions_share_a_file_in_a_pack() {
    let mut bucket = Bucket::new();
    for seed in 0..30 {
        bucket.commit(rows(100, seed, |row| Some(7 * row as i32 + seed as i32)));
        assert!(bucket.seal().files.len() <= 4);
    }
    bucket.check();
    assert_eq!(bucket.store.usage().files, 0);
}

#[test]
fn late_rows_do_not_make_old_partitions_be_written_again() {
    let mut bucket = Bucket::new();
    for seed in 0..192 {
        bucket.commit(rows(12_000, seed, |row| {
            Some(7 * if row % 200 == 0 { row as i32 % 3 } else { seed as i32 / 64 })
        }));
        bucket.seal();
    }
    bucket.check();
    let (usage, files) = (bucket.store.usage(), bucket.seal().files.len());
    assert!(usage.written_bytes < 4 * usage.disk_bytes && files < 3 * (16 + 4), "{files} files, {usage:?}");
}

#[test]
fn a_load_that_is_repeated_counts_twice() {
    let mut bucket = Bucket::new();
    for _ in 0..3 {
        bucket.commit(rows(50_000, 0, |_| Some(0)));
        let manifest = bucket.seal();
        assert_eq!(
            BTreeSet::from_iter(manifest.files.iter().map(|file| file.id)).len(),
            manifest.files.len()
        );
        bucket.check();
    }
}

#[test]
fn a_scan_that_has_begun_keeps_its_files() {
    let mut bucket = Bucket::new();
    bucket.commit(rows(50_000, 0, |_| Some(0)));
    bucket.seal();
    let (begun, first) = (bucket.contents(), bucket.files().remove(0).0);
    for seed in 1..16 {
        bucket.commit(rows(50_000, seed, |_| Some(0)));
        bucket.seal();
    }
    assert_eq!(
        bucket.scan(begun, Vec::new()).unwrap().iter().map(RecordBatch::num_rows).sum::<usize>(),
        50_000
    );
    bucket.tidy();
    assert!(!first.exists());
}

#[test]
fn files_that_no_readable_link_lists_stay_while_the_replica_is_incomplete() {
    let mut bucket = Bucket::new();
    bucket.commit(rows(50_000, 0, |_| Some(0)));
    bucket.seal();
    let chain = bucket.store.chain(KEY, bucket.vote.head, Depth::Head).unwrap();
    for entry in fs::read_dir(bucket.directory.path()).unwrap().map(|entry| entry.unwrap().path()) {
        if entry.extension().is_some_and(|it| it == "pack") {
            fs::remove_file(entry).unwrap();
        }
    }
    bucket.store = Store::open(bucket.directory.path(), 0).unwrap();
    bucket.tidy();
    let shortfall = bucket.store.shortfall(KEY, chain, Depth::Head);
    for (commit, file) in shortfall.files {
        assert!(
            bucket.store.begin_download(KEY, commit, file, berth_storage::Purpose::Growth).unwrap().is_none(),
            "it is still here"
        );
    }
    bucket.store.adopt(Vec::new(), shortfall.links.into_iter().map(|link| (KEY, link)).collect()).unwrap();
    bucket.check();
}

#[test]
fn files_are_as_wide_as_their_widest_rows_and_no_wider() {
    let mut bucket = Bucket::new();
    bucket.commit(rows(10, 0, |_| Some(0)));
    let added = Column { missing: Some(Constant::Integer(7)), ..Column::new("added", ColumnType::Integer) };
    bucket.table.columns.push(added);
    bucket.commit_columns(vec![
        Arc::new(Date32Array::from(vec![0])),
        Arc::new(Int64Array::from(vec![i64::MAX])),
        Arc::new(Int32Array::from(vec![8])),
    ]);
    bucket.tidy();
    let pinned = bucket.table.clone();
    bucket.table.columns[2].kind = ColumnType::BigInt;
    assert_eq!(bucket.seal().files.len(), 1);
    bucket.table = pinned;
    let batches = bucket.scan(bucket.contents(), Vec::new()).unwrap();
    assert_eq!(batches[0].column(2).as_ref(), &Int32Array::from([vec![7; 10], vec![8]].concat()));
}

#[test]
fn an_expiry_drops_whole_files_unread_and_cuts_through_the_rest() {
    let mut bucket = Bucket::new();
    bucket.commit(rows(90_000, 0, |_| Some(-70)));
    bucket.commit(rows(900, 1, |row| (row % 9 > 0).then_some(row as i32 - 400)));
    bucket.seal();
    bucket.commit(rows(900, 2, |row| (row % 9 > 0).then_some(row as i32 - 400)));
    let (expired, _) = bucket.files().remove(0);
    fs::write(&expired, "").unwrap();
    bucket.expire(4);
    bucket.check();

    // A row that comes after it stays, whatever is merged.
    for seed in 3..8 {
        bucket.commit(rows(10, seed, |_| Some(0)));
        bucket.vote.watermark = bucket.vote.head;
        bucket.tidy();
    }
    bucket.store = Store::open(bucket.directory.path(), 0).unwrap();
    bucket.check();
    assert_eq!(bucket.seal().rows, bucket.rows.len() as u64);
    bucket.check();
    assert!(!expired.exists());
}

#[test]
fn a_bucket_with_no_row_left_is_sealed_into_no_file() {
    let mut bucket = Bucket::new();
    bucket.commit(rows(100, 0, |_| Some(0)));
    bucket.expire(4);
    assert_eq!(bucket.seal().files, []);
    bucket.store = Store::open(bucket.directory.path(), 0).unwrap();
    bucket.commit(rows(100, 1, |_| Some(4)));
    bucket.check();
}

#[test]
fn scans_of_a_large_bucket_see_few_parts_of_its_tail_and_exactly_its_rows() {
    let mut bucket = Bucket::new();
    // Rows of no day never expire, and the scans below leave them out. They make the bucket large.
    let old = vec![
        Arc::new(Date32Array::new_null(700_000)) as ArrayRef,
        Arc::new(Int64Array::from(vec![0; 700_000])),
    ];
    let old =
        segment::encode(&bucket.table, &RecordBatch::try_new(bucket.table.schema(), old).unwrap()).unwrap();
    (0..100).for_each(|_| bucket.link(old.clone()));
    let dated = ColumnRange { column: 0, low: Bound::Included(Value::Number(0)), high: Bound::Unbounded };
    let (mut heads, mut most_saved) = (Vec::new(), 0);
    for seed in 0..200 {
        bucket.commit(rows(1 + seed as usize % 5, seed, |row| Some(row as i32 + seed as i32 % 7)));
        if seed == 120 {
            bucket.expire(3);
        }
        if seed % 2 == 0 {
            bucket.tidy();
        }
        heads.push((bucket.vote.head, BTreeSet::from_iter(bucket.rows.clone())));
        for (head, expected) in heads.iter().rev().step_by(3).take(5) {
            let contents = bucket.store.read(KEY.table, &[(0, *head)]).unwrap().remove(0);
            most_saved = most_saved.max(contents.parts().count() - contents.for_scans().parts().count());
            let batches = bucket.scan(contents, vec![dated.clone()]).unwrap();
            let mut found = Vec::from_iter(batches.iter().flat_map(rows_in).filter(|row| row.0.is_some()));
            found.sort_unstable();
            assert!(found.iter().eq(expected), "after {seed}");
        }
    }
    assert!(most_saved >= 30, "{most_saved}");
}

#[test]
fn a_seal_that_is_no_longer_wanted_stops() {
    let mut bucket = Bucket::new();
    bucket.commit(rows(80_000, 0, |_| Some(0)));
    let (begun, asked) =
        (Seals { next_base: Some(bucket.vote.head), ..bucket.vote.seals }, AtomicU32::new(0));
    let build = |batches| {
        let is_wanted = || asked.fetch_add(1, Relaxed) < batches;
        asked.store(0, Relaxed);
        bucket
            .store
            .build_seal_with(&bucket.table, 0, &begun, false, LIMITS, Crew::new(&is_wanted, &|| false))
            .err()
            .map(|error| error.code)
    };
    assert_eq!(build(u32::MAX), None);
    let all = asked.load(Relaxed);
    for batches in [0, all - 1] {
        assert_eq!((build(batches), asked.load(Relaxed)), (Some(berth_types::Code::Cancelled), batches + 1));
    }
    bucket.seal();
    bucket.check();
}

/// Every fifth is NULL.
fn texts(numbers: &[i64], length: usize) -> ArrayRef {
    let text = |n: &i64| (n % 5 > 0).then(|| format!("{n:08}").repeat(length / 8));
    Arc::new(StringViewArray::from_iter(numbers.iter().map(text)))
}

/// Seals sixteen commits whose rows interleave, and returns how many files they are in then.
fn files_of_texts(rows_each: i64, length: usize) -> usize {
    let mut bucket = Bucket::new();
    bucket.table.columns.push(Column::new("text", ColumnType::Text));
    let seal = |commit| {
        let numbers = Vec::from_iter((0..rows_each).map(|row| 16 * row + commit));
        let days = Arc::new(Date32Array::from_value(0, numbers.len()));
        bucket.commit_columns(vec![
            days,
            Arc::new(Int64Array::from(numbers.clone())),
            texts(&numbers, length),
        ]);
        bucket.seal().files.len()
    };
    let files = (0..16).map(seal).last().unwrap();
    let mut found = Vec::new();
    for batch in bucket.scan(bucket.contents(), Vec::new()).unwrap() {
        let numbers = batch.column(1).as_primitive::<Int64Type>().values();
        assert!(*batch.column(2) == texts(numbers, length));
        found.extend_from_slice(numbers);
    }
    assert!(files > 1 || found.is_sorted());
    found.sort_unstable();
    assert!(found.into_iter().eq(0..16 * rows_each));
    files
}

#[test]
fn row_groups_are_merged_a_slice_at_a_time() {
    assert_eq!(files_of_texts(600, 1000), 1);
}

#[test]
fn files_with_a_row_longer_than_a_slice_are_not_merged() {
    assert_eq!(files_of_texts(5, 150_000), 16);
    assert!(files_of_texts(2, 1_200_000) >= 16);
}

#[test]
fn rows_longer_than_a_row_group_get_their_own_files_without_being_read() {
    let mut bucket = Bucket::new();
    bucket.table.columns.push(Column::new("text", ColumnType::Text));
    let days = [Some(0), Some(7), Some(7), None, Some(70), Some(7)];
    let text = |n: i64| format!("{n}{}", "x".repeat(if [1, 3, 4].contains(&n) { 17 << 20 } else { 20 }));
    bucket.commit_columns(vec![
        Arc::new(Date32Array::from_iter(days)),
        Arc::new(Int64Array::from_iter_values(0..6)),
        Arc::new(StringViewArray::from_iter_values((0..6).map(text))),
    ]);
    bucket.store.limit_rows(1 << 20);
    assert_eq!(bucket.seal().files.len(), 4);
    bucket.expire(7);
    assert_eq!(bucket.seal().rows, 5);
    bucket.expire(14);
    let manifest = bucket.seal();
    bucket.store.limit_rows(usize::MAX);

    let whole = |batch: &RecordBatch| {
        let n = rows_in(batch)[0].1;
        assert!(
            arrow::compute::cast(batch.column(2), &arrow::datatypes::DataType::Utf8View)
                .unwrap()
                .as_string_view()
                .value(0)
                == text(n)
        );
        rows_in(batch)
    };
    let expected = BTreeSet::from([(None, 3), (Some(70), 4)]);
    let scanned = bucket.scan(bucket.contents(), Vec::new()).unwrap();
    assert_eq!(BTreeSet::from_iter(scanned.iter().flat_map(rows_in)), expected);
    let files = manifest.files.iter().map(|file| bucket.store.export(KEY, file.id).unwrap());
    let batches =
        files.flat_map(|file| ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap());
    assert_eq!(BTreeSet::from_iter(batches.flat_map(|batch| whole(&batch.unwrap()))), expected);
}

#[test]
fn a_large_segment_of_one_partition_becomes_a_file_as_it_is() {
    let mut bucket = Bucket::new();
    bucket.table.primary_key = vec![0, 1];
    // Too many for one chunk, so rows that were read would make several files.
    let large = rows(LIMITS.chunk_bytes as usize / 10, 1, |row| Some(row as i32 % 3));
    let columns: Vec<ArrayRef> = vec![
        Arc::new(Date32Array::from_iter(large.iter().map(|row| row.0))),
        Arc::new(Int64Array::from_iter_values(large.iter().map(|row| row.1))),
    ];
    let batch = RecordBatch::try_new(bucket.table.schema(), columns).unwrap();
    let inserts = Effect { operation: Operation::Insert, key: Key::of(&bucket.table) };
    bucket.link(segment::encode_change(&bucket.table, inserts, &batch).unwrap());
    bucket.rows.extend(large);
    bucket.commit(rows(100, 2, |_| Some(20)));
    bucket.seal();
    bucket.check();
    let [(path, _)] = &bucket.files()[..] else { panic!("there should be one file of its own") };
    assert!(fs::read(path).unwrap() == segment::encode(&bucket.table, &batch).unwrap());
    bucket.expire(4);
    bucket.check();
}

#[test]
fn a_long_tail_is_sealed_by_as_many_threads_as_can_be_spared() {
    let mut bucket = Bucket::new();
    for seed in 0..20 {
        bucket.commit(rows(80_000, seed / 2, |row| (row % 50 > 0).then_some(7 * (row as i32 % 61))));
    }
    let (begun, asked) =
        (Seals { next_base: Some(bucket.vote.head), ..bucket.vote.seals }, AtomicU32::new(0));
    let hire = || asked.fetch_add(1, Relaxed) < 3;
    let built =
        bucket.store.build_seal_with(&bucket.table, 0, &begun, false, LIMITS, Crew::new(&|| true, &hire));
    bucket.publish(built.unwrap());
    bucket.check();
    assert_eq!(asked.into_inner(), 4);
}
