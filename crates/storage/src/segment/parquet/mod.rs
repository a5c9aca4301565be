//! A large segment: a standard Parquet file, with our directories and summary where other readers do not look.
//!
//! The pages are our own work, both ways: the `parquet` crate cannot choose an encoding for each chunk, nor decode
//! into the cache's form. It writes the schema and the footer, and the tests have it read every kind of page.

pub(crate) mod decode;
mod encode;
mod encodings;
mod header;
mod levels;
pub(crate) mod overlong;

use std::io::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use berth_types::{ColumnType, Effect, Error, Result};
use parquet::arrow::ArrowSchemaConverter;
use parquet::basic::{Compression, Encoding, Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData,
};
use parquet::file::statistics::Statistics;
use parquet::schema::types::{ColumnDescPtr, SchemaDescPtr};

pub(crate) use self::encode::PAGE_ROWS;
use self::encode::{Encoded, FENCE_ROWS, encode};
use super::codec::Codec;
use super::directory::{Chunk, Directory, Fences, Page};
use super::summary::PARQUET_MAGIC;
use super::{Extent, Form, GroupSummary, Located, Outline, Shape, Summary};
use crate::log::disk_error;
use crate::zone::Zone;

/// Their zones stay in memory.
const DATES_MAX: usize = 8;
/// Of Parquet itself, for its second kind of data page.
const PARQUET_VERSION: i32 = 2;

/// A file that is being written.
pub(super) struct File<W> {
    out: W,
    length: u64,
    groups: Vec<(RowGroupMetaData, Directory)>,
}

