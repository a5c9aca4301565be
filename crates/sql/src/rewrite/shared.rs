//! Queries that must be evaluated once.
//!
//! A copy for each use lets filters into a WITH query or a view. But if two evaluations [may differ](crate::once), all
//! uses must share one. So must the copies that later rules make of an uncorrelated subquery.
//!
//! Upstream bug: every use gets a copy.

use std::cmp::Ordering;
use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, Result, TableReference, not_impl_err};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::{
    Expr, Extension, Limit, LogicalPlan, LogicalPlanBuilder, Projection, SubqueryAlias,
    UserDefinedLogicalNodeCore,
};

use crate::failure::Failure;
use crate::once::{CorrelatedWith, has_call, has_outer_draw, is_volatile, may_differ};
use crate::search::{has_outer_columns, reads_outer_round};
use crate::suffix::{MATERIALIZED, Named};

/// A leaf that stands for one of [`Optimised::shared`](crate::optimise::Optimised::shared).
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct SharedRef {
    pub index: usize,
    schema: DFSchemaRef,
}

/// The plan with a [`SharedRef`] for each use of such a query, and those queries, optimised. If `is_one_run` there is
/// no exchange to share, so only what is written twice is extracted, and later rules copy no subquery that may differ.
/// Last come the indexes of the views among them.
pub fn extract(
    plan: LogicalPlan,
    is_one_run: bool,
    optimise: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<(LogicalPlan, Vec<LogicalPlan>, Vec<usize>)> {
    let mut uses = HashMap::<String, usize>::new();
    plan.apply_with_subqueries(|part| {
        let Some((alias, named)) = named_query(part) else { return Ok(TreeNodeRecursion::Continue) };
        let count = uses.entry(alias.alias.table().to_owned()).or_default();
        *count += 1;
        // Each use of a volatile view has its own WITH queries.
        let is_copy = *count > 1 && (named == Named::With || !is_volatile(&alias.input)?);
        Ok(if is_copy { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    })?;
    let mut extractor = Extractor {
        uses,
        is_one_run,
        depth: 0,
        named: HashMap::new(),
        subqueries: Vec::new(),
        plans: Vec::new(),
        views: Vec::new(),
        optimise,
    };
    Ok((extractor.replace(plan)?, extractor.plans, extractor.views))
}

fn named_query(plan: &LogicalPlan) -> Option<(&SubqueryAlias, Named)> {
    let LogicalPlan::SubqueryAlias(alias) = plan else { return None };
    Some((alias, Named::of(alias.alias.table())?))
}

struct Extractor<'a> {
    uses: HashMap<String, usize>,
    is_one_run: bool,
    /// How many subqueries are open.
    depth: usize,
    /// What stands for each WITH query or view that has been extracted.
    named: HashMap<String, LogicalPlan>,
    /// The same for subqueries that are not volatile, so that one evaluation is right for all that are equal.
    subqueries: Vec<(Arc<LogicalPlan>, Arc<LogicalPlan>)>,
    plans: Vec<LogicalPlan>,
    /// Which of those are views.
    views: Vec<usize>,
    optimise: &'a dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
}

impl Extractor<'_> {
    fn replace(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let Some((alias, named)) = named_query(&plan) else { return self.replace_inside(plan) };
        let (name, query) = (alias.alias.table().to_owned(), alias.input.as_ref());
        if let Some(known) = self.named.get(&name) {
            return Ok(known.clone());
        }
        let is_read_again = self.uses.get(&name).is_some_and(|uses| *uses > 1);
        // As in PostgreSQL, each use of a view draws anew, and a WITH query does not for each row of a query around it.
        let is_wanted = match (named, is_read_again) {
            (Named::With, true) => may_differ(query)?,
            (Named::View, true) => may_differ(query)? && !is_volatile(query)?,
            // A correlated one is itself defined in a subquery.
            (Named::With, false) => {
                !self.is_one_run && is_volatile(query)? && self.depth > usize::from(has_outer_columns(query)?)
            }
            (Named::View, false) => false,
        };
        if !is_wanted || reads_outer_round(query)? {
            if is_wanted && is_read_again {
                return not_impl_err!(
                    "two uses of a WITH query that reads a recursive query's last round, and could differ between them"
                );
            }
            // As PostgreSQL would compute it once, a condition must not fail on the rows that it leaves out.
            if named == Named::With && is_read_again {
                let whole = LogicalPlanBuilder::from(self.replace(query.clone())?)
                    .alias(TableReference::bare(MATERIALIZED))?;
                return whole.alias(alias.alias.clone())?.build();
            }
            return self.replace_inside(plan);
        }
        // Once its parts are shared, it may have nothing left that differs.
        let mut query = self.replace(query.clone())?;
        if may_differ(&query)? {
            query = match has_outer_columns(&query)? {
                true => {
                    let node = Arc::new(CorrelatedWith { name: name.clone(), input: query });
                    LogicalPlan::Extension(Extension { node })
                }
                false => {
                    self.views.extend((named == Named::View).then_some(self.plans.len()));
                    self.shared(query)?
                }
            };
        }
        let replaced =
            LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(Arc::new(query), alias.alias.clone())?);
        Ok(self.named.entry(name).or_insert(replaced).clone())
    }

    fn replace_inside(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let deeper = usize::from(matches!(plan, LogicalPlan::Subquery(_)));
        self.depth += deeper;
        let plan = plan.map_children(|input| self.replace(input).map(Transformed::yes))?.data;
        self.depth -= deeper;
        let plan = plan.map_subqueries(|subquery| self.replace(subquery).map(Transformed::yes))?;
        if !plan.transformed || self.is_one_run {
            return Ok(plan.data);
        }
        plan.data.map_expressions(|expr| expr.transform_up(|part| self.subquery(part))).data()
    }

    fn subquery(&mut self, mut expr: Expr) -> Result<Transformed<Expr>> {
        let (Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. })) = &mut expr
        else {
            return Ok(Transformed::no(expr));
        };
        let query = subquery.subquery.clone();
        if !may_differ(&query)?
            || has_outer_columns(&query)?
            || has_outer_draw(&query)?
            || reads_outer_round(&query)?
        {
            return Ok(Transformed::no(expr));
        }
        if let Some((_, known)) = self.subqueries.iter().find(|(other, _)| *other == query) {
            subquery.subquery = known.clone();
            return Ok(Transformed::yes(expr));
        }
        // DataFusion looks for the value of a subquery in a select list.
        let (rows, value) = apart_from_its_value(&query)?;
        let shared = Arc::new(self.shared(rows)?);
        let columns = value.map_or_else(
            || shared.schema().columns().into_iter().map(Expr::Column).collect(),
            |value| vec![value],
        );
        subquery.subquery = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, shared)?));
        if !is_volatile(&query)? {
            self.subqueries.push((query, subquery.subquery.clone()));
        }
        Ok(Transformed::yes(expr))
    }

    fn shared(&mut self, query: LogicalPlan) -> Result<LogicalPlan> {
        let optimised = (self.optimise)(query)?;
        let reference = SharedRef::plan(self.plans.len(), optimised.schema().clone());
        self.plans.push(optimised);
        Ok(reference)
    }
}

