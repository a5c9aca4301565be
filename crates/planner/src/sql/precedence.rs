//! Operators that the parser binds more or less tightly than PostgreSQL does.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator};

/// The parser lets `IS DISTINCT FROM` take everything to its right, `AND` and `OR` too. This gives those
/// back, and then to each operator above that binds tighter than they do.
pub fn regrouped(expr: Expr) -> Expr {
    const LOGICAL: &[BinaryOperator] = &[BinaryOperator::And, BinaryOperator::Or];
    match expr {
        Expr::IsDistinctFrom(left, right) => {
            at_start(*right, LOGICAL, |first| Expr::IsDistinctFrom(left, first))
        }
        Expr::IsNotDistinctFrom(left, right) => {
            at_start(*right, LOGICAL, |first| Expr::IsNotDistinctFrom(left, first))
        }
        Expr::UnaryOp { op: op @ UnaryOperator::Not, expr } => {
            at_start(*expr, LOGICAL, |expr| Expr::UnaryOp { op, expr })
        }
        // `-x ^ 2` is `(-x) ^ 2`.
        Expr::UnaryOp { op: op @ UnaryOperator::Minus, expr } => {
            at_start(*expr, &[BinaryOperator::PGExp], |expr| Expr::UnaryOp { op, expr })
        }
        Expr::BinaryOp { left, op: op @ BinaryOperator::And, right } => {
            at_start(*right, &[BinaryOperator::Or], |right| Expr::BinaryOp { left, op, right })
        }
        other => other,
    }
}

/// Applies `wrap` to the first operand of a chain of `operators` that has no brackets round it.
fn at_start(chain: Expr, operators: &[BinaryOperator], wrap: impl FnOnce(Box<Expr>) -> Expr) -> Expr {
    match chain {
        Expr::BinaryOp { left, op, right } if operators.contains(&op) => {
            Expr::BinaryOp { left: Box::new(at_start(*left, operators, wrap)), op, right }
        }
        first => wrap(Box::new(first)),
    }
}
