//! CREATE SNAPSHOT, DROP SNAPSHOT, and what a session reads under `berth.as_of`.

use std::sync::Arc;

use berth_catalog::{Pinned, Reader};
use berth_coordinator::{AS_OF, AsOf};
use berth_types::{Code, Result};
use tokio_util::sync::CancellationToken;

use super::{Outcome, Session, done};
use crate::sql::SnapshotStatement;
use crate::users::Role;

impl Session {
    pub(super) async fn snapshot_statement(
        &mut self,
        statement: &SnapshotStatement,
        cancel: &CancellationToken,
    ) -> Result<Outcome> {
        let (coordinator, tag) = (self.frontend.coordinator.clone(), statement.tag());
        let (outcome, skipped) = match statement {
            SnapshotStatement::Restore { table, new_name, snapshot } => {
                let restoring = self.restore_from_snapshot(table, new_name.as_ref(), snapshot, cancel);
                (Box::pin(restoring).await, None)
            }
            SnapshotStatement::Create { name, if_not_exists } => (
                coordinator.controller().create_snapshot(name, || self.point_of_no_return.pass()).await,
                if_not_exists.then_some(Code::DuplicateObject),
            ),
            SnapshotStatement::Drop { name, if_exists } => (
                coordinator.controller().drop_snapshot(name, || self.point_of_no_return.pass()).await,
                if_exists.then_some(Code::UndefinedObject),
            ),
        };
        match outcome {
            Err(error) if Some(error.code) == skipped => self.notices.push(format!("{error}, skipping")),
            outcome => outcome?,
        }
        Ok(done(tag))
    }

    /// The version that `berth.as_of` stands for, if that is set.
    pub(super) async fn saved_version(&self) -> Result<Option<Arc<Pinned>>> {
        if self.settings.query.as_of.is_some() {
            self.frontend.coordinator.catalog().latest().await?;
        }
        self.cached_saved_version()
    }

    /// The same, with the grants that were last seen.
    pub(super) fn cached_saved_version(&self) -> Result<Option<Arc<Pinned>>> {
        let Some(as_of) = &self.settings.query.as_of else { return Ok(None) };
        if self.transaction.writes.is_some() {
            return Err(Code::ActiveTransaction
                .error(format!("{AS_OF} cannot be set in a transaction that has changed something")));
        }
        self.pin_as_of(as_of).map(|pinned| Some(Arc::new(pinned)))
    }

    pub(super) fn pin_as_of(&self, as_of: &AsOf) -> Result<Pinned> {
        let catalog = self.frontend.coordinator.catalog();
        let reader = match &self.login.principal {
            Some(principal) => Reader::Role(principal),
            None if self.login.role == Role::Admin => Reader::Admin,
            None => Reader::Other,
        };
        catalog.pin_as_of(as_of.find(&catalog.cached(), self.settings.time_zone())?, reader)
    }

    pub(super) fn check_not_as_of(&self, change: &str) -> Result<()> {
        match self.settings.query.as_of {
            Some(_) => Err(Code::ReadOnlyTransaction
                .error(format!("cannot execute {change} while reading a snapshot: RESET {AS_OF} first"))),
            None => Ok(()),
        }
    }
}
