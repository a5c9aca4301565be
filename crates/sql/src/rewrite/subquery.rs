//! Keeps subqueries from DataFusion's optimiser, except the simple ones that it turns into joins well.
//!
//! Each of the others becomes a call of a function whose arguments are the outer values that it uses, and is optimised
//! by itself with placeholders for them. The planner's `import::subquery` then makes a join of the call:
//!
//! ```text
//! (SELECT v FROM t WHERE t.k = u.k LIMIT 1)     call(u.k), which holds SELECT v FROM t WHERE t.k = $1 LIMIT 1
//! ```
//!
//! Upstream gap: many correlated subqueries are refused, such as one with a LIMIT, and some lose their columns.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use berth_types::NUMERIC;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, JoinType, Result, not_impl_err, plan_err};
use datafusion::logical_expr::expr::{Exists, InSubquery, Placeholder};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{merge_schema, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Operator, ScalarUDF,
    Signature, Volatility,
};

use super::lateral::Lateral;
use super::{outer_zeros, unreached};
use crate::failure::Failure;
use crate::functions::keys::{has_parts, is_told_apart};
use crate::once::SubqueryCall;
use crate::once::{Draw, has_call, is_volatile, may_differ};
use crate::rules::constant_rows::constant_row;
use crate::rules::optimiser::RuleSet;
use crate::search::{any_expression, outer_columns};

/// DataFusion's checks of a plan take time that doubles with each subquery inside another.
const SHOWN_NESTING_MAX: usize = 3;

pub struct Hider<'a> {
    optimise: &'a dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
    rules: RuleSet,
    calls: Cell<usize>,
}

