//! Finds the products and quotients of plain numerics that may be rounded to zero.
//!
//! One under 1e-38 is an error, since zero is another answer. But the square of a quotient's rounding error is that
//! small, and must not fail a sum of squares. So it is *negligible* as a term of a sum, or where the query rounds it,
//! or compares it with a constant other than zero. That is followed from the result down, through subqueries in FROM.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, lit};
use datafusion::scalar::ScalarValue;

use super::compares;
use crate::functions::number::arithmetic::wide::{PRODUCT_OR_ZERO, is_wide};
use crate::functions::number::casts::CAST;
use crate::search::{any_expression, any_operator};

const TOTALS: [&str; 7] = ["sum", "avg", "max", "stddev", "stddev_pop", "var", "var_pop"];
/// It leaves what was lost under 1e-26.
const GAIN_MAX: f64 = 1e12;

/// Call this on an optimised plan.
pub fn round_negligible(plan: LogicalPlan) -> Result<LogicalPlan> {
    if any_operator(&plan, has_numeric)? { in_plan(plan, &[]) } else { Ok(plan) }
}

/// Whether it may have a product whose first factors must not be computed apart from the others.
pub(super) fn has_long_product(plan: &LogicalPlan) -> Result<bool> {
    let is_long = |part: &Expr| factors(part).is_some_and(|all| all.iter().any(|it| factors(it).is_some()));
    any_operator(plan, |node| Ok(any_expression(node, is_long)? && any_operator(node, has_numeric)?))
}

fn has_numeric(node: &LogicalPlan) -> Result<bool> {
    let is_numeric = |part: &Expr| match part {
        Expr::Literal(value, _) => is_wide(&value.data_type()),
        Expr::Cast(cast) => is_wide(cast.field.data_type()),
        _ => false,
    };
    Ok(node.schema().fields().iter().any(|field| is_wide(field.data_type()))
        || any_expression(node, is_numeric)?)
}

/// Those of a product or a quotient.
fn factors(expr: &Expr) -> Option<&[Expr]> {
    match expr {
        Expr::ScalarFunction(call) if ["*", "/"].contains(&call.name()) => Some(&call.args),
        _ => None,
    }
}

/// `negligible` are the positions of the outputs in which so small a value is.
fn in_plan(plan: LogicalPlan, negligible: &[usize]) -> Result<LogicalPlan> {
    let schema = match &plan {
        LogicalPlan::TableScan(scan) => {
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
        }
        other => merge_schema(&other.inputs()),
    };
    let mut reader = Reader { schema: &schema, exact: HashSet::new() };
    for outer in plan.all_out_ref_exprs() {
        if let Expr::OuterReferenceColumn(_, column) = outer {
            reader.exact.insert(column);
        }
    }
    let (names, is_list, mut at) = (NamePreserver::new(&plan), matches!(plan, LogicalPlan::Projection(_)), 0);
    let plan = plan.map_subqueries(|rows| in_plan(rows, &[]).map(Transformed::yes))?.data;
    let plan = plan
        .map_expressions(|expr| {
            let (name, is_negligible) = (names.save(&expr), is_list && negligible.contains(&at));
            at += 1;
            match expr {
                Expr::GroupingSet(_) => {
                    reader.exact.extend(expr.column_refs().into_iter().cloned());
                    Ok(Transformed::no(expr))
                }
                _ => Ok(Transformed::yes(name.restore(reader.expr(expr, is_negligible)?))),
            }
        })?
        .data;
    let mut exact = reader.exact;
    match &plan {
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            return plan.map_children(|input| in_plan(input, negligible).map(Transformed::yes)).data();
        }
        LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => {}
        LogicalPlan::Filter(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Window(_) => {
            let outputs = plan.schema().columns().into_iter().enumerate();
            exact.extend(outputs.filter(|(at, _)| !negligible.contains(at)).map(|(_, column)| column));
        }
        _ => exact.extend(schema.columns()),
    }
    plan.map_children(|input| {
        let mut negligible = Vec::from_iter(0..input.schema().fields().len());
        let exact = HashSet::<usize>::from_iter(
            exact.iter().filter_map(|column| input.schema().maybe_index_of_column(column)),
        );
        negligible.retain(|at| !exact.contains(at));
        in_plan(input, &negligible).map(Transformed::yes)
    })
    .data()
}

/// Of one operator's expressions.
struct Reader<'a> {
    schema: &'a DFSchema,
    /// The input columns in which no value is negligible.
    exact: HashSet<Column>,
}

