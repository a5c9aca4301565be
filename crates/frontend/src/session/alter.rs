//! ALTER TABLE, TRUNCATE and LOCK, none of which touches a row.

use std::sync::Arc;

use berth_catalog::{Privileges, check_definition_size};
use berth_sql::suffix::check_name;
use berth_types::{Code, Column, Name, RelationKind, Result, TEMPORARY, Table};
use berth_writer::Alteration;
use tokio_util::sync::CancellationToken;

use super::{Block, Outcome, Session, done};

impl Session {
    pub(super) async fn alter_table(
        &mut self,
        kind: Option<RelationKind>,
        name: &Name,
        if_exists: bool,
        alterations: &[Alteration],
        cancel: &CancellationToken,
    ) -> Result<Outcome> {
        let snapshot = self.snapshot().await?;
        let tag = match (alterations, kind) {
            ([Alteration::Comment { .. }], _) => "COMMENT",
            (_, Some(RelationKind::View)) => "ALTER VIEW",
            (_, Some(RelationKind::MaterializedView)) => "ALTER MATERIALIZED VIEW",
            _ => "ALTER TABLE",
        };
        let before = match self.relation_named(&snapshot, name, kind) {
            Err(absent) if if_exists && absent.code == Code::UndefinedTable => {
                self.notices.push(format!("{absent}, skipping"));
                return Ok(done(tag));
            }
            found => found?,
        };
        // Its edit is checked too, but the errors before that would tell of its columns.
        self.check(&snapshot, |rights| rights.check_owner(&before))?;
        if before.kind() != RelationKind::Table && !alterations.iter().all(Alteration::suits_a_view) {
            return Err(Code::WrongObjectType
                .error(format!("\"{name}\" is a {}, and can only be renamed", before.kind())));
        }
        let mut after = Table::clone(&before);
        for mut alteration in alterations.iter().cloned() {
            match &mut alteration {
                Alteration::AddColumn { column, .. } => {
                    column.missing = self.default_of_old_rows(column, cancel).await?;
                }
                Alteration::SetDefault { name, default } if let Some(position) = after.position(name) => {
                    let column = Column { default: default.clone(), ..after.columns[position].clone() };
                    self.defaults(&[&column], cancel).await?;
                }
                Alteration::SetSchema(schema) if before.is_temporary() || schema == TEMPORARY => {
                    return Err(
                        Code::Unsupported.error("cannot move objects into or out of temporary schemas")
                    );
                }
                Alteration::SetSchema(schema) => drop(self.schema_for_new(Some(schema), &snapshot)?),
                _ => {}
            }
            let width = after.columns.len();
            self.notices.extend(alteration.apply(&mut after)?);
            // At once, since a default's value can be far larger than its text.
            if after.columns.len() > width {
                check_definition_size(&after)?;
            }
        }
        // Only the new ones, so that a name from an older build can be changed.
        let names = after
            .visible_columns()
            .map(|(_, column)| &*column.name)
            .filter(|name| before.position(name).is_none());
        names.chain((after.name != before.name).then_some(&*after.name)).try_for_each(check_name)?;
        let is_renamed = after.name != before.name || matches!(alterations, [Alteration::Rename(_)]);
        if is_renamed && snapshot.tables.contains_key(&after.name) {
            return Err(Code::DuplicateTable.error(format!("table \"{}\" already exists", after.name)));
        }
        if after != *before {
            self.writes().alter_table(before, Arc::new(after));
            // So that it is this statement that fails, if a view needs what it has taken away.
            self.snapshot().await?;
        }
        Ok(done(tag))
    }

    pub(super) async fn truncate(&mut self, names: &[Name]) -> Result<Outcome> {
        for name in names {
            let table = self.table_to_fill(name, Privileges::TRUNCATE).await?;
            self.writes().truncate(table).await?;
        }
        Ok(done("TRUNCATE TABLE"))
    }

    /// Nobody waits: it is this transaction's commit that fails, if another has written to the table first.
    pub(super) async fn lock(&mut self, names: &[Name], excludes_writes: bool) -> Result<Outcome> {
        if self.block() == Block::Implicit {
            return Err(Code::NoTransaction.error("LOCK TABLE can only be used after BEGIN"));
        }
        let snapshot = self.snapshot().await?;
        for name in names {
            let table = self.relation_named(&snapshot, name, None)?;
            self.check(&snapshot, |rights| rights.check_seen(&table))?;
            if excludes_writes {
                table.check_writable()?;
                self.writes().lock_table(table.id, snapshot.version);
            }
        }
        Ok(done("LOCK TABLE"))
    }
}
