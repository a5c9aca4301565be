//! A segment as a file: other readers open it, damage to it is found, and a scan reads no more of it than it needs.

use berth_storage::DiskAccount;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};

use super::*;

/// Of every type. `spread` decides between dictionaries and the other encodings.
fn wide_rows(count: usize, spread: u32, null_share: f64, sort_by: Vec<usize>) -> (Table, RecordBatch) {
    let random = &mut SmallRng::seed_from_u64(spread.into());
    let table = table(KINDS.map(|kind| Column::new("", kind)).into(), sort_by);
    let mut rows: Vec<Row> = Vec::new();
    for row in 0..count {
        let cell = |kind| (!random.random_bool(null_share)).then(|| value(kind, spread, random));
        // Some stretches repeat one row, and so become runs.
        rows.push(if row % 1000 > 900 { rows[row - 1].clone() } else { KINDS.map(cell).into() });
    }
    let rows = batch(&table, &Vec::from_iter(&rows));
    (table, rows)
}

/// The rows that are `from` to `to` in the first column, and the bytes that the scan read for them.
fn read_between(
    store: &Arc<Store>,
    table: &Table,
    head: (Bucket, Head),
    column: usize,
    range: [i128; 2],
) -> (usize, u64) {
    let [low, high] = range.map(|end| Bound::Included(Value::Number(end)));
    let scan = scan_of(table, (0..table.columns.len()).collect(), vec![ColumnRange { column, low, high }]);
    let before = store.disk_load().read_bytes;
    let batches = store.scan(store.read(table.id, &[head]).unwrap(), &scan);
    (batches.map(|batch| batch.unwrap().num_rows()).sum(), store.disk_load().read_bytes - before)
}

/// Sorted by a number that counts up. Then come one that does too, one in no order, and text.
fn counted_rows(count: u64) -> (Table, RecordBatch) {
    let kinds = [ColumnType::BigInt, ColumnType::BigInt, ColumnType::BigInt, ColumnType::Text];
    let table = table(kinds.map(|kind| Column::new("", kind)).into(), vec![0]);
    let numbers = |number: fn(u64) -> u64| {
        Arc::new(Int64Array::from_iter_values((0..count).map(|row| number(row) as i64)))
    };
    let text = StringViewArray::from_iter_values((0..count).map(|row| format!("{:040x}", hash::mix(row))));
    let columns: Vec<ArrayRef> =
        vec![numbers(|row| row), numbers(|row| row * 3), numbers(hash::mix), Arc::new(text)];
    let rows = RecordBatch::try_new(table.schema(), columns).unwrap();
    (table, rows)
}

#[test]
fn the_parquet_crate_reads_a_large_segment_as_it_is() {
    for (spread, null_share) in [(1, 0.0), (7, 0.3), (15, 1.0), (31, 0.0), (64, 0.01), (127, 0.0)] {
        let (table, rows) = wide_rows(12_345, spread, null_share, Vec::new());
        let file = segment::encode(&table, &rows).unwrap();
        let fields = rows.schema_ref().fields().iter().enumerate();
        let fields = fields.map(|(column, field)| (**field).clone().with_name(format!("c{column}")));
        let options = ArrowReaderOptions::new()
            .with_schema(arrow::datatypes::Schema::new(Vec::from_iter(fields)).into());
        let reader = ParquetRecordBatchReaderBuilder::try_new_with_options(file, options).unwrap();
        let read = reader.build().unwrap().map(Result::unwrap);
        assert!(comparable(read) == comparable([rows].into_iter()), "{spread} bits, {null_share} NULL");
    }
}

