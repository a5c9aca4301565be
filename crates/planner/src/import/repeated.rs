//! Aggregates that a query has more than once, as it does when a WITH query was copied for each use.
//!
//! Only copies that are still alike after the optimiser count: one that took a filter in is cheaper by itself. Equal
//! fragments run once anyway, so this matters for an aggregate that is finished in the fragment of its reader.

use berth_sql::rewrite::is_correlated;
use berth_sql::search::{any_expression, any_operator, recurses};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::{Importer, Relation};
use crate::tree::{Op, Tree};

/// Fewer groups are finished twice sooner than another stage would run.
const GROUPS_MIN: f64 = 50_000.0;
/// Sharing sends the rows once more, which pays only if they are far fewer than were read to make them.
const SENT_PART_MAX: f64 = 0.5;
/// Each is compared with all the others.
const AGGREGATES_MAX: usize = 256;

pub struct Repeated {
    plan: LogicalPlan,
    /// Its first copy, if that was found worth sharing.
    shared: Option<Relation>,
}

pub fn find(plan: &LogicalPlan) -> Result<Vec<Repeated>> {
    let (mut seen, mut repeated) = (Vec::new(), Vec::new());
    plan.apply_with_subqueries(|part| {
        if !is_aggregate(part) || seen.len() == AGGREGATES_MAX {
            return Ok(TreeNodeRecursion::Continue);
        }
        if !seen.contains(part) {
            seen.push(part.clone());
            return Ok(TreeNodeRecursion::Continue);
        }
        let is_volatile = any_operator(part, |part| any_expression(part, Expr::is_volatile_node))?;
        if !is_volatile && !is_correlated(part)? && !recurses(part)? {
            repeated.push(Repeated { plan: part.clone(), shared: None });
        }
        // What is within it will be there only once.
        Ok(TreeNodeRecursion::Jump)
    })?;
    Ok(repeated)
}

/// With whatever is done to its groups one by one, such as a HAVING.
fn is_aggregate(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) => is_aggregate(plan.inputs()[0]),
        _ => matches!(plan, LogicalPlan::Aggregate(_)),
    }
}

impl Importer<'_> {
    pub(super) fn relation(&mut self, plan: &LogicalPlan) -> Result<Relation> {
        let Some(index) = self.repeated.iter().position(|repeated| repeated.plan == *plan) else {
            return self.operator(plan);
        };
        if let Some(shared) = self.repeated[index].shared.clone() {
            return Ok(self.one_use(shared, plan));
        }
        let first = self.operator(plan)?;
        let mut operators = std::iter::successors(Some(&first.tree), |node| node.inputs.first());
        let pays = |aggregate: &Tree| {
            aggregate.rows() >= GROUPS_MIN && first.tree.rows() <= SENT_PART_MAX * aggregate.inputs[0].rows()
        };
        if !operators.find(|node| matches!(node.op, Op::Aggregate(_))).is_some_and(pays) {
            return Ok(first);
        }
        self.repeated[index].shared = Some(first.clone());
        Ok(self.one_use(first, plan))
    }
}
