//! Rewrites.

mod distinct_on;
pub(crate) mod fence;
mod inner_order;
mod lateral;
mod membership;
pub(crate) mod set_operations;
pub(crate) mod shared;
pub(crate) mod sort_inputs;
pub(crate) mod subquery;

use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;

pub use fence::Fence;
pub use lateral::Lateral;
pub use shared::SharedRef;
pub use subquery::{SubqueryCall, has_call};

/// Rewrites what DataFusion would get wrong.
pub(crate) fn prepare(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = membership::spell_out_nulls(inner_order::drop_unseen_sorts(plan)?)?;
    let plan = set_operations::count_copies(plan)?;
    let plan = distinct_on::number_rows(plan)?;
    membership::quantifiers_as_exists(plan)
}
