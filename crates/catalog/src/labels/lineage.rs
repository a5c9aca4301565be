//! Which labelled commits a restored table holds. Labels outlive their rows, and must not make a repeated load do nothing.
//!
//! Time here is a label's *position* among all that the cluster has had. Versions would be too coarse, since several
//! commits and a rename may share one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use berth_types::{TableId, Version};
use serde::{Deserialize, Serialize};

use super::digest_of_tables;

/// Of tables that are gone. A backup may bring one back.
const FORMER_TABLES_MAX: usize = 1000;

/// Positions whose commits a table may lack.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub(crate) positions: Range<usize>,
    pub(crate) kind: GapKind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum GapKind {
    Lacked,
    Unknown,
    /// The table had the name with this digest. So it lacks what was loaded then under any other.
    Named(u64),
}

/// Where a restore took a table's rows from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A table of this cluster, when there had been so many labels.
    Own { table: TableId, labels: usize },
    /// Another cluster's backup.
    Foreign {
        /// Among the first `known` labels of this cluster.
        gaps: Vec<Gap>,
        known: usize,
        /// Among the `brought` labels that the restore has just added, counted from the first of those.
        brought_gaps: Vec<Gap>,
        brought: usize,
    },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Lineage {
    /// Where they overlap, the first counts.
    gaps: Vec<Gap>,
    name: String,
    named_since: usize,
    restored_at: Version,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineages {
    by_table: Arc<BTreeMap<TableId, Lineage>>,
    /// Labels that restores have added. Their positions do not tell when they were committed.
    brought: Vec<Range<usize>>,
}

fn digest_of(name: &String) -> u64 {
    digest_of_tables(std::slice::from_ref(name))
}

impl Gap {
    /// None if nothing is left of it.
    pub(crate) fn moved(&self, to: impl Fn(usize) -> usize) -> Option<Gap> {
        let positions = to(self.positions.start)..to(self.positions.end);
        (!positions.is_empty()).then_some(Gap { positions, kind: self.kind })
    }

    pub(crate) fn at(gaps: &[Gap], position: usize) -> Option<GapKind> {
        gaps.iter().find(|gap| gap.positions.contains(&position)).map(|gap| gap.kind)
    }
}

impl Lineages {
    pub fn is_empty(&self) -> bool {
        self.by_table.is_empty() && self.brought.is_empty()
    }

    pub fn has(&self, table: TableId) -> bool {
        self.by_table.contains_key(&table)
    }

    pub fn name_of(&self, table: TableId) -> Option<&String> {
        Some(&self.by_table.get(&table)?.name)
    }

    pub fn is_restore(&self, commit: Version) -> bool {
        self.by_table.values().any(|lineage| lineage.restored_at == commit)
    }

    pub fn note_brought(&mut self, positions: Range<usize>) {
        self.brought.push(positions);
    }

    /// Whether the table holds the commit at this position, whose `tables` have that digest. None if nothing tells.
    /// If it `is_named`, the commit loaded a table of its present name.
    pub fn holds(
        &self,
        table: TableId,
        position: usize,
        tables: Option<u64>,
        is_named: bool,
    ) -> Option<bool> {
        let Some(Lineage { gaps, name, .. }) = self.by_table.get(&table) else { return Some(true) };
        match Gap::at(gaps, position) {
            None => Some(true),
            Some(GapKind::Named(then)) if then == digest_of(name) || Some(then) == tables => Some(true),
            Some(GapKind::Named(_)) => is_named.then_some(false),
            Some(GapKind::Lacked) => Some(false),
            Some(GapKind::Unknown) => None,
        }
    }

    /// Those that a copy of the table has, if it was made when there had been so many `labels`.
    pub fn gaps(&self, table: TableId, labels: usize) -> Vec<Gap> {
        let Some(Lineage { gaps, name, named_since, .. }) = self.by_table.get(&table) else {
            return Vec::new();
        };
        let last = self.gaps_over(*named_since..labels, GapKind::Named(digest_of(name)));
        gaps.iter().filter_map(|gap| gap.moved(|position| position.min(labels))).chain(last).collect()
    }

    fn gaps_over(&self, positions: Range<usize>, kind: GapKind) -> impl Iterator<Item = Gap> {
        let Range { start, end } = positions;
        let unknown = move |brought: &Range<usize>| Gap {
            positions: brought.start.max(start)..brought.end.min(end),
            kind: GapKind::Unknown,
        };
        self.brought
            .iter()
            .map(unknown)
            .chain([Gap { positions, kind }])
            .filter(|gap| !gap.positions.is_empty())
    }

    /// There have been so many `labels` by now.
    pub fn add(&mut self, (table, name): (TableId, String), origin: &Origin, labels: usize, at: Version) {
        let gaps = match origin {
            Origin::Own { table, labels: then } => {
                let since = self.gaps_over(*then..labels, GapKind::Lacked);
                self.gaps(*table, *then).into_iter().chain(since).collect()
            }
            Origin::Foreign { gaps, known, brought_gaps, brought } => {
                let first = labels.saturating_sub(*brought);
                let moved = brought_gaps.iter().filter_map(|gap| gap.moved(|position| first + position));
                let meanwhile = self.gaps_over(*known..first, GapKind::Unknown);
                gaps.iter().cloned().chain(meanwhile).chain(moved).collect()
            }
        };
        let lineage = Lineage { gaps, name, named_since: labels, restored_at: at };
        Arc::make_mut(&mut self.by_table).insert(table, lineage);
    }

    /// The tables that no longer have the names that it knows, with their new ones.
    pub fn renamed<'a>(&self, name_of: impl Fn(TableId) -> Option<&'a String>) -> Vec<(TableId, String)> {
        let new_name = |(table, lineage): (&TableId, &Lineage)| {
            name_of(*table).filter(|name| **name != lineage.name).map(|name| (*table, name.clone()))
        };
        self.by_table.iter().filter_map(new_name).collect()
    }

    pub fn rename(&mut self, table: TableId, name: String, labels: usize) {
        let gaps = self.gaps(table, labels);
        if let Some(lineage) = Arc::make_mut(&mut self.by_table).get_mut(&table) {
            (lineage.gaps, lineage.name, lineage.named_since) = (gaps, name, labels);
        }
    }

    pub fn pass_on(&mut self, old: TableId, new: TableId) {
        if let Some(lineage) = self.by_table.get(&old).cloned() {
            Arc::make_mut(&mut self.by_table).insert(new, lineage);
        }
    }

    /// `present` tables exist, at most.
    pub fn trim(&mut self, present: usize, exists: impl Fn(&TableId) -> bool) {
        if self.by_table.len() > present + 2 * FORMER_TABLES_MAX {
            let former = self.by_table.keys().rev().filter(|table| !exists(table));
            for table in Vec::from_iter(former.skip(FORMER_TABLES_MAX).copied()) {
                Arc::make_mut(&mut self.by_table).remove(&table);
            }
        }
    }
}
