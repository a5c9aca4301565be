//! The type that a statement names.

use crate::ast::folded;
use berth_sql::reference::missing_type;
use berth_types::{Code, Error, Name, Result};
use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, ObjectName, TimezoneInfo,
};

use super::{Base, Type, TypeModifier};

/// PostgreSQL's limits.
const LENGTH_MAX: i64 = 10 << 20;
const DIGITS_MAX: i64 = 1000;
const DIMENSIONS_MAX: u8 = 6;

impl Type {
    /// A bare `CHAR` is `CHAR(1)`. An interval's fields, as in `INTERVAL DAY`, are no part of its type here.
    pub fn declared(name: &DataType) -> Result<Type> {
        use DataType as T;
        use TimezoneInfo::{Tz, WithTimeZone, WithoutTimeZone};
        let signed = |number: u64| i64::try_from(number).unwrap_or(i64::MAX);
        let with = |of: Type, number: Option<u64>| of.with_numbers(number.map(signed).as_slice());
        let with_length = |of: Type, length: &Option<CharacterLength>, otherwise| match length {
            None => with(of, otherwise),
            Some(CharacterLength::IntegerLength { length, unit: None }) => with(of, Some(*length)),
            Some(_) => Err(unsupported(name)),
        };
        match name {
            T::Bool | T::Boolean => Ok(Type::BOOL),
            T::SmallInt(None) | T::Int2(None) => Ok(Type::INT2),
            T::Int(None) | T::Integer(None) | T::Int4(None) => Ok(Type::INT4),
            T::BigInt(None) | T::Int8(None) => Ok(Type::INT8),
            T::Real | T::Float4 | T::Float(ExactNumberInfo::Precision(1..=24)) => Ok(Type::FLOAT4),
            T::DoublePrecision | T::Float8 | T::Double(ExactNumberInfo::None) => Ok(Type::FLOAT8),
            T::Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => Ok(Type::FLOAT8),
            T::Float(_) => Err(invalid("precision for type float must be 1 to 53 bits".into())),
            T::Numeric(digits) | T::Decimal(digits) | T::Dec(digits) => match *digits {
                ExactNumberInfo::None => Ok(Type::NUMERIC),
                ExactNumberInfo::Precision(precision) => with(Type::NUMERIC, Some(precision)),
                ExactNumberInfo::PrecisionAndScale(precision, scale) => {
                    Type::NUMERIC.with_numbers(&[signed(precision), scale])
                }
            },
            T::Text => Ok(Type::TEXT),
            T::Varchar(length) | T::CharacterVarying(length) | T::CharVarying(length) => {
                with_length(Type::VARCHAR, length, None)
            }
            T::Char(length) | T::Character(length) => with_length(Type::BPCHAR, length, Some(1)),
            T::Bytea => Ok(Type::BYTEA),
            T::Date => Ok(Type::DATE),
            T::Time(places, TimezoneInfo::None | WithoutTimeZone) => with(Type::TIME, *places),
            T::Timestamp(places, Tz | WithTimeZone) => with(Type::TIMESTAMPTZ, *places),
            T::Timestamp(places, _) => with(Type::TIMESTAMP, *places),
            T::Interval { precision, .. } => with(Type::INTERVAL, *precision),
            T::Uuid => Ok(Type::UUID),
            T::JSON => Ok(Type::JSON),
            T::JSONB => Ok(Type::JSONB),
            T::Regclass => Ok(Type::REGCLASS),
            // PostgreSQL ignores the size in `bigint[3]`.
            T::Array(ArrayElemTypeDef::SquareBracket(item, _)) => match Type::declared(item)? {
                Type { dimensions: DIMENSIONS_MAX.., .. } => {
                    Err(Code::TooComplex.error(format!("an array has at most {DIMENSIONS_MAX} dimensions")))
                }
                item => Ok(item.array()),
            },
            T::Custom(words, numbers) => {
                let numbers: Result<Vec<i64>, _> = numbers.iter().map(|number| number.parse()).collect();
                let numbers =
                    numbers.map_err(|_| Code::Syntax.error("type modifiers must be simple constants"))?;
                by_name(words)?.with_numbers(&numbers)
            }
            T::Time(..) | T::Bit(_) | T::BitVarying(_) | T::VarBit(_) | T::TsVector | T::TsQuery => {
                Err(unsupported(name))
            }
            T::GeometricType(_) | T::Trigger => Err(unsupported(name)),
            other => Err(missing_type(&other.to_string().to_lowercase())),
        }
    }

    /// With the numbers in the brackets after its name.
    fn with_numbers(self, numbers: &[i64]) -> Result<Type> {
        use Base::*;
        Ok(self.modified(match (self.base, numbers) {
            (_, []) => return Ok(self),
            (Varchar | Bpchar, &[length @ 1..=LENGTH_MAX]) => TypeModifier::Length(length as u32),
            (Varchar | Bpchar, [_]) => return Err(invalid(format!("length for type {self} must be 1 to {LENGTH_MAX}"))),
            (Numeric, &[precision]) => return self.with_numbers(&[precision, 0]),
            (Numeric, &[precision @ 1..=DIGITS_MAX, scale]) if (-DIGITS_MAX..=DIGITS_MAX).contains(&scale) => {
                TypeModifier::Digits { precision: precision as u16, scale: scale as i16 }
            }
            (Numeric, [_, _]) => {
                return Err(invalid(format!(
                    "NUMERIC precision must be between 1 and {DIGITS_MAX}, and its scale between -{DIGITS_MAX} and {DIGITS_MAX}"
                )));
            }
            (Time | Timestamp | Timestamptz | Interval, &[places @ 0..=i64::MAX]) => TypeModifier::Places(places.min(6) as u8),
            _ => return Err(Code::Syntax.error(format!("this type modifier is not allowed for type {self}"))),
        }))
    }
}

fn by_name(name: &ObjectName) -> Result<Type> {
    let name = Name::of_parts(name.0.iter().filter_map(|part| part.as_ident()).map(folded).collect())?;
    match (name.schema.as_deref(), &*name.table) {
        (None | Some("pg_catalog"), name) => Type::named(name).ok_or_else(|| missing_type(name)),
        (Some("information_schema"), "sql_identifier") => Ok(Type::NAME),
        (Some("information_schema"), "character_data" | "yes_or_no") => Ok(Type::VARCHAR),
        (Some("information_schema"), "cardinal_number") => Ok(Type::INT4),
        _ => Err(missing_type(&name.to_string())),
    }
}

fn invalid(message: String) -> Error {
    Code::InvalidSetting.error(message)
}

fn unsupported(name: &DataType) -> Error {
    Code::Unsupported.error(format!("not supported: the type {}", name.to_string().to_lowercase()))
}
