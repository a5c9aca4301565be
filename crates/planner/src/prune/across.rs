//! Carries `key = constant` from one side of a join to the other.
//!
//! DataFusion does so itself between plain columns, but not through a cast, nor into a subquery that it never saw.

use berth_sql::rules::other_zero;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{Expr, Operator, lit};

use super::filter;
use crate::tree::conditions::membership;
use crate::tree::{Col, Columns, Join, Node, Op, Side, Tree};

/// The join of `sides`, each filtered by the values that the other's keys are known to have.
pub fn join(join: Join, mut sides: [Tree; 2], columns: &Columns) -> Tree {
    let roles = Side::of(join.kind);
    for (from, to) in [(0, 1), (1, 0)] {
        for key in join.keys.iter().map(|(left, right)| [left, right]).filter(|_| !roles[to].keeps_unmatched)
        {
            let known = |side: usize| values(&sides[side], columns.unchanged(key[side])?);
            let (Some(values), None, false) = (known(from), known(to), join.nulls_match) else { continue };
            let Some(kind) = columns.kind_of(key[to]) else { continue };
            let list = values.iter().map(|value| value.cast_to(&kind).map(lit));
            let condition = match list.collect::<Result<Vec<_>, _>>().as_deref() {
                Ok([only]) => key[to].clone().eq(only.clone()),
                Ok(list) => {
                    key[to].clone().in_list(list.iter().cloned().chain(other_zero(list)).collect(), false)
                }
                Err(_) => continue,
            };
            sides[to] = filter(sides[to].clone(), vec![condition], columns);
        }
    }
    Node::new(Op::Join(join), sides.into())
}

/// All that `column` can be apart from NULL, if a filter lists them.
fn values(tree: &Node, column: Col) -> Option<Vec<ScalarValue>> {
    let listed = |condition: &Expr| {
        let alternatives = split_binary(condition, Operator::Or).into_iter().map(|alternative| {
            let (subject, values) = membership(alternative)?;
            (Col::of(subject) == Some(column)).then_some(values)
        });
        Some(alternatives.collect::<Option<Vec<_>>>()?.into_iter().flatten().cloned().collect())
    };
    let below = || values(tree.inputs.iter().find(|input| input.output.contains(&column))?, column);
    match &tree.op {
        Op::Filter(conditions) => conditions.iter().find_map(listed).or_else(below),
        Op::Compute(_)
        | Op::Join(_)
        | Op::Aggregate(_)
        | Op::Window(_)
        | Op::Sort { .. }
        | Op::Limit { .. } => below(),
        _ => None,
    }
}
