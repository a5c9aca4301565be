//! The extended query protocol: Parse, Bind, Describe, Execute and Close.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_coordinator::Charge;
use berth_types::{Code, Result};
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete, PortalSuspended,
    TARGET_TYPE_BYTE_PORTAL, TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::EmptyQueryResponse;

use super::results::{Formats, row_tag};
use super::{Connection, Started};
use crate::COPIES_OF_A_REQUEST;
use crate::interrupt::Interrupt;
use crate::introspection::may_have_effects;
use crate::postgres::statements::NamedStatement;
use crate::rows::Rows;
use crate::session::{Block, Parameters, Prepared, charged_parameter};
use crate::sql::{Reads, Statement};

const PORTALS_MAX: usize = 1000;
const RUNNING_PORTALS_MAX: usize = 32;

struct Portal {
    named: Arc<NamedStatement>,
    formats: Formats,
    state: State,
    /// How many savepoints its transaction had made before it.
    savepoints_made: u64,
    /// For its name, formats and parameters.
    charge: Charge,
}

enum State {
    Bound(Parameters),
    /// A Describe has started it, and its timeout goes on into the Execute that follows.
    Described(Rows, Interrupt),
    Suspended(Rows),
    Done,
}

#[derive(Default)]
pub struct Portals(HashMap<String, Portal>);

impl Portals {
    pub fn remove(&mut self, name: &str) {
        self.0.remove(name);
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Those that came after the savepoint of this number, or all.
    pub fn close_after(&mut self, savepoint: Option<u64>) {
        self.0.retain(|_, portal| Some(portal.savepoints_made) <= savepoint);
    }

    pub fn any_running(&self) -> bool {
        self.running() > 0
    }

    fn running(&self) -> usize {
        self.0
            .values()
            .filter(|portal| matches!(portal.state, State::Described(..) | State::Suspended(_)))
            .count()
    }

    fn take(&mut self, name: &str) -> Result<Portal> {
        self.0
            .remove(name)
            .ok_or_else(|| Code::UndefinedCursor.error(format!("portal \"{name}\" does not exist")))
    }

    fn put(&mut self, name: String, portal: Portal) -> Result<()> {
        self.0.insert(name, portal);
        if self.0.len() > PORTALS_MAX || self.running() > RUNNING_PORTALS_MAX {
            return Err(Code::OutOfMemory.error("this session has too many open portals: close some"));
        }
        Ok(())
    }
}

impl Connection {
    pub async fn parse(&mut self, parse: Parse) -> Result<()> {
        // Only the tag of an INSERT waits to see what follows.
        if !self.session.has_unchecked_keys() {
            self.confirm();
        }
        let prepared = self.interrupt().guard(Prepared::new(&parse.query, &parse.type_oids)).await;
        let statement = prepared.as_ref().ok().and_then(|prepared| prepared.statement.as_ref());
        self.confirm_checked(self.must_check_keys_before(statement)).await?;
        let (prepared, name) = (prepared?, parse.name.unwrap_or_default());
        self.check_allowed(&prepared)?;
        let interrupt = self.interrupt();
        // Drivers take the name of a statement that they could not describe for free.
        if !name.is_empty() {
            self.wire.watch(interrupt.guard(prepared.check(&self.session))).await?;
        }
        let inserting = self.statements.insert(name.clone(), prepared, &self.session.quota);
        self.wire.watch(interrupt.guard(inserting)).await?;
        self.gathered.iter_mut().for_each(|gathered| gathered.note_parsed(&name));
        self.wire.send(ParseComplete::new());
        Ok(())
    }

