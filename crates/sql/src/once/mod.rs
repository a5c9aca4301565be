//! What may come out in more than one way, and the identity that lets the planner evaluate it once.
//!
//! A plan *may differ* if two evaluations over the same tables could give other rows: by a *volatile* function such as
//! `random()`, by ties under a LIMIT or in a window, or by the order of a float sum. Such a thing is never evaluated
//! for each of its copies:
//!
//! | What | Becomes | Evaluated |
//! |---|---|---|
//! | an uncorrelated subquery, or a WITH query or view that is read twice | a [`SharedRef`](crate::rewrite::SharedRef) | once |
//! | a correlated WITH query | a [`CorrelatedWith`] | once for each outer row |
//! | a correlated subquery | a [`SubqueryCall`] that is declared volatile | once for each row |
//! | a volatile call, or the left side of IN, ANY or ALL | a [`Draw`] | once for each row |
//!
//! Invariant: all copies of a draw or of such a call stay in one operator, where the planner gives them one column.
//! `rules::volatile` sees to that, and the planner fails a plan that breaks it. Where a draw cannot be a column, as in
//! an outer join's condition, a second copy is refused.
//!
//! Upstream bug: filters are moved and copied, and expressions are written out twice, whether or not they are volatile.

mod call;
mod with;

use std::cell::Cell;
use std::collections::HashMap;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::expr::{Between, InSubquery, SetComparison};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    ColumnarValue, Distinct, Expr, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, lit,
};

use crate::functions::labelled::LABELLED;
use crate::search::{any_expression, any_operator, ignores_order};

pub use call::{SubqueryCall, has_call};
pub use with::CorrelatedWith;

/// A call that gives the value of its argument. Its name is its identity.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Draw {
    name: String,
    signature: Signature,
}

/// The name of a draw that stands in a subquery, but is made for each row of the query around it.
const OUTER: &str = "outer_draw";

/// How a label begins whose value the dialect has written out more than once.
pub const COPIED: &str = "copied ";
/// And one whose value it has moved into a subquery.
pub const MOVED_IN: &str = "moved in ";

/// `value`, whose copies in one operator are all to be one draw. No other value of the statement has its `label`.
pub fn copied(value: Expr, label: impl std::fmt::Display) -> Expr {
    LABELLED.call(vec![value, lit(format!("{COPIED}{label}"))])
}

/// `value`, which stands in a subquery, and is to be computed for each row of the query around that.
pub fn moved_in(value: Expr) -> Expr {
    LABELLED.call(vec![value, lit(MOVED_IN)])
}

impl Draw {
    /// Its name and its argument.
    pub fn of(expr: &Expr) -> Option<(&str, &Expr)> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Some((&call.func.inner().downcast_ref::<Draw>()?.name, &call.args[0]))
    }

    fn call(name: String, value: Expr) -> Expr {
        ScalarUDF::from(Draw { name, signature: Signature::any(1, Volatility::Volatile) }).call(vec![value])
    }

    /// `value`, for a subquery that is to take it as an argument.
    pub fn outer(value: Expr) -> Expr {
        Draw::call(OUTER.to_owned(), value)
    }

    pub fn of_outer(expr: &Expr) -> Option<&Expr> {
        Draw::of(expr).filter(|(name, _)| *name == OUTER).map(|(_, value)| value)
    }
}

/// Numbers the draws of one statement.
#[derive(Default)]
pub struct Draws(Cell<usize>);

impl Draws {
    pub fn number(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let numbered = plan.transform_down_with_subqueries(|plan| match plan {
            _ if !any_expression(&plan, may_hold_draw)? => Ok(Transformed::no(plan)),
            _ => {
                let (mut keys, names) = (HashMap::new(), NamePreserver::new(&plan));
                plan.map_expressions(|expr| {
                    let name = names.save(&expr);
                    Ok(self.in_expression(expr, &mut keys)?.update_data(|expr| name.restore(expr)))
                })
            }
        });
        numbered.data()
    }

