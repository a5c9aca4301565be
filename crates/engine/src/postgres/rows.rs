//! Comparisons of rows, such as `(a, b) <> (1, 2)`. DataFusion compares them as structs, in which NULL is a
//! value like any other.

use datafusion::sql::sqlparser::ast::BinaryOperator::{self, And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
use datafusion::sql::sqlparser::ast::{Expr, UnaryOperator};

/// Fields are written more than once, which nesting would multiply. Longer comparisons are left as they are.
const MOST_SQL_BYTES: usize = 16 << 10;

/// The same comparison in terms of the fields, if it is one of rows.
pub(super) fn field_by_field(comparison: &Expr) -> Option<Expr> {
    let fits = |row: &Expr, copies: usize| row.to_string().len() * copies <= MOST_SQL_BYTES;
    let each = |row: &Expr, test: fn(Box<Expr>) -> Expr| {
        joined(fields(row)?.iter().map(|field| test(nested(field.clone()))).collect(), &And)
    };
    match comparison {
        Expr::BinaryOp { left, op, right } if fields(left).is_some() && fits(comparison, 2) => {
            compare(left, op, right)
        }
        Expr::InList { expr, list, negated } if fields(expr).is_some() && fits(expr, 2 * list.len()) => {
            let any = joined(list.iter().map(|row| compare(expr, &Eq, row)).collect::<Option<_>>()?, &Or)?;
            Some(if *negated {
                *nested(Expr::UnaryOp { op: UnaryOperator::Not, expr: nested(any) })
            } else {
                any
            })
        }
        Expr::IsNull(row) => each(row, Expr::IsNull),
        Expr::IsNotNull(row) => each(row, Expr::IsNotNull),
        _ => None,
    }
}

pub(super) fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    *nested(Expr::BinaryOp { left: nested(left), op, right: nested(right) })
}

fn nested(expr: Expr) -> Box<Expr> {
    Box::new(Expr::Nested(Box::new(expr)))
}

fn fields(row: &Expr) -> Option<&[Expr]> {
    const MOST_FIELDS: usize = 32;
    if let Expr::Tuple(fields) = row {
        Some(&fields[..]).filter(|all| all.len() <= MOST_FIELDS)
    } else {
        None
    }
}

fn compare(left: &Expr, op: &BinaryOperator, right: &Expr) -> Option<Expr> {
    let (left, right) = fields(left).zip(fields(right)).filter(|(left, right)| left.len() == right.len())?;
    let at = |position: usize, op: &BinaryOperator| {
        binary(left[position].clone(), op.clone(), right[position].clone())
    };
    let strict = match op {
        Eq | NotEq => {
            return joined(
                (0..left.len()).map(|position| at(position, op)).collect(),
                if *op == Eq { &And } else { &Or },
            );
        }
        Lt | LtEq => Lt,
        Gt | GtEq => Gt,
        _ => return None,
    };
    let last = left.len().checked_sub(1)?;
    let before = |rest, position| binary(at(position, &strict), Or, binary(at(position, &Eq), And, rest));
    Some((0..last).rev().fold(at(last, op), before))
}

/// As a balanced tree, which stays shallow.
fn joined(mut terms: Vec<Expr>, op: &BinaryOperator) -> Option<Expr> {
    if terms.len() < 2 {
        return terms.pop();
    }
    let second_half = terms.split_off(terms.len() / 2);
    Some(binary(joined(terms, op)?, op.clone(), joined(second_half, op)?))
}
