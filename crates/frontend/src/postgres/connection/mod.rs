//! A session's loop over its client's messages, and the simple query protocol.

mod batch;
mod copy;
mod extended;
mod results;

use std::time::Duration;

use self::extended::Portals;
use self::results::{Formats, row_tag};
use arrow::datatypes::Schema;
use berth_binder::parse::skim;
use berth_coordinator::Registration;
use berth_protocol::coordinators::SessionState;
use berth_types::{Code, Error, Result};
use futures::FutureExt;
use pgwire::messages::PgWireFrontendMessage as Received;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::statements::{NamedStatement, Statements};
use super::wire::Wire;
use crate::interrupt::Interrupt;
use crate::rows::Rows;
use crate::session::{Block, Outcome, Parameters, Session};
use crate::socket::STALL_MAX;
use crate::sql::{self, Control, Statement};

/// With more than this in its buffer libpq reads on, and drops the reply if it meets the end of TLS.
const LARGE_REPLY_BYTES: u64 = 32 << 10;
/// How long a client may still be reading a reply that has all been sent.
const READING_MAX: Duration = Duration::from_secs(5);

pub struct Connection {
    pub wire: Wire,
    pub session: Session,
    registration: Registration,
    statements: Statements,
    portals: Portals,
    gathered: Option<batch::Gathered>,
    /// The last statement's tag waits here, in case a commit follows that fails: some drivers take the tag
    /// for the confirmation.
    unconfirmed: Option<String>,
    /// The last statement commits, and the client has not been told how that ended.
    is_committing: bool,
    /// The cursor that the last statement has taken rows from, until the client is told that it has them all.
    fetching: Option<String>,
    /// After an error in the extended protocol, messages are dropped until Sync.
    skipping: bool,
    /// Nothing has come since the client was told that it is in no transaction.
    at_rest: bool,
    /// How much had been sent when it was last at rest.
    rested_at_bytes: u64,
    /// The client has had the answers to all that it has sent, so a cancel now has nothing to stop.
    is_answered: bool,
    /// The values of the reported settings, as the client knows them.
    reported: Vec<String>,
}

/// A statement that has begun.
enum Started {
    Rows(Rows),
    Done(String),
}

impl Connection {
    pub fn new(wire: Wire, session: Session, registration: Registration) -> Connection {
        Connection {
            wire,
            session,
            registration,
            statements: Statements::default(),
            portals: Portals::default(),
            gathered: None,
            unconfirmed: None,
            is_committing: false,
            fetching: None,
            skipping: false,
            at_rest: false,
            rested_at_bytes: 0,
            is_answered: false,
            reported: Vec::new(),
        }
    }

    pub async fn serve(mut self, stopping: &CancellationToken) {
        let mut result = self.ready().await;
        let terminated = self.registration.terminated().clone();
        while !self.wire.broken {
            // A statement that has come by the time that this task runs must not outrun the termination.
            let received = tokio::select! {
                biased;
                () = terminated.cancelled() => None,
                received = self.receive(stopping) => Some(received),
            };
            result = match received.unwrap_or_else(|| self.receive_when_terminated()) {
                Ok(Received::Terminate(_)) => return,
                // Boxed, so that an idle connection does not hold a running statement's memory.
                Ok(message) => Box::pin(self.handle(message)).await,
                Err(error) => Err(error),
            };
        }
        let Connection { mut wire, session, portals, is_committing, .. } = self;
        drop((session, portals));
        wire.take_held_back();
        if let Err(mut error) = result {
            if is_committing {
                error = Code::OutcomeUnknown.error(format!("the statement may have been committed: {error}"));
            }
            wire.send_error(&error);
            wire.close().await;
        }
    }

    /// A request that has committed is answered first, if only its Sync is left.
    fn receive_when_terminated(&mut self) -> Result<Received> {
        match self.is_committing.then(|| self.wire.receive().now_or_never()).flatten() {
            Some(Ok(sync @ Received::Sync(_))) => Ok(sync),
            _ => Err(self.terminate()),
        }
    }

    fn terminate(&mut self) -> Error {
        self.wire.fatal(Code::Stopping, "terminating connection due to administrator command")
    }

