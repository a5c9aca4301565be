//! The last fragment. Rows that need not meet go to the client from wherever they are, as it asks for them.

use berth_types::Assembly;

use super::positions::Page;
use super::{Distributor, Placed, needed_values};
use crate::tree::{ColSet, Distribution, Op, Tree};

impl Distributor<'_> {
    pub(super) fn result(&mut self, tree: &Tree, needed: &ColSet) -> (Placed, Assembly) {
        let (placed, assembly) = match &tree.op {
            _ if self.options.for_export || self.options.result_reader == crate::ResultReader::OneFile => {
                let placed = self.place_loosely(tree, needed, &[]);
                (self.gather(placed), Assembly::default())
            }
            _ if let Some(rewritten) = self.percentiles_first(tree) => self.result(&rewritten, needed),
            Op::Compute(values) if is_sorted_or_limited(tree) => {
                let (values, used) = needed_values(values, needed);
                let (input, assembly) = self.result(&tree.inputs[0], &used);
                (self.compute(input, &values), assembly)
            }
            _ if let Some(page) = Page::of(tree) => {
                let (placed, is_sorted) = self.page(&page, needed, true);
                (placed, Assembly { is_sorted, ..Assembly::default() })
            }
            &Op::Limit { skip, fetch, .. } => match self.place_loosely(&tree.inputs[0], needed, &[]) {
                input if streams(&input) && fetch != Some(0) => {
                    let (skip, fetch) = (skip as u64, fetch.map(|fetch| fetch as u64));
                    (input, Assembly { is_sorted: false, skip, fetch })
                }
                input => (self.limit(input, skip, fetch), Assembly::default()),
            },
            _ => match self.place_loosely(tree, needed, &[]) {
                placed if streams(&placed) => (placed, Assembly::default()),
                placed => (self.gather(placed), Assembly::default()),
            },
        };
        (placed.keep(needed), assembly)
    }
}

fn streams(placed: &Placed) -> bool {
    matches!(placed.distribution, Distribution::Partitions(_)) && placed.distribution.as_single().is_none()
}

fn is_sorted_or_limited(tree: &Tree) -> bool {
    match tree.op {
        Op::Compute(_) => is_sorted_or_limited(&tree.inputs[0]),
        _ => matches!(tree.op, Op::Sort { .. } | Op::Limit { .. }),
    }
}
