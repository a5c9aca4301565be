//! The cluster's metadata (tables, bucket maps, heads and members) as a replicated state machine: one log of
//! [`Change`]s.
//!
//! A *version* is a position in the log, and a [`Snapshot`] is the state at one version. A change is validated against
//! the snapshot at version N, and appended by a compare-and-swap (CAS) that succeeds only while N is still the newest.
//! That orders all changes, so safety needs no leader or lock. A version is published once most keepers hold it too.
//!
//! | Module | Idea |
//! |---|---|
//! | `log`, `store`, `format` | the log and its checkpoints, in etcd or in one file |
//! | `appender`, `batch` | the changes that are ready together become one entry, and one version |
//! | `differences` | which tables differ between two versions |
//! | `audit` | whether one etcd member's copy of those is whole |
//! | `apply`, `ddl`, `schemas`, `views` | the state machine: what each change does, and when it is refused |
//! | `access`, `grants`, `rights` | roles, owners and grants: what they are, how they change, and what they allow |
//! | `premises`, `features` | what a commit asks of the version that it follows |
//! | `names` | the names that tables and indexes share |
//! | `recycle_bin` | dropped tables that can be brought back |
//! | `saved`, `images`, `as_of` | saved versions, which SQL calls snapshots |
//! | `zones` | what a quorum is, and which buckets cannot do without a zone |
//! | `publisher`, `site`, `cipher` | the [keepers](berth_keepers): what is published, and how a store that went back is repaired |
//! | `eras`, `survivors`, `lost_and_found` | going on after an operator has accepted a loss |
//! | `room` | how much of the catalog a definition, a role and the cluster may fill |
//! | `seals` | how far each bucket is sealed |
//! | `pins`, `sessions`, `history` | MVCC: which versions are in use, and the GC watermark below them |
//! | `lock_queue`, `lock_line` | fairness among those who keep losing the CAS |

mod access;
mod appender;
mod apply;
mod as_of;
mod audit;
mod batch;
mod catalog;
mod change;
mod cipher;
mod copies;
mod ddl;
mod differences;
mod eras;
mod features;
mod format;
mod grants;
mod history;
mod images;
mod labelled;
mod labels;
mod lock_line;
mod lock_queue;
mod log;
mod lost_and_found;
mod names;
mod pins;
mod policies;
mod premises;
mod publisher;
mod purges;
mod recycle_bin;
mod resource_groups;
mod restored_labels;
mod resumed_parts;
mod rights;
mod room;
mod runs;
mod saved;
mod schemas;
mod seals;
mod sessions;
mod site;
mod snapshot;
mod store;
mod successors;
mod summary;
mod survivors;
mod system_schema;
mod views;
mod zones;

pub use access::{
    Access, AccessEdit, Acl, EVERYONE, Grants, Object, Principal, Privileges, READ_ALL_DATA, Role,
    RoleChange, RoleSettings,
};
pub use appender::{Condition, Dater};
pub use as_of::{Reader, is_granted_alike};
pub use audit::whole_version;
pub use batch::Batch;
pub use catalog::{Catalog, Pinned, coordinators_in};
pub use change::{
    BucketDelta, Change, Commit, Edit, Find, Joiner, LockRequest, NewGroup, PendingMove, SchemaEdit,
    TableDelta, WaiterId,
};
pub use cipher::{Envelopes, OuterKey};
pub use features::FEATURE_VERSION_MIN;
pub use labelled::attempt::Attempt;
pub use labelled::verdict::Verdict;
pub use labels::holdings::Holdings;
pub use labels::lineage::{Cut, Gap, Origin};
pub use labels::loads::Loads;
pub use labels::{Label, Load, Outline, Writes};
pub use lock_line::LockPlace;
pub use lock_queue::LockWaiter;
pub use lost_and_found::widen_kinds;
pub use names::free_name;
pub use pins::VersionGuard;
pub use policies::Subject;
pub use premises::{Fate, Premise};
pub use publisher::CasOutcome;
pub use resource_groups::RESOURCE_GROUP;
pub use restored_labels::{BackupLabels, LabelMark, RestoreTimes, TableLabels};
pub use resumed_parts::ListedPart;
pub use rights::Rights;
pub use room::{check_definition_size, check_name_size, check_name_sizes, memory_for_edits};
pub use saved::{Cause, Image, SNAPSHOTS_SINCE_FEATURE_VERSION, SavedChange, SavedVersion};
pub use sessions::{Presence, Reach, SessionId, SessionList};
pub use site::KeepersConfig;
pub use snapshot::{
    Found, Group, Loss, Member, MemberState, Registration, Schema, SealState, Snapshot, Start,
};
pub use store::{Contact, EtcdConfig, Quota, announce_quota};
pub use summary::ColumnSummary;
pub use system_schema::HISTORY_MARK;
pub use zones::ZoneShortage;
