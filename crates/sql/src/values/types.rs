//! Which PostgreSQL type stands for which Arrow type.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, IntervalUnit, TimeUnit};
use berth_types::{Column, ColumnType, JSON, JSONB, Modifier, NUMERIC, Textual, UUID};
use postgres_types::Type;

use crate::functions::arrays::dimensions;

/// The one Arrow type that values of this type's kind are encoded from.
pub fn canonical(data_type: &DataType) -> DataType {
    use DataType::*;
    match data_type {
        Int8 | UInt8 => Int16,
        UInt16 => Int32,
        // What DataFusion counts in UInt64, such as row_number(), is a bigint in PostgreSQL.
        UInt32 | UInt64 => Int64,
        Float16 => Float32,
        Decimal32(precision, scale) | Decimal64(precision, scale) => Decimal128(*precision, *scale),
        Null | Utf8 => Utf8View,
        FixedSizeBinary(_) if *data_type != UUID => Binary,
        Date64 => Date32,
        Time32(_) | Time64(_) => Time64(TimeUnit::Microsecond),
        Timestamp(_, zone) => Timestamp(TimeUnit::Microsecond, zone.clone()),
        Interval(_) => Interval(IntervalUnit::MonthDayNano),
        Duration(_) => Duration(TimeUnit::Microsecond),
        Dictionary(_, values) => canonical(values),
        RunEndEncoded(_, values) => canonical(values.data_type()),
        List(item) | LargeList(item) | FixedSizeList(item, _) | ListView(item) | LargeListView(item) => {
            List(Arc::new(Field::new_list_field(canonical(item.data_type()), true)))
        }
        other => other.clone(),
    }
}

/// What a client or a file means by this type. From there, no kind of bytes or of text stands for JSON or a numeric.
pub fn foreign(kind: &DataType) -> DataType {
    use DataType::*;
    let inner = |item: &Field| Arc::new(item.clone().with_data_type(foreign(item.data_type())));
    match kind {
        LargeBinary | BinaryView => Binary,
        LargeUtf8 => Utf8View,
        Dictionary(key, values) => Dictionary(key.clone(), foreign(values).into()),
        List(item) => List(inner(item)),
        LargeList(item) => LargeList(inner(item)),
        FixedSizeList(item, length) => FixedSizeList(inner(item), *length),
        other => other.clone(),
    }
}

/// Scalar types with their array types.
const ARRAYS: [(Type, Type); 22] = [
    (Type::UUID, Type::UUID_ARRAY),
    (Type::JSON, Type::JSON_ARRAY),
    (Type::JSONB, Type::JSONB_ARRAY),
    (Type::BOOL, Type::BOOL_ARRAY),
    (Type::INT2, Type::INT2_ARRAY),
    (Type::INT4, Type::INT4_ARRAY),
    (Type::INT8, Type::INT8_ARRAY),
    (Type::FLOAT4, Type::FLOAT4_ARRAY),
    (Type::FLOAT8, Type::FLOAT8_ARRAY),
    (Type::NUMERIC, Type::NUMERIC_ARRAY),
    (Type::TEXT, Type::TEXT_ARRAY),
    (Type::VARCHAR, Type::VARCHAR_ARRAY),
    (Type::BPCHAR, Type::BPCHAR_ARRAY),
    (Type::NAME, Type::NAME_ARRAY),
    (Type::CHAR, Type::CHAR_ARRAY),
    (Type::BYTEA, Type::BYTEA_ARRAY),
    (Type::DATE, Type::DATE_ARRAY),
    (Type::TIME, Type::TIME_ARRAY),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY),
    (Type::INTERVAL, Type::INTERVAL_ARRAY),
    (Type::OID, Type::OID_ARRAY),
];

/// Structs and maps are text.
pub fn pg_type(data_type: &DataType) -> Type {
    match canonical(data_type) {
        DataType::Boolean => Type::BOOL,
        DataType::Int16 => Type::INT2,
        DataType::Int32 => Type::INT4,
        DataType::Int64 => Type::INT8,
        DataType::Float32 => Type::FLOAT4,
        DataType::Float64 => Type::FLOAT8,
        DataType::Decimal128(..) | DataType::Decimal256(..) | NUMERIC => Type::NUMERIC,
        DataType::Binary => Type::BYTEA,
        UUID => Type::UUID,
        JSON => Type::JSON,
        JSONB => Type::JSONB,
        DataType::Date32 => Type::DATE,
        DataType::Time64(_) => Type::TIME,
        DataType::Timestamp(_, None) => Type::TIMESTAMP,
        DataType::Timestamp(_, Some(_)) => Type::TIMESTAMPTZ,
        DataType::Interval(_) | DataType::Duration(_) => Type::INTERVAL,
        list @ DataType::List(_) => {
            let item = pg_type(dimensions(&list).1);
            ARRAYS
                .into_iter()
                .find(|(scalar, _)| *scalar == item)
                .map_or(Type::TEXT_ARRAY, |(_, array)| array)
        }
        _ => Type::TEXT,
    }
}

pub fn item_type(array: &Type) -> Option<Type> {
    ARRAYS.into_iter().find(|(_, candidate)| candidate == array).map(|(item, _)| item)
}

