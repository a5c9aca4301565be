//! The type that PostgreSQL gives each expression, where DataFusion would give another.
//!
//! The binder computes an operator's schema as it builds it, so a type is corrected as early as it can be known:
//!
//! | When | What | Example |
//! |---|---|---|
//! | while binding | `names`, `operators`, `merged`, `nulls` | `rank()` is a bigint, and not unsigned |
//! | on the bound plan | `numbers`, which must see where a value came from | `extract(...) / 2` divides numerics |
//! | on the bound plan | `mixing` | a date is not compared with a number |
//! | before DataFusion's coercion | `common_type`, `final_types`, `quoted`, `rows` | a float beside a decimal is compared as a float |
//! | when a statement is described | `open_parameters` | `$1` beside a `CASE` of a date and a timestamp is a timestamp |

pub(crate) mod array_operators;
pub(crate) mod common_type;
mod declared;
mod final_types;
mod integers;
mod lengths;
pub(crate) mod merged;
pub(crate) mod mixing;
mod names;
mod nulls;
mod numbers;
mod open_parameters;
pub(crate) mod operators;
mod padding;
mod quoted;
pub(crate) mod relations;
mod rows;
mod shown_chars;
pub(crate) mod tagged;
mod wide;

pub use declared::Origin;
pub(crate) use declared::origins;
pub use lengths::{is_mixed, modifiers};
pub use names::type_planner;
pub use numbers::follow_numbers;
pub(crate) use numbers::{ONLY_OF_DOUBLES, follow_numbers_to_result, may_not_meet};
pub(crate) use open_parameters::with_typed_parameters;
pub use padding::follow_chars;
pub(crate) use shown_chars::{is_padded_copy, pad_outputs};
