//! A long `(a, b) IN (...)`, which stays a list of structs. Each of its fields is typed as `a IN (...)` would be.
//!
//! Upstream difference: whole structs are cast by Arrow, which reads times in UTC and rounds to a column's scale.

use std::mem::take;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, plan_err};
use datafusion::error::Result;
use datafusion::logical_expr::type_coercion::other::get_coerce_type_for_list;
use datafusion::logical_expr::{Expr, ExprSchemable};

/// Types the operands of one expression.
type Typing = fn(Expr, &DFSchema) -> Result<Transformed<Expr>>;

pub(super) fn is_list_of_rows(expr: &Expr) -> bool {
    let Expr::InList(test) = expr else { return false };
    let width = |row: &Expr| match row {
        Expr::ScalarFunction(call) if call.name() == "struct" => Some(call.args.len()),
        _ => None,
    };
    width(&test.expr).is_some_and(|own| test.list.iter().all(|row| width(row) == Some(own)))
}

pub(super) fn field_by_field(mut expr: Expr, typed: Typing, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let (true, Expr::InList(test)) = (is_list_of_rows(&expr), &mut expr) else {
        return Ok(Transformed::no(expr));
    };
    let rows = [test.expr.as_mut()].into_iter().chain(&mut test.list).map(|row| match row {
        Expr::ScalarFunction(call) => &mut call.args,
        _ => unreachable!("each is a struct"),
    });
    let mut rows: Vec<_> = rows.collect();
    for field in 0..rows[0].len() {
        let items = rows[1..].iter_mut().map(|row| take(&mut row[field])).collect();
        let values = of_one_type(take(&mut rows[0][field]), items, typed, schema)?;
        rows.iter_mut().zip(values).for_each(|(row, value)| row[field] = value);
    }
    Ok(Transformed::yes(expr))
}

/// The value, and then the items.
fn of_one_type(value: Expr, items: Vec<Expr>, typed: Typing, schema: &DFSchema) -> Result<Vec<Expr>> {
    let Expr::InList(test) = typed(value.in_list(items, false), schema)?.data else {
        unreachable!("typing keeps a list")
    };
    let values: Vec<Expr> = [*test.expr].into_iter().chain(test.list).collect();
    let kinds = values.iter().map(|value| value.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let Some(common) = get_coerce_type_for_list(&kinds[0], &kinds[1..]) else {
        let other = kinds.iter().rfind(|kind| **kind != kinds[0]).unwrap_or(&kinds[0]);
        return plan_err!("Can not find compatible types to compare {} with [{other}]", kinds[0]);
    };
    values.into_iter().map(|value| value.cast_to(&common, schema)).collect()
}
