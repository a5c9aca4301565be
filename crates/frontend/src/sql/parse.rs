//! One statement's text to a [`Statement`].

use berth_binder::parse::skim;
use berth_coordinator::Mode;
use berth_types::{Code, Name, Result};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::change::change;
use super::query::{query, starts_query};
use super::reader::{Reader, boolean, unsupported};
use super::settings::{assignment, setting_name};
use super::{Control, Modes, Query, Reads, Statement, alter, backups, copy, create, indexes, schemas, views};
use crate::settings::is_repeatable;

/// Statements that PostgreSQL has and Berth lacks, by their first word.
const ABSENT: &str = "call checkpoint cluster do import listen load notify refresh reindex security";

/// Parsing takes a few hundred bytes for each word or symbol.
const LEXEMES_MAX: usize = 2_000_000;
/// Each is a token too. A planner makes them so fast that it is far past its budget before it is stopped.
const SPACES_MAX: usize = 2_000_000;

pub fn parse(sql: &str) -> Result<Statement> {
    if sql.len() > LEXEMES_MAX && skim::lexemes(sql).nth(LEXEMES_MAX).is_some() {
        return Err(Code::TooComplex.error("the statement is too long: use COPY to send many rows"));
    }
    if sql.len() > SPACES_MAX && spaces_in(sql) > SPACES_MAX {
        return Err(Code::TooComplex.error("the statement is too long: it has over 2 million spaces"));
    }
    if let Some(change) = change(sql) {
        return Ok(Statement::Change(change));
    }
    if starts_query(sql) {
        return create::select_into(sql).unwrap_or_else(|| query(sql).map(Statement::Query));
    }
    whole_statement(sql).map_err(|error| berth_binder::parse::unless_valid(sql, error))
}

/// Outside its constants and names.
fn spaces_in(sql: &str) -> usize {
    let count = |text: &str| text.bytes().filter(u8::is_ascii_whitespace).count();
    count(sql) - skim::lexemes(sql).map(|(_, place)| count(&sql[place])).sum::<usize>()
}

fn whole_statement(sql: &str) -> Result<Statement> {
    let mut reader = Reader::new(sql)?;
    let statement = statement(&mut reader);
    let statement = reader.check_length().and(statement)?;
    if reader.at_end() { Ok(statement) } else { Err(reader.expected("the end of the statement")) }
}

