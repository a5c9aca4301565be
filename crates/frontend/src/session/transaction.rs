//! Transactions: the rows and the DDL of one become one version, at its end.
//!
//! ```text
//! Implicit ── BEGIN ─► Explicit ── an error ─► Failed
//!    ▲ ◄─ COMMIT, ROLLBACK ─┘ ◄── ROLLBACK TO ──┤
//!    └──────────── ROLLBACK, COMMIT ────────────┘
//! ```
//!
//! Under READ COMMITTED each statement reads the newest version. Under REPEATABLE READ the first pins one for them all.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use arrow::datatypes::SchemaRef;
use berth_catalog::{Edit, Pinned, Snapshot};
use berth_coordinator::Charge;
use berth_protocol::snapshots::Restore;
use berth_sql::times::Times;
use berth_types::{Code, Error, Name, Result, Table};
use tokio::sync::Mutex;

use super::listed_writes::Writes;
use super::reads::TablesRead;
use super::{Outcome, Session, done};
use crate::audit;
use crate::interrupt::Interrupt;
use crate::rows::Rows;
use crate::settings::Settings;
use crate::sql::{Control, Statement};

const SAVEPOINTS_MAX: usize = 1000;
const NAME_BYTES_MAX: usize = 1024;
/// Of what a transaction keeps, so that a small one goes on while its user's quota is full.
const UNCHARGED_BYTES: usize = 8 << 10;
/// A pinned version keeps every worker from freeing what was deleted or merged since.
const REPEATABLE_FOR: Duration = Duration::from_secs(15 * 60);

/// By name.
pub type Cursors = HashMap<String, Cursor>;

#[derive(Clone)]
pub struct Cursor {
    pub schema: SchemaRef,
    /// Shared with the FETCH that is reading them.
    pub rows: Arc<Mutex<Rows>>,
    pub is_held: bool,
    /// How many its transaction had made before it.
    pub savepoints_made: u64,
}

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
    pub read_only: Option<bool>,
    /// From its first statement on, which may be BEGIN.
    pub times: Option<Times>,
    /// Its last statement is running, relies on none before it, and is run again if it conflicts.
    pub is_one_statement: bool,
    /// It is that of a request with several statements, which stands for a BEGIN before a cursor or a lock.
    is_script: bool,
    /// A statement of the extended protocol has run in it, and no Sync has followed.
    is_pipeline: bool,
    /// More of a pipeline follows its load of files.
    pub is_followed: bool,
    /// Its isolation level is settled once it has.
    pub has_read: bool,
    /// Under REPEATABLE READ, what it reads and since when.
    version: Option<(Arc<Pinned>, Instant)>,
    pub writes: Option<berth_writer::Transaction>,
    /// The change of layout whose switch is among those, or has just conflicted.
    pub relayout: Option<Box<berth_writer::Relayout>>,
    pub listed_writes: Writes,
    /// What it restores from snapshots, which keep those rows while these are held.
    pub restores: Vec<Arc<Restore>>,
    /// For the edits among those.
    pub edits_charge: Option<Charge>,
    /// For its first rows and its savepoints.
    kept_charge: Option<Charge>,
    pub reads: TablesRead,
    /// The committed versions that the running statement has consulted.
    pub seen: Vec<Arc<Snapshot>>,
    savepoints: Vec<Savepoint>,
    savepoints_made: u64,
    /// Why it could not go back to a savepoint. A driver that made that by itself takes the transaction for sound, and
    /// COMMIT's tag ROLLBACK for a success.
    lost_savepoint: Option<Error>,
    pub cursors: Cursors,
    /// The table of the last statement, if that was a plain INSERT.
    pub batch_table: Option<(Name, Arc<Table>)>,
    /// It has added keys that nobody has checked yet.
    pub has_unchecked_keys: bool,
    /// The settings to go back to after a rollback, and after a commit if SET LOCAL was used.
    pub settings_before: Option<Settings>,
    pub settings_after: Option<Settings>,
}

