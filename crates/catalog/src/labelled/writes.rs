//! Keeps the tables' [holdings](crate::labels::holdings) right, commit by commit.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::TableId;

use crate::labels::digest_of;
use crate::labels::holdings::{Restored, Restores, SqlWrite};
use crate::labels::loads::Moment;
use crate::{Commit, Edit, Label, Origin, Snapshot};

impl Snapshot {
    pub(crate) fn moment(&self) -> Moment {
        Moment { cluster: self.cluster, version: self.version }
    }

    /// After the commit's edits are made.
    pub(crate) fn update_holdings(&mut self, commit: &Commit) {
        if self.labels.all_writes_noted_since.is_none() {
            Arc::make_mut(&mut self.labels).all_writes_noted_since = Some(self.version);
        }
        let restores = |table| {
            commit.edits.iter().any(|it| matches!(it, Edit::Rewind { table: id, .. } if *id == table))
        };
        let is_harmless = |table| {
            commit.edits.iter().any(|edit| match *edit {
                // Retention would take the same rows from a repeat.
                Edit::Expire { table: id, .. } | Edit::Fill { table: id, is_whole: true, .. } => id == table,
                _ => false,
            })
        };
        let by_sql = commit.label.and_then(|label| label.5).map(|load| load.by_sql);
        let removal = if commit.label.is_some_and(Label::is_reload) {
            SqlWrite::ReloadRemoves
        } else {
            SqlWrite::Removes
        };
        let write_to = |table| {
            let at = commit.tables.binary_search_by_key(&table, |delta| delta.table).ok();
            let delta =
                at.map(|at| &commit.tables[at]).filter(|_| !restores(table) && !is_harmless(table))?;
            let adds = delta.buckets.iter().any(|it| it.rows > 0) && by_sql.is_none_or(|it| it.add);
            let removes = delta.deletes_at_s.is_some() && by_sql.is_none_or(|it| it.remove);
            adds.then_some(SqlWrite::Adds).or(removes.then_some(removal))
        };
        commit.tables.iter().for_each(|delta| self.note_write(delta.table, write_to(delta.table)));
        for edit in &commit.edits {
            match edit {
                Edit::Replace { old, new } => {
                    let mut holdings = self.labels.holdings_of(old.id).as_of(old.id, self.moment());
                    if !Edit::copies(&commit.edits).any(|copy| copy == *new) {
                        holdings.truncate(!self.labels.loads.is_empty());
                        holdings.note(removal, self.version, std::iter::empty());
                    }
                    Arc::make_mut(&mut self.labels).holdings.insert(*new, Arc::new(holdings));
                    self.note_write(*new, write_to(*new));
                }
                Edit::Rewind { table, origin } => self.note_restore(*table, origin),
                _ => {}
            }
        }
        // A restore's own rows are those that its holdings tell of.
        let others = commit.tables.iter().filter(|it| !is_harmless(it.table));
        let others = others.filter(|delta| !restores(delta.table) || commit.label.is_some());
        let is_part = commit.label.is_some_and(Label::is_of_a_part) && by_sql.is_some_and(|it| !it.add);
        others.for_each(|delta| {
            self.note_parts(delta.table, delta.buckets.iter().map(|it| it.rows).sum(), is_part)
        });
        if self.labels.holdings.len() > 2 * self.retained.len() {
            let kept =
                self.labels.holdings.clone().into_iter().filter(|it| self.retained.contains_key(&it.0));
            Arc::make_mut(&mut self.labels).holdings = kept.collect();
        }
    }

    fn note_write(&mut self, table: TableId, write: Option<SqlWrite>) {
        let last_load = self.labels.loads.last.map(|(version, _)| version);
        let is_moot =
            self.labels.holdings.get(&table).map_or(last_load.is_none(), |it| it.proves_nothing(last_load));
        if let Some(write) = write.filter(|_| !is_moot) {
            let saved = self.saved.versions.iter().map(|it| it.last_version());
            let holdings = Arc::make_mut(&mut self.labels).holdings.entry(table).or_default();
            Arc::make_mut(holdings).note(write, self.version, saved);
        }
    }

    /// The table has just got so many `rows`.
    fn note_parts(&mut self, table: TableId, rows: u64, is_part: bool) {
        let (at, was_empty) = (self.moment(), self.table(table).is_some_and(|it| it.rows == rows));
        let had_only_parts = || self.labels.holdings.get(&table).is_some_and(|it| it.has_only_parts());
        if rows > 0 && if is_part { was_empty } else { had_only_parts() } {
            let holdings = Arc::make_mut(Arc::make_mut(&mut self.labels).holdings.entry(table).or_default());
            if is_part { holdings.begin_parts(at) } else { holdings.end_parts(at.version) }
        }
    }

    fn note_restore(&mut self, table: TableId, origin: &Origin) {
        let Some(Restored { holdings, source, brought }) = origin.restored.as_deref() else { return };
        let Some(restores) = holdings.restores.clone() else { return };
        let is_renamed = self.retained.get(&table).is_some_and(|it| it.name != origin.name);
        let is_aside = is_renamed
            || source.and_then(|id| self.living(id)).is_some_and(|it| Some(it) != self.living(table));
        let aside_at = is_aside.then_some(self.version).or(restores.aside_at);
        let before =
            self.restores_by(digest_of(&origin.name), self.visible_table(table).map(|it| &*it.table));
        let taken_at = holdings.taken_at().filter(|it| it.cluster == self.cluster);
        let last_before = before.as_ref().map(|it| it.at);
        let between = before.zip(taken_at).map(|(it, at)| it.between_after(at.version)).unwrap_or_default();
        let restores = Restores { at: self.version, aside_at, tables: vec![table], between, ..restores };
        let with = |known: Option<Restores>| {
            let is_accounted_for = known.as_ref().is_none_or(|it| Some(it.at) <= last_before);
            let all = known.into_iter().fold(restores.clone(), Restores::and);
            Restores { between: if is_accounted_for { restores.between.clone() } else { Vec::new() }, ..all }
        };
        let later = self.retained.iter().filter(|(_, it)| source.is_some_and(|id| it.replaces.contains(&id)));
        let ids = BTreeSet::from_iter(
            later.flat_map(|(id, it)| it.replaces.iter().chain([id])).chain(source).copied(),
        );
        let source = source.and_then(|id| self.living(id).or(self.present_of(id))).map(|it| it.id);
        let names = source.iter().chain([&table]).filter_map(|id| Some(&self.retained.get(id)?.name));
        let names = names.chain([&origin.name]).map(digest_of);
        let names = BTreeSet::from_iter(names.chain(self.labels.loads.names_of(&ids)));
        // A table that has the name here knows nothing of another cluster's commits.
        let is_apart = source.is_none() && is_renamed;
        let is_foreign = restores.oldest_source.is_some_and(|it| it.cluster != self.cluster);
        let labels = Arc::make_mut(&mut self.labels);
        labels.loads.extend(brought, restores.restored_us as u64 / 1_000_000);
        for name in names {
            let mut all = with(labels.restores.remove(&name));
            all.oldest_source.take_if(|_| is_apart && is_foreign);
            labels.restores.insert(name, all);
        }
        if let Some(source) = source {
            let source = Arc::make_mut(labels.holdings.entry(source).or_default());
            source.restores = Some(with(source.restores.take()));
        }
        let mut holdings = holdings.clone();
        holdings.restores = Some(restores);
        labels.holdings.insert(table, Arc::new(holdings));
    }
}
