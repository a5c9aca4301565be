//! COPY FROM: decodes the client's bytes off the I/O threads, one batch ahead of the writer.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use berth_catalog::Label;
use berth_coordinator::Charge;
use berth_sql::storing::digest_of_rows;
use berth_sql::values::Form;
use berth_types::{Code, Column, Constant, Error, Name, Result, Table};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Session;
use crate::copy::{Decoder, Format, Load, Mode, Peak, Target, decoder};
use crate::sql::Reads;

/// Clients send as little as a row at a time, which is not worth a trip to another thread.
const GATHER_BYTES: usize = 1 << 20;
/// Of the buffers that a column's builder starts with.
const COLUMN_BYTES: usize = 8 << 10;

pub struct CopyIn {
    table: Arc<Table>,
    mode: Mode,
    /// The columns that are left out and whose defaults differ from row to row, with their positions.
    drawn: Vec<(usize, Column)>,
    /// Its label is that of an earlier commit.
    is_repeat: bool,
    is_labelled: bool,
    /// If its transaction has a label or may get one: the positions of the columns that the client sends, in its order.
    digested: Option<Vec<usize>>,
    /// None while a blocking thread has it.
    decoder: Option<Box<dyn Decoder>>,
    gathered: Vec<u8>,
    /// The client has sent everything.
    ended: bool,
    /// With what [`Decoder::are_sent`] says of it.
    decoded: Option<(RecordBatch, Vec<BooleanArray>)>,
    pub columns: usize,
    pub form: Form,
    rows: u64,
    /// What the decoder has been given since its last batch, as when one record is very long.
    undecoded_bytes: usize,
    peak: Peak,
    /// For its defaults, and what its decoder has before any row.
    _setup: Charge,
    _ended: DropGuard,
}

impl Session {
    pub(super) async fn copy_in(
        &mut self,
        table: &Name,
        columns: &[String],
        format: &Format,
        Load { mode, label }: &Load,
        cancel: &CancellationToken,
    ) -> Result<CopyIn> {
        let table = self.table_with_columns_to_fill(table, mode.privileges(), columns).await?;
        let (input, by_default) = (mode.input(&table)?, mode.default_columns(&table));
        let columns = if columns.is_empty() { &by_default } else { columns };
        let ended = CancellationToken::new();
        let peak = Peak::new(self.quota.empty_charge(), ended.clone());
        let target = Target::new(input.clone(), columns, self.settings.time_zone().clone(), peak.clone())?;
        let left_out: Vec<&Column> = target.left_out().map(|position| &input.columns[position]).collect();
        let defaults = self.stored_defaults(&left_out, cancel).await?;
        let values = defaults.iter().filter_map(|default| default.value.as_ref());
        let values_bytes: usize =
            values.map(|value| if let Constant::Text(text) = value { text.len() } else { 0 }).sum();
        let setup_bytes = values_bytes + COLUMN_BYTES * input.columns.len();
        let _setup = self.quota.wait_for(setup_bytes).await?;
        let drawn = target.left_out().zip(&defaults).filter(|(_, default)| default.is_volatile);
        let drawn = drawn.map(|(position, _)| (position, input.columns[position].clone())).collect();
        let target = target
            .feeding(&table, mode)
            .with_defaults(defaults.into_iter().map(|default| default.value).collect())?;
        let is_repeat;
        if let Some(label) = label {
            let role = self.login.principal.as_ref().map(|principal| &*principal.name);
            let own = Label::new(role, label);
            is_repeat = self.writes().set_label(own, &table)?;
            let notice = || format!("a load with the label \"{label}\" {}", Label::REPEATED);
            self.notices.extend(is_repeat.then(notice));
        } else {
            is_repeat = self.writes().skips_change_of(table.id);
        }
        let columns = target.columns().len();
        let digested = (label.is_some() || self.may_have_label()).then(|| target.given().to_vec());
        Ok(CopyIn {
            table,
            mode: mode.clone(),
            drawn,
            is_repeat,
            is_labelled: label.is_some(),
            digested,
            columns,
            form: format.form(),
            decoder: Some(decoder(target, format)),
            gathered: Vec::new(),
            ended: false,
            decoded: None,
            rows: 0,
            undecoded_bytes: 0,
            peak,
            _setup,
            _ended: ended.drop_guard(),
        })
    }

    /// Whether another COPY of the transaction has named a label, or a later one may yet.
    pub(super) fn may_have_label(&mut self) -> bool {
        self.check_in_block("").is_ok() || self.transaction.is_followed || self.writes().has_label()
    }

    /// Ends if the COPY that is running is cancelled by its id.
    pub fn copy_cancelled(&self) -> impl Future<Output = Error> + use<> {
        let record = self.transaction.listed_writes.running.clone();
        async move {
            match record {
                Some(record) => record.cancelled().await,
                None => std::future::pending().await,
            }
            Code::Cancelled.error("canceling statement due to user request")
        }
    }
}

