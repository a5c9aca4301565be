//! The functions, operators, types, system tables and settings of PostgreSQL 15.
//!
//! What it has and Berth lacks is an unsupported feature. What neither has is the client's mistake.
//! `scripts/list-postgres-names.sql` makes the list, and explains its signatures.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use berth_types::{Code, Error};
use datafusion::common::TableReference;

const NAMES: &str = include_str!("names.txt");
/// Parts of PostgreSQL's grammar that look like calls.
const FORMS: &str = "all any array cube current_time distinct localtime localtimestamp rollup sets some treat user values \
    xmlconcat xmlelement xmlexists xmlforest xmlparse xmlpi xmlroot xmlserialize xmltable";

static SIGNATURES: LazyLock<HashMap<&str, &str>> =
    LazyLock::new(|| NAMES.lines().filter_map(|line| line.strip_prefix("call ")?.split_once(' ')).collect());
static LINES: LazyLock<HashSet<&str>> = LazyLock::new(|| NAMES.lines().collect());

pub fn has_type(name: &str) -> bool {
    // With an underscore before it, it is an array of that type.
    LINES.contains(&*format!("type {}", name.strip_prefix('_').unwrap_or(name)))
}

pub fn missing_table(table: &TableReference) -> Error {
    let name = format!("{}.{}", table.schema().unwrap_or("pg_catalog"), table.table());
    if LINES.contains(&*format!("table {name}")) {
        Code::Unsupported.error(format!("not supported: the system table {name}"))
    } else {
        Code::UndefinedTable.error(format!("table \"{table}\" does not exist"))
    }
}

pub fn missing_setting(name: &str) -> Error {
    // PostgreSQL keeps any name with a dot in it.
    let is_clients_own = name.contains('.') && !name.starts_with("berth.");
    if is_clients_own || name == "role" || LINES.contains(&*format!("setting {name}")) {
        Code::Unsupported.error(format!("not supported: the setting {name}"))
    } else {
        Code::UndefinedObject.error(format!("unrecognized configuration parameter \"{name}\""))
    }
}

pub fn missing_type(name: &str) -> Error {
    if has_type(name) {
        Code::Unsupported.error(format!("not supported: the type {name}"))
    } else {
        Code::UndefinedObject.error(format!("type \"{name}\" does not exist"))
    }
}

/// For a function or an operator that Berth has in no form. A type's name can be called, as a cast.
pub fn missing_call(name: &str) -> Error {
    if FORMS.split(' ').any(|form| form == name) {
        return Code::Unsupported
            .error(format!("not supported: {} in this form or place", name.to_uppercase()));
    }
    missing(SIGNATURES.contains_key(name) || has_type(name), name, name)
}

/// For a function or an operator that Berth has, but not for these types, which are given by Arrow's names.
pub fn missing_overload(name: &str, arguments: &[&str]) -> Error {
    let (letters, types): (Vec<u8>, Vec<&str>) =
        arguments.iter().map(|argument| category(argument).unwrap_or((b'U', argument))).unzip();
    let is_known = has_signature(name, &letters);
    let call = match types[..] {
        [left, right] if is_operator(name) => format!("{left} {name} {right}"),
        _ => format!("{name}({})", types.join(", ")),
    };
    missing(is_known, name, &call)
}

/// Whether PostgreSQL has the function for arguments of the categories with these letters.
pub fn has_signature(name: &str, letters: &[u8]) -> bool {
    let mut signatures = SIGNATURES.get(name).into_iter().flat_map(|all| all.split(' '));
    signatures.any(|signature| fits(signature.trim_matches(['(', ')']).as_bytes(), letters))
}

fn missing(is_known: bool, name: &str, call: &str) -> Error {
    let kind = if is_operator(name) { "operator" } else { "function" };
    if is_known {
        Code::Unsupported.error(format!("not supported: the {kind} {call}"))
    } else {
        Code::UndefinedFunction.error(format!("{kind} {call} does not exist"))
    }
}

pub fn is_operator(name: &str) -> bool {
    name.bytes().all(|symbol| b"+-*/<>=~!@#%^&|`?".contains(&symbol))
}

/// The letter of an Arrow type's category, and PostgreSQL's name for the type. P fits every category.
pub fn category(arrow_name: &str) -> Option<(u8, &'static str)> {
    Some(match arrow_name {
        // A quoted constant. Columns of text are views.
        "Utf8" | "Null" => (b'P', "unknown"),
        "Utf8View" | "LargeUtf8" => (b'S', "text"),
        "Boolean" => (b'B', "boolean"),
        "Int16" => (b'N', "smallint"),
        "Int32" => (b'N', "integer"),
        "Int64" | "UInt64" => (b'N', "bigint"),
        "Float32" => (b'N', "real"),
        "Float64" => (b'N', "double precision"),
        "Decimal128" | "Decimal256" => (b'N', "numeric"),
        "Date32" => (b'D', "date"),
        "Timestamp" => (b'D', "timestamp"),
        "Time64" => (b'H', "time"),
        "Interval" | "Duration" => (b'T', "interval"),
        "Binary" | "BinaryView" => (b'Y', "bytea"),
        "List" => (b'A', "array"),
        "Struct" => (b'C', "record"),
        _ => return None,
    })
}

fn fits(signature: &[u8], arguments: &[u8]) -> bool {
    match (signature, arguments) {
        (b"P*", [_, ..]) | ([], []) => true,
        ([wanted, signature @ ..], [given, arguments @ ..]) => {
            // A time is an interval where one is wanted.
            (wanted == given || (*wanted, *given) == (b'T', b'H') || [wanted, given].contains(&&b'P'))
                && fits(signature, arguments)
        }
        _ => false,
    }
}
