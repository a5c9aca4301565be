//! A result's columns in Parquet's types. They are those that a client gets as Arrow, but an interval is text.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use berth_binder::outputs::Output;
use berth_sql::functions::keys::holds;
use berth_sql::functions::text::print::printed;
use berth_sql::values::{portable, portable_type};
use berth_types::{Code, Error, JSON, JSONB, Result, UUID};
use parquet::arrow::ArrowSchemaConverter;
use parquet::basic::{LogicalType, Repetition};
use parquet::errors::ParquetError;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};

pub struct Columns {
    pub arrow: SchemaRef,
    pub parquet: SchemaDescriptor,
}

impl Columns {
    pub fn of(result: &Schema) -> Result<Columns> {
        let field = |field: &FieldRef| {
            let kind = if is_printed(field.data_type()) {
                DataType::Utf8
            } else {
                portable_type(field.data_type(), Output::places(field))
            };
            Field::new(field.name(), kind, true)
        };
        let arrow = Arc::new(Schema::new(Vec::from_iter(result.fields().iter().map(field))));
        let parquet = annotated(&arrow, result).map_err(|cause| {
            Code::Unsupported.error(format!("a column cannot be written as Parquet, so cast it: {cause}"))
        })?;
        Ok(Columns { arrow, parquet })
    }

    /// `rows` may have more columns, which only tell them apart.
    pub fn convert(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let column = |values: &ArrayRef| match is_printed(values.data_type()) {
            true => Ok(("", printed(std::slice::from_ref(values)).map_err(berth_sql::error)?)),
            false => Ok(("", values.clone())),
        };
        let columns =
            rows.columns()[..self.arrow.fields().len()].iter().map(column).collect::<Result<Vec<_>>>()?;
        portable(&RecordBatch::try_from_iter(columns).map_err(Error::internal)?, &self.arrow)
    }
}

/// Parquet's interval has no sign and no microseconds, and a row's fields have no names.
fn is_printed(kind: &DataType) -> bool {
    holds(kind, |kind| {
        matches!(
            kind,
            DataType::Interval(_)
                | DataType::Duration(_)
                | DataType::Struct(_)
                | DataType::Decimal128(_, ..0)
        )
    })
}

/// Arrow's types alone do not tell JSON from text, or a UUID from bytes.
fn annotated(arrow: &Schema, result: &Schema) -> Result<SchemaDescriptor, ParquetError> {
    let plain = ArrowSchemaConverter::new().with_coerce_types(true).convert(arrow)?;
    let column = |(column, field): (&TypePtr, &FieldRef)| {
        let (logical, length) = match *field.data_type() {
            JSON | JSONB => (LogicalType::Json, -1),
            UUID => (LogicalType::Uuid, 16),
            _ => return Ok(column.clone()),
        };
        let builder = Type::primitive_type_builder(column.name(), column.get_physical_type());
        builder
            .with_repetition(Repetition::OPTIONAL)
            .with_length(length)
            .with_logical_type(Some(logical))
            .build()
            .map(Arc::new)
    };
    let columns =
        plain.root_schema().get_fields().iter().zip(result.fields()).map(column).collect::<Result<_, _>>()?;
    Ok(SchemaDescriptor::new(Type::group_type_builder("schema").with_fields(columns).build()?.into()))
}
