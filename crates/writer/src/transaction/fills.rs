//! During an upgrade, the release before judges a repeated load by where its table's rows came from. So it is told of copies.
//!
//! It is told the worst: that each filled table may consist of all that the transaction's statements have read. That, and a
//! statement which was rolled back, only cause refusals.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_catalog::Edit;
use berth_types::{Table, TableId};

use super::Transaction;

#[derive(Default)]
pub(super) struct Fills {
    filled: BTreeSet<TableId>,
    read: BTreeSet<TableId>,
}

impl Fills {
    pub fn with_ids(&self, id_now: impl Fn(TableId) -> TableId) -> Fills {
        Fills { filled: self.filled.iter().copied().map(id_now).collect(), read: self.read.clone() }
    }
}

impl Transaction {
    /// A statement that has `read` these tables writes to `table`.
    pub fn note_fill(&mut self, table: TableId, read: &[Arc<Table>]) {
        for other in read.iter().filter(|it| it.id != table) {
            self.fills.filled.insert(table);
            self.fills.read.insert(other.id);
        }
    }

    pub(super) fn tell_of_fills(&mut self) {
        let now = self.context().catalog.cached();
        if now.records_loads() {
            return self.tell_of_copies();
        }
        // Its label would make these rows pass for a load's.
        let added = self.by_sql.iter().filter(|(_, writes)| writes.add && self.labelled.label.is_some());
        self.fills.filled.extend(added.map(|(table, _)| *table));
        if self.fills.filled.is_empty() || !now.needs_fills(&self.edits) {
            return;
        }
        let Fills { filled, read } = self.fills.with_ids(|id| self.own_id(id));
        self.edits.extend(filled.into_iter().map(|table| {
            // With itself, or that release would forget where its earlier rows are from.
            let from = read.iter().copied().chain([table]).collect();
            Edit::Fill { table, from, is_first: true, is_whole: false }
        }));
    }

    /// Says which new layouts have just the rows of their old ones, so that those do not pass for added by SQL.
    fn tell_of_copies(&mut self) {
        let is_untouched = |copy: &TableId| {
            self.written.contains_key(copy)
                && self.by_sql.iter().all(|it| self.own_id(it.0) != self.own_id(*copy))
        };
        for table in Vec::from_iter(Edit::copies(&self.edits).filter(is_untouched)) {
            let from = vec![self.committed_id(table)];
            self.edits.push(Edit::Fill { table, from, is_first: true, is_whole: true });
        }
    }
}
