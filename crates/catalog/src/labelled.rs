//! How commits get their [labels](crate::labels), and which labels keep a commit from being made.

mod allowed;
pub(crate) mod verdict;
mod writes;

use std::collections::HashSet;
use std::sync::Arc;

use berth_types::{Code, Result, TableId, Version};

use crate::labels::earlier::OF_ONE_ROLE_MAX;
use crate::labels::loads::{Kind, name_of};
use crate::labels::{digest_of, digest_of_tables};
use crate::{Commit, Edit, Label, Load, Snapshot};

impl Snapshot {
    /// A version that has a commit with this label, unless all of those are forgotten or, for a reload, undone.
    pub fn committed_as(&self, label: Label) -> Option<Version> {
        let all = self.tries(label).map(|commit| self.moment_of(commit));
        // Those that a backup has brought are older than any reload.
        let here = all.map(|it| if it.cluster == self.cluster { it.version } else { Version(0) });
        let last = here.max().or_else(|| self.weak_labels.find(label));
        last.filter(|_| !label.is_reload() || last > label.4)
    }

    /// The label of a commit that loads the tables of these names, as far as every coordinator can read it.
    pub fn label_for(&self, label: Label, tables: &[String], load: Option<Load>) -> Label {
        let Label(high, low, strong, _, undone, _) = label;
        let load = load.filter(|_| self.records_loads());
        // No place before the last may be empty.
        let undone = undone.or(load.map(|_| Version(0)));
        Label(high, low, strong, Some(digest_of_tables(tables)), undone, load)
    }

    /// Fails if the commit that had this label is known to have loaded other tables, so that this is no repeat of it.
    pub fn check_repeat(&self, label: Label) -> Result<()> {
        match self.tries(label).last().and_then(|commit| commit.loaded()).zip(label.3) {
            Some((first, own)) if first != own => Err(Code::DuplicateObject
                .error("a load of other tables has been committed with this label, so this one is not: give it a label of its own")),
            _ => Ok(()),
        }
    }

    /// Fails if a commit whose label is new to its role may be a repeat all the same.
    pub fn check_new_label(&self, commit: &Commit) -> Result<()> {
        let Some(label) = commit.label else { return Ok(()) };
        let mut written = commit.tables.iter().filter_map(|delta| self.table(delta.table));
        written.try_for_each(|state| self.check_takes_label(&state.table, label))?;
        self.check_other_roles(commit)
    }

    /// Fails if another role has committed the same label, tables and rows. It takes the rows to block a load, and not just its label.
    fn check_other_roles(&self, commit: &Commit) -> Result<()> {
        let Some(Label(_, _, Some((role, digest)), loaded, _, Some(load))) = commit.label else {
            return Ok(());
        };
        let written = commit.tables.iter().filter_map(|delta| Some(&self.table(delta.table)?.table.name));
        let renamed = commit.edits.iter().filter_map(|edit| match edit {
            Edit::Alter { after, .. } => Some(&after.name),
            _ => None,
        });
        let names = written.chain(renamed).map(digest_of);
        let mut others = self.labels.loads.named(name_of(digest)).filter(|it| it.role() != role);
        match others.any(|it| {
            it.has_rows(load.digest_of_rows)
                && it.kind().loaded == loaded
                && names.clone().any(|name| it.kind().written.iter().any(|it| it.0 == name))
        }) {
            true => Err(Code::DuplicateObject.error(
                "another role has committed these rows with this label: repeat the load as that role, or use a new \
                 label to store them again",
            )),
            false => Ok(()),
        }
    }

    /// Those from before feature version 8, oldest first.
    pub fn labels(&self) -> Vec<Label> {
        self.weak_labels.all().chain(self.labels.all_earlier()).collect()
    }

    /// How much of a checkpoint the later ones are.
    pub(crate) fn bytes_of_labels(&self) -> usize {
        self.labels.loads.bytes()
    }

    pub(crate) fn records_loads(&self) -> bool {
        self.feature_version >= Label::LOADS_SINCE_FEATURE_VERSION
    }

