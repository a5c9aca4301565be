//! What a role may see of each table in `system`. What is not listed here is for admins alone.
//!
//! The read-only users of the coordinator's file may read every table, and so see as much as admins do of them.

use arrow::array::{AsArray, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::{filter_record_batch, nullif};
use arrow::datatypes::{Int64Type, TimestampMicrosecondType};
use berth_catalog::{Rights, Snapshot};
use berth_types::{Error, Result, Table};

use crate::users::Login;

/// Which rows a role sees.
#[derive(Clone, Copy)]
enum Rows {
    None,
    /// They are of the cluster, or the coordinator has listed only the role's own queries.
    All,
    /// Those whose `table_name` it has some privilege on.
    OfListedTables,
    /// The same, but for the tables whose policies bind it. They count rows.
    OfSizedTables,
    OfDroppedTables,
    /// Those whose `name` it has some privilege on.
    OfViews,
}

/// Of `system.views`, for who may read all that the view does. An error may quote any value, and the rest count rows.
const FOR_READERS_OF_SOURCES: &str = "built source_rows rows bytes error";

/// With the columns that it sees of those rows. The others are NULL.
fn open_to_roles(table: &str) -> (Rows, &'static str) {
    match table {
        "queries" => (
            Rows::All,
            "id coordinator user_name application_name state started_at elapsed_ms planning_ms queued_ms cpu_ms version
             rows instances retries hedges sqlstate error sql",
        ),
        "instances" => (
            Rows::All,
            "query_id fragment attempt worker role cause state partitions skew_splits started_ms ended_ms estimated_ms
             cpu_ms rows bytes",
        ),
        "dashboards" => (Rows::All, "user_name runs cpu_ms mean_cpu_ms sql saved_cpu_ms why_no_summary"),
        "workers" => (Rows::All, "name zone address state cores backlog_ms slowdown build"),
        "keepers" => (Rows::All, "worker"),
        "losses" => (Rows::All, "accepted_at last_version_kept last_version_seen"),
        "snapshots" => (Rows::All, "name kind taken_at version erased_tables"),
        "roles" => (Rows::All, "name can_login is_admin member_of"),
        "role_settings" => (Rows::All, "role_name name setting sql"),
        "resource_groups" => (Rows::All, "name weight concurrency memory_percent cpu_time_ms wait_ms running waiting sql"),
        "grants" => (Rows::OfListedTables, "schema_name table_name owner grantee privilege on_new_tables_of column_name place"),
        "replicas" => (Rows::OfSizedTables, "table_name bucket worker zone state rows bytes"),
        "storage" => (Rows::OfSizedTables, "table_name buckets rows bytes tail_bytes buckets_to_seal"),
        "summaries" => (
            Rows::OfSizedTables,
            "table_name summaries bytes saved_cpu_ms spared_rows read_rows hits corrected misses spoiled_by_seals
             spoiled_by_deletes spoiled_by_joins too_large",
        ),
        "advice" => (Rows::OfSizedTables, "kind table_name saved_cpu_ms dashboards runs sql example"),
        "dropped_tables" => (Rows::OfDroppedTables, "table_name dropped_at rows bytes"),
        "views" => (Rows::OfViews, "name table_name sql"),
        _ => (Rows::None, ""),
    }
}

fn sees_sizes(rights: &Rights, table: &Table) -> bool {
    rights.sees(table) && !rights.is_restricted(table.id)
}

/// Says by a table's key whether `login` may know that it is there, and how large.
pub fn sized_tables<'a>(login: &Login, snapshot: &'a Snapshot) -> Result<impl Fn(&str) -> bool + use<'a>> {
    let rights = login.principal.as_ref().map(|principal| snapshot.access.rights(principal)).transpose()?;
    let rights = rights.filter(|rights| !rights.is_admin);
    Ok(move |key: &str| {
        rights
            .as_ref()
            .is_none_or(|rights| snapshot.tables.get(key).is_some_and(|it| sees_sizes(rights, &it.table)))
    })
}

/// `rows` are those of `system.NAME`.
pub fn as_seen_by(name: &str, rows: RecordBatch, login: &Login, snapshot: &Snapshot) -> Result<RecordBatch> {
    let rights = login.principal.as_ref().map(|principal| snapshot.access.rights(principal)).transpose()?;
    let Some(rights) = rights.filter(|rights| !rights.is_admin) else { return Ok(rows) };
    let table = |key: &str| snapshot.tables.get(key).map(|state| &*state.table);
    // A row that names no table is of a schema, a place or the database.
    let by_table = |column: &str, test: &dyn Fn(&Table) -> bool| {
        let keys = rows[column].as_string::<i32>().iter();
        BooleanArray::from_iter(keys.map(|key| Some(key.is_none_or(|key| table(key).is_some_and(test)))))
    };
    let (seen, open) = open_to_roles(name);
    let seen = match seen {
        Rows::None | Rows::All => vec![matches!(seen, Rows::All); rows.num_rows()].into(),
        Rows::OfListedTables => by_table("table_name", &|table| rights.sees(table)),
        Rows::OfSizedTables => by_table("table_name", &|table| sees_sizes(&rights, table)),
        Rows::OfDroppedTables => of_dropped_tables(&rows, &rights, snapshot),
        Rows::OfViews => by_table("name", &|view| rights.sees(view)),
    };
    let hides_something =
        |view: &Table| !view.sources().all(|key| table(key).is_some_and(|it| rights.reads_all_of(it)));
    let columns = rows.schema_ref().fields().iter().zip(rows.columns()).map(|(field, values)| {
        let is_among = |columns: &str| columns.split_whitespace().any(|column| column == field.name());
        match name {
            _ if is_among(open) => Ok(values.clone()),
            "views" if is_among(FOR_READERS_OF_SOURCES) => {
                nullif(values, &by_table("name", &hides_something))
            }
            _ => Ok(new_null_array(values.data_type(), values.len())),
        }
    });
    columns
        .collect::<Result<_, _>>()
        .and_then(|columns| filter_record_batch(&RecordBatch::try_new(rows.schema(), columns)?, &seen))
        .map_err(Error::internal)
}

/// Dropped tables share names, so a row must say nothing that one which the role sees would not.
fn of_dropped_tables(rows: &RecordBatch, rights: &Rights, snapshot: &Snapshot) -> BooleanArray {
    let mut recycled = snapshot.recycled_tables();
    recycled.retain(|(state, _)| sees_sizes(rights, &state.table));
    let is_seen = |row: usize| {
        let size = |column: &str| rows[column].as_primitive::<Int64Type>().value(row) as u64;
        let unix_s =
            rows["dropped_at"].as_primitive::<TimestampMicrosecondType>().value(row) as u64 / 1_000_000;
        let said = (rows["table_name"].as_string::<i32>().value(row), unix_s, size("rows"), size("bytes"));
        Some(
            recycled
                .iter()
                .any(|(state, unix_s)| said == (&state.table.name, *unix_s, state.rows, state.bytes)),
        )
    };
    (0..rows.num_rows()).map(is_seen).collect()
}
