//! One user's session, whatever protocol carries it: its settings, its transaction and its cursors.
//!
//! A protocol calls [`Session::run`] for each statement or [`Session::run_last`] for the last of a request,
//! [`Session::fail`] after any error, and
//! [`Session::sync`] where statements outside BEGIN are to be committed. Dropping `run` stops a statement.

mod access;
mod alter;
mod autocommit;
mod backups;
mod batch;
mod change;
mod copy_in;
mod cursors;
mod defaults;
mod drain;
mod execute;
mod file_load;
mod files;
mod indexes;
mod keys;
mod layout;
mod listed_writes;
mod outcomes;
mod plain_insert;
mod policies;
mod premises;
mod prepared;
mod reads;
mod recycle_bin;
mod relayout;
mod role_settings;
mod schemas;
mod set;
mod set_role;
mod snapshot_restore;
mod snapshots;
mod tables;
mod transaction;
mod values;
mod views;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use berth_coordinator::{Answer, Mode, Quota, Request, Site, Source};
use berth_planner::{Description, Type};
use berth_sql::times::Times;
use berth_types::{Actor, Code, Result};
use tokio_util::sync::CancellationToken;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::interrupt::{Interrupt, PointOfNoReturn};
use crate::introspection::{Asker, Effect, concerns_cluster, concerns_others, lists_tables};
use crate::rows::Rows;
use crate::settings::{ROLE, Settings};
use crate::sql::{BackupStatement, Change, Control, Query, Reads, Statement};
use crate::users::{Login, Role};
use crate::{Frontend, audit};

pub use batch::Batch;
pub use copy_in::CopyIn;
pub use prepared::{PARAMETERS_MAX, Parameters, Prepared, charged_parameter};
pub use tables::columns_for;
pub use transaction::Block;

pub struct Session {
    frontend: Arc<Frontend>,
    /// Who has logged in. Shares, quotas and the audit log go by it.
    pub user: Login,
    /// Whose rights its statements have: the same, until SET ROLE.
    pub login: Login,
    pub quota: Quota,
    pub settings: Settings,
    /// What RESET goes back to: the settings that the client connected with.
    defaults: Settings,
    transaction: transaction::Transaction,
    /// A digest of the first row that the last statement changed, if it changed only a few.
    contended_row: Option<u64>,
    /// The last statement has committed, before the sync that follows it.
    has_committed_early: bool,
    point_of_no_return: PointOfNoReturn,
    /// For the client to be told, before the statement's outcome.
    pub notices: Vec<String>,
    /// That of the last statement.
    deadline: Option<std::time::Instant>,
    /// What `pg_backend_pid` gives.
    pub pid: i32,
    /// Those WITH HOLD whose transactions have committed.
    held_cursors: transaction::Cursors,
    /// By PREPARE.
    prepared: HashMap<String, execute::Kept>,
    /// From its first temporary table on, even if that was rolled back.
    temporary_schema: Option<Arc<str>>,
    _seat: Option<crate::seats::Seat>,
    _awaited_by_drain: TaskTrackerToken,
}

pub enum Outcome {
    Rows(Rows),
    /// With PostgreSQL's command tag, and the rows that were written or skipped.
    Done {
        tag: &'static str,
        rows: Option<u64>,
    },
    /// The client is to send the data.
    CopyIn(CopyIn),
}

fn done(tag: &'static str) -> Outcome {
    Outcome::Done { tag, rows: None }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.leave_temporary_schema();
    }
}

impl Session {
    pub fn new(frontend: Arc<Frontend>, login: Login) -> Result<Session> {
        frontend.check_open()?;
        let settings = role_settings::at_login(&frontend.coordinator, &login);
        let seat = |role| frontend.users.seats.take(role, &frontend.coordinator);
        Ok(Session {
            _seat: login.principal.as_ref().map(seat).transpose()?,
            _awaited_by_drain: frontend.sessions.token(),
            quota: frontend.coordinator.quota(&login.name),
            frontend,
            user: login.clone(),
            login,
            defaults: settings.clone(),
            settings,
            transaction: Default::default(),
            contended_row: None,
            has_committed_early: false,
            point_of_no_return: PointOfNoReturn::default(),
            notices: Vec::new(),
            deadline: None,
            pid: 0,
            held_cursors: HashMap::new(),
            prepared: HashMap::new(),
            temporary_schema: None,
        })
    }

    /// Fails if its next transaction should go to another coordinator.
    pub fn check_open(&self) -> Result<()> {
        self.frontend.coordinator.check_build()
    }

