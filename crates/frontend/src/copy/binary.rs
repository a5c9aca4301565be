//! PostgreSQL's binary format. It names no types, so each value must be in the binary form of its column's own.
//!
//! ```text
//! signature │ flags │ an extension, after its length │ rows: a count of fields, and each after its length │ -1
//! ```

use arrow::array::{ArrayRef, BinaryBuilder, RecordBatch};
use berth_sql::storing::{Misfit, convert};
use berth_sql::values::{Form, from_binary, pg_type, reading_bytes};
use berth_types::{Column, Result};
use bytes::Buf;
use pgwire::api::Type;

use super::{BATCH_BYTES, BATCH_ROWS, Decoder, Target, malformed};

/// The signature, no flags and no extension.
pub const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
pub const TRAILER: &[u8] = &[0xff, 0xff];
const SIGNATURE_BYTES: usize = 11;
const FIELD_BYTES_MAX: usize = 1 << 30;

pub struct Binary {
    target: Target,
    input: Vec<u8>,
    /// How much of `input` has been read.
    read: usize,
    stage: Stage,
    has_ended: bool,
    fields: Vec<BinaryBuilder>,
    types: Vec<Type>,
    /// What it will take to make a batch of `fields`.
    batch_bytes: usize,
    /// In earlier batches, and in `fields`.
    rows_before: usize,
    rows: usize,
}

#[derive(PartialEq, Eq)]
enum Stage {
    Header,
    Rows,
    AfterTrailer,
}

impl Binary {
    pub fn new(target: Target) -> Binary {
        let fields = target.columns().map(|_| BinaryBuilder::with_capacity(0, 0)).collect();
        Binary {
            types: target.columns().map(|column| pg_type(&column.data_type())).collect(),
            batch_bytes: 0,
            target,
            input: Vec::new(),
            read: 0,
            stage: Stage::Header,
            has_ended: false,
            fields,
            rows_before: 0,
            rows: 0,
        }
    }

    /// Reads the header, a row or the trailer. `None` if not all of it has come.
    fn step(&mut self) -> Option<Result<()>> {
        let mut rest = &self.input[self.read..];
        match self.stage {
            Stage::Header => {
                let signature = rest.split_off(..SIGNATURE_BYTES)?;
                // The upper half of the flags is for what a reader must understand.
                if *signature != HEADER[..SIGNATURE_BYTES] || rest.try_get_u32().ok()? >> 16 != 0 {
                    return Some(Err(malformed("COPY file signature or flags not recognized")));
                }
                let extension_bytes = rest.try_get_u32().ok()? as usize;
                rest.split_off(..extension_bytes)?;
                self.stage = Stage::Rows;
            }
            Stage::Rows => match rest.try_get_i16().ok()? {
                -1 => self.stage = Stage::AfterTrailer,
                count if usize::try_from(count) != Ok(self.fields.len()) => {
                    return Some(Err(malformed(format!(
                        "row field count is {count}, expected {}",
                        self.fields.len()
                    ))));
                }
                count => {
                    let mut field = |_| match rest.try_get_i32().ok()? {
                        -1 => Some(None),
                        len => rest.split_off(..len as u32 as usize).map(Some),
                    };
                    let values = (0..count).map(&mut field).collect::<Option<Vec<_>>>()?;
                    if values.iter().flatten().any(|value| value.len() > FIELD_BYTES_MAX) {
                        return Some(Err(malformed("a field may have 1 GiB")));
                    }
                    let sizes = self.types.iter().zip(&values);
                    let sizes =
                        sizes.map(|(pg, value)| reading_bytes(pg, value.unwrap_or_default(), Form::Binary));
                    self.batch_bytes += sizes.sum::<usize>() + self.target.row_bytes();
                    self.fields.iter_mut().zip(values).for_each(|(field, value)| field.append_option(value));
                    self.rows += 1;
                }
            },
            Stage::AfterTrailer => {
                return rest.first().map(|_| Err(malformed("received copy data after EOF marker")));
            }
        }
        self.read = self.input.len() - rest.len();
        Some(Ok(()))
    }

    fn batch(&mut self) -> Result<RecordBatch> {
        self.target.peak.raise_to(self.input.len() + 2 * std::mem::take(&mut self.batch_bytes))?;
        let Binary { target, fields, rows_before, .. } = self;
        let column = |(field, column): (&mut BinaryBuilder, &Column)| -> Result<ArrayRef> {
            let values = from_binary(&pg_type(&column.data_type()), &field.finish());
            let values = values.map_err(|(row, error)| Misfit { row, error });
            values.and_then(|values| convert(&values, column, &target.zone)).map_err(
                |Misfit { row, error }| {
                    target.error_at(
                        format_args!("row {}, column {}", *rows_before + row + 1, column.name),
                        error,
                    )
                },
            )
        };
        let columns = fields.iter_mut().zip(target.columns()).map(column).collect::<Result<_>>()?;
        let first = self.rows_before + 1;
        self.rows_before += std::mem::take(&mut self.rows);
        self.target.batch(columns, |row| format!("row {}", first + row))
    }
}

impl Decoder for Binary {
    fn push(&mut self, bytes: &[u8]) {
        self.input.drain(..std::mem::take(&mut self.read));
        self.input.extend_from_slice(bytes);
    }

    fn end(&mut self) {
        self.has_ended = true;
    }

    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        while self.step().transpose()?.is_some() {
            if self.rows == BATCH_ROWS || self.batch_bytes >= BATCH_BYTES {
                return self.batch().map(Some);
            }
        }
        // As in PostgreSQL, the trailer may be left out.
        if self.has_ended && (self.stage == Stage::Header || self.read < self.input.len()) {
            return Err(malformed("unexpected EOF in COPY data"));
        }
        (self.has_ended && self.rows > 0).then(|| self.batch()).transpose()
    }
}
