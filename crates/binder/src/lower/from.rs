//! The relations and joins of FROM.

use std::sync::Arc;

use berth_sql::fence::{barrier, is_barrier};
use berth_sql::rewrite::has_call;
use berth_sql::search::outer_columns;
use berth_sql::suffix::Named;
use berth_types::TableState;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{
    JoinConstraint, JoinType, NullEquality, Result, TableReference, internal_datafusion_err, not_impl_err,
};
use datafusion::logical_expr::{self as logical, LogicalPlan, TableSource};

use super::subquery::subquery;
use super::{Lowerer, Open, filtered, with_alias};
use crate::tree::{Column, Expr, FromItem, JoinKind, Relation, Source};

impl<'a> Lowerer<'a> {
    pub(super) fn from(&mut self, item: &'a FromItem) -> Result<LogicalPlan> {
        match item {
            FromItem::Relation(relation) => self.relation(relation, None),
            FromItem::Join(join) => {
                let left = berth_sql::with_room(|| self.from(&join.left))?;
                self.joined_to(left, join.kind, &join.right, &join.on)
            }
        }
    }

    fn joined_to(
        &mut self,
        left: LogicalPlan,
        kind: JoinKind,
        right: &'a FromItem,
        on: &'a Option<Expr>,
    ) -> Result<LogicalPlan> {
        let mut right = match right {
            // In `a, b LEFT JOIN LATERAL c`, `c` may read `a` too, so `a` and `b` are joined first.
            FromItem::Join(inner)
                if (kind, on) == (JoinKind::Inner, &None)
                    && matches!(inner.kind, JoinKind::Inner | JoinKind::Left)
                    && right.relations().iter().any(|relation| relation.is_lateral) =>
            {
                let left = self.joined_to(left, kind, &inner.left, on)?;
                return self.joined_to(left, inner.kind, &inner.right, &inner.on);
            }
            FromItem::Relation(relation) => self.relation(relation, Some(&left))?,
            FromItem::Join(_) => self.from(right)?,
        };
        let is_lateral = matches!(&right, LogicalPlan::SubqueryAlias(rows) if matches!(*rows.input, LogicalPlan::Subquery(_)));
        self.innermost().input = Arc::new(left.schema().join(right.schema())?);
        let mut condition = self.optional_condition(on)?;
        let above =
            condition.take_if(|condition| is_lateral && kind == JoinKind::Inner && has_call(condition));
        let kind = match kind {
            JoinKind::Inner => JoinType::Inner,
            JoinKind::Left => JoinType::Left,
            _ if is_lateral => return not_impl_err!("LATERAL in this kind of join"),
            JoinKind::Right => JoinType::Right,
            JoinKind::Full => JoinType::Full,
            JoinKind::LeftSemi => JoinType::LeftSemi,
            JoinKind::LeftAnti => JoinType::LeftAnti,
            JoinKind::AsOf | JoinKind::LeftAsOf => {
                (right, condition) = self.as_range_join(left.schema(), right, condition)?;
                if kind == JoinKind::AsOf { JoinType::Inner } else { JoinType::Left }
            }
        };
        let (left, right, nulls) = (Arc::new(left), Arc::new(right), NullEquality::NullEqualsNothing);
        let join = logical::Join::try_new(
            left,
            right,
            Vec::new(),
            condition,
            kind,
            JoinConstraint::On,
            nulls,
            false,
        )?;
        filtered(LogicalPlan::Join(join), above)
    }

