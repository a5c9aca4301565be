//! The range of each column that holds every row that passes a filter.

use std::ops::Bound::{self, Excluded, Included, Unbounded};

use berth_types::{ColumnRange, ColumnType, Value};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use crate::tree::conditions::{NANOSECONDS_IN_DAY, comparison, membership, nanoseconds};
use crate::tree::{Col, Columns, Files, Scan};

type Range = (Bound<Value>, Bound<Value>);

pub fn matching(scan: &Scan, conditions: &[Expr], columns: &Columns) -> Vec<ColumnRange> {
    let range = |(column, position): &(Col, usize)| {
        let finder = Finder { column: *column, kind: scan.state.table.columns[*position].kind, columns };
        let (low, high) =
            conditions.iter().filter_map(|condition| finder.range(condition)).reduce(overlap)?;
        Some(ColumnRange { column: *position, low, high })
    };
    scan.columns.iter().filter_map(range).collect()
}

/// The scan with the ranges of `conditions`, and those of them that a filter must still check.
pub fn enforce(scan: &Scan, conditions: &[Expr], columns: &Columns) -> (Scan, Vec<Expr>) {
    let finder = |(column, position): &(Col, usize)| Finder {
        column: *column,
        kind: scan.state.table.columns[*position].kind,
        columns,
    };
    let is_exact = |condition: &Expr| scan.columns.iter().any(|column| finder(column).is_exact(condition));
    let (enforced, rest) = conditions.iter().cloned().partition(is_exact);
    (Scan { ranges: matching(scan, conditions, columns), enforced, ..scan.clone() }, rest)
}

/// Ranges, one of which has each row that passes `condition`. Folders are skipped by these, so a list stays its points.
pub fn alternatives(files: &Files, condition: &Expr, columns: &Columns) -> Option<Vec<ColumnRange>> {
    /// Each is tried on every file.
    const POINTS_MAX: usize = 100;
    if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) = condition {
        return Some([alternatives(files, left, columns)?, alternatives(files, right, columns)?].concat());
    }
    files.columns.iter().find_map(|&(column, position)| {
        let finder = Finder { column, kind: files.table.columns[position].kind, columns };
        let ranges = match membership(condition).filter(|(_, values)| values.len() <= POINTS_MAX) {
            Some((subject, values)) => values
                .into_iter()
                .map(|it| finder.compared(subject, Operator::Eq, it))
                .collect::<Option<_>>()?,
            None => vec![finder.range(condition)?],
        };
        Some(ranges.into_iter().map(|(low, high)| ColumnRange { column: position, low, high }).collect())
    })
}

/// A comparison with a constant, or a boolean column as one.
fn with_constant(condition: &Expr) -> Option<(&Expr, Operator, &ScalarValue)> {
    match condition {
        Expr::Column(_) => Some((condition, Operator::Eq, &ScalarValue::Boolean(Some(true)))),
        Expr::Not(inner) => Some((inner, Operator::Eq, &ScalarValue::Boolean(Some(false)))),
        _ => comparison(condition),
    }
}

struct Finder<'a> {
    column: Col,
    kind: ColumnType,
    columns: &'a Columns,
}

