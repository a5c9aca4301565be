//! A subquery's *domain*: the distinct values of its arguments among the outer rows.
//!
//! Finding it reads the outer rows a second time, and must not make the plan double:
//!
//! - Earlier subqueries of the same rows each hold a copy of them already. Those that drop no row are left out.
//!   If what remains is still large, the rows are shared instead of copied.
//! - In a nested subquery the outer rows have arguments of their own. They are run over their own domain first,
//!   from the outside in, so that no domain is correlated (Neumann, "Improving Unnesting of Complex Queries").
//!
//! Invariant: a domain has every value that the outer rows have, in the evaluation that the subquery is joined to.
//! It has further values only if the subquery cannot raise an error for them.

use std::collections::HashMap;
use std::rc::Rc;

use berth_sql::failure::Failure;
use berth_sql::rewrite::SubqueryCall;
use berth_sql::search::{any_expression, any_operator};
use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::utils::merge_schema;

use super::Relation;
use super::decorrelate::{carry, is_correlated};
use crate::tree::{Aggregate, Col, ColSet, Columns, Join, Node, Op, Tree};

/// A copy reads only the columns that it needs, where they are stored. A shared tree sends them all.
const COPIED_OPERATORS_MAX: usize = 24;

/// The rows that a subquery is run for.
pub struct Outer {
    /// Finding the domain may change it to a shared tree.
    pub rows: Tree,
    /// The columns that the subquery's placeholders stand for.
    pub placeholders: Vec<Col>,
    /// The columns of `rows` that its result depends on: those, and `row`.
    arguments: Vec<Col>,
    /// For a volatile subquery, a column in which no two of `rows` are alike.
    pub row: Option<Col>,
    /// The correlated WITH queries that are evaluated once for each of `rows`, by name.
    pub with_queries: HashMap<String, Relation>,
    /// What [`may_fail`] says of the outermost subquery that this one is in.
    pub may_fail: bool,
    domain: Option<Tree>,
}

impl Outer {
    pub fn new(rows: Tree, placeholders: Vec<Col>, row: Option<Col>, may_fail: bool) -> Outer {
        let arguments = placeholders.iter().copied().chain(row).collect();
        Outer { rows, placeholders, arguments, row, with_queries: HashMap::new(), may_fail, domain: None }
    }

    /// One row for each combination of the arguments. `further_out` is for the subqueries that `rows` is in,
    /// outermost first. If `is_deep`, the domain may also have the values of rows that a correlated LIMIT drops.
    pub fn domain(
        &mut self,
        further_out: &mut [Outer],
        is_deep: bool,
        columns: &mut Columns,
    ) -> Result<Tree> {
        if let Some(domain) = &self.domain {
            return Ok(domain.clone());
        }
        let arguments = ColSet::from_iter(self.arguments.iter().copied());
        let mut source = source_of(&self.rows, &arguments, is_deep);
        if !source.is_repeatable(columns) || is_large(&source) {
            self.rows = self.rows.shared();
            source = self.rows.unsorted();
        }
        // A second carrying would evaluate a shared tree a second time.
        let is_bound = |node: &Node| matches!(node.op, Op::Shared(_)) && is_correlated(node);
        if let Some((around, further_out)) = further_out.split_last_mut()
            && is_correlated(&source)
            && !unshared(&source).any(is_bound)
        {
            let its_domain = around.domain(further_out, is_deep, columns)?;
            if !is_correlated(&its_domain) {
                source = carry(&source, its_domain, columns)?;
            }
        }
        let distinct =
            Aggregate { is_domain: true, ..Aggregate::new(arguments.into_iter().collect(), vec![]) };
        let mut domain = Node::new(Op::Aggregate(distinct), vec![source]);
        if is_large(&domain) {
            domain = domain.shared();
        }
        Ok(self.domain.insert(domain).clone())
    }
}

/// False only if no row can make the subquery, or one inside it, raise an error.
pub fn may_fail(subquery: &LogicalPlan) -> bool {
    let has_unsafe_part = |operator: &LogicalPlan| {
        let schema = merge_schema(&operator.inputs());
        any_expression(operator, |part| match SubqueryCall::of(part) {
            Some((call, _)) => {
                !call.is_exists && call.plan.max_rows().is_none_or(|rows| rows > 1) || may_fail(&call.plan)
            }
            None => Failure::of_part(part, &schema) != Failure::Never,
        })
    };
    any_operator(subquery, has_unsafe_part).unwrap_or(true)
}

pub fn is_large(tree: &Node) -> bool {
    unshared(tree).nth(COPIED_OPERATORS_MAX).is_some()
}

/// Its operators, without those below a shared one.
fn unshared(tree: &Node) -> impl Iterator<Item = &Node> {
    let mut pending = vec![tree];
    std::iter::from_fn(move || {
        let node = pending.pop()?;
        if !matches!(node.op, Op::Shared(_)) {
            pending.extend(node.inputs.iter().map(Rc::as_ref));
        }
        Some(node)
    })
}

/// `tree` without the operators at its top that the values of the `wanted` columns do not depend on.
fn source_of(tree: &Tree, wanted: &ColSet, is_deep: bool) -> Tree {
    match &tree.op {
        Op::Join(Join { kind: JoinType::Left | JoinType::LeftMark, .. }) if tree.inputs[0].has(wanted) => {
            source_of(&tree.inputs[0], wanted, is_deep)
        }
        Op::Sort { .. } | Op::Limit { .. } if is_deep && is_correlated(tree) => {
            source_of(&tree.inputs[0], wanted, is_deep)
        }
        Op::Window(_) if tree.inputs[0].has(wanted) => source_of(&tree.inputs[0], wanted, is_deep),
        Op::Compute(values) => {
            let values: Vec<_> = values.iter().filter(|value| wanted.contains(&value.0)).cloned().collect();
            let used = wanted | &Col::used_by(values.iter().map(|value| &value.1));
            let below = used.into_iter().filter(|column| tree.inputs[0].output.contains(column)).collect();
            Node::compute(source_of(&tree.inputs[0], &below, is_deep), values)
        }
        _ => tree.clone(),
    }
}
