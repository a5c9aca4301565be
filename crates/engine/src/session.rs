//! The one DataFusion session of a process.

use std::sync::{Arc, LazyLock};

use berth_plan::UTC;
use datafusion::config::Dialect;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::object_store::{DefaultObjectStoreRegistry, ObjectStoreRegistry, ObjectStoreUrl};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults, TaskContext};
use datafusion::prelude::SessionConfig;

pub(crate) static SESSION: LazyLock<SessionState> = LazyLock::new(|| {
    // Unlike `with_default_features`, this leaves out file formats and table factories.
    crate::postgres::install(SessionStateBuilder::new())
        .with_config(CONFIG.clone())
        .with_runtime_env(Arc::new(runtime(DiskManagerMode::Disabled).expect("it needs no resources")))
        .with_higher_order_functions(SessionStateDefaults::default_higher_order_functions())
        .with_table_function_list(SessionStateDefaults::default_table_functions())
        .with_physical_optimizer_rules(crate::one_partition::rules())
        .build()
});

pub(crate) static CONFIG: LazyLock<SessionConfig> = LazyLock::new(|| {
    let mut config = SessionConfig::new().with_default_catalog_and_schema("berth", "public");
    let options = config.options_mut();
    options.sql_parser.dialect = Dialect::PostgreSQL;
    options.sql_parser.parse_float_as_decimal = true;
    options.sql_parser.enable_subquery_sort_elimination = false;
    options.execution.time_zone = Some(UTC.into());
    // Parallelism comes from instances and lanes.
    options.execution.target_partitions = 1;
    options.execution.planning_concurrency = 1;
    // The default of 10 MB is taken by every sort, however few its rows.
    options.execution.sort_spill_reservation_bytes = 1 << 20;
    // Dynamic filters are state shared between operators, which encoding does not keep.
    options.optimizer.enable_dynamic_filter_pushdown = false;
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    options.optimizer.enable_topk_dynamic_filter_pushdown = false;
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    config
});

/// A session in which `now()` is the time of this call. Its catalog is shared by the whole process.
pub fn session() -> SessionState {
    let mut session = SESSION.clone();
    session.mark_start_execution();
    session
}

/// Functions were looked up when the plan was decoded, so a task needs none.
pub(crate) fn task(config: SessionConfig, runtime: Arc<RuntimeEnv>) -> Arc<TaskContext> {
    let (scalar, higher_order, aggregate, window) = Default::default();
    Arc::new(TaskContext::new(None, String::new(), config, scalar, higher_order, aggregate, window, runtime))
}

/// A runtime with no object store, so that no plan can name a file.
pub(crate) fn runtime(spill: DiskManagerMode) -> datafusion::error::Result<RuntimeEnv> {
    let stores = DefaultObjectStoreRegistry::new();
    stores.deregister_store(ObjectStoreUrl::local_filesystem().as_ref())?;
    RuntimeEnvBuilder::new()
        .with_object_store_registry(Arc::new(stores))
        .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(spill))
        .build()
}
