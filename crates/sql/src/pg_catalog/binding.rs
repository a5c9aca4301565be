//! Takes a rewritten query through those of the dialect's stages that need no planner after them.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, ScalarValue, TableReference, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::logical_expr::{
    self, AggregateUDF, Expr, HigherOrderUDF, LogicalPlan, ScalarUDF, TableSource, WindowUDF,
};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    self, Distinct, JoinConstraint, JoinOperator, Select, TableFactor, TableWithJoins, Visitor,
};

use crate::error::{error, wrap};
use crate::reference::missing_table;
use crate::rewrite::{distinct_on, set_operations};
use crate::search::any_operator;
use crate::suffix::NAME_SUFFIX;
use crate::typing::{follow_chars, follow_numbers, pad_outputs};
use crate::values::TextType;
use crate::walk::{Walk, WalkMut};

/// `state` has the tables that the statement names.
pub async fn bind(mut statement: Statement, state: &mut SessionState) -> berth_types::Result<LogicalPlan> {
    let names = state.resolve_table_references(&statement).map_err(error)?;
    if let Statement::Statement(statement) = &mut statement {
        if let ast::Statement::Query(query) = statement.as_mut()
            && query.walk(&mut NeedsScopes).is_break()
        {
            crate::resolve::resolve_system_names(query, &Tables::of(names, state).await.map_err(error)?)?;
        }
        crate::repair::repair_system_query(statement).map_err(error)?;
        crate::desugar::check_available(statement, state)?;
        name_series_apart(statement, state);
    }
    state.statement_to_plan(statement).await.map_err(error)
}

/// Scans are compared by name, so those of two series would be equal.
fn name_series_apart(statement: &mut ast::Statement, state: &mut SessionState) {
    struct Namer<'a>(&'a mut SessionState);
    impl ast::VisitorMut for Namer<'_> {
        type Break = ();

        fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
            if let TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. } =
                factor
                && let Some(function) = self.0.table_functions().get(&name.to_string()).cloned()
            {
                let own = format!("{name}{NAME_SUFFIX}{}", self.0.table_functions().len());
                self.0.register_udtf(&own, function.function().clone());
                *name = ast::Ident::new(own).into();
            }
            ControlFlow::Continue(())
        }
    }
    let _ = statement.walk_mut(&mut Namer(state));
}

/// With the types of its result.
pub fn typed(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = follow_numbers(set_operations::widen(plan, set_operations::other_kind)?)?;
    set_operations::widen(plan, set_operations::wider_integer)
}

/// Fills in the parameters, and rewrites the operators that DataFusion would plan wrongly.
pub fn complete(plan: LogicalPlan, parameters: &[ScalarValue]) -> Result<LogicalPlan> {
    let values = Vec::from_iter(parameters.iter().cloned().map(TextType::removed));
    let plan = typed(follow_chars(plan, parameters, |plan| plan.with_param_values(values))?)?;
    if any_operator(&plan, has_subquery_over_sort)? {
        return not_impl_err!(
            "a subquery in the list of a sorted DISTINCT ON, in a query on the system's tables"
        );
    }
    set_operations::count_copies(distinct_on::number_rows(pad_outputs(plan, 0)?)?)
}

/// It may become a join above the sort, which would lose the order.
fn has_subquery_over_sort(operator: &LogicalPlan) -> Result<bool> {
    let LogicalPlan::Distinct(logical_expr::Distinct::On(distinct)) = operator else { return Ok(false) };
    let has_subquery = |output: &Expr| output.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_))));
    Ok(distinct.sort_expr.is_some() && distinct.select_expr.iter().any(|it| has_subquery(it).unwrap_or(true)))
}

/// Finds what only resolved names get right. Other queries are bound as they are written, since the resolver does not
/// know all that clients write for the catalog.
struct NeedsScopes;

impl Visitor for NeedsScopes {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        match matches!(select.distinct, Some(Distinct::On(_))) || select.from.iter().any(merges_columns) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }
}

fn merges_columns(from: &TableWithJoins) -> bool {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    let merges = |join: &ast::Join| {
        matches!(&join.join_operator,
            Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on)
            if matches!(on, JoinConstraint::Using(_) | JoinConstraint::Natural))
    };
    let mut relations = from.joins.iter().map(|join| &join.relation).chain([&from.relation]);
    from.joins.iter().any(merges)
        || relations.any(|relation| {
            matches!(relation, TableFactor::NestedJoin { table_with_joins, .. } if merges_columns(table_with_joins))
        })
}

/// For the resolver, which looks up nothing but tables.
struct Tables<'a> {
    sources: HashMap<TableReference, Arc<dyn TableSource>>,
    state: &'a SessionState,
}

impl<'a> Tables<'a> {
    async fn of(names: Vec<TableReference>, state: &'a SessionState) -> Result<Tables<'a>> {
        let mut sources = HashMap::new();
        for name in names {
            if let Ok(schema) = state.schema_for_ref(name.clone())
                && let Some(table) = schema.table(name.table()).await?
            {
                sources.insert(name, provider_as_source(table));
            }
        }
        Ok(Tables { sources, state })
    }
}

impl ContextProvider for Tables<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        self.sources.get(&name).cloned().ok_or_else(|| wrap(missing_table(&name)))
    }

    fn options(&self) -> &ConfigOptions {
        self.state.config_options()
    }

    fn get_function_meta(&self, _: &str) -> Option<Arc<ScalarUDF>> {
        None
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_aggregate_meta(&self, _: &str) -> Option<Arc<AggregateUDF>> {
        None
    }

    fn get_window_meta(&self, _: &str) -> Option<Arc<WindowUDF>> {
        None
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn udf_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udwf_names(&self) -> Vec<String> {
        Vec::new()
    }
}
