//! What a worker is told of a materialized view. Workers plan no SQL.

use serde::{Deserialize, Serialize};

use crate::{Program, Table};

/// How to make a segment's rollup. Like any plan, it is good only within one build.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Recipe {
    /// The rollup's columns and their order, as if it were a table.
    pub table: Table,
    /// It has one input: a scan of the fact table.
    pub program: Program,
}
