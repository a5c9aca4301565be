//! Recursive queries whose later rows need more places than their first term has.
//!
//! The binder gives every round the first term's types. A numeric in PostgreSQL has no scale to keep, so such a
//! column becomes a plain numeric, and the recursive term is typed again.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use berth_types::NUMERIC;
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::datasource::provider_as_source;
use datafusion::error::Result;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, Projection, RecursiveQuery,
};

use super::Number;
use crate::search::{any_expression, any_operator, round_read_by};

/// The columns that must become plain numerics. `first` has the kinds of the first term's.
pub(super) fn too_narrow(query: &RecursiveQuery, first: &[Number]) -> Vec<usize> {
    let scale = |kind: &DataType| match kind {
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => Some(*scale),
        _ => kind.is_integer().then_some(0),
    };
    let is_division = |part: &Expr| matches!(part, Expr::BinaryExpr(BinaryExpr { op: Operator::Divide, .. }));
    let divides =
        any_operator(&query.recursive_term, |part| any_expression(part, is_division)).unwrap_or(true);
    let is_narrow = |&column: &usize| {
        let kept = query.schema.field(column).data_type();
        let given = [query.static_term.schema().field(column).data_type().clone(), later_type(query, column)];
        matches!(first[column].general(), Number::Whole | Number::Numeric)
            && *kept != NUMERIC
            && scale(kept).is_some()
            && (kept.is_integer() && (divides || given[0].is_decimal())
                || given.iter().any(|kind| scale(kind) > scale(kept)))
    };
    (0..first.len()).filter(is_narrow).collect()
}

/// Before the binder's cast.
fn later_type(query: &RecursiveQuery, column: usize) -> DataType {
    if let LogicalPlan::Projection(list) = query.recursive_term.as_ref()
        && let Expr::Cast(to) = list.expr[column].clone().unalias()
        && let Ok(from) = to.expr.get_type(list.input.schema())
    {
        return from;
    }
    query.recursive_term.schema().field(column).data_type().clone()
}

/// Widens these `columns` of `query`. Gives `term`, its recursive term as it was bound, over the new types.
pub(super) fn widen(query: &mut RecursiveQuery, columns: &[usize], term: LogicalPlan) -> Result<LogicalPlan> {
    let widened = |column: usize, field: &Field| match columns.contains(&column) {
        true => Arc::new(field.clone().with_data_type(NUMERIC)),
        false => Arc::new(field.clone()),
    };
    let fields =
        query.schema.iter().enumerate().map(|(at, (table, field))| (table.cloned(), widened(at, field)));
    query.schema = Arc::new(DFSchema::new_with_metadata(fields.collect(), query.schema.metadata().clone())?);
    let retyped = |part: LogicalPlan| match &part {
        LogicalPlan::TableScan(scan) if round_read_by(&part).as_ref() == Some(&query.name) => {
            let before = scan.source.schema();
            let fields = before.fields().iter().enumerate().map(|(at, field)| widened(at, field));
            let table = CteWorkTable::new(&query.name, Arc::new(Schema::new(Vec::from_iter(fields))));
            LogicalPlanBuilder::scan(scan.table_name.clone(), provider_as_source(Arc::new(table)), None)?
                .build()
        }
        _ => part.recompute_schema(),
    };
    match term.transform_up_with_subqueries(|part| retyped(part).map(Transformed::yes)).data()? {
        LogicalPlan::Projection(Projection { mut expr, input, schema, .. }) => {
            for &column in columns {
                if let Expr::Cast(to) = expr[column].clone().unalias() {
                    let (table, field) = schema.qualified_field(column);
                    expr[column] = to.expr.alias_qualified(table.cloned(), field.name());
                }
            }
            Projection::try_new(expr, input).map(LogicalPlan::Projection)
        }
        other => Ok(other),
    }
}
