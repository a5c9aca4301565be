//! The Arrow schema that a writer has left in the footer.
//!
//! Upstream bug: the library panics on a type that Arrow does not have, such as Polars' integer of 128 bits.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::ipc;
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::file::metadata::ParquetMetaData;

/// In the metadata of a column that has such a type: its name.
pub const UNKNOWN_TYPE: &str = "berth.unknown_type";

/// None if there is one that cannot be read.
pub fn schema_of(metadata: &Arc<ParquetMetaData>) -> Option<SchemaRef> {
    with_unknown_types(metadata).or_else(|| {
        Some(ArrowReaderMetadata::try_new(metadata.clone(), ArrowReaderOptions::new()).ok()?.schema().clone())
    })
}

/// None unless it has some.
fn with_unknown_types(metadata: &ParquetMetaData) -> Option<SchemaRef> {
    let pairs = metadata.file_metadata().key_value_metadata()?;
    let encoded = pairs.iter().rfind(|pair| pair.key == ARROW_SCHEMA_META_KEY)?.value.as_ref()?;
    let bytes = BASE64_STANDARD.decode(encoded).ok()?;
    // Its length may stand first, after a mark.
    let message = if bytes.starts_with(&[0xff; 4]) { bytes.get(8..)? } else { &bytes };
    let fields = ipc::root_as_message(message).ok()?.header_as_schema()?.fields()?;
    fields.iter().find_map(unknown_type)?;
    let field = |field: ipc::Field| match unknown_type(field) {
        Some(name) => {
            Field::new("", DataType::Null, true).with_metadata([(UNKNOWN_TYPE.into(), name)].into())
        }
        None => Field::from(field),
    };
    Some(Arc::new(Schema::new(Vec::from_iter(fields.iter().map(field)))))
}

/// At any depth.
fn unknown_type(field: ipc::Field) -> Option<String> {
    match field.type_as_int().map(|integer| integer.bitWidth()) {
        Some(8 | 16 | 32 | 64) => None,
        Some(bits) => Some(format!("INT{bits}")),
        None if field.type_type().variant_name().is_none() => {
            Some(format!("number {} of Arrow", field.type_type().0))
        }
        None => field.children()?.iter().find_map(unknown_type),
    }
}
