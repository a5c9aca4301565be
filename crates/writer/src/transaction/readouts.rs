//! Gives a draft what is read out of the table that it is a copy of.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use berth_catalog::{Edit, Snapshot};
use berth_protocol::readout::Kind;
use berth_types::{Error, Result, Table, TableId, TableState};
use tokio::sync::mpsc;

use super::Transaction;
use crate::readout::{Failure, Readout, Suspects};
use crate::rows::Rows;

const READOUTS_MAX: u32 = 4;

/// It is shown a recent version now and then, and its error ends a copy.
pub type CopyCheck<'a> = dyn Fn(&Snapshot) -> Result<()> + Sync + 'a;
/// Gives rows that were read out the columns of the copy.
type Arrange<'a> = dyn Fn(RecordBatch) -> Result<RecordBatch> + Sync + 'a;

impl Transaction {
    /// `from` is of a version that the caller keeps pinned. The live rows must be added afterwards: markers that came after
    /// those would delete the ones that SQL has since inserted with lower versions.
    pub async fn copy_markers(
        &mut self,
        from: &Arc<TableState>,
        into: &Arc<Table>,
        check: &CopyCheck<'_>,
    ) -> Result<()> {
        self.copy_markers_as(from, into, &Ok, check).await
    }

    /// Whether it has created the table, which nobody else can then write to, and has not yet written to it.
    pub fn is_new_and_empty(&self, table: TableId) -> bool {
        self.edits.contains(&Edit::Publish(table))
            && self.committed_id(table) == table
            && !self.written.contains_key(&table)
    }

    pub fn has_locked(&self, id: TableId) -> bool {
        self.edits.iter().any(|edit| matches!(edit, Edit::Unchanged { table, .. } if *table == id))
    }

    /// As [`Transaction::copy_markers`], from a table with other columns.
    pub async fn copy_markers_as(
        &mut self,
        from: &Arc<TableState>,
        into: &Arc<Table>,
        arrange: &Arrange<'_>,
        check: &CopyCheck<'_>,
    ) -> Result<()> {
        if self.skips_change_of(into.id) || into.version_by.is_none() {
            return Ok(());
        }
        let (context, suspects, mut readouts) = (self.context().clone(), Suspects::default(), 1);
        loop {
            let readout = Readout { context: &context, since: None, state: from, suspects: &suspects };
            match self.write_readout(readout, into, arrange, check).await {
                // A marker that is copied twice means the same.
                Err(Failure::Midway(_)) if readouts < READOUTS_MAX => readouts += 1,
                outcome => return Ok(outcome.map(drop)?),
            }
        }
    }

    /// Shows `visit` each marker of a pinned table, once or more.
    pub async fn read_markers(
        &mut self,
        state: &Arc<TableState>,
        mut visit: impl FnMut(RecordBatch) -> Result<()>,
    ) -> Result<()> {
        let (context, suspects, mut readouts) = (self.context().clone(), Suspects::default(), 1);
        loop {
            let (batches, mut received) = mpsc::channel(1);
            let readout = Readout { context: &context, since: None, state, suspects: &suspects };
            let visiting = async {
                while let Some((_, batch)) = received.recv().await {
                    visit(batch)?;
                }
                Ok(())
            };
            match tokio::try_join!(readout.send_to(batches), visiting) {
                Err(Failure::Midway(_)) if readouts < READOUTS_MAX => readouts += 1,
                outcome => return Ok(outcome.map(drop)?),
            }
        }
    }

    /// Returns how many rows there were. In whatever order they come, the removals take effect first and the added rows last.
    pub(crate) async fn write_readout(
        &mut self,
        readout: Readout<'_>,
        into: &Arc<Table>,
        arrange: &Arrange<'_>,
        check: &CopyCheck<'_>,
    ) -> Result<u64, Failure> {
        let (batches, mut received) = mpsc::channel(1);
        // A failed readout lets the write in progress end, or the transaction could not go on.
        let reading = async { Ok::<_, Error>(readout.send_to(batches).await) };
        let writing = async {
            let (statement, mut count) = (self.statement, 0);
            while let Some((kind, batch)) = received.recv().await {
                check(&self.context().catalog.cached())?;
                let batch = arrange(batch)?;
                count += batch.num_rows() as u64;
                let rows = match kind {
                    Kind::Removed => {
                        let keys = batch.project(&into.identity()).map_err(Error::internal)?;
                        Rows::deleted(into, statement, &keys, None)
                    }
                    Kind::Marker => {
                        let deletes = BooleanArray::new(BooleanBuffer::new_set(batch.num_rows()), None);
                        Rows::fed(into, statement, &batch, deletes)
                    }
                    Kind::Added => Rows::appended(into, statement + 1, &batch),
                };
                self.write(into, rows?).await?;
            }
            Ok(count)
        };
        let (read, count) = tokio::try_join!(reading, writing)?;
        read.map(|()| count)
    }
}
