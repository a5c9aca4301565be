//! DataFusion's session, with this crate's types, functions and rules in place of its own.

use std::sync::{Arc, LazyLock};

use berth_types::UTC;
use datafusion::config::{ConfigOptions, Dialect};
use datafusion::error::Result;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::object_store::{DefaultObjectStoreRegistry, ObjectStoreRegistry, ObjectStoreUrl};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::Analyzer;
use datafusion::prelude::SessionConfig;

use crate::functions;
use crate::rules::{bounding, checks, optimiser, session_zone, zoned_frames};

/// The session in which every statement is optimised.
pub static SESSION: LazyLock<SessionState> = LazyLock::new(|| {
    let mut session = builder().build();
    session.mark_start_execution();
    session
});

pub static CONFIG: LazyLock<SessionConfig> = LazyLock::new(|| {
    let mut config = SessionConfig::new().with_default_catalog_and_schema("berth", "public");
    let options = config.options_mut();
    options.sql_parser.dialect = Dialect::PostgreSQL;
    options.sql_parser.parse_float_as_decimal = true;
    // Would save the sorts of subqueries, which was not measured. Never turn it on: queries rely on that
    // order, and `drop_unseen_sorts` drops those that none can see. See
    // journal/bugs/d14_subqueries_order_and_random.md.
    options.sql_parser.enable_subquery_sort_elimination = false;
    options.execution.time_zone = Some(UTC.into());
    // Parallelism comes from instances and drivers.
    options.execution.target_partitions = 1;
    options.execution.planning_concurrency = 1;
    config
});

fn builder() -> SessionStateBuilder {
    let mut analyser = Analyzer::new().rules;
    analyser.push(Arc::new(session_zone::SessionZone));
    analyser.push(Arc::new(checks::Checks));
    analyser.push(Arc::new(bounding::Bounds));
    analyser.push(Arc::new(zoned_frames::ZonedFrames));

    // Unlike `with_default_features`, this leaves out file formats, table factories and functions of lambdas.
    SessionStateBuilder::new()
        .with_config(CONFIG.clone())
        .with_runtime_env(Arc::new(runtime().expect("it needs no resources")))
        .with_expr_planners(SessionStateDefaults::default_expr_planners())
        .with_scalar_functions(functions::scalar_functions())
        .with_aggregate_functions(functions::aggregate_functions())
        .with_window_functions(functions::window_functions())
        .with_table_function_list(SessionStateDefaults::default_table_functions())
        .with_analyzer_rules(analyser)
        .with_optimizer_rules(optimiser::rules())
}

/// A runtime with no object store, so that no plan can name a file.
fn runtime() -> Result<RuntimeEnv> {
    let stores = DefaultObjectStoreRegistry::new();
    stores.deregister_store(ObjectStoreUrl::local_filesystem().as_ref())?;
    RuntimeEnvBuilder::new()
        .with_object_store_registry(Arc::new(stores))
        .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled))
        .build()
}

pub(crate) fn analyse(plan: LogicalPlan, config: &ConfigOptions) -> Result<LogicalPlan> {
    SESSION.analyzer().execute_and_check(plan, config, |_, _| {})
}
