//! Brings under a bound what did not come from the session's functions: the calls that planners and rules write
//! themselves, and LIKE. It also limits the arguments that size an aggregate's state, and refuses types that have a size.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, Datum};
use arrow::compute::cast;
use arrow::compute::kernels::comparison::{ilike, like};
use arrow::datatypes::DataType;
use berth_types::UUID;
use datafusion::common::not_impl_err;
use datafusion::common::tree_node::Transformed;
use datafusion::error::Result;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    BinaryExpr, Cast, ColumnarValue, Expr, Like, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, TryCast, Volatility,
};
use datafusion::physical_expr_common::datum::apply;
use datafusion::scalar::ScalarValue;

use super::call::{refusal, scalar, with_bound};
use super::declared;
use super::pattern::{PLAIN_BYTES_MAX, PLAIN_WILDCARDS_MAX};
use crate::case::recased;

/// Each group gets room for this many before its memory is counted.
const CENTROIDS_MAX: usize = 1000;

pub fn needs_bound(part: &Expr) -> bool {
    bounded(part).is_some()
}

pub fn rewrite(part: Expr) -> Transformed<Expr> {
    let Some((function, is_negated)) = bounded(&part) else { return Transformed::no(part) };
    let call = function.call(match part {
        Expr::ScalarFunction(call) => call.args,
        Expr::Like(Like { expr, pattern, .. }) => vec![*expr, *pattern],
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) => vec![*left, *right],
        _ => unreachable!("nothing else is given a function"),
    });
    Transformed::yes(if is_negated { !call } else { call })
}

/// The function that must take this expression's place, and whether its answer is negated.
fn bounded(part: &Expr) -> Option<(Arc<ScalarUDF>, bool)> {
    use Operator::*;
    let like = |ignores_case: bool| LIKES[usize::from(ignores_case)].clone();
    match part {
        Expr::ScalarFunction(call) => Some((with_bound(&call.func)?, false)),
        Expr::Like(test)
            if matches!(test.escape_char, None | Some('\\'))
                && (test.case_insensitive || !is_plain_like(&test.pattern)) =>
        {
            Some((like(test.case_insensitive), test.negated))
        }
        Expr::BinaryExpr(BinaryExpr { op, right, .. }) => match op {
            LikeMatch | NotLikeMatch if is_plain_like(right) => None,
            LikeMatch | NotLikeMatch | ILikeMatch | NotILikeMatch => Some((
                like(matches!(op, ILikeMatch | NotILikeMatch)),
                matches!(op, NotLikeMatch | NotILikeMatch),
            )),
            _ => None,
        },
        _ => None,
    }
}

/// Coercion has put casts around it, which have not been folded yet.
fn constant(expr: &Expr) -> Option<&ScalarValue> {
    match expr {
        Expr::Cast(cast) => constant(&cast.expr).filter(|value| {
            let (from, to) = (value.data_type(), cast.field.data_type());
            value.is_null() || from.is_string() && to.is_string() || from.is_integer() && to.is_integer()
        }),
        Expr::Alias(alias) => constant(&alias.expr),
        other => other.as_literal(),
    }
}

fn short_text(expr: &Expr) -> Option<&str> {
    let text = constant(expr)?.try_as_str()?.unwrap_or_default();
    (text.len() <= PLAIN_BYTES_MAX).then_some(text)
}

fn is_plain_like(pattern: &Expr) -> bool {
    let wildcards =
        |text: &str| text.matches('_').count() - text.matches("\\_").count() + text.matches("\\\\_").count();
    short_text(pattern).is_some_and(|text| wildcards(text) <= PLAIN_WILDCARDS_MAX)
}

