//! Timestamps are in microseconds, and a date plus an interval is a timestamp.
//!
//! Upstream difference: timestamps are in nanoseconds, and a date plus an interval is a date.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::{binary, cast, try_binary};
use arrow::datatypes::{
    DataType, Float64Type, Int64Type, IntervalMonthDayNanoType, TimeUnit, TimestampMicrosecondType,
};
use berth_types::{Code, ColumnType, UTC};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, internal_err};
use datafusion::error::Result;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility, binary_expr, lit,
};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::scalar::ScalarValue;

use super::intervals::INTERVAL;
use super::long_times::{fields, packed};
use super::truncate;
use crate::error::wrap;
use crate::functions::scalar::Scalar;
use crate::literals::calendar::{DAY_US, Date, rounded_us};
use crate::literals::{Unit, Zone};
use crate::search::rewrite_node;

pub fn now() -> Arc<ScalarUDF> {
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
        let start = ScalarValue::TimestampMicrosecond(Some(start.timestamp_micros()), Some(UTC.into()));
        Ok(ExprSimplifyResult::Simplified(Expr::Literal(start, None)))
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("now() was not replaced while the query was planned")
    }
}

/// Of seconds since 1970. DataFusion's counts nanoseconds, and stops at the year 2262.
pub const FROM_EPOCH: Scalar = Scalar {
    name: "to_timestamp",
    takes: |kinds| {
        matches!(kinds, [kind] if kind.is_numeric() || kind.is_null()).then(|| vec![DataType::Float64])
    },
    gives: |_| ColumnType::TimestampTz.arrow(),
    compute: |arguments| {
        let instant = |seconds: f64| {
            let micros =
                Some((seconds * 1e6).round_ties_even()).filter(|micros| micros.abs() < i64::MAX as f64);
            micros
                .map(|micros| micros as i64)
                .ok_or_else(|| wrap(Code::OutOfRange.error("timestamp out of range")))
        };
        let instants = arguments[0]
            .as_primitive::<Float64Type>()
            .try_unary::<_, TimestampMicrosecondType, _>(instant)?;
        Ok(Arc::new(instants.with_data_type(ColumnType::TimestampTz.arrow())))
    },
};

/// For a cast to `timestamp(digits)`, or to such a time or interval. PostgreSQL counts from 2000, and a half goes away from then.
pub const ROUND: Scalar = Scalar {
    name: "round_timestamp",
    takes: |kinds| {
        let time = match kinds {
            [DataType::Timestamp(_, zone), _] => DataType::Timestamp(TimeUnit::Microsecond, zone.clone()),
            [DataType::Time64(_), _] => DataType::Time64(TimeUnit::Microsecond),
            [INTERVAL, _] => INTERVAL,
            _ => return None,
        };
        Some(vec![time, DataType::Int64])
    },
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| {
        let (kind, digits) = (arguments[0].data_type(), arguments[1].as_primitive::<Int64Type>());
        let origin =
            if matches!(kind, DataType::Timestamp(..)) { Date::new_year(2000).days() * DAY_US } else { 0 };
        let round = |us: i64, digits: i64| {
            let rounded = us.checked_sub(origin).and_then(|us| rounded_us(us, digits.clamp(0, 6) as u32));
            rounded.and_then(|us| us.checked_add(origin)).unwrap_or(us)
        };
        if let Some(intervals) = arguments[0].as_primitive_opt::<IntervalMonthDayNanoType>() {
            let each = |interval, digits| {
                let [months, days, us] = fields(interval);
                packed([months, days, round(us as i64, digits).into()])
            };
            return Ok(Arc::new(try_binary::<_, _, _, IntervalMonthDayNanoType>(intervals, digits, each)?));
        }
        let times = cast(&arguments[0], &DataType::Int64)?;
        Ok(cast(&binary::<_, _, _, Int64Type>(times.as_primitive::<Int64Type>(), digits, round)?, kind)?)
    },
};

