//! WITH queries, set operations and VALUES.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use berth_sql::rewrite::has_call;
use berth_sql::suffix::{MATERIALIZED, Named};
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::{
    DFSchema, JoinConstraint, JoinType, NullEquality, Result, TableReference, internal_err,
};
use datafusion::datasource::provider_as_source;
use datafusion::functions::core::expr_fn::get_field;
use datafusion::logical_expr::{
    self as logical, LogicalPlan, LogicalPlanBuilder, RecursiveQuery, SkipType, Union,
};

use super::{Lowerer, Open, names, numbered, one_row, output, outputs, with_alias};
use crate::functions::{self, Value};
use crate::tree::{Body, Column, Expr, Query, SetOperator, With};

/// The one field of a row that stands for a `bpchar`.
const BOXED: &str = "f1";

impl<'a> Lowerer<'a> {
    /// The plan's columns are the query's.
    pub(super) fn query(&mut self, query: &'a Query) -> Result<LogicalPlan> {
        self.open.push(Open::new(self.level));
        let plan = berth_sql::with_room(|| self.clauses(query));
        self.open.pop();
        match plan? {
            // The optimiser would drop an `OFFSET 0`, which is written to keep conditions out.
            LogicalPlan::Limit(limit)
                if limit.fetch.is_none() && matches!(limit.get_skip_type()?, SkipType::Literal(0)) =>
            {
                let whole = with_alias(Arc::unwrap_or_clone(limit.input), MATERIALIZED.into())?;
                let values = outputs(&whole, &query.columns);
                self.project(whole, names(&query.columns).zip(values))
            }
            plan => Ok(plan),
        }
    }

    fn clauses(&mut self, query: &'a Query) -> Result<LogicalPlan> {
        self.with(&query.with)?;
        let plan = match &query.body {
            Body::Select(select) => return self.select(select, query),
            Body::Values(rows) => self.values(rows, &query.columns)?,
            Body::SetOperation { operator, keeps_duplicates, inputs } => {
                let inputs = self.arms(inputs, &query.columns)?;
                match operator {
                    SetOperator::Union => self.union(inputs, *keeps_duplicates, &query.columns)?,
                    _ => self.matched(inputs, *operator, *keeps_duplicates, &query.columns)?,
                }
            }
        };
        if query.order.is_empty() && query.limit.is_none() && query.offset.is_none() {
            return Ok(plan);
        }
        self.hold(&query.columns, &plan);
        self.innermost().input = plan.schema().clone();
        let outputs = self.outputs(outputs(&plan, &query.columns), None, query)?;
        self.finished(plan, outputs, false, query)
    }

    /// Each use is a copy under one alias, by which `berth_sql::rewrite::shared` finds those that must be one.
    fn with(&mut self, all: &'a [With]) -> Result<()> {
        for with in all {
            let name = Named::With.alias(&with.name, with.id.0 as usize);
            let plan = self.apart(self.level, |this| match with.is_recursive {
                true => this.recursive(with, &name),
                false => this.query(&with.query),
            })?;
            self.with_queries.insert(with.id, with_alias(plan, name)?);
        }
        Ok(())
    }

