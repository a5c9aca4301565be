//! Operators and aggregates whose result has another type in PostgreSQL.

use arrow::datatypes::DataType;
use berth_plan::ColumnType;
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannerResult, RawAggregateExpr, RawBinaryExpr, RawWindowExpr,
};
use datafusion::logical_expr::{Expr, ExprSchemable, WindowFunctionDefinition, cast};
use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::aggregates::{SQL_SUM, SUM};
use super::arithmetic::Arithmetic;

#[derive(Debug)]
pub(super) struct Operators;

impl ExprPlanner for Operators {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let operation = match raw.op {
            BinaryOperator::Plus => Arithmetic::Add,
            BinaryOperator::Minus => Arithmetic::Subtract,
            BinaryOperator::Multiply => Arithmetic::Multiply,
            BinaryOperator::Divide => Arithmetic::Divide,
            BinaryOperator::Modulo => Arithmetic::Remainder,
            _ => return Ok(PlannerResult::Original(raw)),
        };
        // An unknown column is reported later, and better.
        let (Ok(left_type), Ok(right_type)) = (raw.left.get_type(schema), raw.right.get_type(schema)) else {
            return Ok(PlannerResult::Original(raw));
        };
        let (left, left_type) = operand(raw.left, left_type, &right_type, operation);
        let (right, right_type) = operand(raw.right, right_type, &left_type, operation);
        let exact = |kind: &DataType| kind.is_integer() || matches!(kind, DataType::Decimal128(..));
        let on_decimals =
            exact(&left_type) && exact(&right_type) && (left_type.is_decimal() || right_type.is_decimal());
        if on_decimals && matches!(operation, Arithmetic::Multiply | Arithmetic::Divide) {
            return Ok(PlannerResult::Planned(operation.call(vec![left, right])));
        }
        Ok(PlannerResult::Original(RawBinaryExpr { op: raw.op, left, right }))
    }

    fn plan_aggregate(&self, mut raw: RawAggregateExpr) -> Result<PlannerResult<RawAggregateExpr>> {
        if raw.func == *SUM {
            raw.func = SQL_SUM.clone();
        }
        Ok(PlannerResult::Original(raw))
    }

    fn plan_window(&self, mut raw: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        if let WindowFunctionDefinition::AggregateUDF(function) = &mut raw.func_def
            && *function == *SUM
        {
            *function = SQL_SUM.clone();
        }
        // Ranks are unsigned in DataFusion, and could not be negated or subtracted from each other.
        if ["row_number", "rank", "dense_rank", "ntile"].contains(&raw.func_def.name()) {
            let RawWindowExpr { func_def, args, partition_by, order_by, window_frame, .. } = raw;
            let mut rank = WindowFunction::new(func_def, args);
            rank.params = WindowFunctionParams { partition_by, order_by, window_frame, ..rank.params };
            return Ok(PlannerResult::Planned(cast(rank.into(), DataType::Int64)));
        }
        Ok(PlannerResult::Original(raw))
    }
}

/// Gives one operand the type that PostgreSQL would compute with.
fn operand(expr: Expr, kind: DataType, other: &DataType, operation: Arithmetic) -> (Expr, DataType) {
    let is_extract = matches!(&expr, Expr::ScalarFunction(call) if call.name() == "date_part");
    let to = match (&expr, &kind, other) {
        // A small literal is an integer, not a bigint, so `n + 1` can overflow where `n` does.
        (Expr::Literal(ScalarValue::Int64(Some(value)), _), _, DataType::Int16 | DataType::Int32) => {
            match i32::try_from(*value) {
                Ok(small) => return (Expr::Literal(small.into(), None), DataType::Int32),
                Err(_) => return (expr, kind),
            }
        }
        // `extract` gives a numeric, which neither truncates nor overflows.
        (_, DataType::Int32, _) if is_extract && operation == Arithmetic::Divide => {
            DataType::Decimal128(10, 0)
        }
        (_, DataType::Int32, _) if is_extract && operation == Arithmetic::Multiply => DataType::Int64,
        // PostgreSQL has no unsigned numbers, whose differences could not be negative.
        (_, DataType::UInt64, _) => DataType::Int64,
        (_, DataType::Date32, DataType::Interval(_) | DataType::Duration(_)) => ColumnType::Timestamp.arrow(),
        (_, DataType::Date32, DataType::Timestamp(..)) => other.clone(),
        _ => return (expr, kind),
    };
    (cast(expr, to.clone()), to)
}
