//! Spaces at the end of a `char` mean nothing, and its values are kept without them. So what is compared with one
//! loses its own, unless that is `text`, and it gets them back where PostgreSQL sees them, as in `LIKE` and in a result.
//!
//! Upstream gap: there is no such type, so a value is followed back to its column or its cast.

use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use berth_types::Modifier::{self, Char, Places, Unrounded, Varchar};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::logical_expr::expr::{InSubquery, Placeholder, SetComparison};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Cast, Distinct, Expr, ExprSchemable, LogicalPlan, Projection, cast, lit};
use datafusion::scalar::ScalarValue;

use super::names::VARCHAR;
use crate::functions::arrays::dimensions;
use crate::functions::datetime::time::ROUND;
use crate::functions::modifiers::{CUT_CHAR, CUT_VARCHAR, FIT_CHAR, FIT_VARCHAR, PAD_ITEMS, padded};
use crate::functions::text::regex;
use crate::rules::compares;
use crate::search::{any_expression, any_operator, is_set_operation, rewrite_node};
use crate::source::{Received, Source};
use crate::values::TextType;

/// The length of a `char` whose values may have any, as those of a `coalesce` do.
const ANY_LENGTH: u32 = u32::MAX;
/// No column has it.
pub const ANY_CHAR: Modifier = Char(ANY_LENGTH);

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
const VARCHAR_PARAMETER: &str = "varchar parameter";
const OPEN_PARAMETER: &str = "open parameter";

/// Call this on a plan that was bound from SQL. `fill_in` puts in its `parameters`, after which their types are lost.
pub fn follow_chars(
    plan: LogicalPlan,
    parameters: &[ScalarValue],
    fill_in: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    if !has_char(&plan)? {
        return fill_in(plan);
    }
    let rewrite = |plan: LogicalPlan, change: &dyn Fn(Expr) -> Transformed<Expr>| {
        if parameters.is_empty() {
            return Ok(plan);
        }
        plan.transform_up_with_subqueries(|node| rewrite_node(node, |part, _| Ok(change(part)))).data()
    };
    let plan = fill_in(rewrite(plan, &|part| marked(part, parameters))?)?;
    rewrite(in_plan(plan, &[])?, &|part| match part {
        Expr::Cast(to) if is_mark(&to) => Transformed::yes(*to.expr),
        other => Transformed::no(other),
    })
}

fn marked(part: Expr, parameters: &[ScalarValue]) -> Transformed<Expr> {
    let Expr::Placeholder(Placeholder { id, .. }) = &part else { return Transformed::no(part) };
    let index = id.strip_prefix('$').and_then(|number| number.parse::<usize>().ok()?.checked_sub(1));
    let name = match index.and_then(|index| TextType::of(parameters.get(index)?)) {
        Some(TextType::Varchar) => VARCHAR_PARAMETER,
        Some(TextType::Open) => OPEN_PARAMETER,
        Some(TextType::Text) | None => return Transformed::no(part),
    };
    let field = Arc::new(Field::new(name, DataType::Utf8View, true));
    Transformed::yes(Expr::Cast(Cast { expr: Box::new(part), field }))
}

fn is_mark(cast: &Cast) -> bool {
    [VARCHAR_PARAMETER, OPEN_PARAMETER].contains(&cast.field.name().as_str())
}

pub(super) fn has_char(plan: &LogicalPlan) -> Result<bool> {
    let is_cast = |part: &Expr| matches!(part, Expr::ScalarFunction(call) if [CUT_CHAR.name, FIT_CHAR.name].contains(&call.name()));
    any_operator(plan, |node| match node {
        LogicalPlan::TableScan(_) => {
            Ok((0..node.schema().fields().len()).any(|at| matches!(of_output(node, at), Some(Char(_)))))
        }
        _ => any_expression(node, is_cast),
    })
}

