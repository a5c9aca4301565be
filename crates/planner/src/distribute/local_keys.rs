//! Groups by an id, such as an order's, without a shuffle, though the table is bucketed by something else.
//!
//! All the lines of an order are its customer's, and so are in one bucket. No constraint says so, but the plan may
//! [claim](crate::claims) it. An aggregate of those groups then runs beside the scan, and can have a summary
//! (journal/local-keys.md).

use datafusion::logical_expr::Expr;

use super::distinct::is_distinct;
use super::levels::Levels;
use super::{Distributor, Placed};
use crate::claims::Claim;
use crate::options::Pass;
use crate::options::Summaries;
use crate::tree::{Aggregate, Col, Distribution, Node, Op, Scan, Tree};

/// To send a group, and to find it again.
const SHUFFLED_GROUP_NS: f64 = 100.0;
/// Sets of fewer ids take less time than groups do.
const DISTINCT_IDS_MIN: f64 = 50_000.0;

impl Distributor<'_> {
    /// Whether one of `groups` keeps each group in one partition, by a claim that is then made.
    pub(super) fn has_local_id(&mut self, groups: &[Col], input: &Placed) -> bool {
        let is_divided = matches!(input.distribution, Distribution::Partitions(_))
            && input.distribution.as_single().is_none();
        let mut groups_here = groups.iter().filter(|_| is_divided && self.options.runs(Pass::LocalKeys));
        let claim = groups_here.find_map(|it| {
            self.of_local_id(&input.tree, *it)
                .map(|(claim, _)| claim)
                .or_else(|| self.of_name(&input.tree, *it))
        });
        let saved_ns = SHUFFLED_GROUP_NS * input.tree.estimate.groups(groups);
        claim.is_some_and(|claim| self.assumptions.accept(vec![claim], saved_ns))
    }

    /// An aggregate that counts distinct ids, as one of a group for each id.
    pub(super) fn distinct_ids_first(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        if !self.options.runs(Pass::LocalKeys) || self.keeps_sets_in_buckets(aggregate, input) {
            return None;
        }
        let (distinct, plain): (Vec<_>, Vec<_>) =
            aggregate.calls.iter().partition(|(_, call)| is_distinct(call));
        let [(count, Expr::AggregateFunction(call))] = &distinct[..] else { return None };
        let ("count", [argument], None) = (call.func.name(), &call.params.args[..], &call.params.filter)
        else {
            return None;
        };
        let id = Col::of(argument).filter(|id| !aggregate.groups.contains(id) && aggregate.sets.is_none())?;
        let (_, ids) = self.of_local_id(input, id)?;
        let mut levels =
            Levels { above: vec![(*count, call.func.call(vec![id.expr()]))], ..Levels::default() };
        for (column, call) in plain {
            levels.add(*column, call, None, self.columns)?;
        }
        let by_id = Aggregate::new([&aggregate.groups[..], &[id]].concat(), levels.below);
        let by_id = Node::new(Op::Aggregate(by_id), vec![input.clone()]);
        let pays = by_id.rows() >= DISTINCT_IDS_MIN || self.options.summaries() == Summaries::Always;
        (pays && !input.moves_beside(ids) && by_id.is_repeatable(self.columns)).then(|| {
            let counts = Aggregate::new(aggregate.groups.clone(), levels.above);
            Node::compute(Node::new(Op::Aggregate(counts), vec![by_id]), levels.results)
        })
    }

    /// The same for a column that stands for one row of a bucketed table, as a customer's name may.
    fn of_name(&self, rows: &Node, column: Col) -> Option<Claim> {
        let (scan, at) = rows.source_of(column, self.columns)?;
        self.assumptions.of_uniqueness(scan, &[scan.columns[at].1])
    }

    /// If `column` is likely to be a local id: the claim that says so, and the scan that it comes from.
    fn of_local_id<'t>(&self, rows: &'t Node, column: Col) -> Option<(Claim, &'t Scan)> {
        let (scan, at) = rows.source_of_id(column, self.columns)?;
        let (_, position) = Some(scan.columns[at]).filter(|(own, _)| !scan.is_bucketed_within(&[*own]))?;
        Some((self.assumptions.of_locality(scan, position)?, scan))
    }
}
