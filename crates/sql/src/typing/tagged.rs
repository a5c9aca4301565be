//! `uuid`, `json` and `jsonb` are bytes to DataFusion. This gives them their operators, and keeps those of bytes away.

use arrow::datatypes::DataType;
use berth_types::{JSON, JSONB, UUID};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, SortExpr, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::quoted::WITH_ITEMS;
use crate::functions::json::{self, is_json};
use crate::functions::keys::holds;
use crate::functions::scalar::{has_text_for_uuids, is_tagged, is_untyped};
use crate::functions::text::reading::{READ, READ_OR_NULL, STORED};
use crate::values::{pg_type, sql_name};

/// They pass values on, or are made for these types.
const INDIFFERENT: &str =
    "coalesce labelled only_row canonical make_array array_append array_prepend as_text as_json as_numeric
    count array_agg first_value last_value nth_value lag lead any_value grouping";
/// They compare, which for a `uuid` is to compare its bytes.
const COMPARING: &str = "nullif greatest least array_has array_position array_remove array_replace";

#[derive(Debug)]
pub(crate) struct TaggedOperators;

impl ExprPlanner for TaggedOperators {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::*;
        let (Ok(left_type), Ok(right_type)) = (raw.left.get_type(schema), raw.right.get_type(schema)) else {
            return Ok(PlannerResult::Original(raw));
        };
        let Some(kind) = [&left_type, &right_type].into_iter().find(|kind| is_tagged(kind)) else {
            return Ok(PlannerResult::Original(raw));
        };
        let RawBinaryExpr { op, left, right } = raw;
        // Text that is no constant has its own type, and is joined to the other's text.
        let is_open = |value: &Expr| matches!(value, Expr::Literal(..) | Expr::Placeholder(_));
        let typed = |value: Expr, to: &DataType| match value.get_type(schema) {
            Ok(own) if is_untyped(&own) && is_open(&value) => cast(value, to.clone()),
            _ => value,
        };
        let texts = DataType::new_list(DataType::Utf8View, true);
        let are_jsonb = [(&left, &left_type), (&right, &right_type)]
            .iter()
            .all(|(value, own)| **own == JSONB || is_untyped(own) && is_open(value));
        Ok(PlannerResult::Planned(match op {
            Arrow => json::GET.call(vec![left, right]),
            LongArrow => json::GET_TEXT.call(vec![left, right]),
            HashArrow => json::GET.call(vec![left, typed(right, &texts)]),
            HashLongArrow => json::GET_TEXT.call(vec![left, typed(right, &texts)]),
            Question => json::HAS_ANY.call(vec![left, right]),
            QuestionPipe => json::HAS_ANY.call(vec![left, typed(right, &texts)]),
            QuestionAnd => json::HAS_ALL.call(vec![left, typed(right, &texts)]),
            AtArrow if are_jsonb => json::CONTAINS.call(vec![typed(left, kind), typed(right, kind)]),
            ArrowAt if are_jsonb => json::CONTAINS.call(vec![typed(right, kind), typed(left, kind)]),
            Minus if left_type == JSONB => json::DELETE.call(vec![left, right]),
            StringConcat if are_jsonb => json::CONCATENATE.call(vec![typed(left, kind), typed(right, kind)]),
            StringConcat if !left_type.is_list() && !right_type.is_list() => {
                let (left, right) = (cast(left, DataType::Utf8View), cast(right, DataType::Utf8View));
                return Ok(PlannerResult::Original(RawBinaryExpr { op, left, right }));
            }
            Eq | NotEq | Lt | LtEq | Gt | GtEq => {
                return Ok(PlannerResult::Original(RawBinaryExpr {
                    op,
                    left: typed(left, kind),
                    right: typed(right, kind),
                }));
            }
            _ => return Ok(PlannerResult::Original(RawBinaryExpr { op, left, right })),
        }))
    }
}

