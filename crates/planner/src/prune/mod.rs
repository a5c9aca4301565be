//! What a filter lets a scan leave unread: buckets by their key, and rows by their range.

mod across;
mod buckets;
mod days;
mod ranges;

use datafusion::logical_expr::Expr;

pub use across::join;
pub use ranges::{alternatives, enforce};

use crate::tree::{Col, Columns, Node, Op, Tree, intersect, substitute};

/// Filters `input`, as far down as is free, and narrows the scan that the filter then stands on.
pub fn filter(input: Tree, mut conditions: Vec<Expr>, columns: &Columns) -> Tree {
    if conditions.is_empty() {
        return input;
    }
    let input = match &input.op {
        Op::Scan(scan) => {
            conditions = days::spelt_out(scan, conditions, columns);
            let mut scan = scan.clone();
            scan.buckets = intersect(&scan.buckets, &buckets::matching(&scan, &conditions, columns));
            scan.ranges = ranges::matching(&scan, &conditions, columns);
            Node::new(Op::Scan(scan), vec![])
        }
        Op::Filter(earlier) => {
            return filter(input.inputs[0].clone(), [earlier.clone(), conditions].concat(), columns);
        }
        Op::Compute(values) => {
            let below = &input.inputs[0];
            let through = |column: Col| match values.iter().find(|(computed, _)| *computed == column) {
                Some((_, value)) if columns.unchanged(value).is_some() => value.clone(),
                _ => column.expr(),
            };
            let (mut early, mut late) = (Vec::new(), Vec::new());
            for condition in conditions {
                match substitute(&condition, through) {
                    moved if below.has(&Col::used_by([&moved])) => early.push(moved),
                    _ => late.push(condition),
                }
            }
            conditions = late;
            let needed = input.output.iter().copied().collect();
            Node::compute(filter(below.clone(), early, columns), values.clone()).keep(&needed)
        }
        Op::Aggregate(aggregate) if aggregate.sets.is_none() && !aggregate.groups.is_empty() => {
            let groups = aggregate.groups.iter().copied().collect();
            let is_early = |condition: &mut Expr| {
                !condition.is_volatile() && Col::used_by([&*condition]).is_subset(&groups)
            };
            let below =
                filter(input.inputs[0].clone(), conditions.extract_if(.., is_early).collect(), columns);
            Node::new(input.op.clone(), vec![below]).keep(&input.output.iter().copied().collect())
        }
        _ => input,
    };
    if conditions.is_empty() { input } else { Node::new(Op::Filter(conditions), vec![input]) }
}
