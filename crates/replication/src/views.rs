//! Which materialized views this worker keeps rollups for, and of which rows.

use berth_storage::Intent;
use berth_storage::{Contents, Rollups};
use berth_types::{ReplicaKey, TableId, View};

use crate::Replicas;

/// A view, and the rows of its fact table that are on this worker.
pub struct HeldView {
    pub id: TableId,
    pub view: View,
    /// Of each bucket that it votes on or has a read replica of.
    pub buckets: Vec<Contents>,
}

impl Replicas {
    pub fn rollups(&self) -> &Rollups {
        &self.rollups
    }

    /// As of the last heartbeat, and None before the first.
    pub fn views(&self) -> Option<Vec<HeldView>> {
        let current = self.current.borrow().clone()?;
        let tables = || current.desired_state.tables.iter().map(|desired| &desired.table);
        let held = |(id, view): (TableId, &View)| {
            // A draft or a dropped table may have the same name.
            let facts = tables().filter(|table| view.sources[0].check("", Some(table)).is_ok());
            let buckets = facts.flat_map(|fact| {
                let current = &current;
                self.store.newest(fact.id).into_iter().map(move |(bucket, newest)| {
                    // The newest link may be one that never wins.
                    let vote = current.vote(ReplicaKey { table: fact.id, bucket });
                    vote.and_then(|vote| self.store.read(fact.id, &[(bucket, vote.head)]).ok()?.pop())
                        .unwrap_or(newest)
                })
            });
            HeldView { id, view: view.clone(), buckets: buckets.collect() }
        };
        Some(tables().filter_map(|table| Some((table.id, table.view.as_deref()?))).map(held).collect())
    }

    /// Whether it has all that its last heartbeat said it should.
    pub fn is_complete(&self) -> bool {
        self.has_caught_up.load(std::sync::atomic::Ordering::Relaxed) && self.lagging.lock().is_empty()
    }
}
