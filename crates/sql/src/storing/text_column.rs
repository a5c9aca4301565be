//! Builds a table's column from values in text.

use std::sync::Arc;

use crate::functions::fitted_text;
use crate::literals::{self, Zone};
use crate::values::{check_unrounded, fitted, stored_text};
use arrow::array::*;
use arrow::array::{AsArray, StringArray};
use arrow::datatypes::*;
use berth_types::{Column, ColumnType, Modifier, Result, Textual};

pub trait TextColumn: Send {
    fn push(&mut self, value: Option<&str>) -> Result<()>;
    fn finish(&mut self) -> ArrayRef;
}

pub fn text_column(column: &Column, zone: &Zone) -> Box<dyn TextColumn> {
    let kind = column.kind;
    match kind {
        _ if let Some(textual) = column.textual => Box::new(Respelt {
            values: StringViewBuilder::new(),
            column: column.clone(),
            textual,
            zone: zone.clone(),
        }),
        _ if let Some(modifier) = column.modifier.filter(Modifier::limits) => Box::new(Fitted {
            values: text_column(&Column::new("", kind), zone),
            column: column.clone(),
            modifier,
        }),
        ColumnType::Boolean => Box::new(BooleanBuilder::new()),
        ColumnType::Text => Box::new(StringViewBuilder::new()),
        ColumnType::SmallInt => parsed::<Int16Type>(kind, |value| literals::integer("smallint", value)),
        ColumnType::Integer => parsed::<Int32Type>(kind, |value| literals::integer("integer", value)),
        ColumnType::BigInt => parsed::<Int64Type>(kind, |value| literals::integer("bigint", value)),
        ColumnType::Real => parsed::<Float32Type>(kind, |value| literals::float("real", value)),
        ColumnType::Double => parsed::<Float64Type>(kind, |value| literals::float("double precision", value)),
        ColumnType::Decimal { precision, scale } => {
            parsed::<Decimal128Type>(kind, move |value| literals::decimal(value, precision, scale))
        }
        ColumnType::Date => parsed::<Date32Type>(kind, literals::date),
        ColumnType::Timestamp => parsed::<TimestampMicrosecondType>(kind, literals::timestamp),
        ColumnType::TimestampTz => {
            let zone = zone.clone();
            parsed::<TimestampMicrosecondType>(kind, move |value| literals::timestamptz(value, &zone))
        }
    }
}

struct Parsed<T: ArrowPrimitiveType, F> {
    values: PrimitiveBuilder<T>,
    parse: F,
}

fn parsed<T: ArrowPrimitiveType>(
    kind: ColumnType,
    parse: impl Fn(&str) -> Result<T::Native> + Send + 'static,
) -> Box<dyn TextColumn> {
    Box::new(Parsed { values: PrimitiveBuilder::<T>::new().with_data_type(kind.arrow()), parse })
}

impl<T: ArrowPrimitiveType, F: Fn(&str) -> Result<T::Native> + Send> TextColumn for Parsed<T, F> {
    fn push(&mut self, value: Option<&str>) -> Result<()> {
        self.values.append_option(value.map(&self.parse).transpose()?);
        Ok(())
    }

    fn finish(&mut self) -> ArrayRef {
        ArrayBuilder::finish(&mut self.values)
    }
}

/// For a type that is stored as text, in one spelling.
struct Respelt {
    values: StringViewBuilder,
    column: Column,
    textual: Textual,
    zone: Zone,
}

impl TextColumn for Respelt {
    fn push(&mut self, value: Option<&str>) -> Result<()> {
        let text: ArrayRef = Arc::new(StringArray::from(vec![value]));
        check_unrounded(&text, &self.column)?;
        let stored = stored_text(&text, self.textual, &self.zone)?;
        self.values.extend(fitted(stored, &self.column)?.as_string_view());
        Ok(())
    }

    fn finish(&mut self) -> ArrayRef {
        ArrayBuilder::finish(&mut self.values)
    }
}

struct Fitted {
    values: Box<dyn TextColumn>,
    column: Column,
    modifier: Modifier,
}

impl TextColumn for Fitted {
    /// A length or a scale is checked here, so that its error names the line.
    fn push(&mut self, value: Option<&str>) -> Result<()> {
        self.values.push(value.map(|text| fitted_text(text, self.modifier, false)).transpose()?)
    }

    fn finish(&mut self) -> ArrayRef {
        fitted(self.values.finish(), &self.column).expect("each value was checked")
    }
}

impl TextColumn for BooleanBuilder {
    fn push(&mut self, value: Option<&str>) -> Result<()> {
        self.append_option(value.map(literals::boolean).transpose()?);
        Ok(())
    }

    fn finish(&mut self) -> ArrayRef {
        ArrayBuilder::finish(self)
    }
}

impl TextColumn for StringViewBuilder {
    fn push(&mut self, value: Option<&str>) -> Result<()> {
        self.append_option(value);
        Ok(())
    }

    fn finish(&mut self) -> ArrayRef {
        ArrayBuilder::finish(self)
    }
}
