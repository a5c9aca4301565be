//! Our own operators for what most bodies are made of: filter, projection, union, hash join, aggregate, window and sort.
//!
//! They cost far less to set up than DataFusion's, and less for each row (journal/running-a-body.md and
//! journal/own-operators.md). Expressions and accumulators are still DataFusion's. They never spill: a sort
//! or an aggregate that outgrows its memory hands its input over to DataFusion's.

mod aggregate;
mod distinct;
mod groups;
mod join;
mod join_table;
mod key_table;
mod like;
mod parts;
mod repeats;
mod rowwise;
mod runtime_filters;
mod shortcuts;
mod sort;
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
/// No batch of it is empty, so `1 / 0` fails only where a row reaches it.
pub(crate) type Flow = BoxStream<'static, Result<RecordBatch>>;

/// An operator, with all those below it. It holds nothing of any one run.
pub(crate) trait Step: Send + Sync {
    fn schema(&self) -> &SchemaRef;

    /// Whether all the inputs below it are among these.
    fn reads_only(&self, inputs: &[bool]) -> bool;

    /// Rows that any of `runtime_filters` rejects may be left out.
    fn start(self: Arc<Self>, run: &Run, runtime_filters: Vec<RuntimeFilter>) -> Flow;
}

/// `None` if the plan has anything that only DataFusion's operators do.
pub(crate) fn compile(node: &PhysicalPlanNode) -> Option<Arc<dyn Step>> {
    let child = |child: &Option<Box<PhysicalPlanNode>>| compile(child.as_deref()?);
    match node.physical_plan_type.as_ref()? {
        Kind::Projection(node) => rowwise::project(node, child(&node.input)?),
        Kind::Sort(node) => sort::compile(node, child(&node.input)?),
        Kind::GlobalLimit(node) => Some(rowwise::limit(node, child(&node.input)?)),
        _ => compile_unordered(node),
    }
}

/// Joins and aggregates here promise no order, so a plan that might rely on one is not taken.
pub(crate) fn compile_unordered(node: &PhysicalPlanNode) -> Option<Arc<dyn Step>> {
    let child = |child: &Option<Box<PhysicalPlanNode>>| compile_unordered(child.as_deref()?);
    match node.physical_plan_type.as_ref()? {
        Kind::Extension(node) if let [below] = &node.inputs[..] => {
            codec::is_concat(&node.node).then(|| compile_concatenated(below))?
        }
        Kind::Extension(node) => rowwise::input(node),
        Kind::Window(node) => window::compile(node, child(&node.input)?),
        Kind::Filter(node) => rowwise::filter(node, child(&node.input)?),
        Kind::Projection(node) => rowwise::project(node, child(&node.input)?),
        Kind::HashJoin(node) => join::compile(node, child(&node.left)?, child(&node.right)?),
        Kind::Aggregate(node) => aggregate::compile(node, child(&node.input)?),
        _ => None,
    }
}

/// Below a `ConcatExec`, which hides its order from the operators above.
fn compile_concatenated(node: &PhysicalPlanNode) -> Option<Arc<dyn Step>> {
    match node.physical_plan_type.as_ref()? {
        Kind::Union(node) => rowwise::union(node.inputs.iter().map(compile).collect::<Option<_>>()?),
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

/// Runs one of DataFusion's operators, which `over` puts on a leaf, over the rows of a step.
fn hand_over(
    input: &Arc<dyn Step>,
    rows: Flow,
    run: &Run,
    over: impl FnOnce(Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>>,
) -> Result<Flow> {
    let plan = with_yields(over(Arc::new(InputExec::new(0, input.schema().clone(), None)))?);
    let rows = Mutex::new(Some(rows.map_err(error).boxed()));
    let open = Arc::new(move |_| rows.lock().take().expect("a leaf opens its input once"));
    let output = execute(&*plan, Run { open, partitions: None, runtime: run.runtime.clone() }, Vec::new())?;
    Ok(output.try_filter(|rows| ready(rows.num_rows() > 0)).boxed())
}

/// The state of one run of a step.
trait Running: Sized + Send + 'static {
    fn next(&mut self) -> impl Future<Output = Result<Option<RecordBatch>>> + Send;

    fn flow(self) -> Flow {
        stream::try_unfold(self, async |mut running| Ok(running.next().await?.map(|rows| (rows, running))))
            .boxed()
    }
}

fn decode(node: &PhysicalExprNode, schema: &Schema) -> Option<Expr> {
    shortcuts::with_shortcuts(codec::decode_expr(node, schema).ok()?, schema).ok()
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

/// Those of `runtime_filters` whose column has a `source` in the step below, for that step.
fn pass_down(
    runtime_filters: &[RuntimeFilter],
    source: impl Fn(usize) -> Option<usize>,
) -> Vec<RuntimeFilter> {
    let moved = |runtime_filter: &RuntimeFilter| {
        Some(RuntimeFilter { column: source(runtime_filter.column)?, test: runtime_filter.test.clone() })
    };
    runtime_filters.iter().filter_map(moved).collect()
}

/// The value as a runtime filter takes it.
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

/// For rows that are to be held.
fn compacted(schema: &SchemaRef, rows: &RecordBatch) -> Result<RecordBatch> {
    batch(schema, rows.columns().iter().map(without_slack).collect(), rows.num_rows())
}

/// For a column that is to be held: a few views would keep alive all the text that they were picked from.
fn without_slack(column: &ArrayRef) -> ArrayRef {
    let is_sparse = |strings: &&arrow::array::StringViewArray| {
        let held: usize = strings.data_buffers().iter().map(|buffer| buffer.capacity()).sum();
        held > 0 && held > 2 * strings.total_buffer_bytes_used()
    };
    column
        .as_string_view_opt()
        .filter(is_sparse)
        .map_or_else(|| column.clone(), |strings| Arc::new(strings.gc()))
}
