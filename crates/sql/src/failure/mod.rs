//! Whether an expression can raise an error. A rewrite asks before it computes one for rows that the query would not have.
//!
//! The lists name what is safe, so that a new function is taken not to be. It may be asked before or after the analyser.
//! `exec/tests/extremes/never.rs` tries extreme values on all that is said never to fail.

mod casts;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{ExprSchema, ScalarValue};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};

use crate::functions::keys::CANONICAL;
use crate::numeric::Numeric;
use crate::once::SubqueryCall;
use crate::with_room;

pub use casts::{uncast, unwidened};

/// These fail for no value. None makes a longer one, which a limit on memory could refuse.
pub const NEVER: &str =
    "labelled coalesce nullif nullif_by_key greatest least greatest_by_key least_by_key canonical to_numeric
    isnan character_length octet_length starts_with ends_with";
/// Begins the name of a call that stands for a comparison with constants, in a [shape](crate::shapes).
pub(crate) const SLOT: &str = "slot_";
/// They fail only by an overflow, and give equal results for 0 and -0.
pub const ARITHMETIC: &str =
    "+ - * negate abs signum ceil floor round round_to_even trunc cast_number try_cast_number to_numeric numeric_abs
    numeric_sign numeric_round numeric_trunc numeric_floor numeric_ceil coalesce nullif nullif_by_key greatest least
    greatest_by_key least_by_key isnan";
/// These fail only by an overflow too.
const TOTAL: &str = "|| concat concat_ws as_text lower upper initcap left right reverse btrim ltrim
    rtrim replace strpos md5 age date_pli duration_in_days order_key interval_span interval_mul round_timestamp
    float_bits time_mi_time stored_as cut_varchar cut_char";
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

/// No table has rows enough for a sum of smaller floats to overflow.
pub const MODEST_FLOAT_MAX: f64 = 1e30;

/// From the safest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    /// For no row. Only such an expression may be computed for a row that its user must not see.
    Never,
    /// Only where a result does not fit its type, as with `a + b` and `wide::int`.
    ByOverflow,
    /// Also for ordinary values, as with `a / b` and `text::int`. Whatever is not known is taken to be so.
    Maybe,
}

impl Failure {
    /// Of the expression and all its parts.
    pub fn of(expr: &Expr, schema: &dyn ExprSchema) -> Failure {
        of_whole(expr, &[], schema)
    }

    /// Of its outermost operation, once its operands have been computed.
    pub fn of_part(part: &Expr, schema: &dyn ExprSchema) -> Failure {
        of_operation(part, &[], schema)
    }

    /// The same, for what is computed in its own operator. The planner joins a subquery, and only reads its answer there.
    pub fn in_place(part: &Expr, schema: &dyn ExprSchema) -> Failure {
        let is_subquery = matches!(part, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_))
            || SubqueryCall::of(part).is_some();
        if is_subquery { Failure::Never } else { Failure::of_part(part, schema) }
    }
}

/// For the least and the greatest of some floats.
pub fn are_modest(range: Option<(f64, f64)>) -> bool {
    range.is_some_and(|(low, high)| low.abs().max(high.abs()) < MODEST_FLOAT_MAX)
}

pub fn is_among(names: &str, name: &str) -> bool {
    names.split_whitespace().any(|known| known == name)
}

/// The values in `nonzero` are known not to be 0.
fn of_whole<'e>(expr: &'e Expr, nonzero: &[&'e Expr], schema: &dyn ExprSchema) -> Failure {
    let mut worst = of_operation(expr, nonzero, schema);
    with_room(|| match expr {
        Expr::Case(_) => {
            for (part, known) in branches(expr, nonzero, schema) {
                worst = worst.max(of_whole(part, &known, schema));
            }
        }
        _ => {
            _ = expr.apply_children(|child| {
                worst = worst.max(of_whole(child, nonzero, schema));
                Ok(TreeNodeRecursion::Continue)
            })
        }
    });
    worst
}

