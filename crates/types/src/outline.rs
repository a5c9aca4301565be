//! A plan's operators without their details, for whoever must not be shown those.
//!
//! Invariant: nothing here is made of a constant or an estimate. There are only the planner's words and the catalog's names.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::FragmentId;

/// Parents first and from left to right, each with its depth.
pub type Operators = Arc<[(usize, Operator)]>;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Operator {
    Scan {
        table: String,
        columns: Vec<String>,
    },
    Read(FragmentId),
    /// Such as "top" or "broadcast inner join".
    Other(String),
}

impl Operator {
    pub fn other(words: &str) -> Operator {
        Operator::Other(words.to_owned())
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let names = match self {
            Operator::Scan { table, columns } => {
                table.len() + columns.iter().map(|name| size_of::<String>() + name.len()).sum::<usize>()
            }
            Operator::Read(_) => 0,
            Operator::Other(words) => words.len(),
        };
        size_of::<(usize, Operator)>() + names
    }
}
