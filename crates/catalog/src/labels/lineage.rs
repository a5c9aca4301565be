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
    /// An exception to the gaps that follow it.
    Held,
    Lacked,
    Unknown,
    /// The table holds what was loaded under the name with this digest. Of the rest, nothing tells.
    Named(u64),
}

/// Where a restore took a table's rows from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// What the table was called there.
    pub(crate) name: String,
    pub(crate) past: Past,
    /// Among the `brought` labels that the restore has just added, counted from the first of those.
    pub(crate) brought_gaps: Vec<Gap>,
    pub(crate) brought: usize,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Past {
    /// A table of this cluster, when there had been so many labels.
    Own { table: TableId, labels: usize },
    /// Another cluster's table, with its gaps among the first `known` labels of this one.
    Foreign { gaps: Vec<Gap>, known: usize },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Lineage {
    /// Where they overlap, the first counts.
    gaps: Vec<Gap>,
    name: String,
    aside: Option<Aside>,
    restored_at: Version,
}

/// Of a table that was restored under another name, until it takes its source's.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Aside {
    /// Those that its source had in the snapshot or backup, and at the restore.
    names: Vec<String>,
    since: usize,
    /// Whether it has been truncated or copied.
    is_remade: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineages {
    by_table: Arc<BTreeMap<TableId, Lineage>>,
    /// Labels that restores have added. Their positions do not tell when they were committed.
    brought: Vec<Gap>,
}

pub(super) fn digest_of(name: &String) -> u64 {
    digest_of_tables(std::slice::from_ref(name))
}

impl Gap {
    /// None if nothing is left of it.
    pub(crate) fn moved(&self, to: impl Fn(usize) -> usize) -> Option<Gap> {
        let positions = to(self.positions.start)..to(self.positions.end);
        (!positions.is_empty()).then_some(Gap { positions, kind: self.kind })
    }

    pub(crate) fn at(gaps: &[Gap], position: usize) -> Option<GapKind> {
        gaps.iter()
            .find(|gap| gap.positions.contains(&position))
            .map(|gap| gap.kind)
            .filter(|kind| *kind != GapKind::Held)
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

    pub fn is_brought(&self, position: usize) -> bool {
        Gap::at(&self.brought, position).is_some()
    }

    pub fn note_brought(&mut self, positions: Range<usize>) {
        self.brought.push(Gap { positions, kind: GapKind::Unknown });
    }

    /// Whether the table holds the commit at this position, whose `tables` have that digest. None if nothing tells.
    pub fn holds(&self, table: TableId, position: usize, tables: Option<u64>) -> Option<bool> {
        match self.by_table.get(&table).and_then(|lineage| Gap::at(&lineage.gaps, position)) {
            None | Some(GapKind::Held) => Some(true),
            Some(GapKind::Named(name)) => (Some(name) == tables).then_some(true),
            Some(GapKind::Lacked) => Some(false),
            Some(GapKind::Unknown) => None,
        }
    }

    pub fn is_aside(&self, table: TableId) -> bool {
        self.by_table.get(&table).is_some_and(|lineage| lineage.aside.is_some())
    }

    /// Those that a copy of the table has, if it was made when there had been so many `labels`.
    pub fn gaps(&self, table: TableId, labels: usize) -> Vec<Gap> {
        let gaps = self.by_table.get(&table).into_iter().flat_map(|lineage| &lineage.gaps);
        gaps.filter_map(|gap| gap.moved(|position| position.min(labels))).collect()
    }

    fn gaps_over(&self, positions: Range<usize>, kind: GapKind) -> Vec<Gap> {
        let within = |position: usize| position.max(positions.start).min(positions.end);
        let whole = Gap { positions: positions.clone(), kind };
        self.brought.iter().chain([&whole]).filter_map(|gap| gap.moved(within)).collect()
    }

    /// There have been so many `labels` by now. Its source has had these `names`.
    pub fn add(
        &mut self,
        (table, name): (TableId, String),
        (origin, names): (&Origin, Vec<String>),
        labels: usize,
        at: Version,
    ) {
        let first = labels.saturating_sub(origin.brought);
        let mut aside = (origin.name != name).then_some(Aside { names, since: labels, is_remade: false });
        let mut gaps = match &origin.past {
            Past::Own { table, labels: then } => {
                // They are its own oldest, which it had forgotten.
                let forgotten = self.brought.last_mut().filter(|gap| gap.positions == (first..labels));
                forgotten.into_iter().for_each(|gap| gap.kind = GapKind::Held);
                aside = self.remade(*table).and_then(|source| source.aside).or(aside);
                [self.gaps(*table, *then), self.gaps_over(*then..first, GapKind::Lacked)].concat()
            }
            Past::Foreign { gaps, known } => {
                [gaps.clone(), self.gaps_over(*known..first, GapKind::Unknown)].concat()
            }
        };
        gaps.extend(origin.brought_gaps.iter().filter_map(|gap| gap.moved(|position| first + position)));
        Arc::make_mut(&mut self.by_table).insert(table, Lineage { gaps, name, aside, restored_at: at });
    }

    /// The tables that no longer have the names that it knows, with their new ones.
    pub fn renamed<'a>(&self, name_of: impl Fn(TableId) -> Option<&'a String>) -> Vec<(TableId, String)> {
        let new_name = |(table, lineage): (&TableId, &Lineage)| {
            name_of(*table).filter(|name| **name != lineage.name).map(|name| (*table, name.clone()))
        };
        self.by_table.iter().filter_map(new_name).collect()
    }

    /// A table that takes its source's name lacks what that has got meanwhile, unless somebody has copied it over.
    pub fn rename(&mut self, table: TableId, name: String, labels: usize, written_at: Version) {
        let Some(mut lineage) = self.by_table.get(&table).cloned() else { return };
        if let Some(aside) = lineage.aside.take_if(|aside| aside.names.contains(&name)) {
            let kind = match aside.is_remade || written_at > lineage.restored_at {
                true => GapKind::Named(digest_of(&lineage.name)),
                false => GapKind::Lacked,
            };
            let is_of_its_restore =
                |gap: &&mut Gap| gap.kind == GapKind::Lacked && gap.positions.end >= aside.since;
            lineage.gaps.iter_mut().filter(is_of_its_restore).for_each(|gap| gap.kind = kind);
            lineage.gaps.extend(self.gaps_over(aside.since..labels, kind));
        }
        Arc::make_mut(&mut self.by_table).insert(table, Lineage { name, ..lineage });
    }

    fn remade(&self, table: TableId) -> Option<Lineage> {
        let mut lineage = self.by_table.get(&table)?.clone();
        lineage.aside.iter_mut().for_each(|aside| aside.is_remade = true);
        Some(lineage)
    }

    pub fn pass_on(&mut self, old: TableId, new: TableId) {
        if let Some(lineage) = self.remade(old) {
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
