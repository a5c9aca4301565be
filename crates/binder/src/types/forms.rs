//! Between SQL's types, and those of plans and of stored columns.

use arrow::datatypes::{DataType, Fields};
use berth_sql::functions::arrays::dimensions;
use berth_sql::values::pg_type;
use berth_types::{Column, ColumnType, Modifier, Textual};

use super::{Base, Type, TypeModifier};

impl Type {
    /// Its Arrow type in a plan. For a numeric it is that of a stored column: a computed one may have another.
    /// A record's fields are not known here.
    pub fn form(self) -> DataType {
        use Base::*;
        let item = match self.base {
            Bool => DataType::Boolean,
            Int2 => DataType::Int16,
            Int4 => DataType::Int32,
            Int8 | Oid | Reg(_) => DataType::Int64,
            Float4 => DataType::Float32,
            Float8 => DataType::Float64,
            Numeric => match self.modifier {
                Some(TypeModifier::Digits { precision: precision @ ..=38, scale: scale @ 0.. })
                    if scale as u16 <= precision =>
                {
                    DataType::Decimal128(precision as u8, scale as i8)
                }
                _ => Textual::Numeric.arrow(),
            },
            Text | Varchar | Bpchar | Name | Char | Int2Vector | OidVector | JsonPath => DataType::Utf8View,
            Bytea => Textual::Bytea.arrow(),
            Date => DataType::Date32,
            Time => Textual::Time.arrow(),
            Timestamp => ColumnType::Timestamp.arrow(),
            Timestamptz => ColumnType::TimestampTz.arrow(),
            Interval => Textual::Interval.arrow(),
            Uuid => Textual::Uuid.arrow(),
            Json => Textual::Json.arrow(),
            Jsonb => Textual::Jsonb.arrow(),
            Record => DataType::Struct(Fields::empty()),
        };
        (0..self.dimensions).fold(item, |item, _| DataType::new_list(item, true))
    }

    /// For values that come with only an Arrow type, such as a fragment's output. They may need a cast to its
    /// [form](Type::form): an unsigned integer does.
    pub fn of_form(form: &DataType) -> Type {
        let (depth, item) = dimensions(form);
        let item = match *item {
            DataType::Decimal128(precision, scale @ 0..) => Type::NUMERIC
                .modified(TypeModifier::Digits { precision: precision.into(), scale: scale.into() }),
            DataType::Struct(_) if *item != Type::NUMERIC.form() => Type::RECORD,
            _ if *item == Type::NUMERIC.form() => Type::NUMERIC,
            _ => Type::from_oid(pg_type(item).oid()).unwrap_or(Type::TEXT),
        };
        Type { dimensions: item.dimensions + depth as u8, ..item }
    }

    pub fn of_column(column: &Column) -> Type {
        let plain = Type::of_form(&column.data_type());
        let text = |base, length| Type { base, modifier: Some(TypeModifier::Length(length)), ..plain };
        match column.modifier {
            Some(Modifier::ANY_VARCHAR) => Type { base: Base::Varchar, ..plain },
            Some(Modifier::Varchar(length)) => text(Base::Varchar, length),
            Some(Modifier::Bpchar) => Type { base: Base::Bpchar, ..plain },
            Some(Modifier::Char(length)) => text(Base::Bpchar, length),
            Some(Modifier::Places(places)) => plain.modified(TypeModifier::Places(places as u8)),
            Some(Modifier::Digits { precision, scale }) => {
                plain.modified(TypeModifier::Digits { precision, scale })
            }
            None | Some(Modifier::Unrounded(_)) => plain,
        }
    }
}