#[test]
fn damage_to_any_byte_is_found_and_most_of_it_within_a_page() {
    for count in [300, 9000] {
        let (table, rows) = wide_rows(count, 15, 0.1, vec![3]);
        let mut file = segment::encode(&table, &rows).unwrap().to_vec();
        let damaged = |file: &[u8]| {
            segment::damaged_ranges(file.len() as u64, |range| {
                file.get(range.start as usize..range.end as usize)
            })
        };
        assert_eq!(damaged(&file), []);
        let places =
            Vec::from_iter((0..file.len()).filter(|at| at % 211 == 0 || *at < 20 || file.len() - at < 20));
        let mut within_a_page = 0;
        for &at in &places {
            file[at] ^= 0x10;
            let found = damaged(&file);
            assert!(
                found.len() == 1 && found[0].contains(&(at as u64)),
                "byte {at} of {}: {found:?}",
                file.len()
            );
            within_a_page += usize::from(found[0].end - found[0].start < file.len() as u64 / 2);
            file[at] ^= 0x10;
        }
        assert!(within_a_page > places.len() / 2, "{within_a_page} of {}", places.len());
    }
}

#[test]
fn a_scan_never_answers_from_a_damaged_page() {
    let directory = tempfile::tempdir().unwrap();
    let (store, (table, rows)) = (Store::open(directory.path(), 0).unwrap(), counted_rows(50_000));
    let head = store_whole(&store, &table, 0, &rows);
    let pack = std::fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path();
    let mut bytes = std::fs::read(&pack).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(&pack, bytes).unwrap();

    assert_eq!(read_between(&store, &table, head, 0, [0, 99]).0, 100);
    let scan =
        store.scan(store.read(table.id, &[head]).unwrap(), &scan_of(&table, vec![0, 1, 2, 3], Vec::new()));
    let error = scan.filter_map(Result::err).next().unwrap();
    assert!(error.code == Code::Unavailable && error.message.contains("damaged, in bytes"), "{error}");
    assert!(store.read(table.id, &[head]).is_err());
}

#[test]
fn a_few_rows_cost_a_few_pages() {
    for (count, share_max) in [(2400, 8), (200_000, 40)] {
        let directory = tempfile::tempdir().unwrap();
        let (store, (table, rows)) = (Store::open(directory.path(), 0).unwrap(), counted_rows(count));
        let head = store_whole(&store, &table, 0, &rows);
        let (_, all_bytes) = read_between(&store, &table, head, 0, [0, count.into()]);
        let (found, bytes) = read_between(&store, &table, head, 0, [1000, 1049]);
        assert!(
            found == 50 && bytes < all_bytes / share_max,
            "{found} rows of {count}, in {bytes} of {all_bytes} bytes"
        );
    }
}

#[test]
fn a_top_n_skips_row_groups_by_any_columns_zone() {
    let directory = tempfile::tempdir().unwrap();
    let (store, (table, rows)) = (Store::open(directory.path(), 0).unwrap(), counted_rows(200_000));
    let head = store_whole(&store, &table, 0, &rows);
    let (_, all_bytes) = read_between(&store, &table, head, 0, [0, 200_000]);

    let (cutoff, before) = (Cutoff::new(false, false), store.disk_load().read_bytes);
    cutoff.narrow(i64::MIN..=29);
    let scan =
        store.scan(store.read(table.id, &[head]).unwrap(), &scan_of(&table, vec![0, 1, 2, 3], Vec::new()));
    let batches = scan.through(vec![RuntimeFilter { column: 1, test: Test::Cutoff(cutoff.into()) }]);
    assert_eq!(batches.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 10);
    assert!(store.disk_load().read_bytes - before < all_bytes / 40);
}

#[test]
fn the_latest_rows_are_read_first_and_the_rest_are_skipped() {
    let directory = tempfile::tempdir().unwrap();
    let (store, (table, rows)) = (Store::open(directory.path(), 0).unwrap(), counted_rows(400_000));
    let store_quarter = |n: u32| store_whole(&store, &table, n, &rows.slice(n as usize * 100_000, 100_000));
    let contents = store.read(table.id, &[1, 3, 0, 2].map(store_quarter)).unwrap();

    let cutoff = Arc::new(Cutoff::new(true, true));
    let top = RuntimeFilter { column: 0, test: Test::Cutoff(cutoff.clone()) };
    let mut given = Vec::<i64>::new();
    for batch in store.scan(contents, &scan_of(&table, vec![0, 3], Vec::new())).through(vec![top]) {
        given.extend(batch.unwrap().column(0).as_primitive::<arrow::datatypes::Int64Type>().values());
        cutoff.narrow(given.iter().max().unwrap() - 9..=i64::MAX);
    }
    assert!(given.contains(&399_999) && given.len() < 20_000, "{} rows", given.len());
}

