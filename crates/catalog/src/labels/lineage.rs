//! Which labelled commits a restored table holds. Labels outlive their rows, and must not make a repeated load do nothing.
//!
//! Time here is a label's *position* among all that the cluster has had. Versions would be too coarse, since several
//! commits and a rename may share one.

pub(crate) mod doubts;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use berth_types::{TableId, Version};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::digest_of_tables;

/// Of tables that are gone. A backup may bring one back.
const FORMER_TABLES_MAX: usize = 1000;
/// Of one table.
const FORMER_NAMES_MAX: usize = 16;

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

/// A restore by the clock, for the parts of a RESUME that have no position: their labels are forgotten, or they had none.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// When the snapshot or backup was taken.
    pub(crate) taken_us: i64,
    pub(crate) restored_us: i64,
    /// How many labels there had been by then, if this cluster has given one to every later part.
    pub(crate) position: Option<usize>,
    /// From then on, loads went to the restored table.
    pub(crate) in_force_at: Version,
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
    /// Its source's, and then its own.
    #[serde(default)]
    pub(crate) cuts: Vec<Cut>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Past {
    /// A table of this cluster, when there had been so many labels.
    Own { table: TableId, labels: usize },
    /// Another cluster's table, with its gaps among the first `known` labels of this one.
    Foreign { gaps: Vec<Gap>, known: usize },
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct Lineage {
    /// Where they overlap, the first counts.
    gaps: Vec<Gap>,
    name: String,
    aside: Option<Aside>,
    restored_at: Version,
    #[serde(default)]
    cuts: Vec<Cut>,
    /// Those under which the loads in its gaps were made.
    #[serde(default)]
    names: Vec<String>,
    /// Those that it has had since, while it was not aside.
    #[serde(default)]
    later_names: Vec<String>,
}

/// Of a table while another gets the loads that are meant for it. It was restored under another name, or it was
/// *displaced*: a restored table took its name.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Aside {
    /// Those that its source had in the snapshot or backup, and at the restore.
    names: Vec<String>,
    since: usize,
    /// Whether it has been truncated or copied.
    is_remade: bool,
    #[serde(default)]
    displaced: Option<Cut>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineages {
    by_table: Arc<BTreeMap<TableId, Lineage>>,
    /// Labels that restores have added. Their positions do not tell when they were committed.
    brought: Vec<Gap>,
    /// Of every table that has been renamed, since a restored one may yet take its place.
    #[serde(default)]
    former_names: OrdMap<TableId, Vec<String>>,
    #[serde(default)]
    provenances: OrdMap<TableId, doubts::Provenance>,
    /// By a name that is free: the table with a lineage that had it last.
    #[serde(default)]
    last_holders: OrdMap<String, TableId>,
}

pub(crate) fn digest_of(name: &String) -> u64 {
    digest_of_tables(std::slice::from_ref(name))
}

fn put_first(names: &mut Vec<String>, name: &String) {
    names.retain(|other| other != name);
    names.insert(0, name.clone());
    names.truncate(FORMER_NAMES_MAX);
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
        self.by_table.is_empty()
            && self.brought.is_empty()
            && self.former_names.is_empty()
            && self.provenances.is_empty()
    }

    pub fn has(&self, table: TableId) -> bool {
        self.by_table.contains_key(&table)
    }

    pub fn was_renamed(&self, table: TableId) -> bool {
        self.former_names.contains_key(&table)
    }

    pub fn once_called(&self, name: &String) -> impl Iterator<Item = TableId> {
        self.former_names.iter().filter(|(_, names)| names.contains(name)).map(|(table, _)| *table)
    }

    pub fn note_former_name(&mut self, table: TableId, name: &String) {
        put_first(self.former_names.entry(table).or_default(), name);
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

    /// One that was displaced counts only if that was before `commit`.
    pub fn is_aside(&self, table: TableId, commit: Version) -> bool {
        let aside = self.by_table.get(&table).and_then(|lineage| lineage.aside.as_ref());
        aside.is_some_and(|aside| aside.displaced.is_none_or(|cut| cut.in_force_at < commit))
    }

    pub fn cuts(&self, table: TableId) -> &[Cut] {
        self.by_table.get(&table).map_or(&[], |lineage| &lineage.cuts)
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
        let mut loaded_as = names.clone();
        let mut aside = (origin.name != name).then_some(Aside {
            names,
            since: labels,
            is_remade: false,
            displaced: None,
        });
        let mut gaps = match &origin.past {
            Past::Own { table: source, labels: then } => {
                let earlier = self.by_table.get(source).into_iter().flat_map(|it| &it.names);
                loaded_as.extend(earlier.chain(self.names_since(*source, &origin.name)).cloned());
                self.pass_sources_on(*source, table);
                // They are its own oldest, which it had forgotten.
                let forgotten = self.brought.last_mut().filter(|gap| gap.positions == (first..labels));
                forgotten.into_iter().for_each(|gap| gap.kind = GapKind::Held);
                let was_aside = |it: &Aside| it.displaced.is_none() || !it.names.contains(&origin.name);
                aside = self.remade(*source).and_then(|source| source.aside).filter(was_aside).or(aside);
                [self.gaps(*source, *then), self.gaps_over(*then..first, GapKind::Lacked)].concat()
            }
            Past::Foreign { gaps, known } => {
                [gaps.clone(), self.gaps_over(*known..first, GapKind::Unknown)].concat()
            }
        };
        gaps.extend(origin.brought_gaps.iter().filter_map(|gap| gap.moved(|position| first + position)));
        let mut cuts = origin.cuts.clone();
        cuts.last_mut().into_iter().for_each(|own| own.in_force_at = at);
        let mut lineage = Lineage { gaps, name, aside, restored_at: at, cuts, ..Lineage::default() };
        loaded_as.iter().rev().for_each(|name| put_first(&mut lineage.names, name));
        Arc::make_mut(&mut self.by_table).insert(table, lineage);
    }

    /// The former names that a table took after it was called so.
    fn names_since(&self, table: TableId, name: &String) -> &[String] {
        let all = self.former_names.get(&table).map_or(&[][..], Vec::as_slice);
        &all[..all.iter().position(|other| other == name).unwrap_or(0)]
    }

    /// A table that takes its source's name, or gets its own back, lacks what was loaded there meanwhile, unless somebody
    /// has copied that over. Says whether it displaces those that had the name.
    pub fn rename(
        &mut self,
        (table, name): (TableId, String),
        written_at: Version,
        labels: usize,
        at: Version,
    ) -> bool {
        let Some(mut lineage) = self.by_table.get(&table).cloned() else { return false };
        let mut displaces = lineage.restored_at == at && lineage.aside.is_none();
        if let Some(aside) = lineage.aside.take_if(|aside| aside.names.contains(&name)) {
            let aside_at = aside.displaced.map_or(lineage.restored_at, |cut| cut.in_force_at);
            let kind = match aside.is_remade || written_at > aside_at {
                true => GapKind::Named(digest_of(&lineage.name)),
                false => GapKind::Lacked,
            };
            let is_of_its_restore =
                |gap: &&mut Gap| gap.kind == GapKind::Lacked && gap.positions.end >= aside.since;
            lineage.gaps.iter_mut().filter(is_of_its_restore).for_each(|gap| gap.kind = kind);
            lineage.gaps.extend(self.gaps_over(aside.since..labels, kind));
            lineage.cuts.extend(aside.displaced);
            lineage.cuts.last_mut().into_iter().for_each(|cut| cut.in_force_at = at);
            // Or a job that fills two tables in turn would pass for a restore at every swap.
            displaces = aside.displaced.is_none() || kind == GapKind::Lacked;
        }
        if lineage.aside.is_none() {
            put_first(&mut lineage.later_names, &name);
        }
        Arc::make_mut(&mut self.by_table).insert(table, Lineage { name, ..lineage });
        displaces
    }

    /// Sets a table aside that once had the name which `by` has just taken.
    pub fn displace(&mut self, (table, name): (TableId, String), by: TableId, labels: usize, at: Version) {
        let taken = self.by_table[&by].name.clone();
        let restored_us = self.cuts(by).last().map_or(0, |cut| cut.restored_us);
        let cut = Cut { taken_us: restored_us, restored_us, position: Some(labels), in_force_at: at };
        let lineage = Arc::make_mut(&mut self.by_table).entry(table);
        let lineage = lineage.or_insert(Lineage { name, ..Lineage::default() });
        if lineage.aside.is_none() {
            put_first(&mut lineage.names, &taken);
            lineage.aside =
                Some(Aside { names: vec![taken], since: labels, is_remade: false, displaced: Some(cut) });
        }
    }

    fn remade(&self, table: TableId) -> Option<Lineage> {
        let mut lineage = self.by_table.get(&table)?.clone();
        lineage.aside.iter_mut().for_each(|aside| aside.is_remade = true);
        Some(lineage)
    }

    pub fn pass_on(&mut self, old: TableId, new: TableId) {
        if let Some(names) = self.former_names.get(&old).cloned() {
            self.former_names.insert(new, names);
        }
        self.pass_sources_on(old, new);
        if let Some(lineage) = self.remade(old) {
            Arc::make_mut(&mut self.by_table).insert(new, lineage);
        }
    }

    /// `present` tables exist, at most.
    pub fn trim(&mut self, present: usize, exists: impl Fn(&TableId) -> bool) {
        if self.former_names.len() > 2 * present {
            self.former_names = self.former_names.clone().into_iter().filter(|it| exists(&it.0)).collect();
        }
        if self.provenances.len() > 2 * present {
            self.provenances = self.provenances.clone().into_iter().filter(|it| exists(&it.0)).collect();
        }
        if self.by_table.len() > present + 2 * FORMER_TABLES_MAX {
            let former = self.by_table.keys().rev().filter(|table| !exists(table));
            for table in Vec::from_iter(former.skip(FORMER_TABLES_MAX).copied()) {
                Arc::make_mut(&mut self.by_table).remove(&table);
            }
            self.last_holders = self.last_holders.clone().into_iter().filter(|it| self.has(it.1)).collect();
        }
    }
}
