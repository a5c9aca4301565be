//! Swaps expressions for others of the same type that mean what PostgreSQL means.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr::AggregateFunctionParams;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, GroupingSet, LogicalPlan, Operator, SortExpr, TryCast,
    WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, cast, when,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::scalar::ScalarValue;

use super::aggregates::{SQL_SUM, SUM};
use super::arithmetic::Arithmetic;
use super::concatenation::CONCATENATE;
use super::intervals::{DURATION, IN_DAYS, SPAN};
use super::print::AS_TEXT;
use super::{decimal, functions, rewrite_node, time, windows};

/// Runs after coercion, when operands have their final types.
#[derive(Debug)]
pub(super) struct Checks;

impl AnalyzerRule for Checks {
    fn name(&self) -> &str {
        "postgres_checks"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|mut node| {
            if let LogicalPlan::Sort(sort) = &mut node {
                by_spans(&mut sort.expr, sort.input.schema())?;
                let leading = sort.expr.iter_mut().rev().skip(1);
                merge_zeros(leading.map(|key| &mut key.expr), sort.input.schema())?;
            }
            rewrite_node(node, |expr, schema| rewrite(expr, schema).map(Transformed::yes))
        })
        .data()
    }
}

fn rewrite(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right }) => {
            CONCATENATE.call(vec![*left, *right])
        }
        // `||` on arrays is planned without a look at the session's functions.
        Expr::ScalarFunction(mut call) if call.name() == "array_concat" => {
            call.func = functions::checked(call.func);
            Expr::ScalarFunction(call)
        }
        Expr::BinaryExpr(binary) => checked(binary, schema)?,
        Expr::Negative(operand) => match operand.get_type(schema)? {
            kind if kind.is_signed_integer() || kind.is_floating() => Arithmetic::Negate.call(vec![*operand]),
            _ => Expr::Negative(operand),
        },
        Expr::Cast(Cast { expr, field }) => {
            Expr::Cast(Cast { expr: Box::new(before_cast(*expr, field.data_type(), schema)?), field })
        }
        Expr::TryCast(TryCast { expr, field }) => {
            Expr::TryCast(TryCast { expr: Box::new(before_cast(*expr, field.data_type(), schema)?), field })
        }
        Expr::InList(mut list) => {
            merge_zeros(list.list.iter_mut().chain([list.expr.as_mut()]), schema)?;
            Expr::InList(list)
        }
        Expr::AggregateFunction(mut call) => {
            if call.func == *SQL_SUM {
                call.func = SUM.clone();
                widen(&mut call.params.args[0], schema)?;
            }
            if call.params.distinct && call.params.order_by.is_empty() {
                merge_zeros(call.params.args.iter_mut(), schema)?;
            }
            guard_arguments(&mut call.params, schema)?;
            Expr::AggregateFunction(call)
        }
        Expr::WindowFunction(mut call) => {
            if call.fun == WindowFunctionDefinition::AggregateUDF(SQL_SUM.clone()) {
                call.fun = WindowFunctionDefinition::AggregateUDF(SUM.clone());
                widen(&mut call.params.args[0], schema)?;
            }
            let is_free = |end: &WindowFrameBound| end.is_unbounded() || *end == WindowFrameBound::CurrentRow;
            let frame = &call.params.window_frame;
            if frame.units != WindowFrameUnits::Range
                || [&frame.start_bound, &frame.end_bound].into_iter().all(is_free)
            {
                by_spans(&mut call.params.order_by, schema)?;
            }
            let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            merge_zeros(order.chain(&mut call.params.partition_by), schema)?;
            windows::make_encodable(&mut call)?;
            Expr::WindowFunction(call)
        }
        // DataFusion gives no row for these over no input.
        Expr::GroupingSet(GroupingSet::GroupingSets(sets)) if sets.iter().all(Vec::is_empty) => {
            return not_impl_err!("GROUPING SETS in which every set is empty");
        }
        other => other,
    })
}

