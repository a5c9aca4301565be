//! A batch as bytes, for the network or a spill file.
//!
//! Columns of SQL's types are packed. A batch with any other column, such as an aggregate's list, goes as Arrow IPC.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::DataType;
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use berth_types::{ColumnType, Compaction, Error, Result, batch_bytes};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::rows;

/// What an IPC stream begins with. A header begins with [`PACKED`].
const IPC: u8 = 0xff;
const PACKED: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Header {
    format: u8,
    rows: usize,
    columns: Vec<Kind>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Kind {
    Sql(ColumnType),
    Partition,
    Count,
}

pub fn encode(batch: &RecordBatch) -> Result<Bytes> {
    encode_onto(batch, Vec::new()).map(Bytes::from)
}

pub(crate) fn encode_onto(batch: &RecordBatch, mut bytes: Vec<u8>) -> Result<Vec<u8>> {
    let describe = |column: &ArrayRef| Kind::of(column.data_type());
    let Some(columns) = batch.columns().iter().map(describe).collect() else {
        return encode_ipc(batch, bytes);
    };
    let header = Header { format: PACKED, rows: batch.num_rows(), columns };
    bytes.reserve(batch_bytes(batch) + 256);
    let mut bytes = postcard::to_extend(&header, bytes).map_err(Error::internal)?;
    for column in batch.columns() {
        berth_packing::write(column, &mut bytes);
    }
    Ok(bytes)
}

pub fn decode(bytes: Bytes) -> Result<RecordBatch> {
    if bytes.first() == Some(&IPC) {
        let batch = StreamDecoder::new().decode(&mut Buffer::from(bytes)).map_err(Error::internal)?;
        return batch.ok_or_else(|| Error::internal("an exchange's rows were cut short"));
    }
    let (header, mut rest) = postcard::take_from_bytes::<Header>(&bytes).map_err(Error::internal)?;
    let read = |kind: &Kind| berth_packing::read(&mut rest, kind.arrow(), header.rows);
    rows::nameless(header.columns.iter().map(read).collect::<Result<_>>()?, header.rows)
}

impl Kind {
    fn of(arrow: &DataType) -> Option<Kind> {
        match arrow {
            DataType::UInt32 => Some(Kind::Partition),
            DataType::UInt64 => Some(Kind::Count),
            other => ColumnType::from_arrow(other).map(Kind::Sql),
        }
    }

    fn arrow(self) -> DataType {
        match self {
            Kind::Sql(sql) => sql.arrow(),
            Kind::Partition => DataType::UInt32,
            Kind::Count => DataType::UInt64,
        }
    }
}

fn encode_ipc(batch: &RecordBatch, mut bytes: Vec<u8>) -> Result<Vec<u8>> {
    let batch = Compaction::ToSend.batch(batch);
    let write = || {
        // The default pads every buffer to 64 bytes, which doubles a typical partial aggregate.
        let options = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
        bytes.reserve(batch_bytes(&batch) + 1024);
        let mut writer = StreamWriter::try_new_with_options(bytes, batch.schema_ref(), options)?;
        writer.write(&batch)?;
        writer.into_inner()
    };
    write().map_err(Error::internal)
}
