//! Runs a join or an aggregate over a few partitions at a time, so that its hash table stays in a core's cache.
//!
//! A body is right for any set of partitions, so rows of different partitions never meet in such a step. The steps
//! above it still run once: a partial aggregate gives no more rows, and a small table is not read again.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::RecordBatch;
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt};

use super::{Flow, Run, Running, Step};
use crate::Request;

/// Of all its inputs together. The fixed cost of a part is then a small share of its time.
const PART_ROWS: usize = 32 << 10;
/// A part with no rows says little about the next.
const GROWTH_MAX: usize = 64;

struct Parts {
    step: Arc<dyn Step>,
    run: Run,
    runtime_filters: Vec<RuntimeFilter>,
    partitions: usize,
    part: Range<usize>,
    rows_read: Arc<AtomicUsize>,
    flow: Option<Flow>,
}

/// `None` unless every input of `step` is partitioned, and they are too large for one part.
pub(super) fn start(
    step: &Arc<impl Step + 'static>,
    run: &Run,
    runtime_filters: &[RuntimeFilter],
) -> Option<Flow> {
    let partitions = run.partitions.as_ref().filter(|partitions| step.reads_only(&partitions.partitioned))?;
    let parts = Parts {
        step: step.clone(),
        run: run.clone(),
        runtime_filters: runtime_filters.to_vec(),
        partitions: partitions.count,
        part: 0..partitions.in_first_part.max(1),
        rows_read: Arc::default(),
        flow: None,
    };
    (parts.part.end < parts.partitions).then(|| parts.flow())
}

impl Parts {
    fn start_part(&self) -> Flow {
        let (open, part, rows_read) = (self.run.open.clone(), self.part.clone(), self.rows_read.clone());
        let open = move |request| {
            let rows_read = rows_read.clone();
            let count = move |rows: &RecordBatch| _ = rows_read.fetch_add(rows.num_rows(), Relaxed);
            open(Request { part: Some(part.clone()), ..request }).inspect_ok(count).boxed()
        };
        let run = Run { open: Arc::new(open), partitions: None, runtime: self.run.runtime.clone() };
        self.step.clone().start(&run, self.runtime_filters.clone())
    }
}

impl Running for Parts {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        while !self.part.is_empty() {
            if self.flow.is_none() {
                self.flow = Some(self.start_part());
            }
            if let Some(rows) = self.flow.as_mut().expect("it was just started").try_next().await? {
                return Ok(Some(rows));
            }
            let rows = self.rows_read.swap(0, Relaxed).max(PART_ROWS / GROWTH_MAX);
            let partitions = (self.part.len() * PART_ROWS).div_ceil(rows);
            (self.part, self.flow) = (self.part.end..self.partitions.min(self.part.end + partitions), None);
        }
        Ok(None)
    }
}
