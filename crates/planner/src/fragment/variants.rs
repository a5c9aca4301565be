//! Other plans for a join of two shuffles. Estimates may have the sides' sizes the wrong way round, and say nothing of
//! hot keys. The supervisor knows both before the join starts, and chooses.
//!
//! Skew splits divide the probe side by rows, and repeat the build side. So for a hot key on the build side it is
//! enough to *swap* them, unless the other side is preserved: no skew split would know whether another had found a
//! row's match. Such a join is *spread* as a union:
//!
//! ```text
//!  customers LEFT JOIN shipments  =  customers INNER JOIN shipments
//!                                 +  customers ANTI JOIN (the distinct keys of shipments), extended with NULLs
//! ```
//!
//! The distinct keys are a fragment of their own, which runs only on demand.
//!
//! Invariant: every variant reads the very exchanges that the planned fragment does, so it sees the same rows.

use std::rc::Rc;

use berth_types::Purpose;
use datafusion::common::{JoinType, ScalarValue};
use datafusion::logical_expr::lit;

use crate::Options;
use crate::tree::{Aggregate, Col, ColSet, Columns, Join, Node, Op, Phase, Route, Space, Tree};

/// A join that is expected to be smaller is not worth planning twice.
const ROWS_MIN: f64 = 10_000.0;

/// A variant's tree.
pub struct Draft {
    /// The planned join's inputs.
    pub sides: [Tree; 2],
    pub purpose: Purpose,
    pub root: Tree,
    /// The same, with estimates by which the side that it is meant to divide is by far the larger.
    pub as_if: Tree,
}

/// For the first join of two shuffles in the fragment at `root`.
pub fn of(root: &Tree, columns: &Columns, options: &Options) -> Vec<Draft> {
    let is_shuffle = |input: &Tree| {
        matches!(input.op, Op::Exchange { route: Route::Partitions { space: Space::Hash, .. }, .. })
    };
    let found = root.operators().into_iter().find_map(|node| match &node.op {
        Op::Join(join) if node.inputs.iter().all(is_shuffle) => Some((node, join)),
        _ => None,
    });
    let is_large = |side: &Tree| side.rows() >= ROWS_MIN || options.always_split;
    let Some((node, join)) = found.filter(|(node, _)| node.inputs.iter().any(is_large)) else {
        return Vec::new();
    };
    let sides = [node.inputs[0].clone(), node.inputs[1].clone()];
    let draft = |purpose, divided: usize| {
        let [root, as_if] = [sides[divided].clone(), enlarged(&sides[divided])].map(|probe| {
            let (build, join) =
                (sides[1 - divided].clone(), if divided == 0 { join.swapped() } else { join.clone() });
            let joined = match purpose {
                Purpose::Swap => Node::new(Op::Join(join), vec![build, probe]),
                _ => spread(&join, build, probe, &node.output, columns)?,
            };
            let joined =
                Node { output: node.output.clone(), estimate: node.estimate.clone(), ..Node::clone(&joined) };
            Some(replaced(root, node, &Rc::new(joined)))
        });
        Some(Draft { sides: sides.clone(), purpose, root: root?, as_if: as_if? })
    };
    let purposes = [(Purpose::Swap, 0), (Purpose::Spread { side: 0 }, 0), (Purpose::Spread { side: 1 }, 1)];
    purposes.into_iter().filter_map(|(purpose, divided)| draft(purpose, divided)).collect()
}

/// None unless the `preserved` side is on the left of an outer `join` that has only keys.
fn spread(join: &Join, preserved: Tree, inner: Tree, output: &[Col], columns: &Columns) -> Option<Tree> {
    let kind = match join.kind {
        JoinType::Left if join.conditions.is_empty() => JoinType::Inner,
        JoinType::Full if join.conditions.is_empty() => JoinType::Right,
        _ => return None,
    };
    let Op::Exchange { route: route @ Route::Partitions { by, .. }, .. } = &inner.op else { return None };
    let keys: ColSet = join.key_columns().iter().map(|(_, key)| *key).chain(by.iter().copied()).collect();
    if !inner.has(&keys) {
        return None;
    }
    let distinct = Aggregate { phase: Phase::Partial, ..Aggregate::new(keys.into_iter().collect(), vec![]) };
    let distinct = Node::new(Op::Aggregate(distinct), vec![inner.clone()]);
    let present = Node::new(Op::Exchange { from: route.arrival(), route: route.clone() }, vec![distinct]);
    let unmatched = Join { kind: JoinType::RightAnti, ..join.swapped() };
    let unmatched = Node::new(Op::Join(unmatched), vec![present, preserved.clone()]);
    let null = |column: &Col| Some((*column, lit(ScalarValue::try_from(columns.kind(*column)).ok()?)));
    let nulls =
        output.iter().filter(|column| inner.output.contains(column)).map(null).collect::<Option<_>>()?;
    let pairs = Node::new(Op::Join(Join { kind, ..join.clone() }), vec![preserved, inner]);
    let kept = output.iter().copied().collect();
    Some(Node::new(Op::Union, vec![pairs.keep(&kept), Node::compute(unmatched, nulls).keep(&kept)]))
}

fn enlarged(side: &Tree) -> Tree {
    Rc::new(Node { estimate: side.estimate.clone().with_rows(1e20), ..Node::clone(side) })
}

/// The fragment at `tree`, with `new` in the place of `old`.
pub fn replaced(tree: &Tree, old: &Node, new: &Tree) -> Tree {
    match tree.op {
        _ if std::ptr::eq(&**tree, old) => new.clone(),
        Op::Exchange { .. } => tree.clone(),
        _ => Rc::new(Node {
            inputs: tree.inputs.iter().map(|input| replaced(input, old, new)).collect(),
            ..Node::clone(tree)
        }),
    }
}
