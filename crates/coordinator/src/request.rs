//! What a coordinator is asked, and what it answers.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use berth_catalog::{Edit, Pinned, Principal, Subject};
use berth_exec::Batches;
use berth_planner::Change;
use berth_types::{Table, Version};
use berth_writer::View;
use datafusion::common::ScalarValue;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::records::{Sender, WriteRecord};
use crate::{Charge, Settings, Site, Writing};

#[derive(Clone)]
pub struct Request {
    pub source: Source,
    pub mode: Mode,
    pub user: String,
    /// None for a user whom grants do not bind.
    pub caller: Option<Caller>,
    /// It counts only without a `caller`, since the catalog says what a role is.
    pub is_admin: bool,
    /// The session's `application_name`.
    pub application: String,
    pub settings: Settings,
    pub cancel: CancellationToken,
    /// When its session gives it up.
    pub deadline: Option<std::time::Instant>,
    /// The DDL that its transaction has yet to commit.
    pub edits: Vec<Edit>,
    /// What it reads in place of the newest version, under REPEATABLE READ.
    pub version: Option<Arc<Pinned>>,
    /// Whether it is the only statement of its transaction.
    pub is_alone: bool,
    /// If its rows are to be written: the words of the statement that come before `source`, if any.
    pub write: Option<String>,
    /// Whether a statement that writes needs its rows, as a load needs its list of files.
    pub serves_a_write: bool,
    pub site: Site,
}

impl Request {
    pub(crate) fn sender<'a>(&'a self, roles_group: Option<&'a str>) -> Sender<'a> {
        Sender {
            user: &self.user,
            role: self.role(),
            application: &self.application,
            resource_group: self.settings.resource_group.as_deref().or(roles_group),
            deadline: self.deadline,
        }
    }

    /// The words that the statement has before its source, and that.
    pub(crate) fn text(&self) -> [&str; 2] {
        let lead = match self.mode {
            Mode::Explain | Mode::Export => "EXPLAIN ",
            Mode::Run | Mode::Analyze => self.write.as_deref().unwrap_or_default(),
        };
        [lead, self.settings.files.as_ref().map_or(self.source.text(), |files| &files.shown)]
    }

    pub(crate) fn role(&self) -> Option<u32> {
        self.caller.as_ref()?.session_role
    }

    pub(crate) fn reader(&self) -> Subject<'_> {
        let principal = self.caller.as_ref().map(|caller| &caller.principal);
        let sender = (principal.is_some() || !self.is_admin).then(|| (self.user.as_str(), self.role()));
        Subject { principal, sender }
    }
}

/// A user who sees only their own queries and sessions.
#[derive(Debug, Clone, Copy)]
pub struct Viewer<'a> {
    pub name: &'a str,
    pub role: Option<u32>,
}

impl Viewer<'_> {
    /// What coordinators list records by. None lists all.
    pub fn name(viewer: Option<Viewer>) -> Option<String> {
        viewer.map(|viewer| viewer.name.to_owned())
    }

    /// Of the records with the viewer's name, some may be those of a role that was dropped.
    pub(crate) fn sees(viewer: Option<Viewer>, role: Option<u32>) -> bool {
        viewer.is_none_or(|viewer| viewer.role == role)
    }
}

/// A role of the catalog, as the sender of one statement.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Caller {
    pub principal: Principal,
    /// The id of the role that has logged in, which is another after SET ROLE. A user of the file has none.
    pub session_role: Option<u32>,
    pub is_admins_session: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Source {
    Sql {
        text: Arc<str>,
        parameters: Vec<ScalarValue>,
    },
    /// A fragmented plan, as JSON.
    Plan(Arc<str>),
}

impl Source {
    pub fn sql(text: &str) -> Source {
        Source::Sql { text: text.into(), parameters: Vec::new() }
    }

    pub fn text(&self) -> &str {
        match self {
            Source::Sql { text, .. } | Source::Plan(text) => text,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Run,
    Explain,
    Analyze,
    /// One row, with the query as a fragmented plan in JSON.
    Export,
}

/// Dropping it, or the future that makes it, frees all that the query holds.
pub struct Answer {
    pub schema: SchemaRef,
    pub batches: Batches,
    /// Notify it when the client takes rows of a batch that it has been given, or it will seem to have stopped reading.
    pub reading: Arc<Notify>,
    /// For the rows that the coordinator holds. Keep it for as long as `batches`.
    pub charge: Option<Charge>,
    /// What the rows mean, unless the statement is a query. Making the change is the caller's job.
    pub change: Option<Change>,
    /// What the statement read, if its change is to be checked against that.
    pub view: Option<View>,
    pub writing: Writing,
    /// Those that it read, at `version`.
    pub tables: Vec<Arc<Table>>,
    /// Those that it read by their own names, and not through a view.
    pub named: Vec<Arc<Table>>,
    pub version: Version,
    /// For the caller to end, if the request was a write.
    pub record: Option<WriteRecord>,
}
