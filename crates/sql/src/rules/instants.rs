//! Tells a constant `timestamptz` from a `timestamp` of the same number, in every comparison of expressions or plans.
//!
//! Upstream bug: two constant timestamps are equal whatever their zones, so `f(a)` is taken for `f(b)`. But a literal's
//! metadata is compared too. So an instant gets a *mark*: metadata that is present and empty, which nothing else shows.
//!
//! Invariant: in a plan that is shaped, optimised or planned, a constant instant has the mark unless it is an operand of a
//! comparison or an item of a list. There the other side gives its type, and rules make and match constants freely.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::metadata::FieldMetadata;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::comparisons::compares;
use crate::search::{any_expression, any_operator};

pub fn marked(expr: Expr) -> Expr {
    if !expr.exists(|part| Ok(is_instant(part))).expect("no step fails") {
        return expr;
    }
    expr.transform_up(|part| Ok(Transformed::yes(mark(part)))).data().expect("no step fails")
}

pub(crate) fn marked_plan(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !any_operator(&plan, |operator| any_expression(operator, is_instant))? {
        return Ok(plan);
    }
    plan.transform_up_with_subqueries(|operator| {
        operator.map_expressions(|it| Ok(Transformed::yes(marked(it))))
    })
    .data()
}

/// One step from the leaves up.
pub(crate) fn mark(mut part: Expr) -> Expr {
    match &mut part {
        Expr::BinaryExpr(test) if compares(test.op) => {
            set(&mut test.left, false);
            set(&mut test.right, false);
        }
        Expr::InList(test) => test.list.iter_mut().for_each(|item| set(item, false)),
        other => set(other, true),
    }
    part
}

fn set(part: &mut Expr, is_marked: bool) {
    if is_instant(part)
        && let Expr::Literal(_, metadata) = part
        && metadata.as_ref().is_none_or(FieldMetadata::is_empty)
    {
        *metadata = is_marked.then(FieldMetadata::new_empty);
    }
}

fn is_instant(part: &Expr) -> bool {
    part.as_literal().is_some_and(|value| matches!(value.data_type(), DataType::Timestamp(_, Some(_))))
}
