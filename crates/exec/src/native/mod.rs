//! Native operators, for what most fragment plans are made of: filter, projection, union, limit, hash join,
//! aggregate, window and sort.
//!
//! They cost far less to set up than DataFusion's, and less for each row (journal/running-a-body.md and
//! journal/own-operators.md). Expressions and accumulators are still DataFusion's.
//!
//! - [`compile`] turns an encoded physical plan into a tree of [`Operator`]s, or gives `None` if any node has no
//!   native form. Such a plan runs on DataFusion's operators, with native subtrees where it can (`crate::fallback`).
//! - An operator is immutable, so one tree serves any number of runs at once. [`Operator::start`] gives the
//!   [`BatchStream`] of one run, which owns that run's state.
//! - Batches are pulled up the tree, and runtime filters are pushed down it as each operator starts.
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
//!
//! Native operators never spill. A sort, window or aggregate that outgrows its memory falls back to DataFusion's
//! operator ([`fall_back`]). A join fails instead, and the worker runs the plan again over fewer partitions.

mod aggregate;
mod distinct;
mod fast_paths;
mod groups;
mod join;
mod join_table;
mod key_table;
mod like;
mod memoize;
mod morsels;
mod runtime_filters;
mod sort;
mod streaming;
mod window;

use std::future::ready;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Schema, SchemaRef};
use berth_sql::error;
use berth_types::RuntimeFilter;
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{CastExpr, Column};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::scalar::ScalarValue;
use datafusion_proto::protobuf::physical_plan_node::PhysicalPlanType as Kind;
use datafusion_proto::protobuf::{PhysicalExprNode, PhysicalPlanNode};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;

use crate::bounds::expression::room_for;
use crate::input::execute;
use crate::run::Run;
use crate::yielding::with_yields;
use crate::{InputExec, codec};

const BATCH_ROWS: usize = 8192;

type Expr = Arc<dyn PhysicalExpr>;
/// An operator's output. No batch is empty, so `1 / 0` fails only where a row reaches it.
pub(crate) type BatchStream = BoxStream<'static, Result<RecordBatch>>;

/// An operator, with all those below it. It holds nothing of any one run.
pub(crate) trait Operator: Send + Sync {
    fn schema(&self) -> &SchemaRef;

    /// Whether `inputs` is true at the index of every input below this operator.
    fn reads_only(&self, inputs: &[bool]) -> bool;

    /// Rows that any of `runtime_filters` rejects may be left out.
    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> BatchStream;
}

/// `None` if the plan has anything that only DataFusion's operators do.
pub(crate) fn compile(node: &PhysicalPlanNode) -> Option<Arc<dyn Operator>> {
    let child = |child: &Option<Box<PhysicalPlanNode>>| compile(child.as_deref()?);
    match node.physical_plan_type.as_ref()? {
        Kind::Projection(node) => streaming::project(node, child(&node.input)?),
        Kind::Sort(node) => sort::compile(node, child(&node.input)?),
        Kind::GlobalLimit(node) => Some(streaming::limit(node, child(&node.input)?)),
        _ => compile_unordered(node),
    }
}

/// Joins and aggregates here promise no order, so a plan that might rely on one is not taken.
pub(crate) fn compile_unordered(node: &PhysicalPlanNode) -> Option<Arc<dyn Operator>> {
    let child = |child: &Option<Box<PhysicalPlanNode>>| compile_unordered(child.as_deref()?);
    match node.physical_plan_type.as_ref()? {
        Kind::Extension(node) if let [below] = &node.inputs[..] => {
            codec::is_concat(&node.node).then(|| compile_concatenated(below))?
        }
        Kind::Extension(node) => streaming::input(node),
        Kind::Window(node) => window::compile(node, child(&node.input)?),
        Kind::Filter(node) => streaming::filter(node, child(&node.input)?),
        Kind::Projection(node) => streaming::project(node, child(&node.input)?),
        Kind::HashJoin(node) => join::compile(node, child(&node.left)?, child(&node.right)?),
        Kind::Aggregate(node) => aggregate::compile(node, child(&node.input)?),
        _ => None,
    }
}

