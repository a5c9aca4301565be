//! Loading a file with one JSON object on each line. Its values are sent as CSV, so that they are read as literals are.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use indicatif::ProgressBar;
use serde_json::value::RawValue;
use tokio_postgres::types::Kind;
use tokio_postgres::types::Type;

use super::{Destination, Session, quote_identifier};

const CHUNK_BYTES: usize = 1 << 20;

/// Numbers keep all their digits.
pub type Object = BTreeMap<String, Box<RawValue>>;

pub fn objects(path: &Path) -> Result<impl Iterator<Item = Result<Object>> + use<>> {
    let lines = BufReader::new(File::open(path)?).lines().zip(1..);
    let lines = lines.filter(|(line, _)| !line.as_ref().is_ok_and(|line| line.trim().is_empty()));
    Ok(lines.map(|(line, number): (_, u64)| {
        serde_json::from_str(&line?).with_context(|| format!("line {number} is no JSON object"))
    }))
}

/// Keys go by name. One that a line lacks is NULL, and one that the table lacks is an error.
pub async fn copy(
    session: &Session,
    destination: Destination<'_>,
    path: &Path,
    progress: &ProgressBar,
) -> Result<u64> {
    let description = session.describe(&format!("SELECT * FROM {}", destination.table)).await?;
    let mut columns: BTreeMap<String, Type> = description
        .columns()
        .iter()
        .map(|column| (column.name().to_owned(), column.type_().clone()))
        .collect();
    columns.extend(destination.operation.map(|name| (name.to_owned(), Type::TEXT)));
    // Those that no line has are left out, and so get their defaults.
    let mut given = BTreeMap::new();
    for object in objects(path)? {
        for key in object?.into_keys() {
            let Some(kind) = columns.get(&key) else {
                bail!("the table has no column {}", quote_identifier(&key))
            };
            given.insert(key, kind.clone());
        }
    }
    if given.is_empty() {
        return Ok(0);
    }
    let list = Vec::from_iter(given.keys().map(|name| quote_identifier(name))).join(", ");
    let mut objects = objects(path)?;
    let mut chunk = move || {
        let mut text = String::new();
        while text.len() < CHUNK_BYTES
            && let Some(object) = objects.next().transpose()?
        {
            let fields = given.iter().map(|(name, kind)| {
                object.get(name).map_or(Ok(String::new()), |value| field(value.get(), kind))
            });
            text += &(fields.collect::<Result<Vec<_>>>()?.join(",") + "\n");
        }
        anyhow::Ok((!text.is_empty()).then(|| Bytes::from(text)))
    };
    let chunks = futures::stream::iter(std::iter::from_fn(move || chunk().transpose()));
    let rows = session.copy_in(&destination.statement(&format!(" ({list})"), "FORMAT csv"), chunks).await?;
    progress.inc(path.metadata()?.len());
    Ok(rows)
}

fn field(json: &str, kind: &Type) -> Result<String> {
    let text = match kind.kind() {
        _ if json == "null" => return Ok(String::new()),
        _ if [Type::JSON, Type::JSONB].contains(kind) => json.to_owned(),
        Kind::Array(_) if json.starts_with('[') => {
            let item = |item: &RawValue| match item.get() {
                "null" => Ok("NULL".to_owned()),
                item => unquoted(item)
                    .map(|text| format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\""))),
            };
            let items: Vec<&RawValue> = serde_json::from_str(json)?;
            format!("{{{}}}", items.into_iter().map(item).collect::<Result<Vec<_>>>()?.join(","))
        }
        _ => unquoted(json)?,
    };
    Ok(format!("\"{}\"", text.replace('"', "\"\"")))
}

fn unquoted(json: &str) -> Result<String> {
    Ok(if json.starts_with('"') { serde_json::from_str(json)? } else { json.to_owned() })
}
