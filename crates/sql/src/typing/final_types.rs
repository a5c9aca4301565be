//! Gives a CASE or a UNION its final type before a quoted constant or a parameter takes its own from it.
//!
//! Upstream difference: each claims the type of its first arm until the whole plan is coerced, and text beside a number
//! makes text of that.

use arrow::datatypes::DataType;
use berth_types::Code;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::error::Result;
use datafusion::logical_expr::type_coercion::other::get_coerce_type_for_case_expression;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Union};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

use crate::error::wrap;
use crate::values::{pg_type, sql_name};

/// Makes the cast of its first result that coercion would.
pub(super) fn of_case(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::Case(case) = &mut expr else { return Ok(Transformed::no(expr)) };
    let has_else = case.else_expr.is_some();
    let results: Vec<_> =
        case.when_then_expr.iter_mut().map(|(_, then)| then).chain(&mut case.else_expr).collect();
    let kinds = results.iter().map(|result| result.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let (thens, otherwise) = kinds.split_at(kinds.len() - usize::from(has_else));
    let common = get_coerce_type_for_case_expression(thens, otherwise.first());
    let first = results.into_iter().zip(&kinds).find(|(_, kind)| !kind.is_null());
    let Some(((first, _), common)) = first.zip(common).filter(|((_, own), common)| *own != common) else {
        return Ok(Transformed::no(expr));
    };
    **first = std::mem::take(first.as_mut()).cast_to(&common, schema)?;
    Ok(Transformed::yes(expr))
}

pub(super) fn of_union(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match plan {
        LogicalPlan::Union(union) if is_mixed(&union) => {
            for column in 0..union.schema.fields().len() {
                let kinds = union.inputs.iter().map(|arm| arm.schema().field(column).data_type().clone());
                check_matched("UNION", &kinds.collect::<Vec<_>>())?;
            }
            TypeCoercionRewriter::coerce_union(Union::try_new_with_loose_types(union.inputs)?)
                .map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    }
}

pub(super) fn is_mixed(union: &Union) -> bool {
    let mut fields =
        union.inputs.iter().flat_map(|arm| arm.schema().fields().iter().zip(union.schema.fields()));
    fields.any(|(own, claimed)| own.data_type() != claimed.data_type())
}

/// Quoted constants have been typed by now.
pub(super) fn check_matched(form: &str, kinds: &[DataType]) -> Result<()> {
    match kinds.iter().find(|kind| kind.is_numeric()).filter(|_| kinds.iter().any(DataType::is_string)) {
        Some(number) => {
            let message = format!("{form} types text and {} cannot be matched", sql_name(&pg_type(number)));
            Err(wrap(Code::DatatypeMismatch.error(message)))
        }
        None => Ok(()),
    }
}
