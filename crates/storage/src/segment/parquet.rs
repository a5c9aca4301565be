//! The body of all but small segments.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use bytes::{Buf, Bytes};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, Encoding};
use parquet::errors::ParquetError;
use parquet::file::metadata::{
    ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData,
};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{ChunkReader, Length};

use super::{Body, arrow_bytes};

/// A row group is read, decoded and cached as one. Several let a scan skip most of a sorted segment, but
/// each has a summary in memory.
const GROUPS: usize = 8;
const GROUP_ROWS_MIN: usize = 4096;
const GROUP_ROWS_MAX: usize = 65_536;
/// Decoded. A scan holds a few copies of one, which no query has reserved.
const GROUP_BYTES_MAX: u64 = 16 << 20;
/// What follows a Parquet file's metadata: its length and the magic number.
const PARQUET_TAIL_BYTES: usize = 8;

pub(super) fn write(rows: &RecordBatch) -> Result<Body, ParquetError> {
    let mut bytes = Vec::new();
    let metadata = write_file(rows, &mut bytes)?;
    let range = |chunk: &ColumnChunkMetaData| {
        let (start, length) = chunk.byte_range();
        start as usize..(start + length) as usize
    };
    let group =
        |group: &RowGroupMetaData| (group.num_rows() as usize, group.columns().iter().map(range).collect());
    let groups: Vec<(_, Vec<_>)> = metadata.row_groups().iter().map(group).collect();
    let end = groups.last().and_then(|(_, columns)| columns.last()).map_or(0, |column| column.end);
    Ok(Body { footer: end..bytes.len(), bytes, groups })
}

fn write_file(rows: &RecordBatch, out: &mut Vec<u8>) -> Result<ParquetMetaData, ParquetError> {
    let groups_min = rows.columns().iter().map(arrow_bytes).sum::<u64>().div_ceil(GROUP_BYTES_MAX) as usize;
    let mut group_rows = (rows.num_rows() / GROUPS).clamp(GROUP_ROWS_MIN, GROUP_ROWS_MAX);
    if groups_min > 1 {
        group_rows = group_rows.min(rows.num_rows().div_ceil(groups_min));
    }
    let mut properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(group_rows))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_created_by("berth".into())
        .set_dictionary_enabled(false);
    for field in rows.schema_ref().fields() {
        let column = || field.name().as_str().into();
        properties = match field.data_type() {
            DataType::Boolean => properties,
            DataType::Utf8View => properties
                .set_column_dictionary_enabled(column(), true)
                .set_column_compression(column(), Compression::SNAPPY),
            DataType::Float32 | DataType::Float64 | DataType::Decimal128(19.., _) => {
                properties.set_column_compression(column(), Compression::SNAPPY)
            }
            _ => properties.set_column_encoding(column(), Encoding::DELTA_BINARY_PACKED),
        };
    }
    let options =
        ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(out, rows.schema(), options)?;
    writer.write(rows)?;
    writer.close()
}

/// `chunks` has each of `columns` of that row group, and where in the file it starts.
pub(crate) fn read(
    schema: SchemaRef,
    footer: &[u8],
    group: usize,
    columns: &[usize],
    chunks: Vec<(u64, Bytes)>,
) -> Result<Vec<ArrayRef>, ParquetError> {
    let metadata = ParquetMetaDataReader::decode_metadata(&footer[..footer.len() - PARQUET_TAIL_BYTES])?;
    let rows = metadata.row_group(group).num_rows() as usize;
    let metadata =
        ArrowReaderMetadata::try_new(Arc::new(metadata), ArrowReaderOptions::new().with_schema(schema))?;
    let mask = ProjectionMask::leaves(metadata.parquet_schema(), columns.iter().copied());
    let mut reader = ParquetRecordBatchReaderBuilder::new_with_metadata(Chunks(chunks), metadata)
        .with_projection(mask)
        .with_row_groups(vec![group])
        .with_batch_size(rows)
        .build()?;
    let batch = reader.next().ok_or_else(|| ParquetError::EOF("an empty row group".into()))??;
    Ok(batch.into_parts().1)
}

/// The parts of a Parquet file that passed their checksums, by where they start.
struct Chunks(Vec<(u64, Bytes)>);

impl Chunks {
    fn tail_from(&self, start: u64) -> Result<Bytes, ParquetError> {
        let chunk =
            self.0.iter().rfind(|(first, bytes)| (*first..=first + bytes.len() as u64).contains(&start));
        let (first, bytes) = chunk.ok_or_else(|| ParquetError::EOF(format!("byte {start} was not read")))?;
        Ok(bytes.slice((start - first) as usize..))
    }
}

impl Length for Chunks {
    fn len(&self) -> u64 {
        self.0.last().map_or(0, |(start, bytes)| start + bytes.len() as u64)
    }
}

impl ChunkReader for Chunks {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(self.tail_from(start)?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.tail_from(start)?.get_bytes(0, length)
    }
}
