//! What each partition of a fragment will cost, from the catalog's sizes and the inputs' real ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use berth_types::{
    Assignment, BucketSet, Fragment, FragmentId, Graph, HASH_PARTITIONS, Input, Partition, Partitioning,
    TableId, TableState,
};

use crate::placement::{Affinity, Work};
use crate::tuning::exchange::RECEIVED_BYTE_US;
use crate::tuning::read_replicas::COPIED_BYTES_MAX;

/// What is known of a query's size before it runs.
#[derive(Debug, Clone, Default)]
pub struct Sizes {
    /// Every table that it scans, as of its version.
    pub tables: BTreeMap<TableId, Arc<TableState>>,
    /// For each fragment, the CPU time for a row of its partitions.
    pub ns_per_row: Vec<f64>,
    /// For the fragments that are expected to find their partial aggregates cached.
    pub affinities: BTreeMap<FragmentId, Affinity>,
}

/// The rows that partitioned exchanges bring to a fragment.
#[derive(Debug, Default)]
pub(crate) struct Shuffled {
    pub rows: u64,
    pub bytes: u64,
    pub heavy: BTreeMap<Partition, u64>,
}

/// The planner's guess at [`Shuffled::rows`].
pub(crate) fn shuffled_rows(graph: &Graph, fragment: &Fragment) -> u64 {
    let rows = |input: &Input| match input {
        Input::Exchange { from, partitioned: true } => {
            graph.fragment(*from).estimated_rows.clamp(1.0, 1e15) as u64
        }
        _ => 0,
    };
    fragment.program.inputs.iter().map(rows).sum()
}

/// The partitions that can give output. Those with no rows in any input cannot, and are left out.
pub(crate) fn work(fragment: &Fragment, ns_per_row: f64, sizes: &Sizes, shuffled: &Shuffled) -> Vec<Work> {
    let scans: Vec<_> = fragment.program.scans().filter(|scan| !scan.replicated).collect();
    let tables: Vec<_> =
        scans.iter().map(|scan| (&scan.buckets, &sizes.tables[&scan.table].buckets)).collect();
    let all_partitions = match fragment.partitioning {
        Partitioning::Single => return Vec::new(),
        Partitioning::Hash => HASH_PARTITIONS,
        Partitioning::Buckets { group, .. } => {
            let member = sizes.tables.values().find(|state| state.table.group == group);
            member.expect("the sizes include a table of every group").table.buckets()
        }
    };
    let mean_shuffled =
        shuffled.rows.saturating_sub(shuffled.heavy.values().sum()) as f32 / all_partitions as f32;
    let us_per_row = ns_per_row as f32 / 1000.0;
    // A row of bitmaps or of counts by value may have many kilobytes, which no guess by rows knows of.
    let received_us_per_row = (shuffled.bytes as f64 * RECEIVED_BYTE_US / shuffled.rows.max(1) as f64) as f32;
    let work_of = |partition: Partition| {
        let scanned = tables
            .iter()
            .filter(|(read, _)| read.contains(partition))
            .map(|(_, all)| &all[partition as usize]);
        let (rows, bytes) = scanned.fold((0, 0), |sum, bucket| (sum.0 + bucket.rows, sum.1 + bucket.bytes));
        let rows = rows + fragment.program.file_scans().map(|it| it.files.rows_of(partition)).sum::<u64>();
        let received = mean_shuffled + *shuffled.heavy.get(&partition).unwrap_or(&0) as f32;
        (rows > 0 || shuffled.rows > 0).then_some(Work {
            partition,
            skew_split: None,
            cost_us: rows as f32 * us_per_row + received * us_per_row.max(received_us_per_row),
            may_be_copied: bytes <= COPIED_BYTES_MAX,
        })
    };
    let mut work = Vec::new();
    match &fragment.partitioning {
        Partitioning::Buckets { buckets: BucketSet::Only(buckets), .. } => {
            work.extend(buckets.iter().copied().filter_map(work_of))
        }
        _ => {
            work.reserve(all_partitions as usize);
            work.extend((0..all_partitions).filter_map(work_of))
        }
    }
    work
}

/// The part of `all` that is in `assignment`, to be placed again.
pub(crate) fn work_in(all: &[Work], assignment: &Assignment) -> Vec<Work> {
    let of = |partition| {
        all[all.binary_search_by_key(&partition, |work| work.partition).expect("a placed partition")]
    };
    let whole = assignment.whole.iter().map(|&partition| of(partition));
    let skew_splits = assignment.skew_splits.iter().map(|&skew_split| {
        let whole = of(skew_split.partition);
        Work { skew_split: Some(skew_split), cost_us: whole.cost_us / f32::from(skew_split.of), ..whole }
    });
    let mut work: Vec<Work> = whole.chain(skew_splits).collect();
    work.sort_by_key(|work| (work.partition, work.skew_split));
    work
}