impl<W: Write> File<W> {
    /// It writes nothing until its first row group.
    pub fn new(out: W) -> File<W> {
        File { out, length: 0, groups: Vec::new() }
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    pub fn into_inner(self) -> W {
        self.out
    }

    pub fn write_group(&mut self, shape: &Shape, columns: &[ArrayRef]) -> Result<()> {
        let schema = match self.groups.first() {
            Some((first, _)) => first.schema_descr_ptr(),
            None => {
                self.put(PARQUET_MAGIC)?;
                Arc::new(ArrowSchemaConverter::new().convert(&shape.schema()).map_err(Error::internal)?)
            }
        };
        let (start, mut chunks, mut pages, mut described) = (self.length, Vec::new(), Vec::new(), Vec::new());
        for ((column, &kind), physical) in columns.iter().zip(&shape.kinds).zip(schema.columns()) {
            let encoded = encode(kind, value_bytes(physical), column, shape.sort_by.contains(&chunks.len()));
            let (first_page, mut page_start) = (pages.len(), 0);
            for &(end, end_row) in &encoded.ends {
                let end_byte = u32::try_from(self.length - start + end as u64).map_err(Error::internal)?;
                let checksum = crc32fast::hash(&encoded.bytes[page_start..end]);
                pages.push(Page { end_byte, end_row: end_row as u32, checksum });
                page_start = end;
            }
            let zone = Zone::of(kind, column);
            chunks.push(Chunk {
                zone,
                pages: first_page as u32..pages.len() as u32,
                may_have_nulls: column.null_count() > 0,
                codec: encoded.codec,
            });
            let statistics = statistics(kind, physical, zone, column);
            described.push(describe(physical, &encoded, self.length, statistics).map_err(Error::internal)?);
            self.put(&encoded.bytes)?;
        }
        let group = RowGroupMetaData::builder(schema)
            .set_num_rows(columns[0].len() as i64)
            .set_total_byte_size(described.iter().map(ColumnChunkMetaData::uncompressed_size).sum())
            .set_column_metadata(described);
        let fences = Fences::of(shape, columns, FENCE_ROWS);
        let directory = Directory { chunks: chunks.into(), pages: pages.into(), fences, start };
        self.groups.push((group.build().map_err(Error::internal)?, directory));
        Ok(())
    }

    pub fn finish(mut self, shape: &Shape, arrow_bytes: u64, effect: Option<Effect>) -> Result<(W, Outline)> {
        let (described, directories): (Vec<_>, Vec<_>) = std::mem::take(&mut self.groups).into_iter().unzip();
        let (mut groups, mut end) = (Vec::new(), Vec::new());
        for (group, directory) in described.iter().zip(&directories) {
            let bytes = postcard::to_stdvec(directory).map_err(Error::internal)?;
            groups.push(GroupSummary {
                rows: group.num_rows() as u32,
                sort_zone: shape.sort_zone(directory),
                directory: Located::At(Extent::of(self.length + end.len() as u64, &bytes)),
            });
            end.extend(bytes);
        }
        let schema = described.first().expect("a segment without rows is packed").schema_descr_ptr();
        let footer = footer(schema, described).map_err(Error::internal)?;
        // Where the footer begins is not known yet, and a reader knows it already.
        let footer_extent = Some(Extent::of(0, &footer));
        let summary = Summary {
            shape: shape.clone(),
            form: Form::Parquet,
            arrow_bytes,
            groups,
            footer: footer_extent,
            dates: dates(shape, &directories),
            effect,
        };
        let (bytes, stamp) = summary.stamped();
        self.put(&[&end[..], &bytes, &stamp, &footer].concat())?;
        Ok((self.out, summary.outline()))
    }

    fn put(&mut self, bytes: &[u8]) -> Result<()> {
        self.length += bytes.len() as u64;
        self.out.write_all(bytes).map_err(disk_error)
    }
}

fn dates(shape: &Shape, directories: &[Directory]) -> Box<[(usize, Zone)]> {
    let is_date = |column: &usize| {
        matches!(shape.kinds[*column], ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz)
    };
    let zone =
        |column: usize| directories.iter().fold(Zone::NONE, |zone, own| zone.join(own.chunks[column].zone));
    (0..shape.kinds.len()).filter(is_date).take(DATES_MAX).map(|column| (column, zone(column))).collect()
}

fn value_bytes(column: &ColumnDescPtr) -> usize {
    match column.physical_type() {
        Type::INT32 | Type::FLOAT => 4,
        Type::FIXED_LEN_BYTE_ARRAY => column.type_length() as usize,
        _ => 8,
    }
}

/// So that other readers can skip row groups too, by whole numbers, dates and times.
fn statistics(
    kind: ColumnType,
    physical: &ColumnDescPtr,
    zone: Zone,
    column: &ArrayRef,
) -> Option<Statistics> {
    let bounds = Some(zone).filter(|zone| Zone::ranks(kind) && zone.least <= zone.greatest);
    let (least, greatest) = bounds.map(|zone| (zone.least as i64, zone.greatest as i64)).unzip();
    let (nulls, narrow) = (Some(column.null_count() as u64), |value: i64| value as i32);
    match physical.physical_type() {
        Type::INT32 => Some(Statistics::int32(least.map(narrow), greatest.map(narrow), None, nulls, false)),
        Type::INT64 => Some(Statistics::int64(least, greatest, None, nulls, false)),
        _ => None,
    }
}

fn describe(
    physical: &ColumnDescPtr,
    encoded: &Encoded,
    start: u64,
    statistics: Option<Statistics>,
) -> Result<ColumnChunkMetaData, ParquetError> {
    let dictionary_bytes =
        encoded.ends.first().filter(|(_, end_row)| *end_row == 0).map(|(end, _)| *end as u64);
    let encodings = match encoded.encoding {
        header::DELTA_BINARY_PACKED => vec![Encoding::RLE, Encoding::DELTA_BINARY_PACKED],
        header::DELTA_LENGTH_BYTE_ARRAY => vec![Encoding::RLE, Encoding::DELTA_LENGTH_BYTE_ARRAY],
        header::RLE_DICTIONARY => vec![Encoding::PLAIN, Encoding::RLE, Encoding::RLE_DICTIONARY],
        _ => vec![Encoding::PLAIN, Encoding::RLE],
    };
    let is_compressed = encoded.codec == Codec::Zstd;
    let chunk = ColumnChunkMetaData::builder(physical.clone())
        .set_encodings(encodings)
        .set_num_values(encoded.rows as i64)
        .set_compression(if is_compressed {
            Compression::ZSTD(Default::default())
        } else {
            Compression::UNCOMPRESSED
        })
        .set_total_compressed_size(encoded.bytes.len() as i64)
        .set_total_uncompressed_size(encoded.uncompressed_bytes as i64)
        .set_dictionary_page_offset(dictionary_bytes.map(|_| start as i64))
        .set_data_page_offset((start + dictionary_bytes.unwrap_or(0)) as i64);
    statistics.into_iter().fold(chunk, |chunk, statistics| chunk.set_statistics(statistics)).build()
}

/// With its length and the magic number after it.
fn footer(schema: SchemaDescPtr, groups: Vec<RowGroupMetaData>) -> Result<Vec<u8>, ParquetError> {
    let rows = groups.iter().map(RowGroupMetaData::num_rows).sum();
    let file = FileMetaData::new(PARQUET_VERSION, rows, Some("berth".into()), None, schema, None);
    let mut bytes = Vec::new();
    ParquetMetaDataWriter::new(&mut bytes, &ParquetMetaData::new(file, groups)).finish()?;
    Ok(bytes)
}