impl<'a> Hider<'a> {
    pub fn new(optimise: &'a dyn Fn(LogicalPlan) -> Result<LogicalPlan>, rules: RuleSet) -> Hider<'a> {
        Hider { optimise, rules, calls: Cell::new(0) }
    }

    /// Works from the inside out, so that a reference past a subquery has become an argument within it.
    pub fn hide(&self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        match plan {
            LogicalPlan::Values(_) if has_subquery(&plan)? => {
                return not_impl_err!("a subquery in these VALUES; write UNION ALL");
            }
            LogicalPlan::Aggregate(node) if has_call_of_outer_query(&node)? => {
                return not_impl_err!(
                    "an aggregate of only an outer query's columns; compute it in that query"
                );
            }
            _ => {}
        }
        if let LogicalPlan::Join(join) = &plan
            && let Some(subquery) = lateral_subquery(join)?
        {
            let (left, subquery) = (self.hide(join.left.as_ref().clone())?.data, self.hide(subquery)?.data);
            let (schema, mut arguments) = (left.schema().clone(), Vec::new());
            let subquery = (self.optimise)(with_placeholders(subquery, &schema, &mut arguments)?)?;
            let added = subquery.schema().clone();
            let call = self.call_of(subquery, true, arguments, &schema)?;
            return Lateral::plan(left, call, join.join_type, &added).map(Transformed::yes);
        }
        let plan = plan.map_children(|input| self.hide(input))?.data;
        if !has_subquery(&plan)? {
            return Ok(Transformed::yes(plan));
        }
        let plan = plan.map_subqueries(|subquery| self.hide(subquery))?.data;
        let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
        let place = plan.clone();
        // The copies of a draw hold the same calls.
        let mut draws = HashMap::new();
        let hidden = plan.map_expressions(|expr| {
            let name = names.save(&expr);
            let hidden = expr.transform_up(|part| match Draw::of(&part) {
                Some((name, _)) if Draw::of_outer(&part).is_none() => {
                    Ok(Transformed::yes(draws.entry(name.to_owned()).or_insert(part).clone()))
                }
                _ => self.call(part, &place, &schema),
            })?;
            let guarded = unreached::guarded(hidden.data, &place)?;
            Ok(Transformed::yes(name.restore(guarded)))
        })?;
        Ok(Transformed::yes(hidden.data))
    }

    fn call(&self, expr: Expr, place: &LogicalPlan, schema: &DFSchema) -> Result<Transformed<Expr>> {
        let (subquery, tested, negated) = match &expr {
            Expr::ScalarSubquery(subquery) => (subquery, None, false),
            Expr::Exists(exists) => (&exists.subquery, None, exists.negated),
            Expr::InSubquery(among) => (&among.subquery, Some(among.expr.as_ref()), among.negated),
            _ => return Ok(Transformed::no(expr)),
        };
        let is_exists = !matches!(expr, Expr::ScalarSubquery(_));
        if (!is_exists || tested.is_some()) && subquery.subquery.schema().fields().len() != 1 {
            return plan_err!("a subquery that is used as a value must give exactly one column");
        }
        let is_simple = match (is_exists, place) {
            // DataFusion's join would compare them as they are written.
            _ if let Some(tested) = tested
                && [&tested.get_type(schema)?, subquery.subquery.schema().field(0).data_type()]
                    .into_iter()
                    .any(|kind| {
                        has_parts(kind) || is_told_apart(kind) || matches!(kind, DataType::Duration(_))
                    }) =>
            {
                false
            }
            // Under an OR, DataFusion's join can take a column without a table's name twice.
            (true, LogicalPlan::Filter(filter)) if let Some(tested) = tested => {
                !is_correlated(&subquery.subquery)?
                    && (subquery.subquery.schema().qualified_field(0).0.is_some()
                        && Failure::of(tested, schema) == Failure::Never
                        || split_conjunction(&filter.predicate).contains(&&expr))
            }
            (true, LogicalPlan::Filter(filter)) => {
                let refuses_outer = |operator: &LogicalPlan| {
                    any_expression(operator, |part| {
                        Failure::in_place(part, operator.schema()) != Failure::Never && part.contains_outer()
                    })
                };
                // Under an OR it may need a guard.
                is_simple_test(&subquery.subquery, schema)?
                    && (split_conjunction(&filter.predicate).contains(&&expr)
                        || !subquery.subquery.exists(refuses_outer)?)
            }
            (false, LogicalPlan::Filter(_)) => is_simple_aggregate(&subquery.subquery, schema)?,
            _ => false,
        };
        if is_simple
            && self.rules != RuleSet::Required
            // DataFusion names the answer of its join after a column of the subquery.
            && !subquery.subquery.schema().fields().is_empty()
            && nesting(&subquery.subquery)? < SHOWN_NESTING_MAX
            && !tested.is_some_and(|tested| tested.contains_outer() || tested.column_refs().is_empty())
            && !tested.is_some_and(Expr::is_volatile)
            && !may_differ(&subquery.subquery)?
            && !any_expression(place, |part| Draw::of(part).is_some() && has_call(part))?
        {
            return Ok(Transformed::no(expr));
        }
        let mut arguments = Vec::new();
        let mut plan = with_placeholders(subquery.subquery.as_ref().clone(), schema, &mut arguments)?;
        if let Some(tested) = tested {
            // Only true or false: `membership` has dealt with NULLs.
            let member = Expr::from(plan.schema().qualified_field(0));
            let is_tested = member.eq(placeholder(tested.clone(), schema, &mut arguments)?);
            plan = LogicalPlanBuilder::from(plan).filter(is_tested)?.build()?;
        }
        let plan = (self.optimise)(plan)?;
        if let (false, Some([value])) = (is_exists, constant_row(&plan).as_deref()) {
            return Ok(Transformed::yes(value.clone()));
        }
        let call = self.call_of(plan, is_exists, arguments, schema)?;
        Ok(Transformed::yes(if negated { !call } else { call }))
    }

    fn call_of(
        &self,
        plan: LogicalPlan,
        is_exists: bool,
        arguments: Vec<Expr>,
        schema: &DFSchema,
    ) -> Result<Expr> {
        let kinds = arguments.iter().map(|argument| argument.get_type(schema)).collect::<Result<_>>()?;
        let is_volatile = is_volatile(&plan)?;
        let differs = is_volatile || may_differ(if is_exists { counted_rows(&plan) } else { &plan })?;
        let volatility = if differs { Volatility::Volatile } else { Volatility::Stable };
        let call = SubqueryCall {
            plan,
            is_exists,
            is_volatile,
            name: format!("subquery_{}", self.calls.replace(self.calls.get() + 1)),
            signature: match arguments.is_empty() {
                true => Signature::nullary(volatility),
                false => Signature::user_defined(volatility),
            },
            kinds,
        };
        Ok(ScalarUDF::from(call).call(arguments))
    }
}

/// What decides whether `plan` has a row: which rows a LIMIT picks does not.
fn counted_rows(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Limit(limit) => counted_rows(&limit.input),
        LogicalPlan::Projection(list) if !list.expr.iter().any(Expr::is_volatile) => {
            counted_rows(&list.input)
        }
        _ => plan,
    }
}

