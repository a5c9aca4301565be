//! Another plan for a broadcast join, in case the side that was to be small turns out large.
//!
//! ```text
//!  partial aggregate                 partial aggregate               in hash partitions
//!    join                              join
//!      read the broadcast                shuffle ◄─ read the broadcast       on demand, once
//!      scan orders                       shuffle ◄─ scan orders              on demand, in the buckets
//! ```
//!
//! Invariant: the operators above the join may see any part of the rows, so it does not matter how they are partitioned.

use std::rc::Rc;

use berth_types::{Layout, Purpose};

use super::variants::{Draft, replaced};
use crate::distribute::Costs;
use crate::tree::{Distribution, Join, Node, Op, Phase, Route, Side, Space, Tree};
use crate::{JoinStrategy, Options};

/// Fewer are sent to every worker sooner than two more stages run.
const ROWS_MIN: f64 = 500_000.0;
/// Statistics speak of a scan's own ranges, so those are seldom misjudged more times than this.
const RANGES_ERROR_MAX: f64 = 1000.0;

/// For the highest such join of the fragment at `root` whose broadcast comes from enough rows.
pub fn of(root: &Tree, distribution: &Distribution, options: &Options) -> Option<Draft> {
    let is_wide = matches!(distribution, Distribution::Partitions(_)) && distribution.as_single().is_none();
    if !is_wide || options.join.is_some() || options.for_export {
        return None;
    }
    let costs = Costs::new(options);
    std::iter::successors(Some(root), |node| partitioned_input(node).map(|side| &node.inputs[side])).find_map(
        |node| {
            let (Op::Join(join), large) = (&node.op, partitioned_input(node)?) else { return None };
            let (sent, staying) = (&node.inputs[1 - large], &node.inputs[large]);
            let is_early = |node: &&Node| matches!(&node.op, Op::Aggregate(aggregate) if aggregate.is_early);
            if !matches!(sent.op, Op::Exchange { route: Route::Broadcast, .. })
                || join.keys.is_empty()
                || staying.operators().iter().any(is_early)
            {
                return None;
            }
            let rows_min = costs.rows_to_shuffle(sent, staying, distribution).max(ROWS_MIN);
            if rows_max(sent) < rows_min && !options.always_split {
                return None;
            }
            let inputs = [0, 1].map(|side| {
                let by = join.key_columns().iter().map(|key| [key.0, key.1][side]).collect();
                let from = if side == large { distribution.clone() } else { Distribution::Single(None) };
                let route = Route::Partitions { space: Space::Hash, by };
                Node::new(Op::Exchange { from, route }, vec![node.inputs[side].clone()])
            });
            let op = Op::Join(Join { strategy: Some(JoinStrategy::Shuffle), ..join.clone() });
            let root =
                replaced(root, node, &Rc::new(Node { op, inputs: inputs.into(), ..Node::clone(node) }));
            let purpose = Purpose::Shuffle { rows_min: rows_min as u64 };
            Some(Draft { sides: [sent.clone(), sent.clone()], purpose, as_if: root.clone(), root })
        },
    )
}

/// The one input whose rows differ between runs, if the operator may see any part of those.
fn partitioned_input(node: &Node) -> Option<usize> {
    let is_whole = |leaf: &&Node| match &leaf.op {
        Op::Scan(scan) => scan.state.table.layout == Layout::Replicated,
        op => matches!(op, Op::Exchange { route: Route::Broadcast, .. }),
    };
    match &node.op {
        Op::Filter(_) | Op::Compute(_) | Op::Sort { early: true, .. } | Op::Limit { early: true, .. } => {
            Some(0)
        }
        Op::Aggregate(aggregate) if aggregate.phase == Phase::Partial || aggregate.is_early => Some(0),
        Op::Join(join) => (0..2).find(|side| {
            !Side::of(join.kind)[1 - side].preserved && node.inputs[1 - side].leaves().iter().all(is_whole)
        }),
        _ => None,
    }
}

/// About how many rows it gives if its filters pass them all.
fn rows_max(node: &Node) -> f64 {
    match &node.op {
        Op::Aggregate(aggregate) => {
            let combinations = aggregate.groups.iter().map(|group| node.estimate.column(*group).domain);
            combinations.product::<f64>().min(rows_max(&node.inputs[0]))
        }
        Op::Sort { fetch: Some(fetch), .. } | Op::Limit { fetch: Some(fetch), .. } => *fetch as f64,
        Op::Filter(_) | Op::Compute(_) | Op::Exchange { .. } => rows_max(&node.inputs[0]),
        Op::Scan(scan) => scan.rows().min(RANGES_ERROR_MAX * node.rows()),
        _ => node.largest_scan_rows(),
    }
}
