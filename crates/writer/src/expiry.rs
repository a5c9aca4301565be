//! Retention: deletes the partitions that have grown too old, by a commit to every bucket of their table.
//!
//! The catalog knows each column's least value, and an expiry raises it. So a table is due whenever that value lies
//! before the oldest partition to keep: because time has passed, or because old rows have come late. Every coordinator
//! looks, and if two expire the same rows the second does nothing.
//!
//! Invariant: no one clock can delete rows, since the time is the [`Clock`](crate::Clock)'s earliest.

use std::future::{pending, ready};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{Int64Array, RecordBatch};
use arrow::compute::cast;
use berth_catalog::Edit;
use berth_types::{Error, Operation, Result, Table, TableId, TableState, TimePartitions};
use chrono::{DateTime, Utc};
use rustc_hash::FxHashMap;

use crate::Context;
use crate::rows::{Run, Write};
use crate::runner::{self, Contents, Terms};
use crate::segments::encode_times;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A table that is due again and again rests twice as long each time, up to this.
const REST_MAX: Duration = Duration::from_secs(600);

pub(crate) async fn keep_expiring(context: Arc<Context>) {
    let mut rests = FxHashMap::<TableId, (Instant, Duration)>::default();
    loop {
        tokio::time::sleep(LOOK_EVERY.mul_f64(rand::random_range(0.5..1.5))).await;
        rests.retain(|_, (since, rest)| since.elapsed() < 2 * *rest + 2 * LOOK_EVERY);
        let tables = Vec::from_iter(context.catalog.cached().tables.values().map(|state| state.table.id));
        for table in tables {
            let snapshot = context.catalog.cached();
            let (Some(state), Some(now)) = (snapshot.visible_table(table), context.clock.earliest()) else {
                continue;
            };
            let has_rested = rests.get(&table).is_none_or(|(since, rest)| since.elapsed() >= *rest);
            let Some((partitioning, kept_from)) = due(state, now.into()).filter(|_| has_rested) else {
                continue;
            };
            if let Err(error) = expire(&context, &state.table, partitioning, kept_from).await {
                tracing::warn!(table = state.table.name, %error, "cannot expire old partitions, and will try again");
            }
            let rest = rests.get(&table).map_or(LOOK_EVERY, |(_, rest)| REST_MAX.min(2 * *rest));
            rests.insert(table, (Instant::now(), rest));
        }
    }
}

/// The first time to keep, if the table may have earlier ones.
fn due(state: &TableState, now: DateTime<Utc>) -> Option<(TimePartitions, i64)> {
    state.table.partitioning.zip(state.table.overdue_before(|at| state.columns[at].range, now))
}

async fn expire(
    context: &Context,
    table: &Arc<Table>,
    partitioning: TimePartitions,
    kept_from: i64,
) -> Result<()> {
    let time = cast(&Int64Array::from(vec![kept_from]), &table.columns[partitioning.column].kind.arrow());
    let row =
        time.and_then(|time| RecordBatch::try_from_iter([("kept_from", time)])).map_err(Error::internal)?;
    let run = Run { table: table.clone(), write: Write::Expire, statement: 0, batches: Vec::new() };
    let encoded = vec![encode_times(&run, Operation::Expire, &row)?];
    let terms =
        Terms { edits: vec![Edit::Expire { table: table.id, partitioning, kept_from }], ..Terms::default() };
    let version =
        runner::commit(context, ready(Ok(Contents { encoded, terms, ..Contents::default() })), pending())
            .await?
            .version;
    tracing::info!(table = table.name, %version, "expired old partitions");
    Ok(())
}
