//! What a plan may take for true of a table's rows, though no constraint says so (journal/proven-keys.md).
//!
//! A primary key has the bucket key and the partition column in it, so it seldom says that an id alone is unique.
//! Statistics suggest such a *claim*, and the plan lists it.
//!
//! Invariant: a plan is run only at a version in which all its claims have been proved. Whoever cannot prove one plans
//! again, with that one [doubted](crate::Options::doubted).

use berth_types::{Layout, Table, TableId};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub table: TableId,
    /// Positions of integers or plain texts, the most varied first. Only a unique column that is alone may have NULLs.
    pub columns: Vec<usize>,
    pub scope: Scope,
}

/// What holds all the rows that agree in a claim's columns, with NULLs taken for equal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// The columns are *unique*.
    Row,
    /// They are *local*: they determine the bucket key, as an order does its customer.
    Bucket,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Assumed {
    pub claim: Claim,
    /// A guess at the CPU time that the plan saves by it.
    pub saved_us: u64,
}

/// Where keys decide a plan.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeyUse {
    Never,
    WhereTheyPay,
    Always,
}

impl Claim {
    pub(crate) fn unique(table: &Table, columns: Vec<usize>) -> Claim {
        Claim { table: table.id, columns, scope: Scope::Row }
    }

    /// The positions of all the columns that decide whether it holds.
    pub fn read(&self, table: &Table) -> Vec<usize> {
        match (&table.layout, self.scope) {
            (Layout::Bucketed { key, .. }, Scope::Bucket) => [&self.columns[..], key].concat(),
            _ => self.columns.clone(),
        }
    }

    /// For EXPLAIN.
    pub fn in_words(&self, table: &Table) -> String {
        let columns =
            Vec::from_iter(self.columns.iter().map(|at| table.columns[*at].name.as_str())).join(", ");
        match self.scope {
            Scope::Row => format!("{} is unique by {columns}", table.name),
            Scope::Bucket => format!("{} has each {columns} in one bucket", table.name),
        }
    }
}
