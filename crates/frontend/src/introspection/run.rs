//! The part that runs in a planner process, from nothing but the query and its [`Input`].

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use berth_coordinator::Introspector;
use berth_exec::{Memory, RunContext};
use berth_planner::Description;
use berth_protocol::coordinators::Activity;
use berth_sql::error;
use berth_sql::pg_catalog;
use berth_sql::times::Times;
use berth_types::{Code, Error, Result};
use bytes::Bytes;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::SQLOptions;
use datafusion::scalar::ScalarValue;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use super::access::{Held, RoleFacts};
use super::facts::{Facts, Namespace, Relation};
use super::tables;
use crate::settings::Settings;
use crate::users::Login;

/// For a query's operators, and again for its result.
const BYTES_MAX: usize = 256 << 20;

pub const INTROSPECTOR: Introspector = Introspector { describe, query };

/// All that a query may see.
#[derive(Serialize, Deserialize)]
pub struct Input {
    pub relations: Vec<Relation>,
    pub schemas: Vec<Namespace>,
    /// The session's own schema.
    pub temporary: Option<Arc<str>>,
    pub pid: i32,
    pub times: Times,
    pub sessions: Vec<Activity>,
    pub users: Vec<RoleFacts>,
    pub held: Option<Held>,
    pub login: Login,
    /// As SHOW gives them.
    pub settings: Vec<(String, String)>,
    /// Those that the query names, each as an Arrow stream.
    pub system_tables: Vec<(String, Bytes)>,
}

impl Input {
    fn into_facts(self) -> Result<Facts> {
        let Input {
            relations,
            schemas,
            temporary,
            pid,
            times: _,
            sessions,
            users,
            held,
            login,
            settings: shown,
            system_tables,
        } = self;
        let mut settings = Settings::new(&login, Duration::ZERO);
        for (name, value) in shown {
            if settings.get(&name)? != value {
                settings.set(&name, &value)?;
            }
        }
        settings.query.search_path_mut().temporary = temporary;
        let table = |(name, rows): (String, Bytes)| Ok((name, decode(&rows)?));
        let system_tables = system_tables.into_iter().map(table).collect::<Result<_>>()?;
        Ok(Facts {
            relations,
            schemas,
            pid,
            sessions,
            effects: Default::default(),
            users,
            held,
            login,
            settings,
            system_tables,
        })
    }
}

fn describe(runtime: &Runtime, sql: &str, input: Bytes) -> Result<Description> {
    with_plan(runtime, sql, input, async |state, plan, _| {
        let parameters = berth_sql::bind::parameter_types(&plan).map_err(error)?;
        let parameters =
            parameters.iter().map(|form| form.as_ref().map(berth_planner::Type::of_form)).collect();
        let plan = pg_catalog::typed(plan).map_err(error)?;
        let coerced = state.analyzer().execute_and_check(plan.clone(), state.config_options(), |_, _| {});
        let schema = with_plain_names(coerced.unwrap_or(plan).schema().inner());
        Ok(Description { parameters, schema, named: Vec::new() })
    })
}

/// Gives its effects, and then its rows as an Arrow stream.
fn query(runtime: &Runtime, sql: &str, parameters: Vec<ScalarValue>, input: Bytes) -> Result<Bytes> {
    with_plan(runtime, sql, input, async |state, plan, facts| {
        let plan = pg_catalog::complete(plan, &parameters).map_err(error)?;
        let plan = state.optimize(&plan).map_err(error)?;
        let mut writer = writer(&with_plain_names(plan.schema().inner()))?;
        // A cancel kills this process.
        let context = RunContext {
            memory: Memory::without_disk(BYTES_MAX).query(BYTES_MAX),
            cancel: Default::default(),
        };
        let mut stream = berth_exec::run_locally(&plan, state, &context)?;
        while let Some(batch) = stream.try_next().await? {
            writer.write(&batch).map_err(Error::internal)?;
            if writer.get_ref().len() > BYTES_MAX {
                return Err(Code::OutOfMemory.error("a result from system tables may take 256 MiB at most"));
            }
        }
        let effects = postcard::to_stdvec(&*facts.effects.lock()).map_err(Error::internal)?;
        Ok([effects, writer.into_inner().map_err(Error::internal)?].concat().into())
    })
}

/// Plans the query, and gives the plan to `then`.
fn with_plan<T>(
    runtime: &Runtime,
    sql: &str,
    input: Bytes,
    then: impl AsyncFnOnce(SessionState, LogicalPlan, &Facts) -> Result<T>,
) -> Result<T> {
    let decoded = postcard::from_bytes::<Input>(&input).map_err(Error::internal)?;
    drop(input);
    let (times, facts) = (decoded.times, Arc::new(decoded.into_facts()?));
    let work = async |mut statement| {
        let mut state = tables::state(&facts).map_err(Error::internal)?;
        state.execution_props_mut().query_execution_start_time = Some(times.transaction());
        pg_catalog::rewrite(&mut statement, &state, tables::contents(&facts), times)?;
        for table in state.resolve_table_references(&statement).map_err(error)? {
            tables::provide(&state, &table, &facts).await?;
        }
        let plan = pg_catalog::bind(statement, &mut state).await?;
        berth_sql::parse::check_size(&plan).map_err(error)?;
        let only_queries =
            SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
        only_queries.verify_plan(&plan).map_err(error)?;
        then(state, plan, &facts).await
    };
    berth_sql::parse::with_statement(sql, |statement| runtime.block_on(work(statement)))
}

fn with_plain_names(schema: &Schema) -> SchemaRef {
    let plain = |field: &Arc<Field>| {
        Field::new(berth_sql::column_name(field.name()), field.data_type().clone(), true)
    };
    Arc::new(Schema::new(schema.fields().iter().map(plain).collect::<Vec<_>>()))
}

fn writer(schema: &Schema) -> Result<StreamWriter<Vec<u8>>> {
    StreamWriter::try_new(Vec::new(), schema).map_err(Error::internal)
}

pub fn encode(rows: &RecordBatch) -> Result<Bytes> {
    let mut writer = writer(&rows.schema())?;
    writer.write(rows).map_err(Error::internal)?;
    Ok(writer.into_inner().map_err(Error::internal)?.into())
}

pub fn decode(stream: &[u8]) -> Result<(SchemaRef, Vec<RecordBatch>)> {
    let reader = StreamReader::try_new(stream, None).map_err(Error::internal)?;
    Ok((reader.schema(), reader.collect::<Result<_, _>>().map_err(Error::internal)?))
}
