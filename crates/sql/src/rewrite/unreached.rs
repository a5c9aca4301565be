//! Keeps a subquery from failing for a row that does not come to it, as in
//! `CASE WHEN stops <> 'none' THEN (SELECT ... stops::int ...) END`.
//!
//! The planner joins a subquery to all rows, before the CASE chooses. So if the subquery has an operation that refuses
//! some values, it is given NULLs for the rows that have chosen otherwise. One that names no outer column gets an
//! argument for that, on which those operations depend.

use std::collections::HashSet;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinType, Result};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{merge_schema, split_binary};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, ScalarUDF, Signature, lit, when};

use crate::failure::Failure;
use crate::once::{Draw, SubqueryCall, has_call};
use crate::search::{any_expression, any_operator};

/// For an expression of `place` whose subqueries are calls. The planner tests the conjuncts of a filter one after another.
pub(super) fn guarded(expr: Expr, place: &LogicalPlan) -> Result<Expr> {
    if !expr.exists(needs_guard)? {
        return Ok(expr);
    }
    match (&expr, place) {
        (Expr::BinaryExpr(both), LogicalPlan::Filter(_)) if both.op == Operator::And => {
            expr.map_children(|term| guarded(term, place).map(Transformed::yes)).data()
        }
        (_, LogicalPlan::Join(join)) if join.join_type != JoinType::Inner => {
            under(expr, &Reached { tests: Vec::new(), right_side: Some(join.right.schema()) })
        }
        _ => under(expr, &Reached::default()),
    }
}

/// A subquery, which only the rows that pass `test` come to.
pub fn guarded_by(subquery: Expr, test: Expr) -> Result<Expr> {
    under(subquery, &Reached { tests: vec![test], right_side: None })
}

/// What is known of the rows that come to a part of an expression.
#[derive(Clone, Default)]
struct Reached<'a> {
    /// They pass all of these.
    tests: Vec<Expr>,
    /// In an outer join's condition, where a subquery is joined to one side and cannot read the other.
    right_side: Option<&'a DFSchema>,
}

impl Reached<'_> {
    /// A test is left out unless a copy of it gives the same. One with a subquery has copies of all before it, and so doubles them.
    fn and(&self, test: Expr) -> Self {
        const TESTS_MAX: usize = 16;
        const TESTS_WITH_CALLS_MAX: usize = 3;
        let with_calls = self.tests.iter().filter(|test| has_call(test));
        let has_room =
            self.tests.len() < TESTS_MAX && (!has_call(&test) || with_calls.count() < TESTS_WITH_CALLS_MAX);
        let mut further = self.clone();
        further.tests.extend((has_room && !test.is_volatile()).then_some(test));
        further
    }

    /// The tests that can be made where a subquery with these `arguments` is joined.
    fn tests_for(&self, arguments: &[Expr]) -> Vec<Expr> {
        if self.right_side.is_none() {
            return self.tests.clone();
        }
        let terms = |test: &Expr| match test {
            Expr::IsNotTrue(either) => {
                Vec::from_iter(split_binary(either, Operator::Or).into_iter().cloned().map(Expr::is_not_true))
            }
            both => split_binary(both, Operator::And).into_iter().cloned().collect(),
        };
        let sides_of = |value: &Expr| -> HashSet<bool> {
            let is_right = |column| self.right_side.is_some_and(|side| side.has_column(column));
            value.column_refs().into_iter().map(is_right).collect()
        };
        let (mut sides, mut tests) = (HashSet::from_iter(arguments.iter().flat_map(sides_of)), Vec::new());
        for test in self.tests.iter().flat_map(terms) {
            let with_test = &sides | &sides_of(&test);
            if with_test.len() < 2 {
                sides = with_test;
                tests.push(test);
            }
        }
        tests
    }
}

