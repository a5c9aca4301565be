//! The result's last step: from the supervisor's deliveries to rows that are *ready* for the client.
//!
//! A delivery is *held back* until all of it has been read, so that losing its worker leaves no trace. One that is too
//! large for that is passed on as it is read, and `delivered` remembers its rows in case it must be made again.
//!
//! Rows that may come out otherwise are made again all the same, and checked: none is added until the new making has
//! given all that the client has. So the client ends up with exactly the rows of that making, or with an error.
//!
//! To spare it that error, such rows are *withheld*: they wait on the coordinator's disk until no loss can spoil them, and
//! are thrown away after one. So are rows that are too many to remember. Only what is too large for that is passed on.
//!
//! Invariant: every row of the result becomes ready exactly once, and in order, or the query fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use berth_exchange::{SpillDisk, place_in_order};
use berth_scheduler::supervisor::{Delivery, Event, Outputs, Sequel};
use berth_types::{Assembly, Code, Error, Graph, Result, SortColumn, batch_bytes};
use futures::StreamExt;

use super::QueryExecution;
use super::delivered::{Delivered, Digest, Tally, digests};
use super::pages::{Page, Pages, USUAL_PAGE_BYTES, Unread, excess};
use super::row_queue::{RowQueue, size_bytes};
use super::withholding::Withholding;
use crate::{Charge, Quota};

/// Nothing more is read while this much waits for the client.
const READY_BYTES_MAX: usize = 8 << 20;
/// What a result that is being passed on is charged at the least: that, and the rows on their way in and out.
const STREAMING_BYTES: usize = 3 * READY_BYTES_MAX;
/// What an array or a field takes besides its values or its name.
const COLUMN_BYTES: usize = 256;

pub struct Outbox {
    schema: SchemaRef,
    /// What is left of the OFFSET and the LIMIT.
    assembly: Assembly,
    reading: Option<Reading>,
    delivered: Delivered,
    /// Every making of the result gives the same rows, so none needs to be checked.
    is_repeatable: bool,
    is_sorted_inexactly: bool,
    tied_by: Vec<usize>,
    /// The digest of those columns in the last row that was released.
    last_key: Option<Digest>,
    /// Empty unless the result is sorted inexactly, by keys that can be compared here.
    sorted_by: Vec<SortColumn>,
    /// The place in that order of the last row that was released.
    last_place: Box<[u8]>,
    /// Of the finished deliveries. None if no replay is provided for.
    tally: Option<Tally>,
    /// During a replay, what its finished deliveries have given.
    replayed: Option<Tally>,
    held: Vec<RecordBatch>,
    held_digests: Vec<Digest>,
    held_bytes: usize,
    /// The rows that are ready, and then those that are withheld.
    queue: RowQueue,
    /// Set while all of the result is withheld.
    result_start: Option<Checkpoint>,
    /// Set while the rest of the present delivery is.
    rest_start: Option<Checkpoint>,
    withheld_bytes: u64,
    withholding: Withholding,
    has_finished_a_delivery: bool,
    is_finished: bool,
    /// Rows have gone out, so the query can no longer wait for memory by starting anew.
    pub(super) has_begun: Arc<AtomicBool>,
    pub(super) charge: Charge,
    quota: Quota,
}

/// What an [`Outbox`] had released when it began to withhold rows.
struct Checkpoint {
    position: usize,
    digests: usize,
    assembly: Assembly,
    last_key: Option<Digest>,
    last_place: Box<[u8]>,
    withheld_bytes: u64,
}

struct Reading {
    pages: Pages,
    outputs: Outputs,
    /// None for a merge, whose rows nobody has counted.
    rows_left: Option<u64>,
    /// The client has part of it from an earlier run.
    is_partly_sent: bool,
    /// With the deliveries before it.
    tally: Tally,
}

