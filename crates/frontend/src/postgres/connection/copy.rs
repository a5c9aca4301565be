//! The messages of COPY, to the client and from it.

use std::pin::pin;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::writer::StreamWriter;
use berth_coordinator::Charge;
use berth_sql::values::Encoder;
use berth_types::{Code, Error, Result, batch_bytes};
use futures::{TryStreamExt, stream};
use pgwire::messages::PgWireFrontendMessage as Received;
use pgwire::messages::copy::{
    CopyDone, CopyInResponse, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA as COPY_DATA,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Connection;
use super::results::{Formats, column_count, format_code};
use crate::copy::{DelimitedWriter, Format, binary};
use crate::interrupt::Interrupt;
use crate::portable::{charge_copies, portable, portable_schema};
use crate::postgres::wire::close_frame;
use crate::rows::Rows;
use crate::session::CopyIn;

/// Within what a result that is being passed on is charged.
const BATCHES_AT_ONCE: usize = 4;

impl Connection {
    pub async fn copy_out(&mut self, mut rows: Rows, format: &Format, interrupt: &Interrupt) -> Result<u64> {
        let (count, code) = (column_count(&rows.schema)?, format_code(format.form()));
        self.wire.send(CopyOutResponse::new(code as i8, count, vec![code; count as usize]));
        let sent = match format {
            Format::Arrow => interrupt.guard(self.copy_out_arrow(rows)).await?,
            Format::Binary => {
                // The header goes with the first row, as PostgreSQL sends it and some clients expect.
                let (formats, mut sent) = (Formats(vec![code]), 0);
                for (header, most) in [(binary::HEADER, 1), (&[][..], u64::MAX)] {
                    let body = move |columns: &[Encoder], row: usize, out: &mut Vec<u8>| {
                        out.extend(header.iter().chain(&count.to_be_bytes()));
                        columns.iter().for_each(|column| column.write_field(row, out));
                    };
                    sent += self.send_each(COPY_DATA, body, &mut rows, &formats, most, interrupt).await?;
                }
                let header = if sent == 0 { binary::HEADER } else { &[] };
                self.wire.send_with(COPY_DATA, |out| out.extend([header, binary::TRAILER].concat()))?;
                sent
            }
            Format::Delimited(dialect) => {
                let mut output = match self.session.settings.is_dumping() {
                    true => DelimitedWriter::for_script(dialect.clone()),
                    false => DelimitedWriter::new(dialect.clone()),
                };
                if output.has_header() {
                    self.wire.send_with(COPY_DATA, |out| output.header(&rows.schema, out))?;
                }
                let body =
                    move |columns: &[Encoder], row: usize, out: &mut Vec<u8>| output.row(columns, row, out);
                self.send_each(COPY_DATA, body, &mut rows, &Formats::default(), u64::MAX, interrupt).await?
            }
        };
        self.wire.send(CopyDone::new());
        Ok(sent)
    }

    /// Batches are encoded on several threads. None has a dictionary, so none depends on those before it.
    async fn copy_out_arrow(&mut self, rows: Rows) -> Result<u64> {
        let schema = portable_schema(&rows.schema);
        let mut writer = StreamWriter::try_new(Vec::new(), &schema).map_err(Error::internal)?;
        self.wire.send_with(COPY_DATA, |out| out.append(writer.get_mut()))?;
        let start = (rows, self.session.quota.clone(), Arc::new(Semaphore::new(BATCHES_AT_ONCE)));
        let batches = stream::try_unfold(start, async |(mut rows, quota, turns)| {
            let mut turn = turns.clone().acquire_owned().await.map_err(Error::internal)?;
            let Some(batch) = rows.next(u64::MAX).await? else { return Ok(None) };
            let charge = quota.patiently(|| charge_copies(&batch, &quota)).await?;
            // One that needs a charge of its own is sent before the next is taken.
            if charge.bytes() > 0 {
                let others = turns.clone().acquire_many_owned(BATCHES_AT_ONCE as u32 - 1);
                turn.merge(others.await.map_err(Error::internal)?);
            }
            Ok(Some(((batch, charge, turn), (rows, quota, turns))))
        });
        let encode = |(batch, charge, turn): (RecordBatch, Charge, OwnedSemaphorePermit)| {
            let schema = schema.clone();
            let encoding = tokio::spawn(async move {
                Ok((arrow_message(&batch, &schema)?, batch.num_rows() as u64, charge, turn))
            });
            async move { AbortOnDropHandle::new(encoding).await.map_err(Error::internal)? }
        };
        let (mut messages, mut sent) = (pin!(batches.map_ok(encode).try_buffered(BATCHES_AT_ONCE)), 0);
        while let Some((mut message, rows, charge, _turn)) = self.wire.watch(messages.try_next()).await? {
            drop(charge);
            sent += rows;
            self.wire.patiently(&Interrupt::default(), |wire| wire.send_framed(&mut message)).await?;
            self.flush().await?;
        }
        writer.finish().map_err(Error::internal)?;
        self.wire.send_with(COPY_DATA, |out| out.append(writer.get_mut())).map(|()| sent)
    }

    pub async fn copy_in(&mut self, load: CopyIn) -> Result<u64> {
        let cancelled = self.session.copy_cancelled();
        tokio::select! {
            biased;
            error = cancelled => Err(error),
            rows = self.receive_rows(load) => rows,
        }
    }

    async fn receive_rows(&mut self, mut load: CopyIn) -> Result<u64> {
        let code = format_code(load.form);
        self.wire.send(CopyInResponse::new(code as i8, load.columns as i16, vec![code; load.columns]));
        self.flush().await?;
        loop {
            let received = timeout(self.session.settings.idle_timeout(), self.wire.receive()).await;
            match received.map_err(|_| self.idled())?? {
                Received::CopyData(data) => self.wire.watch(load.push(&mut self.session, &data.data)).await?,
                Received::CopyDone(_) => return self.wire.watch(load.finish(&mut self.session)).await,
                Received::CopyFail(fail) => {
                    return Err(Code::Cancelled.error(format!("COPY from stdin failed: {}", fail.message)));
                }
                Received::Flush(_) | Received::Sync(_) => {}
                _ => {
                    let message = "unexpected message during COPY from stdin";
                    return Err(self.wire.fatal(Code::ProtocolViolation, message));
                }
            }
        }
    }
}

fn arrow_message(batch: &RecordBatch, schema: &SchemaRef) -> Result<Vec<u8>> {
    let mut writer =
        StreamWriter::try_new(Vec::with_capacity(batch_bytes(batch)), schema).map_err(Error::internal)?;
    // The stream has had its schema, and the frame takes that place.
    writer.get_mut().clear();
    writer.get_mut().extend([COPY_DATA, 0, 0, 0, 0]);
    writer.write(&portable(batch, schema)?).map_err(Error::internal)?;
    let mut message = std::mem::take(writer.get_mut());
    close_frame(&mut message).map(|()| message)
}
