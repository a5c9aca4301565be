//! The column that `JOIN ... USING` merges has one side's value, in the type that both sides have in common.
//!
//! Names are resolved before types are known, so it is written with an operator that no statement can spell.

use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{ExprSchemable, lit, when};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr};

const OPERATOR: &str = "in a type that also holds";

pub fn merged(value: Expr, other_side: Expr) -> Expr {
    let op = BinaryOperator::Custom(OPERATOR.into());
    Expr::BinaryOp { left: value.into(), op, right: other_side.into() }
}

#[derive(Debug)]
pub(crate) struct Merged;

impl ExprPlanner for Merged {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if !matches!(&raw.op, BinaryOperator::Custom(operator) if operator == OPERATOR) {
            return Ok(PlannerResult::Original(raw));
        }
        let (own, other) = (raw.left.get_type(schema)?, raw.right.get_type(schema)?);
        if own == other || own.is_string() && other.is_string() {
            return Ok(PlannerResult::Planned(raw.left));
        }
        // It is typed as any CASE is, and then simplified to a cast.
        when(lit(true), raw.left).otherwise(raw.right).map(PlannerResult::Planned)
    }
}
