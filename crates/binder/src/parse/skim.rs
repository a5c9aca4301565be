//! One pass over SQL text that allocates nothing: enough to split statements and tell their kind, so that
//! a query reaches the coordinator's plan cache without being parsed.
//!
//! It only chooses where a statement is sent. What that needs, reads and computes is taken from its syntax tree.

use std::borrow::Cow;
use std::ops::Range;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lexeme<'a> {
    Word(&'a str),
    /// A name in double quotes, without them.
    Quoted(&'a str),
    Parameter(usize),
    Literal,
    Symbol(u8),
}

impl<'a> Lexeme<'a> {
    pub fn is_word(self, word: &str) -> bool {
        matches!(self, Lexeme::Word(own) if own.eq_ignore_ascii_case(word))
    }

    /// The name that this would be, folded as PostgreSQL does.
    pub fn name(self) -> Option<Cow<'a, str>> {
        match self {
            Lexeme::Word(word) => Some(word.to_ascii_lowercase().into()),
            Lexeme::Quoted(name) => Some(name.replace("\"\"", "\"").into()),
            _ => None,
        }
    }
}

/// Skips space and comments. What is unterminated runs to the end, for the parser to report.
pub fn lexemes(sql: &str) -> impl Iterator<Item = (Lexeme<'_>, Range<usize>)> {
    with_continuations(sql).map(|(lexeme, place, _)| (lexeme, place))
}

/// The strings that go on with an `E'...'` of an earlier line, and so have its escapes.
pub(super) fn escaped_continuations(sql: &str) -> impl Iterator<Item = Range<usize>> {
    with_continuations(sql).filter_map(|(_, place, is_one)| is_one.then_some(place))
}

/// Those, and each `E'...'` itself.
pub(super) fn escaped_strings(sql: &str) -> impl Iterator<Item = Range<usize>> {
    with_continuations(sql).filter_map(|(lexeme, place, continues)| {
        (continues || lexeme == Lexeme::Literal && sql[place.clone()].starts_with(['e', 'E']))
            .then_some(place)
    })
}

fn with_continuations(sql: &str) -> impl Iterator<Item = (Lexeme<'_>, Range<usize>, bool)> {
    let (mut at, mut has_escapes) = (0, false);
    std::iter::from_fn(move || {
        let start = at + blank_len(&sql.as_bytes()[at..]);
        let rest = &sql.as_bytes()[start..];
        let continues = has_escapes && rest.first() == Some(&b'\'') && sql[at..start].contains('\n');
        let (lexeme, len) =
            if continues { (Lexeme::Literal, quoted_len(rest, Some(b'\\'))) } else { first(&sql[start..])? };
        (at, has_escapes) = (start + len, continues || matches!(rest, [b'e' | b'E', b'\'', ..]));
        Some((lexeme, start..at, continues))
    })
}

/// The statements between semicolons, without the empty ones.
pub fn statements(sql: &str) -> impl Iterator<Item = &str> {
    const END: Lexeme = Lexeme::Symbol(b';');
    let mut lexemes = lexemes(sql);
    std::iter::from_fn(move || {
        let (_, first) = lexemes.find(|(lexeme, _)| *lexeme != END)?;
        let last = lexemes.by_ref().take_while(|(lexeme, _)| *lexeme != END).last();
        Some(&sql[first.start..last.map_or(first.end, |(_, last)| last.end)])
    })
}

pub fn starts_with(sql: &str, word: &str) -> bool {
    lexemes(sql).next().is_some_and(|(first, _)| first.is_word(word))
}

/// The highest `$n`.
pub fn parameter_count(sql: &str) -> usize {
    let number = |(lexeme, _)| if let Lexeme::Parameter(number) = lexeme { number } else { 0 };
    lexemes(sql).map(number).max().unwrap_or(0)
}

