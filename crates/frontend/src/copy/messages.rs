//! Arrow IPC messages from a client. Arrow's reader allocates what a message declares and panics on some
//! that are malformed, so sizes are checked first, and its panics are caught.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::{self, Message, reader};
use berth_plan::{Code, Error, Result};

use super::malformed;

const MOST_BODY_BYTES: usize = 256 << 20;
/// A column of type Null has any number of rows in no bytes.
const MOST_ROWS: i64 = 1 << 24;

#[derive(Default)]
pub struct Messages {
    schema: Option<SchemaRef>,
    dictionaries: HashMap<i64, ArrayRef>,
}

pub fn invalid(why: impl std::fmt::Display) -> Error {
    malformed(format!("cannot read the Arrow stream: {why}"))
}

fn parse(header: &[u8]) -> Result<Message<'_>> {
    ipc::root_as_message(header).map_err(|_| invalid("a message's header is damaged"))
}

impl Messages {
    /// What stands before each header in a stream. With a length of 0, it ends the stream.
    pub fn prefix(header_len: usize) -> [u8; 8] {
        ((header_len as u64) << 32 | 0xffff_ffff).to_le_bytes()
    }

    pub fn body_len(header: &[u8]) -> Result<usize> {
        let len = usize::try_from(parse(header)?.bodyLength()).ok().filter(|len| *len <= MOST_BODY_BYTES);
        len.ok_or_else(|| invalid("a batch is larger than 256 MiB: send smaller ones"))
    }

    pub fn schema(&self) -> Option<&SchemaRef> {
        self.schema.as_ref()
    }

    /// None for the schema and for a dictionary.
    pub fn read(&mut self, header: &[u8], body: &[u8]) -> Result<Option<RecordBatch>> {
        let header = parse(header)?;
        catch_unwind(AssertUnwindSafe(|| self.read_parsed(header, body)))
            .map_err(|_| invalid("a message contradicts itself"))?
    }

    fn read_parsed(&mut self, header: Message, body: &[u8]) -> Result<Option<RecordBatch>> {
        let Some(schema) = &self.schema else {
            let schema =
                header.header_as_schema().ok_or_else(|| invalid("it does not start with a schema"))?;
            self.schema = Some(checked_schema(schema)?);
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

fn checked_schema(schema: ipc::Schema) -> Result<SchemaRef> {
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
    Ok(Arc::new(ipc::convert::fb_to_schema(schema)))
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
