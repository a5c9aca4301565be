//! A Parquet file's footer, with the Arrow types in which its values are read whole.

use std::sync::Arc;

use anyhow::Result;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef, TimeUnit};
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
        // As nanoseconds, which is how they would be read, times outside the years 1677 to 2262 wrap around.
        for leaf in
            (0..leaves.num_columns()).filter(|leaf| leaves.column(*leaf).physical_type() == Physical::INT96)
        {
            let field = &mut fields[leaves.get_column_root_idx(leaf)];
            *field = in_microseconds(field);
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

    /// A `reader` whose texts share their pages, so that a long one in a dictionary is not copied for each row.
    pub fn reader_of_views(&self) -> Result<ArrowReaderMetadata> {
        let field = |field: &FieldRef| match field.data_type() {
            DataType::Utf8 => Arc::new(field.as_ref().clone().with_data_type(DataType::Utf8View)),
            _ => field.clone(),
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

fn in_microseconds(field: &FieldRef) -> FieldRef {
    let kind = match field.data_type() {
        DataType::Timestamp(TimeUnit::Nanosecond, None) => DataType::Timestamp(TimeUnit::Microsecond, None),
        DataType::List(item) => DataType::List(in_microseconds(item)),
        DataType::Map(entries, is_sorted) => DataType::Map(in_microseconds(entries), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(in_microseconds).collect()),
        other => other.clone(),
    };
    Arc::new(field.as_ref().clone().with_data_type(kind))
}
