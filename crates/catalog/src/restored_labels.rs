//! What a restore tells the catalog of its tables' [labels](crate::labels), and what a backup keeps for that.

use std::collections::HashSet;
use std::sync::Arc;

use berth_types::hash::mix;
use berth_types::{ClusterId, RelationKind, Result, Table, TableId, Version};
use serde::{Deserialize, Serialize};

use crate::labels::digest_of;
use crate::labels::earlier::Entry;
use crate::labels::holdings::{Holding, Restored, Restores};
use crate::labels::lineage::{Lineage, Past};
use crate::labels::loads::{Moment, Name};
use crate::{Commit, Cut, Edit, Gap, Holdings, Label, Loads, Origin, Snapshot};

/// How far a cluster's labels had come. It shows whether a backup is of the history that the cluster has now.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LabelMark {
    /// Of the earlier labels, with the fingerprint of the last.
    count: usize,
    last: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_load: Option<(Version, Name)>,
}

/// When a snapshot or a backup was taken, and when it is restored, in microseconds since 1970.
#[derive(Clone, Copy)]
pub struct RestoreTimes {
    pub taken_us: i64,
    pub restored_us: i64,
}

/// What a backup has of its cluster's labels.
pub struct BackupLabels {
    pub cluster: ClusterId,
    pub version: Version,
    pub mark: Option<LabelMark>,
    pub earlier: Vec<Label>,
    pub loads: Loads,
}

/// What a backup has of one table's labels.
pub struct TableLabels<'a> {
    pub table: &'a Table,
    pub holdings: &'a Holdings,
    pub gaps: &'a [Gap],
    pub cuts: &'a [Cut],
}

impl BackupLabels {
    /// Leaves only those that may be of loads under any name that these tables have had.
    /// Gives the places that the remaining earlier ones had.
    pub fn keep_those_of<'a>(
        &mut self,
        tables: impl Iterator<Item = (&'a Table, &'a Holdings)>,
    ) -> Vec<usize> {
        let names = tables.flat_map(|(table, it)| it.names.iter().copied().chain([digest_of(&table.name)]));
        let names = HashSet::<u64>::from_iter(names);
        self.loads = self.loads.only(|load| load.kind().written.iter().any(|(name, _)| names.contains(name)));
        // An earlier one names only what was loaded under it. Unless it is a part's, its transaction may have written any table.
        self.keep_earlier(|label| match label.3 {
            Some(name) if label.is_of_a_part() => names.contains(&name),
            _ => true,
        })
    }

    fn keep_earlier(&mut self, is_kept: impl Fn(&Label) -> bool) -> Vec<usize> {
        let places;
        (places, self.earlier) = self.earlier.iter().copied().enumerate().filter(|it| is_kept(&it.1)).unzip();
        places
    }
}

impl Snapshot {
    pub fn labels_for_backup(&self) -> BackupLabels {
        let (count, loads) = (self.labels.ever, self.labels.loads.clone());
        let last = count.checked_sub(1).and_then(|last| self.labels.fingerprint(last));
        let mark = Some(LabelMark { count, last, last_load: loads.last });
        BackupLabels { cluster: self.cluster, version: self.version, mark, earlier: self.labels(), loads }
    }

    /// Its holdings, its gaps among the backup's `earlier` labels, and its cuts.
    pub fn table_labels_for_backup(
        &self,
        table: &Table,
        earlier: &[Label],
    ) -> (Holdings, Vec<Gap>, Vec<Cut>) {
        let holdings = self.holdings_at(table, self.version);
        let (restores, lineages) = (holdings.restores.as_ref(), &self.labels.lineages);
        let may_lack = |it: &&Entry| match restores {
            Some(restores) if restores.concern(Moment { cluster: self.cluster, version: it.1 }) => true,
            // One that came with another table's restore may be of a load into a table of this name.
            _ => lineages.is_brought(it.2) && self.earlier_holding(table.id, it) != Holding::Whole,
        };
        let gap = (restores.is_some() || lineages.has_brought()).then(|| {
            let doubted = HashSet::<_>::from_iter(self.labels.earlier().filter(may_lack).map(|it| it.0));
            let first = earlier.iter().position(|label| label.2.is_some_and(|it| doubted.contains(&it.1)));
            Gap::over(first?..earlier.len())
        });
        let cuts = holdings.restores.iter().map(|it| cut(it.oldest_taken_us, it.restored_us)).collect();
        (
            if self.records_loads() { holdings } else { Holdings::default() },
            Vec::from_iter(gap.flatten()),
            cuts,
        )
    }

    /// They have its own id among the earlier ones, and all of its names.
    pub fn holdings_at(&self, table: &Table, version: Version) -> Holdings {
        let mut holdings =
            self.labels.holdings_of(table.id).as_of(table.id, Moment { cluster: self.cluster, version });
        let lineages = &self.labels.lineages;
        let of_source = lineages.of(table.id).into_iter().flat_map(|it| &it.names);
        let names = lineages.former_names(table.id).iter().chain(of_source).chain([&table.name]);
        holdings.names.extend(names.map(digest_of));
        holdings.restores = self.restores_of(table);
        holdings
    }

