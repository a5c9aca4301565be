//! Materialized views. Creating one only records it: workers build its rollup in the background, and until then
//! queries compute the same from the rows.

use std::sync::Arc;

use berth_catalog::Snapshot;
use berth_types::{Code, Result, Table};
use berth_writer::TableSpec;

use super::tables::columns_for;
use super::{Outcome, Session, done};
use crate::sql::ViewStatement;

/// Each is tried for every query of its table that is planned, and is built by every replica.
const VIEWS_OF_A_TABLE_MAX: usize = 64;
/// Every worker is sent every definition.
const DEFINITION_BYTES_MAX: usize = 64 << 10;

impl ViewStatement {
    pub fn tag(&self) -> &'static str {
        match self {
            ViewStatement::Create { .. } => "CREATE MATERIALIZED VIEW",
            ViewStatement::Drop { .. } => "DROP MATERIALIZED VIEW",
            ViewStatement::Refresh(_) => "REFRESH MATERIALIZED VIEW",
        }
    }
}

impl Session {
    pub(super) async fn view_statement(&mut self, statement: &ViewStatement) -> Result<Outcome> {
        let snapshot = self.frontend.coordinator.catalog().latest().await?.as_edited(self.edits())?;
        match statement {
            ViewStatement::Create { name, if_not_exists: true, .. } if snapshot.tables.contains_key(name) => {
                self.notices.push(format!("relation \"{name}\" already exists, skipping"))
            }
            ViewStatement::Create { name, columns, if_not_exists, sql } => {
                let spec = self.view_spec(name, columns, sql, &snapshot).await?;
                self.create_table(&spec, *if_not_exists).await?;
            }
            ViewStatement::Drop { names, if_exists } => {
                for name in names {
                    match view_named(name, &snapshot) {
                        Err(error) if error.code == Code::UndefinedTable && *if_exists => {
                            self.notices.push(format!("{error}, skipping"))
                        }
                        found => self.writes().drop_table(found?.id),
                    }
                }
            }
            ViewStatement::Refresh(name) => _ = view_named(name, &snapshot)?,
        }
        Ok(done(statement.tag()))
    }

    async fn view_spec(
        &self,
        name: &str,
        names: &[String],
        sql: &str,
        snapshot: &Snapshot,
    ) -> Result<TableSpec> {
        if sql.len() > DEFINITION_BYTES_MAX {
            return Err(Code::TooComplex.error("a materialized view's query may have 64 KiB"));
        }
        let coordinator = &self.frontend.coordinator;
        let (view, description) =
            coordinator.define_view(&self.login.name, sql, &self.settings.query, self.edits()).await?;
        let fact = &view.fact_table().name;
        if snapshot.views_of(fact).len() >= VIEWS_OF_A_TABLE_MAX {
            return Err(Code::TooComplex.error(format!(
                "table \"{fact}\" has {VIEWS_OF_A_TABLE_MAX} materialized views: drop one first"
            )));
        }
        let mut columns = columns_for(&description.schema)?;
        if names.len() > columns.len() {
            return Err(Code::Syntax.error("too many column names were specified"));
        }
        columns.iter_mut().zip(names).for_each(|(column, name)| column.name = name.clone());
        Ok(TableSpec {
            name: name.to_owned(),
            columns,
            replicated: true,
            view: Some(view),
            ..TableSpec::default()
        })
    }

    /// Before `table` is dropped: drops the views that read it, or else fails if there are any.
    pub(super) fn drop_views_of(&mut self, table: &Table, cascade: bool) -> Result<()> {
        let snapshot = self.frontend.coordinator.catalog().cached().as_edited(self.edits())?;
        for (view, _) in snapshot.views().filter(|(_, view)| view.reads(&table.name)) {
            if !cascade {
                return Err(Code::DependentObjects.error(format!(
                    "cannot drop table \"{}\", because materialized view \"{}\" depends on it: use DROP ... CASCADE",
                    table.name, view.name
                )));
            }
            self.notices.push(format!("drop cascades to materialized view \"{}\"", view.name));
            self.writes().drop_table(view.id);
        }
        Ok(())
    }
}

fn view_named<'a>(name: &str, snapshot: &'a Snapshot) -> Result<&'a Arc<Table>> {
    match snapshot.tables.get(name) {
        Some(state) if state.table.view.is_some() => Ok(&state.table),
        Some(_) => Err(Code::WrongObjectType.error(format!("\"{name}\" is not a materialized view"))),
        None => Err(Code::UndefinedTable.error(format!("materialized view \"{name}\" does not exist"))),
    }
}