    /// None before feature version 7.
    pub(crate) fn count_of_labels(&self) -> Option<usize> {
        (self.feature_version >= Label::REWINDS_SINCE_FEATURE_VERSION).then_some(self.labels.ever)
    }

    /// To be called as the feature version rises.
    pub(crate) fn begin_labelling_parts(&mut self) {
        if self.count_of_labels().is_some() {
            Arc::make_mut(&mut self.labels).parts_labelled_since.get_or_insert(self.version);
        }
    }

    /// Notes all that a commit means for labels, after its edits are made. From feature version 7 on.
    pub(crate) fn note_for_labels(&mut self, commit: &Commit) {
        if self.records_loads() {
            self.update_holdings(commit);
        }
        match commit.label {
            Some(Label(_, _, Some(name), loaded, _, Some(load))) => {
                let (kind, at) = (self.kind_of(commit, loaded, load.table), self.moment());
                Arc::make_mut(&mut self.labels).loads.push(name, at, kind, load);
            }
            label => label.into_iter().for_each(|label| self.add_label(label)),
        }
    }

    fn kind_of(&self, commit: &Commit, loaded: Option<u64>, target: TableId) -> Kind {
        let replaced = commit.edits.iter().filter_map(|edit| match edit {
            Edit::Replace { new, .. } => Some(*new),
            _ => None,
        });
        let ids = commit.tables.iter().map(|delta| delta.table).chain(replaced).chain([target]);
        let lasting = ids.filter_map(|id| self.living(id)).filter(|table| !table.is_temporary());
        let mut written = Vec::from_iter(lasting.map(|table| (digest_of(&table.name), table.id)));
        written.sort_unstable();
        written.dedup();
        Kind { loaded, written }
    }

    /// Before the table is renamed or brought back. Its labels have only the name that it had then.
    pub(crate) fn note_former_name(&mut self, table: TableId) {
        let Some(own) = self.retained.get(&table).filter(|_| self.count_of_labels().is_some()) else {
            return;
        };
        let lineages = &mut Arc::make_mut(&mut self.labels).lineages;
        lineages.note_renamed(table, &own.name);
        lineages.trim(self.retained.len(), |table| self.retained.contains_key(table));
    }

    /// Whether the release before may yet judge a repeat after a restore. It does so by [`Edit::Fill`].
    pub fn needs_fills(&self, edits: &[Edit]) -> bool {
        let restores = |edit: &Edit| matches!(edit, Edit::Rewind { .. });
        !self.records_loads() && (self.labels.lineages.has_any() || edits.iter().any(restores))
    }

    pub(crate) fn add_label(&mut self, label: Label) {
        self.push_label(label, OF_ONE_ROLE_MAX);
    }

    /// There is room for them beside the cluster's own.
    pub(crate) fn restore_labels(&mut self, labels: &[Label]) {
        let (known, first) = (HashSet::<Label>::from_iter(self.labels()), self.count_of_labels());
        for (place, label) in labels.iter().enumerate() {
            if !known.contains(label) {
                self.push_label(*label, 2 * OF_ONE_ROLE_MAX);
            }
            // Each takes a position, since the restored tables' gaps go by those.
            if let Some(first) = first {
                Arc::make_mut(&mut self.labels).ever = first + place + 1;
            }
        }
        if let Some(first) = first {
            Arc::make_mut(&mut self.labels).lineages.note_brought(first..first + labels.len());
        }
    }