/// Opening a store empties the kernel's cache of its files.
#[test]
fn a_cold_scan_asks_for_many_row_groups_before_it_waits() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (store, (table, rows)) = (Store::open(directory.path(), 0).unwrap(), counted_rows(40_000));
    let heads = Vec::from_iter((0..8).map(|bucket| store_whole(&store, &table, bucket, &rows)));
    store.sync().unwrap();
    drop(store);
    let store = Store::open(directory.path(), 0).unwrap();

    let mut scan = store.scan(store.read(table.id, &heads).unwrap(), &scan_of(&table, vec![2], Vec::new()));
    let first = scan.poll_next(&mut std::task::Context::from_waker(std::task::Waker::noop()));
    let mut found = scan.map(|batch| batch.unwrap().num_rows()).sum::<usize>();
    if let std::task::Poll::Ready(batch) = first {
        found += batch.unwrap().unwrap().num_rows();
    }
    assert_eq!(found, 8 * 40_000);
    let load = store.disk_load();
    assert!(load.waited_reads > 0 && load.outstanding_bytes == 0, "{load:?}");
}

#[test]
fn scans_that_take_turns_are_right_whenever_the_kernel_forgets_the_files() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (store, (table, rows)) = (Store::open(directory.path(), 1 << 20).unwrap(), counted_rows(60_000));
    let heads = Vec::from_iter((0..6).map(|bucket| store_whole(&store, &table, bucket, &rows)));
    store.sync().unwrap();
    let random = &mut SmallRng::seed_from_u64(3);
    let begin = |random: &mut SmallRng| {
        let (column, first) = (random.random_range(0..2), random.random_range(0..60_000));
        let wanted = first..=random.random_range(first..60_000);
        let bound = |row: &i64| Bound::Included(Value::Number(i128::from(*row) * [1, 3][column]));
        let range = ColumnRange { column, low: bound(wanted.start()), high: bound(wanted.end()) };
        let scan =
            store.scan(store.read(table.id, &heads).unwrap(), &scan_of(&table, vec![2, 3], vec![range]));
        let sum = wanted.fold(0u64, |sum, row| sum.wrapping_add(hash::mix(row as u64)));
        (scan.charged_to(Arc::new(DiskAccount::new(random.random()))), sum.wrapping_mul(6))
    };
    let (mut scans, mut ended) = (Vec::from_iter((0..4).map(|_| begin(random))), 0);
    while ended < 30 {
        let (scan, sum_left) = &mut scans[random.random_range(0..4)];
        match scan.poll_next(&mut std::task::Context::from_waker(std::task::Waker::noop())) {
            std::task::Poll::Pending => std::thread::yield_now(),
            std::task::Poll::Ready(Some(batch)) => {
                let batch = batch.unwrap();
                let numbers = batch.column(0).as_primitive::<arrow::datatypes::Int64Type>().values();
                *sum_left = numbers.iter().fold(*sum_left, |left, own| left.wrapping_sub(*own as u64));
                match random.random_range(0..60) {
                    0 => (*scan, *sum_left) = begin(random),
                    1..4 => forget(directory.path()),
                    _ => {}
                }
            }
            std::task::Poll::Ready(None) => {
                assert_eq!(*sum_left, 0);
                ((*scan, *sum_left), ended) = (begin(random), ended + 1);
            }
        }
    }
}

