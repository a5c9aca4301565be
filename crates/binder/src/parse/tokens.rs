//! Rewrites tokens, for the valid SQL that sqlparser would refuse or misread and that a dialect cannot correct.
//!
//! Upstream gap: sqlparser lacks forms such as `trim(BOTH FROM x)`.

use std::collections::HashMap;

use datafusion::sql::sqlparser::ast::DollarQuotedString;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan, Whitespace, Word};

use berth_sql::reference::is_operator;

/// Stands before the `*` of `OPERATOR(pg_catalog.*)`, in place of all the rest.
pub const QUALIFIED_OPERATOR: Token = Token::Char('\0');

/// Names that stand for the two actions of a MERGE that the parser lacks, as the one value of an INSERT or an UPDATE.
pub const DO_NOTHING: &str = "\0do nothing";
pub const DEFAULT_VALUES: &str = "\0default values";

/// The count of a `FETCH FIRST ... WITH TIES`, if that stands in a LIMIT before it.
pub const THE_LIMIT: &str = "\0limit";

/// Also drops the white space.
pub fn repaired(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut done = Done(Vec::with_capacity(tokens.len()));
    let mut rest = tokens.into_iter().filter(|each| !matches!(each.token, Token::Whitespace(_))).peekable();
    while let Some(TokenWithSpan { token, span }) = rest.next() {
        let ahead = rest.peek();
        let next = ahead.map_or(&Token::EOF, |next| &next.token);
        if done.continues_string(&token, span) {
            continue;
        }
        let tokens = match &token {
            // The tokeniser knows the operators of `jsonb` only together with those of geometry.
            Token::Placeholder(mark) if mark == "?" => {
                vec![match rest
                    .next_if(|next| matches!(next.token, Token::Pipe | Token::Ampersand))
                    .map(|next| next.token)
                {
                    Some(Token::Pipe) => Token::QuestionPipe,
                    Some(_) => Token::QuestionAnd,
                    None => Token::Question,
                }]
            }
            Token::RParen if let Some(operator) = done.take_qualified_operator() => {
                vec![QUALIFIED_OPERATOR, operator]
            }
            // The parser wants `trim(BOTH FROM x)` to say what it trims.
            word if is_word(word, "from") && done.ends_with(&["trim", "(", "both|leading|trailing"]) => {
                vec![Token::SingleQuotedString(" ".into()), token]
            }
            word if is_word(word, "from") && done.ends_with(&["trim", "("]) => vec![],
            // It takes ONLY for a table, and the table for its alias. No table of ours has children to leave out.
            word if is_word(word, "only")
                && done.ends_with(&["from|join|,|update|into|using"])
                && matches!(next, Token::Word(_) | Token::LParen) =>
            {
                vec![]
            }
            // It would take PARTITION for the alias of the table, whose name has a few tokens at most.
            word if is_word(word, "partition")
                && matches!(next, Token::LParen)
                && (1..8).any(|back| done.has_before(back, &["insert", "overwrite"]))
                && !done.has_before(1, &["as"])
                && let Some(name @ Token::Word(_)) = done.0.last().map(|last| last.token.clone()) =>
            {
                vec![Token::make_keyword("AS"), name, token]
            }
            // It takes no brackets in `FETCH FIRST (n) ROWS ONLY`.
            word if is_word(word, "only") && done.fetch_as_limit() => vec![],
            word if is_word(word, "with") && is_word(next, "ties") && done.fetch_as_limit() => {
                let keyword = Token::make_keyword;
                vec![
                    keyword("FETCH"),
                    keyword("FIRST"),
                    Token::Placeholder(THE_LIMIT.into()),
                    keyword("ROWS"),
                    token,
                ]
            }
            word if is_word(word, "nothing") && done.ends_with(&["then", "do"]) => {
                done.0.pop();
                let (keyword, mark) = (Token::make_keyword, Token::make_word(DO_NOTHING, Some('"')));
                match done.is_in_unmatched_clause() {
                    true => vec![keyword("INSERT"), keyword("VALUES"), Token::LParen, mark, Token::RParen],
                    false => vec![keyword("UPDATE"), keyword("SET"), mark.clone(), Token::Eq, mark],
                }
            }
            word if is_word(word, "values") && done.ends_with(&["then", "insert", "default"]) => {
                done.0.pop();
                vec![token, Token::LParen, Token::make_word(DEFAULT_VALUES, Some('"')), Token::RParen]
            }
            // It lacks this lock, which the stronger one serves for.
            word if is_word(word, "update") && done.ends_with(&["for", "no", "key"]) => {
                done.0.truncate(done.0.len() - 2);
                vec![token]
            }
            // It reads `TABLE t` as three tokens, whatever they are.
            word if is_word(word, "table") && done.expects_query() => {
                vec![Token::make_keyword("SELECT"), Token::Mul, Token::make_keyword("FROM")]
            }
            // After a string that starts a frame's bound it takes no cast. In brackets, the string is any value.
            Token::SingleQuotedString(_) if *next == Token::DoubleColon && done.expects_frame_bound() => {
                vec![Token::LParen, token, Token::RParen]
            }
            Token::Word(word) if word.keyword != Keyword::NoKeyword && done.is_name(&token, next) => {
                vec![Token::Word(Word { keyword: Keyword::NoKeyword, ..word.clone() })]
            }
            // The binder takes fewer kinds of string, and in fewer places.
            Token::DollarQuotedString(DollarQuotedString { value: text, .. })
            | Token::UnicodeStringLiteral(text) => vec![Token::SingleQuotedString(text.clone())],
            Token::NationalStringLiteral(text)
                if done.ends_with(&["escape|date|time|timestamp|interval"]) =>
            {
                vec![Token::SingleQuotedString(text.clone())]
            }
            // It takes an empty select list only before FROM.
            word if is_word(word, "select") && done.expects_query() && follows_from(next) => {
                let (keyword, alias) = (Token::make_keyword, Token::make_word("one row", Some('"')));
                let row = [Token::LParen, keyword("SELECT"), keyword("NULL"), Token::RParen, alias];
                [token, keyword("FROM")].into_iter().chain(row).collect()
            }
            // It would read the name `U&"a"` as `u & a`. This makes it stop here.
            Token::Ampersand if done.ends_with(&["u"]) && is_unicode_name(done.0.last(), span, ahead) => {
                vec![Token::Char('&')]
            }
            _ => {
                done.0.push(TokenWithSpan { token, span });
                continue;
            }
        };
        done.0.extend(tokens.into_iter().map(|token| TokenWithSpan { token, span }));
    }
    super::as_of::with_match_conditions(with_more_brackets(with_sides_of_trims(done.0)))
}

