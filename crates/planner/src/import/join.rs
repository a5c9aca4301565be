//! Joins, with the subqueries in their conditions and the order of their rows.

use std::collections::HashMap;

use berth_sql::failure::Failure;
use berth_sql::rewrite::{Draw, SubqueryCall, has_call};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, JoinType, NullEquality, Result, ScalarValue, TableReference};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{self as logical, Expr, LogicalPlan, Operator, binary_expr};

use super::partners::Partners;
use super::{Importer, Relation, Scope, items, partners, refers_to};
use crate::prune;
use crate::tree::{Col, Join, Node, Tree};

impl Importer<'_> {
    /// The rows of each side, with NULLs for the other. As a join without keys, it would test every pair.
    pub(super) fn stacked(&mut self, join: &logical::Join) -> Result<Relation> {
        let columns = self.number(&join.schema);
        let (left, right) = columns.split_at(join.left.schema().fields().len());
        let mut arms = Vec::new();
        for (side, own, other) in [(&join.left, left, right), (&join.right, right, left)] {
            let null = |it: &Col| Ok((*it, logical::lit(ScalarValue::try_from(self.columns.kind(*it))?)));
            let nulls = other.iter().map(null).collect::<Result<_>>()?;
            let rows = self.relation(side)?;
            let tree = Node::compute(self.with_copies(rows, own), nulls);
            arms.push(Relation { tree, columns: columns.clone() });
        }
        let names = self.number(&join.schema);
        Ok(Relation { tree: self.union(arms, &names), columns: names })
    }

    /// A null-aware anti join is taken as a plain one: `sql::membership` has added what it lacks.
    pub(super) fn join(&mut self, join: &logical::Join) -> Result<Relation> {
        use JoinType::*;
        let mut left = self.side(&join.left, !matches!(join.join_type, RightSemi | RightAnti | RightMark))?;
        let mut right = self.side(&join.right, !matches!(join.join_type, LeftSemi | LeftAnti | LeftMark))?;
        let equality = match join.null_equality {
            NullEquality::NullEqualsNothing => Operator::Eq,
            NullEquality::NullEqualsNull => Operator::IsNotDistinctFrom,
        };
        let mut conditions = Vec::new();
        for (a, b) in &join.on {
            conditions.push(binary_expr(self.expr(a, &mut left)?, equality, self.expr(b, &mut right)?));
        }
        let mut schema = beside(join.left.schema(), join.right.schema())?;
        let mut both =
            Relation { tree: left.tree.clone(), columns: [&left.columns[..], &right.columns].concat() };
        let has_marks =
            join.join_type.is_outer() && join.filter.iter().any(has_call) && partners::are_cheap(join)?;
        if has_marks {
            let marks = partners::marks()?;
            both.columns.extend(self.number(&marks));
            schema = beside(&schema, &marks)?;
        }
        let mut scope = Scope::new(both, &schema);
        let mut above = Vec::new();
        let mut partners =
            Partners { sides: [left.tree.clone(), right.tree.clone()], conditions: conditions.clone() };
        for condition in join.filter.iter().flat_map(split_conjunction) {
            scope.is_for_pairs = !has_call(condition);
            if join.join_type == JoinType::Inner && (has_call(condition) || condition.is_volatile()) {
                above.push(condition);
            } else if !has_call(condition) {
                let condition = self.expr(condition, &mut scope)?;
                // A later key may keep from it the pairs on which it would fail.
                if has_marks && Failure::of(&condition, &*self.columns) == Failure::Never {
                    partners.conditions.push(condition.clone());
                }
                conditions.push(condition);
            } else if !has_marks {
                conditions.push(self.over_sides(condition, &mut scope, [&mut left, &mut right])?);
            } else {
                let sides = [&mut left, &mut right];
                let guarded = self.for_partners((condition, &partners), join.join_type, &scope, sides)?;
                conditions.push(self.over_sides(&guarded, &mut scope, [&mut left, &mut right])?);
            }
        }
        let mark = matches!(join.join_type, JoinType::LeftMark | JoinType::RightMark)
            .then(|| self.columns.add("matched", &arrow::datatypes::DataType::Boolean));
        // DataFusion joins a simple scalar subquery under an alias of its own.
        let is_scalar = |name: &TableReference| name.table().starts_with("__scalar_sq_");
        let is_subquery = join.right.schema().iter().any(|(name, _)| name.is_some_and(is_scalar))
            || matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark);
        let join = Join::new(join.join_type, mark, conditions, &left.tree, &right.tree);
        let columns = join.columns(&left.columns, &right.columns);
        scope.tree = self.joined(join, left.tree, right.tree, is_subquery);
        scope.is_for_pairs = false;
        self.filter(above, &mut scope)?;
        Ok(Relation { tree: scope.tree, columns })
    }

    /// The order of a side shows only if the join gives its rows.
    fn side<'p>(&mut self, input: &'p LogicalPlan, is_given: bool) -> Result<Scope<'p>> {
        let is_gathered = self.is_gathered;
        self.is_gathered &= is_given;
        let scope = self.scope(input);
        self.is_gathered = is_gathered;
        scope
    }

    /// A part of an outer join's condition. Each subquery's value is joined to the side that it refers to.
    fn over_sides<'p>(&mut self, part: &Expr, pairs: &mut Scope, sides: [&mut Scope<'p>; 2]) -> Result<Expr> {
        let [left, right] = sides;
        let is_right = refers_to(part, right.schema)?;
        if is_right
            && refers_to(part, left.schema)?
            && SubqueryCall::of(part).is_none()
            && Draw::of(part).is_none()
        {
            let each = |child| self.over_sides(&child, pairs, [left, right]).map(Transformed::yes);
            return Ok(part.clone().map_children(each)?.data.unalias());
        }
        let side = if is_right { right } else { left };
        pairs.tree = side.tree.clone();
        pairs.subqueries.retain(|call, _| call.is_volatile());
        let imported = self.expr(part, pairs)?;
        side.tree = pairs.tree.clone();
        Ok(imported)
    }

    /// A subquery beside sorted rows has become a join, which must not lose their order. Only a sort that something
    /// above sees is left by now, unless it has a limit: that stays below, and a join that was written keeps no order.
    pub(super) fn joined(&mut self, join: Join, left: Tree, right: Tree, is_subquery: bool) -> Tree {
        let left = if join.gives_side(0) { self.numbered_if_set(left) } else { left };
        let right = if join.gives_side(1) && !is_subquery { self.numbered_if_set(right) } else { right };
        let (right, serials) = self.apart_from_serials(right);
        let (mut order, mut rows) = (left.order(), left.unsorted());
        if order.is_empty() || !is_subquery && !rows.order().is_empty() || !join.gives_side(0) {
            (order, rows) = (Vec::new(), left);
        }
        // Each row has all the items, which stay together. With a condition, the rows' order would mix them instead.
        if order.is_empty() && !serials.is_empty() && join.all_conditions().is_empty() && join.gives_side(0) {
            let (numbered, key) = self.with_serial(rows);
            (order, rows) = (vec![key], numbered);
        }
        order.extend(serials.into_iter().filter(|_| join.gives_side(1)));
        items::sorted(prune::join(join, [rows, right], self.columns), order)
    }
}

/// Whether it is a full join that no pair of rows can pass.
pub fn stacks_its_sides(join: &logical::Join) -> bool {
    let never_holds = |test: &Expr| test.as_literal().is_some_and(|it| *it != ScalarValue::from(true));
    join.join_type == JoinType::Full && join.filter.iter().flat_map(split_conjunction).any(never_holds)
}

/// The sides of a semi join may share names, which `DFSchema::join` refuses.
fn beside(left: &DFSchema, right: &DFSchema) -> Result<DFSchema> {
    let fields = left.iter().chain(right.iter()).map(|(table, field)| (table.cloned(), field.clone()));
    DFSchema::new_with_metadata(fields.collect(), HashMap::new())
}
