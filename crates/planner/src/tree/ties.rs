//! How the coordinator can tell that a sorted result which is made again goes on in order.
//!
//! A second run may have a row that the first lacked, or sort one elsewhere. If it puts that row among those that the
//! client already has, the row can be sent only if it ties with the last of them.

use berth_sql::search::ignores_order;
use berth_types::SortColumn;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;

use super::{Col, ColSet, Columns, Node, Op, SortKey};

impl Node {
    /// The positions of the sort keys in `result` and their order, or all positions and no order if it does not show them.
    /// Both are empty if the result is not sorted, or if every run sorts the same rows by the same keys.
    pub fn varying_order(&self, result: &[Col], columns: &Columns) -> (Vec<usize>, Vec<SortColumn>) {
        let (mut shown, mut node) = (result.to_vec(), self);
        let order = loop {
            match &node.op {
                Op::Sort { order, .. } => break order,
                Op::Limit { .. } | Op::Filter(_) | Op::Barrier | Op::Guard(_) => {}
                Op::Compute(values) => {
                    for column in &mut shown {
                        let value = values.iter().find(|(made, _)| made == column);
                        *column = value.and_then(|(_, value)| columns.unchanged(value)).unwrap_or(*column);
                    }
                }
                _ => return Default::default(),
            }
            node = &node.inputs[0];
        };
        let varying = node.inputs[0].varying(columns);
        if varying.is_some_and(|varying| order.iter().all(|key| !varying.contains(&key.column))) {
            return Default::default();
        }
        let in_result = |key: &SortKey| {
            let is_key =
                |column: &Col| *column == key.column || node.inputs[0].adds_zero_to(*column, key.column);
            Some(SortColumn {
                column: shown.iter().position(is_key)?,
                is_descending: key.options.descending,
                has_nulls_first: key.options.nulls_first,
            })
        };
        match order.iter().map(in_result).collect::<Option<Vec<_>>>() {
            Some(order) => (order.iter().map(|key| key.column).collect(), order),
            None => ((0..result.len()).collect(), Vec::new()),
        }
    }

    /// Whether it computes `key` as `column + 0`, which is how a float is sorted when another key orders its two zeros.
    fn adds_zero_to(&self, column: Col, key: Col) -> bool {
        let Op::Compute(values) = &self.op else { return false };
        let is_zero =
            |value: &ScalarValue| ScalarValue::new_zero(&value.data_type()).is_ok_and(|zero| zero == *value);
        match values.iter().find(|(made, _)| *made == key) {
            Some((_, Expr::ScalarFunction(call))) if call.name() == "+" => {
                matches!(&call.args[..], [value, Expr::Literal(added, _)] if Col::of(value) == Some(column) && is_zero(added))
            }
            Some(_) => false,
            None => self.inputs[0].adds_zero_to(column, key),
        }
    }

    /// The columns in which two runs may differ. None if they may not even have the same rows.
    pub fn varying(&self, columns: &Columns) -> Option<ColSet> {
        let (mut above, mut node) = (Vec::new(), self);
        while matches!(node.op, Op::Filter(_) | Op::Compute(_) | Op::Window(_) | Op::Aggregate(_)) {
            above.push(&node.op);
            node = &node.inputs[0];
        }
        let mut varying =
            node.nodes().iter().all(|below| below.op.is_repeatable(columns)).then(ColSet::new)?;
        for op in above.into_iter().rev() {
            let varies = |expr: &Expr| expr.is_volatile() || !Col::used_by([expr]).is_disjoint(&varying);
            let more: Vec<_> = match op {
                Op::Filter(conditions) if !conditions.iter().any(varies) => Vec::new(),
                Op::Compute(values) => values.iter().filter(|(_, value)| varies(value)).collect(),
                Op::Window(window) => window.calls.iter().collect(),
                Op::Aggregate(aggregate) if !aggregate.groups.iter().any(|key| varying.contains(key)) => {
                    let is_exact = |column, call| ignores_order(call, columns.kind(column).is_floating());
                    aggregate
                        .calls
                        .iter()
                        .filter(|(column, call)| varies(call) || !is_exact(*column, call))
                        .collect()
                }
                _ => return None,
            };
            varying.extend(more.into_iter().map(|(column, _)| *column));
        }
        Some(varying)
    }
}
