//! Gives a table another layout within a transaction, by copying it to a new table that takes its place, as after
//! TRUNCATE. A statement by itself goes on beside writers instead, as a [`Relayout`](crate::Relayout).
//!
//! ```text
//! lock the old table ─► draft the new one ─► workers copy the live rows ─► copy the markers ─► the commit swaps them
//! ```
//!
//! Invariant: a table's id stands for one layout. Rows are prepared, staged and committed by id, so those for the old
//! layout can be committed only before the swap, which then fails on its lock.

use std::sync::Arc;

use berth_catalog::{Edit, Pinned, Premise};
use berth_types::{Result, Table, Version};

use crate::{LayoutChange, Transaction, View};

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

    /// Puts the new table in the old one's place, with its markers. The caller then adds the live rows.
    pub async fn switch(&mut self, Rewrite { old, new, lock, view, .. }: &Rewrite) -> Result<()> {
        // It always holds. It tells snapshots that this is no TRUNCATE.
        self.edit(Edit::Unchanged { table: new.id, since: Version(u64::MAX) });
        self.replace(old.clone(), new.id);
        self.copy_markers(&view.snapshot().tables[&old.name], new, &|now| lock.check(now)).await
    }
}
