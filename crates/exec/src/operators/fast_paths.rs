//! Quicker ways to compute some of DataFusion's expressions, with the same values and the same errors. Two differ:
//! Arrow knows nothing of intervals with over 292 years of hours, and DataFusion lets the right side of AND or OR fail
//! for a row that the left has decided.

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{and_kleene, concat, or_kleene, prep_null_mask_filter, take};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, FieldRef, Float64Type, Int16Type, Int32Type, Int64Type,
    IntervalUnit, Schema,
};
use berth_sql::functions::number::casts::TO_NUMERIC;
use berth_sql::functions::number::column::or_constant;
use berth_sql::functions::{add_intervals, add_small, is_long, with_blocks_as_days};
use berth_sql::numeric::Numeric;
use datafusion::common::cast::as_boolean_array;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::error::{DataFusionError, Result};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr, CastExpr, Column, LikeExpr, Literal};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::scalar::ScalarValue;

use super::like::Words;
use super::memoize::MemoKey;
use super::{Expr, evaluate};
use crate::bounds::expression::uncharged;

/// Every branch of a CASE is computed for every row, so there must not be many.
const BRANCHES_MAX: usize = 8;

#[derive(Debug, PartialEq, Eq, Hash)]
struct FastPath([Expr; 1], Method);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Method {
    /// Once for each value of the only column that it reads.
    OncePerValue(MemoKey),
    /// A CASE picks from whole branches, instead of taking the rows apart and putting them together again.
    Pick,
    /// An integer becomes a wider number, which cannot fail.
    Widen,
    /// Decimals that fit 64 bits are added or subtracted without a check.
    AddSmall,
    /// LIKE looks for the words between its `%` signs, where Arrow would compile a regex for every batch.
    FindWords,
    /// An interval is added to a time or another interval, or subtracted from it.
    AddInterval,
    /// If the right side of AND or OR fails, it is computed again for the rows that the left leaves open.
    ShortCircuit,
}

pub(super) fn with_fast_paths(expr: Expr, schema: &Schema) -> Result<Expr> {
    let fast_path = |expr, method| Arc::new(FastPath([expr], method)) as Expr;
    let rewritten = expr.transform_down(|expr| match MemoKey::of(&expr, schema) {
        Some(key) => {
            Ok(Transformed::new(fast_path(expr, Method::OncePerValue(key)), true, TreeNodeRecursion::Jump))
        }
        None => Ok(Transformed::no(expr)),
    });
    let rewritten = rewritten?.data.transform_up(|expr| {
        Ok(match () {
            _ if let Some(direct) = with_fixed_operands(&expr, schema) => Transformed::yes(direct),
            _ if can_pick(&expr) => Transformed::yes(fast_path(expr, Method::Pick)),
            _ if can_widen(&expr, schema) => Transformed::yes(fast_path(expr, Method::Widen)),
            _ if adds_decimals(&expr, schema) => Transformed::yes(fast_path(expr, Method::AddSmall)),
            _ if adds_interval(&expr, schema) => Transformed::yes(fast_path(expr, Method::AddInterval)),
            _ if has_guarded_side(&expr) => Transformed::yes(fast_path(expr, Method::ShortCircuit)),
            _ if Words::of(&expr).is_some_and(|(_, words)| words.would_need_regex()) => {
                Transformed::yes(fast_path(expr, Method::FindWords))
            }
            _ => Transformed::no(expr),
        })
    });
    rewritten.data()
}

/// The expression that a fast path stands for, or `expr` itself.
pub(super) fn original(expr: &Expr) -> &Expr {
    expr.downcast_ref::<FastPath>().map_or(expr, |FastPath([original], _)| original)
}

/// The expression inside any fast paths and charges.
pub(super) fn bare(expr: &Expr) -> &Expr {
    match expr.downcast_ref::<FastPath>() {
        Some(FastPath([inner], _)) => bare(inner),
        None => Some(uncharged(expr)).filter(|inner| !Arc::ptr_eq(inner, expr)).map_or(expr, bare),
    }
}

/// The terms that AND joins in a condition with fast paths.
pub(super) fn conjuncts(condition: &Expr) -> Vec<&Expr> {
    match bare(condition).downcast_ref::<BinaryExpr>().filter(|both| *both.op() == Operator::And) {
        Some(both) => [conjuncts(both.left()), conjuncts(both.right())].concat(),
        None if let Some(FastPath([either], Method::ShortCircuit)) = condition.downcast_ref() => vec![either],
        None => vec![condition],
    }
}