/// Below a `ConcatExec`, which hides its order from the operators above.
fn compile_concatenated(node: &PhysicalPlanNode) -> Option<Arc<dyn Operator>> {
    match node.physical_plan_type.as_ref()? {
        Kind::Union(node) => streaming::union(node.inputs.iter().map(compile).collect::<Option<_>>()?),
        Kind::Window(node) => {
            let (call, input) = (node.window_expr.first()?, node.input.as_deref()?);
            let has_keys = !call.partition_by.is_empty() || !call.order_by.is_empty();
            let unsorted = match input.physical_plan_type.as_ref()? {
                Kind::Sort(sort) if has_keys && sort.fetch < 0 => sort.input.as_deref()?,
                _ => input,
            };
            window::compile(node, compile(unsorted)?)
        }
        _ => compile(node),
    }
}

/// Feeds `rows`, which came from `input`, to the DataFusion operator that `over` builds on top of a leaf.
fn fall_back(
    input: &Arc<dyn Operator>,
    rows: BatchStream,
    run: &Run,
    over: impl FnOnce(Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>>,
) -> Result<BatchStream> {
    let plan = with_yields(over(Arc::new(InputExec::new(0, input.schema().clone(), None)))?);
    let rows = Mutex::new(Some(rows.map_err(error).boxed()));
    let open = Arc::new(move |_| rows.lock().take().expect("a leaf opens its input once"));
    let output = execute(&*plan, Run { open, partitions: None, runtime: run.runtime.clone() }, Vec::new())?;
    Ok(output.try_filter(|rows| ready(rows.num_rows() > 0)).boxed())
}

/// The state of one run of an operator.
trait OperatorState: Sized + Send + 'static {
    fn next(&mut self) -> impl Future<Output = Result<Option<RecordBatch>>> + Send;

    fn into_stream(self) -> BatchStream {
        stream::try_unfold(self, async |mut state| Ok(state.next().await?.map(|rows| (rows, state)))).boxed()
    }
}

fn decode(node: &PhysicalExprNode, schema: &Schema) -> Option<Expr> {
    fast_paths::with_fast_paths(codec::decode_expr(node, schema).ok()?, schema).ok()
}

fn decode_all(nodes: &[PhysicalExprNode], schema: &Schema) -> Option<Vec<Expr>> {
    nodes.iter().map(|node| decode(node, schema)).collect()
}

fn evaluate(expr: &Expr, rows: &RecordBatch) -> Result<ArrayRef> {
    expr.evaluate(rows)?.into_array_of_size(rows.num_rows())
}

fn evaluate_all(exprs: &[Expr], rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
    let _room = room_for(exprs.iter().filter(|expr| !expr.is::<Column>()).count(), rows)?;
    exprs.iter().map(|expr| evaluate(expr, rows)).collect()
}

/// The column whose values `expr` gives unchanged, but for their width.
fn column_of(expr: &Expr, schema: &Schema) -> Option<usize> {
    let Some(cast) = expr.downcast_ref::<CastExpr>() else {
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
    runtime_filters.iter().filter_map(moved).collect()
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
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

/// The same columns, under the names of `schema`.
fn renamed(schema: &SchemaRef, rows: RecordBatch) -> Result<RecordBatch> {
    let (_, columns, count) = rows.into_parts();
    batch(schema, columns, count)
}

/// For rows that are to be buffered.
fn compacted(schema: &SchemaRef, rows: &RecordBatch) -> Result<RecordBatch> {
    batch(schema, rows.columns().iter().map(compact_views).collect(), rows.num_rows())
}

/// For a column that is to be buffered: a few views would keep alive all the text that they were picked from.
fn compact_views(column: &ArrayRef) -> ArrayRef {
    let is_sparse = |strings: &&arrow::array::StringViewArray| {
        let capacity: usize = strings.data_buffers().iter().map(|buffer| buffer.capacity()).sum();
        capacity > 0 && capacity > 2 * strings.total_buffer_bytes_used()
    };
    column
        .as_string_view_opt()
        .filter(is_sparse)
        .map_or_else(|| column.clone(), |strings| Arc::new(strings.gc()))
}
