//! What Flight SQL clients browse: catalogs, schemas, tables, and what the server can do.

use arrow::array::RecordBatch;
use arrow_flight::error::FlightError;
use arrow_flight::sql::metadata::SqlInfoDataBuilder;
use arrow_flight::sql::{Command, SqlInfo, SqlSupportedTransaction};
use berth_catalog::Catalog;
use berth_types::{Code, DATABASE, Result};

use crate::introspection::{Namespace, Relation, relations, schemas};
use crate::portable::portable_schema;
use crate::users::Login;

pub async fn list(command: Command, catalog: &Catalog, login: &Login) -> Result<RecordBatch> {
    let (schemas, relations) = match command {
        Command::CommandGetTables(_) | Command::CommandGetDbSchemas(_) => {
            let snapshot = catalog.latest().await?.as_seen_by(login.principal.as_ref())?;
            (schemas(&snapshot, None), relations(&snapshot, None, true))
        }
        _ => Default::default(),
    };
    build(command, &schemas, &relations).map_err(|error| Code::InvalidStatement.error(error.to_string()))
}

fn build(
    command: Command,
    schemas: &[Namespace],
    relations: &[Relation],
) -> Result<RecordBatch, FlightError> {
    match command {
        Command::CommandGetCatalogs(command) => {
            let mut rows = command.into_builder();
            rows.append(DATABASE);
            rows.build()
        }
        Command::CommandGetDbSchemas(command) => {
            let mut rows = command.into_builder();
            let listed = schemas
                .iter()
                .filter(|schema| !["pg_catalog", "information_schema"].contains(&&*schema.name));
            listed.for_each(|schema| rows.append(DATABASE, &schema.name));
            rows.build()
        }
        Command::CommandGetTableTypes(command) => {
            let mut rows = command.into_builder();
            ["TABLE", "VIEW"].into_iter().for_each(|kind| rows.append(kind));
            rows.build()
        }
        Command::CommandGetTables(command) => {
            let mut rows = command.into_builder();
            for relation @ Relation { schema, name, columns, .. } in relations {
                let kind = if relation.is_table() { "TABLE" } else { "VIEW" };
                rows.append(DATABASE, schema, name, kind, &portable_schema(columns))?;
            }
            rows.build()
        }
        Command::CommandGetSqlInfo(command) => {
            let mut info = SqlInfoDataBuilder::new();
            info.append(SqlInfo::FlightSqlServerName, "Berth");
            info.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
            info.append(SqlInfo::FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
            info.append(SqlInfo::FlightSqlServerReadOnly, false);
            info.append(SqlInfo::FlightSqlServerSql, true);
            info.append(SqlInfo::FlightSqlServerSubstrait, false);
            info.append(SqlInfo::FlightSqlServerTransaction, SqlSupportedTransaction::None as i32);
            info.append(SqlInfo::FlightSqlServerBulkIngestion, true);
            info.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
            command.into_builder(&info.build()?).build()
        }
        other => Err(FlightError::NotYetImplemented(other.type_url().to_owned())),
    }
}
