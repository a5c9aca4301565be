//! Makes a range of each comparison of a monotonic function of a time, such as `extract(year FROM t) * 100 + extract(month FROM t) = 202403`.
//!
//! No function is inverted. The comparison changes its answer at one instant, or at two for `=`, and a search finds
//! those by computing it. All that must be known of a function is that it is monotonic, and NULL only for NULL.
//!
//! Some are monotonic only within a *span*: the month within one year, which the other conditions may fix. `to_char` is so in
//! the years 1 to 9999. The rows outside those are left to scans of their own, which skip everything in most tables.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Date32Array, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, TimeUnit};
use berth_sql::functions::datetime::time::without_zone;
use berth_sql::functions::period_around;
use berth_sql::literals::Unit;
use berth_sql::literals::calendar::DAY_US;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Operator::{self, Eq, Gt, GtEq, Lt, LtEq};
use datafusion::logical_expr::{Expr, binary_expr, lit};

use super::evaluate::Function;
use crate::tree::conditions::{comparison, membership, nanoseconds};
use crate::tree::{Col, Columns};

/// The days of the years 1 to 9999.
const USUAL_DAYS: RangeInclusive<i64> = -719_162..=2_932_896;
/// Of each round of a search.
const POINTS: i64 = 32;
/// Each takes about a tenth of a millisecond.
const SEARCHED_CONDITIONS_MAX: usize = 16;

/// A time column, or its local time in a zone.
struct Clock {
    value: Expr,
    /// Stands for `value` in the expressions that are searched.
    column: Col,
    kind: DataType,
}

/// In the clock's days or microseconds.
type Span = RangeInclusive<i64>;

/// Sets of conditions, of which exactly one passes each row that passes `conditions`.
pub fn as_ranges(mut conditions: Vec<Expr>, columns: &mut Columns) -> Vec<Vec<Expr>> {
    let (mut arms, mut at, mut searches) = (Vec::new(), 0, 0);
    while at < conditions.len() && searches < SEARCHED_CONDITIONS_MAX {
        let Some((range, outside)) = as_range(&conditions[at], &conditions, columns) else {
            at += 1;
            continue;
        };
        arms.extend(outside.into_iter().map(|beyond| [vec![beyond], conditions.clone()].concat()));
        conditions.splice(at..=at, range);
        // The span may now be narrow enough for an earlier one.
        (at, searches) = (0, searches + 1);
    }
    [vec![conditions], arms].concat()
}

/// Whether it may be one that [`as_ranges`] changes.
pub fn has_clock(condition: &Expr, columns: &Columns) -> bool {
    comparison(condition).is_none_or(|(subject, ..)| columns.unchanged(subject).is_none())
        && Col::used_by([condition]).iter().all(|column| is_time(columns.kind(*column)))
}

pub fn is_range(condition: &Expr, columns: &mut Columns) -> bool {
    as_range(condition, &[], columns).is_some()
}

/// What can take the condition's place among `all`, and the conditions for the rows that this leaves out.
fn as_range(condition: &Expr, all: &[Expr], columns: &mut Columns) -> Option<(Vec<Expr>, Vec<Expr>)> {
    let (subject, operator, constants) = match comparison(condition) {
        Some((subject, operator @ (Lt | LtEq | Gt | GtEq), constant)) => (subject, operator, vec![constant]),
        _ => alternatives(condition).map(|(subject, constants)| (subject, Eq, constants))?,
    };
    let (clock, function) = Clock::under(subject, columns)?;
    let (known, usual) = (clock.known_span(all), clock.usual_span());
    let span = *known.start().max(usual.start())..=*known.end().min(usual.end());
    if span.is_empty() || !clock.is_monotonic(&function, &span, columns) {
        return None;
    }
    let passing = |constant: &ScalarValue| {
        let one = |operator| {
            clock.passing(&binary_expr(function.clone(), operator, lit(constant.clone())), &span, columns)
        };
        let (a, b) = if operator == Eq { (one(GtEq)?, one(LtEq)?) } else { (one(operator)?, span.clone()) };
        Some(*a.start().max(b.start())..=*a.end().min(b.end()))
    };
    let mut spans = constants.into_iter().map(passing).collect::<Option<Vec<_>>>()?;
    let is_text = columns.kind_of(&function)?.is_string();
    // A value that no time in the span has may be that of one beyond it.
    if !is_text && known != span && spans.iter().any(|span| span.is_empty()) {
        return None;
    }
    spans.retain(|span| !span.is_empty());
    spans.sort_by_key(|span| *span.start());
    let (first, last) = (*spans.first()?.start(), *spans.last()?.end());
    let (mut range, mut outside) = (Vec::new(), Vec::new());
    let ends = [
        (first, GtEq, *span.start(), known.start() < usual.start()),
        (last + 1, Lt, span.end() + 1, known.end() > usual.end()),
    ];
    for (end, inside, of_span, is_open) in ends {
        if is_text && is_open {
            outside.push(clock.compared(inside.negate()?, of_span)?);
        }
        match end == of_span && is_open && !is_text {
            // Only an answer that has changed is known not to change again beyond the span.
            true if operator == Eq || spans[0] == span => return None,
            true => {}
            false => range.push(clock.compared(inside, end)?),
        }
    }
    for gap in spans.windows(2).filter(|pair| pair[0].end() + 1 < *pair[1].start()) {
        range.push(clock.compared(Lt, gap[0].end() + 1)?.or(clock.compared(GtEq, *gap[1].start())?));
    }
    Some((range, outside))
}

