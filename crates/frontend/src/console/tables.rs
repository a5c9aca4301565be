//! What the page of tables shows. All of it is in the catalog, but for the rows that were deleted lately.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use berth_catalog::Snapshot;
use berth_types::{Layout, RelationKind, ReplicaKey, TableState};
use serde_json::{Value, json};

use crate::Frontend;
use crate::http::Failure;
use crate::introspection::sized_tables;
use crate::users::Login;

/// The sizes of so many buckets are drawn, evenly spaced in order of size.
const BARS: usize = 48;

pub async fn list(State(frontend): State<Arc<Frontend>>, login: Login) -> Result<Json<Value>, Failure> {
    let pinned = frontend.coordinator.catalog().pin().await?;
    let snapshot = pinned.snapshot().clone().as_seen_by(login.principal.as_ref())?;
    let live_rows = frontend.coordinator.live_rows(&snapshot).await;
    drop(pinned);
    // It sorts every bucket of every table.
    let shown = tokio::task::spawn_blocking(move || {
        let tables = snapshot.users_tables().filter(|state| state.table.kind() == RelationKind::Table);
        let is_sized = sized_tables(&login, &snapshot)?;
        Ok::<Value, berth_types::Error>(
            tables.map(|it| show(it, &live_rows, &snapshot, is_sized(&it.table.name))).collect(),
        )
    });
    Ok(Json(shown.await.map_err(berth_types::Error::internal)??))
}

/// Unless it `is_sized`, a policy hides its sizes from the user.
fn show(
    state: &TableState,
    live_rows: &HashMap<ReplicaKey, Option<u64>>,
    snapshot: &Snapshot,
    is_sized: bool,
) -> Value {
    let (table, group) = (&state.table, &snapshot.groups[&state.table.group]);
    let (mut rows, mut uncounted, mut sizes) = (0, 0, Vec::new());
    for (bucket, stored) in (0..).zip(&state.buckets) {
        let counted = live_rows.get(&ReplicaKey { table: table.id, bucket }).filter(|_| is_sized);
        let live = counted.copied().flatten().unwrap_or(stored.rows).min(stored.rows);
        uncounted += u32::from(counted == Some(&None));
        rows += live;
        // As if all of a bucket's rows had one size.
        sizes.push((
            (u128::from(stored.bytes) * u128::from(live) / u128::from(stored.rows.max(1))) as u64,
            bucket,
        ));
    }
    let bytes: u64 = sizes.iter().map(|(bytes, _)| bytes).sum();
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    let bars = Vec::from_iter(sizes.iter().step_by(sizes.len().div_ceil(BARS)).map(|(bytes, _)| bytes));
    let bucket_by = match &table.layout {
        Layout::Bucketed { key, .. } => Vec::from_iter(key.iter().map(|&column| &table.columns[column].name)),
        Layout::Replicated => Vec::new(),
    };
    json!({
        "name": table.name,
        "owner": snapshot.access.table(table.id).owner,
        "rows": is_sized.then_some(rows),
        "uncounted_buckets": uncounted,
        "bytes": is_sized.then_some(bytes),
        "deleted_bytes": is_sized.then_some(state.bytes.saturating_sub(bytes)),
        "buckets": sizes.len(),
        "bucket_by": bucket_by,
        "replicas": group.map.replicas(),
        "colocate_with": group.name,
        "largest_bucket": sizes[0].1,
        "bucket_bytes": bars,
        "partitions": partitions(state).filter(|_| is_sized),
    })
}

/// The catalog does not list them. So this counts from the earliest time that is kept to the latest, gaps included.
fn partitions(state: &TableState) -> Option<Value> {
    let partitioning = state.table.partitioning?;
    let column = &state.table.columns[partitioning.column];
    let kept_from = partitioning.kept_from(column.kind, chrono::Utc::now()).unwrap_or(i64::MIN);
    let count = state.columns[partitioning.column].range.map_or(0, |(least, greatest)| {
        let number = |time: i64| partitioning.number(column.kind, time);
        (number(greatest as i64) - number(kept_from.max(least as i64)) + 1).max(0)
    });
    Some(json!({
        "count": count,
        "column": column.name,
        "interval": partitioning.interval.to_string(),
        "retention": partitioning.retention.map(|retention| retention.to_string()),
    }))
}
