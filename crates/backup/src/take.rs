//! Takes a backup: pins a version, has the workers copy its buckets, and then writes the manifest.

use berth_catalog::{Catalog, ColumnSummary, Snapshot};
use berth_protocol::backups::{BackUp, Job, Location};
use berth_rpc::Network;
use berth_types::{Bucket, Head, Result, TableState};

use crate::Report;
use crate::dispatch::{Dispatch, Need};
use crate::format::{FORMAT, Manifest, SavedTable, hash_of, json};
use crate::repository::Repository;

/// Dropping the future leaves an unfinished backup, whose files the next one need not copy.
pub async fn take(catalog: &Catalog, network: &Network, location: &Location) -> Result<Report> {
    let repository = Repository::create(location)?;
    catalog.latest().await?;
    let snapshot = catalog.pin().await?;
    let name = format!("{}-v{}", chrono::Utc::now().format("%Y%m%dT%H%M%S%.3fZ"), snapshot.version);
    repository.put(&format!("backups/{name}/begun"), Vec::new()).await?;
    tracing::info!(backup = name, to = location.address, "began a backup");

    let (mut tables, mut report) = (Vec::new(), Report::default());
    for state in snapshot.tables.values() {
        let (table, mut saved) = (&*state.table, described(&snapshot, state));
        let head = |bucket: Bucket| state.buckets[bucket as usize].head;
        let call = |to, buckets: &[Bucket]| {
            let (location, backup, folder) = (location.clone(), name.clone(), saved.folder.clone());
            let job = Job { to, location, backup, table: table.clone(), folder };
            BackUp { job, heads: buckets.iter().map(|&bucket| (bucket, head(bucket))).collect() }
        };
        let dispatch = Dispatch { catalog, network, group: table.group, need: Need::AnyVoter };
        let copied = dispatch.run((0..table.buckets()).filter(|&bucket| head(bucket) != Head::EMPTY), call);
        let (buckets, copied_bytes) =
            copied.await.map_err(|error| error.at(format!("backup {name} is unfinished")))?;
        for (bucket, backed_up) in buckets {
            saved.rows += backed_up.rows;
            saved.bytes += backed_up.file_bytes;
            saved.listings.push((bucket, backed_up.listing));
        }
        report.add(&saved, copied_bytes);
        tables.push(saved);
    }

    let (cluster, version) = (snapshot.cluster.to_string(), snapshot.version);
    let manifest = json(&Manifest { format: FORMAT, cluster, version, tables });
    let hash = hash_of(&manifest);
    repository.put(&format!("backups/{name}/manifest.json"), manifest).await?;
    repository.put(&format!("backups/{name}/finished"), hash.into()).await?;
    tracing::info!(backup = name, report.copied_bytes, "finished a backup");
    Ok(Report { backup: name, ..report })
}

/// All but its rows.
fn described(snapshot: &Snapshot, state: &TableState) -> SavedTable {
    let (table, group) = (&*state.table, &snapshot.groups[&state.table.group]);
    let for_json = |summary: &ColumnSummary| {
        let mut summary = summary.clone();
        summary.range.take_if(|(least, greatest)| !(least.is_finite() && greatest.is_finite()));
        summary
    };
    SavedTable {
        definition: table.clone(),
        colocate_with: group.name.clone(),
        replicas: group.replicas_wanted as u32,
        folder: format!("tables/{}-{}", snapshot.cluster, table.id.0),
        listings: Vec::new(),
        rows: 0,
        bytes: 0,
        summaries: snapshot.summaries(table.id).iter().map(for_json).collect(),
    }
}
