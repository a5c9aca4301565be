//! Carries a transaction over to a table's new layout, if that has come before its commit.
//!
//! Its segments were cut for the old buckets, so that commit is refused. But inserts and a feed's changes mean the same on
//! any version. If those are all that it has, and it still has their rows, it writes them again.

use std::pin::pin;
use std::sync::Arc;

use berth_catalog::{Pinned, Premise, Snapshot};
use berth_types::{Code, Error, Result, Table, TableId};
use futures::FutureExt;
use futures::future::FusedFuture;
use tokio::sync::OwnedSemaphorePermit;

use super::Transaction;
use crate::Committed;
use crate::rows::Rows;

/// The appends after a transaction's first rows. They are kept only while a layout is being changed, and while there is room.
pub(super) type SpareRows = Vec<(Arc<Table>, Rows, OwnedSemaphorePermit)>;

impl Transaction {
    /// Fails with the error of `interrupt` if that comes before the commit has reached the catalog. After any error
    /// but [`Code::OutcomeUnknown`], nothing was committed. If the future is dropped, the commit may go on.
    pub async fn commit(mut self, interrupt: impl Future<Output = Error>) -> Result<Committed> {
        let mut interrupt = pin!(interrupt.fuse());
        loop {
            let terms = self.is_blind().then(|| (self.labelled.label, self.conditions.premises.clone()));
            match (self.end(true, &mut interrupt).await, terms) {
                (Err(error), Some((label, premises)))
                    if error.code == Code::Conflict && !interrupt.is_terminated() =>
                {
                    self.labelled.label = label;
                    let now = self.context().catalog.cached();
                    self = tokio::select! {
                        biased;
                        error = &mut interrupt => return Err(error),
                        again = Box::pin(self.in_new_layouts(premises, &now)) => again?.ok_or(error)?,
                    };
                }
                (Ok(committed), _) if committed.is_repeat => {
                    // It has committed nothing, so nothing has shown it a restore that another coordinator has confirmed.
                    let now = tokio::select! {
                        biased;
                        now = self.context().catalog.latest() => now?,
                        error = &mut interrupt => return Err(error),
                    };
                    return self.check_not_undone(&now).map(|()| committed);
                }
                (outcome, _) => return outcome,
            }
        }
    }

    /// Fails if a key that it has added is live in `base`, or was added twice.
    pub async fn check_keys(&mut self, base: Arc<Pinned>) -> Result<()> {
        if self.written().any(|table| base.relaid(table).is_some()) && self.is_blind() && !self.is_repeat() {
            let premises = self.conditions.premises.clone();
            if let Some(again) = Box::pin(self.in_new_layouts(premises, &base)).await? {
                *self = again;
            }
        }
        self.view(base).await.map(drop)
    }

    /// Adds an append that has just been counted to its load.
    pub(super) async fn load_rows(&mut self, table: &Arc<Table>, rows: Rows) -> Result<()> {
        let room = u32::try_from(rows.bytes()).ok().filter(|_| self.wants_spare_rows());
        match room.and_then(|bytes| self.context().spare_room.clone().try_acquire_many_owned(bytes).ok()) {
            Some(room) => self.spare_rows.push((table.clone(), rows.clone(), room)),
            None => self.spare_rows.clear(),
        }
        match self.with_load(async |load| load.append(rows).await).await {
            // The commit meets the same error, and starts again.
            Err(error) if error.code == Code::Conflict && self.is_blind() => Ok(()),
            outcome => outcome,
        }
    }

    fn wants_spare_rows(&self) -> bool {
        let is_changing = |table: &Arc<Table>| {
            let now = self.context().catalog.cached();
            now.drafts().any(|draft| draft.table.id != table.id && draft.table.name == table.name)
                || now.relaid(table).is_some()
        };
        self.edits.is_empty()
            && self.first_rows.len() + self.spare_rows.len() + 1 == self.appends
            && (!self.spare_rows.is_empty() || self.written().any(is_changing))
    }

    fn kept_rows(&self) -> impl Iterator<Item = (&Arc<Table>, &Rows)> {
        let first = self.first_rows.iter().map(|(table, rows)| (table, rows));
        first.chain(self.spare_rows.iter().map(|(table, rows, _)| (table, rows)))
    }

    fn is_blind(&self) -> bool {
        self.edits.is_empty()
            && self.first_rows.len() + self.spare_rows.len() == self.appends
            && self.kept_rows().all(|(_, rows)| !rows.has_read())
    }

    /// The same transaction, for the tables that have taken the places of its own. None if there are no such, or if it
    /// relies on anything that cannot be said of them.
    async fn in_new_layouts(
        &mut self,
        mut premises: Vec<Premise>,
        now: &Snapshot,
    ) -> Result<Option<Transaction>> {
        if self.written().all(|table| now.relaid(table).is_none()) {
            return Ok(None);
        }
        let as_now = |table: &Arc<Table>| now.relaid(table).unwrap_or(table).clone();
        for premise in &mut premises {
            match premise {
                Premise::Columns(table) | Premise::Rows { table, .. } => *table = as_now(table),
                Premise::Named(id, _) => {
                    *id = self.written.get(id).map_or(*id, |(table, _)| as_now(table).id)
                }
                Premise::Author { .. } => {}
                _ => return Ok(None),
            }
        }
        let mut again = Transaction::new(self.writer.clone());
        (again.labelled, again.statement) = (self.labelled.clone(), self.statement);
        again.savepoints = self.savepoints.clone();
        again.rely_on(premises);
        let kept = Vec::from_iter(self.kept_rows().map(|(table, rows)| (as_now(table), rows.clone())));
        for (table, rows) in kept {
            again.write(&table, rows.for_table(&table)).await?;
        }
        let id_now = |id: TableId| self.written.get(&id).map_or(id, |(table, _)| as_now(table).id);
        again.by_sql = self.by_sql.iter().map(|&(id, writes)| (id_now(id), writes)).collect();
        again.fills = self.fills.with_ids(id_now);
        Ok(Some(again))
    }
}