impl Outbox {
    pub fn new(
        schema: SchemaRef,
        graph: &Graph,
        quota: &Quota,
        disk: Option<Arc<SpillDisk>>,
        withholding: Withholding,
    ) -> Outbox {
        let (result, inputs) = graph.fragments.split_last().expect("a graph has a result fragment");
        // After a new sample, a replay would have other rows in its partitions.
        let may_replay = inputs
            .iter()
            .zip(graph.samplers())
            .any(|(input, is_sampler)| !input.is_repeatable && !is_sampler);
        Outbox {
            schema,
            assembly: graph.assembly,
            is_repeatable: result.is_repeatable,
            is_sorted_inexactly: graph.is_sorted_inexactly(),
            tied_by: graph.tied_by.clone(),
            last_key: None,
            sorted_by: if graph.is_sorted_inexactly() { graph.sorted_by.clone() } else { Vec::new() },
            last_place: Box::default(),
            tally: may_replay.then(Tally::default),
            replayed: None,
            held_digests: Vec::new(),
            reading: None,
            delivered: Delivered::new(quota.empty_charge()),
            held: Vec::new(),
            held_bytes: 0,
            queue: RowQueue::new(disk),
            result_start: None,
            rest_start: None,
            withheld_bytes: 0,
            withholding,
            has_finished_a_delivery: false,
            is_finished: false,
            has_begun: Arc::default(),
            charge: quota.empty_charge(),
            quota: quota.clone(),
        }
    }

    /// Whether the last row has become ready.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Whether the last row has been taken.
    pub fn is_drained(&self) -> bool {
        self.is_finished && !self.has_rows()
    }

    pub(super) fn withholds_all(&self) -> bool {
        self.result_start.is_some()
    }

    /// The position in the queue.
    fn withheld_from(&self) -> Option<usize> {
        self.result_start.as_ref().or(self.rest_start.as_ref()).map(|start| start.position)
    }

    /// Whether about so many `bytes` are ready, or as many as there will be for a while.
    pub(super) fn has_ready(&self, bytes: usize) -> bool {
        self.has_rows() && (self.queue.has_spooled_rows() || self.queue.memory_bytes() >= bytes)
    }

    pub fn has_rows(&self) -> bool {
        self.queue.start() < self.withheld_from().unwrap_or(self.queue.end())
    }

    /// The next rows, with a charge for their [`excess`], which must be [settled](Charge::settle).
    pub fn pop(&mut self) -> Result<Option<(RecordBatch, Charge)>> {
        let rows = if self.has_rows() { self.queue.pop()? } else { None };
        let Some(rows) = rows.map(|rows| named(&rows, &self.schema)).transpose()? else { return Ok(None) };
        self.charge.shrink_to(STREAMING_BYTES.max(self.queue.memory_bytes() + self.held_bytes));
        let mut charge = self.quota.empty_charge();
        charge.cover(excess(batch_bytes(&rows)), self.has_begun.load(Relaxed))?;
        Ok(Some((rows, charge)))
    }

    /// After the last rows have been popped: what covers the two batches that may not have reached the client.
    pub fn last_charge(&mut self) -> Charge {
        self.charge.shrink_to(2 * USUAL_PAGE_BYTES);
        std::mem::replace(&mut self.charge, self.quota.empty_charge())
    }

    /// Moves the ready rows to disk if it can, which makes room to read more.
    pub fn spool(&mut self) {
        self.queue.spool();
    }

    /// The result is being made anew, from its first row.
    pub(super) fn rewind(&mut self) -> Result<()> {
        self.abandon_reading()?;
        // With no delivery finished there is nothing to replay.
        self.replayed = Some(Tally::default()).filter(|_| self.has_finished_a_delivery);
        self.is_repeatable = false;
        if self.replayed.is_some() && self.tally.is_none() { Err(came_out_otherwise()) } else { Ok(()) }
    }

    /// Likewise, while all of it is withheld.
    pub(super) fn restart(&mut self) {
        self.rest_start = Some(self.result_start.take().expect("the supervisor was told so"));
        self.drop_unsent_rest();
        (self.tally, self.has_finished_a_delivery) = (self.tally.map(|_| Tally::default()), false);
    }

    fn checkpoint(&self) -> Checkpoint {
        let Outbox { assembly, last_key, withheld_bytes, .. } = *self;
        let (position, digests, last_place) =
            (self.queue.end(), self.delivered.len(), self.last_place.clone());
        Checkpoint { position, digests, assembly, last_key, last_place, withheld_bytes }
    }

    fn drop_unsent_rest(&mut self) {
        (self.reading, self.held, self.held_digests, self.held_bytes) = (None, Vec::new(), Vec::new(), 0);
        if let Some(start) = self.rest_start.take() {
            self.queue.truncate(start.position);
            self.delivered.truncate(start.digests);
            (self.assembly, self.withheld_bytes) = (start.assembly, start.withheld_bytes);
            (self.last_key, self.last_place) = (start.last_key, start.last_place);
        }
    }