fn statement(reader: &mut Reader) -> Result<Statement> {
    if let Some(control) = control(reader)? {
        return Ok(Statement::Control(control));
    }
    if let Some(access) = super::access::statement(reader)? {
        return Ok(Statement::Access(access));
    }
    let verb = reader.name().map_err(|_| reader.expected("a statement"))?;
    Ok(match verb.as_str() {
        "create" if reader.eat("materialized view") => views::create(reader)?,
        "create" if reader.eat("schema") => schemas::create(reader)?,
        "drop" if reader.eat("schema") => schemas::drop(reader)?,
        "create" if reader.eat("snapshot") => super::snapshots::create(reader)?,
        "drop" if reader.eat("snapshot") => super::snapshots::drop(reader)?,
        "comment" => schemas::comment(reader)?,
        "refresh" if reader.eat("materialized view") => views::refresh(reader)?,
        "create" if reader.eat("index") => indexes::create(reader)?,
        "create" if reader.eat("unique index") => {
            return Err(unsupported("a unique index, unlike a PRIMARY KEY,"));
        }
        "drop" if reader.eat("index") => indexes::drop(reader)?,
        "create" => create_relation(reader)?,
        "drop" => drop_tables(reader)?,
        "alter" => alter::table(reader)?,
        "truncate" => alter::truncate(reader)?,
        "lock" => alter::lock(reader)?,
        "copy" => copy::statement(reader)?,
        "explain" => Statement::Query(explain(reader)?),
        "submit" => Statement::Query(Query { text: reader.value()?, reads: Reads::Plan, mode: Mode::Run }),
        "set" => set(reader)?,
        "reset" if reader.eat("all") => Statement::ResetAll,
        "reset" => Statement::Set { name: setting_name(reader)?, value: None, local: false },
        "show" if reader.eat("backups") => backups::list(reader)?,
        "show" => Statement::Show(setting_name(reader)?),
        "declare" => declare(reader)?,
        "fetch" => cursor_and_count(reader).map(|(cursor, rows)| Statement::Fetch { cursor, rows })?,
        "move" => cursor_and_count(reader).map(|(cursor, rows)| Statement::Move { cursor, rows })?,
        "close" => Statement::Close(name_or_all(reader)?),
        "deallocate" => {
            reader.eat("prepare");
            Statement::Deallocate(name_or_all(reader)?)
        }
        "discard" if reader.eat("all") => Statement::DiscardAll,
        "vacuum" => Statement::Vacuum(tables_to_tend(reader)?),
        "undrop" if reader.eat("table") => {
            let name = reader.table_name()?;
            Statement::Undrop { name, new_name: reader.eat("as").then(|| reader.table_name()).transpose()? }
        }
        "purge" if reader.eat("table") => Statement::Purge(reader.table_name()?),
        "backup" => backups::backup(reader)?,
        "prune" => backups::prune(reader)?,
        "restore" => backups::restore(reader)?,
        "finish" if reader.eat("upgrade") => Statement::FinishUpgrade,
        "discard" if reader.eat_any(&["temporary", "temp"]) => Statement::DiscardTemporary,
        "discard" if reader.eat("plans") => Statement::Idle("DISCARD PLANS"),
        // Nobody can listen, and every commit keeps the statistics up.
        "unlisten" => reader.rest().map(|_| Statement::Idle("UNLISTEN"))?,
        "analyze" | "analyse" => tables_to_tend(reader).map(|_| Statement::Idle("ANALYZE"))?,
        "prepare" if !reader.sees("transaction") => prepare(reader)?,
        "prepare" => return Err(unsupported("PREPARE TRANSACTION")),
        "execute" => {
            Statement::Execute { name: reader.name()?, arguments: reader.optional_list(text_of_item)? }
        }
        "drain" if reader.eat("worker") => Statement::DrainWorker(reader.value()?),
        "undrain" if reader.eat("worker") => Statement::UndrainWorker(reader.value()?),
        "cancel" if reader.eat("query") => Statement::CancelQuery(reader.value()?),
        _ if ABSENT.split(' ').any(|absent| absent == verb) => return Err(unsupported(verb.to_uppercase())),
        _ => return Err(Code::Syntax.error(format!("syntax error at or near \"{verb}\""))),
    })
}

/// Of `VACUUM` or `ANALYZE`. Their options and columns change nothing: files are always rewritten in full, and statistics are always current.
fn tables_to_tend(reader: &mut Reader) -> Result<Vec<Name>> {
    reader.optional_list(|reader| reader.name().and_then(|_| reader.option_value()))?;
    while reader.eat_any(&["full", "freeze", "verbose", "analyze", "analyse"]) {}
    let table = |reader: &mut Reader| {
        let name = reader.table_name()?;
        reader.optional_list(Reader::name).map(|_| name)
    };
    if reader.at_end() { Ok(Vec::new()) } else { reader.list(table) }
}

fn control(reader: &mut Reader) -> Result<Option<Control>> {
    let mut verb = |words: &str| {
        let seen = reader.eat(words);
        if seen {
            reader.eat_any(&["work", "transaction"]);
        }
        seen
    };
    Ok(Some(if verb("begin") || verb("start transaction") {
        Control::Begin(modes(reader)?)
    } else if verb("commit") || verb("end") {
        Control::Commit
    } else if verb("rollback") || verb("abort") {
        if reader.eat_any(&["to savepoint", "to"]) {
            Control::RollbackTo(reader.name()?)
        } else {
            Control::Rollback
        }
    } else if reader.eat("savepoint") {
        Control::Savepoint(reader.name()?)
    } else if reader.eat_any(&["release savepoint", "release"]) {
        Control::Release(reader.name()?)
    } else if reader.eat("set transaction") {
        Control::SetModes(modes(reader)?)
    } else {
        return Ok(None);
    }))
}

