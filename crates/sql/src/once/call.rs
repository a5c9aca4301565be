//! A subquery that is hidden from DataFusion's optimiser, as a call of a function.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility,
};

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct SubqueryCall {
    /// Optimised. Placeholder `$n` is the call's argument number `n`, from one.
    pub plan: LogicalPlan,
    /// Whether it asks if there is a row, or for the value of the only one.
    pub is_exists: bool,
    /// Whether it calls a volatile function, so that rows with equal arguments must not share an evaluation.
    pub is_volatile: bool,
    pub kinds: Vec<DataType>,
    pub name: String,
    /// Declared volatile if the subquery may differ in any way.
    pub signature: Signature,
}

impl SubqueryCall {
    pub fn of(expr: &Expr) -> Option<(&SubqueryCall, &[Expr])> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Some((call.func.inner().downcast_ref()?, &call.args))
    }

    /// Whether two evaluations for one row could give other results.
    pub fn may_differ(&self) -> bool {
        self.signature.volatility == Volatility::Volatile
    }
}

/// Whether it holds a subquery, hidden or not.
pub fn has_call(expr: &Expr) -> bool {
    let is_one = |part: &Expr| {
        matches!(part, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_))
            || SubqueryCall::of(part).is_some()
    };
    expr.exists(|part| Ok(is_one(part))).unwrap_or(true)
}

impl ScalarUDFImpl for SubqueryCall {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    /// Before coercion an argument may still claim another type.
    fn coerce_types(&self, _: &[DataType]) -> Result<Vec<DataType>> {
        Ok(self.kinds.clone())
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(if self.is_exists { DataType::Boolean } else { self.plan.schema().field(0).data_type().clone() })
    }

    /// Constant folding tries this, and leaves the call alone when it fails.
    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        not_impl_err!("a subquery in this place")
    }
}
