//! Swaps expressions for others of the same type that mean what PostgreSQL means.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, GroupingSet, LogicalPlan, Operator, TryCast,
    WindowFunctionDefinition, cast,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::scalar::ScalarValue;

use super::aggregates::{SQL_SUM, SUM};
use super::arithmetic::Arithmetic;
use super::concatenation::CONCATENATE;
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
            if let LogicalPlan::Sort(sort) = &mut node
                && let [leading @ .., _] = &mut sort.expr[..]
            {
                merge_zeros(leading.iter_mut().map(|key| &mut key.expr), sort.input.schema())?;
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
        Expr::Cast(mut cast) if matches!(cast.field.data_type(), DataType::Timestamp(..)) => {
            time::add_seconds(&mut cast.expr);
            Expr::Cast(cast)
        }
        Expr::BinaryExpr(binary) => checked(binary, schema)?,
        Expr::Negative(operand) => match operand.get_type(schema)? {
            kind if kind.is_signed_integer() || kind.is_floating() => Arithmetic::Negate.call(vec![*operand]),
            _ => Expr::Negative(operand),
        },
        Expr::Cast(Cast { expr, field }) if field.data_type().is_integer() => {
            Expr::Cast(Cast { expr: Box::new(rounded(*expr, schema)?), field })
        }
        Expr::TryCast(TryCast { expr, field }) if field.data_type().is_integer() => {
            Expr::TryCast(TryCast { expr: Box::new(rounded(*expr, schema)?), field })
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
            Expr::AggregateFunction(call)
        }
        Expr::WindowFunction(mut call) => {
            if call.fun == WindowFunctionDefinition::AggregateUDF(SQL_SUM.clone()) {
                call.fun = WindowFunctionDefinition::AggregateUDF(SUM.clone());
                widen(&mut call.params.args[0], schema)?;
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

fn widen(summand: &mut Expr, schema: &DFSchema) -> Result<()> {
    if summand.get_type(schema)?.is_integer() {
        *summand = cast(std::mem::take(summand), DataType::Int64);
    }
    Ok(())
}

/// Arrow's casts to an integer truncate.
fn rounded(number: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(match number.get_type(schema)? {
        DataType::Decimal128(_, 1..) => cast(number, DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0)),
        kind if kind.is_floating() => {
            Arithmetic::RoundToEven.call(vec![number.cast_to(&DataType::Float64, schema)?])
        }
        _ => number,
    })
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
