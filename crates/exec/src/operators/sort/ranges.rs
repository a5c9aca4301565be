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

use arrow::array::{UInt32Array, make_comparator};
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use berth_columns::Chunk;
use datafusion::error::Result;

use super::order::{Order, key_column};

/// With more runs, a range has too few rows of each.
const RUNS_MAX: usize = 128;
const SAMPLES_FOR_EACH_RUN: usize = 512;
const SAMPLES_FOR_EACH_RANGE: usize = 128;
/// In shorter runs, the sample would be a large part of the rows.
const ROWS_FOR_EACH_SAMPLE_MIN: usize = 32;

/// The ranges in order, each as a part of every run. `None` if the runs had better be merged.
pub(super) fn of(order: &Order, runs: &[Chunk], schema: &SchemaRef) -> Result<Option<Vec<Vec<Chunk>>>> {
    let step = runs.iter().map(|run| run.rows).sum::<usize>() / (runs.len() * SAMPLES_FOR_EACH_RUN);
    if runs.len() > RUNS_MAX || step < ROWS_FOR_EACH_SAMPLE_MIN {
        return Ok(None);
    }
    let sampled = |(run, rows): (usize, &Chunk)| (0..rows.rows).step_by(step).map(move |row| (run, row));
    let places = Vec::from_iter(runs.iter().enumerate().flat_map(sampled));
    let sample_of = |run: &Chunk| {
        let picked = UInt32Array::from_iter_values((0..run.rows as u32).step_by(step));
        let columns = run.columns.iter().map(|column| column.take(&picked)).collect::<Result<_, _>>()?;
        Chunk { columns, rows: picked.len() }.to_batch(schema)
    };
    let samples = runs.iter().map(sample_of).collect::<Result<Vec<_>, _>>()?;
    let sample = Chunk::from(concat_batches(schema, &samples)?);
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
            let (mut end, mut beyond) = (start, rows.rows);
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