fn checked(binary: BinaryExpr, schema: &DFSchema) -> Result<Expr> {
    let Some(operation) = Arithmetic::of(binary.op) else { return Ok(Expr::BinaryExpr(binary)) };
    let operands = [binary.left.get_type(schema)?, binary.right.get_type(schema)?];
    let kind = Expr::BinaryExpr(binary.clone()).get_type(schema)?;
    let is_decimal = |kind: &DataType| decimal::holding(kind).as_ref() == Some(kind);
    let unchecked = match kind {
        DataType::Decimal128(DECIMAL128_MAX_PRECISION, _) => operands.iter().all(is_decimal),
        _ => (kind.is_integer() || kind.is_floating()) && operands.iter().all(|operand| *operand == kind),
    };
    if !unchecked {
        return Ok(Expr::BinaryExpr(binary));
    }
    operation.call(vec![*binary.left, *binary.right]).cast_to(&kind, schema)
}

/// With groups, an argument is computed even for the rows that FILTER leaves out, as `n / 0` must not be.
fn guard_arguments(call: &mut AggregateFunctionParams, schema: &DFSchema) -> Result<()> {
    let filter = call.filter.as_deref().filter(|filter| !filter.is_volatile() && call.order_by.is_empty());
    let Some(filter) = filter else { return Ok(()) };
    let has_domain = |part: &Expr| {
        Ok(match part {
            Expr::ScalarFunction(inner) => !["+", "-", "*", "cast", "coalesce"].contains(&inner.name()),
            Expr::BinaryExpr(binary) => matches!(binary.op, Operator::Divide | Operator::Modulo),
            Expr::Cast(cast) => cast.expr.get_type(schema)?.is_string(),
            _ => false,
        })
    };
    for argument in call.args.iter_mut().filter(|argument| argument.any_column_refs()) {
        if argument.exists(has_domain)? {
            *argument = when(filter.clone(), std::mem::take(argument)).end()?;
        }
    }
    Ok(())
}

fn widen(summand: &mut Expr, schema: &DFSchema) -> Result<()> {
    if summand.get_type(schema)?.is_integer() {
        *summand = cast(std::mem::take(summand), DataType::Int64);
    }
    Ok(())
}

/// Does the part of a cast that Arrow would do otherwise: it truncates to an integer, and prints in its own way.
fn before_cast(mut value: Expr, to: &DataType, schema: &DFSchema) -> Result<Expr> {
    Ok(match (value.get_type(schema)?, to) {
        (DataType::Decimal128(_, 1..), _) if to.is_integer() => {
            cast(value, DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0))
        }
        (from, _) if from.is_floating() && to.is_integer() => {
            Arithmetic::RoundToEven.call(vec![value.cast_to(&DataType::Float64, schema)?])
        }
        (ref from, _)
            if to.is_string()
                && let Some(taken) = (AS_TEXT.takes)(std::slice::from_ref(from)) =>
        {
            AS_TEXT.call(vec![value.cast_to(&taken[0], schema)?])
        }
        (DataType::Duration(_), DataType::Interval(_)) => {
            IN_DAYS.call(vec![value.cast_to(&DURATION, schema)?])
        }
        (_, DataType::Timestamp(_, zone)) => {
            time::repair_literal(&mut value, zone.is_some());
            value
        }
        _ => value,
    })
}

fn by_spans(order: &mut [SortExpr], schema: &DFSchema) -> Result<()> {
    for key in order {
        if matches!(key.expr.get_type(schema)?, DataType::Interval(_)) {
            key.expr = SPAN.call(vec![std::mem::take(&mut key.expr)]);
        }
    }
    Ok(())
}

/// Comparisons, joins and groups take -0 for 0, but sorts, windows, DISTINCT aggregates and IN lists do not.
/// Adding 0 makes it so.
fn merge_zeros<'a>(keys: impl Iterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    for key in keys {
        let kind = key.get_type(schema)?;
        if kind.is_floating() {
            let zero = Expr::Literal(ScalarValue::new_zero(&kind)?, None);
            *key = Arithmetic::Add.call(vec![std::mem::take(key), zero]);
        }
    }
    Ok(())
}
