//! Keeps rows out of a table that the build before this one could not read, while the cluster may go back to that build.

use arrow::array::{AsArray, RecordBatch};
use berth_catalog::{Catalog, Snapshot};
use berth_types::{Result, Table, Textual};

pub(crate) async fn check(table: &Table, rows: &RecordBatch, catalog: &Catalog) -> Result<()> {
    let check = |snapshot: &Snapshot| {
        let numerics =
            table.columns.iter().zip(rows.columns()).filter(|(column, _)| column.is_plain_numeric());
        numerics
            .flat_map(|(_, texts)| texts.as_string_view())
            .flatten()
            .try_for_each(|text| snapshot.check_numeric(text))
    };
    let cached = catalog.cached();
    if cached.check_feature_version(Textual::SCALES_SINCE_FEATURE_VERSION).is_ok() || check(&cached).is_ok() {
        return Ok(());
    }
    check(&*catalog.latest().await?)
}
