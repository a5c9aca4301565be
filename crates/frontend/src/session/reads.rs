//! The tables that a transaction has read. It may have copied their rows, so a later statement that removes rows unread
//! conflicts with every write since the first read.

use std::collections::BTreeMap;

use berth_catalog::{Edit, Snapshot};
use berth_types::{Table, TableId, Version};

#[derive(Default)]
pub struct TablesRead {
    earlier: BTreeMap<TableId, Read>,
    /// Those of the last statement, which are forgotten if it is run again.
    last: BTreeMap<TableId, Read>,
    /// When a backup first read every table.
    all: Option<Version>,
}

struct Read {
    version: Version,
    name: String,
    /// Others knew the table by that name too: it was neither this transaction's own name for it, nor a snapshot's.
    is_committed_name: bool,
}

impl TablesRead {
    pub fn is_empty(&self) -> bool {
        self.earlier.is_empty() && self.last.is_empty() && self.all.is_none()
    }

    pub fn end_statement(&mut self) {
        for (id, read) in std::mem::take(&mut self.last) {
            self.earlier.entry(id).or_insert(read);
        }
    }

    pub fn undo_statement(&mut self) {
        self.last.clear();
    }

    /// `edits` are the transaction's.
    pub fn note(&mut self, table: &Table, version: Version, edits: &[Edit], is_of_snapshot: bool) {
        let gives_name = |edit: &Edit| match edit {
            Edit::Publish(id) => *id == table.id,
            Edit::Undrop(back) => back.id == table.id,
            Edit::Alter { before, after } => after.id == table.id && before.name != after.name,
            _ => false,
        };
        self.last.entry(table.id).or_insert_with(|| Read {
            version,
            name: table.name.clone(),
            is_committed_name: !is_of_snapshot && !edits.iter().any(gives_name),
        });
    }

    pub fn note_all(&mut self, version: Version) {
        self.all.get_or_insert(version);
    }

    /// The version up to which the transaction saw the writes to a committed table, if it has read that, a table that
    /// it has succeeded, or one whose name it has taken.
    pub fn first_read(&self, table: &Table, now: &Snapshot) -> Option<Version> {
        self.first_among(self.earlier.iter().chain(&self.last), table, now)
    }

    /// The same, without the running statement's reads.
    pub fn first_earlier_read(&self, table: &Table, now: &Snapshot) -> Option<Version> {
        self.first_among(self.earlier.iter(), table, now)
    }

    fn first_among<'a>(
        &self,
        reads: impl Iterator<Item = (&'a TableId, &'a Read)>,
        table: &Table,
        now: &Snapshot,
    ) -> Option<Version> {
        let seen = |(&id, read): (&TableId, &Read)| {
            if id == table.id || now.successor_of(id).is_some_and(|successor| successor.id == table.id) {
                return Some(read.version);
            }
            // Another has swapped this table in. However old its rows are, the read saw none of them.
            (read.name == table.name).then_some(if read.is_committed_name {
                Version(0)
            } else {
                read.version
            })
        };
        reads.filter_map(seen).chain(self.all).min()
    }
}
