//! An Arrow IPC stream from a client. Arrow's reader allocates what a message declares and panics on some
//! that are malformed, so sizes are checked first, and its panics are caught.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::{self, Message, reader};
use berth_plan::{Code, Error, Result};

use super::{BATCH_BYTES, BATCH_ROWS, Decoder, Target, convert, malformed};

const CONTINUATION: [u8; 4] = [0xff; 4];
const MOST_HEADER_BYTES: usize = 1 << 20;
const MOST_BODY_BYTES: usize = 256 << 20;
/// A column of type Null has any number of rows in no bytes.
const MOST_ROWS: i64 = 1 << 24;

pub struct Ipc {
    target: Target,
    input: Vec<u8>,
    start: usize,
    ended: bool,
    stream: Stream,
    /// Rows of the last message that are not converted yet.
    unconverted: Option<RecordBatch>,
    rows_done: usize,
}

#[derive(Default)]
struct Stream {
    schema: Option<SchemaRef>,
    dictionaries: HashMap<i64, ArrayRef>,
    saw_end_marker: bool,
}

enum Frame<'a> {
    Message { header: Message<'a>, body: &'a [u8] },
    End,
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
            let row = self.rows_done;
            if !self
                .read_frame()
                .map_err(|error| self.target.error_at(format_args!("after row {row}"), error))?
            {
                return Ok(None);
            }
        }
    }
}

impl Ipc {
    pub fn new(target: Target) -> Ipc {
        let stream = Stream::default();
        Ipc { target, input: Vec::new(), start: 0, ended: false, stream, unconverted: None, rows_done: 0 }
    }

    /// False if there is no whole one to read.
    fn read_frame(&mut self) -> Result<bool> {
        let input = &self.input[self.start..];
        if self.stream.saw_end_marker {
            return if input.is_empty() {
                Ok(false)
            } else {
                Err(malformed("there is data after the stream's end"))
            };
        }
        let Some((frame, len)) = frame(input)? else {
            return if self.ended { Err(malformed("the Arrow stream was cut short")) } else { Ok(false) };
        };
        self.start += len;
        match frame {
            Frame::End if self.stream.schema.is_none() => return Err(invalid("it has no schema")),
            Frame::End => self.stream.saw_end_marker = true,
            Frame::Message { header, body } => {
                let read = AssertUnwindSafe(|| self.stream.read(header, body, &self.target));
                self.unconverted =
                    catch_unwind(read).map_err(|_| invalid("a message contradicts itself"))??;
            }
        }
        Ok(true)
    }

    fn convert_some(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let mut len = rows.num_rows().min(BATCH_ROWS);
        loop {
            let columns = self.target.columns().map(|column| {
                let values = rows.column_by_name(&column.name).expect("the schema was checked").slice(0, len);
                convert(&values, column).map_err(|misfit| {
                    let place =
                        format_args!("row {}, column {}", self.rows_done + misfit.row + 1, column.name);
                    self.target.error_at(place, misfit.error)
                })
            });
            let columns = columns.collect::<Result<Vec<_>>>()?;
            // Views and dictionaries can repeat one long string in every row, which a segment then spells out.
            let strings = columns.iter().filter_map(|column| column.as_string_view_opt());
            let bytes: usize = strings.map(|column| column.total_buffer_bytes_used()).sum();
            if len == 1 || bytes <= 4 * BATCH_BYTES {
                return self.target.batch(columns);
            }
            len = (len / (bytes / BATCH_BYTES)).max(1);
        }
    }
}

