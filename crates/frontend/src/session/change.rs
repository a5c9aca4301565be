//! INSERT, UPDATE, DELETE and MERGE. The rows of a small one's query stream to the transaction's writer. Those of a large
//! one stay on the workers, and the transaction gets receipts.

pub(super) mod copied_deletes;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use berth_coordinator::{Answer, Charge, Site, Writing, lost_the_rest};
use berth_sql::storing::{Form, Target, digest_of_changes, stored_column};
use berth_types::{Changes, Code, Column, Error, Result, Table, batch_bytes};
use berth_writer::{Effects, Receipt, Relayed, View};
use datafusion::scalar::ScalarValue;
use tokio_util::sync::CancellationToken;

use self::copied_deletes::Sources;
use super::{Outcome, Parameters, Session};
use crate::rows::Rows;
use crate::sql::{Change, Statement};

/// A statement that changes more is unlikely to be one of many that all want the same rows.
const CONTENDED_ROWS_MAX: u64 = 100;
/// The statement itself may be what kills the workers.
pub(super) const RERUNS_AFTER_LOSS_MAX: u32 = 3;
/// A write that was taken for small starts again on the workers, once so much of it has come here.
const TENTATIVE_BYTES_MAX: usize = 8 << 20;

/// What has been written of a statement.
pub(super) struct Written {
    pub count: u64,
    /// For what workers have staged of it.
    pub receipt: Receipt,
    first_key: Option<u64>,
    /// Held until the statement has ended, since it may yet fail or be run again.
    returned: Vec<RecordBatch>,
    charge: Charge,
}

/// The whole result of a write on workers.
pub(super) struct Handed {
    pub receipt: Receipt,
    /// Those that were too few to stage.
    pub changes: Vec<Changes>,
    _charge: Charge,
}

impl Session {
    /// Runs a change or a CREATE TABLE AS. Once the coordinator has given us rows, it cannot always make up for a
    /// lost worker. The client has seen none of those rows, so the statement can still be undone and run again.
    pub(super) async fn write_rows(
        &mut self,
        statement: &Statement,
        parameters: &Parameters,
        cancel: &CancellationToken,
    ) -> Result<Outcome> {
        let start = self.transaction.save_writes();
        let temporary = self.settings.query.search_path().temporary.clone();
        let (notices, mut losses, mut site) = (self.notices.len(), 0, self.site_for(statement, parameters));
        loop {
            let outcome = match statement {
                Statement::Change(change) => self.change(change, site.clone(), parameters, cancel).await,
                Statement::CreateTable { spec, if_not_exists, rows_from: Some(query), has_data } => {
                    let source = (query, parameters, site.clone());
                    self.create_table_as(*spec.clone(), (*if_not_exists, *has_data), source, cancel).await
                }
                _ => unreachable!("the statement writes no query's rows"),
            };
            match outcome.transpose() {
                Some(Err(error)) if losses < RERUNS_AFTER_LOSS_MAX && lost_the_rest(&error) => losses += 1,
                Some(outcome) => return outcome,
                None => site = Site::Workers,
            }
            self.transaction.undo_writes(start.as_ref())?;
            // The temporary schema is undone too, if the statement made it.
            if self.settings.query.search_path().temporary != temporary {
                self.search_first(temporary.clone());
            }
            self.notices.truncate(notices);
        }
    }

    fn site_for(&self, statement: &Statement, parameters: &Parameters) -> Site {
        // Clients match what is returned to what they sent by its order, which an exchange does not keep.
        let returns = matches!(statement, Statement::Change(Change { returns: true, .. }))
            || parameters.batching.is_some();
        match returns || self.transaction.writes.as_ref().is_some_and(|it| it.is_repeat() && !it.is_loading())
        {
            true => Site::Coordinator,
            false => self.settings.query.site(),
        }
    }

