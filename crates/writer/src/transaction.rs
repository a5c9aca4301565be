//! Rows and DDL for any number of tables that become one version, or none.
//!
//! A new table is put in the catalog at once, as a draft that only this transaction can name. The edits that publish
//! drafts and drop tables wait here, and reach the catalog in the same change as the rows.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;

use arrow::array::RecordBatch;
use berth_catalog::{Change, Edit};
use berth_types::{Code, Error, Result, Table, TableId, Version};

use crate::definition::Definition;
use crate::ids::{OpenCommit, nothing_committed};
use crate::load::{BulkLoad, SMALL_BYTES_MAX};
use crate::rows::Rows;
use crate::runner::{self, Contents};
use crate::{TableSpec, Writer, group_commit, witnesses};

/// Dropping it aborts it.
pub struct Transaction {
    writer: Writer,
    edits: Vec<Edit>,
    /// The drafts that were made with IF NOT EXISTS.
    optional_drafts: BTreeSet<TableId>,
    /// Its drafts last for as long as this is open.
    owner: Option<OpenCommit>,
    /// The first appends, up to [`SMALL_BYTES_MAX`] together. They are kept after a bulk load has taken over, so that
    /// the transaction can roll back to a savepoint among them.
    first_rows: Vec<(Arc<Table>, Rows)>,
    state: State,
    appends: usize,
    /// Each table, with the value of `appends` just after its last append.
    written: BTreeMap<TableId, (Arc<Table>, usize)>,
}

enum State {
    /// All of its rows are in `first_rows`.
    Small {
        bytes: usize,
    },
    Large(Box<BulkLoad>),
    /// Some of its rows are missing, so it must never commit.
    Failed(Error),
}

/// How far a transaction had come.
#[derive(Debug, Clone, Copy)]
pub struct Savepoint {
    edits: usize,
    appends: usize,
}

impl Transaction {
    pub(crate) fn new(writer: Writer) -> Transaction {
        Transaction {
            writer,
            edits: Vec::new(),
            optional_drafts: BTreeSet::new(),
            owner: None,
            first_rows: Vec::new(),
            state: State::Small { bytes: 0 },
            appends: 0,
            written: BTreeMap::new(),
        }
    }

    /// Its DDL so far, for [`berth_catalog::Snapshot::as_edited`].
    pub fn edits(&self) -> &[Edit] {
        &self.edits
    }

    /// The tables that it has added rows to, and not dropped since.
    pub fn written(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.written
            .values()
            .map(|(table, _)| table)
            .filter(|table| !self.edits.contains(&Edit::Drop(table.id)))
    }

    /// Returns notices for the client too. An error, or dropping the future, leaves the transaction as it was.
    pub async fn create_table(&mut self, spec: &TableSpec) -> Result<(Arc<Table>, Vec<String>)> {
        let context = &self.writer.context;
        let owner = match &self.owner {
            Some(owner) => owner.id,
            None => self.owner.insert(context.ids.open().await?).id,
        };
        let mut created = None;
        let draft = context.catalog.change(|snapshot| {
            let view = Arc::new(snapshot.clone()).as_edited(&self.edits)?;
            let Definition { table, group, notices } = spec.define(&view)?;
            created = Some((Arc::new(table.clone()), notices));
            Ok(Some(Change::Draft { table, group, owner }))
        });
        let version = draft.await.map_err(nothing_committed)?.expect("a change was decided on");
        // Before workers store rows under the table's id, which an old copy of the catalog would give out again.
        witnesses::tell(context, version).await.map_err(|_| {
            Code::Unavailable.error("too few workers are running to create a table; see system.workers")
        })?;
        let (table, notices) = created.expect("a change was decided on");
        self.edits.push(Edit::Publish(table.id));
        Ok((table, notices))
    }

    /// If another transaction takes this new table's name first, the commit goes on without the table, unless this
    /// transaction has added rows to it.
    pub fn make_optional(&mut self, id: TableId) {
        self.optional_drafts.insert(id);
    }

    pub fn drop_table(&mut self, id: TableId) {
        self.edits.push(Edit::Drop(id));
    }

    /// `before` is the table as this transaction sees it. The commit fails if another has altered it meanwhile.
    pub fn alter_table(&mut self, before: Arc<Table>, after: Arc<Table>) {
        self.edits.push(Edit::Alter { before, after });
    }

    /// The commit fails if another changes the table's rows after `since`.
    pub fn lock_table(&mut self, table: TableId, since: Version) {
        self.edits.push(Edit::Unchanged { table, since });
    }