/// With its padding, if it is a `char` whose length is known here.
pub(super) fn shown(mut value: Expr, scope: Scope, schema: &DFSchema) -> Result<Expr> {
    match (of_value(&value, scope), &mut value) {
        (Some(ANY_CHAR), choice) => {
            for arm in arms_mut(choice) {
                *arm = shown(take(arm), scope, schema)?;
            }
        }
        (Some(Char(length)), _) => match value.get_type(schema) {
            Ok(kind) if kind.is_string() => value = cast(padded(value, length), kind),
            Ok(kind) if dimensions(&kind).1.is_string() => {
                value = PAD_ITEMS.call(vec![value, lit(i64::from(length))])
            }
            _ => {}
        },
        _ => {}
    }
    Ok(value)
}

/// The values that it chooses between, if it is a choice.
pub(super) fn arms_mut(choice: &mut Expr) -> Vec<&mut Expr> {
    match choice {
        Expr::Alias(alias) => vec![&mut alias.expr],
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|(_, then)| then).chain(&mut case.else_expr);
            results.map(Box::as_mut).collect()
        }
        Expr::ScalarFunction(call) => match call.func.name() {
            "labelled" => vec![&mut call.args[0]],
            "coalesce" | "make_array" | "array_concat" | "array_append" | "array_prepend" => {
                call.args.iter_mut().collect()
            }
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}

/// Those that the values of a table's columns are fitted to if it is made from this query.
pub fn modifiers(query: &LogicalPlan) -> Vec<Option<Modifier>> {
    let each = |at| {
        of_output(query, at).filter(|modifier| match modifier {
            Places(_) => {
                matches!(dimensions(query.schema().field(at).data_type()).1, DataType::Timestamp(..))
            }
            Char(_) | Varchar(_) => true,
            Unrounded(_) => false,
        })
    };
    (0..query.schema().fields().len()).map(each).collect()
}

/// `outer` are the plans whose columns it can refer to as a subquery, the nearest first.
fn in_plan(plan: LogicalPlan, outer: &[&LogicalPlan]) -> Result<LogicalPlan> {
    let inputs: Vec<LogicalPlan> = plan.inputs().into_iter().cloned().collect();
    let scope = Scope { inputs: &Vec::from_iter(&inputs), outer };
    let (around, mut done) = ([scope.inputs, outer].concat(), 0);
    let is_join = matches!(plan, LogicalPlan::Join(_));
    let plan = plan.map_children(|input| {
        // The right side of a join may be LATERAL.
        let left = &scope.inputs[..if is_join { done } else { 0 }];
        done += 1;
        in_plan(input, &[left, outer].concat()).map(Transformed::yes)
    })?;
    let mut plan = plan.data.map_subqueries(|rows| in_plan(rows, &around).map(Transformed::yes))?.data;
    match &mut plan {
        // In INTERSECT and EXCEPT the first arm that has a type decides it, even beside `text`.
        LogicalPlan::Join(join) if is_set_operation(join) => {
            let kinds = |at| [&join.left, &join.right].map(|arm| of_output(arm, at));
            let kinds = Vec::from_iter((0..join.on.len()).map(kinds));
            let may_have_spaces = |own| !matches!(own, Some(Char(length)) if length != ANY_LENGTH);
            let first = match join.left.as_ref() {
                LogicalPlan::Distinct(Distinct::All(rows)) => rows.clone(),
                _ => join.left.clone(),
            };
            let are_chars = |at: usize| {
                let deciding = usize::from(is_constant(&first, at, is_quoted));
                matches!(kinds[at][deciding], Some(Char(_)))
            };
            for (side, arm) in [&mut join.left, &mut join.right].into_iter().enumerate() {
                trim_outputs(arm, |_, at| are_chars(at) && may_have_spaces(kinds[at][side]))?;
            }
        }
        LogicalPlan::Join(join) => {
            for (left, right) in &mut join.on {
                let kinds = [of_value(left, scope.only(0)), of_value(right, scope.only(1))];
                trim(vec![left, right], &kinds);
            }
        }
        // It may have come from a `text` or a constant, as in a UNION.
        LogicalPlan::Distinct(Distinct::All(rows)) => {
            trim_outputs(rows, |rows, at| of_output(rows, at) == Some(ANY_CHAR))?
        }
        _ => {}
    }
    Ok(rewrite_node(plan, |expr, schema| in_expression(expr, scope, schema).map(Transformed::yes))?.data)
}

