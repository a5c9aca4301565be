//! What DataFusion's binder looks up: the catalog's tables, and the session's functions.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use berth_types::Table;
use datafusion::catalog::TableFunctionArgs;
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, TableReference, plan_datafusion_err};
use datafusion::config::ConfigOptions;
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::error::DataFusionError;
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, RelationPlanner, TypePlanner};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{AggregateUDF, Expr, HigherOrderUDF, ScalarUDF, TableSource, WindowUDF};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;

use super::is_stable;
use crate::Tables;
use crate::literals::Zone;
use crate::reference::missing_table;
use crate::repair::labels::LABELLED;
use crate::repair::series;
use crate::session::SESSION;
use crate::source::Source;

/// Finds the `ID` of `fragment.ID`.
type Fragments<'a> = &'a dyn Fn(&str) -> Result<Arc<dyn TableSource>>;

pub struct Provider<'a> {
    tables: &'a Tables,
    fragments: Option<Fragments<'a>>,
    used: RefCell<Vec<Arc<Table>>>,
    folded_time: Cell<bool>,
    /// For the analyser, with the session's time zone.
    pub(super) analysis: Arc<ConfigOptions>,
    /// The names of the statement's WITH queries.
    pub(super) with_names: RefCell<Vec<String>>,
}

impl<'a> Provider<'a> {
    pub fn new(tables: &'a Tables) -> Provider<'a> {
        Provider {
            tables,
            fragments: None,
            used: RefCell::default(),
            folded_time: Cell::new(false),
            analysis: SESSION.config_options().clone(),
            with_names: RefCell::default(),
        }
    }

    pub fn in_zone(mut self, zone: &Zone) -> Provider<'a> {
        if *zone != Zone::default() {
            crate::rules::set_time_zone(Arc::make_mut(&mut self.analysis), zone);
        }
        self
    }

    pub fn with_fragments(self, fragments: Fragments<'a>) -> Provider<'a> {
        Provider { fragments: Some(fragments), ..self }
    }

    /// A literal, if `expr` is constant. For the places where DataFusion takes nothing else.
    pub(super) fn computed(&self, expr: Expr) -> Result<Expr> {
        Ok(self.arguments("", vec![expr])?.swap_remove(0))
    }

    /// Those of a table function, [`computed`](Self::computed).
    fn arguments(&self, function: &str, arguments: Vec<Expr>) -> Result<Vec<Expr>> {
        let is_timed = arguments.iter().any(|each| each.exists(|part| Ok(is_stable(part))).unwrap_or(true));
        self.folded_time.set(self.folded_time.get() || is_timed);
        let context = SimplifyContext::builder().with_config_options(SESSION.config_options().clone());
        let simplifier = ExprSimplifier::new(context.with_current_time().build());
        series::analysed(function, arguments, &self.analysis)?
            .into_iter()
            .map(|each| simplifier.simplify(each))
            .collect()
    }

    /// Whether [`computed`](Self::computed) has evaluated `now()` or the like.
    pub fn folded_time(&self) -> bool {
        self.folded_time.get()
    }

    pub fn into_tables(self) -> Vec<Arc<Table>> {
        let mut used = self.used.into_inner();
        used.sort_by_key(|table| table.id);
        used.dedup_by_key(|table| table.id);
        used
    }
}

impl ContextProvider for Provider<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        if let (Some(fragments), Some("fragment")) = (self.fragments, name.schema()) {
            return fragments(name.table());
        }
        let is_public =
            matches!(name.schema(), None | Some("public")) && matches!(name.catalog(), None | Some("berth"));
        let Some(state) = self.tables.get(name.table()).filter(|_| is_public) else {
            return Err(DataFusionError::External(missing_table(&name).into()));
        };
        self.used.borrow_mut().push(state.table.clone());
        Ok(Arc::new(Source(state.clone())))
    }

    fn get_table_function_source(&self, name: &str, args: Vec<Expr>) -> Result<Arc<dyn TableSource>> {
        let function = SESSION.table_functions().get(name);
        let function = function.ok_or_else(|| plan_datafusion_err!("table function '{name}' not found"))?;
        let args = self.arguments(name, args)?;
        if let Some(rows) = series::by_the_calendar(name, &args)? {
            return Ok(provider_as_source(Arc::new(ViewTable::new(rows, None))));
        }
        let args = series::with_their_types(args)?;
        Ok(provider_as_source(
            function.create_table_provider_with_args(TableFunctionArgs::new(&args, &*SESSION))?,
        ))
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> Result<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(name, schema))))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        SESSION.expr_planners()
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        SESSION.relation_planners()
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(crate::typing::type_planner())
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        let labelled = Some(&*LABELLED).filter(|function| function.name() == name);
        labelled.or_else(|| SESSION.scalar_functions().get(name)).cloned()
    }

    fn get_higher_order_meta(&self, name: &str) -> Option<Arc<HigherOrderUDF>> {
        SESSION.higher_order_functions().get(name).cloned()
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        SESSION.aggregate_functions().get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        SESSION.window_functions().get(name).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        SESSION.config_options()
    }

    fn udf_names(&self) -> Vec<String> {
        SESSION.scalar_functions().keys().cloned().collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        SESSION.higher_order_functions().keys().cloned().collect()
    }

    fn udaf_names(&self) -> Vec<String> {
        SESSION.aggregate_functions().keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        SESSION.window_functions().keys().cloned().collect()
    }
}
