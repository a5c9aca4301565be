//! Writes the casts that a Substrait plan has left out, so that it has its final types as the binder's plans do.
//!
//! Upstream difference: a float beside a decimal becomes a decimal, and a date beside a timestamp becomes nanoseconds.
//! Both overflow on good values.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, WindowFrameUnits, cast};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;

use super::compares;
use crate::functions::datetime::intervals::SPAN;
use crate::search::{has_range, rewrite_node};

pub(crate) fn with_casts(plan: LogicalPlan, config: &ConfigOptions) -> Result<LogicalPlan> {
    // While the arguments of `grouping` are still written as its keys are.
    let plan = ResolveGroupingFunction::new().analyze(plan, config)?;
    let plan = plan.transform_up_with_subqueries(|node| rewrite_node(node, compared)).data()?;
    TypeCoercion::new().analyze(plan, config)
}

fn compared(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let peers: Vec<&mut Expr> = match &mut expr {
        Expr::BinaryExpr(test) if compares(test.op) => vec![&mut test.left, &mut test.right],
        Expr::Between(test) => vec![&mut test.expr, &mut test.low, &mut test.high],
        Expr::InList(test) => test.list.iter_mut().chain([test.expr.as_mut()]).collect(),
        // Coercion names a whole grouping set after its keys if it changes one, so each gets a fixed name.
        Expr::GroupingSet(_) => {
            return expr.map_children(|key| match key {
                Expr::Column(_) | Expr::Alias(_) => Ok(Transformed::no(key)),
                _ => Ok(Transformed::yes(key.clone().alias(key.schema_name().to_string()))),
            });
        }
        // DataFusion has no RANGE for some types. Without an offset, GROUPS means the same.
        Expr::WindowFunction(call)
            if let Some(key) = call.params.order_by.first()
                && !has_range(&key.expr.get_type(schema)?)
                && call.params.window_frame.units == WindowFrameUnits::Range
                && call.params.window_frame.can_accept_multi_orderby() =>
        {
            call.params.window_frame.units = WindowFrameUnits::Groups;
            return Ok(Transformed::yes(expr));
        }
        _ => return Ok(Transformed::no(expr)),
    };
    let forms = peers.iter().map(|peer| peer.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let has_float = forms.iter().any(DataType::is_floating);
    let timestamp = forms.iter().find(|form| matches!(form, DataType::Timestamp(TimeUnit::Microsecond, _)));
    for (peer, form) in peers.into_iter().zip(&forms) {
        let value = std::mem::take(peer);
        *peer = match (form, timestamp) {
            (DataType::Date32, Some(timestamp)) => cast(value, timestamp.clone()),
            (DataType::Interval(_), _) => SPAN.call(vec![value]),
            _ if has_float && form.is_decimal() => cast(value, DataType::Float64),
            _ => value,
        };
    }
    Ok(Transformed::yes(expr))
}
