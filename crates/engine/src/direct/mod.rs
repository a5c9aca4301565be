//! Runs a body over a few thousand rows as plain function calls, one batch for each operator.
//!
//! A dashboard's body runs on hundreds of workers with cold caches, where setting up DataFusion's
//! operators costs more than the rows do (journal/running-a-body.md). Expressions, group keys and
//! accumulators are still DataFusion's. Whatever goes wrong here, be it too many rows, an input that
//! waits or an error, the rows are put back and DataFusion's operators run the body instead.

mod aggregate;
mod feed;
mod join;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::{SortColumn, SortOptions, filter_record_batch, lexsort_to_indices, take_record_batch};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::cast::as_boolean_array;
use datafusion::error::DataFusionError;
use datafusion::physical_expr::PhysicalExpr;
use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::physical_plan_node::PhysicalPlanType as Kind;
use datafusion_proto::protobuf::{
    FilterExecNode, PhysicalExprNode, PhysicalPlanNode, ProjectionExecNode, SortExecNode,
};

pub(crate) use self::feed::Feed;
use crate::codec;

/// For all inputs together, and for any one join. It is about a millisecond's work, so nothing here yields.
const MOST_ROWS: usize = 32 << 10;

type Expr = Arc<dyn PhysicalExpr>;
type Run = Box<dyn Fn(&mut Feed) -> Option<RecordBatch> + Send + Sync>;

/// An operator, with all those below it.
pub(crate) struct Step {
    schema: SchemaRef,
    run: Run,
}

impl Step {
    /// `None` if the plan has anything that only DataFusion's operators do.
    pub(crate) fn compile(node: &PhysicalPlanNode) -> Option<Step> {
        let child = |child: &Option<Box<PhysicalPlanNode>>| Step::compile(child.as_deref()?);
        match node.physical_plan_type.as_ref()? {
            Kind::Projection(node) => project(node, child(&node.input)?),
            Kind::Sort(node) => sort(node, child(&node.input)?),
            Kind::GlobalLimit(node) => Some(limit(node.skip as usize, node.fetch, child(&node.input)?)),
            _ => Step::unordered(node),
        }
    }

    /// Joins and aggregates here promise no order, so a plan that might rely on one is not taken.
    fn unordered(node: &PhysicalPlanNode) -> Option<Step> {
        let child = |child: &Option<Box<PhysicalPlanNode>>| Step::unordered(child.as_deref()?);
        match node.physical_plan_type.as_ref()? {
            Kind::Extension(node) => {
                let (index, schema) = codec::decode_input(&node.node)?;
                Some(Step::new(schema, move |feed, schema| feed.read(index, schema)))
            }
            Kind::Filter(node) => filter(node, child(&node.input)?),
            Kind::Projection(node) => project(node, child(&node.input)?),
            Kind::HashJoin(node) => join::compile(node, child(&node.left)?, child(&node.right)?),
            Kind::Aggregate(node) => aggregate::compile(node, child(&node.input)?),
            _ => None,
        }
    }

    fn new(
        schema: SchemaRef,
        run: impl Fn(&mut Feed, &SchemaRef) -> Option<RecordBatch> + Send + Sync + 'static,
    ) -> Step {
        Step { schema: schema.clone(), run: Box::new(move |feed| run(feed, &schema)) }
    }

    pub(crate) fn run(&self, feed: &mut Feed) -> Option<RecordBatch> {
        (self.run)(feed)
    }

    fn expr(&self, node: &PhysicalExprNode) -> Option<Expr> {
        codec::decode_expr(node, &self.schema).ok()
    }

    fn exprs(&self, nodes: &[PhysicalExprNode]) -> Option<Vec<Expr>> {
        nodes.iter().map(|node| self.expr(node)).collect()
    }
}

fn filter(node: &FilterExecNode, input: Step) -> Option<Step> {
    let condition = input.expr(node.expr.as_ref()?).filter(|_| node.fetch.is_none())?;
    let kept: Vec<usize> = node.projection.iter().map(|column| *column as usize).collect();
    Some(Step::new(Arc::new(input.schema.project(&kept).ok()?), move |feed, schema| {
        let rows = input.run(feed)?;
        let wanted = evaluate(&condition, &rows)?;
        let columns = kept.iter().map(|column| rows.column(*column).clone()).collect();
        filter_record_batch(&batch(schema, columns, rows.num_rows())?, as_boolean_array(&wanted).ok()?).ok()
    }))
}

fn project(node: &ProjectionExecNode, input: Step) -> Option<Step> {
    let values = input.exprs(&node.expr)?;
    let fields = values.iter().zip(&node.expr_name).map(|(value, name)| {
        Ok::<_, DataFusionError>(value.return_field(&input.schema)?.as_ref().clone().with_name(name))
    });
    let schema = Arc::new(Schema::new(fields.collect::<Result<Vec<_>, _>>().ok()?));
    Some(Step::new(schema, move |feed, schema| {
        let rows = input.run(feed)?;
        batch(schema, evaluate_all(&values, &rows)?, rows.num_rows())
    }))
}

fn sort(node: &SortExecNode, input: Step) -> Option<Step> {
    let key = |key: &PhysicalExprNode| match key.expr_type.as_ref()? {
        ExprType::Sort(key) => {
            let options = SortOptions { descending: !key.asc, nulls_first: key.nulls_first };
            Some((input.expr(key.expr.as_ref()?)?, options))
        }
        _ => None,
    };
    let keys = node.expr.iter().map(key).collect::<Option<Vec<_>>>()?;
    let fetch = usize::try_from(node.fetch).ok();
    Some(Step::new(input.schema.clone(), move |feed, _| {
        let rows = input.run(feed)?;
        let column = |(key, options): &(Expr, _)| {
            Some(SortColumn { values: evaluate(key, &rows)?, options: Some(*options) })
        };
        let columns = keys.iter().map(column).collect::<Option<Vec<_>>>()?;
        take_record_batch(&rows, &lexsort_to_indices(&columns, fetch).ok()?).ok()
    }))
}

/// A negative `fetch` means all.
fn limit(skip: usize, fetch: i64, input: Step) -> Step {
    Step::new(input.schema.clone(), move |feed, _| {
        let rows = input.run(feed)?;
        let skip = skip.min(rows.num_rows());
        Some(rows.slice(skip, usize::try_from(fetch).unwrap_or(usize::MAX).min(rows.num_rows() - skip)))
    })
}

/// With no rows nothing is evaluated, so that `1 / 0` fails only where DataFusion's operators would reach it.
fn evaluate(expr: &Expr, rows: &RecordBatch) -> Option<ArrayRef> {
    match rows.num_rows() {
        0 => Some(arrow::array::new_empty_array(&expr.data_type(rows.schema_ref()).ok()?)),
        count => expr.evaluate(rows).and_then(|value| value.into_array_of_size(count)).ok(),
    }
}

fn evaluate_all(exprs: &[Expr], rows: &RecordBatch) -> Option<Vec<ArrayRef>> {
    exprs.iter().map(|expr| evaluate(expr, rows)).collect()
}

fn batch(schema: &SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Option<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema.clone(), columns, &options).ok()
}
