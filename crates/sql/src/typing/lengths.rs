//! Which values are `char`s or `varchar`s, and of what length.
//!
//! Upstream gap: there are no such types, so a value is followed back to its column or its cast.

use arrow::datatypes::DataType;
use berth_types::Modifier::{self, Char, Places, Unrounded, Varchar};
use datafusion::common::Column;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use datafusion::scalar::ScalarValue;

use super::names::VARCHAR;
use crate::functions::arrays::dimensions;
use crate::functions::datetime::time::ROUND;
use crate::functions::modifiers::{CUT_CHAR, CUT_VARCHAR, FIT_CHAR, FIT_VARCHAR};
use crate::source::Source;

/// The length of a `char` whose values may have any, as those of a `coalesce` do.
pub(super) const ANY_LENGTH: u32 = u32::MAX;
pub(super) const ANY_CHAR: Modifier = Char(ANY_LENGTH);
/// The same, where a value may have come from a constant, a parameter or a `text`, and still has its spaces.
pub(super) const SPACED_CHAR: Modifier = Char(ANY_LENGTH - 1);

/// Whether it is that of `char`s of mixed lengths, which no table's column has.
pub fn is_mixed(modifier: Option<Modifier>) -> bool {
    matches!(modifier, Some(ANY_CHAR | SPACED_CHAR))
}

/// The functions over rows that give values of their first argument.
const PICKING: [&str; 8] =
    ["min", "max", "first_value", "last_value", "nth_value", "lag", "lead", "array_agg"];
/// The same among the others. An array has the modifier of its items.
const PASSING: [&str; 8] = [
    "stored_as",
    "array_element",
    "array_slice",
    "array_remove",
    "array_elements",
    "array_mode",
    "array_percentile_disc",
    "array_sorted_set",
];

/// They name the casts that tell a parameter from a `text`, while `char`s are followed.
pub(super) const VARCHAR_PARAMETER: &str = "varchar parameter";
pub(super) const OPEN_PARAMETER: &str = "open parameter";
/// This one then stays as a label, until the result is padded.
pub(super) const CHAR_PARAMETER: &str = "char parameter";

/// Those that the values of a table's columns are fitted to if it is made from this query.
pub fn modifiers(query: &LogicalPlan) -> Vec<Option<Modifier>> {
    let each = |at| {
        of_output(query, at).filter(|modifier| match modifier {
            Modifier::Digits { .. } => unreachable!(),
            Places(_) => {
                matches!(dimensions(query.schema().field(at).data_type()).1, DataType::Timestamp(..))
            }
            Char(_) | Varchar(_) => true,
            Unrounded(_) => false,
        })
    };
    (0..query.schema().fields().len()).map(each).collect()
}

#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    pub inputs: &'a [&'a LogicalPlan],
    pub outer: &'a [&'a LogicalPlan],
}

impl Scope<'_> {
    pub fn only(self, input: usize) -> Self {
        Scope { inputs: &self.inputs[input..=input], ..self }
    }
}

