//! A change of layout that is a transaction by itself, and so can go on beside the table's writers.
//!
//! The statement ends with the switch among its edits, which is committed as any DDL is. If that conflicts, the statement
//! is run again, and goes on with the drafts that it has.

use std::sync::Arc;
use std::time::Duration;

use berth_catalog::Snapshot;
use berth_coordinator::WriteRecord;
use berth_types::{Code, Result, Table, TableId};
use berth_writer::{LayoutChange, NextStep, Relayout};
use tokio_util::sync::CancellationToken;

use super::Session;
use super::change::RERUNS_AFTER_LOSS_MAX;
use super::layout::{Copying, while_holds};

/// After a step has failed. Most have waited for their workers by then.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// What `system.queries` shows of the statement: the record of its first copy, which lasts until the switch.
#[derive(Default)]
struct Progress {
    record: Option<WriteRecord>,
    rows: u64,
}

impl Progress {
    fn check_not_cancelled(&self) -> Result<()> {
        match self.record.as_ref().is_some_and(WriteRecord::is_cancelled) {
            true => Err(Code::Cancelled.error("canceling statement due to user request")),
            false => Ok(()),
        }
    }
}

impl Session {
    pub(super) async fn change_layout_online(
        &mut self,
        table: Arc<Table>,
        change: &LayoutChange,
        cancel: &CancellationToken,
    ) -> Result<()> {
        let relayout = match self.transaction.relayout.take() {
            Some(begun) => Some(*begun),
            None => {
                let check = |now: &Snapshot, other: &Table| self.check_may_change(now, &table, other);
                Relayout::begin(self.frontend.coordinator.writer(), table.clone(), change, check).await?
            }
        };
        let Some(mut relayout) = relayout else { return Ok(()) };
        let (mut progress, mut failures) = (Progress::default(), 0);
        loop {
            match self.take_step(&mut relayout, &table, &mut progress, cancel).await {
                Ok(true) => break,
                Ok(false) => failures = 0,
                Err(error) => {
                    let error = relayout.check(&self.frontend.coordinator.catalog().cached()).map(|()| error);
                    match error {
                        Ok(error) if failures < RERUNS_AFTER_LOSS_MAX && may_pass(error.code) => {
                            tracing::info!(table = table.name, %error, "a change of layout tries a step again");
                            failures += 1;
                            self.forget_writes();
                            tokio::time::sleep(TRY_AGAIN_AFTER).await;
                        }
                        Ok(error) | Err(error) => {
                            progress.record.into_iter().for_each(|record| record.fail(&error));
                            return Err(error);
                        }
                    }
                }
            }
        }
        self.notices.extend(relayout.notices());
        self.transaction.listed_writes.listed(progress.record);
        self.transaction.relayout = Some(Box::new(relayout));
        Ok(())
    }

    /// Copies the table if its files have values of a dropped column, and gives it its new `id`. A seal could not clear
    /// them, since earlier versions of the same head read its files too. Returns what to tell the client if that fails.
    pub(super) async fn leave_dropped_columns_behind(&mut self, id: &mut TableId) -> Result<Option<String>> {
        let catalog = self.frontend.coordinator.catalog().clone();
        let present = |now: &Snapshot, id| now.present_of(id).or(now.successor_of(id)).cloned();
        let owing = |now: &Snapshot, id| present(now, id).filter(|table| now.owes_copy(table));
        let Some(table) = owing(&catalog.cached(), *id) else { return Ok(None) };
        let notices = self.notices.len();
        let was_one_statement = std::mem::replace(&mut self.transaction.is_one_statement, true);
        let outcome = self.copy_as_it_is(&table).await;
        self.notices.truncate(notices);
        self.forget_writes();
        (self.transaction.is_one_statement, self.transaction.relayout) = (was_one_statement, None);
        *id = present(&catalog.cached(), table.id).map_or(table.id, |now| now.id);
        match outcome {
            Ok(()) => Ok(None),
            Err(error) if error.code == Code::Cancelled => Err(error),
            // Another VACUUM's copy may have come first.
            Err(error) => Ok(owing(&catalog.cached(), *id).map(|table| {
                format!(
                    "table \"{}\" keeps a dropped column on the disks, since its copy failed: {error}",
                    table.name
                )
            })),
        }
    }