/// For values that are distinct already.
pub(super) fn unmemoized(expr: &Expr) -> &Expr {
    if let Some(FastPath([inner], Method::OncePerValue(_))) = expr.downcast_ref() { inner } else { expr }
}

/// The operand, if `value` only gives it a numeric's variable form.
fn fixed(value: &Expr) -> Option<&Expr> {
    value.downcast_ref::<ScalarFunctionExpr>().filter(|call| call.name() == TO_NUMERIC.name)?.args().first()
}

/// The operands of arithmetic in a numeric's variable form need not be given that form first.
fn with_fixed_operands(expr: &Expr, schema: &Schema) -> Option<Expr> {
    let call = expr
        .downcast_ref::<ScalarFunctionExpr>()
        .filter(|call| ["+", "-", "*", "/"].contains(&call.name()))?;
    call.args().iter().find_map(fixed)?;
    let operands = call.args().iter().map(|operand| fixed(operand).unwrap_or(operand).clone()).collect();
    let (field, options) = (call.return_field(schema).ok()?, Arc::new(call.config_options().clone()));
    Some(Arc::new(ScalarFunctionExpr::new(
        call.name(),
        Arc::new(call.fun().clone()),
        operands,
        field,
        options,
    )))
}

fn can_pick(expr: &Expr) -> bool {
    let Some(case) = expr.downcast_ref::<CaseExpr>() else { return false };
    case.expr().is_none()
        && case.when_then_expr().len() <= BRANCHES_MAX
        && case.children().into_iter().skip(1).all(is_cheap)
}

/// Whether it costs a few nanoseconds a row, and seldom fails.
pub(super) fn is_cheap(expr: &Expr) -> bool {
    let is_costly = match (expr.downcast_ref::<ScalarFunctionExpr>(), expr.downcast_ref::<BinaryExpr>()) {
        (Some(call), _) => !["+", "-", "*", "negate", TO_NUMERIC.name].contains(&call.name()),
        (_, Some(binary)) => matches!(binary.op(), Operator::Divide | Operator::Modulo),
        _ => expr.is::<CaseExpr>() || expr.is::<LikeExpr>(),
    };
    !is_costly && expr.children().into_iter().all(is_cheap)
}

/// `CASE WHEN c THEN price ELSE 0 END` and its like, whose values have two scales, in one pass.
fn pick_numeric(case: &CaseExpr, rows: &RecordBatch) -> Result<Option<ArrayRef>> {
    let ([(when, then)], Some(otherwise)) = (case.when_then_expr(), case.else_expr()) else {
        return Ok(None);
    };
    let constant = |value: &Expr| Numeric::of(value.downcast_ref::<Literal>()?.value())?.small();
    let mut sides = [(then, otherwise, true), (otherwise, then, false)].into_iter();
    let found = sides.find_map(|(value, other, is_then)| Some((fixed(value)?, constant(other)?, is_then)));
    let Some((value, constant, is_then)) = found else { return Ok(None) };
    let holds = truths(when, rows)?;
    or_constant(&evaluate(value, rows)?, &if is_then { holds } else { !&holds }, constant).map(Some)
}

/// NULL is false.
fn truths(condition: &Expr, rows: &RecordBatch) -> Result<BooleanBuffer> {
    let holds = evaluate(condition, rows)?;
    let holds = as_boolean_array(&holds)?;
    Ok(if holds.null_count() > 0 { prep_null_mask_filter(holds) } else { holds.clone() }.into_parts().0)
}

