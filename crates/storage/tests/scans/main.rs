//! What is scanned is what was stored, for every type, with any ranges and any cache.

mod files;
mod first_format;
mod indexes;
mod joining;
mod pushdown;

use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use arrow::array::*;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use berth_storage::{Arrival, Contents, Store, Vote, segment};
use berth_types::SegmentId;
use berth_types::*;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const KINDS: [ColumnType; 15] = [
    ColumnType::Boolean,
    ColumnType::SmallInt,
    ColumnType::Integer,
    ColumnType::BigInt,
    ColumnType::Real,
    ColumnType::Double,
    ColumnType::Decimal { precision: 5, scale: 2 },
    ColumnType::Decimal { precision: 18, scale: 0 },
    ColumnType::Decimal { precision: 38, scale: 10 },
    ColumnType::Decimal { precision: 1, scale: 0 },
    ColumnType::Decimal { precision: 19, scale: 19 },
    ColumnType::Text,
    ColumnType::Date,
    ColumnType::Timestamp,
    ColumnType::TimestampTz,
];
const COMMIT: CommitId = CommitId { writer: WriterId(1), sequence: 1 };

type Row = Vec<Option<Value>>;

/// `spread` chooses how many bits vary, so that every width in the cache is met.
fn value(kind: ColumnType, spread: u32, random: &mut SmallRng) -> Value {
    let (least, greatest): (i128, i128) = match kind {
        ColumnType::Text => {
            let prefix =
                ["", "é", "twelve bytes", "the same for more than sixteen bytes"][random.random_range(0..4)];
            return Value::Text(format!("{prefix}{}", "ab".repeat(random.random_range(0..=spread as usize))));
        }
        ColumnType::Boolean => (0, 1),
        ColumnType::SmallInt => (i16::MIN.into(), i16::MAX.into()),
        ColumnType::Integer | ColumnType::Date | ColumnType::Real => (i32::MIN.into(), i32::MAX.into()),
        ColumnType::Decimal { precision, .. } => {
            (1 - 10i128.pow(precision.into()), 10i128.pow(precision.into()) - 1)
        }
        _ => (i64::MIN.into(), i64::MAX.into()),
    };
    Value::Number((random.random::<i128>() >> (127 - spread)).clamp(least, greatest))
}

fn array(kind: ColumnType, values: Vec<Option<&Value>>) -> ArrayRef {
    let numbers =
        values.iter().map(|value| if let Some(Value::Number(number)) = value { Some(*number) } else { None });
    let texts =
        values.iter().map(|value| if let Some(Value::Text(text)) = value { Some(text) } else { None });
    let integers = || Int64Array::from_iter(numbers.clone().map(|number| number.map(|number| number as i64)));
    match kind {
        ColumnType::Text => Arc::new(StringViewArray::from_iter(texts)),
        ColumnType::Decimal { .. } => {
            Arc::new(Decimal128Array::from_iter(numbers).with_data_type(kind.arrow()))
        }
        // Any bits at all, so NaNs and infinities too.
        ColumnType::Real => {
            Arc::new(Float32Array::from_iter(numbers.map(|bits| Some(f32::from_bits(bits? as u32)))))
        }
        ColumnType::Double => {
            Arc::new(Float64Array::from_iter(numbers.map(|bits| Some(f64::from_bits(bits? as u64)))))
        }
        ColumnType::Date => cast(&cast(&integers(), &DataType::Int32).unwrap(), &kind.arrow()).unwrap(),
        _ => cast(&integers(), &kind.arrow()).unwrap(),
    }
}

fn batch(table: &Table, rows: &[&Row]) -> RecordBatch {
    let column = |(index, column): (usize, &Column)| {
        array(column.kind, rows.iter().map(|row| row[index].as_ref()).collect())
    };
    RecordBatch::try_new(table.schema(), table.columns.iter().enumerate().map(column).collect()).unwrap()
}

