//! The labels of recent commits, which let a client repeat a load whose outcome it never learnt.
//!
//! Each role has labels of its own, so that none can make another's load change nothing, or happen twice. The users of
//! the coordinators' files count as one role.
//!
//! Up to feature version 2 all roles' labels lay in one queue, by a *weak* digest that can be forged. That queue is
//! still searched, but only a restore adds to it.

pub(crate) mod lineage;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use berth_types::hash::mix;
use berth_types::{Table, TableId, Version};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// How many the catalog remembers of one role, in about 30 bytes each.
pub const LABELS_MAX: usize = 10_000;
/// Each is in every checkpoint.
pub(crate) const OF_ALL_ROLES_MAX: usize = 10 * LABELS_MAX;
/// No role can have this name, so the parts of a RESUME meet no client's label, and push none out.
const ROLE_OF_PARTS: &str = "\0resume";
static PARTS: LazyLock<RoleDigest> = LazyLock::new(|| strong(ROLE_OF_PARTS).0);

/// A client's name for a commit: its weak digest, and then its role and its strong one. Then, since feature version 6,
/// a digest of the tables that were loaded under it. After that, since 7, the last commit with this name, if a restore has
/// undone it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label(
    pub(crate) u64,
    pub(crate) u64,
    #[serde(default, skip_serializing_if = "Option::is_none")] pub(crate) Option<(RoleDigest, Digest)>,
    #[serde(default, skip_serializing_if = "Option::is_none")] pub(crate) Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")] pub(crate) Option<Version>,
);

pub(crate) type Digest = (u64, u64);
/// Of its name, which unlike its id is the same in a restored cluster.
type RoleDigest = u64;

/// Oldest first.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WeakLabels(Arc<VecDeque<(Digest, Version)>>);

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Labels {
    /// Oldest first, and never empty.
    by_role: BTreeMap<RoleDigest, Arc<VecDeque<Entry>>>,
    count: usize,
    /// Those that are forgotten too.
    pub ever: usize,
    #[serde(default, skip_serializing_if = "lineage::Lineages::is_empty")]
    pub lineages: lineage::Lineages,
    /// The version at which the cluster began to label the parts of a RESUME.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parts_labelled_since: Option<Version>,
    /// The position of the last part of a RESUME that is forgotten.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_forgotten_part: Option<usize>,
    /// By position: the digest of a lasting table's name, which that commit wrote beside those that it loaded.
    #[serde(default, skip_serializing_if = "OrdMap::is_empty")]
    pub destinations: OrdMap<usize, u64>,
}

/// With its commit, how many labels there had been before it, and its tables.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Entry(Digest, Version, usize, #[serde(default, skip_serializing_if = "Option::is_none")] Option<u64>);

impl Label {
    pub const REWINDS_SINCE_FEATURE_VERSION: u32 = 7;

    /// Without a role, it is that of a user of the file.
    pub fn new(role: Option<&str>, name: &str) -> Label {
        let spelt = role.map_or(name.to_owned(), |role| format!("{role}\0{name}"));
        let weak = |seed| spelt.bytes().fold(mix(seed), |digest, byte| mix(digest ^ u64::from(byte)));
        Label(
            weak(1 << 8),
            weak(2 << 8),
            Some((role.map_or(0, |role| strong(role).0), strong(name))),
            None,
            None,
        )
    }

    /// That of a part of a RESUME.
    pub fn of_part(loaded_at_us: i64, place: &str) -> Label {
        Label::new(Some(ROLE_OF_PARTS), &format!("{loaded_at_us} {place}"))
    }

    pub(crate) fn is_of_a_part(self) -> bool {
        self.2.is_some_and(|(role, _)| role == *PARTS)
    }

    /// Whether it loads again what a restore has undone.
    pub fn is_reload(self) -> bool {
        self.4.is_some()
    }

    /// Whether a later commit with this name is undone than was when the label was `earlier`.
    pub fn is_undone_since(self, earlier: Label) -> bool {
        self.4 > earlier.4
    }

    /// Whether the two stand for one name, though either may have only one of its digests.
    pub fn matches(self, other: Label) -> bool {
        self.2.zip(other.2).map_or((self.0, self.1) == (other.0, other.1), |(own, other)| own == other)
    }
}

fn strong(text: &str) -> Digest {
    let hash = blake3::hash(text.as_bytes());
    let (words, _) = hash.as_bytes().as_chunks();
    (u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]))
}

/// Of a set of names, whatever their order and however often each comes.
pub(crate) fn digest_of_tables(names: &[String]) -> u64 {
    BTreeSet::from_iter(names).into_iter().fold(0, |digest, name| mix(digest ^ strong(name).0))
}