    /// None if it must start again on the workers.
    async fn change(
        &mut self,
        statement: &Change,
        site: Site,
        parameters: &Parameters,
        cancel: &CancellationToken,
    ) -> Result<Option<Outcome>> {
        self.writes();
        let request = self.request(&statement.query, parameters, site, cancel).await?;
        let mut answer = self.answer(request).await?;
        let change =
            answer.change.take().ok_or_else(|| Error::internal("a change was planned as a query"))?;
        self.frontend.coordinator.catalog().cached().refuse_change_of_found(change.table.id)?;
        // Its query may read a table that lacks the repeat's own rows. Files are read, to see that they are the same.
        if self.writes().skips_change_of(change.table.id) && !statement.returns && change.digested.is_empty()
        {
            return Ok(Some(self.changed(statement.tag, &change.table, 0)));
        }
        if parameters.batching.is_some() && parameters.batching != change.batching {
            return Err(Code::Conflict.error(format!("\"{}\" was changed under a batch", change.table.name)));
        }
        let returns = statement.returns || parameters.batching.is_some();
        let (schema, table) = (returns.then(|| change.returned(&answer.schema)), change.table.clone());
        if !change.overwritten.is_empty() {
            let view = answer.view.as_ref().ok_or_else(|| Error::internal("an overwrite has no view"))?;
            self.drop_partitions(&table, &change.overwritten, view).await?;
        }
        if change.needs.insert {
            let sources = Sources::of(&answer, change.original.as_deref());
            Box::pin(self.keep_deletes(&table, sources, parameters, cancel)).await?;
        }
        let written = self.write_answer(answer, &table, Form::Change(change.clone()), returns);
        let Some(Written { count, first_key, returned, charge, .. }) = written.await? else {
            return Ok(None);
        };
        self.contended_row = first_key.filter(|_| count <= CONTENDED_ROWS_MAX);
        if change.may_duplicate_key && count > 0 {
            self.note_new_keys(statement.returns).await?;
        }
        Ok(Some(match schema {
            Some(schema) => Outcome::Rows(Rows::held(schema, returned, charge)),
            None => Outcome::Done { tag: statement.tag, rows: Some(count) },
        }))
    }

    pub(super) async fn drop_partitions(
        &mut self,
        table: &Arc<Table>,
        times: &[Range<i64>],
        view: &View,
    ) -> Result<()> {
        let now = self.frontend.coordinator.catalog().cached();
        // Nobody else can write to a table that only this transaction sees.
        let committed = now.visible_table(table.id).map(|state| &state.table);
        let first_read = committed.and_then(|table| self.transaction.reads.first_earlier_read(table, &now));
        // It relies on an earlier statement, which would not be run again.
        self.transaction.is_one_statement &= first_read.is_none();
        self.writes().drop_partitions(table, times, view, first_read).await
    }

    /// Gives the transaction what a write's query has made. None if it must start again on the workers.
    pub(super) async fn write_answer(
        &mut self,
        mut answer: Answer,
        table: &Arc<Table>,
        form: Form,
        returns: bool,
    ) -> Result<Option<Written>> {
        let target = Target { form, zone: self.settings.time_zone().clone() };
        self.writes().note_fill(table.id, &answer.tables);
        let (view, writing) = (answer.view.take(), std::mem::take(&mut answer.writing));
        let effects = Effects { table: table.clone(), kind: target.kind(), is_checked: view.is_some() };
        let Writing::OnWorkers(delegation) = writing else {
            let bytes_max =
                if matches!(writing, Writing::HereIfSmall) { TENTATIVE_BYTES_MAX } else { usize::MAX };
            return self
                .write_here(answer.into(), (&target, &effects, view.as_ref()), returns, bytes_max)
                .await;
        };
        let (handed, mut written) = (self.handed(answer, &effects).await?, self.nothing_written());
        for changes in handed.changes {
            written.note_first_key(&effects, &changes)?;
            self.writes().change(&effects, changes, view.as_ref()).await?;
        }
        self.writes().accept((&delegation, &handed.receipt), &effects, view.as_ref()).await?;
        self.writes().add_to_digest(handed.receipt.digest);
        written.count = handed.receipt.count;
        self.transaction.listed_writes.running.iter().for_each(|record| record.set_rows(written.count));
        Ok(Some(Written { receipt: handed.receipt, ..written }))
    }

