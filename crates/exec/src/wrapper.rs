//! An operator that changes how its child is run, and nothing about its rows.

use std::fmt;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};

/// Stands in for the `execute` of the plan that it is given.
pub(crate) type Execute = dyn Fn(&Arc<dyn ExecutionPlan>, usize, Arc<TaskContext>) -> Result<SendableRecordBatchStream>
    + Send
    + Sync;

pub(crate) struct WrapperExec {
    child: Arc<dyn ExecutionPlan>,
    run: Arc<Execute>,
}

impl WrapperExec {
    /// `run` is called in place of the child's `execute`.
    pub(crate) fn over(
        child: Arc<dyn ExecutionPlan>,
        run: impl Fn(&Arc<dyn ExecutionPlan>, usize, Arc<TaskContext>) -> Result<SendableRecordBatchStream>
        + Send
        + Sync
        + 'static,
    ) -> Arc<dyn ExecutionPlan> {
        Arc::new(WrapperExec { child, run: Arc::new(run) })
    }
}

impl fmt::Debug for WrapperExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.child.fmt(f)
    }
}

impl DisplayAs for WrapperExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for WrapperExec {
    fn name(&self) -> &str {
        "WrapperExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.child.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.child]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(WrapperExec { child: children.swap_remove(0), run: self.run.clone() }))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        (self.run)(&self.child, partition, context)
    }
}
