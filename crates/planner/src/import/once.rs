//! Evaluates what may differ once, or once for each row. `berth_sql::once` says what that is, and names it.
//!
//! In a volatile subquery every draw is made to depend on the outer row. So decorrelation needs no other rule: it
//! computes the draw for each value of its arguments, and one of those is different in every row.

use std::collections::HashSet;

use berth_binder::plan::Bound;
use berth_sql::rewrite::{CorrelatedWith, Draw, SharedRef, SubqueryCall};
use berth_sql::search::any_expression;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, internal_err, not_impl_err};
use datafusion::functions::string::expr_fn::uuid;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, ScalarUDFImpl, when};

use super::domain::Outer;
use super::{Importer, Relation, Scope};
use crate::tree::{Col, Node, Op, Side};

/// For each of `bound.shared`. One that has a single use needs no exchange of its own.
pub fn count_uses(bound: &Bound) -> Result<Vec<usize>> {
    fn count(plan: &LogicalPlan, uses: &mut [usize]) -> Result<TreeNodeRecursion> {
        plan.apply_with_subqueries(|operator| {
            if let LogicalPlan::Extension(extension) = operator
                && let Some(reference) = extension.node.as_any().downcast_ref::<SharedRef>()
            {
                uses[reference.index] += 1;
            }
            // A join has a scope for each side, and any other operator has one.
            let (mut seen, is_join) = (HashSet::new(), matches!(operator, LogicalPlan::Join(_)));
            operator.apply_expressions(|expr| {
                expr.apply(|part| match SubqueryCall::of(part) {
                    Some((call, arguments))
                        if seen.insert(call.name().to_owned()) || is_join || !arguments.is_empty() =>
                    {
                        count(&call.plan, uses)
                    }
                    _ => Ok(TreeNodeRecursion::Continue),
                })
            })
        })
    }
    let mut uses = vec![0; bound.shared.len()];
    if !uses.is_empty() {
        bound.shared.iter().chain([&bound.plan]).try_for_each(|plan| count(plan, &mut uses).map(drop))?;
    }
    Ok(uses)
}

