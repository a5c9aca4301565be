//! A scan that tests conditions, skips values or gives stored forms gives the same rows as one that does not.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::buffer::BooleanBuffer;
use arrow::compute::{SortOptions, filter_record_batch};
use berth_columns::{Chunk, Grain};
use berth_storage::Scanner;

use super::*;

pub fn next_chunk(scanner: &mut Scanner) -> Option<Chunk> {
    futures::executor::block_on(std::future::poll_fn(|context| scanner.poll_chunk(context)))
        .map(Result::unwrap)
}

/// It checks what the forms promise.
pub fn widened(chunk: &Chunk) -> RecordBatch {
    for column in &chunk.columns {
        assert_eq!(column.rows(), chunk.rows);
        if let berth_columns::Column::Numbers(numbers) = column {
            assert!(numbers.values().iter().all(|value| (numbers.least..=numbers.greatest).contains(value)));
        }
    }
    RecordBatch::try_from_iter(chunk.columns.iter().map(|column| ("", column.to_arrow()))).unwrap()
}

/// It depends on every bit of every column.
fn arbitrary_truths(rows: &RecordBatch, percent: u64) -> BooleanBuffer {
    let fields = rows.columns().iter().map(|column| SortField::new(column.data_type().clone())).collect();
    let rows = RowConverter::new(fields).unwrap().convert_columns(rows.columns()).unwrap();
    rows.iter().map(|row| hash::mix(hash::bytes(row.data())) % 100 < percent).collect()
}

fn truths(rows: &RecordBatch, RuntimeFilter { column, test }: &RuntimeFilter) -> BooleanBuffer {
    let values = rows.column(*column);
    let each = |passes: &dyn Fn(usize) -> bool| {
        (0..rows.num_rows()).map(|row| values.is_valid(row) && passes(row)).collect()
    };
    let keys = || match values.as_string_view_opt() {
        Some(texts) => text_hashes(texts).map(|hash| fingerprint(hash).into()).collect(),
        None => berth_columns::Numbers::of(values).unwrap().values(),
    };
    match test {
        Test::IsNull => !&each(&|_| true),
        Test::IsNotNull => each(&|_| true),
        Test::Text(test) => each(&|row| test.passes(values.as_string_view().value(row).as_bytes())),
        Test::Among(set) => {
            Some(keys()).map(|keys| each(&|row| set.listed().unwrap().contains(&keys[row]))).unwrap()
        }
        Test::Between(range) => Some(keys()).map(|keys| each(&|row| range.contains(&keys[row]))).unwrap(),
        Test::Either(arms) => arms.iter().map(|arm| all_truths(rows, arm)).reduce(|a, b| &a | &b).unwrap(),
        // It fails only now and then.
        Test::Condition(Condition { columns, evaluate }) => {
            (0..).find_map(|_| evaluate(rows.project(columns).unwrap().into())).unwrap()
        }
        Test::Cutoff(_) | Test::Receipt(_) => unreachable!(),
    }
}

fn all_truths(rows: &RecordBatch, filters: &[RuntimeFilter]) -> BooleanBuffer {
    filters.iter().fold(BooleanBuffer::new_set(rows.num_rows()), |all, filter| &all & &truths(rows, filter))
}

fn filtered(rows: &RecordBatch, filters: &[RuntimeFilter]) -> RecordBatch {
    filter_record_batch(rows, &all_truths(rows, filters).into()).unwrap()
}

fn random_term(fixture: &Fixture, random: &mut SmallRng) -> Option<RuntimeFilter> {
    use ColumnType::*;
    let column = random.random_range(0..4);
    let kind = Some(fixture.table.columns[column].kind)
        .filter(|kind| !matches!(kind, Boolean | Real | Double | Decimal { .. }))?;
    let rows =
        (0..[1, 3, 40][random.random_range(0..3)]).map(|_| random.random_range(0..=fixture.rows.len()));
    let keys =
        KeySet::exactly(rows.filter_map(|row| fixture.rows.get(row)?[column].as_ref().map(key)).collect())?;
    let is_range = kind != Text && random.random_bool(0.3);
    let test =
        if is_range { Test::Between(keys.least()..=keys.greatest()) } else { Test::Among(keys.into()) };
    Some(RuntimeFilter { column, test })
}

