//! The order of the items of sets. PostgreSQL gives them in order, and its users rely on that. Here a subquery becomes
//! a join, which keeps no order, so the items are numbered and sorted. A sort that nothing sees is dropped later.

use std::sync::Arc;

use berth_sql::functions::datetime::interval_order::length_ns;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{self as logical, LogicalPlan, Projection, SortExpr, ident};

use super::Outputs;
use crate::functions;
use crate::lower::{Lowerer, Stage};
use crate::tree::{Column, Expr, FromItem, Kind, Query, Relation, Source};
use crate::types::Type;

impl<'a> Lowerer<'a> {
    /// The FROM of `query`. If that is one function whose order a join would lose, its rows are sorted.
    pub(super) fn rows_in_order(&mut self, from: &'a FromItem, query: &Query) -> Result<LogicalPlan> {
        let FromItem::Relation(relation) = from else { return self.from(from) };
        let Source::Functions { calls, has_ordinality } = &relation.source else { return self.from(from) };
        if !self.needs_join(query) {
            return self.from(from);
        }
        let direction = if *has_ordinality { Some(true) } else { self.is_ascending_series(calls)? };
        let plan = match direction {
            Some(_) => self.from(from)?,
            None => self.with_ordinality(relation, calls)?,
        };
        let last = plan.schema().columns().pop().map(logical::Expr::Column);
        let expr = Vec::from_iter(last.map(|last| last.sort(direction.unwrap_or(true), false)));
        Ok(LogicalPlan::Sort(logical::Sort { expr, input: Arc::new(plan), fetch: None }))
    }

    fn needs_join(&self, query: &Query) -> bool {
        let (mut is_correlated, mut has_subquery, mut aggregates) = (false, false, false);
        query.each_expr(&mut |part| match &part.kind {
            Kind::Column(id) => is_correlated |= self.columns.get(id).is_some_and(|it| it.level < self.level),
            Kind::Subquery(..) => has_subquery = true,
            Kind::Aggregate(_) | Kind::Window(_) => aggregates = true,
            _ => {}
        });
        // A statement that only passes the rows of a long series on must not sort them.
        is_correlated || has_subquery && (self.level > 0 || aggregates || query.limit.is_some())
    }

    /// A series is its own ordinality, and so can still be made as it is read. None for any other set.
    fn is_ascending_series(&mut self, calls: &'a [Expr]) -> Result<Option<bool>> {
        let [Expr { kind: Kind::Call(function, arguments), of }] = calls else { return Ok(None) };
        if function.name != "generate_series" || !(of.form().is_integer() || of.form().is_temporal()) {
            return Ok(None);
        }
        let Some(step) = arguments.get(2) else { return Ok(Some(true)) };
        let step = self.expr(step)?.expr;
        Ok(match self.constant(&step)? {
            Some(ScalarValue::Int32(Some(step))) => Some(step > 0),
            Some(ScalarValue::Int64(Some(step))) => Some(step > 0),
            Some(ScalarValue::IntervalMonthDayNano(Some(step))) => Some(length_ns(&step) > 0),
            _ => None,
        })
    }

    fn with_ordinality(&mut self, relation: &'a Relation, calls: &'a [Expr]) -> Result<LogicalPlan> {
        let place = Column { name: "place".into(), of: Type::INT8, ..relation.columns[0].clone() };
        let columns = [&relation.columns[..], &[place]].concat();
        let level = self.level + usize::from(relation.is_lateral);
        let rows = self.apart(level, |this| this.functions(calls, true, &columns))?;
        let plan = self.aliased(rows, &relation.alias)?;
        self.hold(&relation.columns, &plan);
        Ok(plan)
    }

    /// Expands the sets of a select list. As in PostgreSQL, that follows DISTINCT ON and ORDER BY, unless a set is
    /// among their keys. If the items are to keep an order, it gives the columns to sort them by.
    pub(super) fn sets_in_order(
        &mut self,
        mut plan: LogicalPlan,
        outputs: &mut Outputs,
        query: &Query,
    ) -> Result<(LogicalPlan, Vec<logical::Expr>)> {
        let made = self.innermost().made.iter().filter(|made| matches!(made.stage, Stage::Set(_)));
        let items = Vec::from_iter(made.map(|made| made.column.clone()));
        let keys = Vec::from_iter(outputs.order.iter().chain(&outputs.distinct_on).copied());
        let has_set = |at: &usize| outputs.values[*at].expr.column_refs().iter().any(|it| items.contains(it));
        let is_ordered = !outputs.order.is_empty() || keys.is_empty() && is_sorted(&plan);
        if items.is_empty() || !is_ordered || keys.iter().any(has_set) {
            return self.with_sets(plan, false);
        }
        plan = self.with_key_columns(plan, outputs, &keys)?;
        let key = |at: &usize| functions::key(outputs.values[*at].clone());
        let mut order: Vec<SortExpr> = outputs.sort_keys(query, key)?;
        plan = self.first_of_each(plan, outputs, &mut order, key)?;
        outputs.distinct_on.clear();
        // Ties are told by the query's own keys.
        if query.with_ties {
            return self.with_sets(plan, false);
        }
        let (plan, row) = self.numbered(plan, "row_number", Vec::new(), order)?;
        let (plan, places) = self.with_sets(plan, true)?;
        Ok((plan, [vec![row], places].concat()))
    }

    /// Makes columns of the outputs at `keys`, so that a volatile one is drawn once for a row.
    fn with_key_columns(
        &mut self,
        plan: LogicalPlan,
        outputs: &mut Outputs,
        keys: &[usize],
    ) -> Result<LogicalPlan> {
        let mut columns = Vec::from_iter(plan.schema().columns().into_iter().map(logical::Expr::Column));
        for (_, value) in outputs.values.iter_mut().enumerate().filter(|(at, _)| keys.contains(at)) {
            let name = self.new_name("key");
            columns.push(std::mem::replace(&mut value.expr, ident(&name)).alias(name));
        }
        Projection::try_new(columns, Arc::new(plan)).map(LogicalPlan::Projection)
    }
}

fn is_sorted(plan: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match (plan, &plan.inputs()[..]) {
        (Sort(_), _) => true,
        (Projection(_) | Filter(_) | SubqueryAlias(_) | Limit(_) | Extension(_), [input]) => is_sorted(input),
        _ => false,
    }
}
