//! Computes the offsets of window frames: `ROWS 1 + 1 PRECEDING` becomes `ROWS 2 PRECEDING`.
//!
//! Upstream gap: an offset must be a literal.

use std::ops::ControlFlow;

use arrow::datatypes::{DataType, IntervalUnit};
use datafusion::common::{Result, ScalarValue, not_impl_err};
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::ast::{
    Expr, Function, Interval, NamedWindowExpr, Select, Statement, Value, VisitorMut, WindowFrameBound,
    WindowFrameUnits, WindowSpec, WindowType,
};

use crate::ast::text;
use crate::walk::WalkMut;

/// `compute` gives `None` for what is no constant.
pub fn as_literals(
    statement: &mut Statement,
    compute: impl Fn(Expr) -> Option<Result<ScalarValue>>,
) -> Result<()> {
    statement.walk_mut(&mut Frames(compute)).break_value().map_or(Ok(()), Err)
}

struct Frames<F>(F);

impl<F: Fn(Expr) -> Option<Result<ScalarValue>>> VisitorMut for Frames<F> {
    type Break = DataFusionError;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<DataFusionError> {
        select.named_window.iter_mut().try_for_each(|named| match &mut named.1 {
            NamedWindowExpr::WindowSpec(window) => self.window(window),
            NamedWindowExpr::NamedWindow(_) => ControlFlow::Continue(()),
        })
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<DataFusionError> {
        match expr {
            Expr::Function(Function { over: Some(WindowType::WindowSpec(window)), .. }) => {
                self.window(window)
            }
            _ => ControlFlow::Continue(()),
        }
    }
}

impl<F: Fn(Expr) -> Option<Result<ScalarValue>>> Frames<F> {
    fn window(&self, window: &mut WindowSpec) -> ControlFlow<DataFusionError> {
        let Some(frame) = &mut window.window_frame else { return ControlFlow::Continue(()) };
        for bound in frame.end_bound.iter_mut().chain([&mut frame.start_bound]) {
            if let WindowFrameBound::Preceding(Some(offset)) | WindowFrameBound::Following(Some(offset)) =
                bound
                && !matches!(**offset, Expr::Interval(_))
                && !matches!(&**offset, Expr::Value(constant) if matches!(constant.value, Value::Number(..)))
            {
                let Some(value) = self.0(offset.as_ref().clone()) else {
                    return ControlFlow::Break(DataFusionError::NotImplemented(
                        "a parameter or a subquery as the offset of a window frame".into(),
                    ));
                };
                match value.and_then(literal) {
                    Ok(literal) => **offset = literal,
                    Err(error) => return ControlFlow::Break(error),
                }
            }
            if let WindowFrameBound::Preceding(Some(offset)) | WindowFrameBound::Following(Some(offset)) =
                bound
                && frame.units != WindowFrameUnits::Range
                && matches!(&**offset, Expr::Value(number) if number.value.to_string().contains('.'))
            {
                return ControlFlow::Break(DataFusionError::NotImplemented(
                    "a fraction of a row in a window frame".into(),
                ));
            }
        }
        ControlFlow::Continue(())
    }
}

fn literal(value: ScalarValue) -> Result<Expr> {
    match value {
        _ if crate::functions::is_long(&value) => {
            not_impl_err!("a frame's offset of over 292 years of hours")
        }
        ScalarValue::IntervalMonthDayNano(Some(length))
            if length.months >= 0 && length.days >= 0 && length.nanoseconds >= 0 =>
        {
            let (months, days, nanoseconds) = (length.months, length.days, length.nanoseconds);
            Ok(Expr::Interval(Interval {
                value: text(format!("{months} months {days} days {} microseconds", nanoseconds / 1000))
                    .into(),
                leading_field: None,
                leading_precision: None,
                last_field: None,
                fractional_seconds_precision: None,
            }))
        }
        _ if matches!(value.data_type(), DataType::Duration(_)) => {
            literal(value.cast_to(&DataType::Interval(IntervalUnit::MonthDayNano))?)
        }
        _ if value.data_type().is_numeric()
            && let Some(Some(digits)) = value.cast_to(&DataType::Utf8)?.try_as_str()
            && !digits.starts_with('-') =>
        {
            Ok(Expr::value(Value::Number(digits.to_owned(), false)))
        }
        _ => not_impl_err!(
            "an offset of a window frame that is not a number or an interval, or has a negative part"
        ),
    }
}
