//! Checks that a rule has kept an operator's columns, and the conditions of joins. If it has not, the statement fails:
//! an error is better than wrong rows.

use std::collections::HashSet;
use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock};

use datafusion::common::hash_utils::RandomState;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, Result, internal_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};

use super::subjects::{Subject, Subjects};
use crate::once::has_call;

pub(super) static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

/// What a rule may do to the conditions of joins.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Joins {
    /// Each is still tested, by some join or filter.
    Kept,
    /// Whole joins may go. Each that is left has the conditions that it had.
    Fewer,
    /// They may be written otherwise.
    Rewritten,
}

pub(super) fn outputs(rule: &str, before: &DFSchemaRef, after: &DFSchemaRef) -> Result<()> {
    if Arc::ptr_eq(before, after) || after.logically_equivalent_names_and_types(before) {
        return Ok(());
    }
    internal_err!("the rule {rule} has changed an operator's columns from {before} to {after}")
}

/// The digests of a plan's conditions, as the last rule left them.
#[derive(Default)]
pub(super) struct Audit {
    /// For each join, those of its keys and of its other terms that read both sides.
    joins: HashSet<Vec<u64>, RandomState>,
    /// Of all the terms of its joins and filters. They are left out where no join is at stake.
    terms: HashSet<u64, RandomState>,
    subjects: Subjects,
}

impl Audit {
    /// With what the plan has for the next rule.
    pub fn of(plan: &LogicalPlan) -> Result<(Audit, Subjects)> {
        let audit = Audit::survey(plan, true, false)?;
        let subjects = audit.subjects;
        Ok((audit, subjects))
    }

    pub fn after(&mut self, rule: &str, allowed: Joins, plan: &LogicalPlan) -> Result<Subjects> {
        // No rule makes a subquery where there was none, and to look for them takes a visit to every expression.
        let now = Audit::survey(plan, self.subjects.has(Subject::Subquery), !self.joins.is_empty())?;
        let is_kept = match allowed {
            Joins::Kept => self.joins.iter().flatten().all(|term| now.terms.contains(term)),
            Joins::Fewer => now.joins.is_subset(&self.joins),
            Joins::Rewritten => true,
        };
        *self = now;
        if is_kept {
            Ok(self.subjects)
        } else {
            internal_err!("the rule {rule} has lost a condition of a join")
        }
    }

    fn survey(plan: &LogicalPlan, with_subqueries: bool, had_joins: bool) -> Result<Audit> {
        let each = |visit: &mut dyn FnMut(&LogicalPlan)| {
            let visit = |operator: &LogicalPlan| {
                visit(operator);
                Ok(TreeNodeRecursion::Continue)
            };
            if with_subqueries { plan.apply_with_subqueries(visit) } else { plan.apply(visit) }
        };
        let mut audit = Audit::default();
        each(&mut |operator| audit.subjects.add_those_of(operator))?;
        if had_joins || audit.subjects.has(Subject::Join) {
            each(&mut |operator| audit.add(operator))?;
        }
        Ok(audit)
    }

    fn add(&mut self, operator: &LogicalPlan) {
        match operator {
            LogicalPlan::Filter(filter) => {
                self.terms.extend(split_conjunction(&filter.predicate).into_iter().map(of_term))
            }
            LogicalPlan::Join(join) => {
                let mut own = Vec::from_iter(join.on.iter().map(|(left, right)| of_key(left, right)));
                self.terms.extend(&own);
                for term in join.filter.iter().flat_map(split_conjunction) {
                    let (digest, columns) = (of_term(term), term.column_refs());
                    let reads = |side: &LogicalPlan| columns.iter().any(|it| side.schema().has_column(it));
                    own.extend((reads(&join.left) && reads(&join.right)).then_some(digest));
                    self.terms.insert(digest);
                }
                self.joins.insert(own);
            }
            _ => {}
        }
    }
}

fn of_term(term: &Expr) -> u64 {
    match term {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => of_key(left, right),
        other => of_value(other),
    }
}

/// Its sides may change places.
fn of_key(left: &Expr, right: &Expr) -> u64 {
    of_value(left).wrapping_add(of_value(right))
}

/// One with a subquery goes by its columns, since that plan may be large, and rules work inside it.
fn of_value(value: &Expr) -> u64 {
    match has_call(value) {
        true => value.column_refs().iter().map(|column| HASHER.hash_one(column)).fold(0, u64::wrapping_add),
        false => HASHER.hash_one(value),
    }
}

#[cfg(test)]
mod tests {
    use datafusion::logical_expr::{LogicalPlanBuilder, col, lit};

    use super::*;

    fn row(name: &str) -> LogicalPlanBuilder {
        LogicalPlanBuilder::empty(true).project([lit(1).alias(name)]).unwrap()
    }

    fn join(on: Option<Expr>) -> LogicalPlanBuilder {
        let mut plan = row("a").cross_join(row("b").build().unwrap()).unwrap().build().unwrap();
        let LogicalPlan::Join(join) = &mut plan else { unreachable!() };
        join.filter = on;
        plan.into()
    }

    #[test]
    fn a_condition_may_move_but_not_vanish() {
        let passes = |allowed, after: LogicalPlanBuilder| {
            let mut audit = Audit::of(join(Some(col("a").eq(col("b")))).plan()).unwrap().0;
            audit.after("it", allowed, after.plan()).is_ok()
        };
        assert!(passes(Joins::Kept, join(None).filter(col("b").eq(col("a"))).unwrap()));
        assert!(!passes(Joins::Kept, join(None)));
        assert!(passes(Joins::Fewer, row("a")));
        assert!(!passes(Joins::Fewer, join(None)));
    }

    #[test]
    fn columns_keep_their_names() {
        assert!(outputs("it", row("a").schema(), row("a").schema()).is_ok());
        assert!(outputs("it", row("a").schema(), row("b").schema()).is_err());
    }
}