pub(super) fn of_value(value: &Expr, scope: Scope) -> Option<Modifier> {
    let char_in = |value| of_value(value, scope).filter(|modifier| matches!(modifier, Char(_)));
    match value {
        Expr::Alias(alias) => of_value(&alias.expr, scope),
        Expr::Column(column) => of_column(scope.inputs, column, scope.outer),
        Expr::OuterReferenceColumn(_, column) => of_column(scope.outer, column, &[]),
        Expr::ScalarSubquery(rows) => {
            of_inner_output(&rows.subquery, 0, &[scope.inputs, scope.outer].concat())
        }
        Expr::Cast(to) if [VARCHAR, VARCHAR_PARAMETER].contains(&to.field.name().as_str()) => {
            Some(Modifier::ANY_VARCHAR)
        }
        Expr::Cast(to) if to.field.name() == CHAR_PARAMETER => Some(as_char(&to.expr)),
        // VALUES casts a parameter to the type of a quoted constant in its column.
        Expr::Cast(to) if *to.field.data_type() == DataType::Utf8 => of_value(&to.expr, scope),
        // The ELSE is the first to be asked for its type.
        Expr::Case(case) => of_choice(
            case.else_expr.iter().chain(case.when_then_expr.iter().map(|(_, then)| then)).map(Box::as_ref),
            scope,
        ),
        Expr::ScalarFunction(call) => {
            let number = || match call.args.get(1)?.as_literal()? {
                ScalarValue::Int64(number) => u32::try_from((*number)?).ok(),
                _ => None,
            };
            match call.name() {
                "labelled" if text_of(&call.args[1]) == Some(CHAR_PARAMETER) => Some(as_char(&call.args[0])),
                "labelled" => of_value(&call.args[0], scope),
                "nullif" => of_nullif(&call.args[0], &call.args[1], scope),
                "array_replace" => of_choice(call.args.iter().step_by(2), scope)
                    .filter(|modifier| matches!(modifier, Char(_))),
                name if PASSING.contains(&name) => match of_value(&call.args[0], scope)? {
                    Varchar(_) => Some(Modifier::ANY_VARCHAR),
                    own => Some(own).filter(|own| matches!(own, Char(_))),
                },
                "make_array" | "array_concat" | "array_append" | "array_prepend" => {
                    of_choice(call.args.iter(), scope).filter(|modifier| matches!(modifier, Char(_)))
                }
                "coalesce" | "greatest" | "least" => of_choice(call.args.iter(), scope),
                name if name == CUT_CHAR.name || name == FIT_CHAR.name => number().map(Char),
                name if name == CUT_VARCHAR.name || name == FIT_VARCHAR.name => number().map(Varchar),
                name if name == ROUND.name => number().filter(|places| *places < 6).map(Places),
                _ => None,
            }
        }
        Expr::AggregateFunction(call) if PICKING.contains(&call.func.name()) => char_in(&call.params.args[0]),
        Expr::WindowFunction(call) if PICKING.contains(&call.fun.name()) => {
            // The third is the default of `lag` or `lead`.
            of_choice(call.params.args.iter().step_by(2), scope)
                .filter(|modifier| matches!(modifier, Char(_)))
        }
        _ => None,
    }
}

fn of_choice<'a>(values: impl Iterator<Item = &'a Expr>, scope: Scope) -> Option<Modifier> {
    let values = values.filter(|value| !is_null(value));
    let (quoted, typed): (Vec<_>, Vec<_>) = values.partition(|value| is_quoted(value));
    match of_value(typed.first()?, scope)? {
        Varchar(_) => Some(Modifier::ANY_VARCHAR),
        first => common(first, typed[1..].iter().map(|value| of_value(value, scope)), &quoted),
    }
}

/// It gives its `first` argument in the type in which the two are compared.
fn of_nullif(first: &Expr, second: &Expr, scope: Scope) -> Option<Modifier> {
    let is_open = is_quoted(second) || matches!(second, Expr::Literal(..) | Expr::Placeholder(_));
    match of_value(first, scope) {
        Some(Char(_)) if !is_open && of_value(second, scope).is_none() => None,
        Some(Varchar(_)) => matches!(of_value(second, scope), Some(Char(_))).then_some(SPACED_CHAR),
        None if is_quoted(first) => matches!(of_value(second, scope), Some(Char(_))).then(|| as_char(first)),
        own => own,
    }
}

/// What a constant or a parameter is if it is taken for a `char`.
fn as_char(constant: &Expr) -> Modifier {
    match constant {
        Expr::Alias(alias) => as_char(&alias.expr),
        Expr::Cast(to) => as_char(&to.expr),
        // The second is for the items of a quoted array.
        _ if text_of(constant).is_some_and(|text| text.ends_with(' ') || text.contains(" \"")) => SPACED_CHAR,
        _ => ANY_CHAR,
    }
}

fn text_of(constant: &Expr) -> Option<&str> {
    constant.as_literal()?.try_as_str()?
}

fn is_null(value: &Expr) -> bool {
    match value {
        Expr::Alias(alias) => is_null(&alias.expr),
        other => other.as_literal().is_some_and(ScalarValue::is_null),
    }
}

pub(super) fn is_quoted(value: &Expr) -> bool {
    match value {
        Expr::Alias(alias) => is_quoted(&alias.expr),
        Expr::Cast(to) => to.field.name() == OPEN_PARAMETER,
        other => matches!(other, Expr::Literal(ScalarValue::Utf8(_), _)),
    }
}