/// Whether a query in brackets is only the start of a longer one, if this comes next.
pub fn continues_query(next: &Token) -> bool {
    let words = ["except", "fetch", "for", "intersect", "limit", "offset", "order", "union"];
    words.iter().any(|word| is_word(next, word))
}

fn follows_from(next: &Token) -> bool {
    *next == Token::RParen
        || continues_query(next)
        || ["where", "group", "having"].iter().any(|word| is_word(next, word))
}

/// The parser takes the inner bracket of `ROLLUP ((n / 5) * 5)` for that of a list of keys, and that of
/// `ANY ((SELECT 1) UNION ...)` for the whole operand. Each gets a pair around all of it.
fn with_more_brackets(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    #[derive(Default)]
    struct Bracket {
        at: usize,
        has_keys: bool,
        is_quantified: bool,
        /// Where its present item starts, if that needs brackets.
        item: Option<usize>,
    }
    let (mut open, mut added) = (Vec::<Bracket>::new(), HashMap::new());
    for (at, each) in tokens.iter().enumerate() {
        let follows = |words: [&str; 3]| at > 0 && words.iter().any(|it| is_word(&tokens[at - 1].token, it));
        if matches!(each.token, Token::Comma | Token::RParen)
            && let Some(around) = open.last_mut().filter(|it| it.has_keys || each.token == Token::RParen)
            && let Some(start) = around.item.take()
        {
            added.extend([(start, Token::LParen), (at, Token::RParen)]);
        }
        match each.token {
            Token::LParen => open.push(Bracket {
                at,
                has_keys: follows(["rollup", "cube", "sets"]),
                is_quantified: follows(["any", "some", "all"]),
                item: None,
            }),
            Token::LBracket => open.push(Bracket { at, ..Bracket::default() }),
            Token::RParen | Token::RBracket => {
                if let (Some(closed), Some(around), Some(next)) =
                    (open.pop(), open.last_mut(), tokens.get(at + 1))
                    && matches!(tokens[closed.at - 1].token, Token::LParen | Token::Comma)
                    && (around.has_keys && !matches!(next.token, Token::Comma | Token::RParen)
                        || around.is_quantified && closed.at == around.at + 1 && continues_query(&next.token))
                {
                    around.item = Some(closed.at);
                }
            }
            _ => {}
        }
    }
    if added.is_empty() {
        return tokens;
    }
    let with_added = |(at, each): (usize, TokenWithSpan)| {
        added.remove(&at).map(|token| TokenWithSpan { token, span: each.span }).into_iter().chain([each])
    };
    tokens.into_iter().enumerate().flat_map(with_added).collect()
}