    pub fn interrupt(&self) -> Interrupt {
        Interrupt::new(self.settings.query.statement_timeout.filter(|timeout| !timeout.is_zero()))
    }

    pub async fn run(
        &mut self,
        statement: &Statement,
        parameters: &Parameters,
        interrupt: &Interrupt,
    ) -> Result<Outcome> {
        self.transaction.times =
            Some(self.transaction.times.map_or_else(Times::now, Times::of_next_statement));
        self.transaction.reads.end_statement();
        self.deadline = interrupt.deadline.map(Into::into);
        self.expect_write(statement);
        let point = self.point_of_no_return.clone();
        let timeout_max = self.frontend.coordinator.limits().statement_timeout_max;
        let running = Box::pin(self.run_if_allowed(statement, parameters, interrupt));
        let outcome = match statement {
            // A commit knows for itself how long it can be interrupted.
            Statement::Control(_) => running.await,
            // The default timeout is for queries, and a large table's purge takes longer.
            Statement::Vacuum(_) => interrupt.within(timeout_max).guard_until(&point, running).await,
            _ => interrupt.guard_until(&point, running).await,
        };
        self.note_outcome(&outcome);
        self.follow_role();
        audit::changes(&self.user.name, statement.operation().as_slice(), &outcome);
        self.audited(outcome)
    }

    /// Logs a refusal. It is for whatever a protocol can ask of a session: to run a statement, prepare or describe it.
    pub fn audited<T>(&self, outcome: Result<T>) -> Result<T> {
        outcome.inspect_err(|error| audit::refusal(&self.user.name, error))
    }

    async fn run_if_allowed(
        &mut self,
        statement: &Statement,
        parameters: &Parameters,
        interrupt: &Interrupt,
    ) -> Result<Outcome> {
        self.transaction.seen.clear();
        let _cells = match statement.cells_bytes() {
            0 => None,
            bytes => Some(self.quota.wait_for(bytes).await?),
        };
        // These must work though the role that has been set is gone.
        if let Statement::Set { name, value, .. } = statement
            && name == ROLE
        {
            if value.is_some() {
                self.frontend.coordinator.catalog().sync().await?;
            }
        } else if !matches!(statement, Statement::Control(_) | Statement::DiscardAll) {
            self.refresh_login(statement.operation().is_some() || matches!(statement, Statement::Access(_)))
                .await?;
            self.confirm_skipped_schemas(statement).await?;
            self.check_standing().await?;
        }
        let first_edit = self.edits().len();
        let outcome = self.dispatch(statement, parameters, interrupt).await?;
        if !matches!(statement, Statement::Restore(..)) {
            berth_catalog::check_name_sizes(self.edits().get(first_edit..).unwrap_or_default())?;
        }
        self.settle_edits(first_edit).await?;
        if matches!(
            statement,
            Statement::Change(_) | Statement::Execute { .. } | Statement::CreateTable { .. }
        ) {
            self.charge_kept(0).await?;
        }
        Ok(outcome)
    }

