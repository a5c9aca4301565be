//! GROUP BY and DISTINCT over intervals, which are equal if their lengths are, and over arrays, in which -0 is 0.
//!
//! Upstream difference: `1 day` and `24 hours` are two groups, and so are `{-0}` and `{0}`.

use std::sync::Arc;

use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::logical_expr::{Aggregate, Distinct, Expr, ExprSchemable, LogicalPlan, Projection, ident};

use crate::functions::aggregate::MIN;
use crate::functions::arrays::{MERGE_ZEROS, has_floats};
use crate::functions::datetime::interval_order::has_fields;
use crate::functions::datetime::intervals::{INTERVAL, SPAN};

/// Groups by the lengths of intervals, and shows one interval of each group.
pub(crate) fn regroup(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_any = |kinds: &DFSchema| {
        kinds.fields().iter().any(|field| *field.data_type() == INTERVAL || has_floats(field.data_type()))
    };
    let (input, mut keys, mut calls) = match &plan {
        LogicalPlan::Distinct(Distinct::All(input)) if is_any(input.schema()) => {
            (input, input.schema().columns().into_iter().map(Expr::Column).collect(), Vec::new())
        }
        LogicalPlan::Aggregate(node) if is_any(&node.schema) => {
            (&node.input, node.group_expr.clone(), node.aggr_expr.clone())
        }
        _ => return Ok(plan),
    };
    let mut outputs: Vec<Expr> = plan.schema().columns().into_iter().map(Expr::Column).collect();
    let is_float_array = |key: &Expr| key.get_type(input.schema()).is_ok_and(|kind| has_floats(&kind));
    let mut changed = false;
    for (position, key) in keys.iter_mut().enumerate() {
        let shown = format!("__shown_{position}");
        if let Expr::GroupingSet(sets) = key {
            if sets.distinct_expr().into_iter().any(|key| has_fields(key, input.schema())) {
                return not_impl_err!("an interval in a grouping set; group by extract(epoch FROM ...)");
            } else if sets.distinct_expr().into_iter().any(is_float_array) {
                return not_impl_err!("an array of floats in a grouping set");
            }
            continue;
        } else if has_fields(key, input.schema()) {
            let interval = std::mem::take(key).unalias();
            *key = SPAN.call(vec![interval.clone()]).alias(format!("__span_{position}"));
            calls.push(MIN.call(vec![interval]).alias(&shown));
        } else if is_float_array(key) {
            *key = MERGE_ZEROS.call(vec![std::mem::take(key).unalias()]).alias(&shown);
        } else {
            continue;
        }
        let (table, field) = plan.schema().qualified_field(position);
        outputs[position] = ident(shown).alias_qualified(table.cloned(), field.name());
        changed = true;
    }
    if !changed {
        return Ok(plan);
    }
    let grouped = LogicalPlan::Aggregate(Aggregate::try_new(input.clone(), keys, calls)?);
    Ok(LogicalPlan::Projection(Projection::try_new(outputs, Arc::new(grouped))?))
}
