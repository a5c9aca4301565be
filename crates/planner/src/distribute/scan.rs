//! Where a table's rows are, and which of its buckets are too large for one core.

use std::rc::Rc;

use berth_types::{BucketSet, ColumnType, Layout};
use datafusion::logical_expr::Expr;

use super::{Distributor, Placed};
use crate::prune;
use crate::tree::distribution::{KeyPart, NONE, Partitions};
use crate::tree::{Col, ColSet, Distribution, Node, Op, Scan, Space};

/// Fewer rows take one core only milliseconds, which is what splitting them and merging would cost.
const LARGE_BUCKET_ROWS: f64 = 250_000.0;
/// A column with fewer values cannot split a bucket evenly.
const VALUES_TO_SPLIT_BY: u64 = 64;

impl Distributor<'_> {
    /// What the scan's ranges enforce needs no filter, and its columns need not be read.
    pub(super) fn filtered_scan(&mut self, scan: &Scan, conditions: &[Expr], needed: &ColSet) -> Placed {
        let (mut scan, mut rest) = prune::enforce(scan, conditions, self.columns);
        let first = scan.first_conditions(&mut rest, self.columns);
        let whole = Node::new(Op::Scan(scan.clone()), vec![]);
        let mut placed = self.scan(&scan, &(needed | &Col::used_by(first.iter().chain(&rest))));
        Rc::make_mut(&mut placed.tree).estimate = whole.estimate.clone().filtered(&scan.enforced);
        if !first.is_empty() {
            placed = placed.then(Op::Filter(first));
        }
        if rest.is_empty() { placed } else { self.once_if_unrepeatable(placed.then(Op::Filter(rest))) }
    }

    pub(super) fn scan(&mut self, scan: &Scan, needed: &ColSet) -> Placed {
        let mut scan = scan.clone();
        scan.columns.retain(|(column, _)| needed.contains(column));
        if self.in_place {
            return Placed {
                tree: Node::new(Op::Scan(scan), vec![]),
                distribution: Distribution::Single(None),
            };
        }
        let table = scan.state.table.clone();
        let Layout::Bucketed { key, buckets } = &table.layout else {
            return Placed {
                tree: Node::new(Op::Scan(scan), vec![]),
                distribution: Distribution::Replicated,
            };
        };
        let part = |position: &usize| {
            let exact = scan.columns.iter().filter(|column| column.1 == *position).map(|column| column.0);
            KeyPart { exact: exact.collect(), or_null: vec![] }
        };
        let mut partitions = Partitions {
            space: Space::Buckets { group: table.group, count: *buckets },
            key: key.iter().map(part).collect(),
            occupied: scan.buckets.clone(),
            large: NONE,
            is_late: false,
        };
        partitions.large = self.large_buckets(&scan);
        if partitions.is_large() {
            scan.columns.extend(self.column_to_split_by(&scan, key));
        }
        Placed { tree: Node::new(Op::Scan(scan), vec![]), distribution: Distribution::Partitions(partitions) }
    }

    /// Those with many rows to read, and more than half of what any one run has to do.
    fn large_buckets(&self, scan: &Scan) -> BucketSet {
        if scan.view.is_some() {
            return NONE;
        }
        if self.options.always_split {
            return BucketSet::All;
        }
        let fair_share = scan.rows() / self.costs.most_runs();
        let least = (LARGE_BUCKET_ROWS / scan.fraction_read()).max(fair_share / 2.0);
        let is_large = |bucket: &u32| scan.state.buckets[*bucket as usize].rows as f64 > least;
        BucketSet::Only(match &scan.buckets {
            BucketSet::All => (0..scan.state.buckets.len() as u32).filter(is_large).collect(),
            BucketSet::Only(buckets) => buckets.iter().copied().filter(is_large).collect(),
        })
    }

    /// Skew splits are defined by values, so `count(*)` over a large bucket has to read some.
    fn column_to_split_by(&mut self, scan: &Scan, key: &[usize]) -> Option<(Col, usize)> {
        let distinct = |position: usize| scan.state.columns.get(position).map_or(0, |stats| stats.distinct);
        let is_read = |position: usize| scan.columns.iter().any(|column| column.1 == position);
        let others = (0..scan.state.table.columns.len()).filter(|position| !key.contains(position));
        if others.clone().any(|position| is_read(position) && distinct(position) >= VALUES_TO_SPLIT_BY) {
            return None;
        }
        // A text costs ten times what a number does, and is often the most varied.
        let merit = |position: &usize| {
            let is_cheap = scan.state.table.columns[*position].kind != ColumnType::Text;
            (is_cheap && distinct(*position) >= VALUES_TO_SPLIT_BY, distinct(*position))
        };
        let best = others.max_by_key(merit).filter(|best| !is_read(*best))?;
        let column = &scan.state.table.columns[best];
        Some((self.columns.add(&column.name, &column.kind.arrow()), best))
    }
}