/// The parser forgets the side in `trim(LEADING text, characters)`, so that becomes `ltrim(text, characters)`.
fn with_sides_of_trims(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut open = Vec::new();
    for at in 0..tokens.len() {
        match (&tokens[at].token, open.last()) {
            (Token::LParen | Token::LBracket, _) => open.push(at),
            (Token::RParen | Token::RBracket, _) => _ = open.pop(),
            (Token::Comma, Some(&bracket @ 1..)) if is_word(&tokens[bracket - 1].token, "trim") => {
                for (side, function) in [("leading", "ltrim"), ("trailing", "rtrim")] {
                    if is_word(&tokens[bracket + 1].token, side) {
                        tokens[bracket - 1].token = Token::make_word(function, None);
                        tokens[bracket + 1].token = Token::Whitespace(Whitespace::Space);
                    }
                }
            }
            _ => {}
        }
    }
    tokens.retain(|each| !matches!(each.token, Token::Whitespace(_)));
    tokens
}

/// Whether it is this word, in any case and without quotes.
pub fn is_word(token: &Token, wanted: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted))
}

struct Done(Vec<TokenWithSpan>);

impl Done {
    /// Makes `LIMIT (n)` of a `FETCH FIRST (n) ROWS` at its end, and says whether there was one.
    fn fetch_as_limit(&mut self) -> bool {
        let [.., close, rows] = &self.0[..] else { return false };
        if close.token != Token::RParen || !["row", "rows"].iter().any(|word| is_word(&rows.token, word)) {
            return false;
        }
        let mut depth = 0;
        let open = self.0[..self.0.len() - 1].iter().rposition(|each| {
            depth += i32::from(each.token == Token::RParen) - i32::from(each.token == Token::LParen);
            depth == 0
        });
        let is_cast = |open: usize| self.0[..open].last().is_some_and(|last| is_word(&last.token, "cast"));
        let Some(at) = open.and_then(|open| open.checked_sub(2 + usize::from(is_cast(open)))) else {
            return false;
        };
        let is_fetch = is_word(&self.0[at].token, "fetch")
            && ["first", "next"].iter().any(|word| is_word(&self.0[at + 1].token, word));
        if is_fetch {
            self.0.pop();
            self.0.remove(at + 1);
            self.0[at].token = Token::make_keyword("LIMIT");
        }
        is_fetch
    }

