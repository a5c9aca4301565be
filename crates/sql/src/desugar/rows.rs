//! Comparisons of rows, field by field: `(a, b) <> (1, 2)` becomes `a <> 1 OR b <> 2`.
//!
//! Upstream bug: rows are compared as structs, in which NULL equals NULL.

use datafusion::sql::sqlparser::ast::BinaryOperator::{self, And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, Query, SetExpr, UnaryOperator,
};

use super::refusals::refusal;
use crate::ast::{binary, call, is_name, joined, nested, query_over};
use crate::functions::text::reading::stored_parts;

/// Fields are written more than once, which nesting would multiply. Longer comparisons are refused.
const SQL_BYTES_MAX: usize = 16 << 10;
const FIELDS_MAX: usize = 32;

/// The same comparison in terms of the fields, if it is one of rows.
pub(crate) fn field_by_field(comparison: &Expr) -> Option<Expr> {
    let each = |row: &Expr, test: fn(Box<Expr>) -> Expr| {
        joined(fields(row)?.into_iter().map(|field| test(nested(field.clone()))).collect(), &And)
    };
    let unless = |negated: bool, test: Expr| match negated {
        true => *nested(Expr::UnaryOp { op: UnaryOperator::Not, expr: nested(test) }),
        false => test,
    };
    match comparison {
        _ if is_too_long(comparison) => Some(refusal(
            "so long a comparison of rows; compare their fields, or use EXISTS over VALUES for a list",
        )),
        Expr::BinaryOp { left, op, right } => compare(left, op, right),
        Expr::Between { expr, negated, low, high } => {
            Some(unless(*negated, binary(compare(expr, &GtEq, low)?, And, compare(expr, &LtEq, high)?)))
        }
        Expr::InList { expr, list, negated } => {
            let any = joined(list.iter().map(|row| compare(expr, &Eq, row)).collect::<Option<_>>()?, &Or)?;
            Some(unless(*negated, any))
        }
        Expr::IsNull(row) => each(row, Expr::IsNull),
        Expr::IsNotNull(row) => each(row, Expr::IsNotNull),
        _ => None,
    }
}

fn is_too_long(comparison: &Expr) -> bool {
    let (row, repeated, copies) = match comparison {
        Expr::BinaryOp { left, op: Eq | NotEq, .. } => (left, comparison, 0),
        Expr::BinaryOp { left, op: Lt | LtEq | Gt | GtEq, .. } => (left, comparison, 2),
        Expr::Between { expr, .. } => (expr, comparison, 4),
        Expr::InList { expr, list, .. } => (expr, &**expr, 2 * list.len()),
        _ => return false,
    };
    fields(row).is_some_and(|fields| {
        copies > 0 && (fields.len() > FIELDS_MAX || repeated.to_string().len() * copies > SQL_BYTES_MAX)
    })
}

/// Where NULL and false mean the same, a list of any length can stay one of structs: they are compared
/// rightly with a row that has no NULL, and no other row is in any list. `typing::rows` types their fields.
/// `IN` a subquery is `EXISTS` there.
pub(crate) fn in_condition(condition: &mut Expr) {
    let mut conditions = vec![condition];
    while let Some(condition) = conditions.pop() {
        if let Expr::InList { expr: row, negated: false, list } = &*condition
            && let Some(columns) = fields(row).filter(|fields| fields.iter().all(|field| is_column(field)))
            && is_too_long(condition)
            && let Some(list) = list.iter().map(|item| as_struct(item, columns.len())).collect()
        {
            let present = |column: &&Expr| Expr::IsNotNull(Box::new((*column).clone()));
            let mut tests: Vec<_> = columns.iter().map(present).collect();
            let expr = Box::new(call("struct", columns.into_iter().cloned()));
            tests.push(Expr::InList { expr, list, negated: false });
            *condition = joined(tests, &And).expect("the list is one of the tests");
            continue;
        }
        if let Expr::InSubquery { expr: row, subquery, negated } = &*condition
            && let Some(test) = exists_in(row, subquery, *negated)
        {
            *condition = test;
            continue;
        }
        match condition {
            Expr::Nested(inner) => conditions.push(inner),
            Expr::BinaryOp { left, op: And | Or, right } => conditions.extend([&mut **left, &mut **right]),
            _ => {}
        }
    }
}

fn is_column(field: &Expr) -> bool {
    is_name(field) || stored_parts(field).is_some()
}

fn as_struct(row: &Expr, width: usize) -> Option<Expr> {
    Some(call("struct", fields(row).filter(|fields| fields.len() == width)?.into_iter().cloned()))
}

/// `NOT IN` compares every pair of rows, since a NULL on either side could be any value.
fn exists_in(row: &Expr, members: &Query, negated: bool) -> Option<Expr> {
    let fields = fields(row)?;
    let names: Vec<Ident> =
        (0..fields.len()).map(|at| Ident::with_quote('"', format!("field {at}"))).collect();
    let list = names.iter().map(Ident::to_string).collect::<Vec<_>>().join(", ");
    let sql = format!("SELECT 1 FROM (SELECT 1) AS \"members of a row\" ({list})");
    let mut subquery = query_over(&sql, Box::new(members.clone()));
    let SetExpr::Select(select) = subquery.body.as_mut() else { return None };
    let equal = |(name, field): (Ident, &Expr)| binary(Expr::Identifier(name), Eq, field.clone());
    let matches = joined(names.into_iter().zip(fields).map(equal).collect(), &And)?;
    select.selection = Some(if negated { Expr::IsNotFalse(nested(matches)) } else { matches });
    Some(Expr::Exists { subquery, negated })
}

fn fields(row: &Expr) -> Option<Vec<&Expr>> {
    match row {
        Expr::Nested(inner) => fields(inner),
        Expr::Tuple(fields) => Some(fields.iter().collect()),
        Expr::Function(function) if function.name.to_string().eq_ignore_ascii_case("row") => {
            let FunctionArguments::List(list) = &function.args else { return None };
            let fields = list.args.iter().map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(field)) => Some(field),
                _ => None,
            });
            fields.collect()
        }
        _ => None,
    }
}

fn compare(left: &Expr, op: &BinaryOperator, right: &Expr) -> Option<Expr> {
    let (left, right) =
        Some((fields(left)?, fields(right)?)).filter(|(left, right)| left.len() == right.len())?;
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
