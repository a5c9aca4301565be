//! Takes a syntax tree through every later stage, to an optimised logical plan. The crate's header draws them.
//!
//! To *bind* is to look up a statement's tables and functions, and give each expression a type. *The binder* is
//! DataFusion's `SqlToRel`. A plan is *reusable* if planning computed nothing that the next run must compute again:
//! `WHERE day = DATE '2024-01-01'` is, and `WHERE day = current_date` is not.

mod instants;
mod parameters;
mod provider;

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use berth_types::{
    Binding, Code, Column, ColumnType, Modifier, PlainSource, PlainView, SeenColumn, Table, TableState, View,
    ViewSource,
};
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::error::DataFusionError;
use datafusion::logical_expr::{Expr, LogicalPlan, Volatility};
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::{AnalyzerRule, OptimizerContext};
use datafusion::sql::parser::Statement;
use datafusion::sql::planner::{ParserOptions, PlannerContext, SqlToRel};
use datafusion::sql::sqlparser::ast;

use crate::change::Change;
use crate::functions::number::arithmetic::chain;
use crate::literals::Zone;
use crate::once::Draws;
use crate::repair::{frame_bounds, grouping, labels, repair};
use crate::resolve::column_name;
use crate::rewrite::subquery::Hider;
use crate::rewrite::{fence, prepare, set_operations, shared, shared_views, sort_inputs};
use crate::search::{any_expression, any_operator};
use crate::session::{SESSION, analyse};
use crate::walk::each_expression;
use crate::{Description, Tables, may_gain_zones, with_uncast_view};

pub use parameters::parameter_types;
pub use provider::Provider;

pub use crate::resolve::keep_floats;
pub use crate::source::{Received, Source};

pub struct Bound {
    pub plan: LogicalPlan,
    /// What each [`shared::SharedRef`] stands for. Each refers only to earlier ones.
    pub shared: Vec<LogicalPlan>,
    pub tables: Vec<Arc<Table>>,
    /// What the rows of `plan` mean, unless the statement is a query.
    pub change: Option<Change>,
    pub reusable: bool,
    /// Those of its columns, if it is a submitted fragment's SQL, for the fragments that read it.
    pub modifiers: Vec<Option<Modifier>>,
    /// See [`Provider::with_wide_numbers`].
    pub is_wide: bool,
    pub bindings: Vec<Binding>,
    /// The plan is wrong once a table has one of these keys.
    pub passed_over: Vec<String>,
}

/// For rows that another plan reads.
pub fn bind(statement: Statement, parameters: &[ScalarValue], provider: Provider) -> Result<Bound> {
    let (plan, change) = resolve(statement, parameters, &provider)?;
    let modifiers = if provider.is_submitted() { crate::typing::modifiers(&plan) } else { Vec::new() };
    Ok(Bound {
        modifiers,
        ..optimise(complete(plan, parameters, provider.is_wide, provider.is_strict())?, change, provider)?
    })
}

/// For rows that go to a client, to whom a `char` is shown with its padding.
pub fn bind_result(statement: Statement, parameters: &[ScalarValue], provider: Provider) -> Result<Bound> {
    let (plan, change) = resolve(statement, parameters, &provider)?;
    let first_shown = change.as_ref().map_or(0, Change::first_returned);
    optimise(
        crate::typing::pad_outputs(
            complete(plan, parameters, provider.is_wide, provider.is_strict())?,
            first_shown,
        )?,
        change,
        provider,
    )
}

/// See [`View::with_present_types`].
pub fn view_over(view: &View, tables: &crate::Tables) -> View {
    view.with_present_types(|key| Some(&*tables.get(key)?.table))
}

/// Binds a materialized view's query as it was meant, and calls `work` with it. What `work` returns must not be deep.
///
/// Its tables have no rows, and the columns that they had when it was created. Any of those may be NULL by now.
pub fn with_view<T>(
    view: &View,
    is_wide: bool,
    work: impl FnOnce(Bound) -> berth_types::Result<T>,
) -> berth_types::Result<T> {
    over_sources(view, is_wide, |statement, provider| bind(statement, &[], provider), work)
}