fn random_exact_filter(fixture: &Fixture, random: &mut SmallRng) -> Option<RuntimeFilter> {
    let is_text = |column: usize| fixture.table.columns[column].kind == ColumnType::Text;
    let column = random.random_range(0..4);
    let test = match random.random_range(0..8) {
        0 | 1 | 3 | 4 if is_text(column) => {
            let word = ["abab", "bytesab", "sa", "ée", "bt"][random.random_range(0..5)];
            let finder = memchr::memmem::Finder::new(word);
            let word = Word { finder: finder.clone(), ignores_case: random.random() };
            Test::Text(TextTest::new(move |text| finder.find(text).is_some()).with_word(Some(word)))
        }
        0 => Test::IsNull,
        1..3 => Test::IsNotNull,
        3..5 => return random_term(fixture, random).filter(|term| !is_text(term.column)),
        _ => {
            let (percent, calls) = ([2, 50, 98][random.random_range(0..3)], AtomicU64::new(0));
            let fails_one_in = [3, u64::MAX][random.random_range(0..2)];
            let evaluate = move |chunk: Chunk| {
                (calls.fetch_add(1, Relaxed) % fails_one_in != 1 || fails_one_in == u64::MAX)
                    .then(|| arbitrary_truths(&widened(&chunk), percent))
            };
            let columns = (0..4).filter(|other| *other == column || random.random_bool(0.3)).collect();
            Test::Condition(Condition { columns, evaluate: Arc::new(evaluate) })
        }
    };
    Some(RuntimeFilter { column, test })
}

/// Leaves of each value only what a reader of that grain tells apart.
fn coarsened(rows: RecordBatch, grains: &[Grain]) -> RecordBatch {
    let column = |(values, grain): (&ArrayRef, &Grain)| match grain {
        Grain::Exact => values.clone(),
        Grain::Presence => Arc::new(arrow::compute::is_null(values).unwrap()),
        _ => {
            let (times, length) =
                (cast(values, &DataType::Int64).unwrap(), grain.length(values.data_type()).unwrap());
            let times: &Int64Array = times.as_primitive();
            Arc::new(Int64Array::from_iter(times.iter().map(|time| Some(time?.div_euclid(length)))))
        }
    };
    RecordBatch::try_from_iter(rows.columns().iter().zip(grains).map(|each| ("", column(each)))).unwrap()
}

fn check_conditions(store: &Arc<Store>, fixture: &Fixture, all: &RecordBatch, random: &mut SmallRng) {
    let exact =
        Vec::from_iter((0..random.random_range(0..4)).filter_map(|_| random_exact_filter(fixture, random)));
    let arms =
        Vec::from_iter((0..2).map(|_| Vec::from_iter((0..2).filter_map(|_| random_term(fixture, random)))));
    let hints = Vec::from_iter(
        random.random_bool(0.3).then(|| RuntimeFilter { column: 0, test: Test::Either(arms.into()) }),
    );
    let filters = [&exact[..], &hints].concat();
    let is_tested = |column: usize| {
        filters.iter().any(|filter| match &filter.test {
            Test::IsNull | Test::IsNotNull => false,
            Test::Condition(condition) => condition.columns.contains(&column),
            Test::Either(_) => true,
            _ => filter.column == column,
        })
    };
    let grains = Vec::from_iter((0..4).map(|column| match random.random_range(0..4) {
        _ if is_tested(column) => Grain::Exact,
        0 => Grain::Presence,
        1 | 2 if all.column(column).data_type().is_temporal() => {
            [Grain::Minute, Grain::Day][random.random_range(0..2)]
        }
        _ => Grain::Exact,
    }));

    let (Fixture { table, heads, .. }, receipt) = (fixture, Arc::<Receipt>::default());
    let signed = [RuntimeFilter { column: 0, test: Test::Receipt(receipt.clone()) }];
    let mut scanner = store
        .scan(store.read(table.id, heads).unwrap(), &scan_of(table, vec![0, 1, 2, 3], Vec::new()))
        .through([&exact[..], &signed, &hints].concat())
        .for_grains(random.random_bool(0.8).then(|| grains.clone()));
    let found = std::iter::from_fn(|| next_chunk(&mut scanner)).map(|chunk| {
        coarsened(filtered(&widened(&chunk), if receipt.is_signed() { &hints } else { &filters }), &grains)
    });
    let expected = comparable([coarsened(filtered(all, &filters), &grains)].into_iter());
    assert!(comparable(found) == expected, "{filters:?} at {grains:?} of {table:?}");
    assert!(!receipt.is_signed(), "it says nothing of rows that follow the scan's");
}

