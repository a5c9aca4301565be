//! From SQL text to DataFusion's optimised logical plan.

mod dialect;
mod distinct_on;
mod fence;
mod frame_bounds;
mod grammar;
mod grouping;
mod inner_order;
mod labels;
mod lateral;
mod membership;
mod named_windows;
mod nesting;
mod parameters;
mod provider;
mod resolve;
mod series;
mod set_operations;
mod shared;
mod sort_inputs;
mod subquery;
mod syntax;
mod tokens;

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, Schema};
use berth_exec::search::{any_expression, any_operator};
use berth_types::Table;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::error::DataFusionError;
use datafusion::execution::SessionState;
use datafusion::logical_expr::dml::InsertOp;
use datafusion::logical_expr::expr_rewriter::coerce_plan_expr_for_schema;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Values, Volatility, WriteOp};
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::{AnalyzerRule, OptimizerContext};
use datafusion::sql::parser::Statement;
use datafusion::sql::planner::{ParserOptions, PlannerContext, SqlToRel};
use datafusion::sql::sqlparser::ast;

pub use fence::Fence;
pub use grammar::unless_valid;
pub use lateral::Lateral;
pub use nesting::{check_size, with_statement};
pub use parameters::parameter_types;
pub use provider::{Provider, Source};
pub use resolve::column_name;
pub use shared::SharedRef;
use subquery::Hider;
pub use subquery::{SubqueryCall, has_call};

use crate::{Description, Tables};

pub static SESSION: LazyLock<SessionState> = LazyLock::new(berth_exec::session);

pub struct Bound {
    pub plan: LogicalPlan,
    /// What each [`SharedRef`] stands for. Each refers only to earlier ones.
    pub shared: Vec<LogicalPlan>,
    pub tables: Vec<Arc<Table>>,
    pub insert_into: Option<Arc<Table>>,
    pub reusable: bool,
}

pub fn bind(statement: Statement, parameters: &[ScalarValue], provider: Provider) -> Result<Bound> {
    let (plan, insert_into) = resolve(statement, parameters, &provider)?;
    let mut plan = complete(plan, parameters)?;
    if let Some(table) = &insert_into {
        plan = coerce_plan_expr_for_schema(plan, &table.schema().try_into()?)?;
    }
    optimise(plan, insert_into, provider)
}

/// `provider` is the one that `plan` was resolved with.
pub fn optimise(plan: LogicalPlan, insert_into: Option<Arc<Table>>, provider: Provider) -> Result<Bound> {
    let reusable = !provider.folded_time() && !is_folded_too_early(&plan)?;
    let context = OptimizerContext::new_with_config_options(SESSION.config_options().clone());
    let finish = |plan| {
        let plan = fence::add(analyse(plan, &provider.analysis)?)?;
        SESSION.optimizer().optimize(plan, &context, |_, _| {})
    };
    let hider = Hider::new(&finish);
    let optimise = |plan| finish(hider.hide(prepare(plan)?)?.data);
    let (plan, shared) = shared::extract(plan, &provider.with_names.take(), &optimise)?;
    let plan = optimise(plan)?;
    Ok(Bound { plan, shared, tables: provider.into_tables(), insert_into, reusable })
}

pub fn describe(statement: Statement, tables: &Tables) -> Result<Description> {
    let (plan, _) = resolve(statement, &[], &Provider::new(tables))?;
    let parameters = parameter_types(&plan)?;
    let null = |kind: &Option<DataType>| ScalarValue::try_from(kind.as_ref().unwrap_or(&DataType::Null));
    let plan = prepare(complete(plan, &parameters.iter().map(null).collect::<Result<Vec<_>>>()?)?)?;
    let analyse = |plan| analyse(plan, SESSION.config_options());
    let plan = analyse(Hider::new(&analyse).hide(plan)?.data)?;
    let fields = plan.schema().fields().iter();
    let fields = fields.map(|field| Field::new(column_name(field.name()), field.data_type().clone(), true));
    Ok(Description { parameters, schema: Arc::new(Schema::new(fields.collect::<Vec<_>>())) })
}