fn forget(path: &std::path::Path) {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.for_each(|entry| forget(&entry.unwrap().path())),
        Err(_) => {
            let file = std::fs::File::open(path).unwrap();
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap()
        }
    }
}

#[test]
fn older_segments_are_filled_in_and_widened() {
    use ColumnType::*;
    let cents = |precision| Decimal { precision, scale: 2 };
    let old = table([SmallInt, Real, cents(5)].map(|kind| Column::new("", kind)).into(), vec![0]);
    let added = |kind, missing| Column { missing, ..Column::new("", kind) };
    let mut columns = Vec::from([BigInt, Double, cents(30)].map(|kind| Column::new("", kind)));
    columns.extend([added(Text, Some(Constant::Text("longer than a view".into()))), added(Integer, None)]);
    let new = table(columns, Vec::new());
    let random = &mut SmallRng::seed_from_u64(1);
    for (count, cache_bytes) in [(700, 0), (700, 1 << 30), (40_000, 0), (40_000, 1 << 30)] {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), cache_bytes).unwrap();
        let mut rows_of = |table: &Table| {
            let row = |_| table.columns.iter().map(|column| Some(value(column.kind, 15, random))).collect();
            batch(table, &Vec::from_iter(&Vec::from_iter((0..count).map(row))))
        };
        let (old_rows, new_rows) = (rows_of(&old), rows_of(&new));
        let heads = [store_whole(&store, &old, 0, &old_rows), store_whole(&store, &new, 1, &new_rows)];
        let all =
            arrow::compute::concat_batches(&new.schema(), [&new.conform(&old_rows).unwrap(), &new_rows])
                .unwrap();
        let at_least =
            |column, value| ColumnRange { column, low: Bound::Included(value), high: Bound::Unbounded };
        let positive = arrow::compute::kernels::cmp::gt(all.column(0), &Int64Array::new_scalar(0)).unwrap();
        let late =
            arrow::compute::kernels::cmp::gt_eq(all.column(3), &StringViewArray::new_scalar("l")).unwrap();
        let known = arrow::compute::is_not_null(all.column(4)).unwrap();
        let cases = [
            (at_least(0, Value::Number(1)), positive),
            (at_least(3, Value::Text("l".into())), late),
            (at_least(4, Value::Number(i128::MIN)), known),
        ];
        for ((range, passes), heads) in
            cases.iter().flat_map(|case| [(case, heads), (case, [heads[1], heads[0]])])
        {
            let scan = scan_of(&new, (0..5).collect(), vec![range.clone()]);
            let found = store.scan(store.read(new.id, &heads).unwrap(), &scan).map(Result::unwrap);
            let expected = arrow::compute::filter_record_batch(&all, passes).unwrap();
            assert!(comparable(found) == comparable([expected].into_iter()), "{range:?}, {count} rows");
        }
    }
}

#[test]
fn a_stored_type_that_is_wider_than_the_scans_is_an_error() {
    use ColumnType::*;
    let cents = |precision| Decimal { precision, scale: 2 };
    for (stored, asked) in [(BigInt, Integer), (Double, Real), (cents(30), cents(5)), (Text, Integer)] {
        let [stored, asked] = [stored, asked].map(|kind| table(vec![Column::new("", kind)], Vec::new()));
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), 1 << 20).unwrap();
        let row = vec![Some(value(stored.columns[0].kind, 15, &mut SmallRng::seed_from_u64(1)))];
        let heads = [store_whole(&store, &stored, 0, &batch(&stored, &[&row]))];
        let scan_as = |table: &Table| {
            let contents = store.read(table.id, &heads).unwrap();
            store.scan(contents, &scan_of(table, vec![0], Vec::new())).next().unwrap()
        };
        // From the disk, and then from the cache.
        for _ in 0..2 {
            assert_eq!(scan_as(&asked).unwrap_err().code, Code::Internal);
            assert_eq!(scan_as(&stored).unwrap().num_rows(), 1);
        }
    }
}