/// Of the rows that sort after the cutoff, only NULLs and decimals beyond 64 bits may come.
fn check_cutoff(
    store: &Arc<Store>,
    Fixture { table, heads, .. }: &Fixture,
    all: &RecordBatch,
    random: &mut SmallRng,
) {
    let (column, descending, nulls_first) = (random.random_range(0..4), random.random(), random.random());
    let as_sorted = |values: &ArrayRef| match values.data_type().is_floating() {
        true => {
            let values = cast(values, &DataType::Float64).unwrap();
            let values: &Float64Array = values.as_primitive();
            let one_of_each = |value: f64| if value.is_nan() { f64::NAN } else { value + 0.0 };
            Arc::new(Float64Array::from_iter(values.iter().map(|value| value.map(one_of_each))))
        }
        false => values.clone(),
    };
    let last = as_sorted(&all.column(column).slice(random.random_range(0..all.num_rows()), 1));
    let cutoff = Cutoff::new(descending, nulls_first);
    cutoff.narrow_to(&last);
    let is_exact = cutoff.range().is_some() && !matches!(last.data_type(), DataType::Decimal128(19.., _));
    let getting_in = |rows: &RecordBatch| {
        let order =
            make_comparator(&as_sorted(rows.column(column)), &last, SortOptions { descending, nulls_first })
                .unwrap();
        filter_record_batch(rows, &(0..rows.num_rows()).map(|row| Some(order(row, 0).is_le())).collect())
            .unwrap()
    };
    let scanner =
        store.scan(store.read(table.id, heads).unwrap(), &scan_of(table, vec![0, 1, 2, 3], Vec::new()));
    let found =
        scanner.through(vec![RuntimeFilter { column, test: Test::Cutoff(cutoff.into()) }]).map(|rows| {
            let (rows, values) =
                (rows.unwrap(), |rows: &RecordBatch| rows.num_rows() - rows.column(column).null_count());
            Some(getting_in(&rows))
                .filter(|kept| !is_exact || values(kept) == values(&rows))
                .expect("the others are left out")
        });
    assert!(comparable(found) == comparable([getting_in(all)].into_iter()), "{last:?} of {table:?}");
}

fn check(seed: u64, most_rows: usize) {
    let (random, directory) = (&mut SmallRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
    let cache_bytes = [0, 30_000, 1 << 30][random.random_range(0..3)];
    let mut store = Store::open(directory.path(), cache_bytes).unwrap();
    let fixture = fill(&store, random, most_rows);
    // That empties the kernel's cache, so that misses wait between their steps.
    if random.random_bool(0.2) {
        store.sync().unwrap();
        store = Store::open(directory.path(), cache_bytes).unwrap();
    }
    let indexed = (0..4).filter(|_| random.random_bool(0.7)).map(|column| (fixture.table.id, column));
    store.update_indexes(&Vec::from_iter(indexed)).unwrap();
    let all = batch(&fixture.table, &Vec::from_iter(&fixture.rows));
    for _ in (0..6).filter(|_| all.num_rows() > 0) {
        check_conditions(&store, &fixture, &all, random);
        check_cutoff(&store, &fixture, &all, random);
        assert!(store.usage().cache_bytes <= cache_bytes as u64);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(300))]
    #[test]
    fn in_packed_segments(seed: u64) {
        check(seed, [100, 2500][seed as usize % 2]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]
    #[test]
    fn in_segments_of_several_row_groups(seed: u64) {
        check(seed, [8000, 60_000][usize::from(seed.is_multiple_of(4))]);
    }
}

#[test]
fn a_cutoff_at_null_keeps_the_nulls_of_a_sorted_float() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), 0).unwrap();
    let table = table(vec![Column::new("", ColumnType::Double)], vec![0]);
    let values = Float64Array::from_iter((0..60_000).map(|row| (row < 1000).then_some(f64::from(row))));
    let rows = RecordBatch::try_new(table.schema(), vec![Arc::new(values)]).unwrap();
    let contents = store.read(table.id, &[store_whole(&store, &table, 0, &rows)]).unwrap();
    let cutoff = Cutoff::new(true, true);
    cutoff.narrow_to(&Float64Array::new_null(1));
    let filter = RuntimeFilter { column: 0, test: Test::Cutoff(cutoff.into()) };
    let found = store.scan(contents, &scan_of(&table, vec![0], Vec::new())).through(vec![filter]);
    assert_eq!(found.map(|rows| rows.unwrap().column(0).null_count()).sum::<usize>(), 59_000);
}