fn pick(case: &CaseExpr, rows: &RecordBatch) -> Result<ArrayRef> {
    if let Some(numerics) = pick_numeric(case, rows)? {
        return Ok(numerics);
    }
    let otherwise = match case.else_expr() {
        Some(value) => value.evaluate(rows)?,
        None => ScalarValue::try_from(case.data_type(rows.schema_ref())?)?.into(),
    };
    // A row's place among the values of all branches, end to end. A constant is there once.
    let (mut branches, mut places, mut start) = (Vec::new(), vec![0u32; rows.num_rows()], 0);
    let mut add = |value: ColumnarValue| {
        let stride = u32::from(matches!(value, ColumnarValue::Array(_)));
        let (values, first) = (value.into_array(1)?, start);
        start += values.len() as u32;
        branches.push(values);
        Ok::<_, DataFusionError>(move |row: usize| first + stride * row as u32)
    };
    let place = add(otherwise)?;
    places.iter_mut().enumerate().for_each(|(row, each)| *each = place(row));
    for (when, then) in case.when_then_expr().iter().rev() {
        let (holds, place) = (truths(when, rows)?, add(then.evaluate(rows)?)?);
        holds.set_indices().for_each(|row| places[row] = place(row));
    }
    let values = concat(&branches.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
    Ok(take(&values, &UInt32Array::from(places), None)?)
}

pub(super) fn can_widen(expr: &Expr, schema: &Schema) -> bool {
    let Some(cast) = expr.downcast_ref::<CastExpr>() else { return false };
    matches!(
        (cast.expr().data_type(schema), cast.cast_type()),
        (Ok(DataType::Int16), DataType::Decimal128(5.., 0))
            | (Ok(DataType::Int32), DataType::Decimal128(10.., 0))
            | (Ok(DataType::Int64), DataType::Decimal128(19.., 0))
            | (Ok(DataType::Int16), DataType::Int32)
            | (Ok(DataType::Int16 | DataType::Int32), DataType::Int64)
            | (Ok(DataType::Int16 | DataType::Int32 | DataType::Int64), DataType::Float64)
    )
}

fn widen(cast: &CastExpr, rows: &RecordBatch) -> Result<ArrayRef> {
    let integers = evaluate(cast.expr(), rows)?;
    Ok(match cast.cast_type() {
        DataType::Int32 => Arc::new(map_integers::<Int32Type>(&integers, |n| n as i32)),
        DataType::Int64 => Arc::new(map_integers::<Int64Type>(&integers, |n| n)),
        DataType::Float64 => Arc::new(map_integers::<Float64Type>(&integers, |n| n as f64)),
        kind => Arc::new(map_integers::<Decimal128Type>(&integers, i128::from).with_data_type(kind.clone())),
    })
}

fn map_integers<T: ArrowPrimitiveType>(
    integers: &ArrayRef,
    map: impl Fn(i64) -> T::Native,
) -> PrimitiveArray<T> {
    match integers.data_type() {
        DataType::Int16 => integers.as_primitive::<Int16Type>().unary(|n| map(n.into())),
        DataType::Int32 => integers.as_primitive::<Int32Type>().unary(|n| map(n.into())),
        _ => integers.as_primitive::<Int64Type>().unary(map),
    }
}

fn adds_decimals(expr: &Expr, schema: &Schema) -> bool {
    // If the fast path gives up, the operands are computed again.
    let is_plain = |operand: &Expr| {
        matches!(operand.data_type(schema), Ok(DataType::Decimal128(..))) && operand.children().is_empty()
    };
    expr.downcast_ref::<BinaryExpr>().is_some_and(|sum| {
        matches!(sum.op(), Operator::Plus | Operator::Minus) && is_plain(sum.left()) && is_plain(sum.right())
    })
}

fn add(sum: &BinaryExpr, rows: &RecordBatch) -> Result<Option<ArrayRef>> {
    let (subtracts, kind) = (*sum.op() == Operator::Minus, sum.data_type(rows.schema_ref())?);
    Ok(match (sum.left().evaluate(rows)?, sum.right().evaluate(rows)?) {
        (ColumnarValue::Array(a), ColumnarValue::Array(b)) => add_small(subtracts, &a, &b, kind),
        (ColumnarValue::Array(a), ColumnarValue::Scalar(b)) => {
            add_small(subtracts, &a, &b.to_scalar()?, kind)
        }
        (ColumnarValue::Scalar(a), ColumnarValue::Array(b)) => {
            add_small(subtracts, &a.to_scalar()?, &b, kind)
        }
        _ => None,
    })
}

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

fn adds_interval(expr: &Expr, schema: &Schema) -> bool {
    let Some(sum) = expr.downcast_ref::<BinaryExpr>() else { return false };
    let is_interval = |operand: &Expr| operand.data_type(schema).is_ok_and(|kind| kind == INTERVAL);
    let may_be_long = |operand: &Expr| match operand.downcast_ref::<Literal>() {
        Some(constant) => is_long(constant.value()),
        None => is_interval(operand),
    };
    matches!(sum.op(), Operator::Plus | Operator::Minus)
        && (may_be_long(sum.right()) || may_be_long(sum.left()))
}

fn add_interval(sum: &BinaryExpr, rows: &RecordBatch) -> Result<ArrayRef> {
    let (left, right) = (evaluate(sum.left(), rows)?, evaluate(sum.right(), rows)?);
    if *left.data_type() == INTERVAL && *right.data_type() == INTERVAL {
        return Ok(add_intervals(*sum.op() == Operator::Minus, &left, &right)?);
    }
    let operands = RecordBatch::try_from_iter([
        ("left", with_blocks_as_days(&left)),
        ("right", with_blocks_as_days(&right)),
    ])?;
    let sum: Expr = Arc::new(BinaryExpr::new(
        Arc::new(Column::new("left", 0)),
        *sum.op(),
        Arc::new(Column::new("right", 1)),
    ));
    evaluate(&sum, &operands)
}

fn has_guarded_side(expr: &Expr) -> bool {
    let may_fail = |part: &Expr| {
        let computes = part.downcast_ref::<BinaryExpr>().is_some_and(|it| it.op().is_numerical_operators());
        Ok(computes || part.is::<ScalarFunctionExpr>() || part.is::<CastExpr>() || part.is::<LikeExpr>())
    };
    expr.downcast_ref::<BinaryExpr>()
        .is_some_and(|both| both.op().is_logic_operator() && both.right().exists(may_fail).unwrap_or(true))
}

/// How many short circuits stand inside one another in it.
fn nesting(expr: &Expr) -> usize {
    let own = matches!(expr.downcast_ref(), Some(FastPath(_, Method::ShortCircuit)));
    usize::from(own) + expr.children().into_iter().map(nesting).max().unwrap_or(0)
}

fn short_circuit(both: &BinaryExpr, rows: &RecordBatch) -> Result<ArrayRef> {
    /// If fewer than one in so many rows are open, it pays to take those apart at once.
    const SPARSE: usize = 5;
    const NESTING_MAX: usize = 2;
    let (is_and, left) = (*both.op() == Operator::And, evaluate(both.left(), rows)?);
    let known = as_boolean_array(&left)?;
    let open = distinct(known, &BooleanArray::new_scalar(!is_and))?;
    let for_open_rows = || both.right().evaluate_selection(rows, &open);
    let right = match open.true_count() {
        0 => return Ok(left),
        count if count == open.len() => both.right().evaluate(rows),
        // Second tries within one another would double the work at each level.
        count if count * SPARSE < open.len() || nesting(both.right()) > NESTING_MAX => for_open_rows(),
        _ => both.right().evaluate(rows).or_else(|_| for_open_rows()),
    };
    let right = right?.into_array(open.len())?;
    let join = if is_and { and_kleene } else { or_kleene };
    Ok(Arc::new(join(known, as_boolean_array(&right)?)?))
}

fn find_words(like: &Expr, rows: &RecordBatch) -> Result<Option<ArrayRef>> {
    let Some((text, words)) = Words::of(like) else { return Ok(None) };
    let texts = evaluate(text, rows)?;
    let Some(texts) = texts.as_string_view_opt() else { return Ok(None) };
    let mut is_known = true;
    let truths = BooleanArray::from_unary(texts, |text| {
        let truth = words.is_true_of(text.as_bytes());
        is_known &= truth.is_some();
        truth == Some(true)
    });
    Ok(is_known.then(|| Arc::new(truths) as _))
}

impl PhysicalExpr for FastPath {
    fn evaluate(&self, rows: &RecordBatch) -> Result<ColumnarValue> {
        let FastPath([expr], method) = self;
        let values = match method {
            Method::OncePerValue(key) => key.evaluate(expr, rows)?,
            // A branch may fail for a row that does not take it.
            Method::Pick => expr.downcast_ref().and_then(|case| pick(case, rows).ok()),
            Method::Widen => expr.downcast_ref().map(|cast| widen(cast, rows)).transpose()?,
            Method::AddSmall => expr.downcast_ref().map_or(Ok(None), |sum| add(sum, rows))?,
            Method::AddInterval => expr.downcast_ref().map(|sum| add_interval(sum, rows)).transpose()?,
            Method::ShortCircuit => expr.downcast_ref().map(|both| short_circuit(both, rows)).transpose()?,
            Method::FindWords => find_words(expr, rows)?,
        };
        values.map_or_else(|| expr.evaluate(rows), |values| Ok(values.into()))
    }

    // By default each of these two would ask for the whole field, and so double the work at each level of a chain.
    fn data_type(&self, schema: &Schema) -> Result<DataType> {
        self.0[0].data_type(schema)
    }

    fn nullable(&self, schema: &Schema) -> Result<bool> {
        self.0[0].nullable(schema)
    }

    fn return_field(&self, schema: &Schema) -> Result<FieldRef> {
        self.0[0].return_field(schema)
    }

    fn children(&self) -> Vec<&Expr> {
        vec![&self.0[0]]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Expr>) -> Result<Expr> {
        Ok(Arc::new(FastPath([children.swap_remove(0)], self.1)))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[0].fmt_sql(f)
    }
}

impl fmt::Display for FastPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[0].fmt(f)
    }
}
