//! What materialized views ask of the catalog. A view is a table without rows, and so is drafted, published and
//! dropped like any other.
//!
//! Invariant: every visible view has the tables and columns that it reads. It names tables by their names, so one may
//! be replaced by another of the same definition within a commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_types::{Result, Table, TableId, View};

use crate::Snapshot;

impl Snapshot {
    /// The visible ones.
    pub fn views(&self) -> impl Iterator<Item = (&Arc<Table>, &View)> {
        self.tables.values().filter_map(|state| Some((&state.table, state.table.view.as_deref()?)))
    }

    /// Those whose fact table has this name.
    pub fn views_of(&self, table: &str) -> &[TableId] {
        self.views_by_fact_table.get(table).map_or(&[], Vec::as_slice)
    }

    /// Called after a transaction's edits, which it refuses if they leave a view without what it reads.
    pub(crate) fn settle_views(&mut self) -> Result<()> {
        let mut by_fact_table = BTreeMap::<String, Vec<TableId>>::new();
        for (table, view) in self.views() {
            for source in &view.sources {
                source.check(&table.name, self.tables.get(&source.table.name).map(|state| &*state.table))?;
            }
            by_fact_table.entry(view.fact_table().name.clone()).or_default().push(table.id);
        }
        self.views_by_fact_table = Arc::new(by_fact_table);
        Ok(())
    }
}
