//! Operators and aggregates whose result has another type in PostgreSQL.
//!
//! Upstream difference: ranks, for example, are unsigned, and cannot be negated.

use arrow::datatypes::{DataType, Field};
use berth_types::ColumnType;
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannerResult, RawAggregateExpr, RawBinaryExpr, RawWindowExpr,
};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, WindowFunctionDefinition, cast, lit};
use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::quoted;
use crate::functions::aggregate::{SQL_SUM, SUM};
use crate::functions::datetime::intervals::{
    ADD_DAYS, DIVIDE, IN_DAYS, INTERVAL, MULTIPLY, TIME_BETWEEN, is_interval,
};
use crate::functions::number::arithmetic::Arithmetic;
use crate::functions::number::bits;
use crate::functions::scalar::Scalar;
use crate::functions::text::reading::WIDE_NUMBER;

/// Names the field of a cast that the statement did not write.
const GUESSED: &str = "guessed";

#[derive(Debug)]
pub(crate) struct Operators;

impl ExprPlanner for Operators {
    fn plan_binary_op(
        &self,
        mut raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let is_null = |operand: &Expr| operand.get_type(schema).is_ok_and(|kind| kind.is_null());
        let operation = match raw.op {
            BinaryOperator::Plus => Arithmetic::Add,
            BinaryOperator::Minus => Arithmetic::Subtract,
            BinaryOperator::Multiply => Arithmetic::Multiply,
            BinaryOperator::Divide => Arithmetic::Divide,
            BinaryOperator::Modulo => Arithmetic::Remainder,
            BinaryOperator::StringConcat if is_null(&raw.left) && is_null(&raw.right) => {
                let left = cast(raw.left, DataType::Utf8View);
                return Ok(PlannerResult::Original(RawBinaryExpr { left, ..raw }));
            }
            BinaryOperator::StringConcat => {
                return Ok(PlannerResult::Original(with_text_parameter(beside_bytes(raw, schema), schema)));
            }
            BinaryOperator::PGBitwiseShiftLeft => return planned(bits::SHIFT_LEFT, raw),
            BinaryOperator::PGBitwiseShiftRight => return planned(bits::SHIFT_RIGHT, raw),
            BinaryOperator::PGBitwiseXor => return planned(bits::XOR, raw),
            Eq | NotEq | Lt | LtEq | Gt | GtEq => {
                return Ok(PlannerResult::Original(with_typed_text(raw, schema)));
            }
            _ => return Ok(PlannerResult::Original(raw)),
        };
        if let Some(number) = quoted::fraction_beside(&raw.right, &raw.left, schema) {
            raw.right = number;
        } else if let Some(number) = quoted::fraction_beside(&raw.left, &raw.right, schema) {
            raw.left = number;
        }
        // An unknown column is reported later, and better.
        let (Ok(left_type), Ok(right_type)) = (raw.left.get_type(schema), raw.right.get_type(schema)) else {
            return Ok(PlannerResult::Original(raw));
        };
        if let Some(call) = on_time(operation, [&raw.left, &raw.right], [&left_type, &right_type]) {
            return Ok(PlannerResult::Planned(call));
        }
        let (left, left_type) = operand(raw.left, left_type, &right_type, operation);
        let (right, right_type) = operand(raw.right, right_type, &left_type, operation);
        if let (Arithmetic::Subtract, DataType::Timestamp(..), DataType::Timestamp(..)) =
            (operation, &left_type, &right_type)
        {
            return Ok(PlannerResult::Planned(IN_DAYS.call(vec![left - right])));
        }
        let exact = |kind: &DataType| kind.is_integer() || kind.is_decimal();
        let on_decimals =
            exact(&left_type) && exact(&right_type) && (left_type.is_decimal() || right_type.is_decimal());
        if on_decimals && matches!(operation, Arithmetic::Multiply | Arithmetic::Divide) {
            return Ok(PlannerResult::Planned(operation.call(vec![left, right])));
        }
        Ok(PlannerResult::Original(RawBinaryExpr { op: raw.op, left, right }))
    }

    fn plan_aggregate(&self, mut raw: RawAggregateExpr) -> Result<PlannerResult<RawAggregateExpr>> {
        if raw.func == *SUM {
            raw.func = SQL_SUM.clone();
        }
        Ok(PlannerResult::Original(raw))
    }

