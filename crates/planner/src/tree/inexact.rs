//! The columns of a result that two runs may give differently, though they give the same rows in all other respects.
//!
//! A group's sum of floats depends on the order of its terms, and its `string_agg` on that of its rows. Any run's value is
//! as right as another's, whatever the other groups got. So where the result has one row for a group and shows its
//! keys, a row that is made again is known by its other columns. If such a column sorts the result, the rows of two runs
//! are still in one order as long as they come from different ranges with the same bounds.
//!
//! A subtotal has the same keys as a group whose key is NULL. So the rows of grouping sets come to the coordinator with
//! the id of their set, in a *hidden* column.

use berth_sql::search::ignores_order;
use datafusion::logical_expr::LogicalPlan;

use super::{Col, ColSet, Columns, Node, Op, Tree};

impl Node {
    /// The tree with the id of its grouping sets, and that column, if it is all that `result` lacks to tell the rows apart.
    pub fn with_set_id(self: &Tree, result: &[Col], columns: &Columns) -> Option<(Tree, Col)> {
        let mut chain = std::iter::successors(Some(self), |node| node.inputs.first());
        let id = chain.find_map(|node| match &node.op {
            Op::Aggregate(aggregate) => Some(aggregate.sets.as_ref().map(|sets| sets.id)),
            _ => None,
        })??;
        let is_needed =
            !result.contains(&id) && !self.inexact_columns(&[result, &[id]].concat(), columns).is_empty();
        is_needed.then(|| (self.passing_on(id), id))
    }

    /// `column` is of the first aggregate below.
    fn passing_on(&self, column: Col) -> Tree {
        let inputs = match self.op {
            Op::Aggregate(_) => self.inputs.clone(),
            _ => vec![self.inputs[0].passing_on(column)],
        };
        Node::new(self.op.clone(), inputs).keep(&self.output.iter().copied().chain([column]).collect())
    }

    /// Positions in `result`. Empty unless the other columns tell the rows apart, and decide every order but the last.
    pub fn inexact_columns(&self, result: &[Col], columns: &Columns) -> Vec<usize> {
        let inexact = self.inexact(result, columns).unwrap_or_default();
        (0..result.len()).filter(|at| inexact.contains(&result[*at])).collect()
    }

    fn inexact(&self, result: &[Col], columns: &Columns) -> Option<ColSet> {
        let (mut above, mut node) = (Vec::new(), self);
        let aggregate = loop {
            match &node.op {
                Op::Aggregate(aggregate) => break aggregate,
                Op::Sort { .. } | Op::Limit { .. } => {}
                Op::Filter(_) | Op::Compute(_) if node.op.is_repeatable(columns) => {}
                _ => return None,
            }
            above.push(&node.op);
            node = &node.inputs[0];
        };
        // A table function's arguments are constants by now.
        let is_series = |op: &Op| matches!(op, Op::Opaque { plan: LogicalPlan::TableScan(_), .. });
        if aggregate.calls.iter().any(|(_, call)| call.is_volatile())
            || !node.inputs[0]
                .nodes()
                .iter()
                .all(|below| is_series(&below.op) || below.op.is_repeatable(columns))
        {
            return None;
        }
        let calls = aggregate.calls.iter();
        let calls = calls.filter(|(column, call)| !ignores_order(call, columns.kind(*column).is_floating()));
        let mut inexact: ColSet = calls.map(|(column, _)| *column).collect();
        // Each with its copies.
        let mut keys: Vec<_> = aggregate.keys().into_iter().map(|key| ColSet::from([key])).collect();
        let last_sort = above.iter().position(|op| matches!(op, Op::Sort { .. }));
        for (at, op) in above.into_iter().enumerate().rev() {
            match op {
                Op::Sort { .. } if Some(at) == last_sort => {}
                Op::Sort { order, .. } if order.iter().any(|key| inexact.contains(&key.column)) => {
                    return None;
                }
                Op::Compute(values) => {
                    for (column, value) in values {
                        if !Col::used_by([value]).is_disjoint(&inexact) {
                            inexact.insert(*column);
                        } else if let Some(copied) = columns.unchanged(value) {
                            let copied = keys.iter_mut().filter(|copies| copies.contains(&copied));
                            copied.for_each(|copies| _ = copies.insert(*column));
                        }
                    }
                }
                _ => {}
            }
        }
        keys.iter().all(|copies| result.iter().any(|column| copies.contains(column))).then_some(inexact)
    }
}
