//! The columns that an INSERT fills.

use berth_types::{Code, Result};
use datafusion::sql::planner::object_name_to_table_reference;
use datafusion::sql::sqlparser::ast::{Insert, TableObject};

use super::scope::{Resolver, exact};
use crate::ast::folded;
use crate::error;

impl Resolver<'_> {
    pub fn insert(&mut self, insert: &mut Insert) -> Result<()> {
        let (TableObject::TableName(table), Some(rows)) = (&insert.table, &mut insert.source) else {
            return Ok(());
        };
        let reference = object_name_to_table_reference(table.clone(), true).map_err(error)?;
        let schema = self.tables.get_table_source(reference).map_err(error)?.schema();
        let width = self.query(rows)?.len();
        let words = insert.columns.iter().filter_map(|name| name.0.first()?.as_ident());
        let names: Vec<String> = words.map(folded).collect();
        for (position, name) in names.iter().enumerate() {
            if schema.index_of(name).is_err() {
                return Err(
                    Code::UndefinedColumn.error(format!("column \"{name}\" of table {table} does not exist"))
                );
            }
            if names[..position].contains(name) {
                return Err(
                    Code::InvalidStatement.error(format!("column \"{name}\" specified more than once"))
                );
            }
        }
        // Without a list, the rows fill the first columns. The binder wants them to fill all.
        if names.is_empty() && width < schema.fields().len() {
            insert.columns =
                schema.fields()[..width].iter().map(|field| exact(field.name()).into()).collect();
        }
        // Only ON CONFLICT and RETURNING could use it.
        insert.table_alias = None;
        Ok(())
    }
}