/// Takes the cast off the column in `day < DATE '...' + INTERVAL '...'` and in `instant::date = '...'`, and
/// `date_trunc` and `timezone` likewise, so that scans can skip by it.
#[derive(Debug)]
pub struct CompareAsDates;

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
        rewrite_node(plan, bare)
    }
}

fn bare(comparison: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let peeled = without_truncation(&comparison, schema)
        .or_else(|| without_cast(&comparison, schema))
        .or_else(|| without_zone(&comparison));
    let Some(peeled) = peeled else { return Ok(Transformed::no(comparison)) };
    Ok(Transformed::yes(peeled.transform_up(|part| bare(part, schema))?.data))
}

/// Moves the constant into the zone of the column, and not the column into that of the constant.
pub fn without_zone(comparison: &Expr) -> Option<Expr> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let Expr::BinaryExpr(binary) = comparison else { return None };
    let (call, operator, bound) = match (binary.left.as_ref(), binary.right.as_ref()) {
        (Expr::ScalarFunction(call), Expr::Literal(bound, _)) => (call, binary.op, bound),
        (Expr::Literal(bound, _), Expr::ScalarFunction(call)) => (call, binary.op.swap()?, bound),
        _ => return None,
    };
    let ("timezone", [Expr::Literal(zone, _), time], Eq | NotEq | Lt | LtEq | Gt | GtEq) =
        (call.name(), &call.args[..], operator)
    else {
        return None;
    };
    let zone = Zone::named(zone.try_as_str()??).ok()?;
    let (instant, moved, label) = match *bound {
        ScalarValue::TimestampMicrosecond(Some(instant), Some(_)) => {
            (instant, zone.local(instant).ok()?, None)
        }
        ScalarValue::TimestampMicrosecond(Some(local), None) => {
            let instant = zone.instant(local).ok()?;
            (instant, instant, Some(UTC.into()))
        }
        _ => return None,
    };
    let moved = lit(ScalarValue::TimestampMicrosecond(Some(moved), label));
    zone.keeps_order_at(instant).then(|| binary_expr(time.clone(), operator, moved))
}

fn without_truncation(comparison: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::BinaryExpr(binary) = comparison else { return None };
    let (truncated, operator, bound) = match (binary.left.as_ref(), binary.right.as_ref()) {
        (truncated, Expr::Literal(bound, _)) => (truncated, binary.op, bound),
        (Expr::Literal(bound, _), truncated) => (truncated, binary.op.swap()?, bound),
        _ => return None,
    };
    let Expr::ScalarFunction(call) = uncast(truncated) else { return None };
    let ("date_trunc", [Expr::Literal(unit, _), time]) = (call.name(), &call.args[..]) else { return None };
    let micros = match bound {
        ScalarValue::Date32(day) => i64::from((*day)?).checked_mul(DAY_US)?,
        ScalarValue::TimestampMicrosecond(micros, zone) if is_utc(zone) => (*micros)?,
        ScalarValue::TimestampNanosecond(Some(nanos), zone) if is_utc(zone) && nanos % 1000 == 0 => {
            nanos / 1000
        }
        _ => return None,
    };
    let (start, end) = period_around(Unit::named(unit.try_as_str()??)?, micros)?;
    let is_cut_again = bound.data_type() == DataType::Date32 && end - start < DAY_US;
    let (time, kind) = (uncast(time), time.get_type(schema).ok()?);
    if is_cut_again || time.is_volatile() || !matches!(&kind, DataType::Timestamp(_, zone) if is_utc(zone)) {
        return None;
    }
    let compared = |operator, micros| match time.get_type(schema).ok()? {
        DataType::Date32 => as_dates(time, operator, micros),
        DataType::Timestamp(TimeUnit::Microsecond, zone) if is_utc(&zone) => Some(binary_expr(
            time.clone(),
            operator,
            lit(ScalarValue::TimestampMicrosecond(Some(micros), zone)),
        )),
        _ => None,
    };
    let first_not_before = if start == micros { start } else { end };
    match operator {
        Operator::Eq => Some(compared(Operator::GtEq, first_not_before)?.and(compared(Operator::Lt, end)?)),
        Operator::GtEq | Operator::Lt => compared(operator, first_not_before),
        Operator::Gt => compared(Operator::GtEq, end),
        Operator::LtEq => compared(Operator::Lt, end),
        _ => None,
    }
}

