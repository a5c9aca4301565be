//! Statements. Those that hold a query keep its text as it is, for the planner.

mod access;
mod alter;
mod backups;
mod change;
mod copy;
mod create;
mod files;
mod indexes;
mod parse;
mod plain_insert;
mod policies;
mod query;
mod reader;
mod relations;
mod resource_groups;
mod schemas;
mod secrets;
mod settings;
mod snapshots;
mod views;

use berth_backup::{Location, Pruning, Selection};
use std::sync::Arc;
use std::time::Duration;

use berth_binder::parse::skim;
use berth_coordinator::Mode;
use berth_types::{Code, Error, Name, RelationKind, Result};
use berth_writer::{Alteration, TableSpec};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::copy::{Format, Load};
pub use access::{AccessStatement, RoleOptions, Target};
pub use copy::{quote, quote_table};
pub use create::set_option as set_table_option;
pub use files::{FileLoad, declared_types};
pub use plain_insert::{Cell, PlainInsert};
pub use policies::{Clauses, PolicyChange, PolicyStatement};
pub use secrets::{as_shown, has_secret};

/// A statement that is longer takes too long to parse on an I/O thread.
const SHORT_BYTES_MAX: usize = 16 << 10;
/// For the longer ones. Each takes a few tens of MiB to parse, which no quota is charged for.
static LONG_PARSES: Semaphore = Semaphore::const_new(2);
const PARSE_WAIT_MAX: Duration = Duration::from_secs(20);