/// The value of an output, if it is a constant that passes the `test`.
pub(super) fn constant_at(rows: &LogicalPlan, position: usize, test: fn(&Expr) -> bool) -> Option<&Expr> {
    let LogicalPlan::Projection(list) = rows else { return None };
    Some(&list.expr[position]).filter(|value| test(value))
}

/// The `first` value that has a type gives it to all, and a modifier stays if all have it.
fn common(
    first: Modifier,
    mut rest: impl Iterator<Item = Option<Modifier>>,
    quoted: &[&Expr],
) -> Option<Modifier> {
    match first {
        Modifier::Digits { .. } => unreachable!(),
        Char(_) => {
            let mixed = |so_far, other| match other {
                Some(other @ Char(_)) if other != SPACED_CHAR && so_far != SPACED_CHAR => {
                    Some(if other == so_far { other } else { ANY_CHAR })
                }
                _ => None,
            };
            let constants = quoted.iter().map(|value| Some(as_char(value)));
            constants.chain(rest).try_fold(first, mixed).or(Some(SPACED_CHAR))
        }
        _ if quoted.is_empty() && rest.all(|other| other == Some(first)) => Some(first),
        Varchar(_) => Some(Modifier::ANY_VARCHAR),
        Places(_) | Unrounded(_) => None,
    }
}

fn of_column(plans: &[&LogicalPlan], column: &Column, outer: &[&LogicalPlan]) -> Option<Modifier> {
    let place = |plan: &LogicalPlan| plan.schema().maybe_index_of_column(column);
    plans.iter().find_map(|plan| Some(of_inner_output(plan, place(plan)?, outer)))?
}

pub(super) fn of_output(plan: &LogicalPlan, position: usize) -> Option<Modifier> {
    of_inner_output(plan, position, &[])
}

pub(super) fn of_inner_output(
    plan: &LogicalPlan,
    position: usize,
    outer: &[&LogicalPlan],
) -> Option<Modifier> {
    let inputs = plan.inputs();
    let (scope, of_output) =
        (Scope { inputs: &inputs, outer }, |input, at| of_inner_output(input, at, outer));
    let column = || Column::from(plan.schema().qualified_field(position));
    match plan {
        LogicalPlan::TableScan(scan) => {
            let at = scan.projection.as_ref().map_or(position, |positions| positions[position]);
            let Source(state) = scan.source.downcast_ref()?;
            state.table.columns.get(at)?.modifier
        }
        LogicalPlan::Projection(list) => of_value(&list.expr[position], scope),
        LogicalPlan::Distinct(Distinct::On(list)) => of_value(&list.select_expr[position], scope),
        LogicalPlan::SubqueryAlias(alias) => of_output(&alias.input, position),
        LogicalPlan::Union(_) => {
            let arms = inputs.iter().copied().filter(|arm| constant_at(arm, position, is_null).is_none());
            let quoted = |arm| constant_at(arm, position, is_quoted);
            let typed = arms.clone().filter(|arm| quoted(arm).is_none());
            let mut kinds = typed.map(|arm| of_output(arm, position));
            common(kinds.next()??, kinds, &Vec::from_iter(arms.filter_map(quoted)))
        }
        LogicalPlan::Subquery(lateral) => of_output(&lateral.subquery, position),
        LogicalPlan::Join(join) if !join.left.schema().has_column(&column()) => {
            of_column(&inputs[1..], &column(), &[&inputs[..1], outer].concat())
        }
        LogicalPlan::Unnest(node) => of_output(&node.input, node.dependency_indices[position]),
        LogicalPlan::RecursiveQuery(query) => of_output(&query.static_term, position),
        LogicalPlan::Values(list) => of_choice(list.values.iter().map(|row| &row[position]), scope),
        LogicalPlan::Window(node)
            if let Some(after) = position.checked_sub(node.input.schema().fields().len()) =>
        {
            of_value(&node.window_expr[after], scope)
        }
        LogicalPlan::Aggregate(node)
            if let Some(after) =
                position.checked_sub(plan.schema().fields().len() - node.aggr_expr.len()) =>
        {
            of_value(&node.aggr_expr[after], scope)
        }
        LogicalPlan::Aggregate(node) => {
            of_value(grouping_set_to_exprlist(&node.group_expr).ok()?.get(position)?, scope)
        }
        _ => of_column(&inputs, &column(), outer),
    }
}
