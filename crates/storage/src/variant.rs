//! The losing designs of journal/cache-misses.md, chosen by the words in the file `variant` in the temporary folder.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{Field, Schema};
use berth_types::ColumnType;
use bytes::Bytes;
use parquet::arrow::ArrowSchemaConverter;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, FileMetaData, ParquetMetaData, RowGroupMetaData};

use crate::decoded::Decoded;

static WORDS: LazyLock<String> =
    LazyLock::new(|| std::fs::read_to_string(std::env::temp_dir().join("variant")).unwrap_or_default());

pub fn is(word: &str) -> bool {
    WORDS.split_whitespace().any(|chosen| chosen == word)
}

/// The library's own Arrow reader, given a footer of one column that is made from the summary.
pub fn decode_by_library(bytes: Bytes, kind: ColumnType, rows: usize) -> Result<Decoded> {
    let schema = Arc::new(Schema::new(vec![Field::new("c", kind.arrow(), true)]));
    let descriptor = Arc::new(ArrowSchemaConverter::new().convert(&schema)?);
    let chunk = ColumnChunkMetaData::builder(descriptor.column(0))
        .set_compression(crate::segment::parquet::compression(kind))
        .set_total_compressed_size(bytes.len() as i64)
        .set_num_values(rows as i64)
        .build()?;
    let group = RowGroupMetaData::builder(descriptor.clone())
        .set_num_rows(rows as i64)
        .set_column_metadata(vec![chunk]);
    let file = ParquetMetaData::new(
        FileMetaData::new(1, rows as i64, None, None, descriptor, None),
        vec![group.build()?],
    );
    let metadata =
        ArrowReaderMetadata::try_new(Arc::new(file), ArrowReaderOptions::new().with_schema(schema))?;
    let mut reader =
        ParquetRecordBatchReaderBuilder::new_with_metadata(bytes, metadata).with_batch_size(rows).build()?;
    Ok(Decoded::of(kind, reader.next().expect("a row group has rows")?.column(0)))
}
