//! The restores from before feature version 8, in the form that logs, checkpoints and backups have them.
//!
//! Their gaps only cause refusals, in this build and in 0.2.1, which judges by nothing else.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use berth_types::{TableId, Version};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::Label;
use super::holdings::{Restored, SqlWrite};
use super::loads::name_of;

/// Of one table. The oldest go.
const FORMER_NAMES_MAX: usize = 64;

/// The [positions](super::earlier) of labels whose commits a table may lack.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub(crate) positions: Range<usize>,
    kind: GapKind,
}

/// Only `Unknown` is written. All but `Held` are read as that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum GapKind {
    Held,
    Lacked,
    Unknown,
    Named(u64),
}

/// A restore by the clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// When the snapshot or backup was taken.
    pub(crate) taken_us: i64,
    pub(crate) restored_us: i64,
    /// How many labels there had been by then. None if the table may have rows of later ones.
    pub(crate) position: Option<usize>,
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
    /// Since feature version 8. It has made all of the above needless, but for `name` and the `brought` labels.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) restored: Option<Box<Restored>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Past {
    /// A table of this cluster, when there had been so many labels.
    Own { table: TableId, labels: usize },
    /// Any table, with its gaps among the first `known` labels of this cluster.
    Foreign { gaps: Vec<Gap>, known: usize },
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    gaps: Vec<Gap>,
    name: String,
    aside: Option<Aside>,
    pub restored_at: Version,
    #[serde(default)]
    pub cuts: Vec<Cut>,
    /// Those under which the loads in its gaps were made.
    #[serde(default)]
    pub names: Vec<String>,
}

/// Of a table while another gets the loads that are meant for it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Aside {
    names: Vec<String>,
    since: usize,
    is_remade: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineages {
    by_table: Arc<BTreeMap<TableId, Lineage>>,
    /// Labels that restores have added. Their versions do not tell when they were committed.
    brought: Vec<Gap>,
    /// Of the tables that have been renamed or brought back. Latest first.
    #[serde(default)]
    former_names: OrdMap<TableId, Vec<String>>,
}

impl Origin {
    /// Whether one commit may have both. Its tables all count as holding the earlier labels that it brings.
    pub fn agrees_with(&self, other: &Origin) -> bool {
        let taken_us = |origin: &Origin| origin.cuts.last().map(|cut| cut.taken_us);
        self.brought + other.brought == 0 || taken_us(self) == taken_us(other)
    }

    pub fn brings(&self, label: Label) -> bool {
        let Some((restored, (role, digest))) = self.restored.as_ref().zip(label.2) else { return false };
        restored.brought.named(name_of(digest)).any(|it| it.role() == role)
    }

    /// Its transaction has gone on to write to the restored table.
    pub fn note_write(&mut self) {
        self.cuts.iter_mut().for_each(|cut| cut.position = None);
        if let Some(restored) = &mut self.restored {
            restored.holdings.note(SqlWrite::Adds, Version(0), std::iter::empty());
        }
    }
}

impl Gap {
    /// None if it would be empty.
    pub(crate) fn over(positions: Range<usize>) -> Option<Gap> {
        (!positions.is_empty()).then_some(Gap { positions, kind: GapKind::Unknown })
    }

    /// The same among only those labels which had these `places`.
    pub(crate) fn among(&self, places: &[usize]) -> Option<Gap> {
        let [start, end] =
            [self.positions.start, self.positions.end].map(|at| places.partition_point(|it| *it < at));
        Gap::over(start..end).filter(|_| self.is_open())
    }

    fn is_open(&self) -> bool {
        self.kind != GapKind::Held
    }
}

impl Lineage {
    pub fn is_aside(&self) -> bool {
        self.aside.is_some()
    }

    pub fn first_gap(&self) -> Option<usize> {
        self.gaps.iter().filter(|gap| gap.is_open()).map(|gap| gap.positions.start).min()
    }

    /// Whether it went back to before the label at this position.
    pub fn precedes(&self, position: usize) -> bool {
        self.cuts.last().and_then(|cut| cut.position).is_some_and(|count| count <= position)
    }

    pub fn may_lack(&self, position: usize) -> bool {
        self.gaps.iter().any(|gap| gap.is_open() && gap.positions.contains(&position))
    }
}

impl Lineages {
    pub fn is_empty(&self) -> bool {
        self.by_table.is_empty() && self.brought.is_empty() && self.former_names.is_empty()
    }

    pub fn has_any(&self) -> bool {
        !self.by_table.is_empty()
    }

    pub fn of(&self, table: TableId) -> Option<&Lineage> {
        self.by_table.get(&table)
    }

