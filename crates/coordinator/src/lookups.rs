//! Tells a lookup by primary key before it is planned, so that no gate holds it back: refusing one would free nothing.

use std::ops::Bound::Included;

use berth_types::Scan;
use quick_cache::sync::Cache;

use crate::plans::Planned;
use crate::shape::shape;

const SHAPES_MAX: usize = 4096;

/// The shapes whose last plan was a lookup.
pub struct Lookups(Cache<u64, ()>);

impl Lookups {
    pub fn new() -> Lookups {
        Lookups(Cache::new(SHAPES_MAX))
    }

    pub fn has(&self, sql: &str) -> bool {
        !self.0.is_empty() && self.0.get(&shape(sql)).is_some()
    }

    /// Whether it reads a table, and is no lookup.
    pub fn note(&self, planned: &Planned) -> bool {
        let mut scans = planned.graph.fragments.iter().flat_map(|it| it.program.scans()).peekable();
        let reads_a_table = scans.peek().is_some();
        if !planned.may_run_long && reads_a_table && scans.all(|scan| reads_one_row(planned, scan)) {
            self.0.insert(planned.shape, ());
            return false;
        }
        self.0.remove(&planned.shape);
        reads_a_table
    }
}

fn reads_one_row(planned: &Planned, scan: &Scan) -> bool {
    let is_fixed = |&column: &usize| {
        scan.ranges.iter().any(|it| it.column == column && matches!(it.low, Included(_)) && it.low == it.high)
    };
    let key = planned.tables().find(|table| table.id == scan.table).map(|table| &table.primary_key);
    key.is_some_and(|key| !key.is_empty() && key.iter().all(is_fixed))
}
