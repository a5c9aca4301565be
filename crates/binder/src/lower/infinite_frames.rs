//! A RANGE with an infinite offset, for a row whose key is the opposite infinity.
//!
//! Upstream difference: their sum is NaN, and the frame ends wherever that sorts. In PostgreSQL such a bound lets
//! every number in. So those rows take their value from a window of their own.

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, lit, when,
};

use super::calls::kernel;
use super::{Lowerer, Stage};

impl Lowerer<'_> {
    pub(super) fn window_value(&mut self, mut call: WindowFunction) -> Result<Expr> {
        let has_frame = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_))
            || ["first_value", "last_value", "nth_value"].iter().any(|it| call.fun.name().starts_with(it));
        if !has_frame {
            return Ok(self.made(Stage::Window, call.into(), None));
        }
        let exceptions = [true, false].map(|comes_first| for_infinity(&call, comes_first));
        // A frame's start never moves back, so a NaN there would spoil the frames of all later rows too.
        if let Some((is_infinity, _)) = &exceptions[0]
            && call.params.window_frame.start_bound == WindowFrameBound::Following(f64::INFINITY.into())
        {
            let key = &mut call.params.order_by[0];
            let finite = lit(if key.asc { f64::MIN } else { f64::MAX });
            key.expr = when(is_infinity.clone(), finite).otherwise(key.expr.clone())?;
        }
        let mut value = self.made(Stage::Window, call.into(), None);
        for (is_infinity, call) in exceptions.into_iter().flatten() {
            value = when(is_infinity, self.made(Stage::Window, call.into(), None)).otherwise(value)?;
        }
        Ok(value)
    }
}

/// A test for the infinity at one end of the order, and the call for its rows, if they need another.
fn for_infinity(call: &WindowFunction, comes_first: bool) -> Option<(Expr, WindowFunction)> {
    use WindowFrameBound::{CurrentRow, Following, Preceding};
    let WindowFrame { start_bound, end_bound, .. } = &call.params.window_frame;
    let cancels = |bound: &WindowFrameBound| match (bound, comes_first) {
        (Following(offset), true) | (Preceding(offset), false) => *offset == f64::INFINITY.into(),
        _ => false,
    };
    let key = call.params.order_by.first().filter(|_| cancels(start_bound) || cancels(end_bound))?;
    let mut own = call.clone();
    own.params.window_frame = WindowFrame::new_bounds(
        WindowFrameUnits::Range,
        if cancels(start_bound) || start_bound.is_unbounded() { Preceding(UNBOUNDED) } else { CurrentRow },
        if cancels(end_bound) || end_bound.is_unbounded() { Following(UNBOUNDED) } else { CurrentRow },
    );
    // Only a bound that was written as UNBOUNDED reaches the NULLs or the NaNs on its side.
    let is_nan = kernel("isnan", vec![key.expr.clone()]).is_true();
    let others = [(key.expr.clone().is_null(), key.nulls_first), (is_nan, !key.asc)].into_iter();
    let apart =
        others.filter(|(_, are_first)| !if *are_first { start_bound } else { end_bound }.is_unbounded());
    own.params.partition_by.extend(apart.map(|(test, _)| test));
    let infinity = if comes_first == key.asc { f64::NEG_INFINITY } else { f64::INFINITY };
    Some((key.expr.clone().eq(lit(infinity)), own))
}

const UNBOUNDED: ScalarValue = ScalarValue::UInt64(None);