fn of_operation<'e>(expr: &'e Expr, nonzero: &[&'e Expr], schema: &dyn ExprSchema) -> Failure {
    use Failure::*;
    use Operator::*;
    let by_overflow_if = |is_so: bool| if is_so { ByOverflow } else { Maybe };
    match expr {
        Expr::Cast(cast) => match (cast.expr.get_type(schema), cast.field.data_type()) {
            (Ok(from), to) if casts::takes_every_value(&from, to) => Never,
            (from, to) => by_overflow_if(from.is_ok_and(|from| casts::takes_what_fits(&from, to))),
        },
        Expr::BinaryExpr(BinaryExpr { op, right, .. }) => match op {
            And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom => Never,
            Plus | Minus | Multiply | StringConcat => ByOverflow,
            BitwiseAnd | BitwiseOr | BitwiseXor | BitwiseShiftLeft | BitwiseShiftRight => ByOverflow,
            Divide | Modulo => by_overflow_if(is_never_zero(right, nonzero, schema)),
            _ => Maybe,
        },
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            (name, _) if is_among(NEVER, name) || name.starts_with(SLOT) => Never,
            ("/" | "%" | "numeric_div" | "interval_div", [_, divisor]) => {
                by_overflow_if(is_never_zero(divisor, nonzero, schema))
            }
            (name, arguments)
                if let Some((_, free)) = WITH_CONSTANTS.iter().find(|(known, _)| *known == name) =>
            {
                let mut arguments = arguments.iter().enumerate();
                by_overflow_if(arguments.all(|(at, argument)| at == *free || argument.as_literal().is_some()))
            }
            (name, _) => by_overflow_if(is_among(ARITHMETIC, name) || is_among(TOTAL, name)),
        },
        Expr::AggregateFunction(call) => match call.func.name() {
            "bool_and" | "bool_or" | "count" | "max" | "min" => Never,
            name => by_overflow_if(is_among("sum avg", name)),
        },
        Expr::Like(like) => by_overflow_if(like.pattern.as_literal().is_some()),
        Expr::Negative(_) | Expr::TryCast(_) => ByOverflow,
        Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::Placeholder(_) | Expr::Literal(..) => Never,
        Expr::Alias(_) | Expr::Case(_) | Expr::Not(_) | Expr::Between(_) | Expr::InList(_) => Never,
        Expr::IsNull(_) | Expr::IsTrue(_) | Expr::IsFalse(_) | Expr::IsUnknown(_) => Never,
        Expr::IsNotNull(_) | Expr::IsNotTrue(_) | Expr::IsNotFalse(_) | Expr::IsNotUnknown(_) => Never,
        _ => Maybe,
    }
}

fn is_never_zero<'e>(divisor: &'e Expr, nonzero: &[&'e Expr], schema: &dyn ExprSchema) -> bool {
    match unwidened(divisor, schema) {
        Expr::ScalarFunction(call)
            if let ("nullif" | "nullif_by_key", [_, other]) = (call.name(), &call.args[..]) =>
        {
            is_zero(other)
        }
        constant @ Expr::Literal(..) => !is_zero(constant),
        choice @ Expr::Case(case) => {
            let results = || case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr);
            let mut all = branches(choice, nonzero, schema);
            all.retain(|(part, _)| results().any(|result| std::ptr::eq(&**result, *part)));
            all.iter().all(|(part, known)| is_never_zero(part, known, schema))
        }
        other => nonzero.contains(&other),
    }
}

/// The parts of a CASE, each with the values that are not 0 wherever it is computed.
fn branches<'e>(
    choice: &'e Expr,
    nonzero: &[&'e Expr],
    schema: &dyn ExprSchema,
) -> Vec<(&'e Expr, Vec<&'e Expr>)> {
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
                    Some(unwidened(without_key(left), schema))
                }
                _ => None,
            })
        };
        let taken = tests(Operator::And, &[Operator::NotEq, Operator::Gt, Operator::Lt]);
        parts.extend([(&**when, known.clone()), (&**then, known.iter().copied().chain(taken).collect())]);
        known.extend(tests(Operator::Or, &[Operator::Eq, Operator::LtEq, Operator::GtEq]));
        known.extend(
            case.expr.iter().filter(|_| is_zero(when)).map(|subject| unwidened(without_key(subject), schema)),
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
