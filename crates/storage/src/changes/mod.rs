//! Rows that change: from the keys that links carry to the delete bitmaps that scans apply.
//!
//! A *change* is a segment with an [`Effect`]: inserts, upserts or tombstones. A link's segments take effect in order,
//! each on the parts before it, its *targets*. *Deriving* a head finds each change's keys in its targets, and marks
//! those rows deleted. Nothing is merged when a query reads.
//!
//! ```text
//! head   link's segments       parts and their bitmaps
//! h1     file: a b c           file [. . .]
//! h2     upsert: b             file [. x .]   upsert [.]
//! h3     tombstones: b c       file [. x x]                  the upsert has no live row left, and is no part
//! ```
//!
//! | Module | Idea |
//! |---|---|
//! | `key_columns` | which of a segment's columns have a key |
//! | `lookup` | where a change's keys are in one target, whether those rows are live or not |
//! | `seek` | the same by bisection, in a row group that is sorted by the key |
//! | `indexed` | which targets and rows an index spares that search |
//! | `apply` | what the change then does to the bitmaps |
//! | `expire` | the same for an expiry, which names a time and no keys |
//! | `derive` | which heads of a replica need that done, and doing it under no lock |
//! | `check` | a commit's duplicates and conflicts, found as it is linked |
//! | `markers` | the tombstones that outlive their rows, so that a late upsert is ignored |
//! | `merge` | the newest segments of a tail as one of tombstones and one of rows |
//! | `alike` | merged tombstones of 0.2.0 that it would misread, written again |
//! | `join` | the keys that many commits wrote as one segment, for the checks of old transactions |
//! | `difference` | the rows and markers that turn one head into another, for a change of layout |
//!
//! Invariant: bitmaps are a function of the links and segments, and are kept only in memory, beside the very segments
//! that they index. So no restart, repair or merge can leave a bitmap with rows that it was not made for, and a head is
//! readable only once it has them all.

mod alike;
mod apply;
mod ascending;
mod check;
mod derive;
mod difference;
mod expire;
mod indexed;
mod join;
mod key_columns;
mod lookup;
mod markers;
mod merge;
mod ranked;
mod seek;

#[cfg(doc)]
use berth_types::Effect;
pub use check::{CheckedLink, Verdict};
pub use difference::{Difference, Excerpt};
pub(crate) use merge::MergedTail;