    fn recursive(&mut self, with: &'a With, name: &str) -> Result<LogicalPlan> {
        let Query { body: Body::SetOperation { keeps_duplicates, inputs, .. }, columns, .. } = &with.query
        else {
            return internal_err!("a recursive query is no UNION");
        };
        let (last, first) = inputs.split_last().expect("a UNION has two inputs");
        self.with(&with.query.with)?;
        let first = self.arms(first, columns)?;
        // The forms of later rounds are not known yet, so each column takes the one that holds any value of its type.
        let first = self.union(first, true, columns)?;
        let forms = outputs(&first, columns).into_iter().map(|value| match value.of.base {
            crate::types::Base::Record => berth_sql::functions::records::widest_form(&value.form),
            _ => value.of.form(),
        });
        let forms = Vec::from_iter(forms);
        let first = self.in_forms(first, &forms, columns)?;
        // Rounds are compared by their forms, and only that of a row can say that last spaces do not count.
        let is_boxed = |value: &Value| !keeps_duplicates && functions::has_key(value);
        let boxed = |value| functions::row(vec![(BOXED.into(), value)]);
        let unboxed = |value: Value| Ok(Value::new(get_field(value.expr, BOXED), value.of));
        let first = self.with_changed(first, columns, is_boxed, boxed)?;
        let fields = first
            .schema()
            .fields()
            .iter()
            .map(|field| Field::new(field.name(), field.data_type().clone(), true));
        let round = provider_as_source(Arc::new(CteWorkTable::new(
            name,
            Arc::new(Schema::new(Vec::from_iter(fields))),
        )));
        let round = LogicalPlanBuilder::scan(TableReference::bare(name), round, None)?.build()?;
        let round = self.with_changed(round, columns, is_boxed, unboxed)?;
        self.with_queries.insert(with.id, round);
        let last = self.query(last)?;
        let last = self.in_forms(last, &forms, columns)?;
        let last = self.with_changed(last, columns, is_boxed, boxed)?;
        let all =
            RecursiveQuery::try_new(name.to_owned(), Arc::new(first), Arc::new(last), !keeps_duplicates)?;
        self.with_changed(LogicalPlan::RecursiveQuery(all), columns, is_boxed, unboxed)
    }

    fn with_changed(
        &mut self,
        plan: LogicalPlan,
        columns: &[Column],
        is_changed: impl Fn(&Value) -> bool,
        change: impl Fn(Value) -> Result<Value>,
    ) -> Result<LogicalPlan> {
        let values = outputs(&plan, columns);
        if !values.iter().any(&is_changed) {
            return Ok(plan);
        }
        let values =
            values.into_iter().map(|value| if is_changed(&value) { change(value) } else { Ok(value) });
        let values = values.collect::<Result<Vec<_>>>()?;
        self.project(plan, names(columns).zip(values))
    }

    /// The inputs of a set operation, with one form for each column.
    fn arms(&mut self, inputs: &'a [Query], columns: &[Column]) -> Result<Vec<LogicalPlan>> {
        let inputs = inputs.iter().map(|input| self.query(input)).collect::<Result<Vec<_>>>()?;
        self.in_common_forms(inputs, columns)
    }

    fn in_common_forms(&mut self, inputs: Vec<LogicalPlan>, columns: &[Column]) -> Result<Vec<LogicalPlan>> {
        let form = |(at, column): (usize, &Column)| {
            common_form(inputs.iter().map(|input| {
                let mut value = output(input, at, column.of);
                if let LogicalPlan::Projection(list) = input
                    && let logical::Expr::Alias(alias) = &list.expr[at]
                    && alias.expr.as_literal().is_some()
                {
                    value.expr = alias.expr.as_ref().clone();
                }
                value
            }))
        };
        let forms = columns.iter().enumerate().map(form).collect::<Result<Vec<_>>>()?;
        inputs.into_iter().map(|input| self.in_forms(input, &forms, columns)).collect()
    }

    fn in_forms(
        &mut self,
        plan: LogicalPlan,
        forms: &[arrow::datatypes::DataType],
        columns: &[Column],
    ) -> Result<LogicalPlan> {
        if plan.schema().fields().iter().map(|field| field.data_type()).eq(forms) {
            return Ok(plan);
        }
        let values = outputs(&plan, columns)
            .into_iter()
            .zip(forms)
            .map(|(value, form)| functions::in_form(value, form));
        let values = values.collect::<Result<Vec<_>>>()?;
        self.project(plan, names(columns).zip(values))
    }

    fn union(
        &mut self,
        mut inputs: Vec<LogicalPlan>,
        keeps_duplicates: bool,
        columns: &[Column],
    ) -> Result<LogicalPlan> {
        let all = match inputs.len() {
            1 => inputs.swap_remove(0),
            _ => LogicalPlan::Union(Union::try_new_with_loose_types(
                inputs.into_iter().map(Arc::new).collect(),
            )?),
        };
        if keeps_duplicates { Ok(all) } else { self.distinct_rows(all, columns) }
    }

    fn distinct_rows(&mut self, plan: LogicalPlan, columns: &[Column]) -> Result<LogicalPlan> {
        self.without_duplicates(plan, &Vec::from_iter(columns.iter().map(|column| column.of)))
    }

