//! DISTINCT aggregates over too many values for one node.
//!
//! Such a call's state is its set of values, so with few groups all values would meet in a few places.
//! Instead, each argument is made distinct by a grouping of its own, and the results are joined on the groups.

use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, Operator, binary_expr, when};

use super::Distributor;
use crate::tree::{Aggregate, Col, Join, Node, Op, Tree};

/// Fewer are merged sooner than the input is read again.
const MOST_MERGED_VALUES: f64 = 1_000_000.0;

/// An argument, the column for its distinct values, and the calls on that column.
type SharedArgument = (Expr, Col, Vec<(Col, Expr)>);

impl Distributor<'_> {
    /// The same aggregate without DISTINCT calls, if that is worth it.
    pub(super) fn without_distinct(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        let groups = input.estimate.groups(&aggregate.groups);
        let is_large =
            distinct_values(aggregate, input) > MOST_MERGED_VALUES && groups < self.costs.most_runs();
        if !is_large || aggregate.sets.is_some() || !input.is_repeatable(self.columns) {
            return None;
        }
        let mut plain = Vec::new();
        let mut by_argument: Vec<SharedArgument> = Vec::new();
        for (column, call) in &aggregate.calls {
            let Some(argument) = distinct_argument(call) else {
                plain.push((*column, call.clone()));
                continue;
            };
            if by_argument.iter().all(|(other, ..)| *other != argument) {
                by_argument.push((argument.clone(), self.columns.add_for(&argument).ok()?, vec![]));
            }
            let (_, value, calls) = by_argument.iter_mut().find(|(other, ..)| *other == argument)?;
            let Expr::AggregateFunction(call) = call else { return None };
            calls.push((*column, call.func.call(vec![value.expr()])));
        }
        let grouped =
            |groups, calls, input| Node::new(Op::Aggregate(Aggregate::new(groups, calls)), vec![input]);
        let mut parts = Vec::from_iter(
            (!plain.is_empty()).then(|| grouped(aggregate.groups.clone(), plain, input.clone())),
        );
        for (argument, value, calls) in by_argument {
            let values = Node::compute(input.clone(), vec![(value, argument)]);
            let values = grouped([&aggregate.groups[..], &[value]].concat(), vec![], values);
            parts.push(grouped(aggregate.groups.clone(), calls, values));
        }
        parts.into_iter().reduce(|all, part| self.side_by_side(all, part, &aggregate.groups))
    }

    /// Joins two aggregates that have the same groups.
    fn side_by_side(&mut self, left: Tree, right: Tree, groups: &[Col]) -> Tree {
        let copies: Vec<_> =
            groups.iter().map(|group| (self.columns.add_copy(*group), group.expr())).collect();
        let same = |(copy, group): &(Col, Expr)| {
            binary_expr(group.clone(), Operator::IsNotDistinctFrom, copy.expr())
        };
        let conditions = copies.iter().map(same).collect();
        let right = Node::compute(right, copies);
        let own = right.output.iter().copied().filter(|column| !groups.contains(column)).collect();
        let right = right.keep(&own);
        Node::new(Op::Join(Join::new(JoinType::Inner, None, conditions, &left, &right)), vec![left, right])
    }
}

/// How many values the states of its DISTINCT calls hold, over all groups.
pub fn distinct_values(aggregate: &Aggregate, input: &Node) -> f64 {
    let groups = input.estimate.groups(&aggregate.groups);
    let arguments = aggregate.calls.iter().filter_map(|(_, call)| distinct_argument(call));
    arguments.map(|argument| (groups * input.estimate.value(&argument).distinct).min(input.rows())).sum()
}

/// These functions pass over NULLs, so a FILTER can become part of the argument.
fn distinct_argument(call: &Expr) -> Option<Expr> {
    let Expr::AggregateFunction(function) = call else { return None };
    let [argument] = function.params.args.as_slice() else { return None };
    if !function.params.distinct
        || !matches!(function.func.name(), "count" | "sum" | "avg")
        || call.is_volatile()
    {
        return None;
    }
    match &function.params.filter {
        Some(filter) => when(filter.as_ref().clone(), argument.clone()).end().ok(),
        None => Some(argument.clone()),
    }
}
