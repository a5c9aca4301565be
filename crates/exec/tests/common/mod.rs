//! The binder, over one table that is in memory.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_binder::bind::{self, Environment, Given};
use berth_binder::lower::lower;
use berth_binder::parse::with_statement;
use berth_binder::types::Type;
use berth_sql::optimise::Optimiser;
use berth_sql::planning_error;
use berth_types::{Name, Result};
use datafusion::catalog::MemTable;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::LogicalPlan;

/// Begins a statement for the binder. The others go to DataFusion's own, which makes any operator of any kernels and
/// types, as a Substrait plan can.
pub const BOUND: &str = "/* bound */ ";

/// The plan of `sql`, not yet optimised. It may call kernels by their names.
pub fn lowered(sql: &str, table: &str, schema: SchemaRef) -> Result<LogicalPlan> {
    let given = |name: &Name| {
        let columns =
            schema.fields().iter().map(|field| (field.name().clone(), Type::of_form(field.data_type())));
        let source = provider_as_source(Arc::new(MemTable::try_new(schema.clone(), vec![vec![]]).unwrap()));
        Ok((name.table == table).then(|| Given { source, columns: columns.collect() }))
    };
    let no_tables = Default::default();
    let environment =
        Environment { given: Some(&given), calls_kernels: true, ..Environment::new(&no_tables) };
    with_statement(sql, |statement| {
        let query = bind::statement(&statement, &environment)?.query;
        let optimiser = Optimiser::new(&environment.zone, environment.times);
        Ok(lower(&query, &[], 0, &optimiser).map_err(planning_error)?.plan)
    })
}
