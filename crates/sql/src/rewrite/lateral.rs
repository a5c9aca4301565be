//! A join with a LATERAL subquery, as one operator over the join's left side.
//!
//! Upstream gap: a LATERAL subquery that correlates by an inequality and has a LIMIT, among others.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use datafusion::common::{DFSchema, DFSchemaRef, JoinType, Result};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Lateral {
    pub input: LogicalPlan,
    /// A [`SubqueryCall`](super::SubqueryCall), whose rows are added to each row of the input.
    pub call: Expr,
    /// Inner or left.
    pub kind: JoinType,
    added: DFSchemaRef,
    schema: DFSchemaRef,
}

impl Lateral {
    pub fn plan(input: LogicalPlan, call: Expr, kind: JoinType, added: &DFSchema) -> Result<LogicalPlan> {
        let added = added
            .iter()
            .map(|(table, field)| (table.cloned(), Arc::new(field.as_ref().clone().with_nullable(true))));
        let added = Arc::new(DFSchema::new_with_metadata(added.collect(), Default::default())?);
        let schema = Arc::new(input.schema().join(&added)?);
        Ok(LogicalPlan::Extension(Extension { node: Arc::new(Lateral { input, call, kind, added, schema }) }))
    }
}

impl PartialOrd for Lateral {
    fn partial_cmp(&self, other: &Lateral) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

impl UserDefinedLogicalNodeCore for Lateral {
    fn name(&self) -> &str {
        "Lateral"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        vec![self.call.clone()]
    }

    fn prevent_predicate_push_down_columns(&self) -> HashSet<String> {
        self.added.fields().iter().map(|field| field.name().clone()).collect()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Lateral: {}", self.call)
    }

    fn with_exprs_and_inputs(&self, mut calls: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Lateral> {
        let (input, call) = (inputs.swap_remove(0), calls.swap_remove(0).unalias());
        let schema = Arc::new(input.schema().join(&self.added)?);
        Ok(Lateral { input, call, kind: self.kind, added: self.added.clone(), schema })
    }
}