impl Finder<'_> {
    /// `None` if `condition` may pass any value, or NULL.
    fn range(&self, condition: &Expr) -> Option<Range> {
        if let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) =
            condition
        {
            return match op {
                Operator::And => self.range(left).into_iter().chain(self.range(right)).reduce(overlap),
                _ => Some(hull(self.range(left)?, self.range(right)?)),
            };
        }
        if let Some((subject, values)) = membership(condition) {
            let points = values.into_iter().map(|value| Some(stored(value, self.kind)?.0));
            let points: Vec<_> = self.is_of(subject).then(|| points.collect::<Option<_>>())??;
            return Some((Included(points.iter().min()?.clone()), Included(points.iter().max()?.clone())));
        }
        let (subject, op, value) = with_constant(condition)?;
        self.compared(subject, op, value)
    }

    /// Whether `condition` is true for exactly the values in its range.
    fn is_exact(&self, condition: &Expr) -> bool {
        let Some((subject, op, value)) = with_constant(condition) else { return false };
        self.compared(subject, op, value).is_some()
            && (op != Operator::Eq || stored(value, self.kind).is_some_and(|(_, is_exact)| is_exact))
    }

    fn is_of(&self, subject: &Expr) -> bool {
        self.columns.unchanged(subject) == Some(self.column)
    }

    fn compared(&self, subject: &Expr, op: Operator, value: &ScalarValue) -> Option<Range> {
        let (floor, is_exact) = self.is_of(subject).then(|| stored(value, self.kind))??;
        Some(match (op, is_exact) {
            (Operator::Eq, _) => (Included(floor.clone()), Included(floor)),
            (Operator::GtEq, true) => (Included(floor), Unbounded),
            (Operator::Gt | Operator::GtEq, _) => (Excluded(floor), Unbounded),
            (Operator::Lt, true) => (Unbounded, Excluded(floor)),
            (Operator::Lt | Operator::LtEq, _) => (Unbounded, Included(floor)),
            _ => return None,
        })
    }
}

/// The greatest value of the column's type that is not above `value`, and whether the two are equal.
fn stored(value: &ScalarValue, kind: ColumnType) -> Option<(Value, bool)> {
    let (numerator, denominator) = match kind {
        ColumnType::Text => return Some((Value::Text(value.try_as_str()??.to_owned()), true)),
        ColumnType::Real | ColumnType::Double => return None,
        ColumnType::Boolean => match value {
            ScalarValue::Boolean(truth) => (i128::from((*truth)?), 1),
            _ => return None,
        },
        ColumnType::SmallInt | ColumnType::Integer | ColumnType::BigInt => scaled(value, 0)?,
        ColumnType::Decimal { scale, .. } => scaled(value, scale)?,
        ColumnType::Date => (nanoseconds(value)?, NANOSECONDS_IN_DAY),
        ColumnType::Timestamp | ColumnType::TimestampTz => (nanoseconds(value)?, 1000),
    };
    Some((Value::Number(numerator.div_euclid(denominator)), numerator % denominator == 0))
}

/// `value` times ten to the power of `scale`, as a fraction.
fn scaled(value: &ScalarValue, scale: i8) -> Option<(i128, i128)> {
    let (unscaled, own_scale) = match value {
        ScalarValue::Int16(value) => (i128::from((*value)?), 0),
        ScalarValue::Int32(value) => (i128::from((*value)?), 0),
        ScalarValue::Int64(value) => (i128::from((*value)?), 0),
        ScalarValue::Decimal128(value, _, scale) => ((*value)?, *scale),
        _ => return None,
    };
    let factor = 10i128.checked_pow(u32::from(scale.abs_diff(own_scale)))?;
    if scale >= own_scale { Some((unscaled.checked_mul(factor)?, 1)) } else { Some((unscaled, factor)) }
}

fn overlap(a: Range, b: Range) -> Range {
    let low = if starts_before(&a.0, &b.0) { b.0 } else { a.0 };
    let high = if ends_after(&a.1, &b.1) { b.1 } else { a.1 };
    (low, high)
}

fn hull(a: Range, b: Range) -> Range {
    let low = if starts_before(&a.0, &b.0) { a.0 } else { b.0 };
    let high = if ends_after(&a.1, &b.1) { a.1 } else { b.1 };
    (low, high)
}

fn starts_before(a: &Bound<Value>, b: &Bound<Value>) -> bool {
    match (a, b) {
        (_, Unbounded) => false,
        (Unbounded, _) => true,
        (Included(a), Excluded(b)) => a <= b,
        (Included(a) | Excluded(a), Included(b) | Excluded(b)) => a < b,
    }
}

fn ends_after(a: &Bound<Value>, b: &Bound<Value>) -> bool {
    match (a, b) {
        (_, Unbounded) => false,
        (Unbounded, _) => true,
        (Included(a), Excluded(b)) => a >= b,
        (Included(a) | Excluded(a), Included(b) | Excluded(b)) => a > b,
    }
}
