//! Groups by an id, such as an order's, without a shuffle, though the table is bucketed by something else.
//!
//! All the lines of an order are its customer's, and so are in one bucket. But no constraint says so. The query therefore
//! tests whether the id is *local* among the rows that it reads, and the answer lets one of two plans run:
//!
//! ```text
//!  scan the ids ─► mark them ─► gather ─► compare ─► broadcast
//!      if they are local:  scan ─► aggregate in each bucket ──────────────────────┬─► union
//!      if not:             scan ─► partial aggregate ─► shuffle ─► final aggregate ─┘
//! ```
//!
//! An aggregate of those groups then runs beside the scan, and can have a summary (journal/local-keys.md).

use arrow::datatypes::DataType;
use datafusion::common::JoinType;
use datafusion::logical_expr::Expr;

use super::{Distributor, Placed};
use crate::JoinStrategy;
use crate::options::Summaries;
use crate::tree::{Aggregate, Col, Distribution, Join, Node, Op, Route, Scan, Space};

/// Fewer are shuffled in the time that the test's two stages take.
const GROUPS_MIN: f64 = 50_000.0;
/// Testing a row takes about this many times less than shuffling a group.
const TESTED_FOR_EACH_GROUP_MAX: f64 = 24.0;
/// Ids that lie further apart take too much of a bitmap.
const SPAN_FOR_EACH_ID_MAX: f64 = 64.0;

impl Distributor<'_> {
    /// `shuffled` is the usual plan over an input.
    pub(super) fn by_local_key(
        &mut self,
        aggregate: &Aggregate,
        input: &Placed,
        shuffled: impl FnOnce(&mut Self, Placed) -> Placed,
    ) -> Option<Placed> {
        let (summaries, Distribution::Partitions(partitions)) =
            (self.options.summaries(), &input.distribution)
        else {
            return None;
        };
        let is_shuffle =
            |leaf: &&Node| matches!(&leaf.op, Op::Exchange { route, .. } if route.is_partitioned());
        if summaries == Summaries::Never
            || self.options.for_export
            || aggregate.sets.is_some()
            || input.distribution.groups_by(&aggregate.groups)
            || partitions.space == Space::Hash
            || input.tree.leaves().iter().any(is_shuffle)
            || !self.is_same_each_time(&input.tree)
        {
            return None;
        }
        let ids = aggregate.groups.iter().find_map(|group| self.scan_of_ids(&input.tree, *group))?;
        let local = input.clone().then(Op::Aggregate(aggregate.clone()));
        let groups = local.tree.rows();
        if summaries != Summaries::Always
            && groups < GROUPS_MIN.max(ids.rows_read() / TESTED_FOR_EACH_GROUP_MAX)
        {
            return None;
        }
        let (verdict, estimate) = (self.verdict(ids, &input.distribution), local.tree.estimate.clone());
        let is_local = verdict.tree.output[0].expr();
        let otherwise = shuffled(self, only_if(&verdict, !is_local.clone(), input.clone()));
        let mut both = Placed::union(vec![only_if(&verdict, is_local, local), otherwise]);
        std::rc::Rc::make_mut(&mut both.tree).estimate = estimate;
        Some(both)
    }

    /// A scan of at least the values that `column` has, if they are likely to be local.
    fn scan_of_ids(&self, rows: &Node, column: Col) -> Option<Scan> {
        let (scan, at) = rows.source_of_id(column, self.columns)?;
        let (position, state) = (scan.columns[at].1, &scan.state);
        let is_sparse = state.columns.get(position).is_some_and(|stats| {
            stats.range.is_some_and(|(low, high)| high - low > SPAN_FOR_EACH_ID_MAX * stats.distinct as f64)
        });
        (state.table.primary_key.contains(&position) && !is_sparse)
            .then(|| Scan { columns: vec![scan.columns[at]], ..scan.clone() })
    }

    /// One row, which says whether the values of the scan's column are local.
    fn verdict(&mut self, ids: Scan, distribution: &Distribution) -> Placed {
        let distribution = distribution.clone().within(&[]);
        let ids = Placed { tree: Node::new(Op::Scan(ids), vec![]), distribution };
        let stages =
            [("bitmap", DataType::Binary, Route::Gather), ("is_local", DataType::Boolean, Route::Broadcast)];
        stages.into_iter().fold(ids, |input, (label, kind, route)| {
            let test = Aggregate::test_of_locality(input.tree.output[0], self.columns.add(label, &kind));
            self.send(input.then(Op::Aggregate(test)), &route)
        })
    }
}

/// A join that has no row to build of never starts its other side.
fn only_if(verdict: &Placed, condition: Expr, rows: Placed) -> Placed {
    let join = Join {
        kind: JoinType::RightSemi,
        mark: None,
        keys: vec![],
        nulls_match: false,
        conditions: vec![],
        strategy: Some(JoinStrategy::Broadcast),
    };
    let allowed = Node::new(Op::Filter(vec![condition]), vec![verdict.tree.clone()]);
    let joined = Node::new(Op::Join(join), vec![allowed, rows.tree.clone()]);
    Placed {
        distribution: rows.distribution.within(&joined.output),
        tree: Node { estimate: rows.tree.estimate.clone(), ..Node::clone(&joined) }.into(),
    }
}
