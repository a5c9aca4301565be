//! Reads a *symmetric aggregate*: `sum(DISTINCT value + f(id)) - sum(DISTINCT f(id))`, where `f` is a whole digest.
//!
//! It is known by its algebra. The terms may come in any order, and the digest may be put together from any slices.
//!
//! Invariant: `f` has another value for each 128 bits of `md5`, and no places. So the difference is the sum of `value` over
//! the distinct ids, unless digests collide (docs/guarantees.md), if the id determines the value.

use arrow::datatypes::DataType;
use berth_sql::functions::number::casts::under_to_numeric;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Case, Expr};

use crate::tree::{Col, Columns};

const DIGEST_BITS: i128 = 128;

/// An integer column, or NULL where a condition is not true.
#[derive(PartialEq)]
pub struct Id {
    pub column: Col,
    pub only_if: Option<Expr>,
}

/// Some bits of a digest, times a constant.
struct Slice<'a> {
    digested: &'a Expr,
    skipped: i128,
    length: i128,
    weight: i128,
}

impl Id {
    pub fn of(value: &Expr, columns: &Columns) -> Option<Id> {
        let (value, only_if) = match columns.unwidened(value) {
            Expr::Case(Case { expr: None, when_then_expr, else_expr })
                if let [(test, then)] = &when_then_expr[..]
                    && else_expr.iter().all(|it| it.as_literal().is_some_and(ScalarValue::is_null)) =>
            {
                (columns.unwidened(then), Some(*test.clone()))
            }
            other => (other, None),
        };
        Col::of(value)
            .filter(|column| columns.kind(*column).is_integer())
            .map(|column| Id { column, only_if })
    }
}

/// The id, and the terms of the value, if these are the arguments of the two sums.
pub fn id_and_value<'a>(
    with_value: &'a Expr,
    digest: &Expr,
    columns: &Columns,
) -> Option<(Id, Vec<&'a Expr>)> {
    let (mut value, of_digest) = (terms(with_value), terms(digest));
    for term in &of_digest {
        value.remove(value.iter().position(|own| own == term)?);
    }
    let mut slices = of_digest.into_iter().map(Slice::of).collect::<Option<Vec<_>>>()?;
    let digested = slices.first()?.digested;
    slices.sort_by_key(|slice| slice.skipped);
    let end = slices
        .iter()
        .try_fold(0, |end, it| (it.skipped == end && it.digested == digested).then_some(end + it.length));
    slices.sort_by_key(|slice| slice.weight);
    let bits = slices
        .iter()
        .try_fold(0, |bits, it| (bits < 127 && it.weight == 1 << bits).then_some(bits + it.length));
    let Expr::Cast(printed) = digested else { return None };
    let is_whole = end == Some(DIGEST_BITS) && bits == end && printed.field.data_type().is_string();
    Some((Id::of(&printed.expr, columns).filter(|_| is_whole && !value.is_empty())?, value))
}

/// Of a sum. What has no digest in it is one term.
fn terms(sum: &Expr) -> Vec<&Expr> {
    let has_digest = || sum.exists(|part| Ok(arguments(part, "md5").is_some())).unwrap_or(false);
    match arguments(sum, "+") {
        Some([left, right]) if has_digest() => [terms(left), terms(right)].concat(),
        _ => vec![sum],
    }
}

impl Slice<'_> {
    fn of(term: &Expr) -> Option<Slice<'_>> {
        let fitting = |value, digits: i128, places: i128| {
            Slice::of(value).filter(|it| places == 0 && digits >= if it.weight == 1 { 19 } else { 39 })
        };
        match term {
            _ if let Some(value) = under_to_numeric(term) => Slice::of(value),
            _ if let Some([value, digits, places, _]) = arguments(term, "numeric_fit") => {
                fitting(value, integer(digits)?, integer(places)?)
            }
            Expr::Cast(cast) => match *cast.field.data_type() {
                DataType::Decimal128(digits, places) => fitting(&cast.expr, digits.into(), places.into()),
                DataType::Int64 => fitting(&cast.expr, 19, 0),
                // What `::bit(32)::integer` is bound as.
                DataType::Int32 => {
                    fitting(&cast.expr, 19, 0).filter(|it| it.length < 32 || is_signed(&cast.expr, 32))
                }
                _ => None,
            },
            _ if let Some([left, right]) = arguments(term, "*") => {
                let (factor, slice) = integer(left).zip(Some(right)).or(integer(right).zip(Some(left)))?;
                Slice::of(slice).and_then(|it| Some(Slice { weight: it.weight.checked_mul(factor)?, ..it }))
            }
            _ => {
                let [text, length, width] = arguments(term, "bits_as_integer")? else { return None };
                let [prefix, digits] = arguments(text, "||")? else { return None };
                let ((digested, skipped, count), length) = (hexadecimal(digits)?, integer(length)?);
                let is_read = matches!(prefix.as_literal()?.try_as_str()??, "x" | "X")
                    && (1..=integer(width)?.min(64).min(4 * count)).contains(&length);
                is_read.then_some(Slice { digested, skipped: 4 * skipped, length, weight: 1 })
            }
        }
    }
}

fn is_signed(bits: &Expr, length: i128) -> bool {
    matches!(arguments(bits, "bits_as_integer"), Some([_, own, width]) if [own, width].map(integer) == [Some(length); 2])
}

/// What was digested, how many of the digest's digits are skipped, and how many are taken.
fn hexadecimal(digits: &Expr) -> Option<(&Expr, i128, i128)> {
    const ALL: i128 = DIGEST_BITS / 4;
    let Expr::ScalarFunction(call) = digits else { return None };
    let count = |value: &Expr| integer(value).filter(|count| (1..=ALL).contains(count));
    let (digest, skipped, taken) = match (call.name(), &call.args[..]) {
        ("md5", _) => (digits, 0, ALL),
        ("left", [digest, length]) => (digest, 0, count(length)?),
        ("right", [digest, length]) => (digest, ALL - count(length)?, ALL),
        ("substr", [digest, first]) => (digest, count(first)? - 1, ALL),
        ("substr", [digest, first, length]) => (digest, count(first)? - 1, count(length)?),
        _ => return None,
    };
    Some((arguments(digest, "md5")?.first()?, skipped, taken.min(ALL - skipped)))
}

pub fn arguments<'a>(value: &'a Expr, function: &str) -> Option<&'a [Expr]> {
    match value {
        Expr::ScalarFunction(call) if call.name() == function => Some(&call.args),
        _ => None,
    }
}

pub fn integer(constant: &Expr) -> Option<i128> {
    match *constant.as_literal()? {
        ScalarValue::Int32(value) => value.map(i128::from),
        ScalarValue::Int64(value) => value.map(i128::from),
        ScalarValue::Decimal128(value, _, 0) => value,
        _ => None,
    }
}
