//! Timestamps are in microseconds, and a date plus an interval is a timestamp.

use std::sync::Arc;

use arrow::datatypes::DataType;
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use berth_plan::ColumnType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, internal_err};
use datafusion::error::Result;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility, binary_expr,
};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::scalar::ScalarValue;

use super::rewrite_node;

pub(super) fn now() -> Arc<ScalarUDF> {
    Arc::new(ScalarUDF::from(Now(Signature::nullary(Volatility::Stable))).with_aliases(["current_timestamp"]))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Now(Signature);

impl ScalarUDFImpl for Now {
    fn name(&self) -> &str {
        "now"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(ColumnType::TimestampTz.arrow())
    }

    fn simplify(&self, arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        let Some(start) = context.query_execution_start_time() else {
            return Ok(ExprSimplifyResult::Original(arguments));
        };
        let start = ScalarValue::TimestampMicrosecond(Some(start.timestamp_micros()), Some("+00:00".into()));
        Ok(ExprSimplifyResult::Simplified(Expr::Literal(start, None)))
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("now() was not replaced while the query was planned")
    }
}

/// Arrow cannot read '2026-01-01 10:00', with or without a zone after it.
pub(super) fn add_seconds(literal: &mut Expr) {
    const MINUTES_END: usize = "2026-01-01 10:00".len();
    if let Expr::Literal(ScalarValue::Utf8(Some(text)) | ScalarValue::Utf8View(Some(text)), _) = literal
        && let Some(([.., b':', b'0'..=b'9', b'0'..=b'9'], [] | [b' ' | b'+' | b'-' | b'Z', ..])) =
            text.as_bytes().split_at_checked(MINUTES_END)
    {
        text.insert_str(MINUTES_END, ":00");
    }
}

/// Takes the cast off the column in `day < DATE '...' + INTERVAL '...'`, so that scans can skip by it.
#[derive(Debug)]
pub(super) struct CompareAsDates;

impl OptimizerRule for CompareAsDates {
    fn name(&self) -> &str {
        "compare_as_dates"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if !matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Join(_)) {
            return Ok(Transformed::no(plan));
        }
        rewrite_node(plan, |expr, schema| {
            Ok(as_dates(&expr, schema).map_or(Transformed::no(expr), Transformed::yes))
        })
    }
}

fn as_dates(comparison: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::BinaryExpr(binary) = comparison else { return None };
    let (cast, operator, instant) = match (binary.left.as_ref(), binary.right.as_ref()) {
        (Expr::Cast(cast), Expr::Literal(instant, _)) => (cast, binary.op, instant),
        (Expr::Literal(instant, _), Expr::Cast(cast)) => (cast, binary.op.swap()?, instant),
        _ => return None,
    };
    let ScalarValue::TimestampMicrosecond(Some(micros), zone) = instant else { return None };
    if cast.expr.get_type(schema).ok()? != DataType::Date32
        || zone.as_deref().is_some_and(|zone| zone != "+00:00")
    {
        return None;
    }
    let at_midnight = micros % MICROSECONDS_IN_DAY == 0;
    let operator = match operator {
        Operator::Eq | Operator::NotEq | Operator::Lt | Operator::GtEq if at_midnight => operator,
        Operator::Lt | Operator::LtEq => Operator::LtEq,
        Operator::Gt | Operator::GtEq => Operator::Gt,
        _ => return None,
    };
    let day = ScalarValue::Date32(Some(micros.div_euclid(MICROSECONDS_IN_DAY) as i32));
    Some(binary_expr(cast.expr.as_ref().clone(), operator, Expr::Literal(day, None)))
}
