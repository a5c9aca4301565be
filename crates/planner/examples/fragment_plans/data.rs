//! The freight tables in memory, dealt to the workers that a wide query would use.

use std::collections::HashSet;
use std::ops::Bound;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{cast, concat_batches, filter_record_batch, max, min};
use arrow::datatypes::{DataType, Int64Type};
use berth_freight::Generator;
use berth_types::{
    BucketState, Column, ColumnStats, ColumnType, GroupId, Head, Layout, Scan, Table, TableId, TableState,
    Value, hash,
};
use rayon::prelude::*;

pub const BUCKETS: u32 = 8192;
pub static ASSIGNMENTS: LazyLock<usize> =
    LazyLock::new(|| std::env::var("ASSIGNMENTS").map_or(200, |count| count.parse().unwrap()));
const BATCH_ROWS: usize = 8192;

pub struct Loaded {
    pub state: Arc<TableState>,
    /// One for each assignment, or one in all if the table is replicated.
    assignments: Vec<RecordBatch>,
}

pub fn load(generator: &Generator) -> Vec<Loaded> {
    let mut groups = Vec::new();
    let load = |(id, source): (usize, &berth_freight::Table)| {
        let position = |name: &str| source.schema.index_of(name).unwrap();
        let (group, layout, sort_by) = match source.layout {
            berth_freight::Layout::Replicated => (source.name, Layout::Replicated, None),
            berth_freight::Layout::Bucketed { by, group, sort_by } => {
                (group, Layout::Bucketed { key: vec![position(by)], buckets: BUCKETS }, sort_by)
            }
        };
        groups.push(group);
        let column =
            |field: &Arc<arrow::datatypes::Field>| Column::new(field.name(), kind(field.data_type()));
        let table = Table {
            id: TableId(id as u32),
            name: source.name.into(),
            columns: source.schema.fields().iter().map(column).collect(),
            group: GroupId(groups.iter().position(|other| *other == group).unwrap() as u32),
            layout,
            sort_by: sort_by.map(position).into_iter().collect(),
            ..Table::default()
        };
        let part = |index| {
            let part = generator.part(source, index);
            let columns = part.columns().iter().zip(&table.columns);
            let columns = columns.map(|(values, column)| cast(values, &column.kind.arrow()).unwrap());
            RecordBatch::try_new(table.schema(), columns.collect()).unwrap()
        };
        let parts: Vec<_> = (0..generator.parts(source)).into_par_iter().map(part).collect();
        Loaded::new(concat_batches(&table.schema(), &parts).unwrap(), table)
    };
    berth_freight::tables().iter().enumerate().map(load).collect()
}

impl Loaded {
    fn new(rows: RecordBatch, table: Table) -> Loaded {
        let row_bytes = 8 * table.columns.len() as u64;
        let mut buckets = vec![BucketState { head: Head(1), rows: 0, bytes: 0 }; table.buckets() as usize];
        let homes = buckets_of(&rows, &table);
        for bucket in &homes {
            buckets[*bucket as usize].rows += 1;
            buckets[*bucket as usize].bytes += row_bytes;
        }
        let assignments =
            if table.layout == Layout::Replicated { vec![rows.clone()] } else { deal(&rows, &homes) };
        let (count, columns) = (rows.num_rows() as u64, rows.columns().par_iter().map(stats).collect());
        let state =
            TableState { table: Arc::new(table), buckets, rows: count, bytes: count * row_bytes, columns };
        Loaded { state: Arc::new(state), assignments }
    }

