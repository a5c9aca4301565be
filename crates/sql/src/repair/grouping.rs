//! The keys of GROUP BY and DISTINCT ON, in the forms that DataFusion reads rightly.
//!
//! Upstream difference: the `1` of `DISTINCT ON (1)` or `ROLLUP (1)` is a constant, and not a position.
//!
//! Upstream gap: a ROLLUP or CUBE with a part of several keys.

use std::collections::{BTreeSet, HashSet};

use datafusion::logical_expr::{Expr as Bound, ExprSchemable, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Select, SelectItem, Value, ValueWithSpan,
};

use crate::ast::{folded, has_subquery, item_value};
use crate::functions::labelled::LABELLED;

/// Each set gets a copy of its keys, and a cube has two to the power of this many sets.
const PARTS_MAX: usize = 6;

pub const TWIN_KEYS: &str = "grouping sets over two outputs that have one value";

pub fn spell_out(select: &mut Select) {
    if let Some(Distinct::On(keys)) = &mut select.distinct {
        keys.iter_mut().for_each(|key| write_out_position(key, &select.projection));
    }
    let GroupByExpr::Expressions(groups, _) = &mut select.group_by else { return };
    // With no keys left, it would no longer be an aggregate.
    if groups.iter().any(|group| *group != Expr::Tuple(vec![])) {
        *groups = groups.drain(..).flat_map(without_brackets).collect();
    }
    for group in groups {
        let (Expr::Rollup(parts) | Expr::Cube(parts) | Expr::GroupingSets(parts)) = group else { continue };
        let keys = parts.iter_mut().flatten();
        keys.for_each(|key| write_out_position(key, &select.projection));
        if let Some(sets) = as_sets(group) {
            *group = Expr::GroupingSets(sets);
        }
    }
}

/// PostgreSQL takes two outputs with one value for two keys, of which a set may have one. DataFusion has one key.
pub fn has_twin_keys(select: &Select) -> bool {
    let GroupByExpr::Expressions(groups, _) = &select.group_by else { return false };
    let (mut keys, mut has_sets) = (Vec::new(), false);
    for group in groups {
        match group {
            Expr::Rollup(parts) | Expr::Cube(parts) | Expr::GroupingSets(parts) => {
                has_sets = true;
                keys.extend(parts.iter().flatten());
            }
            key => keys.push(key),
        }
    }
    let outputs = || select.projection.iter().filter(|_| has_sets).map_while(item_value);
    let position = |key: &Expr| {
        match key {
        Expr::Value(ValueWithSpan { value: Value::Number(position, _), .. }) => {
            position.parse::<usize>().ok()?.checked_sub(1)
        }
        _ => outputs().position(|output| output == key).or_else(|| {
            let Expr::Identifier(name) = key else { return None };
            let is_it = |item: &SelectItem| matches!(item, SelectItem::ExprWithAlias { alias, .. } if folded(alias) == folded(name));
            select.projection.iter().position(is_it)
        }),
    }
    };
    let positions: BTreeSet<usize> = keys.into_iter().filter(|_| has_sets).filter_map(position).collect();
    let mut values = HashSet::new();
    !outputs().enumerate().all(|(at, output)| !positions.contains(&at) || values.insert(output))
}

/// A cast that changes nothing is no key of its own in PostgreSQL, so the two are NULL in the same sets.
pub fn has_key_beside_its_cast(operator: &LogicalPlan) -> bool {
    let LogicalPlan::Aggregate(aggregate) = operator else { return false };
    let [Bound::GroupingSet(sets)] = &aggregate.group_expr[..] else { return false };
    let keys = sets.distinct_expr();
    keys.iter().any(|key| {
        let Bound::ScalarFunction(call) = key else { return false };
        matches!(&call.args[..], [Bound::Cast(cast), _] if call.name() == LABELLED.name()
            && keys.contains(&cast.expr.as_ref())
            && cast.expr.get_type(aggregate.input.schema()).is_ok_and(|kind| kind == *cast.field.data_type()))
    })
}

fn without_brackets(group: Expr) -> Vec<Expr> {
    if let Expr::Tuple(keys) = group { keys } else { vec![group] }
}

/// DataFusion would take the `1` of `ROLLUP (1)` or `DISTINCT ON (1)` for a constant.
fn write_out_position(key: &mut Expr, outputs: &[SelectItem]) {
    let Expr::Value(ValueWithSpan { value: Value::Number(position, _), .. }) = key else { return };
    let index = position.parse::<usize>().ok().and_then(|position| position.checked_sub(1));
    let Some(item) = index.and_then(|index| outputs.get(index)) else { return };
    match (item, item_value(item)) {
        // A copy of a subquery could hold another such copy, and so on.
        (SelectItem::ExprWithAlias { alias, expr }, _) if has_subquery(expr) => {
            *key = Expr::Identifier(alias.clone())
        }
        (_, Some(output)) => *key = output.clone(),
        (_, None) => {}
    }
}

/// For a ROLLUP or CUBE with a part of several keys, which DataFusion refuses.
fn as_sets(group: &Expr) -> Option<Vec<Vec<Expr>>> {
    let is_composite = |parts: &[Vec<Expr>]| {
        parts.len() <= PARTS_MAX && !has_subquery(group) && parts.iter().any(|part| part.len() > 1)
    };
    match group {
        Expr::Rollup(parts) if is_composite(parts) => {
            Some((0..=parts.len()).rev().map(|kept| parts[..kept].concat()).collect())
        }
        Expr::Cube(parts) if is_composite(parts) => {
            let with = |sets: Vec<Vec<Expr>>, part: &Vec<Expr>| {
                sets.iter().flat_map(|set| [[&set[..], part].concat(), set.clone()]).collect()
            };
            Some(parts.iter().fold(vec![vec![]], with))
        }
        _ => None,
    }
}
