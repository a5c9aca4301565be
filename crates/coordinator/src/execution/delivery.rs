//! The result's last step: from the supervisor's deliveries to rows that are *ready* for the client.
//!
//! A delivery is *held back* until all of it has been read, so that losing its worker leaves no trace. One that is too
//! large for that is passed on as it is read, and `delivered` remembers its rows in case it must be made again.
//!
//! Invariant: every row of the result becomes ready exactly once, and in order, or the query fails.

use std::collections::VecDeque;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use berth_scheduler::supervisor::{Delivery, Event, Outputs, Sequel};
use berth_types::{Assembly, Code, Error, Result, batch_bytes};
use futures::StreamExt;

use super::QueryExecution;
use super::delivered::Delivered;
use super::pages::{Page, Pages, Unread};
use crate::{Charge, Quota};

/// Nothing more is read while this much waits for the client.
const READY_BYTES_MAX: usize = 8 << 20;
/// What a result that is being passed on is charged at the least: that, and the rows on their way in and out.
const STREAMING_BYTES: usize = 3 * READY_BYTES_MAX;

pub struct Outbox {
    schema: SchemaRef,
    /// What is left of the OFFSET and the LIMIT.
    assembly: Assembly,
    reading: Option<Reading>,
    delivered: Delivered,
    held: Vec<RecordBatch>,
    held_bytes: usize,
    ready: VecDeque<RecordBatch>,
    ready_bytes: usize,
    is_finished: bool,
    charge: Charge,
}

struct Reading {
    pages: Pages,
    outputs: Outputs,
    /// None for a merge, whose rows nobody has counted.
    rows_left: Option<u64>,
}

impl Outbox {
    pub fn new(schema: SchemaRef, assembly: Assembly, quota: &Quota) -> Outbox {
        Outbox {
            schema,
            assembly,
            reading: None,
            delivered: Delivered::new(quota.empty_charge()),
            held: Vec::new(),
            held_bytes: 0,
            ready: VecDeque::new(),
            ready_bytes: 0,
            is_finished: false,
            charge: quota.empty_charge(),
        }
    }

    /// Whether the last row has become ready.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn ready_bytes(&self) -> usize {
        self.ready_bytes
    }

    pub fn has_rows(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn pop(&mut self) -> Option<RecordBatch> {
        self.ready.pop_front().inspect(|rows| self.ready_bytes -= size_bytes(rows))
    }

    /// All the rows that are ready, with the charge for them.
    pub(super) fn take_ready(&mut self, quota: &Quota) -> Result<(Vec<RecordBatch>, Charge)> {
        let charge = std::mem::replace(&mut self.charge, quota.empty_charge());
        if !self.is_finished {
            // Now, while a client that has too many cursors can still be refused as a whole.
            self.charge.grow(STREAMING_BYTES)?;
        }
        self.ready_bytes = 0;
        Ok((self.ready.drain(..).collect(), charge))
    }

    /// The next page of the delivery that is being read, or its end. It waits while there is none, or no room.
    pub(super) async fn next_page(&mut self) -> Option<Result<Page, Unread>> {
        match &mut self.reading {
            Some(reading) if self.ready_bytes < READY_BYTES_MAX => reading.pages.next().await,
            _ => std::future::pending().await,
        }
    }

    fn receive(&mut self, Page { mut rows, mut digests }: Page) -> Result<()> {
        let Reading { outputs, rows_left, .. } = self.reading.as_mut().expect("a page is of a delivery");
        if let Some(left) = rows_left {
            *left = left
                .checked_sub(rows.num_rows() as u64)
                .ok_or_else(|| Error::internal("a result has too many rows"))?;
        }
        if let Some(digests) = &mut digests {
            rows = self.delivered.without_repeats(rows, digests)?;
        }
        self.held_bytes += size_bytes(&rows);
        self.held.push(rows);
        self.charge.grow_to(self.ready_bytes + self.held_bytes)?;
        if !is_passed_on(outputs) {
            return Ok(());
        }
        self.delivered.add(digests);
        self.release()
    }

    /// Makes the held rows ready, but for those outside the OFFSET and the LIMIT.
    fn release(&mut self) -> Result<()> {
        self.held_bytes = 0;
        for rows in self.held.drain(..) {
            let Assembly { skip, fetch, .. } = &mut self.assembly;
            let skipped = (*skip).min(rows.num_rows() as u64);
            let taken = fetch.unwrap_or(u64::MAX).min(rows.num_rows() as u64 - skipped);
            *skip -= skipped;
            *fetch = fetch.map(|fetch| fetch - taken);
            if taken > 0 {
                let rows = named(&rows.slice(skipped as usize, taken as usize), &self.schema)?;
                self.ready_bytes += size_bytes(&rows);
                self.ready.push_back(rows);
            }
        }
        self.is_finished |= self.assembly.fetch == Some(0);
        Ok(())
    }
}

