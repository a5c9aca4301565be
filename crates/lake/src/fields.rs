//! The *fields* of an Iceberg table. Files know each by its id, whatever it has been named since.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{bail, ensure};
use arrow::array::{
    Array, ArrayRef, AsArray, NullArray, StringViewArray, StructArray, UInt8Array, make_array,
};
use arrow::compute::{cast, take};
use arrow::datatypes::{self, DataType, TimeUnit};
use berth_sql::literals::Zone;
use berth_sql::storing::convert;
use berth_sql::values::{column_for, pg_type};
use berth_types::{Code, Column, ColumnType, JSONB, Result, Textual, UTC};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::formats::json_lines;
use crate::formats::parquet::{as_json, bytes_as_text};

/// No type of Iceberg: a time as a count.
const NANOSECONDS: &str = "nanoseconds";

/// By their ids, the fields whose values a file's partition has, as JSON writes those. The file may lack such a field.
pub type Constants = BTreeMap<i32, Option<String>>;

/// As the table's metadata has it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Field {
    pub id: i32,
    pub name: String,
    #[serde(rename = "type")]
    kind: Kind,
    /// What the rows that are older than the field have in it.
    initial_default: Option<Value>,
    /// Its names in files without ids, which were there before the table.
    #[serde(default)]
    mapped_names: Vec<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Kind {
    Primitive(String),
    Struct { fields: Vec<Field> },
    List { element: Box<Kind> },
    Map { value: Box<Kind> },
}

/// An entry of the table's name mapping.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Mapping {
    field_id: Option<i32>,
    names: Vec<String>,
    #[serde(default)]
    fields: Vec<Mapping>,
}

impl Field {
    pub fn new(id: i32, name: &str, kind: &str) -> Field {
        Field {
            id,
            name: name.into(),
            kind: Kind::Primitive(kind.into()),
            initial_default: None,
            mapped_names: vec![name.into()],
        }
    }

    /// Under a name that no later field has taken over.
    pub fn as_dropped(&self) -> Field {
        Field { name: format!("dropped field {}", self.id), ..self.clone() }
    }

    pub fn primitive(&self) -> Option<&str> {
        if let Kind::Primitive(name) = &self.kind { Some(name) } else { None }
    }

    pub fn column(&self) -> Result<Column> {
        berth_sql::suffix::check_name(&self.name)?;
        let kind = self.kind.data_type().map_err(|name| {
            Code::Unsupported.error(format!(
                "column {} has Iceberg's type {name}, which is not supported: give IGNORE",
                self.name
            ))
        })?;
        Ok(column_for(&self.name, &kind)
            .or_else(|| column_for(&self.name, &JSONB))
            .expect("a column holds JSON"))
    }

    /// One of its values, from how JSON has it to how SQL does.
    fn literal(&self, text: &str) -> String {
        let is_bytes = self.kind.data_type() == Ok(DataType::Binary);
        format!("{}{text}", if is_bytes { "\\x" } else { "" })
    }

    /// What the rows of a file that lacks this column have in it, as SQL reads that.
    pub fn if_absent(&self, constants: &Constants) -> anyhow::Result<Option<String>> {
        Ok(match constants.get(&self.id) {
            Some(value) => value.as_ref().map(|text| self.literal(text)),
            None if self.holds_any(constants) => {
                Some(as_json(&self.filled(constants, 1)?)?.as_string::<i64>().value(0).to_owned())
            }
            None => self.initial_default(),
        })
    }

    /// Whether it is a struct, with a field at any depth that has a value among the `constants`.
    fn holds_any(&self, constants: &Constants) -> bool {
        let is_given = |it: &Field| matches!(constants.get(&it.id), Some(Some(_))) || it.holds_any(constants);
        matches!(&self.kind, Kind::Struct { fields } if fields.iter().any(is_given))
    }

