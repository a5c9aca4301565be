//! The records of one transaction's writes, which share its fate.

use berth_coordinator::{FinishedWrite, WriteRecord};
use berth_types::{Code, Error, Result};

/// Dropping it rolls them back.
#[derive(Default)]
pub struct Writes {
    /// The last, until the next statement or the commit.
    pub running: Option<WriteRecord>,
    /// Each with the number of savepoints that were made before it.
    finished: Vec<(u64, FinishedWrite)>,
    /// The text of the last write, if that has no record.
    pub unlisted: Option<String>,
    /// While a write is being run: its words before its query.
    pub lead: Option<String>,
    /// Whether the client's statement writes. Unlike `lead`, it holds through the queries that this makes for itself.
    pub is_writing: bool,
}

impl Drop for Writes {
    fn drop(&mut self) {
        self.undo(0, None);
    }
}

impl Writes {
    /// Those after so many savepoints. Without an error, they were rolled back.
    pub fn undo(&mut self, savepoints: u64, error: Option<&Error>) {
        self.unlisted = None;
        if self.running.is_none() && self.finished.is_empty() {
            return;
        }
        let error = error.cloned().unwrap_or_else(|| Code::Cancelled.error("it was rolled back"));
        self.running.take().into_iter().for_each(|record| record.fail(&error));
        let kept = self.finished.partition_point(|(made, _)| *made < savepoints);
        self.finished.drain(kept..).for_each(|(_, write)| write.void(Some(&error)));
    }

    /// `outcome` says whether an earlier commit had the transaction's label, so that this one has stored nothing.
    pub fn end_with_commit(mut self, outcome: Result<bool, &Error>) {
        match outcome {
            Ok(is_repeat) => {
                self.finish(0);
                self.finished.drain(..).filter(|_| is_repeat).for_each(|(_, write)| write.void(None));
            }
            Err(error) => self.undo(0, Some(error)),
        }
    }

    pub fn finish(&mut self, savepoints: u64) {
        let Some(record) = self.running.take() else { return };
        if self.finished.len() == self.finished.capacity() {
            self.finished.retain(|(_, write)| write.is_listed());
            self.finished.reserve(self.finished.len());
        }
        self.finished.push((savepoints, record.finish()));
    }

    /// The query of the running write has been listed. It has ended already if there is no `record`.
    pub fn listed(&mut self, record: Option<WriteRecord>) {
        std::mem::replace(&mut self.running, record).into_iter().for_each(WriteRecord::withdraw);
        self.unlisted = None;
    }
}
