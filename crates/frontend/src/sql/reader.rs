//! The pieces that our own statements are read with, over sqlparser's tokens.
//!
//! Only the start of a long statement is tokenised. What follows must be a query, which is passed on as text.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use berth_binder::ast::folded;
use berth_binder::parse::skim::{self, Lexeme};
use berth_types::{Code, Error, Name, RelationKind, Result};
use datafusion::sql::sqlparser::ast::DataType;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};

/// Each takes about 100 bytes, and every space is one. A table of 1,600 columns needs about 40,000.
pub const TOKENS_MAX: usize = 100_000;

pub struct Reader<'a> {
    sql: &'a str,
    parser: Parser<'static>,
    /// The last place whose offset was asked for, and that offset.
    counted: Cell<(Location, usize)>,
    /// Whether text follows the last token, and has not been taken by [`Reader::rest`].
    is_truncated: bool,
}

/// What the tokeniser unwinds with, since it has no other way to stop early.
struct OutOfTokens;

/// Also says whether any text is left.
fn first_tokens(sql: &str) -> Result<(Vec<TokenWithSpan>, bool)> {
    let (mut tokens, mut count) = (Vec::new(), 0);
    let counted = |token| {
        count += 1;
        if count > TOKENS_MAX { resume_unwind(Box::new(OutOfTokens)) } else { token }
    };
    let dialect = berth_binder::parse::Postgres::with_steps(usize::MAX);
    let mut tokeniser = Tokenizer::new(&dialect, sql);
    match catch_unwind(AssertUnwindSafe(|| {
        tokeniser.tokenize_with_location_into_buf_with_mapper(&mut tokens, counted)
    })) {
        Ok(outcome) => outcome.map(|()| (tokens, false)).map_err(|error| syntax(error.into())),
        Err(cause) if cause.is::<OutOfTokens>() => Ok((tokens, true)),
        Err(panic) => resume_unwind(panic),
    }
}

fn syntax(error: ParserError) -> Error {
    match error {
        ParserError::RecursionLimitExceeded => Code::TooComplex.error("the statement is nested too deeply"),
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            Code::Syntax.error(format!("syntax error: {message}"))
        }
    }
}

pub fn unsupported(what: impl std::fmt::Display) -> Error {
    Code::Unsupported.error(format!("{what} is not supported"))
}

impl<'a> Reader<'a> {
    pub fn new(sql: &'a str) -> Result<Self> {
        let mut is_truncated = false;
        let tokens = berth_binder::parse::with_byte_escapes(sql, |sql| {
            let tokens;
            (tokens, is_truncated) = first_tokens(sql)?;
            Ok(tokens)
        })?;
        Ok(Reader {
            sql,
            parser: Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(tokens),
            counted: Cell::new((Location::new(1, 1), 0)),
            is_truncated,
        })
    }

    /// Whether these words, in lower case and apart by spaces, come next.
    pub fn sees(&self, words: &str) -> bool {
        words.split(' ').enumerate().all(|(ahead, word)| {
            matches!(&self.parser.peek_nth_token_ref(ahead).token,
                Token::Word(next) if next.quote_style.is_none() && next.value.eq_ignore_ascii_case(word))
        })
    }