    pub async fn bind(&mut self, bind: Bind) -> Result<()> {
        let name = bind.portal_name.unwrap_or_default();
        if !name.is_empty() && self.portals.0.contains_key(&name) {
            return Err(Code::DuplicateCursor.error(format!("portal \"{name}\" already exists")));
        }
        let named = self.statements.get(&bind.statement_name.unwrap_or_default())?;
        let prepared = &named.prepared;
        self.check_allowed(prepared)?;
        self.make_room_for(prepared).await?;
        self.registration.begins(&prepared.excerpt);
        let interrupt = self.interrupt();
        let types = self.wire.watch(interrupt.guard(prepared.parameter_types(&self.session))).await?;
        if bind.parameters.len() != types.len() {
            let (given, needed) = (bind.parameters.len(), types.len());
            return Err(Code::ProtocolViolation
                .error(format!("the statement needs {needed} parameters, not {given}")));
        }
        let formats = Formats(bind.parameter_format_codes);
        formats.check(types.len())?;
        let (quota, zone) = (&self.session.quota, self.session.settings.time_zone());
        let read = || {
            let mut charge = quota.charge(
                size_of::<Portal>() + name.len() + size_of_val(&bind.result_column_format_codes[..]),
            )?;
            let values = types.iter().zip(&bind.parameters).enumerate().map(|(index, (pg, bytes))| {
                let value = charged_parameter(pg, bytes.as_deref(), formats.form(index), zone, &mut charge);
                value.map_err(|error| error.at(format_args!("parameter ${}", index + 1)))
            });
            Ok((values.collect::<Result<_>>()?, charge))
        };
        let (values, charge) = self.wire.watch(interrupt.guard(quota.patiently(read))).await?;
        let (parameters, formats) = (prepared.with_values(values), Formats(bind.result_column_format_codes));
        let mut state = State::Bound(parameters);
        // Other statements may come before a named portal's Execute, and its rows are those of now. A query on system
        // tables is left for later, since it may have effects.
        if let (State::Bound(parameters), Some(statement @ Statement::Query(query))) =
            (&state, &prepared.statement)
            && !name.is_empty()
            && query.reads != Reads::SystemTables
            && let Started::Rows(rows) = self
                .start(statement, None, parameters, false, &interrupt)
                .await
                .map_err(|error| prepared.located(error))?
        {
            state = State::Suspended(rows);
        }
        let savepoints_made = self.session.savepoints_made();
        self.portals.put(name, Portal { named, formats, state, savepoints_made, charge })?;
        self.wire.send(BindComplete::new());
        Ok(())
    }

    pub async fn describe(&mut self, describe: Describe) -> Result<()> {
        let name = describe.name.unwrap_or_default();
        match describe.target_type {
            TARGET_TYPE_BYTE_STATEMENT => self.describe_statement(&name).await,
            TARGET_TYPE_BYTE_PORTAL => self.describe_portal(name).await,
            _ => Err(Code::ProtocolViolation.error("Describe must name a statement or a portal")),
        }
    }

    async fn describe_statement(&mut self, name: &str) -> Result<()> {
        let named = self.statements.get(name)?;
        let prepared = &named.prepared;
        self.check_allowed(prepared)?;
        self.make_room_for(prepared).await?;
        let interrupt = self.interrupt();
        let types = self.wire.watch(interrupt.guard(prepared.parameter_types(&self.session))).await?;
        let columns = self.wire.watch(interrupt.guard(prepared.columns(&self.session))).await?;
        self.wire.send(ParameterDescription::new(types.iter().map(|pg| pg.oid()).collect()));
        self.tell_columns(&named, columns, &Formats::default())
    }

    /// An Execute nearly always follows, so a query is started here instead of being planned twice, unless it
    /// would have an effect.
    async fn describe_portal(&mut self, name: String) -> Result<()> {
        if let Some(schema) = self.session.cursor_schema(&name) {
            return self.send_columns(&schema, &Formats::default());
        }
        let mut portal = self.portals.take(&name)?;
        self.make_room_for(&portal.named.prepared).await?;
        let interrupt = self.interrupt();
        if let (State::Bound(parameters), Some(statement @ Statement::Query(query))) =
            (&portal.state, &portal.named.prepared.statement)
            && !(query.reads == Reads::SystemTables && may_have_effects(&query.text))
            && let Started::Rows(rows) = self
                .start(statement, None, parameters, false, &interrupt)
                .await
                .map_err(|error| portal.named.prepared.located(error))?
        {
            portal.state = State::Described(rows, interrupt.clone());
        }
        let columns = match &portal.state {
            State::Described(rows, _) | State::Suspended(rows) => Some(rows.schema.clone()),
            _ => self.wire.watch(interrupt.guard(portal.named.prepared.columns(&self.session))).await?,
        };
        self.tell_columns(&portal.named, columns, &portal.formats)?;
        self.portals.put(name, portal)
    }