impl Stream {
    fn read(&mut self, header: Message, body: &[u8], target: &Target) -> Result<Option<RecordBatch>> {
        let Some(schema) = &self.schema else {
            let schema =
                header.header_as_schema().ok_or_else(|| invalid("it does not start with a schema"))?;
            self.schema = Some(checked_schema(schema, target)?);
            return Ok(None);
        };
        let (body, version) = (Buffer::from_slice_ref(body), header.version());
        if let Some(dictionary) = header.header_as_dictionary_batch() {
            check_sizes(dictionary.data().ok_or_else(|| invalid("a dictionary has no values"))?, body.len())?;
            reader::read_dictionary(&body, dictionary, schema, &mut self.dictionaries, &version)
                .map_err(invalid)?;
            if self.dictionaries.values().map(|values| values.get_buffer_memory_size()).sum::<usize>()
                > MOST_BODY_BYTES
            {
                return Err(invalid("its dictionaries take more than 256 MiB"));
            }
            return Ok(None);
        }
        let batch = header.header_as_record_batch().ok_or_else(|| invalid("a message is not a batch"))?;
        check_sizes(batch, body.len())?;
        let batch =
            reader::read_record_batch(&body, batch, schema.clone(), &self.dictionaries, None, &version);
        batch.map(Some).map_err(invalid)
    }
}

fn invalid(why: impl std::fmt::Display) -> Error {
    malformed(format!("cannot read the Arrow stream: {why}"))
}

/// The first frame and its length, once all of it is there.
fn frame(input: &[u8]) -> Result<Option<(Frame<'_>, usize)>> {
    let Some((prefix, rest)) = input.split_first_chunk::<8>() else { return Ok(None) };
    let header_len = u32::from_le_bytes([prefix[4], prefix[5], prefix[6], prefix[7]]) as usize;
    if !prefix.starts_with(&CONTINUATION) || header_len > MOST_HEADER_BYTES {
        return Err(invalid("this is not the IPC streaming format"));
    }
    if header_len == 0 {
        return Ok(Some((Frame::End, 8)));
    }
    let Some((header, rest)) = rest.split_at_checked(header_len) else { return Ok(None) };
    let header = ipc::root_as_message(header).map_err(|_| invalid("a message's header is damaged"))?;
    let body_len = usize::try_from(header.bodyLength()).ok().filter(|len| *len <= MOST_BODY_BYTES);
    let body_len = body_len.ok_or_else(|| invalid("a batch is larger than 256 MiB: send smaller ones"))?;
    Ok(rest.get(..body_len).map(|body| (Frame::Message { header, body }, 8 + header_len + body_len)))
}

fn checked_schema(schema: ipc::Schema, target: &Target) -> Result<SchemaRef> {
    if !schema.endianness().equals_to_target_endianness() {
        return Err(invalid("it is big-endian"));
    }
    let mut fields = schema.fields().ok_or_else(|| invalid("it has no columns"))?.iter();
    if let Some(nested) = fields.find(|field| field.children().is_some_and(|children| !children.is_empty())) {
        let name = nested.name().unwrap_or_default();
        return Err(
            Code::InvalidData.error(format!("column {name} is nested, which no table's column can be"))
        );
    }
    let schema = ipc::convert::fb_to_schema(schema);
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
    Ok(Arc::new(schema))
}

fn check_sizes(batch: ipc::RecordBatch, body_len: usize) -> Result<()> {
    if batch.compression().is_some() {
        return Err(Code::Unsupported.error("a compressed Arrow stream is not supported"));
    }
    let rows = batch.nodes().into_iter().flatten().map(|node| node.length());
    if rows.chain([batch.length()]).any(|rows| !(0..=MOST_ROWS).contains(&rows)) {
        return Err(invalid(format!("a batch may have {MOST_ROWS} rows at most")));
    }
    // Buffers that overlap would each be copied to align them.
    let mut buffers = batch.buffers().into_iter().flatten();
    let fits = buffers.try_fold(0, |end, buffer| match buffer.length() {
        0 if (0..=body_len as i64).contains(&buffer.offset()) => Some(end),
        len if len > 0 && buffer.offset() >= end => buffer.offset().checked_add(len),
        _ => None,
    });
    if fits.is_some_and(|end| end <= body_len as i64) {
        Ok(())
    } else {
        Err(invalid("a buffer is out of place"))
    }
}
