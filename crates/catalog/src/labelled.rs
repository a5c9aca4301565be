//! Which commits had which [labels](crate::labels), before and after the feature version that made them strong.

use std::collections::HashSet;
use std::sync::Arc;

use berth_types::{Code, Result, Version};

use crate::{LABELS_MAX, Label, Snapshot};

const SINCE_FEATURE_VERSION: u32 = 3;

impl Snapshot {
    /// The version of the commit that had this label, unless too many labelled ones have followed it.
    pub fn committed_as(&self, label: Label) -> Option<Version> {
        self.labels.find(label).or_else(|| self.weak_labels.find(label))
    }

    /// As much of a label as every coordinator can read in the next change.
    pub fn storable(&self, Label(high, low, strong): Label) -> Label {
        Label(high, low, strong.filter(|_| self.feature_version >= SINCE_FEATURE_VERSION))
    }

    /// For a backup. Oldest first.
    pub fn labels(&self) -> Vec<Label> {
        self.weak_labels.all().chain(self.labels.all()).collect()
    }

    /// Whether a restore of this cluster's own backup, which has these `labels` as of `version`, must bring them back.
    /// It cannot until the upgrade is over, and need not if the cluster has had them all, though it forgets the oldest.
    pub fn needs_own_labels(&self, labels: &[Label], version: Version) -> bool {
        let has_newest = labels.last().is_none_or(|&newest| self.committed_as(newest).is_some());
        self.feature_version >= SINCE_FEATURE_VERSION
            || !(has_newest || self.weak_labels.is_full_since(version))
    }

    pub(crate) fn check_labels_restorable(&self) -> Result<()> {
        match self.feature_version >= SINCE_FEATURE_VERSION {
            true => Ok(()),
            false => Err(Code::Unsupported.error(
                "restoring labels is not supported until the cluster's upgrade is over: run FINISH UPGRADE",
            )),
        }
    }

    pub(crate) fn add_label(&mut self, label: Label) {
        self.push_label(label, LABELS_MAX);
    }

    /// There is room for them beside the cluster's own.
    pub(crate) fn restore_labels(&mut self, labels: &[Label]) -> Result<()> {
        self.check_labels_restorable()?;
        let known = HashSet::<Label>::from_iter(self.labels());
        let new = labels.iter().filter(|label| !known.contains(label));
        new.for_each(|&label| self.push_label(label, 2 * LABELS_MAX));
        Ok(())
    }

    fn push_label(&mut self, label: Label, most: usize) {
        match label.2 {
            Some(strong) => Arc::make_mut(&mut self.labels).push(strong, self.version, most),
            None => self.weak_labels.push(label, self.version, most),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{decode, encode};
    use crate::labels::{Digest, OF_ALL_ROLES_MAX};

    fn upgraded() -> Snapshot {
        Snapshot { feature_version: SINCE_FEATURE_VERSION, ..Snapshot::default() }
    }

    fn label(role: &str, number: usize) -> Label {
        Label::new(Some(role), &format!("load {number}"))
    }

    fn add(snapshot: &mut Snapshot, role: &str, count: usize) {
        for number in 0..count {
            snapshot.version.0 += 1;
            snapshot.add_label(snapshot.storable(label(role, number)));
        }
    }

    fn has(snapshot: &Snapshot, role: &str, number: usize) -> bool {
        snapshot.committed_as(label(role, number)).is_some()
    }

    #[test]
    fn the_newest_labels_are_remembered() {
        for mut snapshot in [Snapshot::default(), upgraded()] {
            add(&mut snapshot, "etl", LABELS_MAX + 1);
            let found = [0, 1].map(|number| snapshot.committed_as(label("etl", number)));
            assert_eq!(found, [None, Some(Version(2))]);
        }
    }

    #[test]
    fn only_labels_that_were_lost_must_be_restored_during_an_upgrade() {
        let mut snapshot = Snapshot::default();
        add(&mut snapshot, "etl", 1);
        let mut put_back = snapshot.clone();
        add(&mut snapshot, "ann", LABELS_MAX);
        let (labels, version) = (snapshot.labels(), snapshot.version);
        for (role, count) in [("bob", 0), ("cat", 1), ("dan", LABELS_MAX)] {
            add(&mut snapshot, role, count);
            assert!(!snapshot.needs_own_labels(&labels, version));
        }
        add(&mut put_back, "bob", LABELS_MAX);
        assert!(put_back.needs_own_labels(&labels, version));
    }

    #[test]
    fn no_role_pushes_out_the_labels_of_another() {
        let mut snapshot = upgraded();
        add(&mut snapshot, "etl", LABELS_MAX);
        add(&mut snapshot, "ann", OF_ALL_ROLES_MAX);
        assert!(has(&snapshot, "etl", 0) && !has(&snapshot, "ann", 0));
    }

    #[test]
    fn many_roles_together_lose_the_oldest_of_those_that_have_most() {
        let mut snapshot = upgraded();
        add(&mut snapshot, "etl", 100);
        (0..30).for_each(|role| add(&mut snapshot, &role.to_string(), LABELS_MAX / 2));
        add(&mut snapshot, "newest", LABELS_MAX);
        assert_eq!(snapshot.labels().len(), OF_ALL_ROLES_MAX);
        assert!(has(&snapshot, "etl", 0) && has(&snapshot, "newest", 0) && !has(&snapshot, "0", 0));
    }

    #[test]
    fn a_label_with_the_weak_digest_of_another_does_not_pass_for_it() {
        let (mut snapshot, Label(high, low, _)) = (upgraded(), label("etl", 0));
        snapshot.add_label(Label(high, low, label("ann", 7).2));
        assert!(!has(&snapshot, "etl", 0));
    }

    #[test]
    fn labels_from_before_an_upgrade_keep_their_form_and_stay_valid() {
        let mut snapshot = Snapshot::default();
        let stored = rmp_serde::to_vec_named(&snapshot.storable(label("etl", 0))).unwrap();
        let (high, low): Digest = rmp_serde::from_slice(&stored).unwrap();
        assert_eq!(rmp_serde::from_slice::<Label>(&stored).unwrap(), Label(high, low, None));
        add(&mut snapshot, "etl", 1);
        snapshot.feature_version = SINCE_FEATURE_VERSION;
        add(&mut snapshot, "ann", 1);
        let mut restored = upgraded();
        restored.restore_labels(&snapshot.labels()).unwrap();
        for it in [decode(&encode(&snapshot)).unwrap(), restored] {
            assert!(has(&it, "etl", 0) && has(&it, "ann", 0) && !has(&it, "bob", 0));
        }
    }
}
