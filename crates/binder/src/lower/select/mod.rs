//! A SELECT's clauses, and the DISTINCT, ORDER BY and LIMIT of any query.

mod item_order;

use std::sync::Arc;

use berth_sql::functions::row_counts::{LIMIT_COUNT, OFFSET_COUNT};
use berth_sql::functions::scalar::Scalar;
use berth_sql::session::SESSION;
use datafusion::common::Result;
use datafusion::logical_expr::{
    self as logical, ExprFunctionExt, LogicalPlan, Projection, SortExpr, cast, ident, lit,
};

use super::calls::sorted;
use super::{Lowerer, Stage, filtered, names, one_row, output};
use crate::functions::{self, Value};
use crate::tree::{Distinct, Expr, Kind, Query, Select};
use crate::types::Type;

/// What a query computes for each row: its outputs, and then the keys that are none of them.
pub(super) struct Outputs<'a> {
    values: Vec<Value>,
    /// Those keys, as they are written.
    hidden: Vec<&'a Expr>,
    /// A position in `values` for each key of ORDER BY.
    order: Vec<usize>,
    /// The same for DISTINCT ON.
    distinct_on: Vec<usize>,
    /// So many of the last `values` number the rows and the items of their sets, and stand for `order`.
    places: usize,
}

impl Outputs<'_> {
    /// `key` gives the one at a position.
    fn sort_keys(&self, query: &Query, key: impl Fn(&usize) -> Result<Value>) -> Result<Vec<SortExpr>> {
        self.order.iter().zip(&query.order).map(|(at, written)| Ok(sorted(key(at)?, written))).collect()
    }
}

impl<'a> Lowerer<'a> {
    pub(super) fn select(&mut self, select: &'a Select, query: &'a Query) -> Result<LogicalPlan> {
        let mut plan = select.from.as_ref().map_or(Ok(one_row()), |from| self.rows_in_order(from, query))?;
        self.innermost().input = plan.schema().clone();
        plan = filtered(plan, self.optional_condition(&select.filter)?)?;
        if let Some(grouping) = &select.grouping {
            plan = self.begin_groups(grouping, plan)?;
        }
        // The operators below the outputs compute what these ask for.
        let values = select.values.iter().map(|value| self.output_value(value)).collect::<Result<_>>()?;
        let having = self.optional_condition(&select.having)?;
        let qualify = self.optional_condition(&select.qualify)?;
        let mut outputs = self.outputs(values, select.distinct.as_ref(), query)?;
        if let Some(grouping) = &select.grouping {
            plan = self.grouped(grouping, plan)?;
        }
        plan = filtered(plan, having)?;
        plan = filtered(self.with_windows(plan)?, qualify)?;
        let is_distinct = matches!(select.distinct, Some(Distinct::Rows));
        let (plan, places) = match is_distinct {
            true => self.with_sets(plan, false)?,
            false => self.sets_in_order(plan, &mut outputs, query)?,
        };
        outputs.places = places.len();
        outputs
            .values
            .extend(places.into_iter().map(|place| Value::new(cast(place, Type::INT8.form()), Type::INT8)));
        self.finished(plan, outputs, is_distinct, query)
    }