/// The rows of a subquery, and what it computes from them if that may fail. Shared rows are made even if no row reaches the
/// subquery's arm of a CASE, but the value [can be left out](super::unreached).
fn apart_from_its_value(query: &LogicalPlan) -> Result<(LogicalPlan, Option<Expr>)> {
    let (top, limit) = match query {
        LogicalPlan::Limit(limit) => (limit.input.as_ref(), Some(limit)),
        _ => (query, None),
    };
    if let LogicalPlan::Projection(Projection { expr, input, .. }) = top
        && let [value] = &expr[..]
        && query.max_rows() == Some(1)
        && value.any_column_refs()
        && !(value.is_volatile() || has_call(value))
        && Failure::of(value, input.schema()) == Failure::Maybe
    {
        let read = BTreeSet::from_iter(value.column_refs()).into_iter().cloned().map(Expr::Column);
        let mut rows = LogicalPlan::Projection(Projection::try_new(read.collect(), input.clone())?);
        if let Some(limit) = limit {
            rows = LogicalPlan::Limit(Limit { input: Arc::new(rows), ..limit.clone() });
        }
        return Ok((rows, Some(value.clone())));
    }
    Ok((query.clone(), None))
}

impl SharedRef {
    pub fn of(plan: &LogicalPlan) -> Option<&SharedRef> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }

    /// Each use has its own names for the columns.
    pub(super) fn plan(index: usize, schema: DFSchemaRef) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(SharedRef { index, schema }) })
    }
}

impl PartialOrd for SharedRef {
    fn partial_cmp(&self, other: &SharedRef) -> Option<Ordering> {
        self.index.partial_cmp(&other.index)
    }
}

impl UserDefinedLogicalNodeCore for SharedRef {
    fn name(&self) -> &str {
        "Shared"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        Vec::new()
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Shared: {}", self.index)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, _: Vec<LogicalPlan>) -> Result<SharedRef> {
        Ok(self.clone())
    }
}