/// What the session and its transaction had when it was made.
struct Savepoint {
    name: String,
    /// How many were made before it.
    number: u64,
    /// None if it had written nothing.
    writes: Option<berth_writer::Savepoint>,
    cursors: Vec<Weak<Mutex<Rows>>>,
    read_only: Option<bool>,
    settings: Settings,
    /// Boxed, since few transactions use SET LOCAL.
    settings_after: Option<Box<Settings>>,
    /// With those before it.
    bytes: usize,
}

pub fn check_name_size(name: &str) -> Result<()> {
    match name.len() <= NAME_BYTES_MAX {
        true => Ok(()),
        false => Err(Code::TooComplex
            .error(format!("the name of a savepoint or a cursor may have {NAME_BYTES_MAX} bytes"))),
    }
}

pub fn aborted() -> Error {
    Code::FailedTransaction
        .error("current transaction is aborted, commands ignored until end of transaction block")
}

impl Session {
    pub fn block(&self) -> Block {
        self.transaction.block
    }

    /// Before each statement of a request that has several.
    pub fn note_script(&mut self) {
        self.transaction.is_script = true;
    }

    pub fn note_followed(&mut self) {
        self.transaction.is_followed = true;
    }

    /// For a statement whose effect ends with its transaction.
    pub(super) fn check_in_block(&self, statement: &str) -> Result<()> {
        match self.block() == Block::Implicit && !self.transaction.is_script {
            true => Err(Code::NoTransaction.error(format!("{statement} can only be used after BEGIN"))),
            false => Ok(()),
        }
    }

    /// After each Execute of the extended protocol. As in PostgreSQL, nearly any begins a transaction.
    pub async fn end_execute(&mut self, statement: &Statement, interrupt: &Interrupt) -> Result<()> {
        match statement {
            Statement::Control(_) => {}
            Statement::DiscardAll => self.sync(interrupt).await?,
            Statement::Vacuum(_) => self.transaction.is_pipeline = true,
            _ => self.transaction.is_pipeline |= statement.outside_transactions().is_none(),
        }
        Ok(())
    }

    pub(super) fn check_outside_block(&self, statement: &Statement) -> Result<()> {
        // PostgreSQL takes a request of several statements for a block. Scripts may go on using Berth's own statements.
        let is_in_script =
            self.transaction.is_script && matches!(statement, Statement::Vacuum(_) | Statement::DiscardAll);
        let has_begun = self.block() != Block::Implicit || self.holds_resources() || is_in_script;
        let Some(name) = statement.outside_transactions() else { return Ok(()) };
        let place = match (has_begun, self.transaction.is_pipeline) {
            (false, false) => return Ok(()),
            (true, _) => "inside a transaction block",
            (false, true) => "after another statement of a pipeline",
        };
        Err(Code::ActiveTransaction.error(format!("{name} cannot run {place}")))
    }

    pub fn savepoints_made(&self) -> u64 {
        self.transaction.savepoints_made
    }

    /// Its number. Only the cursors and portals from before it outlive an error, or a ROLLBACK TO it.
    pub fn last_savepoint(&self) -> Option<u64> {
        self.transaction.savepoints.last().map(|savepoint| savepoint.number)
    }

    fn close_cursors_after_savepoint(&mut self) {
        let savepoint = self.last_savepoint();
        self.transaction.cursors.retain(|_, cursor| Some(cursor.savepoints_made) <= savepoint);
    }

    /// Whether waiting for the client keeps staged rows, new tables, a version or a running query alive.
    pub fn holds_resources(&self) -> bool {
        let Transaction { writes, version, cursors, .. } = &self.transaction;
        writes.is_some() || version.is_some() || !cursors.is_empty()
    }

