//! What a session's statements have seen, for the [premises](Premise) that its commit is held to.

use std::sync::Arc;

use berth_catalog::{Premise, Snapshot, memory_for_edits};
use berth_types::{Name, Result, Table, Version};

use super::{Block, Session};
use crate::users::Role;

/// Of a transaction's edits. So that an admin can lock out whoever has filled the coordinator.
const UNCHARGED_BYTES: usize = 64 << 10;

impl Session {
    /// The tables as the next statement would see them.
    pub(super) async fn snapshot(&mut self) -> Result<Arc<Snapshot>> {
        match self.repeatable_version().await? {
            Some(version) => self.consult(version.snapshot().clone()),
            None => self.newest().await,
        }
    }

    /// The newest version with the transaction's edits, whatever its isolation level.
    pub(super) async fn newest(&mut self) -> Result<Arc<Snapshot>> {
        let committed = self.frontend.coordinator.catalog().latest().await?;
        self.consult(committed)
    }

    fn consult(&mut self, committed: Arc<Snapshot>) -> Result<Arc<Snapshot>> {
        let edited = committed.as_edited(self.edits())?;
        self.settings.query.search_path().check_temporary(|schema| edited.has_schema(schema))?;
        self.transaction.seen.push(committed);
        Ok(edited)
    }

    /// Before a statement. Its rights are worked out with the transaction's edits, which must not undo a revocation.
    pub(super) async fn check_standing(&self) -> Result<()> {
        match &self.transaction.writes {
            Some(writes)
                if self.login.principal.is_some()
                    && !writes.edits().is_empty()
                    && self.block() != Block::Failed =>
            {
                writes.check_rights(&*self.frontend.coordinator.catalog().latest().await?)
            }
            _ => Ok(()),
        }
    }

    /// After a statement, whose edits are those from `first` on: checks them, and notes what they rely on.
    pub(super) async fn settle_edits(&mut self, first: usize) -> Result<()> {
        let mut seen = std::mem::take(&mut self.transaction.seen);
        if self.edits().len() <= first {
            return Ok(());
        }
        self.charge_edits(memory_for_edits(self.edits())?)?;
        let newest = self.frontend.coordinator.catalog().latest().await?;
        let (earlier, edits) = self.edits().split_at(first);
        newest.check_features_of(edits)?;
        newest.check_room_for(edits)?;
        if self.login.principal.is_some() {
            let before = newest.as_edited(earlier)?;
            self.check(&before, |rights| {
                edits.iter().try_for_each(|edit| rights.check_edit(edit, edits, &before))
            })?;
        }
        newest.check_policies_after(self.edits())?;
        seen.push(newest);
        let mut premises = Premise::of_statement(self.edits(), first, self.login.principal.as_ref(), &seen)?;
        if let Some(principal) = self.user.principal.clone().filter(|_| self.user.name != self.login.name) {
            let (is_admin, groups) = (self.login.role == Role::Admin, vec![self.login.name.to_string()]);
            premises.push(Premise::Author { principal, is_admin, groups });
        }
        self.writes().rely_on(premises);
        self.merge_comments();
        Ok(())
    }

    /// Counts that much against its user, until the transaction ends.
    pub(super) fn charge_edits(&mut self, bytes: usize) -> Result<()> {
        let charge = self.transaction.edits_charge.get_or_insert_with(|| self.quota.empty_charge());
        charge.grow_to(bytes.saturating_sub(if self.login.role == Role::Admin { UNCHARGED_BYTES } else { 0 }))
    }

    pub(super) fn note_read(&mut self, table: &Table, version: Version) {
        let edits = self.transaction.writes.as_ref().map_or(&[][..], berth_writer::Transaction::edits);
        self.transaction.reads.note(table, version, edits, self.settings.query.as_of.is_some());
        self.transaction.writes.iter_mut().for_each(|writes| writes.note_read(table.id));
    }

    /// Before a backup of these tables, or else of all.
    pub(super) async fn note_backup(&mut self, names: &[Name]) -> Result<()> {
        let now = self.frontend.coordinator.catalog().latest().await?;
        if names.is_empty() {
            self.transaction.reads.note_all(now.version);
        }
        for name in names {
            match self.settings.query.search_path().find(name, &now.tables) {
                Some(state) => self.note_read(&state.table, now.version),
                // It may be there by the time that the backup begins.
                None => self.transaction.reads.note_all(now.version),
            }
        }
        Ok(())
    }

    /// For the commit. A statement that is alone in its transaction has told nobody of its effect yet, and so may as
    /// well come after the rows that were written while it ran.
    pub(super) fn take_writes(&mut self) -> Option<berth_writer::Transaction> {
        let mut writes = self.transaction.writes.take()?;
        self.transaction.has_unchecked_keys = false;
        if self.transaction.is_one_statement {
            writes.follow_other_writers();
        }
        let now = self.frontend.coordinator.catalog().cached();
        writes.rely_on_reads(|table| self.transaction.reads.first_read(table, &now));
        let exists = |principal| Premise::Author { principal, is_admin: false, groups: Vec::new() };
        writes.rely_on(self.login.principal.clone().map(exists));
        writes.rely_on(self.user.principal.clone().filter(|_| self.user.name != self.login.name).map(exists));
        Some(writes)
    }
}