    /// For so many `rows` of a file that lacks it, as a part of a struct.
    fn filled(&self, constants: &Constants, rows: usize) -> anyhow::Result<ArrayRef> {
        match constants.get(&self.id) {
            Some(text) => {
                let (mut value, column) =
                    (Arc::new(StringViewArray::from(vec![text.as_deref()])) as _, self.column()?);
                // Bytes are in hexadecimal already.
                if self.kind.data_type() != Ok(DataType::Binary) {
                    value = convert(&value, &column, &Zone::default()).map_err(|misfit| misfit.error)?;
                }
                Ok(take(&value, &UInt8Array::from_value(0, rows), None)?)
            }
            None if self.holds_any(constants) => {
                self.kind.as_today(&(Arc::new(StructArray::new_empty_fields(rows, None)) as _), constants)
            }
            None if self.initial_default.is_some() => {
                bail!("the default of a struct's field {} is not supported", self.name)
            }
            None => Ok(Arc::new(NullArray::new(rows))),
        }
    }

    fn initial_default(&self) -> Option<String> {
        let json = self.kind.plain(self.initial_default.as_ref()?);
        match json.as_str() {
            Some(text) => Some(self.literal(text)),
            None => json_lines::value(&json.to_string(), &pg_type(&self.column().ok()?.data_type())).ok()?,
        }
    }

    /// As rows are deleted by it. A timestamp would not tell nanoseconds apart.
    pub fn into_key(self) -> Field {
        match self.primitive() {
            Some("timestamp_ns" | "timestamptz_ns") => {
                Field { kind: Kind::Primitive(NANOSECONDS.into()), ..self }
            }
            _ => self,
        }
    }

    pub fn map_names(&mut self, all: &[Mapping]) {
        let mut pending = Vec::from_iter(all);
        while let Some(mapping) = pending.pop() {
            pending.extend(&mapping.fields);
            self.mapped_names
                .extend(mapping.names.iter().filter(|_| mapping.field_id == Some(self.id)).cloned());
        }
        let mut kind = &mut self.kind;
        while let Kind::List { element: inner } | Kind::Map { value: inner } = kind {
            kind = inner;
        }
        if let Kind::Struct { fields } = kind {
            fields.iter_mut().for_each(|field| field.map_names(all));
        }
    }

    /// Its values, with the fields that its structs have today, under today's names.
    pub fn as_today(&self, values: &ArrayRef, constants: &Constants) -> anyhow::Result<ArrayRef> {
        if self.primitive() == Some("uuid") {
            Ok(values.clone())
        } else {
            self.kind.as_today(values, constants)
        }
    }
}

/// For each of `fields`, its position among those of a file.
pub fn positions(fields: &[Field], own: &datatypes::Fields) -> anyhow::Result<Vec<Option<usize>>> {
    let ids = Vec::from_iter(
        own.iter().map(|it| it.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse::<i32>().ok()),
    );
    ensure!(
        ids.is_empty()
            || ids.iter().any(Option::is_some)
            || fields.iter().any(|field| !field.mapped_names.is_empty()),
        "its columns have no field ids, and the table has no name mapping"
    );
    let position = |field: &Field| {
        ids.iter().zip(own).position(|(id, own)| {
            id.map_or_else(|| field.mapped_names.contains(own.name()), |id| id == field.id)
        })
    };
    Ok(fields.iter().map(position).collect())
}

impl Kind {
    /// A value of the metadata, which has a struct by ids and a map as two lists, in the shape that rows have.
    fn plain(&self, json: &Value) -> Value {
        let items = |list: &Value| list.as_array().cloned().unwrap_or_default().into_iter();
        match self {
            _ if json.is_null() => Value::Null,
            Kind::Primitive(_) => json.clone(),
            Kind::List { element } => items(json).map(|item| element.plain(&item)).collect(),
            Kind::Map { value } => {
                let keys =
                    items(&json["keys"]).map(|key| key.as_str().map_or(key.to_string(), str::to_owned));
                keys.zip(items(&json["values"]).map(|item| value.plain(&item))).collect()
            }
            Kind::Struct { fields } => {
                let part = |it: &Field| {
                    json.get(it.id.to_string()).or(it.initial_default.as_ref()).map(|own| it.kind.plain(own))
                };
                fields.iter().map(|it| (it.name.clone(), part(it))).collect()
            }
        }
    }