fn modes(reader: &mut Reader) -> Result<Modes> {
    let mut modes = Modes::default();
    while !reader.at_end() {
        if reader.eat("isolation level") {
            let level = ["read committed", "read uncommitted", "repeatable read", "serializable"];
            let level = level.into_iter().find(|level| reader.eat(level));
            modes.is_repeatable =
                Some(is_repeatable(level.ok_or_else(|| reader.expected("an isolation level"))?)?);
        } else if reader.eat("read only") {
            modes.read_only = Some(true);
        } else if reader.eat("read write") {
            modes.read_only = Some(false);
        } else if !reader.eat_any(&["deferrable", "not deferrable"]) && !reader.eat_token(Token::Comma) {
            return Err(reader.expected("a transaction mode"));
        }
    }
    Ok(modes)
}

fn create_relation(reader: &mut Reader) -> Result<Statement> {
    let or_replace = reader.eat("or replace");
    reader.eat_any(&["global", "local"]);
    let is_temporary = reader.eat_any(&["temporary", "temp"]);
    if reader.eat("view") {
        views::create_plain(reader, or_replace, is_temporary)
    } else if !or_replace && reader.eat_any(&["table", "unlogged table"]) {
        create::table(reader, is_temporary)
    } else {
        Err(unsupported(format!("CREATE {}", reader.name()?.to_uppercase())))
    }
}

fn drop_tables(reader: &mut Reader) -> Result<Statement> {
    let Some(kind) = reader.relation_kind() else {
        return Err(unsupported(format!("DROP {}", reader.name()?.to_uppercase())));
    };
    let if_exists = reader.eat("if exists");
    let names = reader.list(Reader::table_name)?;
    Ok(Statement::DropTables {
        kind,
        names,
        if_exists,
        cascade: reader.cascades(),
        purge: reader.eat("purge"),
    })
}

fn explain(reader: &mut Reader) -> Result<Query> {
    let mut analyze = reader.eat_any(&["analyze", "analyse"]);
    let mut export = false;
    reader.eat("verbose");
    let ahead = reader.rest()?;
    let has_options = ahead.strip_prefix('(').is_some_and(|inside| !starts_query(inside));
    *reader = Reader::new(ahead)?;
    if has_options {
        reader.optional_list(|reader| {
            let (option, value) = (reader.name()?, reader.option_value()?);
            match (option.as_str(), value.as_str()) {
                ("analyze" | "analyse", _) => analyze = boolean("ANALYZE", &value)?,
                ("format", "plan") => export = true,
                ("verbose" | "costs" | "timing" | "summary" | "buffers", _) | ("format", "text") => {}
                _ => return Err(unsupported(format!("EXPLAIN ({option} {value})"))),
            }
            Ok(())
        })?;
    }
    let mode = match (analyze, export) {
        (true, true) => return Err(unsupported("EXPLAIN (ANALYZE, FORMAT plan)")),
        (true, false) => Mode::Analyze,
        (false, true) => Mode::Export,
        (false, false) => Mode::Explain,
    };
    if reader.eat("submit") {
        return Ok(Query { text: reader.value()?, reads: Reads::Plan, mode });
    }
    let text = reader.rest()?;
    if let Some(change) = change(text) {
        if analyze {
            return Err(Code::Unsupported.error(
                "EXPLAIN ANALYZE of a statement that changes rows is not supported: analyze its query",
            ));
        }
        return Ok(Query { mode, ..change.query });
    }
    match query(text)? {
        Query { reads: Reads::SystemTables, .. } => Err(unsupported("EXPLAIN of a query on system tables")),
        query => Ok(Query { mode, ..query }),
    }
}

