//! Small tables in every layout, with statistics that are drawn at random: no answer may depend on them.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::compute::cast;
use berth_planner::Tables;
use berth_types::{
    BucketState, Column, ColumnStats, ColumnType, GroupId, Layout, Table, TableId, TableState,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub struct Data(pub BTreeMap<TableId, (Arc<Table>, RecordBatch)>);

impl Data {
    /// Each table has the columns `k`, `v` and `s`. Key 3 is hot, and a tenth of all values are NULL.
    pub fn new() -> Data {
        use ColumnType::{BigInt, Decimal, Integer};
        let bucketed = |key: &[usize], buckets| Layout::Bucketed { key: key.to_vec(), buckets };
        let specs = [
            ("orders", BigInt, bucketed(&[0], 8), 0, 60),
            ("lines", BigInt, bucketed(&[0], 8), 0, 40),
            ("nothing", BigInt, bucketed(&[0], 8), 0, 0),
            // As many buckets as the first group, but another map, and a narrower key.
            ("visits", Integer, bucketed(&[0], 8), 1, 30),
            ("clicks", Integer, bucketed(&[0], 8), 1, 20),
            ("pairs", BigInt, bucketed(&[0, 1], 16), 2, 40),
            ("words", BigInt, bucketed(&[2], 4), 3, 25),
            ("prices", Decimal { precision: 9, scale: 2 }, bucketed(&[0], 64), 4, 20),
            ("lone", BigInt, bucketed(&[0], 1), 5, 10),
            ("everywhere", BigInt, Layout::Replicated, 6, 10),
        ];
        let mut rng = StdRng::seed_from_u64(1);
        let table = |(id, (name, key_kind, layout, group, rows)): (u32, (&str, _, _, _, usize))| {
            let kinds = [("k", key_kind, 20), ("v", Integer, 6), ("s", ColumnType::Text, 12)];
            let column = |(name, kind, _): (&str, _, _)| Column::new(name, kind);
            let columns = kinds.map(column).to_vec();
            let table = Table {
                id: TableId(id),
                name: name.into(),
                columns,
                group: GroupId(group),
                layout,
                sort_by: vec![1],
                ..Table::default()
            };
            let values = kinds.map(|(_, kind, most)| values(&mut rng, kind, rows, most));
            let batch = RecordBatch::try_new(table.schema(), values.to_vec()).unwrap();
            (table.id, (Arc::new(table), batch))
        };
        Data((0..).zip(specs).map(table).collect())
    }

    pub fn catalog(&self, rng: &mut StdRng) -> Tables {
        let state = |(table, _): &(Arc<Table>, RecordBatch)| {
            let each = *[0, 10, 10_000, 1_000_000].choose(rng).unwrap();
            let bucket = |_| BucketState {
                rows: each * if rng.random_bool(0.2) { 50 } else { 1 },
                ..Default::default()
            };
            let buckets: Vec<BucketState> = (0..table.buckets()).map(bucket).collect();
            let rows = buckets.iter().map(|bucket| bucket.rows).sum();
            let stats = |_| ColumnStats {
                spread: Default::default(),
                range: Some((0.0, 20.0)),
                distinct: *[3, 1000, rows].choose(rng).unwrap(),
                nulls: *[0, rows / 10].choose(rng).unwrap(),
            };
            let columns = table.columns.iter().map(stats).collect();
            (
                table.name.clone(),
                Arc::new(TableState { table: table.clone(), buckets, rows, bytes: rows * 30, columns }),
            )
        };
        self.0.values().map(state).collect()
    }
}

fn values(rng: &mut StdRng, kind: ColumnType, rows: usize, most: i64) -> ArrayRef {
    let value = |_| match rng.random_range(0..10) {
        0 => None,
        1 | 2 => Some(3),
        _ => Some(rng.random_range(0..most)),
    };
    cast(&Int64Array::from_iter((0..rows).map(value)), &kind.arrow()).unwrap()
}
