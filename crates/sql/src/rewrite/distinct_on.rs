//! `DISTINCT ON`, as the first row of each window.
//!
//! DataFusion would pick each column with an aggregate of its own, and those need not agree on a row.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Distinct, DistinctOn, Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, Projection, ident, lit,
};

use crate::once::value_may_differ;

const KEY: &str = "__key";
const PLACE: &str = "__place";

pub fn number_rows(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|plan| match plan {
        LogicalPlan::Distinct(Distinct::On(distinct)) => Ok(Transformed::yes(first_rows(distinct)?)),
        other => Ok(Transformed::no(other)),
    });
    rewritten.data()
}

/// The binder has copied an output for each key that names it. Those that may differ become one column of the input.
fn with_keys_computed(mut distinct: DistinctOn) -> Result<DistinctOn> {
    let mut computed = Vec::new();
    for at in 0..distinct.on_expr.len() {
        let (value, name) = (distinct.on_expr[at].clone().unalias(), format!("{KEY}_{at}"));
        if !value_may_differ(&value)? {
            continue;
        }
        let sort_keys = distinct.sort_expr.iter_mut().flatten().map(|key| &mut key.expr);
        for copy in distinct.on_expr.iter_mut().chain(sort_keys).chain(&mut distinct.select_expr) {
            if copy.clone().unalias() == value {
                let (table, own_name) = copy.qualified_name();
                *copy = match copy {
                    Expr::Alias(_) => ident(&name).alias_qualified(table, own_name),
                    _ => ident(&name),
                };
            }
        }
        computed.push(value.alias(name));
    }
    if !computed.is_empty() {
        let columns = distinct.input.schema().columns().into_iter().map(Expr::Column);
        let list = Projection::try_new(columns.chain(computed).collect(), distinct.input)?;
        distinct.input = Arc::new(LogicalPlan::Projection(list));
    }
    Ok(distinct)
}

fn first_rows(distinct: DistinctOn) -> Result<LogicalPlan> {
    let DistinctOn { on_expr, select_expr, sort_expr, input, .. } = with_keys_computed(distinct)?;
    // The binder has checked that the order begins with the keys.
    let mut by_keys = sort_expr.unwrap_or_default();
    let within = by_keys.split_off(on_expr.len().min(by_keys.len()));
    let mut place = row_number().partition_by(on_expr);
    if !within.is_empty() {
        place = place.order_by(within);
    }
    let numbered = LogicalPlanBuilder::from(input).window([place.build()?.alias(PLACE)])?;
    let mut first = numbered.filter(ident(PLACE).eq(lit(1u64)))?;
    if !by_keys.is_empty() {
        first = first.sort(by_keys)?;
    }
    Ok(LogicalPlan::Projection(Projection::try_new(select_expr, Arc::new(first.build()?))?))
}
