//! The operators, and how a [`Step`] becomes one.
//!
//! They cost far less to set up than DataFusion's, and less for each row (journal/running-a-body.md and
//! journal/own-operators.md).
//!
//! - An operator is immutable, so one tree serves any number of runs at once. [`Operator::start`] gives the
//!   [`BatchStream`] of one run, which owns that run's state.
//! - Batches are pulled up the tree, and runtime filters are pushed down it as each operator starts.
//! - A join, an aggregate, a sort and a window each hold a [`Share`](crate::memory::Share) of the query's memory, and
//!   spill what does not fit in it.
//!
//! ```text
//!   hash join ── 1. reads all of its build side
//!    │    └───── 2. starts its probe side, with the build keys as a runtime filter
//!  input    filter ── adds the runtime filters of its own condition
//!             │
//!           input ── asks the scan for only the rows that pass them
//! ```
//!
//! Invariant: a runtime filter is a hint. An input may ignore it, so the operator that made it still does its own test.

mod aggregate;
mod dictionary;
mod fast_paths;
mod groups;
mod holding;
mod join;
mod leaves;
mod like;
mod memoize;
mod morsels;
mod narrow;
mod negative_zeros;
mod partitioner;
mod profiled;
mod recursive;
mod runtime_filters;
mod sort;
mod streaming;
mod streams;
mod unnest;
mod window;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Schema, SchemaRef};
use berth_columns::{Chunk, Grain};
use berth_types::{Compaction, RuntimeFilter, batch_bytes};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::{CastExpr, Column};
use datafusion::physical_expr::{PhysicalExpr, PhysicalSortExpr};
use datafusion::scalar::ScalarValue;
use futures::{StreamExt, TryStreamExt};

pub use self::aggregate::has_forms;
use self::morsels::Inputs;
pub(crate) use self::streams::{BatchStream, ChunkStream};
use crate::bounds::expression::room_for;
use crate::encoding::{EncodedExpr, Functions, column_of_type};
use crate::run::Run;
use crate::steps::{SortKey, Step};

type Expr = Arc<dyn PhysicalExpr>;

/// An operator, with all those below it. It holds nothing of any one run.
pub(crate) trait Operator: Send + Sync {
    fn schema(&self) -> &SchemaRef;

    /// Whether every input below this operator is one of those.
    fn reads_only(&self, inputs: &Inputs) -> bool;

    /// Rows that any of `runtime_filters` rejects may be left out.
    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream;

    /// The same rows, for a reader that works on stored forms. `grains` says how finely it reads each column.
    fn start_chunks(
        self: Arc<Self>,
        run: &Run,
        runtime_filters: Vec<RuntimeFilter>,
        _grains: Vec<Grain>,
    ) -> ChunkStream {
        self.start(run, runtime_filters).map_ok(Chunk::from).boxed()
    }
}

pub(crate) fn compile(
    step: &Step,
    inputs: Vec<Arc<dyn Operator>>,
    functions: &Functions,
) -> Result<Arc<dyn Operator>> {
    let mut inputs = inputs.into_iter();
    let mut input = || inputs.next().expect("a step has its inputs");
    Ok(match step {
        Step::Input { index, schema } => Arc::new(leaves::Input { index: *index, schema: schema.decode()? }),
        Step::Values { schema, rows } => Arc::new(leaves::Values::new(schema.decode()?, rows.as_ref())?),
        Step::Series(generator) => Arc::new(leaves::Series::new(generator)?),
        Step::WorkTable { name, schema } => {
            Arc::new(recursive::WorkTable { name: name.clone(), schema: schema.decode()? })
        }
        Step::Filter { condition, kept } => streaming::filter(condition, kept, input(), functions)?,
        Step::Project(values) => streaming::project(values, input(), functions)?,
        Step::Limit { skip, fetch } => streaming::limit(*skip, *fetch, input()),
        Step::Union { .. } => streaming::union(inputs.collect()),
        Step::Sort { order, fetch } => sort::compile(order, *fetch, input())?,
        Step::Join(step) => join::compile(step, [input(), input()], functions)?,
        Step::Aggregate(step) => aggregate::compile(step, input(), functions)?,
        Step::Window(step) => window::compile(step, input(), functions)?,
        Step::Unnest(step) => unnest::compile(step, input())?,
        Step::Recursive { name, is_distinct } => Arc::new(recursive::Recursive {
            name: name.clone(),
            is_distinct: *is_distinct,
            first: input(),
            again: input(),
        }),
        Step::Undivided => Arc::new(morsels::Undivided(input())),
        Step::Line(line) => Arc::new(profiled::Profiled { operator: input(), line: *line }),
    })
}

