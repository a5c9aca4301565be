//! Aggregates that need their rows in different orders, as two `string_agg`s may. One operator reads its rows in
//! one order, so each order gets its own, and their results are joined on the groups.

use datafusion::logical_expr::{Expr, SortExpr};

use super::Distributor;
use crate::tree::{Aggregate, Col, Node, Op, Tree};

impl Distributor<'_> {
    pub(super) fn by_each_order(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        let first = aggregate.calls.iter().find_map(|(_, call)| required_order(call))?;
        let conflicts = |(_, call): &(Col, Expr)| required_order(call).is_some_and(|order| order != first);
        let (others, own): (Vec<_>, Vec<_>) = aggregate.calls.iter().cloned().partition(conflicts);
        if others.is_empty() || aggregate.sets.is_some() {
            return None;
        }
        let mut used = Col::used_by(aggregate.calls.iter().map(|(_, call)| call));
        used.extend(&aggregate.groups);
        let input = match input.is_repeatable(self.columns) {
            true => input.clone(),
            false => input.unsorted().keep(&used).shared(),
        };
        let grouped = |calls| {
            Node::new(Op::Aggregate(Aggregate::new(aggregate.groups.clone(), calls)), vec![input.clone()])
        };
        Some(Node::side_by_side(grouped(own), grouped(others), &aggregate.groups, self.columns))
    }
}

/// That of a call that cannot sort its own rows.
fn required_order(call: &Expr) -> Option<&[SortExpr]> {
    let Expr::AggregateFunction(call) = call else { return None };
    let order = &call.params.order_by[..];
    (call.func.order_sensitivity().hard_requires() && !order.is_empty()).then_some(order)
}
