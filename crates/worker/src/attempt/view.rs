//! A scan of a materialized view's rollup: the stored rollups of some parts, and the same columns computed from the
//! rows of all others.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use berth_exec::{Batches, FragmentPlan, Request, RunContext};
use berth_storage::Contents;
use berth_types::{Bucket, Code, Result, RuntimeFilter, Scan, ViewScan};
use futures::{StreamExt, TryStreamExt, stream};

use super::Attempt;

/// Divided once for an attempt, so that a driver that is run again reads what it read before.
pub struct ViewInput {
    /// Ascending. The three lists that follow have an entry for each.
    buckets: Vec<Bucket>,
    stored: Arc<[Contents]>,
    others: Arc<[Contents]>,
    whole: Arc<[Contents]>,
    /// A rollup could not be read. From then on all is computed from the rows.
    has_lost_rollup: Arc<AtomicBool>,
    computed: Arc<FragmentPlan>,
}

impl ViewInput {
    pub fn new(
        attempt: &Attempt,
        scan: &Scan,
        view: &ViewScan,
        buckets: Vec<Bucket>,
        contents: &[Contents],
    ) -> Result<ViewInput> {
        let [stored, others] = attempt.worker.rollups.divide(view.rollup, contents, scan);
        attempt.worker.metrics.rollups_read.inc_by(stored.iter().flat_map(Contents::parts).count() as u64);
        let computed = attempt.worker.plan_cache.plan(&view.computed)?;
        Ok(ViewInput {
            buckets,
            stored,
            others,
            whole: contents.into(),
            has_lost_rollup: Arc::default(),
            computed,
        })
    }

    pub fn has_lost_rollup(&self) -> bool {
        self.has_lost_rollup.load(Relaxed)
    }

    pub fn rows(&self) -> u64 {
        self.stored.iter().chain(&*self.others).map(Contents::rows).sum()
    }

    pub fn rows_of(&self, bucket: Bucket) -> Option<u64> {
        let position = self.buckets.binary_search(&bucket).ok()?;
        Some(self.stored[position].rows() + self.others[position].rows())
    }

    /// The rows of the `wanted` buckets, or of all.
    pub fn read(
        &self,
        attempt: &Arc<Attempt>,
        (scan, view): (&Scan, &ViewScan),
        wanted: Option<Vec<Bucket>>,
        runtime_filters: Vec<RuntimeFilter>,
    ) -> Batches {
        let positions: Vec<usize> = match wanted {
            Some(wanted) => {
                wanted.iter().filter_map(|bucket| self.buckets.binary_search(bucket).ok()).collect()
            }
            None => (0..self.buckets.len()).collect(),
        };
        let (with_rollups, others) = match self.has_lost_rollup() {
            true => (Vec::new(), self.whole.clone()),
            false => (positions.clone(), self.others.clone()),
        };
        let has_lost_rollup = self.has_lost_rollup.clone();
        let stored = read(attempt, &self.stored, &view.stored, with_rollups, runtime_filters);
        let stored = stored
            .inspect_err(move |error| _ = has_lost_rollup.fetch_or(error.code != Code::OutOfMemory, Relaxed))
            .boxed();
        if positions.iter().all(|&position| others[position].rows() == 0) {
            return stored;
        }
        let context = RunContext { memory: attempt.memory.clone(), cancel: attempt.cancel.clone() };
        let (attempt, scan) = (attempt.clone(), scan.clone());
        let open = move |Request { runtime_filters, .. }| {
            read(&attempt, &others, &scan, positions.clone(), runtime_filters)
        };
        let plan = self.computed.clone();
        stored.chain(stream::once(async move { plan.run(open, None, &context) }).try_flatten()).boxed()
    }
}

fn read(
    attempt: &Arc<Attempt>,
    contents: &Arc<[Contents]>,
    scan: &Scan,
    positions: Vec<usize>,
    runtime_filters: Vec<RuntimeFilter>,
) -> Batches {
    let scanner =
        attempt.worker.replicas.scan(contents.clone(), scan).only(positions).through(runtime_filters);
    attempt.batches_of(scanner).boxed()
}