fn decode(expr: &EncodedExpr, schema: &Schema, functions: &Functions) -> Result<Expr> {
    fast_paths::with_fast_paths(expr.decode(schema, functions)?, schema)
}

fn decode_all(exprs: &[EncodedExpr], schema: &Schema, functions: &Functions) -> Result<Vec<Expr>> {
    exprs.iter().map(|expr| decode(expr, schema, functions)).collect()
}

fn sort_expr(key: &SortKey) -> PhysicalSortExpr {
    PhysicalSortExpr::new(Arc::new(Column::new("", key.column)), key.options())
}

fn evaluate(expr: &Expr, rows: &RecordBatch) -> Result<ArrayRef> {
    expr.evaluate(rows)?.into_array_of_size(rows.num_rows())
}

fn evaluate_all<'a>(
    exprs: impl IntoIterator<Item = &'a Expr> + Clone,
    rows: &RecordBatch,
) -> Result<Vec<ArrayRef>> {
    let _room =
        room_for(exprs.clone().into_iter().filter(|expr| !expr.is::<Column>()).count(), rows.num_rows())?;
    exprs.into_iter().map(|expr| evaluate(expr, rows)).collect()
}

/// `read` are the columns that it reads, by their ascending positions.
fn evaluate_over(
    expr: &Expr,
    read: impl IntoIterator<Item = (usize, ArrayRef)>,
    rows: usize,
) -> Result<ArrayRef> {
    let (mut fields, mut columns) = (Vec::new(), Vec::new());
    for (position, values) in read {
        // The columns before it are never read, but must be there.
        fields.resize(position + 1, column_of_type(values.data_type().clone()));
        columns.resize(position + 1, values);
    }
    evaluate(expr, &batch(&Arc::new(Schema::new(fields)), columns, rows)?)
}

/// The column whose values `expr` gives unchanged, but for their width.
fn column_of(expr: &Expr, schema: &Schema) -> Option<usize> {
    let Some(cast) = fast_paths::original(expr).downcast_ref::<CastExpr>() else {
        return expr.downcast_ref::<Column>().map(Column::index);
    };
    let kinds = [cast.expr().data_type(schema).ok()?, cast.cast_type().clone()];
    let widens = kinds[0].primitive_width() <= kinds[1].primitive_width();
    column_of(cast.expr(), schema).filter(|_| widens && kinds.iter().all(|kind| kind.is_signed_integer()))
}

/// Those of `runtime_filters` whose column has a `source` in the operator below, for that operator.
fn push_down(
    runtime_filters: &[RuntimeFilter],
    source: impl Fn(usize) -> Option<usize>,
) -> Vec<RuntimeFilter> {
    let moved = |runtime_filter: &RuntimeFilter| {
        Some(RuntimeFilter { column: source(runtime_filter.column)?, test: runtime_filter.test.clone() })
    };
    runtime_filters.iter().filter(|it| it.test.can_move()).filter_map(moved).collect()
}

/// An integer, date or timestamp as the 64 bits that a runtime filter compares.
fn whole_number(value: &ScalarValue) -> Option<i64> {
    match value {
        ScalarValue::Int16(number) => number.map(i64::from),
        ScalarValue::Int32(number) | ScalarValue::Date32(number) => number.map(i64::from),
        ScalarValue::Int64(number) | ScalarValue::TimestampMicrosecond(number, _) => *number,
        _ => None,
    }
}

fn batch(schema: &SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows)).with_match_field_names(false);
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

/// The same columns, under `schema`, whose nested fields may have other names.
fn renamed(schema: &SchemaRef, rows: RecordBatch) -> Result<RecordBatch> {
    let (_, columns, count) = rows.into_parts();
    batch(schema, columns, count)
}

/// For rows that are to be buffered.
fn compacted(rows: &RecordBatch) -> Result<RecordBatch> {
    let columns = rows.columns().iter().map(|column| Compaction::ToKeep.column(column));
    batch(rows.schema_ref(), columns.collect(), rows.num_rows())
}

/// What [`compacted`] rows take. Those without a column still cost their operator something.
fn buffered_bytes(rows: &RecordBatch) -> usize {
    batch_bytes(rows).max(rows.num_rows())
}
