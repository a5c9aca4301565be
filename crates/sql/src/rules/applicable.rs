//! Leaves out the optimiser's rules that can find nothing to do in a plan. Most copy each of its nodes to learn that.

use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::Optimizer;

use crate::search::{any_expression, any_operator};

pub fn optimiser_for(plan: &LogicalPlan, all: &Optimizer) -> Result<Optimizer> {
    let (mut has_subquery, mut has_join, mut has_union, mut has_field) = Default::default();
    any_operator(plan, |operator| {
        match operator {
            LogicalPlan::Subquery(_) => (has_subquery, has_join) = (true, true),
            LogicalPlan::Join(_) => has_join = true,
            LogicalPlan::Union(_) => has_union = true,
            _ => {}
        }
        let is_field = |part: &Expr| matches!(part, Expr::ScalarFunction(call) if call.name() == "get_field");
        has_field = has_field || any_expression(operator, is_field)?;
        Ok(false)
    })?;
    let rules = all.rules.iter().filter(|rule| match rule.name() {
        "rewrite_set_comparison"
        | "decorrelate_predicate_subquery"
        | "scalar_subquery_to_join"
        | "decorrelate_lateral_join" => has_subquery,
        "eliminate_join"
        | "extract_equijoin_predicate"
        | "eliminate_cross_join"
        | "filter_null_join_keys"
        | "eliminate_outer_join" => has_join,
        "optimize_unions" | "unions_to_filter" => has_union,
        "extract_leaf_expressions" | "push_down_leaf_projections" => has_field,
        _ => true,
    });
    Ok(Optimizer::with_rules(rules.cloned().collect()))
}
