//! A string that goes on in the next line has the escapes of its first part.
//!
//! The tokeniser takes the second part of `E'a'` and `'\n'` for a plain string.

use std::borrow::Cow;

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, TokenizerError};

use super::{Postgres, skim};

/// Each part is a token of its own, with its escapes read.
pub fn tokens(sql: &str) -> Result<Vec<TokenWithSpan>, TokenizerError> {
    let mut tokens = tokenised(&with_doubled_quotes(sql))?;
    // The prefix of the string that the last token is a part of, and the line in which it ends.
    let mut open: Option<(&str, u64)> = None;
    for TokenWithSpan { token, span } in &mut tokens {
        let prefix = match (&mut *token, open) {
            (Token::Whitespace(_), _) => continue,
            (Token::EscapedStringLiteral(_), _) => Some("E"),
            (Token::UnicodeStringLiteral(_), _) => Some("U&"),
            (Token::SingleQuotedString(text), Some((prefix, line))) if line < span.start.line => {
                *text = match tokenised(&format!("{prefix}'{}'", text.replace('\'', "''")))?.as_mut_slice() {
                    [
                        TokenWithSpan {
                            token: Token::EscapedStringLiteral(read) | Token::UnicodeStringLiteral(read),
                            ..
                        },
                    ] => std::mem::take(read),
                    _ => {
                        return Err(TokenizerError {
                            message: "invalid escape".into(),
                            location: span.start,
                        });
                    }
                };
                Some(prefix)
            }
            _ => None,
        };
        open = prefix.map(|prefix| (prefix, span.end.line));
    }
    Ok(tokens)
}

fn tokenised(sql: &str) -> Result<Vec<TokenWithSpan>, TokenizerError> {
    Tokenizer::new(&Postgres::with_steps(usize::MAX), sql).tokenize_with_location()
}

/// With `''` for each `\'` of such a second part, so that the tokeniser finds its end. Nothing moves.
fn with_doubled_quotes(sql: &str) -> Cow<'_, str> {
    let mut changed = Cow::Borrowed(sql);
    for part in skim::escaped_continuations(sql) {
        let mut bytes = sql[part.clone()].bytes().zip(part);
        while let Some((byte, at)) = bytes.next() {
            if byte == b'\\' && matches!(bytes.next(), Some((b'\'', _))) {
                changed.to_mut().replace_range(at..=at, "'");
            }
        }
    }
    changed
}
