//! The changes that one statement computes with a query: from the coordinator or the workers.

use std::sync::Arc;

use berth_catalog::{Pinned, Writes};
use berth_types::{ChangeKind, Changes, Error, Result, Table};

use super::Transaction;
use crate::additions::Origin;
use crate::{Delegation, Effects, Receipt, View};

impl Transaction {
    /// `read` is what the statement read, if its `effects` are checked.
    pub async fn change(&mut self, effects: &Effects, changes: Changes, read: Option<&View>) -> Result<()> {
        if let Some(keys) = effects.tombstones(&changes)? {
            self.delete(&effects.table, keys, read.ok_or_else(no_view)?).await?;
        }
        match changes.new_rows {
            Some(rows) if effects.is_blind() => self.upsert(&effects.table, rows).await,
            Some(rows) => self.append(&effects.table, rows).await,
            None => Ok(()),
        }
    }

    /// It lasts until the transaction is rolled back to where it was small.
    pub async fn delegate(&mut self) -> Result<Delegation> {
        self.with_load(async |load| load.delegate().await).await
    }

    /// As [`Transaction::change`], for all that the workers have staged of a statement.
    pub async fn accept(
        &mut self,
        (delegation, receipt): (&Delegation, &Receipt),
        effects: &Effects,
        read: Option<&View>,
    ) -> Result<()> {
        let table = &effects.table;
        if receipt.segments.is_empty() || self.skips_change_of(table.id) {
            return Ok(());
        }
        self.prepare_for(table, receipt.filled.iter().copied().collect())?;
        let deletes = receipt.segments.iter().any(|segment| segment.is_delete);
        let read = deletes.then(|| self.prepare_to_delete(table, read.ok_or_else(no_view)?)).transpose()?;
        if effects.is_blind() {
            self.rely_on_columns(table);
        }
        self.appends += 1;
        self.written.insert(table.id, (table.clone(), self.appends));
        self.own_keys.give_up(table.id);
        let only_appends = !deletes && effects.kind != ChangeKind::Upsert;
        let add = receipt.segments.iter().any(|segment| !segment.is_delete);
        self.note_writes(table, Writes { add, remove: !only_appends });
        let origin = Origin { table, statement: self.statement, read: read.as_ref(), only_appends };
        self.with_load(async |load| {
            load.enter_all().await?;
            load.accept(delegation, origin, receipt).await
        })
        .await
    }

    /// Notes what tombstones rely on, and gives the version that they were read at.
    pub(super) fn prepare_to_delete(&mut self, table: &Table, read: &View) -> Result<Arc<Pinned>> {
        let Some(state) = read.base.table(table.id).filter(|_| read.statement == self.statement) else {
            return Err(Error::internal("a delete was not computed from its transaction's newest view"));
        };
        self.rely_on_columns(&state.table);
        Ok(read.base.clone())
    }
}

fn no_view() -> Error {
    Error::internal("a delete has no view")
}
