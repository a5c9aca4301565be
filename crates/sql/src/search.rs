//! Helpers that search and rewrite a logical plan.

use arrow::datatypes::DataType;
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, JoinType, NullEquality};
use datafusion::datasource::source_as_provider;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{merge_schema, split_conjunction};
use datafusion::logical_expr::{Expr, GroupingSet, Join, LogicalPlan, WindowFrameUnits};

/// Whether any operator of the plan, or of a subquery in it, passes the test.
pub fn any_operator(plan: &LogicalPlan, mut test: impl FnMut(&LogicalPlan) -> Result<bool>) -> Result<bool> {
    Ok(plan.apply_with_subqueries(|operator| test(operator).map(stop_if))? == TreeNodeRecursion::Stop)
}

/// Whether any part of this one operator's expressions does.
pub fn any_expression(operator: &LogicalPlan, test: impl Fn(&Expr) -> bool) -> Result<bool> {
    let found = operator.apply_expressions(|expr| expr.exists(|part| Ok(test(part))).map(stop_if))?;
    Ok(found == TreeNodeRecursion::Stop)
}

fn stop_if(is_found: bool) -> TreeNodeRecursion {
    if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue }
}

/// Rewrites the expressions of one node from their leaves up, and keeps the names of its columns.
pub(crate) fn rewrite_node(
    plan: LogicalPlan,
    rewrite: impl Fn(Expr, &DFSchema) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let schema = match &plan {
        LogicalPlan::TableScan(scan) => {
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
        }
        other => merge_schema(&other.inputs()),
    };
    let names = NamePreserver::new(&plan);
    let named = |expr: Expr| {
        let name = names.save(&expr);
        Ok(expr.transform_up(|expr| rewrite(expr, &schema))?.update_data(|expr| name.restore(expr)))
    };
    plan.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(named)?.transform_data(|sets| rewrite(sets, &schema)),
        _ => named(expr),
    })
}

/// The conditions of the filters at its top, from the lowest, and their input.
pub(crate) fn run_of_filters(mut plan: &LogicalPlan) -> (Vec<&Expr>, &LogicalPlan) {
    let mut conditions = Vec::new();
    while let LogicalPlan::Filter(filter) = plan {
        conditions.splice(..0, split_conjunction(&filter.predicate));
        plan = &filter.input;
    }
    (conditions, plan)
}

/// Before the optimiser has run, only set operations let NULLs match.
pub(crate) fn is_set_operation(join: &Join) -> bool {
    join.null_equality == NullEquality::NullEqualsNull
        && matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti)
}

/// Whether it reads the previous round of a recursive query.
pub fn recurses(plan: &LogicalPlan) -> Result<bool> {
    any_operator(plan, |part| Ok(round_read_by(part).is_some()))
}

/// Whether it reads that of a recursive query that it is a part of.
pub(crate) fn reads_outer_round(plan: &LogicalPlan) -> Result<bool> {
    let mut own = Vec::new();
    any_operator(plan, |part| {
        if let LogicalPlan::RecursiveQuery(query) = part {
            own.push(query.name.clone());
        }
        Ok(round_read_by(part).is_some_and(|name| !own.contains(&name)))
    })
}

/// The name of the recursive query, if the operator is a scan of its previous round.
pub fn round_read_by(operator: &LogicalPlan) -> Option<String> {
    let LogicalPlan::TableScan(scan) = operator else { return None };
    Some(source_as_provider(&scan.source).ok()?.downcast_ref::<CteWorkTable>()?.name().to_owned())
}

/// The columns of the queries around it that it names, or a subquery in it does.
pub fn outer_columns(plan: &LogicalPlan) -> Result<Vec<Column>> {
    let (mut found, inputs) = (Vec::new(), plan.inputs());
    plan.apply_subqueries(|subquery| {
        found.extend(outer_columns(subquery)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    // The right side of a join may be LATERAL.
    if let LogicalPlan::Join(join) = plan {
        found.extend(outer_columns(&join.right)?);
    }
    found.retain(|column| !inputs.iter().any(|input| input.schema().has_column(column)));
    for input in if matches!(plan, LogicalPlan::Join(_)) { &inputs[..1] } else { &inputs } {
        found.extend(outer_columns(input)?);
    }
    plan.apply_expressions(|expr| {
        expr.apply(|part| {
            if let Expr::OuterReferenceColumn(_, column) = part {
                found.push(column.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(found)
}

pub(crate) fn has_outer_columns(plan: &LogicalPlan) -> Result<bool> {
    Ok(!outer_columns(plan)?.is_empty())
}

/// Whether an aggregate or window call has no ORDER BY, and gives what it would with that of its input.
pub fn takes_rows_in_order(call: &Expr) -> bool {
    match call {
        Expr::Alias(alias) => takes_rows_in_order(&alias.expr),
        Expr::AggregateFunction(call) => {
            // DataFusion makes `nth_value` of `(array_agg(x))[1]`.
            ["array_agg", "string_agg", "nth_value"].contains(&call.func.name())
                && !call.params.distinct
                && call.params.order_by.is_empty()
        }
        // An order would part rows that these take for peers.
        Expr::WindowFunction(call) => {
            !["rank", "dense_rank", "percent_rank", "cume_dist"].contains(&call.fun.name())
                && call.params.window_frame.units == WindowFrameUnits::Rows
                && call.params.order_by.is_empty()
        }
        _ => false,
    }
}

/// Whether an aggregate call gives exactly the same value whatever the order of its rows.
pub fn ignores_order(call: &Expr, gives_float: bool) -> bool {
    let Expr::AggregateFunction(function) = call else { return false };
    !call.is_volatile()
        && match function.func.name() {
            "count" | "min" | "max" | "bool_and" | "bool_or" | "bit_and" | "bit_or" | "bit_xor" => true,
            "sum" | "avg" => !gives_float,
            _ => false,
        }
}

/// For each of the grouping sets, which of `all` their keys it leaves NULL.
pub fn nulled_in_each_set(sets: &GroupingSet, all: &[&Expr]) -> Vec<Vec<bool>> {
    let without = |set: Vec<&Expr>| all.iter().map(|expr| !set.contains(expr)).collect();
    match sets {
        GroupingSet::GroupingSets(sets) => sets.iter().map(|set| without(set.iter().collect())).collect(),
        GroupingSet::Rollup(exprs) => {
            (0..=exprs.len()).map(|kept| without(exprs[..kept].iter().collect())).collect()
        }
        GroupingSet::Cube(exprs) => {
            let chosen = |bits: u64| exprs.iter().enumerate().filter(move |(at, _)| bits >> at & 1 == 1);
            (0..1 << exprs.len()).map(|bits| without(chosen(bits).map(|(_, expr)| expr).collect())).collect()
        }
    }
}

/// Whether DataFusion takes a key of this form for a window's RANGE.
pub fn has_range(form: &DataType) -> bool {
    form.is_numeric()
        || form.is_string()
        || matches!(form, DataType::Boolean | DataType::Date32 | DataType::Timestamp(..) | DataType::List(_))
}
