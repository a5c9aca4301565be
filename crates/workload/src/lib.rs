//! What the workloads share: the description of a table, and random values that any machine can repeat.

mod dice;
mod table;

pub use dice::Dice;
pub use table::{Layout, MONEY, Table, Type};
