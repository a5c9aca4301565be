//! The operators that have no input: a fragment's own inputs, constant rows and series.

use std::future::ready;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Schema, SchemaRef};
use berth_sql::error::wrap;
use berth_sql::functions::with_one_nan;
use berth_types::{RuntimeFilter, batch_bytes};
use bytes::Bytes;
use datafusion::error::Result;
use datafusion_proto::bytes::physical_plan_from_bytes;
use futures::{StreamExt, TryStreamExt, stream};

use super::streams::generate;
use super::{BatchStream, Operator, Run, renamed};
use crate::Request;
use crate::bounds::expansion::portions;
use crate::encoding::{FUNCTIONS, nameless};
use crate::quantum::pause;

pub(super) struct Input {
    pub index: usize,
    pub schema: SchemaRef,
}

pub(super) struct Values(RecordBatch);

/// DataFusion's generator holds the state of its run, so each run decodes its own.
pub(super) struct Series {
    generator: Bytes,
    schema: SchemaRef,
}

impl Operator for Input {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        inputs[self.index]
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        let mut batches = (run.open)(Request { index: self.index, morsel: None, runtime_filters });
        if let Some(line) = run.line.clone() {
            let count =
                move |rows: &_| line.count(|counts| counts.stats.read_bytes += batch_bytes(rows) as u64);
            batches = batches.inspect_ok(count).boxed();
        }
        let batches = stream::try_unfold((batches, self), async |(mut batches, input)| {
            while let Some(rows) = batches.try_next().await.map_err(wrap)? {
                pause().await;
                if rows.num_rows() > 0 {
                    return Ok(Some((input.adopt(rows)?, (batches, input))));
                }
            }
            Ok(None)
        });
        portions(Box::pin(batches)).boxed()
    }
}

impl Input {
    /// Puts its schema on a batch, and makes the batch's NaNs alike.
    fn adopt(&self, rows: RecordBatch) -> Result<RecordBatch> {
        let (_, columns, count) = rows.into_parts();
        let columns = columns.into_iter().map(with_one_nan).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(count)).with_match_field_names(false);
        RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)
            .map_err(|cause| wrap(berth_types::Error::internal(cause)))
    }
}

impl Values {
    pub fn new(schema: SchemaRef, rows: Option<&Bytes>) -> Result<Values> {
        Ok(Values(match rows {
            Some(rows) => renamed(&schema, berth_exchange::decode(rows.clone()).map_err(wrap)?)?,
            None => RecordBatch::new_empty(schema),
        }))
    }
}

impl Operator for Values {
    fn schema(&self) -> &SchemaRef {
        self.0.schema_ref()
    }

    fn reads_only(&self, _: &[bool]) -> bool {
        false
    }

    fn start(self: Arc<Self>, _: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        let rows = generate(async move |output| {
            output.give(self.0.clone()).await;
            Ok(())
        });
        portions(rows).boxed()
    }
}

impl Series {
    pub fn new(generator: &Bytes) -> Result<Series> {
        let schema = physical_plan_from_bytes(generator, &FUNCTIONS)?.schema();
        let fields: Vec<_> = schema.fields().iter().map(|field| nameless(field)).collect();
        Ok(Series { generator: generator.clone(), schema: Arc::new(Schema::new(fields)) })
    }
}

impl Operator for Series {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, _: &[bool]) -> bool {
        false
    }

    fn start(self: Arc<Self>, _: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        generate(async move |output| {
            let batches =
                physical_plan_from_bytes(&self.generator, &FUNCTIONS)?.execute(0, FUNCTIONS.clone())?;
            let mut batches = batches.and_then(|rows| ready(renamed(&self.schema, rows)));
            while let Some(rows) = batches.try_next().await? {
                output.give(rows).await;
            }
            Ok(())
        })
    }
}
