//! The types that a statement's parameters take from where they stand, and their values.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use berth_types::Code;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, LogicalPlan};

use crate::error::wrap;
use crate::rewrite::set_operations::{other_kind, widen};
use crate::typing::with_typed_parameters;
use crate::values::TextType;

/// PostgreSQL's wire protocol counts parameters in 16 bits.
const PARAMETERS_MAX: usize = u16::MAX as usize;

/// What the binder is told of them. Text is left open, to be read as whatever it stands beside.
pub fn fields(values: &[ScalarValue]) -> Vec<Option<FieldRef>> {
    let kinds = values.iter().map(TextType::bare_type);
    kinds
        .map(|kind| (!kind.is_string() && !kind.is_null()).then(|| Arc::new(Field::new("", kind, true))))
        .collect()
}

pub fn fill_in(plan: LogicalPlan, values: &[ScalarValue]) -> Result<LogicalPlan> {
    if values.is_empty() && plan.get_parameter_names()?.is_empty() {
        return Ok(plan);
    }
    // DataFusion would keep the name of a whole grouping set, and not those of its keys.
    let named = |key: Expr| match key {
        Expr::Column(_) | Expr::Alias(_) => Ok(Transformed::no(key)),
        _ => Ok(Transformed::yes(key.clone().alias(key.schema_name().to_string()))),
    };
    let plan = plan.transform_up_with_subqueries(|part| {
        part.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(named),
            other => Ok(Transformed::no(other)),
        })
    })?;
    plan.data.with_param_values(Vec::from_iter(values.iter().cloned().map(TextType::removed)))
}

/// From `$1` on. Where one is used twice, the first use that has a type decides.
pub fn parameter_types(plan: &LogicalPlan) -> Result<Vec<Option<DataType>>> {
    let names = plan.get_parameter_names()?;
    let count = names.iter().try_fold(0, |count, name| number(name).map(|own| own.max(count)))?;
    let mut types: Vec<Option<DataType>> = vec![None; count];
    if count > 0 {
        let widened = widen(plan.clone(), other_kind);
        for typed in with_typed_parameters(widened.as_ref().unwrap_or(plan))? {
            let mut own = vec![None; count];
            note_types(&typed, &mut own)?;
            types = types.into_iter().zip(own).map(|(first, second)| first.or(second)).collect();
        }
    }
    Ok(types)
}

fn number(name: &str) -> Result<usize> {
    let number = name.strip_prefix('$').and_then(|digits| digits.parse().ok());
    number
        .filter(|number| (1..=PARAMETERS_MAX).contains(number))
        .ok_or_else(|| wrap(Code::Syntax.error(format!("{name} is no parameter: number them from $1"))))
}

/// In the order in which PostgreSQL reads a SELECT: its FROM, its list, and then the other clauses.
fn note_types(select: &LogicalPlan, types: &mut [Option<DataType>]) -> Result<()> {
    let (mut clauses, mut from) = (vec![], select);
    while let ([input], false) = (&from.inputs()[..], matches!(from, LogicalPlan::SubqueryAlias(_))) {
        clauses.push(std::mem::replace(&mut from, input));
    }
    from.inputs().into_iter().try_for_each(|input| note_types(input, types))?;
    for clause in [from].into_iter().chain(clauses) {
        clause.apply_expressions(|root| {
            root.apply(|part| {
                if let Expr::Placeholder(Placeholder { id, field: Some(field) }) = part
                    && !field.data_type().is_null()
                {
                    types[number(id)? - 1].get_or_insert_with(|| field.data_type().clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        clause
            .apply_subqueries(|subquery| note_types(subquery, types).map(|()| TreeNodeRecursion::Continue))?;
    }
    Ok(())
}
