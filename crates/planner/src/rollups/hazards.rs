//! Expressions that a rollup would change: it computes them for rows that a join drops, and its keys have no -0.
//!
//! Both lists name what is safe, so that a new function is taken not to be.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use berth_sql::functions::keys::CANONICAL;
use berth_sql::numeric::Numeric;
use berth_types::NUMERIC;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::region::children;
use crate::tree::estimate::Estimate;
use crate::tree::{Col, ColSet, Columns};

/// They fail only by an overflow, and give equal results for 0 and -0.
const ARITHMETIC: &str =
    "+ - * negate abs signum ceil floor round round_to_even trunc cast_number try_cast_number to_numeric numeric_abs
    numeric_sign numeric_round numeric_trunc numeric_floor numeric_ceil coalesce nullif nullif_by_key greatest least
    greatest_by_key least_by_key isnan";
/// These fail only by an overflow too.
const TOTAL: &str = "|| concat concat_ws as_text lower upper initcap character_length octet_length left right reverse btrim ltrim
    rtrim replace strpos starts_with ends_with md5 age date_pli duration_in_days canonical order_key interval_span interval_mul round_timestamp
    time_mi_time stored_as cut_varchar cut_char";
/// Whether these fail depends on their other arguments than the one at this position.
const WITH_CONSTANTS: [(&str, usize); 11] = [
    ("date_trunc", 1),
    ("date_part", 1),
    ("exact_date_part", 1),
    ("timezone", 1),
    ("to_char", 0),
    ("substr", 0),
    ("split_part", 0),
    ("textlike", 0),
    ("texticlike", 0),
    ("regexp_like", 0),
    ("float_to_numeric", 0),
];

/// Whether it may fail for some rows, as a division may. An overflow does not count, or no arithmetic could be stored.
pub fn may_fail(expr: &Expr, columns: &Columns) -> bool {
    !is_total(expr, &[], columns)
}

/// Whether its type may be too narrow for some row's value, or for a sum. A float's is taken not to be while the table
/// has held no value within 10^270 of that.
pub fn may_overflow(expr: &Expr, rows: &Estimate, columns: &Columns) -> bool {
    const FLOAT_MAX: f64 = 1e30;
    const NEVER: &str =
        "coalesce nullif nullif_by_key greatest least greatest_by_key least_by_key isnan signum ceil floor";
    let is_modest = |part: &Expr| match part {
        Expr::Column(_) => {
            rows.value(part).range.is_some_and(|(low, high)| low.abs().max(high.abs()) < FLOAT_MAX)
        }
        Expr::Literal(ScalarValue::Float64(Some(number)), _) => number.abs() < FLOAT_MAX,
        _ => true,
    };
    let width = |operand: &Expr| match operand.as_literal().map(|it| it.cast_to(&DataType::Int16)) {
        Some(Ok(_)) => 2,
        _ => {
            columns.kind_of(columns.unwidened(operand)).and_then(|kind| kind.primitive_width()).unwrap_or(16)
        }
    };
    let has_room = || match columns.kind_of(expr) {
        Some(DataType::Decimal128(digits, _)) => digits < DECIMAL128_MAX_PRECISION,
        Some(NUMERIC) => true,
        // A product may also be too small.
        Some(DataType::Float64) => {
            !matches!(expr, Expr::ScalarFunction(call) if is_among("* /", call.name()))
                && expr.exists(|part| Ok(!is_modest(part))).is_ok_and(|found| !found)
        }
        Some(kind) if kind.is_integer() => {
            children(expr).into_iter().all(|it| Some(2 * width(it)) <= kind.primitive_width())
        }
        _ => false,
    };
    let overflows_itself = match expr {
        Expr::Cast(cast) => {
            let is_cut =
                matches!(columns.kind_of(&cast.expr), Some(DataType::Timestamp(..) | DataType::Boolean));
            !is_cut && !cast.field.data_type().is_string() && std::ptr::eq(columns.unwidened(expr), expr)
        }
        Expr::BinaryExpr(binary) => binary.op.is_numerical_operators() && !has_room(),
        Expr::Negative(_) => !has_room(),
        Expr::AggregateFunction(call) => match call.params.args.first().and_then(|it| columns.kind_of(it)) {
            _ if call.func.name() != "sum" => false,
            Some(DataType::Decimal128(digits, _)) => digits > DECIMAL128_MAX_PRECISION - 10,
            Some(NUMERIC) => false,
            _ => !has_room(),
        },
        Expr::ScalarFunction(call) => match call.name() {
            "to_numeric" | "%" => false,
            "cast_number" | "float_to_numeric" | "stored_as" => true,
            "date_pli" | "interval_mul" | "age" | "round_timestamp" => true,
            name => (name == "/" || is_among(ARITHMETIC, name)) && !is_among(NEVER, name) && !has_room(),
        },
        _ => false,
    };
    overflows_itself || children(expr).into_iter().any(|part| may_overflow(part, rows, columns))
}

/// Whether it may give another result if one of `keys` is 0 in place of -0, other than in the sign of a zero.
pub fn tells_zeros_apart(expr: &Expr, keys: &ColSet, columns: &Columns) -> bool {
    let sees_signs = match expr {
        Expr::Cast(cast) => !cast.field.data_type().is_numeric(),
        Expr::ScalarFunction(call) => {
            !is_among(ARITHMETIC, call.name()) && !is_among("/ % float_to_numeric", call.name())
        }
        Expr::AggregateFunction(call) => !is_among("count sum avg approx_distinct", call.func.name()),
        _ => false,
    };
    let may_be_zero = |part: &Expr| {
        !Col::used_by([part]).is_disjoint(keys) && columns.kind_of(part).is_none_or(|kind| kind.is_floating())
    };
    children(expr)
        .into_iter()
        .any(|part| sees_signs && may_be_zero(part) || tells_zeros_apart(part, keys, columns))
}

