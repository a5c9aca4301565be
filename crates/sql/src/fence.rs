//! Keeps filters above those computed columns that would be huge if they were written out.
//!
//! DataFusion moves a filter below a projection by putting each column's expression in its place. In a chain of
//! queries that each use a column of the last twice, as `CASE WHEN x > 0 THEN x END AS x` does, the filter doubles at
//! every step. A *fence* passes on all rows, and lets no filter on certain columns through.
//!
//! A *barrier* is a fence that lets no filter at all through. It stands above a table's policies, so that nothing of the
//! user's is computed for a row that they hide.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fmt;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};

/// Of a column's expression, with those of the columns that it uses written out.
const WRITTEN_OUT_PARTS_MAX: usize = 500;

/// That count for each computed column. Like names are taken for one column, which can only add a fence.
type Sizes = HashMap<String, usize>;

#[derive(Debug, PartialEq, Eq, PartialOrd, Hash)]
pub struct Fence {
    pub input: LogicalPlan,
    columns: BTreeSet<String>,
    pub is_barrier: bool,
}

pub fn barrier(input: LogicalPlan) -> LogicalPlan {
    let columns = input.schema().fields().iter().map(|field| field.name().clone()).collect();
    LogicalPlan::Extension(Extension { node: Arc::new(Fence { input, columns, is_barrier: true }) })
}

pub fn is_barrier(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Extension(it) if it.node.as_any().downcast_ref::<Fence>().is_some_and(|it| it.is_barrier))
}

/// Whether it is a query that [only safe conditions](crate::suffix::MATERIALIZED) may enter.
pub fn is_materialized(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::SubqueryAlias(query) if query.alias.table() == crate::suffix::MATERIALIZED)
}

pub fn add(plan: LogicalPlan) -> Result<LogicalPlan> {
    fenced(plan, &mut Sizes::new())
}

/// Also adds the sizes of its columns to `sizes`.
fn fenced(plan: LogicalPlan, sizes: &mut Sizes) -> Result<LogicalPlan> {
    let mut below = Sizes::new();
    let plan = plan.map_children(|input| fenced(input, &mut below).map(Transformed::yes))?.data;
    let plan = plan.map_subqueries(|subquery| add(subquery).map(Transformed::yes))?.data;
    let mut note = |name: String, size: usize| {
        let known = sizes.entry(name).or_default();
        *known = size.max(*known);
    };
    let values = match &plan {
        LogicalPlan::Projection(projection) => &projection.expr,
        LogicalPlan::Aggregate(aggregate) => &aggregate.group_expr,
        _ => {
            below.into_iter().for_each(|(name, size)| note(name, size));
            return Ok(plan);
        }
    };
    let mut columns = BTreeSet::new();
    for (value, field) in values.iter().zip(plan.schema().fields()) {
        let (own, written_out) = parts(value, &below)?;
        if written_out > WRITTEN_OUT_PARTS_MAX && written_out > 2 * own {
            columns.insert(field.name().clone());
        } else if written_out > 1 {
            note(field.name().clone(), written_out);
        }
    }
    if columns.is_empty() {
        return Ok(plan);
    }
    Ok(LogicalPlan::Extension(Extension {
        node: Arc::new(Fence { input: plan, columns, is_barrier: false }),
    }))
}

/// How many it has as it is, and with its columns written out.
fn parts(value: &Expr, sizes: &Sizes) -> Result<(usize, usize)> {
    let (mut own, mut written_out) = (0, 0);
    value.apply(|part| {
        let size = match part {
            Expr::Alias(_) => return Ok(TreeNodeRecursion::Continue),
            Expr::Column(column) => sizes.get(&column.name).copied(),
            _ => None,
        };
        (own, written_out) = (own + 1, written_out + size.unwrap_or(1));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok((own, written_out))
}

impl UserDefinedLogicalNodeCore for Fence {
    fn name(&self) -> &str {
        "Fence"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.input.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn prevent_predicate_push_down_columns(&self) -> HashSet<String> {
        self.columns.iter().cloned().collect()
    }

    fn necessary_children_exprs(&self, wanted: &[usize]) -> Option<Vec<Vec<usize>>> {
        Some(vec![wanted.to_vec()])
    }

    fn supports_limit_pushdown(&self) -> bool {
        true
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Fence: {:?}", self.columns)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Fence> {
        Ok(Fence { input: inputs.swap_remove(0), columns: self.columns.clone(), is_barrier: self.is_barrier })
    }
}
