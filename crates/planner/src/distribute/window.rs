//! Windows: each partition's rows meet in one run. Where only its first few are wanted, only those travel.

use datafusion::logical_expr::{Expr, lit};

use super::{Distributor, Placed, preferred};
use crate::options::Pass;
use crate::tree::{Col, ColSet, Op, Tree, Window};

/// Rows that are left are sorted twice, so most must go the first time.
const KEPT_EARLY_MAX: f64 = 0.25;

impl Distributor<'_> {
    pub(super) fn filtered_window(
        &mut self,
        window: &Window,
        conditions: &[Expr],
        input: &Tree,
        needed: &ColSet,
        wanted: &[Col],
    ) -> Placed {
        let last_rank =
            conditions.iter().filter_map(|condition| window.last_rank(condition, self.columns)).min();
        let ranked = self.window(window, last_rank, input, &(needed | &Col::used_by(conditions)), wanted);
        let filtered =
            ranked.each(|arm| self.once_if_unrepeatable(arm.then(Op::Filter(conditions.to_vec()))));
        match last_rank {
            Some(last) => {
                filtered.with_rows((input.estimate.groups(&window.partition) * last as f64).min(input.rows()))
            }
            None => filtered,
        }
    }

    /// Rows whose rank is beyond `last_rank` may be left out.
    pub(super) fn window(
        &mut self,
        window: &Window,
        last_rank: Option<u64>,
        input: &Tree,
        needed: &ColSet,
        wanted: &[Col],
    ) -> Placed {
        let mut window = window.clone();
        window.calls.retain(|(column, _)| needed.contains(column));
        if window.calls.is_empty() {
            return self.place(input, needed, wanted);
        }
        if let Some(joined) = self.window_as_join(&window, input) {
            return self.place(&joined, needed, wanted);
        }
        let (tree, by) = (input, preferred(&window.partition, wanted, input));
        let mut input = self.place(tree, &(needed | &window.uses()), &by);
        if !input.distribution.groups_by(&window.partition) {
            if last_rank.is_none()
                && let Some(ranged) = self.window_by_ranges(&window, tree, &input)
            {
                return ranged;
            }
            if let (Some(last), None) = (last_rank, input.distribution.as_single()) {
                input = input.each(|arm| self.first_rows(arm, &window, last));
            }
            input = self.bring_together(input, by);
        }
        input.then(Op::Window(window))
    }

    /// A row's rank among some of its partition is never later than its rank among all.
    fn first_rows(&mut self, input: Placed, window: &Window, last: u64) -> Placed {
        let rows = input.tree.rows();
        let partitions = input.tree.estimate.groups(&window.partition);
        let kept = self.costs.after_partial(&input.distribution, rows, partitions) * last as f64;
        if kept > KEPT_EARLY_MAX * rows && !self.options.always_split || !self.options.runs(Pass::EarlyRanks)
        {
            return input;
        }
        let (rank, call) = (self.columns.add_copy(window.calls[0].0), window.calls[0].1.clone());
        let output = input.tree.output.iter().copied().collect();
        let ranked = input.then(Op::Window(Window { calls: vec![(rank, call)], ..window.clone() }));
        ranked.then(Op::Filter(vec![rank.expr().lt_eq(lit(last))])).keep(&output).with_rows(kept.min(rows))
    }
}
