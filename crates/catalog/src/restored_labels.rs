//! What labels mean for tables that have been restored, and how that goes into a backup and comes out of one.

mod succession;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use berth_types::{Code, Result, Table, TableId, Version};
use serde::{Deserialize, Serialize};

use crate::labels::lineage::{GapKind, Past, digest_of};
use crate::{Commit, Cut, Gap, Label, Origin, Snapshot};

/// How far a cluster's labels had come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LabelMark {
    count: usize,
    last: Option<u64>,
    /// Every later part of a RESUME has a label.
    #[serde(default)]
    labels_parts: bool,
}

/// When a snapshot or a backup was taken, and when it is restored, in microseconds since 1970.
#[derive(Clone, Copy)]
pub struct RestoreTimes {
    pub taken_us: i64,
    pub restored_us: i64,
}

impl RestoreTimes {
    fn cut(self, position: Option<usize>) -> Cut {
        Cut { taken_us: self.taken_us, restored_us: self.restored_us, position, in_force_at: Version(0) }
    }
}

/// The labels of another cluster's backup, beside this cluster's.
pub struct BackupLabels {
    /// Those that this cluster lacks, oldest first.
    pub new: Vec<Label>,
    /// Where the backup has each of those.
    places_of_new: Vec<usize>,
    /// The position of each of this cluster's labels, with the places where the backup has it.
    /// It lacks those that the backup's cluster had forgotten.
    places_of_known: Vec<(usize, Vec<usize>)>,
    known: usize,
}

impl Snapshot {
    /// The label of a load into `table`, as a [reload](Label::is_reload) if restores have undone all its commits there.
    pub fn label_after_restores(&self, mut label: Label, table: TableId) -> Result<Label> {
        label.4 = None;
        if !self.labels.lineages.has(table) {
            return Ok(label);
        }
        let commits = Vec::from_iter(self.labels.commits_in(table, label));
        if commits.iter().any(|(_, is_held)| *is_held == Some(true)) {
            return Ok(label);
        }
        if commits.iter().any(|(_, is_held)| is_held.is_none()) {
            return Err(Code::DuplicateObject.error(
                "this load was committed before its table was restored, and the restored rows may or may not include \
                 it: if they do not, load under a new label or RESUME table",
            ));
        }
        label.4 = commits.last().map(|(version, _)| *version);
        Ok(label)
    }

    /// Whether the table has been written since the first commit that had this label, and so may have a copy of its rows.
    pub fn is_written_since_label(&self, table: TableId, label: Label) -> bool {
        let first = self.labels.commits_in(table, label).next().map(|(version, _)| version);
        self.retained.get(&table).is_none_or(|it| Some(it.written_at) >= first)
    }

    pub fn is_restore(&self, commit: Version) -> bool {
        self.labels.lineages.is_restore(commit)
    }

    pub fn origin_at(&self, table: &Table, version: Version, times: RestoreTimes) -> Origin {
        let labels = self.labels.count_at(version);
        let earlier = self.cuts(table.id).iter().filter(|cut| cut.in_force_at <= version).copied();
        let own = times.cut((Some(version) >= self.labels.parts_labelled_since).then_some(labels));
        let (past, cuts) = (Past::Own { table: table.id, labels }, earlier.chain([own]).collect());
        Origin { name: table.name.clone(), past, brought_gaps: Vec::new(), brought: 0, cuts }
    }

    /// That of a table which a backup has with these gaps and cuts. One of this cluster was taken at the mark `own`.
    pub fn origin_in(
        &self,
        backup: &BackupLabels,
        own: Option<LabelMark>,
        table: &Table,
        (gaps, cuts): (&[Gap], &[Cut]),
        times: RestoreTimes,
    ) -> Origin {
        let past =
            match own.filter(|_| gaps.is_empty() && cuts.is_empty() || self.labels.lineages.has(table.id)) {
                Some(mark) => Past::Own { table: table.id, labels: mark.count },
                None => Past::Foreign { gaps: backup.among_known(gaps), known: backup.known },
            };
        let among_new = |place| backup.places_of_new.partition_point(|other| *other < place);
        let brought_gaps = gaps.iter().filter_map(|gap| gap.moved(among_new)).collect();
        let here = |cut: &Cut| own.map_or(Cut { position: None, in_force_at: Version(0), ..*cut }, |_| *cut);
        let last = times.cut(own.filter(|mark| mark.labels_parts).map(|mark| mark.count));
        let cuts = cuts.iter().map(here).chain([last]).collect();
        Origin { name: table.name.clone(), past, brought_gaps, brought: backup.new.len(), cuts }
    }

