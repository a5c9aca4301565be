//! Parsing.

mod dialect;
mod grammar;
mod nesting;
pub mod skim;
mod tokens;

pub use grammar::unless_valid;
pub use nesting::{check_size, with_statement};
