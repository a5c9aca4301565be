//! A query, alone or inside another statement. Only the planner parses it in full.

use berth_binder::parse::skim::{self, Lexeme};
use berth_coordinator::Mode;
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

/// A query without the `WITH [NO] DATA` after it, and whether its rows are wanted.
pub fn split_data_clause(sql: &str) -> (&str, bool) {
    let last = skim::lexemes(sql).fold([None, None, None, None], |[_, b, c, d], next| [b, c, d, Some(next)]);
    let is = |at: usize, word| last[at].as_ref().is_some_and(|(lexeme, _)| lexeme.is_word(word));
    let up_to = |at: usize| &sql[..last[at].as_ref().map_or(0, |(_, place)| place.end)];
    if is(2, "with") && is(3, "data") {
        (up_to(1), true)
    } else if is(1, "with") && is(2, "no") && is(3, "data") {
        (up_to(0), false)
    } else {
        (up_to(3), true)
    }
}
