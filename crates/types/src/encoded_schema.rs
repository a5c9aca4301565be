//! A schema as a field of a serde type, in Arrow's IPC encoding: `#[serde(with = "encoded_schema")]`.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use arrow::ipc::convert::{IpcSchemaEncoder, fb_to_schema};
use arrow::ipc::root_as_schema;
use arrow::ipc::writer::DictionaryTracker;
use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

pub fn serialize<S: Serializer>(schema: &SchemaRef, serializer: S) -> Result<S::Ok, S::Error> {
    let mut dictionaries = DictionaryTracker::new(false);
    let encoded = IpcSchemaEncoder::new().with_dictionary_tracker(&mut dictionaries).schema_to_fb(schema);
    serializer.serialize_bytes(encoded.finished_data())
}

pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<SchemaRef, D::Error> {
    let encoded = Bytes::deserialize(deserializer)?;
    Ok(Arc::new(fb_to_schema(root_as_schema(&encoded).map_err(D::Error::custom)?)))
}