/// Sorted, in a form that compares bit for bit.
fn comparable(batches: impl Iterator<Item = RecordBatch>) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    for batch in batches {
        if batch.num_columns() == 0 {
            all.resize(all.len() + batch.num_rows(), Vec::new());
            continue;
        }
        batch.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
        let fields =
            batch.columns().iter().map(|column| SortField::new(column.data_type().clone())).collect();
        let rows = RowConverter::new(fields).unwrap().convert_columns(batch.columns()).unwrap();
        all.extend(rows.iter().map(|row| row.data().to_vec()));
    }
    all.sort();
    all
}

fn includes(all: &[Vec<u8>], some: &[Vec<u8>]) -> bool {
    let mut all = all.iter();
    some.iter().all(|row| all.any(|other| other == row))
}

fn table(columns: Vec<Column>, sort_by: Vec<usize>) -> Table {
    Table {
        id: TableId(3),
        name: String::new(),
        columns,
        group: GroupId(0),
        layout: Layout::Replicated,
        sort_by,
        ..Table::default()
    }
}

fn scan_of(table: &Table, columns: Vec<usize>, ranges: Vec<ColumnRange>) -> Scan {
    let definitions = table.definitions(0..table.columns.len());
    Scan {
        table: table.id,
        definitions,
        replicated: false,
        bucket_key: None,
        columns,
        buckets: BucketSet::All,
        ranges,
        view: None,
    }
}

/// As one segment of an empty bucket.
fn store_whole(store: &Store, table: &Table, bucket: Bucket, rows: &RecordBatch) -> (Bucket, Head) {
    let (key, id) = (ReplicaKey { table: table.id, bucket }, SegmentId::staged(COMMIT, 0));
    store
        .stage(vec![Arrival { key, id, commit: COMMIT, bytes: segment::encode(table, rows).unwrap() }])
        .unwrap();
    store.link(COMMIT, Vec::new(), &[(key, Head::EMPTY, 1)]).unwrap();
    (bucket, Head::EMPTY.then(COMMIT))
}

struct Fixture {
    table: Table,
    rows: Vec<Row>,
    spreads: Vec<u32>,
    heads: Vec<(Bucket, Head)>,
}

fn fill(store: &Store, random: &mut SmallRng, most_rows: usize) -> Fixture {
    let column = |_| Column::new("", KINDS[random.random_range(0..KINDS.len())]);
    let columns: Vec<_> = (0..4).map(column).collect();
    let sort_by = (0..random.random_range(0..3)).collect();
    let table = table(columns, sort_by);
    let spreads: Vec<u32> =
        (0..4).map(|_| [1, 7, 8, 15, 31, 40, 64, 127][random.random_range(0..8)]).collect();
    let (mut rows, mut heads) = (Vec::new(), Vec::new());
    for bucket in 0..random.random_range(1..4) {
        let (key, count) = (ReplicaKey { table: table.id, bucket }, random.random_range(1..4));
        for ordinal in 0..count {
            let (first, null_share) = (rows.len(), [0.0, 0.0, 0.2, 1.0][random.random_range(0..4)]);
            for _ in 0..random.random_range(0..=most_rows) >> random.random_range(0..3) {
                let cell = |(column, &spread): (&Column, &u32)| {
                    (!random.random_bool(null_share)).then(|| value(column.kind, spread, random))
                };
                rows.push(table.columns.iter().zip(&spreads).map(cell).collect());
            }
            let own = batch(&table, &rows[first..].iter().collect::<Vec<_>>());
            let bytes = match random.random_bool(0.2) {
                true => first_format::encode(&table, &own),
                false => segment::encode(&table, &own).unwrap(),
            };
            store
                .stage(vec![Arrival {
                    key,
                    id: SegmentId::staged(COMMIT, ordinal.into()),
                    commit: COMMIT,
                    bytes,
                }])
                .unwrap();
        }
        assert_eq!(store.link(COMMIT, Vec::new(), &[(key, Head::EMPTY, count)]).unwrap(), []);
        heads.push((bucket, Head::EMPTY.then(COMMIT)));
        if random.random() {
            let head = Head::EMPTY.then(COMMIT);
            store.compact(&[(key, Vote { head, watermark: head, ..Vote::default() })]).unwrap();
        }
    }
    Fixture { table, rows, spreads, heads }
}