    fn abandon_reading(&mut self) -> Result<()> {
        self.drop_unsent_rest();
        match self.delivered.is_known() {
            true => Ok(()),
            false => Err(Code::Unavailable
                .error("the worker that held the rest of the result was lost: run the query again")),
        }
    }

    /// Replays end with the first delivery that is none.
    fn end_replay(&mut self) -> Result<()> {
        match self.replayed.take() {
            Some(replayed) if Some(replayed) != self.tally => Err(came_out_otherwise()),
            _ => Ok(()),
        }
    }

    /// The first rows that are ready and in memory, with the charge for them.
    pub(super) fn take_ready(&mut self) -> Result<(Vec<RecordBatch>, Charge)> {
        let (mut first, queued_bytes) = (Vec::new(), self.queue.memory_bytes());
        while self.has_rows() && !self.queue.has_spooled_rows() {
            first.extend(self.queue.pop()?);
        }
        let mut charge = std::mem::replace(&mut self.charge, self.quota.empty_charge());
        let column_bytes = COLUMN_BYTES * (1 + first.len());
        let columns = self.schema.fields().iter().map(|field| field.name().len() + column_bytes);
        charge.resize(queued_bytes - self.queue.memory_bytes() + columns.sum::<usize>())?;
        if !self.is_drained() {
            // Now, while a client that has too many cursors can still be refused as a whole.
            self.charge.grow(STREAMING_BYTES.max(self.queue.memory_bytes() + self.held_bytes))?;
        }
        self.has_begun.store(true, Relaxed);
        Ok((first, charge))
    }

    /// The next page of the delivery that is being read, or its end. It waits while there is none, or no room.
    pub(super) async fn next_page(&mut self) -> Option<Result<Page, Unread>> {
        match &mut self.reading {
            Some(reading) if self.queue.memory_bytes() < READY_BYTES_MAX => reading.pages.next().await,
            _ => std::future::pending().await,
        }
    }

    fn receive(&mut self, Page { mut rows, mut digests, charge }: Page) -> Result<()> {
        drop(charge);
        let Reading { outputs, rows_left, tally, is_partly_sent, .. } =
            self.reading.as_mut().expect("a page is of a delivery");
        if let Some(left) = rows_left {
            *left = left
                .checked_sub(rows.num_rows() as u64)
                .ok_or_else(|| Error::internal("a result has too many rows"))?;
        }
        tally.add(digests.as_deref().unwrap_or_default());
        if outputs.is_replay {
            return Ok(());
        }
        let likely_bytes_left =
            rows_left.unwrap_or(0).saturating_mul(size_bytes(&rows).div_ceil(rows.num_rows().max(1)) as u64);
        let (is_passed_on, is_partly_sent) = (is_passed_on(outputs), *is_partly_sent);
        if let Some(digests) = &mut digests {
            // No bound lies between the sent part of a delivery and its rest. If the keys cannot be compared, only the very
            // same values keep the order.
            if self.is_sorted_inexactly && self.sorted_by.is_empty() && (is_passed_on || is_partly_sent) {
                *digests = super::delivered::digests(&rows, &[])?;
            }
            let early;
            (rows, early) = self.delivered.without_repeats(rows, digests)?;
            if is_partly_sent && !self.goes_on_in_order(&rows, early)? {
                return Err(came_out_otherwise());
            }
        }
        self.held_bytes += size_bytes(&rows);
        self.held.push(rows);
        self.charge.cover(self.queue.memory_bytes() + self.held_bytes, self.has_begun.load(Relaxed))?;
        if !is_passed_on {
            return Ok(());
        }
        self.held_digests.extend(digests.expect("what is passed on has digests"));
        if !self.is_repeatable && !self.delivered.has_caught_up() {
            return Ok(());
        }
        if self.rest_start.is_none() && self.delivered.is_known() {
            let may_differ = (!self.is_repeatable || self.withholds_all()) && self.delivered.is_empty();
            if may_differ || !self.delivered.make_room(self.held_digests.len()) {
                self.rest_start = Some(self.checkpoint());
            }
        }
        let will_fit = self.withheld_bytes.saturating_add(likely_bytes_left) < self.withholding.bytes_min;
        if self.rest_start.is_some() && will_fit && self.queue.has_spooled_rows() {
            self.delivered.stop_adding();
        }
        self.delivered.add(std::mem::take(&mut self.held_digests));
        self.release()
    }

