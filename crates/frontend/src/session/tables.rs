//! CREATE TABLE and DROP TABLE.

use std::sync::Arc;

use arrow::datatypes::{FieldRef, Schema};
use berth_catalog::Snapshot;
use berth_sql::values::column_type;
use berth_types::{Code, Column, Result, Table};
use berth_writer::TableSpec;

use super::{Block, Outcome, Session, done};
use crate::rows::Rows;

/// The columns of a table that can hold such rows.
pub fn columns_for(schema: &Schema) -> Result<Vec<Column>> {
    let column = |field: &FieldRef| {
        let (name, data_type) = (field.name().clone(), field.data_type());
        let unfit = || {
            Code::Unsupported.error(format!("column {name} of type {data_type} cannot be stored: cast it"))
        };
        Ok(Column::new(&name, column_type(data_type).ok_or_else(unfit)?))
    };
    schema.fields().iter().map(column).collect()
}

pub(super) fn table_named(snapshot: &Snapshot, name: &str) -> Result<Arc<Table>> {
    let missing = || Code::UndefinedTable.error(format!("table \"{name}\" does not exist"));
    let table = &snapshot.tables.get(name).ok_or_else(missing)?.table;
    table.check_writable().map(|()| table.clone())
}

impl Session {
    /// As of now: another coordinator may just have made it, or made it again.
    pub(super) async fn table_to_write(&mut self, name: &str) -> Result<Arc<Table>> {
        table_named(&*self.snapshot().await?, name)
    }

    pub(super) async fn vacuum(&mut self, names: &[String]) -> Result<Outcome> {
        if self.block() != Block::Implicit || self.holds_resources() {
            return Err(Code::ActiveTransaction.error("VACUUM cannot run inside a transaction block"));
        }
        let snapshot = self.frontend.coordinator.catalog().latest().await?;
        let mut tables =
            names.iter().map(|name| Ok(table_named(&snapshot, name)?.id)).collect::<Result<Vec<_>>>()?;
        if names.is_empty() {
            tables
                .extend(snapshot.tables.values().filter(|state| state.rows > 0).map(|state| state.table.id));
        }
        drop(snapshot);
        self.frontend.coordinator.controller().vacuum(&tables).await.map(|()| done("VACUUM"))
    }

    /// None if it was there already.
    pub(super) async fn create_table(
        &mut self,
        spec: &TableSpec,
        if_not_exists: bool,
    ) -> Result<Option<Arc<Table>>> {
        match self.writes().create_table(spec).await {
            Ok((table, notices)) => {
                self.notices.extend(notices);
                if if_not_exists {
                    self.writes().make_optional(table.id);
                }
                Ok(Some(table))
            }
            Err(error) if error.code == Code::DuplicateTable && if_not_exists => {
                self.notices.push(format!("table \"{}\" already exists, skipping", spec.name));
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    pub(super) async fn create_table_as(
        &mut self,
        mut spec: TableSpec,
        if_not_exists: bool,
        mut rows: Rows,
    ) -> Result<Outcome> {
        spec.columns = columns_for(&rows.schema)?;
        let Some(table) = self.create_table(&spec, if_not_exists).await? else {
            return Ok(done("CREATE TABLE AS"));
        };
        let mut count = 0;
        while let Some(batch) = rows.next(u64::MAX).await? {
            count += batch.num_rows() as u64;
            let batch = self.stored(&table, batch.columns())?;
            self.writes().append(&table, batch).await?;
        }
        Ok(Outcome::Done { tag: "SELECT", rows: Some(count) })
    }

    pub(super) async fn drop_tables(
        &mut self,
        names: &[String],
        if_exists: bool,
        cascade: bool,
        purge: bool,
    ) -> Result<Outcome> {
        for name in names {
            let table = match self.table_to_write(name).await {
                Err(error) if error.code == Code::UndefinedTable && if_exists => {
                    self.notices.push(format!("table \"{name}\" does not exist, skipping"));
                    continue;
                }
                Err(error) if error.code == Code::WrongObjectType => {
                    return Err(error
                        .code
                        .error(format!("\"{name}\" is not a table: use DROP MATERIALIZED VIEW")));
                }
                found => found?,
            };
            self.drop_views_of(&table, cascade)?;
            if !purge {
                self.writes().recycle(table.id);
            }
            self.writes().drop_table(table.id);
        }
        Ok(done("DROP TABLE"))
    }
}