/// The query, or the rows that an INSERT adds and its table.
fn resolve(
    statement: Statement,
    parameters: &[ScalarValue],
    provider: &Provider,
) -> Result<(LogicalPlan, Option<Arc<Table>>)> {
    let mut statement = match statement {
        Statement::Statement(ours)
            if matches!(*ours, ast::Statement::Query(_) | ast::Statement::Insert(_)) =>
        {
            ours
        }
        other => return not_impl_err!("{}", other.to_string().split_whitespace().next().unwrap_or_default()),
    };
    let ours = |cause: berth_types::Error| DataFusionError::External(cause.into());
    resolve::resolve_names(&mut statement, provider).map_err(ours)?;
    *provider.with_names.borrow_mut() = syntax::repair(&mut statement)?;
    berth_exec::check_available(&statement, &SESSION).map_err(ours)?;
    let binder =
        SqlToRel::new_with_options(provider, ParserOptions::from(&SESSION.config_options().sql_parser));
    frame_bounds::as_literals(&mut statement, |offset| {
        let offset = binder.sql_to_expr(offset, &DFSchema::empty(), &mut PlannerContext::new());
        offset.and_then(|offset| Ok(provider.computed(offset)?.as_literal().cloned())).transpose()
    })?;
    labels::add(&mut statement);
    let context = &mut PlannerContext::new().with_prepare_param_data_types(parameters::fields(parameters));
    let plan = binder.sql_statement_to_plan_with_context(*statement, context)?;
    nesting::check_size(&plan)?;
    match plan {
        LogicalPlan::Dml(dml) => match (&dml.op, dml.target.downcast_ref::<Source>()) {
            (WriteOp::Insert(InsertOp::Append), Some(Source(state))) => {
                Ok((with_nullable_values(Arc::unwrap_or_clone(dml.input))?, Some(state.table.clone())))
            }
            (op, _) => not_impl_err!("{op}"),
        },
        LogicalPlan::Ddl(_) => not_impl_err!("SELECT INTO"),
        query => Ok((query, None)),
    }
}

/// The VALUES of an INSERT are declared like the table's columns, but nothing has checked them for NULL yet.
fn with_nullable_values(rows: LogicalPlan) -> Result<LogicalPlan> {
    let relaxed = rows.transform_up(|node| match node {
        LogicalPlan::Values(Values { schema, values }) => {
            let fields = schema.fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
            let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()).try_into()?);
            Ok(Transformed::yes(LogicalPlan::Values(Values { schema, values })))
        }
        LogicalPlan::Projection(Projection { ref input, .. })
            if matches!(**input, LogicalPlan::Values(_)) =>
        {
            node.recompute_schema().map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    });
    Ok(relaxed?.data)
}

/// Fills in the parameters, and settles what depends on their types.
fn complete(plan: LogicalPlan, parameters: &[ScalarValue]) -> Result<LogicalPlan> {
    // While the arguments of `grouping` are still written as its keys are.
    let mut plan = ResolveGroupingFunction::new().analyze(plan, SESSION.config_options())?;
    if !parameters.is_empty() || !plan.get_parameter_names()?.is_empty() {
        plan = parameters::fill_in(plan, parameters)?;
    }
    let plan = set_operations::widen(sort_inputs::pass_on(plan)?, set_operations::other_kind)?;
    set_operations::widen(berth_exec::follow_numbers(plan)?, set_operations::wider_integer)
}

/// Rewrites what DataFusion would get wrong.
fn prepare(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = membership::spell_out_nulls(inner_order::drop_unseen_sorts(plan)?)?;
    let plan = set_operations::count_copies(plan)?;
    let plan = distinct_on::number_rows(plan)?;
    membership::quantifiers_as_exists(plan)
}

fn analyse(plan: LogicalPlan, config: &ConfigOptions) -> Result<LogicalPlan> {
    SESSION.analyzer().execute_and_check(plan, config, |_, _| {})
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
        || berth_exec::is_relative_time(expr)
}