    /// `batch` has the table's column types. Waits while earlier rows are being stored. After an error, or
    /// if the future is dropped, the transaction can only be dropped or rolled back to a savepoint.
    pub async fn append(&mut self, table: &Arc<Table>, batch: RecordBatch) -> Result<()> {
        let rows = Rows::checked(table, batch)?;
        if rows.is_empty() {
            return Ok(());
        }
        self.appends += 1;
        self.written.insert(table.id, (table.clone(), self.appends));
        let interrupted =
            State::Failed(Code::Cancelled.error("the transaction was interrupted; nothing was committed"));
        let state = std::mem::replace(&mut self.state, interrupted);
        let appended = self.appended(state, table, rows).await;
        let outcome = appended.as_ref().map(drop).map_err(Error::clone);
        self.state = appended.unwrap_or_else(State::Failed);
        outcome
    }

    async fn appended(&mut self, state: State, table: &Arc<Table>, rows: Rows) -> Result<State> {
        let (mut load, rows) = match state {
            State::Small { bytes } if bytes + rows.bytes() <= SMALL_BYTES_MAX => {
                let bytes = bytes + rows.bytes();
                self.first_rows.push((table.clone(), rows));
                return Ok(State::Small { bytes });
            }
            State::Small { .. } => {
                let mut all = self.small_rows();
                all.extend(rows);
                (Box::new(BulkLoad::new(self.writer.context.clone())), all)
            }
            State::Large(load) => (load, rows),
            State::Failed(error) => return Err(error),
        };
        load.append(rows).await?;
        Ok(State::Large(load))
    }

    fn small_rows(&self) -> Rows {
        let mut all = Rows::default();
        self.first_rows.iter().for_each(|(_, rows)| all.extend(rows.clone()));
        all
    }

    pub fn savepoint(&self) -> Savepoint {
        Savepoint { edits: self.edits.len(), appends: self.appends }
    }

    /// An error leaves the transaction as it was.
    pub fn roll_back_to(&mut self, savepoint: Savepoint) -> Result<()> {
        if savepoint.appends <= self.first_rows.len() {
            self.first_rows.truncate(savepoint.appends);
            self.state = State::Small { bytes: self.first_rows.iter().map(|(_, rows)| rows.bytes()).sum() };
            let tables = self.first_rows.iter().map(|(table, _)| table);
            self.written = tables.zip(1..).map(|(table, count)| (table.id, (table.clone(), count))).collect();
        } else {
            // A load mixes a table's rows by bucket. Those of a draft that is never published go with the draft.
            let undone = &self.edits[savepoint.edits..];
            let mut later = self.written.values().filter(|(_, appends)| *appends > savepoint.appends);
            if let Some((table, _)) = later.find(|(table, _)| !undone.contains(&Edit::Publish(table.id))) {
                return Err(Code::Unsupported.error(format!(
                    "undoing only some of the rows for \"{}\" is not supported in a transaction that had written over \
                     1 MiB by the savepoint: ROLLBACK all of it",
                    table.name
                )));
            }
            if let State::Failed(error) = &self.state {
                return Err(error.clone());
            }
            self.written.retain(|_, (_, appends)| *appends <= savepoint.appends);
        }
        self.appends = savepoint.appends;
        self.edits.truncate(savepoint.edits);
        Ok(())
    }

    /// Fails with the error of `interrupt` if that comes before the commit has reached the catalog. After any error
    /// but [`Code::OutcomeUnknown`], nothing was committed. If the future is dropped, the commit may go on.
    pub async fn commit(mut self, interrupt: impl Future<Output = Error>) -> Result<Version> {
        self.optional_drafts.retain(|id| !self.written.contains_key(id));
        let context = &self.writer.context;
        match self.state {
            State::Small { bytes: 0 } if self.edits.is_empty() => Ok(context.catalog.cached().version),
            State::Small { .. } if self.edits.is_empty() => {
                group_commit::join(&self.writer.small_commits, self.small_rows(), interrupt).await
            }
            // By itself, since an edit that is refused would fail a whole group.
            State::Small { .. } => {
                let contents = Contents {
                    rest: self.small_rows(),
                    edits: self.edits,
                    optional_drafts: self.optional_drafts,
                    ..Contents::default()
                };
                runner::commit(context, ready(Ok(contents)), interrupt).await
            }
            State::Large(load) => load.commit(self.edits, self.optional_drafts, interrupt).await,
            State::Failed(error) => Err(error),
        }
    }
}