pub fn check(part: &Expr) -> Result<()> {
    let (name, arguments) = match part {
        Expr::AggregateFunction(call) => (call.func.name(), &call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &call.params.args),
        Expr::SimilarTo(_) => return not_impl_err!("SIMILAR TO outside SQL"),
        Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }) => {
            return check_type(field.data_type());
        }
        Expr::Literal(value, _) => return check_type(&value.data_type()),
        _ => return Ok(()),
    };
    let is_small = |size: &Expr| match constant(size).map(|size| size.cast_to(&DataType::UInt64)) {
        Some(Ok(ScalarValue::UInt64(size))) => size.unwrap_or(0) <= CENTROIDS_MAX as u64,
        _ => false,
    };
    match (name, &arguments[..]) {
        _ if !declared::is_declared_over_rows(name) => refusal(name),
        ("approx_percentile_cont", [_, _, size])
        | ("approx_percentile_cont_with_weight", [_, _, _, size])
            if !is_small(size) =>
        {
            not_impl_err!(
                "{name} with a number of centroids that is not a constant of at most {CENTROIDS_MAX}"
            )
        }
        _ => Ok(()),
    }
}

/// Even a NULL of a type with a fixed size takes that size, and nothing asks the meter before it makes a NULL.
pub fn check_type(kind: &DataType) -> Result<()> {
    use DataType::*;
    match kind {
        FixedSizeList(..) | FixedSizeBinary(_) if *kind != UUID => not_impl_err!("the type {kind}"),
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) => check_type(item.data_type()),
        Map(entry, _) | RunEndEncoded(_, entry) => check_type(entry.data_type()),
        Dictionary(_, values) => check_type(values),
        Struct(fields) => fields.iter().try_for_each(|field| check_type(field.data_type())),
        Union(fields, _) => fields.iter().try_for_each(|(_, field)| check_type(field.data_type())),
        _ => Ok(()),
    }
}

static LIKES: LazyLock<[Arc<ScalarUDF>; 2]> = LazyLock::new(|| {
    [false, true].map(|ignores_case| scalar(Arc::new(LikeFunction { ignores_case }.into())))
});

/// `textlike` and `texticlike`, which are PostgreSQL's names for LIKE and ILIKE.
pub fn like_functions() -> [Arc<ScalarUDF>; 2] {
    LIKES.clone()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct LikeFunction {
    ignores_case: bool,
}

impl ScalarUDFImpl for LikeFunction {
    fn name(&self) -> &str {
        if self.ignores_case { "texticlike" } else { "textlike" }
    }

    fn signature(&self) -> &Signature {
        static TEXTS: LazyLock<Signature> = LazyLock::new(|| Signature::string(2, Volatility::Immutable));
        &TEXTS
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    /// Once a pattern such as `'%' || $1 || '%'` has been folded, it can be an operator again, which scans can use.
    fn simplify(&self, arguments: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        Ok(match &arguments[..] {
            [text, pattern] if !self.ignores_case && is_plain_like(pattern) => {
                let (text, pattern) = (Box::new(text.clone()), Box::new(pattern.clone()));
                ExprSimplifyResult::Simplified(Expr::Like(Like::new(false, text, pattern, None, false)))
            }
            _ => ExprSimplifyResult::Original(arguments),
        })
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let mut test = like as fn(&dyn Datum, &dyn Datum) -> _;
        // In PostgreSQL, ILIKE is the LIKE of both in lower case. Arrow's is twice as fast, and the same for ASCII.
        if self.ignores_case {
            let texts = |value: &ColumnarValue| Ok(cast(&value.to_array(1)?, &DataType::Utf8View)?);
            let both = call.args.iter().map(texts).collect::<Result<Vec<_>>>()?;
            if both.iter().all(|texts| texts.as_string_view().is_ascii()) {
                test = ilike;
            } else {
                for (value, texts) in call.args.iter_mut().zip(both) {
                    let lower: ArrayRef = Arc::new(recased("lower", texts.as_string_view()));
                    *value = match value {
                        ColumnarValue::Scalar(_) => ScalarValue::try_from_array(&lower, 0)?.into(),
                        ColumnarValue::Array(_) => lower.into(),
                    };
                }
            }
        }
        let test = |text: &dyn Datum, pattern: &dyn Datum| Ok(Arc::new(test(text, pattern)?) as ArrayRef);
        apply(&call.args[0], &call.args[1], test)
    }
}
