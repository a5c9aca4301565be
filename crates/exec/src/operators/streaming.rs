//! The operators that buffer no rows: filter, projection, union and limit.

use std::future::ready;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Schema, SchemaRef};
use berth_types::RuntimeFilter;
use datafusion::common::cast::as_boolean_array;
use datafusion::error::Result;
use datafusion::physical_expr::expressions::Column;
use futures::{StreamExt, TryStreamExt, stream};

use super::fast_paths::with_fast_paths;
use super::streams::generate;
use super::{
    BatchStream, Expr, Operator, Run, batch, column_of, decode_all, evaluate, evaluate_all, push_down,
    renamed, runtime_filters,
};
use crate::bounds::expansion::portions;
use crate::encoding::{EncodedExpr, Functions, nameless};
use crate::slicing::{in_slices, repeats_columns};
use crate::waiting::computed_bytes;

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

pub(super) fn filter(
    condition: &EncodedExpr,
    kept: &[usize],
    input: Arc<dyn Operator>,
    functions: &Functions,
) -> Result<Arc<dyn Operator>> {
    let condition = condition.decode(input.schema(), functions)?;
    let runtime_filters = runtime_filters::of(&condition, input.schema());
    let (condition, schema) =
        (with_fast_paths(condition, input.schema())?, Arc::new(input.schema().project(kept)?));
    Ok(Arc::new(Filter { input, condition, runtime_filters, kept: kept.to_vec(), schema }))
}

impl Filter {
    fn apply(&self, rows: &RecordBatch) -> Result<Option<RecordBatch>> {
        let wanted = evaluate(&self.condition, rows)?;
        let wanted = if wanted.data_type().is_null() { return Ok(None) } else { as_boolean_array(&wanted)? };
        let columns = self.kept.iter().map(|column| rows.column(*column).clone()).collect();
        let rows = filter_record_batch(&batch(&self.schema, columns, rows.num_rows())?, wanted)?;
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
        let kept = in_slices(input, move |rows| self.apply(rows)).try_filter_map(|rows| ready(Ok(rows)));
        run.waiting.count_picked(kept).boxed()
    }
}

pub(super) fn project(
    values: &[EncodedExpr],
    input: Arc<dyn Operator>,
    functions: &Functions,
) -> Result<Arc<dyn Operator>> {
    let values = decode_all(values, input.schema(), functions)?;
    let fields = values.iter().map(|value| Ok(nameless(&*value.return_field(input.schema())?)));
    let schema = Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?));
    Ok(Arc::new(Projection { input, repeats_columns: repeats_columns(values.iter()), values, schema }))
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
        let apply = move |rows: &RecordBatch| {
            let columns = evaluate_all(&self.values, rows)?;
            let computed = columns.iter().zip(&self.values).filter(|(_, value)| !value.is::<Column>());
            let bytes = computed_bytes(computed.map(|(column, _)| column), rows);
            Ok((batch(&self.schema, columns, rows.num_rows())?, bytes))
        };
        let output = run.waiting.count(in_slices(input, apply));
        if repeats_columns { portions(output).boxed() } else { output.boxed() }
    }
}

pub(super) fn union(arms: Vec<Arc<dyn Operator>>) -> Arc<dyn Operator> {
    Arc::new(Union { schema: arms[0].schema().clone(), arms })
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

pub(super) fn limit(skip: usize, fetch: Option<usize>, input: Arc<dyn Operator>) -> Arc<dyn Operator> {
    Arc::new(Limit { input, skip, fetch: fetch.unwrap_or(usize::MAX) })
}

impl Operator for Limit {
    fn schema(&self) -> &SchemaRef {
        self.input.schema()
    }

    fn reads_only(&self, inputs: &[bool]) -> bool {
        self.input.reads_only(inputs)
    }

    fn start(self: Arc<Self>, run: &Run, _: Vec<RuntimeFilter>) -> BatchStream {
        let (mut input, mut skip, mut fetch) =
            (self.input.clone().start(run, Vec::new()), self.skip, self.fetch);
        generate(async move |output| {
            while fetch > 0
                && let Some(rows) = input.try_next().await?
            {
                let skipped = skip.min(rows.num_rows());
                let taken = fetch.min(rows.num_rows() - skipped);
                (skip, fetch) = (skip - skipped, fetch - taken);
                output.give(rows.slice(skipped, taken)).await;
            }
            Ok(())
        })
    }
}
