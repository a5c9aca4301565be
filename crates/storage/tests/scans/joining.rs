//! Row groups come as long chunks, whose short dictionaries last.

use berth_columns::{Chunk, Column as Form, Grain};

use super::pushdown::{next_chunk, widened};
use super::*;

const BUCKETS: u32 = 48;

/// Each bucket has one month of a year, and a base, a width, some labels and NULLs of its own.
fn rows_of(bucket: u32, labels: u64, random: &mut SmallRng) -> Vec<Row> {
    let month = Grain::Month.start_of(&ColumnType::Timestamp.arrow(), 12 * 2024 + i64::from(bucket * 7 % 12));
    let (base, span) =
        (random.random_range(-9000..9000), 1i128 << [3, 12, 20, 40][random.random_range(0..4)]);
    let (count, null_share) =
        ([5, 400, 3000, 9000][random.random_range(0..4)], [0.0, 0.2][bucket as usize % 2]);
    let row = |_| {
        let label = (u64::from(bucket) * (labels / 20) + random.random_range(0..20)) % labels;
        let label = Value::Text(label.to_string().repeat(label as usize % 9));
        let numbers = [
            i128::from(month.unwrap()) + random.random_range(0..1 << 40),
            base + random.random_range(0..span),
        ];
        let values = numbers.map(Value::Number).into_iter().chain([label]);
        let mut row = Vec::from_iter(values.map(|value| (!random.random_bool(null_share)).then_some(value)));
        row.push(Some(Value::Number(random.random_range(0..100))));
        row
    };
    (0..count).map(row).collect()
}

fn by_period(grain: Grain, rows: RecordBatch) -> RecordBatch {
    let (times, mut columns) = (cast(rows.column(0), &DataType::Int64).unwrap(), rows.columns().to_vec());
    let times: &Int64Array = times.as_primitive();
    let period = |time: Option<i64>| grain.period_of(rows.column(0).data_type(), time?);
    columns[0] = Arc::new(Int64Array::from_iter(times.iter().map(period)));
    RecordBatch::try_from_iter(columns.into_iter().map(|column| ("", column))).unwrap()
}

#[test]
fn row_groups_are_joined_whatever_their_bases_widths_and_dictionaries() {
    let cases = [(7, 100), (7, 60), (7, 3), (300, 100), (300, 60)].into_iter();
    for (seed, ((labels, percent), grain)) in
        (0..).zip(cases.flat_map(|it| [Grain::Month, Grain::Day].map(|grain| (it, grain))))
    {
        let (directory, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(seed));
        let store = Store::open(directory.path(), if seed % 4 == 0 { 0 } else { 1 << 30 }).unwrap();
        let kinds = [ColumnType::Timestamp, ColumnType::BigInt, ColumnType::Text, ColumnType::Integer];
        let table = table(kinds.map(|kind| Column::new("", kind)).into(), vec![0]);
        let buckets = Vec::from_iter((0..BUCKETS).map(|bucket| rows_of(bucket, labels, random)));
        let stored =
            |(bucket, rows)| store_whole(&store, &table, bucket, &batch(&table, &Vec::from_iter(rows)));
        let heads = Vec::from_iter((0..).zip(&buckets).map(stored));
        let is_wanted = |row: &&Row| row[3].as_ref().is_some_and(|it| key(it) < percent);
        let expected =
            by_period(grain, batch(&table, &Vec::from_iter(buckets.iter().flatten().filter(is_wanted))));

        // The second time from the cache, if there is one.
        for is_cached in [false, true] {
            let wanted = Test::Among(KeySet::exactly((0..percent).collect()).unwrap().into());
            let filters =
                [wanted, Test::Receipt(Arc::default())].map(|test| RuntimeFilter { column: 3, test });
            let mut scanner = store
                .scan(store.read(table.id, &heads).unwrap(), &scan_of(&table, vec![0, 1, 2, 3], Vec::new()))
                .through(filters.into())
                .for_grains(Some(vec![grain, Grain::Exact, Grain::Exact, Grain::Exact]));
            let chunks = Vec::from_iter(std::iter::from_fn(|| next_chunk(&mut scanner)));
            let found = comparable(chunks.iter().map(|chunk| by_period(grain, widened(chunk))));
            assert!(found == comparable([expected.clone()].into_iter()), "seed {seed}");
            // A long row group whose text has no dictionary is a chunk by itself.
            let is_alone = |it: &&Chunk| it.rows >= 768 && matches!(it.columns[2], Form::Plain(_));
            let joined = Vec::from_iter(chunks.iter().filter(|it| !is_alone(it)).map(|it| it.rows));
            let rows: usize = joined.iter().sum();
            assert!(
                joined.len() <= rows / 8000 + 3 && 2 * rows > expected.num_rows(),
                "seed {seed}: {joined:?}"
            );

            let dictionaries = |at: usize| {
                let entries = |chunk: &Chunk| match &chunk.columns[at] {
                    Form::Coded(coded) => Some(Arc::as_ptr(&coded.entries).addr()),
                    _ => None,
                };
                std::collections::BTreeSet::from_iter(chunks.iter().filter_map(entries)).len()
            };
            if labels == 7 && percent > 50 && (is_cached || grain == Grain::Month) {
                let counts = [dictionaries(0), dictionaries(2)];
                assert!(counts.iter().all(|count| (1..=chunks.len() / 2).contains(count)), "{counts:?}");
            }
        }
    }
}
