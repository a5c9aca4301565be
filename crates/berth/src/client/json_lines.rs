//! Loading a file with one JSON object on each line. Its values are sent as text, so that they are read as literals are.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use berth_lake::formats::json_lines::{KeyMatcher, Values, objects};
use berth_lake::formats::names::Names;
use berth_lake::formats::options::Options;
use indicatif::ProgressBar;
use tokio_postgres::types::Type;

use super::sources::Plain;
use super::{Destination, Session, column_list, quote_identifier, quote_literal, text};

/// Stands before a default, so that a label's digest leaves it out. No [field](text::push_field) starts so.
const FILLED: &str = r"\D";

/// A column that is sent.
struct Given {
    name: String,
    /// For the lines that lack it, in turn.
    defaults: Box<dyn Iterator<Item = Option<String>> + Send>,
}

/// How many lines a file has, and how many of them have a key for each column.
pub struct Keys<'a> {
    columns: &'a Names,
    lines: u64,
    counts: BTreeMap<String, u64>,
}

impl<'a> Keys<'a> {
    /// One that the table lacks is an error.
    pub fn of(file: &Plain, columns: &'a Names, options: &Options) -> Result<Keys<'a>> {
        let (mut lines, mut counts, mut matcher) = (0, BTreeMap::new(), KeyMatcher::new(columns));
        for object in objects(file, options)? {
            let (line, object) = object?;
            lines += 1;
            for (column, (key, _)) in matcher.columns_of(line, &object)?.into_iter().zip(&object) {
                let Some(column) = column else {
                    bail!("line {line}: the table has no column {}", quote_identifier(key))
                };
                *counts.entry(columns[column].clone()).or_default() += 1;
            }
        }
        // Lines with no key at all are rows too, and COPY needs a column.
        if let Some(first) = columns.first().filter(|_| counts.is_empty()) {
            counts.insert(first.clone(), 0);
        }
        Ok(Keys { columns, lines, counts })
    }

    pub fn on_every_line(&self) -> Vec<String> {
        self.columns.iter().filter(|it| self.counts.get(*it).unwrap_or(&0) == &self.lines).cloned().collect()
    }

    fn names(&self) -> Vec<String> {
        self.counts.keys().cloned().collect()
    }
}

/// Keys go by name. A column whose key a line lacks gets its default.
pub async fn copy(
    session: &Session,
    destination: Destination<'_>,
    file: &Plain,
    keys: &Keys<'_>,
    options: &Options,
    progress: &ProgressBar,
) -> Result<u64> {
    if keys.lines == 0 {
        return Ok(0);
    }
    let description = session.describe(&format!("SELECT * FROM {}", destination.table)).await?;
    // Those that no line has are left out, and COPY fills them in.
    let (mut given, expressions) = (Vec::new(), default_expressions(session, destination.table, keys).await?);
    for (name, count) in &keys.counts {
        let values = match expressions.get(name).filter(|_| *count < keys.lines) {
            Some(expression) => evaluate(session, expression, keys.lines - count).await?,
            None => Vec::new(),
        };
        given.push(Given {
            name: name.clone(),
            defaults: Box::new(
                values.into_iter().flat_map(|(value, times)| std::iter::repeat_n(value, times)),
            ),
        });
    }
    let kind = |name: &String| {
        let column = description.columns().iter().find(|column| column.name() == name);
        column.map_or(Type::TEXT, |column| column.type_().clone())
    };
    let mut values = Values::new(file, (keys.columns, keys.columns.iter().map(kind)), options);
    let (mut lines, mut matcher) = (objects(file, options)?, KeyMatcher::new(keys.columns));
    let marks_defaults = destination.label.is_some() && !expressions.is_empty();
    let check_whole = destination.whole_rows(keys.columns, &keys.names());
    let next_row = |row: &mut Vec<u8>| {
        let Some((line, object)) = lines.next().transpose()? else { return Ok(false) };
        let found = matcher.columns_of(line, &object)?.into_iter().zip(&object);
        let object =
            BTreeMap::from_iter(found.filter_map(|(at, (_, json))| Some((&keys.columns[at?], (at?, json)))));
        let operation = destination.operation.and_then(|name| object.iter().find(|(own, _)| **own == name));
        check_whole(line, operation.map(|(_, (_, json))| json.get().trim_matches('"')))?;
        for column in &mut given {
            let value = match object.get(&column.name) {
                Some((at, json)) => values.read(*at, json.get(), line)?,
                None => column.defaults.next().flatten().inspect(|_| {
                    if marks_defaults {
                        row.extend_from_slice(FILLED.as_bytes());
                    }
                }),
            };
            text::push_field(row, value.as_deref());
        }
        Ok(true)
    };
    let line_of = |rows_before| Some(objects(file, options).ok()?.nth(rows_before)?.ok()?.0);
    let filled = if marks_defaults { format!(", FILLED {}", quote_literal(FILLED)) } else { String::new() };
    let statement = destination.statement(&column_list(&keys.names()), &format!("FORMAT text{filled}"));
    let rows = text::copy(session, &statement, next_row, line_of).await?;
    progress.inc(file.path.metadata()?.len());
    Ok(rows)
}

/// By column, if some lines lack a key that others have.
async fn default_expressions(
    session: &Session,
    table: &str,
    keys: &Keys<'_>,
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
