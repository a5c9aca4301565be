//! What keys and constraints prove of an operator's rows. Each test may say no where it could say yes.

use datafusion::logical_expr::Operator;

use super::conditions::comparison;
use super::{Col, ColSet, Columns, Join, Node, Op, Phase, Side};

impl Node {
    /// Whether no two rows agree in all of `known`, even with NULLs taken for equal.
    pub fn is_unique_by(&self, known: &ColSet, columns: &Columns) -> bool {
        let below = |more: ColSet| self.inputs[0].is_unique_by(&(known | &more), columns);
        match &self.op {
            Op::Scan(scan) => {
                let key = &scan.state.table.primary_key;
                let is_known =
                    |part: &usize| scan.columns.iter().any(|(own, at)| at == part && known.contains(own));
                scan.view.is_none() && !key.is_empty() && key.iter().all(is_known)
            }
            Op::Filter(conditions) => {
                let fixed = conditions.iter().filter_map(comparison).filter(|test| test.1 == Operator::Eq);
                below(fixed.filter_map(|(subject, ..)| columns.unchanged(subject)).collect())
            }
            Op::Compute(values) => {
                let copies = values.iter().filter(|(column, _)| known.contains(column));
                below(copies.filter_map(|(_, value)| columns.unchanged(value)).collect())
            }
            Op::Aggregate(aggregate) => {
                let is_known = |key: &Col| known.contains(key) && !columns.kind(*key).is_floating();
                aggregate.phase == Phase::Whole
                    && !aggregate.is_early
                    && aggregate.sets.is_none()
                    && aggregate.groups.iter().all(is_known)
            }
            Op::Barrier | Op::Window(_) | Op::Sort { .. } | Op::Limit { .. } => below(ColSet::new()),
            Op::Shared(pairs) => {
                let there = pairs.iter().filter(|(here, _)| known.contains(here)).map(|(_, there)| *there);
                self.inputs[0].is_unique_by(&there.collect(), columns)
            }
            Op::Join(join) => {
                let own = |side: usize| known & &self.inputs[side].output.iter().copied().collect();
                (0..2).find(|side| join.gives_side(*side) && !own(*side).is_empty()).is_some_and(|side| {
                    !Side::of(join.kind)[side].null_extended
                        && self.inputs[side].is_unique_by(&own(side), columns)
                        && (!join.gives_side(1 - side)
                            || join.matches_once(1 - side, &self.inputs[1 - side], columns))
                })
            }
            _ => false,
        }
    }

    pub fn is_never_null(&self, column: Col) -> bool {
        match &self.op {
            _ if !self.output.contains(&column) => false,
            Op::Scan(scan) => {
                scan.columns.iter().any(|(own, at)| *own == column && !scan.state.table.columns[*at].nullable)
            }
            Op::Filter(_) | Op::Compute(_) => self.inputs[0].is_never_null(column),
            _ => false,
        }
    }
}

impl Join {
    /// Whether no row of the other side matches two of `input`, which is side number `side`.
    pub fn matches_once(&self, side: usize, input: &Node, columns: &Columns) -> bool {
        let keys = self.keys.iter().filter_map(|(left, right)| columns.unchanged([left, right][side]));
        input.is_unique_by(&keys.collect(), columns)
    }
}