    /// Whether a rename may show that it lacks the load of `commit`: it was restored under another name, or a restored
    /// table had taken its own.
    pub fn is_aside(&self, table: TableId, commit: Version) -> bool {
        self.labels.lineages.is_aside(table, commit)
    }

    pub fn cuts(&self, table: TableId) -> &[Cut] {
        self.labels.lineages.cuts(table)
    }

    /// The restored table that this label's rows went on to, from the one that they were loaded into.
    pub fn restored_destination(&self, label: Label) -> Option<TableId> {
        let name = self.labels.destination(label)?;
        let mut tables = self.tables.values().map(|state| &state.table);
        Some(tables.find(|it| self.labels.lineages.has(it.id) && digest_of(&it.name) == name)?.id)
    }

    /// To be asked before the commit's edits are made.
    pub(crate) fn destination_of(&self, commit: &Commit) -> Option<u64> {
        let loaded = commit.label.filter(|label| !label.is_of_a_part())?.3?;
        let mut written = commit.tables.iter().filter_map(|delta| Some(&self.table(delta.table)?.table));
        let lasting = written.find(|it| !it.is_temporary() && self.tables.contains_key(&it.name))?;
        Some(digest_of(&lasting.name)).filter(|name| *name != loaded)
    }

    pub(crate) fn add_label_with(&mut self, label: Label, destination: Option<u64>) {
        let labels = Arc::make_mut(&mut self.labels);
        labels.destinations.extend(destination.map(|name| (labels.ever, name)));
        self.add_label(label);
    }

    /// To be called as the feature version rises.
    pub(crate) fn begin_labelling_parts(&mut self) {
        if self.count_of_labels().is_some() {
            Arc::make_mut(&mut self.labels).parts_labelled_since.get_or_insert(self.version);
        }
    }

    pub fn label_mark(&self) -> LabelMark {
        let count = self.labels.ever;
        let last = count.checked_sub(1).and_then(|last| self.labels.fingerprint(last));
        LabelMark { count, last, labels_parts: self.count_of_labels().is_some() }
    }

    /// How far the labels had come at a backup of this cluster. None if the cluster has been put back since, so that
    /// its labels are others. Earlier builds left no `mark`.
    pub fn labels_at_backup(&self, version: Version, mark: Option<LabelMark>) -> Option<LabelMark> {
        let Some(LabelMark { count, last, .. }) = mark else {
            let is_lost = self.losses.iter().any(|loss| loss.kept < version && version <= loss.seen);
            return (version <= self.version && !is_lost).then(|| LabelMark {
                count: self.labels.count_at(version),
                last: None,
                labels_parts: false,
            });
        };
        let own = count.checked_sub(1).and_then(|last| self.labels.fingerprint(last));
        mark.filter(|_| count <= self.labels.ever && (own.is_none() || own == last))
    }

    /// Gives each table's, by their places among those of [`Snapshot::labels`] that the backup `has`.
    pub fn gaps_for_backup(&self, has: &dyn Fn(Label) -> bool) -> impl Fn(TableId) -> Vec<Gap> {
        let (weak, mut strong) = (self.weak_labels.all().filter(|it| has(*it)).count(), self.labels.all());
        strong.retain(|(_, label)| has(*label));
        move |table| {
            let place = |position| weak + strong.partition_point(|(other, _)| *other < position);
            let gaps = self.labels.lineages.gaps(table, self.labels.ever);
            gaps.iter().filter_map(|gap| gap.moved(place)).collect()
        }
    }

