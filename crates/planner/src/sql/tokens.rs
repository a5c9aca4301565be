//! Repairs to the tokens, for what the parser would refuse.
//!
//! In `x>-5` the tokeniser takes the sign for a part of the operator, which PostgreSQL does only after rare symbols.
//! And `trim(BOTH FROM x)` has to say what it trims.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

pub fn repaired(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut all = Vec::with_capacity(tokens.len());
    for TokenWithSpan { token, span } in tokens {
        if keyword(&token) == Some(Keyword::FROM) && ends_in_side_of_trim(&all) {
            all.push(TokenWithSpan { token: Token::SingleQuotedString(" ".into()), span });
        }
        match parts(&token) {
            Some(parts) => all.extend(parts.into_iter().map(|token| TokenWithSpan { token, span })),
            None => all.push(TokenWithSpan { token, span }),
        }
    }
    all
}

fn keyword(token: &Token) -> Option<Keyword> {
    if let Token::Word(word) = token { Some(word.keyword) } else { None }
}

fn ends_in_side_of_trim(tokens: &[TokenWithSpan]) -> bool {
    let mut back =
        tokens.iter().rev().map(|each| &each.token).filter(|token| !matches!(token, Token::Whitespace(_)));
    matches!(back.next().and_then(keyword), Some(Keyword::BOTH | Keyword::LEADING | Keyword::TRAILING))
        && back.next() == Some(&Token::LParen)
        && back.next().and_then(keyword) == Some(Keyword::TRIM)
}

fn parts(token: &Token) -> Option<Vec<Token>> {
    let Token::CustomBinaryOperator(text) = token else { return None };
    let (operator, signs) = text.split_at(text.trim_end_matches(['+', '-']).len());
    let operator = match operator {
        // That is a comment, and no double negation.
        _ if signs.contains("--") => return None,
        "" => None,
        "<" => Some(Token::Lt),
        "<=" => Some(Token::LtEq),
        ">" => Some(Token::Gt),
        ">=" => Some(Token::GtEq),
        "<>" => Some(Token::Neq),
        "%" => Some(Token::Mod),
        _ => return None,
    };
    let signs = signs.chars().map(|sign| if sign == '+' { Token::Plus } else { Token::Minus });
    Some(operator.into_iter().chain(signs).collect())
}
