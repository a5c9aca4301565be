//! Plans of SQL over one table that is in memory, by our binder or by DataFusion's.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{Field, FieldRef, SchemaRef};
use berth_binder::bind::{self, Environment, Given};
use berth_binder::lower::lower;
use berth_binder::parse::with_statement;
use berth_binder::types::Type;
use berth_sql::optimise::Optimiser;
use berth_sql::planning_error;
use berth_types::{Name, Result};
use datafusion::catalog::MemTable;
use datafusion::datasource::provider_as_source;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::planner::TypePlanner;
use datafusion::sql::sqlparser::ast;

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

/// The session, in which DataFusion's binder gives types the forms that ours does.
pub fn with_types() -> SessionState {
    #[derive(Debug)]
    struct Types;
    impl TypePlanner for Types {
        fn plan_type_field(&self, name: &ast::DataType) -> datafusion::error::Result<Option<FieldRef>> {
            Ok(Type::declared(name).ok().map(|of| Arc::new(Field::new("", of.form(), true))))
        }
    }
    static SESSION: LazyLock<SessionState> = LazyLock::new(|| {
        SessionStateBuilder::new_from_existing(berth_exec::session())
            .with_type_planner(Arc::new(Types))
            .build()
    });
    SESSION.clone()
}
