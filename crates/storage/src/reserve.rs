//! Who may take the last of the disk. Freeing room takes room, so each step of it leaves enough for the next.
//!
//! ```text
//! │ used │ rows, pulls, spills, indexes │ deletes │ seals │ a few deletes │ rewriting a pack, and links │
//! ```

use std::sync::atomic::AtomicU64;

/// What a write is for. A later one may go further into the reserve.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// Whatever only makes the store larger.
    Growth,
    /// Tombstones and expiries.
    Delete,
    /// What takes the place of something here: a seal, or a good copy of a damaged segment. Also a copy of a
    /// replicated table that a query needs, which goes again.
    Replace,
}

/// The room that seals need, as last measured.
#[derive(Default)]
pub(crate) struct SealRoom {
    pub bytes: AtomicU64,
    /// [`Log::written_bytes`](crate::log::Log::written_bytes) at that time.
    pub written_bytes: AtomicU64,
    /// Of the segments that have been collected since.
    pub collected_bytes: AtomicU64,
    /// Of the disk, at that time.
    pub free_bytes: AtomicU64,
    /// How much larger the tails would be if nothing in them compressed.
    pub swelling_bytes: AtomicU64,
}
