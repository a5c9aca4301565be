//! What a segment does to the rows before it.
//!
//! Rows are deleted by key and never by position, since replicas hold the same rows in different segments. A table
//! without a primary key deletes by value: its key is the whole row, and each tombstone deletes one row that equals it.

use serde::{Deserialize, Serialize};

use crate::{Column, Constant, Head, Table};

/// A segment that has none only adds its rows. Workers store it: a change here is a new version of their format.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect {
    pub operation: Operation,
    pub key: Key,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Adds its rows. It is linked only where none of their keys is live.
    Insert,
    /// Adds its rows in place of those with their keys.
    Upsert,
    /// Its rows are tombstones, which have only the [`Key::positions`] of the table's columns.
    Delete,
    /// Its one row has only the partition column, and deletes every row in which that is less.
    Expire,
    /// Likewise, but its rows are pairs. Each deletes the rows from its first time until before its second.
    DropPartitions,
}

/// How a change finds the row that it is about.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key {
    pub columns: Vec<KeyColumn>,
    /// A primary key. Otherwise it is the whole row, and several rows may have it.
    pub is_unique: bool,
    /// A change is ignored if its value in this column is less than that of the live row. An upsert is also ignored
    /// if it is less than that of an earlier tombstone.
    pub version: Option<KeyColumn>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyColumn {
    pub position: usize,
    /// As [`Column::missing`].
    pub missing: Option<Constant>,
}

impl Key {
    /// That of a change which was computed from the live row, and so cannot be late.
    pub fn of(table: &Table) -> Key {
        Key {
            columns: table.identity().into_iter().map(|position| KeyColumn::of(table, position)).collect(),
            is_unique: !table.primary_key.is_empty(),
            version: None,
        }
    }

    /// That of a blind change, which obeys [`Table::version_by`].
    pub fn versioned(table: &Table) -> Key {
        Key { version: table.version_by.map(|position| KeyColumn::of(table, position)), ..Key::of(table) }
    }

    /// Its columns, and then the version.
    pub fn all_columns(&self) -> impl Iterator<Item = &KeyColumn> {
        self.columns.iter().chain(&self.version)
    }

    /// Where [`Key::all_columns`] are in the table.
    pub fn positions(&self) -> impl Iterator<Item = usize> {
        self.all_columns().map(|column| column.position)
    }
}

impl KeyColumn {
    fn of(table: &Table, position: usize) -> KeyColumn {
        let Column { missing, .. } = &table.columns[position];
        KeyColumn { position, missing: missing.clone() }
    }
}

/// One segment of a link that is checked before it is made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// Among its commit's segments for the bucket.
    pub ordinal: u64,
    /// Commits that the segment's statement did not see, and that must have changed none of its rows.
    pub unseen: Option<Unseen>,
}

/// The commits to a bucket after `read`, up to and with `newest`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unseen {
    pub read: Head,
    pub newest: Head,
}

/// A failed check. Every replica finds the same, since it depends only on the parent's rows and history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Violation {
    /// An insert's key, as text, is live already.
    Duplicate(String),
    /// Another transaction has changed a row since this one read it.
    Conflict,
}
