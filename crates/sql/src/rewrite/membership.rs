//! `x IN (subquery)` with its NULLs spelt out.
//!
//! Without a match it is NULL, not false, if the subquery holds a NULL, or if `x` is NULL and the subquery
//! holds anything. Those are facts about the whole subquery, which no one bucket knows. Asked as `EXISTS`,
//! they reach every instance like any broadcast, and what is left is a plain semi or anti join.
//!
//! That reads the subquery three times, and one inside it nine times. So a subquery with much inside it is read
//! once, by an aggregate that compares `x` with each of its rows. So is one that may differ, and is not shared. So is
//! a correlated one that reads no table, whose copies could use no join by key, or that has another inside it in a
//! recursive query, where each copy brings its own copy of the outer rows.
//!
//! Upstream bug: NOT IN under an OR ignores the subquery's NULLs, and a scalar subquery of a NOT NULL column is taken
//! never to be NULL, though it may have no row.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::max;
use datafusion::logical_expr::expr::{InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, binary_expr, case, lit,
    not_exists, scalar_subquery,
};
use datafusion::optimizer::rewrite_set_comparison::RewriteSetComparison;
use datafusion::optimizer::{OptimizerContext, OptimizerRule};

use super::subquery::nesting;
use crate::once::{Draw, has_call, may_differ};
use crate::search::{any_expression, any_operator, outer_columns, recurses};
use crate::session::SESSION;

/// A subquery with more than this inside it is not copied.
const COPIED_NESTING_MAX: usize = 2;

struct Input {
    schema: DFSchema,
    /// No value is believed to be NOT NULL.
    all_nullable: bool,
    recurses: bool,
}

pub fn spell_out_nulls(plan: LogicalPlan) -> Result<LogicalPlan> {
    let all_nullable = any_operator(&plan, |operator| any_expression(operator, hides_null))?;
    let recurses = recurses(&plan)?;
    let rewritten = plan.transform_up_with_subqueries(|plan| {
        if !any_expression(&plan, |part| as_comparison(part).is_some())? {
            return Ok(Transformed::no(plan));
        }
        let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
        let input = Input { schema, all_nullable, recurses };
        let is_condition = matches!(plan, LogicalPlan::Filter(_));
        plan.map_expressions(|expr| {
            let name = names.save(&expr);
            let expr = if is_condition { condition(expr, &input)? } else { value(expr, &input)? };
            Ok(Transformed::yes(name.restore(expr)))
        })
    });
    rewritten.data()
}

/// What is left of ANY and ALL becomes EXISTS. DataFusion's rule would change the name of an aggregate or a
/// window that holds one, so that is first fixed by an alias.
pub fn quantifiers_as_exists(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_quantified = |part: &Expr| matches!(part, Expr::SetComparison(_));
    if !any_operator(&plan, |operator| any_expression(operator, is_quantified))? {
        return Ok(plan);
    }
    let named = plan.transform_up_with_subqueries(|plan| match plan {
        LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => plan.map_expressions(|expr| {
            if matches!(expr, Expr::GroupingSet(_)) || !expr.exists(|part| Ok(is_quantified(part)))? {
                return Ok(Transformed::no(expr));
            }
            let (table, name) = expr.qualified_name();
            Ok(Transformed::yes(expr.unalias().alias_qualified(table, name)))
        }),
        other => Ok(Transformed::no(other)),
    });
    let context = OptimizerContext::new_with_config_options(SESSION.config_options().clone());
    RewriteSetComparison::new().rewrite(named?.data, &context).data()
}

/// DataFusion takes a scalar subquery for NOT NULL if its column is, though it may have no row.
fn hides_null(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarSubquery(value) if value.subquery.schema().fields().iter().any(|field| !field.is_nullable()))
}

/// For a place where NULL and false mean the same.
fn condition(expr: Expr, input: &Input) -> Result<Expr> {
    match (as_membership(&expr), expr) {
        (Some(test), expr)
            if test.negated
                && let Some(once) = read_once(&expr, input)? =>
        {
            Ok(once)
        }
        (Some(test), _) if test.negated => match is_known(&test, input)? {
            Some(known) => Ok(Expr::InSubquery(test).and(known)),
            None => Ok(Expr::InSubquery(test)),
        },
        (Some(test), _) => Ok(Expr::InSubquery(test)),
        (None, Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right })) => {
            Ok(binary_expr(condition(*left, input)?, op, condition(*right, input)?))
        }
        (None, other) => value(other, input),
    }
}

fn value(expr: Expr, input: &Input) -> Result<Expr> {
    let rewritten = expr.transform_up(|part| {
        if let Some(once) = read_once(&part, input)? {
            return Ok(Transformed::yes(once));
        }
        let Some(test) = as_membership(&part).filter(|_| !matches!(part, Expr::Not(_))) else {
            return Ok(Transformed::no(part));
        };
        let Some(known) = is_known(&test, input)? else {
            return Ok(Transformed::yes(Expr::InSubquery(test)));
        };
        let negated = test.negated;
        let absent = Expr::InSubquery(InSubquery { negated: true, ..test });
        let absent = absent.and(known.or(lit(ScalarValue::Boolean(None))));
        Ok(Transformed::yes(if negated { absent } else { !absent }))
    });
    rewritten.data()
}

