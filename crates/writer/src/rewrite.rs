//! Gives a table another layout, by copying it to a new table that takes its place, as after TRUNCATE.
//!
//! ```text
//! lock the old table ─► draft the new one ─► copy the markers ─► copy the live rows ─► the commit swaps them
//! ```
//!
//! Invariant: a table's id stands for one layout. Rows are prepared, staged and committed by id, so those for the old
//! layout can be committed only before the swap, which then fails on its lock.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch, new_null_array};
use arrow::buffer::BooleanBuffer;
use berth_catalog::{Pinned, Premise};
use berth_protocol::readout::Content;
use berth_types::{Code, Error, Key, Result, Table, TableState, WorkerId};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::mpsc;

use crate::readout::{Failure, Readout};
use crate::{LayoutChange, Transaction};

/// The first whose workers give readouts.
const SINCE_FEATURE_VERSION: u32 = 6;
const COPIES_MAX: u32 = 4;

impl Transaction {
    /// `old` is the table as this transaction sees it, and `base` is what its statement reads. Returns notices for the
    /// client. The commit fails if another changes the table after `base`.
    pub async fn change_layout(
        &mut self,
        old: Arc<Table>,
        change: &LayoutChange,
        base: Arc<Pinned>,
    ) -> Result<Vec<String>> {
        let context = self.context().clone();
        let newest = context.catalog.latest().await?;
        newest.check_feature_version(SINCE_FEATURE_VERSION)?;
        if change.keeps(&old, &*newest.as_edited(self.edits())?)? {
            return Ok(Vec::new());
        }
        // It keeps the heads that are read, the private ones too.
        let view = self.view(base.clone()).await?;
        view.snapshot().check_definition(&old)?;
        let source = view.snapshot().tables[&old.name].clone();
        self.lock_table(old.id, base.version);
        let (before, suspects) = (self.savepoint(), Mutex::default());
        let mut copies = 1;
        loop {
            let (new, notices) = self.replace(old.clone(), |view| change.define(&old, view)).await?;
            if self.skips_change_of(new.id) {
                return Ok(notices);
            }
            let lock = Premise::Unwritten { table: old.id, since: base.version };
            match self.copy(&source, &new, &lock, &suspects).await {
                Ok(()) => return Ok(notices),
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Midway(error)) if copies == COPIES_MAX => {
                    return Err(Code::Unavailable.error(format!(
                        "{COPIES_MAX} times a worker was lost while table \"{}\" was copied ({error}); nothing was \
                         committed",
                        old.name
                    )));
                }
                Err(Failure::Midway(error)) => {
                    tracing::warn!(table = old.name, %error, "lost a worker in the middle of a copy, and begins again")
                }
            }
            self.roll_back_to(before)?;
            copies += 1;
        }
    }

    /// It stops as soon as the `lock` is broken, since the commit would fail.
    async fn copy(
        &mut self,
        source: &Arc<TableState>,
        new: &Arc<Table>,
        lock: &Premise,
        suspects: &Mutex<FxHashSet<WorkerId>>,
    ) -> Result<(), Failure> {
        let context = self.context().clone();
        // The markers first, or they would delete the rows that SQL has since inserted with lower versions.
        let markers = new.version_by.map(|_| (Content::Markers, Key::versioned(new).positions().collect()));
        let rows = (Content::LiveRows, Vec::from_iter(0..new.columns.len()));
        for (content, positions) in markers.into_iter().chain([rows]) {
            let columns = positions.iter().map(|&at| new.columns[at].clone()).collect();
            let readout = Readout { context: &context, state: source, content, columns, suspects };
            let (batches, mut received) = mpsc::channel(1);
            let writing = async {
                while let Some(batch) = received.recv().await {
                    lock.check(&context.catalog.cached())?;
                    match content {
                        Content::LiveRows => self.append(new, batch).await?,
                        Content::Markers => {
                            let deletes = BooleanArray::new(BooleanBuffer::new_set(batch.num_rows()), None);
                            self.feed(new, widened(&batch, &positions, new)?, deletes).await?
                        }
                    }
                }
                Ok(())
            };
            // A failed readout lets the write in progress end, or the transaction could not be rolled back.
            let reading = async { Ok::<_, Error>(readout.send_to(batches).await) };
            tokio::try_join!(reading, writing)?.0?;
        }
        Ok(())
    }
}

/// With NULLs in all but the columns at `positions`, which `batch` has.
fn widened(batch: &RecordBatch, positions: &[usize], table: &Table) -> Result<RecordBatch> {
    let columns = table.columns.iter().enumerate().map(|(position, column)| {
        let values = match positions.iter().position(|at| *at == position) {
            Some(index) => batch.column(index).clone(),
            None => new_null_array(&column.kind.arrow(), batch.num_rows()),
        };
        (&column.name, values)
    });
    RecordBatch::try_from_iter(columns).map_err(Error::internal)
}
