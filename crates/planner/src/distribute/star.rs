//! Groups a star join's facts before their dimensions are joined, so that joins and labels cost by groups and not by rows.
//!
//! There are two ways. A *whole* grouping finishes each group, in two phases if need be, and the joins are then planned
//! for those few rows. An *early* one is put into a fragment that is placed already: each run groups the rows that it
//! happens to have, and no exchange changes. The first spares a large dimension its journey to every run. The second
//! sends less where the dimensions make few groups of many keys.

use super::{Distributor, Placed};
use crate::options::Pass;
use crate::rollups::grouped::grouped_first;
use crate::rollups::region::Region;
use crate::summaries::Path;
use crate::tree::{Aggregate, Distribution, Node, Op, Side, Tree};

/// With fewer, the second grouping takes back much of what the first saves.
const ROWS_PER_GROUP_MIN: f64 = 6.0;
/// Fewer rows are joined in the time that one more operator takes to set up.
const ROWS_MIN: f64 = 50_000.0;
/// A join that keeps less of the facts goes first, since its keys let the scan skip the others.
const KEPT_ABOVE_MIN: f64 = 0.3;
/// A whole grouping may send this many times the rows that the query's own would.
const FINER_MAX: f64 = 4.0;
/// To find a row's group among more costs more than to look it up in a small dimension, and add it to one of few.
const FEW_GROUPS_MAX: f64 = 4096.0;
const SMALL_DIMENSION_ROWS_MAX: f64 = 50_000.0;
/// Each takes time by the joins above it.
const CUTS_TRIED_MAX: usize = 4;

impl Distributor<'_> {
    pub(super) fn before_dimensions(&mut self, aggregate: &Aggregate, input: &Tree) -> Option<Tree> {
        let (costs, asked) = (self.costs, input.estimate.groups(&aggregate.groups));
        self.star(aggregate, (input, false), |grouping, rows, region, dimensions| {
            let grouped = Node::new(Op::Aggregate(grouping), vec![rows.clone()]);
            let runs = costs.runs_of_scan(&region.scan);
            let sent = costs.after_runs(runs, rows.rows(), grouped.rows());
            let moved: f64 = dimensions.iter().map(|dimension| travelling_rows(dimension, region)).sum();
            let pays = moved > 0.0 && grouped.rows() <= FINER_MAX * asked || moved * runs > FINER_MAX * sent;
            (pays && sent * ROWS_PER_GROUP_MIN <= rows.rows()).then_some(grouped)
        })
    }

    /// A computation over an aggregate, whose input can take the place of `input`.
    pub(super) fn early_before_dimensions(&mut self, aggregate: &Aggregate, input: &Placed) -> Option<Tree> {
        let (costs, is_forced) = (self.costs, self.options.always_split);
        if matches!(input.distribution, Distribution::Arms(_)) {
            return None;
        }
        // A dashboard comes again, and its summary had better have the few labels than their many keys.
        let summary = Path::of(aggregate, &input.tree, self.columns, self.options.summaries());
        let keys_max = match summary.is_ok_and(|path| path.window().is_some()) {
            true => FINER_MAX * input.tree.estimate.groups(&aggregate.groups),
            false => f64::MAX,
        };
        self.star(aggregate, (&input.tree, true), |grouping, rows, region, dimensions| {
            let is_apart = region.scan.is_bucketed_within(&grouping.groups);
            let grouped =
                Node::new(Op::Aggregate(Aggregate { is_early: true, ..grouping }), vec![rows.clone()]);
            let left = match is_apart {
                true => grouped.rows(),
                false => costs.after_partial(&input.distribution, rows.rows(), grouped.rows()),
            };
            let spares_work = grouped.rows()
                <= FEW_GROUPS_MAX.max(FINER_MAX * input.tree.estimate.groups(&aggregate.groups))
                || dimensions.iter().any(|dimension| dimension.rows() > SMALL_DIMENSION_ROWS_MAX);
            (is_forced
                || spares_work && grouped.rows() <= keys_max && left * ROWS_PER_GROUP_MIN <= rows.rows())
            .then(|| Placed { tree: grouped, distribution: Distribution::Replicated }.with_rows(left).tree)
        })
    }

    /// Offers `accept` the grouping below each join on the way to the largest scan, the lowest first, with its input
    /// and what is joined above it.
    fn star(
        &mut self,
        aggregate: &Aggregate,
        (input, is_placed): (&Tree, bool),
        accept: impl Fn(Aggregate, Tree, &Region, &[&Tree]) -> Option<Tree>,
    ) -> Option<Tree> {
        let is_forced = self.options.always_split;
        if self.in_place || !self.options.runs(Pass::Star) {
            return None;
        }
        let (_, mut path) = way_to_facts(input, is_placed)?;
        let facts = path.first().map(|(node, side)| &node.inputs[*side])?;
        let Op::Scan(scan) = &facts.op else { return None };
        path.reverse();
        let is_join = |node: &Node| matches!(node.op, Op::Join(_));
        (0..path.len()).rev().filter(|at| is_join(path[*at].0)).take(CUTS_TRIED_MAX).find_map(|at| {
            let (above, rows) = (&path[..=at], &path[at].0.inputs[path[at].1]);
            let joins = above.iter().filter(|(node, _)| is_join(node));
            let dimensions = Vec::from_iter(joins.clone().map(|(node, side)| &node.inputs[1 - side]));
            let adds_columns = |&(node, side): &(&Node, usize)| {
                node.inputs[1 - side].output.iter().any(|column| node.output.contains(column))
            };
            let kept = above.iter().map(|(node, _)| node.rows()).fold(f64::MAX, f64::min);
            let may_pay = rows.rows() >= ROWS_MIN && kept >= KEPT_ABOVE_MIN * rows.rows();
            if !is_forced && (!may_pay || !joins.clone().any(adds_columns)) {
                return None;
            }
            let region = Region::along(aggregate, above, scan, rows.output.iter().copied().collect())?;
            grouped_first(&region, rows, self.columns, |grouping, rows| {
                accept(grouping, rows, &region, &dimensions)
            })
        })
    }
}