fn over_sources<Found, T>(
    view: &View,
    is_wide: bool,
    find: impl FnOnce(Statement, Provider) -> Result<Found>,
    work: impl FnOnce(Found) -> berth_types::Result<T>,
) -> berth_types::Result<T> {
    let as_it_was = |source: &ViewSource| {
        let mut table = source.table.clone();
        table.columns.iter_mut().for_each(|column| column.nullable = true);
        (table.name.clone(), Arc::new(TableState::empty(Arc::new(table))))
    };
    let (tables, zone) = (view.sources.iter().map(as_it_was).collect(), Zone::of_session(&view.time_zone)?);
    crate::parse::with_statement(&view.sql, |statement| {
        let provider =
            Provider::new(&tables).in_zone(&zone).with_bindings(view.bindings()).with_wide_numbers(is_wide);
        work(find(statement, provider).map_err(crate::planning_error)?)
    })
}

/// `provider` is the one that `plan` was resolved with.
pub fn optimise(plan: LogicalPlan, change: Option<Change>, provider: Provider) -> Result<Bound> {
    let reusable = !provider.folded_time() && !is_folded_too_early(&plan)?;
    let context = OptimizerContext::new_with_config_options(SESSION.config_options().clone())
        .with_query_execution_start_time(provider.times.transaction());
    let run_rules = |plan| SESSION.optimizer().optimize(plan, &context, |_, _| {});
    let finish = |plan| run_rules(fence::add(analyse(plan, &provider.analysis)?)?);
    let finish_hidden = |plan| chain::as_calls(finish(plan)?);
    let (hider, draws) = (Hider::new(&finish_hidden), Draws::default());
    let optimise = |plan| finish(hider.hide(prepare(set_operations::count_copies(plan)?, &draws)?)?.data);
    let (plan, mut shared, views) = shared::extract(plan, provider.is_submitted(), &optimise)?;
    let plan = optimise(plan)?;
    shared_views::narrow(&plan, &mut shared, &views, &run_rules)?;
    let settle = |plan| crate::rules::underflow::round_negligible(chain::as_calls(plan)?);
    let (plan, shared) = (settle(plan)?, shared.into_iter().map(settle).collect::<Result<_>>()?);
    let (passed_over, bindings) = (provider.passed_over(), provider.bindings.take());
    Ok(Bound {
        plan,
        shared,
        modifiers: Vec::new(),
        is_wide: provider.is_wide,
        bindings,
        passed_over,
        tables: provider.into_tables(),
        change,
        reusable,
    })
}

/// What the catalog is to keep of `sql` as a plain view.
pub fn plain_view(sql: &str, statement: Statement, provider: Provider) -> berth_types::Result<PlainView> {
    let Statement::Statement(mut statement) = statement else { return Err(not_a_query()) };
    if provider.resolve_names(&mut statement)?.is_some() {
        return Err(not_a_query());
    }
    // By name alone, so a column may be held for its namesake in another of the view's tables.
    let mut read = HashSet::new();
    let _ = each_expression(&statement, |part| {
        if let ast::Expr::CompoundIdentifier(words) = part {
            read.extend(words.last().map(|word| word.value.clone()));
        }
        ControlFlow::<()>::Continue(())
    });
    let (bindings, tables) = (provider.bindings.take(), provider.into_tables());
    let source = |binding: Binding| {
        let table = tables.iter().find(|table| table.name == binding.key).expect("it was looked up");
        let seen = |(position, column): (usize, &Column)| SeenColumn {
            position,
            name: column.name.clone(),
            read_as: read.contains(&column.name).then_some(column.kind),
        };
        PlainSource { columns: table.visible_columns().map(seen).collect(), binding }
    };
    Ok(PlainView { sql: sql.to_owned(), sources: bindings.into_iter().map(source).collect() })
}

fn not_a_query() -> berth_types::Error {
    Code::Unsupported.error("a view must be a query that changes and locks no rows")
}

