//! Iceberg's manifest lists and manifests, which are Avro.

use std::collections::BTreeSet;
use std::io::{BufReader, Read};
use std::sync::Arc;

use anyhow::Context;
use arrow::array::{ArrayRef, AsArray, RecordBatch, StructArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow_avro::reader::{ReaderBuilder, read_header_info};
use arrow_avro::schema::AvroSchema;
use berth_types::Result;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::file::{Opened, Reach};
use crate::formats::Readable;
use crate::formats::json_lines::unquoted;
use crate::formats::parquet::as_json;

/// They are most of a manifest.
const UNREAD: [&str; 6] =
    ["partitions", "column_sizes", "value_counts", "null_value_counts", "nan_value_counts", "split_offsets"];
const DELETED: u8 = 2;

#[derive(Deserialize)]
pub struct Manifest {
    pub manifest_path: String,
    partition_spec_id: i32,
    #[serde(default)]
    sequence_number: i64,
}

/// A file of the snapshot.
#[derive(Deserialize)]
pub struct Entry {
    status: u8,
    /// None if it is its manifest's.
    sequence_number: Option<i64>,
    #[serde(rename = "data_file")]
    pub file: DataFile,
    #[serde(skip)]
    pub sequence: i64,
    #[serde(skip)]
    pub spec: i32,
    /// Its values, as text.
    #[serde(skip)]
    pub partition: Vec<Option<String>>,
    /// The same, as all writers agree on them: some give a day as a date, and others as a number.
    #[serde(skip)]
    pub partition_key: Vec<Option<String>>,
}

#[derive(Deserialize)]
pub struct DataFile {
    /// Data, deletes by position, or deletes by value.
    #[serde(default)]
    pub content: u8,
    pub file_path: String,
    pub file_format: String,
    pub record_count: u64,
    pub file_size_in_bytes: u64,
    pub key_metadata: Option<String>,
    pub equality_ids: Option<Vec<i32>>,
    pub referenced_data_file: Option<String>,
    pub content_offset: Option<u64>,
    pub content_size_in_bytes: Option<u64>,
    lower_bounds: Option<Vec<Bound>>,
    upper_bounds: Option<Vec<Bound>>,
}

#[derive(Deserialize)]
struct Bound {
    key: i32,
    /// In hexadecimal.
    value: String,
}

impl Manifest {
    pub fn all(reach: &Reach, list: &str) -> Result<Vec<Manifest>> {
        read(reach, list, |batch| records(&batch))
    }

    /// They keep the bounds of only these `fields`.
    pub fn live_entries(&self, reach: &Reach, address: &str, fields: &BTreeSet<i32>) -> Result<Vec<Entry>> {
        read(reach, address, |batch| {
            let mut entries: Vec<Entry> = records(&batch)?;
            let partition = || {
                batch
                    .column_by_name("data_file")?
                    .as_struct_opt()?
                    .column_by_name("partition")?
                    .as_struct_opt()
            };
            for values in partition().map_or(&[][..], StructArray::columns) {
                let plain = match values.data_type() {
                    kind if kind.is_temporal() => cast(values, &DataType::Int64)?,
                    DataType::Float32 => cast(values, &DataType::Float64)?,
                    _ => values.clone(),
                };
                let (values, keys) = (as_json(values)?, as_json(&plain)?);
                let both = values.as_string::<i64>().iter().zip(keys.as_string::<i64>());
                for (entry, (json, key)) in entries.iter_mut().zip(both) {
                    entry.partition_key.push(key.map(str::to_owned));
                    entry.partition.push(json.map(unquoted).transpose()?);
                }
            }
            entries.retain(|entry| entry.status != DELETED);
            for entry in &mut entries {
                (entry.spec, entry.sequence) =
                    (self.partition_spec_id, entry.sequence_number.unwrap_or(self.sequence_number));
                for bounds in entry.file.lower_bounds.iter_mut().chain(&mut entry.file.upper_bounds) {
                    bounds.retain(|bound| fields.contains(&bound.key));
                    bounds.shrink_to_fit();
                }
            }
            Ok(entries)
        })
    }
}

impl Entry {
    pub fn is_data(&self) -> bool {
        self.file.content == 0
    }

    /// The least and the greatest value of a field.
    pub fn bounds(&self, field: i32) -> Option<[Vec<u8>; 2]> {
        let bytes = |all: &Option<Vec<Bound>>| {
            let hex = &all.iter().flatten().find(|bound| bound.key == field)?.value;
            (0..hex.len())
                .step_by(2)
                .map(|at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok())
                .collect::<Option<_>>()
        };
        Some([bytes(&self.file.lower_bounds)?, bytes(&self.file.upper_bounds)?])
    }
}

fn read<T>(
    reach: &Reach,
    address: &str,
    decode: impl Fn(RecordBatch) -> anyhow::Result<Vec<T>>,
) -> Result<Vec<T>> {
    let all = |file: &Opened| {
        // The library garbles a header's sync marker that comes in two reads.
        let mut start = vec![0; read_header_info(BufReader::new(file.stream()?))?.header_len() as usize];
        let mut rest = BufReader::new(file.stream()?);
        rest.read_exact(&mut start)?;
        let header = read_header_info(&start[..])?;
        let mut schema = serde_json::from_str(&header.writer_schema()?.json_string)?;
        project(&mut schema);
        let batches = ReaderBuilder::new().with_reader_schema(AvroSchema::new(schema.to_string()));
        let mut all = Vec::new();
        for batch in batches.build(start.chain(rest))? {
            all.extend(decode(batch?)?);
        }
        // The library takes the end of a file within a block for the end of its rows.
        let (bytes, sync) = (file.file().bytes, header.sync());
        anyhow::ensure!(
            file.range(bytes.saturating_sub(sync.len() as u64)..bytes)? == sync[..],
            "it is cut short"
        );
        Ok(all)
    };
    let file = reach.open(reach.file(address)?)?;
    all(&file).context("it is no manifest that can be read").map_err(|error| file.blame(error))
}

/// Leaves out what is not read, and the empty record that is the partition of a table without any. Arrow has no such thing.
fn project(record: &mut Value) {
    let Some(Value::Array(fields)) = record.get_mut("fields") else { return };
    fields.retain(|field| {
        !UNREAD.iter().any(|name| field["name"] == *name)
            && field["type"]["fields"].as_array().is_none_or(|all| !all.is_empty())
    });
    // The fields of a partition have the names of a user's columns.
    fields
        .iter_mut()
        .filter(|field| field["name"] != "partition")
        .filter_map(|field| field.get_mut("type"))
        .for_each(project);
}

fn records<T: DeserializeOwned>(batch: &RecordBatch) -> anyhow::Result<Vec<T>> {
    let rows = as_json(&(Arc::new(StructArray::from(batch.clone())) as ArrayRef))?;
    rows.as_string::<i64>().iter().flatten().map(|row| Ok(serde_json::from_str(row)?)).collect()
}
