//! What PostgreSQL calls each type, in words and by oid.

use std::fmt;

use berth_sql::values::type_name;
use postgres_types::Type as Pg;

use super::{Base, Object, Type, TypeModifier};

/// Each with the type of its arrays.
static TYPES: [(Base, Pg, Pg); 31] = [
    (Base::Bool, Pg::BOOL, Pg::BOOL_ARRAY),
    (Base::Int2, Pg::INT2, Pg::INT2_ARRAY),
    (Base::Int4, Pg::INT4, Pg::INT4_ARRAY),
    (Base::Int8, Pg::INT8, Pg::INT8_ARRAY),
    (Base::Float4, Pg::FLOAT4, Pg::FLOAT4_ARRAY),
    (Base::Float8, Pg::FLOAT8, Pg::FLOAT8_ARRAY),
    (Base::Numeric, Pg::NUMERIC, Pg::NUMERIC_ARRAY),
    (Base::Text, Pg::TEXT, Pg::TEXT_ARRAY),
    (Base::Varchar, Pg::VARCHAR, Pg::VARCHAR_ARRAY),
    (Base::Bpchar, Pg::BPCHAR, Pg::BPCHAR_ARRAY),
    (Base::Name, Pg::NAME, Pg::NAME_ARRAY),
    (Base::Char, Pg::CHAR, Pg::CHAR_ARRAY),
    (Base::Bytea, Pg::BYTEA, Pg::BYTEA_ARRAY),
    (Base::Date, Pg::DATE, Pg::DATE_ARRAY),
    (Base::Time, Pg::TIME, Pg::TIME_ARRAY),
    (Base::Timestamp, Pg::TIMESTAMP, Pg::TIMESTAMP_ARRAY),
    (Base::Timestamptz, Pg::TIMESTAMPTZ, Pg::TIMESTAMPTZ_ARRAY),
    (Base::Interval, Pg::INTERVAL, Pg::INTERVAL_ARRAY),
    (Base::Uuid, Pg::UUID, Pg::UUID_ARRAY),
    (Base::Json, Pg::JSON, Pg::JSON_ARRAY),
    (Base::Jsonb, Pg::JSONB, Pg::JSONB_ARRAY),
    (Base::JsonPath, Pg::JSONPATH, Pg::JSONPATH_ARRAY),
    (Base::Oid, Pg::OID, Pg::OID_ARRAY),
    (Base::Reg(Object::Class), Pg::REGCLASS, Pg::REGCLASS_ARRAY),
    (Base::Reg(Object::Type), Pg::REGTYPE, Pg::REGTYPE_ARRAY),
    (Base::Reg(Object::Proc), Pg::REGPROC, Pg::REGPROC_ARRAY),
    (Base::Reg(Object::Namespace), Pg::REGNAMESPACE, Pg::REGNAMESPACE_ARRAY),
    (Base::Reg(Object::Role), Pg::REGROLE, Pg::REGROLE_ARRAY),
    (Base::Int2Vector, Pg::INT2_VECTOR, Pg::INT2_VECTOR_ARRAY),
    (Base::OidVector, Pg::OID_VECTOR, Pg::OID_VECTOR_ARRAY),
    (Base::Record, Pg::RECORD, Pg::RECORD_ARRAY),
];

/// The `typmod` of a numeric or a string counts the four bytes of its value's header.
const HEADER_BYTES: i32 = 4;
/// In an interval's `typmod`, all of its fields.
const ALL_FIELDS: i32 = 0x7fff << 16;

impl Type {
    pub fn pg(self) -> Pg {
        let (_, item, array) = TYPES.iter().find(|(base, ..)| *base == self.base).expect("all are listed");
        if self.is_array() { array.clone() } else { item.clone() }
    }

    pub fn oid(self) -> u32 {
        self.pg().oid()
    }

    pub fn from_oid(oid: u32) -> Option<Type> {
        Type::find(|pg| pg.oid() == oid)
    }

    /// By its name in `pg_type`, such as `int4` or `_text`.
    pub fn named(name: &str) -> Option<Type> {
        Type::find(|pg| pg.name() == name)
    }

    fn find(is_it: impl Fn(&Pg) -> bool) -> Option<Type> {
        TYPES.iter().find_map(|(base, item, array)| match is_it(item) {
            true => Some(Type::of(*base)),
            false => is_it(array).then(|| Type::of(*base).array()),
        })
    }

    /// Its modifier as PostgreSQL's catalog and protocol have it, which is -1 for none.
    pub fn typmod(self) -> i32 {
        match self.modifier {
            None => -1,
            Some(TypeModifier::Length(length)) => length as i32 + HEADER_BYTES,
            // The scale is signed, in 11 bits.
            Some(TypeModifier::Digits { precision, scale }) => {
                (i32::from(precision) << 16 | i32::from(scale) & 0x7ff) + HEADER_BYTES
            }
            Some(TypeModifier::Places(places)) if self.base == Base::Interval => {
                ALL_FIELDS | i32::from(places)
            }
            Some(TypeModifier::Places(places)) => places.into(),
        }
    }

    /// With its modifier, as a cast to exactly this type is written.
    pub fn sql(self) -> String {
        type_name(&self.pg(), Some(self.typmod())) + &"[]".repeat(self.dimensions.saturating_sub(1).into())
    }
}

/// As in an error, without the modifier.
impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&type_name(&self.pg(), None))
    }
}