/// Reads `condition` as a short list of values, also where it is written with OR.
fn alternatives(condition: &Expr) -> Option<(&Expr, Vec<&ScalarValue>)> {
    let (subject, mut constants) = match condition {
        Expr::BinaryExpr(either) if either.op == Operator::Or => {
            let ((subject, first), (other, second)) =
                (alternatives(&either.left)?, alternatives(&either.right)?);
            (subject == other).then(|| (subject, [first, second].concat()))?
        }
        _ => membership(condition)?,
    };
    constants.retain(|constant| !constant.is_null());
    (constants.len() <= SEARCHED_CONDITIONS_MAX).then_some((subject, constants))
}

impl Clock {
    /// The one clock that `subject` is a function of, and that function, unless it is no more than the clock.
    fn under(subject: &Expr, columns: &mut Columns) -> Option<(Clock, Expr)> {
        let [time] = Vec::from_iter(Col::used_by([subject]))[..] else { return None };
        if !is_time(columns.kind(time)) || columns.unchanged(subject).is_some() {
            return None;
        }
        let mut value = time.expr();
        let _ = subject.apply(|part| {
            if matches!(called(part), Some(("timezone", [Expr::Literal(..), of])) if Col::of(of).is_some()) {
                value = part.clone();
            }
            Ok(TreeNodeRecursion::Continue)
        });
        let column = columns.add_for(&value).ok()?;
        let with_column =
            |part| Ok(if part == value { Transformed::yes(column.expr()) } else { Transformed::no(part) });
        let function = subject.clone().transform_down(with_column).ok()?.data;
        let clock = Clock { kind: columns.kind(column).clone(), value, column };
        (is_time(&clock.kind) && Col::used_by([&function]).len() == 1).then_some((clock, function))
    }

    fn step_us(&self) -> i64 {
        if self.kind == DataType::Date32 { DAY_US } else { 1 }
    }

    fn usual_span(&self) -> Span {
        let steps = DAY_US / self.step_us();
        USUAL_DAYS.start() * steps..=(USUAL_DAYS.end() + 1) * steps - 1
    }

    /// One that holds every row that passes `conditions`.
    fn known_span(&self, conditions: &[Expr]) -> Span {
        let (mut first, mut last) = (i64::MIN, i64::MAX);
        for (subject, operator, constant) in conditions.iter().filter_map(comparison) {
            let Some(at) = nanoseconds(constant).and_then(|ns| i64::try_from(ns / 1000).ok()) else {
                continue;
            };
            let at = match called(&self.value) {
                None if *subject == self.value => Some(at / self.step_us()),
                Some((_, [zone, time])) if subject == time => self.local(zone, at),
                _ => None,
            };
            let Some(at) = at else { continue };
            if matches!(operator, Eq | Gt | GtEq) {
                first = first.max(at.saturating_add(i64::from(operator == Gt)));
            }
            if matches!(operator, Eq | Lt | LtEq) {
                last = last.min(at.saturating_sub(i64::from(operator == Lt)));
            }
        }
        first..=last
    }