impl CopyIn {
    pub async fn push(&mut self, session: &mut Session, bytes: &[u8]) -> Result<()> {
        self.gather(session, bytes).await.inspect_err(|error| session.note_written(Err(error)))
    }

    /// Returns how many rows it has inserted, upserted or deleted.
    pub async fn finish(self, session: &mut Session) -> Result<u64> {
        let outcome = self.write_the_rest(session).await;
        session.note_written(outcome.as_ref().map(|rows| Some(*rows)));
        outcome
    }

    async fn gather(&mut self, session: &mut Session, bytes: &[u8]) -> Result<()> {
        self.undecoded_bytes += bytes.len();
        // As bytes, and again as the batch that they become.
        self.peak.wait_for(2 * self.undecoded_bytes).await?;
        self.gathered.extend_from_slice(bytes);
        if self.gathered.len() >= GATHER_BYTES { self.drain(session).await } else { Ok(()) }
    }

    async fn write_the_rest(mut self, session: &mut Session) -> Result<u64> {
        self.ended = true;
        self.drain(session).await?;
        session.charge_kept(0).await?;
        if self.mode == Mode::Insert && !self.table.primary_key.is_empty() {
            session.note_new_keys(false).await?;
        }
        Ok(if self.is_repeat { 0 } else { self.rows })
    }

    fn add_to_digest(
        &self,
        session: &mut Session,
        batch: &RecordBatch,
        are_sent: &[BooleanArray],
    ) -> Result<()> {
        let Some(positions) = &self.digested else { return Ok(()) };
        let deletes = self.mode.deletes(&mut batch.clone())?;
        // An operation counts by what it means.
        let of_table = positions.iter().enumerate().filter(|(_, at)| **at < self.table.columns.len());
        let sent = Vec::from_iter(of_table.map(|(field, at)| (*at, are_sent.get(field))));
        let (digest, writes) =
            (digest_of_rows(&self.table, batch, &sent, deletes.as_ref())?, session.writes());
        writes.set_loading(self.is_labelled);
        writes.add_to_digest(digest);
        writes.set_loading(false);
        Ok(())
    }

    async fn write(&mut self, session: &mut Session, mut batch: RecordBatch) -> Result<()> {
        self.rows += batch.num_rows() as u64;
        let writes = session.writes();
        let deletes = self.mode.deletes(&mut batch)?;
        writes.set_loading(self.is_labelled);
        let written = match deletes {
            // It reports no rows, so the table reads rightly without them.
            _ if self.is_repeat => Ok(()),
            Some(deletes) => writes.feed(&self.table, batch, deletes).await,
            None => writes.append(&self.table, batch).await,
        };
        writes.set_loading(false);
        written
    }

    /// In the pieces that the values come in, since they may be far larger than the input.
    async fn write_with_draws(&mut self, session: &mut Session, batch: RecordBatch) -> Result<()> {
        let columns = Vec::from_iter(self.drawn.iter().map(|(_, column)| column));
        // An interrupt drops the whole COPY.
        let mut draws = session
            .draw_defaults(&columns, batch.num_rows(), Reads::StoredDefaults, &CancellationToken::new())
            .await?;
        let mut done = 0;
        while let Some(draw) = draws.next(u64::MAX).await? {
            let mut piece = batch.slice(done, draw.num_rows()).columns().to_vec();
            let table = &self.table;
            for ((position, column), values) in self.drawn.iter().zip(draw.columns()) {
                piece[*position] =
                    session.quota.patiently(|| session.stored_column(table, column, values)).await?;
            }
            done += draw.num_rows();
            self.write(session, RecordBatch::try_new(batch.schema(), piece).map_err(Error::internal)?)
                .await?;
        }
        assert_eq!(done, batch.num_rows(), "there is a draw for each row");
        Ok(())
    }

    async fn drain(&mut self, session: &mut Session) -> Result<()> {
        loop {
            session.check_write_cancelled()?;
            let mut decoder = self.decoder.take().ok_or_else(|| Error::internal("a failed COPY went on"))?;
            let (bytes, ended) = (std::mem::take(&mut self.gathered), self.ended);
            let decoding = tokio::task::spawn_blocking(move || {
                if !bytes.is_empty() {
                    decoder.push(&bytes);
                }
                if ended {
                    decoder.end();
                }
                let batch = decoder.next_batch()?.map(|batch| (batch, decoder.are_sent()));
                Ok::<_, Error>((decoder, batch))
            });
            if let Some((batch, are_sent)) = self.decoded.take() {
                self.add_to_digest(session, &batch, &are_sent)?;
                match self.drawn.is_empty() {
                    true => self.write(session, batch).await?,
                    false => Box::pin(self.write_with_draws(session, batch)).await?,
                }
            }
            let (decoder, batch) = decoding.await.map_err(Error::internal)??;
            (self.decoder, self.decoded) = (Some(decoder), batch);
            if self.decoded.is_none() {
                return Ok(());
            }
            self.undecoded_bytes = 0;
        }
    }
}