fn is_among(names: &str, name: &str) -> bool {
    names.split_whitespace().any(|known| known == name)
}

/// The values in `nonzero` are known not to be 0.
fn is_total<'e>(expr: &'e Expr, nonzero: &[&'e Expr], columns: &Columns) -> bool {
    let is_total_itself = match expr {
        Expr::Case(_) => {
            return branches(expr, nonzero, columns)
                .iter()
                .all(|(part, known)| is_total(part, known, columns));
        }
        Expr::Cast(cast) => {
            cast.field.data_type().is_string()
                || columns
                    .kind_of(&cast.expr)
                    .is_some_and(|kind| kind.is_primitive() || kind == DataType::Boolean)
        }
        Expr::BinaryExpr(BinaryExpr { op: Operator::Divide | Operator::Modulo, right, .. }) => {
            is_never_zero(right, nonzero, columns)
        }
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("/" | "%" | "numeric_div" | "interval_div", [_, divisor]) => {
                is_never_zero(divisor, nonzero, columns)
            }
            (name, arguments)
                if let Some((_, free)) = WITH_CONSTANTS.iter().find(|(known, _)| *known == name) =>
            {
                arguments
                    .iter()
                    .enumerate()
                    .all(|(at, argument)| at == *free || argument.as_literal().is_some())
            }
            (name, _) => is_among(ARITHMETIC, name) || is_among(TOTAL, name),
        },
        Expr::Like(like) => like.pattern.as_literal().is_some(),
        Expr::Column(_)
        | Expr::Literal(..)
        | Expr::Alias(_)
        | Expr::BinaryExpr(_)
        | Expr::Not(_)
        | Expr::Negative(_)
        | Expr::Between(_)
        | Expr::InList(_)
        | Expr::TryCast(_)
        | Expr::IsNull(_)
        | Expr::IsNotNull(_)
        | Expr::IsTrue(_)
        | Expr::IsNotTrue(_)
        | Expr::IsFalse(_)
        | Expr::IsNotFalse(_)
        | Expr::IsUnknown(_)
        | Expr::IsNotUnknown(_) => true,
        _ => false,
    };
    is_total_itself && children(expr).into_iter().all(|child| is_total(child, nonzero, columns))
}

fn is_never_zero<'e>(divisor: &'e Expr, nonzero: &[&'e Expr], columns: &Columns) -> bool {
    match columns.unwidened(divisor) {
        Expr::ScalarFunction(call)
            if let ("nullif" | "nullif_by_key", [_, other]) = (call.name(), &call.args[..]) =>
        {
            is_zero(other)
        }
        constant @ Expr::Literal(..) => !is_zero(constant),
        choice @ Expr::Case(case) => {
            let results = || case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr);
            let mut all = branches(choice, nonzero, columns);
            all.retain(|(part, _)| results().any(|result| std::ptr::eq(&**result, *part)));
            all.iter().all(|(part, known)| is_never_zero(part, known, columns))
        }
        other => nonzero.contains(&other),
    }
}

/// The parts of a CASE, each with the values that are not 0 wherever it is computed.
fn branches<'e>(choice: &'e Expr, nonzero: &[&'e Expr], columns: &Columns) -> Vec<(&'e Expr, Vec<&'e Expr>)> {
    let Expr::Case(case) = choice else { unreachable!("it is a CASE") };
    let mut known = nonzero.to_vec();
    let mut parts = Vec::from_iter(case.expr.iter().map(|subject| (&**subject, known.clone())));
    for (when, then) in &case.when_then_expr {
        let tests = |joined_by, operators: &'static [Operator]| {
            let test = match &**when {
                Expr::IsNotFalse(test) if joined_by == Operator::And => test,
                _ => when,
            };
            split_binary(test, joined_by).into_iter().filter_map(move |test| match test {
                Expr::BinaryExpr(BinaryExpr { left, op, right })
                    if case.expr.is_none() && operators.contains(op) && is_zero(right) =>
                {
                    Some(columns.unwidened(without_key(left)))
                }
                _ => None,
            })
        };
        let taken = tests(Operator::And, &[Operator::NotEq, Operator::Gt, Operator::Lt]);
        parts.extend([(&**when, known.clone()), (&**then, known.iter().copied().chain(taken).collect())]);
        known.extend(tests(Operator::Or, &[Operator::Eq, Operator::LtEq, Operator::GtEq]));
        known.extend(
            case.expr.iter().filter(|_| is_zero(when)).map(|subject| columns.unwidened(without_key(subject))),
        );
    }
    parts.extend(case.else_expr.iter().map(|otherwise| (&**otherwise, known.clone())));
    parts
}

fn without_key(compared: &Expr) -> &Expr {
    match compared {
        Expr::ScalarFunction(call) if call.name() == CANONICAL.name => &call.args[0],
        value => value,
    }
}

fn is_zero(constant: &Expr) -> bool {
    constant.as_literal().is_some_and(|value| match Numeric::of(value) {
        Some(numeric) => numeric.number() == 0.into(),
        None => ScalarValue::new_zero(&value.data_type()).is_ok_and(|zero| zero == *value),
    })
}
