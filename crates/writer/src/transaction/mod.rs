//! Rows and DDL for any number of tables that become one version, or none.
//!
//! A new table is put in the catalog at once, as a draft that only this transaction can name. The edits that publish
//! drafts and drop tables wait here, and reach the catalog in the same change as the rows.
//!
//! A *blind* change, such as an upsert, applies to whichever version the commit follows. One that was computed from
//! rows is a delete of their keys, and perhaps an append. It names the [`View`] that it read, and the commit fails if
//! another has written one of those keys since. All else that it relies on is a [`Premise`].

mod blind;
mod ending;
mod fills;
mod labels;
mod own_keys;
mod partitions;
mod readouts;
mod rollback;
mod statement;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use berth_catalog::{AccessEdit, Change, Edit, Object, Pinned, Premise, SchemaEdit, Snapshot, Writes};
use berth_types::{Code, CommitId, Error, Result, Table, TableId, Version};

pub use self::readouts::CopyCheck;
pub use self::rollback::Savepoint;
use crate::commit::Conditions;
use crate::definition::Definition;
use crate::effects::no_deletes;
use crate::ids::{OpenCommit, nothing_committed};
use crate::load::{BulkLoad, SMALL_BYTES_MAX, TendedLoad};
use crate::rows::{Rows, filled_columns};
use crate::savepoints::{Rollback, Savepoints};
use crate::{Context, Imported, TableSpec, View, Writer};

/// Dropping it aborts it.
pub struct Transaction {
    writer: Writer,
    edits: Vec<Edit>,
    conditions: Conditions,
    labelled: labels::Labelled,
    is_loading: bool,
    /// What it has done to lasting tables, other than while it `is_loading`.
    by_sql: Vec<(TableId, Writes)>,
    fills: fills::Fills,
    /// The commit that had its label.
    repeats: Option<Version>,
    /// Counts its views: the deletes that are computed from one come before all rows that are added after it.
    statement: u32,
    /// Its drafts last for as long as this is open.
    owner: Option<OpenCommit>,
    /// The first appends, up to [`SMALL_BYTES_MAX`] together. They are kept after a bulk load has taken over, so that
    /// the transaction can roll back to a savepoint among them.
    first_rows: Vec<(Arc<Table>, Rows)>,
    first_bytes: usize,
    spare_rows: blind::SpareRows,
    state: State,
    appends: usize,
    /// Each table, with the value of `appends` just after its last append.
    written: BTreeMap<TableId, (Arc<Table>, usize)>,
    own_keys: own_keys::OwnKeys,
    savepoints: Savepoints,
    /// Its load makes it before anything else.
    rollback: Option<Rollback>,
    /// How many of the appends a private head may have, and the branch of those heads.
    linked_appends: usize,
    branch: u32,
    /// Some of its last rows are missing, so it must not go on until they are rolled back.
    failure: Option<Error>,
    /// The tables whose changes it has left out, as a repeat.
    skipped: Vec<TableId>,
}

enum State {
    /// All of its rows are in `first_rows`, and only there.
    Small,
    /// It has grown, or has read its own changes.
    Loading(TendedLoad),
}

impl Transaction {
    pub(crate) fn new(writer: Writer) -> Transaction {
        Transaction {
            writer,
            edits: Vec::new(),
            conditions: Conditions::default(),
            labelled: Default::default(),
            is_loading: false,
            by_sql: Vec::new(),
            fills: Default::default(),
            repeats: None,
            statement: 0,
            owner: None,
            first_rows: Vec::new(),
            first_bytes: 0,
            spare_rows: Vec::new(),
            state: State::Small,
            appends: 0,
            written: BTreeMap::new(),
            own_keys: Default::default(),
            savepoints: Savepoints::default(),
            rollback: None,
            linked_appends: 0,
            branch: 0,
            failure: None,
            skipped: Vec::new(),
        }
    }

    pub(crate) fn context(&self) -> &Arc<Context> {
        &self.writer.context
    }

    /// Its DDL so far, for [`berth_catalog::Snapshot::as_edited`].
    pub fn edits(&self) -> &[Edit] {
        &self.edits
    }

    /// Of the rows that it keeps outside the loads' memory.
    pub fn kept_bytes(&self) -> usize {
        let of_load = match &self.state {
            State::Loading(tended) => tended.load.try_lock().map_or(0, |load| load.kept_bytes()),
            State::Small => 0,
        };
        // Rows that came one by one take more than they count, for the schema of each.
        2 * self.first_bytes + self.own_keys.bytes + of_load
    }

