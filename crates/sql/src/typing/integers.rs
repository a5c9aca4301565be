//! Finds the outputs that are `integer`s in PostgreSQL and can never pass one here, though we may compute a bigint.
//!
//! `coalesce(n, 0)` is such an output. `coalesce(n, 0) * 1000` is not: it has values that PostgreSQL would refuse.

use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator};
use datafusion::scalar::ScalarValue;

use crate::search::is_set_operation;

/// The greatest magnitude of an integer, or `None` for any other value.
type Bound = Option<i32>;

const ANY: Bound = Some(i32::MAX);
/// Between two dates: over 500,000 years.
const DAYS_MAX: i32 = 200_000_000;

/// Those of its columns. Call this on a plan that was bound from SQL.
pub(super) fn bounds(plan: &LogicalPlan) -> Vec<Bound> {
    let inputs = Vec::from_iter(plan.inputs().into_iter().map(bounds));
    let width = plan.schema().fields().len();
    let by_column = |rows: &[Vec<Bound>]| {
        (0..width).map(|at| widest(rows.iter().map(|row| row.get(at).copied().flatten()))).collect()
    };
    let input = Input { schema: merge_schema(&plan.inputs()), node: plan, bounds: &inputs };
    let of_all = |values: &[Expr]| Vec::from_iter(values.iter().map(|value| input.bound(value)));
    match plan {
        LogicalPlan::TableScan(_) => {
            plan.schema().fields().iter().map(|it| of_type(it.data_type())).collect()
        }
        LogicalPlan::Projection(list) => of_all(&list.expr),
        LogicalPlan::Distinct(Distinct::On(list)) => of_all(&list.select_expr),
        LogicalPlan::Values(rows) => by_column(&Vec::from_iter(rows.values.iter().map(|row| of_all(row)))),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => by_column(&inputs),
        LogicalPlan::Join(join) if is_set_operation(join) => by_column(&inputs),
        LogicalPlan::RecursiveQuery(_) | LogicalPlan::Unnest(_) => vec![None; width],
        _ => {
            let own = match plan {
                LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => plan.expressions(),
                _ => Vec::new(),
            };
            let own = Vec::from_iter(own.into_iter().map(|value| (value.qualified_name(), value)));
            let each = |column: Column| {
                let name = (column.relation.clone(), column.name.clone());
                own.iter()
                    .find(|(own, _)| *own == name)
                    .map_or_else(|| input.column(&column), |(_, it)| input.bound(it))
            };
            plan.schema().columns().into_iter().map(each).collect()
        }
    }
}

/// Whether it is the column of a rank, which the binder casts to a bigint.
pub(super) fn is_unsigned(value: &Expr, schema: &DFSchema) -> bool {
    matches!(value, Expr::Column(_)) && matches!(value.get_type(schema), Ok(DataType::UInt64))
}

fn of_type(kind: &DataType) -> Bound {
    match kind {
        DataType::Int16 => Some(1 << 15),
        DataType::Int32 => ANY,
        _ => None,
    }
}

fn widest(bounds: impl IntoIterator<Item = Bound>) -> Bound {
    bounds.into_iter().try_fold(0, |most, bound| Some(most.max(bound?)))
}

struct Input<'a> {
    node: &'a LogicalPlan,
    schema: DFSchema,
    bounds: &'a [Vec<Bound>],
}

impl Input<'_> {
    fn column(&self, column: &Column) -> Bound {
        let mut inputs = self.node.inputs().into_iter().zip(self.bounds);
        inputs.find_map(|(input, bounds)| Some(bounds[input.schema().maybe_index_of_column(column)?]))?
    }

    fn bound(&self, value: &Expr) -> Bound {
        match value {
            Expr::Alias(alias) => self.bound(&alias.expr),
            Expr::Negative(operand) => self.bound(operand),
            Expr::Column(column) => self.column(column),
            Expr::Literal(ScalarValue::Null, _) => Some(0),
            Expr::Literal(ScalarValue::Int64(Some(whole)), _) => whole.unsigned_abs().try_into().ok(),
            Expr::Cast(cast) if is_unsigned(&cast.expr, &self.schema) => self.bound(&cast.expr),
            Expr::Cast(cast) => of_type(cast.field.data_type()),
            Expr::ScalarSubquery(rows) => *bounds(&rows.subquery).first()?,
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, result)| result).chain(&case.else_expr);
                widest(results.map(|result| self.bound(result)))
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Minus, right })
                if [right, left]
                    .iter()
                    .all(|side| matches!(side.get_type(&self.schema), Ok(DataType::Date32))) =>
            {
                Some(DAYS_MAX)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let (left, right) = (self.bound(left)?, self.bound(right)?);
                match op {
                    Operator::Plus | Operator::Minus => left.checked_add(right),
                    Operator::Multiply => left.checked_mul(right),
                    Operator::Divide => Some(left),
                    Operator::Modulo => Some(left.min(right)),
                    _ => None,
                }
            }
            Expr::ScalarFunction(call) => self.of_call(call.name(), &call.args),
            Expr::AggregateFunction(call) => self.of_call(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => self.of_call(call.fun.name(), &call.params.args),
            _ => None,
        }
    }

    fn of_call(&self, name: &str, arguments: &[Expr]) -> Bound {
        let mut bounds = arguments.iter().map(|argument| self.bound(argument));
        match name {
            "character_length" | "strpos" => ANY,
            "labelled" | "abs" | "nullif" | "ntile" | "min" | "max" | "first_value" | "last_value"
            | "nth_value" => bounds.next()?,
            "coalesce" | "greatest" | "least" | "gcd" => widest(bounds),
            "lag" | "lead" => widest(bounds.step_by(2)),
            _ => None,
        }
    }
}
