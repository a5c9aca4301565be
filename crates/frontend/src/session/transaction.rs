//! Transactions: all that one writes becomes one version, at its end.
//!
//! ```text
//! Implicit ── BEGIN ─► Explicit ── an error ─► Failed
//!    ▲ ◄─ COMMIT, ROLLBACK ─┘ ◄── ROLLBACK TO ──┤
//!    └──────────── ROLLBACK, COMMIT ────────────┘
//! ```

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_plan::{Code, Error, Result, Table, TableId};
use berth_writer::Writer;
use tokio::sync::Mutex;

use super::{Outcome, Session, done};
use crate::rows::Rows;
use crate::settings::Settings;
use crate::sql::Control;

const SAVEPOINTS_MAX: usize = 1000;

/// By name. The rows are shared with the FETCH that is reading them.
type Cursors = HashMap<String, (SchemaRef, Arc<Mutex<Rows>>)>;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Block {
    /// No BEGIN: the transaction ends at the next [`Session::sync`].
    #[default]
    Implicit,
    Explicit,
    Failed,
}

#[derive(Default)]
pub struct Transaction {
    block: Block,
    read_only: Option<bool>,
    writes: Option<berth_writer::Transaction>,
    /// The tables that it has written or will drop.
    pub changed: BTreeSet<String>,
    pub drops: BTreeMap<String, TableId>,
    /// Tables that CREATE TABLE AS made, which are dropped again unless they get rows.
    pub unfilled: Unfilled,
    /// Grows with every change, so that a savepoint can tell whether any came after it.
    pub changes: u64,
    savepoints: Vec<Savepoint>,
    pub cursors: Cursors,
    /// The settings to go back to after a rollback, and after a commit if SET LOCAL was used.
    pub settings_before: Option<Settings>,
    pub settings_after: Option<Settings>,
}

/// What the session and its transaction had when it was made.
struct Savepoint {
    name: String,
    changes: u64,
    read_only: Option<bool>,
    settings: Settings,
    settings_after: Option<Settings>,
}

#[derive(Default)]
pub struct Unfilled(pub Vec<(Writer, Arc<Table>)>);

impl Drop for Unfilled {
    fn drop(&mut self) {
        for (writer, table) in self.0.drain(..) {
            tokio::spawn(async move {
                if let Err(error) = writer.drop_table_if_empty(table.id).await {
                    tracing::warn!(table = table.name, %error, "a failed CREATE TABLE AS left its table behind");
                }
            });
        }
    }
}

pub fn missing_table(name: &str) -> Error {
    Code::UndefinedTable.error(format!("table \"{name}\" does not exist"))
}

pub fn aborted() -> Error {
    Code::FailedTransaction
        .error("current transaction is aborted, commands ignored until end of transaction block")
}

impl Session {
    pub fn block(&self) -> Block {
        self.transaction.block
    }

    /// Whether waiting for the client keeps staged rows or a running query alive.
    pub fn holds_resources(&self) -> bool {
        self.transaction.writes.is_some() || !self.transaction.cursors.is_empty()
    }

    pub(super) fn is_read_only(&self) -> bool {
        self.transaction.read_only.unwrap_or_else(|| self.settings.read_only_by_default())
    }

    pub async fn sync(&mut self) -> Result<()> {
        if self.block() == Block::Implicit { self.commit().await } else { Ok(()) }
    }

    pub fn fail(&mut self) {
        if self.block() == Block::Implicit {
            return self.roll_back();
        }
        self.transaction.block = Block::Failed;
        self.transaction.cursors.clear();
        if self.transaction.savepoints.is_empty() {
            self.transaction.writes = None;
        }
    }

    async fn commit(&mut self) -> Result<()> {
        let mut ended = std::mem::take(&mut self.transaction);
        if let Some(settings) = ended.settings_after.take() {
            self.settings = settings;
        }
        if ended.changes == 0 {
            return Ok(());
        }
        let settings_before = ended.settings_before.take();
        // In a task of its own, so that it ends properly even if the client has gone.
        let committing =
            self.frontend.sessions.spawn(ended.commit(self.frontend.coordinator.writer().clone()));
        let outcome =
            committing.await.map_err(|error| Code::OutcomeUnknown.error(Error::internal(error).message))?;
        if let (Err(_), Some(settings)) = (&outcome, settings_before) {
            self.settings = settings;
        }
        outcome
    }

    fn roll_back(&mut self) {
        if let Some(settings) = std::mem::take(&mut self.transaction).settings_before {
            self.settings = settings;
        }
    }

