//! The frames of windows.
//!
//! Upstream gap: an offset must be a literal, and there is no `RANGE` over intervals, times of day, bytes or rows,
//! though that is a window's default.

use arrow::datatypes::DataType;
use berth_sql::error::wrap;
use berth_sql::functions::datetime::interval_order::length_ns;
use berth_sql::functions::datetime::intervals::SPAN;
use berth_sql::functions::is_long;
use berth_types::Code;
use datafusion::common::{Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits, cast};

use super::Lowerer;
use crate::functions::{self, Value};
use crate::tree::{Frame, FrameBound, FrameUnits};
use crate::types::{Base, Type};

/// What a plain numeric is measured as. The cast is exact, or an error.
const WIDE: DataType = DataType::Decimal256(76, 38);

impl<'a> Lowerer<'a> {
    /// `key` is the first of the window's order. It may become one that the offsets can be added to.
    pub(super) fn frame(&mut self, frame: &'a Frame, key: Option<&mut Value>) -> Result<WindowFrame> {
        let mut offsets = [self.offset(&frame.start)?, self.offset(&frame.end)?];
        let units = match (frame.units, key) {
            (FrameUnits::Rows, _) => WindowFrameUnits::Rows,
            // All rows are peers.
            (_, None) => return Ok(WindowFrame::new(None)),
            (FrameUnits::Groups, _) => WindowFrameUnits::Groups,
            (FrameUnits::Range, Some(key)) if offsets.iter().any(Option::is_some) => {
                self.measure(key, &mut offsets)?;
                WindowFrameUnits::Range
            }
            (FrameUnits::Range, Some(key)) if has_range(&key.form) => WindowFrameUnits::Range,
            (FrameUnits::Range, _) => WindowFrameUnits::Groups,
        };
        let [start, end] = offsets;
        let bound = |written: &FrameBound, offset: Option<ScalarValue>| {
            let offset = match offset {
                None => ScalarValue::UInt64(None),
                Some(offset) if units == WindowFrameUnits::Range => offset,
                Some(count) => count.cast_to(&DataType::UInt64)?,
            };
            Result::<_>::Ok(match written {
                FrameBound::Preceding(_) => WindowFrameBound::Preceding(offset),
                FrameBound::CurrentRow => WindowFrameBound::CurrentRow,
                FrameBound::Following(_) => WindowFrameBound::Following(offset),
            })
        };
        Ok(WindowFrame::new_bounds(units, bound(&frame.start, start)?, bound(&frame.end, end)?))
    }

    fn offset(&mut self, bound: &'a FrameBound) -> Result<Option<ScalarValue>> {
        let (FrameBound::Preceding(Some(offset)) | FrameBound::Following(Some(offset))) = bound else {
            return Ok(None);
        };
        let offset = self.expr(offset)?;
        let Some(offset) = self.constant(&offset.expr)? else {
            return not_impl_err!("a subquery or an outer query's column as the offset of a window frame");
        };
        let is_negative = match &offset {
            _ if offset.is_null() => {
                return Err(wrap(Code::InvalidSetting.error("frame offset must not be null")));
            }
            _ if is_long(&offset) => return not_impl_err!("a frame's offset of over 292 years of hours"),
            ScalarValue::IntervalMonthDayNano(Some(length)) if length_ns(length) < 0 => true,
            ScalarValue::IntervalMonthDayNano(Some(length))
                if length.months < 0 || length.days < 0 || length.nanoseconds < 0 =>
            {
                return not_impl_err!("a frame's offset with a negative part");
            }
            ScalarValue::IntervalMonthDayNano(_) => false,
            _ if !offset.data_type().is_numeric() => {
                return not_impl_err!("a frame's offset of over 38 digits");
            }
            number => !matches!(number.cast_to(&DataType::Float64)?, ScalarValue::Float64(Some(0.0..))),
        };
        if is_negative {
            return Err(wrap(
                Code::InvalidSetting.error("invalid preceding or following size in window function"),
            ));
        }
        Ok(Some(offset))
    }

    /// Gives the key of a RANGE and its offsets forms in which DataFusion adds them exactly.
    fn measure(&mut self, key: &mut Value, offsets: &mut [Option<ScalarValue>]) -> Result<()> {
        let value = std::mem::take(&mut key.expr);
        match key.of.base {
            Base::Time | Base::Interval => {
                let is_time = key.of.base == Base::Time;
                for offset in offsets.iter_mut().flatten() {
                    let ScalarValue::IntervalMonthDayNano(Some(length)) = offset else { continue };
                    let ns = if is_time { length.nanoseconds.into() } else { length_ns(length) };
                    let Ok(us) = i64::try_from(ns / 1000) else { return not_impl_err!("so long a frame") };
                    *offset = us.into();
                }
                let us = if is_time { value } else { SPAN.call(vec![value]) };
                *key = Value::new(cast(us, DataType::Int64), Type::INT8);
            }
            Base::Numeric => {
                let own = Value { expr: value, ..key.clone() };
                let offsets = offsets.iter().flatten().map(|offset| Value::constant(offset.clone(), key.of));
                let places = |value: &Value| match value.form {
                    DataType::Decimal128(_, places) => Some(places),
                    _ => None,
                };
                let most = offsets.filter_map(|offset| places(&offset)).max();
                *key = match places(&own) {
                    Some(places) if Some(places) >= most => own,
                    Some(_) => functions::in_form(own, &DataType::Decimal128(38, most.unwrap_or(0)))?,
                    None => Value { expr: cast(own.expr, WIDE), form: WIDE, ..own },
                };
            }
            _ => key.expr = value,
        }
        Ok(())
    }
}

fn has_range(form: &DataType) -> bool {
    form.is_numeric()
        || form.is_string()
        || matches!(form, DataType::Boolean | DataType::Date32 | DataType::Timestamp(..) | DataType::List(_))
}
