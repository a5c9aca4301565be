//! Tables, bucket maps, versions and members, as one linear log of [`Change`]s.
//!
//! A [`Snapshot`] is a pure fold of the log. One compare-and-swap on the log's version appends a change
//! that was checked against the snapshot at that very version, so nothing else needs an epoch or a lock.

mod apply;
mod catalog;
mod change;
mod ddl;
mod format;
mod history;
mod lock_queue;
mod log;
mod pins;
mod sessions;
mod snapshot;
mod store;
mod summary;

pub use catalog::{Catalog, Pinned, Trust, coordinators_in};
pub use change::{
    BucketDelta, Change, Commit, Edit, Joiner, LockRequest, NewGroup, PendingMove, TableDelta, WaiterId,
};
pub use lock_queue::LockWaiter;
pub use log::CasOutcome;
pub use pins::VersionGuard;
pub use sessions::{Presence, SessionId, SessionList};
pub use snapshot::{Group, Member, MemberState, Registration, Snapshot};
pub use store::{EtcdConfig, Tls};
pub use summary::ColumnSummary;
