//! Which type becomes which, and where. It is PostgreSQL's `pg_cast`, with the rules of `parse_coerce.c`.

use super::{Base, Object, Type};

/// Where a cast is made. Each allows all that those before it do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Context {
    Implicit,
    /// Into a column, or into a clause that wants one type, such as LIMIT.
    Assignment,
    Explicit,
}

/// PostgreSQL's `typcategory`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Category {
    Array,
    Boolean,
    DateTime,
    Number,
    Pseudo,
    String,
    Timespan,
    User,
    Internal,
}

/// The first two types that have none in common.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Mismatch(pub Type, pub Type);

impl Type {
    pub fn category(self) -> Category {
        use Base::*;
        match self.base {
            _ if self.is_array() => Category::Array,
            Bool => Category::Boolean,
            Int2 | Int4 | Int8 | Float4 | Float8 | Numeric | Oid | Reg(_) => Category::Number,
            Text | Varchar | Bpchar | Name => Category::String,
            Char => Category::Internal,
            Date | Time | Timestamp | Timestamptz => Category::DateTime,
            Interval => Category::Timespan,
            Bytea | Uuid | Json | Jsonb | JsonPath => Category::User,
            Int2Vector | OidVector => Category::Array,
            Record => Category::Pseudo,
        }
    }

    /// Whether its category prefers it, where several types would do.
    pub fn is_preferred(self) -> bool {
        use Base::*;
        !self.is_array() && matches!(self.base, Bool | Float8 | Oid | Text | Timestamptz | Interval)
    }

    /// The first context in which it can be cast to `to`. Modifiers do not matter.
    pub fn cast_context(self, to: Type) -> Option<Context> {
        match (self.is_array(), to.is_array()) {
            _ if self.is(to) => Some(Context::Implicit),
            (true, true) => self.item().cast_context(to.item()),
            (false, false) if let Some(context) = listed(self.base, to.base) => Some(context),
            (false, true) if let Some(items) = self.as_array() => items.cast_context(to),
            // Every type has a text.
            _ if to.is_text() => Some(Context::Assignment),
            _ => (self.is_text() && to.base != Base::Record).then_some(Context::Explicit),
        }
    }

    pub fn casts_to(self, to: Type, context: Context) -> bool {
        self.cast_context(to).is_some_and(|first| first <= context)
    }

    /// Itself if it is an array, or the array with a vector's items.
    pub fn as_array(self) -> Option<Type> {
        match self.base {
            _ if self.is_array() => Some(self),
            Base::Int2Vector => Some(Type::INT2.array()),
            Base::OidVector => Some(Type::OID.array()),
            _ => None,
        }
    }
}

fn listed(from: Base, to: Base) -> Option<Context> {
    use Base::*;
    use Context::*;
    Some(match (from, to) {
        _ if let (Some(from), Some(to)) = (width(from), width(to)) => match from < to {
            true => Implicit,
            false => Assignment,
        },
        (Int2 | Int4 | Int8 | Reg(_), Oid) | (Int2 | Int4 | Int8 | Oid, Reg(_)) => Implicit,
        (Oid | Reg(_), Int4 | Int8) => Assignment,
        (Text | Varchar, Reg(Object::Class)) => Implicit,
        (Bool | Char, Int4) | (Int4, Bool | Char) => Explicit,
        (Text | Varchar | Bpchar, Text | Varchar | Bpchar | Name) | (Name | Char, Text) => Implicit,
        (Text | Varchar | Bpchar, Char) => Assignment,
        (Date, Timestamp | Timestamptz) | (Timestamp, Timestamptz) | (Time, Interval) => Implicit,
        (Timestamp | Timestamptz, Date | Time) | (Timestamptz, Timestamp) | (Interval, Time) => Assignment,
        (Json, Jsonb) | (Jsonb, Json) => Assignment,
        (Jsonb, _) if to == Bool || width(to).is_some() => Explicit,
        _ => return None,
    })
}

/// A number becomes any later one without being told to.
fn width(number: Base) -> Option<usize> {
    use Base::*;
    [Int2, Int4, Int8, Numeric, Float4, Float8].iter().position(|base| *base == number)
}

/// The one type for the arms of a CASE, the inputs of a UNION and the like, by section 10.5 of PostgreSQL's manual.
/// `None` is a value of no type yet. The result has a modifier only if all have the same.
///
/// An input of the right category may still have no cast to it (rule 6): the caller finds that out as it casts.
pub fn common_type(inputs: impl IntoIterator<Item = Option<Type>>) -> Result<Type, Mismatch> {
    let (mut chosen, mut has_unknown): (Option<Type>, bool) = (None, false);
    for input in inputs {
        has_unknown |= input.is_none();
        let Some(next) = input else { continue };
        let so_far = *chosen.get_or_insert(next);
        chosen = Some(match so_far {
            // Rule 1.
            _ if so_far == next => continue,
            // Rule 4.
            _ if so_far.category() != next.category() => return Err(Mismatch(so_far, next)),
            // Rule 5.
            _ => {
                let moves_on = !so_far.is_preferred()
                    && so_far.casts_to(next, Context::Implicit)
                    && !next.casts_to(so_far, Context::Implicit);
                let dimensions = so_far.dimensions.max(next.dimensions);
                Type { dimensions, ..if moves_on { next } else { so_far }.unmodified() }
            }
        });
    }
    // Rule 3.
    Ok(chosen.map_or(Type::TEXT, |chosen| if has_unknown { chosen.unmodified() } else { chosen }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::TypeModifier;

    #[test]
    fn the_common_type_is_postgres_s() {
        let char4 = Type::BPCHAR.modified(TypeModifier::Length(4));
        for (inputs, common) in [
            (vec![None, None], Type::TEXT),
            (vec![Some(Type::INT2), None, Some(Type::INT8), Some(Type::INT4)], Type::INT8),
            (vec![Some(Type::NUMERIC), Some(Type::FLOAT4)], Type::FLOAT4),
            (vec![Some(Type::DATE), Some(Type::TIMESTAMPTZ), Some(Type::TIMESTAMP)], Type::TIMESTAMPTZ),
            (vec![Some(Type::VARCHAR), Some(Type::TEXT)], Type::VARCHAR),
            (vec![Some(char4), Some(char4)], char4),
            (vec![None, Some(char4)], Type::BPCHAR),
            (vec![Some(Type::INT4.array()), Some(Type::NUMERIC.array())], Type::NUMERIC.array()),
        ] {
            assert_eq!(common_type(inputs.clone()), Ok(common), "{inputs:?}");
        }
        assert_eq!(common_type([Some(Type::INT4), Some(Type::TEXT)]), Err(Mismatch(Type::INT4, Type::TEXT)));
    }
}