/// Whether it is a subquery that may fail.
pub fn needs_guard(part: &Expr) -> Result<bool> {
    let Some((call, arguments)) = SubqueryCall::of(part) else { return Ok(false) };
    let in_operator = |operator: &LogicalPlan| {
        let schema = merge_schema(&operator.inputs());
        any_expression(operator, |part| may_refuse(part, &schema))
    };
    Ok(arguments.iter().any(|argument| Failure::of(argument, &DFSchema::empty()) != Failure::Never)
        || any_operator(&call.plan, in_operator)?)
}

/// For a part of a subquery's expression.
fn may_refuse(part: &Expr, schema: &DFSchema) -> bool {
    match part {
        // Its state is far wider than its argument.
        Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::GroupingSet(_) => false,
        _ => Failure::in_place(part, schema) != Failure::Never || needs_guard(part).unwrap_or(true),
    }
}

/// Gives each uncorrelated subquery in a choice an argument that is true, so that it too can be guarded.
fn with_switches(choice: Expr) -> Result<Expr> {
    let choice = choice.transform_down(|part| match SubqueryCall::of(&part) {
        _ if Draw::of(&part).is_some() => Ok(Transformed::new(part, false, TreeNodeRecursion::Jump)),
        Some((call, [])) if !call.may_differ() && needs_guard(&part)? && can_be_correlated(&call.plan)? => {
            let plan = call.plan.clone().transform_up(|operator| only_if_asked(operator, 1)).data()?;
            Ok(Transformed::yes(switched(call, plan, &[])))
        }
        _ => Ok(Transformed::no(part)),
    });
    choice.data()
}

/// A call of `plan`, which takes one more argument than that of `call`.
fn switched(call: &SubqueryCall, plan: LogicalPlan, arguments: &[Expr]) -> Expr {
    let kinds = [&call.kinds[..], &[DataType::Boolean]].concat();
    let signature = Signature::user_defined(call.signature.volatility);
    let call = ScalarUDF::from(SubqueryCall { plan, kinds, signature, ..call.clone() });
    call.call([arguments, &[lit(true)]].concat())
}

/// NULLs for arguments still leave the one row of an aggregate, whose count is then 0. So what is computed from that
/// row is made to depend on the argument with this `number`. None if `plan` has no such row.
fn with_totals_asked(plan: &LogicalPlan, number: usize) -> Result<Option<Transformed<LogicalPlan>>> {
    use LogicalPlan::*;
    let is_one_row = match plan {
        Aggregate(sets) if matches!(sets.group_expr[..], [Expr::GroupingSet(_)]) => return Ok(None),
        Aggregate(totals) => totals.group_expr.is_empty(),
        EmptyRelation(_) => true,
        Projection(_) | Filter(_) | SubqueryAlias(_) | Limit(_) | Sort(_) | Distinct(_) | Window(_)
        | Union(_) | Join(_) => false,
        _ => return Ok(None),
    };
    let mut have_rows = Vec::new();
    let asked = plan.clone().map_children(|input| {
        let asked = crate::with_room(|| with_totals_asked(&input, number))?;
        have_rows.push(asked.is_some());
        Ok(asked.unwrap_or(Transformed::no(input)))
    })?;
    let reads_totals = match plan {
        Join(join) if join.join_type == JoinType::Left => have_rows[0],
        Join(_) => !have_rows.contains(&false),
        _ => have_rows.contains(&true),
    };
    match reads_totals {
        true => asked.transform_data(|plan| only_if_asked(plan, number)).map(Some),
        false => Ok((is_one_row || asked.transformed).then_some(asked)),
    }
}

/// The planner carries no argument through these.
fn can_be_correlated(plan: &LogicalPlan) -> Result<bool> {
    let is_closed = |operator: &LogicalPlan| {
        Ok(matches!(operator, LogicalPlan::RecursiveQuery(_))
            || any_expression(operator, |part| matches!(part, Expr::GroupingSet(_)))?
            || matches!(operator, LogicalPlan::Extension(_)) && !operator.inputs().is_empty())
    };
    Ok(!any_operator(plan, is_closed)?)
}

