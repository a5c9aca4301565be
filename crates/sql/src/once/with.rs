//! A WITH query that is evaluated once for each row of an outer query.

use std::fmt;

use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, UserDefinedLogicalNodeCore};

/// One use of a WITH query that names columns of an outer query. The optimiser moves nothing into it, so the planner
/// may take any one use for all that have its name.
#[derive(Debug, PartialEq, Eq, PartialOrd, Hash)]
pub struct CorrelatedWith {
    pub name: String,
    pub input: LogicalPlan,
}

impl UserDefinedLogicalNodeCore for CorrelatedWith {
    fn name(&self) -> &str {
        "CorrelatedWith"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.input.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "CorrelatedWith: {}", self.name)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<CorrelatedWith> {
        Ok(CorrelatedWith { name: self.name.clone(), input: inputs.swap_remove(0) })
    }
}
