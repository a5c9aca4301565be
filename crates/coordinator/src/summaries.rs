//! What users are told of the summaries that workers keep. It is counted by table, so that it says nothing of any one
//! role's queries.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use berth_catalog::Snapshot;
use berth_protocol::summaries::ListSummaries;
use berth_types::PartialCounts;
use futures::future::join_all;
use serde::Serialize;

use crate::Coordinator;

const TIMEOUT: Duration = Duration::from_secs(2);

/// Those of one table, on all the workers that answer.
#[derive(Default, Serialize)]
pub struct Summaries {
    pub table: String,
    pub count: u64,
    pub bytes: u64,
    pub counts: PartialCounts,
}

impl Coordinator {
    /// In order of their tables' names.
    pub async fn summaries(&self, snapshot: &Snapshot) -> Vec<Summaries> {
        let peers = snapshot.active_members().map(|(_, member)| self.network.peer(member.address));
        let calls = peers.map(|peer| tokio::time::timeout(2 * TIMEOUT, peer.call(&ListSummaries, TIMEOUT)));
        let (mut tables, mut seen) = (BTreeMap::<&str, Summaries>::new(), HashSet::new());
        for status in join_all(calls).await.into_iter().flatten().flatten().flatten() {
            let Some(name) = snapshot.table(status.table).map(|state| &state.table.name) else { continue };
            let total =
                tables.entry(name).or_insert_with(|| Summaries { table: name.clone(), ..Default::default() });
            // What several summaries share has no id.
            total.count += u64::from(status.id != 0 && status.bytes > 0 && seen.insert(status.id));
            total.bytes += status.bytes;
            total.counts += status.counts;
        }
        tables.into_values().collect()
    }
}

/// What one fragment's attempts did with summaries, for EXPLAIN ANALYZE.
pub(crate) fn in_words(counts: PartialCounts) -> Option<String> {
    let PartialCounts { hits, misses, hit_rows, corrected, corrected_rows, .. } = counts;
    if hits + misses == 0 {
        return (counts.unkept_rows > 0).then(|| format!("no summary, since {}", crate::served_by::FEW_ROWS));
    }
    let each = [
        (hits, format!("saved about {:.1} ms", counts.saved_us as f64 / 1000.0)),
        (corrected, format!("{corrected} corrected by {corrected_rows} rows")),
        (counts.spoiled_by_files, format!("{} had other files", counts.spoiled_by_files)),
        (counts.spoiled_by_deletes, format!("{} spoiled by deleted rows", counts.spoiled_by_deletes)),
        (counts.spoiled_by_joins, format!("{} spoiled by a joined table", counts.spoiled_by_joins)),
        (counts.oversized, format!("{} too large to keep", counts.oversized)),
        (counts.kept_bytes, format!("kept {} bytes", counts.kept_bytes)),
    ];
    let more =
        String::from_iter(each.iter().filter(|(count, _)| *count > 0).flat_map(|(_, words)| ["; ", words]));
    Some(format!("cached partials: {hits} hits for {hit_rows} rows, {misses} misses{more}"))
}
