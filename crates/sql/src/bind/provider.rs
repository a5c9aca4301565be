//! What DataFusion's binder looks up: the catalog's tables, and the session's functions.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::sync::Arc;

use crate::SessionValues;
use arrow::datatypes::{DataType, SchemaRef};
use berth_types::{Binding, ColumnType, Modifier, NUMERIC, Name, SearchPath, Table, TableState, Textual};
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
use datafusion::sql::sqlparser::ast::Statement;

use super::instants::note_instants;
use super::is_stable;
use crate::Tables;
use crate::change::Change;
use crate::functions::labelled::LABELLED;
use crate::literals::Zone;
use crate::reference::missing_table;
use crate::repair::series;
use crate::resolve::resolve_names;
use crate::session::SESSION;
use crate::source::{BY_KEY, Source};
use crate::suffix::as_written;
use crate::times::Times;

/// Finds the `ID` of `fragment.ID`.
type Fragments<'a> = &'a dyn Fn(&str) -> Result<Arc<dyn TableSource>>;

pub struct Provider<'a> {
    tables: &'a Tables,
    fragments: Option<Fragments<'a>>,
    search_path: SearchPath,
    /// For a materialized view, in place of the search path.
    fixed: Option<Vec<Binding>>,
    session: SessionValues,
    pub(super) times: Times,
    /// Whether its names come from the resolver, which alone may ask for a table by its key.
    is_resolved: Cell<bool>,
    /// What the statement's own names have meant.
    pub(super) bindings: RefCell<Vec<Binding>>,
    used: RefCell<Vec<Arc<Table>>>,
    folded_time: Cell<bool>,
    /// Those that have been read from constants, where [`analysed`](super::analysed) or a table function has seen them.
    pub(super) instants: RefCell<HashSet<i64>>,
    /// For the analyser, with the session's time zone.
    pub(super) analysis: Arc<ConfigOptions>,
    pub(super) is_wide: bool,
    is_stored: bool,
}

impl<'a> Provider<'a> {
    pub fn new(tables: &'a Tables) -> Provider<'a> {
        Provider {
            tables,
            fragments: None,
            search_path: SearchPath::default(),
            fixed: None,
            session: SessionValues::default(),
            times: Times::now(),
            is_resolved: Cell::new(false),
            bindings: RefCell::default(),
            used: RefCell::default(),
            folded_time: Cell::new(false),
            instants: RefCell::default(),
            analysis: SESSION.config_options().clone(),
            is_wide: false,
            is_stored: false,
        }
    }

    pub fn in_zone(mut self, zone: &Zone) -> Provider<'a> {
        if *zone != Zone::default() {
            crate::rules::set_time_zone(Arc::make_mut(&mut self.analysis), zone);
        }
        self
    }

