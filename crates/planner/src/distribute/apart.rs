//! Sets a fragment's large buckets apart from the rest, so that only they pay for a plan that can be cut.

use std::rc::Rc;

use berth_plan::{BucketSet, Layout};

use super::Placed;
use crate::tree::spread::{NONE, Units};
use crate::tree::{Node, Op, Route, Spread, Tree, intersect};

/// The rows of the large buckets, and those of the others. None if there are no others, or if some rows come
/// from a shuffle, which cannot be told to leave buckets out.
pub fn large_and_rest(input: &Placed) -> Option<[Placed; 2]> {
    let Spread::Units(units) = &input.spread else { return None };
    let large = intersect(&units.large, &units.occupied);
    let mut rest = match &units.occupied {
        BucketSet::All => (0..units.count() as u32).collect(),
        BucketSet::Only(buckets) => buckets.clone(),
    };
    rest.retain(|bucket| !large.contains(*bucket));
    if rest.is_empty() {
        return None;
    }
    let part = |occupied: BucketSet, large| {
        let (tree, _) = only(&input.tree, &occupied)?;
        Some(Placed { tree, spread: Spread::Units(Units { occupied, large, ..units.clone() }) })
    };
    Some([part(large.clone(), large)?, part(BucketSet::Only(rest), NONE)?])
}

/// The tree with its scans kept to `buckets`, and the part of their rows that is left, if it has any scans.
fn only(tree: &Tree, buckets: &BucketSet) -> Option<(Tree, Option<f64>)> {
    let mut node = Node::clone(tree);
    let part = match &mut node.op {
        Op::Exchange { route: Route::Units { .. }, .. } => return None,
        Op::Exchange { .. } => None,
        Op::Scan(scan) if scan.state.table.layout != Layout::Replicated => {
            let before = scan.rows();
            scan.buckets = intersect(&scan.buckets, buckets);
            Some(scan.rows() / before.max(1.0))
        }
        _ => {
            let inputs = tree.inputs.iter().map(|input| only(input, buckets)).collect::<Option<Vec<_>>>()?;
            let part = inputs.iter().filter_map(|(_, part)| *part).reduce(f64::max);
            node.inputs = inputs.into_iter().map(|(input, _)| input).collect();
            part
        }
    };
    let Some(part) = part else { return Some((tree.clone(), None)) };
    node.estimate = node.estimate.with_rows(tree.rows() * part);
    Some((Rc::new(node), Some(part)))
}
