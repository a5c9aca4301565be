//! The leaves of a fragment plan: each stands for one of the streams that a run is given.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use berth_sql::error::wrap;
use berth_sql::functions::with_one_nan;
use berth_sql::session::CONFIG;
use berth_types::{Code, Error};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchemaRef, Statistics};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;
use parking_lot::Mutex;

use crate::bounds::expansion::portions;
use crate::concat::one_stream;
use crate::run::Run;
use crate::task::task;
use crate::yielding::yielding;
use crate::{Batches, Request};

/// The logical leaf for `Program.inputs[index]`. `rows` is an estimate, which orders the sides of joins.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct InputNode {
    pub index: usize,
    pub schema: DFSchemaRef,
    pub rows: Option<usize>,
}

/// The physical form of an [`InputNode`].
#[derive(Debug)]
pub struct InputExec {
    index: usize,
    rows: Option<usize>,
    properties: Arc<PlanProperties>,
}

/// The inputs of one run, which reach its leaves through the task's context.
pub(crate) struct Inputs {
    pub run: Run,
    /// Those that a recursive query reads again in every round.
    reread: Vec<usize>,
    opened: Mutex<Vec<usize>>,
}

impl InputNode {
    pub fn plan(index: usize, schema: DFSchemaRef, rows: Option<usize>) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(InputNode { index, schema, rows }) })
    }
}

impl PartialOrd for InputNode {
    fn partial_cmp(&self, other: &InputNode) -> Option<Ordering> {
        self.index.partial_cmp(&other.index).filter(|order| order.is_ne() || self == other)
    }
}

impl UserDefinedLogicalNodeCore for InputNode {
    fn name(&self) -> &str {
        "Input"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        Vec::new()
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Input: {}", self.index)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, _: Vec<LogicalPlan>) -> Result<InputNode> {
        Ok(self.clone())
    }
}

impl InputExec {
    pub fn new(index: usize, schema: SchemaRef, rows: Option<usize>) -> InputExec {
        InputExec { index, rows, properties: one_stream(schema) }
    }

    pub fn index(&self) -> usize {
        self.index
    }
}

impl DisplayAs for InputExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "InputExec: {}", self.index)
    }
}

impl ExecutionPlan for InputExec {
    fn name(&self) -> &str {
        "InputExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let schema = self.schema();
        let batches = Inputs::of(&context)?.open_leaf(self.index).map_err(wrap)?;
        let named = batches.map(move |batch| batch.and_then(|batch| adopt(batch, &schema)).map_err(wrap));
        Ok(yielding(Box::pin(RecordBatchStreamAdapter::new(self.schema(), portions(named)))))
    }

    // Never exact, or `count(*)` would be answered from it.
    fn statistics_from_inputs(&self, _: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        let rows = self.rows.map_or(Precision::Absent, Precision::Inexact);
        Ok(Arc::new(Statistics::new_unknown(&self.schema()).with_num_rows(rows)))
    }
}

/// Puts the leaf's names on a batch, and makes its NaNs alike.
pub(crate) fn adopt(batch: RecordBatch, schema: &SchemaRef) -> berth_types::Result<RecordBatch> {
    let (_, columns, rows) = batch.into_parts();
    let columns = columns.into_iter().map(with_one_nan).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(rows)).with_match_field_names(false);
    RecordBatch::try_new_with_options(schema.clone(), columns, &options).map_err(Error::internal)
}

/// Starts `plan`, whose leaves then read the inputs of `run`.
pub(crate) fn execute(
    plan: &dyn ExecutionPlan,
    run: Run,
    reread: Vec<usize>,
) -> Result<SendableRecordBatchStream> {
    let runtime = run.runtime.clone();
    plan.execute(0, task(CONFIG.clone().with_extension(Arc::new(Inputs::new(run, reread))), runtime))
}

impl Inputs {
    fn new(run: Run, reread: Vec<usize>) -> Inputs {
        Inputs { run, reread, opened: Mutex::default() }
    }

    pub(crate) fn of(context: &TaskContext) -> Result<Arc<Inputs>> {
        let inputs = context.session_config().get_extension::<Inputs>();
        inputs.ok_or_else(|| wrap(Error::internal("an input was read outside a fragment plan")))
    }

    fn open_leaf(&self, index: usize) -> berth_types::Result<Batches> {
        let mut opened = self.opened.lock();
        // A nested-loop join starts its build side again when that did not fit in memory.
        if opened.contains(&index) {
            return Err(Code::OutOfMemory
                .error("a join without an equality needs more memory than the query may use"));
        }
        opened.extend((!self.reread.contains(&index)).then_some(index));
        Ok((self.run.open)(Request { index, morsel: None, runtime_filters: Vec::new() }))
    }
}