    fn tell_columns(
        &mut self,
        named: &NamedStatement,
        columns: Option<SchemaRef>,
        formats: &Formats,
    ) -> Result<()> {
        let Some(schema) = columns else {
            self.wire.send(NoData::new());
            return Ok(());
        };
        named.tell(&schema, &self.session.quota)?;
        self.send_columns(&schema, formats)
    }

    pub async fn execute(&mut self, execute: Execute) -> Result<()> {
        let name = execute.name.unwrap_or_default();
        let Portal { named, formats, mut state, savepoints_made, charge } = self.portals.take(&name)?;
        let Some(statement) = &named.prepared.statement else {
            self.wire.send(EmptyQueryResponse::new());
            return Ok(());
        };
        if self.session.block() == Block::Failed {
            self.session.check_allowed(statement)?;
        }
        if let State::Bound(parameters) = &mut state {
            self.make_room_for(&named.prepared).await?;
            if name.is_empty() && self.gather(&named, parameters).await? {
                self.session.end_execute(statement, &Interrupt::default()).await?;
                return self
                    .portals
                    .put(name, Portal { named, formats, state: State::Done, savepoints_made, charge });
            }
        }
        self.note_fetch(statement);
        if matches!(statement, Statement::LoadFiles(_)) && !self.wire.next_is_sync().await? {
            self.session.note_followed();
        }
        let ends_request = self.session.may_commit_early(statement) && self.wire.next_is_sync().await?;
        let mut interrupt = self.interrupt();
        let started = match state {
            State::Bound(parameters) => self
                .start(statement, Some(&named), &parameters, ends_request, &interrupt)
                .await
                .map_err(|error| named.prepared.located(error))?,
            State::Described(rows, earlier) => {
                interrupt = self.resume(earlier);
                Started::Rows(rows)
            }
            State::Suspended(rows) => Started::Rows(rows),
            State::Done if matches!(statement, Statement::Query(_)) => Started::Done(row_tag(statement, 0)),
            State::Done => {
                return Err(Code::InvalidStatement.error(format!("portal \"{name}\" has already run")));
            }
        };
        let (mut state, interrupt) = (State::Done, self.session.interrupt_after(interrupt));
        match started {
            Started::Done(tag) => self.unconfirmed = Some(tag),
            Started::Rows(mut rows) => {
                named.check_as_told(&rows.schema)?;
                let most = if execute.max_rows > 0 { execute.max_rows as u64 } else { u64::MAX };
                let sent = self.send_rows(&mut rows, &formats, most, &interrupt).await?;
                if sent < most {
                    self.unconfirmed = Some(row_tag(statement, sent));
                } else {
                    self.wire.send(PortalSuspended::new());
                    state = State::Suspended(rows);
                }
            }
        }
        self.session.end_execute(statement, &interrupt).await?;
        self.portals.put(name, Portal { named, formats, state, savepoints_made, charge })
    }

    pub fn close(&mut self, close: Close) -> Result<()> {
        let name = close.name.unwrap_or_default();
        match close.target_type {
            TARGET_TYPE_BYTE_STATEMENT => self.statements.remove(&name),
            TARGET_TYPE_BYTE_PORTAL => self.portals.remove(&name),
            _ => return Err(Code::ProtocolViolation.error("Close must name a statement or a portal")),
        }
        self.wire.send(CloseComplete::new());
        Ok(())
    }

    /// To run or describe a prepared statement copies its text, as if it had just been sent.
    async fn make_room_for(&mut self, prepared: &Prepared) -> Result<()> {
        let query = prepared.statement.as_ref().and_then(Statement::query);
        let bytes = (COPIES_OF_A_REQUEST - 1) * query.map_or(0, |query| query.text.len());
        if self.wire.make_room(bytes).is_ok() {
            return Ok(());
        }
        self.wire.patiently(&self.interrupt(), |wire| wire.make_room(bytes)).await
    }

    fn check_allowed(&self, prepared: &Prepared) -> Result<()> {
        prepared
            .statement
            .as_ref()
            .map_or(Ok(()), |statement| self.session.audited(self.session.check_allowed(statement)))
    }
}