    fn push_label(&mut self, label: Label, most: usize) {
        match label.2 {
            Some(strong) => Arc::make_mut(&mut self.labels).push_earlier(strong, label.3, self.version, most),
            None => self.weak_labels.push(label, self.version, most),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{decode, encode};
    use crate::labels::Digest;
    use crate::labels::earlier::OF_ALL_ROLES_MAX;

    fn label(role: &str, number: usize) -> Label {
        Label::new(Some(role), &format!("load {number}"))
    }

    fn weak(Label(high, low, ..): Label) -> Label {
        Label(high, low, None, None, None, None)
    }

    fn add(snapshot: &mut Snapshot, role: &str, count: usize) {
        for number in 0..count {
            snapshot.version.0 += 1;
            snapshot.add_label(label(role, number));
        }
    }

    fn has(snapshot: &Snapshot, role: &str, number: usize) -> bool {
        snapshot.committed_as(label(role, number)).is_some()
    }

    #[test]
    fn the_newest_labels_are_remembered() {
        for kept in [weak, std::convert::identity] {
            let mut snapshot = Snapshot::default();
            for number in 0..=OF_ONE_ROLE_MAX {
                snapshot.version.0 += 1;
                snapshot.add_label(kept(label("etl", number)));
            }
            let found = [0, 1].map(|number| snapshot.committed_as(label("etl", number)));
            assert_eq!(found, [None, Some(Version(2))]);
        }
    }

    #[test]
    fn no_role_pushes_out_the_labels_of_another() {
        let mut snapshot = Snapshot::default();
        add(&mut snapshot, "etl", OF_ONE_ROLE_MAX);
        add(&mut snapshot, "ann", OF_ALL_ROLES_MAX);
        assert!(has(&snapshot, "etl", 0) && !has(&snapshot, "ann", 0));
    }

    #[test]
    fn many_roles_together_lose_the_oldest_of_those_that_have_most() {
        let mut snapshot = Snapshot::default();
        add(&mut snapshot, "etl", 100);
        (0..30).for_each(|role| add(&mut snapshot, &role.to_string(), OF_ONE_ROLE_MAX / 2));
        add(&mut snapshot, "newest", OF_ONE_ROLE_MAX);
        assert_eq!(snapshot.labels().len(), OF_ALL_ROLES_MAX);
        assert!(has(&snapshot, "etl", 0) && has(&snapshot, "newest", 0) && !has(&snapshot, "0", 0));
    }

    #[test]
    fn a_label_with_the_weak_digest_of_another_does_not_pass_for_it() {
        let (mut snapshot, Label(high, low, ..)) = (Snapshot::default(), label("etl", 0));
        snapshot.add_label(Label(high, low, label("ann", 7).2, None, None, None));
        assert!(!has(&snapshot, "etl", 0));
    }

    #[test]
    fn labels_from_before_an_upgrade_keep_their_form_and_stay_valid() {
        let mut snapshot = Snapshot::default();
        let stored = rmp_serde::to_vec_named(&weak(label("etl", 0))).unwrap();
        let (high, low): Digest = rmp_serde::from_slice(&stored).unwrap();
        assert_eq!(
            rmp_serde::from_slice::<Label>(&stored).unwrap(),
            Label(high, low, None, None, None, None)
        );
        snapshot.add_label(weak(label("etl", 0)));
        add(&mut snapshot, "ann", 1);
        let mut restored = Snapshot::default();
        restored.restore_labels(&snapshot.labels());
        for it in [decode(&encode(&snapshot)).unwrap(), restored] {
            assert!(has(&it, "etl", 0) && has(&it, "ann", 0) && !has(&it, "bob", 0));
        }
    }

    #[test]
    fn a_label_is_repeated_only_for_its_own_tables() {
        let (mut snapshot, tables) =
            (Snapshot::default(), |names: &str| Vec::from_iter(names.split(' ').map(str::to_owned)));
        snapshot.add_label(label("etl", 0));
        snapshot.add_label(snapshot.label_for(label("etl", 1), &tables("a b"), None));
        let mut restored = Snapshot::default();
        restored.restore_labels(&snapshot.labels());
        let is_repeat = |(number, names)| {
            restored.check_repeat(snapshot.label_for(label("etl", number), &tables(names), None)).is_ok()
        };
        let tries = [(0, "c"), (1, "b a b"), (1, "a"), (1, "a b c")];
        assert_eq!(tries.map(is_repeat), [true, true, false, false]);
    }
}
