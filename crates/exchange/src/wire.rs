//! A batch as bytes, for the network or a spill file.
//!
//! Columns of SQL's types are packed: each number takes only the bytes that its column's range needs, and text
//! goes without its views. A batch with any other column, such as an aggregate's list, goes as Arrow IPC.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, MAX_INLINE_VIEW_LEN, PrimitiveArray, RecordBatch, StringArray,
    StringViewArray, downcast_primitive, downcast_primitive_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowPrimitiveType, DataType};
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use berth_plan::{ColumnType, Error, Result, batch_bytes};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::narrow::{self, take};
use crate::rows;

/// What an IPC stream begins with. A header begins with [`PACKED`].
const IPC: u8 = 0xff;
const PACKED: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Header {
    format: u8,
    rows: usize,
    /// Each column's type, and whether it has NULLs.
    columns: Vec<(Kind, bool)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Kind {
    Sql(ColumnType),
    Unit,
    Count,
}

pub fn encode(batch: &RecordBatch) -> Result<Bytes> {
    let describe = |column: &ArrayRef| Some((Kind::of(column.data_type())?, column.null_count() > 0));
    let Some(columns) = batch.columns().iter().map(describe).collect() else { return encode_ipc(batch) };
    let header = Header { format: PACKED, rows: batch.num_rows(), columns };
    let bytes = Vec::with_capacity(batch_bytes(batch) / 2 + 256);
    let mut bytes = postcard::to_extend(&header, bytes).map_err(Error::internal)?;
    for column in batch.columns() {
        write_column(column, &mut bytes);
    }
    Ok(bytes.into())
}

pub fn decode(bytes: Bytes) -> Result<RecordBatch> {
    if bytes.first() == Some(&IPC) {
        let batch = StreamDecoder::new().decode(&mut Buffer::from(bytes)).map_err(Error::internal)?;
        return batch.ok_or_else(narrow::cut_short);
    }
    let (header, mut rest) = postcard::take_from_bytes::<Header>(&bytes).map_err(Error::internal)?;
    let read = |&(kind, has_nulls): &(Kind, bool)| {
        let nulls = has_nulls.then(|| read_bits(&mut rest, header.rows)).transpose()?;
        read_column(&mut rest, kind.arrow(), header.rows, nulls.map(NullBuffer::new))
    };
    rows::nameless(header.columns.iter().map(read).collect::<Result<_>>()?, header.rows)
}

impl Kind {
    fn of(arrow: &DataType) -> Option<Kind> {
        match arrow {
            DataType::UInt32 => Some(Kind::Unit),
            DataType::UInt64 => Some(Kind::Count),
            other => ColumnType::from_arrow(other).map(Kind::Sql),
        }
    }

    fn arrow(self) -> DataType {
        match self {
            Kind::Sql(sql) => sql.arrow(),
            Kind::Unit => DataType::UInt32,
            Kind::Count => DataType::UInt64,
        }
    }
}

fn write_column(column: &dyn Array, into: &mut Vec<u8>) {
    if let Some(nulls) = column.nulls().filter(|nulls| nulls.null_count() > 0) {
        write_bits(nulls.inner(), into);
    }
    downcast_primitive_array!(
        column => write_numbers(column.values().inner(), column.data_type(), into),
        DataType::Boolean => write_bits(column.as_boolean().values(), into),
        _ => {
            let strings = || column.as_string_view().iter().map(Option::unwrap_or_default);
            narrow::write(&strings().map(|string| string.len() as i32).collect::<Vec<_>>(), into);
            strings().for_each(|string| into.extend_from_slice(string.as_bytes()));
        }
    )
}

fn read_column(from: &mut &[u8], kind: DataType, rows: usize, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    fn typed<T: ArrowPrimitiveType>(values: Buffer, kind: DataType, nulls: Option<NullBuffer>) -> ArrayRef {
        Arc::new(PrimitiveArray::<T>::new(ScalarBuffer::from(values), nulls).with_data_type(kind))
    }
    macro_rules! numbers {
        ($type:ty) => {
            typed::<$type>(read_numbers(from, &kind, rows)?, kind, nulls)
        };
    }
    Ok(downcast_primitive! {
        kind => (numbers),
        DataType::Boolean => Arc::new(BooleanArray::new(read_bits(from, rows)?, nulls)),
        _ => Arc::new(read_text(from, rows, nulls)?),
    })
}

/// Every number is taken for the signed integer of its width, whose bits come back as they were.
fn write_numbers(values: &Buffer, kind: &DataType, into: &mut Vec<u8>) {
    match kind.primitive_width() {
        Some(2) => narrow::write::<i16>(values.typed_data(), into),
        Some(4) => narrow::write::<i32>(values.typed_data(), into),
        Some(8) => narrow::write::<i64>(values.typed_data(), into),
        _ => narrow::write::<i128>(values.typed_data(), into),
    }
}

fn read_numbers(from: &mut &[u8], kind: &DataType, rows: usize) -> Result<Buffer> {
    Ok(match kind.primitive_width() {
        Some(2) => narrow::read::<i16>(from, rows)?.into(),
        Some(4) => narrow::read::<i32>(from, rows)?.into(),
        Some(8) => narrow::read::<i64>(from, rows)?.into(),
        _ => narrow::read::<i128>(from, rows)?.into(),
    })
}

fn read_text(from: &mut &[u8], rows: usize, nulls: Option<NullBuffer>) -> Result<StringViewArray> {
    let lengths = narrow::read::<i32>(from, rows)?;
    let lengths = || lengths.iter().map(|length| *length as usize);
    let text = Buffer::from(take(from, lengths().sum())?);
    let strings =
        StringArray::try_new(OffsetBuffer::from_lengths(lengths()), text, nulls).map_err(Error::internal)?;
    // Views with no text beside them are compared and hashed as plain numbers.
    Ok(match lengths().all(|length| length <= MAX_INLINE_VIEW_LEN as usize) {
        true => strings.iter().collect(),
        false => StringViewArray::from(&strings),
    })
}

fn write_bits(bits: &BooleanBuffer, into: &mut Vec<u8>) {
    into.extend_from_slice(&bits.sliced()[..bits.len().div_ceil(8)]);
}

fn read_bits(from: &mut &[u8], rows: usize) -> Result<BooleanBuffer> {
    Ok(BooleanBuffer::new(take(from, rows.div_ceil(8))?.into(), 0, rows))
}

fn encode_ipc(batch: &RecordBatch) -> Result<Bytes> {
    let batch = rows::compact(batch)?;
    let write = || {
        // The default pads every buffer to 64 bytes, which doubles a typical partial aggregate.
        let options = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
        let bytes = Vec::with_capacity(batch_bytes(&batch) + 1024);
        let mut writer = StreamWriter::try_new_with_options(bytes, batch.schema_ref(), options)?;
        writer.write(&batch)?;
        writer.into_inner()
    };
    write().map(Bytes::from).map_err(Error::internal)
}
