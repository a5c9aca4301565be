//! Commits ended statements to `system.query_history`, an ordinary table that is made when it is first needed.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{RecordBatch, new_null_array};
use arrow::compute::cast;
use berth_catalog::{HISTORY_MARK, Snapshot};
use berth_sql::values::column_for;
use berth_types::{Column, Error, PartitionInterval, QUERY_HISTORY, Result, SYSTEM, Table};
use berth_writer::TableSpec;
use tokio::time::timeout;

use crate::Coordinator;
use crate::history_queue::{FIRST_COLUMNS, LATER_COLUMNS_SINCE_FEATURE_VERSION, rows};

const COMMIT_EVERY: Duration = Duration::from_secs(10);
/// For a query of the history, and for a coordinator that is stopping.
const WAIT_MAX: Duration = Duration::from_secs(2);
const WORKERS_FOR_A_BUCKET: usize = 16;

impl Coordinator {
    pub(crate) async fn keep_query_history(self: Arc<Self>) {
        let mut has_failed = false;
        loop {
            _ = timeout(COMMIT_EVERY, self.history_queue.has_enough.notified()).await;
            let error = self.commit_query_history().await.err();
            if let Some(error) = error.as_ref().filter(|_| !has_failed) {
                tracing::info!(%error, "cannot write the history of queries, and will try again");
            }
            has_failed = error.is_some();
        }
    }

    /// Waits a moment for the statements that have ended here to be committed.
    pub async fn catch_up_query_history(self: &Arc<Self>) {
        let coordinator = self.clone();
        _ = timeout(WAIT_MAX, tokio::spawn(async move { coordinator.commit_query_history().await })).await;
    }

    pub(crate) async fn query_history_table(&self) -> Result<Arc<Table>> {
        let snapshot = self.catalog.cached();
        if let Some(table) = snapshot.query_history() {
            return Ok(table.clone());
        }
        let made = async {
            let mut transaction = self.writer().begin();
            let (table, _) = transaction.create_table(&definition(&snapshot)?).await?;
            transaction.commit(pending()).await.map(|_| table)
        };
        let made = made.await;
        // Another coordinator may have come first.
        self.catalog.latest().await?.query_history().cloned().map_or(made, Ok)
    }

    /// After an upgrade, it adds the columns that the table lacks.
    async fn with_all_columns(&self, table: Arc<Table>) -> Result<Arc<Table>> {
        let mut lacking = columns(&self.catalog.cached());
        lacking.retain(|column| table.columns.iter().all(|own| own.name != column.name));
        if lacking.is_empty() {
            return Ok(table);
        }
        let columns = marked([table.columns.clone(), lacking].concat());
        let wider = Arc::new(Table { columns, ..Table::clone(&table) });
        let mut transaction = self.writer().begin();
        transaction.alter_table(table, wider.clone());
        transaction.commit(pending()).await.map(|_| wider)
    }

    async fn commit_query_history(&self) -> Result<()> {
        let mut uncommitted = self.uncommitted_history.lock().await;
        // The first turn may be that of rows whose commit has failed.
        for _ in 0..1 + usize::from(uncommitted.is_some()) {
            if uncommitted.is_none() && self.history_queue.is_empty() {
                break;
            }
            let table = self.with_all_columns(self.query_history_table().await?).await?;
            let ended = uncommitted.get_or_insert_with(|| rows(&self.history_queue.take()));
            let mut transaction = self.writer().begin();
            // By key, so that a commit whose outcome is unknown can be repeated.
            transaction.upsert(&table, as_stored(ended, &table)?).await?;
            transaction.commit_apart().await?;
            *uncommitted = None;
        }
        Ok(())
    }
}

/// Those that every coordinator of the cluster can fill.
fn columns(snapshot: &Snapshot) -> Vec<Column> {
    let (schema, is_upgraded) =
        (rows(&[]).schema(), snapshot.feature_version >= LATER_COLUMNS_SINCE_FEATURE_VERSION);
    let fields = schema.fields().iter().take(if is_upgraded { usize::MAX } else { FIRST_COLUMNS });
    fields.filter_map(|field| column_for(field.name(), field.data_type())).collect()
}

fn marked(mut columns: Vec<Column>) -> Vec<Column> {
    columns.extend((columns.len()..).zip(HISTORY_MARK).map(|(at, kind)| Column::dropped(at, kind)));
    columns
}

fn definition(snapshot: &Snapshot) -> Result<TableSpec> {
    Ok(TableSpec {
        name: QUERY_HISTORY.into(),
        schema: Some(SYSTEM.into()),
        columns: marked(columns(snapshot)),
        primary_key: vec!["started_at".into(), "id".into()],
        buckets: Some(snapshot.active_members().count().div_ceil(WORKERS_FOR_A_BUCKET).max(1) as u32),
        partition_by: Some("started_at".into()),
        partition_interval: Some(PartitionInterval::Day),
        retention: Some("30 days".parse()?),
        ..TableSpec::default()
    })
}

fn as_stored(ended: &RecordBatch, table: &Table) -> Result<RecordBatch> {
    let columns = table.columns.iter().map(|column| {
        let kind = column.kind.arrow();
        let values = match ended.column_by_name(&column.name) {
            None => new_null_array(&kind, ended.num_rows()),
            Some(values) => cast(values, &kind)?,
        };
        Ok((&column.name, values))
    });
    columns.collect::<Result<Vec<_>, _>>().and_then(RecordBatch::try_from_iter).map_err(Error::internal)
}
