//! A Parquet file's footer, with the Arrow types in which its values are read whole.

use std::sync::Arc;

use anyhow::Result;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef, TimeUnit};
use berth_types::UTC;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::{ConvertedType, Type as Physical};
use parquet::file::metadata::{FileMetaData, ParquetMetaData};
use parquet::file::reader::ChunkReader;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};

pub const INTERVAL_BYTES: i32 = 12;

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
        let mut reader = ArrowReaderMetadata::load(file, options.clone())?;
        let declared: Arc<[TypePtr]> = reader.parquet_schema().root_schema().get_fields().into();
        let written = ArrowReaderMetadata::try_new(reader.metadata().clone(), ArrowReaderOptions::new());
        let written = written.ok().map(|written| written.schema().clone());
        if declared.iter().any(|column| is_interval(column)) {
            reader = ArrowReaderMetadata::try_new(with_bare_intervals(reader.metadata())?, options.clone())?;
        }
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
            if matches!(written.data_type(), DataType::Duration(_)) {
                *field = Arc::new(field.as_ref().clone().with_data_type(written.data_type().clone()));
            }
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

    /// One of the writer's own keys.
    pub fn value(&self, key: &str) -> Option<&str> {
        let pairs = self.reader.metadata().file_metadata().key_value_metadata()?;
        pairs.iter().find(|pair| pair.key == key).map(|pair| pair.value.as_deref().unwrap_or_default())
    }
}

pub fn is_interval(column: &Type) -> bool {
    column.get_basic_info().converted_type() == ConvertedType::INTERVAL
}

/// The library would read an interval without its months, so it is told that they are only bytes.
fn with_bare_intervals(metadata: &ParquetMetaData) -> Result<Arc<ParquetMetaData>> {
    let file = metadata.file_metadata();
    let bare = |column: &TypePtr| match is_interval(column) {
        true => Type::primitive_type_builder(column.name(), Physical::FIXED_LEN_BYTE_ARRAY)
            .with_repetition(column.get_basic_info().repetition())
            .with_length(INTERVAL_BYTES)
            .build()
            .map(Arc::new),
        false => Ok(column.clone()),
    };
    let columns = file.schema().get_fields().iter().map(bare).collect::<Result<_, _>>()?;
    let root = Type::group_type_builder(file.schema().name()).with_fields(columns).build()?;
    let file = FileMetaData::new(
        file.version(),
        file.num_rows(),
        file.created_by().map(str::to_owned),
        file.key_value_metadata().cloned(),
        Arc::new(SchemaDescriptor::new(Arc::new(root))),
        file.column_orders().cloned(),
    );
    Ok(Arc::new(ParquetMetaData::new(file, metadata.row_groups().to_vec())))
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
