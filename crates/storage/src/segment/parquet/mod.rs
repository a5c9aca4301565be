//! The body of all but small segments: a standard Parquet file.
//!
//! The `parquet` crate writes it, and reads it whole for compaction. A scan wants single columns of single row
//! groups, in the cache's own form, which [`chunk`] decodes.

pub(crate) mod chunk;
mod encodings;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use berth_types::ColumnType;
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, Encoding};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use super::{Body, arrow_bytes};

/// A row group is read, decoded and cached as one. Several let a scan skip most of a sorted segment, but
/// each has a summary in memory.
const GROUPS: usize = 8;
const GROUP_ROWS_MIN: usize = 4096;
const GROUP_ROWS_MAX: usize = 65_536;
/// Decoded. A scan holds a few copies of one, which no query has reserved.
const GROUP_BYTES_MAX: u64 = 16 << 20;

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
        let kind = ColumnType::from_arrow(field.data_type()).expect("a table's column");
        properties = properties.set_column_compression(column(), compression(kind));
        properties = match kind {
            ColumnType::Text => properties.set_column_dictionary_enabled(column(), true),
            ColumnType::Boolean | ColumnType::Real | ColumnType::Double => properties,
            ColumnType::Decimal { precision: 19.., .. } => properties,
            _ => properties.set_column_encoding(column(), Encoding::DELTA_BINARY_PACKED),
        };
    }
    let options =
        ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(out, rows.schema(), options)?;
    writer.write(rows)?;
    writer.close()
}

/// Scans do not look in the footer for it, so a change here needs a new [`crate::FORMAT_VERSION`].
fn compression(kind: ColumnType) -> Compression {
    match kind {
        ColumnType::Text | ColumnType::Real | ColumnType::Double => Compression::SNAPPY,
        ColumnType::Decimal { precision: 19.., .. } => Compression::SNAPPY,
        _ => Compression::UNCOMPRESSED,
    }
}

pub(crate) fn read_all(file: Bytes, schema: SchemaRef) -> Result<Vec<RecordBatch>, ParquetError> {
    let options = ArrowReaderOptions::new().with_schema(schema);
    let reader = ParquetRecordBatchReaderBuilder::try_new_with_options(file, options)?;
    Ok(reader.with_batch_size(GROUP_ROWS_MAX).build()?.collect::<Result<_, _>>()?)
}
