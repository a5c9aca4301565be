//! Puts the values of a relation that is one row of constants in the place of its columns.
//!
//! Reports keep their parameters in such a row: `WITH p AS (SELECT current_date - 7 AS since) ... WHERE day >= p.since`.
//! As a join's condition, that lets no scan skip anything.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

const BYTES_MAX: usize = 256;

#[derive(Debug)]
pub struct InlineConstantRows;

impl OptimizerRule for InlineConstantRows {
    fn name(&self) -> &str {
        "inline_constant_rows"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Join(join) = &plan else { return Ok(Transformed::no(plan)) };
        if join.join_type != JoinType::Inner || join.null_equality != NullEquality::NullEqualsNothing {
            return Ok(Transformed::no(plan));
        }
        let columns =
            |side: &LogicalPlan| Vec::from_iter(side.schema().columns().into_iter().map(Expr::Column));
        let constants = |side: &LogicalPlan| {
            let named = constant_row(side)?.into_iter().zip(side.schema().columns());
            Some(Vec::from_iter(
                named.map(|(value, column)| value.alias_qualified(column.relation, column.name)),
            ))
        };
        let (values, rows) = match (constants(&join.left), constants(&join.right)) {
            (_, Some(right)) => ([columns(&join.left), right], &join.left),
            (Some(left), _) => ([left, columns(&join.right)], &join.right),
            _ => return Ok(Transformed::no(plan)),
        };
        let rows = LogicalPlan::Projection(Projection::try_new(values.concat(), rows.clone())?);
        let keys = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
        Ok(Transformed::yes(match conjunction(keys.chain(join.filter.clone())) {
            Some(condition) => LogicalPlanBuilder::from(rows).filter(condition)?.build()?,
            None => rows,
        }))
    }
}

/// Its literals, if it is exactly one row of them.
pub(crate) fn constant_row(plan: &LogicalPlan) -> Option<Vec<Expr>> {
    let literal =
        |value: &Expr| Some(value.clone().unalias_nested().data).filter(|it| it.as_literal().is_some());
    let row: Vec<Expr> = match plan {
        LogicalPlan::EmptyRelation(empty) if empty.produce_one_row && empty.schema.fields().is_empty() => {
            Vec::new()
        }
        LogicalPlan::Values(rows) if let [row] = &rows.values[..] => {
            row.iter().map(literal).collect::<Option<_>>()?
        }
        LogicalPlan::SubqueryAlias(named) => constant_row(&named.input)?,
        LogicalPlan::Projection(Projection { expr, input, .. }) => {
            let below = constant_row(input)?;
            let value = |value: &Expr| match value.clone().unalias_nested().data {
                Expr::Column(column) => Some(below[input.schema().maybe_index_of_column(&column)?].clone()),
                other => literal(&other),
            };
            expr.iter().map(value).collect::<Option<_>>()?
        }
        _ => return None,
    };
    let kinds = row.iter().filter_map(|value| Some(value.as_literal()?.data_type()));
    kinds.eq(plan.schema().fields().iter().map(|field| field.data_type().clone())).then_some(())?;
    // A long one would be copied to each use.
    row.iter()
        .filter_map(Expr::as_literal)
        .all(|it| !it.data_type().is_nested() && it.size() <= BYTES_MAX)
        .then_some(row)
}
