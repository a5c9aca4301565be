//! The leaf by which the logical plan of an [`Op::Opaque`](super::Op::Opaque) reads one of that node's inputs.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct InputNode {
    pub index: usize,
    schema: DFSchemaRef,
}

impl InputNode {
    pub fn plan(index: usize, schema: DFSchemaRef) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(InputNode { index, schema }) })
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
