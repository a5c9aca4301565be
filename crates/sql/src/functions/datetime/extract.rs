//! `extract` and `date_part`. A part with a fraction is a decimal for the first, and a float for the second.
//!
//! Upstream difference: it has a year 0, drops the fraction of a second, and gives a whole duration in the unit that
//! is asked for, where PostgreSQL gives that one field.
//!
//! Upstream gap: many parts, such as `century`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, PrimitiveArray};
use arrow::compute::cast;
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Field, FieldRef, Int32Type,
    IntervalMonthDayNanoType, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
};
use berth_types::{Code, ColumnType, NUMERIC};
use datafusion::common::{internal_err, not_impl_err, plan_err};
use datafusion::error::Result;
use datafusion::functions::datetime::date_part;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use datafusion::scalar::ScalarValue;

use super::intervals::{DAYS_IN_MONTH, DURATION, IN_DAYS, INTERVAL};
use super::long_times::unpacked;
use super::zone;
use crate::error::wrap;
use crate::functions::number::casts::convert;
use crate::functions::number::column;
use crate::functions::scalar::is_untyped;
use crate::literals::calendar::{
    DAY_US, Date, EPOCH_JULIAN_DAY, HOUR_US, MINUTE_US, days_since_monday, iso_week,
};
use crate::literals::{Interval, Unit, excerpt};
use crate::numeric::{Number, Rounding};

/// The name of `extract`, which is a keyword.
pub const EXACT: &str = "exact_date_part";

pub fn function() -> Arc<ScalarUDF> {
    DatePart::function(false)
}

pub fn exact_function() -> Arc<ScalarUDF> {
    DatePart::function(true)
}

/// Wraps DataFusion's `date_part`, which can turn a comparison of years into a range.
#[derive(Debug, PartialEq, Eq, Hash)]
struct DatePart {
    builtin: Arc<ScalarUDF>,
    signature: Signature,
    is_exact: bool,
}

impl DatePart {
    fn function(is_exact: bool) -> Arc<ScalarUDF> {
        let signature = Signature::user_defined(Volatility::Immutable);
        Arc::new(DatePart { builtin: date_part(), signature, is_exact }.into())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Of(Unit),
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    JulianDay,
    Epoch,
    /// From UTC: all of it in seconds, or its hours, or its minutes.
    Offset(Unit),
}

/// The longest period within which the part with this name never changes, if that is a minute or more.
pub fn period_of_part(name: &str) -> Option<Unit> {
    match Part::named(name)? {
        Part::Of(unit) if unit >= Unit::Minute => Some(unit),
        Part::DayOfWeek | Part::IsoDayOfWeek | Part::DayOfYear => Some(Unit::Day),
        Part::IsoYear => Some(Unit::Week),
        _ => None,
    }
}

impl Part {
    pub fn named(name: &str) -> Option<Part> {
        let name = name.trim_matches(['\'', '"']);
        Some(match name.to_ascii_lowercase().as_str() {
            "dow" => Part::DayOfWeek,
            "isodow" => Part::IsoDayOfWeek,
            "doy" => Part::DayOfYear,
            "isoyear" => Part::IsoYear,
            "j" | "jd" | "julian" => Part::JulianDay,
            "epoch" => Part::Epoch,
            "timezone" => Part::Offset(Unit::Second),
            "timezone_h" | "timezone_hour" => Part::Offset(Unit::Hour),
            "timezone_m" | "timezone_minute" => Part::Offset(Unit::Minute),
            "mm" => Part::Of(Unit::Minute),
            _ => Part::Of(Unit::named(name)?),
        })
    }

    fn of(constant: &ScalarValue) -> Result<Part> {
        let Some(name) = constant.try_as_str().flatten() else {
            return not_impl_err!("NULL as the part of a date");
        };
        let unknown = || Code::InvalidSetting.error(format!("unit \"{}\" not recognized", excerpt(name)));
        Part::named(name).ok_or_else(|| wrap(unknown()))
    }

    pub fn has_fraction(self) -> bool {
        matches!(self, Part::Of(Unit::Millisecond | Unit::Second) | Part::JulianDay | Part::Epoch)
    }

    /// The precision and scale that hold it, for a `time` of this type. It is computed in units of that scale.
    fn digits(self, time: &DataType) -> (u8, i8) {
        match (self, time) {
            (Part::Epoch | Part::JulianDay, DataType::Date32) => (15, 0),
            (Part::Epoch, DataType::Interval(_) | DataType::Duration(_)) => (22, 6),
            (Part::Epoch, _) => (19, 6),
            (Part::JulianDay, _) => (29, 20),
            (Part::Of(Unit::Second), _) => (8, 6),
            (Part::Of(Unit::Millisecond), _) => (8, 3),
            _ => (10, 0),
        }
    }