impl QueryExecution {
    pub(super) fn deliver(&mut self, delivery: Delivery) -> Result<()> {
        self.outbox.delivered.rewind()?;
        self.outbox.reading = Some(match delivery {
            Delivery::Merge(input_sources) => Reading {
                pages: self.merge(&input_sources),
                outputs: Outputs { outputs: Vec::new(), is_large: false, sequel: Sequel::Nothing },
                rows_left: None,
            },
            Delivery::Read(outputs) => {
                let is_repeatable = self.planned.graph.result().is_repeatable;
                let with_digests =
                    is_repeatable && (is_passed_on(&outputs) || !self.outbox.delivered.is_empty());
                Reading {
                    pages: self.fetch(
                        &outputs.outputs,
                        with_digests,
                        is_passed_on(&outputs) && !is_repeatable,
                    ),
                    rows_left: Some(outputs.outputs.iter().map(|output| output.rows).sum()),
                    outputs,
                }
            }
        });
        Ok(())
    }

    /// Takes what [`Outbox::next_page`] gave, and says what the supervisor should hear of it.
    pub(super) fn read(&mut self, page: Option<Result<Page, Unread>>) -> Result<Option<Event>> {
        let outbox = &mut self.outbox;
        let lost = || {
            Code::Unavailable
                .error("the worker that held the rest of the result was lost: run the query again")
        };
        match page {
            Some(Ok(page)) => outbox.receive(page).map(|()| None),
            Some(Err(Unread::Failed(error))) => Err(error),
            Some(Err(Unread::Lost(_))) if !outbox.delivered.is_known() => Err(lost()),
            Some(Err(Unread::Lost(attempt))) => {
                (outbox.reading, outbox.held, outbox.held_bytes) = (None, Vec::new(), 0);
                Ok(Some(Event::Undelivered { attempt, is_partly_read: !outbox.delivered.is_empty() }))
            }
            None => {
                let Reading { outputs, rows_left, .. } =
                    outbox.reading.take().expect("an end is of a delivery");
                outbox.release()?;
                match outputs.sequel {
                    _ if rows_left.is_some_and(|rows| rows > 0) => {
                        return Err(Error::internal("a result ended early"));
                    }
                    _ if outbox.is_finished => {}
                    Sequel::Superset if outbox.delivered.is_known() => {}
                    Sequel::Superset => {
                        return Err(Code::Busy.error("unread results fill this coordinator's memory"));
                    }
                    _ if !outbox.delivered.has_caught_up() => return Err(lost()),
                    Sequel::Nothing => outbox.is_finished = true,
                    Sequel::OtherRows => outbox.delivered.clear(),
                }
                for output in outputs.outputs {
                    self.forwarder.forget(output.attempt);
                    self.cursors.remove(&output.attempt);
                }
                Ok((!outbox.is_finished).then_some(Event::Delivered))
            }
        }
    }
}

fn is_passed_on(outputs: &Outputs) -> bool {
    outputs.is_large || outputs.sequel == Sequel::Superset
}

/// Rows without columns take no room, but a queue of their batches does.
fn size_bytes(rows: &RecordBatch) -> usize {
    batch_bytes(rows) + size_of::<RecordBatch>()
}

/// Exchanges carry neither names nor promises about NULLs.
fn named(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let options =
        RecordBatchOptions::new().with_row_count(Some(batch.num_rows())).with_match_field_names(false);
    RecordBatch::try_new_with_options(schema.clone(), batch.columns().to_vec(), &options)
        .map_err(Error::internal)
}
