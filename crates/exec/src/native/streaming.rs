//! The operators that buffer no rows: input, filter, projection, union and limit.

use std::future::ready;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Schema, SchemaRef};
use berth_sql::error::wrap;
use berth_types::RuntimeFilter;
use datafusion::common::cast::as_boolean_array;
use datafusion::error::Result;
use datafusion_proto::protobuf::{
    FilterExecNode, GlobalLimitExecNode, PhysicalExtensionNode, ProjectionExecNode,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    BatchStream, Expr, Operator, OperatorState, Run, batch, column_of, decode, decode_all, evaluate,
    evaluate_all, push_down, renamed, runtime_filters,
};
use crate::bounds::expansion::portions;
use crate::input::adopt;
use crate::quantum::pause;
use crate::slicing::{in_slices, repeats_columns};
use crate::{Batches, Request, codec};

struct Input {
    index: usize,
    schema: SchemaRef,
}

struct InputState {
    batches: Batches,
    schema: SchemaRef,
}

struct Filter {
    input: Arc<dyn Operator>,
    condition: Expr,
    runtime_filters: Vec<RuntimeFilter>,
    kept: Vec<usize>,
    schema: SchemaRef,
}

struct Projection {
    input: Arc<dyn Operator>,
    values: Vec<Expr>,
    repeats_columns: bool,
    schema: SchemaRef,
}

struct Union {
    arms: Vec<Arc<dyn Operator>>,
    schema: SchemaRef,
}

struct Limit {
    input: Arc<dyn Operator>,
    skip: usize,
    fetch: usize,
}

struct LimitState {
    input: BatchStream,
    skip: usize,
    fetch: usize,
}

pub(super) fn input(node: &PhysicalExtensionNode) -> Option<Arc<dyn Operator>> {
    let (index, schema) = codec::decode_input(&node.node)?;
    Some(Arc::new(Input { index, schema }))
}

impl Operator for Input {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        inputs[self.index]
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        let batches = (run.open)(Request { index: self.index, morsel: None, runtime_filters });
        portions(InputState { batches, schema: self.schema.clone() }.into_stream()).boxed()
    }
}

impl OperatorState for InputState {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        while let Some(rows) = self.batches.try_next().await.map_err(wrap)? {
            pause().await;
            if rows.num_rows() > 0 {
                return adopt(rows, &self.schema).map(Some).map_err(wrap);
            }
        }
        Ok(None)
    }
}

pub(super) fn filter(node: &FilterExecNode, input: Arc<dyn Operator>) -> Option<Arc<dyn Operator>> {
    let condition = decode(node.expr.as_ref()?, input.schema()).filter(|_| node.fetch.is_none())?;
    let kept: Vec<usize> = node.projection.iter().map(|column| *column as usize).collect();
    let schema = Arc::new(input.schema().project(&kept).ok()?);
    let runtime_filters =
        runtime_filters::of(&codec::decode_expr(node.expr.as_ref()?, input.schema()).ok()?, input.schema());
    Some(Arc::new(Filter { input, condition, runtime_filters, kept, schema }))
}

impl Filter {
    fn apply(&self, rows: &RecordBatch) -> Result<Option<RecordBatch>> {
        let wanted = evaluate(&self.condition, rows)?;
        let columns = self.kept.iter().map(|column| rows.column(*column).clone()).collect();
        let rows =
            filter_record_batch(&batch(&self.schema, columns, rows.num_rows())?, as_boolean_array(&wanted)?)?;
        Ok((rows.num_rows() > 0).then_some(rows))
    }
}

impl Operator for Filter {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        let runtime_filters =
            [self.runtime_filters.clone(), push_down(&runtime_filters, |column| Some(self.kept[column]))]
                .concat();
        let input = self.input.clone().start(run, runtime_filters);
        in_slices(input, move |rows| self.apply(rows)).try_filter_map(|rows| ready(Ok(rows))).boxed()
    }
}

pub(super) fn project(node: &ProjectionExecNode, input: Arc<dyn Operator>) -> Option<Arc<dyn Operator>> {
    let values = decode_all(&node.expr, input.schema())?;
    let fields = values
        .iter()
        .zip(&node.expr_name)
        .map(|(value, name)| Some(value.return_field(input.schema()).ok()?.as_ref().clone().with_name(name)));
    let schema = Arc::new(Schema::new(fields.collect::<Option<Vec<_>>>()?));
    Some(Arc::new(Projection { input, repeats_columns: repeats_columns(values.iter()), values, schema }))
}

impl Operator for Projection {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        let runtime_filters =
            push_down(&runtime_filters, |column| column_of(&self.values[column], self.input.schema()));
        let input = self.input.clone().start(run, runtime_filters);
        let repeats_columns = self.repeats_columns;
        let apply =
            move |rows: &RecordBatch| batch(&self.schema, evaluate_all(&self.values, rows)?, rows.num_rows());
        let output = in_slices(input, apply);
        if repeats_columns { portions(output).boxed() } else { output.boxed() }
    }
}

pub(super) fn union(arms: Vec<Arc<dyn Operator>>) -> Option<Arc<dyn Operator>> {
    let fields =
        arms.first()?.schema().fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
    Some(Arc::new(Union { schema: Arc::new(Schema::new(fields.collect::<Vec<_>>())), arms }))
}

impl Operator for Union {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.arms.iter().all(|arm| arm.reads_only(inputs))
    }

    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream {
        let run = run.clone();
        let rows =
            stream::iter(self.arms.clone()).flat_map(move |arm| arm.start(&run, runtime_filters.clone()));
        rows.map(move |rows| renamed(&self.schema, rows?)).boxed()
    }
}

pub(super) fn limit(node: &GlobalLimitExecNode, input: Arc<dyn Operator>) -> Arc<dyn Operator> {
    // A negative one means all.
    let fetch = usize::try_from(node.fetch).unwrap_or(usize::MAX);
    Arc::new(Limit { input, skip: node.skip as usize, fetch })
}

impl Operator for Limit {
    fn schema(&self) -> &SchemaRef {
        self.input.schema()
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        LimitState { input: self.input.clone().start(run, Vec::new()), skip: self.skip, fetch: self.fetch }
            .into_stream()
    }
}

impl OperatorState for LimitState {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        while self.fetch > 0
            && let Some(rows) = self.input.try_next().await?
        {
            let skipped = self.skip.min(rows.num_rows());
            let taken = self.fetch.min(rows.num_rows() - skipped);
            (self.skip, self.fetch) = (self.skip - skipped, self.fetch - taken);
            if taken > 0 {
                return Ok(Some(rows.slice(skipped, taken)));
            }
        }
        Ok(None)
    }
}
