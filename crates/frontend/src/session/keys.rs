//! When a duplicate key is reported. A check costs the replicas a write, so one serves a whole run of INSERTs.
//!
//! Invariant: while keys are unchecked, no statement runs that returns rows or outlasts a failure. The commit finds a
//! duplicate by itself. A protocol also has them checked before it gives the client an answer that it waits for.

use berth_types::Result;

use super::{Block, Session};
use crate::sql::{Change, Control, Statement};

impl Session {
    pub fn has_unchecked_keys(&self) -> bool {
        self.transaction.has_unchecked_keys
    }

    pub fn must_check_keys_before(&self, statement: &Statement) -> bool {
        self.has_unchecked_keys()
            && match statement {
                Statement::Control(Control::Commit) | Statement::Change(Change { plain: Some(_), .. }) => {
                    false
                }
                // A label may yet show that the keys are those of the transaction's own first try.
                Statement::CopyFrom { load, .. } => load.label.is_none(),
                Statement::LoadFiles(load) => load.label.is_none(),
                _ if self.block() != Block::Implicit => true,
                Statement::Change(Change { tag: "INSERT 0", returns: false, .. })
                | Statement::Set { .. }
                | Statement::Lock { .. }
                | Statement::View(_)
                | Statement::CreateTable { .. } => false,
                _ => !statement.edits_catalog(),
            }
    }

    pub async fn check_keys(&mut self) -> Result<()> {
        if std::mem::take(&mut self.transaction.has_unchecked_keys) {
            // The run ends here, so the next INSERT looks up its table and its rights again.
            self.transaction.batch_table = None;
            let version = self.pin().await?;
            if let Err(error) = self.writes().check_keys(version).await {
                self.note_written(Err(&error));
                return Err(error);
            }
        }
        Ok(())
    }

    /// After a planned change or a COPY that has added keys, and perhaps `returns` their rows.
    pub(super) async fn note_new_keys(&mut self, returns: bool) -> Result<()> {
        let is_due = self.block() == Block::Explicit || returns && !self.transaction.is_one_statement;
        self.transaction.has_unchecked_keys = !is_due;
        if is_due {
            let version = self.pin().await?;
            self.writes().check_keys(version).await?;
        }
        Ok(())
    }
}