    pub(super) fn forget_writes(&mut self) {
        let Transaction { writes, version, has_read, .. } = &mut self.transaction;
        (*writes, *version, *has_read) = (None, None, false);
        (self.transaction.batch_table, self.transaction.edits_charge) = (None, None);
        self.transaction.has_unchecked_keys = false;
        self.transaction.listed_writes.undo(0, None);
    }

    /// Charges what the transaction keeps between statements, and as much as is `coming`.
    pub(super) async fn charge_kept(&mut self, coming_bytes: usize) -> Result<()> {
        self.quota.clone().patiently(|| self.try_charge_kept(coming_bytes)).await
    }

    fn try_charge_kept(&mut self, coming_bytes: usize) -> Result<()> {
        let Transaction { writes, savepoints, kept_charge, .. } = &mut self.transaction;
        let rows_bytes = writes.as_ref().map_or(0, berth_writer::Transaction::kept_bytes);
        let bytes = rows_bytes + savepoints.last().map_or(0, |last| last.bytes) + coming_bytes;
        kept_charge
            .get_or_insert_with(|| self.quota.empty_charge())
            .resize(bytes.saturating_sub(UNCHARGED_BYTES))
    }

    pub(super) fn merge_comments(&mut self) {
        let savepoint = self.transaction.savepoints.last().and_then(|savepoint| savepoint.writes.clone());
        self.writes().merge_comments(savepoint.as_ref());
    }

    /// The version of all the transaction's statements, if it has just one.
    pub(super) async fn repeatable_version(&mut self) -> Result<Option<Arc<Pinned>>> {
        if let saved @ Some(_) = self.saved_version().await? {
            return Ok(saved);
        }
        let catalog = self.frontend.coordinator.catalog();
        if !self.transaction.has_read && self.settings.is_repeatable() {
            self.transaction.version = Some((Arc::new(catalog.pin().await?), Instant::now()));
        }
        self.transaction.has_read = true;
        let Some((_, since)) = &self.transaction.version else { return Ok(None) };
        if since.elapsed() > REPEATABLE_FOR {
            // No savepoint may bring the transaction back, and so the version is let go.
            let message = format!("a REPEATABLE READ transaction may read for {REPEATABLE_FOR:?} at most");
            return Err(self.transaction.lose_savepoints(Code::Conflict.error(message)));
        }
        Ok(self.pinned_version())
    }

    /// The same, if a statement has pinned it already.
    pub(super) fn pinned_version(&self) -> Option<Arc<Pinned>> {
        if let Ok(saved @ Some(_)) = self.cached_saved_version() {
            return saved;
        }
        let (version, _) = self.transaction.version.as_ref()?;
        Some(match self.edits().is_empty() {
            true => version.clone(),
            false => Arc::new(self.frontend.coordinator.catalog().with_new_drafts(version)),
        })
    }

    /// What the next statement would read.
    pub(super) async fn pin(&mut self) -> Result<Arc<Pinned>> {
        match self.repeatable_version().await? {
            Some(version) => Ok(version),
            None => self.frontend.coordinator.catalog().pin().await.map(Arc::new),
        }
    }

    pub(super) fn is_read_only(&self) -> bool {
        self.transaction.read_only.unwrap_or_else(|| self.settings.read_only_by_default())
    }

    pub async fn sync(&mut self, interrupt: &Interrupt) -> Result<()> {
        self.has_committed_early = false;
        match self.block() {
            Block::Implicit => self.commit(interrupt).await,
            _ if self.transaction.has_unchecked_keys => interrupt.guard(Box::pin(self.check_keys())).await,
            _ => Ok(()),
        }
    }

    pub fn fail(&mut self) {
        self.transaction.has_unchecked_keys = false;
        self.has_committed_early = false;
        if self.block() == Block::Implicit {
            return self.roll_back();
        }
        self.transaction.block = Block::Failed;
        self.close_cursors_after_savepoint();
        if self.transaction.savepoints.is_empty() {
            self.forget_writes();
            self.transaction.kept_charge = None;
        }
    }