    /// The tables that it has added rows to, and not dropped since.
    pub fn written(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.written.values().map(|(table, _)| table).filter(|table| !self.has_dropped(table.id))
    }

    fn has_dropped(&self, id: TableId) -> bool {
        let is_dropped = |edit: &Edit| match edit {
            Edit::Drop(dropped) if *dropped == id => Some(true),
            Edit::Undrop(table) if table.id == id => Some(false),
            _ => None,
        };
        self.edits.iter().rev().find_map(is_dropped).unwrap_or(false)
    }

    /// Whether the table is in the recycle bin for everybody else.
    fn has_brought_back(&self, id: TableId) -> bool {
        let mut before_drop = self.edits.iter().take_while(|edit| **edit != Edit::Drop(id));
        before_drop.any(|edit| matches!(edit, Edit::Undrop(table) if table.id == id))
    }

    /// The commit fails unless these hold in the version that it follows.
    pub fn rely_on(&mut self, premises: impl IntoIterator<Item = Premise>) {
        self.conditions.premises.extend(premises);
    }

    /// See [`Premise::of_reads`].
    pub fn rely_on_reads(&mut self, first_read: impl Fn(&Table) -> Option<Version>) {
        self.rely_on(Premise::of_reads(&self.conditions.premises, first_read));
    }

    /// Lets its DDL so far take away the rows that others commit first.
    pub fn follow_other_writers(&mut self) {
        self.conditions.premises.retain(|premise| !matches!(premise, Premise::Unwritten { .. }));
    }

    /// Fails unless its author may still make its edits, and they still mean the same roles and schemas.
    pub fn check_rights(&self, committed: &Snapshot) -> Result<()> {
        self.check(committed, Premise::is_about_rights)
    }

    fn check(&self, committed: &Snapshot, is_due: fn(&Premise) -> bool) -> Result<()> {
        self.conditions
            .premises
            .iter()
            .filter(|it| is_due(it))
            .try_for_each(|premise| premise.check(committed))
    }

    /// Whether a commit is known to have had its label.
    pub fn is_repeat(&self) -> bool {
        self.repeats.is_some()
    }

    pub fn has_label(&self) -> bool {
        self.labelled.label.is_some()
    }

    /// Whether it repeats a committed label, and so leaves the change out. It cannot read the table from then on.
    pub fn skips_change_of(&mut self, table: TableId) -> bool {
        self.note_target(table);
        if self.repeats.is_some() && !self.skipped.contains(&table) {
            self.skipped.push(table);
        }
        self.repeats.is_some()
    }

    /// A repeat has none of its own rows to read: they would clash with the keys of its first try.
    pub fn check_readable(&self, is_read: impl Fn(TableId) -> bool) -> Result<()> {
        if self.repeats.is_some() && self.written.keys().chain(&self.skipped).copied().any(is_read) {
            return Err(Code::Unsupported.error(
                "reading a table that this transaction has changed is not supported, since it repeats a committed \
                 label: the load is done and the transaction would change nothing, so ROLLBACK first",
            ));
        }
        Ok(())
    }

    /// Returns notices for the client too. An error, or dropping the future, leaves the transaction as it was.
    pub async fn create_table(&mut self, spec: &TableSpec) -> Result<(Arc<Table>, Vec<String>)> {
        self.publish_draft(|view| spec.define(view)).await
    }

    /// Puts an empty table with the same definition and buckets in the place of `old`, as this transaction sees it.
    pub async fn truncate(&mut self, old: Arc<Table>) -> Result<()> {
        let empty = |view: &Snapshot| {
            view.check_definition(&old)?;
            let table = Table { id: view.next_table, ..Table::clone(&old) };
            let creator = view.charged_for(&old).map(str::to_owned);
            Ok(Definition { table, group: None, creator, notices: Vec::new() })
        };
        let (new, _) = self.draft(empty).await?;
        self.replace(old, new.id);
        Ok(())
    }

    /// Puts a draft in the place of `old`, with its owner and grants.
    pub(crate) fn replace(&mut self, old: Arc<Table>, new: TableId) {
        self.edits.extend([Edit::Replace { old: old.clone(), new }, Edit::Drop(old.id), Edit::Publish(new)]);
    }

