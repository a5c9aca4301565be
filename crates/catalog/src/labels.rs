//! The labels of recent commits, which let a client repeat a load whose outcome it never learnt.
//!
//! Each role has labels of its own, so that none can make another's load change nothing, or happen twice. The users of
//! the coordinators' files count as one role.
//!
//! A restore takes rows and leaves their labels. So a repeat that a restore concerns needs proof, and never by where rows
//! came from. Labelled loads, expiry, changes of layout and renames are *harmless*. Any other write ends a proof:
//!
//! ```text
//!  snapshot     load       restore       repeat
//! ────┼──────────┼────────────┼────────────┼────   stored    if all has been harmless since the restore
//!                                                  skipped   if the table took the load, and all has been harmless since
//!                                                  refused   otherwise
//! ```
//!
//! | Module | Idea |
//! |---|---|
//! | `loads` | which commits had which labels |
//! | `holdings` | which of those a table is known to hold, or to lack |
//! | `earlier`, `lineage` | the labels and restores from before feature version 8 |

pub(crate) mod earlier;
pub(crate) mod holdings;
pub(crate) mod lineage;
pub(crate) mod loads;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use berth_types::hash::mix;
use berth_types::{TableId, Version};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::earlier::WeakLabels;
use self::holdings::{Holdings, Restores};
use self::loads::Loads;

/// No role can have this name, so the parts of a RESUME meet no client's label, and push none out.
const ROLE_OF_PARTS: &str = "\0resume";
pub(crate) const PLACE_OF_WORDS: &str = "\0";
pub(crate) static PARTS: LazyLock<RoleDigest> = LazyLock::new(|| strong(ROLE_OF_PARTS).0);

/// A client's name for a commit. It is stored by position, and each feature version has added to its end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label(
    /// With the next, its weak digest.
    pub(crate) u64,
    pub(crate) u64,
    /// Its role, and the strong digest of its name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) Option<(RoleDigest, Digest)>,
    /// A digest of the names of the tables that were loaded under it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) Option<u64>,
    /// A restore has undone its commits up to this version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) Option<Version>,
    #[serde(default, skip_serializing_if = "Option::is_none")] pub(crate) Option<Load>,
);

/// What a labelled commit says of itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Load {
    /// The first that was loaded, even with no rows.
    pub table: TableId,
    /// Whatever their order. Zero if there were none. Without an outline, only of the COPYs that named the label.
    pub digest_of_rows: u64,
    /// What its statements do besides those that load.
    pub by_sql: Writes,
    /// Times that have surely come, and surely not passed, in seconds since 1970.
    pub earliest_s: u64,
    pub latest_s: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outline: Option<Outline>,
}

/// Digests that tell loads apart, besides that of their rows. Since feature version 9.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outline {
    /// Of the names of all tables that its statements were to change, even if they found no rows.
    pub(crate) targets: u64,
    /// Of how the loaded tables round values, which the digest of rows depends on.
    pub(crate) rounding: u64,
    /// Of their columns' places and types, which the exact bits of that digest depend on.
    pub(crate) columns: u64,
}

/// What some writes may have done to a table's rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Writes {
    pub add: bool,
    pub remove: bool,
}

pub(crate) type Digest = (u64, u64);
/// Of its name, which unlike its id is the same in a restored cluster.
pub(crate) type RoleDigest = u64;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Labels {
    /// The [`earlier`] ones: oldest first, and never empty.
    by_role: BTreeMap<RoleDigest, Arc<VecDeque<earlier::Entry>>>,
    count: usize,
    /// Of the earlier ones. Those that are forgotten too.
    pub ever: usize,
    #[serde(default, skip_serializing_if = "lineage::Lineages::is_empty")]
    pub lineages: lineage::Lineages,
    /// The version at which the cluster began to label the parts of a RESUME.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parts_labelled_since: Option<Version>,
    /// The position of the last earlier label of such a part that is forgotten.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_forgotten_part: Option<usize>,
    #[serde(default, skip_serializing_if = "Loads::is_empty")]
    pub loads: Loads,
    /// The earlier ones that their queues have no room for. The releases that have only the queues ignore this.
    #[serde(default, skip_serializing_if = "Loads::is_empty")]
    pub overflow: Loads,
    /// Before this version, `holdings` tell only of writes that remove rows. 0.3.0 leaves it out of its checkpoints.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub all_writes_noted_since: Option<Version>,
    #[serde(default, skip_serializing_if = "OrdMap::is_empty")]
    pub holdings: OrdMap<TableId, Arc<Holdings>>,
    /// By the digest of a name that a restored table or its source has had. Rows can travel outside the cluster, so
    /// whatever table takes the name may have a restore's.
    #[serde(default, skip_serializing_if = "OrdMap::is_empty")]
    pub restores: OrdMap<u64, Restores>,
}

impl Label {
    /// Ends the notice by which a client tells a repeat from a load of no rows.
    pub const REPEATED: &str = "has been committed: this one changes nothing";
    pub(crate) const REWINDS_SINCE_FEATURE_VERSION: u32 = 7;
    pub(crate) const LOADS_SINCE_FEATURE_VERSION: u32 = 8;
    pub(crate) const OUTLINES_SINCE_FEATURE_VERSION: u32 = 9;

    /// Without a role, it is that of a user of the file.
    pub fn new(role: Option<&str>, name: &str) -> Label {
        let spelt = role.map_or(name.to_owned(), |role| format!("{role}\0{name}"));
        let weak = |seed| spelt.bytes().fold(mix(seed), |digest, byte| mix(digest ^ u64::from(byte)));
        let strong = (role.map_or(0, |role| strong(role).0), strong(name));
        Label(weak(1 << 8), weak(2 << 8), Some(strong), None, None, None)
    }

    /// That of a part of a RESUME.
    pub fn of_part(loaded_at_us: i64, place: &str) -> Label {
        Label::new(Some(ROLE_OF_PARTS), &format!("{loaded_at_us} {place}"))
    }

    /// That of the rows which a user had left without a time in a list, and to which a RESUME has given this one.
    pub fn of_word(loaded_at_us: i64) -> Label {
        Label::of_part(loaded_at_us, PLACE_OF_WORDS)
    }

    pub fn is_of_a_part(self) -> bool {
        self.2.is_some_and(|(role, _)| role == *PARTS)
    }

    /// Whether it loads again what a restore has undone.
    pub fn is_reload(self) -> bool {
        self.4 > Some(Version(0))
    }

    /// The same, for a load whose commits up to this version are all undone.
    pub fn as_reload(mut self, undone_until: Version) -> Label {
        self.4 = Some(undone_until);
        self
    }

    /// Whether the two stand for one name, though either may have only one of its digests.
    pub fn matches(self, other: Label) -> bool {
        self.2.zip(other.2).map_or((self.0, self.1) == (other.0, other.1), |(own, other)| own == other)
    }
}

impl std::ops::BitOr for Writes {
    type Output = Writes;

    fn bitor(self, other: Writes) -> Writes {
        Writes { add: self.add || other.add, remove: self.remove || other.remove }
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

pub(crate) fn digest_of(name: &String) -> u64 {
    digest_of_tables(std::slice::from_ref(name))
}
