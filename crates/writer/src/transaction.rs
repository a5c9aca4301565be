//! Rows for any number of tables that become one version, or none.

use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_plan::{Code, Error, Result, Table, Version};
use tokio::sync::oneshot;

use crate::Writer;
use crate::group::Request;
use crate::load::{Load, SMALL_BYTES_MAX};
use crate::rows::Rows;

/// Dropping it aborts it.
pub struct Transaction {
    writer: Writer,
    state: State,
}

enum State {
    Small(Rows),
    Large(Box<Load>),
    /// Some of its rows are missing, so it must never commit.
    Failed(Error),
}

impl Transaction {
    pub(crate) fn new(writer: Writer) -> Transaction {
        Transaction { writer, state: State::Small(Rows::default()) }
    }

    /// `batch` has the table's column types. Waits while earlier rows are being stored. After an error, or
    /// if the future is dropped, the transaction can only be dropped.
    pub async fn append(&mut self, table: &Arc<Table>, batch: RecordBatch) -> Result<()> {
        let interrupted =
            State::Failed(Code::Cancelled.error("the transaction was interrupted; nothing was committed"));
        let state = std::mem::replace(&mut self.state, interrupted);
        let appended = async { self.appended(state, Rows::checked(table, batch)?).await }.await;
        let outcome = appended.as_ref().map(drop).map_err(Error::clone);
        self.state = appended.unwrap_or_else(State::Failed);
        outcome
    }

    async fn appended(&self, state: State, rows: Rows) -> Result<State> {
        let (mut load, rows) = match state {
            State::Small(mut all) => {
                all.extend(rows);
                if all.bytes() <= SMALL_BYTES_MAX {
                    return Ok(State::Small(all));
                }
                (Box::new(Load::new(self.writer.context.clone())), all)
            }
            State::Large(load) => (load, rows),
            State::Failed(error) => return Err(error),
        };
        load.append(rows).await?;
        Ok(State::Large(load))
    }

    /// After any error but [`Code::OutcomeUnknown`], nothing was committed. If the future is dropped, the
    /// commit may go on.
    pub async fn commit(self) -> Result<Version> {
        let unknown = |_| Code::OutcomeUnknown.error("the commit broke off; check whether it took effect");
        match self.state {
            State::Small(rows) if rows.is_empty() => Ok(self.writer.context.catalog.cached().version),
            State::Small(rows) => {
                let (outcome, answer) = oneshot::channel();
                let busy = |_| Code::Busy.error("too many commits are waiting; try again in a moment");
                self.writer.small_commits.try_send(Request { rows, outcome }).map_err(busy)?;
                answer.await.map_err(unknown)?
            }
            State::Large(load) => load.commit().await,
            State::Failed(error) => Err(error),
        }
    }
}
