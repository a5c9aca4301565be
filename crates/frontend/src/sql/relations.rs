//! Which tables a query reads. It is parsed only where a skim of its words leaves that in doubt.

use berth_binder::SESSION_FUNCTIONS;
use berth_binder::parse::skim::{self, Lexeme};
use berth_types::{Code, Result};
use datafusion::common::TableReference;
use datafusion::sql::resolve::resolve_table_references;

use super::Reads;
use crate::introspection;

/// Parsing takes hundreds of bytes for each word or symbol, and here no budget watches it.
const PARSED_LEXEMES_MAX: usize = 20_000;
/// Each space is a token too.
const PARSED_BYTES_MAX: usize = 128 << 10;
/// More than a query may read.
const GUESSED_TABLES_MAX: usize = 10_000;

pub fn is_long(sql: &str) -> bool {
    sql.len() > PARSED_BYTES_MAX || skim::lexemes(sql).nth(PARSED_LEXEMES_MAX).is_some()
}

pub fn reads(sql: &str) -> Result<Reads> {
    let suspect = |(lexeme, _)| matches!(lexeme, Lexeme::Word(word) | Lexeme::Quoted(word) if introspection::knows_word(word));
    if !skim::lexemes(sql).any(suspect) {
        return Ok(Reads::Tables);
    }
    let is_long = is_long(sql);
    let tables = if is_long { first_after_from(sql) } else { read_by(sql)? };
    let is_known = tables.iter().any(|table| introspection::knows_word(table.table()));
    let tables = tables.into_iter().filter(|table| !introspection::is_table_function(table));
    let (system, users): (Vec<_>, Vec<_>) = tables.partition(introspection::has_table);
    match (system.first(), users.first()) {
        (Some(_), None) => Ok(Reads::SystemTables),
        (None, None) if is_long || is_known || uses_catalog(sql)? => Ok(Reads::SystemTables),
        (None, _) => Ok(of_users_tables(sql)),
        // The other names may be those of WITH queries.
        (Some(_), Some(_)) if is_long => Ok(Reads::SystemTables),
        (Some(system), Some(users)) => Err(Code::Unsupported
            .error(format!("reading {system} and a table such as {users} in one query is not supported"))),
    }
}

/// Whether all that it asks of the system is who the user is, which a query on tables can ask too.
pub fn asks_only_for_the_user(sql: &str) -> bool {
    let is_user = |word: &str| ["current_user", "current_role", "session_user", "user"].contains(&word);
    skim::lexemes(sql)
        .filter_map(|(lexeme, _)| lexeme.name())
        .all(|word| is_user(&word) || !introspection::knows_word(&word))
}

/// For a statement that names no system table.
pub fn of_users_tables(sql: &str) -> Reads {
    let is_of_session = |(lexeme, _): (Lexeme, _)| SESSION_FUNCTIONS.iter().any(|name| lexeme.is_word(name));
    if skim::lexemes(sql).any(is_of_session) { Reads::TablesAndSession } else { Reads::Tables }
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
    berth_binder::parse::with_statement(sql, |statement| {
        let statement = datafusion::sql::parser::Statement::Statement(statement.into());
        Ok(resolve_table_references(&statement, true).map_err(berth_sql::error)?.0)
    })
}

/// A word alone does not tell, as `version` may be an alias.
fn uses_catalog(sql: &str) -> Result<bool> {
    berth_binder::parse::with_statement(sql, |statement| {
        Ok(berth_binder::ast::has_function_or_type(&statement, introspection::knows_word))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_named_like_a_catalog_does_not_divert_a_query() {
        assert_eq!(reads("SELECT version, system.pg_class FROM builds system"), Ok(Reads::TablesAndSession));
        assert_eq!(
            reads("WITH w AS (SELECT * FROM system.workers) SELECT * FROM w"),
            Ok(Reads::SystemTables)
        );
        assert_eq!(reads("SELECT * FROM system.workers, builds").unwrap_err().code, Code::Unsupported);
    }

    #[test]
    fn a_query_without_tables_goes_by_what_it_calls() {
        assert_eq!(reads("SELECT 1 AS system, 2 AS pg_x"), Ok(Reads::Tables));
        assert_eq!(reads("SELECT version FROM (VALUES (1)) v (version)"), Ok(Reads::TablesAndSession));
        for used in ["version()", "user", "current_schema", "'t'::regclass", "* FROM pg_get_keywords()"] {
            assert_eq!(reads(&format!("SELECT {used}")), Ok(Reads::SystemTables), "{used}");
        }
    }

    #[test]
    fn a_long_query_is_told_without_parsing() {
        let list = ", 1".repeat(PARSED_LEXEMES_MAX);
        assert_eq!(
            reads(&format!("SELECT version FROM builds WHERE id IN (1{list}")),
            Ok(Reads::TablesAndSession)
        );
        assert_eq!(
            reads(&format!("SELECT 1 FROM system.workers WHERE id IN (1{list}")),
            Ok(Reads::SystemTables)
        );
    }
}
