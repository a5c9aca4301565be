//! ALTER TABLE, TRUNCATE and LOCK, none of which touches a row, and the values of columns' defaults.

use std::sync::Arc;

use berth_coordinator::Mode;
use berth_sql::ast::sql_type;
use berth_sql::session::calls_volatile;
use berth_types::{Code, Column, Constant, Error, Result, Table};
use berth_writer::Alteration;
use tokio_util::sync::CancellationToken;

use super::tables::table_named;
use super::{Block, Outcome, Session, done};
use crate::copy::convert;
use crate::sql::{Query, Reads};

impl Session {
    pub(super) async fn alter_table(
        &mut self,
        name: &str,
        if_exists: bool,
        alterations: &[Alteration],
        cancel: &CancellationToken,
    ) -> Result<Outcome> {
        let snapshot = self.snapshot().await?;
        if if_exists && !snapshot.tables.contains_key(name) {
            self.notices.push(format!("table \"{name}\" does not exist, skipping"));
            return Ok(done("ALTER TABLE"));
        }
        let before = table_named(&snapshot, name)?;
        let mut after = Table::clone(&before);
        for mut alteration in alterations.iter().cloned() {
            match &mut alteration {
                Alteration::AddColumn { column, .. } => {
                    check_constant(column, "ADD COLUMN")?;
                    column.missing = self.defaults(&[column], cancel).await?.remove(0);
                }
                Alteration::SetDefault { name, default } if let Some(position) = after.position(name) => {
                    let column = Column { default: default.clone(), ..after.columns[position].clone() };
                    self.defaults(&[&column], cancel).await?;
                }
                Alteration::Rename(name) if snapshot.tables.contains_key(name) => {
                    return Err(Code::DuplicateTable.error(format!("table \"{name}\" already exists")));
                }
                _ => {}
            }
            self.notices.extend(alteration.apply(&mut after)?);
        }
        if after != *before {
            self.writes().alter_table(before, Arc::new(after));
            // So that it is this statement that fails, if a view needs what it has taken away.
            self.snapshot().await?;
        }
        Ok(done("ALTER TABLE"))
    }

    pub(super) async fn truncate(&mut self, names: &[String]) -> Result<Outcome> {
        for name in names {
            let table = self.table_to_write(name).await?;
            self.writes().truncate(table).await?;
        }
        Ok(done("TRUNCATE TABLE"))
    }

    /// Nobody waits: it is this transaction's commit that fails, if another has written to the table first.
    pub(super) async fn lock(&mut self, names: &[String], excludes_writes: bool) -> Result<Outcome> {
        if self.block() == Block::Implicit {
            return Err(Code::NoTransaction.error("LOCK TABLE can only be used after BEGIN"));
        }
        let snapshot = self.snapshot().await?;
        for name in names {
            let table = table_named(&snapshot, name)?;
            if excludes_writes {
                self.writes().lock_table(table.id, snapshot.version);
            }
        }
        Ok(done("LOCK TABLE"))
    }

    /// The value of each column's default, as of now. `None` is NULL.
    pub(super) async fn defaults(
        &mut self,
        columns: &[&Column],
        cancel: &CancellationToken,
    ) -> Result<Vec<Option<Constant>>> {
        if columns.iter().all(|column| column.default.is_none()) {
            return Ok(vec![None; columns.len()]);
        }
        let value = |column: &&Column| {
            format!("CAST(({}) AS {})", column.default.as_deref().unwrap_or("NULL"), sql_type(column.kind))
        };
        let text = format!("SELECT {}", columns.iter().map(value).collect::<Vec<_>>().join(", "));
        let mut rows = self.rows(&Query { text, reads: Reads::Tables, mode: Mode::Run }, &[], cancel).await?;
        let row = rows.next(u64::MAX).await?.filter(|row| row.num_rows() == 1);
        let row = row.ok_or_else(|| Code::Unsupported.error("a DEFAULT must give exactly one value"))?;
        let constant = |(values, column): (_, &&Column)| {
            let stored = convert(values, &Column::new("", column.kind), self.settings.time_zone());
            Constant::first_of(&stored.map_err(|misfit| Error::at(misfit.error, &column.name))?)
        };
        row.columns().iter().zip(columns).map(constant).collect()
    }
}

/// For a `statement` that computes a default once, for all rows.
pub(super) fn check_constant(column: &Column, statement: &str) -> Result<()> {
    match column.default.as_deref().filter(|default| calls_volatile(default)) {
        Some(default) => Err(Code::Unsupported.error(format!(
            "{statement} does not support the default of \"{}\", as {default} differs from row to row",
            column.name
        ))),
        None => Ok(()),
    }
}