fn random_range(fixture: &Fixture, random: &mut SmallRng) -> Option<ColumnRange> {
    let column = random.random_range(0..4) >> random.random_range(0..2);
    let kind = fixture.table.columns[column].kind;
    let mut bound = || {
        let stored = fixture
            .rows
            .get(random.random_range(0..=2 * fixture.rows.len()))
            .and_then(|row| row[column].clone());
        let value = stored.unwrap_or_else(|| value(kind, fixture.spreads[column], random));
        [Bound::Included(value.clone()), Bound::Excluded(value), Bound::Unbounded][random.random_range(0..3)]
            .clone()
    };
    let (low, high) = (bound(), bound());
    let high = if random.random_bool(0.2) { low.clone() } else { high };
    (!matches!(kind, ColumnType::Real | ColumnType::Double)).then_some(ColumnRange { column, low, high })
}

fn random_runtime_filter(
    fixture: &Fixture,
    columns: &[usize],
    column: usize,
    random: &mut SmallRng,
) -> Option<RuntimeFilter> {
    use ColumnType::*;
    let kind = fixture.table.columns[columns[column]].kind;
    if !matches!(kind, SmallInt | Integer | BigInt | Date | Timestamp | TimestampTz | Text) || random.random()
    {
        return None;
    }
    if kind == Text && random.random() {
        return Some(RuntimeFilter { column, test: Test::Text(TextTest::new(|text| text.len() % 3 == 0)) });
    }
    let share = random.random_range(0.0..1.0);
    let values = fixture.rows.iter().filter_map(|row| row[columns[column]].as_ref());
    let keys = values.filter(|_| random.random_bool(share * share)).map(key);
    let keys = KeySet::of(&keys.collect::<Vec<_>>())?;
    if kind == Text || random.random() {
        return Some(RuntimeFilter { column, test: Test::Among(keys.into()) });
    }
    if random.random() {
        return Some(RuntimeFilter { column, test: Test::Between(keys.least()..=keys.greatest()) });
    }
    let cutoff = Cutoff::new(random.random(), random.random());
    cutoff.narrow(keys.least()..=keys.greatest());
    Some(RuntimeFilter { column, test: Test::Cutoff(cutoff.into()) })
}

fn key(value: &Value) -> i64 {
    match value {
        Value::Number(number) => *number as i64,
        Value::Text(text) => {
            fingerprint(text_hashes(&StringViewArray::from_iter_values([text])).next().unwrap()).into()
        }
    }
}

fn passes(value: &Option<Value>, test: &Test) -> bool {
    match (value, test) {
        (Some(value), Test::Among(keys)) => {
            keys.listed().map_or_else(|| keys.tester()(key(value)), |keys| keys.contains(&key(value)))
        }
        (Some(Value::Text(text)), Test::Text(test)) => test.passes(text.as_bytes()),
        (Some(Value::Number(key)), Test::Cutoff(cutoff)) => {
            cutoff.range().is_none_or(|range| range.contains(&(*key as i64)))
        }
        (Some(Value::Number(key)), Test::Between(range)) => range.contains(&(*key as i64)),
        _ => matches!(test, Test::Cutoff(cutoff) if cutoff.nulls_first || cutoff.range().is_none()),
    }
}

