//! COPY from and to a place, whose files the workers read or write.

use std::collections::BTreeMap;

use berth_types::{Code, Column, FileCall, FileFormat, Name, Result};

use super::create::typed_column;
use super::reader::{Reader, unsupported};
use super::{Query, Reads, Statement};

#[derive(Debug, Clone)]
pub struct FileLoad {
    pub table: Name,
    /// Empty stands for all.
    pub columns: Vec<String>,
    pub from: FileCall,
    pub label: Option<String>,
    /// The table for bad rows, and how many it may be given.
    pub rejects: Option<(Name, u64)>,
    /// The table that lists the files which are loaded, if each part is to be committed by itself.
    pub ledger: Option<Name>,
    pub part_bytes: Option<u64>,
}

pub fn load(
    table: Name,
    columns: Vec<String>,
    place: String,
    options: BTreeMap<String, String>,
) -> Result<Statement> {
    let mut from = call(place, options)?;
    let mut take = |name: &str| from.options.remove(name);
    if take("operation").is_some() || take("mode").is_some_and(|mode| !mode.eq_ignore_ascii_case("insert")) {
        return Err(Code::Unsupported.error(
            "COPY from a place only inserts: to upsert or delete, use MERGE or ON CONFLICT with read_parquet, or berth load",
        ));
    }
    let number = |name: &str, text: String| {
        text.parse().map_err(|_| Code::InvalidSetting.error(format!("{name} must be a whole number")))
    };
    let name = |text: String| whole(&text, Reader::table_name);
    let rejects = match (take("rejects"), take("reject_limit")) {
        (Some(table), Some(limit)) => Some((name(table)?, number("REJECT_LIMIT", limit)?)),
        (None, None) => None,
        _ => {
            return Err(Code::InvalidSetting
                .error("give both REJECT_LIMIT, and REJECTS with a table for the bad rows"));
        }
    };
    let (label, ledger) = (checked_label(take("label"))?, take("resume").map(name).transpose()?);
    if label.is_some() && ledger.is_some() {
        return Err(
            Code::InvalidSetting.error("give either LABEL, for one commit, or RESUME, for one of each part")
        );
    }
    let part_bytes = take("part_bytes").map(|text| number("PART_BYTES", text)).transpose()?;
    Ok(Statement::LoadFiles(Box::new(FileLoad { table, columns, from, label, rejects, ledger, part_bytes })))
}

pub fn export(query: Query, place: String, options: BTreeMap<String, String>) -> Result<Statement> {
    match call(place, options)? {
        _ if query.reads == Reads::SystemTables => Err(unsupported("an export of a system table")),
        to @ FileCall { format: FileFormat::Parquet, .. } => Ok(Statement::ExportFiles { query, to }),
        _ => Err(Code::Unsupported
            .error("COPY to a place writes only FORMAT parquet: for others use STDOUT, or psql's \\copy")),
    }
}

/// Those of the option `types => 'zip text, price numeric(12, 2)'`.
pub fn declared_types(text: &str) -> Result<Vec<Column>> {
    whole(text, |reader| reader.list(|reader| typed_column(reader.name()?, reader)))
}

fn call(place: String, mut options: BTreeMap<String, String>) -> Result<FileCall> {
    let name = options.remove("format").or_else(|| place.ends_with(".parquet").then(|| "parquet".into()));
    let format = name.and_then(|name| FileFormat::named(&name)).ok_or_else(|| {
        Code::Unsupported.error(
            "COPY with a place needs FORMAT parquet, csv, json or iceberg: for a file of the client, use psql's \\copy or berth load",
        )
    })?;
    Ok(FileCall { format, place, options })
}

fn whole<'a, T>(text: &'a str, read: impl FnOnce(&mut Reader<'a>) -> Result<T>) -> Result<T> {
    let mut reader = Reader::new(text)?;
    let value = read(&mut reader)?;
    reader.check_length()?;
    if reader.at_end() { Ok(value) } else { Err(reader.expected("the end of the option")) }
}

/// An empty one is most likely an unset variable, which would make a repeat of every later load.
pub(super) fn checked_label(label: Option<String>) -> Result<Option<String>> {
    match label {
        Some(name) if name.trim().is_empty() => Err(Code::InvalidSetting.error("a LABEL cannot be empty")),
        label => Ok(label),
    }
}
