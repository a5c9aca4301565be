//! Which commits had which [labels](crate::labels): strong ones, or the weak ones that old logs and backups have.

use std::collections::HashSet;
use std::sync::Arc;

use berth_types::{Code, Result, Version};

use crate::labels::digest_of_tables;
use crate::{LABELS_MAX, Label, Snapshot};

pub(crate) const TABLES_SINCE_FEATURE_VERSION: u32 = 6;

impl Snapshot {
    /// The version of the commit that had this label, unless too many labelled ones have followed it.
    pub fn committed_as(&self, label: Label) -> Option<Version> {
        let last =
            self.labels.find(label).map(|(version, _)| version).or_else(|| self.weak_labels.find(label));
        last.filter(|_| last > label.4)
    }

    /// The label of a commit that loads the tables of these names, as far as every coordinator can read it.
    pub fn label_for(&self, Label(high, low, strong, _, undone): Label, tables: &[String]) -> Label {
        let is_recorded = strong.is_some() && self.feature_version >= TABLES_SINCE_FEATURE_VERSION;
        Label(high, low, strong, is_recorded.then(|| digest_of_tables(tables)), undone)
    }

    /// Fails if the commit that had this label is known to have loaded other tables, so that this is no repeat of it.
    pub fn check_repeat(&self, label: Label) -> Result<()> {
        match self.labels.find(label).and_then(|(_, tables)| tables).zip(label.3) {
            Some((first, own)) if first != own => Err(Code::DuplicateObject
                .error("a load of other tables has been committed with this label, so this one is not: give it a label of its own")),
            _ => Ok(()),
        }
    }

    /// For a backup, oldest first.
    pub fn labels(&self) -> Vec<Label> {
        self.weak_labels.all().chain(self.labels.all().into_iter().map(|(_, label)| label)).collect()
    }

    pub(crate) fn add_label(&mut self, label: Label) {
        self.push_label(label, LABELS_MAX);
    }

    /// There is room for them beside the cluster's own.
    pub(crate) fn restore_labels(&mut self, labels: &[Label]) {
        let (known, first) = (HashSet::<Label>::from_iter(self.labels()), self.count_of_labels());
        for (place, label) in labels.iter().enumerate() {
            if !known.contains(label) {
                self.push_label(*label, 2 * LABELS_MAX);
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
            Some(strong) => Arc::make_mut(&mut self.labels).push(strong, label.3, self.version, most),
            None => self.weak_labels.push(label, self.version, most),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{decode, encode};
    use crate::labels::{Digest, OF_ALL_ROLES_MAX};

    fn label(role: &str, number: usize) -> Label {
        Label::new(Some(role), &format!("load {number}"))
    }

    fn weak(Label(high, low, ..): Label) -> Label {
        Label(high, low, None, None, None)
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
            for number in 0..=LABELS_MAX {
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
        add(&mut snapshot, "etl", LABELS_MAX);
        add(&mut snapshot, "ann", OF_ALL_ROLES_MAX);
        assert!(has(&snapshot, "etl", 0) && !has(&snapshot, "ann", 0));
    }

    #[test]
    fn many_roles_together_lose_the_oldest_of_those_that_have_most() {
        let mut snapshot = Snapshot::default();
        add(&mut snapshot, "etl", 100);
        (0..30).for_each(|role| add(&mut snapshot, &role.to_string(), LABELS_MAX / 2));
        add(&mut snapshot, "newest", LABELS_MAX);
        assert_eq!(snapshot.labels().len(), OF_ALL_ROLES_MAX);
        assert!(has(&snapshot, "etl", 0) && has(&snapshot, "newest", 0) && !has(&snapshot, "0", 0));
    }

    #[test]
    fn a_label_with_the_weak_digest_of_another_does_not_pass_for_it() {
        let (mut snapshot, Label(high, low, ..)) = (Snapshot::default(), label("etl", 0));
        snapshot.add_label(Label(high, low, label("ann", 7).2, None, None));
        assert!(!has(&snapshot, "etl", 0));
    }

    #[test]
    fn labels_from_before_an_upgrade_keep_their_form_and_stay_valid() {
        let mut snapshot = Snapshot::default();
        let stored = rmp_serde::to_vec_named(&weak(label("etl", 0))).unwrap();
        let (high, low): Digest = rmp_serde::from_slice(&stored).unwrap();
        assert_eq!(rmp_serde::from_slice::<Label>(&stored).unwrap(), Label(high, low, None, None, None));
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
        snapshot.feature_version = TABLES_SINCE_FEATURE_VERSION - 1;
        assert_eq!(snapshot.label_for(label("etl", 0), &tables("a")), label("etl", 0));
        snapshot.add_label(label("etl", 0));
        snapshot.feature_version += 1;
        snapshot.add_label(snapshot.label_for(label("etl", 1), &tables("a b")));
        let mut restored = Snapshot::default();
        restored.restore_labels(&snapshot.labels());
        let is_repeat = |(number, names)| {
            restored.check_repeat(snapshot.label_for(label("etl", number), &tables(names))).is_ok()
        };
        let tries = [(0, "c"), (1, "b a b"), (1, "a"), (1, "a b c")];
        assert_eq!(tries.map(is_repeat), [true, true, false, false]);
    }
}