    /// Whether these new rows may follow those that were released. The first `early` came before a repeat.
    fn goes_on_in_order(&self, rows: &RecordBatch, early: usize) -> Result<bool> {
        match self.sorted_by.is_empty() || rows.num_rows() == 0 {
            true => Ok(self.keys(&rows.slice(0, early))?.into_iter().all(|key| Some(key) == self.last_key)),
            false => Ok(place_in_order(&self.sorted_by, rows, 0)? >= self.last_place),
        }
    }

    /// A digest for each row, the same for those that tie. None if the order needs no check.
    fn keys(&self, rows: &RecordBatch) -> Result<Vec<Digest>> {
        match self.tied_by.is_empty() || rows.num_rows() == 0 {
            true => Ok(Vec::new()),
            false => digests(&rows.project(&self.tied_by).map_err(Error::internal)?, &[]),
        }
    }

    /// All of a delivery has been read.
    fn finish(&mut self, sequel: Sequel, tally: Tally) -> Result<()> {
        if !self.is_repeatable && !self.delivered.has_caught_up() {
            return Err(came_out_otherwise());
        }
        // Nothing can be lost after the last delivery.
        self.result_start.take_if(|_| sequel == Sequel::Nothing);
        self.rest_start = None;
        self.release()?;
        match sequel {
            _ if self.is_finished => {}
            Sequel::Superset if self.delivered.is_known() => {}
            Sequel::Superset => return Err(Code::Busy.error("unread results fill this coordinator's memory")),
            _ if !self.delivered.has_caught_up() => return Err(came_out_otherwise()),
            Sequel::Nothing => {
                self.delivered.truncate(0);
                self.is_finished = true;
            }
            Sequel::OtherRows => {
                self.delivered.truncate(0);
                (self.tally, self.has_finished_a_delivery) = (self.tally.map(|_| tally), true);
            }
        }
        Ok(())
    }

    fn finish_replay(&mut self, sequel: Sequel, tally: Tally) -> Result<()> {
        self.replayed = Some(tally);
        // The waves that were delivered before did not end the result.
        let is_too_long = self.tally.is_none_or(|sent| tally.rows > sent.rows);
        if sequel == Sequel::Nothing || is_too_long { Err(came_out_otherwise()) } else { Ok(()) }
    }

    /// Queues the held rows, but for those outside the OFFSET and the LIMIT.
    fn release(&mut self) -> Result<()> {
        self.held_bytes = 0;
        if let Some(rows) = self.held.iter().rfind(|rows| rows.num_rows() > 0) {
            self.last_key = self.keys(&rows.slice(rows.num_rows() - 1, 1))?.pop();
            if !self.sorted_by.is_empty() {
                self.last_place = place_in_order(&self.sorted_by, rows, rows.num_rows() - 1)?;
            }
        }
        for rows in self.held.drain(..) {
            let Assembly { skip, fetch, .. } = &mut self.assembly;
            let skipped = (*skip).min(rows.num_rows() as u64);
            let taken = fetch.unwrap_or(u64::MAX).min(rows.num_rows() as u64 - skipped);
            *skip -= skipped;
            *fetch = fetch.map(|fetch| fetch - taken);
            if taken > 0 {
                let rows = named(&rows.slice(skipped as usize, taken as usize), &self.schema)?;
                self.withheld_bytes += size_bytes(&rows) as u64;
                self.queue.push(rows);
            }
        }
        self.is_finished |= self.assembly.fetch == Some(0);
        let goes_on_withholding = self.withheld_from().is_some()
            && !self.is_finished
            && self.withheld_bytes <= self.withholding.bytes_max()
            && (self.queue.memory_bytes() < READY_BYTES_MAX || self.queue.spool());
        if !goes_on_withholding {
            (self.result_start, self.rest_start, self.withheld_bytes) = (None, None, 0);
            if self.is_finished { self.delivered.truncate(0) } else { self.delivered.confirm() }
        }
        Ok(())
    }
}

