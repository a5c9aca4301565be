//! Intervals are ordered, and are equal, by their lengths: 1 day is 24 hours, and less than 25.
//!
//! Upstream difference: Arrow compares months, then days, then nanoseconds.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, IntervalMonthDayNanoArray};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::logical_expr::{Accumulator, Expr, ExprSchemable};
use datafusion::scalar::ScalarValue;

use super::intervals::{DAYS_IN_MONTH, INTERVAL, is_interval};
use super::long_times::microseconds;
use crate::functions::scalar::{Scalar, is_untyped};

/// Of equal ones, each gives the first.
pub const LONGEST: Scalar = Scalar {
    name: "interval_larger",
    takes: |kinds| {
        (!kinds.is_empty() && kinds.iter().all(|kind| is_interval(kind) || is_untyped(kind)))
            .then(|| vec![INTERVAL; kinds.len()])
    },
    gives: |_| INTERVAL,
    compute: |arguments| Ok(in_each_row(arguments, |all| all.min_by_key(|it| -length_ns(it)))),
};

pub const SHORTEST: Scalar = Scalar {
    name: "interval_smaller",
    compute: |arguments| Ok(in_each_row(arguments, |all| all.min_by_key(length_ns))),
    ..LONGEST
};

pub fn length_ns(interval: &IntervalMonthDayNano) -> i128 {
    let days = i64::from(interval.months) * DAYS_IN_MONTH + i64::from(interval.days);
    i128::from(days) * i128::from(NANOSECONDS_IN_DAY) + i128::from(microseconds(*interval)) * 1000
}

fn in_each_row(
    arguments: &[ArrayRef],
    choose: fn(&mut dyn Iterator<Item = IntervalMonthDayNano>) -> Option<IntervalMonthDayNano>,
) -> ArrayRef {
    let chosen = (0..arguments.first().map_or(0, Array::len)).map(|row| {
        let present = arguments.iter().filter(|argument| argument.is_valid(row));
        choose(&mut present.map(|argument| argument.as_primitive::<IntervalMonthDayNanoType>().value(row)))
    });
    Arc::new(chosen.collect::<IntervalMonthDayNanoArray>())
}

/// Of the same length, with under 30 days and under 24 hours, neither negative. Field by field, these are in order.
pub fn justified(interval: IntervalMonthDayNano) -> IntervalMonthDayNano {
    let nanoseconds = microseconds(interval) * 1000;
    let days = i64::from(interval.days) + nanoseconds.div_euclid(NANOSECONDS_IN_DAY);
    let days = i64::from(interval.months) * DAYS_IN_MONTH + days;
    // Past the range of the months, the days take the rest.
    let months = days.div_euclid(DAYS_IN_MONTH).clamp(i32::MIN.into(), i32::MAX.into());
    let days = (days - months * DAYS_IN_MONTH).clamp(i32::MIN.into(), i32::MAX.into());
    IntervalMonthDayNano::new(months as i32, days as i32, nanoseconds.rem_euclid(NANOSECONDS_IN_DAY))
}

/// Whether it is an interval of the kind that Arrow compares field by field.
pub fn has_fields(value: &Expr, schema: &DFSchema) -> bool {
    matches!(value.get_type(schema), Ok(DataType::Interval(_)))
}

/// `min` or `max`.
#[derive(Debug)]
pub struct Extreme {
    is_max: bool,
    /// In a moving frame any value may become the extreme. Otherwise only that one is kept.
    slides: bool,
    counts: BTreeMap<(i128, IntervalMonthDayNano), usize>,
}

impl Extreme {
    pub fn new(is_max: bool, slides: bool) -> Extreme {
        Extreme { is_max, slides, counts: BTreeMap::new() }
    }
}

fn with_lengths(values: &[ArrayRef]) -> impl Iterator<Item = (i128, IntervalMonthDayNano)> {
    let intervals = values[0].as_primitive::<IntervalMonthDayNanoType>().iter().flatten();
    intervals.map(|interval| (length_ns(&interval), interval))
}

impl Accumulator for Extreme {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in with_lengths(values) {
            *self.counts.entry(value).or_default() += 1;
            if !self.slides && self.counts.len() > 1 {
                let _ = if self.is_max { self.counts.pop_first() } else { self.counts.pop_last() };
            }
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in with_lengths(values) {
            if let Some(count @ 2..) = self.counts.remove(&value) {
                self.counts.insert(value, count - 1);
            }
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        self.slides
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let extreme = if self.is_max { self.counts.keys().next_back() } else { self.counts.keys().next() };
        Ok(ScalarValue::IntervalMonthDayNano(extreme.map(|(_, interval)| *interval)))
    }

    fn size(&self) -> usize {
        /// What a node of the tree has room for, however few it holds.
        const ENTRIES_MIN: usize = 11;
        size_of::<Self>()
            + self.counts.len().max(ENTRIES_MIN) * size_of::<(i128, IntervalMonthDayNano, usize)>()
    }
}