fn check(seed: u64, most_rows: usize) {
    let (random, directory) = (&mut SmallRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
    let cache_bytes = [0, 3000, 1 << 30][random.random_range(0..3)];
    let mut store = Store::open(directory.path(), cache_bytes).unwrap();
    let fixture = fill(&store, random, most_rows);
    // That empties the kernel's cache, so that the scans must wait for the disk.
    if most_rows > 200 && random.random() {
        store.sync().unwrap();
        store = Store::open(directory.path(), cache_bytes).unwrap();
    }
    let Fixture { table, rows, heads, .. } = &fixture;
    store
        .update_indexes(&Vec::from_iter((0..4).filter(|_| random.random()).map(|column| (table.id, column))))
        .unwrap();
    for _ in 0..6 {
        let columns: Vec<usize> = (0..random.random_range(0..5)).map(|_| random.random_range(0..4)).collect();
        let ranges: Vec<_> =
            (0..random.random_range(0..3)).filter_map(|_| random_range(&fixture, random)).collect();
        let within = |row: &Row, range: &ColumnRange| {
            row[range.column]
                .as_ref()
                .is_some_and(|value| (range.low.as_ref(), range.high.as_ref()).contains(value))
        };
        let runtime_filters: Vec<_> = (0..columns.len())
            .filter_map(|column| random_runtime_filter(&fixture, &columns, column, random))
            .collect();
        let passes = |row: &Row, runtime_filter: &RuntimeFilter| {
            passes(&row[columns[runtime_filter.column]], &runtime_filter.test)
        };
        let select = |ranges: &[&ColumnRange], runtime_filters: &[RuntimeFilter]| {
            let rows = rows.iter().filter(|row| ranges.iter().all(|range| within(row, range)));
            let rows: Vec<&Row> = rows
                .filter(|row| runtime_filters.iter().all(|runtime_filter| passes(row, runtime_filter)))
                .collect();
            comparable([batch(table, &rows).project(&columns).unwrap()].into_iter())
        };
        let all = ranges.iter().collect::<Vec<_>>();
        let (least, most) = (select(&all, &runtime_filters), select(&all, &[]));

        let scan = scan_of(table, columns.clone(), ranges);
        let batches = store
            .scan(store.read(table.id, heads).unwrap(), &scan)
            .through(runtime_filters)
            .map(Result::unwrap);
        let found = comparable(batches.inspect(|batch| assert!((1..=8192).contains(&batch.num_rows()))));
        assert!(includes(&found, &least), "rows are missing from {scan:?} of {table:?}");
        assert!(includes(&most, &found), "rows are made up, or were not skipped, in {scan:?} of {table:?}");
        assert!(store.usage().cache_bytes <= cache_bytes as u64);
    }
}

/// A replica that has all the rows in one segment, and in another order, must deal them alike.
fn check_skew_splits(seed: u64, most_rows: usize) {
    let (random, directory) = (&mut SmallRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
    let store = Store::open(directory.path(), 1 << 30).unwrap();
    let Fixture { table, rows, heads, .. } = fill(&store, random, most_rows);
    let all = batch(&table, &rows.iter().rev().collect::<Vec<_>>());
    let merged_head = store_whole(&store, &table, 9, &all);

    let scan = scan_of(&table, vec![0, 1, 2, 3], Vec::new());
    let (by, of) = ([random.random_range(0..4), random.random_range(0..4)], random.random_range(1..7));
    let mut on_workers: [Vec<SkewSplit>; 3] = Default::default();
    (0..of)
        .for_each(|index| on_workers[random.random_range(0..3)].push(SkewSplit { partition: 0, index, of }));
    let mut found = Vec::new();
    for siblings in &on_workers {
        let read = |heads: &[_], own: SkewSplit, siblings: &[_]| {
            // Only some siblings read in the order of a top N.
            let top = RuntimeFilter { column: 0, test: Test::Cutoff(Cutoff::new(true, false).into()) };
            let buckets = store.read(table.id, heads).unwrap();
            store
                .scan([Contents::of(buckets.iter().flat_map(Contents::parts).cloned())], &scan)
                .skew_split(own, siblings, &by)
                .through(Vec::from_iter(own.index.is_multiple_of(2).then_some(top)))
                .map(Result::unwrap)
        };
        let [together, merged] = [&heads[..], &[merged_head]]
            .map(|heads| comparable(siblings.iter().flat_map(|own| read(heads, *own, siblings))));
        let apart = comparable(siblings.iter().flat_map(|own| read(&heads, *own, &[*own])));
        assert!(
            together == merged && together == apart,
            "replicas differ on {siblings:?} by {by:?} of {table:?}"
        );
        found.extend(together);
    }
    found.sort();
    assert!(found == comparable([all].into_iter()), "{of} splits by {by:?} do not add up to {table:?}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1500))]
    #[test]
    fn small_segments(seed: u64) {
        check(seed, 200);
        check_skew_splits(seed, 200);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(150))]
    #[test]
    fn segments_of_several_packed_pages(seed: u64) {
        check(seed, 3000);
        check_skew_splits(seed, 3000);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]
    #[test]
    fn segments_of_several_row_groups(seed: u64) {
        check(seed, 30_000);
        check_skew_splits(seed, 30_000);
    }
}

/// Dictionaries with one- and two-byte codes, one that overflows into plain pages, and chunks of several pages.
#[test]
fn large_chunks_are_read_as_written() {
    let (random, directory) = (&mut SmallRng::seed_from_u64(1), tempfile::tempdir().unwrap());
    let store = Store::open(directory.path(), 0).unwrap();
    let column = |kind| Column::new("", kind);
    let kinds = [ColumnType::Text, ColumnType::Text, ColumnType::Text, ColumnType::Text, ColumnType::Integer];
    let table = table(kinds.map(column).into(), Vec::new());
    // NULLs come alone and in runs, so that their levels are both packed and repeated.
    let mut row = |row: i128| -> Row {
        let text = |distinct: i128| Value::Text(format!("{:050}", row * 7919 % distinct));
        let values = [text(255), text(256), text(3000), text(1 << 30), Value::Number(row * row % 100_003)];
        values
            .map(|value| (!random.random_bool([0.0, 0.1, 1.0][row as usize / 37 % 3])).then_some(value))
            .into()
    };
    let rows: Vec<Row> = (0..300_000).map(&mut row).collect();
    let written = batch(&table, &Vec::from_iter(&rows));
    let head = store_whole(&store, &table, 0, &written);
    let scan = scan_of(&table, (0..5).collect(), Vec::new());
    let read = store.scan(store.read(table.id, &[head]).unwrap(), &scan).map(Result::unwrap);
    assert!(comparable(read) == comparable([written].into_iter()));
}

#[test]
fn a_string_is_found_in_a_large_dictionary_in_the_cache() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), 1 << 30).unwrap();
    let table = table(vec![Column::new("", ColumnType::Text)], Vec::new());
    let text = |number: u64| Value::Text(format!("{number:020}"));
    let numbers = || (0..6000).map(|row| hash::mix(row) % 700);
    let rows: Vec<Row> = numbers().map(|number| vec![Some(text(number))]).collect();
    let head = store_whole(&store, &table, 0, &batch(&table, &Vec::from_iter(&rows)));
    for number in (0..750).step_by(25) {
        let wanted = Bound::Included(text(number));
        let scan =
            scan_of(&table, vec![0], vec![ColumnRange { column: 0, low: wanted.clone(), high: wanted }]);
        let found = store.scan(store.read(table.id, &[head]).unwrap(), &scan);
        let found: usize = found.map(|batch| batch.unwrap().num_rows()).sum();
        assert_eq!(found, numbers().filter(|other| *other == number).count(), "{number}");
    }
}