    /// The table's own, and those of the tables that stand or stood for its name.
    pub fn about(&self, name: impl Fn(&String) -> bool, table: Option<TableId>) -> Vec<(TableId, &Lineage)> {
        let is_about = |(id, it): &(TableId, &Lineage)| {
            let aside = it.aside.iter().flat_map(|aside| &aside.names);
            Some(*id) == table || it.names.iter().chain(aside).chain([&it.name]).any(&name)
        };
        self.by_table.iter().map(|(id, it)| (*id, it)).filter(is_about).collect()
    }

    pub fn former_names(&self, table: TableId) -> &[String] {
        self.former_names.get(&table).map_or(&[], Vec::as_slice)
    }

    pub fn note_renamed(&mut self, table: TableId, former_name: &str) {
        let names = self.former_names.entry(table).or_default();
        names.retain(|other| other != former_name);
        names.insert(0, former_name.to_owned());
        names.truncate(FORMER_NAMES_MAX);
    }

    pub fn has_brought(&self) -> bool {
        !self.brought.is_empty()
    }

    pub fn is_brought(&self, position: usize) -> bool {
        self.brought.iter().any(|gap| gap.positions.contains(&position))
    }

    pub fn note_brought(&mut self, positions: Range<usize>) {
        self.brought.extend(Gap::over(positions));
    }

    /// There have been so many `labels` by now. The table's source has had these `names`.
    pub fn add(
        &mut self,
        (table, name): (TableId, String),
        (origin, names): (&Origin, Vec<String>),
        labels: usize,
        at: Version,
    ) {
        let (saved, known) = match &origin.past {
            Past::Own { table, labels } => (self.of(*table).map_or(&[][..], |it| &it.gaps), *labels),
            Past::Foreign { gaps, known } => (&gaps[..], *known),
        };
        let first = labels.saturating_sub(origin.brought);
        let saved = saved.iter().filter(|gap| gap.is_open()).map(|gap| gap.positions.clone());
        let brought = origin.brought_gaps.iter().map(|gap| &gap.positions);
        let gaps = saved.chain(Some(known..first)).chain(brought.map(|it| first + it.start..first + it.end));
        let aside =
            (origin.name != name).then(|| Aside { names: names.clone(), since: labels, is_remade: true });
        let mut cuts = origin.cuts.clone();
        cuts.last_mut().into_iter().for_each(|own| own.in_force_at = at);
        let gaps = gaps.filter_map(Gap::over).collect();
        let lineage = Lineage { gaps, name, aside, restored_at: at, cuts, names };
        Arc::make_mut(&mut self.by_table).insert(table, lineage);
    }

    /// The table may lack the labels of this gap, or have them, because of a restore at `restored_at`.
    pub fn doubt(
        &mut self,
        (table, name): (TableId, &String),
        gap: Gap,
        (restored_at, cuts): (Version, Vec<Cut>),
    ) {
        let new = || Lineage { name: name.clone(), restored_at, cuts, ..Lineage::default() };
        let own = Arc::make_mut(&mut self.by_table).entry(table).or_insert_with(new);
        own.gaps.retain(|it| it.positions.start < gap.positions.start);
        // Where they overlap, the first counts.
        own.gaps.insert(0, gap);
        own.names.extend((!own.names.contains(name)).then(|| name.clone()));
    }

    /// A table that takes its source's name in the commit of its restore has never stood aside.
    pub fn note_in_place(&mut self, table: TableId, name: &String) {
        let own = Arc::make_mut(&mut self.by_table).get_mut(&table).expect("it has been restored");
        if own.aside.take_if(|aside| aside.names.contains(name)).is_some() {
            own.name = name.clone();
            self.former_names.remove(&table);
        }
    }

    pub fn note_filled(&mut self, table: TableId) {
        if let Some(own) = Arc::make_mut(&mut self.by_table).get_mut(&table) {
            own.cuts.iter_mut().for_each(|cut| cut.position = None);
        }
    }

    /// `old` lives on as `new`. It keeps its own only while `is_needed`.
    pub fn pass_on(&mut self, old: TableId, new: TableId, is_needed: impl Fn(&TableId) -> bool) {
        self.former_names.extend(self.former_names.get(&old).cloned().map(|names| (new, names)));
        let Some(lineage) = self.of(old).cloned() else { return };
        let by_table = Arc::make_mut(&mut self.by_table);
        by_table.retain(|table, other| *other != lineage || is_needed(table));
        by_table.insert(new, lineage);
    }

    /// `present` tables exist, at most.
    pub fn trim(&mut self, present: usize, exists: impl Fn(&TableId) -> bool) {
        if self.former_names.len() > 2 * present {
            self.former_names = self.former_names.clone().into_iter().filter(|it| exists(&it.0)).collect();
        }
    }
}