    async fn dispatch(
        &mut self,
        statement: &Statement,
        parameters: &Parameters,
        interrupt: &Interrupt,
    ) -> Result<Outcome> {
        self.check_allowed(statement)?;
        self.check_outside_block(statement)?;
        if let Statement::Change(Change { plain: Some(insert), .. }) = statement
            && let Some(outcome) = self.insert_plainly(insert, parameters).await?
        {
            return Ok(outcome);
        }
        self.transaction.batch_table = None;
        if self.must_check_keys_before(statement) {
            self.check_keys().await?;
        }
        let cancel = &interrupt.cancel;
        Ok(match statement {
            Statement::Query(query) | Statement::CopyTo { query, .. } => {
                Outcome::Rows(self.rows(query, parameters, cancel).await?)
            }
            Statement::CreateTable { spec, if_not_exists, rows_from: None, .. } => {
                self.create_declared(*spec.clone(), *if_not_exists, cancel).await?
            }
            Statement::Change(_) | Statement::CreateTable { .. } => {
                self.write_rows(statement, parameters, cancel).await?
            }
            Statement::DropTables { kind, names, if_exists, cascade, purge } => {
                self.drop_tables(*kind, names, *if_exists, *cascade, *purge).await?
            }
            Statement::Index(statement) => self.index_statement(statement).await?,
            Statement::Schema(statement) => self.schema_statement(statement).await?,
            Statement::View(statement) => self.view_statement(statement).await?,
            Statement::AlterTable { kind, name, if_exists, alterations } => {
                self.alter_table(*kind, name, *if_exists, alterations, cancel).await?
            }
            Statement::Truncate(names) => self.truncate(names).await?,
            Statement::Lock { names, excludes_writes } => self.lock(names, *excludes_writes).await?,
            Statement::CopyFrom { table, columns, format, load } => {
                Outcome::CopyIn(self.copy_in(table, columns, format, load, cancel).await?)
            }
            Statement::LoadFiles(load) => Box::pin(self.load_files(load, interrupt)).await?,
            Statement::ExportFiles { query, to } => {
                Box::pin(self.export(query, to, parameters, cancel)).await?
            }
            Statement::Vacuum(names) => self.vacuum(names).await?,
            Statement::Control(control) => self.control(control, interrupt).await?,
            Statement::Set { name, value, local } if name == berth_coordinator::AS_OF => {
                let outcome = self.set(name, value.as_deref(), *local)?;
                self.saved_version().await.map(|_| outcome)?
            }
            Statement::Set { name, value, local } => {
                if value.is_some() && name != ROLE {
                    self.catch_up_for(name).await?;
                }
                self.set(name, value.as_deref(), *local)?
            }
            Statement::SetDefaultModes(modes) => self.set_default_modes(*modes)?,
            Statement::ResetAll => {
                self.reset_all()?;
                done("RESET")
            }
            Statement::DiscardTemporary => {
                self.discard_temporary();
                done("DISCARD TEMP")
            }
            Statement::DiscardAll => {
                self.reset_settings()?;
                self.refresh_login(false).await?;
                self.discard_temporary();
                self.close(None)?;
                done("DISCARD ALL")
            }
            Statement::Show(name) => Outcome::Rows(Rows::of(self.show(name)?)),
            Statement::Declare { cursor, query, is_held } => {
                self.check_declare(cursor, *is_held)?;
                let rows = self.rows(query, parameters, cancel).await?;
                self.declare(cursor, rows, *is_held)
            }
            Statement::Fetch { cursor, rows } => Outcome::Rows(self.fetch(cursor, *rows)?),
            Statement::Move { cursor, rows } => self.skip(cursor, *rows).await?,
            Statement::Close(cursor) => self.close(cursor.as_deref())?,
            Statement::Idle(tag) => done(tag),
            Statement::Prepare { name, types, sql } => self.prepare(name, types, sql).await?,
            Statement::Execute { name, arguments } => {
                let (statement, _charge) = self.to_execute(name, arguments).await?;
                self.expect_write(&statement);
                Box::pin(self.dispatch(&statement, &Parameters::default(), interrupt)).await?
            }
            Statement::Deallocate(name) => done(if name.is_some() { "DEALLOCATE" } else { "DEALLOCATE ALL" }),
            Statement::Undrop { name, new_name } => self.undrop(name, new_name.as_ref()).await?,
            Statement::Purge(name) => self.purge(name).await?,
            Statement::Access(statement) => self.access_statement(statement).await?,
            Statement::Snapshot(statement) => self.snapshot_statement(statement, cancel).await?,
            Statement::Backup(location, statement) => {
                if let BackupStatement::Take { tables, .. } = statement {
                    self.note_backup(tables).await?;
                }
                self.backup_statement(location, statement).await?
            }
            Statement::Restore(location, selection) => self.restore(location, selection).await?,
            Statement::UndrainWorker(name) => self.undrain_worker(name).await?,
            Statement::DrainWorker(name) => self.drain_worker(name, interrupt).await?,
            Statement::FinishUpgrade => self.finish_upgrade().await?,
            Statement::CancelQuery(id) => {
                self.confirm_admin().await?;
                if !self.frontend.coordinator.cancel(id, self.login.viewer()).await? {
                    return Err(
                        Code::UndefinedObject.error(format!("no query {id} that you can see is running"))
                    );
                }
                done("CANCEL QUERY")
            }
        })
    }

    /// The columns that the statement would return, if any.
    pub async fn columns(
        &self,
        statement: &Statement,
        declared: &[Option<Type>],
    ) -> Result<Option<SchemaRef>> {
        Ok(match statement {
            Statement::Query(query) if query.mode != Mode::Run => {
                Some(text_row(&[("QUERY PLAN", "")]).schema())
            }
            Statement::Query(query) | Statement::Change(Change { query, returns: true, .. }) => {
                Some(self.describe(&query.text, query.reads, declared).await?.schema)
            }
            Statement::Execute { name, arguments } => {
                let (statement, _charge) = self.to_execute(name, arguments).await?;
                Box::pin(self.columns(&statement, &[])).await?
            }
            Statement::Show(name) => Some(self.show(name)?.schema()),
            Statement::Backup(_, statement) => Some(backups::columns_of(statement)),
            Statement::Restore(..) => Some(backups::row_of(Default::default()).schema()),
            Statement::Fetch { cursor, .. } => self.cursor_schema(cursor),
            _ => None,
        })
    }

