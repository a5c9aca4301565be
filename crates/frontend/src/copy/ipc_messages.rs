//! Arrow IPC messages from a client. Arrow's reader allocates what a message declares and panics on some
//! that are malformed, so types and sizes are checked first.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BufferSpec, RecordBatch, layout};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, SchemaRef};
use arrow::ipc::{self, Message, reader};
use berth_types::{Code, Error, Result};

use super::malformed;

pub const PREFIX_BYTES: usize = 8;
const CONTINUATION: u64 = 0xffff_ffff;
const BODY_BYTES_MAX: usize = 256 << 20;
/// A column of type Null has any number of rows in no bytes.
const ROWS_MAX: i64 = 1 << 24;

#[derive(Default)]
pub struct Messages {
    schema: Option<SchemaRef>,
    dictionary_types: HashMap<i64, DataType>,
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
    pub fn prefix(header_len: usize) -> [u8; PREFIX_BYTES] {
        ((header_len as u64) << 32 | CONTINUATION).to_le_bytes()
    }

    pub fn body_len(header: &[u8]) -> Result<usize> {
        let len = usize::try_from(parse(header)?.bodyLength()).ok().filter(|len| *len <= BODY_BYTES_MAX);
        len.ok_or_else(|| invalid("a batch is larger than 256 MiB: send smaller ones"))
    }

    pub fn schema(&self) -> Option<&SchemaRef> {
        self.schema.as_ref()
    }

    pub fn dictionary_bytes(&self) -> usize {
        self.dictionaries.values().map(|values| values.get_buffer_memory_size()).sum()
    }

    /// None for the schema and for a dictionary.
    pub fn read(&mut self, header: &[u8], body: &[u8]) -> Result<Option<RecordBatch>> {
        let header = parse(header)?;
        let Some(schema) = &self.schema else {
            let schema =
                header.header_as_schema().ok_or_else(|| invalid("it does not start with a schema"))?;
            return self.read_schema(schema).map(|()| None);
        };
        let (body, version) = (Buffer::from_slice_ref(body), header.version());
        if let Some(dictionary) = header.header_as_dictionary_batch() {
            let known = self.dictionary_types.get(&dictionary.id()).zip(dictionary.data());
            let (values, batch) = known.ok_or_else(|| invalid("a dictionary belongs to no column"))?;
            check_batch(batch, [values].into_iter(), body.len())?;
            reader::read_dictionary(&body, dictionary, schema, &mut self.dictionaries, &version)
                .map_err(invalid)?;
            if self.dictionary_bytes() > BODY_BYTES_MAX {
                return Err(invalid("its dictionaries take more than 256 MiB"));
            }
            return Ok(None);
        }
        let batch = header.header_as_record_batch().ok_or_else(|| invalid("a message is not a batch"))?;
        check_batch(batch, schema.fields().iter().map(|field| field.data_type()), body.len())?;
        let batch =
            reader::read_record_batch(&body, batch, schema.clone(), &self.dictionaries, None, &version);
        batch.map(Some).map_err(invalid)
    }

    fn read_schema(&mut self, written: ipc::Schema) -> Result<()> {
        if !written.endianness().equals_to_target_endianness() {
            return Err(invalid("it is big-endian"));
        }
        let fields = written.fields().ok_or_else(|| invalid("it has no columns"))?;
        if let Some(unfit) = fields.iter().find(|field| plain(field).is_none()) {
            let name = unfit.name().unwrap_or_default();
            return Err(
                Code::InvalidData.error(format!("column {name} has an Arrow type that no table can hold"))
            );
        }
        let schema = ipc::convert::fb_to_schema(written);
        for (written, field) in fields.iter().zip(schema.fields()) {
            if let (Some(dictionary), DataType::Dictionary(_, values)) =
                (written.dictionary(), field.data_type())
                && *self.dictionary_types.entry(dictionary.id()).or_insert_with(|| *values.clone())
                    != **values
            {
                return Err(invalid("a dictionary has two types"));
            }
        }
        self.schema = Some(Arc::new(schema));
        Ok(())
    }
}