    /// A coordinator that is stopping ends a session only between transactions.
    async fn receive(&mut self, stopping: &CancellationToken) -> Result<Received> {
        if std::mem::take(&mut self.at_rest) {
            let (rested_at, sent_bytes) = (Instant::now(), self.wire.flushed_bytes);
            let reply_bytes = sent_bytes - std::mem::replace(&mut self.rested_at_bytes, sent_bytes);
            let received = stopping.run_until_cancelled(self.receive_request()).await;
            if received.is_none() && self.wire.encrypted && reply_bytes > LARGE_REPLY_BYTES {
                // Its next message shows that it has read all, and is refused.
                _ = timeout_at(rested_at + READING_MAX, self.receive_request()).await;
            }
            let received = self.session.check_open().and(received.ok_or_else(crate::stopping));
            self.wire.broken |= received.is_err();
            received?
        } else if self.session.holds_resources() || self.portals.any_running() {
            let received = timeout(self.session.settings.idle_timeout(), self.receive_request()).await;
            received.map_err(|_| self.idled())?
        } else {
            self.receive_request().await
        }
    }

    async fn receive_request(&mut self) -> Result<Received> {
        let interrupt = || {
            if std::mem::take(&mut self.is_answered) {
                self.registration.begins_request();
            }
            let interrupt = self.session.interrupt();
            self.registration.now_running(&interrupt.cancel);
            interrupt
        };
        self.wire.receive_unless(interrupt).await
    }

    fn idled(&mut self) -> Error {
        let message = "terminating connection due to idle-in-transaction timeout: nothing was committed";
        self.wire.fatal(Code::IdleInTransaction, message)
    }

    /// Fails only if the connection is broken.
    async fn handle(&mut self, message: Received) -> Result<()> {
        let ends_request = matches!(message, Received::Query(_) | Received::Sync(_));
        if std::mem::take(&mut self.is_answered) {
            self.registration.begins_request();
        }
        if self.ends_batch(&message) {
            let result = self.run_gathered().await;
            self.conclude(result, false).await?;
        }
        match message {
            Received::Sync(_) => {}
            _ if self.skipping => return Ok(()),
            // The Sync sends all, and the last tag only once the commit has succeeded.
            Received::Flush(_) if self.wire.has_sync_next() => return Ok(()),
            // It confirms once it knows its statement.
            Received::Parse(_) if self.wire.acceptance.is_ok() => {}
            _ => {
                if let failed @ Err(_) = self.confirm_checked(self.ends_inserts(&message)).await {
                    return self.conclude(failed, ends_request).await;
                }
            }
        }
        let mut result = match message {
            Received::Query(_) | Received::Parse(_) if self.wire.acceptance.is_err() => {
                self.wire.acceptance.clone()
            }
            Received::Query(query) => self.simple_query(&query.query).await,
            Received::Sync(_) => self.sync().await,
            Received::Parse(parse) => self.parse(parse).await,
            Received::Bind(bind) => self.bind(bind).await,
            Received::Describe(describe) => self.describe(describe).await,
            Received::Execute(execute) => self.execute(execute).await,
            Received::Close(close) => self.close(close),
            Received::Flush(_) => {
                self.is_answered = !self.wire.has_input();
                self.flush().await
            }
            // The rest of a COPY that has failed.
            Received::CopyData(_) | Received::CopyDone(_) | Received::CopyFail(_) => Ok(()),
            _ => Err(self.wire.fatal(Code::ProtocolViolation, "unexpected message")),
        };
        if result.is_err() && self.gathered.is_some() && !self.wire.broken {
            result = self.run_gathered().await.map(|()| self.confirm()).and(result);
        }
        self.conclude(result, ends_request).await
    }

    /// Whether the keys of the INSERTs so far must be checked before this message is handled.
    fn ends_inserts(&self, message: &Received) -> bool {
        let Received::Bind(bind) = message else { return true };
        let named = self.statements.get(bind.statement_name.as_deref().unwrap_or_default());
        self.must_check_keys_before(named.as_ref().ok().and_then(|named| named.prepared.statement.as_ref()))
    }

    fn must_check_keys_before(&self, next: Option<&Statement>) -> bool {
        next.is_none_or(|next| self.session.must_check_keys_before(next))
    }

