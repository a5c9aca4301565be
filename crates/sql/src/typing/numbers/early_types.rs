//! VALUES and recursive queries, whose types the binder fixes before the kinds of their numbers are known.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use berth_types::{Code, ColumnType};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::coerce_plan_expr_for_schema;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, RecursiveQuery, Values, cast,
};

use crate::error::wrap;
use crate::functions::datetime::extract;
use crate::functions::datetime::zone::is_instant;
use crate::functions::number::casts::{CAST, PLAIN_SCALE_MIN};
use crate::typing::common_type::typed_and_rewritten;
use crate::values::{pg_type, sql_name};

const CHOICES: [&str; 4] = ["coalesce", "nullif", "greatest", "least"];

/// The binder has cast each cell of VALUES to what it took for its column's type. That is done again.
pub(super) fn without_early_casts(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Values(rows) = &mut plan else { return Ok(Transformed::no(plan)) };
    let is_small_quotient = |value: &Expr| {
        matches!(value, Expr::BinaryExpr(BinaryExpr { op: Operator::Divide, .. }))
            && value.get_type(&DFSchema::empty()).is_ok_and(|kind| kind == DataType::Int32)
    };
    // A cast of these that a client wrote has a label round it.
    let is_retyped = |part: &Expr| {
        Ok(is_root(part)
            || matches!(part, Expr::ScalarFunction(call) if [extract::EXACT, "date_part"].contains(&call.name())))
    };
    let mut changed = false;
    for cell in rows.values.iter_mut().flatten() {
        // A cast that the statement has written is inside a label.
        let uncast = if let Expr::Cast(to) = &*cell { to.expr.as_ref() } else { &*cell };
        if (matches!(uncast, Expr::Case(_)) || is_choice_of_floats(uncast))
            && let Ok(typed) =
                uncast.clone().transform_up(|part| typed_and_rewritten(part, &DFSchema::empty()))
            && typed.transformed
        {
            (*cell, changed) = (typed.data, true);
        }
        if let Expr::Cast(to) = cell
            && to.field.data_type().is_numeric()
            && (*to.field.data_type() == DataType::Int64 && is_small_quotient(&to.expr)
                || to.expr.exists(is_retyped)?)
        {
            (*cell, changed) = (std::mem::take(to.expr.as_mut()), true);
        }
    }
    for column in 0..rows.schema.fields().len() {
        let cells = Vec::from_iter(rows.values.iter_mut().map(|row| &mut row[column]));
        // A `date_part` is a double, which its own type will not show.
        let is_open = cells.iter().any(|cell| is_root(cell))
            && !cells
                .iter()
                .any(|cell| matches!(cell, Expr::ScalarFunction(call) if call.name() == "date_part"));
        changed |= if is_open { uncast_floats(cells) } else { keep_floats(cells) };
    }
    // Beside a date, a timestamp was cast to nanoseconds without a zone, a type that no statement can name.
    for (column, field) in rows.schema.fields().iter().enumerate() {
        if !matches!(field.data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _)) {
            continue;
        }
        let mut kind = ColumnType::Timestamp;
        for cell in rows.values.iter_mut().map(|row| &mut row[column]) {
            if let Expr::Cast(to) = cell
                && to.field.data_type() == field.data_type()
            {
                *cell = std::mem::take(&mut to.expr);
            }
            if cell.get_type(&DFSchema::empty()).is_ok_and(|own| is_instant(&own)) {
                kind = ColumnType::TimestampTz;
            }
        }
        rows.values
            .iter_mut()
            .for_each(|row| row[column] = cast(std::mem::take(&mut row[column]), kind.arrow()));
        changed = true;
    }
    Ok(Transformed::new_transformed(plan, changed))
}

/// VALUES, with the types that its cells have come to have.
pub(super) fn with_types_found(rows: Values) -> Result<LogicalPlan> {
    let mut plan = LogicalPlanBuilder::values(rows.values)?.build()?;
    let LogicalPlan::Values(rows) = &mut plan else { return Ok(plan) };
    match keep_all_floats(rows) {
        true => LogicalPlanBuilder::values(std::mem::take(&mut rows.values))?.build(),
        false => Ok(plan),
    }
}

fn keep_all_floats(rows: &mut Values) -> bool {
    let mut changed = false;
    for column in 0..rows.schema.fields().len() {
        changed |= keep_floats(rows.values.iter_mut().map(|row| &mut row[column]).collect());
    }
    changed
}

/// With a decimal among its operands, the binder takes it for one.
fn is_choice_of_floats(cell: &Expr) -> bool {
    matches!(cell, Expr::ScalarFunction(call) if CHOICES.contains(&call.name())
        && call.args.iter().any(|operand| has_type(operand, DataType::is_floating)))
}

/// A root, a power or a logarithm, which the binder takes for a double even if it is of a numeric.
fn is_root(cell: &Expr) -> bool {
    matches!(cell, Expr::ScalarFunction(call) if ["ln", "log", "log10", "power", "sqrt"].contains(&call.name()))
}

/// So that their column's type is found when that of the [root](is_root) beside them is known.
fn uncast_floats(mut cells: Vec<&mut Expr>) -> bool {
    let mut changed = uncast_decimals(&mut cells);
    for cell in cells {
        // The cast of a constant or a parameter may have been written, though it has no label.
        if let Expr::Cast(to) = cell
            && *to.field.data_type() == DataType::Float64
            && !matches!(*to.expr, Expr::Literal(..) | Expr::Alias(_) | Expr::Placeholder(_))
            && has_type(&to.expr, DataType::is_floating)
        {
            (*cell, changed) = (std::mem::take(to.expr.as_mut()), true);
        }
    }
    changed
}