/// The rows of the largest scan that no join extends with NULLs, and the operators above it, the lowest first, each
/// with the number of the input that leads there. What is below a guard is never placed anew.
fn way_to_facts(node: &Node, is_placed: bool) -> Option<(f64, Vec<(&Node, usize)>)> {
    let sides = match &node.op {
        Op::Scan(scan) => return Some((scan.rows(), Vec::new())),
        Op::Filter(_) | Op::Compute(_) => vec![0],
        Op::Guard(_) if is_placed => vec![0],
        Op::Join(join) => (0..2)
            .filter(|side| join.gives_side(*side) && !Side::of(join.kind)[*side].null_extended)
            .collect(),
        _ => return None,
    };
    let ways = sides.into_iter().filter_map(|side| {
        let (rows, mut way) = way_to_facts(&node.inputs[side], is_placed)?;
        way.push((node, side));
        Some((rows, way))
    });
    // Beside facts that are grouped already, the largest scan is a dimension's.
    let is_grouped = |input: &Tree| match &input.op {
        Op::Compute(_) => matches!(input.inputs[0].op, Op::Aggregate(_)),
        op => matches!(op, Op::Aggregate(_)),
    };
    let grouped = node.inputs.iter().filter(|input| is_grouped(input)).map(|input| input.largest_scan_rows());
    let grouped = grouped.fold(0.0, f64::max);
    ways.max_by(|a, b| a.0.total_cmp(&b.0)).filter(|(rows, _)| *rows >= grouped)
}

/// Those of a dimension that has to be sent to the facts.
fn travelling_rows(dimension: &Node, region: &Region) -> f64 {
    if dimension.moves_beside(&region.scan) { dimension.rows() } else { 0.0 }
}
