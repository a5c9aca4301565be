//! Gives a RANGE of days or months over instants the calendar of the session's zone.
//!
//! DataFusion finds a frame's ends by the calendar of UTC.

use arrow::datatypes::IntervalMonthDayNano;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, WindowFrameBound, WindowFunctionDefinition,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::scalar::ScalarValue;

use super::session_zone::other_than_utc;
use crate::functions::aggregate::zoned_frame;
use crate::functions::datetime::zone::is_instant;
use crate::literals::Zone;
use crate::search::rewrite_node;

/// Runs last, since it hides which function is called.
#[derive(Debug)]
pub struct ZonedFrames;

impl AnalyzerRule for ZonedFrames {
    fn name(&self) -> &str {
        "zoned_frames"
    }

    fn analyze(&self, plan: LogicalPlan, config: &ConfigOptions) -> Result<LogicalPlan> {
        let Some(zone) = other_than_utc(config)? else { return Ok(plan) };
        let rewrite = |expr, schema: &DFSchema| match expr {
            Expr::WindowFunction(call) if depends_on(&zone, &call, schema)? => {
                let kind = Expr::WindowFunction(call.clone()).get_type(schema)?;
                zoned_frame::in_place_of(*call, &kind, &zone).map(Transformed::yes)
            }
            other => Ok(Transformed::no(other)),
        };
        plan.transform_up_with_subqueries(|node| match node {
            LogicalPlan::Window(_) => rewrite_node(node, rewrite),
            other => Ok(Transformed::no(other)),
        })
        .data()
    }
}

fn depends_on(zone: &Zone, call: &WindowFunction, schema: &DFSchema) -> Result<bool> {
    let differs = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::Preceding(ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano {
            months,
            days,
            ..
        })))
        | WindowFrameBound::Following(ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano {
            months,
            days,
            ..
        }))) => *months != 0 && !zone.is_utc() || *days != 0 && !zone.is_fixed(),
        _ => false,
    };
    let has_frame = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_))
        || zoned_frame::PICKING.contains(&call.fun.name());
    let ([key], frame) = (&call.params.order_by[..], &call.params.window_frame) else { return Ok(false) };
    Ok(has_frame
        && (differs(&frame.start_bound) || differs(&frame.end_bound))
        && is_instant(&key.expr.get_type(schema)?))
}