/// What a parameter of this type becomes. A NUMERIC then takes its digits from its value.
pub fn arrow_type(pg: &Type) -> Option<DataType> {
    Some(match *pg {
        Type::BOOL => DataType::Boolean,
        Type::INT2 => DataType::Int16,
        Type::INT4 => DataType::Int32,
        Type::INT8 | Type::OID => DataType::Int64,
        Type::FLOAT4 => DataType::Float32,
        Type::FLOAT8 => DataType::Float64,
        Type::NUMERIC => NUMERIC,
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::CHAR => DataType::Utf8View,
        Type::BYTEA => DataType::Binary,
        Type::UUID => UUID,
        Type::JSON => JSON,
        Type::JSONB => JSONB,
        Type::DATE => DataType::Date32,
        Type::TIME => DataType::Time64(TimeUnit::Microsecond),
        Type::TIMESTAMP => ColumnType::Timestamp.arrow(),
        Type::TIMESTAMPTZ => ColumnType::TimestampTz.arrow(),
        Type::INTERVAL => DataType::Interval(IntervalUnit::MonthDayNano),
        _ => DataType::new_list(arrow_type(&item_type(pg)?)?, true),
    })
}

/// The type's name in a cast.
pub fn sql_name(pg: &Type) -> String {
    let name = match *pg {
        Type::BOOL => "boolean",
        Type::INT2 => "smallint",
        Type::INT4 => "integer",
        Type::INT8 | Type::OID => "bigint",
        Type::FLOAT4 => "real",
        Type::FLOAT8 => "double precision",
        Type::TIME => "time without time zone",
        Type::TIMESTAMP => "timestamp without time zone",
        Type::TIMESTAMPTZ => "timestamp with time zone",
        Type::NUMERIC | Type::BYTEA | Type::DATE | Type::INTERVAL | Type::UUID | Type::JSON | Type::JSONB => {
            pg.name()
        }
        _ => return item_type(pg).map_or("text".to_owned(), |item| format!("{}[]", sql_name(&item))),
    };
    name.to_owned()
}

/// A column that can hold values of this type.
pub fn column_for(name: &str, data_type: &DataType) -> Option<Column> {
    let textual = match canonical(data_type) {
        DataType::Time64(_) => Textual::Time,
        DataType::Interval(_) | DataType::Duration(_) => Textual::Interval,
        DataType::Binary => Textual::Bytea,
        UUID => Textual::Uuid,
        JSON => Textual::Json,
        JSONB => Textual::Jsonb,
        DataType::Decimal256(..) | NUMERIC => Textual::Numeric,
        DataType::List(item) if matches!(item.data_type(), DataType::Decimal256(..) | &NUMERIC) => {
            Textual::NumericArray
        }
        DataType::List(item) => Textual::Array(column_type(item.data_type())?),
        _ => return Some(Column::new(name, column_type(data_type)?)),
    };
    Some(Column { textual: Some(textual), ..Column::new(name, ColumnType::Text) })
}

fn column_type(data_type: &DataType) -> Option<ColumnType> {
    match canonical(data_type) {
        DataType::Decimal128(_, ..0) => Some(ColumnType::Decimal { precision: 38, scale: 0 }),
        DataType::Timestamp(_, Some(_)) => Some(ColumnType::TimestampTz),
        widened => ColumnType::from_arrow(&widened),
    }
}

/// PostgreSQL's `typlen`: bytes, or -1 if values differ in length.
pub fn type_size(pg: &Type) -> i16 {
    match *pg {
        Type::BOOL => 1,
        Type::CHAR => 1,
        Type::NAME => 64,
        Type::INT2 => 2,
        Type::INT4 | Type::FLOAT4 | Type::DATE | Type::OID => 4,
        Type::INT8 | Type::FLOAT8 | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ => 8,
        Type::INTERVAL | Type::UUID => 16,
        _ => -1,
    }
}

/// A column's type and `typmod` in `pg_attribute`.
pub fn declared_type(column: &Column) -> (Type, i32) {
    let either = |item, array| if column.textual.is_some() { array } else { item };
    match column.modifier {
        Some(Modifier::Varchar(length)) => (either(Type::VARCHAR, Type::VARCHAR_ARRAY), length as i32 + 4),
        Some(Modifier::Char(length)) => (either(Type::BPCHAR, Type::BPCHAR_ARRAY), length as i32 + 4),
        Some(Modifier::Bpchar) => (either(Type::BPCHAR, Type::BPCHAR_ARRAY), -1),
        // The upper half says that it has all its fields.
        Some(Modifier::Places(places)) if column.textual == Some(berth_types::Textual::Interval) => {
            (Type::INTERVAL, 0x7fff << 16 | places as i32)
        }
        Some(Modifier::Places(places)) => (pg_type(&column.data_type()), places as i32),
        Some(Modifier::Digits { precision, scale }) => {
            (pg_type(&column.data_type()), (i32::from(precision) << 16 | i32::from(scale) & 0x7ff) + 4)
        }
        None | Some(Modifier::Unrounded(_)) => {
            (pg_type(&column.data_type()), type_modifier(&column.data_type()))
        }
    }
}

/// PostgreSQL's `typmod`, from which drivers read a decimal's precision and scale.
pub fn type_modifier(data_type: &DataType) -> i32 {
    match *data_type {
        DataType::Decimal128(precision, scale @ 0..) => (i32::from(precision) << 16 | i32::from(scale)) + 4,
        DataType::List(ref item) => type_modifier(item.data_type()),
        _ => -1,
    }
}