    fn plan_window(&self, mut raw: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        if let WindowFunctionDefinition::AggregateUDF(function) = &mut raw.func_def
            && *function == *SUM
        {
            *function = SQL_SUM.clone();
        }
        // Ranks are unsigned in DataFusion, and could not be negated or subtracted from each other.
        if ["row_number", "rank", "dense_rank", "ntile"].contains(&raw.func_def.name()) {
            let RawWindowExpr { func_def, args, partition_by, order_by, window_frame, .. } = raw;
            let mut rank = WindowFunction::new(func_def, args);
            rank.params = WindowFunctionParams { partition_by, order_by, window_frame, ..rank.params };
            return Ok(PlannerResult::Planned(cast(rank.into(), DataType::Int64)));
        }
        Ok(PlannerResult::Original(raw))
    }
}

/// A quoted constant takes the type of what it is compared with. The binder would refuse it beside these.
fn with_typed_text(RawBinaryExpr { op, left, right }: RawBinaryExpr, schema: &DFSchema) -> RawBinaryExpr {
    let wanted = |value: &Expr, other: &Expr| {
        value.as_literal().filter(|constant| constant.data_type().is_string())?;
        let kind = other.get_type(schema).ok()?;
        if is_interval(&kind) { Some(INTERVAL) } else { Some(kind).filter(|kind| *kind == DataType::Boolean) }
    };
    match (wanted(&left, &right), wanted(&right, &left)) {
        (Some(kind), _) => RawBinaryExpr { op, left: cast(left, kind), right },
        (_, Some(kind)) => RawBinaryExpr { op, left, right: cast(right, kind) },
        _ => RawBinaryExpr { op, left, right },
    }
}

fn planned(function: Scalar, raw: RawBinaryExpr) -> Result<PlannerResult<RawBinaryExpr>> {
    Ok(PlannerResult::Planned(function.call(vec![raw.left, raw.right])))
}

/// `||` takes a quoted constant beside a bytea for a bytea. DataFusion would make text of both.
fn beside_bytes(mut raw: RawBinaryExpr, schema: &DFSchema) -> RawBinaryExpr {
    for (bytes, constant) in [(0, 1), (1, 0)] {
        let operands = [&mut raw.left, &mut raw.right];
        if matches!(operands[constant], Expr::Literal(ScalarValue::Utf8(_), _))
            && operands[bytes].get_type(schema).is_ok_and(|kind| kind.is_binary())
        {
            *operands[constant] = cast(std::mem::take(operands[constant]), DataType::Binary);
        }
    }
    raw
}

/// An open parameter beside `||` is text. DataFusion would give it the type of the other operand.
fn with_text_parameter(mut raw: RawBinaryExpr, schema: &DFSchema) -> RawBinaryExpr {
    for (other, parameter) in [(0, 1), (1, 0)] {
        let operands = [&mut raw.left, &mut raw.right];
        let has_own_operator = |kind: DataType| kind.is_string() || kind.is_binary() || kind.is_nested();
        if matches!(operands[parameter], Expr::Placeholder(open) if open.field.is_none())
            && !operands[other].get_type(schema).is_ok_and(has_own_operator)
        {
            *operands[parameter] = cast(std::mem::take(operands[parameter]), DataType::Utf8View);
        }
    }
    raw
}

/// An interval and a number, a date and a number of days, or two times of day.
fn on_time(operation: Arithmetic, operands: [&Expr; 2], kinds: [&DataType; 2]) -> Option<Expr> {
    if operation == Arithmetic::Subtract
        && matches!(kinds[0], DataType::Time32(_) | DataType::Time64(_))
        && matches!(kinds[1], DataType::Time32(_) | DataType::Time64(_) | DataType::Utf8)
    {
        return Some(TIME_BETWEEN.call(operands.map(Expr::clone).into()));
    }
    let commutes = matches!(operation, Arithmetic::Add | Arithmetic::Multiply);
    let is_time = |side: &usize| is_interval(kinds[*side]) || *kinds[*side] == DataType::Date32;
    let side = (0..=usize::from(commutes)).find(is_time)?;
    let (time, number) = (operands[side].clone(), operands[1 - side].clone());
    let (is_date, is_whole) = (!is_interval(kinds[side]), kinds[1 - side].is_integer());
    // Cast here, so that a parameter gets its type.
    let factor = |number| if kinds[1 - side].is_null() { cast(number, DataType::Float64) } else { number };
    Some(match operation {
        Arithmetic::Multiply if !is_date => MULTIPLY.call(vec![time, factor(number)]),
        Arithmetic::Divide if !is_date => DIVIDE.call(vec![time, factor(number)]),
        // DataFusion would take 24:00 for a day.
        Arithmetic::Subtract if !is_date && matches!(kinds[1], DataType::Time32(_) | DataType::Time64(_)) => {
            time - TIME_BETWEEN.call(vec![number, lit(ScalarValue::Time64Microsecond(Some(0)))])
        }
        Arithmetic::Add if is_date && is_whole => ADD_DAYS.call(vec![time, number]),
        Arithmetic::Subtract if is_date && is_whole => {
            ADD_DAYS.call(vec![time, Expr::Negative(Box::new(cast(number, DataType::Int64)))])
        }
        _ => return None,
    })
}