impl Importer<'_> {
    /// Fails if the optimiser has copied what has this name into a second operator.
    pub(super) fn note_evaluated(&mut self, name: &str) -> Result<()> {
        if !self.evaluated.insert(name.to_owned()) {
            return internal_err!("{name} may differ, and would be evaluated twice");
        }
        Ok(())
    }

    /// For a draw that stays in its expression, where copies could not agree.
    fn note_in_place(&mut self, name: &str) -> Result<()> {
        self.note_evaluated(name).or_else(|_| {
            not_impl_err!(
                "a volatile value that is needed twice, in an outer join's ON or in VALUES; \
                 make it a column of a subquery"
            )
        })
    }

    /// For a leaf that runs as it stands.
    pub(super) fn without_draws(&mut self, leaf: LogicalPlan) -> Result<LogicalPlan> {
        if !any_expression(&leaf, Expr::is_volatile_node)? {
            return Ok(leaf);
        }
        let mut plain = |part: Expr| match Draw::of(&part) {
            Some((draw, value)) => self.note_in_place(draw).map(|()| Transformed::yes(value.clone())),
            None => Ok(Transformed::no(part)),
        };
        leaf.map_expressions(|expr| expr.transform_up(&mut plain)).data()
    }

    /// Volatile VALUES in a correlated subquery, as a union whose arms can depend on the outer row.
    pub(super) fn values_for_each_row(&mut self, plan: &LogicalPlan) -> Result<Option<Relation>> {
        let (LogicalPlan::Values(values), Some(Outer { row: Some(_), .. })) = (plan, self.outer.last())
        else {
            return Ok(None);
        };
        if !any_expression(plan, Expr::is_volatile_node)? {
            return Ok(None);
        }
        let columns = self.number(plan.schema());
        let arm = |row: &Vec<Expr>| {
            let cells = row.iter().enumerate().map(|(at, cell)| cell.clone().alias(at.to_string()));
            self.renamed(&LogicalPlanBuilder::empty(true).project(cells)?.build()?, &columns)
        };
        let arms = values.values.iter().map(arm).collect::<Result<_>>()?;
        Ok(Some(Relation { tree: Node::new(Op::Union, arms), columns }))
    }

    /// What stands for every copy of a draw in one operator.
    pub(super) fn draw(&mut self, name: &str, value: &Expr, scope: &mut Scope) -> Result<Expr> {
        if let Some(column) = scope.draws.get(name) {
            return Ok(column.expr());
        }
        let of_sides =
            Col::used_by([value]).into_iter().filter(|used| scope.columns.contains(used)).collect();
        if scope.is_for_pairs || !scope.tree.has(&of_sides) {
            self.note_in_place(name)?;
            return self.for_each_outer_row(value.clone());
        }
        self.note_evaluated(name)?;
        let column = self.drawn(value.clone(), scope)?;
        scope.draws.insert(name.to_owned(), column);
        Ok(column.expr())
    }

    /// Adds a column in which no two rows of the scope are alike. Unlike a row's number, it needs no exchange.
    pub(super) fn tell_rows_apart(&mut self, scope: &mut Scope) -> Result<Col> {
        self.drawn(uuid(), scope)
    }

    fn drawn(&mut self, value: Expr, scope: &mut Scope) -> Result<Col> {
        let value = self.for_each_outer_row(value)?;
        let column = self.columns.add_for(&value)?;
        scope.tree = Node::compute(scope.tree.clone(), vec![(column, value)]);
        Ok(column)
    }

    fn for_each_outer_row(&self, value: Expr) -> Result<Expr> {
        match self.outer.last().and_then(|outer| outer.row) {
            Some(row) if value.is_volatile() => when(row.expr().is_not_null(), value).end(),
            _ => Ok(value),
        }
    }

    /// The tree that all its uses share. It belongs to the outermost subquery that has all the values that it names,
    /// so a use in a subquery further in finds the same one.
    pub(super) fn correlated_with(&mut self, with: &CorrelatedWith) -> Result<Relation> {
        let Some(innermost) = self.outer.last() else { return self.relation(&with.input) };
        let (mut depth, mut placeholders) = (self.outer.len(), innermost.placeholders.clone());
        let used = placeholders_in(&with.input)?;
        while let [.., around, own] = &self.outer[..depth] {
            let passed_on = |at: &usize| origin(&own.rows, placeholders[*at], &around.placeholders);
            let Some(origins) = used.iter().map(passed_on).collect::<Option<Vec<_>>>() else { break };
            used.iter().zip(origins).for_each(|(at, origin)| placeholders[*at] = origin);
            depth -= 1;
        }
        if let Some(known) = self.outer[depth - 1].with_queries.get(&with.name) {
            return Ok(known.clone());
        }
        let further_in = self.outer.split_off(depth);
        std::mem::swap(&mut self.outer[depth - 1].placeholders, &mut placeholders);
        let relation = self.relation(&with.input)?;
        self.outer[depth - 1].placeholders = placeholders;
        self.outer[depth - 1].with_queries.insert(with.name.clone(), relation.clone());
        self.outer.extend(further_in);
        Ok(relation)
    }
}

/// Their positions, from zero.
fn placeholders_in(plan: &LogicalPlan) -> Result<Vec<usize>> {
    let numbers = plan.get_parameter_names()?.into_iter().filter_map(|name| name[1..].parse::<usize>().ok());
    Ok(numbers.map(|number| number - 1).collect())
}

/// Which of the `outer` columns `column` is a copy of, in every row of `tree`.
fn origin(tree: &Node, column: Col, outer: &[Col]) -> Option<Col> {
    if outer.contains(&column) {
        return Some(column);
    }
    if let Op::Compute(values) = &tree.op
        && let Some((_, value)) = values.iter().find(|(computed, _)| *computed == column)
    {
        return origin(&tree.inputs[0], Col::of(value)?, outer);
    }
    let side = tree.inputs.iter().position(|input| input.output.contains(&column))?;
    match &tree.op {
        Op::Join(join) if Side::of(join.kind)[side].null_extended => None,
        Op::Union | Op::Opaque { .. } => None,
        _ => origin(&tree.inputs[side], column, outer),
    }
}
