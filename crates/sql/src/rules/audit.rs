//! Checks that a rule has kept an operator's columns, and the conditions of joins. If it has not, the statement fails:
//! an error is better than wrong rows.

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::Arc;

use datafusion::common::{DFSchemaRef, Result, internal_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};

use crate::once::has_call;
use crate::search::any_operator;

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
    hasher: RandomState,
    /// For each join, those of its keys and of its other terms that read both sides.
    joins: HashSet<Vec<u64>>,
    /// Of all the terms of its joins and filters.
    terms: HashSet<u64>,
}

impl Audit {
    pub fn of(plan: &LogicalPlan) -> Result<Audit> {
        Audit::default().next(plan)
    }

    pub fn after(&mut self, rule: &str, allowed: Joins, plan: &LogicalPlan) -> Result<()> {
        let now = self.next(plan)?;
        let is_kept = match allowed {
            Joins::Kept => self.joins.iter().flatten().all(|term| now.terms.contains(term)),
            Joins::Fewer => now.joins.is_subset(&self.joins),
            Joins::Rewritten => true,
        };
        *self = now;
        if is_kept { Ok(()) } else { internal_err!("the rule {rule} has lost a condition of a join") }
    }

    fn next(&self, plan: &LogicalPlan) -> Result<Audit> {
        let mut next = Audit { hasher: self.hasher.clone(), ..Audit::default() };
        any_operator(plan, |operator| {
            match operator {
                LogicalPlan::Filter(filter) => {
                    let terms = split_conjunction(&filter.predicate).into_iter();
                    next.terms.extend(terms.map(|term| self.of_term(term)));
                }
                LogicalPlan::Join(join) => {
                    let mut own =
                        Vec::from_iter(join.on.iter().map(|(left, right)| self.of_key(left, right)));
                    next.terms.extend(&own);
                    for term in join.filter.iter().flat_map(split_conjunction) {
                        let (digest, columns) = (self.of_term(term), term.column_refs());
                        let reads =
                            |side: &LogicalPlan| columns.iter().any(|it| side.schema().has_column(it));
                        own.extend((reads(&join.left) && reads(&join.right)).then_some(digest));
                        next.terms.insert(digest);
                    }
                    next.joins.insert(own);
                }
                _ => {}
            }
            Ok(false)
        })?;
        Ok(next)
    }

    fn of_term(&self, term: &Expr) -> u64 {
        match term {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => self.of_key(left, right),
            other => self.of_value(other),
        }
    }

    /// Its sides may change places.
    fn of_key(&self, left: &Expr, right: &Expr) -> u64 {
        self.of_value(left).wrapping_add(self.of_value(right))
    }

    /// One with a subquery goes by its columns, since that plan may be large, and rules work inside it.
    fn of_value(&self, value: &Expr) -> u64 {
        match has_call(value) {
            true => value.column_refs().iter().map(|column| self.digest(column)).fold(0, u64::wrapping_add),
            false => self.digest(value),
        }
    }

    fn digest(&self, value: impl Hash) -> u64 {
        self.hasher.hash_one(value)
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
            let mut audit = Audit::of(join(Some(col("a").eq(col("b")))).plan()).unwrap();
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
