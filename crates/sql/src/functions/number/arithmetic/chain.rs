//! The later terms of a long sum or product, as one call for as long as it is optimised.
//!
//! In DataFusion, to find a call's type is to print its name at every level, and rules ask for the type at every
//! level too. So calls that are nested a hundred deep take cubic time.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature,
};

use super::{Arithmetic, SIGNATURE};
use crate::search::{any_expression, rewrite_node};

/// So many stay calls of their own, which the optimiser can share with other expressions.
const NESTED_MAX: usize = 6;

#[derive(Debug, PartialEq, Eq, Hash)]
struct Chain {
    /// What is done with each argument after the first, from left to right.
    steps: Vec<Arithmetic>,
    result: DataType,
}

fn as_chain(expr: &Expr) -> Option<&Chain> {
    let Expr::ScalarFunction(call) = expr else { return None };
    call.func.inner().downcast_ref()
}

/// Unlike `get_type`, does not go over the terms of a chain.
pub fn type_of(expr: &Expr, schema: &DFSchema) -> Result<DataType> {
    as_chain(expr).map_or_else(|| expr.get_type(schema), |chain| Ok(chain.result.clone()))
}

/// Means what `operation.call` does, whose type is `result`. The operands have been coerced.
pub fn extended(left: Expr, operation: Arithmetic, right: Expr, result: DataType) -> Expr {
    let nested = std::iter::successors(Some(&left), |part| match part {
        Expr::ScalarFunction(call) if call.func.inner().is::<Arithmetic>() => call.args.first(),
        _ => None,
    });
    // A divisor must stay in sight of the rule that guards it.
    let divides = matches!(operation, Arithmetic::Divide | Arithmetic::Remainder);
    let is_long = nested.count() > NESTED_MAX;
    let (mut steps, mut operands) = match (as_chain(&left).map(|chain| chain.steps.clone()), left) {
        (Some(steps), Expr::ScalarFunction(call)) if !divides => (steps, call.args),
        (_, left) if is_long && !divides => (Vec::new(), vec![left]),
        (_, left) => return operation.call(vec![left, right]),
    };
    steps.push(operation);
    operands.push(right);
    ScalarUDF::from(Chain { steps, result }).call(operands)
}

/// The planner and the workers know no chains.
pub fn as_calls(plan: LogicalPlan) -> Result<LogicalPlan> {
    let nested = |expr: Expr| match (as_chain(&expr).map(|chain| chain.steps.clone()), expr) {
        (Some(steps), Expr::ScalarFunction(call)) => {
            let mut operands = call.args.into_iter();
            let first = operands.next().expect("a chain has operands");
            Transformed::yes(
                operands.zip(steps).fold(first, |left, (right, step)| step.call(vec![left, right])),
            )
        }
        (_, other) => Transformed::no(other),
    };
    plan.transform_up_with_subqueries(|node| match any_expression(&node, |part| as_chain(part).is_some())? {
        true => rewrite_node(node, |expr, _| Ok(nested(expr))),
        false => Ok(Transformed::no(node)),
    })
    .data()
}

impl ScalarUDFImpl for Chain {
    fn name(&self) -> &str {
        "arithmetic_chain"
    }

    fn signature(&self) -> &Signature {
        &SIGNATURE
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        Ok(kinds.to_vec())
    }

    fn return_type(&self, kinds: &[DataType]) -> Result<DataType> {
        let mut steps = self.steps.iter().zip(&kinds[1..]);
        steps.try_fold(kinds[0].clone(), |left, (step, right)| step.return_type(&[left, right.clone()]))
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let kinds: Vec<_> = call.arg_fields.iter().map(|field| field.data_type().clone()).collect();
        let nullable = call.arg_fields.iter().any(|field| field.is_nullable());
        Ok(Arc::new(Field::new(self.name(), self.return_type(&kinds)?, nullable)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.steps.iter().zip(&call.args[1..]).try_fold(call.args[0].clone(), |left, (step, right)| {
            let kind = step.return_type(&[left.data_type(), right.data_type()])?;
            step.compute(&[left, right.clone()], &kind)
        })
    }
}