    /// For a part that hours, minutes and seconds decide.
    fn of_clock(self) -> Option<fn(i64) -> i64> {
        Some(match self {
            Part::Of(Unit::Microsecond | Unit::Millisecond | Unit::Second) => |us| us % MINUTE_US,
            Part::Of(Unit::Minute) => |us| us / MINUTE_US % 60,
            Part::Of(Unit::Hour) => |us| us / HOUR_US,
            _ => return None,
        })
    }

    /// For a part that the days since 1970 decide.
    fn of_day(self) -> Option<fn(i64) -> i64> {
        /// Counts periods from the year 1 on, and from 1 BC back.
        fn ordinal(year: i64, years: i64) -> i64 {
            if year > 0 { (year + years - 1) / years } else { year / years - 1 }
        }
        Some(match self {
            Part::Of(Unit::Day) => |day| Date::of(day).day,
            Part::Of(Unit::Week) => |day| iso_week(day).1,
            Part::Of(Unit::Month) => |day| Date::of(day).month,
            Part::Of(Unit::Quarter) => |day| (Date::of(day).month + 2) / 3,
            Part::Of(Unit::Year) => |day| ordinal(Date::of(day).year, 1),
            Part::Of(Unit::Decade) => |day| Date::of(day).year.div_euclid(10),
            Part::Of(Unit::Century) => |day| ordinal(Date::of(day).year, 100),
            Part::Of(Unit::Millennium) => |day| ordinal(Date::of(day).year, 1000),
            Part::DayOfWeek => |day| (days_since_monday(day) + 1) % 7,
            Part::IsoDayOfWeek => |day| days_since_monday(day) + 1,
            Part::DayOfYear => |day| day - Date::new_year(Date::of(day).year).days() + 1,
            Part::IsoYear => |day| ordinal(iso_week(day).0, 1),
            _ => return None,
        })
    }

    fn of_interval(self) -> Option<fn(Interval) -> i128> {
        Some(match self {
            Part::Of(Unit::Day) => |interval| interval.days.into(),
            Part::Of(Unit::Month) => |interval| (interval.months % 12).into(),
            Part::Of(Unit::Quarter) => |interval| (interval.months % 12 / 3 + 1).into(),
            Part::Of(Unit::Year) => |interval| (interval.months / 12).into(),
            Part::Of(Unit::Decade) => |interval| (interval.months / 120).into(),
            Part::Of(Unit::Century) => |interval| (interval.months / 1200).into(),
            Part::Of(Unit::Millennium) => |interval| (interval.months / 12_000).into(),
            Part::Epoch => |Interval { months, days, us }| {
                // A year has 365.25 days.
                let quarter_days = i64::from(months / 12) * 1461
                    + (i64::from(months % 12) * DAYS_IN_MONTH + i64::from(days)) * 4;
                i128::from(quarter_days) * i128::from(DAY_US / 4) + i128::from(us)
            },
            _ => return None,
        })
    }

    /// `None` if values of their type have no such part.
    fn of_column(self, values: &ArrayRef, zone: &crate::literals::Zone) -> Option<ArrayRef> {
        type Instant = TimestampMicrosecondType;
        Some(match (values.data_type(), self, self.of_clock(), self.of_day()) {
            (DataType::Date32, _, _, Some(of)) => self.each::<Date32Type, _>(values, |day| of(day.into())),
            (DataType::Date32, _, Some(_), _) => self.each::<Date32Type, _>(values, |_| 0),
            (DataType::Date32, Part::Epoch, ..) => {
                self.each::<Date32Type, _>(values, |day| i64::from(day) * 86_400)
            }
            (DataType::Date32, Part::JulianDay, ..) => {
                self.each::<Date32Type, _>(values, |day| i64::from(day) + EPOCH_JULIAN_DAY)
            }
            (DataType::Timestamp(..), _, _, Some(of)) => {
                self.each::<Instant, _>(values, |us| of(us.div_euclid(DAY_US)))
            }
            (DataType::Timestamp(..), _, Some(of), _) => {
                self.each::<Instant, _>(values, |us| of(us.rem_euclid(DAY_US)))
            }
            (DataType::Timestamp(..), Part::Epoch, ..) => self.each::<Instant, _>(values, |us| us),
            (DataType::Timestamp(..), Part::JulianDay, ..) => self.each::<Instant, _>(values, |us| {
                let (one, day) = (10i128.pow(20), i128::from(DAY_US));
                let fraction = (i128::from(us.rem_euclid(DAY_US)) * one + day / 2) / day;
                i128::from(us.div_euclid(DAY_US) + EPOCH_JULIAN_DAY) * one + fraction
            }),
            (DataType::Timestamp(_, Some(_)), Part::Offset(unit), ..) => {
                self.each::<Instant, _>(values, |us| match unit {
                    Unit::Hour => zone.east_s(us) / 3600,
                    Unit::Minute => zone.east_s(us) / 60 % 60,
                    _ => zone.east_s(us),
                })
            }
            (DataType::Time64(_), _, Some(of), _) => self.each::<Time64MicrosecondType, _>(values, of),
            (DataType::Time64(_), Part::Epoch, ..) => self.each::<Time64MicrosecondType, _>(values, |us| us),
            (DataType::Interval(_), _, Some(of), _) => {
                self.each::<IntervalMonthDayNanoType, _>(values, |interval| of(unpacked(interval).us))
            }
            (DataType::Interval(_), ..) => {
                let of = self.of_interval()?;
                self.each::<IntervalMonthDayNanoType, _>(values, |interval| of(unpacked(interval)))
            }
            _ => return None,
        })
    }