    /// Whether a restore is known to have made `table` from that one, of that cluster, and not as a copy under another name.
    pub fn is_restore_of(&self, table: TableId, source: (ClusterId, TableId)) -> bool {
        let holdings = self.labels.holdings_of(table);
        holdings.has_had_id(source) && holdings.restores.as_ref().is_some_and(|it| it.aside_at.is_none())
    }

    /// That of a table which goes back to a snapshot of this `version`.
    pub fn origin_at(&self, table: &Table, version: Version, times: RestoreTimes) -> Origin {
        let holdings = self.holdings_at(table, version);
        let saved = TableLabels { table, holdings: &holdings, gaps: &[], cuts: &[] };
        self.origin(&saved, (Moment { cluster: self.cluster, version }, version), &[], times)
    }

    /// The earlier labels that a restore must add, and the origin of each of its `tables`. If `are_chosen`, the
    /// backup has others too.
    pub fn origins_in(
        &self,
        mut backup: BackupLabels,
        (tables, are_chosen): (&[TableLabels], bool),
        times: RestoreTimes,
    ) -> Result<(Vec<Label>, Vec<Origin>)> {
        let known = HashSet::<Label>::from_iter(self.labels());
        let own = self.own_version_of(&backup);
        // Those that this cluster has forgotten are of no use to one table.
        backup.earlier.retain(|_| own.is_none() || !are_chosen);
        let selected =
            are_chosen.then(|| backup.keep_those_of(tables.iter().map(|it| (it.table, it.holdings))));
        let places = backup.keep_earlier(|label| !known.contains(label)).into_iter();
        let places = Vec::from_iter(places.map(|at| selected.as_ref().map_or(at, |all| all[at])));
        // A history that this cluster has left counts as another cluster's.
        let is_left = backup.cluster == self.cluster && own.is_none();
        let cluster =
            if is_left { ClusterId(mix(self.cluster.0 ^ mix(backup.version.0))) } else { backup.cluster };
        let rename = |it: &mut ClusterId| *it = if *it == backup.cluster { cluster } else { *it };
        backup.loads.change_cluster(rename);
        let source = Moment { cluster, version: own.unwrap_or(backup.version) };
        let origin = |saved: &TableLabels| {
            let mut holdings = saved.holdings.clone();
            holdings.change_cluster(rename);
            self.origin(
                &TableLabels { holdings: &holdings, ..*saved },
                (source, backup.version),
                &places,
                times,
            )
        };
        let mut origins = Vec::from_iter(tables.iter().map(origin));
        let brought = backup.loads.without(&self.labels.loads);
        if !brought.is_empty() {
            self.check_feature_version(Label::LOADS_SINCE_FEATURE_VERSION)?;
        }
        let first = tables.iter().position(|it| it.table.kind() == RelationKind::Table);
        if let Some(first) = first.and_then(|at| origins[at].restored.as_mut()) {
            first.brought = brought;
        }
        Ok((backup.earlier, origins))
    }

    /// A version of this cluster that has just the labelled commits of the backup. None if the backup is another cluster's,
    /// or this one has been put back since, so that its labels are others.
    fn own_version_of(&self, backup: &BackupLabels) -> Option<Version> {
        let (labels, version) = (&self.labels, backup.version);
        let is_lost = self.losses.iter().any(|loss| loss.kept < version && version <= loss.seen);
        let (version, is_own) = match backup.mark {
            Some(LabelMark { last_load: Some((version, name)), .. }) => {
                let is_known = labels.loads.named(name).any(|it| it.moment().version == version);
                (version, is_known || version <= labels.loads.forgotten_until && !is_lost)
            }
            Some(LabelMark { count, last, .. }) => {
                let own = count.checked_sub(1).and_then(|last| labels.fingerprint(last));
                (labels.version_before(count), count <= labels.ever && (own.is_none() || own == last))
            }
            None => (version, version <= self.version && !is_lost),
        };
        (is_own && backup.cluster == self.cluster).then_some(version)
    }

