//! How many rows pass a condition. Values are taken to be even, and columns to be independent.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::{Estimate, Values};
use crate::tree::Col;
use crate::tree::conditions::{comparison, nanoseconds};

const UNKNOWN: f64 = 0.4;
/// A function of a column, or a count, may have far fewer values than there are rows.
const COMPUTED_VALUE: f64 = 0.005;
const PATTERN: f64 = 0.1;

/// The fraction of the rows of `input` that pass.
pub fn selectivity(condition: &Expr, input: &Estimate) -> f64 {
    let fraction = match condition {
        _ if let Some(fraction) = of_common_values(condition, input) => fraction,
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            let mut narrowed = input.clone();
            narrowed.narrow(left) * narrowed.narrow(right)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let (a, b) = (selectivity(left, input), selectivity(right, input));
            a + b - a * b
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            let equal = || match comparison(condition) {
                Some((subject, ..)) => one_value(subject, input),
                None => 1.0 / input.value(left).distinct.max(input.value(right).distinct),
            };
            match op {
                Operator::Eq | Operator::IsNotDistinctFrom => equal(),
                Operator::NotEq | Operator::IsDistinctFrom => (1.0 - equal()).max(0.5),
                _ => within_range(condition, input).map_or(UNKNOWN, |(fraction, _)| fraction),
            }
        }
        Expr::InList(list) => {
            let among = (list.list.len() as f64 * one_value(&list.expr, input)).min(1.0);
            if list.negated { (1.0 - among).max(PATTERN) } else { among }
        }
        Expr::Like(like) | Expr::SimilarTo(like) if like.negated => 1.0 - PATTERN,
        Expr::Like(_) | Expr::SimilarTo(_) => PATTERN,
        Expr::ScalarFunction(call) if call.name() == "texticlike" => PATTERN,
        Expr::ScalarFunction(call) if call.name() == "regexp_like" => PATTERN,
        // Outer joins make NULLs that no statistic counts.
        Expr::IsNull(subject) => input.value(subject).null_fraction.max(0.02),
        Expr::IsNotNull(subject) => 1.0 - input.value(subject).null_fraction,
        Expr::Not(inner) => (1.0 - selectivity(inner, input)).max(PATTERN),
        Expr::Literal(..) => 1.0,
        _ => UNKNOWN,
    };
    fraction.clamp(1e-12, 1.0)
}

/// For a test of equality with constants, or its opposite, on a column that has common values.
fn of_common_values(condition: &Expr, input: &Estimate) -> Option<f64> {
    let (subject, values, is_negated) = match (condition, comparison(condition)) {
        (Expr::InList(test), _) => {
            (&*test.expr, test.list.iter().filter_map(Expr::as_literal).collect(), test.negated)
        }
        (_, Some((subject, op @ (Operator::Eq | Operator::NotEq), value))) => {
            (subject, vec![value], op == Operator::NotEq)
        }
        _ => return None,
    };
    let (uneven, known) = (input.uneven(subject)?, input.value(subject));
    let among = uneven.among(&values, 1.0 / known.distinct).filter(|_| known.kept == 1.0)?;
    Some((1.0 - known.null_fraction) * if is_negated { (1.0 - among).max(COMPUTED_VALUE) } else { among })
}

/// The fraction of the rows in which `subject` has some one value.
fn one_value(subject: &Expr, input: &Estimate) -> f64 {
    let values = input.value(subject);
    let is_guessed = values.origin.is_none() && values.range.is_none();
    (1.0 / values.distinct).max(if is_guessed { COMPUTED_VALUE } else { 0.0 })
}

impl Estimate {
    pub fn filtered(mut self, conditions: &[Expr]) -> Estimate {
        let fraction: f64 = conditions.iter().map(|condition| self.narrow(condition)).product();
        let rows = self.rows * fraction;
        self.with_rows(rows)
    }

    /// The condition's selectivity. A column that it alone is about is left with fewer values.
    fn narrow(&mut self, condition: &Expr) -> f64 {
        let fraction = selectivity(condition, self);
        let used = Col::used_by([condition]);
        let (Some(&column), 1) = (used.first(), used.len()) else { return fraction };
        let old = self.column(column);
        let range = within_range(condition, self).map_or(old.range, |(_, range)| Some(range));
        let kept = if matches!(condition, Expr::IsNotNull(_)) { 1.0 } else { fraction };
        let (distinct, domain) = ((old.distinct * kept).max(1.0), (old.domain * kept).max(1.0));
        let null_fraction = if matches!(condition, Expr::IsNull(_)) { 1.0 } else { 0.0 };
        self.set(column, Values { distinct, domain, kept: old.kept * kept, range, null_fraction, ..old });
        fraction
    }
}

/// For `column < constant` and the like: the fraction that passes, and its range.
fn within_range(condition: &Expr, input: &Estimate) -> Option<(f64, (f64, f64))> {
    let (subject, op, constant) = comparison(condition)?;
    let values = input.value(subject);
    let ((low, high), bound) = (values.range?, number(constant)?);
    let step = (high - low) / (values.domain - 1.0).max(1.0);
    let (new_low, new_high) = match op {
        Operator::Lt => (low, high.min(bound - step)),
        Operator::LtEq => (low, high.min(bound)),
        Operator::Gt => (low.max(bound + step), high),
        Operator::GtEq => (low.max(bound), high),
        _ => return None,
    };
    let rows = |low: f64, high: f64| {
        let by_histogram = input.uneven(subject).and_then(|it| Some(it.below(high + step)? - it.below(low)?));
        by_histogram.unwrap_or(high - low + step)
    };
    let fraction = rows(new_low.min(high), new_high.max(new_low)) / rows(low, high);
    Some((if fraction.is_finite() { fraction } else { 1.0 }, (new_low, new_high.max(new_low))))
}

pub(super) fn number(value: &ScalarValue) -> Option<f64> {
    if let Some(instant) = nanoseconds(value) {
        return Some(instant as f64 / 86_400e9);
    }
    match value {
        ScalarValue::Int16(value) => value.map(f64::from),
        ScalarValue::Int32(value) => value.map(f64::from),
        ScalarValue::Int64(value) => value.map(|value| value as f64),
        ScalarValue::Float32(value) => value.map(f64::from),
        ScalarValue::Float64(value) => *value,
        ScalarValue::Decimal128(value, _, scale) => {
            value.map(|value| value as f64 / 10f64.powi(i32::from(*scale)))
        }
        _ => None,
    }
}
