//! Puts [keys](crate::functions::keys) in the place of values that are compared, sorted or grouped.
//!
//! Upstream difference: `1 day` and `24 hours` are two groups, and so are `{-0}` and `{0}`.

use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::DataType;
use berth_types::JSONB;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::functions_aggregate::expr_fn::first_value;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprSchemable, LogicalPlan, Projection, ident, lit, when,
};
use datafusion::scalar::ScalarValue;

use crate::functions::aggregate::{MAX, MIN};
use crate::functions::keys::{
    CANONICAL, ORDER_KEY, has_order_key, has_parts, has_spellings, is_told_apart, shows_spellings,
};
use crate::functions::number::arithmetic::Arithmetic;
use crate::functions::text::print::AS_TEXT;
use crate::functions::text::reading::STORED;

/// For a test of equality. Each keeps its type.
pub(super) fn for_equality<'a>(
    values: impl IntoIterator<Item = &'a mut Expr>,
    schema: &DFSchema,
) -> Result<()> {
    for value in values {
        let kind = value.get_type(schema)?;
        if kind.is_floating() {
            *value = Arithmetic::Add.call(vec![take(value), lit(ScalarValue::new_zero(&kind)?)]);
        } else if has_spellings(&kind) {
            *value = CANONICAL.call(vec![take(value)]);
        }
    }
    Ok(())
}

pub(super) fn for_order<'a>(values: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    for value in values {
        match has_order_key(&value.get_type(schema)?) {
            true => *value = ORDER_KEY.call(vec![take(value)]),
            false => for_equality([value], schema)?,
        }
    }
    Ok(())
}

/// For the keys of a sort or a join.
pub(super) fn in_operator(plan: &mut LogicalPlan) -> Result<()> {
    match plan {
        LogicalPlan::Sort(sort) => {
            let (schema, mut keys) = (sort.input.schema(), sort.expr.iter_mut().map(|key| &mut key.expr));
            // No key is left to order the zeros of the last.
            let last =
                keys.next_back().filter(|key| !key.get_type(schema).is_ok_and(|kind| kind.is_floating()));
            for_order(keys.chain(last), schema)
        }
        LogicalPlan::Join(join) => join.on.iter_mut().try_for_each(|(left, right)| {
            if is_told_apart(&left.get_type(join.left.schema())?) {
                for_equality([left], join.left.schema())?;
                for_equality([right], join.right.schema())?;
            }
            Ok(())
        }),
        _ => Ok(()),
    }
}

/// Groups by canonical values, and shows each group's key as one of its rows has it.
pub(super) fn regroup(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_any = |kinds: &DFSchema| kinds.fields().iter().any(|field| is_told_apart(field.data_type()));
    let (input, mut keys, mut calls) = match &plan {
        LogicalPlan::Distinct(Distinct::All(input)) if is_any(input.schema()) => {
            (input, input.schema().columns().into_iter().map(Expr::Column).collect(), Vec::new())
        }
        LogicalPlan::Aggregate(node) if is_any(&node.schema) => {
            (&node.input, node.group_expr.clone(), node.aggr_expr.clone())
        }
        _ => return Ok(plan),
    };
    let has_sets = matches!(keys[..], [Expr::GroupingSet(_)]);
    let mut outputs: Vec<Expr> = plan.schema().columns().into_iter().map(Expr::Column).collect();
    let (mut replaced, mut drawn) = (Vec::new(), Vec::new());
    for (position, key) in grouping_set_to_exprlist(&keys)?.into_iter().enumerate() {
        let (table, field) = plan.schema().qualified_field(position);
        if !is_told_apart(field.data_type()) {
            continue;
        }
        let [same, shown, once] = ["key", "shown", "once"].map(|role| format!("__{role}_{position}"));
        let mut value = key.clone().unalias();
        // A volatile key cannot be computed a second time.
        if value.is_volatile() {
            drawn.push(std::mem::replace(&mut value, ident(&once)).alias(once));
        }
        replaced.push((key.clone(), CANONICAL.call(vec![value.clone()]).alias(&same)));
        let output = if shows_spellings(field.data_type()) || has_float_items(field.data_type()) {
            let (call, shown) = one_of_group(value, field.data_type(), &shown);
            calls.push(call);
            if has_sets { when(ident(same).is_not_null(), shown).end()? } else { shown }
        } else {
            ident(same)
        };
        outputs[position] = output.alias_qualified(table.cloned(), field.name());
    }
    if replaced.is_empty() {
        return Ok(plan);
    }
    let replace =
        |key: Expr| replaced.iter().find(|(old, _)| *old == key).map_or(key, |(_, new)| new.clone());
    for key in &mut keys {
        *key = match take(key) {
            sets @ Expr::GroupingSet(_) => sets.map_children(|key| Ok(Transformed::yes(replace(key))))?.data,
            other => replace(other),
        };
    }
    let mut input = input.clone();
    if !drawn.is_empty() {
        let values = input.schema().columns().into_iter().map(Expr::Column).chain(drawn).collect();
        input = Arc::new(LogicalPlan::Projection(Projection::try_new(values, input)?));
    }
    let grouped = LogicalPlan::Aggregate(Aggregate::try_new(input, keys, calls)?);
    Ok(LogicalPlan::Projection(Projection::try_new(outputs, Arc::new(grouped))?))
}

fn has_float_items(kind: &DataType) -> bool {
    matches!(kind, DataType::List(item) if item.data_type().is_floating())
}

/// An aggregate of this `name` that picks a value, and what reads it.
fn one_of_group(value: Expr, kind: &DataType, name: &str) -> (Expr, Expr) {
    match kind {
        // A materialized view can keep the least of texts.
        &JSONB => {
            let read = STORED.call(vec![ident(name), lit(ScalarValue::LargeBinary(None))]);
            (MIN.call(vec![AS_TEXT.call(vec![value])]).alias(name), read)
        }
        // It has -0 only if all rows have, as a float has.
        _ if has_float_items(kind) => (MAX.call(vec![value]).alias(name), ident(name)),
        _ if has_parts(kind) => (first_value(value, vec![]).alias(name), ident(name)),
        _ => (MIN.call(vec![value]).alias(name), ident(name)),
    }
}
