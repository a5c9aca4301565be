//! Sets a fragment's large buckets apart from the rest, so that only they pay for a plan that can be split.

use std::rc::Rc;

use berth_types::{BucketSet, Layout};

use super::Placed;
use crate::tree::distribution::{NONE, Partitions};
use crate::tree::{Distribution, Node, Op, Tree, intersect};

/// The rows of the large buckets, and those of the others. None if there are no others, or if some rows come
/// from a shuffle, which cannot be told to leave buckets out.
pub fn large_and_rest(input: &Placed) -> Option<[Placed; 2]> {
    let Distribution::Partitions(partitions) = &input.distribution else { return None };
    let large = intersect(&partitions.large, &partitions.occupied);
    let rest = partitions.except(&large);
    if rest == NONE {
        return None;
    }
    let subset = |occupied: BucketSet, large| {
        let tree = only(&input.tree, &occupied)?;
        Some(Placed {
            tree,
            distribution: Distribution::Partitions(Partitions { occupied, large, ..partitions.clone() }),
        })
    };
    Some([subset(large.clone(), large)?, subset(rest, NONE)?])
}

/// The tree with its scans kept to `buckets`. None if it reads a shuffle.
pub fn only(tree: &Tree, buckets: &BucketSet) -> Option<Tree> {
    narrowed(tree, buckets).map(|(tree, _)| tree)
}

/// Also gives the fraction of its scans' rows that is left, if it has any scans.
fn narrowed(tree: &Tree, buckets: &BucketSet) -> Option<(Tree, Option<f64>)> {
    let mut node = Node::clone(tree);
    let fraction = match &mut node.op {
        Op::Exchange { route, .. } if route.is_partitioned() => return None,
        Op::Exchange { .. } => None,
        Op::Scan(scan) if scan.state.table.layout != Layout::Replicated => {
            let before = scan.rows();
            scan.buckets = intersect(&scan.buckets, buckets);
            Some(scan.rows() / before.max(1.0))
        }
        _ => {
            // A side that gives no columns may keep rows of other buckets, which match nothing.
            let only_filters = |side| matches!(&tree.op, Op::Join(join) if !join.gives_side(side));
            let input = |(side, input): (usize, &Tree)| {
                narrowed(input, buckets).or_else(|| only_filters(side).then(|| (input.clone(), None)))
            };
            let inputs = tree.inputs.iter().enumerate().map(input).collect::<Option<Vec<_>>>()?;
            let fraction = inputs.iter().filter_map(|(_, fraction)| *fraction).reduce(f64::max);
            node.inputs = inputs.into_iter().map(|(input, _)| input).collect();
            fraction
        }
    };
    let Some(fraction) = fraction else { return Some((tree.clone(), None)) };
    node.estimate = node.estimate.with_rows(tree.rows() * fraction);
    Some((Rc::new(node), Some(fraction)))
}