/// Runs before coercion. Returns whether `expr` has changed.
pub(super) fn in_expression(expr: &mut Expr, schema: &DFSchema) -> Result<bool> {
    use Operator::*;
    match expr {
        Expr::BinaryExpr(test) => {
            let is_equality = matches!(test.op, Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom);
            compared(vec![&mut test.left, &mut test.right], is_equality, schema)
        }
        Expr::InList(test) => {
            compared(test.list.iter_mut().chain([test.expr.as_mut()]).collect(), true, schema)
        }
        Expr::Between(test) => compared(vec![&mut test.expr, &mut test.low, &mut test.high], false, schema),
        Expr::ScalarFunction(call) if ["concat", "concat_ws", "format_literal"].contains(&call.name()) => {
            let tagged = call.args.iter_mut().filter(|value| tag_of(value, schema).is_some());
            Ok(tagged.map(|value| *value = cast(std::mem::take(value), DataType::Utf8View)).count() > 0)
        }
        Expr::ScalarFunction(call)
            if ["coalesce", "nullif", "greatest", "least"].contains(&call.name())
                && call.args.iter().any(|value| tag_of(value, schema) == Some(UUID))
                || WITH_ITEMS.contains(&call.name())
                    && has_text_for_uuids(&Vec::from_iter(
                        call.args.iter().flat_map(|it| it.get_type(schema)),
                    )) =>
        {
            let texts = call
                .args
                .iter_mut()
                .filter(|value| value.get_type(schema).is_ok_and(|kind| kind.is_string()));
            Ok(texts.map(|value| *value = cast(std::mem::take(value), UUID)).count() > 0)
        }
        Expr::ScalarFunction(call) => check_call(call.func.name(), &call.args, &[], schema),
        Expr::AggregateFunction(call) => {
            check_call(call.func.name(), &call.params.args, &call.params.order_by, schema)
        }
        Expr::WindowFunction(call) => {
            check_call(call.fun.name(), &call.params.args, &call.params.order_by, schema)?;
            // DataFusion has no frames over bytes. A `uuid`'s text is in the same order.
            let keys = call.params.order_by.iter_mut().filter(|key| tag_of(&key.expr, schema).is_some());
            Ok(keys.map(|key| key.expr = cast(std::mem::take(&mut key.expr), DataType::Utf8View)).count() > 0)
        }
        _ => Ok(false),
    }
}

pub(super) fn check_sort(plan: &LogicalPlan) -> Result<()> {
    if let LogicalPlan::Sort(sort) = plan { check_order(&sort.expr, sort.input.schema()) } else { Ok(()) }
}

fn check_order(order: &[SortExpr], schema: &DFSchema) -> Result<()> {
    match order.iter().filter_map(|key| key.expr.get_type(schema).ok()).any(|kind| holds(&kind, is_json)) {
        true => not_impl_err!("an order of JSON values; order by a part of them, with ->>"),
        false => Ok(()),
    }
}

fn tag_of(value: &Expr, schema: &DFSchema) -> Option<DataType> {
    value.get_type(schema).ok().filter(is_tagged)
}

fn check_call(name: &str, arguments: &[Expr], order: &[SortExpr], schema: &DFSchema) -> Result<bool> {
    check_order(order, schema)?;
    let Some(kind) = arguments.iter().find_map(|value| tag_of(value, schema)) else { return Ok(false) };
    let is_in = |names: &str| names.split_whitespace().any(|own| own == name);
    let is_own = name.starts_with("json")
        || name.starts_with("subquery_")
        || [READ.name, READ_OR_NULL.name, STORED.name].contains(&name);
    match is_own
        || is_in(INDIFFERENT)
        || kind == UUID && is_in(COMPARING)
        || kind == JSONB && is_in("nullif array_has array_position array_remove array_replace")
    {
        true => Ok(false),
        false => not_impl_err!("{name} of a {}", sql_name(&pg_type(&kind))),
    }
}

/// A stored `uuid` is compared as the text that it is stored as, by which a scan can skip and a join finds its buckets.
fn compared(peers: Vec<&mut Expr>, is_equality: bool, schema: &DFSchema) -> Result<bool> {
    let Some(kind) = peers.iter().find_map(|peer| tag_of(peer, schema)) else { return Ok(false) };
    if kind == JSON || kind == JSONB && !is_equality {
        return not_impl_err!("this comparison of {}; compare a part, with ->>", sql_name(&pg_type(&kind)));
    }
    let is_stored = |peer: &Expr| matches!(peer, Expr::ScalarFunction(call) if call.name() == STORED.name);
    let as_text = kind == UUID && peers.iter().any(|peer| is_stored(peer));
    for peer in peers {
        *peer = match std::mem::take(peer) {
            Expr::ScalarFunction(mut call)
                if as_text && call.name() == STORED.name && tag_of(&call.args[1], schema) == Some(UUID) =>
            {
                call.args.swap_remove(0)
            }
            other if as_text => cast(cast(other, UUID), DataType::Utf8View),
            other if tag_of(&other, schema).as_ref() == Some(&kind) => other,
            other => cast(other, kind.clone()),
        };
    }
    Ok(true)
}
