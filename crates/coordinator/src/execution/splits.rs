//! Chooses how the skew splits of a bucket divide its sealed files.
//!
//! Invariant: the choice follows from the program, the query's version and the fragment's use of summaries, which all of
//! a stage's attempts share. Workers only obey it, since what each knows of a file depends on what it has read.

use std::ops::Bound;

use berth_catalog::Snapshot;
use berth_protocol::query::SplitSeal;
use berth_scheduler::supervisor::{Sizes, Task};
use berth_scheduler::tuning::read_replicas::COPIED_BYTES_MAX;
use berth_types::{
    Caching, ColumnRange, ColumnType, Decomposable, Input, Program, SkewSplit, SplitBy, TableState, Value,
};

/// With fewer for each split, turns would be uneven. That is still better than a second miss on one core.
const FILES_FOR_EACH_SPLIT_MIN: f64 = 2.0;
/// Smaller partitions share a file.
const FILE_BYTES_MIN: u64 = 1 << 20;

pub fn seals(
    task: &Task,
    program: &Program,
    caching: Caching,
    at: &Snapshot,
    sizes: &Sizes,
) -> Vec<SplitSeal> {
    let mut found = Vec::new();
    let each = task.assignment.skew_splits.chunk_by(|a, b| a.partition == b.partition);
    for siblings in each.filter(|_| task.splits_by_position) {
        let SkewSplit { partition: bucket, of, .. } = siblings[0];
        let has_enough_files = |summarised: &Decomposable| {
            let table = summarised.scan_in(program).table;
            let bytes = at.seal_state(table, bucket).bytes;
            let files = || files_read(&sizes.tables[&table], bytes, summarised.window_in(program));
            let are_enough = match of <= SkewSplit::WITH_SUMMARIES_MAX {
                true => caching != Caching::FirstSight || files() >= FILES_FOR_EACH_SPLIT_MIN * f64::from(of),
                // Only a large bucket's many splits return to the same workers.
                false => bytes > COPIED_BYTES_MAX && files() >= f64::from(of),
            };
            at.seal_state(table, bucket).seals().generation > 0 && bytes > 0 && are_enough
        };
        let by_files = caching != Caching::Off
            && program.splits_by_files()
            && program.decomposable.iter().all(has_enough_files);
        for (input, source) in program.inputs.iter().enumerate() {
            if let (Input::Scan(scan), SplitBy::Rows(_)) = (source, program.split_by(input)) {
                let seals = at.seal_state(scan.table, bucket).seals();
                found.extend((seals.generation > 0).then_some(SplitSeal { input, bucket, seals, by_files }));
            }
        }
    }
    found
}

/// A guess at how many of a bucket's sealed files, of so many `bytes` together, a scan cannot skip.
fn files_read(state: &TableState, bytes: u64, window: Option<&ColumnRange>) -> f64 {
    let (kind, range) = (|at: usize| state.table.columns[at].kind, |at: usize| state.columns.get(at)?.range);
    let partitions = state.table.partitioning.and_then(|by| {
        let (least, greatest) = range(by.column)?;
        let [first, last] = [least, greatest].map(|time| by.number(kind(by.column), time as i64));
        Some(last.abs_diff(first) + 1)
    });
    let is_of_times = |window: &&ColumnRange| {
        matches!(kind(window.column), ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz)
    };
    let share = window.filter(is_of_times).and_then(|window| {
        let (least, greatest) = range(window.column).filter(|(least, greatest)| least < greatest)?;
        let end = |bound: &Bound<Value>, open: f64| match bound {
            Bound::Included(Value::Number(time)) | Bound::Excluded(Value::Number(time)) => {
                (*time as f64).clamp(least, greatest)
            }
            _ => open,
        };
        Some((end(&window.high, greatest) - end(&window.low, least)) / (greatest - least))
    });
    (partitions.unwrap_or(1).min(bytes / FILE_BYTES_MIN) as f64 * share.unwrap_or(1.0)).ceil()
}