    /// What it shows at an instant, unless that is near a change of the clocks.
    fn local(&self, zone: &Expr, instant: i64) -> Option<i64> {
        let zone = berth_sql::literals::Zone::named(text(zone)?).ok()?;
        let is_local = matches!(self.kind, DataType::Timestamp(_, None));
        zone.local(instant).ok().filter(|_| is_local && zone.keeps_order_at(instant))
    }

    fn array(&self, times: Vec<i64>) -> ArrayRef {
        match self.kind {
            DataType::Date32 => {
                Arc::new(Date32Array::from_iter_values(times.into_iter().map(|day| day as i32)))
            }
            _ => Arc::new(TimestampMicrosecondArray::from(times).with_data_type(self.kind.clone())),
        }
    }

    /// As a comparison of the column itself.
    fn compared(&self, operator: Operator, time: i64) -> Option<Expr> {
        let constant = ScalarValue::try_from_array(&self.array(vec![time]), 0).ok()?;
        let test = binary_expr(self.value.clone(), operator, lit(constant));
        if Col::of(&self.value).is_some() { Some(test) } else { without_zone(&test) }
    }

    /// The part of `span` that passes a `test` whose answer changes at most once.
    fn passing(&self, test: &Expr, span: &Span, columns: &Columns) -> Option<Span> {
        let (test, mut low, mut high) = (Function::of(test, columns)?, *span.start(), *span.end());
        loop {
            let step = ((high - low) / POINTS).max(1) as usize;
            let times = Vec::from_iter((low..high).step_by(step).chain([high]));
            let answers = test.call(vec![self.array(times.clone())]).filter(|it| it.null_count() == 0)?;
            let answers = answers.as_boolean_opt()?.values();
            let starts_true = answers.value(0);
            let Some(changed) = answers.iter().position(|answer| answer != starts_true) else {
                return Some(if starts_true { span.clone() } else { high + 1..=high });
            };
            (low, high) = (times[changed - 1], times[changed]);
            if low + 1 == high {
                return Some(if starts_true { *span.start()..=low } else { high..=*span.end() });
            }
        }
    }

    /// Whether it never falls, or never rises, within `span`.
    fn is_monotonic(&self, function: &Expr, span: &Span, columns: &Columns) -> bool {
        let inner = |operand: &Expr| self.is_monotonic(operand, span, columns);
        let is_clock = |operand: &Expr| columns.unchanged(operand) == Some(self.column);
        let is_within = |unit| {
            period_around(unit, span.start() * self.step_us())
                .is_some_and(|(_, end)| span.end() * self.step_us() < end)
                && self.usual_span().start() < span.start()
                && span.end() < self.usual_span().end()
        };
        if let Some((operator, left, right)) = arithmetic(function) {
            return match (operator, left.as_literal(), right.as_literal()) {
                // A month after 23:00 on 30 January is later than one after 01:00 on the 31st.
                (_, _, Some(ScalarValue::IntervalMonthDayNano(Some(by))))
                | (_, Some(ScalarValue::IntervalMonthDayNano(Some(by))), _)
                    if by.months != 0 =>
                {
                    false
                }
                (_, None, Some(_)) => inner(left),
                ("+" | "-" | "*", Some(_), None) => inner(right),
                ("+", None, None) => calendar_number(function, &is_clock).is_some(),
                _ => false,
            };
        }
        match (function, called(function)) {
            (Expr::Column(_), _) => true,
            (Expr::Cast(cast), _) => {
                let is_number = |kind: &DataType| kind.is_numeric() || matches!(kind, DataType::Duration(_));
                let (from, to) = (columns.kind_of(&cast.expr), cast.field.data_type());
                from.is_some_and(|from| is_time(&from) && is_time(to) || is_number(&from) && is_number(to))
                    && inner(&cast.expr)
            }
            (_, Some(("date_trunc", [Expr::Literal(..), time]))) => {
                columns.kind_of(time).is_some_and(|it| is_time(&it)) && inner(time)
            }
            (_, Some(("date_part" | "exact_date_part", [part, time]))) => match text(part) {
                Some("epoch" | "year" | "isoyear") => {
                    columns.kind_of(time).is_some_and(|it| is_time(&it)) && inner(time)
                }
                Some("quarter" | "month" | "doy") => is_clock(time) && is_within(Unit::Year),
                Some("day") => is_clock(time) && is_within(Unit::Month),
                Some("hour") => is_clock(time) && is_within(Unit::Day),
                _ => false,
            },
            (_, Some(("to_char", [time, template]))) => {
                is_clock(time) && text(template).is_some_and(sorts_as_time)
            }
            _ => same_order(function).is_some_and(inner),
        }
    }
}

