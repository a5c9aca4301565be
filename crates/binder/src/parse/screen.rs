//! Refuses text that could mean something else than it seems to.
//!
//! Every statement, view and default passes here before it is parsed. So no name in a syntax tree has a character of
//! those that Berth makes up, and the [`skim`] has seen the same quotes and comments as the parser.
//!
//! Upstream bug: sqlparser reads `$1$'$1$` and `x'\''` as strings, and takes a string wherever it wants a name.

use std::ops::Range;

use berth_types::{Code, Result};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::skim;
use berth_sql::suffix::{check_name, is_made_up};

/// `tokens` are all those of `sql`, with the white space.
pub fn check(sql: &str, tokens: &[TokenWithSpan]) -> Result<()> {
    for token in tokens {
        match &token.token {
            Token::Word(word) => check_name(&word.value)?,
            // The parser takes any token in `OPERATOR()`, and this one starts a command of psql's.
            Token::Backslash => return Err(Code::Syntax.error("syntax error at or near \"\\\"")),
            _ => {}
        }
    }
    // A client that is shown this text would end it there, inside a quote.
    if sql.contains('\0') {
        return Err(Code::Syntax.error("syntax error: a statement cannot have a zero byte"));
    }
    let skimmed = outline(sql, skim::lexemes(sql).map(|(_, place)| place));
    if skimmed != outline(sql, places(sql, tokens)) {
        return Err(
            Code::Syntax.error("syntax error: it is unclear where a quote or a comment starts or ends")
        );
    }
    Ok(())
}

/// Makes a string that must be no name one of the kind that the parser takes only for a value.
pub fn keep_from_names(token: &mut Token) {
    if let Token::SingleQuotedString(text) = token
        && is_made_up(text)
    {
        *token = Token::EscapedStringLiteral(std::mem::take(text));
    }
}

/// The bytes of each token but white space. The tokeniser counts lines and characters, from 1.
pub fn places(sql: &str, tokens: &[TokenWithSpan]) -> impl Iterator<Item = Range<usize>> {
    let (mut rest, mut at) = (sql.chars(), (1, 1));
    tokens.iter().filter_map(move |TokenWithSpan { token, span }| {
        let start = sql.len() - rest.as_str().len();
        while at < (span.end.line, span.end.column) {
            at = if rest.next()? == '\n' { (at.0 + 1, 1) } else { (at.0, at.1 + 1) };
        }
        (!matches!(token, Token::Whitespace(_))).then(|| start..sql.len() - rest.as_str().len())
    })
}

/// What is not blank or a comment, in runs. Each is one quote, or has none.
fn outline(sql: &str, pieces: impl Iterator<Item = Range<usize>>) -> Vec<(Range<usize>, bool)> {
    let mut runs: Vec<(Range<usize>, bool)> = Vec::new();
    for Range { start, end } in pieces {
        let text = &sql[start..end];
        let is_in_dollars = text.strip_prefix('$').is_some_and(|rest| rest.contains('$'));
        let quote = if is_in_dollars { start } else { start + text.find(['\'', '"']).unwrap_or(text.len()) };
        match runs.last_mut() {
            _ if quote == start => {}
            Some((last, false)) if last.end == start => last.end = quote,
            _ => runs.push((start..quote, false)),
        }
        runs.extend((quote < end).then_some((quote..end, true)));
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parse::with_statement;

    fn refusal(sql: &str) -> Option<Code> {
        with_statement(sql, |_| Ok(())).err().map(|error| error.code)
    }

    #[test]
    fn what_the_two_readers_end_differently_is_refused() {
        for value in [r"$1$'$1$", r"text x'\''", r"1Le'\''", "$1$--$1$", "$1$a$1$"] {
            assert_eq!(refusal(&format!("SELECT {value}, 'a'")), Some(Code::Syntax), "{value}");
        }
    }

    #[test]
    fn all_of_postgresqls_quotes_and_comments_pass() {
        let sql = "SELECT 'é''a', E'\\'', n'a', U&'\\0041', $$'$$, $é$ $$ $é$, $1, a$b$ \"c\"\"'\", 1.5e-3, 'a'\r\n'b' \
                   /* ' /* \" */ */ -- '\r, 1+-- a\n2, date'2024-01-01', '\u{1}'";
        assert_eq!(refusal(sql), None);
    }

    #[test]
    fn no_spelling_gives_a_name_a_reserved_character() {
        for name in ["\"\u{1}a\"", "\"\0a\"", "'\u{1}a'", "$$\u{1}a$$", r"U&'\0001a'", "'a'\n'\u{1}'"] {
            for sql in ["SELECT * FROM {}.t", "WITH {} AS (SELECT 1) SELECT 1", "SELECT 1 FROM t AS {}"] {
                assert!(refusal(&sql.replace("{}", name)).is_some(), "{name:?} in {sql}");
            }
        }
    }
}
