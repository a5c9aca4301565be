//! Subscripts of arrays. A negative one lies before the array's start, and gives NULL.
//!
//! Upstream difference: it counts from the end.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::functions_nested::expr_fn::array_element;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawFieldAccessExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, GetFieldAccess};
use datafusion::scalar::ScalarValue;

use super::scalar::{Scalar, is_untyped};

pub(crate) const SUBSCRIPT: Scalar = Scalar {
    name: "subscript",
    takes: |kinds| {
        matches!(kinds, [kind] if kind.is_numeric() || is_untyped(kind)).then(|| vec![DataType::Int64])
    },
    gives: |_| DataType::Int64,
    compute: |arguments| {
        Ok(Arc::new(arguments[0].as_primitive::<Int64Type>().unary::<_, Int64Type>(|index| index.max(0))))
    },
};

#[derive(Debug)]
pub(crate) struct Subscripts;

impl ExprPlanner for Subscripts {
    fn plan_field_access(
        &self,
        RawFieldAccessExpr { expr, field_access }: RawFieldAccessExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        let is_positive = |index: &Expr| matches!(index, Expr::Literal(ScalarValue::Int64(Some(1..)), _));
        let is_slice =
            |array: &Expr| matches!(array, Expr::ScalarFunction(call) if call.name() == "array_slice");
        let has_dimensions = |array: &Expr| matches!(array.get_type(schema), Ok(DataType::List(item)) if item.data_type().is_list());
        let bound = |index: Box<Expr>| Box::new(SUBSCRIPT.call(vec![*index]));
        let field_access = match field_access {
            other if matches!(expr.get_type(schema), Ok(DataType::Map(..))) => other,
            GetFieldAccess::ListIndex { key } if !is_positive(&key) => {
                return Ok(PlannerResult::Planned(array_element(expr, *bound(key))));
            }
            // DataFusion would slice the first dimension twice.
            GetFieldAccess::ListRange { .. } if is_slice(&expr) && has_dimensions(&expr) => {
                return not_impl_err!("a slice of an array's second dimension");
            }
            GetFieldAccess::ListRange { start, stop, stride } => {
                GetFieldAccess::ListRange { start: bound(start), stop: bound(stop), stride }
            }
            other => other,
        };
        Ok(PlannerResult::Original(RawFieldAccessExpr { expr, field_access }))
    }
}
