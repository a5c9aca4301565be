//! What the catalog keeps of a materialized view.
//!
//! A view has no rows of its own. It has a *rollup*: the rows of its *fact table*, filtered and grouped, which each
//! replica keeps for each of its large segments. `planner/src/views` says what a rollup holds.

use serde::{Deserialize, Serialize};

use super::Table;
use crate::{Binding, Code, Column, Error, Name, Result};

/// A materialized view's definition.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub sql: String,
    /// That of the session which created it.
    pub time_zone: String,
    /// Its fact table, and then the others that it reads.
    pub sources: Vec<ViewSource>,
    /// Read them by [`View::bindings`].
    #[serde(default)]
    pub bindings: Vec<Binding>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSource {
    /// As it was when the view was created, so that the SQL keeps its meaning when columns are added. It stands for
    /// whichever table has its name.
    pub table: Table,
    /// The positions of the columns that the view reads.
    pub columns: Vec<usize>,
}

/// Names what a rollup holds: a digest of its filters, keys and measures, and of how the columns in them are read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RollupId(pub u128);

impl View {
    /// One from before there were schemas has kept none, and names its tables as they are called.
    pub fn bindings(&self) -> Vec<Binding> {
        let in_public = |ViewSource { table, .. }: &ViewSource| {
            [Name::bare(&table.name), table.full_name()]
                .map(|written| Binding { written, key: table.name.clone() })
        };
        if self.bindings.is_empty() {
            self.sources.iter().flat_map(in_public).collect()
        } else {
            self.bindings.clone()
        }
    }

    /// Earlier builds let a column that a view reads become another type that is stored alike. This is the view with
    /// the types of the tables that `now` finds by their keys.
    pub fn with_present_types<'a>(&self, now: impl Fn(&str) -> Option<&'a Table>) -> View {
        let mut view = self.clone();
        for ViewSource { table, .. } in &mut view.sources {
            let present = now(&table.name).into_iter().flat_map(|table| &table.columns);
            for (then, now) in
                table.columns.iter_mut().zip(present).filter(|(then, now)| then.kind == now.kind)
            {
                (then.textual, then.modifier) = (now.textual, now.modifier);
            }
        }
        view
    }

    pub fn fact_table(&self) -> &Table {
        &self.sources[0].table
    }

    pub fn reads(&self, table: &str) -> bool {
        self.sources.iter().any(|source| source.table.name == table)
    }
}

impl Table {
    /// This materialized view without the defaults of the columns that `source` has dropped, if it has kept any.
    pub fn without_dropped_defaults_of(&self, source: &Table) -> Option<Table> {
        let has_any = |then: &Table| then.name == source.name && then.has_dropped_defaults(source);
        let mut view =
            View::clone(self.view.as_ref().filter(|it| it.sources.iter().any(|it| has_any(&it.table)))?);
        for ViewSource { table, .. } in view.sources.iter_mut().filter(|it| has_any(&it.table)) {
            *table = table.without_dropped_defaults(source);
        }
        Some(Table { view: Some(view.into()), ..self.clone() })
    }

    /// Fails if it is a view.
    pub fn check_writable(&self) -> Result<()> {
        match self.view {
            None if self.plain_view.is_some() => Err(Code::Unsupported
                .error(format!("changing the view \"{}\" is not supported: name its table", self.name))),
            None => Ok(()),
            Some(_) => Err(Code::WrongObjectType
                .error(format!("cannot change materialized view \"{}\": it follows its tables", self.name))),
        }
    }
}

impl ViewSource {
    /// Fails unless `now` has all that the view called `view` reads.
    pub fn check(&self, view: &str, now: Option<&Table>) -> Result<()> {
        let Some(now) = now.filter(|now| now.view.is_none() && now.name == self.table.name) else {
            return Err(depends(view, format!("table \"{}\"", self.table.name)));
        };
        self.check_columns(view, now, |now, then| {
            !now.is_dropped && (&now.name, now.kind) == (&then.name, then.kind)
        })
    }

    /// Fails if `now` is stored as the source was, but is a plain view, which has no rows, or has a column of another type.
    pub fn check_types(&self, view: &str, now: &Table) -> Result<()> {
        if now.plain_view.is_some() {
            return Err(depends(view, format!("table \"{}\"", self.table.name)));
        }
        self.check_columns(view, now, |now, then| {
            (now.textual, now.modifier) == (then.textual, then.modifier)
        })
    }

    fn check_columns(&self, view: &str, now: &Table, is_kept: fn(&Column, &Column) -> bool) -> Result<()> {
        for &position in &self.columns {
            let then = &self.table.columns[position];
            if !now.columns.get(position).is_some_and(|now| is_kept(now, then)) {
                return Err(depends(
                    view,
                    format!("column \"{}\" of table \"{}\"", then.name, self.table.name),
                ));
            }
        }
        Ok(())
    }
}

fn depends(view: &str, what: String) -> Error {
    Code::DependentObjects.error(format!(
        "materialized view \"{view}\" depends on {what}, which cannot be dropped, renamed or changed: drop the view first"
    ))
}
