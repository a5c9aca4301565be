//! Indexes. Creating one only records it: workers build it in the background, and until then queries read the rows.

use std::sync::Arc;

use berth_catalog::free_name;
use berth_types::{Code, Index, Name, Result, Table};

use super::{Outcome, Session, check_new_name, done};
use crate::sql::IndexStatement;

/// Every replica builds each, and every worker is sent every definition.
const INDEXES_OF_A_TABLE_MAX: usize = 64;
/// As in PostgreSQL.
const COLUMNS_OF_AN_INDEX_MAX: usize = 32;
/// Of a name that is made up. With a number after it, it must still be one that a dump may give.
const STEM_BYTES_MAX: usize = 1000;

impl IndexStatement {
    pub fn tag(&self) -> &'static str {
        match self {
            IndexStatement::Create { .. } => "CREATE INDEX",
            IndexStatement::Drop { .. } => "DROP INDEX",
        }
    }
}

impl Session {
    pub(super) async fn index_statement(&mut self, statement: &IndexStatement) -> Result<Outcome> {
        match statement {
            IndexStatement::Create { name, if_not_exists, table, columns } => {
                self.create_index(name.as_deref(), *if_not_exists, table, columns).await?
            }
            IndexStatement::Drop { names, if_exists } => {
                for name in names {
                    self.drop_index(name, *if_exists).await?;
                }
            }
        }
        Ok(done(statement.tag()))
    }

    async fn create_index(
        &mut self,
        name: Option<&str>,
        if_not_exists: bool,
        table: &Name,
        columns: &[String],
    ) -> Result<()> {
        let (before, snapshot) = (self.table_to_write(table).await?, self.newest().await?);
        self.check(&snapshot, |rights| rights.check_owner(&before))?;
        if columns.len() > COLUMNS_OF_AN_INDEX_MAX {
            let message = format!("cannot use more than {COLUMNS_OF_AN_INDEX_MAX} columns in an index");
            return Err(Code::TooComplex.error(message));
        }
        let position = |column: &String| {
            before
                .position(column)
                .ok_or_else(|| Code::UndefinedColumn.error(format!("column \"{column}\" does not exist")))
        };
        let positions = columns.iter().map(position).collect::<Result<_>>()?;
        let check_free = |name: &str| snapshot.check_name_is_free(before.schema_name(), name);
        let name = match name {
            Some(name) if let Err(taken) = check_free(name) => return self.skip_if(if_not_exists, taken),
            Some(name) => check_new_name(name).map(|()| name.to_owned())?,
            None => {
                let stem = format!("{}_{}_idx", table.table, columns.join("_"));
                free_name(&stem[..stem.floor_char_boundary(STEM_BYTES_MAX)], |name| check_free(name).is_err())
            }
        };
        if before.indexes.len() >= INDEXES_OF_A_TABLE_MAX {
            return Err(Code::TooComplex
                .error(format!("table \"{table}\" has {INDEXES_OF_A_TABLE_MAX} indexes: drop one first")));
        }
        let mut after = Table::clone(&before);
        after.indexes.push(Index { name, columns: positions });
        self.writes().alter_table(before, Arc::new(after));
        Ok(())
    }

    async fn drop_index(&mut self, name: &Name, if_exists: bool) -> Result<()> {
        let snapshot = self.newest().await?;
        let path = self.settings.query.search_path().clone();
        let Some(before) =
            path.schemas_for(name).find_map(|schema| snapshot.tables_with_index(schema, &name.table).next())
        else {
            if path.find(name, &snapshot.tables).is_some() {
                return Err(Code::WrongObjectType.error(format!("\"{name}\" is not an index")));
            }
            return self
                .skip_if(if_exists, Code::UndefinedObject.error(format!("index \"{name}\" does not exist")));
        };
        let mut after = Table::clone(before);
        after.indexes.retain(|index| index.name != name.table);
        self.writes().alter_table(before.clone(), Arc::new(after));
        Ok(())
    }

    fn skip_if(&mut self, may_skip: bool, error: berth_types::Error) -> Result<()> {
        may_skip.then(|| self.notices.push(format!("{error}, skipping"))).ok_or(error)
    }
}
