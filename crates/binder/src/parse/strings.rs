//! A string that goes on in the next line has the escapes of its first part.
//!
//! The tokeniser takes the second part of `E'a'` and `'\n'` for a plain string. It also refuses the escape of a
//! byte that is only a part of a character, as in `E'\xc3\xa9'`.

use std::borrow::Cow;
use std::ops::Range;

use berth_types::Code;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, TokenizerError};

use super::{Postgres, skim};

/// Takes the place of the backslash in such an escape, until the tokeniser is done. No valid text has it.
const BYTE_MARK: &str = "\0";

/// Each part is a token of its own, with its escapes read.
pub fn tokens(sql: &str) -> berth_types::Result<Vec<TokenWithSpan>> {
    with_byte_escapes(sql, |sql| {
        parts(sql).map_err(|cause| Code::Syntax.error(format!("syntax error: {cause}")))
    })
}

/// What `tokenise` gives for `sql`, where a string may also escape each byte of a character.
pub fn with_byte_escapes(
    sql: &str,
    tokenise: impl FnOnce(&str) -> berth_types::Result<Vec<TokenWithSpan>>,
) -> berth_types::Result<Vec<TokenWithSpan>> {
    let marked = with_marked_bytes(sql);
    let mut tokens = tokenise(&marked)?;
    for each in tokens.iter_mut().filter(|_| matches!(marked, Cow::Owned(_))) {
        if let Token::EscapedStringLiteral(text) | Token::SingleQuotedString(text) = &mut each.token {
            *text = with_bytes_read(text)?;
        }
    }
    Ok(tokens)
}

/// The byte past ASCII that the three characters after a backslash stand for.
fn high_byte(escape: &str) -> Option<u8> {
    let digits = escape.get(..3)?;
    let (digits, radix) = digits.strip_prefix('x').map_or((digits, 8), |digits| (digits, 16));
    u16::from_str_radix(digits, radix).ok().map(|number| number as u8).filter(|byte| !byte.is_ascii())
}

fn with_marked_bytes(sql: &str) -> Cow<'_, str> {
    let mut changed = Cow::Borrowed(sql);
    if sql.contains('\\') && !sql.contains(BYTE_MARK) {
        let all = skim::escaped_strings(sql).flat_map(|part| escapes(sql, part));
        for at in all.filter(|at| high_byte(&sql[at + 1..]).is_some()) {
            changed.to_mut().replace_range(at..=at, BYTE_MARK);
        }
    }
    changed
}

fn with_bytes_read(text: &str) -> berth_types::Result<String> {
    let mut pieces = text.split(BYTE_MARK);
    let mut bytes = Vec::from(pieces.next().unwrap_or_default());
    bytes.extend(pieces.flat_map(|piece| high_byte(piece).into_iter().chain(piece.bytes().skip(3))));
    String::from_utf8(bytes)
        .map_err(|_| Code::InvalidEncoding.error("invalid byte sequence for encoding \"UTF8\""))
}

/// Where each escape starts in a string at this `place`.
fn escapes(sql: &str, mut place: Range<usize>) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let at = place.find(|at| sql.as_bytes()[*at] == b'\\')?;
        place.next().map(|_| at)
    })
}

fn parts(sql: &str) -> Result<Vec<TokenWithSpan>, TokenizerError> {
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
    /// Room for a usual statement's, at two bytes each.
    const RESERVED_MAX: usize = 4096;
    let mut tokens = Vec::with_capacity(RESERVED_MAX.min(sql.len() / 2));
    Tokenizer::new(&Postgres::with_steps(usize::MAX), sql).tokenize_with_location_into_buf(&mut tokens)?;
    Ok(tokens)
}

/// With `''` for each `\'` of such a second part, so that the tokeniser finds its end. Nothing moves.
fn with_doubled_quotes(sql: &str) -> Cow<'_, str> {
    let mut changed = Cow::Borrowed(sql);
    let all = skim::escaped_continuations(sql).flat_map(|part| escapes(sql, part));
    for at in all.filter(|at| sql[at + 1..].starts_with('\'')) {
        changed.to_mut().replace_range(at..=at, "'");
    }
    changed
}