#[derive(Debug, Clone)]
pub enum Statement {
    Query(Query),
    Change(Change),
    CreateTable {
        /// With its schema as it is written, and for CREATE TABLE AS with the names of its first columns.
        spec: Box<TableSpec>,
        if_not_exists: bool,
        rows_from: Option<Query>,
        /// Unless it says WITH NO DATA, for which the query has been given no rows.
        has_data: bool,
    },
    DropTables {
        kind: RelationKind,
        names: Vec<Name>,
        if_exists: bool,
        /// The views that read them go too.
        cascade: bool,
        /// They cannot be brought back.
        purge: bool,
    },
    Undrop {
        name: Name,
        new_name: Option<Name>,
    },
    Purge(Name),
    View(ViewStatement),
    Schema(SchemaStatement),
    AlterTable {
        /// What it must be, where the statement says so. ALTER TABLE takes views too.
        kind: Option<RelationKind>,
        name: Name,
        if_exists: bool,
        alterations: Vec<Alteration>,
    },
    Truncate(Vec<Name>),
    Lock {
        names: Vec<Name>,
        excludes_writes: bool,
    },
    Index(IndexStatement),
    CopyFrom {
        table: Name,
        columns: Vec<String>,
        format: Format,
        load: Load,
    },
    CopyTo {
        query: Query,
        format: Format,
    },
    LoadFiles(Box<FileLoad>),
    ExportFiles {
        query: Query,
        to: berth_types::FileCall,
    },
    Control(Control),
    /// With no value, back to the default.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    /// SET SESSION CHARACTERISTICS.
    SetDefaultModes(Modes),
    ResetAll,
    Show(String),
    Declare {
        cursor: String,
        query: Query,
        is_held: bool,
    },
    Fetch {
        cursor: String,
        rows: u64,
    },
    /// A FETCH whose rows are thrown away.
    Move {
        cursor: String,
        rows: u64,
    },
    /// With no name, all of them.
    Close(Option<String>),
    Deallocate(Option<String>),
    DiscardAll,
    /// Of all tables, if none is named.
    Vacuum(Vec<Name>),
    Access(AccessStatement),
    Snapshot(SnapshotStatement),
    Backup(Location, BackupStatement),
    Restore(Location, Selection),
    FinishUpgrade,
    /// It has nothing to do here, and gets this tag.
    Idle(&'static str),
    /// With the types of the first parameters, as they are written.
    Prepare {
        name: String,
        types: Vec<String>,
        sql: String,
    },
    /// Each argument is an expression's text.
    Execute {
        name: String,
        arguments: Vec<String>,
    },
    DiscardTemporary,
    DrainWorker(String),
    UndrainWorker(String),
    CancelQuery(String),
}

#[derive(Debug, Clone)]
pub enum IndexStatement {
    Create { name: Option<String>, if_not_exists: bool, table: Name, columns: Vec<String> },
    Drop { names: Vec<Name>, if_exists: bool },
}

#[derive(Debug, Clone)]
pub enum SnapshotStatement {
    Create {
        name: String,
        if_not_exists: bool,
    },
    Drop {
        name: String,
        if_exists: bool,
    },
    /// `snapshot` is a name or a time.
    Restore {
        table: Name,
        new_name: Option<Name>,
        snapshot: String,
    },
}

#[derive(Debug, Clone)]
pub enum BackupStatement {
    /// Of everything, if no table is named.
    Take {
        tables: Vec<Name>,
        verifies: bool,
    },
    List,
    Prune(Pruning),
}

#[derive(Debug, Clone)]
pub enum ViewStatement {
    /// `columns` are the names of its first ones.
    Create {
        name: Name,
        columns: Vec<String>,
        if_not_exists: bool,
        sql: String,
    },
    CreatePlain {
        name: Name,
        columns: Vec<String>,
        or_replace: bool,
        sql: String,
    },
    Refresh(Name),
}

#[derive(Debug, Clone)]
pub enum SchemaStatement {
    Create { name: String, if_not_exists: bool, owner: Option<String> },
    Drop { names: Vec<String>, if_exists: bool, cascade: bool },
    Comment { name: String, text: Option<String> },
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Control {
    Begin(Modes),
    SetModes(Modes),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

/// Of a transaction. `None` where the statement does not say.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Modes {
    pub read_only: Option<bool>,
    pub is_repeatable: Option<bool>,
}

/// An INSERT, UPDATE, DELETE, MERGE or SELECT FOR UPDATE.
#[derive(Debug, Clone)]
pub struct Change {
    pub query: Query,
    /// What PostgreSQL answers it with, before the count of rows.
    pub tag: &'static str,
    /// Whether it gives rows, as by a RETURNING clause.
    pub returns: bool,
    /// If it may be able to do without the planner.
    pub plain: Option<Arc<PlainInsert>>,
}

#[derive(Debug, Clone)]
pub struct Query {
    pub text: String,
    pub reads: Reads,
    pub mode: Mode,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reads {
    /// SQL over users' tables, or over none.
    Tables,
    /// The same, with functions such as `current_user`.
    TablesAndSession,
    /// SQL that computes the defaults which a table already has.
    StoredDefaults,
    /// SQL over `system`, `pg_catalog` and `information_schema`, which the frontend answers by itself.
    SystemTables,
    /// A fragmented plan, in JSON.
    Plan,
}

impl Statement {
    /// What the audit log says of it, if it is about the cluster as a whole. Only an admin may then run it.
    pub fn operation(&self) -> Option<String> {
        Some(match self {
            Statement::Backup(Location { address, .. }, statement) => match statement {
                BackupStatement::Take { .. } => format!("back up to {address}"),
                BackupStatement::List => format!("list the backups in {address}"),
                BackupStatement::Prune(_) => format!("prune the backups in {address}"),
            },
            Statement::Snapshot(SnapshotStatement::Create { name, .. }) => format!("create snapshot {name}"),
            Statement::Snapshot(SnapshotStatement::Drop { name, .. }) => format!("drop snapshot {name}"),
            Statement::Snapshot(SnapshotStatement::Restore { table, snapshot, .. }) => {
                format!("read table {table} from snapshot {snapshot}")
            }
            Statement::Restore(location, _) => format!("read a backup from {}", location.address),
            Statement::DrainWorker(name) => format!("drain worker {name}"),
            Statement::UndrainWorker(name) => format!("undrain worker {name}"),
            Statement::FinishUpgrade => "finish the upgrade".to_owned(),
            Statement::Vacuum(_) => "vacuum".to_owned(),
            _ => return None,
        })
    }

    /// Its name, if no rollback would undo it.
    pub fn outside_transactions(&self) -> Option<&'static str> {
        Some(match self {
            Statement::Backup(_, BackupStatement::Prune(_)) => "PRUNE BACKUPS",
            Statement::DiscardAll => "DISCARD ALL",
            Statement::DrainWorker(_) => "DRAIN WORKER",
            Statement::UndrainWorker(_) => "UNDRAIN WORKER",
            Statement::FinishUpgrade => "FINISH UPGRADE",
            Statement::LoadFiles(load) if load.ledger.is_some() => "COPY with RESUME",
            Statement::Snapshot(statement) if !self.edits_catalog() => statement.tag(),
            Statement::Vacuum(_) => "VACUUM",
            _ => return None,
        })
    }

