//! Intervals with more hours than Arrow has room for, such as the sum of a million trips.
//!
//! Upstream difference: Arrow counts nanoseconds, which end at 292 years, and PostgreSQL microseconds.
//!
//! So whole blocks of such hours are kept among the days, and the three digits below the microsecond count them. To
//! anything that does not know this, the interval has its true length to within half a microsecond.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, IntervalMonthDayNanoArray, ListArray};
use arrow::compute::try_binary;
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit};
use arrow::error::ArrowError;
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use berth_types::Code;
use datafusion::scalar::ScalarValue;

use crate::functions::scalar::Scalar;
use crate::literals::Interval;

/// Half of one fits in the nanoseconds.
const BLOCK_DAYS: i64 = 200_000;
const BLOCK_US: i64 = BLOCK_DAYS * MICROSECONDS_IN_DAY;
/// 240,000 years, whose hours still fit in an integer.
const BLOCKS_MAX: i128 = 440;

pub fn out_of_range() -> ArrowError {
    ArrowError::ArithmeticOverflow("interval".into())
}

/// Of months, days and microseconds.
pub fn packed([months, mut days, mut us]: [i128; 3]) -> Result<IntervalMonthDayNano, ArrowError> {
    let (block, mut blocks) = (i128::from(BLOCK_US), 0);
    if i64::try_from(us * 1000).is_err() {
        blocks = (us + block / 2).div_euclid(block);
        (days, us) = (days + blocks * i128::from(BLOCK_DAYS), us - blocks * block);
    }
    if blocks.abs() > BLOCKS_MAX {
        return Err(out_of_range());
    }
    let whole = |part: i128| i32::try_from(part).map_err(|_| out_of_range());
    Ok(IntervalMonthDayNano::new(whole(months)?, whole(days)?, (us * 1000 + blocks) as i64))
}

/// For one that was written, and so must keep each of its fields.
pub fn exactly(given: Interval) -> berth_types::Result<IntervalMonthDayNano> {
    let value = packed([given.months.into(), given.days.into(), given.us.into()]).ok();
    value.filter(|value| unpacked(*value) == given).ok_or_else(|| {
        Code::Unsupported.error(
            "not supported: an interval with over 240,000 years of hours, or with centuries of hours and of opposite days",
        )
    })
}

pub fn is_long(value: &ScalarValue) -> bool {
    matches!(value, ScalarValue::IntervalMonthDayNano(Some(value)) if unpacked(*value).days != value.days)
}

/// For a constant that Arrow is about to add to a time.
pub const BLOCKS_AS_DAYS: Scalar = Scalar {
    name: "interval_blocks_as_days",
    takes: |kinds| matches!(kinds, [DataType::Interval(_)]).then(|| kinds.to_vec()),
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| Ok(with_blocks_as_days(&arguments[0])),
};

pub fn unpacked(value: IntervalMonthDayNano) -> Interval {
    let IntervalMonthDayNano { months, days, nanoseconds } = value;
    let us = microseconds(value);
    let blocks = nanoseconds.wrapping_sub(us.wrapping_mul(1000));
    match i32::try_from(i64::from(days) - blocks * BLOCK_DAYS) {
        // Otherwise they are true nanoseconds, as an Arrow client may send.
        Ok(own) if own.unsigned_abs() < days.unsigned_abs() && i128::from(blocks).abs() <= BLOCKS_MAX => {
            Interval { months, days: own, us: us + blocks * BLOCK_US }
        }
        _ => Interval { months, days, us },
    }
}

pub fn fields(value: IntervalMonthDayNano) -> [i128; 3] {
    let Interval { months, days, us } = unpacked(value);
    [months.into(), days.into(), us.into()]
}

/// The time that its length has beside its months and days, with the blocks left among those.
pub fn microseconds(value: IntervalMonthDayNano) -> i64 {
    value.nanoseconds.saturating_add(500).div_euclid(1000).max(i64::MIN / 1000)
}

/// Equal intervals whose blocks are days, for Arrow and its clients. Other values stay as they are.
pub fn with_blocks_as_days(values: &ArrayRef) -> ArrayRef {
    let plain = |value: IntervalMonthDayNano| {
        let (us, day) = (microseconds(value), MICROSECONDS_IN_DAY);
        if unpacked(value).days == value.days {
            return IntervalMonthDayNano { nanoseconds: us * 1000, ..value };
        }
        let all = i128::from(value.days) * i128::from(day) + i128::from(us);
        IntervalMonthDayNano::new(
            value.months,
            (all / i128::from(day)) as i32,
            (all % i128::from(day)) as i64 * 1000,
        )
    };
    match values.data_type() {
        DataType::Interval(IntervalUnit::MonthDayNano) => Arc::new(
            values.as_primitive::<IntervalMonthDayNanoType>().unary::<_, IntervalMonthDayNanoType>(plain),
        ),
        DataType::List(_) => {
            let (item, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            Arc::new(ListArray::new(item, offsets, with_blocks_as_days(&items), nulls))
        }
        _ => values.clone(),
    }
}

pub fn add_intervals(subtracts: bool, left: &ArrayRef, right: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let [left, right] = [left, right].map(|side| side.as_primitive::<IntervalMonthDayNanoType>());
    let sums: IntervalMonthDayNanoArray = try_binary(left, right, |a, b| {
        let (a, b, sign) = (fields(a), fields(b), if subtracts { -1 } else { 1 });
        packed([0, 1, 2].map(|at| a[at] + sign * b[at]))
    })?;
    Ok(Arc::new(sums))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_come_back_and_the_length_is_kept() {
        let day = i128::from(MICROSECONDS_IN_DAY);
        for days in [0, 1, -7, 40_000] {
            for us in [0, 1, 106_751 * day, 106_752 * day + 1, 300_000 * day - 1, 88_000_000 * day + 7] {
                for given in [[3, days, us], [3, days, -us]] {
                    let value = packed(given).unwrap();
                    assert_eq!(fields(value), given);
                    assert_eq!(
                        i128::from(value.days) * day + i128::from(microseconds(value)),
                        days * day + given[2]
                    );
                }
            }
        }
    }

    #[test]
    fn true_nanoseconds_are_no_blocks() {
        assert_eq!(fields(IntervalMonthDayNano::new(0, 365, 123_456_001)), [0, 365, 123_456]);
    }
}
