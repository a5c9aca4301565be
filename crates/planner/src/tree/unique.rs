//! What keys, constraints and claims prove of an operator's rows. Each test may say no where it could say yes.

use datafusion::logical_expr::Operator;

use super::conditions::comparison;
use super::{Assumptions, Col, ColSet, Columns, Join, Node, Op, Phase, Side};
use crate::claims::Claim;

impl Node {
    /// Whether no two rows agree in all of `known`, even with NULLs taken for equal.
    pub fn is_unique_by(&self, known: &ColSet, columns: &Columns) -> bool {
        self.unique_if(known, columns, None).is_some()
    }

    /// The claims that would make it so, of those which `guesses` finds likely.
    pub fn unique_if(
        &self,
        known: &ColSet,
        columns: &Columns,
        guesses: Option<&Assumptions>,
    ) -> Option<Vec<Claim>> {
        let below = |more: ColSet| self.inputs[0].unique_if(&(known | &more), columns, guesses);
        match &self.op {
            Op::Scan(scan) if scan.view.is_none() => {
                let key = &scan.state.table.primary_key;
                let known =
                    Vec::from_iter(scan.columns.iter().filter(|it| known.contains(&it.0)).map(|it| it.1));
                match !key.is_empty() && key.iter().all(|part| known.contains(part)) {
                    true => Some(Vec::new()),
                    false => Some(vec![guesses?.of_uniqueness(scan, &known)?]),
                }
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
                (aggregate.phase == Phase::Whole
                    && !aggregate.is_early
                    && aggregate.sets.is_none()
                    && aggregate.groups.iter().all(is_known))
                .then(Vec::new)
            }
            Op::Barrier | Op::Guard(_) | Op::Window(_) | Op::Sort { .. } | Op::Limit { .. } => {
                below(ColSet::new())
            }
            Op::Shared(pairs) => {
                let there = pairs.iter().filter(|(here, _)| known.contains(here)).map(|(_, there)| *there);
                self.inputs[0].unique_if(&there.collect(), columns, guesses)
            }
            Op::Join(join) => (0..2).filter(|side| join.gives_side(*side)).find_map(|side| {
                let own = known & &self.inputs[side].output.iter().copied().collect();
                if own.is_empty() || Side::of(join.kind)[side].null_extended {
                    return None;
                }
                let mut claims = self.inputs[side].unique_if(&own, columns, guesses)?;
                if join.gives_side(1 - side) {
                    claims.extend(self.inputs[1 - side].unique_if(
                        &join.keys_of(1 - side, columns),
                        columns,
                        guesses,
                    )?);
                }
                Some(claims)
            }),
            _ => None,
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
        input.is_unique_by(&self.keys_of(side, columns), columns)
    }

    /// The columns of side number `side` that a row of the other side fixes.
    pub fn keys_of(&self, side: usize, columns: &Columns) -> ColSet {
        self.keys.iter().filter_map(|(left, right)| columns.unchanged([left, right][side])).collect()
    }
}