/// A cache that holds a fraction of one column, and 400,000 ids in no order.
fn lookups(kind: ColumnType, id: impl Fn(u64) -> Value) {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), 1_000_000).unwrap();
    let table = table(vec![Column::new("", kind).not_null(); 2], Vec::new());
    let bucket = |bucket: u32| {
        let rows: Vec<Row> =
            (0..20_000).map(|row| vec![Some(id(hash::mix(u64::from(bucket) * 20_000 + row))); 2]).collect();
        store_whole(&store, &table, bucket, &batch(&table, &Vec::from_iter(&rows)))
    };
    let heads: Vec<_> = (0..20).map(bucket).collect();
    let mut misses = Vec::new();
    for row in (0..400_000).step_by(10_007) {
        let (wanted, before) = (Bound::Included(id(hash::mix(row))), store.usage().cache_misses);
        let scan =
            scan_of(&table, vec![0, 1], vec![ColumnRange { column: 0, low: wanted.clone(), high: wanted }]);
        let found =
            store.scan(store.read(table.id, &heads).unwrap(), &scan).map(|batch| batch.unwrap().num_rows());
        assert_eq!(found.sum::<usize>(), 1);
        misses.push(store.usage().cache_misses - before);
    }
    // There are 40 row groups. The first lookup decodes the id of each, and the other column of one.
    assert_eq!(misses[0], 41);
    assert!(misses[20..].iter().sum::<u64>() < 20 * 6, "{misses:?}");
}