/// Reads all the spellings of `IN` and `NOT IN`.
fn as_membership(expr: &Expr) -> Option<InSubquery> {
    match expr {
        Expr::InSubquery(test) => Some(test.clone()),
        Expr::Not(inner) => as_membership(inner).map(|test| InSubquery { negated: !test.negated, ..test }),
        Expr::SetComparison(SetComparison { expr, subquery, op, quantifier }) => match (op, quantifier) {
            (Operator::Eq, SetQuantifier::Any) => {
                Some(InSubquery::new(expr.clone(), subquery.clone(), false))
            }
            (Operator::NotEq, SetQuantifier::All) => {
                Some(InSubquery::new(expr.clone(), subquery.clone(), true))
            }
            _ => None,
        },
        _ => None,
    }
}

/// Reads `IN` as `= ANY`.
fn as_comparison(expr: &Expr) -> Option<SetComparison> {
    if let Expr::SetComparison(comparison) = expr {
        return Some(comparison.clone());
    }
    let InSubquery { expr, subquery, negated } = as_membership(expr)?;
    let (op, quantifier) =
        if negated { (Operator::NotEq, SetQuantifier::All) } else { (Operator::Eq, SetQuantifier::Any) };
    Some(SetComparison { expr, subquery, op, quantifier })
}

/// An `IN`, `ANY` or `ALL` as one aggregate, if its subquery is not to be copied.
fn read_once(expr: &Expr, input: &Input) -> Result<Option<Expr>> {
    let Some(SetComparison { expr: tested, subquery, op, quantifier }) = as_comparison(expr) else {
        return Ok(None);
    };
    let members = subquery.subquery;
    // DataFusion's rule for the other comparisons would move the left side into copies of the subquery.
    let is_drawn = Draw::of(&tested).is_some();
    let must = may_differ(&members)? || is_drawn && as_membership(expr).is_none();
    let is_plain = !has_call(&tested) && !tested.is_volatile();
    let should = is_plain && is_dear_to_copy(&members, input)?;
    if !must && !should || members.schema().fields().len() != 1 {
        return Ok(None);
    }
    let from_inside = tested.transform_up(|part| match &part {
        Expr::Column(name) => {
            let (_, field) = input.schema.qualified_field_from_column(name)?;
            Ok(Transformed::yes(Expr::OuterReferenceColumn(field.clone(), name.clone())))
        }
        _ => Ok(Transformed::no(part)),
    });
    let from_inside = if is_plain { from_inside.data()? } else { Draw::outer(from_inside.data()?) };
    let compared = binary_expr(from_inside, op, Expr::from(members.schema().qualified_field(0)));
    by_one_aggregate(Arc::unwrap_or_clone(members), compared, quantifier == SetQuantifier::Any).map(Some)
}

fn is_dear_to_copy(members: &LogicalPlan, input: &Input) -> Result<bool> {
    let nesting = nesting(members)?;
    let reads_table = || any_operator(members, |operator| Ok(matches!(operator, LogicalPlan::TableScan(_))));
    Ok(nesting > COPIED_NESTING_MAX
        || (input.recurses && nesting > 0 || !reads_table()?) && !outer_columns(members)?.is_empty())
}

/// Whether the test `compared` holds for any of the `members`, or for all of them.
pub fn by_one_aggregate(members: LogicalPlan, compared: Expr, is_any: bool) -> Result<Expr> {
    const UNKNOWN: i32 = 1;
    const DECISIVE: i32 = 2;
    // One true decides an ANY, and one false an ALL.
    let decisive = is_any;
    let weight = case(compared)
        .when(lit(decisive), lit(DECISIVE))
        .when(lit(!decisive), lit(0))
        .otherwise(lit(UNKNOWN))?;
    let heaviest = LogicalPlanBuilder::from(members).aggregate(Vec::<Expr>::new(), [max(weight)])?.build()?;
    case(scalar_subquery(Arc::new(heaviest)))
        .when(lit(DECISIVE), lit(decisive))
        .when(lit(UNKNOWN), lit(ScalarValue::Boolean(None)))
        .otherwise(lit(!decisive))
}

/// Whether finding no match means false. `None` if it always does.
fn is_known(test: &InSubquery, input: &Input) -> Result<Option<Expr>> {
    let members = &test.subquery.subquery;
    let mut known = Vec::new();
    if let Some((table, field)) =
        members.schema().iter().next().filter(|(_, field)| field.is_nullable() || input.all_nullable)
    {
        let nulls = LogicalPlanBuilder::from(members.clone()).filter(Expr::from((table, field)).is_null())?;
        known.push(not_exists(Arc::new(nulls.build()?)));
    }
    if input.all_nullable || test.expr.nullable(&input.schema)? {
        known.push(test.expr.clone().is_not_null().or(not_exists(members.clone())));
    }
    Ok(known.into_iter().reduce(Expr::and))
}
