//! The one way by which SQL that a role wrote gets into a script, such as a dump that an admin gives to psql.
//!
//! psql, PostgreSQL and the parser differ on comments, dollar quotes, escapes and continued strings. So none of the text is
//! trusted: it is spelt anew from its tokens, in forms on which all agree, and the outcome is checked without the tokeniser.

use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast::DollarQuotedString;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::nesting::{raw_tokens, with_expression};
use super::{screen, tokens};

/// Text that is [one piece](is_one_piece), and that has the same tokens for the parser as `sql`.
pub fn for_script(sql: &str) -> Result<String> {
    let tokens = raw_tokens(sql)?;
    screen::check(sql, &tokens)?;
    let spelt = respelt(sql, &tokens);
    if is_one_piece(spelt.as_bytes())
        && raw_tokens(&spelt).is_ok_and(|again| as_parsed(again) == as_parsed(tokens))
    {
        return Ok(spelt);
    }
    Err(Code::Unsupported.error("this definition is not supported: psql would read it differently in a dump"))
}

/// The same for a default, which must be one expression.
pub fn default_for_dump(sql: &str) -> Result<String> {
    let text = for_script(sql)?;
    with_expression(&text, |_| Ok(()))?;
    Ok(text)
}

/// `sql` as 0.1.0 read it, which had no ASOF JOIN.
pub fn with_asof_as_a_name(sql: &str) -> Result<String> {
    let tokens = raw_tokens(sql)?;
    let words = tokens.iter().filter(|each| !matches!(each.token, Token::Whitespace(_)));
    let (mut out, mut copied) = (String::new(), 0);
    for (word, place) in words.zip(screen::places(sql, &tokens)) {
        if tokens::is_word(&word.token, "asof") {
            out.extend([&sql[std::mem::replace(&mut copied, place.end)..place.start], "\"asof\""]);
        }
    }
    Ok(out + &sql[copied..])
}

fn as_parsed(tokens: Vec<TokenWithSpan>) -> Vec<Token> {
    tokens::repaired(tokens).into_iter().map(|each| without_bare_dollar(each.token)).collect()
}

fn without_bare_dollar(token: Token) -> Token {
    match token {
        Token::Word(word) if word.quote_style.is_none() && word.value.contains('$') => {
            Token::make_word(&word.value.to_ascii_lowercase(), Some('"'))
        }
        other => other,
    }
}