    fn each<T: ArrowPrimitiveType, Units: Into<i128>>(
        self,
        values: &ArrayRef,
        of: impl Fn(T::Native) -> Units,
    ) -> ArrayRef {
        let (precision, scale) = self.digits(values.data_type());
        let (values, kind): (&PrimitiveArray<T>, _) =
            (values.as_primitive(), DataType::Decimal128(precision, scale));
        match self.has_fraction() {
            true => {
                Arc::new(values.unary::<_, Decimal128Type>(|value| of(value).into()).with_data_type(kind))
            }
            false => Arc::new(values.unary::<_, Int32Type>(|value| of(value).into() as i32)),
        }
    }
}

/// PostgreSQL divides a Julian day's microseconds as numerics, so the fewer they are, the more places it has.
fn with_places_of_a_quotient(days: &Number) -> berth_types::Result<Number> {
    let (whole, day_us) = (days.rounded(0, Rounding::Down)?, Number::from(DAY_US));
    let us = days.minus(&whole)?.times(&day_us)?.rounded(0, Rounding::Nearest)?;
    whole.plus(&us.over(&day_us)?)
}

pub fn has_fraction(part: &ScalarValue) -> bool {
    Part::of(part).is_ok_and(Part::has_fraction)
}

impl ScalarUDFImpl for DatePart {
    fn name(&self) -> &str {
        if self.is_exact { EXACT } else { self.builtin.name() }
    }

    fn aliases(&self) -> &[String] {
        if self.is_exact { &[] } else { self.builtin.aliases() }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, kinds: &[DataType]) -> Result<Vec<DataType>> {
        let Some(([part, time], zone)) = zone::optional(kinds, 2) else {
            return plan_err!("date_part takes a part and a time");
        };
        let time = match time {
            DataType::Date32 => DataType::Date32,
            DataType::Timestamp(_, Some(_)) => ColumnType::TimestampTz.arrow(),
            DataType::Timestamp(..) => ColumnType::Timestamp.arrow(),
            DataType::Time32(_) | DataType::Time64(_) => DataType::Time64(TimeUnit::Microsecond),
            DataType::Interval(_) => INTERVAL,
            DataType::Duration(_) => DURATION,
            other if is_untyped(other) => ColumnType::Timestamp.arrow(),
            other => return plan_err!("No function matches date_part of {other}"),
        };
        Ok([part.clone(), time].into_iter().chain(zone).collect())
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of date_part depends on the part")
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let [Some(part), ..] = call.scalar_arguments else {
            return not_impl_err!("date_part with a part that is not a constant");
        };
        let part = Part::of(part)?;
        let (precision, scale) = part.digits(call.arg_fields[1].data_type());
        let kind = match (part.has_fraction(), self.is_exact) {
            (false, _) => DataType::Int32,
            (true, false) => DataType::Float64,
            (true, true) if part == Part::JulianDay && scale > 0 => NUMERIC,
            (true, true) => DataType::Decimal128(precision, scale),
        };
        Ok(Arc::new(Field::new(self.name(), kind, true)))
    }

    fn preimage(
        &self,
        arguments: &[Expr],
        value: &Expr,
        context: &SimplifyContext,
    ) -> Result<PreimageResult> {
        match (arguments, value) {
            ([Expr::Literal(part, _), time], Expr::Literal(ScalarValue::Int32(Some(1..)), _))
                if Part::of(part)? == Part::Of(Unit::Year) =>
            {
                self.builtin.preimage(&[lit("year"), time.clone()], value, context)
            }
            _ => Ok(PreimageResult::None),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let ColumnarValue::Scalar(name) = &call.args[0] else {
            return internal_err!("the part was a constant");
        };
        let mut values = call.args[1].to_array(call.number_rows)?;
        if matches!(values.data_type(), DataType::Duration(_)) {
            values = (IN_DAYS.compute)(&[cast(&values, &DURATION)?])?;
        }
        let zone = zone::constant(call.args.get(2).map(|name| name.to_array(1)).transpose()?.as_ref())?;
        match Part::of(name)?.of_column(&values, &zone) {
            Some(days) if *call.return_type() == NUMERIC => {
                column::map(&days, |_| None, with_places_of_a_quotient).map(ColumnarValue::Array)
            }
            Some(parts) => convert(&parts, call.return_type()).map(ColumnarValue::Array),
            None => not_impl_err!("the part \"{name}\" of a value of this type"),
        }
    }
}