/// The query `sql` as the catalog is to keep it: with the offsets of `zone` in its constants of type `timestamptz`.
pub fn with_offsets<'a>(
    sql: &str,
    zone: &Zone,
    provider: impl Fn() -> Provider<'a>,
) -> berth_types::Result<String> {
    let instants_in = |statement| {
        let provider = provider().in_utc();
        analysed(resolve(statement, &[], &provider)?.0, &provider).map(|_| provider.instants.take())
    };
    instants::with_offsets(sql, zone, |sql| {
        crate::parse::with_statement(sql, |statement| instants_in(statement).map_err(crate::planning_error))
    })
}

/// The query of the plain view `key`, such that a view which is made of it gives the same. An earlier build's has
/// constants without offsets, and outputs that are [cast](may_gain_zones) for its readers.
pub fn restorable_query(tables: &Tables, key: &str) -> berth_types::Result<String> {
    let found = tables.get(key).and_then(|state| Some((&state.table, state.table.plain_view.as_ref()?)));
    let (table, view) = found.ok_or_else(|| berth_types::Error::internal("a view to dump is missing"))?;
    let quoted = |name: &str| ast::Ident::with_quote('"', name).to_string();
    let reading = format!("SELECT * FROM {}.{}", quoted(table.schema_name()), quoted(table.local_name()));
    let types_and_instants = |sql: &str| {
        let tables = with_uncast_view(tables, key, sql);
        crate::parse::with_statement(&reading, |statement| {
            let provider = Provider::new(&tables);
            let plan = resolve(statement, &[], &provider).and_then(|(plan, _)| analysed(plan, &provider));
            let (plan, _) = plan.map_err(crate::planning_error)?;
            let types = Vec::from_iter(plan.schema().fields().iter().map(|field| field.data_type().clone()));
            Ok((types, provider.instants.take()))
        })
    };
    let sql = instants::with_local_times(&view.sql, |sql| Ok(types_and_instants(sql)?.1))?;
    if sql == view.sql && !may_gain_zones(&sql) {
        return Ok(sql);
    }
    let (types, _) = types_and_instants(&sql)?;
    let names = Vec::from_iter(table.columns.iter().map(|column| quoted(&column.name)));
    let output = |(at, name): (usize, &String)| match (&types[at], table.columns[at].kind) {
        (DataType::Timestamp(_, Some(_)), ColumnType::Timestamp) if may_gain_zones(&sql) => {
            format!("CAST({name} AS TIMESTAMP) AS {name}")
        }
        _ => name.clone(),
    };
    let outputs = Vec::from_iter(names.iter().enumerate().map(output));
    if outputs == names {
        return Ok(sql);
    }
    Ok(format!("SELECT {} FROM (\n{sql}\n) AS named ({})", outputs.join(", "), names.join(", ")))
}

/// With NULLs for its parameters, whose types it also gives.
fn analysed(plan: LogicalPlan, provider: &Provider) -> Result<(LogicalPlan, Vec<Option<DataType>>)> {
    let parameters = parameter_types(&plan)?;
    let null = |kind: &Option<DataType>| ScalarValue::try_from(kind.as_ref().unwrap_or(&DataType::Null));
    let nulls = parameters.iter().map(null).collect::<Result<Vec<_>>>()?;
    // Those types are guesses, and no ground for a refusal.
    let plan = complete(plan, &nulls, provider.is_wide, provider.is_strict() && nulls.is_empty())?;
    let plan = prepare(plan, &Draws::default())?;
    let analyse = |plan| {
        let plan = analyse(plan, SESSION.config_options())?;
        let note = |expr: &Expr| instants::note_instants(expr, &mut provider.instants.borrow_mut());
        plan.apply_with_subqueries(|node| node.apply_expressions(note))?;
        Ok(plan)
    };
    Ok((analyse(Hider::new(&analyse).hide(plan)?.data)?, parameters))
}