/// Keeps the lines and their indentation, but no comment.
fn respelt(sql: &str, tokens: &[TokenWithSpan]) -> String {
    let words = tokens.iter().filter(|each| !matches!(each.token, Token::Whitespace(_)));
    let (mut out, mut copied) = (String::new(), 0);
    // Whether the last token was a string with escapes, and the line in which it ended.
    let mut open: Option<(bool, u64)> = None;
    for (TokenWithSpan { token, span }, place) in words.zip(screen::places(sql, tokens)) {
        let blank = &sql[std::mem::replace(&mut copied, place.end)..place.start];
        if let (Token::SingleQuotedString(more), Some((has_escapes, line))) = (token, open)
            && line < span.start.line
        {
            out.pop();
            out += &string_end(more, has_escapes);
            open = Some((has_escapes, span.end.line));
            continue;
        }
        let (text, has_escapes) = match without_bare_dollar(token.clone()) {
            Token::SingleQuotedString(text)
            | Token::DollarQuotedString(DollarQuotedString { value: text, .. })
            | Token::UnicodeStringLiteral(text) => (format!("'{}", string_end(&text, false)), Some(false)),
            Token::NationalStringLiteral(text) => (format!("N'{}", string_end(&text, false)), Some(false)),
            Token::EscapedStringLiteral(text) => (format!("E'{}", string_end(&text, true)), Some(true)),
            Token::Word(word) if word.quote_style.is_some() => (quoted(&word.value), None),
            _ => (sql[place].to_owned(), None),
        };
        match blank.rsplit_once('\n') {
            _ if out.is_empty() => {}
            _ if open.is_some() && has_escapes.is_some() => out.push(' '),
            Some((_, line)) => {
                out.extend(["\n", &line[..line.len() - line.trim_start_matches([' ', '\t']).len()]])
            }
            None if !blank.is_empty() || would_join(out.as_bytes(), text.as_bytes()[0]) => out.push(' '),
            None => {}
        }
        out += &text;
        open = has_escapes.map(|has_escapes| (has_escapes, span.end.line));
    }
    out
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// All that follows the opening quote.
fn string_end(text: &str, has_escapes: bool) -> String {
    let escapes =
        [('\\', r"\\"), ('\n', r"\n"), ('\r', r"\r"), ('\t', r"\t")].into_iter().filter(|_| has_escapes);
    escapes.fold(text.replace('\'', "''"), |text, (plain, escaped)| text.replace(plain, escaped)) + "'"
}

fn would_join(before: &[u8], next: u8) -> bool {
    let is_of_value = |byte: u8| is_of_word(byte) || b"'\"".contains(&byte);
    match *before {
        [.., b':'] => {
            let is_cast = before.iter().rev().take_while(|byte| **byte == b':').count() % 2 == 0;
            !is_cast && next != b']'
        }
        [.., b'&'] => b"'\"".contains(&next),
        // After `1.`, but not after `t1.`.
        [ref word @ .., b'0'..=b'9', b'.'] => {
            is_of_value(next)
                && word.iter().rfind(|byte| !byte.is_ascii_digit()).is_none_or(|byte| !is_of_word(*byte))
        }
        [.., last] => is_of_value(last) && is_of_value(next),
        [] => false,
    }
}

fn is_of_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

/// Whether every reader ends each quote at the same place, and outside them finds only words, operators and balanced
/// brackets: no end of a statement, no comment, and no command or variable of psql's.
fn is_one_piece(text: &[u8]) -> bool {
    let (mut at, mut closers) = (0, Vec::new());
    while at < text.len() {
        let (before, rest) = text.split_at(at);
        at += match *rest {
            [b'-', b'-', ..] | [b'/', b'*', ..] => return false,
            [b':', b':' | b'=' | b' ' | b'\n', ..] => 2,
            [b':', b']', ..] => 1,
            [quote @ (b'\'' | b'"'), ref inside @ ..] => {
                let Some(len) = len_before_quote(inside, quote) else { return false };
                let gap = &before[before.trim_ascii_end().len()..];
                let continues = before.trim_ascii_end().ends_with(b"'") && gap.contains(&b'\n');
                let has_prefix = before.last().is_some_and(|last| is_of_word(*last) || *last == b'&');
                // A prefix may or may not give it escapes, so its end must not depend on that.
                if quote == b'\'' && (continues || has_prefix && escapes_a_quote(&inside[..len])) {
                    return false;
                }
                len + 2
            }
            [opener @ (b'(' | b'['), ..] => {
                closers.push(if opener == b'(' { b')' } else { b']' });
                1
            }
            [closer @ (b')' | b']'), ..] if closers.pop() == Some(closer) => 1,
            [byte, ..] if is_of_word(byte) || b" \t\n,.+-*/<>=~!@#%^&|?{}".contains(&byte) => 1,
            _ => return false,
        };
    }
    closers.is_empty() && !text.is_empty() && !text.contains(&0)
}

/// Up to the first `quote` that is not doubled.
fn len_before_quote(text: &[u8], quote: u8) -> Option<usize> {
    let mut at = 0;
    loop {
        at += text[at..].iter().position(|byte| *byte == quote)?;
        if text.get(at + 1) != Some(&quote) {
            return Some(at);
        }
        at += 2;
    }
}

fn escapes_a_quote(inside: &[u8]) -> bool {
    let mut parts = inside.split(|byte| *byte == b'\'');
    parts.any(|part| part.iter().rev().take_while(|byte| **byte == b'\\').count() % 2 == 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_is_spelt_plainly() {
        for (written, spelt) in [
            ("1e--;\n  , a/* ; */b", "1 e\n  , a b"),
            (r"x[1:e'\';'], x[:], f(a:=1)::int", r"x[1: E''';'], x[:], f(a:=1)::int"),
            ("E'a'\n'\\\\\\n', E'a'\r'\\'", r"E'a\\\n', E'a' '\'"),
            ("'a'\n$$'$$, date$x, U&'\\0041', date'1'", "'a' '''', \"date$x\", 'A', date '1'"),
            ("a&$$b$$, x'1f', 1.5e-3, t12.a, 12.a", "a& 'b', x'1f', 1.5e-3, t12.a, 12. a"),
        ] {
            assert_eq!(for_script(written).unwrap(), spelt);
        }
    }

    #[test]
    fn what_could_end_elsewhere_is_no_piece() {
        let texts = r#"a;b \a $$ a$b :a :'a' :"a" :::a :{?a} ( )( (] -- /* 'a "a e'\' e'\''' `a`"#;
        for text in texts.split(' ').chain(["", "'\0'", "'a'\n'b'", "a\rb"]) {
            assert!(!is_one_piece(text.as_bytes()), "{text}");
        }
    }
}
