//! The order in which an operator's rows come, and the calls whose value depends on it.

use std::rc::Rc;

use datafusion::logical_expr::SortExpr;

use super::{ColSet, Node, Op, SortKey, Tree};

impl SortKey {
    pub fn expr(&self) -> SortExpr {
        self.column.expr().sort(!self.options.descending, self.options.nulls_first)
    }
}

impl Node {
    /// Empty if its rows are not sorted, or it no longer has the columns that they are sorted by.
    pub fn order(&self) -> Vec<SortKey> {
        let order = match &self.op {
            // A key that comes again says nothing new.
            Op::Sort { order, .. } => {
                let mut seen = ColSet::new();
                order.iter().copied().filter(|key| seen.insert(key.column)).collect()
            }
            Op::Filter(_) | Op::Compute(_) | Op::Barrier | Op::Guard(_) | Op::Limit { .. } => {
                self.inputs[0].order()
            }
            Op::Window(window) if window.partition.is_empty() => {
                let below = self.inputs[0].order();
                if window.order.is_empty() || window.order == below { below } else { vec![] }
            }
            _ => vec![],
        };
        if order.iter().all(|key| self.output.contains(&key.column)) { order } else { vec![] }
    }

    /// The same rows in the same order, evaluated once however often they are read.
    pub fn shared(self: &Tree) -> Tree {
        let same = self.output.iter().map(|column| (*column, *column)).collect();
        let shared = Node::new(Op::Shared(same), vec![self.unsorted()]);
        match self.order() {
            order if order.is_empty() => shared,
            order => Node::new(Op::Sort { order, fetch: None, early: false }, vec![shared]),
        }
    }

    /// The same rows in any order.
    pub fn unsorted(self: &Tree) -> Tree {
        match self.op {
            Op::Sort { fetch: None, .. } => {
                self.inputs[0].clone().keep(&self.output.iter().copied().collect())
            }
            Op::Filter(_) | Op::Compute(_) | Op::Barrier | Op::Guard(_) => {
                Rc::new(Node { inputs: vec![self.inputs[0].unsorted()], ..Node::clone(self) })
            }
            _ => self.clone(),
        }
    }
}