/// What is under a cast that keeps microseconds, or gives a date.
fn uncast(expr: &Expr) -> &Expr {
    use TimeUnit::{Microsecond, Nanosecond};
    match expr {
        Expr::Cast(cast)
            if matches!(
                cast.field.data_type(),
                DataType::Date32 | DataType::Timestamp(Microsecond | Nanosecond, _)
            ) =>
        {
            &cast.expr
        }
        other => other,
    }
}

/// The start of the period that holds an instant, and of the next.
pub fn period_around(unit: Unit, micros: i64) -> Option<(i64, i64)> {
    let start = truncate::start(unit, micros);
    let end = match unit.months() {
        Some(months) => Date::of(start / DAY_US).plus_months(months).days().checked_mul(DAY_US)?,
        None => start.checked_add(unit.length_us().unwrap_or(7 * DAY_US))?,
    };
    Some((start, end))
}

fn is_utc(zone: &Option<Arc<str>>) -> bool {
    zone.as_deref().is_none_or(|zone| zone == UTC)
}

fn without_cast(comparison: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::BinaryExpr(binary) = comparison else { return None };
    let (cast, operator, instant) = match (binary.left.as_ref(), binary.right.as_ref()) {
        (Expr::Cast(cast), Expr::Literal(instant, _)) => (cast, binary.op, instant),
        (Expr::Literal(instant, _), Expr::Cast(cast)) => (cast, binary.op.swap()?, instant),
        _ => return None,
    };
    match (cast.expr.get_type(schema).ok()?, instant) {
        (DataType::Date32, ScalarValue::TimestampMicrosecond(Some(micros), zone)) if is_utc(zone) => {
            as_dates(&cast.expr, operator, *micros)
        }
        (DataType::Timestamp(TimeUnit::Microsecond, zone), ScalarValue::Date32(Some(day)))
            if is_utc(&zone) =>
        {
            as_instants(&cast.expr, operator, *day, &zone)
        }
        _ => None,
    }
}

fn as_instants(instant: &Expr, operator: Operator, day: i32, zone: &Option<Arc<str>>) -> Option<Expr> {
    let midnight =
        |day: i64| Some(lit(ScalarValue::TimestampMicrosecond(Some(day.checked_mul(DAY_US)?), zone.clone())));
    let (start, end, instant) = (midnight(day.into())?, midnight(i64::from(day) + 1)?, instant.clone());
    Some(match operator {
        Operator::Eq if !instant.is_volatile() => instant.clone().gt_eq(start).and(instant.lt(end)),
        Operator::Lt => instant.lt(start),
        Operator::LtEq => instant.lt(end),
        Operator::Gt => instant.gt_eq(end),
        Operator::GtEq => instant.gt_eq(start),
        _ => return None,
    })
}

pub fn as_dates(date: &Expr, operator: Operator, micros: i64) -> Option<Expr> {
    let at_midnight = micros % DAY_US == 0;
    let operator = match operator {
        Operator::Eq | Operator::NotEq | Operator::Lt | Operator::GtEq if at_midnight => operator,
        Operator::Lt | Operator::LtEq => Operator::LtEq,
        Operator::Gt | Operator::GtEq => Operator::Gt,
        _ => return None,
    };
    let day = ScalarValue::Date32(Some(micros.div_euclid(DAY_US) as i32));
    Some(binary_expr(date.clone(), operator, Expr::Literal(day, None)))
}
