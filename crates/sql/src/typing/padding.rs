//! Spaces at the end of a `char` mean nothing, and its values are kept without them. So what is compared with one
//! loses its own, unless that is `text`, and it gets them back where PostgreSQL sees them, as in `LIKE` and in a result.
//!
//! A value of another type that has become a `char`, as in `coalesce(code, 'OSL  ')`, keeps its spaces for as long as
//! it is only passed on. It loses them where it is compared, serves as a key, or becomes `text`.

use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use berth_types::Modifier::{self, Char, Varchar};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::logical_expr::expr::{InList, InSubquery, Placeholder, SetComparison};
use datafusion::logical_expr::{Cast, Distinct, Expr, ExprSchemable, LogicalPlan, Projection, cast, lit};
use datafusion::scalar::ScalarValue;

use super::array_operators::OPEN_OPERAND;
use super::lengths::{
    ANY_LENGTH, CHAR_PARAMETER, OPEN_PARAMETER, SPACED_CHAR, Scope, VARCHAR_PARAMETER, constant_at, is_mixed,
    is_quoted, of_inner_output, of_output, of_value,
};
use crate::functions::arrays::dimensions;
use crate::functions::labelled::LABELLED;
use crate::functions::modifiers::{CUT_CHAR, FIT_CHAR, PAD_ITEMS, padded};
use crate::functions::scalar::is_untyped;
use crate::functions::text::regex;
use crate::rules::compares;
use crate::search::{any_expression, any_operator, is_set_operation, rewrite_node};
use crate::values::TextType;

/// Call this on a plan that was bound from SQL. `fill_in` puts in its `parameters`, after which their types are lost.
pub fn follow_chars(
    plan: LogicalPlan,
    parameters: &[ScalarValue],
    fill_in: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    if !parameters.iter().any(|value| TextType::of(value) == Some(TextType::Char)) && !has_char(&plan)? {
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
        Expr::Cast(to) if to.field.name() == CHAR_PARAMETER => {
            Transformed::yes(LABELLED.call(vec![*to.expr, lit(CHAR_PARAMETER)]))
        }
        Expr::Cast(to) if is_mark(&to) => Transformed::yes(*to.expr),
        other => Transformed::no(other),
    })
}

fn marked(part: Expr, parameters: &[ScalarValue]) -> Transformed<Expr> {
    let Expr::Placeholder(Placeholder { id, .. }) = &part else { return Transformed::no(part) };
    let index = id.strip_prefix('$').and_then(|number| number.parse::<usize>().ok()?.checked_sub(1));
    let name = match index.and_then(|index| TextType::of(parameters.get(index)?)) {
        Some(TextType::Varchar) => VARCHAR_PARAMETER,
        Some(TextType::Char) => CHAR_PARAMETER,
        Some(TextType::Open) => OPEN_PARAMETER,
        Some(TextType::Text) | None => return Transformed::no(part),
    };
    Transformed::yes(Expr::Cast(Cast { expr: Box::new(part), field: mark(name) }))
}

fn mark(name: &str) -> Arc<Field> {
    Arc::new(Field::new(name, DataType::Utf8View, true))
}

/// A parameter without a type takes that of the `char`s that it is mixed with.
fn take_for_char(value: &mut Expr) {
    match value {
        Expr::Alias(alias) => take_for_char(&mut alias.expr),
        Expr::Cast(to) if to.field.name() == OPEN_PARAMETER => to.field = mark(CHAR_PARAMETER),
        _ => {}
    }
}

fn is_char_parameter(value: &Expr) -> bool {
    matches!(value, Expr::Cast(to) if to.field.name() == CHAR_PARAMETER)
}