impl QueryExecution {
    pub(super) fn deliver(&mut self, delivery: Delivery) -> Result<()> {
        let is_replay = matches!(&delivery, Delivery::Read(outputs) if outputs.is_replay);
        if !is_replay {
            self.outbox.end_replay()?;
            self.outbox.delivered.rewind();
        }
        let is_part = |outputs: &Outputs| outputs.is_large || outputs.sequel != Sequel::Nothing;
        if matches!(&delivery, Delivery::Read(outputs) if is_part(outputs))
            && self.outbox.queue.end() == 0
            && self.supervisor.should_withhold()
        {
            self.outbox.result_start = Some(self.outbox.checkpoint());
        }
        let outbox = &self.outbox;
        let tally = outbox.replayed.or(outbox.tally).unwrap_or_default();
        self.outbox.reading = Some(match delivery {
            Delivery::Merge(input_sources) => Reading {
                pages: self.merge(&input_sources),
                outputs: Outputs { outputs: Vec::new(), is_large: false, sequel: Sequel::Nothing, is_replay },
                rows_left: None,
                is_partly_sent: false,
                tally,
            },
            Delivery::Read(outputs) => {
                let is_tallied = outbox.tally.is_some() && (is_replay || outputs.sequel != Sequel::Nothing);
                let with_digests = is_tallied || is_passed_on(&outputs) || !outbox.delivered.is_empty();
                let is_irreplaceable = is_passed_on(&outputs) && !outbox.is_repeatable;
                Reading {
                    pages: self.fetch(&outputs.outputs, with_digests, is_irreplaceable),
                    rows_left: Some(outputs.outputs.iter().map(|output| output.rows).sum()),
                    is_partly_sent: !outbox.delivered.is_empty(),
                    outputs,
                    tally,
                }
            }
        });
        Ok(())
    }

    /// Takes what [`Outbox::next_page`] gave, and says what the supervisor should hear of it.
    pub(super) fn read(&mut self, page: Option<Result<Page, Unread>>) -> Result<Option<Event>> {
        let outbox = &mut self.outbox;
        match page {
            Some(Ok(page)) => outbox.receive(page).map(|()| None),
            Some(Err(Unread::Failed(error))) => Err(error),
            Some(Err(Unread::Lost(attempt))) => {
                outbox.abandon_reading()?;
                Ok(Some(Event::Undelivered { attempt, is_partly_read: !outbox.delivered.is_empty() }))
            }
            None => {
                let Reading { outputs, rows_left, tally, .. } =
                    outbox.reading.take().expect("an end is of a delivery");
                if rows_left.is_some_and(|rows| rows > 0) {
                    return Err(Error::internal("a result ended early"));
                }
                match outputs.is_replay {
                    true => outbox.finish_replay(outputs.sequel, tally)?,
                    false => outbox.finish(outputs.sequel, tally)?,
                }
                for output in outputs.outputs {
                    self.forwarder.forget(output.attempt);
                    self.pagings.remove(&output.attempt);
                }
                if let Some(held_bytes) = self.supervisor.room_to_grow()
                    && outbox.charge.grow_to(READY_BYTES_MAX + held_bytes).is_ok()
                {
                    self.supervisor.grow();
                }
                Ok((!outbox.is_finished).then_some(Event::Delivered))
            }
        }
    }
}

/// Whether a query failed only because rows had gone out already: by this module's errors, or the supervisor's.
pub fn lost_the_rest(error: &Error) -> bool {
    error.code == Code::Unavailable && error.message.contains("the rest of the result")
}

fn came_out_otherwise() -> Error {
    Code::Unavailable.error(
        "a worker was lost with the rest of the result, and the rows that were sent do not come out the same a \
         second time: run the query again",
    )
}

fn is_passed_on(outputs: &Outputs) -> bool {
    outputs.is_large || outputs.sequel == Sequel::Superset
}

/// Exchanges carry neither names nor promises about NULLs. Hidden columns end here.
fn named(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let options =
        RecordBatchOptions::new().with_row_count(Some(batch.num_rows())).with_match_field_names(false);
    RecordBatch::try_new_with_options(
        schema.clone(),
        batch.columns()[..schema.fields().len()].to_vec(),
        &options,
    )
    .map_err(Error::internal)
}
