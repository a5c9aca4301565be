//! Queries that read only `system`, `pg_catalog` and `information_schema`. They run here, in DataFusion, and
//! skip admission: an operator must be able to look at a cluster that is overloaded.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_coordinator::{Coordinator, system_schema};
use berth_plan::{Code, Error, Result};
use berth_planner::Description;
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemTable, MemoryCatalogProvider, MemoryCatalogProviderList,
    MemorySchemaProvider, SchemaProvider,
};
use datafusion::common::TableReference;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::scalar::ScalarValue;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::rows::Rows;
use crate::session::Settings;
use crate::sql::relations;
use crate::users::Login;

const MOST_AT_ONCE: usize = 4;
/// For a query's operators, and again for its result.
const MOST_BYTES: usize = 256 << 20;

pub struct Local {
    coordinator: Arc<Coordinator>,
    turns: Arc<Semaphore>,
}

/// Whether a query with this word in it may be one for here.
pub fn knows_word(word: &str) -> bool {
    word.eq_ignore_ascii_case("system")
}

pub fn has_table(table: &TableReference) -> bool {
    table.schema() == Some("system")
}

pub fn is_table_function(table: &TableReference) -> bool {
    table.schema().is_none() && ["generate_series", "range", "unnest"].contains(&table.table())
}

impl Local {
    pub fn new(coordinator: Arc<Coordinator>, _: Vec<Login>) -> Local {
        Local { coordinator, turns: Arc::new(Semaphore::new(MOST_AT_ONCE)) }
    }

    pub async fn describe(&self, sql: &str, login: &Login, _: &Settings) -> Result<Description> {
        self.with_plan(sql, login, false, async |_, plan| {
            let types = plan.get_parameter_types().map_err(berth_engine::error)?;
            let count = types.keys().filter_map(|name| name[1..].parse().ok()).max().unwrap_or(0);
            let parameters =
                (1..=count).map(|number| types.get(&format!("${number}")).cloned().flatten()).collect();
            Ok(Description { parameters, schema: plan.schema().inner().clone() })
        })
        .await
    }

    pub async fn query(
        &self,
        sql: &str,
        parameters: &[ScalarValue],
        login: &Login,
        _: &Settings,
    ) -> Result<Rows> {
        let parameters = parameters.to_vec();
        let run = async |state: SessionState, plan: LogicalPlan| {
            collect(&state, &plan.with_param_values(parameters).map_err(berth_engine::error)?).await
        };
        let (schema, batches) = self.with_plan(sql, login, true, run).await?;
        Ok(Rows::new(schema, stream::iter(batches).map(Ok).boxed()))
    }

    /// Plans the query, and gives it to `then` on a blocking thread.
    async fn with_plan<T: Send + 'static>(
        &self,
        sql: &str,
        login: &Login,
        with_rows: bool,
        then: impl AsyncFnOnce(SessionState, LogicalPlan) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let turn = self.turns.clone().acquire_owned().await.map_err(Error::internal)?;
        let (sql, login, coordinator) = (sql.to_owned(), login.clone(), self.coordinator.clone());
        let cancel = CancellationToken::new();
        let _stop_when_dropped = cancel.clone().drop_guard();
        let work = move || {
            let _turn = turn;
            tokio::runtime::Handle::current().block_on(cancel.run_until_cancelled(async {
                let system = MemorySchemaProvider::new();
                for table in relations::read_by(&sql)?.iter().filter(|table| has_table(table)) {
                    let rows = match system_schema(table.table()).filter(|_| !with_rows) {
                        Some(schema) => RecordBatch::new_empty(schema),
                        None => coordinator.system_table(table.table(), login.viewer()).await?,
                    };
                    let rows = MemTable::try_new(rows.schema(), vec![vec![rows]]).map_err(Error::internal)?;
                    system
                        .register_table(table.table().to_owned(), Arc::new(rows))
                        .map_err(Error::internal)?;
                }
                let state = state(system).map_err(Error::internal)?;
                let plan = state.create_logical_plan(&sql).await.map_err(berth_engine::error)?;
                then(state, plan).await
            }))
        };
        let outcome = tokio::task::spawn_blocking(work).await.map_err(Error::internal)?;
        outcome.expect("only dropping this future cancels the work")
    }
}

fn state(system: MemorySchemaProvider) -> datafusion::error::Result<SessionState> {
    let (catalogs, catalog) = (MemoryCatalogProviderList::new(), MemoryCatalogProvider::new());
    catalog.register_schema("system", Arc::new(system))?;
    catalogs.register_catalog("berth".to_owned(), Arc::new(catalog));
    let base = berth_engine::session();
    let runtime = RuntimeEnvBuilder::from_runtime_env(base.runtime_env())
        .with_memory_limit(MOST_BYTES, 1.0)
        .build_arc()?;
    Ok(SessionStateBuilder::new_from_existing(base)
        .with_runtime_env(runtime)
        .with_catalog_list(Arc::new(catalogs))
        .build())
}

async fn collect(state: &SessionState, plan: &LogicalPlan) -> Result<(SchemaRef, Vec<RecordBatch>)> {
    let read_only = datafusion::prelude::SQLOptions::new().with_allow_ddl(false).with_allow_dml(false);
    read_only.with_allow_statements(false).verify_plan(plan).map_err(berth_engine::error)?;
    let plan = state.create_physical_plan(plan).await.map_err(berth_engine::error)?;
    let mut stream =
        datafusion::physical_plan::execute_stream(plan, state.task_ctx()).map_err(berth_engine::error)?;
    let (mut batches, mut bytes) = (Vec::new(), 0);
    while let Some(batch) = stream.try_next().await.map_err(berth_engine::error)? {
        let columns =
            batch.columns().iter().map(|column| column.to_data().get_slice_memory_size().unwrap_or(0));
        bytes += 1024 + columns.sum::<usize>();
        if bytes > MOST_BYTES {
            return Err(Code::OutOfMemory.error("a result from system tables may take 256 MiB at most"));
        }
        batches.push(batch);
    }
    Ok((stream.schema(), batches))
}
