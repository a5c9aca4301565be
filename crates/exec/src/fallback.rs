//! A fragment plan on DataFusion's operators, for when some node has no native form. Subtrees that have one still run
//! natively. DataFusion's operators hold the state of their run, so each run gets its own copy.

use std::sync::Arc;

use berth_sql::error;
use berth_types::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion_proto::protobuf::PhysicalPlanNode;

use crate::input::{Inputs, execute};
use crate::run::Run;
use crate::wrapper::Execute;
use crate::{InputExec, codec, native};

pub(crate) struct Fallback {
    template: Template,
    /// The inputs that a recursive query reads again in every round.
    reread: Vec<usize>,
}

enum Template {
    /// Never run itself, only copied.
    Decoded(Arc<dyn ExecutionPlan>),
    Encoded(Box<PhysicalPlanNode>),
}

impl Fallback {
    pub(crate) fn new(node: &PhysicalPlanNode) -> Result<Fallback> {
        let plan = codec::decode(node, natively)?;
        let reread = reread_inputs(&plan);
        let template = if can_be_reset(&plan) {
            Template::Decoded(plan)
        } else {
            Template::Encoded(node.clone().into())
        };
        Ok(Fallback { template, reread })
    }

    pub(crate) fn start(&self, run: Run) -> Result<SendableRecordBatchStream> {
        let plan = match &self.template {
            Template::Decoded(plan) => reset_plan_states(plan.clone()).map_err(error)?,
            Template::Encoded(node) => codec::decode(node, natively)?,
        };
        execute(&*plan, run, self.reread.clone()).map_err(error)
    }
}

/// Runs `node` natively, if it can be. DataFusion's operator stays in the plan, for its schema and properties.
fn natively(node: &PhysicalPlanNode) -> Option<Box<Execute>> {
    let operator = native::compile_unordered(node)?;
    Some(Box::new(move |plan, _, context| {
        let rows = operator.clone().start(&Inputs::of(&context)?.run, Vec::new());
        Ok(Box::pin(RecordBatchStreamAdapter::new(plan.schema(), rows)))
    }))
}

/// These share state with their descendants, which a reset would leave shared between runs.
fn can_be_reset(plan: &Arc<dyn ExecutionPlan>) -> bool {
    !plan.is::<RecursiveQueryExec>()
        && !plan.is::<ScalarSubqueryExec>()
        && plan.children().into_iter().all(can_be_reset)
}

pub(crate) fn reread_inputs(plan: &Arc<dyn ExecutionPlan>) -> Vec<usize> {
    let mut found = Vec::new();
    find_reread(plan, false, &mut found);
    found
}

fn find_reread(plan: &Arc<dyn ExecutionPlan>, in_rounds: bool, found: &mut Vec<usize>) {
    found.extend(plan.downcast_ref::<InputExec>().filter(|_| in_rounds).map(InputExec::index));
    for (position, child) in plan.children().into_iter().enumerate() {
        find_reread(child, in_rounds || (position == 1 && plan.is::<RecursiveQueryExec>()), found);
    }
}
