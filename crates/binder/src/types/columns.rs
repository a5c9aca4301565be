//! The columns of results and of tables that have a type.

use arrow::datatypes::{DataType, Field};
use berth_types::{Column, ColumnType, Modifier, Textual};
use postgres_types::Type as Pg;

use super::{Base, Type, TypeModifier};

/// In a field's metadata, a type that its form does not tell.
const SQL_TYPE: &str = "berth.type";

impl Type {
    /// A result's column, whose values have this type and `form`.
    pub fn field(self, name: &str, form: DataType) -> Field {
        let noted =
            (Type::of_form(&form) != self).then(|| serde_json::to_string(&self).expect("it is plain data"));
        Field::new(name, form, true)
            .with_metadata(noted.map(|noted| (SQL_TYPE.to_owned(), noted)).into_iter().collect())
    }

    pub fn of_field(field: &Field) -> Type {
        let noted = field.metadata().get(SQL_TYPE).and_then(|noted| serde_json::from_str(noted).ok());
        noted.unwrap_or_else(|| Type::of_form(field.data_type()))
    }

    /// What a client is told of a result's column: its type, and its `typmod`. A type that is sent only as text is
    /// `text`, so that no client asks for it in another form.
    pub fn sent(field: &Field) -> (Pg, i32) {
        match Type::of_field(field) {
            Type {
                base: Base::Record | Base::Reg(_) | Base::Int2Vector | Base::OidVector | Base::JsonPath,
                ..
            } => (berth_sql::values::pg_type(field.data_type()), -1),
            of => (of.pg(), of.typmod()),
        }
    }

    /// A table's column that holds values of this type, if one can.
    pub fn column(self, name: &str) -> Option<Column> {
        use Base::*;
        let kind = match self.base {
            Numeric if self.item().form() == berth_types::NUMERIC => None,
            Bytea | Time | Interval | Uuid | Json | Jsonb => None,
            Record | JsonPath => return None,
            Timestamptz => Some(ColumnType::TimestampTz),
            _ => Some(ColumnType::from_arrow(&self.item().form())?),
        };
        let textual = match (kind, self.base, self.dimensions) {
            (Some(_), _, 0) => None,
            (Some(item), _, 1) => Some(Textual::Array(item)),
            (_, Numeric, 0) => Some(Textual::Numeric),
            (_, Numeric, 1) => Some(Textual::NumericArray),
            (_, Bytea, 0) => Some(Textual::Bytea),
            (_, Time, 0) => Some(Textual::Time),
            (_, Interval, 0) => Some(Textual::Interval),
            (_, Uuid, 0) => Some(Textual::Uuid),
            (_, Json, 0) => Some(Textual::Json),
            (_, Jsonb, 0) => Some(Textual::Jsonb),
            _ => return None,
        };
        let modifier = match (self.base, self.modifier) {
            (Varchar, None) if !self.is_array() => Some(Modifier::ANY_VARCHAR),
            (Varchar, Some(TypeModifier::Length(length))) => Some(Modifier::Varchar(length)),
            (Numeric, Some(TypeModifier::Digits { precision, scale })) if kind.is_none() => {
                Some(Modifier::Digits { precision, scale })
            }
            (Bpchar, None) => Some(Modifier::Bpchar),
            (Bpchar, Some(TypeModifier::Length(length))) => Some(Modifier::Char(length)),
            (Time | Timestamp | Timestamptz | Interval, Some(TypeModifier::Places(places @ ..6))) => {
                Some(Modifier::Places(places.into()))
            }
            _ => None,
        };
        let stored = kind.filter(|_| textual.is_none()).unwrap_or(ColumnType::Text);
        Some(Column { textual, modifier, ..Column::new(name, stored) })
    }
}