    /// If it `checks_keys`, the error for a duplicate takes the place of the last statement's tag.
    async fn confirm_checked(&mut self, checks_keys: bool) -> Result<()> {
        if checks_keys && self.unconfirmed.is_some() && self.session.has_unchecked_keys() {
            let interrupt = self.interrupt();
            self.wire.watch(interrupt.guard(Box::pin(self.session.check_keys()))).await?;
        }
        self.confirm();
        Ok(())
    }

    /// Tells the client of an error, and sends what is due.
    async fn conclude(&mut self, result: Result<()>, ends_request: bool) -> Result<()> {
        if let Err(error) = &result {
            if self.wire.broken {
                return result;
            }
            let error = self.session.as_reported(error.clone());
            // A termination cancels the statement, which is then known not to have committed.
            if error.code == Code::Cancelled && self.registration.terminated().is_cancelled() {
                self.is_committing = false;
                return Err(self.terminate());
            }
            self.report(&error);
            self.skipping = true;
        }
        if ends_request {
            self.ready().await
        } else if self.skipping || self.wire.is_full() {
            self.flush().await
        } else {
            Ok(())
        }
    }

    async fn simple_query(&mut self, request: &str) -> Result<()> {
        self.statements.remove("");
        self.portals.remove("");
        let mut statements = skim::statements(request).peekable();
        let empty = statements.peek().is_none();
        if request.contains(';') {
            let interrupt = self.interrupt();
            self.wire.watch(interrupt.guard(sql::check_syntax_after_commit(request))).await?;
        }
        let mut is_script = false;
        while let Some(text) = statements.next() {
            // Only the tag of an INSERT waits to see what follows.
            if !self.session.has_unchecked_keys() {
                self.confirm();
            }
            is_script |= statements.peek().is_some();
            if is_script {
                self.session.note_script();
            }
            let interrupt = self.interrupt();
            if self.wire.is_full() {
                interrupt.guard(self.flush()).await?;
            }
            self.registration.begins(sql::as_shown(text));
            let statement = interrupt.guard(sql::parse_off_thread(text)).await;
            self.confirm_checked(self.must_check_keys_before(statement.as_ref().ok())).await?;
            let (statement, interrupt) = (statement?, self.resume(interrupt));
            let started = self
                .start(&statement, None, &Parameters::default(), statements.peek().is_none(), &interrupt)
                .await
                .map_err(|error| located(error, &statement, text, request))?;
            let interrupt = self.session.interrupt_after(interrupt);
            self.unconfirmed = Some(match started {
                Started::Done(tag) => tag,
                Started::Rows(mut rows) => {
                    let formats = Formats::default();
                    self.send_columns(&rows.schema, &formats)?;
                    row_tag(&statement, self.send_rows(&mut rows, &formats, u64::MAX, &interrupt).await?)
                }
            });
        }
        if empty {
            self.wire.send(EmptyQueryResponse::new());
        }
        self.sync().await
    }

    /// From here on, a cancel request means this statement.
    fn interrupt(&self) -> Interrupt {
        self.resume(self.session.interrupt())
    }

    fn resume(&self, interrupt: Interrupt) -> Interrupt {
        self.registration.now_running(&interrupt.cancel);
        interrupt
    }

    async fn start(
        &mut self,
        statement: &Statement,
        named: Option<&NamedStatement>,
        parameters: &Parameters,
        ends_request: bool,
        interrupt: &Interrupt,
    ) -> Result<Started> {
        self.is_committing =
            self.session.would_commit(statement) || ends_request && self.session.may_commit_early(statement);
        self.note_fetch(statement);
        let as_told = |columns: &Schema| named.map_or(Ok(()), |named| named.check_as_told(columns));
        let outcome = match ends_request {
            true => {
                self.wire.watch(self.session.run_last(statement, parameters, &as_told, interrupt)).await?
            }
            false => self.wire.watch(self.session.run(statement, parameters, interrupt)).await?,
        };
        self.send_notices();
        match statement {
            Statement::Deallocate(Some(name)) if self.session.deallocate(Some(name)) => {}
            Statement::Deallocate(Some(name)) => {
                self.statements.get(name).map(|_| self.statements.remove(name))?
            }
            Statement::Deallocate(None) | Statement::DiscardAll => {
                self.session.deallocate(None);
                self.statements = Default::default()
            }
            Statement::Control(Control::Commit | Control::Rollback) => self.portals.clear(),
            Statement::Control(Control::RollbackTo(_)) => {
                self.portals.close_after(self.session.last_savepoint())
            }
            _ => {}
        }
        Ok(Started::Done(match (outcome, statement) {
            (Outcome::Rows(rows), Statement::CopyTo { format, .. }) => {
                format!("COPY {}", self.copy_out(rows, format, interrupt).await?)
            }
            (Outcome::Rows(rows), _) => return Ok(Started::Rows(rows)),
            (Outcome::CopyIn(load), _) => {
                format!("COPY {}", interrupt.guard(Box::pin(self.copy_in(load))).await?)
            }
            (Outcome::Done { tag, rows: Some(rows) }, _) => format!("{tag} {rows}"),
            (Outcome::Done { tag, rows: None }, _) => tag.to_owned(),
        }))
    }

