//! WITH queries that must be evaluated once.
//!
//! A copy for each use lets filters into a WITH query. But if two evaluations could differ, by `random()`, a LIMIT,
//! ties in a window or the order of a float sum, all uses must share one.
//!
//! Upstream bug: every use gets a copy.

use std::cmp::Ordering;
use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::{
    Distinct, Expr, Extension, LogicalPlan, SubqueryAlias, UserDefinedLogicalNodeCore,
};

use super::subquery::is_correlated;
use crate::search::{any_expression, any_operator, ignores_order, recurses};

/// A leaf that stands for one of [`Bound::shared`](crate::bind::Bound::shared).
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct SharedRef {
    pub index: usize,
    schema: DFSchemaRef,
}

/// The plan with a [`SharedRef`] for each use of such a query, and those queries, optimised.
/// `names` are those of the statement's WITH queries.
pub fn extract(
    plan: LogicalPlan,
    names: &[String],
    optimise: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<(LogicalPlan, Vec<LogicalPlan>)> {
    let mut uses = HashMap::<SubqueryAlias, usize>::new();
    plan.apply_with_subqueries(|part| match part {
        LogicalPlan::SubqueryAlias(alias) if names.iter().any(|name| name == alias.alias.table()) => {
            let count = uses.entry(alias.clone()).or_default();
            *count += 1;
            Ok(if *count == 1 { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Jump })
        }
        _ => Ok(TreeNodeRecursion::Continue),
    })?;
    let mut extractor = Extractor { wanted: HashMap::new(), plans: Vec::new(), optimise };
    for (alias, count) in uses {
        let query = &alias.input;
        if count > 1 && may_differ(query)? && !is_correlated(query)? && !recurses(query)? {
            extractor.wanted.insert(alias, None);
        }
    }
    let plan = if extractor.wanted.is_empty() { plan } else { extractor.replace(plan)? };
    Ok((plan, extractor.plans))
}

struct Extractor<'a> {
    /// With the index in `plans`, once it is there.
    wanted: HashMap<SubqueryAlias, Option<usize>>,
    plans: Vec<LogicalPlan>,
    optimise: &'a dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
}

impl Extractor<'_> {
    fn replace(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let replaced = plan.transform_down_with_subqueries(|part| {
            let LogicalPlan::SubqueryAlias(alias) = &part else { return Ok(Transformed::no(part)) };
            let index = match self.wanted.get(alias) {
                None => return Ok(Transformed::no(part)),
                Some(Some(index)) => *index,
                Some(None) => {
                    let query = self.replace(alias.input.as_ref().clone())?;
                    self.plans.push((self.optimise)(query)?);
                    self.wanted.insert(alias.clone(), Some(self.plans.len() - 1));
                    self.plans.len() - 1
                }
            };
            let node = Arc::new(SharedRef { index, schema: self.plans[index].schema().clone() });
            let alias = SubqueryAlias::try_new(
                Arc::new(LogicalPlan::Extension(Extension { node })),
                alias.alias.clone(),
            )?;
            Ok(Transformed::new(LogicalPlan::SubqueryAlias(alias), true, TreeNodeRecursion::Jump))
        });
        replaced.data()
    }
}

fn may_differ(query: &LogicalPlan) -> Result<bool> {
    any_operator(query, |part| {
        let differs = match part {
            LogicalPlan::Limit(_) | LogicalPlan::Window(_) | LogicalPlan::Distinct(Distinct::On(_)) => true,
            LogicalPlan::Aggregate(aggregate) => {
                let mut calls = aggregate.aggr_expr.iter().rev().zip(aggregate.schema.fields().iter().rev());
                calls.any(|(call, field)| {
                    !ignores_order(&call.clone().unalias(), field.data_type().is_floating())
                })
            }
            _ => false,
        };
        Ok(differs || any_expression(part, Expr::is_volatile_node)?)
    })
}

impl PartialOrd for SharedRef {
    fn partial_cmp(&self, other: &SharedRef) -> Option<Ordering> {
        self.index.partial_cmp(&other.index)
    }
}

impl UserDefinedLogicalNodeCore for SharedRef {
    fn name(&self) -> &str {
        "Shared"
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
        write!(f, "Shared: {}", self.index)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, _: Vec<LogicalPlan>) -> Result<SharedRef> {
        Ok(self.clone())
    }
}
