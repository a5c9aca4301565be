//! A recursive query has all its rounds in one run. The parts of it that read no round run wherever they like, once, and
//! send it their rows.

use std::rc::Rc;

use berth_sql::search::round_read_by;
use datafusion::logical_expr::LogicalPlan;

use super::{Distributor, Placed, in_place};
use crate::tree::{ColSet, Distribution, Memo, Node, Op, Route, Tree};

impl Distributor<'_> {
    pub(super) fn recursive(&mut self, query: &Tree) -> Placed {
        let mut done = Memo::default();
        let term = |term: &Tree| in_place(&self.with_exchanges(term, &mut done), &term.output, self.columns);
        let tree = Node::new(query.op.clone(), query.inputs.iter().map(term).collect());
        Placed { tree, distribution: Distribution::Single(None) }
    }

    fn with_exchanges(&mut self, tree: &Tree, done: &mut Memo<Tree>) -> Tree {
        if let Some(known) = done.get(tree) {
            return known;
        }
        let new = match &tree.op {
            Op::Exchange { .. } => tree.clone(),
            // Only a use under the tree's own columns is read in place.
            Op::Shared(pairs) if reads_outer_round(tree) => {
                let own = ColSet::from_iter(pairs.iter().map(|(_, there)| *there));
                let input = self.with_exchanges(&tree.inputs[0], done);
                let rows = Node::new(Op::Shared(own.into_iter().map(|it| (it, it)).collect()), vec![input]);
                let copies = pairs.iter().filter(|(here, there)| here != there);
                Node::compute(rows, copies.map(|(here, there)| (*here, there.expr())).collect())
                    .keep(&tree.output.iter().copied().collect())
            }
            _ if reads_outer_round(tree) => {
                let inputs = tree.inputs.iter().map(|input| self.with_exchanges(input, done)).collect();
                Rc::new(Node { inputs, ..Node::clone(tree) })
            }
            _ => {
                let mut placed = self.place(tree, &tree.output.iter().copied().collect(), &[]);
                // Two gathers in a row, if it is a union, so that it is one exchange.
                if matches!(placed.distribution, Distribution::Arms(_)) {
                    placed = self.gather(placed);
                }
                self.send(placed, &Route::Gather).tree
            }
        };
        done.keep(tree, new)
    }
}

/// Whether it reads the last round of a recursive query that it is a part of.
fn reads_outer_round(tree: &Node) -> bool {
    let plans = tree.nodes().into_iter().filter_map(|node| match &node.op {
        Op::Opaque { plan, .. } => Some(plan),
        _ => None,
    });
    let is_own = |name: &String| {
        plans.clone().any(|plan| matches!(plan, LogicalPlan::RecursiveQuery(query) if query.name == *name))
    };
    plans.clone().filter_map(round_read_by).any(|name| !is_own(&name))
}
