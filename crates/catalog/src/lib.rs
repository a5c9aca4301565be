//! Tables, bucket maps, versions and members, as one linear log of [`Change`]s.
//!
//! A [`Snapshot`] is a pure fold of the log. One compare-and-swap on the log's version appends a change
//! that was checked against the snapshot at that very version, so nothing else needs an epoch or a lock.

mod catalog;
mod change;
mod fold;
mod format;
mod history;
mod holds;
mod log;
mod naming;
mod sessions;
mod snapshot;
mod store;
mod summary;
mod turns;

pub use catalog::{Catalog, Pinned, Trust, coordinators_in};
pub use change::{BucketDelta, Change, Commit, Edit, Incoming, Joiner, NewGroup, TableDelta, Ticket, Turn};
pub use holds::Hold;
pub use log::Swap;
pub use sessions::{Presence, Roll, SessionId};
pub use snapshot::{Group, Member, MemberState, Registration, Snapshot};
pub use store::{EtcdConfig, Tls};
pub use summary::ColumnSummary;
pub use turns::Place;
