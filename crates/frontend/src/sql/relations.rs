//! Which tables a query reads. It is parsed only where a skim of its words leaves that in doubt.

use std::collections::BTreeSet;

use berth_sql::parse::skim::{self, Lexeme};
use berth_types::{Code, Result};
use datafusion::common::TableReference;
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast::Statement;

use super::Reads;
use crate::introspection;

/// Parsing takes hundreds of bytes for each word or symbol, and here no budget watches it.
const PARSED_LEXEMES_MAX: usize = 20_000;
/// Each space is a token too.
const PARSED_BYTES_MAX: usize = 128 << 10;
/// More than a query may read.
const GUESSED_TABLES_MAX: usize = 10_000;

fn is_long(sql: &str) -> bool {
    sql.len() > PARSED_BYTES_MAX || skim::lexemes(sql).nth(PARSED_LEXEMES_MAX).is_some()
}

pub fn reads(sql: &str) -> Result<Reads> {
    let suspect = |(lexeme, _)| matches!(lexeme, Lexeme::Word(word) | Lexeme::Quoted(word) if introspection::knows_word(word));
    if !skim::lexemes(sql).any(suspect) {
        return Ok(Reads::Tables);
    }
    let is_long = is_long(sql);
    let tables = if is_long { first_after_from(sql) } else { read_by(sql)? };
    let tables = tables.into_iter().filter(|table| !introspection::is_table_function(table));
    let (system, users): (Vec<_>, Vec<_>) = tables.partition(introspection::has_table);
    match (system.first(), users.first()) {
        (_, None) => Ok(Reads::SystemTables),
        (None, Some(_)) => Ok(Reads::Tables),
        // The other names may be those of WITH queries.
        (Some(_), Some(_)) if is_long => Ok(Reads::SystemTables),
        (Some(system), Some(users)) => Err(Code::Unsupported
            .error(format!("reading {system} and a table such as {users} in one query is not supported"))),
    }
}

/// One of `tables` that the query or the INSERT reads. A long one is taken to read whatever it names.
pub fn any_read(sql: &str, tables: &BTreeSet<String>) -> Result<Option<String>> {
    let inserts = skim::starts_with(sql, "insert");
    let selects =
        |(lexeme, _): (Lexeme, _)| ["select", "from", "table"].iter().any(|word| lexeme.is_word(word));
    let named = |(lexeme, _): (Lexeme, _)| lexeme.name().is_some_and(|name| tables.contains(&*name));
    if (inserts && !skim::lexemes(sql).any(selects)) || !skim::lexemes(sql).any(named) {
        return Ok(None);
    }
    if is_long(sql) {
        let mut lexemes = skim::lexemes(sql).map(|(lexeme, _)| lexeme);
        // An INSERT's own table and columns come before its query.
        let starts_rows =
            |lexeme: Lexeme| ["select", "with", "values", "table"].iter().any(|word| lexeme.is_word(word));
        lexemes.any(starts_rows);
        return Ok(lexemes.filter_map(Lexeme::name).find(|name| tables.contains(&**name)).map(String::from));
    }
    let mut read = read_by(sql)?.into_iter().map(|table| table.table().to_owned());
    Ok(read.find(|table| tables.contains(table)))
}

/// The name after each FROM and JOIN. A wrong guess from these makes the query fail, as each kind of query knows
/// only its own tables.
fn first_after_from(sql: &str) -> Vec<TableReference> {
    let mut lexemes = skim::lexemes(sql).map(|(lexeme, _)| lexeme).peekable();
    let mut tables = Vec::new();
    while tables.len() < GUESSED_TABLES_MAX
        && lexemes.any(|lexeme| lexeme.is_word("from") || lexeme.is_word("join"))
    {
        let Some(first) = lexemes.next().and_then(|lexeme| lexeme.name()) else { continue };
        let second = lexemes.next_if_eq(&Lexeme::Symbol(b'.')).and_then(|_| lexemes.next()?.name());
        tables.push(match second {
            Some(table) => TableReference::partial(&*first, &*table),
            None => TableReference::bare(&*first),
        });
    }
    tables
}

fn read_by(sql: &str) -> Result<Vec<TableReference>> {
    berth_sql::parse::with_statement(sql, |mut statement| {
        if let Parsed::Statement(inner) = &mut statement
            && let Statement::Insert(insert) = &mut **inner
            && let Some(source) = insert.source.take()
        {
            **inner = Statement::Query(source);
        }
        Ok(resolve_table_references(&statement, true).map_err(berth_sql::error)?.0)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_named_like_a_catalog_does_not_divert_a_query() {
        assert_eq!(reads("SELECT version, system.pg_class FROM builds system"), Ok(Reads::Tables));
        assert_eq!(
            reads("WITH w AS (SELECT * FROM system.workers) SELECT * FROM w"),
            Ok(Reads::SystemTables)
        );
        assert_eq!(reads("SELECT * FROM system.workers, builds").unwrap_err().code, Code::Unsupported);
    }

    #[test]
    fn a_long_insert_reads_the_tables_that_its_query_names() {
        let (written, spaces) = (BTreeSet::from(["t".to_owned()]), " ".repeat(PARSED_BYTES_MAX));
        assert_eq!(any_read(&format!("INSERT INTO t{spaces}SELECT * FROM u"), &written), Ok(None));
        assert_eq!(
            any_read(&format!("INSERT INTO t{spaces}SELECT * FROM u, t"), &written),
            Ok(Some("t".into()))
        );
    }

    #[test]
    fn a_long_query_is_told_without_parsing() {
        let list = ", 1".repeat(PARSED_LEXEMES_MAX);
        assert_eq!(reads(&format!("SELECT version FROM builds WHERE id IN (1{list}")), Ok(Reads::Tables));
        assert_eq!(
            reads(&format!("SELECT 1 FROM system.workers WHERE id IN (1{list}")),
            Ok(Reads::SystemTables)
        );
    }

    #[test]
    fn an_insert_does_not_read_its_target() {
        let written = BTreeSet::from(["t".to_owned()]);
        for (sql, read) in [
            ("INSERT INTO t VALUES (1)", false),
            ("INSERT INTO t SELECT t FROM u", false),
            ("INSERT INTO u VALUES ((SELECT max(a) FROM T))", true),
            ("SELECT 1 FROM u WHERE a IN (SELECT a FROM public.\"t\")", true),
            ("WITH t AS (SELECT * FROM t) SELECT * FROM t", true),
        ] {
            assert_eq!(any_read(sql, &written).unwrap().is_some(), read, "{sql}");
        }
    }
}