    /// One of what is left, to look further ahead with.
    pub fn fork(&self) -> Result<Reader<'a>> {
        Reader::new(&self.sql[self.offset()..])
    }

    pub fn eat(&mut self, words: &str) -> bool {
        let seen = self.sees(words);
        if seen {
            words.split(' ').for_each(|_| self.parser.advance_token());
        }
        seen
    }

    /// Eats the first of these that comes next, if any does.
    pub fn eat_any(&mut self, choices: &[&str]) -> bool {
        choices.iter().any(|words| self.eat(words))
    }

    pub fn expect(&mut self, words: &str) -> Result<()> {
        if self.eat(words) { Ok(()) } else { Err(self.expected(&words.to_uppercase())) }
    }

    pub fn peek(&self) -> &Token {
        &self.parser.peek_token_ref().token
    }

    /// Whether `(a)` or `(a, ` comes next.
    pub fn sees_list_of_names(&self) -> bool {
        *self.peek() == Token::LParen
            && matches!(self.parser.peek_nth_token_ref(2).token, Token::Comma | Token::RParen)
    }

    pub fn eat_token(&mut self, token: Token) -> bool {
        self.parser.consume_token(&token)
    }

    pub fn at_end(&self) -> bool {
        *self.peek() == Token::EOF
    }

    /// Fails if reading has come to the last token of a statement that goes on.
    pub fn check_length(&self) -> Result<()> {
        if self.is_truncated && self.at_end() {
            return Err(Code::TooComplex.error(format!(
                "the statement is too long: outside a query, it may have {TOKENS_MAX} words, symbols and spaces"
            )));
        }
        Ok(())
    }

    pub fn expected(&self, what: &str) -> Error {
        let next = self.parser.peek_token_ref();
        Code::Syntax.error(format!("syntax error: expected {what}, found {}{}", next.token, next.span.start))
    }

    pub fn name(&mut self) -> Result<String> {
        if !matches!(self.peek(), Token::Word(word) if !word.value.is_empty()) {
            return Err(self.expected("a name"));
        }
        self.parser.parse_identifier().map(|name| folded(&name)).map_err(syntax)
    }

    pub fn dotted_name(&mut self) -> Result<Vec<String>> {
        let mut parts = vec![self.name()?];
        while self.eat_token(Token::Period) {
            parts.push(self.name()?);
        }
        Ok(parts)
    }

    pub fn table_name(&mut self) -> Result<Name> {
        Name::of_parts(self.dotted_name()?)
    }

    pub fn relation_kind(&mut self) -> Option<RelationKind> {
        let kinds = [RelationKind::Table, RelationKind::View, RelationKind::MaterializedView];
        kinds.into_iter().find(|kind| self.eat(&kind.to_string()))
    }

    /// The end of a DROP.
    pub fn cascades(&mut self) -> bool {
        !self.eat("restrict") && self.eat("cascade")
    }

    /// A string, a number or a word, as text.
    pub fn value(&mut self) -> Result<String> {
        let sign = if !self.eat_token(Token::Plus) && self.eat_token(Token::Minus) { "-" } else { "" };
        let value = match self.peek() {
            Token::Word(_) if sign.is_empty() => return self.name(),
            Token::Number(number, _) => format!("{sign}{number}"),
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) if sign.is_empty() => {
                text.clone()
            }
            Token::DollarQuotedString(text) if sign.is_empty() => text.value.clone(),
            _ => return Err(self.expected("a value")),
        };
        self.parser.advance_token();
        Ok(value)
    }

    /// What follows an option's name in a list. The name alone means true.
    pub fn option_value(&mut self) -> Result<String> {
        if matches!(self.peek(), Token::Comma | Token::RParen) { Ok("true".to_owned()) } else { self.value() }
    }

    /// sqlparser follows nested types without a limit. None of ours nests, and each ends within a few tokens.
    pub fn data_type(&mut self) -> Result<DataType> {
        let ahead = |distance| &self.parser.peek_nth_token_ref(distance).token;
        let ends = |token: &Token| match token {
            Token::Word(word) => matches!(word.keyword, Keyword::DEFAULT | Keyword::NOT | Keyword::USING),
            other => matches!(other, Token::Comma | Token::RParen | Token::EOF),
        };
        let own: Vec<&Token> = (0..12).map(ahead).take_while(|token| !ends(token)).collect();
        let nests = own.iter().any(|token| **token == Token::Lt);
        // Brackets may also follow the `(p)` or `(p, s)` that it ends with.

        let has_dimensions = (0..own.len() + 8)
            .any(|distance| *ahead(distance) == Token::RBracket && *ahead(distance + 1) == Token::LBracket);
        if own.len() == 12 || nests || has_dimensions || self.sees("table") || self.sees("nested") {
            return Err(unsupported("a column with a nested type"));
        }
        self.parser.parse_data_type().map_err(syntax)
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat_token(Token::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// A list in parentheses, or an empty one where none opens.
    pub fn optional_list<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if !self.eat_token(Token::LParen) {
            return Ok(Vec::new());
        }
        let items = self.list(item)?;
        if self.eat_token(Token::RParen) { Ok(items) } else { Err(self.expected(", or )")) }
    }

    /// Takes the rest of the statement, unread.
    pub fn rest(&mut self) -> Result<&'a str> {
        self.check_length()?;
        self.is_truncated = false;
        let rest = &self.sql[self.offset()..];
        while !self.at_end() {
            self.parser.advance_token();
        }
        Ok(rest)
    }

    /// Takes the text of an expression, unread. It ends before a comma or one of `stop_words`, outside brackets.
    pub fn expression(&mut self, stop_words: &[&str]) -> Result<&'a str> {
        let (start, mut depth, mut is_first) = (self.offset(), 0usize, true);
        while !self.at_end() {
            let is_stop_word = !is_first && stop_words.iter().any(|word| self.sees(word));
            match self.peek() {
                Token::Comma | Token::RParen if depth == 0 => break,
                _ if depth == 0 && is_stop_word => break,
                Token::LParen | Token::LBracket => depth += 1,
                Token::RParen | Token::RBracket => depth = depth.saturating_sub(1),
                _ if self.sees("case") => depth += 1,
                _ if self.sees("end") => depth = depth.saturating_sub(1),
                _ => {}
            }
            self.parser.advance_token();
            is_first = false;
        }
        let text = &self.sql[start..self.offset()];
        match skim::lexemes(text).last() {
            Some((_, last)) if depth == 0 => Ok(&text[..last.end]),
            _ => Err(self.expected("an expression")),
        }
    }

    /// Takes the text inside the parentheses that open here, unread.
    pub fn parenthesised(&mut self) -> Result<&'a str> {
        let text = &self.sql[self.offset()..];
        let mut depth = 0;
        let end = skim::lexemes(text).find(|(lexeme, _)| {
            depth += i64::from(*lexeme == Lexeme::Symbol(b'(')) - i64::from(*lexeme == Lexeme::Symbol(b')'));
            depth == 0
        });
        let (_, end) = end.ok_or_else(|| Code::Syntax.error("syntax error: a parenthesis is not closed"))?;
        *self = Reader::new(&text[end.end..])?;
        Ok(text[..end.start].get(1..).unwrap_or_default())
    }

    /// Where the next token starts. The tokenizer gives lines and characters, so this counts on from the last
    /// answer: from the start, a long list would take time by its square.
    fn offset(&self) -> usize {
        if self.at_end() {
            return self.sql.len();
        }
        let start = self.parser.peek_token_ref().span.start;
        let (mut at, mut offset) = self.counted.get();
        assert!(at <= start, "a reader never goes back");
        for character in self.sql[offset..].chars() {
            if at >= start {
                break;
            }
            at = if character == '\n' {
                Location::new(at.line + 1, 1)
            } else {
                Location::new(at.line, at.column + 1)
            };
            offset += character.len_utf8();
        }
        self.counted.set((at, offset));
        offset
    }
}

pub fn boolean(option: &str, value: &str) -> Result<bool> {
    berth_sql::literals::boolean(value)
        .map_err(|_| Code::InvalidSetting.error(format!("{option} must be true or false, not '{value}'")))
}
