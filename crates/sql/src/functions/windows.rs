//! Window functions, in forms that survive encoding.
//!
//! Upstream bug: datafusion-proto silently drops FILTER, IGNORE NULLS, and that a function has been reversed.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::not_impl_err;
use datafusion::error::Result;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::function::{ExpressionArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Expr, LimitEffect, PartitionEvaluator, Signature, WindowFunctionDefinition, WindowUDF, WindowUDFImpl,
    when,
};
use datafusion::physical_expr::PhysicalExpr;

use crate::bounds::windows::ChargedEvaluator;

/// Turns a FILTER into NULLs in the first argument, which the aggregate then skips.
pub fn make_encodable(call: &mut WindowFunction) -> Result<()> {
    let is_aggregate = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_));
    if !is_aggregate && call.params.null_treatment == Some(NullTreatment::IgnoreNulls) {
        return not_impl_err!("IGNORE NULLS in {}", call.fun.name());
    }
    // DataFusion reads it once, and would blame the data.
    if call.fun.name() == "nth_value" && call.params.args.get(1).is_some_and(Expr::any_column_refs) {
        return not_impl_err!("a position in nth_value that is not a constant");
    }
    let Some(filter) = call.params.filter.take() else { return Ok(()) };
    let skips_nulls =
        is_aggregate && !["array_agg", "first_value", "last_value", "nth_value"].contains(&call.fun.name());
    match call.params.args.first_mut() {
        Some(value) if skips_nulls => *value = when(*filter, std::mem::take(value)).end()?,
        _ => return not_impl_err!("FILTER on {} over a window", call.fun.name()),
    }
    Ok(())
}

pub fn irreversible(function: Arc<WindowUDF>) -> Arc<WindowUDF> {
    Arc::new(Irreversible(function).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Irreversible(Arc<WindowUDF>);

impl WindowUDFImpl for Irreversible {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(kinds)
    }

    fn expressions(&self, call: ExpressionArgs) -> Vec<Arc<dyn PhysicalExpr>> {
        self.0.expressions(call)
    }

    fn partition_evaluator(&self, call: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(ChargedEvaluator(self.0.partition_evaluator_factory(call)?)))
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        self.0.field(call)
    }

    fn limit_effect(&self, arguments: &[Arc<dyn PhysicalExpr>]) -> LimitEffect {
        self.0.inner().limit_effect(arguments)
    }
}