fn keep_floats(mut cells: Vec<&mut Expr>) -> bool {
    if !uncast_decimals(&mut cells) {
        return false;
    }
    let kind = if cells.iter().any(|cell| is_double(cell)) { DataType::Float64 } else { DataType::Float32 };
    cells.into_iter().for_each(|cell| *cell = cast(std::mem::take(cell), kind.clone()));
    true
}

/// Beside a decimal, a float was cast to one. Such a cast that was written has a label round it.
fn uncast_decimals(cells: &mut [&mut Expr]) -> bool {
    // Filling in a parameter leaves its name round the cell.
    let is_float_cast = |cell: &Expr| {
        let cell = if let Expr::Alias(alias) = cell { &alias.expr } else { cell };
        matches!(cell, Expr::Cast(to) if to.field.data_type().is_decimal() && has_type(&to.expr, DataType::is_floating))
    };
    if !cells.iter().any(|cell| is_float_cast(cell)) {
        return false;
    }
    for cell in cells {
        **cell = match std::mem::take(*cell).unalias() {
            Expr::Cast(to)
                if to.field.data_type().is_decimal() && has_type(&to.expr, DataType::is_numeric) =>
            {
                *to.expr
            }
            other => other,
        };
    }
    true
}

/// Whether it is one in PostgreSQL. Most of what is computed from a real is, whatever the binder takes it for.
fn is_double(value: &Expr) -> bool {
    let is_float = |value: &Expr| has_type(value, DataType::is_floating);
    match value {
        Expr::Alias(alias) => is_double(&alias.expr),
        Expr::Negative(operand) => is_double(operand),
        Expr::Case(case) => {
            let mut results = case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr);
            results.any(|result| is_double(result))
        }
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) => {
            is_float(value) && [left, right].iter().any(|side| !is_float(side) || is_double(side))
        }
        Expr::ScalarFunction(call) if call.name() != CAST.name => match (call.name(), &call.args[..]) {
            ("labelled" | "abs", [operand, ..]) => is_double(operand),
            ("nullif", [first, _]) if is_float(first) => is_double(first),
            ("coalesce" | "greatest" | "least", choices) => choices.iter().any(is_double),
            _ => is_float(value),
        },
        _ => has_type(value, |kind| *kind == DataType::Float64),
    }
}

fn has_type(value: &Expr, test: fn(&DataType) -> bool) -> bool {
    value.get_type(&DFSchema::empty()).is_ok_and(|kind| test(&kind))
}

/// The table of a recursive query has been bound with its first term's types.
pub(super) fn with_types_kept(mut query: RecursiveQuery) -> Result<LogicalPlan> {
    let mut types = query.static_term.schema().fields().iter().zip(query.schema.fields());
    if types.any(|(now, before)| {
        *before.data_type() != berth_types::NUMERIC
            && before.data_type().is_integer() != now.data_type().is_integer()
    }) {
        return not_impl_err!("a recursive query that starts with a sum or a quotient of this kind; cast it");
    }
    for term in [&mut query.static_term, &mut query.recursive_term] {
        *term = Arc::new(coerce_plan_expr_for_schema(term.as_ref().clone(), &query.schema)?);
    }
    Ok(LogicalPlan::RecursiveQuery(query))
}

/// Each round is cast to those types, so `balance * 1.05` would be rounded again and again, and a text read as a number.
pub(super) fn check_digits_kept(query: &RecursiveQuery) -> Result<()> {
    let LogicalPlan::Projection(list) = query.recursive_term.as_ref() else { return Ok(()) };
    let scale = |kind: &DataType| match kind {
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => *scale,
        _ if kind.is_integer() => 0,
        _ => i8::MAX,
    };
    for (value, column) in list.expr.iter().zip(1..) {
        if let Expr::Cast(to) = value.clone().unalias()
            && let Ok(from) = to.expr.get_type(list.input.schema())
            && !may_be_quoted(&to.expr)
            && is_mismatch(&from, to.field.data_type())
        {
            let [first, later] = [to.field.data_type(), &from].map(|kind| sql_name(&pg_type(kind)));
            let message = format!(
                "column {column} of a recursive query has type {first} in its first term, but {later} later"
            );
            return Err(wrap(Code::DatatypeMismatch.error(message)));
        }
        if let Expr::Cast(to) = value.clone().unalias()
            && let Ok(from) = to.expr.get_type(list.input.schema())
            && from.is_numeric()
            && scale(to.field.data_type()) < scale(&from).min(PLAIN_SCALE_MIN)
        {
            return not_impl_err!(
                "a recursive query whose values need more digits than its first term has; cast that to numeric"
            );
        }
    }
    Ok(())
}

/// Until coercion, it may only claim to be text.
fn may_be_quoted(value: &Expr) -> bool {
    match value {
        Expr::ScalarFunction(call) => CHOICES.contains(&call.name()),
        other => matches!(other, Expr::Literal(..) | Expr::Placeholder(_) | Expr::Case(_)),
    }
}

fn is_mismatch(from: &DataType, to: &DataType) -> bool {
    let family = |kind: &DataType| (kind.is_string(), kind.is_numeric(), kind.is_list());
    !from.is_null() && !to.is_null() && family(from) != family(to)
}