    /// Each of `pattern` is a token, or several to choose from with `|` between them.
    fn ends_with(&self, pattern: &[&str]) -> bool {
        self.has_before(0, pattern)
    }

    fn has_before(&self, last_tokens: usize, pattern: &[&str]) -> bool {
        let Some(start) = self.0.len().checked_sub(pattern.len() + last_tokens) else { return false };
        self.0[start..].iter().zip(pattern).all(|(each, choices)| {
            choices.split('|').any(|choice| match &each.token {
                Token::LParen => choice == "(",
                Token::RParen => choice == ")",
                Token::Comma => choice == ",",
                Token::Period => choice == ".",
                other => is_word(other, choice),
            })
        })
    }

    /// Whether a word that the parser would take for a keyword is a name, as in `t.user` and `interval - 1`.
    fn is_name(&self, word: &Token, next: &Token) -> bool {
        let last = self.0.last().map(|last| &last.token);
        match next {
            Token::LParen => false,
            _ if last == Some(&Token::Period) || *next == Token::Period => true,
            Token::SingleQuotedString(_) | Token::Number(..) | Token::Placeholder(_) => false,
            Token::EscapedStringLiteral(_) | Token::DollarQuotedString(_) => false,
            _ if is_word(word, "interval") => last != Some(&Token::DoubleColon) && !self.ends_with(&["as"]),
            _ => ["cube", "exists", "rollup", "struct", "top", "trim"].iter().any(|name| is_word(word, name)),
        }
    }

    /// Removes `OPERATOR(pg_catalog.*` or `OPERATOR(*` from the end, and gives its operator.
    fn take_qualified_operator(&mut self) -> Option<Token> {
        let forms: [&[&str]; 2] = [&["operator", "(", "pg_catalog", "."], &["operator", "("]];
        let form = forms.into_iter().find(|form| self.has_before(1, form))?;
        let operator = self.0.pop_if(|last| is_operator(&last.token.to_string()))?;
        self.0.truncate(self.0.len() - form.len());
        Some(operator.token)
    }

    /// Whether the last WHEN clause of a MERGE began with `WHEN NOT MATCHED`.
    fn is_in_unmatched_clause(&self) -> bool {
        let is_start = |words: &[&str], back| self.has_before(back, words);
        let mut starts = (0..self.0.len()).filter_map(|back| {
            let is_unmatched = is_start(&["when", "not", "matched"], back);
            (is_unmatched || is_start(&["when", "matched"], back)).then_some(is_unmatched)
        });
        starts.next().unwrap_or(false)
    }

    fn expects_query(&self) -> bool {
        self.0.is_empty()
            || self.ends_with(&["(|)|union|intersect|except|all|distinct"])
            || self.has_before(1, &["insert", "into"])
    }

    fn expects_frame_bound(&self) -> bool {
        self.ends_with(&["range|rows|groups"])
            || self.ends_with(&["range|rows|groups", "between"])
            || self.ends_with(&["preceding|following|row", "and"])
    }

    /// Two strings with a line break between them are one. The parser would take the second for an alias.
    fn continues_string(&mut self, token: &Token, span: Span) -> bool {
        let (Token::SingleQuotedString(more), Some(last)) = (token, self.0.last_mut()) else { return false };
        match &mut last.token {
            Token::SingleQuotedString(text)
            | Token::EscapedStringLiteral(text)
            | Token::NationalStringLiteral(text)
                if last.span.end.line < span.start.line =>
            {
                text.push_str(more)
            }
            _ => return false,
        }
        last.span.end = span.end;
        true
    }
}

fn is_unicode_name(letter: Option<&TokenWithSpan>, ampersand: Span, next: Option<&TokenWithSpan>) -> bool {
    letter.is_some_and(|letter| letter.span.end == ampersand.start)
        && next.is_some_and(|next| {
            next.span.start == ampersand.end
                && matches!(&next.token, Token::Word(word) if word.quote_style.is_some())
        })
}
