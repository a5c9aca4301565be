//! How commits get their [labels](crate::labels), and which labels keep a commit from being made.

mod allowed;
pub(crate) mod attempt;
pub(crate) mod verdict;
mod writes;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use berth_types::{TableId, Version};

use crate::labels::digest_of;
use crate::labels::earlier::OF_ONE_ROLE_MAX;
use crate::labels::loads::{self, Kind};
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

    /// Those from before feature version 8, oldest first.
    pub fn labels(&self) -> Vec<Label> {
        self.weak_labels.all().chain(self.labels.all_earlier()).collect()
    }

    /// How much of a checkpoint the later ones are.
    pub(crate) fn bytes_of_labels(&self) -> usize {
        self.labels.loads.bytes() + self.labels.overflow.bytes()
    }

    pub fn records_loads(&self) -> bool {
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
        self.extend_lineages(commit);
        let Some(Label(_, _, Some(name), loaded, _, Some(load))) = commit.label else {
            return commit.label.into_iter().for_each(|label| self.add_label(label));
        };
        let (kind, at) = (self.kind_of(commit, loaded, load), self.moment());
        // 0.3.0 cannot replay a log that has a label again while it remembers that one.
        let plenty = if load.outline.is_some() { loads::PLENTY } else { loads::OF_ALL_ROLES_MAX };
        let labels = Arc::make_mut(&mut self.labels);
        labels.loads.push(name, at, kind, (load.digest_of_rows, load.latest_s));
        labels.loads.trim(at.cluster, load.earliest_s, plenty);
        labels.overflow.date(load.latest_s);
        labels.overflow.trim(at.cluster, load.earliest_s, plenty);
    }

    fn kind_of(&self, commit: &Commit, loaded: Option<u64>, load: Load) -> Kind {
        let replaced = commit.edits.iter().filter_map(|edit| match edit {
            Edit::Replace { new, .. } => Some(*new),
            _ => None,
        });
        let ids = commit.tables.iter().map(|delta| delta.table).chain(replaced).chain([load.table]);
        let lasting = ids.filter_map(|id| self.living(id)).filter(|table| !table.is_temporary());
        let mut written = Vec::from_iter(lasting.map(|table| (digest_of(&table.name), table.id)));
        written.sort_unstable();
        written.dedup();
        Kind { loaded, written, later_names: BTreeSet::new(), outline: load.outline }
    }

    /// Before the table is renamed or brought back. Its labels have only the name that it had then.
    pub(crate) fn note_new_name(&mut self, table: TableId, name: &String) {
        let Some(own) = self.retained.get(&table).filter(|_| self.count_of_labels().is_some()) else {
            return;
        };
        let labels = Arc::make_mut(&mut self.labels);
        labels.loads.note_name(&own.replaces.iter().copied().chain([table]).collect(), digest_of(name));
        labels.lineages.note_renamed(table, &own.name);
        labels.lineages.trim(self.retained.len(), |table| self.retained.contains_key(table));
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
        if let Some(first) = first {
            Arc::make_mut(&mut self.labels).lineages.note_brought(first..first + labels.len());
        }
        for (place, label) in labels.iter().enumerate() {
            if !known.contains(label) {
                self.push_label(*label, 2 * OF_ONE_ROLE_MAX);
            }
            // Each takes a position, since the restored tables' gaps go by those.
            if let Some(first) = first {
                Arc::make_mut(&mut self.labels).ever = first + place + 1;
            }
        }
    }

    fn push_label(&mut self, label: Label, most: usize) {
        let at = self.moment();
        match label.2 {
            Some(strong) => Arc::make_mut(&mut self.labels).push_earlier(strong, label.3, at, most),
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
        for (kept, oldest) in [(weak as fn(Label) -> Label, None), (std::convert::identity, Some(Version(1)))]
        {
            let mut snapshot = Snapshot::default();
            for number in 0..=OF_ONE_ROLE_MAX {
                snapshot.version.0 += 1;
                snapshot.add_label(kept(label("etl", number)));
            }
            let found = [0, 1].map(|number| snapshot.committed_as(label("etl", number)));
            assert_eq!(found, [oldest, Some(Version(2))]);
        }
    }

    #[test]
    fn no_role_pushes_out_the_labels_of_another() {
        let mut snapshot = Snapshot::default();
        add(&mut snapshot, "etl", OF_ONE_ROLE_MAX);
        add(&mut snapshot, "ann", OF_ALL_ROLES_MAX);
        assert!(has(&snapshot, "etl", 0) && has(&snapshot, "ann", 0));
        assert_eq!(snapshot.labels().len(), 2 * OF_ONE_ROLE_MAX);
    }

    #[test]
    fn many_roles_together_lose_the_oldest_of_those_that_have_most() {
        let mut snapshot = Snapshot::default();
        add(&mut snapshot, "etl", 100);
        (0..30).for_each(|role| add(&mut snapshot, &role.to_string(), OF_ONE_ROLE_MAX / 2));
        add(&mut snapshot, "newest", OF_ONE_ROLE_MAX);
        assert_eq!(snapshot.labels().len(), OF_ALL_ROLES_MAX);
        assert!(has(&snapshot, "etl", 0) && has(&snapshot, "newest", 0));
        let is_queued = |role| snapshot.labels().iter().any(|it| it.matches(label(role, 0)));
        assert_eq!(["etl", "newest", "0"].map(is_queued), [true, true, false]);
        assert!(has(&snapshot, "0", 0));
    }

    #[test]
    fn labels_from_backups_push_out_none_of_the_clusters_own() {
        let mut snapshot = Snapshot { feature_version: 8, ..Snapshot::default() };
        add(&mut snapshot, "etl", OF_ONE_ROLE_MAX);
        for backup in 1..=3 {
            let numbers = backup * OF_ONE_ROLE_MAX..(backup + 1) * OF_ONE_ROLE_MAX;
            snapshot.restore_labels(&Vec::from_iter(numbers.map(|number| label("etl", number))));
        }
        assert_eq!(snapshot.judge(label("etl", 0), &[&Default::default()]).ok(), Some(crate::Verdict::Done));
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
        let attempt = |number, names: &str| {
            let table = |name: &str| Arc::new(berth_types::Table { name: name.into(), ..Default::default() });
            crate::Attempt::of(label("etl", number), &Vec::from_iter(names.split(' ').map(table)))
        };
        let (mut snapshot, mut restored) = (Snapshot::default(), Snapshot::default());
        snapshot.add_label(label("etl", 0));
        snapshot.add_label(attempt(1, "a b").label);
        restored.restore_labels(&snapshot.labels());
        let is_repeat = |(number, names)| attempt(number, names).verdict(&restored).is_ok();
        let tries = [(0, "c"), (1, "b a b"), (1, "a"), (1, "a b c")];
        assert_eq!(tries.map(is_repeat), [true, true, false, false]);
    }
}
