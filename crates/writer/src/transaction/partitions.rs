//! Drops partitions without reading them: every bucket gets the same segment, which has only their bounds.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use arrow::compute::cast;
use berth_catalog::Premise;
use berth_types::{Error, Result, Table, Version};

use super::Transaction;
use crate::View;
use crate::rows::Rows;

impl Transaction {
    /// It takes effect before the rows that its statement adds. It is a conflict if another commit after `read` writes
    /// to those partitions. If an earlier statement read the table at `first_read`, and may have copied them, so is any
    /// write to the table after that.
    pub async fn drop_partitions(
        &mut self,
        table: &Arc<Table>,
        times: &[Range<i64>],
        read: &View,
        first_read: Option<Version>,
    ) -> Result<()> {
        self.prepare_for(table, Vec::new())?;
        let read = self.prepare_to_delete(table, read)?;
        let earlier = first_read.filter(|since| *since < read.version);
        self.rely_on(earlier.map(|since| Premise::Unwritten { table: table.id, since }));

        let column = &table.columns[table.partitioning.expect("its partitions were named").column];
        let bounds = Int64Array::from_iter_values(times.iter().flat_map(|times| [times.start, times.end]));
        let bounds =
            cast(&bounds, &column.kind.arrow()).and_then(|it| RecordBatch::try_from_iter([("", it)]));
        self.write(table, Rows::dropped(table, self.statement, &bounds.map_err(Error::internal)?, read)?)
            .await
    }
}