fn trim_outputs(rows: &mut Arc<LogicalPlan>, is_wanted: impl Fn(&LogicalPlan, usize) -> bool) -> Result<()> {
    let each = |(position, column): (usize, Column)| match is_wanted(rows, position) {
        true => trimmed(column.clone().into()).alias_qualified(column.relation, column.name),
        false => column.into(),
    };
    let values = Vec::from_iter(rows.schema().columns().into_iter().enumerate().map(each));
    if values.iter().any(|value| value.try_as_col().is_none()) {
        *rows = LogicalPlan::Projection(Projection::try_new(values, rows.clone())?).into();
    }
    Ok(())
}

#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    pub inputs: &'a [&'a LogicalPlan],
    pub outer: &'a [&'a LogicalPlan],
}

impl Scope<'_> {
    fn only(self, input: usize) -> Self {
        Scope { inputs: &self.inputs[input..=input], ..self }
    }
}

fn in_expression(mut expr: Expr, scope: Scope, schema: &DFSchema) -> Result<Expr> {
    let compare = |peers: Vec<&mut Expr>| {
        let kinds = Vec::from_iter(peers.iter().map(|peer| of_value(peer, scope)));
        trim(peers, &kinds)
    };
    let pad = |value: &mut Expr| shown(take(value), scope, schema).map(|shown| *value = shown);
    match &mut expr {
        Expr::BinaryExpr(test) if compares(test.op) => compare(vec![&mut test.left, &mut test.right]),
        Expr::BinaryExpr(test) if regex::is_operator(test.op) => pad(&mut test.left)?,
        Expr::Like(test) if !ignores_padding(&test.pattern) => pad(&mut test.expr)?,
        Expr::Between(test) => compare(vec![&mut test.expr, &mut test.low, &mut test.high]),
        Expr::InList(test) => compare(test.list.iter_mut().chain([test.expr.as_mut()]).collect()),
        Expr::Case(case) if case.expr.is_some() => {
            let tested = case.when_then_expr.iter_mut().map(|(when, _)| when).chain(&mut case.expr);
            compare(tested.map(Box::as_mut).collect())
        }
        Expr::InSubquery(InSubquery { expr: value, subquery, .. })
        | Expr::SetComparison(SetComparison { expr: value, subquery, .. }) => {
            let rows = &mut subquery.subquery;
            let column = Column::from(rows.schema().qualified_field(0));
            let (kinds, mut item) = ([of_value(value, scope), of_output(rows, 0)], column.clone().into());
            trim(vec![value, &mut item], &kinds);
            if !matches!(item, Expr::Column(_)) {
                let item = item.alias_qualified(column.relation, column.name);
                let list = Projection::try_new(vec![item], rows.clone())?;
                *rows = LogicalPlan::Projection(list).into();
            }
        }
        Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
            ("nullif", peers) => compare(peers.iter_mut().collect()),
            (
                "concat" | "concat_ws" | "octet_length" | "as_json" | "as_json_key" | "format_identifier"
                | "format_literal",
                values,
            ) => values.iter_mut().try_for_each(pad)?,
            ("array_to_string", [items, ..]) => pad(items)?,
            ("array_has", [items, value])
                if !items.any_column_refs() && matches!(of_value(value, scope), Some(Char(_))) =>
            {
                *items = trimmed(cast(take(items), DataType::new_list(DataType::Utf8View, true)));
            }
            ("array_has" | "array_position" | "array_positions" | "array_remove", [items, value]) => {
                compare(vec![items, value])
            }
            _ => {}
        },
        _ => {}
    }
    Ok(expr)
}

/// Such a pattern stays one by which a scan can skip rows.
fn ignores_padding(pattern: &Expr) -> bool {
    let pattern = match pattern {
        Expr::Cast(to) if is_mark(to) => &to.expr,
        other => other,
    };
    let pattern = pattern.as_literal().and_then(ScalarValue::try_as_str).flatten();
    pattern.is_some_and(|text| text.ends_with('%') && !text.contains([' ', '_', '\\']))
}

fn trimmed(value: Expr) -> Expr {
    CUT_CHAR.call(vec![value, lit(i64::from(ANY_LENGTH))])
}

