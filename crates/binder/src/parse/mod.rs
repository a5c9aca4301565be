//! From text to sqlparser's syntax tree.
//!
//! `nesting` is the way in: it refuses a statement that is too deep, and gives the rest enough stack. `tokens` and
//! `dialect` correct sqlparser, before and while it parses. If it still fails, `grammar` decides whether the client or
//! Berth is at fault. [`skim`] is for callers that cannot afford to parse, and `screen` refuses what it would misread.

mod as_of;
mod dialect;
mod grammar;
mod nesting;
mod screen;
mod script;
pub mod skim;
mod strings;
mod tokens;

pub use as_of::{AS_OF_INNER, AS_OF_LEFT};
pub use dialect::Postgres;
pub use grammar::unless_valid;
pub use nesting::with_expression;
pub use nesting::with_statement;
pub use script::{default_for_dump, for_script, with_asof_as_a_name};
pub use strings::with_byte_escapes;
pub use tokens::{DEFAULT_VALUES, DO_NOTHING, THE_LIMIT};
