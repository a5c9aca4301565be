//! Cuts sorted runs at the same keys, so that each range can be sorted by itself, in a core's cache.
//!
//! That is several times quicker than a [merge](super::merge), whose comparisons the processor cannot predict.
//!
//! ```text
//!  run a   1 2 │ 5 │ 8 9
//!  run b   3   │ 4 6 │ 7        sorted: 1 2 3, then 4 5 6, then 7 8 9
//! ```
//!
//! Rows with equal keys count as ordered by their run and their place in it, so a common key is cut like any other.

use arrow::array::{RecordBatch, make_comparator};
use arrow::compute::interleave_record_batch;
use datafusion::error::Result;

use super::order::{Order, key_column};

/// With more runs, a range has too few rows of each.
const RUNS_MAX: usize = 128;
const SAMPLES_FOR_EACH_RUN: usize = 512;
const SAMPLES_FOR_EACH_RANGE: usize = 128;
/// In shorter runs, the sample would be a large part of the rows.
const ROWS_FOR_EACH_SAMPLE_MIN: usize = 32;

/// The ranges in order, each as a part of every run. `None` if the runs had better be merged.
pub(super) fn of(order: &Order, runs: &[RecordBatch]) -> Result<Option<Vec<Vec<RecordBatch>>>> {
    let step = runs.iter().map(RecordBatch::num_rows).sum::<usize>() / (runs.len() * SAMPLES_FOR_EACH_RUN);
    if runs.len() > RUNS_MAX || step < ROWS_FOR_EACH_SAMPLE_MIN {
        return Ok(None);
    }
    let sampled =
        |(run, rows): (usize, &RecordBatch)| (0..rows.num_rows()).step_by(step).map(move |row| (run, row));
    let places = Vec::from_iter(runs.iter().enumerate().flat_map(sampled));
    let sample = interleave_record_batch(&Vec::from_iter(runs), &places)?;
    let sorted = order.positions(&sample, usize::MAX)?;
    let firsts =
        Vec::from_iter(sorted.values().iter().step_by(SAMPLES_FOR_EACH_RANGE).skip(1).map(|at| *at as usize));
    let mut ranges = vec![Vec::new(); firsts.len() + 1];
    for (run, rows) in runs.iter().enumerate() {
        let comparator =
            |key| make_comparator(&key_column(rows, key), &key_column(&sample, key), key.options());
        let comparators = order.keys.iter().map(comparator).collect::<Result<Vec<_>, _>>()?;
        let precedes = |row: usize, first: usize| {
            let by_keys = comparators.iter().map(|compare| compare(row, first)).find(|it| it.is_ne());
            by_keys.unwrap_or((run, row).cmp(&places[first])).is_lt()
        };
        let mut start = 0;
        for (at, range) in ranges.iter_mut().enumerate() {
            let (mut end, mut beyond) = (start, rows.num_rows());
            while end < beyond {
                let middle = end.midpoint(beyond);
                match firsts.get(at).is_none_or(|first| precedes(middle, *first)) {
                    true => end = middle + 1,
                    false => beyond = middle,
                }
            }
            range.extend((start < end).then(|| rows.slice(start, end - start)));
            start = end;
        }
    }
    Ok(Some(ranges))
}