    /// If so, it can fail only because another transaction changed the same rows first.
    pub fn may_change_rows(&self) -> bool {
        matches!(self, Statement::Change(_) | Statement::Execute { .. })
    }

    /// Whether it is DDL that may conflict, and that changes nothing of its session but the transaction's edits.
    pub fn edits_catalog(&self) -> bool {
        use Statement::{Access, AlterTable, DropTables, Index, Purge, Schema, Truncate, Undrop};
        matches!(
            self,
            AlterTable { .. }
                | Truncate(_)
                | DropTables { .. }
                | Undrop { .. }
                | Statement::Snapshot(SnapshotStatement::Restore { .. })
                | Purge(_)
                | Index(_)
                | Schema(_)
                | Access(_)
        )
    }

    /// What it takes as a plain INSERT, which is many times its text.
    pub fn cells_bytes(&self) -> usize {
        match self {
            Statement::Change(Change { plain: Some(insert), .. }) => insert.bytes(),
            _ => 0,
        }
    }

    /// The memory that it takes, roughly, if it was parsed from `text`.
    pub fn bytes(&self, text: &str) -> usize {
        /// Outside a query, each word may have become a name or a column of its own.
        const LEXEME_BYTES: usize = 128;
        text.len()
            + match self {
                Statement::Change(Change { plain: Some(insert), .. }) => text.len() + insert.bytes(),
                _ => {
                    let own = text.len() - self.query().map_or(0, |query| query.text.len().min(text.len()));
                    LEXEME_BYTES * skim::lexemes(text).take((own / 2).min(reader::TOKENS_MAX)).count()
                }
            }
    }

    /// The query that the statement's parameters belong to.
    pub fn query(&self) -> Option<&Query> {
        match self {
            Statement::Query(query)
            | Statement::Change(Change { query, .. })
            | Statement::CopyTo { query, .. }
            | Statement::ExportFiles { query, .. }
            | Statement::Declare { query, .. } => Some(query),
            Statement::CreateTable { rows_from, .. } => rows_from.as_ref(),
            _ => None,
        }
    }
}

fn parse(sql: &str) -> Result<Statement> {
    parse::parse(sql).map_err(|error| secrets::without_keys(error, sql))
}

/// Parses a long statement on a blocking thread, where it delays no other client.
pub async fn parse_off_thread(sql: &str) -> Result<Statement> {
    if sql.len() <= SHORT_BYTES_MAX {
        return parse(sql);
    }
    let busy = |_| Code::Busy.error("too many long statements are waiting to be parsed: try again");
    let permit =
        timeout(PARSE_WAIT_MAX, LONG_PARSES.acquire()).await.map_err(busy)?.map_err(Error::internal)?;
    let sql = sql.to_owned();
    let parse = move || {
        let _permit = permit;
        parse(&sql)
    };
    tokio::task::spawn_blocking(parse).await.map_err(Error::internal)?
}

/// None if the text is empty.
pub async fn parse_one(sql: &str) -> Result<Option<Statement>> {
    let mut statements = skim::statements(sql);
    match (statements.next(), statements.next()) {
        (None, _) => Ok(None),
        (Some(only), None) => parse_off_thread(only).await.map(Some),
        _ => Err(Code::Syntax.error("cannot insert multiple commands into a prepared statement")),
    }
}

/// As in PostgreSQL, a request that cannot be parsed commits nothing. Only what follows a COMMIT needs parsing ahead for that.
pub async fn check_syntax_after_commit(request: &str) -> Result<()> {
    let commits = |sql: &&str| ["commit", "end"].iter().any(|verb| skim::starts_with(sql, verb));
    for sql in skim::statements(request).skip_while(|sql| !commits(sql)).skip(1) {
        if let Some(query) = parse_off_thread(sql).await?.query()
            && query.reads != Reads::Plan
            && !relations::is_long(&query.text)
        {
            berth_binder::parse::with_statement(&query.text, |_| Ok(()))?;
        }
        tokio::task::yield_now().await;
    }
    Ok(())
}