#[test]
fn values_that_make_no_difference_are_not_read() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), 0).unwrap();
    let kinds = [ColumnType::Timestamp, ColumnType::BigInt, ColumnType::BigInt, ColumnType::Text];
    let table = table(kinds.map(|kind| Column::new("", kind)).into(), Vec::new());
    let id = |row: u64, column: u64| hash::mix(2 * row + column) as i64;
    let row = |row: u64| -> Row {
        let numbers =
            [id(row, 0).rem_euclid(1 << 36), id(row, 0), id(row, 1)].map(|it| Value::Number(it.into()));
        let text =
            Value::Text(String::from_iter((2..12).map(|column| format!("{:x}", id(row << 20, column)))));
        numbers.into_iter().chain([text]).map(Some).collect()
    };
    let rows = Vec::from_iter((0..200_000).map(row));
    let head = store_whole(&store, &table, 0, &batch(&table, &Vec::from_iter(&rows)));
    store.update_indexes(&[(table.id, 1), (table.id, 2)]).unwrap();
    let read = |test: Option<Test>, grains: [Grain; 4]| {
        let (contents, before) = (store.read(table.id, &[head]).unwrap(), store.disk_load().read_bytes);
        let filters = Vec::from_iter(test.map(|test| RuntimeFilter { column: 3, test }));
        let scanner = store.scan(contents, &scan_of(&table, vec![0, 1, 2, 3], Vec::new()));
        let mut scanner = scanner.through(filters).for_grains(Some(grains.into()));
        let rows: usize = std::iter::from_fn(|| next_chunk(&mut scanner)).map(|chunk| chunk.rows).sum();
        (rows, store.disk_load().read_bytes - before)
    };
    let (_, all_bytes) = read(None, [Grain::Exact; 4]);

    let (rows, bytes) =
        read(Some(Test::IsNotNull), [Grain::Month, Grain::Presence, Grain::Presence, Grain::Presence]);
    assert!(rows == 200_000 && bytes < all_bytes / 1000, "{bytes} of {all_bytes}");

    let is_seventh = move |chunk: Chunk| {
        let ids = berth_columns::Numbers::of(widened(&chunk).column(0))?.values();
        Some(ids.into_iter().map(|own| own == id(7, 0)).collect())
    };
    let condition = Condition { columns: [1].into(), evaluate: Arc::new(is_seventh) };
    let (rows, bytes) = read(Some(Test::Condition(condition)), [Grain::Exact; 4]);
    assert!(rows == 1 && bytes < all_bytes / 8, "{bytes} of {all_bytes}");

    let arm =
        |column, key| vec![RuntimeFilter { column, test: Test::Among(KeySet::of(&[key]).unwrap().into()) }];
    let either = |row: u64| Test::Either([arm(1, id(row, 0)), arm(2, id(150_000 + row, 1))].into());
    let mut found = Vec::from_iter((0..9).map(|turn| read(Some(either(5003 * turn)), [Grain::Exact; 4])));
    // An index has a false hit now and then.
    let (_, &mut (rows, bytes), _) = found.select_nth_unstable(4);
    assert!(rows == 2048 && bytes < all_bytes / 30, "{found:?} of {all_bytes}");
}
