//! A worker's summaries, so that a dashboard does not read again what has not changed.
//!
//! - A **sub-plan** is an aggregate that is [decomposable](berth_types::Decomposable) over one scan, with all the
//!   operators and inputs below it.
//! - A **unit** is the files of a slab of time, in all the buckets of a [team](Teams).
//! - A **partial** is the states of a sub-plan's groups over one unit. A **summary** is all of a sub-plan's partials.
//! - The **window** is the scan's range of time. A unit that one of its ends cuts is an **edge**.
//!
//! ```text
//!  window            ├───────────────────────────────────────────────►
//!  bucket 3    Jan │ Feb │ Mar │ Apr │ May x │ Jun │ Jul x x │ · · ·       x is a newly deleted row
//!  bucket 8    Jan │ Feb │ Mar │ Apr │ May   │ Jun │ Jul x   │ · ·
//!  states of       │edge │ hit │ hit │correct│ miss│ correct │ tail
//!                  └─────┴─────┴─────┴───┬───┴─────┴─────────┴──────
//!                                      merge ─► the aggregate's output
//! ```
//!
//! Nobody builds a summary: the query that misses keeps what it has computed.
//!
//! Invariant: a partial is used only where computing it again would give the same states. Nothing is ever
//! invalidated: a partial names all that its computation could read, and each query compares that with what it reads.

mod correction;
mod deletions;
mod driver;
mod file;
mod key;
mod keyed;
mod lookup;
mod others;
mod partial;
mod periods;
mod read;
mod rollups;
mod rows;
mod shelves;
mod spans;
mod store;
mod summary;
mod teams;
mod units;

use std::sync::Arc;

use berth_exec::{Batches, Steps};
use berth_types::{Bucket, Caching, Decomposable, Result};

pub use driver::{Driver, Slice};
use lookup::Lookup;
pub use rollups::{RollupKey, Rollups};
pub use store::Store;
use summary::Summary;
pub use teams::Teams;

/// The states of a decomposable aggregate over some whole buckets: from the store where it has them, and else from
/// the rows. There are none if the store would do nothing, so that the aggregate had better read its rows as usual.
pub async fn states(
    store: Arc<Store>,
    driver: Arc<dyn Driver>,
    steps: Arc<dyn Steps>,
    decomposable: Decomposable,
    buckets: Vec<Bucket>,
    caching: Caching,
) -> Result<Option<Batches>> {
    let summary = Summary::new(store, driver, steps, decomposable, buckets, caching);
    Ok(Lookup::of(Arc::new(summary)).await?.map(read::read))
}
