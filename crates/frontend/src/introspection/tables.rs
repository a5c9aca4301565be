//! The tables that such a query reads, each made only if the query names it.
//!
//! Those that describe Berth are views in `catalog.sql`. The rest of `pg_catalog` comes from
//! datafusion-pg-catalog: types and keywords with their rows, and all others empty, because Berth has no
//! triggers, sequences, extensions and so on.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, SchemaRef};
use berth_sql::parse::skim;
use berth_sql::pg_catalog::Contents;
use berth_types::{DATABASE, Error, Result};
use datafusion::catalog::view::ViewTable;
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemTable, MemoryCatalogProvider, MemoryCatalogProviderList,
    MemorySchemaProvider, TableProvider,
};
use datafusion::common::TableReference;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::planner::TypePlanner;
use datafusion::sql::sqlparser::ast;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::pg_catalog::oid_type_planner::PgOidTypePlanner;
use datafusion_pg_catalog::pg_catalog::{PG_CATALOG_TABLES, PgCatalogSchemaProvider};

use super::facts::{Facts, POSTGRES, SYSTEM_SCHEMAS};
use super::functions;

/// By schema and name.
static VIEWS: LazyLock<HashMap<(&str, &str), &str>> = LazyLock::new(|| {
    let view = |statement: &'static str| {
        let (name, query) = statement.strip_prefix("CREATE VIEW ")?.split_once(" AS")?;
        Some((name.split_once('.')?, query))
    };
    skim::statements(include_str!("catalog.sql"))
        .map(|statement| view(statement).expect("it is a view"))
        .collect()
});

pub fn contents(facts: &Facts) -> Contents {
    let has_checks = facts.settings.is_dumping();
    Contents { has_table: in_pg_catalog, is_always_empty, has_function: functions::exists, has_checks }
}

pub fn in_pg_catalog(name: &str) -> bool {
    VIEWS.contains_key(&("pg_catalog", name)) || PG_CATALOG_TABLES.contains(&name)
}

pub fn is_always_empty(name: &str) -> bool {
    VIEWS
        .get(&("pg_catalog", name))
        .map_or(PG_CATALOG_TABLES.contains(&name), |query| query.ends_with("WHERE false"))
}

/// Whether a query with this name in it depends on which tables there are.
pub fn lists_tables(name: &str) -> bool {
    let reads_them = |query: &&str| {
        ["relations", "attributes", "schemas", "dependencies", "users", "indexes"]
            .iter()
            .any(|facts| query.contains(&format!("facts.{facts}")))
    };
    ["regclass", "regnamespace", "current_schema", "current_schemas", "pg_get_viewdef", "_description", "_privilege"]
        .iter()
        .any(|end| name.ends_with(end))
        // It takes only the roles' numbers from the catalog, and is most needed when that is down.
        || name != "pg_stat_activity" && VIEWS.iter().any(|((_, view), query)| *view == name && reads_them(query))
}

/// With functions, and schemas that are still empty.
pub fn state(facts: &Arc<Facts>) -> datafusion::error::Result<SessionState> {
    let (catalogs, catalog) = (MemoryCatalogProviderList::new(), MemoryCatalogProvider::new());
    for schema in SYSTEM_SCHEMAS.iter().map(|(_, name)| *name).chain(["facts"]) {
        catalog.register_schema(schema, Arc::new(MemorySchemaProvider::new()))?;
    }
    catalogs.register_catalog(DATABASE.to_owned(), Arc::new(catalog));
    let base = berth_exec::session();
    let config = base.config().clone().with_default_catalog_and_schema(DATABASE, "pg_catalog");
    let mut state = SessionStateBuilder::new_from_existing(base)
        .with_config(config.with_create_default_catalog_and_schema(false))
        .with_catalog_list(Arc::new(catalogs))
        .with_type_planner(Arc::new(CatalogTypes))
        .build();
    state.mark_start_execution();
    berth_sql::rules::set_time_zone(state.config_mut().options_mut(), facts.settings.time_zone());
    state.register_udtf("pg_get_keywords", POSTGRES.pg_get_keywords.clone());
    for function in functions::all(facts) {
        state.register_udf(Arc::new(berth_sql::bounds::linear(function)))?;
    }
    Ok(state)
}

/// Ours, and those such as `oid` and `pg_catalog.text`.
#[derive(Debug)]
struct CatalogTypes;

impl TypePlanner for CatalogTypes {
    fn plan_type_field(&self, written: &ast::DataType) -> datafusion::error::Result<Option<FieldRef>> {
        match PgOidTypePlanner.plan_type_field(written)? {
            Some(field) if matches!(written, ast::DataType::Custom(..) | ast::DataType::Regclass) => {
                Ok(Some(field))
            }
            _ => berth_sql::typing::type_planner().plan_type_field(written),
        }
    }
}

/// Registers the table.
pub async fn provide(state: &SessionState, name: &TableReference, facts: &Facts) -> Result<()> {
    let Ok(schema) =
        state.schema_for_ref(TableReference::partial(name.schema().unwrap_or("pg_catalog"), name.table()))
    else {
        return Ok(());
    };
    let (schema_name, table) = (name.schema().unwrap_or("pg_catalog"), name.table());
    if schema.table_exist(table) {
        return Ok(());
    }
    let provider = match (schema_name, VIEWS.get(&(schema_name, table))) {
        (_, Some(query)) => {
            let query = state
                .sql_to_statement(query, &state.config_options().sql_parser.dialect)
                .map_err(Error::internal)?;
            for source in state.resolve_table_references(&query).map_err(Error::internal)? {
                Box::pin(provide(state, &source, facts)).await?;
            }
            let plan = state.statement_to_plan(query).await.map_err(Error::internal)?;
            Some(Arc::new(ViewTable::new(plan, None)) as _)
        }
        ("system", _) => facts.system_tables.get(table).cloned().map(in_memory).transpose()?,
        ("facts", _) if table == "types" => from_postgres("pg_type", state).map_err(Error::internal)?,
        ("facts", _) => facts.table(table).map(|rows| in_memory((rows.schema(), vec![rows]))).transpose()?,
        ("pg_catalog", _) => from_postgres(table, state).map_err(Error::internal)?,
        _ => None,
    };
    if let Some(provider) = provider {
        schema.register_table(table.to_owned(), provider).map_err(Error::internal)?;
    } else if !super::is_table_function(name) {
        return Err(berth_sql::reference::missing_table(name));
    }
    Ok(())
}

fn in_memory((schema, rows): (SchemaRef, Vec<RecordBatch>)) -> Result<Arc<dyn TableProvider>> {
    Ok(Arc::new(MemTable::try_new(schema, vec![rows]).map_err(Error::internal)?))
}

fn from_postgres(
    name: &str,
    state: &SessionState,
) -> datafusion::error::Result<Option<Arc<dyn TableProvider>>> {
    let all = PgCatalogSchemaProvider::try_new(
        state.catalog_list().clone(),
        POSTGRES.clone(),
        EmptyContextProvider,
    )?;
    let Some(table) = all.build_table_by_name(name)? else { return Ok(None) };
    if is_always_empty(name) {
        return Ok(Some(Arc::new(MemTable::try_new(table.schema(), vec![Vec::new()])?)));
    }
    table.try_into_table_provider().map(Some)
}
