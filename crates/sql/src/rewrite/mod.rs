//! Rewrites of a bound plan's operators, before DataFusion's analyser and optimiser see them.
//!
//! Some put plain operators in place of one that DataFusion would plan wrongly. Others hide something from the
//! optimiser, and so leave a node of ours in the plan, which the planner must know:
//!
//! | Node | Stands for |
//! |---|---|
//! | [`SubqueryCall`] | a subquery that is still to be decorrelated |
//! | [`Lateral`] | a join with a LATERAL subquery |
//! | [`SharedRef`] | one use of a query that is evaluated once |
//! | [`CorrelatedWith`] | one use of a WITH query that is evaluated once for each outer row |
//! | [`Draw`] | a value that is computed once for each row, however often it is written |
//! | [`Fence`] | its input, unchanged |

mod inner_order;
mod lateral;
pub mod membership;
pub mod names;
mod outer_zeros;
pub mod set_operations;
pub mod shared;
pub mod shared_views;
pub mod subquery;
mod unreached;

use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;

use crate::once;

pub use crate::fence::Fence;
pub use crate::once::{CorrelatedWith, Draw, SubqueryCall, has_call};
pub use lateral::Lateral;
pub use shared::SharedRef;
pub use subquery::is_correlated;
pub use unreached::{guarded_by, needs_guard};

/// Rewrites what DataFusion would get wrong.
pub fn prepare(plan: LogicalPlan, draws: &once::Draws) -> Result<LogicalPlan> {
    let plan = inner_order::drop_unseen_sorts(plan)?;
    let plan = membership::spell_out_nulls(draws.number(plan)?)?;
    membership::quantifiers_as_exists(plan)
}
