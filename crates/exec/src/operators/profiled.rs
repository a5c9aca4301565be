//! Counts the rows and the CPU time of one line of a fragment's outline, in a run that is profiled.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use berth_columns::Grain;
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use rustix::time::{ClockId, clock_gettime};

use super::{BatchStream, ChunkStream, Inputs, Operator, Run};
use crate::rows::Rows;

pub(super) struct Profiled {
    pub operator: Arc<dyn Operator>,
    pub line: usize,
}

impl Operator for Profiled {
    fn schema(&self) -> &SchemaRef {
        self.operator.schema()
    }

    fn reads_only(&self, inputs: &Inputs) -> bool {
        self.operator.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        self.profile(run, |run| self.operator.clone().start(run, runtime_filters))
    }

    fn start_chunks(
        self: Arc<Self>,
        run: &Run,
        runtime_filters: Vec<RuntimeFilter>,
        grains: Vec<Grain>,
    ) -> ChunkStream {
        self.profile(run, |run| self.operator.clone().start_chunks(run, runtime_filters, grains))
    }
}

impl Profiled {
    fn profile<R: Rows>(
        &self,
        run: &Run,
        start: impl FnOnce(&Run) -> BoxStream<'static, Result<R>>,
    ) -> BoxStream<'static, Result<R>> {
        let Some(above) = run.line.clone() else { return start(run) };
        let line = above.other(self.line);
        line.count(|counts| counts.stats.starts += 1);
        let mut batches = start(&Run { line: Some(line.clone()), ..run.clone() });
        let batches = stream::poll_fn(move |context| {
            let (before, polled) = (cpu_time(), batches.poll_next_unpin(context));
            let used = cpu_time() - before;
            line.count(|counts| {
                counts.cpu_time += used;
                counts.stats.rows +=
                    if let Poll::Ready(Some(Ok(rows))) = &polled { rows.count() as u64 } else { 0 };
            });
            if !line.is_first() {
                above.count(|counts| counts.inputs_cpu_time += used);
            }
            polled
        });
        batches.boxed()
    }
}

pub(super) fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
