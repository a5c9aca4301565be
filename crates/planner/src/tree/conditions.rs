//! Reads the simple conditions that pruning and estimating can use.

use arrow::datatypes::TimeUnit;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, Operator};

pub const NANOSECONDS_IN_DAY: i128 = 86_400_000_000_000;

/// Reads `condition` as `subject op constant`, whichever way round it is written.
pub fn comparison(condition: &Expr) -> Option<(&Expr, Operator, &ScalarValue)> {
    let Expr::BinaryExpr(binary) = condition else { return None };
    match (binary.left.as_ref(), binary.right.as_ref()) {
        (subject, Expr::Literal(value, _)) => Some((subject, binary.op, value)),
        (Expr::Literal(value, _), subject) => Some((subject, binary.op.swap()?, value)),
        _ => None,
    }
}

/// Reads `condition` as `subject IN (constants)`.
pub fn membership(condition: &Expr) -> Option<(&Expr, Vec<&ScalarValue>)> {
    match condition {
        Expr::InList(list) if !list.negated => {
            Some((&list.expr, list.list.iter().map(Expr::as_literal).collect::<Option<_>>()?))
        }
        _ => match comparison(condition)? {
            (subject, Operator::Eq, value) => Some((subject, vec![value])),
            _ => None,
        },
    }
}

pub fn nanoseconds(value: &ScalarValue) -> Option<i128> {
    let (count, partition) = match value {
        ScalarValue::Date32(days) => return Some(i128::from((*days)?) * NANOSECONDS_IN_DAY),
        ScalarValue::TimestampSecond(count, _) => (count, TimeUnit::Second),
        ScalarValue::TimestampMillisecond(count, _) => (count, TimeUnit::Millisecond),
        ScalarValue::TimestampMicrosecond(count, _) => (count, TimeUnit::Microsecond),
        ScalarValue::TimestampNanosecond(count, _) => (count, TimeUnit::Nanosecond),
        _ => return None,
    };
    let each = match partition {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    };
    Some(i128::from((*count)?) * each)
}
