//! Sorts rows for a segment or a file.

use arrow::array::UInt32Array;
use arrow::compute::{LexicographicalComparator, SortColumn, lexsort_to_indices};
use berth_types::{Error, Result};

/// With shorter runs, merging them takes nearly as many comparisons as sorting.
const RUN_ROWS_MIN: u32 = 256;

/// The rows' positions, in order. A load's rows often come in long runs that are in order, which it only merges.
pub(crate) fn order_by_runs(keys: &[SortColumn]) -> Result<UInt32Array> {
    let comparator = LexicographicalComparator::try_new(keys).map_err(Error::internal)?;
    let compare = |left: &u32, right: &u32| comparator.compare(*left as usize, *right as usize);
    let rows = keys[0].values.len() as u32;
    let mut descents = (1..rows).filter(|row| compare(&(row - 1), row).is_gt());
    let is_sorted = descents.next().is_none();
    if descents.nth((rows / RUN_ROWS_MIN) as usize).is_some() {
        return order(keys);
    }
    let mut positions = Vec::from_iter(0..rows);
    if !is_sorted {
        positions.sort_by(compare);
    }
    Ok(positions.into())
}

/// Every build puts equal rows in the same order here, so replicas that merge the same segments get the same bytes.
pub(super) fn order(keys: &[SortColumn]) -> Result<UInt32Array> {
    lexsort_to_indices(keys, None).map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn runs_of_any_length_come_out_in_order() {
        for runs in [1, 2, 3, 16, 17, 18, 64, 2048] {
            let values = || (0..runs).rev().flat_map(|run| (run..4096i64).step_by(runs as usize));
            let key = |of: fn(i64) -> Option<i64>| SortColumn {
                values: Arc::new(Int64Array::from_iter(values().map(of))),
                options: None,
            };
            let keys = [key(|value| (value >= 100).then_some(value / 100)), key(|value| Some(value % 100))];
            assert_eq!(order_by_runs(&keys), order(&keys), "{runs} runs");
        }
    }
}