fn set(reader: &mut Reader) -> Result<Statement> {
    if reader.eat("session characteristics as transaction") {
        return modes(reader).map(Statement::SetDefaultModes);
    }
    if reader.sees("session authorization") {
        return Err(unsupported("SET SESSION AUTHORIZATION, unlike SET ROLE,"));
    }
    let local = !reader.eat("session") && reader.eat("local");
    let (name, value) = assignment(reader)?;
    Ok(Statement::Set { name, value, local })
}

fn declare(reader: &mut Reader) -> Result<Statement> {
    let cursor = reader.name()?;
    reader.eat_any(&["insensitive", "asensitive"]);
    reader.eat("no scroll");
    if reader.sees("binary") || reader.sees("scroll") {
        return Err(unsupported("a cursor that is BINARY or SCROLL"));
    }
    reader.expect("cursor")?;
    let is_held = !reader.eat("without hold") && reader.eat("with hold");
    reader.expect("for")?;
    Ok(Statement::Declare { cursor, is_held, query: query(reader.rest()?)? })
}

fn prepare(reader: &mut Reader) -> Result<Statement> {
    let (name, types) = (reader.name()?, reader.optional_list(text_of_item)?);
    reader.expect("as")?;
    let sql = reader.rest()?;
    if change(sql).is_none() {
        query(sql)?;
    }
    Ok(Statement::Prepare { name, types, sql: sql.to_owned() })
}

fn text_of_item(reader: &mut Reader) -> Result<String> {
    reader.expression(&[]).map(str::to_owned)
}

fn cursor_and_count(reader: &mut Reader) -> Result<(String, u64)> {
    let backwards = || unsupported("moving a cursor in any way but FORWARD");
    if ["prior", "first", "last", "absolute", "relative", "backward"].iter().any(|word| reader.sees(word)) {
        return Err(backwards());
    }
    reader.eat_any(&["next", "forward"]);
    let rows = match reader.peek() {
        Token::Number(..) | Token::Minus => {
            reader.value()?.parse().ok().filter(|rows| *rows > 0).ok_or_else(backwards)?
        }
        _ if reader.sees("all") => reader.expect("all").map(|()| u64::MAX)?,
        _ => 1,
    };
    reader.eat_any(&["from", "in"]);
    Ok((reader.name()?, rows))
}

fn name_or_all(reader: &mut Reader) -> Result<Option<String>> {
    if reader.eat("all") { Ok(None) } else { reader.name().map(Some) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_embedded_query_keeps_its_exact_text() {
        let text = "SELECT 'é'')' ,\n  E'\\n' FROM t";
        for sql in [
            format!("/* é */ EXPLAIN\n (ANALYZE, FORMAT text) {text}"),
            format!("COPY ({text}) TO STDOUT (FORMAT csv)"),
            format!("DECLARE \"é\" NO SCROLL CURSOR FOR {text}"),
            format!("CREATE TABLE u WITH (buckets = 4) AS {text}"),
        ] {
            assert_eq!(parse(&sql).unwrap().query().unwrap().text, text);
        }
    }

    #[test]
    fn what_is_absent_is_told_apart_from_what_is_misspelt() {
        for (sql, code) in [
            ("CREATE SEQUENCE s", Code::Unsupported),
            ("CREATE TABLE t (a INT UNIQUE)", Code::Unsupported),
            ("CREATE TABLE t (a INT[][])", Code::Unsupported),
            ("BEGIN ISOLATION LEVEL SERIALIZABLE", Code::Unsupported),
            ("COPY t FROM '/etc/passwd'", Code::Unsupported),
            ("FETCH -1 FROM c", Code::Unsupported),
            ("CREATE TABLE t (a INT) WITH (bucket = 4)", Code::InvalidDefinition),
            ("CREATE TABLE t (a DECIMAL(1001, 2))", Code::InvalidSetting),
            ("SELEC 1", Code::Syntax),
            ("DROP TABLE t u", Code::Syntax),
        ] {
            assert_eq!(parse(sql).unwrap_err().code, code, "{sql}");
        }
    }
}
