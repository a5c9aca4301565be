//! Which commits a restored table lacks. Their labels outlive their rows, and must not make a repeated load do nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_types::{TableId, Version};
use serde::{Deserialize, Serialize};

/// Of tables that are gone. A backup may bring one back.
const FORMER_TABLES_MAX: usize = 1000;

/// For each table, the restores that it has come from, oldest first.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rewinds(Arc<BTreeMap<TableId, Vec<Rewind>>>);

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Rewind {
    /// The table whose rows it took, and as of when. None if that was another cluster's.
    source: Option<(TableId, Version)>,
    at: Version,
}

impl Rewinds {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, table: TableId) -> bool {
        self.0.contains_key(&table)
    }

    fn of(&self, table: TableId) -> &[Rewind] {
        self.0.get(&table).map_or(&[], Vec::as_slice)
    }

    pub fn add(&mut self, table: TableId, source: Option<(TableId, Version)>, at: Version) {
        let earlier = source.map_or(&[][..], |(source, _)| self.of(source));
        let all = [earlier, &[Rewind { source, at }]].concat();
        Arc::make_mut(&mut self.0).insert(table, all);
    }

    pub fn pass_on(&mut self, old: TableId, new: TableId) {
        let all = self.of(old).to_vec();
        Arc::make_mut(&mut self.0).insert(new, all);
    }

    /// `present` tables exist, at most.
    pub fn trim(&mut self, present: usize, exists: impl Fn(&TableId) -> bool) {
        if self.0.len() > present + 2 * FORMER_TABLES_MAX {
            let former = self.0.keys().rev().filter(|table| !exists(table));
            for table in Vec::from_iter(former.skip(FORMER_TABLES_MAX).copied()) {
                Arc::make_mut(&mut self.0).remove(&table);
            }
        }
    }

    pub fn is_restore(&self, commit: Version) -> bool {
        self.0.values().flatten().any(|rewind| rewind.at == commit)
    }

    /// Whether the table has lost what a labelled commit gave it. None if another cluster's backup may have the same.
    pub fn have_undone(&self, table: TableId, commit: Version) -> Option<bool> {
        let spans = |it: &&Rewind| commit < it.at && it.source.is_none_or(|(_, version)| version < commit);
        match self.of(table).iter().find(spans) {
            // The labels that a restore has brought count as its own commit's.
            Some(rewind) if self.is_restore(commit) => rewind.source.is_none().then_some(false),
            Some(rewind) => rewind.source.map(|_| true),
            None => Some(false),
        }
    }

    /// Whether the table has got back rows that an earlier restore had taken away.
    pub fn have_gone_forward(&self, table: TableId) -> bool {
        self.of(table).iter().any(|own| {
            self.0.values().flatten().filter(|other| other.at < own.at).any(|other| {
                own.source.zip(other.source).is_some_and(|(own, other)| own.0 == other.0 && own.1 > other.1)
            })
        })
    }
}