/// Gives one operand the type that PostgreSQL would compute with.
fn operand(expr: Expr, kind: DataType, other: &DataType, operation: Arithmetic) -> (Expr, DataType) {
    let to = match (&expr, &kind, other) {
        // A small literal is an integer, not a bigint, so `n + 1` can overflow where `n` does.
        (Expr::Literal(ScalarValue::Int64(Some(value)), _), _, DataType::Int16 | DataType::Int32) => {
            match i32::try_from(*value) {
                Ok(small) => return (Expr::Literal(small.into(), None), DataType::Int32),
                Err(_) => return (expr, kind),
            }
        }
        (_, DataType::Float32, _) if other.is_numeric() && *other != kind => DataType::Float64,
        // A quoted constant is what the other operand calls for.
        (
            Expr::Literal(ScalarValue::Utf8(Some(text)), _),
            _,
            DataType::Decimal128(..) | DataType::Decimal256(..),
        ) => match quoted::numeric(text) {
            Ok(number) => return (lit(number.clone()), number.data_type()),
            Err(_) => return (WIDE_NUMBER.call(vec![expr]), (WIDE_NUMBER.gives)(&[])),
        },
        (Expr::Literal(ScalarValue::Utf8(_), _), _, DataType::Interval(_) | DataType::Duration(_)) => {
            INTERVAL
        }
        (Expr::Literal(ScalarValue::Utf8(_), _), _, _) if other.is_integer() || other.is_floating() => {
            other.clone()
        }
        (Expr::Literal(ScalarValue::Utf8(_), _), _, DataType::Timestamp(..))
            if operation == Arithmetic::Add =>
        {
            INTERVAL
        }
        (Expr::Literal(ScalarValue::Utf8(_), _), _, DataType::Timestamp(..) | DataType::Date32)
            if operation == Arithmetic::Subtract =>
        {
            other.clone()
        }
        (_, DataType::Null, DataType::Timestamp(..)) if operation == Arithmetic::Add => INTERVAL,
        // PostgreSQL has no unsigned numbers, whose differences could not be negative.
        (_, DataType::UInt64, _) => DataType::Int64,
        (_, DataType::Date32, DataType::Interval(_) | DataType::Duration(_)) => ColumnType::Timestamp.arrow(),
        (_, DataType::Date32, DataType::Timestamp(..))
        | (_, DataType::Timestamp(_, None), DataType::Timestamp(_, Some(_))) => other.clone(),
        _ => return (expr, kind),
    };
    (Expr::Cast(Cast::new_from_field(expr.into(), Field::new(GUESSED, to.clone(), true).into())), to)
}

pub(super) fn without_guess(operand: &Expr) -> &Expr {
    match operand {
        Expr::Cast(guess) if guess.field.name() == GUESSED => &guess.expr,
        other => other,
    }
}

/// The binder chose each [`operand`]'s type when a CASE or a UNION still claimed that of its first arm. Says whether
/// `expr` had such a guess.
pub(super) fn guess_again(expr: &mut Expr, schema: &DFSchema) -> Result<bool> {
    let (operation, operands) = match expr {
        Expr::BinaryExpr(sum) if let Some(operation) = Arithmetic::of(sum.op) => {
            (operation, [sum.left.as_mut(), sum.right.as_mut()])
        }
        Expr::ScalarFunction(call) => match (call.func.inner().downcast_ref(), &mut call.args[..]) {
            (Some(operation), [left, right]) => (*operation, [left, right]),
            _ => return Ok(false),
        },
        _ => return Ok(false),
    };
    let mut has_guess = false;
    let [left, right] = operands.map(|operand| {
        if let Expr::Cast(guess) = operand
            && guess.field.name() == GUESSED
        {
            (*operand, has_guess) = (std::mem::take(guess.expr.as_mut()), true);
        }
        operand
    });
    if has_guess {
        let (mut left_type, right_type) = (left.get_type(schema)?, right.get_type(schema)?);
        (*left, left_type) = operand(std::mem::take(left), left_type, &right_type, operation);
        *right = operand(std::mem::take(right), right_type, &left_type, operation).0;
        for operand in [left, right] {
            if let Expr::Cast(guess) = operand {
                *guess = Cast::new(std::mem::take(&mut guess.expr), guess.field.data_type().clone());
            }
        }
    }
    Ok(has_guess)
}
