//! The types that a statement's parameters take from where they stand.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{Expr, LogicalPlan};

/// PostgreSQL's wire protocol counts parameters in 16 bits.
const PARAMETERS_MAX: usize = u16::MAX as usize;

/// From `$1` on. Where one is used twice, the first use that has a type decides.
///
/// DataFusion knows those that are compared with a column, but not those in a cast or a LIMIT.
pub fn parameter_types(plan: &LogicalPlan) -> Result<Vec<Option<DataType>>> {
    let mut types = Vec::new();
    let mut note = |expr: &Expr, wanted: Option<&DataType>| {
        let Expr::Placeholder(parameter) = expr else { return Ok(()) };
        let number = parameter.id.strip_prefix('$').and_then(|digits| digits.parse().ok());
        let Some(number @ 1..=PARAMETERS_MAX) = number else {
            return plan_err!("{} is no parameter: number them from $1", parameter.id);
        };
        types.resize(types.len().max(number), None);
        let inferred = parameter.field.as_ref().map(|field| field.data_type()).filter(|kind| !kind.is_null());
        types[number - 1] = types[number - 1].take().or_else(|| inferred.or(wanted).cloned());
        Ok(())
    };
    plan.apply_with_subqueries(|part| {
        part.apply_expressions(|root| {
            note(root, matches!(part, LogicalPlan::Limit(_)).then_some(&DataType::Int64))?;
            root.apply(|expr| {
                match expr {
                    Expr::Cast(cast) => note(&cast.expr, Some(cast.field.data_type()))?,
                    other => note(other, None)?,
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(types)
}
