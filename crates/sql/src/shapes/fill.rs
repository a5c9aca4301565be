//! From an optimised shape to the plan of one query.

use std::hash::{BuildHasher, Hash};
use std::sync::LazyLock;

use datafusion::common::Result;
use datafusion::common::hash_utils::RandomState;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, LogicalPlan, ScalarUDF};
use datafusion::optimizer::OptimizerContext;

use super::slot::{Slot, Test};
use crate::once::SubqueryCall;
use crate::optimise::Optimised;
use crate::search::any_expression;
use crate::session::SESSION;

/// The optimiser's rules that look at one operator's constants, as to make `d >= '2024-01-01'` of a test of `d::date`.
const RULES_OF_CONSTANTS: [&str; 2] = ["simplify_expressions", "compare_as_dates"];
const PASSES_MAX: usize = 3;

/// One query's constants.
pub struct Filler {
    /// For each slot. They are folded.
    pub tests: Vec<Test>,
    pub reads_clock: bool,
}

impl Filler {
    /// Whether it has slots, each is a term of a condition on a column, and no such condition has any other term. The
    /// optimiser moves those by their columns alone, and keeps their order, so it would do the same with the constants.
    /// What it does with subqueries and shared queries depends on their conditions, so it must have neither.
    pub fn is_evident_in(&self, plan: &Optimised) -> Result<bool> {
        let is_evident = |term: &Expr| matches!(Slot::of(term), Some((slot, Expr::Column(_))) if self.tests[slot.number].is_like_its_slot());
        let (mut has_slots, mut are_evident) = (false, plan.shared.is_empty());
        map_operators(plan.clone(), &mut |mut operator| {
            are_evident &= !matches!(operator, LogicalPlan::Subquery(_))
                && !any_expression(&operator, |part| SubqueryCall::of(part).is_some())?;
            if any_expression(&operator, is_slot)? {
                has_slots = true;
                are_evident &= condition(&mut operator)
                    .is_some_and(|all| split_conjunction(all).into_iter().all(is_evident));
            }
            Ok(operator)
        })?;
        Ok(has_slots && are_evident)
    }

    pub fn fill(&self, template: &Optimised) -> Result<Optimised> {
        let filled = map_operators(template.clone(), &mut |operator| self.operator(operator))?;
        Ok(Optimised { reusable: !self.reads_clock, ..filled })
    }

    fn operator(&self, mut operator: LogicalPlan) -> Result<LogicalPlan> {
        if !any_expression(&operator, is_slot)? {
            return Ok(operator);
        }
        let is_simplest = |term: &Expr| match Slot::of(term) {
            Some((slot, subject)) => {
                matches!(subject, Expr::Column(_)) && self.tests[slot.number].is_simplest()
            }
            None => !term.exists(|part| Ok(is_slot(part))).unwrap_or(true),
        };
        let is_done =
            condition(&mut operator).is_some_and(|all| split_conjunction(all).into_iter().all(is_simplest));
        let fill = |part: Expr| match Slot::of(&part) {
            Some((slot, subject)) => Ok(Transformed::yes(self.tests[slot.number].of(subject.clone()))),
            None => Ok(Transformed::no(part)),
        };
        operator = operator.map_expressions(|expr| expr.transform_up(fill)).data()?;
        if is_done {
            return Ok(operator);
        }
        let context = OptimizerContext::new_with_config_options(SESSION.config_options().clone());
        for _ in 0..PASSES_MAX {
            let before = operator.expressions();
            for rule in SESSION.optimizers().iter().filter(|rule| RULES_OF_CONSTANTS.contains(&rule.name())) {
                operator = rule.rewrite(operator, &context).data()?;
            }
            if operator.expressions() == before {
                break;
            }
        }
        Ok(operator)
    }

    /// The template, with the terms of its conditions in that `order` once they are filled.
    pub fn in_order(&self, template: Optimised, order: &[Vec<u64>]) -> Result<Optimised> {
        let mut order = order.iter();
        map_operators(template, &mut |mut operator| {
            let Some((all, order)) =
                condition(&mut operator).and_then(|all| Some((all.clone(), order.next()?)))
            else {
                return Ok(operator);
            };
            let mut terms = split_conjunction_owned(all);
            terms.sort_by_cached_key(|term| {
                let mut alone = operator.clone();
                *condition(&mut alone)? = term.clone();
                let first = digest(split_conjunction(condition(&mut self.operator(alone).ok()?)?)[0]);
                order.iter().position(|other| *other == first)
            });
            *condition(&mut operator).expect("it had one") = conjunction(terms).expect("it had a term");
            Ok(operator)
        })
    }
}

/// The digests of each condition's terms, and that of all else. How the terms are bracketed means nothing.
pub fn outline(optimised: &Optimised) -> Result<(Vec<Vec<u64>>, u64)> {
    let mut terms = Vec::new();
    let rest = map_operators(optimised.clone(), &mut |mut operator| {
        let all = condition(&mut operator).map(std::mem::take);
        terms.extend(all.map(|all| Vec::from_iter(split_conjunction(&all).into_iter().map(digest))));
        Ok(operator)
    })?;
    Ok((terms, digest(&(rest.plan, rest.shared))))
}

pub fn digest(value: &impl Hash) -> u64 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    HASHER.hash_one(value)
}

fn is_slot(part: &Expr) -> bool {
    Slot::of(part).is_some()
}

fn condition(operator: &mut LogicalPlan) -> Option<&mut Expr> {
    match operator {
        LogicalPlan::Filter(filter) => Some(&mut filter.predicate),
        LogicalPlan::Join(join) => join.filter.as_mut(),
        _ => None,
    }
}

type Change<'a> = &'a mut dyn FnMut(LogicalPlan) -> Result<LogicalPlan>;

fn map_operators(Optimised { plan, shared, reusable }: Optimised, change: Change) -> Result<Optimised> {
    let shared = shared.into_iter().map(|plan| in_plan(plan, change)).collect::<Result<_>>()?;
    Ok(Optimised { plan: in_plan(plan, change)?, shared, reusable })
}

/// Also in the subqueries that are hidden in calls.
fn in_plan(plan: LogicalPlan, change: Change) -> Result<LogicalPlan> {
    let changed = plan.transform_up_with_subqueries(|mut operator| {
        if any_expression(&operator, |part| SubqueryCall::of(part).is_some())? {
            let mut in_call = |part: Expr| {
                let Some((call, arguments)) = SubqueryCall::of(&part) else {
                    return Ok(Transformed::no(part));
                };
                let call = SubqueryCall { plan: in_plan(call.plan.clone(), change)?, ..call.clone() };
                Ok(Transformed::yes(ScalarUDF::from(call).call(arguments.to_vec())))
            };
            operator = operator.map_expressions(|expr| expr.transform_up(&mut in_call)).data()?;
        }
        change(operator).map(Transformed::yes)
    });
    changed.data()
}
