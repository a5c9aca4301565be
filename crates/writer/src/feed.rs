//! Reduces a change feed to at most a delete and then an upsert of each key, since a segment does not keep the order of its rows.
//!
//! ```text
//! upsert a=1, upsert b=1, delete a, upsert b=2    ─►    tombstones: a    rows: b=2
//! ```

use std::collections::HashMap;

use arrow::array::{AsArray, BooleanArray, RecordBatch, UInt32Array, make_comparator};
use arrow::compute::{SortOptions, take_record_batch};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use berth_types::{Error, Key, Operation, Result};

/// The tombstones and the rows that `changes` come to, if any of each. Their last column says which are deletes. Of the changes to one
/// key the last counts, unless the key's version says that it is late. With versions its greatest delete is kept too:
/// the replicas may find the upsert late, and must remember the delete.
pub(crate) fn reduce(key: &Key, changes: &RecordBatch) -> Result<Vec<(Operation, RecordBatch)>> {
    let reduce = || {
        let width = changes.num_columns() - 1;
        let is_delete = changes.column(width).as_boolean();
        let (deletes, upserts): (Vec<_>, _) =
            kept_rows(key, changes, is_delete)?.iter().partition(|row| is_delete.value(**row as usize));
        let all = [(Operation::Delete, deletes), (Operation::Upsert, upserts)].into_iter();
        let pick = |(operation, rows): (Operation, Vec<u32>)| {
            let columns = match operation {
                Operation::Delete => Vec::from_iter(key.positions()),
                _ => Vec::from_iter(0..width),
            };
            let all = changes.project(&columns)?;
            let is_all = rows.len() == changes.num_rows();
            Ok((operation, if is_all { all } else { take_record_batch(&all, &UInt32Array::from(rows))? }))
        };
        all.filter(|(_, rows)| !rows.is_empty()).map(pick).collect::<Result<_, ArrowError>>()
    };
    reduce().map_err(Error::internal)
}

/// Ascending.
fn kept_rows(key: &Key, changes: &RecordBatch, is_delete: &BooleanArray) -> Result<Vec<u32>, ArrowError> {
    // As in most buckets of a wide table.
    if changes.num_rows() == 1 {
        return Ok(vec![0]);
    }
    let columns = Vec::from_iter(key.columns.iter().map(|it| changes.column(it.position).clone()));
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
    let keys = RowConverter::new(fields.collect())?.convert_columns(&columns)?;
    let versions = key.version.as_ref().map(|version| changes.column(version.position));
    let order = versions.map(|it| make_comparator(it, it, SortOptions::default())).transpose()?;
    let is_late = |row, live| order.as_ref().is_some_and(|order| order(row, live).is_lt());
    // Seeded, since clients choose the keys.
    let (mut latest, mut greatest_deletes) = (HashMap::with_capacity(changes.num_rows()), HashMap::new());
    for (row, key) in keys.iter().enumerate() {
        let overtake = |live: &mut usize| *live = if is_late(row, *live) { *live } else { row };
        overtake(latest.entry(key).or_insert(row));
        if order.is_some() && is_delete.value(row) {
            overtake(greatest_deletes.entry(key).or_insert(row));
        }
    }
    let kept = latest.into_values().chain(greatest_deletes.into_values());
    let mut kept = Vec::from_iter(kept.map(|row| row as u32));
    kept.sort_unstable();
    kept.dedup();
    Ok(kept)
}