    /// `declared` are its parameters' types, where the client has given them.
    pub async fn describe(&self, sql: &str, reads: Reads, declared: &[Option<Type>]) -> Result<Description> {
        let coordinator = &self.frontend.coordinator;
        if reads != Reads::SystemTables {
            // Rows and parameters are decoded by these types, and a table may just have been replaced.
            coordinator.catalog().sync().await?;
            self.cached_saved_version()?;
        }
        let description = match reads {
            Reads::Tables | Reads::TablesAndSession | Reads::StoredDefaults => {
                let (settings, version) =
                    (self.settings_for(sql, reads).await?.with_parameters(declared), self.pinned_version());
                let settings = settings.with_files(self.files_of(sql).await?.map(Arc::new));
                let version = version.as_deref();
                let outcome =
                    coordinator.describe(&self.login.name, sql, &settings, self.edits(), version).await;
                self.concealing(outcome, Source::sql(sql), &settings, version).await
            }
            Reads::SystemTables => self.frontend.introspection.describe(sql, self.asker(declared)).await,
            Reads::Plan => {
                let outcome = coordinator.describe_plan(&self.login.name, sql, self.edits()).await;
                self.concealing(outcome, Source::Plan(sql.into()), &Default::default(), None).await
            }
        }?;
        self.check_seen(&description.named).map(|()| description)
    }

    pub fn check_allowed(&self, statement: &Statement) -> Result<()> {
        let ends_block = matches!(
            statement,
            Statement::Control(Control::Commit | Control::Rollback | Control::RollbackTo(_))
        );
        if self.block() == Block::Failed && !ends_block {
            return Err(transaction::aborted());
        }
        let change = match statement {
            Statement::Change(Change { tag: "SELECT", .. }) => "SELECT FOR UPDATE",
            Statement::Change(change) => change.tag.trim_end_matches(" 0"),
            Statement::AlterTable { .. } => "ALTER TABLE",
            Statement::Truncate(_) => "TRUNCATE TABLE",
            Statement::Lock { excludes_writes: true, .. } => "LOCK TABLE",
            Statement::CopyFrom { .. } | Statement::LoadFiles(_) => "COPY FROM",
            Statement::CreateTable { .. } => "CREATE TABLE",
            Statement::DropTables { .. } => "DROP TABLE",
            Statement::Index(statement) => statement.tag(),
            Statement::View(statement) => statement.tag(),
            Statement::Vacuum(_) => "VACUUM",
            Statement::Undrop { .. } => "UNDROP TABLE",
            Statement::Purge(_) => "PURGE TABLE",
            Statement::Access(statement) => statement.tag(),
            Statement::Snapshot(statement) => statement.tag(),
            Statement::Backup(..) => "BACKUP",
            Statement::Restore(..) => "RESTORE",
            Statement::FinishUpgrade => "FINISH UPGRADE",
            Statement::Schema(statement) => statement.tag(),
            Statement::DrainWorker(_) => "DRAIN WORKER",
            Statement::UndrainWorker(_) => "UNDRAIN WORKER",
            _ => return Ok(()),
        };
        if statement.operation().is_some() {
            self.check_admin(change)?;
        }
        if self.login.role == Role::ReadOnly {
            let name = &self.login.name;
            return Err(Code::Forbidden
                .error(format!("permission denied: {name} is read-only, and {change} needs an admin")));
        }
        self.check_not_as_of(change)?;
        if self.is_read_only() {
            return Err(Code::ReadOnlyTransaction
                .error(format!("cannot execute {change} in a read-only transaction")));
        }
        Ok(())
    }

    /// Before a setting is given a value. Another coordinator may just have made or dropped what that names.
    async fn catch_up_for(&self, setting: &str) -> Result<()> {
        if [ROLE, berth_catalog::RESOURCE_GROUP].iter().any(|it| it.eq_ignore_ascii_case(setting)) {
            self.frontend.coordinator.catalog().sync().await?;
        }
        Ok(())
    }

    fn asker<'a>(&'a self, parameters: &'a [Option<Type>]) -> Asker<'a> {
        Asker {
            parameters,
            login: &self.login,
            settings: &self.settings,
            edits: self.edits(),
            version: self.pinned_version(),
            pid: self.pid,
            times: self.transaction.times,
        }
    }