    /// Drafts a table with the very definition of `like`, which may be another cluster's, on this cluster's workers. The
    /// caller adds its [`Edit::Publish`].
    pub async fn draft_like(
        &mut self,
        like: &Table,
        colocate_with: Option<String>,
        replicas: u32,
    ) -> Result<(Arc<Table>, Vec<String>)> {
        self.draft(|view| TableSpec::define_like(like, colocate_with.clone(), replicas, view)).await
    }

    /// Fills a table that it has just made. `stage` has a majority of each bucket's voters stage the rows under the
    /// commit id that it is given. No move that is planned meanwhile ends before the transaction does.
    pub async fn import(
        &mut self,
        table: &Arc<Table>,
        stage: impl AsyncFnOnce(CommitId) -> Result<Imported>,
    ) -> Result<()> {
        self.appends += 1;
        self.written.insert(table.id, (table.clone(), self.appends));
        self.own_keys.give_up(table.id);
        self.with_load(async |load| load.import(table.id, stage).await).await
    }

    async fn publish_draft(
        &mut self,
        define: impl Fn(&Snapshot) -> Result<Definition>,
    ) -> Result<(Arc<Table>, Vec<String>)> {
        let (table, notices) = self.draft(define).await?;
        self.edits.push(Edit::Publish(table.id));
        Ok((table, notices))
    }

    /// `define` is given the newest version, with this transaction's edits.
    pub(crate) async fn draft(
        &mut self,
        define: impl Fn(&Snapshot) -> Result<Definition>,
    ) -> Result<(Arc<Table>, Vec<String>)> {
        let context = &self.writer.context;
        let owner = match &self.owner {
            Some(owner) => owner.id,
            None => self.owner.insert(context.ids.open_lasting().await?).id,
        };
        let mut created = None;
        let draft = context.catalog.change(|snapshot| {
            let view = Arc::new(snapshot.clone()).as_edited(&self.edits)?;
            let Definition { table, group, creator, notices } = define(&view)?;
            created = Some((Arc::new(table.clone()), notices));
            Ok(Some(Change::Draft { table, group, owner, creator }))
        });
        draft.await.map_err(nothing_committed)?;
        Ok(created.expect("a change was decided on"))
    }

    /// If another transaction takes this new table's name first, the commit goes on without the table, unless this
    /// transaction has used it: each such statement would have missed the other's table.
    pub fn make_optional(&mut self, id: TableId) {
        self.conditions.optional_drafts.insert(id);
    }

    /// A statement has read the table, so that is [optional](Self::make_optional) no longer.
    pub fn note_read(&mut self, id: TableId) {
        self.conditions.optional_drafts.remove(&id);
    }

    /// For an edit that needs nothing else of the transaction.
    pub fn edit(&mut self, edit: Edit) {
        self.edits.push(edit);
    }

    /// Has the table's drop, which must follow, put it in the recycle bin. If this transaction made it, it is there only
    /// until the commit.
    pub fn recycle(&mut self, table: TableId) {
        // The commit fills in its own time.
        self.edits.push(Edit::Recycle { table, unix_s: 0 });
    }

    pub fn edit_schema(&mut self, name: &str, edit: SchemaEdit) {
        self.edits.push(Edit::Schema { name: name.to_owned(), edit });
    }

    pub fn drop_table(&mut self, id: TableId) {
        self.edits.push(Edit::Drop(id));
    }

    /// `before` is the table as this transaction sees it. The commit fails if another has altered it meanwhile.
    pub fn alter_table(&mut self, before: Arc<Table>, after: Arc<Table>) {
        self.edits.push(Edit::Alter { before, after });
    }

    /// Makes one of its last two edits, if the last only changes comments of the table that the other alters. Each has
    /// the whole definition, and tools comment on every column. `savepoint` is its last.
    pub fn merge_comments(&mut self, savepoint: Option<&Savepoint>) {
        let unsaved = &mut self.edits[savepoint.map_or(0, |savepoint| savepoint.edits)..];
        let [.., Edit::Alter { after: merged, .. }, Edit::Alter { before, after }] = unsaved else { return };
        let (comment, column_comments) = (after.comment.clone(), after.column_comments.clone());
        if merged == before && **after == (Table { comment, column_comments, ..Table::clone(before) }) {
            *merged = after.clone();
            self.edits.pop();
        }
    }

