//! How long a plan that reads the clock stays right.
//!
//! Dashboards mostly ask only for the day, as `current_date - 7` and `date_trunc('month', now() - interval '1 year')`
//! do. No day or hour begins within a [period](Times::period), so such a plan, and its rows, hold for all of one.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, Volatility};

use crate::functions::text::reading::is_relative_time;
use crate::literals::{Unit, Zone};
use crate::search::{any_expression, any_operator};
use crate::times::{PERIOD_US, Times};

/// Long ago, zones had other offsets than whole periods.
const SHIFT_DAYS_MAX: u64 = 30 * 365;

/// Whether it is constant for one statement only, as `now()` and `'today'` are.
pub fn is_stable(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func.signature().volatility == Volatility::Stable)
        || is_relative_time(expr)
}

/// Whether planning will compute a value that the next run must compute again, outside the parts that are `lasting`.
pub fn is_folded_too_early(plan: &LogicalPlan, lasting: impl Fn(&Expr) -> bool) -> Result<bool> {
    any_operator(plan, |operator| {
        // VALUES are evaluated as they are planned, even `random()`.
        let is_values = matches!(operator, LogicalPlan::Values(_));
        let is_drawn = is_values && any_expression(operator, Expr::is_volatile_node)?;
        Ok(is_drawn
            || operator.apply_expressions(|expr| find_stable(expr, &lasting))? == TreeNodeRecursion::Stop)
    })
}

/// Stops at a part that [`is_stable`], outside those that are `lasting`.
pub fn find_stable(expr: &Expr, lasting: impl Fn(&Expr) -> bool) -> Result<TreeNodeRecursion> {
    expr.apply(|part| match is_stable(part) {
        true => Ok(TreeNodeRecursion::Stop),
        false if lasting(part) => Ok(TreeNodeRecursion::Jump),
        false => Ok(TreeNodeRecursion::Continue),
    })
}

/// Whether it is the clock's day, hour or the like, which is the same throughout this period.
pub fn is_coarse(value: &Expr, session: &Zone, times: Times) -> bool {
    let time = match value {
        Expr::Cast(cast) if *cast.field.data_type() == DataType::Date32 => &*cast.expr,
        Expr::ScalarFunction(call)
            if let ("date_trunc", [unit, time]) = (call.name(), &call.args[..])
                && text(unit).and_then(Unit::named) >= Some(Unit::Hour) =>
        {
            time
        }
        _ => return false,
    };
    let is_even =
        |zone: &Zone| zone.east_s(times.transaction().timestamp_micros()) * 1_000_000 % PERIOD_US == 0;
    shift_days(time, &is_even).is_some_and(|days| days <= SHIFT_DAYS_MAX) && is_even(session)
}

/// If `time` is the clock, moved by whole periods: at most by how much.
fn shift_days(time: &Expr, is_even: &dyn Fn(&Zone) -> bool) -> Option<u64> {
    match time {
        Expr::Cast(cast)
            if matches!(cast.field.data_type(), DataType::Timestamp(TimeUnit::Microsecond, _)) =>
        {
            shift_days(&cast.expr, is_even)
        }
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("now", []) => Some(0),
            ("timezone", [zone, time]) => shift_days(time, is_even)
                .filter(|_| text(zone).is_some_and(|name| Zone::named(name).is_ok_and(|it| is_even(&it)))),
            _ => None,
        },
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right }) => {
            let ScalarValue::IntervalMonthDayNano(Some(by)) = right.as_literal()? else { return None };
            let days = u64::from(by.months.unsigned_abs()) * 31
                + u64::from(by.days.unsigned_abs())
                + by.nanoseconds.unsigned_abs() / 86_400_000_000_000;
            (by.nanoseconds % (PERIOD_US * 1000) == 0).then_some(days + shift_days(left, is_even)?)
        }
        _ => None,
    }
}

fn text(constant: &Expr) -> Option<&str> {
    constant.as_literal()?.try_as_str()?
}