/// None unless the type is well-formed, and is not nested or is a list of such values.
fn plain(field: &ipc::Field) -> Option<()> {
    use ipc::Type as T;
    let is_integer = |integer: ipc::Int| matches!(integer.bitWidth(), 8 | 16 | 32 | 64);
    let keys_fit = field.dictionary().is_none_or(|dictionary| dictionary.indexType().is_some_and(is_integer));
    let values_fit = match field.type_type() {
        T::Null => field.dictionary().is_none(),
        T::Bool | T::Utf8 | T::LargeUtf8 | T::Utf8View | T::Binary | T::LargeBinary | T::BinaryView => true,
        T::Int => is_integer(field.type_as_int()?),
        T::FloatingPoint => field.type_as_floating_point()?.precision().variant_name().is_some(),
        T::Date => field.type_as_date()?.unit().variant_name().is_some(),
        T::Timestamp => field.type_as_timestamp()?.unit().variant_name().is_some(),
        T::Duration => field.type_as_duration()?.unit().variant_name().is_some(),
        T::Interval => field.type_as_interval()?.unit() == ipc::IntervalUnit::MONTH_DAY_NANO,
        T::FixedSizeBinary => field.type_as_fixed_size_binary()?.byteWidth() == 16,
        T::Time => {
            let time = field.type_as_time()?;
            let is_fine = [ipc::TimeUnit::MICROSECOND, ipc::TimeUnit::NANOSECOND].contains(&time.unit());
            time.unit().variant_name().is_some() && time.bitWidth() == if is_fine { 64 } else { 32 }
        }
        T::List | T::LargeList => {
            let item = field.children().filter(|items| items.len() == 1)?.get(0);
            let is_flat = ![T::Null, T::List, T::LargeList].contains(&item.type_type());
            is_flat && field.dictionary().is_none() && item.dictionary().is_none() && plain(&item).is_some()
        }
        T::Decimal => {
            let decimal = field.type_as_decimal()?;
            let (_, most) = [(32, 9), (64, 18), (128, 38), (256, 76)]
                .into_iter()
                .find(|(bits, _)| *bits == decimal.bitWidth())?;
            (1..=most).contains(&decimal.precision()) && (0..=decimal.precision()).contains(&decimal.scale())
        }
        _ => false,
    };
    require(keys_fit && values_fit)
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn check_batch<'a>(
    batch: ipc::RecordBatch,
    columns: impl Iterator<Item = &'a DataType>,
    body_len: usize,
) -> Result<()> {
    if batch.compression().is_some() {
        return Err(Code::Unsupported.error("a compressed Arrow stream is not supported"));
    }
    if !(0..=ROWS_MAX).contains(&batch.length()) {
        return Err(invalid(format!("a batch may have {ROWS_MAX} rows at most")));
    }
    fits(batch, columns, body_len as i64)
        .ok_or_else(|| invalid("a batch does not fit its schema or its size"))
}

/// None unless each column has its buffers, in order and inside the body. Arrow checks the rest: that they are
/// long enough, and what is in them.
fn fits<'a>(
    batch: ipc::RecordBatch,
    columns: impl Iterator<Item = &'a DataType>,
    body_len: i64,
) -> Option<()> {
    let (mut nodes, mut buffers) = (batch.nodes()?.iter(), batch.buffers()?.iter());
    let mut extra_counts = batch.variadicBufferCounts().into_iter().flatten();
    let mut end = 0;
    // Buffers that overlap would each be copied to align them.
    let mut next_len = || {
        let buffer = buffers.next()?;
        require(buffer.offset() >= if buffer.length() == 0 { 0 } else { end })?;
        end = end.max(buffer.offset().checked_add(buffer.length())?);
        usize::try_from(buffer.length()).ok().filter(|_| end <= body_len)
    };
    // The items of a list follow it, and each takes at least a bit.
    let with_items = |column: &'a DataType| {
        let items = if let DataType::List(item) | DataType::LargeList(item) = column {
            Some((item.data_type(), 0..=8 * body_len))
        } else {
            None
        };
        [(column, batch.length()..=batch.length())].into_iter().chain(items)
    };
    for (column, lengths) in columns.flat_map(with_items) {
        let (node, layout) = (nodes.next()?, layout(column));
        require(lengths.contains(&node.length()) && (0..=node.length()).contains(&node.null_count()))?;
        if layout.can_contain_null_mask {
            require(next_len()? * 8 >= node.length() as usize || node.null_count() == 0)?;
        }
        for buffer in layout.buffers {
            let width = if let BufferSpec::FixedWidth { byte_width, .. } = buffer { byte_width } else { 1 };
            require(next_len()?.is_multiple_of(width))?;
        }
        let extra = if layout.variadic { u64::try_from(extra_counts.next()?).ok()? } else { 0 };
        (0..extra).try_for_each(|_| next_len().map(drop))?;
    }
    require(extra_counts.next().is_none())
}