    pub(super) fn in_utc(self) -> Provider<'a> {
        Provider { analysis: SESSION.config_options().clone(), ..self }
    }

    pub fn in_session(self, search_path: &SearchPath, session: &SessionValues) -> Provider<'a> {
        Provider { search_path: search_path.clone(), session: session.clone(), ..self }
    }

    /// Whether arithmetic on decimals is done on plain numerics, which are slower and have more digits.
    pub fn with_wide_numbers(self, is_wide: bool) -> Provider<'a> {
        Provider { is_wide, ..self }
    }

    /// Whether the statement's text is from the catalog, where an earlier build may have put it.
    pub fn for_stored_text(self, is_stored: bool) -> Provider<'a> {
        Provider { is_stored, ..self }
    }

    /// Without them, the statement is a transaction that begins now.
    pub fn at(self, times: Option<Times>) -> Provider<'a> {
        Provider { times: times.unwrap_or(self.times), ..self }
    }

    pub(super) fn resolve_names(&self, statement: &mut Statement) -> berth_types::Result<Option<Change>> {
        self.is_resolved.set(true);
        resolve_names(statement, self, &self.session, self.fixed.is_some())
    }

    pub(super) fn with_bindings(self, bindings: Vec<Binding>) -> Provider<'a> {
        Provider { fixed: Some(bindings), is_stored: true, ..self }
    }

    fn find(&self, name: &TableReference) -> Option<&'a Arc<TableState>> {
        if name.schema() == Some(BY_KEY) {
            return self.tables.get(name.table()).filter(|_| self.is_resolved.get());
        }
        let written = Name { schema: name.schema().map(str::to_owned), table: name.table().to_owned() };
        let state = match &self.fixed {
            Some(fixed) => self.tables.get(&fixed.iter().find(|binding| binding.written == written)?.key),
            None => self.search_path.find(&written, self.tables),
        }?;
        let mut bindings = self.bindings.borrow_mut();
        if bindings.iter().all(|binding| binding.written != written) {
            bindings.push(Binding { written, key: state.table.name.clone() });
        }
        Some(state)
    }

    /// The keys under which a new table would hide one that the statement has found further along the search path.
    pub(super) fn passed_over(&self) -> Vec<String> {
        let mut keys = Vec::new();
        for Binding { written, key } in self.bindings.borrow().iter() {
            let tried = self.search_path.schemas_for(written).map(|schema| Name::key(schema, &written.table));
            keys.extend(tried.take_while(|tried| tried != key));
        }
        keys
    }

    /// Whether it is for the body of a submitted fragment.
    pub(super) fn is_submitted(&self) -> bool {
        self.fragments.is_some()
    }

    /// Stored text and submitted fragments may [mix](crate::typing::mixing) numbers and dates.
    pub(super) fn is_strict(&self) -> bool {
        !self.is_stored && !self.is_submitted()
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
        let simplifier = ExprSimplifier::new(
            context.with_query_execution_start_time(Some(self.times.transaction())).build(),
        );
        series::analysed(function, arguments, &self.analysis)?
            .into_iter()
            .map(|each| {
                note_instants(&each, &mut self.instants.borrow_mut())?;
                simplifier.simplify(each)
            })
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

/// A materialized view keeps the types that the build which created it gave its query, such as a float for an average.
/// Nor does it keep which of its columns are `char`s, or are wider for this once.
fn with_present_types(state: &Arc<TableState>, tables: &Tables, is_wide: bool) -> Arc<TableState> {
    let is_cheaper = |kind| matches!(kind, ColumnType::Integer | ColumnType::BigInt | ColumnType::Double);
    let is_char = |modifier: &Option<Modifier>| matches!(modifier, Some(Modifier::Char(_)));
    let view = state.table.view.as_ref().map(|view| super::view_over(view, tables)).filter(|view| {
        is_wide
            || state.table.columns.iter().any(|it| is_cheaper(it.kind))
            || view.sources.iter().flat_map(|source| &source.table.columns).any(|it| is_char(&it.modifier))
    });
    // Whatever is wrong with the view is reported when it is read.
    let Some(Ok(now)) = view.map(|view| super::over_sources(&view, is_wide, super::describe, Ok)) else {
        return state.clone();
    };
    let mut table = Table::clone(&state.table);
    for ((column, field), modifier) in table.columns.iter_mut().zip(now.schema.fields()).zip(now.modifiers) {
        column.modifier = Some(modifier).filter(is_char).flatten();
        if is_wide && *field.data_type() == NUMERIC {
            (column.kind, column.textual) = (ColumnType::Text, Some(Textual::Numeric));
        } else if is_cheaper(column.kind) && field.data_type().is_numeric() {
            column.kind = ColumnType::from_arrow(field.data_type()).unwrap_or(column.kind);
        }
    }
    Arc::new(TableState { table: Arc::new(table), ..TableState::clone(state) })
}

impl ContextProvider for Provider<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        if let (Some(fragments), Some("fragment")) = (self.fragments, name.schema()) {
            return fragments(name.table());
        }
        let Some(state) = self.find(&name) else {
            return Err(DataFusionError::External(missing_table(&name).into()));
        };
        self.used.borrow_mut().push(state.table.clone());
        Ok(Arc::new(Source(with_present_types(state, self.tables, self.is_wide))))
    }

    fn get_table_function_source(&self, name: &str, args: Vec<Expr>) -> Result<Arc<dyn TableSource>> {
        let name = &as_written(name);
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
