//! Where the statements that change one row take turns: see `session::autocommit`.

use tokio::sync::Mutex;

/// Rows that share a queue wait for each other needlessly, for one commit.
const QUEUES: usize = 4096;

/// Each is first come, first served, and no longer than there are sessions.
pub struct RowQueues(Vec<Mutex<()>>);

impl RowQueues {
    pub fn new() -> RowQueues {
        RowQueues((0..QUEUES).map(|_| Mutex::new(())).collect())
    }

    pub fn of(&self, row_digest: u64) -> &Mutex<()> {
        &self.0[row_digest as usize % QUEUES]
    }
}