    /// The table goes back to `taken_at`, which has the same labels as `source`.
    /// Its restore brings the earlier labels that its backup has at these `places`.
    fn origin(
        &self,
        saved: &TableLabels,
        (source, taken_at): (Moment, Version),
        places: &[usize],
        times: RestoreTimes,
    ) -> Origin {
        let RestoreTimes { taken_us, restored_us } = times;
        let (mut holdings, is_own) = (saved.holdings.clone(), source.cluster == self.cluster);
        // A backup from before feature version 8 has no holdings.
        if holdings.is_empty() {
            holdings = holdings.as_of(saved.table.id, source);
        }
        holdings.go_back_to(source);
        let earlier = holdings.restores.take();
        // Those that went before this one went further back, in whatever cluster's history.
        let oldest_source = earlier.as_ref().map_or(Some(source), |earlier| {
            let oldest = earlier.oldest_source?;
            Some(if oldest.cluster == source.cluster && source.version < oldest.version {
                source
            } else {
                oldest
            })
        });
        let labels_later_parts = is_own
            && self.labels.parts_labelled_since.is_some_and(|since| since <= taken_at)
            && earlier.as_ref().map_or(saved.cuts.is_empty(), |it| it.labels_later_parts);
        let aside_at = earlier.as_ref().and_then(|it| it.aside_at).filter(|_| is_own);
        let taken = saved.cuts.iter().map(|cut| cut.taken_us).chain(earlier.map(|it| it.oldest_taken_us));
        let oldest_taken_us = taken.fold(taken_us, i64::min);
        let (at, tables, between) = Default::default();
        holdings.restores = Some(Restores {
            oldest_source,
            oldest_taken_us,
            labels_later_parts,
            at,
            taken_us,
            restored_us,
            aside_at,
            tables,
            between,
        });

        let known = self.labels.ever;
        let held = match oldest_source.filter(|it| it.cluster == self.cluster && saved.gaps.is_empty()) {
            Some(source) => self.labels.count_at(source.version),
            None => 0,
        };
        let position = (is_own && places.is_empty()).then(|| self.labels.count_at(source.version));
        let restored =
            Restored { holdings, source: is_own.then_some(saved.table.id), brought: Loads::default() };
        Origin {
            name: saved.table.name.clone(),
            past: Past::Foreign { gaps: Vec::from_iter(Gap::over(held..known)), known },
            brought_gaps: saved.gaps.iter().filter_map(|gap| gap.among(places)).collect(),
            brought: places.len(),
            cuts: vec![cut(oldest_taken_us, restored_us), Cut { position, ..cut(taken_us, restored_us) }],
            restored: self.records_loads().then(|| Box::new(restored)),
        }
    }

    /// Notes a restore that only a lineage can describe.
    pub(crate) fn rewind(&mut self, table: TableId, origin: &Origin) {
        let is_needed = origin.restored.is_none() || !origin.brought_gaps.is_empty();
        let Some(state) = self.table(table).filter(|_| is_needed) else { return };
        let (name, mut names) = (state.table.name.clone(), vec![origin.name.clone()]);
        if let Past::Own { table, .. } = origin.past {
            names.extend(self.present_of(table).map(|source| source.name.clone()));
        }
        let labels = Arc::make_mut(&mut self.labels);
        labels.lineages.add((table, name), (origin, names), labels.ever, self.version);
    }

    /// 0.2.1 judges a repeat by its table's own gaps. So a table gets the doubts of its name when it takes that, or others' rows.
    pub(crate) fn extend_lineages(&mut self, commit: &Commit) {
        for edit in &commit.edits {
            if self.records_loads() || !self.labels.lineages.has_any() {
                return;
            }
            let table = match edit {
                Edit::Publish(table) | Edit::Fill { table, .. } => *table,
                Edit::Alter { before, after } if before.name != after.name => after.id,
                Edit::Undrop(table) => table.id,
                _ => continue,
            };
            let Some(name) = self.visible_table(table).map(|it| it.table.name.clone()) else { continue };
            let about = self.labels.lineages.about(|it| *it == name, Some(table));
            let start =
                |it: &Lineage| it.first_gap().unwrap_or(usize::MAX).min(self.labels.count_at(it.restored_at));
            let oldest = about.into_iter().map(|(_, it)| it).min_by_key(|it| start(it));
            let doubt = oldest.and_then(|it| {
                let cuts = it.cuts.iter().map(|it| Cut { position: None, ..*it }).collect();
                Some((Gap::over(start(it)..self.labels.ever)?, (it.restored_at, cuts)))
            });
            let lineages = &mut Arc::make_mut(&mut self.labels).lineages;
            if lineages.of(table).is_some_and(|it| it.restored_at == self.version) {
                lineages.note_in_place(table, &name);
            } else if let Some((gap, restore)) = doubt {
                lineages.doubt((table, &name), gap, restore);
            }
            if matches!(edit, Edit::Fill { .. }) {
                lineages.note_filled(table);
            }
        }
    }

    pub(crate) fn pass_rewinds_on(&mut self, old: TableId, new: TableId) {
        let lineages = &self.labels.lineages;
        if lineages.of(old).is_some() || !lineages.former_names(old).is_empty() {
            let (lineages, exists) =
                (&mut Arc::make_mut(&mut self.labels).lineages, |id: &_| self.retained.contains_key(id));
            lineages.pass_on(old, new, exists);
            lineages.trim(self.retained.len(), exists);
        }
    }
}

fn cut(taken_us: i64, restored_us: i64) -> Cut {
    Cut { taken_us, restored_us, position: None, in_force_at: Version(0) }
}
