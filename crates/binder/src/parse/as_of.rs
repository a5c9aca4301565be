//! `ASOF [INNER | LEFT [OUTER]] JOIN ... ON`, as DuckDB and ClickHouse write it.
//!
//! Upstream gap: sqlparser reads only Snowflake's `ASOF JOIN ... MATCH_CONDITION (...)`, which is a left join. The
//! other form is given a match condition here that is nothing but a name for its kind.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

pub const AS_OF_INNER: &str = "\0inner";
pub const AS_OF_LEFT: &str = "\0left";

/// `tokens` have no white space. Any `asof` that begins no join becomes a plain name.
pub fn with_match_conditions(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::*;
    if tokens.iter().all(|each| keyword(each) != ASOF) {
        return tokens;
    }
    let keywords = Vec::from_iter(tokens.iter().map(keyword));
    // The joins whose right side is being read: their depth in brackets, and the word for their kind.
    let (mut done, mut open, mut depth) = (Vec::new(), Vec::new(), 0);
    for (at, mut each) in tokens.into_iter().enumerate() {
        depth += i32::from(each.token == Token::LParen) - i32::from(each.token == Token::RParen);
        match keywords[at..] {
            [ASOF, kind @ JOIN, ..] | [ASOF, kind @ (INNER | LEFT), JOIN | OUTER, ..]
                if done.last().is_some_and(may_end_relation) =>
            {
                open.push((depth, kind))
            }
            // The parser refuses these.
            [ASOF, RIGHT | FULL | SEMI | ANTI, ..] | [ASOF, LEFT, SEMI | ANTI, ..]
                if done.last().is_some_and(may_end_relation) => {}
            [ASOF, ..] if let Token::Word(word) = &mut each.token => word.keyword = NoKeyword,
            [INNER | LEFT | OUTER, ..] if done.last().map(keyword) == Some(ASOF) => continue,
            [MATCH_CONDITION, ..] => _ = open.pop_if(|join| join.0 == depth && join.1 != INNER),
            [ON | USING, ..] if let Some((_, kind)) = open.pop_if(|join| join.0 == depth) => {
                let name = Token::make_word(if kind == LEFT { AS_OF_LEFT } else { AS_OF_INNER }, Some('"'));
                let added = [Token::make_keyword("MATCH_CONDITION"), Token::LParen, name, Token::RParen];
                done.extend(added.map(|token| TokenWithSpan { token, span: each.span }));
            }
            _ => {}
        }
        done.push(each);
    }
    done
}

fn keyword(each: &TokenWithSpan) -> Keyword {
    if let Token::Word(word) = &each.token { word.keyword } else { Keyword::NoKeyword }
}

/// Or a join's condition. After any other token, a name is due.
fn may_end_relation(last: &TokenWithSpan) -> bool {
    use Keyword::*;
    match &last.token {
        Token::Word(word) => {
            !matches!(word.keyword, AS | FROM | JOIN | ON | AND | OR | NOT | USING | LIKE | ILIKE)
        }
        Token::RParen | Token::RBracket | Token::Number(..) | Token::Placeholder(_) => true,
        Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) => true,
        _ => false,
    }
}
