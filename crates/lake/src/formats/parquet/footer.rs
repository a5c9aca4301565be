//! A Parquet file's footer, with the Arrow types in which its values are read whole.

use std::sync::Arc;

use anyhow::Result;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef, TimeUnit};
use berth_types::UTC;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::{ConvertedType, LogicalType, Type as Physical};
use parquet::file::metadata::{FileMetaData, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::reader::ChunkReader;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};

use super::written;

#[derive(Clone)]
pub struct Footer {
    pub reader: ArrowReaderMetadata,
    /// Parquet's own type of each column.
    pub declared: Arc<[TypePtr]>,
    /// The writer's Arrow schema, if it can be read. It may ask for dictionaries, so the rows are not read by it.
    pub written: Option<SchemaRef>,
}

impl Footer {
    pub fn of(file: &impl ChunkReader) -> Result<Footer> {
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let metadata = ParquetMetaDataReader::new().parse_and_finish(file)?;
        let declared: Arc<[TypePtr]> = metadata.file_metadata().schema().get_fields().into();
        let mut reader = ArrowReaderMetadata::try_new(with_bare_types(metadata).into(), options.clone())?;
        let written = written::schema_of(reader.metadata());
        let (leaves, mut fields) = (reader.parquet_schema(), reader.schema().fields().to_vec());
        let mut keys = reader.metadata().file_metadata().key_value_metadata().into_iter().flatten();
        let is_of_spark = keys.any(|pair| pair.key.starts_with("org.apache.spark."));
        // As nanoseconds, which is how they would be read, times outside the years 1677 to 2262 wrap around.
        for leaf in
            (0..leaves.num_columns()).filter(|leaf| leaves.column(*leaf).physical_type() == Physical::INT96)
        {
            let root = leaves.get_column_root_idx(leaf);
            // The type does not say whether they are instants. Spark has it for no other times.
            let mut is_instant = is_of_spark;
            if let Some(written) = written.as_ref().and_then(|it| it.fields().get(root)) {
                retyped(written, &mut |kind| {
                    is_instant |= matches!(kind, DataType::Timestamp(_, Some(_)));
                    None
                });
            }
            fields[root] = retyped(&fields[root], &mut |kind| {
                (*kind == DataType::Timestamp(TimeUnit::Nanosecond, None))
                    .then(|| DataType::Timestamp(TimeUnit::Microsecond, is_instant.then(|| UTC.into())))
            });
        }
        // Only the writer's schema has the unit of a duration.
        for (field, written) in fields.iter_mut().zip(written.iter().flat_map(|schema| schema.fields())) {
            let mut written = plain_parts(written.data_type()).into_iter();
            *field = retyped(field, &mut |_| written.next().filter(|it| matches!(it, DataType::Duration(_))));
        }
        if fields[..] != reader.schema().fields()[..] {
            let options = options.with_schema(Arc::new(Schema::new(fields)));
            reader = ArrowReaderMetadata::try_new(reader.metadata().clone(), options)?;
        }
        Ok(Footer { reader, declared, written })
    }

    /// A `reader` whose texts and bytes share their pages, so that a long one in a dictionary is not copied for each row.
    pub fn reader_of_views(&self) -> Result<ArrowReaderMetadata> {
        let field = |field| {
            retyped(field, &mut |kind| match kind {
                DataType::Utf8 => Some(DataType::Utf8View),
                DataType::Binary => Some(DataType::BinaryView),
                _ => None,
            })
        };
        let schema = Schema::new(Vec::from_iter(self.reader.schema().fields().iter().map(field)));
        let options = ArrowReaderOptions::new().with_schema(schema.into());
        Ok(ArrowReaderMetadata::try_new(self.reader.metadata().clone(), options)?)
    }

    /// That of a column in Spark's own schema, which is parsed only if it has the `word`.
    pub fn sparks_type(&self, position: usize, word: &str) -> serde_json::Value {
        let schema = self.value("org.apache.spark.sql.parquet.row.metadata").filter(|it| it.contains(word));
        let schema: serde_json::Value =
            schema.and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default();
        schema["fields"][position]["type"].clone()
    }

    /// One of the writer's own keys.
    pub fn value(&self, key: &str) -> Option<&str> {
        let pairs = self.reader.metadata().file_metadata().key_value_metadata()?;
        pairs.iter().find(|pair| pair.key == key).map(|pair| pair.value.as_deref().unwrap_or_default())
    }
}

pub fn is_interval(column: &Type) -> bool {
    column.get_basic_info().converted_type() == ConvertedType::INTERVAL
}

/// The library would read an interval without its months, and fail the whole file for one number of a type that it does
/// not know. So it is told only their physical types.
fn bare(part: &TypePtr) -> TypePtr {
    let info = part.get_basic_info();
    match &**part {
        Type::GroupType { fields, .. } => {
            Arc::new(Type::GroupType { basic_info: info.clone(), fields: fields.iter().map(bare).collect() })
        }
        &Type::PrimitiveType { physical_type, type_length, .. }
            if is_interval(part) || matches!(info.logical_type_ref(), Some(LogicalType::_Unknown { .. })) =>
        {
            let bare = Type::primitive_type_builder(part.name(), physical_type)
                .with_repetition(info.repetition())
                .with_length(type_length)
                .with_id(info.has_id().then(|| info.id()));
            bare.build().map_or_else(|_| part.clone(), Arc::new)
        }
        Type::PrimitiveType { .. } => part.clone(),
    }
}

fn with_bare_types(metadata: ParquetMetaData) -> ParquetMetaData {
    let file = metadata.file_metadata();
    let root = bare(&file.schema_descr().root_schema_ptr());
    if *root == *file.schema() {
        return metadata;
    }
    let file = FileMetaData::new(
        file.version(),
        file.num_rows(),
        file.created_by().map(str::to_owned),
        file.key_value_metadata().cloned(),
        Arc::new(SchemaDescriptor::new(root)),
        file.column_orders().cloned(),
    );
    ParquetMetaData::new(file, metadata.row_groups().to_vec())
}

/// One for each of Parquet's leaves, however Arrow lays them out.
fn plain_parts(kind: &DataType) -> Vec<DataType> {
    use DataType::{Dictionary, FixedSizeList, LargeList, LargeListView, List, ListView, Map, Struct};
    match kind {
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) => plain_parts(item.data_type()),
        FixedSizeList(item, _) | Map(item, _) => plain_parts(item.data_type()),
        Struct(fields) => fields.iter().flat_map(|it| plain_parts(it.data_type())).collect(),
        Dictionary(_, values) => plain_parts(values),
        plain => vec![plain.clone()],
    }
}

/// With the types that `change` gives for its plain parts.
fn retyped(field: &FieldRef, change: &mut dyn FnMut(&DataType) -> Option<DataType>) -> FieldRef {
    let kind = match field.data_type() {
        DataType::List(item) => DataType::List(retyped(item, change)),
        DataType::LargeList(item) => DataType::LargeList(retyped(item, change)),
        DataType::Map(entries, is_sorted) => DataType::Map(retyped(entries, change), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(|it| retyped(it, change)).collect()),
        plain => change(plain).unwrap_or_else(|| plain.clone()),
    };
    Arc::new(field.as_ref().clone().with_data_type(kind))
}