    /// `left` is what it is joined to.
    fn relation(&mut self, relation: &'a Relation, left: Option<&LogicalPlan>) -> Result<LogicalPlan> {
        let level = self.level + usize::from(relation.is_lateral);
        let mut rows = match &relation.source {
            Source::Table(state) => {
                let rows = self.table(&state.0, &[&relation.columns])?;
                let rows = if relation.is_opaque { barrier(rows) } else { rows };
                return self.sampled(rows, relation.sample.as_deref());
            }
            Source::Restricted(state, by) => {
                let rows = self.table(&state.0, &[&relation.columns, &by.columns])?;
                self.open.push(Open { input: rows.schema().clone(), ..Open::new(self.level) });
                let condition = self.condition(&by.condition)?;
                self.open.pop();
                let rows = barrier(filtered(rows, Some(condition))?);
                return self.sampled(rows, relation.sample.as_deref());
            }
            Source::Given(source) => {
                let name = self.unique_name(&relation.alias);
                let plan = self.scan(&relation.columns, name, source.0.clone())?;
                let stored = source
                    .0
                    .downcast_ref::<crate::files::FileSource>()
                    .into_iter()
                    .flat_map(|it| &it.table.columns);
                for (column, stored) in relation.columns.iter().zip(stored) {
                    self.columns.entry(column.id).and_modify(|held| held.stored = Some(stored));
                }
                return Ok(plan);
            }
            // All its uses have the same names, so that one can stand for another.
            Source::View(state, query) => {
                let rows = self.apart(0, |this| this.query(query))?;
                let rows = if relation.is_opaque && leaves_rows_out(&rows)? { barrier(rows) } else { rows };
                with_alias(rows, Named::View.alias(&state.0.table.name, 0))?
            }
            Source::With(id) => self
                .with_queries
                .get(id)
                .cloned()
                .ok_or_else(|| internal_datafusion_err!("{id:?} is not in sight"))?,
            Source::Query(query) => self.apart(level, |this| this.query(query))?,
            Source::Functions { calls, has_ordinality } => {
                self.apart(level, |this| this.functions(calls, *has_ordinality, &relation.columns))?
            }
        };
        if let Some(left) = left.filter(|_| relation.is_lateral)
            && outer_columns(&rows)?.iter().any(|column| left.schema().has_column(column))
        {
            rows = LogicalPlan::Subquery(subquery(rows));
        }
        let plan = self.aliased(rows, &relation.alias)?;
        self.hold(&relation.columns, &plan);
        Ok(plan)
    }

    /// Each of `lists` has all the table's columns, under ids of its own.
    fn table(&mut self, state: &'a Arc<TableState>, lists: &[&[Column]]) -> Result<LogicalPlan> {
        let (name, width) = (self.new_name(&state.table.name), lists[0].len());
        let is_read = |at: &usize| lists.iter().any(|columns| self.used.contains(&columns[*at].id));
        let mut read = Vec::from_iter((0..width).filter(is_read));
        // Some of DataFusion's rules know a relation only by its columns.
        read.extend((read.is_empty() && width > 0).then_some(0));
        let source = berth_sql::source::Source::new(state.clone(), read.clone());
        let plan = self.scan(&[], name, Arc::new(source))?;
        for all in lists {
            let columns = Vec::from_iter(read.iter().map(|at| all[*at].clone()));
            self.hold(&columns, &plan);
            for (column, at) in columns.iter().zip(&read) {
                let stored = state.table.columns.get(*at);
                self.columns.entry(column.id).and_modify(|held| held.stored = stored);
            }
        }
        Ok(plan)
    }

    /// DataFusion takes two scans of one name for equal, whatever they read. So the name must say what that is.
    fn scan(
        &mut self,
        columns: &[Column],
        name: String,
        source: Arc<dyn TableSource>,
    ) -> Result<LogicalPlan> {
        let name = TableReference::bare(name);
        let plan = logical::LogicalPlanBuilder::scan(name, source, None)?.build()?;
        self.hold(columns, &plan);
        Ok(plan)
    }
}

/// Whether a condition on its result could be moved to rows that have no part in that.
fn leaves_rows_out(view: &LogicalPlan) -> Result<bool> {
    use LogicalPlan::*;
    let outcome = view.apply_with_subqueries(|operator| {
        Ok(match operator {
            _ if is_barrier(operator) => TreeNodeRecursion::Jump,
            _ if operator.expressions().iter().any(has_call) => TreeNodeRecursion::Stop,
            Projection(_) | SubqueryAlias(_) | TableScan(_) | Union(_) | Sort(_) | Aggregate(_)
            | Window(_) => TreeNodeRecursion::Continue,
            _ => TreeNodeRecursion::Stop,
        })
    });
    Ok(outcome? == TreeNodeRecursion::Stop)
}
