//! A statement that is a transaction by itself is run again if it conflicts. The client has seen nothing of it, so this
//! is as if it had come a little later, and many clients that do `SET n = n + 1` on one row all succeed.
//!
//! ```text
//! run ─► is the row's queue empty? ── yes ─► commit ─► done
//!  ▲           │ no                            │ 40001
//!  ├── wait for its turn                       │
//!  └───────────────────────────────────────────┘
//! ```
//!
//! The queues only save work: of n statements that race for one row, n - 1 would fail each time. They are this
//! coordinator's own, and decide nothing. It is the commit's check that keeps an update from being lost.

use std::time::Duration;

use arrow::datatypes::Schema;
use berth_coordinator::WriteRecord;
use berth_types::{Code, Error, Result};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Block, Outcome, Parameters, Session};
use crate::interrupt::Interrupt;
use crate::sql::{Control, Statement};

/// From the end of a statement's first run.
const RETRY_FOR: Duration = Duration::from_secs(30);
/// The head of a queue that never empties would always start before another coordinator's, which has just lost to it.
/// So it pauses this often, for about as long as that one needs.
const YIELD_ONE_IN: u32 = 8;
const YIELD_MAX: Duration = Duration::from_secs(1);

impl Session {
    /// Whether [`Session::run_last`] would differ from [`Session::run`].
    pub fn may_commit_early(&self, statement: &Statement) -> bool {
        // DDL that follows a query of its request may rely on that, which would not be run again.
        let may_run_again =
            statement.may_change_rows() || statement.edits_catalog() && self.transaction.reads.is_empty();
        may_run_again && self.block() == Block::Implicit && !self.holds_resources()
    }

    /// Whether [`Session::run`] would make a change that no later error undoes.
    pub fn would_commit(&self, statement: &Statement) -> bool {
        match statement {
            Statement::Control(Control::Commit) => self.transaction.writes.is_some(),
            Statement::Snapshot(_) => !statement.edits_catalog(),
            _ => matches!(
                statement,
                Statement::DrainWorker(_) | Statement::UndrainWorker(_) | Statement::FinishUpgrade
            ),
        }
    }

    /// Like [`Session::run`], for a statement that only [`Session::sync`] will follow. It may commit, but not if
    /// `check_columns` refuses the rows that it returns.
    pub async fn run_last(
        &mut self,
        statement: &Statement,
        parameters: &Parameters,
        check_columns: &(dyn Fn(&Schema) -> Result<()> + Sync),
        interrupt: &Interrupt,
    ) -> Result<Outcome> {
        if !self.may_commit_early(statement) {
            return self.run(statement, parameters, interrupt).await;
        }
        let (frontend, notices) = (self.frontend.clone(), self.notices.len());
        let (mut give_up_at, mut turn, mut has_queued) = (None, None, false);
        self.contended_row = None;
        self.transaction.is_one_statement = true;
        let times = self.transaction.times;
        loop {
            self.transaction.times = times;
            let began = Instant::now();
            let outcome = self.run(statement, parameters, interrupt).await;
            let record = self.transaction.listed_writes.running.clone();
            let give_up_at = *give_up_at.get_or_insert(Instant::now() + RETRY_FOR);
            let queue =
                self.contended_row.take().filter(|_| !has_queued).map(|row| frontend.row_queues.of(row));
            has_queued |= queue.is_some();
            turn = turn.or_else(|| queue?.try_lock().ok());
            if let (Ok(_), Some(queue), None) = (&outcome, queue, &turn) {
                // Whoever is ahead is about to change the row that this has read.
                let run_took = began.elapsed();
                self.start_again(notices, record);
                turn = interrupt.guard(async { Ok(timeout_at(give_up_at, queue.lock()).await.ok()) }).await?;
                if !frontend.coordinator.catalog().is_embedded() && rand::random_ratio(1, YIELD_ONE_IN) {
                    sleep((4 * run_took).min(YIELD_MAX)).await;
                }
                continue;
            }
            if let Ok(Outcome::Rows(rows)) = &outcome {
                check_columns(&rows.schema)?;
            }
            let committed = match outcome {
                // There is nothing to commit, as after the EXECUTE of a query.
                Ok(outcome) if self.transaction.writes.is_none() => return Ok(outcome),
                Ok(outcome) => {
                    // A commit's timeout is counted from its own start.
                    let interrupt = self.interrupt().with_cancel_of(interrupt);
                    let writes = self.take_writes();
                    let listed = std::mem::take(&mut self.transaction.listed_writes);
                    self.commit_writes(writes, listed, &interrupt).await.map(|()| outcome)
                }
                failed => failed,
            };
            // A change of layout would lose its copy, and knows itself when to give up.
            let has_time = Instant::now() < give_up_at || self.transaction.relayout.is_some();
            match committed {
                Err(error)
                    if error.code == Code::Conflict && has_time && self.transaction.is_one_statement =>
                {
                    self.start_again(notices, record)
                }
                outcome => {
                    self.has_committed_early = outcome.is_ok();
                    return outcome;
                }
            }
        }
    }

    /// What still ends the statement that [`Session::run_last`] was given `interrupt` for.
    pub fn interrupt_after(&self, interrupt: Interrupt) -> Interrupt {
        if self.has_committed_early { Interrupt::default() } else { interrupt }
    }

    /// What to tell the client of an error that comes before [`Session::sync`]. Any but one says that nothing was
    /// committed.
    pub fn as_reported(&self, error: Error) -> Error {
        match self.has_committed_early {
            true => Code::OutcomeUnknown.error(format!("the statement was committed, but then: {error}")),
            false => error,
        }
    }

    fn start_again(&mut self, notices: usize, record: Option<WriteRecord>) {
        record.into_iter().for_each(WriteRecord::withdraw);
        self.notices.truncate(notices);
        self.transaction.reads.undo_statement();
        self.forget_writes();
    }
}
