//! Gives a table another layout, by copying it to a new table that takes its place, as after TRUNCATE.
//!
//! ```text
//! lock the old table ─► draft the new one ─► workers copy the live rows ─► copy the markers ─► the commit swaps them
//! ```
//!
//! Invariant: a table's id stands for one layout. Rows are prepared, staged and committed by id, so those for the old
//! layout can be committed only before the swap, which then fails on its lock.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch, new_null_array};
use arrow::buffer::BooleanBuffer;
use berth_catalog::{Pinned, Premise, Snapshot};
use berth_types::{Code, Error, Key, Result, Table, WorkerId};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::mpsc;

use crate::readout::{Failure, Readout};
use crate::{LayoutChange, Transaction, View};

/// The first whose workers give readouts.
const SINCE_FEATURE_VERSION: u32 = 6;
const READOUTS_MAX: u32 = 4;

/// A change of layout whose new table is a draft without rows. The transaction still sees the old one.
pub struct Rewrite {
    pub old: Arc<Table>,
    pub new: Arc<Table>,
    /// For the client.
    pub notices: Vec<String>,
    /// Once this is broken the commit would fail, so the copy may as well stop.
    pub lock: Premise,
    /// It keeps the heads that are read, the private ones too.
    view: View,
}

impl Rewrite {
    pub fn is_supported(snapshot: &Snapshot) -> bool {
        snapshot.check_feature_version(SINCE_FEATURE_VERSION).is_ok()
    }
}

impl Transaction {
    /// `old` is the table as this transaction sees it, and `base` is what its statement reads. The commit fails if another
    /// changes the table after `base`. None if the table has that layout already.
    pub async fn begin_rewrite(
        &mut self,
        old: Arc<Table>,
        change: &LayoutChange,
        base: Arc<Pinned>,
    ) -> Result<Option<Rewrite>> {
        let newest = self.context().catalog.latest().await?;
        newest.check_feature_version(SINCE_FEATURE_VERSION)?;
        if change.keeps(&old, &*newest.as_edited(self.edits())?)? {
            return Ok(None);
        }
        let view = self.view(base.clone()).await?;
        view.snapshot().check_definition(&old)?;
        self.lock_table(old.id, base.version);
        let (new, notices) = self.draft(|view| change.define(&old, view)).await?;
        let lock = Premise::Unwritten { table: old.id, since: base.version };
        Ok(Some(Rewrite { old, new, notices, lock, view }))
    }

    /// Puts the new table in the old one's place, with its markers. The caller then adds the live rows: markers that came
    /// after those would delete the ones that SQL has since inserted with lower versions.
    pub async fn switch(&mut self, rewrite: &Rewrite) -> Result<()> {
        self.replace(rewrite.old.clone(), rewrite.new.id);
        if self.skips_change_of(rewrite.new.id) || rewrite.new.version_by.is_none() {
            return Ok(());
        }
        let (suspects, mut readouts) = (Mutex::default(), 1);
        loop {
            match self.copy_markers(rewrite, &suspects).await {
                Ok(()) => return Ok(()),
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Midway(error)) if readouts == READOUTS_MAX => {
                    return Err(Code::Unavailable.error(format!(
                        "{READOUTS_MAX} times a worker was lost while table \"{}\" was copied ({error}); nothing was \
                         committed",
                        rewrite.old.name
                    )));
                }
                // A marker that is copied twice means the same.
                Err(Failure::Midway(_)) => readouts += 1,
            }
        }
    }

    async fn copy_markers(
        &mut self,
        Rewrite { old, new, lock, view, .. }: &Rewrite,
        suspects: &Mutex<FxHashSet<WorkerId>>,
    ) -> Result<(), Failure> {
        let (context, positions) = (self.context().clone(), Vec::from_iter(Key::versioned(new).positions()));
        let columns = positions.iter().map(|&at| new.columns[at].clone()).collect();
        let readout =
            Readout { context: &context, state: &view.snapshot().tables[&old.name], columns, suspects };
        let (batches, mut received) = mpsc::channel(1);
        let writing = async {
            while let Some(batch) = received.recv().await {
                lock.check(&context.catalog.cached())?;
                let rows = widened(&batch, &positions, new)?;
                self.feed(new, rows, BooleanArray::new(BooleanBuffer::new_set(batch.num_rows()), None))
                    .await?;
            }
            Ok(())
        };
        // A failed readout lets the write in progress end, or the transaction could not go on.
        let reading = async { Ok::<_, Error>(readout.send_to(batches).await) };
        tokio::try_join!(reading, writing)?.0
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