impl WeakLabels {
    pub fn find(&self, Label(high, low, ..): Label) -> Option<Version> {
        self.0.iter().rfind(|entry| entry.0 == (high, low)).map(|entry| entry.1)
    }

    pub fn all(&self) -> impl Iterator<Item = Label> {
        self.0.iter().map(|&((high, low), _)| Label(high, low, None, None, None))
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
    /// With the digest of its tables, if that was recorded.
    pub fn find(&self, label: Label) -> Option<(Version, Option<u64>)> {
        let (role, digest) = label.2?;
        self.by_role.get(&role)?.iter().rfind(|entry| entry.0 == digest).map(|entry| (entry.1, entry.3))
    }

    /// All that had it, oldest first, each with whether the table [holds](lineage::Lineages::holds) it.
    pub fn commits_in(&self, table: TableId, label: Label) -> impl Iterator<Item = (Version, Option<bool>)> {
        self.of_role(label)
            .filter(move |entry| label.2.is_some_and(|(_, digest)| digest == entry.0))
            .map(move |entry| (entry.1, self.lineages.holds(table, entry.2, entry.3)))
    }

    /// Of the last commit that had it.
    pub fn destination(&self, label: Label) -> Option<u64> {
        let (role, digest) = label.2?;
        self.destinations.get(&self.by_role.get(&role)?.iter().rfind(|entry| entry.0 == digest)?.2).copied()
    }

    /// The positions of the parts that RESUME has loaded into this table, and that it holds.
    pub fn parts_held(&self, table: &Table) -> Vec<usize> {
        let name = Some(lineage::digest_of(&table.name));
        let is_held =
            |entry: &&Entry| entry.3 == name && self.lineages.holds(table.id, entry.2, name) == Some(true);
        self.by_role
            .get(&PARTS)
            .into_iter()
            .flat_map(|all| all.iter())
            .filter(is_held)
            .map(|entry| entry.2)
            .collect()
    }

    fn of_role(&self, label: Label) -> impl Iterator<Item = &Entry> {
        label.2.and_then(|(role, _)| self.by_role.get(&role)).into_iter().flat_map(|own| own.iter())
    }

    /// Of the label at a position, and of its commit. None if that is forgotten, or yet to come.
    pub fn fingerprint(&self, position: usize) -> Option<u64> {
        let entry = self.by_role.values().find_map(|own| own.iter().rfind(|entry| entry.2 == position))?;
        Some(mix(entry.0.0 ^ mix(entry.1.0)))
    }

    /// How many there had been at a version. It may count later ones that are forgotten.
    pub fn count_at(&self, version: Version) -> usize {
        let later = self.by_role.values().filter_map(|own| own.iter().find(|entry| entry.1 > version));
        later.map(|entry| entry.2).min().unwrap_or(self.ever)
    }

    /// Oldest first, with their positions, and without their weak digests.
    pub fn all(&self) -> Vec<(usize, Label)> {
        let placed = |role, entry: &Entry| (entry.2, Label(0, 0, Some((role, entry.0)), entry.3, None));
        let by_role = self.by_role.iter();
        let mut all =
            Vec::from_iter(by_role.flat_map(|(&role, own)| own.iter().map(move |it| placed(role, it))));
        all.sort_unstable_by_key(|(position, _)| *position);
        all
    }

    pub fn push(
        &mut self,
        (role, digest): (RoleDigest, Digest),
        tables: Option<u64>,
        version: Version,
        most: usize,
    ) {
        let queue = Arc::make_mut(self.by_role.entry(role).or_default());
        queue.push_back(Entry(digest, version, self.ever, tables));
        let is_full = queue.len() > most;
        (self.count, self.ever) = (self.count + 1, self.ever + 1);
        if is_full {
            self.forget_oldest(role);
        } else if self.count > OF_ALL_ROLES_MAX {
            self.forget_oldest(self.fullest_role());
        }
    }

    /// Of those whose oldest label is not among the cluster's last [`LABELS_MAX`].
    fn fullest_role(&self) -> RoleDigest {
        let with_old_ones = self.by_role.iter().filter(|(_, queue)| queue[0].2 + LABELS_MAX < self.ever);
        *with_old_ones.max_by_key(|(_, queue)| queue.len()).expect("more than the last ones are kept").0
    }

    fn forget_oldest(&mut self, role: RoleDigest) {
        let queue = Arc::make_mut(self.by_role.get_mut(&role).expect("it has labels"));
        let position = queue.pop_front().expect("no queue is empty").2;
        self.count -= 1;
        self.destinations.remove(&position);
        if role == *PARTS {
            self.last_forgotten_part = Some(position);
        }
        if queue.is_empty() {
            self.by_role.remove(&role);
        }
    }
}
