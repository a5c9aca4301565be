//! Removes functional dependencies from a plan's schemas, before each rule that would act on them.
//!
//! A *functional dependency* says that some columns determine others, so that `ORDER BY k, w` may become `ORDER BY k`.
//! DataFusion is not told of primary keys, so it derives dependencies only from GROUP BY, and little is lost.
//!
//! Upstream bug: a key of a grouped subquery is taken to determine all the columns of any later aggregate, whatever
//! was joined in between, and to stay unique under an outer join. Keys of sorts and groups are then dropped or added.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchemaRef, FunctionalDependencies};
use datafusion::error::Result;
use datafusion::logical_expr::{Distinct, LogicalPlan};
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};

use crate::search::any_operator;

/// Other rules rebuild dependencies, so this goes before each rule that acts on them.
#[derive(Debug)]
pub struct DropDependencies;

impl OptimizerRule for DropDependencies {
    fn name(&self) -> &str {
        "drop_dependencies"
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if !any_operator(&plan, |node| Ok(has_dependencies(node)))? {
            return Ok(Transformed::no(plan));
        }
        // It is no reason for another round of all the rules.
        Ok(Transformed::no(plan.transform_up_with_subqueries(drop_dependencies)?.data))
    }
}

fn has_dependencies(plan: &LogicalPlan) -> bool {
    !plan.schema().functional_dependencies().is_empty()
}

fn drop_dependencies(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if has_dependencies(&plan)
        && let Some(schema) = own_schema(&mut plan)
    {
        *schema =
            schema.as_ref().clone().with_functional_dependencies(FunctionalDependencies::empty())?.into();
        return Ok(Transformed::yes(plan));
    }
    Ok(Transformed::no(plan))
}

/// Other operators show their input's schema, or one without dependencies.
fn own_schema(plan: &mut LogicalPlan) -> Option<&mut DFSchemaRef> {
    match plan {
        LogicalPlan::Aggregate(node) => Some(&mut node.schema),
        LogicalPlan::Distinct(Distinct::On(node)) => Some(&mut node.schema),
        LogicalPlan::EmptyRelation(node) => Some(&mut node.schema),
        LogicalPlan::Join(node) => Some(&mut node.schema),
        LogicalPlan::Projection(node) => Some(&mut node.schema),
        LogicalPlan::SubqueryAlias(node) => Some(&mut node.schema),
        LogicalPlan::Union(node) => Some(&mut node.schema),
        LogicalPlan::Unnest(node) => Some(&mut node.schema),
        LogicalPlan::Window(node) => Some(&mut node.schema),
        _ => None,
    }
}
