//! The one DataFusion session of a process.

use std::sync::{Arc, LazyLock};

use berth_types::UTC;
use datafusion::config::Dialect;
use datafusion::execution::disk_manager::DiskManagerMode;
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults};
use datafusion::prelude::SessionConfig;

use crate::task::runtime;

pub(crate) static SESSION: LazyLock<SessionState> = LazyLock::new(|| {
    // Unlike `with_default_features`, this leaves out file formats, table factories and functions of lambdas.
    crate::postgres::install(SessionStateBuilder::new())
        .with_config(CONFIG.clone())
        .with_runtime_env(Arc::new(runtime(DiskManagerMode::Disabled).expect("it needs no resources")))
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
    // Parallelism comes from instances and drivers.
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