pub fn describe(statement: Statement, provider: Provider) -> Result<Description> {
    let (plan, change) = resolve(statement, &[], &provider)?;
    let modifiers = if change.is_none() { crate::typing::modifiers(&plan) } else { Vec::new() };
    let first_shown = change.as_ref().map_or(0, Change::first_returned);
    let origins = crate::typing::origins(&plan).into_iter().skip(first_shown).collect();
    let (plan, parameters) = analysed(plan, &provider)?;
    let fields = plan.schema().fields().iter();
    let fields = fields.map(|field| Field::new(column_name(field.name()), field.data_type().clone(), true));
    let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    let schema = change.map_or(schema.clone(), |change| change.returned(&schema));
    let named = provider.bindings.take().into_iter().map(|binding| binding.key).collect();
    Ok(Description { parameters, schema, modifiers, origins, named })
}

/// The keys of the tables and views that a statement names itself, up to the first name that is wrong.
pub fn named(statement: Statement, provider: Provider) -> Vec<String> {
    _ = resolve(statement, &[], &provider);
    provider.bindings.take().into_iter().map(|binding| binding.key).collect()
}

fn resolve(
    statement: Statement,
    parameters: &[ScalarValue],
    provider: &Provider,
) -> Result<(LogicalPlan, Option<Change>)> {
    let Statement::Statement(mut statement) = statement else {
        return not_impl_err!("{}", statement.to_string().split_whitespace().next().unwrap_or_default());
    };
    let ours = |cause: berth_types::Error| DataFusionError::External(cause.into());
    let change = provider.resolve_names(&mut statement).map_err(ours)?;
    provider.times.write_into(&mut statement);
    repair(&mut statement)?;
    crate::desugar::check_available(&statement, &SESSION).map_err(ours)?;
    let binder =
        SqlToRel::new_with_options(provider, ParserOptions::from(&SESSION.config_options().sql_parser));
    frame_bounds::as_literals(&mut statement, |offset| {
        let offset = binder.sql_to_expr(offset, &DFSchema::empty(), &mut PlannerContext::new());
        offset.and_then(|offset| Ok(provider.computed(offset)?.as_literal().cloned())).transpose()
    })?;
    labels::add(&mut statement);
    let context = &mut PlannerContext::new().with_prepare_param_data_types(parameters::fields(parameters));
    match binder.sql_statement_to_plan_with_context(*statement, context)? {
        LogicalPlan::Ddl(_) => not_impl_err!("SELECT INTO"),
        plan => crate::parse::check_size(&plan).map(|()| (plan, change)),
    }
}

/// Fills in the parameters, and settles what depends on their types.
fn complete(
    plan: LogicalPlan,
    parameters: &[ScalarValue],
    is_wide: bool,
    is_strict: bool,
) -> Result<LogicalPlan> {
    if any_operator(&plan, |operator| Ok(grouping::has_key_beside_its_cast(operator)))? {
        return not_impl_err!("{}", grouping::TWIN_KEYS);
    }
    // While the arguments of `grouping` are still written as its keys are.
    let plan = ResolveGroupingFunction::new().analyze(plan, SESSION.config_options())?;
    let plan = crate::typing::follow_chars(plan, parameters, |plan| parameters::fill_in(plan, parameters))?;
    if is_strict {
        crate::typing::mixing::check(&plan)?;
    }
    let wider = if is_wide { set_operations::other_or_wide_kind } else { set_operations::other_kind };
    let plan = set_operations::widen(sort_inputs::pass_on(plan)?, wider)?;
    set_operations::widen(
        crate::typing::follow_numbers_to_result(plan, is_wide)?,
        set_operations::wider_integer,
    )
}

/// Whether planning will compute a value that the next run must compute again.
fn is_folded_too_early(plan: &LogicalPlan) -> Result<bool> {
    any_operator(plan, |operator| {
        // VALUES are evaluated as they are planned, even `random()`.
        let is_values = matches!(operator, LogicalPlan::Values(_));
        any_expression(operator, |part| is_stable(part) || is_values && part.is_volatile_node())
    })
}

/// Whether it is constant for one statement only, as `now()` and `'today'` are.
fn is_stable(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func.signature().volatility == Volatility::Stable)
        || crate::functions::text::reading::is_relative_time(expr)
}