/// Makes what may fail in it depend on the argument with this `number`. A join's keys would no longer be keys.
fn only_if_asked(operator: LogicalPlan, number: usize) -> Result<Transformed<LogicalPlan>> {
    if !matches!(operator, LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Aggregate(_)) {
        return Ok(Transformed::no(operator));
    }
    let field = Field::new("", DataType::Boolean, true);
    let is_asked = Expr::Placeholder(Placeholder::new_with_field(format!("${number}"), Some(field.into())));
    let (schema, names) = (merge_schema(&operator.inputs()), NamePreserver::new(&operator));
    operator.map_expressions(|expr| {
        let name = names.save(&expr);
        let asked = expr.transform_down(|part| match may_refuse(&part, &schema) {
            true => Ok(Transformed::new(
                under(when(is_asked.clone(), part).end()?, &Reached::default())?,
                true,
                TreeNodeRecursion::Jump,
            )),
            false => Ok(Transformed::no(part)),
        });
        Ok(asked?.update_data(|expr| name.restore(expr)))
    })
}

/// The rows that come to `expr` pass all the tests of `reached`.
fn under(mut expr: Expr, reached: &Reached) -> Result<Expr> {
    // Its copies must stay alike.
    if Draw::of(&expr).is_some() {
        return Ok(expr);
    }
    let mut reached = reached.clone();
    let is_guarded = needs_guard(&expr)?;
    if let Some((call, arguments @ [_, ..])) = SubqueryCall::of(&expr).filter(|_| is_guarded)
        && arguments != [lit(true)]
        && !reached.tests_for(arguments).is_empty()
        && let Some(plan) = with_totals_asked(&call.plan, arguments.len() + 1)?.filter(|it| it.transformed)
    {
        expr = switched(call, plan.data, arguments);
    }
    match &mut expr {
        Expr::Case(case) => {
            if let Some(operand) = &mut case.expr {
                in_place(operand, &reached)?;
            }
            for (test, result) in &mut case.when_then_expr {
                in_arm(test, &reached)?;
                let test = case
                    .expr
                    .clone()
                    .map_or(test.as_ref().clone(), |operand| Expr::eq(*operand, test.as_ref().clone()));
                in_arm(result, &reached.and(test.clone()))?;
                reached = reached.and(test.is_not_true());
            }
            case.else_expr.iter_mut().try_for_each(|otherwise| in_arm(otherwise, &reached))?;
        }
        Expr::BinaryExpr(both) if both.op.is_logic_operator() => {
            in_place(&mut both.left, &reached)?;
            for term in split_binary(&both.left, both.op) {
                let is_open = if both.op == Operator::And { Expr::is_not_false } else { Expr::is_not_true };
                reached = reached.and(is_open(term.clone()));
            }
            in_place(&mut both.right, &reached)?;
        }
        Expr::ScalarFunction(call) if call.name() == "coalesce" => {
            for value in &mut call.args {
                in_arm(value, &reached)?;
                reached = reached.and(value.clone().is_null());
            }
        }
        Expr::ScalarFunction(call) if is_guarded => {
            call.args.iter_mut().try_for_each(|argument| in_place(argument, &reached))?;
            let tests = reached.tests_for(&call.args);
            for argument in &mut call.args {
                // A later test may itself need the earlier ones.
                for test in tests.iter().rev() {
                    *argument = when(test.clone(), std::mem::take(argument)).end()?;
                }
            }
        }
        _ => return expr.map_children(|part| under(part, &reached).map(Transformed::yes)).data(),
    }
    Ok(expr)
}

/// Only a choice promises to leave out what names no column. AND and OR do not.
fn in_arm(arm: &mut Expr, reached: &Reached) -> Result<()> {
    if !reached.tests.is_empty() {
        *arm = with_switches(std::mem::take(arm))?;
    }
    in_place(arm, reached)
}

fn in_place(expr: &mut Expr, reached: &Reached) -> Result<()> {
    if expr.exists(needs_guard)? {
        *expr = under(std::mem::take(expr), reached)?;
    }
    Ok(())
}
