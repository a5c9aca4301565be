//! The frames of windows.
//!
//! Upstream gap: an offset must be a literal, and there is no `RANGE` over intervals, times of day, bytes or rows,
//! though that is a window's default.

use arrow::datatypes::DataType;
use berth_sql::error::wrap;
use berth_sql::functions::datetime::interval_order::length_ns;
use berth_sql::functions::datetime::intervals::SPAN;
use berth_sql::functions::is_long;
use berth_sql::search::has_range;
use berth_types::{Code, NUMERIC};
use datafusion::common::{Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits, cast};

use super::Lowerer;
use crate::functions::Value;
use crate::tree::{Frame, FrameBound, FrameUnits};
use crate::types::{Base, Type};

/// What a plain numeric is measured as. The cast is exact, or an error.
const WIDE: DataType = DataType::Decimal256(76, 38);
/// It holds the sum of any two `bigint`s.
const LONG: DataType = DataType::Decimal128(38, 0);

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
                Self::measure(key, &mut offsets)?;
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
        let offset = if offset.form == NUMERIC { cast(offset.expr, WIDE) } else { offset.expr };
        let Some(offset) = self.constant(&offset)? else {
            return not_impl_err!("a subquery or an outer query's column as the offset of a window frame");
        };
        let is_negative = match &offset {
            _ if offset.is_null() => {
                return Err(wrap(Code::NullValue.error("frame offset must not be null")));
            }
            _ if is_long(&offset) => return not_impl_err!("a frame's offset of over 292 years of hours"),
            ScalarValue::IntervalMonthDayNano(Some(length)) if length_ns(length) < 0 => true,
            ScalarValue::IntervalMonthDayNano(Some(length))
                if length.months < 0 || length.days < 0 || length.nanoseconds < 0 =>
            {
                return not_impl_err!("a frame's offset with a negative part");
            }
            ScalarValue::IntervalMonthDayNano(_) => false,
            number => !matches!(number.cast_to(&DataType::Float64)?, ScalarValue::Float64(Some(0.0..))),
        };
        if is_negative {
            return Err(wrap(
                Code::InvalidFrameOffset.error("invalid preceding or following size in window function"),
            ));
        }
        Ok(Some(offset))
    }

    /// Gives the key of a RANGE and its offsets forms in which DataFusion adds them exactly.
    fn measure(key: &mut Value, offsets: &mut [Option<ScalarValue>]) -> Result<()> {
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
                return Self::measure(key, offsets);
            }
            Base::Date | Base::Timestamp | Base::Timestamptz => key.expr = value,
            _ => {
                let forms = offsets.iter().flatten().map(ScalarValue::data_type).chain([key.form.clone()]);
                let form = exact_form(&Vec::from_iter(forms));
                for offset in offsets.iter_mut().flatten() {
                    *offset = offset.cast_to(&form)?;
                }
                *key = Value { expr: Value { expr: value, ..key.clone() }.cast_to(&form), of: key.of, form };
            }
        }
        Ok(())
    }
}

/// One that holds these numbers and their sums. DataFusion takes a sum that it cannot make for the partition's end.
fn exact_form(forms: &[DataType]) -> DataType {
    let digits = forms.iter().map(|form| match *form {
        DataType::Decimal128(precision, scale) => Some((precision as i8 - scale, scale)),
        _ => None,
    });
    match digits.reduce(|all, own| all.zip(own).map(|(all, own)| (all.0.max(own.0), all.1.max(own.1)))) {
        _ if forms.iter().all(DataType::is_integer) => {
            if forms.contains(&DataType::Int64) {
                LONG
            } else {
                DataType::Int64
            }
        }
        _ if forms.iter().any(DataType::is_floating) => DataType::Float64,
        Some(Some((whole, places))) if whole + places < 38 => DataType::Decimal128(38, places),
        _ => WIDE,
    }
}
