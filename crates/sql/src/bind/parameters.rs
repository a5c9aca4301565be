//! The types that a statement's parameters take from where they stand, and their values.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use berth_types::Code;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::error::DataFusionError;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Union, lit};

use crate::functions::number::casts::{AS_NUMERIC, AS_NUMERICS};

/// PostgreSQL's wire protocol counts parameters in 16 bits.
const PARAMETERS_MAX: usize = u16::MAX as usize;

/// What the binder is told of them. Text is left open, to be read as whatever it stands beside.
pub fn fields(values: &[ScalarValue]) -> Vec<Option<FieldRef>> {
    let kinds = values.iter().map(ScalarValue::data_type);
    kinds
        .map(|kind| (!kind.is_string() && !kind.is_null()).then(|| Arc::new(Field::new("", kind, true))))
        .collect()
}

pub fn fill_in(plan: LogicalPlan, values: &[ScalarValue]) -> Result<LogicalPlan> {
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
    plan.data.with_param_values(values.to_vec())
}

/// From `$1` on. Where one is used twice, the first use that has a type decides.
///
/// DataFusion knows those that are compared with a column, and few others.
pub fn parameter_types(plan: &LogicalPlan) -> Result<Vec<Option<DataType>>> {
    let mut types = Types::default();
    plan.apply_with_subqueries(|part| {
        if let LogicalPlan::Union(union) = part {
            types.note_arms(union)?;
        }
        let schema = merge_schema(&part.inputs());
        part.apply_expressions(|root| {
            types.note(root, || matches!(part, LogicalPlan::Limit(_)).then_some(DataType::Int64))?;
            root.apply(|expr| types.note_within(expr, &schema).map(|()| TreeNodeRecursion::Continue))
        })
    })?;
    Ok(types.0)
}

#[derive(Default)]
struct Types(Vec<Option<DataType>>);

impl Types {
    fn note(&mut self, expr: &Expr, wanted: impl FnOnce() -> Option<DataType>) -> Result<()> {
        let parameter = match expr {
            Expr::Placeholder(parameter) => parameter,
            Expr::Alias(alias) => return self.note(&alias.expr, wanted),
            _ => return Ok(()),
        };
        let number = parameter.id.strip_prefix('$').and_then(|digits| digits.parse().ok());
        let Some(number @ 1..=PARAMETERS_MAX) = number else {
            let error = Code::Syntax.error(format!("{} is no parameter: number them from $1", parameter.id));
            return Err(DataFusionError::External(error.into()));
        };
        self.0.resize(self.0.len().max(number), None);
        let inferred = parameter.field.as_ref().map(|field| field.data_type()).filter(|kind| !kind.is_null());
        self.0[number - 1] = self.0[number - 1].take().or_else(|| inferred.cloned().or_else(wanted));
        Ok(())
    }

    fn note_within(&mut self, expr: &Expr, schema: &DFSchema) -> Result<()> {
        let choices: Vec<&Expr> = match expr {
            Expr::Cast(cast) => return self.note(&cast.expr, || Some(cast.field.data_type().clone())),
            Expr::ScalarFunction(call) if [AS_NUMERIC.name, AS_NUMERICS.name].contains(&call.name()) => {
                return self.note(&call.args[0], || expr.get_type(schema).ok());
            }
            Expr::Case(case) => case
                .when_then_expr
                .iter()
                .map(|(_, then)| then)
                .chain(&case.else_expr)
                .map(Box::as_ref)
                .collect(),
            Expr::ScalarFunction(call)
                if ["coalesce", "nullif", "greatest", "least"].contains(&call.name()) =>
            {
                call.args.iter().collect()
            }
            Expr::ScalarFunction(call) => {
                let mut arguments = call.args.iter().enumerate();
                return arguments
                    .try_for_each(|(at, argument)| self.note(argument, || taken_by(call, at, schema)));
            }
            Expr::WindowFunction(call)
                if let ("ntile", [count]) | ("lag" | "lead" | "nth_value", [_, count, ..]) =
                    (call.fun.name(), &call.params.args[..]) =>
            {
                return self.note(count, || Some(DataType::Int32));
            }
            other => return self.note(other, || None),
        };
        let common = || common(choices.iter().filter_map(|choice| choice.get_type(schema).ok()));
        choices.iter().try_for_each(|choice| self.note(choice, common))
    }

    fn note_arms(&mut self, union: &Union) -> Result<()> {
        for arm in &union.inputs {
            let LogicalPlan::Projection(list) = arm.as_ref() else { continue };
            for (column, value) in list.expr.iter().enumerate() {
                let kinds = union.inputs.iter().map(|arm| arm.schema().field(column).data_type().clone());
                self.note(value, || common(kinds))?;
            }
        }
        Ok(())
    }
}

/// Text only wins if there is nothing else, since it may be a quoted constant.
fn common(kinds: impl Iterator<Item = DataType>) -> Option<DataType> {
    let typed = kinds.filter(|kind| !kind.is_null());
    typed
        .max_by_key(|kind| (!kind.is_string(), kind.is_floating(), kind.is_decimal(), kind.primitive_width()))
}

/// The type that a function takes in one place, if that is not text.
fn taken_by(call: &ScalarFunction, position: usize, schema: &DFSchema) -> Option<DataType> {
    // This is `= ANY ($1)`.
    if let ("array_has", 0, [_, item]) = (call.name(), position, &call.args[..]) {
        return Some(DataType::new_list(item.get_type(schema).ok()?, true));
    }
    let takes = |kind: &DataType| {
        let mut trial = call.clone();
        trial.args[position] = lit(ScalarValue::try_from(kind).unwrap_or(ScalarValue::Null));
        Expr::ScalarFunction(trial).get_type(schema).is_ok()
    };
    let numbers = if position == 0 || call.name().starts_with("array_percentile") {
        [DataType::Float64, DataType::Int32]
    } else {
        [DataType::Int32, DataType::Float64]
    };
    numbers.into_iter().find(takes).filter(|_| !takes(&DataType::Utf8View))
}
