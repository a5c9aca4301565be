//! Queries that read only `system`, `pg_catalog` and `information_schema`. They run here, in DataFusion, and
//! skip admission: an operator must be able to look at a cluster that is overloaded.

mod emptiness;
mod facts;
mod functions;
mod rewrite;
mod tables;
mod type_names;

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{Field, Schema, SchemaRef};
use berth_catalog::Edit;
use berth_coordinator::{Charge, Coordinator};
use berth_engine::error;
use berth_plan::{Code, Error, Result};
use berth_planner::Description;
use datafusion::common::TableReference;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::SQLOptions;
use datafusion::scalar::ScalarValue;
use datafusion::sql::parser::Statement;
use futures::TryStreamExt;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::rows::Rows;
use crate::settings::Settings;
use crate::skim;
use crate::users::Login;

pub use facts::{DATABASE, Relation, relations};

const QUERIES_AT_ONCE_MAX: usize = 4;
/// For the wait for a turn, and again for the run.
const DURATION_MAX: Duration = Duration::from_secs(20);
/// For a query's operators, and again for its result.
const BYTES_MAX: usize = 256 << 20;

pub struct Introspection {
    coordinator: Arc<Coordinator>,
    users: Vec<Login>,
    turns: Arc<Semaphore>,
}

/// Whether a query with this word in it may read these tables, or call their functions.
pub fn knows_word(word: &str) -> bool {
    word.get(..3).is_some_and(|start| start.eq_ignore_ascii_case("pg_"))
        || ["system", "information_schema", "regclass", "regtype"]
            .iter()
            .any(|own| own.eq_ignore_ascii_case(word))
        || functions::exists(word)
}

pub fn has_table(table: &TableReference) -> bool {
    match table.schema() {
        Some(schema) => ["system", "pg_catalog", "information_schema"].contains(&schema),
        None => tables::in_pg_catalog(table.table()),
    }
}

pub fn is_table_function(table: &TableReference) -> bool {
    ["generate_series", "range", "unnest", "pg_get_keywords"].contains(&table.table())
}

impl Introspection {
    pub fn new(coordinator: Arc<Coordinator>, mut users: Vec<Login>) -> Introspection {
        users.sort_by(|left, right| left.name.cmp(&right.name));
        Introspection { coordinator, users, turns: Arc::new(Semaphore::new(QUERIES_AT_ONCE_MAX)) }
    }

    pub async fn describe(
        &self,
        sql: &str,
        login: &Login,
        settings: &Settings,
        edits: &[Edit],
    ) -> Result<Description> {
        let describe = async |state: SessionState, plan: LogicalPlan| {
            let parameters = berth_planner::parameter_types(&plan).map_err(error)?;
            let plan = berth_engine::follow_numbers(plan).map_err(error)?;
            let coerced = state.analyzer().execute_and_check(plan.clone(), state.config_options(), |_, _| {});
            Ok(Description { parameters, schema: with_plain_names(coerced.unwrap_or(plan).schema().inner()) })
        };
        self.with_plan(sql, login, settings, edits, describe).await
    }

    pub async fn query(
        &self,
        sql: &str,
        parameters: &[ScalarValue],
        login: &Login,
        settings: &Settings,
        edits: &[Edit],
    ) -> Result<Rows> {
        let (parameters, charge) = (parameters.to_vec(), self.coordinator.quota(&login.name).empty_charge());
        let run = async |state, plan: LogicalPlan| {
            let plan = plan.with_param_values(parameters).and_then(berth_engine::follow_numbers);
            collect(&state, &plan.map_err(error)?, charge).await
        };
        self.with_plan(sql, login, settings, edits, run).await
    }

    /// Plans the query, and gives the plan to `then`.
    async fn with_plan<T: Send + 'static>(
        &self,
        sql: &str,
        login: &Login,
        settings: &Settings,
        edits: &[Edit],
        then: impl AsyncFnOnce(SessionState, LogicalPlan) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        // A table that was just made through another coordinator must be listed.
        let lists_tables = skim::lexemes(sql)
            .filter_map(|(lexeme, _)| lexeme.name())
            .any(|name| tables::lists_tables(&name));
        let catalog = self.coordinator.catalog();
        let snapshot = if lists_tables { catalog.latest().await? } else { catalog.cached() };
        let snapshot = snapshot.as_edited(edits)?;
        let (users, login, settings) = (self.users.clone(), login.clone(), settings.clone());
        let coordinator = self.coordinator.clone();
        let work = async move |mut statement| {
            let facts = Arc::new(facts::Facts { relations: relations(&snapshot), users, login, settings });
            let state = tables::state(&facts).map_err(Error::internal)?;
            rewrite::rewrite(&mut statement, &state);
            for table in state.resolve_table_references(&statement).map_err(error)? {
                tables::provide(&state, &table, &facts, &coordinator).await?;
            }
            let plan = state.statement_to_plan(statement).await.map_err(error)?;
            berth_planner::check_size(&plan).map_err(error)?;
            let only_queries =
                SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
            only_queries.verify_plan(&plan).map_err(error)?;
            then(state, plan).await
        };
        self.in_turn(sql, work).await
    }

    /// Waits for a turn, and then parses `sql` and runs `work` on a blocking thread.
    async fn in_turn<T: Send + 'static>(
        &self,
        sql: &str,
        work: impl AsyncFnOnce(Statement) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let sql = sql.to_owned();
        let busy =
            |_| Code::Busy.error("too many queries on system tables are running: try again in a few seconds");
        let turn = timeout(DURATION_MAX, self.turns.clone().acquire_owned())
            .await
            .map_err(busy)?
            .map_err(Error::internal)?;
        let cancel = CancellationToken::new();
        let _stop_when_dropped = cancel.clone().drop_guard();
        let blocking = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            berth_planner::with_statement(&rewrite::with_plain_operators(&sql), |statement| {
                let outcome = Handle::current().block_on(cancel.run_until_cancelled(work(statement)));
                outcome.unwrap_or_else(|| Err(Code::Cancelled.error("nobody waits for the answer")))
            })
        });
        let too_long = |_| {
            Code::Cancelled.error(format!("a query on system tables may run for {DURATION_MAX:?} at most"))
        };
        timeout(DURATION_MAX, blocking).await.map_err(too_long)?.map_err(Error::internal)?
    }
}

fn with_plain_names(schema: &Schema) -> SchemaRef {
    let plain = |field: &Arc<Field>| {
        Field::new(field.name().trim_end_matches(rewrite::REPEATED), field.data_type().clone(), true)
    };
    Arc::new(Schema::new(schema.fields().iter().map(plain).collect::<Vec<_>>()))
}

/// All of it, so that a slow client does not keep a turn.
async fn collect(state: &SessionState, plan: &LogicalPlan, mut charge: Charge) -> Result<Rows> {
    let plan = state.create_physical_plan(plan).await.map_err(error)?;
    let mut stream = execute_stream(plan, state.task_ctx()).map_err(error)?;
    let mut batches = Vec::new();
    while let Some(batch) = stream.try_next().await.map_err(error)? {
        charge.grow(size_of_val(&batch) + batch.get_array_memory_size())?;
        if charge.bytes() > BYTES_MAX {
            return Err(Code::OutOfMemory.error("a result from system tables may take 256 MiB at most"));
        }
        batches.push(batch);
    }
    Ok(Rows::held(with_plain_names(&stream.schema()), batches, charge))
}