    /// The commit fails if another changes the table's rows after `since`.
    pub fn lock_table(&mut self, table: TableId, since: Version) {
        self.conditions.optional_drafts.remove(&table);
        // Nobody else can write to one that only this transaction sees.
        if !self.edits.contains(&Edit::Publish(table)) && !self.has_brought_back(table) {
            self.edits.push(Edit::Unchanged { table, since });
        }
    }

    /// `rows` have the table's column types. A key that is live already fails the next view, or the commit.
    ///
    /// This and the other writes wait while earlier rows are being stored. After an error, or if the future is dropped,
    /// the transaction can only be dropped or rolled back to a savepoint.
    pub async fn append(&mut self, table: &Arc<Table>, rows: RecordBatch) -> Result<()> {
        self.prepare_for(table, filled_columns(&rows))?;
        self.write(table, Rows::appended(table, self.statement, &rows)?).await
    }

    /// Each row replaces the one with its key, unless [`Table::version_by`] says that it is late. `table` is as it was
    /// committed. It is a conflict if its columns change before this commits, since the rows would overwrite a new one.
    pub async fn upsert(&mut self, table: &Arc<Table>, rows: RecordBatch) -> Result<()> {
        self.rely_on_columns(table);
        let deletes = no_deletes(&rows);
        self.feed(table, rows, deletes).await
    }

    /// Upserts `rows` in order, except that those marked in `deletes` delete their keys.
    pub async fn feed(&mut self, table: &Arc<Table>, rows: RecordBatch, deletes: BooleanArray) -> Result<()> {
        self.prepare_for(table, filled_columns(&rows))?;
        self.write(table, Rows::fed(table, self.statement, &rows, deletes)?).await
    }

    /// `keys` have the columns of [`Table::identity`], and were found in `read`, which is the newest view. A primary key
    /// may be absent from it. It is a conflict if another commit after that view writes one of them.
    pub async fn delete(&mut self, table: &Arc<Table>, keys: RecordBatch, read: &View) -> Result<()> {
        self.prepare_for(table, Vec::new())?;
        let read = self.prepare_to_delete(table, read)?;
        self.write(table, Rows::deleted(table, self.statement, &keys, Some(read))?).await
    }

    fn rely_on_columns(&mut self, table: &Arc<Table>) {
        let premise = Premise::Columns(table.clone());
        if !self.conditions.premises.contains(&premise) {
            self.conditions.premises.push(premise);
        }
    }

    /// Notes what a write relies on, whose new rows have values in the `filled` columns.
    fn prepare_for(&mut self, table: &Arc<Table>, mut filled: Vec<usize>) -> Result<()> {
        if self.has_brought_back(table.id) {
            return Err(Code::Unsupported.error(format!(
                "changing rows of \"{}\" in the transaction that brings it back is not supported: COMMIT first",
                table.name
            )));
        }
        let redefines = |edit: &Edit| match edit {
            Edit::Publish(id) => *id == table.id,
            Edit::Alter { after, .. } | Edit::Undrop(after) => after.id == table.id,
            _ => false,
        };
        // Such an edit fails if another has changed the definition at all.
        if self.edits.iter().any(redefines) {
            return Ok(());
        }
        let (mut is_known, mut is_named) = (false, false);
        for premise in &mut self.conditions.premises {
            match premise {
                Premise::Rows { table: known, filled: noted } if known == table => {
                    is_known = true;
                    filled.retain(|at| noted.binary_search(at).is_err());
                }
                Premise::Named(id, name) if *id == table.id => {
                    is_named = true;
                    name.clone_from(&table.name);
                }
                _ => {}
            }
        }
        self.rely_on(
            (!is_known || !filled.is_empty()).then(|| Premise::Rows { table: table.clone(), filled }),
        );
        self.rely_on((!is_named).then(|| Premise::Named(table.id, table.name.clone())));
        Ok(())
    }

    /// Begins a statement, which reads `base` and all that this transaction has done so far. Fails as the commit would
    /// right after `base`, for a duplicate key or a conflict.
    pub async fn view(&mut self, base: Arc<Pinned>) -> Result<View> {
        let mut view = self.view_without_own_rows(base)?;
        if self.appends > 0 && self.repeats.is_none() {
            self.with_load(async |load| load.enter_all().await).await?;
            self.linked_appends = self.appends;
            // Links that fail lose no rows, so a rollback to a savepoint can still go on from here.
            let State::Loading(tended) = &self.state else { unreachable!("its load has just been used") };
            let mut load = tended.load.lock().await;
            view._open = Some(load.overlay(view.base.snapshot(), Arc::make_mut(&mut view.snapshot)).await?);
        }
        Ok(view)
    }

