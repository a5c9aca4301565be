//! One worker's replicas, on disk and in cache.
//!
//! A replica is a set of links, each naming its parent and the segments that it adds. Links and segments
//! are immutable facts, so the disk may forget any of them: a head is then unreadable, never wrong.
//! What it cannot read it does not delete, until it holds a good copy of all that it should.
//! Everything here blocks, except [`Store::try_read`] and [`Scanner::poll_next`].

mod batches;
mod bitmap_files;
mod bloom;
mod budget;
mod changes;
mod check;
mod collect;
mod compact;
mod contents;
mod copy_out;
mod deal;
mod decoded;
mod deleted;
mod derived;
mod dictionary;
mod digests;
mod disk;
mod forms;
mod gate;
mod gather;
mod index;
mod joining;
mod keep;
mod key_cache;
mod keys;
mod lanes;
mod learner;
mod liveness;
mod log;
mod memtable;
mod merging;
mod part;
mod pieces;
mod prefetch;
mod probe;
mod proof;
mod reclaim;
mod replay;
mod replica;
mod reserve;
mod room;
mod salvage;
mod scan;
mod sealed;
mod search;
pub mod segment;
mod select;
mod slices;
mod span;
mod staged;
mod store;
mod stored;
mod survivors;
mod sweep;
mod tally;
mod thin;
mod unlist;
mod upkeep_memory;
mod written;
mod zone;

pub use changes::{CheckedLink, Verdict};
pub use collect::{Intent, Versions, Vote};
pub use contents::{Contents, Part};
pub use copy_out::PartFile;
pub use derived::DerivedFile;
pub use digests::{DIGESTS_SINCE_FEATURE_VERSION, encode_tombstones};
pub use disk::{DiskAccount, DiskLoad};
pub use index::{IndexKey, IndexProgress};
pub use log::disk_error;
pub use log::files::Temporary;
pub use log::frame::FORMAT_VERSION;
pub use log::owner::Owner;
pub use part::{Overlap, PartName, StoredName};
pub use reclaim::ScrubCursor;
pub use reserve::Purpose;
pub use scan::Scanner;
pub use sealed::{Built, Crew, Download, SealLimits};
pub use span::Span;
pub use store::{Arrival, Shortfall, Store, Usage};
pub use stored::cache::Loan;
pub use written::is_record;