impl Reader<'_> {
    fn expr(&mut self, expr: Expr, is_negligible: bool) -> Result<Expr> {
        if let Expr::Column(column) = &expr
            && !is_negligible
        {
            self.exact.insert(column.clone());
        }
        if is_negligible && self.is_product(&expr) {
            return self.product(expr);
        }
        let (operands, mut at) = (negligible_operands(&expr, is_negligible), 0);
        expr.map_children(|operand| {
            at += 1;
            self.expr(operand, at <= operands).map(Transformed::yes)
        })
        .data()
    }

    fn is_product(&self, expr: &Expr) -> bool {
        factors(expr).is_some() && expr.get_type(self.schema).is_ok_and(|kind| is_wide(&kind))
    }

    /// As one call, since only the values can tell whether a later factor makes up for a tiny one.
    fn product(&mut self, mut first: Expr) -> Result<Expr> {
        let mut factors = Vec::new();
        while self.is_product(&first) {
            let Expr::ScalarFunction(call) = first else { unreachable!("a product is a call") };
            let step = if call.name() == "*" { '*' } else { '/' };
            let [mut left, mut right] = call.args.try_into().expect("it has two operands");
            if step == '*' && !self.is_product(&left) && self.is_product(&right) {
                std::mem::swap(&mut left, &mut right);
            }
            factors.push((step, right));
            first = left;
        }
        factors.push(('*', first));
        factors.reverse();
        // What is computed elsewhere, as in a subquery, may be zero unless constants make it large again. Other factors
        // are taken for weights: by then such a zero cannot be told from a true one. A divisor may be as small as it is.
        let gains = factors.iter().filter_map(|(step, factor)| gain(*step, factor));
        let is_divided = factors.iter().any(|(step, factor)| *step == '/' && gain(*step, factor).is_none());
        let stays_small = !is_divided && gains.product::<f64>() <= GAIN_MAX;
        let mut arguments = vec![lit(String::from_iter(factors[1..].iter().map(|(step, _)| step)))];
        for (step, factor) in factors {
            arguments.push(self.expr(factor, stays_small && step == '*')?);
        }
        Ok(PRODUCT_OR_ZERO.call(arguments))
    }
}

/// How many times larger a constant makes a product.
fn gain(step: char, factor: &Expr) -> Option<f64> {
    let ScalarValue::Float64(Some(size)) = factor.as_literal()?.cast_to(&DataType::Float64).ok()? else {
        return None;
    };
    Some(if step == '*' { size.abs() } else { size.abs().recip() })
}

/// In how many of its first operands a value under 1e-38 is negligible.
fn negligible_operands(expr: &Expr, is_negligible: bool) -> usize {
    const ALL: usize = usize::MAX;
    let rounds = |to: &DataType| to.is_integer() || matches!(to, DataType::Decimal128(..));
    let is_nonzero = |side: &Expr| {
        side.as_literal()
            .is_some_and(|value| ScalarValue::new_zero(&value.data_type()).is_ok_and(|zero| zero != *value))
    };
    let passed_on = |count: usize| if is_negligible { count } else { 0 };
    match expr {
        Expr::AggregateFunction(call) if TOTALS.contains(&call.func.name()) => 1,
        Expr::WindowFunction(call) if TOTALS.contains(&call.fun.name()) => 1,
        Expr::BinaryExpr(pair) if matches!(pair.op, Operator::Plus | Operator::Minus) => ALL,
        Expr::BinaryExpr(pair)
            if compares(pair.op) && (is_nonzero(&pair.left) || is_nonzero(&pair.right)) =>
        {
            ALL
        }
        Expr::Cast(cast) if rounds(cast.field.data_type()) => 1,
        Expr::Cast(cast) if is_wide(cast.field.data_type()) => passed_on(1),
        // A condition is no number, and so passes nothing on.
        Expr::Case(case) if case.expr.is_none() => passed_on(ALL),
        Expr::Alias(_) | Expr::Negative(_) => passed_on(1),
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("+" | "-", _) => ALL,
            ("round" | "trunc", _) => 1,
            (name, [_, Expr::Literal(to, _)]) if name == CAST.name && rounds(&to.data_type()) => 1,
            ("coalesce" | "greatest" | "least", _) => passed_on(ALL),
            ("abs" | "negate", _) => passed_on(1),
            _ => 0,
        },
        _ => 0,
    }
}