    async fn rows(
        &mut self,
        query: &Query,
        parameters: &Parameters,
        cancel: &CancellationToken,
    ) -> Result<Rows> {
        if query.reads == Reads::SystemTables {
            if (self.settings.is_repeatable() || self.settings.query.as_of.is_some())
                && lists_tables(&query.text)
            {
                self.repeatable_version().await?;
            }
            if concerns_cluster(&query.text) {
                self.refresh_login(true).await?;
            } else if concerns_others(&query.text) {
                self.confirm_admin().await?;
            }
            let (rows, effects) = self
                .frontend
                .introspection
                .query(&query.text, &parameters.values, self.asker(&parameters.declared))
                .await?;
            for effect in effects {
                match effect {
                    Effect::Signal(signal) => self.frontend.coordinator.signal_session(signal).await,
                    Effect::Set { name, value, local } => {
                        self.catch_up_for(&name).await?;
                        self.set(&name, Some(&value), local)?;
                    }
                }
            }
            return Ok(rows);
        }
        let request = self.request(query, parameters, Site::Coordinator, cancel).await?;
        self.answer_to_query(request).await.map(Rows::from)
    }

    async fn answer_to_query(&mut self, request: Request) -> Result<Answer> {
        let answer = self.answer(request).await?;
        if answer.change.is_some() {
            return Err(Code::Unsupported.error(
                "INSERT, UPDATE, DELETE, MERGE or FOR UPDATE inside another statement is not supported",
            ));
        }
        Ok(answer)
    }

    async fn request(
        &mut self,
        query: &Query,
        parameters: &Parameters,
        site: Site,
        cancel: &CancellationToken,
    ) -> Result<Request> {
        let version = self.repeatable_version().await?;
        let source = match query.reads {
            Reads::Plan => Source::Plan(query.text.as_str().into()),
            _ => Source::Sql { text: query.text.as_str().into(), parameters: parameters.values.clone() },
        };
        let (user, settings) = (
            self.user.name.to_string(),
            self.settings_for(&query.text, query.reads).await?.with_parameters(&parameters.declared),
        );
        let settings = settings.for_stored_text(query.reads == Reads::StoredDefaults);
        let settings = settings.with_actor(Actor {
            current_user: self.login.name.clone(),
            session_user: self.user.name.clone(),
            refuses_policies: self.settings.refuses_policies(),
        });
        let settings = match &parameters.files {
            Some(files) => {
                self.notices.extend(files.notices());
                settings.for_copy(files.clone())
            }
            None => {
                let files = self.files_of(&query.text).await?;
                self.notices.extend(files.iter().flat_map(|files| files.notices()));
                settings.with_files(files.map(Arc::new))
            }
        };
        let (cancel, edits) = (cancel.clone(), self.edits().to_vec());
        let (caller, is_alone) = (self.caller(), self.transaction.is_one_statement);
        let application = self.settings.application_name().to_owned();
        // The queries that compute a write's defaults are listed by themselves.
        let write =
            self.transaction.listed_writes.lead.clone().filter(|_| query.reads != Reads::StoredDefaults);
        Ok(Request {
            source,
            mode: query.mode,
            user,
            caller,
            is_admin: self.login.viewer().is_none(),
            application,
            settings,
            cancel,
            deadline: self.deadline,
            edits,
            version,
            is_alone,
            write,
            serves_a_write: self.transaction.listed_writes.is_writing,
            site,
        })
    }

    async fn answer(&mut self, request: Request) -> Result<Answer> {
        let is_write = request.write.is_some();
        if is_write {
            self.transaction.listed_writes.listed(None);
        }
        let mut answer = self.frontend.coordinator.query(request, self.transaction.writes.as_mut()).await?;
        if is_write {
            self.transaction.listed_writes.listed(answer.record.take());
        }
        for table in &answer.tables {
            self.note_read(table, answer.version);
        }
        Ok(answer)
    }
}

fn text_row(columns: &[(&str, &str)]) -> RecordBatch {
    let column =
        |&(name, value): &(&str, &str)| (name.to_owned(), Arc::new(StringArray::from(vec![value])) as _);
    RecordBatch::try_from_iter(columns.iter().map(column)).expect("each column has one row")
}

/// Of a table, a view, a column or an index. Views and listings copy these, and nobody is charged for the copies.
fn check_new_name(name: &str) -> Result<()> {
    berth_catalog::check_name_size(name)?;
    berth_sql::suffix::check_name(name)
}
