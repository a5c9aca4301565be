//! What the catalog keeps of a plain view: its SQL, and what the names in that meant when it was created.
//!
//! As in PostgreSQL, a view follows a table or a column that is renamed, and its `*` gains no columns.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Code, ColumnType, Name, Result, Table};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlainView {
    pub sql: String,
    /// One for each way that `sql` names a table or a view.
    pub sources: Vec<PlainSource>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlainSource {
    pub binding: Binding,
    /// All that were visible.
    pub columns: Vec<SeenColumn>,
}

/// Which table a view's SQL means by a name.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Binding {
    pub written: Name,
    /// The table's present one.
    pub key: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SeenColumn {
    pub position: usize,
    /// As it was then.
    pub name: String,
    /// Its type, if the view may read it.
    pub read_as: Option<ColumnType>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RelationKind {
    Table,
    View,
    MaterializedView,
}

impl fmt::Display for RelationKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            RelationKind::Table => "table",
            RelationKind::View => "view",
            RelationKind::MaterializedView => "materialized view",
        })
    }
}

impl Table {
    pub fn kind(&self) -> RelationKind {
        match (&self.view, &self.plain_view) {
            (Some(_), _) => RelationKind::MaterializedView,
            (_, Some(_)) => RelationKind::View,
            _ => RelationKind::Table,
        }
    }

    /// The keys of what it reads, if it is a view of either kind.
    pub fn sources(&self) -> impl Iterator<Item = &str> {
        let plain = self.plain_view.iter().flat_map(|view| &view.sources).map(|source| &*source.binding.key);
        plain.chain(self.view.iter().flat_map(|view| &view.sources).map(|source| &*source.table.name))
    }

    /// Whether it is a view of either kind that reads this column of the table with this key.
    pub fn reads_column(&self, key: &str, position: usize) -> bool {
        let plain = self.plain_view.iter().flat_map(|view| &view.sources).filter(|it| it.binding.key == key);
        let mut materialized = self.view.iter().flat_map(|view| &view.sources);
        plain.flat_map(|it| &it.columns).any(|seen| seen.position == position && seen.read_as.is_some())
            || materialized.any(|it| it.table.name == key && it.columns.contains(&position))
    }

    /// Makes a view read under its new name what had the key `before`.
    pub fn follow_rename(&mut self, before: &str, renamed: &Table) {
        let plain = self.plain_view.iter_mut().flat_map(|view| &mut view.sources);
        let mut bindings: Vec<_> = plain.map(|source| &mut source.binding).collect();
        if let Some(view) = &mut self.view {
            view.bindings = view.bindings();
            for source in view.sources.iter_mut().filter(|source| source.table.name == before) {
                source.table.set_name(renamed.schema_name(), renamed.local_name());
            }
            bindings.extend(&mut view.bindings);
        }
        for binding in bindings.into_iter().filter(|binding| binding.key == before) {
            binding.key.clone_from(&renamed.name);
        }
    }
}

impl SeenColumn {
    /// `read_as` misses the columns of a `source` that is a view, if its query gives them other names.
    pub fn may_be_read(&self, source: &Table) -> bool {
        self.read_as.is_some() || source.kind() != RelationKind::Table
    }

    /// In words, the first of `columns` that is read and that the table with this key has lost, or that table itself.
    pub(crate) fn lacked(columns: &[SeenColumn], key: &str, now: Option<&Table>) -> Option<String> {
        let Some(now) = now else { return Some(format!("\"{key}\"")) };
        let is_intact = |seen: &&SeenColumn| {
            let now = now.columns.get(seen.position);
            now.is_some_and(|now| seen.read_as.is_none_or(|kind| now.is_visible() && now.kind == kind))
        };
        columns
            .iter()
            .find(|seen| !is_intact(seen))
            .map(|seen| format!("column \"{}\" of \"{key}\"", seen.name))
    }
}

impl PlainSource {
    /// Fails unless `now` has all that the view called `view` reads.
    pub fn check(&self, view: &str, now: Option<&Table>) -> Result<()> {
        SeenColumn::lacked(&self.columns, &self.binding.key, now).map_or(Ok(()), |what| {
            Err(Code::DependentObjects.error(format!(
                "view \"{view}\" depends on {what}, which cannot be dropped or changed: drop the view first"
            )))
        })
    }
}
