//! Where the rows of files are: in hash partitions, of which no column tells.

use datafusion::logical_expr::Expr;

use super::{Distributor, Placed};
use crate::prune;
use crate::tree::{Col, ColSet, Files, Node, Op, Route, Space};

impl Distributor<'_> {
    /// Its ranges only skip files and row groups, so the filter stays whole.
    pub(super) fn files(&mut self, files: &Files, conditions: &[Expr], needed: &ColSet) -> Placed {
        let (mut files, read) = (files.clone(), needed | &Col::used_by(conditions));
        files.columns.retain(|(column, _)| read.contains(column));
        files.ranges =
            conditions.iter().filter_map(|it| prune::alternatives(&files, it, self.columns)).collect();
        let distribution =
            Route::Partitions { space: Space::Hash, by: vec![Col::numbered(0)] }.arrival().within(&[]);
        let placed = Placed { tree: Node::new(Op::Files(files), vec![]), distribution };
        if conditions.is_empty() { placed } else { placed.then(Op::Filter(conditions.to_vec())) }
    }
}
