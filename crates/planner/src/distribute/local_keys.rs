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
use berth_types::Layout;
use datafusion::common::JoinType;
use datafusion::logical_expr::Expr;

use super::distinct::is_distinct;
use super::levels::Levels;
use super::{Distributor, Placed};
use crate::JoinStrategy;
use crate::options::Summaries;
use crate::tree::{Aggregate, Col, Distribution, Join, Node, Op, Route, Scan, Space, Tree};

/// Fewer are shuffled in the time that the test's two stages take.
const GROUPS_MIN: f64 = 50_000.0;
/// Sets of fewer ids take less time than groups do.
const DISTINCT_IDS_MIN: f64 = 400_000.0;
/// The test reads the rows that filters and joins drop, too. With more of those, it costs more than it saves.
const TESTED_FOR_EACH_GROUP_MAX: f64 = 16.0;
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
        let Distribution::Partitions(partitions) = &input.distribution else { return None };
        let is_shuffle =
            |leaf: &&Node| matches!(&leaf.op, Op::Exchange { route, .. } if route.is_partitioned());
        if !self.may_test(aggregate)
            || input.distribution.groups_by(&aggregate.groups)
            || partitions.space == Space::Hash
            || input.tree.leaves().iter().any(is_shuffle)
            || !self.is_same_each_time(&input.tree)
        {
            return None;
        }
        let ids = aggregate.groups.iter().find_map(|group| self.scan_of_ids(&input.tree, *group))?;
        let local = input.clone().then(Op::Aggregate(aggregate.clone()));
        if !self.pays_to_test(&ids, &local.tree, GROUPS_MIN) {
            return None;
        }
        let (verdict, estimate) = (self.verdict(ids, &input.distribution), local.tree.estimate.clone());
        let is_local = verdict.tree.output[0].expr();
        let otherwise = shuffled(self, only_if(&verdict, !is_local.clone(), input.clone()));
        let mut both = Placed::union(vec![only_if(&verdict, is_local, local), otherwise]);
        std::rc::Rc::make_mut(&mut both.tree).estimate = estimate;
        Some(both)
    }

    /// An aggregate that counts distinct ids, as one of a group for each id.
    pub(super) fn distinct_ids_first(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        let (distinct, plain): (Vec<_>, Vec<_>) =
            aggregate.calls.iter().partition(|(_, call)| is_distinct(call));
        let [(count, Expr::AggregateFunction(call))] = &distinct[..] else { return None };
        let ("count", [argument], None) = (call.func.name(), &call.params.args[..], &call.params.filter)
        else {
            return None;
        };
        let id = Col::of(argument).filter(|id| !aggregate.groups.contains(id))?;
        let ids = self.scan_of_ids(input, id).filter(|_| self.may_test(aggregate))?;
        let travels = |node: &&Node| {
            matches!(&node.op, Op::Scan(Scan { state, .. })
                if state.table.layout != Layout::Replicated && state.table.group != ids.state.table.group)
        };
        let mut levels =
            Levels { above: vec![(*count, call.func.call(vec![id.expr()]))], ..Levels::default() };
        for (column, call) in plain {
            levels.add(*column, call, None, self.columns)?;
        }
        let by_id = Aggregate::new([&aggregate.groups[..], &[id]].concat(), levels.below);
        let by_id = Node::new(Op::Aggregate(by_id), vec![input.clone()]);
        let pays = self.pays_to_test(&ids, &by_id, DISTINCT_IDS_MIN) && !input.nodes().iter().any(travels);
        (pays && by_id.is_repeatable(self.columns)).then(|| {
            let counts = Aggregate::new(aggregate.groups.clone(), levels.above);
            Node::compute(Node::new(Op::Aggregate(counts), vec![by_id]), levels.results)
        })
    }

    fn may_test(&self, aggregate: &Aggregate) -> bool {
        self.options.summaries() != Summaries::Never
            && !self.options.for_export
            && !self.in_place
            && aggregate.sets.is_none()
    }

    fn pays_to_test(&self, ids: &Scan, groups: &Node, groups_min: f64) -> bool {
        self.options.summaries() == Summaries::Always
            || groups.rows() >= groups_min.max(ids.rows_read() / TESTED_FOR_EACH_GROUP_MAX)
    }

    /// A scan of at least the values that `column` has, if they are likely to be local.
    fn scan_of_ids(&self, rows: &Node, column: Col) -> Option<Scan> {
        let (scan, at) = rows.source_of_id(column, self.columns)?;
        let (position, state) = (scan.columns[at].1, &scan.state);
        let is_sparse = state.columns.get(position).is_some_and(|stats| {
            stats.range.is_some_and(|(low, high)| high - low > SPAN_FOR_EACH_ID_MAX * stats.distinct as f64)
        });
        (state.table.primary_key.contains(&position)
            && !is_sparse
            && !scan.is_bucketed_within(&[scan.columns[at].0]))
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