/// Among values that are compared, and have these modifiers.
fn trim(peers: Vec<&mut Expr>, kinds: &[Option<Modifier>]) {
    if !kinds.iter().any(|kind| matches!(kind, Some(Char(_)))) {
        return;
    }
    for (peer, kind) in peers.into_iter().zip(kinds) {
        let is_quoted_array =
            matches!(&*peer, Expr::Cast(to) if is_quoted(&to.expr) && to.field.data_type().is_list());
        if is_quoted_array || matches!(kind, Some(Varchar(_) | ANY_CHAR)) && peer.as_literal().is_none() {
            *peer = trimmed(take(peer));
        } else if let Some(text) = constant(peer, true) {
            text.truncate(text.trim_end_matches(' ').len());
        }
    }
}

/// One cast is taken for one to `varchar`, which drivers write. [`desugar`](crate::desugar) doubles one to `text`.
fn constant(value: &mut Expr, may_be_cast: bool) -> Option<&mut String> {
    match value {
        Expr::Literal(ScalarValue::Utf8(text) | ScalarValue::Utf8View(text), _) => text.as_mut(),
        Expr::Alias(alias) => constant(&mut alias.expr, may_be_cast),
        Expr::Cast(to) if may_be_cast || is_mark(to) => {
            let may_be_cast = may_be_cast && is_mark(to);
            constant(&mut to.expr, may_be_cast)
        }
        Expr::ScalarFunction(call) if call.name() == "labelled" => constant(&mut call.args[0], may_be_cast),
        _ => None,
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
                "labelled" | "nullif" => of_value(&call.args[0], scope),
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
        first => common(first, typed[1..].iter().map(|value| of_value(value, scope)), !quoted.is_empty()),
    }
}

fn is_null(value: &Expr) -> bool {
    match value {
        Expr::Alias(alias) => is_null(&alias.expr),
        other => other.as_literal().is_some_and(ScalarValue::is_null),
    }
}

fn is_quoted(value: &Expr) -> bool {
    match value {
        Expr::Alias(alias) => is_quoted(&alias.expr),
        Expr::Cast(to) => to.field.name() == OPEN_PARAMETER,
        other => matches!(other, Expr::Literal(ScalarValue::Utf8(_), _)),
    }
}

fn is_constant(rows: &LogicalPlan, position: usize, test: fn(&Expr) -> bool) -> bool {
    matches!(rows, LogicalPlan::Projection(list) if test(&list.expr[position]))
}

/// The `first` value that has a type gives it to all, and a modifier stays if all have it.
fn common(
    first: Modifier,
    mut rest: impl Iterator<Item = Option<Modifier>>,
    has_quoted: bool,
) -> Option<Modifier> {
    match first {
        _ if !has_quoted && rest.all(|other| other == Some(first)) => Some(first),
        Char(_) => Some(ANY_CHAR),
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

fn of_inner_output(plan: &LogicalPlan, position: usize, outer: &[&LogicalPlan]) -> Option<Modifier> {
    let inputs = plan.inputs();
    let (scope, of_output) =
        (Scope { inputs: &inputs, outer }, |input, at| of_inner_output(input, at, outer));
    let column = || Column::from(plan.schema().qualified_field(position));
    match plan {
        LogicalPlan::TableScan(scan) => {
            let at = scan.projection.as_ref().map_or(position, |positions| positions[position]);
            if let Some(Received { modifiers, .. }) = scan.source.downcast_ref() {
                return *modifiers.get(at)?;
            }
            let Source(state) = scan.source.downcast_ref()?;
            state.table.columns.get(at)?.modifier
        }
        LogicalPlan::Projection(list) => of_value(&list.expr[position], scope),
        LogicalPlan::Distinct(Distinct::On(list)) => of_value(&list.select_expr[position], scope),
        LogicalPlan::SubqueryAlias(alias) => of_output(&alias.input, position),
        LogicalPlan::Union(_) => {
            let arms = inputs.iter().copied().filter(|arm| !is_constant(arm, position, is_null));
            let (quoted, typed): (Vec<_>, Vec<_>) =
                arms.partition(|arm| is_constant(arm, position, is_quoted));
            let mut kinds = typed.into_iter().map(|arm| of_output(arm, position));
            common(kinds.next()??, kinds, !quoted.is_empty())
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