    async fn copy_as_it_is(&mut self, table: &Arc<Table>) -> Result<()> {
        let (change, cancel) = (LayoutChange::copy(), CancellationToken::new());
        let _cancelled_with_the_statement = cancel.clone().drop_guard();
        loop {
            self.change_layout_online(table.clone(), &change, &cancel).await?;
            for view in self.frontend.coordinator.catalog().cached().dependents(&table.name) {
                if let Some(after) = view.without_dropped_defaults_of(table) {
                    self.writes().alter_table(view.clone(), Arc::new(after));
                }
            }
            self.settle_edits(0).await?;
            self.transaction.reads.undo_statement();
            let (writes, listed) = (self.take_writes(), std::mem::take(&mut self.transaction.listed_writes));
            match self.commit_writes(writes, listed, &self.interrupt()).await {
                Err(error) if error.code == Code::Conflict => {}
                outcome => return outcome,
            }
        }
    }

    /// Says whether the transaction now has the switch.
    async fn take_step(
        &mut self,
        relayout: &mut Relayout,
        named: &Table,
        progress: &mut Progress,
        cancel: &CancellationToken,
    ) -> Result<bool> {
        // Under REPEATABLE READ this also lets go of a version, which it would otherwise keep for too long.
        self.forget_writes();
        progress.check_not_cancelled()?;
        let now = Arc::new(self.frontend.coordinator.catalog().pin().await?);
        relayout.tables(&now).iter().try_for_each(|table| self.check_may_change(&now, named, table))?;
        let rows = match relayout.next_step(&now).await? {
            NextStep::Copy { from, into, version } => {
                let check =
                    |now: &Snapshot| progress.check_not_cancelled().and_then(|()| relayout.check(now));
                let (at, is_kept_listed) = (Some(version.clone()), progress.record.is_none());
                let copying = Copying { from: &from.table, into: &into, version: at, is_kept_listed };
                let mut copied = self.copy_rows(copying, &check, cancel).await?;
                let record = copied.record.take();
                progress.record = progress.record.take().or(record);
                let check =
                    |now: &Snapshot| progress.check_not_cancelled().and_then(|()| relayout.check(now));
                self.writes().copy_markers(&from, &into, &check).await?;
                let rows = self.accept_copy(copied).await?.count;
                let writes = self.transaction.writes.take().expect("it has just been written to");
                self.forget_writes();
                let committing = relayout.commit_copy(into.id, &version, writes);
                while_holds(|| progress.check_not_cancelled(), committing).await.map(|()| rows)?
            }
            NextStep::CatchUp => while_holds(|| progress.check_not_cancelled(), relayout.catch_up()).await?,
            NextStep::Switch(edits) => {
                edits.into_iter().for_each(|edit| self.writes().edit(edit));
                self.transaction.seen = vec![now.snapshot().clone()];
                return Ok(true);
            }
        };
        progress.rows += rows;
        progress.record.iter().for_each(|record| record.set_rows(progress.rows));
        Ok(false)
    }

    /// The error does not name another table of the group, which may be hidden from this role.
    fn check_may_change(&self, now: &Snapshot, named: &Table, table: &Table) -> Result<()> {
        self.check(now, |rights| rights.check_owner(table)).map_err(|error| match table.id == named.id {
            true => error,
            false => Code::Forbidden.error(format!(
                "must be owner of all tables that are colocated with \"{}\" to change their buckets or replicas; \
                 RESET (colocate_with) takes it out of their group",
                named.name
            )),
        })
    }
}

fn may_pass(code: Code) -> bool {
    matches!(code, Code::Unavailable | Code::Busy | Code::Conflict)
}
