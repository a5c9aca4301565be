//! Rewrites what DataFusion lacks, or would misread, in terms of what it has, before a statement is planned.

mod calls;
mod quantified;

use std::ops::ControlFlow;

use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CharacterLength, DataType, DateTimeField, Expr, Interval, Query, Select, Statement,
    TableFactor, Value, ValueWithSpan, VisitMut, VisitorMut,
};

use super::casts::with_clock_in_units;
use super::regex::{SUBSTRING, TO_REGEX};
use super::syntax::{binary, call, cast, has_part, interval, is_name, quoted, text, whole};
use super::{refusals, rows};

/// Call this on every statement before planning it.
pub fn respell(statement: &mut Statement) {
    let _ = VisitMut::visit(statement, &mut Respeller);
}

struct Respeller;

impl VisitorMut for Respeller {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        refusals::guard_aliases(query);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        select.selection.iter_mut().for_each(rows::in_condition);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::UNNEST { array_exprs, .. } = factor {
            *array_exprs = array_exprs.drain(..).map(calls::elements).collect();
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        *expr = respelt(std::mem::replace(expr, Expr::value(Value::Null)));
        ControlFlow::Continue(())
    }
}

fn respelt(expr: Expr) -> Expr {
    match expr {
        Expr::AtTimeZone { timestamp, time_zone } => call("timezone", [*time_zone, *timestamp]),
        Expr::Extract { field, expr, .. } => call("date_part", [text(field.to_string()), *expr]),
        Expr::SimilarTo { negated, expr, pattern, escape_char } => {
            let regex = call(TO_REGEX.name, [*pattern, escape_char.map_or(text("\\"), Expr::Value)]);
            let op = if negated { BinaryOperator::PGRegexNotMatch } else { BinaryOperator::PGRegexMatch };
            Expr::BinaryOp { left: expr, op, right: Box::new(regex) }
        }
        // DataFusion would cast a pattern to a position.
        Expr::Substring { expr, substring_from: Some(from), substring_for, shorthand: false, .. } => {
            call(SUBSTRING.name, [*expr, *from].into_iter().chain(substring_for.map(|length| *length)))
        }
        // DataFusion takes no smallint here, which is how drivers send a small number.
        Expr::Substring { expr, substring_from, substring_for, special, shorthand } => {
            let widened = |place: Box<Expr>| Box::new(cast(*place, DataType::BigInt(None)));
            let [substring_from, substring_for] =
                [substring_from, substring_for].map(|place| place.map(widened));
            Expr::Substring { expr, substring_from, substring_for, special, shorthand }
        }
        Expr::Cast { .. } => respelt_cast(expr),
        Expr::Interval(interval) => {
            let value = quoted(&interval.value)
                .and_then(|value| whole_units(value, &interval).or_else(|| with_clock_in_units(value)))
                .map_or(interval.value, |units| Box::new(text(units)));
            Expr::Interval(Interval { value, ..interval })
        }
        Expr::Collate { expr, collation } if ["\"C\"", "\"POSIX\""].contains(&&*collation.to_string()) => {
            *expr
        }
        Expr::Like { .. } | Expr::ILike { .. } => quantified::like(expr),
        Expr::AnyOp { .. } | Expr::AllOp { .. } => quantified::comparison(expr),
        // DataFusion gives `1e18` a negative scale, on which its optimiser panics, and refuses `1e300`.
        Expr::Value(ValueWithSpan { value: Value::Number(number, long), span }) => match in_full(&number) {
            Some(plain) => Expr::Value(Value::Number(plain, long).with_span(span)),
            None => cast(text(number), DataType::DoublePrecision),
        },
        // Between its brackets DataFusion does not see the columns of outer queries.
        Expr::Array(array) if has_part(&array, is_name) => call("make_array", array.elem),
        // DataFusion would take it for a bytea.
        Expr::Value(ValueWithSpan { value: Value::HexStringLiteral(_), .. }) => {
            refusals::refusal("bit strings")
        }
        Expr::BinaryOp { left, op: BinaryOperator::PGStartsWith, right } => {
            call("starts_with", [*left, *right])
        }
        Expr::Function(function) => calls::respelt_call(function),
        other => rows::field_by_field(&other).unwrap_or(other),
    }
}

fn respelt_cast(expr: Expr) -> Expr {
    let Expr::Cast { data_type, .. } = &expr else { return expr };
    match *data_type {
        DataType::Varchar(Some(CharacterLength::IntegerLength { length, .. }))
        | DataType::CharacterVarying(Some(CharacterLength::IntegerLength { length, .. }))
        | DataType::Char(Some(CharacterLength::IntegerLength { length, .. }))
        | DataType::Character(Some(CharacterLength::IntegerLength { length, .. })) => {
            call("left", [expr, whole(length)])
        }
        DataType::Timestamp(Some(digits @ (0 | 3)), _) => {
            let (unit, half) = if digits == 0 {
                ("second", "500 milliseconds")
            } else {
                ("millisecond", "500 microseconds")
            };
            call("date_trunc", [text(unit), binary(expr, BinaryOperator::Plus, interval(half))])
        }
        DataType::Char(None) | DataType::Character(None) => call("left", [expr, whole(1)]),
        _ => expr,
    }
}

/// `INTERVAL '1.5' DAY` is one day: the field says how precise it is, too.
fn whole_units(value: &str, interval: &Interval) -> Option<String> {
    interval.leading_field.as_ref().filter(|field| **field != DateTimeField::Second)?;
    let count: f64 = value.trim().parse().ok()?;
    (count.fract() != 0.0).then(|| (count as i64).to_string())
}

fn in_full(number: &str) -> Option<String> {
    const MOST: usize = DECIMAL128_MAX_PRECISION as usize;
    let (mantissa, exponent) = match number.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => (mantissa, exponent.parse::<i8>().ok()?),
        None if number.parse::<i64>().is_ok() => return Some(number.into()),
        // With a point, 9223372036854775808 is a decimal, and not an unsigned integer.
        None => (number, 0),
    };
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let point = whole.len() as isize + isize::from(exponent);
    let zeros = "0".repeat(point.min(0).unsigned_abs());
    let digits = format!("{zeros}{whole}{fraction}");
    let point = point.max(0) as usize;
    let digits = format!("{digits:0<point$}");
    let (whole, fraction) = digits.split_at_checked(point)?;
    let whole = whole.trim_start_matches('0');
    (whole.len() + fraction.len() <= MOST).then(|| format!("{whole:0>1}.{fraction}"))
}
