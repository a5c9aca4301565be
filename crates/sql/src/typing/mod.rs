//! Types.

pub(crate) mod common_type;
pub(crate) mod merged;
mod names;
mod numbers;
pub(crate) mod operators;
mod quoted;

pub use names::type_planner;
pub use numbers::follow_numbers;