    async fn commit(&mut self, interrupt: &Interrupt) -> Result<()> {
        let expected = self.temporary_tables_at_stake();
        let writes = self.take_writes();
        let Transaction {
            settings_before,
            settings_after,
            mut cursors,
            listed_writes,
            edits_charge: _edits_charge,
            kept_charge: _kept_charge,
            restores: _restores,
            ..
        } = std::mem::take(&mut self.transaction);
        if let Some(settings) = settings_after {
            self.settings = settings;
        }
        cursors.retain(|_, cursor| cursor.is_held);
        let outcome = self.commit_writes(writes, listed_writes, interrupt).await;
        if outcome.is_ok() {
            self.held_cursors.extend(cursors);
            if let Some(tables) = expected {
                self.look_for_temporary(&tables);
            }
        }
        if let (Err(_), Some(settings)) = (&outcome, settings_before) {
            self.settings = settings;
        }
        self.follow_role();
        outcome
    }

    pub(super) async fn commit_writes(
        &mut self,
        writes: Option<berth_writer::Transaction>,
        mut listed: Writes,
        interrupt: &Interrupt,
    ) -> Result<()> {
        let (Some(writes), interrupt) = (writes, interrupt.clone()) else {
            listed.end_with_commit(Ok(false));
            return Ok(());
        };
        let unlisted = listed.unlisted.take();
        // In a task of its own, so that it ends properly even if the client has gone.
        let user = self.user.name.clone();
        let changes = audit::describe(writes.edits(), &self.frontend.coordinator.catalog().cached());
        let (_waiting, gone) = tokio::sync::oneshot::channel::<()>();
        let metrics = self.frontend.coordinator.write_metrics().clone();
        let committing = self.frontend.sessions.spawn(async move {
            let outcome = writes.commit(interrupt.fired_or_abandoned(gone)).await;
            metrics.count_commit(&outcome);
            if !outcome.as_ref().is_ok_and(|committed| committed.is_repeat) {
                audit::changes(&user, &changes, &outcome);
            }
            listed.end_with_commit(outcome.as_ref().map(|committed| committed.is_repeat));
            outcome.map(|committed| committed.notices)
        });
        let outcome =
            committing.await.map_err(|error| Code::OutcomeUnknown.error(Error::internal(error).message))?;
        outcome
            .map(|notices| self.notices.extend(notices))
            .inspect_err(|error| self.list_failure(unlisted, error))
    }

    fn roll_back(&mut self) {
        if let Some(settings) = std::mem::take(&mut self.transaction).settings_before {
            self.settings = settings;
        }
        self.follow_role();
    }

    pub(super) fn writes(&mut self) -> &mut berth_writer::Transaction {
        self.transaction.writes.get_or_insert_with(|| self.frontend.coordinator.writer().begin())
    }

    /// The DDL that only this session sees so far.
    pub(super) fn edits(&self) -> &[Edit] {
        self.transaction.writes.as_ref().map_or(&[], berth_writer::Transaction::edits)
    }

    pub(super) async fn control(&mut self, control: &Control, interrupt: &Interrupt) -> Result<Outcome> {
        let implicit = self.block() == Block::Implicit;
        match control {
            Control::Begin(_) if !implicit => {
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
            Control::Begin(modes) => {
                transaction.block = Block::Explicit;
                self.set_modes(*modes).map(|()| done("BEGIN"))?
            }
            Control::SetModes(modes) => self.set_modes(*modes).map(|()| done("SET"))?,
            Control::Commit if transaction.block != Block::Failed => {
                self.commit(interrupt).await.map(|()| done("COMMIT"))?
            }
            Control::Commit if let Some(error) = transaction.lost_savepoint.take() => {
                self.roll_back();
                return Err(error.at("nothing was committed, since the transaction had lost a savepoint"));
            }
            Control::Commit | Control::Rollback => {
                self.roll_back();
                done("ROLLBACK")
            }
            Control::Savepoint(name) => match self.make_savepoint(name, interrupt).await {
                // A rollback to that name would undo statements that the client means to keep.
                Err(error) if self.transaction.savepoint(name).is_ok() => {
                    return Err(self.transaction.lose_savepoints(error));
                }
                outcome => outcome.map(|()| done("SAVEPOINT"))?,
            },
            Control::Release(name) => {
                transaction.savepoints.truncate(transaction.savepoint(name)?);
                done("RELEASE")
            }
            Control::RollbackTo(name) => {
                self.settings = transaction.roll_back_to(name)?;
                self.close_cursors_after_savepoint();
                done("ROLLBACK")
            }
        })
    }

