//! Takes off what tools wrap a condition in. Only whether it is true matters here, so false and NULL are alike.

use arrow::datatypes::DataType;
use berth_sql::bounds::like_functions;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::{conjunction, split_binary, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, Like, Operator, binary_expr, lit};

use super::evaluate::rejects_nulls;
use crate::tree::conditions::{comparison, membership};
use crate::tree::{Col, ColSet, Columns};

/// Longer chains of OR are lists of values, and are left in the balanced form that they have.
const ALTERNATIVES_MAX: usize = 8;

/// Conditions that are all true exactly where `condition` is.
pub fn plain(condition: &Expr, columns: &Columns) -> Vec<Expr> {
    let each = |term: &Expr| match unwrapped(term, columns) {
        Some(simpler) => plain(&simpler, columns),
        None => vec![term.clone()],
    };
    let all: Vec<Expr> = split_conjunction(condition).into_iter().flat_map(each).collect();
    without_implied(all)
}

/// `coalesce(test, false)` comes as `test IS NOT NULL AND test`.
pub fn without_implied(all: Vec<Expr>) -> Vec<Expr> {
    let is_implied = |term: &Expr| matches!(term, Expr::IsNotNull(test) if split_conjunction(test).into_iter().all(|part| all.contains(part)));
    all.iter().filter(|term| !is_implied(term)).cloned().collect()
}

fn unwrapped(condition: &Expr, columns: &Columns) -> Option<Expr> {
    match condition {
        _ if condition.is_volatile() => None,
        Expr::IsTrue(test) => Some(*test.clone()),
        _ if let Some((test, Operator::IsNotDistinctFrom, ScalarValue::Boolean(Some(true)))) =
            comparison(condition) =>
        {
            Some(test.clone())
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            null_safe_equality(left, right).or_else(|| null_safe_equality(right, left)).or_else(|| {
                let old = Some(split_binary(condition, Operator::Or))
                    .filter(|all| all.len() <= ALTERNATIVES_MAX)?;
                let new: Vec<Expr> =
                    old.iter().filter_map(|term| conjunction(plain(term, columns))).collect();
                new.iter().ne(old).then(|| new.into_iter().reduce(Expr::or))?
            })
        }
        _ => without_default(condition, columns)
            .or_else(|| as_integers(condition, columns))
            .or_else(|| as_pattern(condition, columns)),
    }
}

/// `a = b OR a IS NULL AND b IS NULL`, as the one comparison that can be a join's key.
fn null_safe_equality(equal: &Expr, both_null: &Expr) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = equal else { return None };
    let [Expr::IsNull(a), Expr::IsNull(b)] = split_conjunction(both_null)[..] else { return None };
    let is_of = |value: &Expr, tested: &Expr| {
        value == tested || matches!(value, Expr::Cast(cast) if *cast.expr == *tested)
    };
    (is_of(left, a) && is_of(right, b) || is_of(left, b) && is_of(right, a))
        .then(|| binary_expr(*left.clone(), Operator::IsNotDistinctFrom, *right.clone()))
}

/// A test of `coalesce(column, constant)` that the constant does not pass is one of the column.
fn without_default(condition: &Expr, columns: &Columns) -> Option<Expr> {
    let mut coalesced = ColSet::new();
    let bare = condition.clone().transform_up(|part| match &part {
        Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(_) })
            if let [(when, then)] = &when_then_expr[..]
                && let Expr::IsNotNull(tested) = &**when
                && let Some(column) = columns.unchanged(then)
                && columns.unchanged(tested) == Some(column) =>
        {
            coalesced.insert(column);
            Ok(Transformed::yes(*then.clone()))
        }
        _ => Ok(Transformed::no(part)),
    });
    let bare = bare.ok().filter(|_| coalesced.len() == 1 && coalesced == Col::used_by([condition]))?.data;
    (rejects_nulls(condition, columns) && rejects_nulls(&bare, columns)).then_some(bare)
}

/// A search by `strpos`, or in the text's lower case, as the LIKE or ILIKE that makes no new text.
fn as_pattern(condition: &Expr, columns: &Columns) -> Option<Expr> {
    let called = |value: &Expr, name: &str| match value {
        Expr::ScalarFunction(call) if call.name() == name => Some(call.args.clone()),
        _ => None,
    };
    if let Expr::Like(Like { negated: false, expr, pattern, escape_char: None, case_insensitive: false }) =
        condition
    {
        let words = pattern.as_literal()?.try_as_str()??;
        let [_, ignoring_case] = like_functions();
        return (words.is_ascii() && words == words.to_ascii_lowercase())
            .then(|| Some(ignoring_case.call(vec![called(expr, "lower")?.pop()?, *pattern.clone()])))?;
    }
    let (position, operator, bound) = comparison(condition)?;
    let [text, word] = <[Expr; 2]>::try_from(called(position, "strpos")?).ok()?;
    let word = word.as_literal()?.try_as_str()?.filter(|word| !word.contains(['%', '_', '\\']))?;
    let is_found = matches!(
        (operator, bound),
        (Operator::Gt | Operator::NotEq, ScalarValue::Int32(Some(0)))
            | (Operator::GtEq, ScalarValue::Int32(Some(1)))
    );
    (is_found && columns.kind_of(&text)? == DataType::Utf8View)
        .then(|| text.like(lit(ScalarValue::Utf8View(Some(format!("%{word}%"))))))
}

/// `id::text IN ('1', '02')` is `id IN (1)`.
fn as_integers(condition: &Expr, columns: &Columns) -> Option<Expr> {
    let (Expr::Cast(cast), texts) = membership(condition)? else { return None };
    let kind = columns.kind_of(&cast.expr).filter(DataType::is_signed_integer)?;
    let texts = texts.into_iter().map(ScalarValue::try_as_str).collect::<Option<Vec<_>>>()?;
    let number = |text: &str| {
        let number = text.parse::<i64>().ok().filter(|number| number.to_string() == text)?;
        ScalarValue::from(number).cast_to(&kind).ok().map(lit)
    };
    match &texts.into_iter().flatten().filter_map(number).collect::<Vec<_>>()[..] {
        [] => None,
        [only] => Some(Expr::eq(*cast.expr.clone(), only.clone())),
        numbers => Some(cast.expr.clone().in_list(numbers.to_vec(), false)),
    }
}
