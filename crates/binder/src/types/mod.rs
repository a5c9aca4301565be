//! SQL's types, as PostgreSQL has them: their names, their forms in a plan, and the casts between them.

mod casts;
mod columns;
mod declared;
mod forms;
mod names;

use serde::{Deserialize, Serialize};

pub use casts::{Category, Context, Mismatch, common_type};

/// The type of a bound expression. A quoted constant, a bare NULL and an open parameter have none yet, and so are not
/// [expressions](crate::tree::Expr) until they are given one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Type {
    /// In an array, the items'.
    pub base: Base,
    /// 0 unless it is an array. Overloads and casts only ask whether it is one.
    pub dimensions: u8,
    pub modifier: Option<TypeModifier>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Base {
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    Numeric,
    Text,
    Varchar,
    /// `CHAR(n)`, or blank-padded text of no stated length.
    Bpchar,
    Name,
    /// `"char"`, of one byte.
    Char,
    Bytea,
    Date,
    Time,
    Timestamp,
    Timestamptz,
    Interval,
    Uuid,
    Json,
    Jsonb,
    Oid,
    /// The id of an object of the catalog, which is read and written as its name.
    Reg(Object),
    /// `int2vector`, which only system tables have. It is the text `1 2`, and its subscripts begin at 0.
    Int2Vector,
    /// `oidvector`, likewise.
    OidVector,
    /// An anonymous row. Its fields' types are those of the expression that makes it.
    Record,
    /// It is its text, as PostgreSQL shows it. No column has this type.
    JsonPath,
}

/// What a `regclass` or one of its kin names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Object {
    Class,
    Type,
    Proc,
    Namespace,
    Role,
}

/// PostgreSQL's `typmod`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TypeModifier {
    Length(u32),
    Digits {
        precision: u16,
        scale: i16,
    },
    /// Of a second.
    Places(u8),
}

impl Type {
    pub const BOOL: Type = Type::of(Base::Bool);
    pub const INT2: Type = Type::of(Base::Int2);
    pub const INT4: Type = Type::of(Base::Int4);
    pub const INT8: Type = Type::of(Base::Int8);
    pub const FLOAT4: Type = Type::of(Base::Float4);
    pub const FLOAT8: Type = Type::of(Base::Float8);
    pub const NUMERIC: Type = Type::of(Base::Numeric);
    pub const TEXT: Type = Type::of(Base::Text);
    pub const VARCHAR: Type = Type::of(Base::Varchar);
    pub const BPCHAR: Type = Type::of(Base::Bpchar);
    pub const NAME: Type = Type::of(Base::Name);
    pub const CHAR: Type = Type::of(Base::Char);
    pub const BYTEA: Type = Type::of(Base::Bytea);
    pub const DATE: Type = Type::of(Base::Date);
    pub const TIME: Type = Type::of(Base::Time);
    pub const TIMESTAMP: Type = Type::of(Base::Timestamp);
    pub const TIMESTAMPTZ: Type = Type::of(Base::Timestamptz);
    pub const INTERVAL: Type = Type::of(Base::Interval);
    pub const UUID: Type = Type::of(Base::Uuid);
    pub const JSON: Type = Type::of(Base::Json);
    pub const JSONB: Type = Type::of(Base::Jsonb);
    pub const JSONPATH: Type = Type::of(Base::JsonPath);
    pub const OID: Type = Type::of(Base::Oid);
    pub const REGCLASS: Type = Type::of(Base::Reg(Object::Class));
    pub const REGTYPE: Type = Type::of(Base::Reg(Object::Type));
    pub const RECORD: Type = Type::of(Base::Record);

    pub const fn of(base: Base) -> Type {
        Type { base, dimensions: 0, modifier: None }
    }

    pub const fn array(self) -> Type {
        Type { dimensions: self.dimensions + 1, ..self }
    }

    pub const fn is_array(self) -> bool {
        self.dimensions > 0
    }

    /// The type of an array's innermost items.
    pub const fn item(self) -> Type {
        Type { dimensions: 0, ..self }
    }

    pub const fn unmodified(self) -> Type {
        Type { modifier: None, ..self }
    }

    pub const fn modified(self, modifier: TypeModifier) -> Type {
        Type { modifier: Some(modifier), ..self }
    }

    /// Whether PostgreSQL has one type for both, whatever their modifiers and their numbers of dimensions.
    pub fn is(self, other: Type) -> bool {
        self.base == other.base && self.is_array() == other.is_array()
    }

    /// Whether it is `text`, `varchar`, `bpchar` or `name`.
    pub fn is_text(self) -> bool {
        self.category() == Category::String
    }

    pub fn is_integer(self) -> bool {
        !self.is_array() && matches!(self.base, Base::Int2 | Base::Int4 | Base::Int8)
    }
}
