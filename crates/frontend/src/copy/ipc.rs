//! An Arrow IPC stream, to batches of a table's types.

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use berth_sql::storing::{convert_foreign, first_within, sizes};
use berth_sql::values::pg_type;
use berth_types::{Code, Column, Result};

use super::ipc_messages::{Messages, PREFIX_BYTES, invalid};
use super::{BATCH_BYTES, Decoder, Target, malformed};

const HEADER_BYTES_MAX: usize = 1 << 20;

pub struct Ipc {
    target: Target,
    input: Vec<u8>,
    /// Where the next message starts in `input`.
    start: usize,
    ended: bool,
    messages: Messages,
    saw_end_marker: bool,
    /// Rows of the last message that are not converted yet.
    unconverted: Option<RecordBatch>,
    rows_done: usize,
}

impl Decoder for Ipc {
    fn push(&mut self, bytes: &[u8]) {
        self.input.drain(..self.start);
        self.start = 0;
        self.input.extend_from_slice(bytes);
    }

    fn end(&mut self) {
        self.ended = true;
    }

    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(rows) = self.unconverted.take().filter(|rows| rows.num_rows() > 0) {
                let batch = self.convert_some(&rows)?;
                let len = batch.num_rows();
                self.unconverted = Some(rows.slice(len, rows.num_rows() - len));
                self.rows_done += len;
                return Ok(Some(batch));
            }
            let read = self.read_message();
            if !read
                .map_err(|error| self.target.error_at(format_args!("after row {}", self.rows_done), error))?
            {
                return Ok(None);
            }
        }
    }
}

impl Ipc {
    pub fn new(target: Target) -> Ipc {
        Ipc {
            target,
            input: Vec::new(),
            start: 0,
            ended: false,
            messages: Messages::default(),
            saw_end_marker: false,
            unconverted: None,
            rows_done: 0,
        }
    }

    /// False if no whole message is waiting.
    fn read_message(&mut self) -> Result<bool> {
        let input = &self.input[self.start..];
        if self.saw_end_marker {
            return if input.is_empty() {
                Ok(false)
            } else {
                Err(malformed("there is data after the stream's end"))
            };
        }
        let Some((header, body)) = split_message(input)? else {
            return if self.ended { Err(malformed("the Arrow stream was cut short")) } else { Ok(false) };
        };
        self.start += PREFIX_BYTES + header.len() + body.len();
        self.saw_end_marker = header.is_empty();
        if !self.saw_end_marker {
            self.unconverted = self.messages.read(header, body)?;
        }
        if self.unconverted.is_none() {
            check_columns(self.messages.schema().ok_or_else(|| invalid("it has no schema"))?, &self.target)?;
        }
        Ok(true)
    }

    /// The first of `rows`, as many as make a batch.
    fn convert_some(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let given = |column: &Column| rows.column_by_name(&column.name).expect("the schema was checked");
        let len = rows.num_rows().min(self.target.rows_max());
        let first = Vec::from_iter(self.target.columns().map(|column| (given(column).slice(0, len), column)));
        let sizes = first.iter().filter_map(|(values, column)| sizes(values, &pg_type(&column.data_type())));
        let (len, bytes) = first_within(sizes, len, BATCH_BYTES);
        let held_bytes = self.input.len() + self.messages.dictionary_bytes();
        self.target.peak.raise_to(held_bytes + bytes + len * self.target.row_bytes())?;
        let columns = first.iter().map(|(values, column)| {
            convert_foreign(&values.slice(0, len), column, &self.target.zone).map_err(|misfit| {
                let place = format_args!("row {}, column {}", self.rows_done + misfit.row + 1, column.name);
                self.target.error_at(place, misfit.error)
            })
        });
        self.target.batch(columns.collect::<Result<_>>()?, |row| format!("row {}", self.rows_done + row + 1))
    }
}

/// The first message's header and body, once all of it is there. The stream's end has an empty header.
fn split_message(input: &[u8]) -> Result<Option<(&[u8], &[u8])>> {
    let Some((prefix, rest)) = input.split_first_chunk::<PREFIX_BYTES>() else { return Ok(None) };
    let header_len = (u64::from_le_bytes(*prefix) >> 32) as usize;
    if *prefix != Messages::prefix(header_len) || header_len > HEADER_BYTES_MAX {
        return Err(invalid("this is not the IPC streaming format"));
    }
    let Some((header, rest)) = rest.split_at_checked(header_len) else { return Ok(None) };
    let body_len = if header.is_empty() { 0 } else { Messages::body_len(header)? };
    Ok(rest.get(..body_len).map(|body| (header, body)))
}

fn check_columns(schema: &Schema, target: &Target) -> Result<()> {
    if let Some(missing) = target.columns().find(|column| schema.column_with_name(&column.name).is_none()) {
        return Err(Code::UndefinedColumn.error(format!("the input has no column {}", missing.name)));
    }
    if schema.fields().len() > target.columns().len() {
        let mut names = schema.fields().iter().map(|field| field.name());
        return Err(match names.find(|name| target.columns().all(|column| column.name != **name)) {
            Some(name) => Code::UndefinedColumn.error(format!("the input's column {name} has nowhere to go")),
            None => invalid("two columns have one name"),
        });
    }
    Ok(())
}
