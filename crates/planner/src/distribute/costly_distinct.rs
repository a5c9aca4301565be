//! Computes a DISTINCT aggregate's costly argument once for each combination of the columns that it is made of.
//!
//! A join repeats rows, and such an aggregate is how BI tools count each once. So each run first groups its rows by the
//! groups and those columns. The other aggregates are added up from those finer groups.

use berth_sql::functions::aggregate::distinct_numerics::is_of_distinct;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Expr;

use super::distinct::is_distinct;
use super::levels::Levels;
use super::{Distributor, Placed, is_exact};
use crate::options::Pass;
use crate::tree::{Aggregate, Col, ColSet, Distribution, Node, Op};

/// Each takes several times what it does to group a row.
const DIGESTS: [&str; 6] = ["md5", "digest", "sha224", "sha256", "sha384", "sha512"];
/// Fewer rows are computed in the time that one more operator takes to set up.
const ROWS_MIN: f64 = 2000.0;

impl Distributor<'_> {
    /// The finer groups with their arguments, and the aggregate and its results over those.
    pub(super) fn arguments_once(
        &mut self,
        aggregate: &Aggregate,
        input: &Placed,
    ) -> Option<(Placed, Levels)> {
        let (distinct, plain): (Vec<_>, Vec<_>) =
            aggregate.calls.iter().cloned().partition(|(_, call)| is_distinct(call) || is_of_distinct(call));
        if distinct.is_empty()
            || !self.options.runs(Pass::ArgumentsOnce)
            || aggregate.sets.is_some()
            || matches!(input.distribution, Distribution::Arms(_))
        {
            return None;
        }
        let [mut above, mut below] = [&distinct, &plain].map(|calls| used_by(calls));
        below.extend(&aggregate.groups);
        let (mut rows, mut early, mut late) = (input.tree.clone(), Vec::new(), Vec::new());
        while let Op::Compute(values) = &rows.op {
            let (first, mut last): (Vec<_>, Vec<_>) =
                values.iter().cloned().partition(|(it, _)| below.contains(it));
            last.retain(|(column, _)| above.remove(column));
            below.extend(used_by(&first));
            above.extend(used_by(&last));
            early.push(first);
            late.push(last);
            rows = rows.inputs[0].clone();
        }
        let moved = || late.iter().flatten().chain(&distinct).map(|(_, value)| value);
        let is_digest =
            |part: &Expr| Ok(matches!(part, Expr::ScalarFunction(call) if DIGESTS.contains(&call.name())));
        let finer: ColSet = above.iter().chain(&aggregate.groups).copied().collect();
        if !moved().any(|value| is_of_distinct(value) || value.exists(is_digest).unwrap_or(false))
            || moved().any(Expr::is_volatile)
            || above.is_empty()
            || !above.iter().all(|column| is_exact(self.columns.kind(*column)))
            || rows.rows() < ROWS_MIN && !self.options.always_split
            || !rows.nodes().iter().any(|node| matches!(node.op, Op::Join(_)))
            || rows.is_unique_by(&finer, self.columns)
        {
            return None;
        }
        let mut levels = Levels { above: distinct, ..Levels::default() };
        for (column, call) in &plain {
            levels.add(*column, call, None, self.columns)?;
        }
        let finer = Aggregate::new(finer.into_iter().collect(), std::mem::take(&mut levels.below));
        let rows = early.into_iter().rfold(rows, Node::compute);
        let groups = Node::new(Op::Aggregate(Aggregate { is_early: true, ..finer }), vec![rows]);
        let tree = late.into_iter().rfold(groups, Node::compute);
        Some((Placed { distribution: input.distribution.clone().within(&tree.output), tree }, levels))
    }
}

fn used_by(values: &[(Col, Expr)]) -> ColSet {
    Col::used_by(values.iter().map(|(_, value)| value))
}