fn is_time(kind: &DataType) -> bool {
    match kind {
        DataType::Timestamp(TimeUnit::Microsecond, zone) => {
            zone.as_deref().is_none_or(|zone| zone == berth_types::UTC)
        }
        other => *other == DataType::Date32,
    }
}

fn called(expr: &Expr) -> Option<(&str, &[Expr])> {
    let Expr::ScalarFunction(call) = expr else { return None };
    Some((call.name(), &call.args))
}

fn text(constant: &Expr) -> Option<&str> {
    constant.as_literal()?.try_as_str()?
}

fn arithmetic(expr: &Expr) -> Option<(&str, &Expr, &Expr)> {
    match (expr, called(expr)) {
        (Expr::BinaryExpr(sum), _) if sum.op == Operator::Plus => Some(("+", &sum.left, &sum.right)),
        (Expr::BinaryExpr(sum), _) if sum.op == Operator::Minus => Some(("-", &sum.left, &sum.right)),
        (_, Some(("date_pli", [left, right]))) => Some(("+", left, right)),
        (_, Some((operator @ ("+" | "-" | "*" | "/"), [left, right]))) => Some((operator, left, right)),
        _ => None,
    }
}

/// The number that `expr` only rounds, or gives another form.
fn same_order(expr: &Expr) -> Option<&Expr> {
    const NAMES: &str = "cast_number to_numeric numeric_trunc numeric_floor numeric_ceil numeric_round trunc floor ceil \
        round round_to_even duration_in_days canonical";
    let (name, [number, rest @ ..]) = called(expr)? else { return None };
    (NAMES.split(' ').any(|known| known == name) && rest.iter().all(|it| it.as_literal().is_some()))
        .then_some(number)
}

/// Reads `year * 10000 + month * 100 + day` or a start of it. Gives its last field, and that one's weight.
fn calendar_number<'e>(expr: &'e Expr, is_clock: &dyn Fn(&Expr) -> bool) -> Option<(&'e str, f64)> {
    let Some(("+", larger, smaller)) = arithmetic(exact(expr)) else {
        return weighted_field(expr, is_clock).filter(|(field, _)| *field == "year");
    };
    let (above, last) = (calendar_number(larger, is_clock)?, weighted_field(smaller, is_clock)?);
    let count = match (above.0, last.0) {
        ("year", "quarter") => 4.0,
        ("year", "month") => 12.0,
        ("month", "day") => 31.0,
        _ => return None,
    };
    (above.1 >= count * last.1).then_some(last)
}

fn weighted_field<'e>(expr: &'e Expr, is_clock: &dyn Fn(&Expr) -> bool) -> Option<(&'e str, f64)> {
    let (field, weight) = match arithmetic(exact(expr)) {
        Some(("*", field, Expr::Literal(weight, _)) | ("*", Expr::Literal(weight, _), field)) => {
            let ScalarValue::Float64(weight) = weight.cast_to(&DataType::Float64).ok()? else { return None };
            (field, weight.filter(|weight| weight.fract() == 0.0 && (1.0..=1e6).contains(weight))?)
        }
        _ => (expr, 1.0),
    };
    let ("date_part" | "exact_date_part", [part, time]) = called(exact(field))? else { return None };
    is_clock(time).then_some((text(part)?, weight))
}

/// A small whole number without the casts that cannot change it.
fn exact(expr: &Expr) -> &Expr {
    match expr {
        Expr::Cast(cast)
            if cast.field.data_type().is_numeric() && *cast.field.data_type() != DataType::Float32 =>
        {
            exact(&cast.expr)
        }
        _ => expr,
    }
}

/// Whether the template's fields have a fixed width, and go from the year down.
fn sorts_as_time(template: &str) -> bool {
    let fields = template.replace(['-', '/', ' ', ':'], "");
    [
        "YYYY",
        "YYYYQ",
        "YYYY\"Q\"Q",
        "YYYYMM",
        "YYYYMMDD",
        "YYYYMMDDHH24",
        "YYYYMMDDHH24MI",
        "YYYYMMDDHH24MISS",
    ]
    .contains(&&*fields)
        && ["YYYY", "MM", "DD", "HH24", "MI", "SS"]
            .iter()
            .all(|it| fields.contains(it) == template.contains(it))
}
