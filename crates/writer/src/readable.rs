//! Keeps rows out of a table that the build before this one could not read, while the cluster may go back to that build.

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use berth_catalog::{Catalog, Snapshot};
use berth_types::{Code, Column, Result, Table, Textual};

pub(crate) async fn check(table: &Table, rows: &RecordBatch, catalog: &Catalog) -> Result<()> {
    let is_early =
        |snapshot: &Snapshot| snapshot.check_feature_version(Textual::SCALES_SINCE_FEATURE_VERSION).is_err();
    let has_long_numeric = |(column, values): (&Column, &ArrayRef)| {
        column.is_plain_numeric() && values.as_string_view().iter().flatten().any(Textual::is_long_numeric)
    };
    if is_early(&catalog.cached())
        && table.columns.iter().zip(rows.columns()).any(has_long_numeric)
        && is_early(&*catalog.latest().await?)
    {
        return Err(Code::OutOfRange.error(
            "until FINISH UPGRADE has been run, a stored numeric must be finite, with at most 38 digits on each side of its point",
        ));
    }
    Ok(())
}