    fn note_fetch(&mut self, statement: &Statement) {
        if let Statement::Fetch { cursor, .. } | Statement::Move { cursor, .. } = statement
            && self.session.block() != Block::Failed
        {
            self.fetching = Some(cursor.clone());
        }
    }

    async fn sync(&mut self) -> Result<()> {
        if self.session.block() == Block::Implicit {
            self.portals.clear();
        }
        let interrupt = self.interrupt();
        {
            // It is never dropped, so that its outcome is the true one. A quick one answers a half-closed socket too.
            let mut syncing = std::pin::pin!(self.session.sync(&interrupt));
            let gone = async {
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
                self.wire.watch(std::future::pending::<Result<()>>()).await
            };
            tokio::select! {
                biased;
                synced = &mut syncing => synced?,
                _ = interrupt.fired_or_abandoned(gone) => {
                    if self.wire.broken {
                        interrupt.cancel.cancel();
                    }
                    syncing.await?
                }
            }
        }
        self.confirm();
        Ok(())
    }

    fn confirm(&mut self) {
        (self.is_committing, self.fetching) = (false, None);
        if let Some(tag) = self.unconfirmed.take() {
            self.wire.send(CommandComplete::new(tag));
        }
    }

    fn report(&mut self, error: &Error) {
        if error.code == Code::Internal {
            tracing::error!(user = &*self.session.login.name, %error, "a statement failed");
        }
        if let Some(cursor) = self.fetching.take() {
            self.session.fail_cursor(&cursor);
        }
        self.session.fail();
        self.portals.close_after(self.session.last_savepoint());
        (self.unconfirmed, self.is_committing) = (None, false);
        self.send_notices();
        self.wire.send_error(error);
    }

    fn send_notices(&mut self) {
        self.session.notices.drain(..).for_each(|notice| self.wire.send_notice(&notice));
    }

    async fn ready(&mut self) -> Result<()> {
        (self.skipping, self.is_answered) = (false, true);
        self.at_rest = self.session.block() == Block::Implicit;
        for (index, (name, value)) in self.session.settings.reported().enumerate() {
            match self.reported.get_mut(index) {
                Some(known) if known == value => continue,
                Some(known) => value.clone_into(known),
                None => self.reported.push(value.to_owned()),
            }
            self.wire.send(ParameterStatus::new(name.to_owned(), value.replace('\0', "")));
        }
        let (status, state) = match self.session.block() {
            Block::Implicit => (TransactionStatus::Idle, SessionState::Idle),
            Block::Explicit => (TransactionStatus::Transaction, SessionState::InTransaction),
            Block::Failed => (TransactionStatus::Error, SessionState::InFailedTransaction),
        };
        self.registration.rests(state, self.session.settings.application_name());
        self.wire.send(ReadyForQuery::new(status));
        self.flush().await?;
        self.wire.shrink();
        Ok(())
    }

    async fn flush(&mut self) -> Result<()> {
        self.wire.flush(self.session.settings.idle_timeout().min(STALL_MAX)).await
    }
}

/// With its position in `request`, of which `text` is the slice that has `statement`.
fn located(error: Error, statement: &Statement, text: &str, request: &str) -> Error {
    let query = statement.query().filter(|_| error.position.is_some());
    let Some((query, start)) = query.and_then(|query| Some((query, text.rfind(&*query.text)?))) else {
        return error;
    };
    let start = start + (text.as_ptr().addr() - request.as_ptr().addr());
    error.in_request(&query.text, request[..start].chars().count())
}
