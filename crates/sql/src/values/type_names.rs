//! A type as `format_type` writes it.

use postgres_types::{Kind, Type};

/// The modifier of a numeric or a string counts the four bytes of its value's header.
const HEADER_BYTES: i32 = 4;
/// The bit of each field in an interval's modifier, from the largest field.
const INTERVAL_FIELDS: [(u32, &str); 6] =
    [(2, "year"), (1, "month"), (3, "day"), (10, "hour"), (11, "minute"), (12, "second")];

/// A negative `modifier` says that the column has none, and `None` that it is not known.
pub fn type_name(pg: &Type, modifier: Option<i32>) -> String {
    if let Kind::Array(item) = pg.kind()
        && pg.name().starts_with('_')
    {
        return type_name(item, modifier) + "[]";
    }
    let given = modifier.filter(|modifier| *modifier >= 0);
    let bracketed = |number: Option<i32>| number.map_or(String::new(), |number| format!("({number})"));
    let (precision, length) = (bracketed(given), bracketed(given.map(|modifier| modifier - HEADER_BYTES)));
    match (pg.name(), given) {
        // Written alone, `character` and `bit` would have a length of one.
        ("bpchar", None) if modifier.is_some() => "bpchar".into(),
        ("bit", None) if modifier.is_some() => "\"bit\"".into(),
        ("bpchar", _) => format!("character{length}"),
        ("varchar", _) => format!("character varying{length}"),
        ("varbit", _) => format!("bit varying{precision}"),
        ("char", _) => "\"char\"".into(),
        ("bool", _) => "boolean".into(),
        ("int2", _) => "smallint".into(),
        ("int4", _) => "integer".into(),
        ("int8", _) => "bigint".into(),
        ("float4", _) => "real".into(),
        ("float8", _) => "double precision".into(),
        (name @ ("time" | "timestamp"), _) => format!("{name}{precision} without time zone"),
        ("timetz", _) => format!("time{precision} with time zone"),
        ("timestamptz", _) => format!("timestamp{precision} with time zone"),
        ("numeric", Some(modifier @ HEADER_BYTES..)) => {
            let digits = modifier - HEADER_BYTES;
            // The scale is signed, in 11 bits.
            format!("numeric({},{})", digits >> 16, digits << 21 >> 21)
        }
        ("numeric", _) => "numeric".into(),
        ("interval", Some(modifier)) => {
            let precision = Some(modifier & 0xffff).filter(|precision| *precision != 0xffff);
            format!("interval{}{}", interval_fields(modifier >> 16), bracketed(precision))
        }
        (name, _) => format!("{name}{precision}"),
    }
}

fn interval_fields(mask: i32) -> String {
    let fields = INTERVAL_FIELDS.iter().filter(|(bit, _)| mask >> bit & 1 == 1);
    match fields.map(|(_, name)| name).collect::<Vec<_>>()[..] {
        [] | [_, _, _, _, _, _] => String::new(),
        [only] => format!(" {only}"),
        [first, .., last] => format!(" {first} to {last}"),
    }
}