    /// Gives up once the rows come to more than `bytes_max`.
    pub(super) async fn write_here(
        &mut self,
        mut rows: Rows,
        (target, effects, view): (&Target, &Effects, Option<&View>),
        returns: bool,
        bytes_max: usize,
    ) -> Result<Option<Written>> {
        let (mut written, mut bytes) = (self.nothing_written(), 0);
        while let Some(batch) = rows.next(u64::MAX).await? {
            written.count += batch.num_rows() as u64;
            bytes += batch_bytes(&batch);
            if bytes > bytes_max {
                return Ok(None);
            }
            if let Form::Change(change) = &target.form {
                if returns {
                    written
                        .charge
                        .wait_to_grow(batch_bytes(written.returned.push_mut(change.returned_rows(&batch)?)))
                        .await?;
                }
                // Such a lock would end as it is taken.
                if change.only_locks && self.transaction.is_one_statement {
                    continue;
                }
            }
            let changes =
                self.quota.patiently(|| target.changes(&batch, |bytes| self.quota.charge(bytes))).await?;
            written.note_first_key(effects, &changes)?;
            self.writes().add_to_digest(digest_of_changes(target, &batch, &changes)?);
            self.writes().change(effects, changes, view).await?;
        }
        Ok(Some(written))
    }

    pub(super) async fn handed(&mut self, answer: Answer, effects: &Effects) -> Result<Handed> {
        let (mut rows, relayed) = (Rows::from(answer), Relayed::new(&effects.table, effects.kind));
        let (mut receipt, mut changes, mut charge) =
            (Receipt::default(), Vec::new(), self.quota.empty_charge());
        while let Some(batch) = rows.next(u64::MAX).await? {
            charge.wait_to_grow(batch_bytes(&batch)).await?;
            changes.push(relayed.read(&batch, &mut receipt)?);
        }
        Ok(Handed { receipt, changes, _charge: charge })
    }

    fn nothing_written(&self) -> Written {
        Written {
            count: 0,
            receipt: Receipt::default(),
            first_key: None,
            returned: Vec::new(),
            charge: self.quota.empty_charge(),
        }
    }

    /// A transaction that repeats a committed label reports no rows, since it changes none.
    pub(super) fn changed(&mut self, tag: &'static str, table: &Table, count: u64) -> Outcome {
        let is_repeat = self.writes().skips_change_of(table.id);
        Outcome::Done { tag, rows: Some(if is_repeat { 0 } else { count }) }
    }

    pub(super) fn stored_column(
        &self,
        table: &Table,
        column: &Column,
        values: &ArrayRef,
    ) -> Result<ArrayRef> {
        stored_column(table, column, values, self.settings.time_zone(), |bytes| self.quota.charge(bytes))
    }
}

impl Written {
    fn note_first_key(&mut self, effects: &Effects, changes: &Changes) -> Result<()> {
        if self.first_key.is_none() {
            self.first_key =
                effects.tombstones(changes)?.and_then(|keys| digest_of_first(&effects.table, &keys));
        }
        Ok(())
    }
}

/// By the primary key, or else the first column: the others are likely to be what changes.
fn digest_of_first(table: &Table, keys: &RecordBatch) -> Option<u64> {
    let mut hasher = DefaultHasher::new();
    table.id.hash(&mut hasher);
    for values in keys.columns().iter().take(table.primary_key.len().max(1)) {
        ScalarValue::try_from_array(values, 0).ok()?.hash(&mut hasher);
    }
    Some(hasher.finish())
}
