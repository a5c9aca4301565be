//! Resolves a statement's names and types by PostgreSQL's rules, and lowers it to a logical plan.
//!
//! ```text
//! text
//!  │ parse    tokens and precedence, with limits on depth                       a = b ~ c   a = (b ~ c)
//! syntax tree
//!  │ bind     names by scope, and types by chapter 10 of PostgreSQL's manual     n + 1.5     n::numeric + 1.5
//! bound tree (`tree`), in which every expression has its `Type` and every cast is written
//!  │ lower    each operator and function to its kernel
//! logical plan, for `berth_sql`'s rewrites and optimiser
//! ```
//!
//! Nothing after `bind` guesses a type, and nothing reads SQL text again.

pub mod ast;
pub mod bind;
pub mod files;
pub mod functions;
pub mod lower;
pub mod outputs;
pub mod parse;
pub mod plan;
pub mod print;
mod session_values;
pub mod stored;
pub mod tree;
pub mod types;
pub mod walk;

pub use session_values::{SESSION_FUNCTIONS, SessionValues};