fn is_mark(cast: &Cast) -> bool {
    [VARCHAR_PARAMETER, CHAR_PARAMETER, OPEN_PARAMETER].contains(&cast.field.name().as_str())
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
        (kind, choice) if is_mixed(kind) => {
            pad_replaced(choice, scope, schema)?;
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

/// In an `array_replace` whose items have one length, pads them all, and so the one that is sought too.
pub(super) fn pad_replaced(value: &mut Expr, scope: Scope, schema: &DFSchema) -> Result<()> {
    if let Expr::ScalarFunction(call) = value
        && let ("array_replace", [items, sought, _]) = (call.func.name(), &mut call.args[..])
        && let kind @ Some(Char(length)) = of_value(items, scope)
        && !is_mixed(kind)
    {
        *items = shown(take(items), scope, schema)?;
        *sought = padded(cast(take(sought), DataType::Utf8View), length);
    }
    Ok(())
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
            "array_replace" => call.args.iter_mut().skip(2).collect(),
            "coalesce" | "make_array" | "array_concat" | "array_append" | "array_prepend" => {
                call.args.iter_mut().collect()
            }
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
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
    let is_united_char =
        |at| matches!(plan, LogicalPlan::Union(_)) && is_text(&plan, at) && is_char(of_output(&plan, at));
    let united_chars = Vec::from_iter((0..plan.schema().fields().len()).map(is_united_char));
    match &mut plan {
        // In INTERSECT and EXCEPT the first arm that has a type decides it, even beside `text`.
        LogicalPlan::Join(join) if is_set_operation(join) => {
            let kinds = |at| [&join.left, &join.right].map(|arm| of_output(arm, at));
            let kinds = Vec::from_iter((0..join.on.len()).map(kinds));
            let may_have_spaces = |own| !is_char(own) || is_mixed(own);
            let first = match join.left.as_ref() {
                LogicalPlan::Distinct(Distinct::All(rows)) => rows.clone(),
                _ => join.left.clone(),
            };
            let are_chars = |at: usize| {
                let deciding = usize::from(constant_at(&first, at, is_quoted).is_some());
                is_char(kinds[at][deciding])
            };
            for (side, arm) in [&mut join.left, &mut join.right].into_iter().enumerate() {
                trim_outputs(arm, |_, at| {
                    kinds[at][side] == Some(SPACED_CHAR) || are_chars(at) && may_have_spaces(kinds[at][side])
                })?;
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
            trim_outputs(rows, |rows, at| is_mixed(of_output(rows, at)))?
        }
        LogicalPlan::Distinct(Distinct::On(list)) => {
            let order = list.sort_expr.iter_mut().flatten().map(|key| &mut key.expr);
            order.chain(&mut list.on_expr).for_each(|key| trim_spaced(key, scope))
        }
        LogicalPlan::Sort(sort) => sort.expr.iter_mut().for_each(|key| trim_spaced(&mut key.expr, scope)),
        LogicalPlan::Aggregate(node) => {
            node.group_expr = take(&mut node.group_expr)
                .into_iter()
                .map(|key| as_group_key(key, scope))
                .collect::<Result<_>>()?
        }
        LogicalPlan::Union(union) => {
            for arm in &mut union.inputs {
                if let LogicalPlan::Projection(list) = Arc::make_mut(arm) {
                    let chars = list.expr.iter_mut().zip(&united_chars).filter(|(_, is_char)| **is_char);
                    chars.for_each(|(value, _)| take_for_char(value));
                }
                trim_outputs(arm, |arm, at| {
                    !united_chars[at] && is_text(arm, at) && of_output(arm, at) == Some(SPACED_CHAR)
                })?;
            }
        }
        _ => {}
    }
    Ok(rewrite_node(plan, |expr, schema| in_expression(expr, scope, schema).map(Transformed::yes))?.data)
}

fn is_char(kind: Option<Modifier>) -> bool {
    matches!(kind, Some(Char(_)))
}

/// Or a parameter, which has no type in the schema.
fn is_text(rows: &LogicalPlan, position: usize) -> bool {
    is_untyped(dimensions(rows.schema().field(position).data_type()).1)
}

fn as_group_key(key: Expr, scope: Scope) -> Result<Expr> {
    if let Expr::GroupingSet(_) = key {
        return key.map_children(|key| as_group_key(key, scope).map(Transformed::yes)).data();
    }
    if of_value(&key, scope) != Some(SPACED_CHAR) {
        return Ok(key);
    }
    let (relation, name) = key.qualified_name();
    Ok(trimmed(key.unalias()).alias_qualified(relation, name))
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

fn in_expression(mut expr: Expr, scope: Scope, schema: &DFSchema) -> Result<Expr> {
    let compare = |peers: Vec<&mut Expr>| {
        let kinds = Vec::from_iter(peers.iter().map(|peer| of_value(peer, scope)));
        trim(peers, &kinds)
    };
    let gives_char = is_char(of_value(&expr, scope));
    if gives_char {
        arms_mut(&mut expr).into_iter().for_each(take_for_char);
    }
    let mut passes_spaces = gives_char;
    for value in seen_padded(&mut expr) {
        *value = shown(take(value), scope, schema)?;
        passes_spaces = true;
    }
    match &mut expr {
        Expr::BinaryExpr(test) if compares(test.op) => compare(vec![&mut test.left, &mut test.right]),
        Expr::BinaryExpr(test) if regex::is_operator(test.op) => trim_spaced(&mut test.right, scope),
        Expr::Like(test) => trim_spaced(&mut test.pattern, scope),
        Expr::Between(test) => compare(vec![&mut test.expr, &mut test.low, &mut test.high]),
        Expr::InList(test) if is_among_texts(test, scope) => {}
        Expr::Cast(to) if to.field.name() == OPEN_OPERAND && is_char_parameter(&to.expr) => {
            return Ok(make_array(vec![take(&mut to.expr)]));
        }
        Expr::InList(test) => compare(test.list.iter_mut().chain([test.expr.as_mut()]).collect()),
        Expr::Case(case) if case.expr.is_some() => {
            let tested = case.when_then_expr.iter_mut().map(|(when, _)| when).chain(&mut case.expr);
            compare(tested.map(Box::as_mut).collect())
        }
        Expr::InSubquery(InSubquery { expr: value, subquery, .. })
        | Expr::SetComparison(SetComparison { expr: value, subquery, .. }) => {
            let rows = &mut subquery.subquery;
            let column = Column::from(rows.schema().qualified_field(0));
            let kinds =
                [of_value(value, scope), of_inner_output(rows, 0, &[scope.inputs, scope.outer].concat())];
            let mut item = column.clone().into();
            trim(vec![value, &mut item], &kinds);
            if !matches!(item, Expr::Column(_)) {
                let item = item.alias_qualified(column.relation, column.name);
                let list = Projection::try_new(vec![item], rows.clone())?;
                *rows = LogicalPlan::Projection(list).into();
            }
        }
        Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
            ("nullif", [value, other]) => {
                // It is shown with its spaces, so they must not be cut from the constant itself.
                if gives_char && is_quoted(value) {
                    *value = trimmed(take(value));
                }
                compare(vec![value, other])
            }
            ("greatest" | "least", values) if gives_char => values.iter_mut().for_each(take_for_char),
            ("concat_ws", [separator, ..]) => trim_spaced(separator, scope),
            ("array_to_string", [_, texts @ ..]) => {
                texts.iter_mut().for_each(|text| trim_spaced(text, scope))
            }
            ("array_has", [items, value])
                if !items.any_column_refs() && matches!(of_value(value, scope), Some(Char(_))) =>
            {
                *items = trimmed(cast(take(items), DataType::new_list(DataType::Utf8View, true)));
            }
            ("array_has", [items, value]) => compare(vec![items, value]),
            // What is sought takes the type of the items, even if it is a `text`.
            ("array_position" | "array_positions" | "array_remove" | "array_replace", [items, value, ..]) => {
                match of_value(items, scope) {
                    Some(Char(_)) if of_value(value, scope).is_none() && value.as_literal().is_none() => {
                        *value = trimmed(take(value));
                        compare(vec![items, value])
                    }
                    Some(Varchar(_)) => {}
                    _ => compare(vec![items, value]),
                }
            }
            _ => {}
        },
        // The order of distinct values must stay written as they are.
        Expr::AggregateFunction(call) if !call.params.distinct => {
            call.params.order_by.iter_mut().for_each(|key| trim_spaced(&mut key.expr, scope))
        }
        Expr::WindowFunction(call) => {
            let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            order.chain(&mut call.params.partition_by).for_each(|key| trim_spaced(key, scope));
            call.params.args.iter_mut().step_by(2).filter(|_| gives_char).for_each(take_for_char)
        }
        _ => {}
    }
    if passes_spaces {
        return Ok(expr);
    }
    // An array that becomes text is printed with the spaces of its items.
    let is_cast_of_items = matches!(&expr, Expr::Cast(to) if to.field.data_type().is_list());
    let as_text = |mut part: Expr| {
        if of_value(&part, scope) == Some(SPACED_CHAR)
            && (is_cast_of_items || part.get_type(schema).is_ok_and(|kind| is_untyped(&kind)))
        {
            trim_spaced(&mut part, scope);
        }
        Ok(Transformed::yes(part))
    };
    expr.map_children(as_text).data()
}

/// A `text` is compared as one with each item. So is a `varchar` with several constants, which take its type.
fn is_among_texts(InList { expr, list, .. }: &InList, scope: Scope) -> bool {
    match of_value(expr, scope) {
        None => expr.any_column_refs(),
        Some(Varchar(_)) => {
            list.len() > 1 && list.iter().any(is_char_parameter) && !list.iter().any(Expr::any_column_refs)
        }
        Some(_) => false,
    }
}

/// Those of its operands that it sees with their padding.
pub(super) fn seen_padded(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::BinaryExpr(test) => Vec::from_iter(regex::is_operator(test.op).then_some(test.left.as_mut())),
        Expr::Like(test) => Vec::from_iter((!ignores_padding(&test.pattern)).then_some(test.expr.as_mut())),
        Expr::ScalarFunction(call) => match call.func.name() {
            "concat" | "octet_length" | "as_json" | "as_json_key" | "format_identifier"
            | "format_literal" => call.args.iter_mut().collect(),
            "concat_ws" => call.args.iter_mut().skip(1).collect(),
            "array_to_string" => call.args.iter_mut().take(1).collect(),
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}

fn trim_spaced(value: &mut Expr, scope: Scope) {
    if of_value(value, scope) == Some(SPACED_CHAR) {
        *value = trimmed(take(value));
    }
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
        let may_have_spaces = matches!(kind, Some(Varchar(_))) || is_mixed(*kind);
        if is_quoted_array || may_have_spaces && peer.as_literal().is_none() {
            *peer = trimmed(take(peer));
        } else if let Some(text) = constant(peer, true) {
            text.truncate(text.trim_end_matches(' ').len());
        }
    }
}

/// One cast is taken for one to `varchar`, which drivers write. [`desugar`](crate::desugar) doubles one to `text`.
pub(super) fn constant(value: &mut Expr, may_be_cast: bool) -> Option<&mut String> {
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
