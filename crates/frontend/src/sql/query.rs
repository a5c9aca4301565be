//! A query, alone or inside another statement. Only the planner parses it in full.

use berth_coordinator::Mode;
use berth_sql::parse::skim::{self, Lexeme};
use berth_types::{Code, Result};

use super::{Query, relations};

pub fn query(sql: &str) -> Result<Query> {
    if !starts_query(sql) {
        return Err(Code::Syntax.error("syntax error: expected SELECT, VALUES or WITH"));
    }
    Ok(Query { text: sql.to_owned(), reads: relations::reads(sql)?, mode: Mode::Run })
}

pub fn starts_query(sql: &str) -> bool {
    skim::lexemes(sql).next().is_some_and(|(first, _)| {
        first == Lexeme::Symbol(b'(')
            || ["select", "with", "values", "table"].iter().any(|word| first.is_word(word))
    })
}
