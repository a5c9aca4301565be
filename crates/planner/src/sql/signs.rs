//! `x>-5`. The tokeniser takes the sign for a part of the operator, which PostgreSQL does only after rare symbols.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

pub fn split_off(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut all = Vec::with_capacity(tokens.len());
    for TokenWithSpan { token, span } in tokens {
        match parts(&token) {
            Some(parts) => all.extend(parts.into_iter().map(|token| TokenWithSpan { token, span })),
            None => all.push(TokenWithSpan { token, span }),
        }
    }
    all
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
