//! Which tables differ between two snapshots, for whoever follows the catalog.

use std::sync::Arc;

use berth_types::TableId;
use imbl::OrdMap;
use itertools::{EitherOrBoth, Itertools};

use crate::Snapshot;

impl Snapshot {
    /// Ascending: the tables that only one of the two retains, and those whose definitions, rows, seals, purges, watermark
    /// heads, images or bucket maps may differ. It compares pointers, so after a checkpoint has been loaded that is all of them.
    pub fn tables_changed_since(&self, other: &Snapshot) -> Vec<TableId> {
        let mut tables = differing(&self.retained, &other.retained);
        tables.extend(
            differing(&self.groups, &other.groups).into_iter().flat_map(|group| self.retained_in(group)),
        );
        tables.extend(differing(&self.saved.pasts, &other.saved.pasts));
        tables.sort_unstable();
        tables.dedup();
        tables
    }
}

fn differing<K: Ord + Copy, V>(one: &OrdMap<K, Arc<V>>, other: &OrdMap<K, Arc<V>>) -> Vec<K> {
    if one.ptr_eq(other) {
        return Vec::new();
    }
    let pairs = one.iter().merge_join_by(other, |one, other| one.0.cmp(other.0));
    let differing =
        pairs.filter(|pair| !matches!(pair, EitherOrBoth::Both(one, other) if Arc::ptr_eq(one.1, other.1)));
    differing.map(|pair| *pair.into_left().0).collect()
}
