//! Spaces at the end of a `char` mean nothing. Its values are kept without them, so a constant beside one loses its own.
//!
//! Upstream gap: there is no such type, so a value is followed back to its column or its cast.

use berth_types::Modifier;
use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::scalar::ScalarValue;

use crate::functions::modifiers::CUT_CHAR;
use crate::rules::compares;
use crate::search::{any_expression, any_operator, rewrite_node};
use crate::source::Source;

/// Call this on a plan that was bound from SQL, when its parameters have been filled in.
pub fn trim_constants(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !any_operator(&plan, |node| any_expression(node, is_padded))? {
        return Ok(plan);
    }
    plan.transform_up_with_subqueries(|node| {
        if !any_expression(&node, is_padded)? {
            return Ok(Transformed::no(node));
        }
        let inputs: Vec<LogicalPlan> = node.inputs().into_iter().cloned().collect();
        rewrite_node(node, |expr, _| Ok(trimmed(expr, &Vec::from_iter(&inputs))))
    })
    .data()
}

fn is_padded(constant: &Expr) -> bool {
    constant.as_literal().and_then(ScalarValue::try_as_str).flatten().is_some_and(|text| text.ends_with(' '))
}

fn trimmed(mut expr: Expr, inputs: &[&LogicalPlan]) -> Transformed<Expr> {
    let peers: Vec<&mut Expr> = match &mut expr {
        Expr::BinaryExpr(test) if compares(test.op) => vec![&mut test.left, &mut test.right],
        Expr::Between(test) => vec![&mut test.expr, &mut test.low, &mut test.high],
        Expr::InList(test) => test.list.iter_mut().chain([test.expr.as_mut()]).collect(),
        Expr::Case(case) => case
            .when_then_expr
            .iter_mut()
            .map(|(when, _)| when)
            .chain(&mut case.expr)
            .map(Box::as_mut)
            .collect(),
        Expr::ScalarFunction(call) if call.name() == "nullif" => call.args.iter_mut().collect(),
        _ => Vec::new(),
    };
    if !peers.iter().any(|peer| is_padded(peer)) || !peers.iter().any(|peer| is_char(peer, inputs)) {
        return Transformed::no(expr);
    }
    for peer in peers {
        if let Expr::Literal(ScalarValue::Utf8(Some(text)) | ScalarValue::Utf8View(Some(text)), _) = peer {
            text.truncate(text.trim_end_matches(' ').len());
        }
    }
    Transformed::yes(expr)
}

fn is_char(value: &Expr, inputs: &[&LogicalPlan]) -> bool {
    match value {
        Expr::Alias(alias) => is_char(&alias.expr, inputs),
        Expr::Column(column) => has_char(inputs, column),
        Expr::ScalarFunction(call) if ["labelled", "coalesce", "nullif"].contains(&call.name()) => {
            is_char(&call.args[0], inputs)
        }
        Expr::ScalarFunction(call) => call.name() == CUT_CHAR.name,
        Expr::AggregateFunction(call) if ["min", "max"].contains(&call.func.name()) => {
            is_char(&call.params.args[0], inputs)
        }
        _ => false,
    }
}

fn has_char(plans: &[&LogicalPlan], column: &Column) -> bool {
    plans
        .iter()
        .any(|plan| plan.schema().maybe_index_of_column(column).is_some_and(|at| gives_char(plan, at)))
}

fn gives_char(plan: &LogicalPlan, position: usize) -> bool {
    let inputs = plan.inputs();
    match plan {
        LogicalPlan::TableScan(scan) => scan.source.downcast_ref::<Source>().is_some_and(|Source(state)| {
            let at = scan.projection.as_ref().map_or(position, |positions| positions[position]);
            let column = &state.table.columns[at];
            column.textual.is_none() && matches!(column.modifier, Some(Modifier::Char(_)))
        }),
        LogicalPlan::Projection(list) => is_char(&list.expr[position], &inputs),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            inputs.iter().all(|input| gives_char(input, position))
        }
        LogicalPlan::Aggregate(node)
            if let Some(after) = plan
                .schema()
                .fields()
                .len()
                .checked_sub(node.aggr_expr.len())
                .and_then(|keys| position.checked_sub(keys)) =>
        {
            is_char(&node.aggr_expr[after], &inputs)
        }
        _ => has_char(&inputs, &Column::from(plan.schema().qualified_field(position))),
    }
}