    /// A restore `adds` only some of its labels, unless it is of all tables.
    pub fn beside_labels(&self, backup: &[Label], adds: impl Fn(Label) -> bool) -> BackupLabels {
        let mut places = HashMap::<Label, Vec<usize>>::new();
        backup.iter().enumerate().for_each(|(place, label)| places.entry(*label).or_default().push(place));
        let own = HashSet::<Label>::from_iter(self.labels());
        let new =
            backup.iter().copied().enumerate().filter(|(_, label)| adds(*label) && !own.contains(label));
        let (places_of_new, new) = new.unzip();
        let (mut places_of_known, mut roles_with_later) = (Vec::new(), HashSet::new());
        for (position, label) in self.labels.all().into_iter().rev() {
            let (role, found) = (label.2.map(|(role, _)| role), places.get(&label));
            let is_brought = self.labels.lineages.is_brought(position);
            if found.is_some() || !is_brought || !roles_with_later.contains(&role) {
                places_of_known.push((position, found.cloned().unwrap_or_default()));
            }
            roles_with_later.extend(found.map(|_| role).filter(|_| is_brought));
        }
        places_of_known.reverse();
        BackupLabels { new, places_of_new, places_of_known, known: self.labels.ever }
    }

    /// None while earlier builds may run.
    pub(crate) fn count_of_labels(&self) -> Option<usize> {
        (self.feature_version >= Label::REWINDS_SINCE_FEATURE_VERSION).then_some(self.labels.ever)
    }

    pub(crate) fn rewind(&mut self, table: TableId, origin: &Origin) {
        let Some(name) = self.table(table).map(|state| state.table.name.clone()) else { return };
        let mut names = vec![origin.name.clone()];
        if let Past::Own { table, .. } = origin.past {
            names.extend(self.present_of(table).map(|source| source.name.clone()));
        }
        let labels = Arc::make_mut(&mut self.labels);
        labels.lineages.add((table, name), (origin, names), labels.ever, self.version);
        labels.lineages.trim(self.retained.len(), |table| self.retained.contains_key(table));
    }
}

impl BackupLabels {
    /// A table's gaps among this cluster's labels, given those among the backup's.
    fn among_known(&self, saved: &[Gap]) -> Vec<Gap> {
        let mut gaps = Vec::<Gap>::new();
        let mut before = None;
        for (position, places) in &self.places_of_known {
            let kinds: Option<Vec<_>> = places.iter().map(|place| Gap::at(saved, *place)).collect();
            // A label has several places if it was loaded again. Any of those will do.
            let kind = kinds.map(|kinds| {
                match Vec::from_iter(kinds.iter().filter(|kind| **kind != GapKind::Lacked))[..] {
                    [] if !kinds.is_empty() => GapKind::Lacked,
                    [only] => *only,
                    _ => GapKind::Unknown,
                }
            });
            match gaps.last_mut() {
                Some(last) if kind.is_some() && kind == before => last.positions.end = position + 1,
                _ => gaps.extend(kind.map(|kind| Gap { positions: *position..position + 1, kind })),
            }
            before = kind;
        }
        gaps
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parts(numbers: std::ops::Range<u32>) -> Vec<Label> {
        let mut cluster = Snapshot::default();
        numbers.for_each(|number| cluster.add_label(Label::new(Some("etl"), &number.to_string())));
        cluster.labels()
    }

    #[test]
    fn what_a_later_backup_has_forgotten_is_in_no_doubt() {
        let mut cluster = Snapshot { feature_version: 7, ..Snapshot::default() };
        cluster.restore_labels(&parts(0..4));
        let doubts = |backup| cluster.beside_labels(&parts(backup), |_| true).among_known(&[]);
        assert_eq!(doubts(2..6), []);
        assert_eq!(doubts(0..3), [Gap { positions: 3..4, kind: GapKind::Unknown }]);
    }

    #[test]
    fn a_table_holds_the_forgotten_labels_that_its_own_backup_brings() {
        let mut cluster = Snapshot { feature_version: 7, ..Snapshot::default() };
        parts(1..3).into_iter().for_each(|label| cluster.add_label(label));
        cluster.restore_labels(&parts(0..1));
        let past = Past::Own { table: TableId(1), labels: 1 };
        let origin =
            Origin { name: "t".into(), past, brought_gaps: Vec::new(), brought: 1, cuts: Vec::new() };
        let mut lineages = cluster.labels.lineages.clone();
        lineages.add((TableId(2), "t".into()), (&origin, Vec::new()), 3, Version(9));
        assert_eq!(
            [0, 1, 2].map(|position| lineages.holds(TableId(2), position, None)),
            [true, false, true].map(Some)
        );
    }
}
