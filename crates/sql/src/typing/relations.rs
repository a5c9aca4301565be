//! Corrects the schema of each item of FROM, before the query that reads it is bound.

use std::cell::Cell;

use datafusion::error::Result;
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::sql::sqlparser::ast::TableFactor;

use super::nulls;
use crate::rules::dependencies::without_dependencies;

#[derive(Debug)]
pub(crate) struct Relations;

thread_local! {
    /// `binder.plan` calls `plan_relation` again for the same relation. This is set to let that call through.
    static IS_OWN_CALL: Cell<bool> = const { Cell::new(false) };
}

impl RelationPlanner for Relations {
    fn plan_relation(
        &self,
        relation: TableFactor,
        binder: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if IS_OWN_CALL.take() || !matches!(relation, TableFactor::Table { .. } | TableFactor::Derived { .. })
        {
            return Ok(RelationPlanning::Original(Box::new(relation)));
        }
        IS_OWN_CALL.set(true);
        let plan = without_dependencies(nulls::in_relation(binder.plan(relation)?)?.data)?;
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
    }
}
