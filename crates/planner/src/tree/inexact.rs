//! The columns of a result that two runs may give differently, though they give the same rows in all other respects.
//!
//! A group's sum of floats depends on the order of its terms, and its `string_agg` on that of its rows. Any run's value is
//! as right as another's, whatever the other groups got. So where the result has one row for a group and shows its
//! keys, a row that is made again is known by its other columns. If such a column sorts the result, the rows of two runs
//! are still in one order as long as they come from different ranges with the same bounds.

use berth_sql::search::ignores_order;
use datafusion::logical_expr::LogicalPlan;

use super::{Col, ColSet, Columns, Node, Op};

impl Node {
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
