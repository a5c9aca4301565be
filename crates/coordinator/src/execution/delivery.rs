//! The result's last step, to this coordinator. It is held back while a retry could still replace it.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use berth_exec::{Request, RunContext};
use berth_protocol::query::Fetch;
use berth_rpc::Peer;
use berth_scheduler::supervisor::{Delivery, InputSources, Sources};
use berth_types::{AttemptId, Code, Error, Result, batch_bytes};
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::{QueryExecution, TIMEOUT_MAX, forward};
use crate::Charge;

/// A larger result is passed on as it is read, and losing its worker is then an error.
const HELD_BACK_BYTES_MAX: usize = 16 << 20;

/// A result: the batches that have been read, and for a large one the rest.
pub struct Rows {
    pub first: Vec<RecordBatch>,
    pub rest: Option<Pages>,
    /// For `first`, and then for the few pages that are on their way.
    pub charge: Charge,
}

/// What is left of a result that a worker holds.
pub struct Pages {
    producer: Peer,
    timeout: Duration,
    next: Option<Fetch>,
    schema: SchemaRef,
    rows_left: u64,
}

impl QueryExecution {
    /// The inner error names an attempt whose output could not be read.
    pub(super) async fn deliver(&mut self, delivery: Delivery) -> Result<Result<Rows, AttemptId>> {
        let schema = self.planned.schema.clone();
        let first = match delivery {
            Delivery::Merge(input_sources) => self.merge(&input_sources).await?,
            Delivery::Read(sources) if sources.materialized.is_empty() => self
                .forwarder
                .unmerged(&sources)
                .into_iter()
                .map(berth_exchange::decode)
                .collect::<Result<_>>()?,
            Delivery::Read(sources) => return self.read_materialized(&sources, schema).await,
        };
        Ok(Ok(Rows {
            charge: self.quota.charge(first.iter().map(batch_bytes).sum())?,
            first: first.iter().map(|batch| named(batch, &schema)).collect::<Result<_>>()?,
            rest: None,
        }))
    }

    async fn merge(&mut self, input_sources: &InputSources) -> Result<Vec<RecordBatch>> {
        let coordinator = &self.workers.coordinator;
        let plan = self.planned.merge.clone().expect("a fragment that only merges has its plan decoded");
        let outputs: Vec<_> =
            input_sources.iter().flatten().map(|sources| self.forwarder.unmerged(sources)).collect();
        let context = RunContext {
            memory: coordinator.memory.query(coordinator.memory_bytes / 2),
            cancel: CancellationToken::new(),
        };
        let memory = context.memory.clone();
        let _cancel = context.cancel.clone().drop_guard();
        let merging = coordinator.compute.spawn(async move {
            let inputs = outputs.into_iter().map(|outputs| forward::decode_all(outputs, false).map(Arc::new));
            let inputs = inputs.collect::<Result<Vec<_>>>()?;
            let open = move |request: Request| stream::iter(inputs[request.index].clone().read(None)).boxed();
            let mut merged = plan.run(open, None, &context)?;
            let (mut batches, mut reservation) = (Vec::new(), context.memory.reserve());
            while let Some(batch) = merged.try_next().await? {
                reservation.try_grow(batch_bytes(&batch))?;
                batches.push(batch);
            }
            Ok(batches)
        });
        let merged: Result<_> = AbortOnDropHandle::new(merging).await.map_err(Error::internal)?;
        merged.map_err(|error| memory.busy_if_crowded_out(error))
    }

    async fn read_materialized(
        &mut self,
        sources: &Sources,
        schema: SchemaRef,
    ) -> Result<Result<Rows, AttemptId>> {
        let (worker, attempt) = sources.materialized[0];
        let next = Some(Fetch { query: self.live.id, attempt, part: None, cursor: 0 });
        let mut pages = Pages {
            producer: self.workers.coordinator.fleet.peer(worker),
            timeout: self.fetch_timeout(),
            next,
            schema,
            rows_left: sources.rows,
        };
        let (mut first, mut charge) = (Vec::new(), self.quota.empty_charge());
        while charge.bytes() < HELD_BACK_BYTES_MAX {
            let Ok(page) = pages.next().await else { return Ok(Err(attempt)) };
            let Some(batch) = page else { return Ok(Ok(Rows { first, rest: None, charge })) };
            charge.grow(batch_bytes(&batch))?;
            first.push(batch);
        }
        // Nothing can replace it from here on.
        Ok(Ok(Rows { first, rest: Some(Pages { timeout: TIMEOUT_MAX, ..pages }), charge }))
    }
}

impl Pages {
    /// None only after as many rows as the attempt said that it made.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        while let Some(fetch) = self.next.take() {
            let Ok(Some(page)) = self.producer.call(&fetch, self.timeout).await else {
                return Err(Code::Unavailable
                    .error("the worker that held the rest of the result was lost: run the query again"));
            };
            self.next = page.next.map(|cursor| Fetch { cursor, ..fetch });
            if let Some(rows) = page.rows {
                let batch = named(&berth_exchange::decode(rows)?, &self.schema)?;
                let rows_left = self.rows_left.checked_sub(batch.num_rows() as u64);
                self.rows_left = rows_left.ok_or_else(|| Error::internal("a result has too many rows"))?;
                return Ok(Some(batch));
            }
        }
        if self.rows_left == 0 { Ok(None) } else { Err(Error::internal("a result ended early")) }
    }
}

/// Exchanges carry neither names nor promises about NULLs.
fn named(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let options =
        RecordBatchOptions::new().with_row_count(Some(batch.num_rows())).with_match_field_names(false);
    RecordBatch::try_new_with_options(schema.clone(), batch.columns().to_vec(), &options)
        .map_err(Error::internal)
}
