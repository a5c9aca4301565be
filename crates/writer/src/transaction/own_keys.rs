//! The keys that a transaction has written, so that a statement about other keys need not read its changes.
//!
//! Each time that another has committed to a bucket, a [view](crate::view) links the transaction's changes
//! again. A long run of changes by key is spared that.
//!
//! Invariant: a view lacks the transaction's changes only if each scan skips every row that has one of their keys.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use berth_catalog::Pinned;
use berth_types::{ColumnRange, ColumnType, Graph, Result, Scan, TableId, Value};

use super::Transaction;
use crate::View;
use crate::rows::{Rows, Write};

/// A shorter transaction links at each statement, and so hears of a conflict early.
const APPENDS_MIN: usize = 32;
/// A table that gets more at once is being loaded, and its keys are not kept.
const WRITE_BYTES_MAX: usize = 64 << 10;
const BYTES_MAX: usize = 4 << 20;
/// With its place in a tree.
const VALUE_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct OwnKeys {
    /// By position, the columns of each table's key of which it has every value. A rollback takes none away.
    tables: BTreeMap<TableId, BTreeMap<usize, (ColumnType, BTreeSet<Value>)>>,
    pub bytes: usize,
}

impl OwnKeys {
    pub fn note(&mut self, table: TableId, rows: &Rows) {
        if rows.bytes() > WRITE_BYTES_MAX || self.bytes > BYTES_MAX {
            return self.give_up(table);
        }
        for run in rows.clone().into_runs() {
            let unwritten =
                |&position: &usize| (position, (run.table.columns[position].kind, BTreeSet::new()));
            let columns = self
                .tables
                .entry(table)
                .or_insert_with(|| run.table.primary_key.iter().map(unwritten).collect());
            let (positions, names_keys) = (
                run.write.positions(&run.table),
                matches!(run.write, Write::Append | Write::Feed | Write::Delete(_)),
            );
            for batch in &run.batches {
                columns.retain(|position, (kind, known)| {
                    let at = positions.iter().position(|it| it == position);
                    let at = at.filter(|_| names_keys && *kind == run.table.columns[*position].kind);
                    let Some(values) = at.and_then(|at| values_of(batch.column(at))) else { return false };
                    self.bytes += values.iter().map(bytes_of).sum::<usize>();
                    known.extend(values);
                    true
                });
            }
        }
    }

    /// It may have written any of the table's keys.
    pub fn give_up(&mut self, table: TableId) {
        self.tables.insert(table, BTreeMap::new());
    }

    fn are_skipped_by(&self, scan: &Scan) -> bool {
        let skips_all = |ColumnRange { column, low, high }: &ColumnRange| {
            let Some((kind, values)) = self.tables.get(&scan.table).and_then(|it| it.get(column)) else {
                return false;
            };
            let first = values.range((low.as_ref(), Bound::Unbounded)).next();
            scan.definitions.get(column).is_some_and(|it| it.kind == *kind)
                && first.is_none_or(|first| !(Bound::Unbounded, high.as_ref()).contains(first))
        };
        scan.view.is_none() && scan.ranges.iter().any(skips_all)
    }
}

impl Transaction {
    /// As [`Transaction::view`], for a statement that runs only this graph.
    pub async fn view_for(&mut self, base: Arc<Pinned>, graph: &Graph) -> Result<View> {
        if !self.is_unseen_by(graph, &base) {
            return self.view(base).await;
        }
        let view = self.view_without_own_rows(base)?;
        // Until tombstones are encoded, they keep the whole catalog of the version that they were read at.
        if !self.is_small() && !self.is_repeat() {
            self.with_load(async |load| load.enter_all().await).await?;
        }
        Ok(view)
    }

    fn is_unseen_by(&self, graph: &Graph, base: &Pinned) -> bool {
        let variants = graph.fragments.iter().flat_map(|it| &it.variants).map(|it| &it.fragment);
        self.appends >= APPENDS_MIN
            && self.edits.is_empty()
            && self.failure.is_none()
            && self.written.keys().all(|table| base.visible_table(*table).is_some())
            && (graph.fragments.iter().chain(variants).flat_map(|fragment| fragment.program.scans()))
                .all(|scan| !self.written.contains_key(&scan.table) || self.own_keys.are_skipped_by(scan))
    }
}

/// None if one is NULL, or their type is not among the usual ones of a key.
fn values_of(column: &ArrayRef) -> Option<Vec<Value>> {
    match column.data_type() {
        DataType::Utf8View => {
            column.as_string_view().iter().map(|text| Some(Value::Text(text?.into()))).collect()
        }
        DataType::Int16 | DataType::Int32 | DataType::Int64 | DataType::Date32 | DataType::Timestamp(..) => {
            let numbers = cast(column, &DataType::Int64).ok()?;
            numbers
                .as_primitive::<Int64Type>()
                .iter()
                .map(|number| Some(Value::Number(number?.into())))
                .collect()
        }
        _ => None,
    }
}

fn bytes_of(value: &Value) -> usize {
    VALUE_BYTES + if let Value::Text(text) = value { text.len() } else { 0 }
}