    /// Fails with the name of a type that is not read.
    fn data_type(&self) -> Result<DataType, &str> {
        let name = match self {
            Kind::Primitive(name) => name.as_str(),
            Kind::List { element } => return Ok(DataType::new_list(element.data_type()?, true)),
            Kind::Map { value } => return value.data_type().and(Ok(JSONB)),
            Kind::Struct { fields } => {
                return fields.iter().try_fold(JSONB, |all, it| it.kind.data_type().and(Ok(all)));
            }
        };
        let decimal = || {
            let (precision, scale) = name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
            let (precision, scale) = (precision.trim().parse().ok()?, scale.trim().parse().ok()?);
            ((1..=38).contains(&precision) && (0..=precision as i8).contains(&scale))
                .then_some(DataType::Decimal128(precision, scale))
        };
        Ok(match name {
            "boolean" => DataType::Boolean,
            "int" => DataType::Int32,
            "long" | NANOSECONDS => DataType::Int64,
            "float" => DataType::Float32,
            "double" => DataType::Float64,
            "date" => DataType::Date32,
            "time" => Textual::Time.arrow(),
            "timestamp" | "timestamp_ns" => ColumnType::Timestamp.arrow(),
            "timestamptz" | "timestamptz_ns" => ColumnType::TimestampTz.arrow(),
            "string" | "unknown" => ColumnType::Text.arrow(),
            "uuid" => Textual::Uuid.arrow(),
            _ if name == "binary" || name.starts_with("fixed[") => DataType::Binary,
            _ => decimal().ok_or(name)?,
        })
    }

    fn as_today(&self, values: &ArrayRef, constants: &Constants) -> anyhow::Result<ArrayRef> {
        let field = |name: &str, values: &ArrayRef, nullable| {
            Arc::new(datatypes::Field::new(name, values.data_type().clone(), nullable))
        };
        let around = |kind: DataType, items: ArrayRef| {
            Ok(make_array(
                values.to_data().into_builder().data_type(kind).child_data(vec![items.to_data()]).build()?,
            ))
        };
        match (self, values.data_type()) {
            (Kind::Primitive(name), DataType::Timestamp(_, zone)) if name == NANOSECONDS => Ok(cast(
                &cast(values, &DataType::Timestamp(TimeUnit::Nanosecond, zone.clone()))?,
                &DataType::Int64,
            )?),
            // An adopted file need not say that its times are instants.
            (Kind::Primitive(name), DataType::Timestamp(unit, None)) if name.starts_with("timestamptz") => {
                Ok(cast(values, &DataType::Timestamp(*unit, Some(UTC.into())))?)
            }
            // And it may say so of times that are none.
            (Kind::Primitive(name), DataType::Timestamp(unit, Some(_)))
                if !name.starts_with("timestamptz") =>
            {
                Ok(cast(&cast(values, &DataType::Int64)?, &DataType::Timestamp(*unit, None))?)
            }
            (Kind::Primitive(name), _) if name == "uuid" => bytes_as_text(values),
            (Kind::Primitive(_), _) => Ok(values.clone()),
            (Kind::Struct { fields }, DataType::Struct(own)) => {
                let part = |(today, position): (&Field, Option<usize>)| {
                    let part = match position {
                        Some(at) => today.kind.as_today(values.as_struct().column(at), constants)?,
                        None => today.filled(constants, values.len())?,
                    };
                    Ok((field(&today.name, &part, true), part))
                };
                let (names, parts): (Vec<_>, _) =
                    fields.iter().zip(positions(fields, own)?).map(part).collect::<anyhow::Result<_>>()?;
                Ok(Arc::new(StructArray::try_new_with_length(
                    names.into(),
                    parts,
                    values.nulls().cloned(),
                    values.len(),
                )?))
            }
            (Kind::List { element }, DataType::List(_)) => {
                let items = element.as_today(values.as_list::<i32>().values(), constants)?;
                around(DataType::List(field("item", &items, true)), items)
            }
            (Kind::Map { value }, DataType::Map(..)) => {
                let (keys, items) =
                    (values.as_map().keys().clone(), value.as_today(values.as_map().values(), constants)?);
                let entries: ArrayRef = Arc::new(StructArray::from(vec![
                    (field("key", &keys, false), keys),
                    (field("value", &items, true), items),
                ]));
                around(DataType::Map(field("entries", &entries, false), false), entries)
            }
            (_, own) => bail!("it is a {own}, which the table's schema does not say"),
        }
    }
}

/// For messages between nodes, whose encoding has no untagged forms.
pub mod in_json {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::Field;

    pub fn serialize<S: Serializer>(fields: &[Field], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&serde_json::to_string(fields).map_err(serde::ser::Error::custom)?)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<Field>, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
