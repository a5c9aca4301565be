//! The operators' side of [`berth_sql::bounds`]: what grows without being a call of a function.

pub(crate) mod accumulators;
pub(crate) mod aggregates;
pub(crate) mod expansion;
pub(crate) mod expression;
pub(crate) mod repetition;