    /// `keys` has what the operator's labelled copies have become, and the keys of its windows or sets. As in PostgreSQL,
    /// equal keys are one.
    fn in_expression(&self, expr: Expr, keys: &mut HashMap<Expr, Expr>) -> Result<Transformed<Expr>> {
        match expr {
            Expr::GroupingSet(_) => {
                return expr.map_children(|key| self.key(key, keys).map(Transformed::yes));
            }
            // PostgreSQL draws for each bound.
            Expr::Between(Between { expr, negated, low, high }) if expr.is_volatile() => {
                let inside = expr.as_ref().clone().gt_eq(*low).and(expr.lt_eq(*high));
                return self.in_expression(if negated { !inside } else { inside }, keys);
            }
            Expr::WindowFunction(mut call) => {
                let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
                for key in call.params.partition_by.iter_mut().chain(order) {
                    *key = self.key(std::mem::take(key), keys)?;
                }
                return Expr::WindowFunction(call)
                    .map_children(|part| self.in_expression(part, keys))
                    .map(|call| Transformed::yes(call.data));
            }
            _ if Draw::of(&expr).is_some() => return Ok(Transformed::no(expr)),
            _ if let Some((value, _)) = labelled(&expr, MOVED_IN) => {
                return Ok(Transformed::yes(Draw::outer(self.in_expression(value.clone(), keys)?.data)));
            }
            Expr::ScalarFunction(ref call) if let Some((value, label)) = labelled(&expr, COPIED) => {
                let value = self.in_expression(value.clone(), keys)?.data;
                let drawn = if Draw::of(&value).is_some() { value } else { self.draw(value) };
                let drawn = keys.entry(label.clone()).or_insert(drawn).clone();
                return Ok(Transformed::yes(call.func.call(vec![drawn, label.clone()])));
            }
            _ => {}
        }
        let mut expr = expr.map_children(|part| self.in_expression(part, keys))?.data;
        if let Expr::InSubquery(InSubquery { expr: left, .. })
        | Expr::SetComparison(SetComparison { expr: left, .. }) = &mut expr
            && value_may_differ(left)?
        {
            **left = self.draw(std::mem::take(left));
        }
        // The simplifier would write the conditions of a boolean CASE out twice, but leaves this form alone.
        if let Expr::Case(case) = &mut expr
            && case.when_then_expr.iter().any(|(when, _)| when.is_volatile())
        {
            case.expr.get_or_insert_with(|| lit(true).into());
        }
        Ok(Transformed::yes(if expr.is_volatile_node() { self.draw(expr) } else { expr }))
    }

    fn key(&self, key: Expr, keys: &mut HashMap<Expr, Expr>) -> Result<Expr> {
        let drawn = self.in_expression(key.clone(), keys)?.data;
        Ok(keys.entry(key).or_insert(drawn).clone())
    }

    fn draw(&self, value: Expr) -> Expr {
        Draw::call(format!("draw_{}", self.0.replace(self.0.get() + 1)), value)
    }
}

fn may_hold_draw(part: &Expr) -> bool {
    part.is_volatile_node()
        || matches!(part, Expr::InSubquery(_) | Expr::SetComparison(_))
        || labelled(part, COPIED).or(labelled(part, MOVED_IN)).is_some()
}

/// Whether it holds a value that may have to be drawn for each row of a query around it.
pub fn has_outer_draw(plan: &LogicalPlan) -> Result<bool> {
    any_operator(plan, |operator| any_expression(operator, |part| labelled(part, MOVED_IN).is_some()))
}

/// Its value and its label, if that begins with `kind`.
fn labelled<'a>(expr: &'a Expr, kind: &str) -> Option<(&'a Expr, &'a Expr)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let ("labelled", [value, label]) = (call.name(), &call.args[..]) else { return None };
    label.as_literal()?.try_as_str()??.starts_with(kind).then_some((value, label))
}

/// Whether two evaluations could give other rows. What is shared gives the same to all.
pub fn may_differ(plan: &LogicalPlan) -> Result<bool> {
    any_operator(plan, |part| {
        let differs = match part {
            LogicalPlan::Limit(_) | LogicalPlan::Window(_) | LogicalPlan::Distinct(Distinct::On(_)) => true,
            LogicalPlan::Sort(sort) => sort.fetch.is_some(),
            LogicalPlan::Aggregate(aggregate) => {
                let mut calls = aggregate.aggr_expr.iter().rev().zip(aggregate.schema.fields().iter().rev());
                calls.any(|(call, field)| {
                    !ignores_order(&call.clone().unalias(), field.data_type().is_floating())
                })
            }
            _ => false,
        };
        Ok(differs || any_expression(part, Expr::is_volatile_node)?)
    })
}

pub fn value_may_differ(value: &Expr) -> Result<bool> {
    value.exists(|part| match part {
        Expr::ScalarSubquery(rows)
        | Expr::InSubquery(InSubquery { subquery: rows, .. })
        | Expr::SetComparison(SetComparison { subquery: rows, .. }) => may_differ(&rows.subquery),
        Expr::Exists(exists) => may_differ(&exists.subquery.subquery),
        _ => Ok(part.is_volatile_node()),
    })
}

/// Whether it calls a volatile function, so that each evaluation must be a new one. Where a plan only may differ,
/// one evaluation is a right answer for all.
pub fn is_volatile(plan: &LogicalPlan) -> Result<bool> {
    any_operator(plan, |operator| any_expression(operator, is_volatile_call))
}

/// The same for one part of an expression.
pub fn is_volatile_call(part: &Expr) -> bool {
    match SubqueryCall::of(part) {
        Some((call, _)) => call.is_volatile,
        None => part.is_volatile_node() && Draw::of(part).is_none(),
    }
}

impl ScalarUDFImpl for Draw {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    /// The operators above find the column by the name that it was bound with.
    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        Ok(arguments[0].schema_name().to_string())
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        Ok(kinds[0].clone())
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(call.arg_fields[0].clone())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("the planner has left a draw in an expression")
    }
}
