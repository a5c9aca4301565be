//! What `system.queries` and the console say of a transaction's writes.
//!
//! A write runs until its client is told how it went, which outside a block is after the commit. One that has finished
//! is listed as failed after all if its transaction fails or is rolled back. So no finished write has lost its rows.
//! A plain INSERT is listed only if it fails, since drivers send those by the thousand.

use berth_coordinator::{STATEMENT_BYTES_SHOWN, Sender, WriteRecord};
use berth_types::{Code, Error, Result};

use super::{Block, Outcome, Session};
use crate::sql::{Query, Statement, as_shown};

impl Session {
    /// Before a statement is run.
    pub(super) fn expect_write(&mut self, statement: &Statement) {
        let savepoints = self.savepoints_made();
        let writes = &mut self.transaction.listed_writes;
        writes.finish(savepoints);
        let shown =
            |query: &Query| query.text[..query.text.floor_char_boundary(STATEMENT_BYTES_SHOWN)].to_owned();
        let (lead, text) = match statement {
            Statement::Change(change) => (String::new(), shown(&change.query)),
            Statement::CreateTable { spec, rows_from: Some(query), .. } => {
                (format!("CREATE TABLE {} AS ", spec.name), shown(query))
            }
            Statement::CopyFrom { table, .. } => (String::new(), format!("COPY {table} FROM STDIN")),
            Statement::LoadFiles(load) => (String::new(), load.to_string()),
            _ => return (writes.lead, writes.is_writing) = (None, false),
        };
        (writes.unlisted, writes.lead) = (Some(format!("{lead}{text}")), Some(lead));
        writes.is_writing = true;
    }

    /// After it has been run.
    pub(super) fn note_outcome(&mut self, outcome: &Result<Outcome>) {
        self.transaction.listed_writes.is_writing = false;
        if self.transaction.listed_writes.lead.take().is_none() {
            return;
        }
        match outcome {
            Ok(Outcome::CopyIn(_)) => self.list_write(),
            Ok(Outcome::Done { rows, .. }) => self.note_written(Ok(Some(rows.unwrap_or(0)))),
            Ok(Outcome::Rows(_)) => self.note_written(Ok(None)),
            Err(error) => self.note_written(Err(error)),
        }
    }

    /// The last write has ended, with so many rows unless they are those that its query has counted.
    pub(super) fn note_written(&mut self, outcome: Result<Option<u64>, &Error>) {
        if outcome.is_err() {
            self.list_write();
        }
        let (savepoints, is_in_block) = (self.savepoints_made(), self.block() != Block::Implicit);
        let writes = &mut self.transaction.listed_writes;
        match outcome {
            Ok(rows) => writes.running.iter().zip(rows).for_each(|(record, rows)| record.set_rows(rows)),
            Err(error) => writes.running.take().into_iter().for_each(|record| record.fail(error)),
        }
        if is_in_block {
            writes.finish(savepoints);
        }
    }

    /// Whether CANCEL QUERY has named the COPY that is running.
    pub(super) fn check_write_cancelled(&self) -> Result<()> {
        match self.transaction.listed_writes.running.as_ref().is_some_and(WriteRecord::is_cancelled) {
            true => Err(Code::Cancelled.error("canceling statement due to user request")),
            false => Ok(()),
        }
    }

    /// Lists the last write of a transaction that has failed to commit, unless it has a record.
    pub(super) fn list_failure(&self, unlisted: Option<String>, error: &Error) {
        unlisted.into_iter().for_each(|text| self.begin_write(&text).fail(error));
    }

    fn list_write(&mut self) {
        if let Some(text) = self.transaction.listed_writes.unlisted.take() {
            self.transaction.listed_writes.running = Some(self.begin_write(&text));
        }
    }

    fn begin_write(&self, text: &str) -> WriteRecord {
        let role = self.user.own().role;
        let resource_group =
            self.settings.query.resource_group.as_deref().or(self.settings.roles_group.as_deref());
        let sender = Sender {
            user: &self.user.name,
            role,
            resource_group,
            deadline: self.deadline,
            application: self.settings.application_name(),
        };
        self.frontend.coordinator.begin_write(sender, as_shown(text))
    }
}
