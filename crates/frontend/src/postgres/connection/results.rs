//! Rows to the client. Printing values is most of the work, so a long result is printed in
//! pieces, by several threads at once.

use std::collections::VecDeque;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use berth_binder::types::Type;
use berth_sql::literals::Zone;
use berth_sql::values::{Encoder, Form, type_size};
use berth_types::{Code, Error, Result, batch_bytes};
use bytes::BufMut;
use pgwire::messages::data::{FieldDescription, MESSAGE_TYPE_BYTE_DATA_ROW as DATA_ROW, RowDescription};
use tokio_util::task::AbortOnDropHandle;

use super::Connection;
use crate::interrupt::Interrupt;
use crate::postgres::wire::frame;
use crate::rows::Rows;
use crate::sql::Statement;

const COLUMNS_MAX: usize = 10_000;
const PIECE_ROWS: u64 = 2048;
/// Together these bound the rows that are being printed, within what the result is charged. Wider ones go one by one.
const PIECE_BYTES_MAX: usize = 1 << 20;
const PIECES_AT_ONCE: usize = 6;
/// Even a NULL has its length.
const FIELD_BYTES: usize = 4;

type Encoding = AbortOnDropHandle<Result<Vec<u8>>>;

/// A client's format codes: none if all values are text, one for all alike, or one for each.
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

    pub fn form(&self, index: usize) -> Form {
        if self.0.get(index).or(self.0.first()) == Some(&format_code(Form::Binary)) {
            Form::Binary
        } else {
            Form::Text
        }
    }
}

pub fn format_code(form: Form) -> i16 {
    match form {
        Form::Text => 0,
        Form::Binary => 1,
    }
}

pub fn row_tag(statement: &Statement, rows: u64) -> String {
    match statement {
        Statement::Show(_) => "SHOW".to_owned(),
        Statement::Change(change) => format!("{} {rows}", change.tag),
        Statement::Fetch { .. } => format!("FETCH {rows}"),
        _ => format!("SELECT {rows}"),
    }
}

pub fn column_count(schema: &Schema) -> Result<i16> {
    match schema.fields().len() {
        count @ ..=COLUMNS_MAX => Ok(count as i16),
        _ => Err(Code::TooComplex.error(format!("a result may have {COLUMNS_MAX} columns at most"))),
    }
}

fn encoders(batch: &RecordBatch, schema: &Schema, formats: &Formats, zone: &Zone) -> Result<Vec<Encoder>> {
    let columns = batch.columns().iter().zip(schema.fields()).enumerate();
    columns
        .map(|(index, (column, field))| {
            Encoder::of_type(column, &Type::sent(field).0, formats.form(index), zone)
        })
        .collect()
}

impl Connection {
    pub fn send_columns(&mut self, schema: &Schema, formats: &Formats) -> Result<()> {
        formats.check(column_count(schema)? as usize)?;
        // As fields, as a message, and in the output.
        self.wire.make_room(3 * schema.fields().iter().map(|field| field.name().len()).sum::<usize>())?;
        let fields = schema.fields().iter().enumerate().map(|(index, field)| {
            let (pg, modifier) = Type::sent(field);
            let (name, format) = (field.name().replace('\0', ""), format_code(formats.form(index)));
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
        let body = move |columns: &[Encoder], row: usize, out: &mut Vec<u8>| {
            out.put_i16(count);
            columns.iter().for_each(|column| column.write_field(row, out));
        };
        self.send_each(DATA_ROW, body, rows, formats, most, interrupt).await
    }

    /// Sends a message of this `kind` for each row.
    pub async fn send_each(
        &mut self,
        kind: u8,
        mut body: impl FnMut(&[Encoder], usize, &mut Vec<u8>) + Clone + Send + 'static,
        rows: &mut Rows,
        formats: &Formats,
        most: u64,
        interrupt: &Interrupt,
    ) -> Result<u64> {
        let (mut sent, mut encoding) = (0, VecDeque::new());
        while sent < most {
            if !encoding.is_empty() && (encoding.len() == PIECES_AT_ONCE || !rows.is_ready()) {
                self.send_first(&mut encoding, interrupt).await?;
                continue;
            }
            let next = rows.next((most - sent).min(PIECE_ROWS));
            let Some(batch) = self.wire.watch(interrupt.guard(next)).await? else { break };
            let (columns, count) = (
                encoders(&batch, &rows.schema, formats, self.session.settings.time_zone())?,
                batch.num_rows(),
            );
            sent += count as u64;
            let bytes = batch_bytes(&batch) + FIELD_BYTES * count * columns.len();
            if sent > PIECE_ROWS && bytes <= PIECE_BYTES_MAX {
                let mut body = body.clone();
                encoding.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                    let mut messages = Vec::new();
                    (0..count)
                        .try_for_each(|row| frame(kind, |out| body(&columns, row, out), &mut messages))?;
                    Ok(messages)
                })));
                continue;
            }
            while !encoding.is_empty() {
                self.send_first(&mut encoding, interrupt).await?;
            }
            self.wire.patiently(interrupt, |wire| wire.make_room(bytes / count)).await?;
            for row in 0..count {
                self.wire
                    .patiently(interrupt, |wire| wire.send_with(kind, |out| body(&columns, row, out)))
                    .await?;
                if self.wire.is_full() {
                    interrupt.guard(self.flush()).await?;
                    // A client that reads fast would otherwise keep this thread from all others.
                    tokio::task::yield_now().await;
                }
            }
        }
        while !encoding.is_empty() {
            self.send_first(&mut encoding, interrupt).await?;
        }
        Ok(sent)
    }

    async fn send_first(&mut self, encoding: &mut VecDeque<Encoding>, interrupt: &Interrupt) -> Result<()> {
        let mut messages =
            encoding.pop_front().expect("some rows are being encoded").await.map_err(Error::internal)??;
        self.wire.patiently(interrupt, |wire| wire.send_framed(&mut messages)).await?;
        if self.wire.is_full() { interrupt.guard(self.flush()).await } else { Ok(()) }
    }
}