/// As `max(o.v)` in `SELECT (SELECT max(o.v)) FROM o`, which is of all rows of `o`.
/// An aggregate belongs to the nearest query whose columns it names, even in a subquery.
fn has_call_of_outer_query(node: &Aggregate) -> Result<bool> {
    for call in node.aggr_expr.iter().filter(|call| !call.any_column_refs()) {
        let mut named = Vec::new();
        call.apply(|part| {
            match part {
                Expr::ScalarSubquery(rows)
                | Expr::Exists(Exists { subquery: rows, .. })
                | Expr::InSubquery(InSubquery { subquery: rows, .. }) => {
                    named.extend(outer_columns(&rows.subquery)?)
                }
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        if call.contains_outer()
            || !named.is_empty() && !named.iter().any(|it| node.input.schema().has_column(it))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has_subquery(plan: &LogicalPlan) -> Result<bool> {
    Ok(plan.apply_subqueries(|_| Ok(TreeNodeRecursion::Stop))? == TreeNodeRecursion::Stop)
}

/// How many subqueries stand inside one another in it, apart from hidden ones.
pub fn nesting(plan: &LogicalPlan) -> Result<usize> {
    let mut deepest = 0;
    plan.apply(|operator| {
        operator.apply_subqueries(|subquery| {
            deepest = deepest.max(1 + nesting(subquery)?);
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(deepest)
}

fn with_placeholders(plan: LogicalPlan, outer: &DFSchema, arguments: &mut Vec<Expr>) -> Result<LogicalPlan> {
    let replaced = plan.transform_down(|part| {
        // The references in a LATERAL subquery are to what stands beside it.
        if matches!(part, LogicalPlan::Subquery(_)) {
            return Ok(Transformed::new(part, false, TreeNodeRecursion::Jump));
        }
        let names = NamePreserver::new(&part);
        part.map_expressions(|expr| {
            let name = names.save(&expr);
            let expr = outer_zeros::with_signs(expr, outer)?;
            let expr =
                expr.transform_down(|part| match Draw::of_outer(&part).or(outer_zeros::as_test(&part)) {
                    Some(value) => {
                        placeholder(from_outside(value, outer)?, outer, arguments).map(Transformed::yes)
                    }
                    None => Ok(Transformed::no(part)),
                })?;
            let replaced = expr.data.transform_up(|part| match part {
                Expr::OuterReferenceColumn(_, name) if outer.has_column(&name) => {
                    placeholder(Expr::Column(name), outer, arguments).map(Transformed::yes)
                }
                Expr::OuterReferenceColumn(..) => placeholder(part, outer, arguments).map(Transformed::yes),
                other => Ok(Transformed::no(other)),
            })?;
            Ok(replaced.update_data(|expr| name.restore(expr)))
        })
    });
    replaced.data()
}

/// A subquery's `value`, as the query around it would write it.
fn from_outside(value: &Expr, outer: &DFSchema) -> Result<Expr> {
    let own = value.clone().transform_up(|part| match part {
        Expr::OuterReferenceColumn(_, name) if outer.has_column(&name) => Ok(Transformed::yes(name.into())),
        other => Ok(Transformed::no(other)),
    });
    own.data()
}

fn placeholder(argument: Expr, outer: &DFSchema, arguments: &mut Vec<Expr>) -> Result<Expr> {
    let field = Arc::new(Field::new("", argument.get_type(outer)?, true));
    let position = arguments.iter().position(|other| *other == argument).unwrap_or_else(|| {
        arguments.push(argument);
        arguments.len() - 1
    });
    Ok(Expr::Placeholder(Placeholder::new_with_field(format!("${}", position + 1), Some(field))))
}

/// Whether it is uncorrelated but for the WHERE of its outermost SELECT.
fn is_simple_test(plan: &LogicalPlan, outer: &DFSchema) -> Result<bool> {
    match plan {
        LogicalPlan::Projection(projection) if !plan.contains_outer_reference() => {
            is_simple_filter(&projection.input, |condition| refers_only_to(condition, outer))
        }
        _ => Ok(!is_correlated(plan)?),
    }
}

/// Whether it is `SELECT f(aggregates) FROM ... WHERE column = outer column AND ...`, and is NULL over no rows.
/// DataFusion computes it for all groups, also those that no outer row has, so nothing in it may fail.
fn is_simple_aggregate(plan: &LogicalPlan, outer: &DFSchema) -> Result<bool> {
    let LogicalPlan::Projection(projection) = plan else { return Ok(false) };
    let LogicalPlan::Aggregate(aggregate) = projection.input.as_ref() else { return Ok(false) };
    let is_key = |condition: &Expr| {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return false };
        let sides = [(left.as_ref(), right.as_ref()), (right, left)];
        // The analyser compares values with several spellings by their keys, and those are no columns.
        sides.iter().any(|pair| {
            matches!(pair, (Expr::Column(_), Expr::OuterReferenceColumn(field, _)) if !is_told_apart(field.data_type()))
        })
            && refers_only_to(condition, outer)
    };
    Ok(aggregate.group_expr.is_empty()
        && aggregate.aggr_expr.iter().all(|call| is_total(call, aggregate.input.schema()))
        && is_null_if_empty(&projection.expr[0], aggregate)
        && !plan.contains_outer_reference()
        && !projection.input.contains_outer_reference()
        && !projection.expr.iter().any(has_call)
        && is_correlated(&aggregate.input)?
        && is_simple_filter(&aggregate.input, is_key)?)
}

/// Whether it is a plain aggregate, of values that every row has.
fn is_total(call: &Expr, input: &DFSchema) -> bool {
    let Expr::AggregateFunction(own) = call else { return false };
    let mut read = own.params.args.iter().chain(own.params.filter.as_deref());
    matches!(own.func.name(), "min" | "max" | "sum" | "avg" | "count")
        && read.all(|value| Failure::of(value, input) == Failure::Never)
}

/// Whether `value`, which is over the `groups`, is NULL for no rows and cannot fail. An average is a sum by a count.
fn is_null_if_empty(value: &Expr, groups: &Aggregate) -> bool {
    let is_count = |value: &Expr| {
        let Expr::Column(column) = widened(value) else { return false };
        let call = groups.schema.maybe_index_of_column(column).and_then(|at| groups.aggr_expr.get(at));
        matches!(call, Some(Expr::AggregateFunction(call)) if call.func.name() == "count")
    };
    let (operator, left, right) = match widened(value) {
        Expr::Alias(alias) => return is_null_if_empty(&alias.expr, groups),
        Expr::Column(_) => return !is_count(value),
        Expr::BinaryExpr(pair) => (pair.op.to_string(), pair.left.as_ref(), pair.right.as_ref()),
        Expr::ScalarFunction(call) if let [left, right] = &call.args[..] => {
            (call.name().to_owned(), left, right)
        }
        _ => return false,
    };
    let is_constant = |side: &Expr| widened(side).as_literal().is_some();
    let may_overflow = value.get_type(&groups.schema).is_ok_and(|form| form.is_integer());
    match &*operator {
        "/" => is_null_if_empty(left, groups) && (is_count(right) || is_constant(right)),
        "+" | "-" | "*" if !may_overflow => [(left, right), (right, left)]
            .into_iter()
            .any(|(one, other)| is_constant(one) && is_null_if_empty(other, groups)),
        _ => false,
    }
}

/// Without the casts around it that hold any number.
fn widened(value: &Expr) -> &Expr {
    match value {
        Expr::Cast(to)
            if matches!(
                to.field.data_type(),
                &NUMERIC | DataType::Float64 | DataType::Decimal128(19.., 0)
            ) =>
        {
            widened(&to.expr)
        }
        Expr::ScalarFunction(call) if call.name() == "to_numeric" => widened(&call.args[0]),
        other => other,
    }
}

fn is_simple_filter(plan: &LogicalPlan, is_simple: impl Fn(&Expr) -> bool) -> Result<bool> {
    let LogicalPlan::Filter(filter) = plan else { return Ok(!is_correlated(plan)?) };
    let mut correlated =
        split_conjunction(&filter.predicate).into_iter().filter(|part| part.contains_outer());
    Ok(correlated.all(is_simple) && !is_correlated(&filter.input)?)
}

fn refers_only_to(condition: &Expr, outer: &DFSchema) -> bool {
    let is_other = |part: &Expr| matches!(part, Expr::OuterReferenceColumn(field, name) if !has_as_bound(outer, name, field));
    !has_call(condition)
        && !condition.is_volatile()
        && condition.exists(|part| Ok(is_other(part))).is_ok_and(|found| !found)
}

/// DataFusion would go on using the type that the reference was bound with.
fn has_as_bound(outer: &DFSchema, name: &Column, bound: &Field) -> bool {
    outer.qualified_field_from_column(name).is_ok_and(|(_, field)| field.data_type() == bound.data_type())
}

pub fn is_correlated(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|part| Ok(part.contains_outer_reference()))
}

/// The right side of a join with a LATERAL subquery, filtered by the join's condition.
fn lateral_subquery(join: &Join) -> Result<Option<LogicalPlan>> {
    let (inner, alias) = match join.right.as_ref() {
        LogicalPlan::SubqueryAlias(aliased) => (aliased.input.as_ref(), Some(aliased.alias.clone())),
        other => (other, None),
    };
    let is_plain = matches!(join.join_type, JoinType::Inner | JoinType::Left) && join.on.is_empty();
    let (LogicalPlan::Subquery(inner), true) = (inner, is_plain) else { return Ok(None) };
    let mut rows = LogicalPlanBuilder::from(inner.subquery.clone());
    if let Some(alias) = alias {
        rows = rows.alias(alias)?;
    }
    if let Some(condition) = join.filter.clone() {
        let from_inside = condition.transform_up(|part| match &part {
            Expr::Column(name)
                if let Ok((_, field)) = join.left.schema().qualified_field_from_column(name) =>
            {
                Ok(Transformed::yes(Expr::OuterReferenceColumn(field.clone(), name.clone())))
            }
            _ => Ok(Transformed::no(part)),
        });
        rows = rows.filter(from_inside.data()?)?;
    }
    rows.build().map(Some)
}