    pub(super) async fn append(&mut self, table: &Arc<Table>, batch: RecordBatch) -> Result<()> {
        let transaction = &mut self.transaction;
        if transaction.drops.contains_key(&table.name) {
            return Err(missing_table(&table.name));
        }
        transaction.changes += 1;
        transaction.changed.insert(table.name.clone());
        let writes = transaction.writes.get_or_insert_with(|| self.frontend.coordinator.writer().begin());
        writes.append(table, batch).await
    }

    pub(super) async fn control(&mut self, control: &Control) -> Result<Outcome> {
        let implicit = self.block() == Block::Implicit;
        match control {
            Control::Begin { .. } if !implicit => {
                self.notices.push("there is already a transaction in progress".into())
            }
            Control::Commit | Control::Rollback if implicit => {
                self.notices.push("there is no transaction in progress".into())
            }
            Control::Savepoint(_) | Control::Release(_) | Control::RollbackTo(_) if implicit => {
                return Err(Code::NoTransaction.error("savepoints can only be used after BEGIN"));
            }
            _ => {}
        }
        let transaction = &mut self.transaction;
        Ok(match control {
            Control::Begin { read_only } => {
                transaction.block = Block::Explicit;
                transaction.read_only = read_only.or(transaction.read_only);
                done("BEGIN")
            }
            Control::SetMode { read_only } => {
                transaction.read_only = read_only.or(transaction.read_only);
                done("SET")
            }
            Control::Commit if transaction.block != Block::Failed => {
                self.commit().await.map(|()| done("COMMIT"))?
            }
            Control::Commit | Control::Rollback => {
                self.roll_back();
                done("ROLLBACK")
            }
            Control::Savepoint(_) if transaction.savepoints.len() == SAVEPOINTS_MAX => {
                return Err(
                    Code::TooComplex.error(format!("a transaction may hold {SAVEPOINTS_MAX} savepoints"))
                );
            }
            Control::Savepoint(name) => {
                transaction.savepoints.push(Savepoint {
                    name: name.clone(),
                    changes: transaction.changes,
                    read_only: transaction.read_only,
                    settings: self.settings.clone(),
                    settings_after: transaction.settings_after.clone(),
                });
                done("SAVEPOINT")
            }
            Control::Release(name) => {
                transaction.savepoints.truncate(transaction.savepoint(name)?);
                done("RELEASE")
            }
            Control::RollbackTo(name) => {
                self.settings = transaction.roll_back_to(name)?;
                done("ROLLBACK")
            }
        })
    }
}

impl Transaction {
    async fn commit(mut self, writer: Writer) -> Result<()> {
        let mut committed_any = self.writes.is_some();
        let written = match self.writes.take() {
            Some(writes) => writes.commit().await.map(drop),
            None => Ok(()),
        };
        if written.as_ref().err().is_none_or(|error| error.code == Code::OutcomeUnknown) {
            self.unfilled.0.clear();
        }
        written?;
        for (name, &id) in &self.drops {
            match writer.drop_table(id).await {
                Err(error) if committed_any => {
                    let message = format!("the transaction was committed up to DROP TABLE {name}: {error}");
                    return Err(Code::OutcomeUnknown.error(message));
                }
                Err(error) => return Err(error),
                Ok(()) => committed_any = true,
            }
        }
        Ok(())
    }

    fn savepoint(&self, name: &str) -> Result<usize> {
        let position = self.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        position.ok_or_else(|| Code::UndefinedObject.error(format!("savepoint \"{name}\" does not exist")))
    }

    /// Staged rows are mixed by bucket, so it can undo all of them or none. Returns the settings to go back to.
    fn roll_back_to(&mut self, name: &str) -> Result<Settings> {
        let position = self.savepoint(name)?;
        match self.savepoints[position].changes {
            changes if changes == self.changes => {}
            0 => {
                (self.writes, self.changes, self.unfilled) = Default::default();
                (self.changed, self.drops) = Default::default();
            }
            _ => {
                return Err(Code::Unsupported.error(
                    "undoing only some of a transaction's changes is not supported: ROLLBACK all of it",
                ));
            }
        }
        self.savepoints.truncate(position + 1);
        let Savepoint { read_only, settings, settings_after, .. } = &self.savepoints[position];
        (self.block, self.read_only, self.settings_after) =
            (Block::Explicit, *read_only, settings_after.clone());
        Ok(settings.clone())
    }
}