    pub(super) fn outputs(
        &mut self,
        values: Vec<Value>,
        distinct: Option<&'a Distinct>,
        query: &'a Query,
    ) -> Result<Outputs<'a>> {
        let mut outputs =
            Outputs { values, hidden: Vec::new(), order: Vec::new(), distinct_on: Vec::new(), places: 0 };
        for key in &query.order {
            let at = self.position(&key.value, &mut outputs, query)?;
            outputs.order.push(at);
        }
        for key in if let Some(Distinct::On(keys)) = distinct { &keys[..] } else { &[] } {
            let at = self.position(key, &mut outputs, query)?;
            outputs.distinct_on.push(at);
        }
        Ok(outputs)
    }

    fn position(&mut self, key: &'a Expr, outputs: &mut Outputs<'a>, query: &Query) -> Result<usize> {
        if let Some(at) = query.columns.iter().position(|column| key.kind == Kind::Column(column.id)) {
            return Ok(at);
        }
        if let Some(at) = outputs.hidden.iter().position(|other| *other == key) {
            return Ok(query.columns.len() + at);
        }
        outputs.values.push(self.output_value(key)?);
        outputs.hidden.push(key);
        Ok(outputs.values.len() - 1)
    }

    pub(super) fn finished(
        &mut self,
        plan: LogicalPlan,
        mut outputs: Outputs,
        is_distinct: bool,
        query: &'a Query,
    ) -> Result<LogicalPlan> {
        let types = Vec::from_iter(outputs.values.iter().map(|value| value.of));
        let names = names(&query.columns).chain(std::iter::repeat("key"));
        let mut plan = self.project(plan, names.zip(std::mem::take(&mut outputs.values)))?;
        if is_distinct {
            plan = self.without_duplicates(plan, &types)?;
        }
        let values = Vec::from_iter(types.iter().enumerate().map(|(at, of)| output(&plan, at, *of)));
        let key = |at: &usize| functions::key(values[*at].clone());
        let mut order = match &values[values.len() - outputs.places..] {
            [] => outputs.sort_keys(query, key)?,
            places => places.iter().map(|place| place.expr.clone().sort(true, false)).collect(),
        };
        let shown = Vec::from_iter(plan.schema().columns().into_iter().take(query.columns.len()));
        plan = self.first_of_each(plan, &outputs, &mut order, key)?;
        plan = self.sorted_and_limited(plan, order, query)?;
        if plan.schema().fields().len() > shown.len() {
            let shown = shown.into_iter().map(logical::Expr::Column).collect();
            plan = LogicalPlan::Projection(Projection::try_new(shown, Arc::new(plan))?);
        }
        Ok(plan)
    }

    /// DISTINCT ON, if there is one. It takes from `order` the keys that only choose a row.
    fn first_of_each(
        &mut self,
        plan: LogicalPlan,
        outputs: &Outputs,
        order: &mut Vec<SortExpr>,
        key: impl Fn(&usize) -> Result<Value>,
    ) -> Result<LogicalPlan> {
        if outputs.distinct_on.is_empty() {
            return Ok(plan);
        }
        // DataFusion would pick each column with an aggregate of its own, and those need not agree on a row.
        let keys = outputs.distinct_on.iter().map(|at| Ok(key(at)?.expr)).collect::<Result<_>>()?;
        let by_keys = outputs.order.iter().take_while(|at| outputs.distinct_on.contains(at)).count();
        let (plan, place) = self.numbered(plan, "row_number", keys, order.split_off(by_keys))?;
        filtered(plan, Some(place.eq(lit(1u64))))
    }

    /// `types` are those of its columns.
    pub(super) fn without_duplicates(&mut self, plan: LogicalPlan, types: &[Type]) -> Result<LogicalPlan> {
        let mut values = Vec::from_iter(types.iter().enumerate().map(|(at, of)| output(&plan, at, *of)));
        if !values.iter().any(functions::has_key) {
            return Ok(LogicalPlan::Distinct(logical::Distinct::All(Arc::new(plan))));
        }
        let mut keys = Vec::new();
        for value in &mut values {
            if functions::has_key(value) {
                keys.push(functions::key(value.clone())?.expr.alias(self.new_name("key")));
                *value = self.with_aggregates_made(functions::one_of_group(value.clone())?)?;
            } else {
                keys.push(value.expr.clone());
            }
        }
        let schema = plan.schema().clone();
        let groups = logical::Aggregate::try_new(Arc::new(plan), keys, self.take_made(Stage::Aggregate))?;
        let names = schema.fields().iter().map(|field| berth_sql::suffix::column_name(field.name()));
        self.project(LogicalPlan::Aggregate(groups), names.zip(values))
    }

    /// `plan`, and a new column of it that has the window function with this name.
    pub(super) fn numbered(
        &mut self,
        plan: LogicalPlan,
        function: &str,
        partition: Vec<logical::Expr>,
        order: Vec<SortExpr>,
    ) -> Result<(LogicalPlan, logical::Expr)> {
        let mut call = SESSION.window_functions()[function].call(Vec::new()).partition_by(partition);
        if !order.is_empty() {
            call = call.order_by(order);
        }
        let name = self.new_name("place");
        let call = call.window_frame(logical::WindowFrame::new(None)).build()?.alias(&name);
        Ok((LogicalPlan::Window(logical::Window::try_new(vec![call], Arc::new(plan))?), ident(name)))
    }

    fn sorted_and_limited(
        &mut self,
        mut plan: LogicalPlan,
        order: Vec<SortExpr>,
        query: &'a Query,
    ) -> Result<LogicalPlan> {
        let skip = self.count(&query.offset, OFFSET_COUNT)?;
        let fetch = self.count(&query.limit, LIMIT_COUNT)?;
        let is_plain =
            !query.with_ties && skip.iter().chain(&fetch).all(|count| count.as_literal().is_some());
        if !is_plain {
            plan = self.within_counts(plan, &order, skip.clone(), fetch.clone(), query.with_ties)?;
        }
        if !order.is_empty() {
            plan = LogicalPlan::Sort(logical::Sort { expr: order, input: Arc::new(plan), fetch: None });
        }
        if is_plain && (skip.is_some() || fetch.is_some()) {
            let (skip, fetch) = (skip.map(Box::new), fetch.map(Box::new));
            plan = LogicalPlan::Limit(logical::Limit { skip, fetch, input: Arc::new(plan) });
        }
        Ok(plan)
    }

    /// A literal, if it is constant. NULL is no count.
    fn count(&mut self, count: &'a Option<Expr>, check: Scalar) -> Result<Option<logical::Expr>> {
        let Some(count) = count else { return Ok(None) };
        let count = self.expr(count)?.expr;
        let Some(constant) = self.constant(&count)? else { return Ok(Some(check.call(vec![count]))) };
        (check.compute)(&[constant.to_array()?])?;
        Ok((!constant.is_null()).then(|| lit(constant)))
    }

    /// For WITH TIES, and for counts that are known only when the query runs.
    fn within_counts(
        &mut self,
        plan: LogicalPlan,
        order: &[SortExpr],
        skip: Option<logical::Expr>,
        fetch: Option<logical::Expr>,
        with_ties: bool,
    ) -> Result<LogicalPlan> {
        let signed = |place| cast(place, Type::INT8.form());
        let (mut plan, place) = self.numbered(plan, "row_number", Vec::new(), order.to_vec())?;
        let mut last = place.clone();
        if with_ties {
            (plan, last) = self.numbered(plan, "rank", Vec::new(), order.to_vec())?;
        }
        let skip = skip.map(|skip| SESSION.scalar_functions()["coalesce"].call(vec![skip, lit(0i64)]));
        let counted = skip.clone().map_or(signed(last.clone()), |skip| signed(last) - skip);
        // With a count of none there is no last row to tie with.
        let is_fetched =
            |fetch: logical::Expr| counted.lt_eq(fetch.clone()).and(fetch.gt(lit(0i64))).is_not_false();
        let tests = [skip.map(|skip| signed(place).gt(skip)), fetch.map(is_fetched)];
        filtered(plan, tests.into_iter().flatten().reduce(logical::Expr::and))
    }
}
