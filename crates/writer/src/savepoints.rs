//! What a bulk load must know of its transaction's savepoints, to undo exactly the rows that came after one.

use std::sync::{Arc, Weak};

use berth_types::TableId;
use parking_lot::Mutex;

/// The first statement after each savepoint that somebody still holds.
#[derive(Clone, Default)]
pub(crate) struct Savepoints(Arc<Mutex<Vec<Weak<u32>>>>);

/// What a load has yet to undo.
#[derive(Clone)]
pub(crate) struct Rollback {
    /// The rows of this statement, and of later ones.
    pub statement: Arc<u32>,
    pub drafts: Vec<TableId>,
    /// That of its private heads from then on.
    pub branch: u32,
}

impl Savepoints {
    /// It lasts as long as what this returns.
    pub fn add(&self, statement: u32) -> Arc<u32> {
        let (mut all, held) = (self.0.lock(), Arc::new(statement));
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&held));
        held
    }

    /// Ascending.
    pub fn statements(&self) -> Vec<u32> {
        self.0.lock().iter().filter_map(|it| Some(*it.upgrade()?)).collect()
    }
}