fn first(text: &str) -> Option<(Lexeme<'_>, usize)> {
    let bytes = text.as_bytes();
    let run =
        |from: usize, wanted: fn(&u8) -> bool| from + bytes[from..].iter().take_while(|b| wanted(b)).count();
    Some(match *bytes {
        [] => return None,
        // Only a comment that never ends gets here.
        [b'/', b'*', ..] => (Lexeme::Literal, bytes.len()),
        [b'\'', ..] => (Lexeme::Literal, quoted_len(bytes, None)),
        [b'e' | b'E', b'\'', ..] => (Lexeme::Literal, 1 + quoted_len(&bytes[1..], Some(b'\\'))),
        [b'"', ..] => {
            let len = quoted_len(bytes, None);
            let name = &text[1..len];
            (Lexeme::Quoted(name.strip_suffix('"').unwrap_or(name)), len)
        }
        [b'$', b'0'..=b'9', ..] => {
            let len = run(1, u8::is_ascii_digit);
            (Lexeme::Parameter(text[1..len].parse().unwrap_or(usize::MAX)), len)
        }
        [b'$', ..] => match run(1, in_word) {
            end if bytes.get(end) == Some(&b'$') => {
                let (tag, body) = text.split_at(end + 1);
                (Lexeme::Literal, body.find(tag).map_or(text.len(), |len| len + 2 * tag.len()))
            }
            _ => (Lexeme::Symbol(b'$'), 1),
        },
        [b'0'..=b'9', ..] => (Lexeme::Literal, run(0, |byte| byte.is_ascii_digit() || *byte == b'.')),
        [byte, ..] if in_word(&byte) => {
            let len = run(0, |byte| in_word(byte) || *byte == b'$');
            (Lexeme::Word(&text[..len]), len)
        }
        [byte, ..] => (Lexeme::Symbol(byte), 1),
    })
}

fn in_word(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || *byte == b'_' || !byte.is_ascii()
}

/// A quote does not end it if it is doubled, or follows `escape`.
fn quoted_len(bytes: &[u8], escape: Option<u8>) -> usize {
    let quote = bytes[0];
    let mut at = 1;
    while let Some(&byte) = bytes.get(at) {
        if byte == quote && bytes.get(at + 1) != Some(&quote) {
            return at + 1;
        }
        at += if byte == quote || Some(byte) == escape { 2 } else { 1 };
    }
    bytes.len()
}

fn blank_len(bytes: &[u8]) -> usize {
    let mut at = 0;
    loop {
        at += match &bytes[at..] {
            [byte, ..] if byte.is_ascii_whitespace() => 1,
            line @ [b'-', b'-', ..] => line.iter().take_while(|byte| !matches!(byte, b'\n' | b'\r')).count(),
            comment @ [b'/', b'*', ..] => match block_comment_len(comment) {
                Some(len) => len,
                None => return at,
            },
            _ => return at,
        }
    }
}

fn block_comment_len(bytes: &[u8]) -> Option<usize> {
    let (mut at, mut depth) = (2, 1);
    while depth > 0 {
        match bytes.get(at..at + 2)? {
            b"/*" => (at, depth) = (at + 2, depth + 1),
            b"*/" => (at, depth) = (at + 2, depth - 1),
            _ => at += 1,
        }
    }
    Some(at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn semicolons_split_only_outside_quotes_and_comments() {
        let sql = r#"; a ';''' "b;" ; /* ; /* ; */ ; */ e'\';' $t$ ; $$ $t$ -- ;
            ;; c$d$; $1 'é"#;
        let expected = [r#"a ';''' "b;""#, r"e'\';' $t$ ; $$ $t$", "c$d$", "$1 'é"];
        assert_eq!(statements(sql).collect::<Vec<_>>(), expected);
    }

    #[test]
    fn an_unterminated_comment_stays_in_its_statement() {
        assert_eq!(statements("a /* b; /* c").collect::<Vec<_>>(), ["a /* b; /* c"]);
    }

    #[test]
    fn a_carriage_return_ends_a_comment() {
        assert_eq!(statements("a -- b\rc; d").collect::<Vec<_>>(), ["a -- b\rc", "d"]);
    }

    #[test]
    fn parameters_inside_literals_do_not_count() {
        assert_eq!(parameter_count("select $2, '$7', $$ $8 $$, $1"), 2);
    }
}
