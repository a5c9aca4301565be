//! Rows to the client and, for COPY, from it. At most one batch and one buffer are held.

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use arrow::ipc::writer::StreamWriter;
use berth_plan::{Code, Error, Result};
use bytes::BufMut;
use pgwire::messages::PgWireFrontendMessage as Received;
use pgwire::messages::copy::{
    CopyDone, CopyInResponse, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA as COPY_DATA,
};
use pgwire::messages::data::{FieldDescription, MESSAGE_TYPE_BYTE_DATA_ROW as DATA_ROW, RowDescription};

use super::Connection;
use crate::copy::{Format, Output};
use crate::interrupt::Interrupt;
use crate::rows::Rows;
use crate::session::Load;
use crate::sql::Statement;
use crate::values::{Encoder, pg_type, type_modifier, type_size};

const COLUMNS_MAX: usize = 10_000;

/// None for all in text, one for all alike, or one for each.
#[derive(Default)]
pub struct Formats(pub Vec<i16>);

impl Formats {
    pub fn check(&self, count: usize) -> Result<()> {
        let given = self.0.len();
        if (given > 1 && given != count) || self.0.iter().any(|code| !matches!(code, 0 | 1)) {
            return Err(
                Code::ProtocolViolation.error(format!("expected 0, 1 or {count} formats, each 0 or 1"))
            );
        }
        Ok(())
    }

    pub fn is_binary(&self, index: usize) -> bool {
        self.0.get(index).or(self.0.first()) == Some(&1)
    }
}

pub fn row_tag(statement: &Statement, rows: u64) -> String {
    match statement {
        Statement::Show(_) => "SHOW".to_owned(),
        Statement::Fetch { .. } => format!("FETCH {rows}"),
        _ => format!("SELECT {rows}"),
    }
}

fn column_count(schema: &Schema) -> Result<i16> {
    match schema.fields().len() {
        count @ ..=COLUMNS_MAX => Ok(count as i16),
        _ => Err(Code::TooComplex.error(format!("a result may have {COLUMNS_MAX} columns at most"))),
    }
}

fn encoders(batch: &RecordBatch, formats: &Formats) -> Result<Vec<Encoder>> {
    batch
        .columns()
        .iter()
        .enumerate()
        .map(|(index, column)| Encoder::new(column, formats.is_binary(index)))
        .collect()
}

impl Connection {
    pub fn send_columns(&mut self, schema: &Schema, formats: &Formats) -> Result<()> {
        formats.check(column_count(schema)? as usize)?;
        let fields = schema.fields().iter().enumerate().map(|(index, field)| {
            let (pg, modifier) = (pg_type(field.data_type()), type_modifier(field.data_type()));
            let (name, format) = (field.name().replace('\0', ""), formats.is_binary(index).into());
            FieldDescription::new(name, 0, 0, pg.oid(), type_size(&pg), modifier, format)
        });
        self.wire.send(RowDescription::new(fields.collect()));
        Ok(())
    }

    /// Returns how many it sent: fewer than `most` if the rows have ended.
    pub async fn send_rows(
        &mut self,
        rows: &mut Rows,
        formats: &Formats,
        most: u64,
        interrupt: &Interrupt,
    ) -> Result<u64> {
        let count = column_count(&rows.schema)?;
        formats.check(count as usize)?;
        let body = |columns: &[Encoder], row: usize, out: &mut Vec<u8>| {
            out.put_i16(count);
            columns.iter().for_each(|column| column.write_field(row, out));
        };
        self.send_each(DATA_ROW, body, rows, formats, most, interrupt).await
    }

    async fn send_each(
        &mut self,
        kind: u8,
        mut body: impl FnMut(&[Encoder], usize, &mut Vec<u8>),
        rows: &mut Rows,
        formats: &Formats,
        most: u64,
        interrupt: &Interrupt,
    ) -> Result<u64> {
        let mut sent = 0;
        while sent < most {
            let Some(batch) = self.wire.watch(interrupt.guard(rows.next(most - sent))).await? else { break };
            let columns = encoders(&batch, formats)?;
            for row in 0..batch.num_rows() {
                self.wire.send_with(kind, |out| body(&columns, row, out))?;
                if self.wire.is_full() {
                    interrupt.guard(self.flush()).await?;
                    // A client that reads fast would otherwise keep this thread from all others.
                    tokio::task::yield_now().await;
                }
            }
            sent += batch.num_rows() as u64;
        }
        Ok(sent)
    }

    pub async fn copy_out(&mut self, mut rows: Rows, format: &Format, interrupt: &Interrupt) -> Result<u64> {
        let (count, binary) = (column_count(&rows.schema)?, *format == Format::Arrow);
        self.wire.send(CopyOutResponse::new(binary.into(), count, vec![binary.into(); count as usize]));
        let sent = match format {
            Format::Arrow => interrupt.guard(self.copy_out_arrow(rows)).await?,
            Format::Delimited(dialect) => {
                let mut output = Output::new(dialect.clone());
                if output.has_header() {
                    self.wire.send_with(COPY_DATA, |out| output.header(&rows.schema, out))?;
                }
                let body = |columns: &[Encoder], row: usize, out: &mut Vec<u8>| output.row(columns, row, out);
                self.send_each(COPY_DATA, body, &mut rows, &Formats::default(), u64::MAX, interrupt).await?
            }
        };
        self.wire.send(CopyDone::new());
        Ok(sent)
    }

    async fn copy_out_arrow(&mut self, mut rows: Rows) -> Result<u64> {
        let schema = crate::values::portable_schema(&rows.schema);
        let mut writer = StreamWriter::try_new(Vec::new(), &schema).map_err(Error::internal)?;
        let mut sent = 0;
        while let Some(batch) = self.wire.watch(rows.next(u64::MAX)).await? {
            sent += batch.num_rows() as u64;
            writer.write(&crate::values::portable(&batch, &schema)?).map_err(Error::internal)?;
            self.wire.send_with(COPY_DATA, |out| out.append(writer.get_mut()))?;
            self.flush().await?;
        }
        writer.finish().map_err(Error::internal)?;
        self.wire.send_with(COPY_DATA, |out| out.append(writer.get_mut())).map(|()| sent)
    }

    pub async fn copy_in(&mut self, mut load: Load) -> Result<u64> {
        self.wire.send(CopyInResponse::new(
            load.binary.into(),
            load.columns as i16,
            vec![load.binary.into(); load.columns],
        ));
        self.flush().await?;
        loop {
            match self.receive_in_time().await? {
                Received::CopyData(data) => self.wire.watch(load.push(&mut self.session, &data.data)).await?,
                Received::CopyDone(_) => return self.wire.watch(load.finish(&mut self.session)).await,
                Received::CopyFail(fail) => {
                    return Err(Code::Cancelled.error(format!("COPY from stdin failed: {}", fail.message)));
                }
                Received::Flush(_) | Received::Sync(_) => {}
                _ => {
                    return Err(self
                        .wire
                        .fatal(Code::ProtocolViolation, "unexpected message during COPY from stdin"));
                }
            }
        }
    }
}