    /// What storage would give: the scan's buckets, without the rows outside its ranges of numbers.
    pub fn scan(&self, scan: &Scan, assignment: usize) -> Vec<RecordBatch> {
        let rows = &self.assignments[if scan.replicated { 0 } else { assignment }];
        let mut kept: Vec<bool> = buckets_of(rows, &self.state.table)
            .into_iter()
            .map(|bucket| scan.buckets.contains(bucket))
            .collect();
        for range in &scan.ranges {
            let Some(values) = numbers(rows.column(range.column)) else { continue };
            let bounds: (Bound<&Value>, Bound<&Value>) = (range.low.as_ref(), range.high.as_ref());
            for (kept, value) in kept.iter_mut().zip(values.as_primitive::<Int64Type>()) {
                *kept &= value.is_some_and(|value| {
                    std::ops::RangeBounds::contains(&bounds, &Value::Number(value.into()))
                });
            }
        }
        let rows = filter_record_batch(&rows.project(&scan.columns).unwrap(), &kept.into()).unwrap();
        in_batches(&rows)
    }
}

/// Each assignment's rows, by their partitions.
pub fn deal(rows: &RecordBatch, partitions: &[u32]) -> Vec<RecordBatch> {
    let assignment = |assignment| {
        let mine = BooleanArray::from_iter(
            partitions.iter().map(|partition| *partition as usize % *ASSIGNMENTS == assignment),
        );
        filter_record_batch(rows, &mine).unwrap()
    };
    (0..*ASSIGNMENTS).into_par_iter().map(assignment).collect()
}

/// Copies, since a slice would be charged for all the memory that it points into.
pub fn in_batches(rows: &RecordBatch) -> Vec<RecordBatch> {
    let batch = |start: usize| {
        let indices = arrow::array::UInt32Array::from_iter_values(
            start as u32..rows.num_rows().min(start + BATCH_ROWS) as u32,
        );
        let column = |column: &ArrayRef| {
            let taken = arrow::compute::take(column, &indices, None).unwrap();
            taken.as_string_view_opt().map_or(taken.clone(), |strings| Arc::new(strings.gc()))
        };
        RecordBatch::try_new(rows.schema(), rows.columns().iter().map(column).collect()).unwrap()
    };
    (0..rows.num_rows()).step_by(BATCH_ROWS).map(batch).collect()
}

pub fn hashes(rows: &RecordBatch, by: &[usize]) -> Vec<u64> {
    hash::rows(rows.project(by).unwrap().columns(), rows.num_rows()).unwrap()
}

fn buckets_of(rows: &RecordBatch, table: &Table) -> Vec<u32> {
    match &table.layout {
        Layout::Bucketed { key, buckets } => {
            hashes(rows, key).into_iter().map(|hash| hash::bucket(hash, *buckets)).collect()
        }
        Layout::Replicated => vec![0; rows.num_rows()],
    }
}

fn stats(column: &ArrayRef) -> ColumnStats {
    // One hash in 64 stands for the rest.
    let hashes = hash::rows(std::slice::from_ref(column), column.len()).unwrap();
    let first: HashSet<u64> = hashes.iter().take(100_000).copied().collect();
    let sampled: HashSet<u64> = hashes.into_iter().filter(|hash| hash % 64 == 0).collect();
    let range = numbers(column).and_then(|values| {
        let values = values.as_primitive::<Int64Type>();
        Some((min(values)? as f64, max(values)? as f64))
    });
    let distinct = if sampled.len() < 8 { first.len() } else { sampled.len() * 64 };
    ColumnStats { range, distinct: distinct as u64, nulls: column.null_count() as u64, ..Default::default() }
}

fn numbers(column: &ArrayRef) -> Option<ArrayRef> {
    let kind = column.data_type();
    (kind.is_integer() || kind.is_temporal() || *kind == DataType::Boolean)
        .then(|| cast(column, &DataType::Int64).unwrap())
}

fn kind(kind: &DataType) -> ColumnType {
    match *kind {
        DataType::Boolean => ColumnType::Boolean,
        DataType::Int32 => ColumnType::Integer,
        DataType::Int64 => ColumnType::BigInt,
        DataType::Float64 => ColumnType::Double,
        DataType::Decimal128(precision, scale) => ColumnType::Decimal { precision, scale },
        DataType::Date32 => ColumnType::Date,
        DataType::Timestamp(..) => ColumnType::Timestamp,
        _ => ColumnType::Text,
    }
}
