//! Refuses a number where a date or a timestamp is wanted, and the reverse, as in `day < 20240105`.
//!
//! DataFusion would take the number for days or microseconds since 1970. Earlier builds let that pass, so the views and
//! defaults that they stored keep that meaning.

use arrow::datatypes::DataType;
use berth_types::Code;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, TryCast, lit};

use crate::error::wrap;
use crate::functions::arrays::dimensions;
use crate::functions::labelled::LABELLED;
use crate::functions::number::casts::AS_NUMERIC;
use crate::rules::compares;
use crate::search::is_set_operation;
use crate::suffix::Named;
use crate::values::{pg_type, sql_name};

/// Labels a stored default that would be refused.
const EXCUSED: &str = "excused";

/// For a bound plan whose parameters have their values.
pub(crate) fn check(plan: &LogicalPlan) -> Result<()> {
    let checked = plan.apply_with_subqueries(|node| {
        match node {
            LogicalPlan::SubqueryAlias(query) if Named::of(query.alias.table()) == Some(Named::View) => {
                return Ok(TreeNodeRecursion::Jump);
            }
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => in_arms(node)?,
            LogicalPlan::Join(join) if is_set_operation(join) => in_arms(node)?,
            _ => {}
        }
        let schema = merge_schema(&node.inputs());
        node.apply_expressions(|root| in_expression(root, &schema).map(|()| TreeNodeRecursion::Continue))
    });
    checked.map(drop)
}

/// A stored default, as one that [`check`] passes.
pub(crate) fn excused(default: Expr, schema: &DFSchema) -> Expr {
    match in_expression(&default, schema) {
        Ok(()) => default,
        Err(_) => LABELLED.call(vec![default, lit(EXCUSED)]),
    }
}

fn in_arms(operation: &LogicalPlan) -> Result<()> {
    let arms = operation.inputs();
    (0..operation.schema().fields().len()).try_for_each(|column| {
        let fields = arms.iter().filter_map(|arm| arm.schema().fields().get(column));
        refuse(Form::Choice, fields.map(|field| field.data_type().clone()))
    })
}

fn in_expression(root: &Expr, schema: &DFSchema) -> Result<()> {
    // What has no type yet is reported later.
    let claimed = |value: &Expr| value.get_type(schema).unwrap_or(DataType::Null);
    // A UNION's column that starts with a bare NULL may have none yet, so what is computed from it claims any.
    let is_open = |part: &Expr| Ok(matches!(part, Expr::Column(_)) && claimed(part).is_null());
    let kind = |value: &Expr| match value.exists(is_open) {
        Ok(true) => DataType::Null,
        _ => claimed(value),
    };
    let checked = root.apply(|part| {
        match part {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if compares(*op) => {
                refuse(Form::Comparison, [kind(left), kind(right)])?
            }
            Expr::Between(test) => {
                refuse(Form::Comparison, [&test.expr, &test.low, &test.high].map(|it| kind(it)))?
            }
            Expr::InList(test) => {
                refuse(Form::Comparison, [&*test.expr].into_iter().chain(&test.list).map(kind))?
            }
            Expr::InSubquery(test) => {
                refuse(Form::Comparison, [kind(&test.expr), first_type(&test.subquery.subquery)])?
            }
            Expr::SetComparison(test) => {
                refuse(Form::Comparison, [kind(&test.expr), first_type(&test.subquery.subquery)])?
            }
            Expr::Case(case) => {
                if let Some(subject) = &case.expr {
                    let tested = case.when_then_expr.iter().map(|(when, _)| when);
                    refuse(Form::Comparison, [subject].into_iter().chain(tested).map(|it| kind(it)))?;
                }
                let results = case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr);
                refuse(Form::Choice, results.map(|it| kind(it)))?
            }
            Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })
                if is_number(field.data_type()) || is_moment(field.data_type()) =>
            {
                refuse(Form::Cast, [kind(expr), field.data_type().clone()])?
            }
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                ("labelled", [_, label]) if *label == lit(EXCUSED) => return Ok(TreeNodeRecursion::Jump),
                ("coalesce" | "greatest" | "least" | "make_array", values) => {
                    refuse(Form::Choice, values.iter().map(kind))?
                }
                ("nullif" | "array_has" | "array_position", [one, other, ..]) => {
                    refuse(Form::Comparison, [kind(one), kind(other)])?
                }
                (name, [value]) if name == AS_NUMERIC.name => {
                    refuse(Form::Cast, [kind(value), berth_types::NUMERIC])?
                }
                _ => {}
            },
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    });
    checked.map(drop)
}

fn first_type(query: &LogicalPlan) -> DataType {
    query.schema().fields().first().map_or(DataType::Null, |field| field.data_type().clone())
}

fn is_number(kind: &DataType) -> bool {
    dimensions(kind).1.is_numeric()
}

fn is_moment(kind: &DataType) -> bool {
    matches!(dimensions(kind).1, DataType::Date32 | DataType::Timestamp(..))
}

enum Form {
    Comparison,
    Choice,
    /// Also the one that gives a value to a column.
    Cast,
}

/// Fails if `kinds` has both a number and a date or a timestamp, or arrays of them.
fn refuse(form: Form, kinds: impl IntoIterator<Item = DataType>) -> Result<()> {
    let mut kinds = kinds.into_iter().filter(|kind| is_number(kind) || is_moment(kind));
    let Some(first) = kinds.next() else { return Ok(()) };
    let Some(other) = kinds.find(|kind| is_number(kind) != is_number(&first)) else { return Ok(()) };
    let [first, other] = [first, other].map(|kind| sql_name(&pg_type(&kind)).to_string());
    Err(wrap(match form {
        Form::Comparison => Code::UndefinedFunction
            .error(format!("operator does not exist: {first} cannot be compared with {other}")),
        Form::Choice => Code::DatatypeMismatch.error(format!("types {first} and {other} cannot be matched")),
        Form::Cast => Code::DatatypeMismatch.error(format!("cannot cast type {first} to {other}")),
    }))
}
