//! What a query would cost and where it would run, from estimates alone.

use berth_types::{BucketSet, Fragment, FragmentId, Graph, Input, WorkerId};

use crate::placement::{Solution, Unplaceable, Work};
use crate::supervisor::cost::{self, Shuffled};
use crate::supervisor::{Cluster, Sizes, query};

pub enum Preview {
    /// The coordinator merges it, if its input turns out small.
    Merged,
    OnDemand,
    Placed(Result<Solution, Unplaceable>),
}

/// One for each fragment. A real run places each one later, when its inputs' sizes are known.
pub fn preview(graph: &Graph, sizes: &Sizes, cluster: &mut dyn Cluster) -> Vec<Preview> {
    let mut previews: Vec<Preview> = Vec::new();
    for (id, fragment) in (0..).map(FragmentId).zip(&graph.fragments) {
        if query::may_merge(fragment) || fragment.is_on_demand {
            previews.push(if fragment.is_on_demand { Preview::OnDemand } else { Preview::Merged });
            continue;
        }
        let workers_of = |input: &Input| match input {
            Input::Exchange { from, .. } => match &previews[from.index()] {
                Preview::Placed(Ok(solution)) => {
                    solution.instances.iter().map(|instance| instance.worker).collect()
                }
                _ => Vec::new(),
            },
            Input::Scan(_) | Input::Files(_) => Vec::new(),
        };
        let widest: Vec<WorkerId> =
            fragment.program.inputs.iter().map(workers_of).max_by_key(Vec::len).unwrap_or_default();
        let shuffled = Shuffled { rows: cost::shuffled_rows(graph, fragment), ..Shuffled::default() };
        let work: Vec<Work> = cost::work(fragment, sizes.ns_per_row[id.index()], sizes, &shuffled);
        previews.push(Preview::Placed(cluster.place(&query::demand(fragment, id, sizes, &work, &widest))));
    }
    previews
}

/// The CPU time of all fragments together, in a few operations for each scan: admission calls it.
pub fn estimate_us(graph: &Graph, sizes: &Sizes, fixed_cost_us: f64, workers: usize) -> u64 {
    let fragment_us = |(fragment, ns_per_row): (&Fragment, &f64)| {
        let (mut rows, mut instances) = (cost::shuffled_rows(graph, fragment), 1);
        for scan in fragment.program.scans().filter(|scan| !scan.replicated) {
            let table = &sizes.tables[&scan.table];
            let (scanned, buckets) = match &scan.buckets {
                BucketSet::All => (table.rows, table.buckets.len()),
                BucketSet::Only(buckets) => {
                    (buckets.iter().map(|bucket| table.buckets[*bucket as usize].rows).sum(), buckets.len())
                }
            };
            rows += scanned;
            // A busy cluster runs a scan in one zone of three.
            instances = instances.max(buckets.min(workers / 3));
        }
        rows += fragment.program.file_scans().map(|scan| scan.files.rows()).sum::<u64>();
        rows as f64 * ns_per_row / 1000.0 + instances as f64 * fixed_cost_us
    };
    graph
        .fragments
        .iter()
        .zip(&sizes.ns_per_row)
        .filter(|(fragment, _)| !fragment.is_on_demand)
        .map(fragment_us)
        .sum::<f64>() as u64
}
