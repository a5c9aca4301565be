//! Refusals that wait for the binder, since only the binder knows which columns an expression's input has.
//!
//! Each is written into the syntax tree as an operator that no statement can spell, and raised when that is bound.

use arrow::datatypes::DataType;
use berth_types::{Code, Column, ColumnType};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::logical_expr::ExprSchemable;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Distinct, Expr, OrderBy, OrderByKind, Query, SelectItem, SetExpr, Value,
};

use crate::ast::{folded, has_part, is_name, item_value, text, whole};
use crate::error::wrap;
use crate::typing::mixing;
use crate::values::{pg_type, sql_name};

const ALWAYS: &str = "refused";
const IF_INPUT_HAS: &str = "refused if the input has";
const IF_BYTEA: &str = "refused if it is a bytea";
const UNLESS_NUMBER: &str = "refused unless it is a number";
const UNLESS_TIME: &str = "refused unless it is a date or a timestamp";
const UNLESS_BOOLEAN: &str = "refused unless it is a boolean";
const NEVER: &str = "not refused";

pub(crate) fn refusal(feature: &str) -> Expr {
    marked(Expr::value(Value::Null), ALWAYS, feature)
}

/// `value`, unless it turns out to be a bytea.
pub(super) fn unless_bytea(value: Expr, feature: &str) -> Expr {
    marked(value, IF_BYTEA, feature)
}

/// `value`, unless its type turns out to be of another family than the column's. Text passes, since the binder cannot
/// yet tell it from a quoted constant.
pub(crate) fn if_assignable(value: Expr, column: &Column) -> Expr {
    let operator = match column.kind {
        _ if column.data_type().is_numeric() => UNLESS_NUMBER,
        ColumnType::Text => return value,
        ColumnType::Boolean => UNLESS_BOOLEAN,
        ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz => UNLESS_TIME,
        _ => UNLESS_NUMBER,
    };
    marked(value, operator, &column.name)
}

/// A stored default, which an earlier build may have taken where this one would not.
pub(crate) fn excused(default: Expr) -> Expr {
    marked(default, NEVER, "")
}

/// None for a type that may yet become another.
fn family(kind: &DataType) -> Option<&'static str> {
    match kind {
        DataType::Boolean => Some(UNLESS_BOOLEAN),
        DataType::Date32 | DataType::Timestamp(..) => Some(UNLESS_TIME),
        _ => kind.is_numeric().then_some(UNLESS_NUMBER),
    }
}

fn marked(expr: Expr, operator: &str, detail: &str) -> Expr {
    let op = BinaryOperator::Custom(operator.into());
    Expr::BinaryOp { left: Box::new(Expr::Nested(Box::new(expr))), op, right: Box::new(text(detail)) }
}

/// Inside an expression in ORDER BY a name is the input's column, where DataFusion would take an alias.
/// A key that repeats an output becomes its position. Any other is refused if the name could be either.
pub(crate) fn guard_aliases(query: &mut Query) {
    let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (query.body.as_mut(), &mut query.order_by)
    else {
        return;
    };
    // Its order is bound to the input again.
    if matches!(select.distinct, Some(Distinct::On(_))) {
        return;
    }
    let mut hiding = Vec::new();
    for key in keys.iter_mut().filter(|key| is_compound(&key.expr)) {
        let hides = |item: &SelectItem| {
            let SelectItem::ExprWithAlias { expr, alias } = item else { return false };
            let is_it = |part: &Expr| matches!(part, Expr::Identifier(name) if folded(name) == folded(alias));
            let is_same = matches!(expr, Expr::CompoundIdentifier(parts) if parts.last().map(folded) == Some(folded(alias)));
            !is_same && !is_it(expr) && has_part(&key.expr, is_it)
        };
        let mut outputs = select.projection.iter().map_while(item_value);
        match outputs.position(|output| *output == key.expr) {
            Some(position) => key.expr = whole(position as u64 + 1),
            None => hiding.extend((0..select.projection.len()).filter(|at| hides(&select.projection[*at]))),
        }
    }
    for (position, item) in select.projection.iter_mut().enumerate() {
        if let (true, SelectItem::ExprWithAlias { expr, alias }) = (hiding.contains(&position), item) {
            *expr = marked(std::mem::replace(expr, Expr::value(Value::Null)), IF_INPUT_HAS, &folded(alias));
        }
    }
}

fn is_compound(key: &Expr) -> bool {
    match key {
        Expr::Nested(inner) => is_compound(inner),
        other => !is_name(other) && !matches!(other, Expr::Value(_)),
    }
}

#[derive(Debug)]
pub(crate) struct Refusals;

impl ExprPlanner for Refusals {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let (BinaryOperator::Custom(operator), Some(detail)) = (&raw.op, raw.right.as_literal()) else {
            return Ok(PlannerResult::Original(raw));
        };
        match (operator.as_str(), detail.to_string()) {
            (ALWAYS, feature) => not_impl_err!("{feature}"),
            (IF_INPUT_HAS, name) if schema.has_column_with_unqualified_name(&name) => not_impl_err!(
                "\"{name}\" inside an expression in ORDER BY, where it is both a column and an alias; choose another alias"
            ),
            (IF_BYTEA, feature) if raw.left.get_type(schema).is_ok_and(|kind| kind.is_binary()) => {
                not_impl_err!("{feature}")
            }
            (wanted @ (UNLESS_NUMBER | UNLESS_TIME | UNLESS_BOOLEAN), column) => {
                match raw.left.get_type(schema) {
                    Ok(kind) if family(&kind).is_some_and(|own| own != wanted) => {
                        let kind = sql_name(&pg_type(&kind));
                        let message =
                            format!("column \"{column}\" cannot take a value of type {kind}: cast it");
                        Err(wrap(Code::DatatypeMismatch.error(message)))
                    }
                    _ => Ok(PlannerResult::Planned(raw.left)),
                }
            }
            (NEVER, _) => Ok(PlannerResult::Planned(mixing::excused(raw.left, schema))),
            (IF_INPUT_HAS | IF_BYTEA, _) => Ok(PlannerResult::Planned(raw.left)),
            _ => Ok(PlannerResult::Original(raw)),
        }
    }
}
