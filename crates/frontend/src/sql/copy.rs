//! COPY, with its options in parentheses or in the older form that psql's `\copy ... csv header` sends.

use std::collections::BTreeMap;

use berth_types::{Code, Name, Result};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::query::query;
use super::reader::{Reader, boolean, unsupported};
use super::{Query, Statement, files};
use crate::copy::{Dialect, Format, Header, Load, Mode, Quoting};

type Options = BTreeMap<String, String>;

pub fn statement(reader: &mut Reader) -> Result<Statement> {
    if *reader.peek() == Token::LParen {
        let query = query(reader.parenthesised()?)?;
        reader.expect("to")?;
        return copy_to(query, reader);
    }
    let table = reader.table_name()?;
    let columns = reader.optional_list(Reader::name)?;
    if reader.eat("from") {
        let (place, mut options) = (place(reader, "stdin")?, options(reader)?);
        if let Some(place) = place {
            return files::load(table, columns, place, options);
        }
        let load = load(&mut options)?;
        let (filled, mut format) = (options.remove("filled"), format(options)?);
        match (&mut format, filled) {
            (_, None) => {}
            (Format::Delimited(dialect), Some(mark)) if !mark.is_empty() => dialect.filled = Some(mark),
            _ => return Err(Code::InvalidSetting.error("FILLED takes a mark, and the format text or csv")),
        }
        return Ok(Statement::CopyFrom { table, columns, format, load });
    }
    reader.expect("to")?;
    let columns = columns.iter().map(|name| quote(name)).collect::<Vec<_>>().join(", ");
    let columns = if columns.is_empty() { "*" } else { &columns };
    copy_to(query(&format!("SELECT {columns} FROM {}", quote_table(&table)))?, reader)
}

fn copy_to(query: Query, reader: &mut Reader) -> Result<Statement> {
    match (place(reader, "stdout")?, options(reader)?) {
        (Some(place), options) => files::export(query, place, options),
        (None, options) => Ok(Statement::CopyTo { query, format: format(options)? }),
    }
}

/// Takes its options out of `options`.
fn load(options: &mut Options) -> Result<Load> {
    let mode = options.remove("mode").map(|mode| mode.to_lowercase());
    let mode = match (mode.as_deref(), options.remove("operation")) {
        (None, Some(column)) => Mode::ByOperation(column),
        (None | Some("insert"), None) => Mode::Insert,
        (Some("upsert"), None) => Mode::Upsert,
        (Some("delete"), None) => Mode::Delete,
        _ => {
            return Err(
                Code::InvalidSetting.error("give either OPERATION, or a MODE of insert, upsert or delete")
            );
        }
    };
    Ok(Load { mode, label: files::checked_label(options.remove("label"))? })
}

fn format(mut options: Options) -> Result<Format> {
    let name = options.remove("format").map_or("text".into(), |name| name.to_lowercase());
    let mut dialect = match name.as_str() {
        "text" => Dialect::text(),
        "csv" => Dialect::csv(),
        "arrow" if options.is_empty() => return Ok(Format::Arrow),
        "binary" if options.is_empty() => return Ok(Format::Binary),
        "arrow" | "binary" => {
            return Err(Code::InvalidSetting.error(format!("FORMAT {name} takes no other options")));
        }
        other => {
            return Err(unsupported(format!(
                "the COPY format {other} (there are text, csv, binary and arrow)"
            )));
        }
    };
    if let Some(quoting) = &mut dialect.quoting {
        let quote = options.remove("quote").map_or(Ok(quoting.quote), |value| byte("QUOTE", &value))?;
        let escape = options.remove("escape").map_or(Ok(quote), |value| byte("ESCAPE", &value))?;
        *quoting = Quoting { quote, escape };
    }
    for (option, value) in options {
        match option.as_str() {
            "delimiter" => dialect.delimiter = byte("DELIMITER", &value)?,
            "null" => dialect.null = value,
            "header" if value.eq_ignore_ascii_case("match") => dialect.header = Header::Checked,
            "header" => {
                dialect.header = if boolean("HEADER", &value)? { Header::Skipped } else { Header::Absent }
            }
            "encoding" if value.replace('-', "").eq_ignore_ascii_case("utf8") => {}
            "freeze" => {}
            _ => return Err(unsupported(format!("the COPY option {} '{value}'", option.to_uppercase()))),
        }
    }
    if dialect.delimiter == dialect.quoting.map_or(b'\\', |quoting| quoting.quote) {
        return Err(Code::InvalidSetting.error("DELIMITER cannot be the quote or the backslash"));
    }
    Ok(Format::Delimited(dialect))
}

/// None for the client's `stream`.
fn place(reader: &mut Reader, stream: &str) -> Result<Option<String>> {
    match reader.peek() {
        Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) | Token::DollarQuotedString(_) => {
            reader.value().map(Some)
        }
        _ if reader.sees(stream) => reader.expect(stream).map(|()| None),
        _ => Err(Code::Unsupported.error(format!(
            "COPY takes {} or a place in quotes, and runs no program",
            stream.to_uppercase()
        ))),
    }
}

fn options(reader: &mut Reader) -> Result<Options> {
    reader.eat("with");
    let mut options = reader.optional_list(|reader| {
        let name = reader.name()?;
        if name.starts_with("force_") {
            return Err(unsupported(format!("the COPY option {}", name.to_uppercase())));
        }
        if matches!((&*name, reader.peek()), ("rejects" | "resume", Token::Word(_))) {
            let quoted = |part: String| format!("\"{}\"", part.replace('"', "\"\""));
            return Ok((name, Vec::from_iter(reader.dotted_name()?.into_iter().map(quoted)).join(".")));
        }
        Ok((name, reader.option_value()?))
    })?;
    while !reader.at_end() {
        let name = reader.name()?;
        options.push(match name.as_str() {
            "csv" | "binary" => ("format".to_owned(), name),
            "header" | "freeze" => (name, "true".to_owned()),
            "where" | "force" => return Err(unsupported(format!("COPY with {}", name.to_uppercase()))),
            _ => {
                reader.eat("as");
                (name, reader.value()?)
            }
        });
    }
    Ok(options.into_iter().collect())
}

fn byte(option: &str, value: &str) -> Result<u8> {
    match *value.as_bytes() {
        [byte] if byte != b'\n' && byte != b'\r' => Ok(byte),
        _ => {
            Err(Code::InvalidSetting
                .error(format!("{option} must be one ASCII character, and no line break")))
        }
    }
}

pub fn quote_table(name: &Name) -> String {
    name.schema.as_ref().map_or(String::new(), |schema| quote(schema) + ".") + &quote(&name.table)
}

pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