    async fn make_savepoint(&mut self, name: &str, interrupt: &Interrupt) -> Result<()> {
        if self.transaction.savepoints.len() == SAVEPOINTS_MAX {
            return Err(Code::TooComplex.error(format!("a transaction may hold {SAVEPOINTS_MAX} savepoints")));
        }
        check_name_size(name)?;
        let settings = [&self.settings].into_iter().chain(&self.transaction.settings_after);
        let own_bytes = size_of::<Savepoint>() - size_of::<Settings>() + name.len();
        let bytes = own_bytes + settings.map(Settings::bytes).sum::<usize>();
        if self.try_charge_kept(bytes).is_err() {
            interrupt.guard(self.charge_kept(bytes)).await?;
        }
        let (writes, transaction) = (self.transaction.save_writes(), &mut self.transaction);
        transaction.savepoints.push(Savepoint {
            bytes: bytes + transaction.savepoints.last().map_or(0, |last| last.bytes),
            name: name.to_owned(),
            number: transaction.savepoints_made,
            writes,
            cursors: transaction.cursors.values().map(|it| Arc::downgrade(&it.rows)).collect(),
            read_only: transaction.read_only,
            settings: self.settings.clone(),
            settings_after: transaction.settings_after.clone().map(Box::new),
        });
        transaction.savepoints_made += 1;
        Ok(())
    }
}

impl Transaction {
    fn lose_savepoints(&mut self, cause: Error) -> Error {
        self.savepoints.clear();
        self.lost_savepoint.insert(cause).clone()
    }

    /// None if it has written nothing.
    pub(super) fn save_writes(&mut self) -> Option<berth_writer::Savepoint> {
        self.writes.as_mut().map(berth_writer::Transaction::savepoint)
    }

    fn savepoint(&self, name: &str) -> Result<usize> {
        let position = self.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        position.ok_or_else(|| Code::UndefinedSavepoint.error(format!("savepoint \"{name}\" does not exist")))
    }

    /// Those since `savepoint`, or else all. An error leaves them as they were.
    pub(super) fn undo_writes(&mut self, savepoint: Option<&berth_writer::Savepoint>) -> Result<()> {
        match (savepoint, &mut self.writes) {
            (Some(savepoint), Some(writes)) => writes.roll_back_to(savepoint)?,
            (Some(_), None) => {
                return Err(Error::internal("a transaction lost the writes before its savepoint"));
            }
            (None, writes) => *writes = None,
        }
        Ok(())
    }

    /// Returns the settings to go back to.
    fn roll_back_to(&mut self, name: &str) -> Result<Settings> {
        let position = self.savepoint(name)?;
        let undone = self.undo_writes(self.savepoints[position].writes.clone().as_ref());
        self.lost_savepoint = undone.clone().err();
        undone?;
        self.listed_writes.undo(self.savepoints[position].number + 1, None);
        self.savepoints.truncate(position + 1);
        let Savepoint { cursors, read_only, settings, settings_after, .. } = &self.savepoints[position];
        self.cursors.retain(|_, it| cursors.iter().any(|older| older.as_ptr() == Arc::as_ptr(&it.rows)));
        (self.block, self.read_only, self.settings_after) =
            (Block::Explicit, *read_only, settings_after.as_deref().cloned());
        Ok(settings.clone())
    }
}
