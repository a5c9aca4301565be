//! A worker's cache of partial aggregates, so that a dashboard does not read again what has not changed.
//!
//! - A **sub-plan** is an aggregate that is [decomposable](berth_types::Decomposable) over one scan, with all the
//!   operators and inputs below it.
//! - A **unit** is one part of a bucket, a section of a very large one, or a few small ones that are neighbours in time.
//! - A **partial** is the states of a sub-plan's groups over one unit.
//! - The **window** is the scan's range of time. A unit that one of its ends cuts is an **edge**.
//!
//! ```text
//!  window            ├───────────────────────────────────────────────►
//!  parts       Jan │ Feb │ Mar │ Apr │ May │ Jun │ Jul │ Aug │ · · · ·
//!  states of       │edge │ one merged entry      │ hit │miss │ tail
//!                  └─────┴───────────┬───────────┴─────┴─────┴────────
//!                                  merge ─► the aggregate's output
//! ```
//!
//! Invariant: a partial is used only where computing it again would give the same states. Nothing is ever
//! invalidated: an entry's key names all that its computation could read, so a change makes another key.

mod cache;
mod key;
mod lookup;
mod read;
mod sub_plan;
mod units;

use std::sync::Arc;

use berth_exec::{Batches, Chunks, Request, Steps};
use berth_storage::Contents;
use berth_types::{Bucket, Caching, Decomposable, PartialCounts, Program, Result};
use futures::{StreamExt, stream};

pub use cache::Cache;
use lookup::Lookup;
use sub_plan::SubPlan;

/// One run of a fragment plan, as the cache sees it.
pub trait Driver: Send + Sync + 'static {
    fn program(&self) -> &Program;

    /// What a scan reads of a bucket, or all that it reads if its table is replicated. `None` if that is nothing.
    fn contents(&self, input: usize, bucket: Bucket) -> Option<&Contents>;

    /// The number of rows in an exchange, or zero for a scan.
    fn received_rows(&self, input: usize) -> u64;

    /// An input's rows in the buckets of `slice`.
    fn open(&self, request: Request, slice: &Slice) -> Chunks;
}

/// Some rows of a sub-plan's scan.
pub struct Slice {
    /// Which of the program's inputs that is.
    pub scan: usize,
    /// Ascending.
    pub buckets: Vec<Bucket>,
    /// What the scan reads in each of them. The other inputs read the buckets whole.
    pub contents: Arc<[Contents]>,
}

/// The states of a decomposable aggregate over some whole buckets: from the cache where it has them, and else from
/// the rows. There are none if the cache would do nothing, so that the aggregate had better read its rows as usual.
pub async fn states(
    cache: Arc<Cache>,
    driver: Arc<dyn Driver>,
    steps: Arc<dyn Steps>,
    decomposable: Decomposable,
    buckets: &[Bucket],
    caching: Caching,
) -> Result<(Option<Batches>, PartialCounts)> {
    let Some(sub_plan) = SubPlan::new(cache, driver, decomposable, caching).map(Arc::new) else {
        return Ok((None, PartialCounts::default()));
    };
    let Lookup { sources, counts, .. } = Lookup::of(&sub_plan, buckets).await?;
    let read = move |source| read::read(sub_plan.clone(), &*steps, source);
    Ok(((!sources.is_empty()).then(|| stream::iter(sources).flat_map(read).boxed()), counts))
}
