//! Subscripts of arrays. A negative one lies before the array's start, and gives NULL, as too few or too many do.
//!
//! Upstream difference: it counts from the end, and one subscript of two dimensions gives a row.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::functions_nested::expr_fn::array_element;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawFieldAccessExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, GetFieldAccess, lit};
use datafusion::scalar::ScalarValue;

use super::arrays::dimensions;
use super::scalar::{Scalar, is_untyped};

pub const SUBSCRIPT: Scalar = Scalar {
    name: "subscript",
    takes: |kinds| {
        matches!(kinds, [kind] if kind.is_numeric() || is_untyped(kind)).then(|| vec![DataType::Int64])
    },
    gives: |_| DataType::Int64,
    compute: |arguments| {
        Ok(Arc::new(arguments[0].as_primitive::<Int64Type>().unary::<_, Int64Type>(|index| index.max(0))))
    },
};

/// The binder hands over one subscript at a time. This is round an index that another follows, and round the start of a
/// slice that follows another. No call of it is left in a plan.
pub const IN_CHAIN: Scalar = Scalar { name: "subscript_in_chain", ..SUBSCRIPT };

fn marked(index: &Expr) -> Option<&Expr> {
    match index {
        Expr::ScalarFunction(call) if call.name() == IN_CHAIN.name => call.args.first(),
        _ => None,
    }
}

#[derive(Debug)]
pub struct Subscripts;

impl ExprPlanner for Subscripts {
    fn plan_field_access(
        &self,
        RawFieldAccessExpr { expr, field_access }: RawFieldAccessExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        let is_positive = |index: &Expr| matches!(index, Expr::Literal(ScalarValue::Int64(Some(1..)), _));
        let bound = |index: Box<Expr>| Box::new(SUBSCRIPT.call(vec![*index]));
        let kind = expr.get_type(schema).unwrap_or(DataType::Null);
        if kind == berth_types::JSONB {
            return not_impl_err!("a subscript of a jsonb; use ->");
        }
        let (count, element) = dimensions(&kind);
        let null = |kind: &DataType| Ok(PlannerResult::Planned(lit(ScalarValue::try_from(kind)?)));
        let field_access = match field_access {
            GetFieldAccess::ListIndex { ref key } if let Some(key) = marked(key) => match count {
                0 => GetFieldAccess::ListIndex { key: Box::new(key.clone()) },
                1 => return null(&kind),
                _ => return Ok(PlannerResult::Planned(array_element(expr, *bound(Box::new(key.clone()))))),
            },
            other if matches!(kind, DataType::Map(..)) => other,
            GetFieldAccess::ListIndex { .. } if count > 1 => return null(element),
            GetFieldAccess::ListIndex { key } if !is_positive(&key) => {
                return Ok(PlannerResult::Planned(array_element(expr, *bound(key))));
            }
            GetFieldAccess::ListRange { start, stride, .. } if marked(&start).is_some() => match count {
                // DataFusion would slice the first dimension twice.
                2.. => return not_impl_err!("a slice of an array's second dimension"),
                _ => GetFieldAccess::ListRange { start: lit(2i64).into(), stop: lit(1i64).into(), stride },
            },
            GetFieldAccess::ListRange { start, stop, stride } => {
                GetFieldAccess::ListRange { start: bound(start), stop: bound(stop), stride }
            }
            other => other,
        };
        Ok(PlannerResult::Original(RawFieldAccessExpr { expr, field_access }))
    }
}
