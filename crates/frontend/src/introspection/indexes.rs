//! A table's primary key and its indexes, as clients are told of them. Each key is a unique index with a constraint.

use std::ops::RangeInclusive;

use berth_types::Table;
use serde::{Deserialize, Serialize};

use super::shown;

/// Between the ids of tables and those of schemas.
const FIRST_OID: i32 = 1 << 29;
const OIDS_OF_A_TABLE: i32 = 128;

/// Writes a name as SQL.
pub type Quote = fn(&str) -> String;

#[derive(Serialize, Deserialize)]
pub struct Index {
    /// Also that of a key's constraint.
    pub oid: i32,
    pub name: String,
    pub is_primary: bool,
    /// Each with its number among the visible ones, from 1.
    pub columns: Vec<(i32, String)>,
}

impl Index {
    /// Those that its indexes can have.
    pub fn oids_of(table: &Table) -> RangeInclusive<i32> {
        let first = FIRST_OID.wrapping_add((table.id.0 as i32).wrapping_mul(OIDS_OF_A_TABLE));
        first..=first + (OIDS_OF_A_TABLE - 1)
    }

    pub fn all_of(table: &Table) -> Vec<Index> {
        let key_name = table.key_name();
        let others = table.indexes.iter().map(|index| (&index.name, &index.columns));
        let all = [(&key_name, &table.primary_key)].into_iter().chain(others).zip(0..);
        let column = |&position: &usize| {
            let number = table.visible_columns().filter(|(at, _)| *at <= position).count();
            (number as i32, shown(&table.columns[position].name))
        };
        let index = |((name, positions), place): ((&String, &Vec<usize>), i32)| Index {
            oid: Index::oids_of(table).start().wrapping_add(place),
            name: shown(name),
            is_primary: place == 0,
            columns: positions.iter().map(column).collect(),
        };
        all.map(index).filter(|index| !index.columns.is_empty()).collect()
    }

    /// The CREATE INDEX that would make it, as `name`.
    pub fn definition(&self, name: &str, schema: &str, table: &str, quote: Quote) -> String {
        let [name, schema, table] = [name, schema, table].map(quote);
        let unique = if self.is_primary { "UNIQUE " } else { "" };
        format!("CREATE {unique}INDEX {name} ON {schema}.{table} USING btree ({})", self.listed(quote))
    }

    pub fn constraint(&self, quote: Quote) -> Option<String> {
        self.is_primary.then(|| format!("PRIMARY KEY ({})", self.listed(quote)))
    }

    fn listed(&self, quote: Quote) -> String {
        Vec::from_iter(self.columns.iter().map(|(_, name)| quote(name))).join(", ")
    }
}
