//! The type that PostgreSQL gives each expression, where DataFusion would give another.
//!
//! The binder computes an operator's schema as it builds it, so a type is corrected as early as it can be known:
//!
//! | When | What | Example |
//! |---|---|---|
//! | while binding | `names`, `operators`, `merged` | `rank()` is a bigint, and not unsigned |
//! | on the bound plan | `numbers`, which must see where a value came from | `extract(...) / 2` divides numerics |
//! | before DataFusion's coercion | `common_type`, `quoted`, `rows` | a float beside a decimal is compared as a float |

pub(crate) mod array_operators;
pub(crate) mod common_type;
pub(crate) mod merged;
mod names;
mod numbers;
pub(crate) mod operators;
mod quoted;
mod rows;
pub(crate) mod tagged;

pub use names::type_planner;
pub use numbers::follow_numbers;
pub(crate) use numbers::follow_numbers_to_result;