    /// The same for a statement that reads no table that this transaction has written. It costs the workers nothing.
    pub fn view_without_own_rows(&mut self, base: Arc<Pinned>) -> Result<View> {
        self.statement += 1;
        // A first try that has won meanwhile has this one's keys, which is no error.
        self.repeats = self.repeats.or_else(|| base.committed_as(self.labelled.label?));
        if self.repeats.is_none() {
            self.check(&base, Premise::is_about_rows)?;
        }
        let snapshot = base.snapshot().as_edited(&self.edits)?;
        Ok(View { base, snapshot, statement: self.statement, _open: None })
    }

    async fn write(&mut self, table: &Arc<Table>, rows: Rows) -> Result<()> {
        if rows.is_empty() || self.skips_change_of(table.id) {
            return Ok(());
        }
        self.note_writes(table, rows.writes());
        let is_among_first = self.is_small() && self.first_bytes + rows.bytes() <= SMALL_BYTES_MAX;
        self.appends += 1;
        self.written.insert(table.id, (table.clone(), self.appends));
        self.own_keys.note(table.id, &rows);
        if !is_among_first {
            return self.load_rows(table, rows).await;
        }
        if !matches!(self.state, State::Small) {
            let rows = rows.clone();
            self.with_load(async |load| load.append(rows).await).await?;
        }
        self.first_bytes += rows.bytes();
        self.first_rows.push((table.clone(), rows));
        Ok(())
    }

    /// Leaves the transaction failed unless `work` succeeds.
    async fn with_load<T>(&mut self, work: impl AsyncFnOnce(&mut BulkLoad) -> Result<T>) -> Result<T> {
        self.failure.clone().map_or(Ok(()), Err)?;
        self.failure = Some(Code::Cancelled.error("the transaction was interrupted; nothing was committed"));
        let (load, backlog) = match &self.state {
            State::Loading(tended) => (tended.load.clone(), Rows::default()),
            State::Small => {
                let tended = TendedLoad::new(self.writer.context.clone(), self.savepoints.clone());
                let load = tended.load.clone();
                self.state = State::Loading(tended);
                (load, self.small_rows())
            }
        };
        let working = async {
            let mut load = load.lock_owned().await;
            if let Some(rollback) = &self.rollback {
                load.roll_back(rollback).await?;
            }
            self.rollback = None;
            if !backlog.is_empty() {
                load.append(backlog).await?;
            }
            work(&mut load).await
        };
        let outcome = working.await;
        self.failure = outcome.as_ref().err().cloned();
        outcome
    }

    /// Whether `first_rows` are all of its rows.
    fn is_small(&self) -> bool {
        self.first_rows.len() == self.appends
    }

    fn small_rows(&self) -> Rows {
        let mut all = Rows::default();
        self.first_rows.iter().for_each(|(_, rows)| all.extend(rows.clone()));
        all
    }

    /// Decides which of its new tables the commit may go without, and keeps those that it dropped out of the bin.
    fn settle_drafts(&mut self) {
        let (optional, mut unkept) = (&mut self.conditions.optional_drafts, BTreeSet::new());
        optional.retain(|id| !self.written.contains_key(id));
        // To its user, a table that was truncated is no new one.
        let mut successors = BTreeSet::new();
        for edit in &self.edits {
            match edit {
                Edit::Replace { old, new } if !unkept.contains(&old.id) => _ = successors.insert(*new),
                Edit::Publish(id) if !successors.contains(id) => _ = unkept.insert(*id),
                Edit::Undrop(table) => _ = unkept.remove(&table.id),
                Edit::Drop(id)
                | Edit::Unchanged { table: id, .. }
                | Edit::Access(
                    AccessEdit::Grant { object: Object::Table(id), .. }
                    | AccessEdit::GrantOnColumns { table: id, .. }
                    | AccessEdit::RowSecurity { table: id, .. }
                    | AccessEdit::Policy { table: id, .. }
                    | AccessEdit::Restore { object: Object::Table(id), .. }
                    | AccessEdit::Owner { object: Object::Table(id), .. },
                ) => _ = optional.remove(id),
                _ => {}
            }
        }
        self.edits.retain(|edit| !matches!(edit, Edit::Recycle { table, .. } if unkept.contains(table)));
        self.rely_on(Premise::of_drops(&self.conditions.premises, &self.edits));
    }
}