    /// INTERSECT or EXCEPT. A join keeps all copies of a row or none, so for ALL the copies are numbered on each side.
    fn matched(
        &mut self,
        inputs: Vec<LogicalPlan>,
        operator: SetOperator,
        keeps_duplicates: bool,
        columns: &[Column],
    ) -> Result<LogicalPlan> {
        let kind = if operator == SetOperator::Intersect { JoinType::LeftSemi } else { JoinType::LeftAnti };
        let mut sides = Vec::new();
        for input in inputs {
            let mut side = self.aliased(input, "side")?;
            if !keeps_duplicates && sides.is_empty() {
                side = self.distinct_rows(side, columns)?;
            }
            sides.push(side);
        }
        let mut sides = sides.into_iter();
        let first = sides.next().expect("it has two inputs");
        sides.try_fold(first, |left, right| {
            let shown = outputs(&left, columns);
            let (left, left_keys) = self.with_keys(left, keeps_duplicates, columns)?;
            let (right, right_keys) = self.with_keys(right, keeps_duplicates, columns)?;
            let on = left_keys.into_iter().zip(right_keys).collect();
            let nulls = NullEquality::NullEqualsNull;
            let join = logical::Join::try_new(
                left.into(),
                right.into(),
                on,
                None,
                kind,
                JoinConstraint::On,
                nulls,
                false,
            )?;
            match keeps_duplicates {
                true => self.project(LogicalPlan::Join(join), names(columns).zip(shown)),
                false => Ok(LogicalPlan::Join(join)),
            }
        })
    }

    /// One side of that join, and its keys.
    fn with_keys(
        &mut self,
        side: LogicalPlan,
        keeps_duplicates: bool,
        columns: &[Column],
    ) -> Result<(LogicalPlan, Vec<logical::Expr>)> {
        let keys = outputs(&side, columns).into_iter().map(|value| Ok(functions::key(value)?.expr));
        let mut keys = keys.collect::<Result<Vec<_>>>()?;
        if !keeps_duplicates {
            return Ok((side, keys));
        }
        let (side, copy) = self.numbered(side, "row_number", keys.clone(), Vec::new())?;
        keys.push(copy);
        Ok((side, keys))
    }

    fn values(&mut self, rows: &'a [Vec<Expr>], columns: &[Column]) -> Result<LogicalPlan> {
        let rows = rows.iter().map(|row| self.exprs(row)).collect::<Result<Vec<_>>>()?;
        let form = |at: usize| common_form(rows.iter().map(|row| row[at].clone()));
        let forms = (0..columns.len()).map(form).collect::<Result<Vec<_>>>()?;
        let in_forms = |row: Vec<Value>| -> Result<Vec<Value>> {
            row.into_iter().zip(&forms).map(|(value, form)| functions::in_form(value, form)).collect()
        };
        let rows = rows.into_iter().map(in_forms).collect::<Result<Vec<_>>>()?;
        // Only a projection can hold a subquery, or refer to the row of another query.
        let needs_rows = |cell: &Value| has_call(&cell.expr) || cell.expr.contains_outer();
        if columns.is_empty() || rows.iter().flatten().any(needs_rows) {
            let arms = rows.into_iter().map(|row| self.project(one_row(), names(columns).zip(row)));
            let arms = arms.collect::<Result<_>>()?;
            return self.union(arms, true, columns);
        }
        let fields = names(columns)
            .zip(forms)
            .enumerate()
            .map(|(at, (name, form))| Field::new(numbered(name, at), form, true));
        let schema = Arc::new(DFSchema::from_unqualified_fields(fields.collect(), Default::default())?);
        let values = rows.into_iter().map(|row| row.into_iter().map(|cell| cell.expr).collect()).collect();
        Ok(LogicalPlan::Values(logical::Values { schema, values }))
    }
}

/// That in which these values of one type meet. A NULL fits any.
fn common_form(values: impl Iterator<Item = Value>) -> Result<arrow::datatypes::DataType> {
    let (nulls, others): (Vec<_>, Vec<_>) =
        values.partition(|value| value.expr.as_literal().is_some_and(|constant| constant.is_null()));
    let deciding = if others.is_empty() { nulls } else { others };
    let of = deciding[0].of;
    Ok(functions::common_form(of, &Vec::from_iter(deciding.into_iter().map(|value| value.form))))
}
