//! Loading a file with one JSON object on each line. Its values are sent as text, so that they are read as literals are.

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

use super::{Destination, Refusal, Session, column_list, quote_identifier, quote_literal};

const CHUNK_BYTES: usize = 1 << 20;

/// Numbers keep all their digits.
pub type Object = BTreeMap<String, Box<RawValue>>;

/// A column that is sent.
struct Given {
    name: String,
    kind: Type,
    /// For the lines that lack it, in turn.
    defaults: Box<dyn Iterator<Item = Option<String>> + Send>,
}

/// Each with the number of its line.
pub fn objects(path: &Path) -> Result<impl Iterator<Item = Result<(u64, Object)>> + use<>> {
    let lines = BufReader::new(File::open(path)?).lines().zip(1..);
    let lines = lines.filter(|(line, _)| !line.as_ref().is_ok_and(|line| line.trim().is_empty()));
    Ok(lines.map(|(line, number): (_, u64)| {
        let object = line.and_then(|line| Ok(serde_json::from_str(&line)?));
        Ok((number, object.with_context(|| format!("line {number} is no JSON object"))?))
    }))
}

/// How many lines a file has, and how many of them have each key.
pub struct Keys {
    lines: u64,
    counts: BTreeMap<String, u64>,
}

impl Keys {
    /// One that the table lacks is an error.
    pub fn of(path: &Path, columns: &[String]) -> Result<Keys> {
        let (mut lines, mut counts) = (0, BTreeMap::new());
        for object in objects(path)? {
            let (line, object) = object?;
            lines += 1;
            for key in object.into_keys() {
                if !counts.contains_key(&key) && !columns.contains(&key) {
                    bail!("line {line}: the table has no column {}", quote_identifier(&key));
                }
                *counts.entry(key).or_default() += 1;
            }
        }
        // Lines with no key at all are rows too, and COPY needs a column.
        if let Some(first) = columns.first().filter(|_| counts.is_empty()) {
            counts.insert(first.clone(), 0);
        }
        Ok(Keys { lines, counts })
    }

    pub fn names(&self) -> Vec<String> {
        self.counts.keys().cloned().collect()
    }
}

/// Keys go by name. A column whose key a line lacks gets its default.
pub async fn copy(
    session: &Session,
    destination: Destination<'_>,
    path: &Path,
    keys: &Keys,
    progress: &ProgressBar,
) -> Result<u64> {
    if keys.lines == 0 {
        return Ok(0);
    }
    let description = session.describe(&format!("SELECT * FROM {}", destination.table)).await?;
    // Those that no line has are left out, and COPY fills them in.
    let (mut given, expressions) = (Vec::new(), default_expressions(session, destination.table, keys).await?);
    for (name, count) in &keys.counts {
        let column = description.columns().iter().find(|column| column.name() == name);
        let values = match expressions.get(name).filter(|_| *count < keys.lines) {
            Some(expression) => evaluate(session, expression, keys.lines - count).await?,
            None => Vec::new(),
        };
        given.push(Given {
            name: name.clone(),
            kind: column.map_or(Type::TEXT, |column| column.type_().clone()),
            defaults: Box::new(
                values.into_iter().flat_map(|(value, times)| std::iter::repeat_n(value, times)),
            ),
        });
    }
    let mut lines = objects(path)?;
    let mut chunk = move || {
        let mut text = String::new();
        while text.len() < CHUNK_BYTES
            && let Some((line, object)) = lines.next().transpose()?
        {
            let fields = given.iter_mut().map(|Given { name, kind, defaults }| {
                let value = match object.get(name) {
                    Some(json) => {
                        value(json.get(), kind).with_context(|| format!("line {line}, column {name}"))?
                    }
                    None => defaults.next().flatten(),
                };
                Ok(field(value))
            });
            text += &(fields.collect::<Result<Vec<_>>>()?.join("\t") + "\n");
        }
        anyhow::Ok((!text.is_empty()).then(|| Bytes::from(text)))
    };
    let chunks = futures::stream::iter(std::iter::from_fn(move || chunk().transpose()));
    let statement = destination.statement(&column_list(&keys.names()), "FORMAT text");
    let rows = session.copy_in(&statement, chunks).await.map_err(|error| with_own_line(error, path))?;
    progress.inc(path.metadata()?.len());
    Ok(rows)
}

/// By column, if some lines lack a key that others have.
async fn default_expressions(
    session: &Session,
    table: &str,
    keys: &Keys,
) -> Result<BTreeMap<String, String>> {
    if keys.counts.values().all(|count| *count == keys.lines) {
        return Ok(BTreeMap::new());
    }
    let query = format!(
        "SELECT attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod) FROM pg_catalog.pg_attrdef \
         JOIN pg_catalog.pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = {}::regclass",
        quote_literal(table)
    );
    let named = |row: &Vec<Option<String>>| match &row[..] {
        [Some(name), Some(sql), Some(kind)] => Ok((name.clone(), format!("CAST(({sql}) AS {kind})"))),
        _ => bail!("cannot read the defaults of {table}"),
    };
    session.query(&query).await?.rows.iter().map(named).collect()
}

/// For so many rows: each value, and how often it came. Most expressions give just one.
async fn evaluate(session: &Session, expression: &str, rows: u64) -> Result<Vec<(Option<String>, usize)>> {
    let query = format!(
        "SELECT value, count(*) FROM (SELECT CAST({expression} AS text) AS value FROM generate_series(1, {rows})) AS drawn GROUP BY 1"
    );
    let counted = |mut row: Vec<Option<String>>| {
        let times = row.pop().flatten().context("a count is missing")?.parse()?;
        Ok((row.pop().flatten(), times))
    };
    session.query(&query).await?.rows.into_iter().map(counted).collect()
}

/// The coordinator has not counted the empty lines.
fn with_own_line(mut error: anyhow::Error, path: &Path) -> anyhow::Error {
    let renumbered = |message: &str| {
        let (before, rest) = message.split_once(", line ")?;
        let (sent, after) = rest.split_at(rest.find([',', ':'])?);
        let (line, _) = objects(path).ok()?.nth(sent.parse::<usize>().ok()?.checked_sub(1)?)?.ok()?;
        Some(format!("{before}, line {line}{after}"))
    };
    if let Some(refusal) = error.downcast_mut::<Refusal>()
        && let Some(message) = renumbered(&refusal.message)
    {
        refusal.message = message;
    }
    error
}

/// In COPY's text format.
fn field(value: Option<String>) -> String {
    match value {
        None => r"\N".to_owned(),
        Some(text) if !text.contains(['\\', '\n', '\r', '\t']) => text,
        Some(text) => {
            text.replace('\\', r"\\").replace('\n', r"\n").replace('\r', r"\r").replace('\t', r"\t")
        }
    }
}

fn value(json: &str, kind: &Type) -> Result<Option<String>> {
    let text = match kind.kind() {
        _ if json == "null" => return Ok(None),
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
    Ok(Some(text))
}

fn unquoted(json: &str) -> Result<String> {
    Ok(if json.starts_with('"') { serde_json::from_str(json)? } else { json.to_owned() })
}
