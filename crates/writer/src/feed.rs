//! Reduces a change feed to at most a delete and then an upsert of each key, since a segment does not keep the order of its rows.
//!
//! ```text
//! upsert a=1, upsert b=1, delete a, upsert b=2    ─►    tombstones: a    rows: b=2
//! ```

use std::collections::HashMap;

use arrow::array::{AsArray, RecordBatch, UInt32Array, make_comparator};
use arrow::compute::{SortOptions, take_record_batch};
use arrow::row::{RowConverter, SortField};
use berth_types::{Error, Key, Result};

/// The tombstones and the rows that `changes` come to. Their last column says which are deletes. Of the changes to one
/// key the last counts, unless the key's version says that it is late. With versions its greatest delete is kept too:
/// the replicas may find the upsert late, and must remember the delete.
pub(crate) fn reduce(key: &Key, changes: &RecordBatch) -> Result<(RecordBatch, RecordBatch)> {
    let reduce = || {
        let columns = Vec::from_iter(key.columns.iter().map(|it| changes.column(it.position).clone()));
        let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
        let keys = RowConverter::new(fields.collect())?.convert_columns(&columns)?;
        let versions = key.version.as_ref().map(|version| changes.column(version.position));
        let order = versions.map(|it| make_comparator(it, it, SortOptions::default())).transpose()?;
        let is_late = |row, live| order.as_ref().is_some_and(|order| order(row, live).is_lt());
        let width = changes.num_columns() - 1;
        let is_delete = changes.column(width).as_boolean();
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

        let (deletes, upserts): (Vec<_>, _) = kept.iter().partition(|row| is_delete.value(**row as usize));
        let pick = |columns: Vec<usize>, rows: Vec<u32>| {
            take_record_batch(&changes.project(&columns)?, &UInt32Array::from(rows))
        };
        Ok((pick(key.positions().collect(), deletes)?, pick((0..width).collect(), upserts)?))
    };
    reduce().map_err(|error: arrow::error::ArrowError| Error::internal(error))
}
