//! How two runs of a result may differ, so that a client which has a part of one can be given the rest of another.

use berth_types::{Graph, SortColumn};

use crate::distribute::has_ranges;
use crate::tree::{Col, Columns, Node};

/// [`Graph`] says what each means.
#[derive(Clone, Default)]
pub struct Reruns {
    inexact: Vec<usize>,
    tied_by: Vec<usize>,
    sorted_by: Vec<SortColumn>,
}

impl Reruns {
    /// Of a tree that is not placed yet.
    pub fn of(tree: &Node, result: &[Col], columns: &Columns) -> Reruns {
        let (tied_by, mut sorted_by) = tree.varying_order(result, columns);
        if !sorted_by.iter().all(|key| has_ranges(columns.kind(result[key.column]))) {
            sorted_by.clear();
        }
        Reruns { inexact: tree.inexact_columns(result, columns), tied_by, sorted_by }
    }

    pub fn noted_in(self, graph: Graph) -> Graph {
        let Reruns { inexact, tied_by, sorted_by } = self;
        Graph { inexact, tied_by, sorted_by, ..graph }
    }
}
