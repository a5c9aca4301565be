//! The operators that have no input: a fragment's own inputs, constant rows and series.

use std::future::ready;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use berth_columns::{Coded, Column, Grain};
use berth_sql::error::wrap;
use berth_sql::functions::with_one_nan;
use berth_types::RuntimeFilter;
use bytes::Bytes;
use datafusion::error::Result;
use datafusion_proto::bytes::physical_plan_from_bytes;
use futures::{StreamExt, TryStreamExt, stream};

use super::streams::{BATCH_ROWS, generate, slices};
use super::{BatchStream, ChunkStream, Inputs, Operator, Run, renamed};
use crate::Request;
use crate::bounds::expansion::portions;
use crate::encoding::{FUNCTIONS, nameless};
use crate::quantum::pause;
use crate::waiting::chunk_bytes;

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

    fn reads_only(&self, inputs: &Inputs) -> bool {
        inputs.allowed[self.index]
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        let chunks = self.open(run, runtime_filters, None);
        let mismatch = |cause| wrap(berth_types::Error::internal(cause));
        portions(chunks.map(move |chunk| chunk?.to_batch(&self.schema).map_err(mismatch))).boxed()
    }

    fn start_chunks(
        self: Arc<Self>,
        run: &Run,
        runtime_filters: Vec<RuntimeFilter>,
        grains: Vec<Grain>,
    ) -> ChunkStream {
        let chunks = self.open(run, runtime_filters, Some(grains));
        portions(chunks.map_ok(|chunk| stream::iter(slices(chunk, BATCH_ROWS).map(Ok))).try_flatten()).boxed()
    }
}

impl Input {
    fn open(
        &self,
        run: &Run,
        runtime_filters: Vec<RuntimeFilter>,
        grains: Option<Vec<Grain>>,
    ) -> ChunkStream {
        let mut chunks = (run.open)(Request { index: self.index, morsel: None, runtime_filters, grains });
        if let Some(line) = run.line.clone() {
            let is_sliced = run.sliced == Some(self.index);
            let count = move |chunk: &berth_columns::Chunk| {
                let unread = chunk.columns.last().filter(|_| is_sliced).map_or(0, Column::bytes);
                line.count(|counts| {
                    counts.stats.read_bytes += chunk_bytes(chunk).saturating_sub(unread) as u64
                })
            };
            chunks = chunks.inspect_ok(count).boxed();
        }
        let chunks = stream::try_unfold(chunks, async |mut chunks| {
            while let Some(mut chunk) = chunks.try_next().await.map_err(wrap)? {
                pause().await;
                if chunk.rows > 0 {
                    chunk.columns.iter_mut().for_each(make_nans_alike);
                    return Ok(Some((chunk, chunks)));
                }
            }
            Ok(None)
        });
        chunks.boxed()
    }
}

pub(super) fn make_nans_alike(column: &mut Column) {
    if let Column::Plain(values) | Column::Coded(Coded { entries: values, .. }) = column
        && values.data_type().is_floating()
    {
        *values = with_one_nan(values.clone());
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

    fn reads_only(&self, _: &Inputs) -> bool {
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

    fn reads_only(&self, _: &Inputs) -> bool {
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
