//! The labels from before feature version 8, which do not say what tables took their rows. Later, only a restore adds to them.
//!
//! Each has a *position* among all of them. Up to feature version 2 all roles' labels lay in one queue, by a *weak* digest
//! that can be forged.

use std::collections::VecDeque;
use std::sync::Arc;

use berth_types::hash::mix;
use berth_types::{ClusterId, Version};
use serde::{Deserialize, Serialize};

use super::loads::{self, Kind, Moment};
use super::{Digest, Label, Labels, PARTS, RoleDigest};

pub(crate) const OF_ONE_ROLE_MAX: usize = 10_000;
pub(crate) const OF_ALL_ROLES_MAX: usize = 10 * OF_ONE_ROLE_MAX;

/// Oldest first.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WeakLabels(Arc<VecDeque<(Digest, Version)>>);

/// With its commit, its position, and the digest of its tables if that was recorded.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry(
    pub Digest,
    pub Version,
    pub usize,
    #[serde(default, skip_serializing_if = "Option::is_none")] pub Option<u64>,
);

impl WeakLabels {
    pub fn find(&self, Label(high, low, ..): Label) -> Option<Version> {
        self.0.iter().rfind(|entry| entry.0 == (high, low)).map(|entry| entry.1)
    }

    pub fn all(&self) -> impl Iterator<Item = Label> {
        self.0.iter().map(|&((high, low), _)| Label(high, low, None, None, None, None))
    }

    pub fn push(&mut self, Label(high, low, ..): Label, version: Version, most: usize) {
        let queue = Arc::make_mut(&mut self.0);
        if queue.len() >= most {
            queue.pop_front();
        }
        queue.push_back(((high, low), version));
    }
}

impl Labels {
    /// Oldest first.
    pub fn earlier_of(&self, role: RoleDigest) -> impl Iterator<Item = &Entry> {
        self.by_role.get(&role).into_iter().flat_map(|own| own.iter())
    }

    /// Of all roles.
    pub fn earlier_named(&self, digest: Digest) -> impl Iterator<Item = (RoleDigest, &Entry)> {
        let by_role = self.by_role.iter();
        by_role.flat_map(move |(role, own)| own.iter().filter(move |it| it.0 == digest).map(|it| (*role, it)))
    }

    pub fn earlier(&self) -> impl Iterator<Item = &Entry> {
        self.by_role.values().flat_map(|own| own.iter())
    }

    /// Of the label at a position, and of its commit. None if that is forgotten, or yet to come.
    pub fn fingerprint(&self, position: usize) -> Option<u64> {
        self.earlier().find(|entry| entry.2 == position).map(|entry| mix(entry.0.0 ^ mix(entry.1.0)))
    }

    /// How many there had been at a version. It may count later ones that are forgotten.
    pub fn count_at(&self, version: Version) -> usize {
        let later = self.by_role.values().filter_map(|own| own.iter().find(|entry| entry.1 > version));
        later.map(|entry| entry.2).min().unwrap_or(self.ever)
    }

    /// A version that has all the remembered ones before this position, if any does, and none of the others.
    pub fn version_before(&self, position: usize) -> Version {
        let (before, others): (Vec<&Entry>, _) = self.earlier().partition(|entry| entry.2 < position);
        let last = before.iter().map(|entry| entry.1).max().unwrap_or_default();
        others.iter().map(|entry| Version(entry.1.0.saturating_sub(1))).fold(last, Version::min)
    }

    /// Oldest first, and without their weak digests.
    pub fn all_earlier(&self) -> Vec<Label> {
        let placed = |role, it: &Entry| (it.2, Label(0, 0, Some((role, it.0)), it.3, None, None));
        let by_role = self.by_role.iter();
        let mut all =
            Vec::from_iter(by_role.flat_map(|(&role, own)| own.iter().map(move |it| placed(role, it))));
        all.sort_unstable_by_key(|(position, _)| *position);
        all.into_iter().map(|(_, label)| label).collect()
    }

    pub fn push_earlier(
        &mut self,
        (role, digest): (RoleDigest, Digest),
        tables: Option<u64>,
        Moment { cluster, version }: Moment,
        most: usize,
    ) {
        let queue = Arc::make_mut(self.by_role.entry(role).or_default());
        queue.push_back(Entry(digest, version, self.ever, tables));
        let is_full = queue.len() > most;
        (self.count, self.ever) = (self.count + 1, self.ever + 1);
        if is_full {
            self.shed_oldest(role, cluster);
        } else if self.count > OF_ALL_ROLES_MAX {
            self.shed_oldest(self.fullest_role(), cluster);
        }
    }

    /// Of those whose oldest label is not among the cluster's last [`OF_ONE_ROLE_MAX`].
    fn fullest_role(&self) -> RoleDigest {
        let with_old_ones = self.by_role.iter().filter(|(_, queue)| queue[0].2 + OF_ONE_ROLE_MAX < self.ever);
        *with_old_ones.max_by_key(|(_, queue)| queue.len()).expect("more than the last ones are kept").0
    }

    fn shed_oldest(&mut self, role: RoleDigest, own: ClusterId) {
        let queue = Arc::make_mut(self.by_role.get_mut(&role).expect("it has labels"));
        let Entry(digest, version, position, loaded) = queue.pop_front().expect("no queue is empty");
        self.count -= 1;
        if queue.is_empty() {
            self.by_role.remove(&role);
        }
        if role == *PARTS {
            return self.last_forgotten_part = Some(position);
        }
        // One that a backup has brought counts as another cluster's.
        let cluster = if self.lineages.is_brought(position) { ClusterId(!own.0) } else { own };
        self.overflow.push(
            (role, digest),
            Moment { cluster, version },
            Kind { loaded, ..Kind::default() },
            (0, 0),
        );
        self.overflow.trim(own, 0, loads::PLENTY);
    }
}