#[test]
fn a_lookup_soon_decodes_only_the_row_group_that_has_its_id() {
    lookups(ColumnType::BigInt, |id| Value::Number((id as i64).into()));
    lookups(ColumnType::Text, |id| Value::Text(format!("{id:032x}")));
}

#[test]
fn a_long_scan_leaves_most_of_what_dashboards_read() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), 4 << 20).unwrap();
    let table = table(vec![Column::new("", ColumnType::BigInt).not_null()], Vec::new());
    let values = Int64Array::from_iter_values((0..65_536).map(|row| hash::mix(row) as i64));
    let rows = RecordBatch::try_new(table.schema(), vec![Arc::new(values)]).unwrap();
    let heads: Vec<_> = (0..64).map(|bucket| store_whole(&store, &table, bucket, &rows)).collect();
    let misses = |heads: &[_]| {
        let before = store.usage().cache_misses;
        store
            .scan(store.read(table.id, heads).unwrap(), &scan_of(&table, vec![0], Vec::new()))
            .for_each(drop);
        store.usage().cache_misses - before
    };
    let (recent, history) = heads.split_at(4);
    assert_eq!(misses(recent), 32);
    let later: Vec<_> = history.chunks(10).map(|years| (misses(years), misses(recent)).1).collect();
    assert!(later.iter().sum::<u64>() < 32, "{later:?}");
}

/// The cache has room for twelve buckets' numbers.
#[test]
fn a_full_cache_takes_in_what_has_become_popular_and_keeps_it_through_repeated_scans() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), 1_600_000).unwrap();
    let table = table(vec![Column::new("", ColumnType::BigInt).not_null()], Vec::new());
    let values = Int64Array::from_iter_values((0..16_000).map(|row| hash::mix(row) as i64));
    let rows = RecordBatch::try_new(table.schema(), vec![Arc::new(values)]).unwrap();
    let heads: Vec<_> = (0..30).map(|bucket| store_whole(&store, &table, bucket, &rows)).collect();
    let misses = |heads: &[_], times: usize| {
        let before = store.usage().cache_misses;
        for _ in 0..times {
            let scan =
                store.scan(store.read(table.id, heads).unwrap(), &scan_of(&table, vec![0], Vec::new()));
            assert!(scan.map(|batch| batch.unwrap().num_rows()).sum::<usize>() == heads.len() * 16_000);
            assert!(store.usage().cache_bytes <= 1_600_000);
        }
        store.usage().cache_misses - before
    };
    // A loop that is too long does not chase its own tail.
    misses(&heads[..18], 10);
    assert!(misses(&heads[..18], 10) <= 10 * 8);

    let popular = &heads[24..];
    misses(popular, 20);
    for _ in 0..10 {
        assert_eq!(misses(popular, 4), 0);
        misses(&heads[..24], 1);
    }
}

/// Hundreds of drivers may each be paused in a scan, and no query has reserved what it has read ahead.
#[test]
fn a_scan_of_text_reads_only_a_few_megabytes_ahead() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), 1 << 30).unwrap();
    let table = table(vec![Column::new("", ColumnType::Text)], Vec::new());
    let text = StringViewArray::from_iter_values((0..4000).map(|row| format!("{row:0320}")));
    let rows = RecordBatch::try_new(table.schema(), vec![Arc::new(text)]).unwrap();
    let heads: Vec<_> = (0..16).map(|bucket| store_whole(&store, &table, bucket, &rows)).collect();

    let mut scanner =
        store.scan(store.read(table.id, &heads).unwrap(), &scan_of(&table, vec![0], Vec::new()));
    scanner.next().unwrap().unwrap();
    assert!((1..5 << 20).contains(&store.usage().cache_bytes), "{:?}", store.usage().cache_bytes);
}
