//! Drops the subqueries in arms of a CASE that no row of the catalog can reach, since its rows are known before the query is planned.
//!
//! asyncpg looks up a domain's type in such an arm, by a correlated recursion that the planner has no join for.

use std::collections::HashMap;

use arrow::array::{ArrayRef, AsArray};
use berth_binder::tree::{ColumnId, Expr, Kind, Query, SubqueryKind};
use berth_binder::types::Type;

use super::tables::{Table, number_of};

/// `table` gives one by its number.
pub fn drop_unreached<'a>(query: &mut Query, table: impl Fn(usize) -> &'a Table) {
    // Only those of type `"char"`, by which the catalog tells kinds of object apart.
    let mut kinds: HashMap<ColumnId, Vec<&ArrayRef>> = HashMap::new();
    query.each_query(&mut |query| {
        for relation in query.relations() {
            let Some(number) = number_of(relation) else { continue };
            for (at, column) in relation.columns.iter().enumerate().filter(|(_, it)| it.of == Type::CHAR) {
                kinds.insert(column.id, table(number).rows.iter().map(|rows| rows.column(at)).collect());
            }
        }
    });
    let is_never = |condition: &Expr| {
        if let Kind::Call(function, sides) = &condition.kind
            && let ("=", [left, right]) = (function.name, &sides[..])
            && let (Kind::Column(id), Kind::Constant(wanted)) = (&left.kind, &right.kind)
            && let (Some(batches), Some(wanted)) = (kinds.get(id), wanted.try_as_str())
        {
            return !batches.iter().flat_map(|values| values.as_string_view()).any(|kind| kind == wanted);
        }
        false
    };
    let is_subquery = |result: &Expr| matches!(result.kind, Kind::Subquery(SubqueryKind::Scalar, _));
    query.each_expr_mut(&mut |expr| {
        if let Kind::Case { operand: None, arms, otherwise } = &mut expr.kind {
            arms.retain(|(condition, result)| !(is_subquery(result) && is_never(condition)));
            if arms.is_empty() {
                *expr = otherwise.as_ref().clone();
            }
        }
    });
}
