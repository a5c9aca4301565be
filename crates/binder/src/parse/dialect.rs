//! sqlparser's dialect for PostgreSQL, with PostgreSQL's precedence and a limit on backtracking.
//!
//! Upstream bug: sqlparser reads `a = b ~ c` as `(a = b) ~ c`, lets IS DISTINCT FROM take a following AND, and
//! refuses `IN ((SELECT 2), 1)`.
//!
//! Upstream difference: it reads `-x ^ 2` as `-(x ^ 2)`.

use std::any::TypeId;
use std::cell::Cell;
use std::panic::resume_unwind;

use datafusion::sql::sqlparser::ast::{BinaryOperator, DataType, Expr, Interval, UnaryOperator};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::tokens::{QUALIFIED_OPERATOR, continues_query, is_word};
use crate::ast::{binary, cast};
use berth_sql::reference::has_type;

type Parsed = Result<Expr, ParserError>;

/// The parser tries one reading after another, and so can take twice as long for each bracket. It asks its dialect
/// something at every turn, and each question is counted as a step.
#[derive(Debug)]
pub struct Postgres {
    steps_left: Cell<usize>,
}

/// What the parser unwinds with. It would take an error as a reason to try another reading.
pub struct OutOfSteps;

impl Postgres {
    pub fn with_steps(steps: usize) -> Postgres {
        Postgres { steps_left: Cell::new(steps) }
    }

    fn step(&self) {
        match self.steps_left.get().checked_sub(1) {
            Some(left) => self.steps_left.set(left),
            None => resume_unwind(Box::new(OutOfSteps)),
        }
    }
}

/// Passes on what sqlparser's own dialect says.
macro_rules! as_in_sqlparser {
    ($($question:ident($($argument:ident: $kind:ty)?) -> $answer:ty;)*) => {
        $(fn $question(&self $(, $argument: $kind)?) -> $answer {
            self.step();
            PostgreSqlDialect {}.$question($($argument)?)
        })*
    };
}

/// `supports_named_fn_args_with_expr_name` is left out: with it the parser reads each argument twice, and so
/// takes twice as long for each call that is inside another.
impl Dialect for Postgres {
    as_in_sqlparser! {
        dialect() -> TypeId;
        identifier_quote_style(name: &str) -> Option<char>;
        is_delimited_identifier_start(symbol: char) -> bool;
        is_identifier_part(symbol: char) -> bool;
        is_identifier_start(symbol: char) -> bool;
        is_reserved_for_identifier(word: Keyword) -> bool;
        prec_value(level: Precedence) -> u8;
        allow_extract_custom() -> bool;
        allow_extract_single_quotes() -> bool;
        supports_array_typedef_with_brackets() -> bool;
        supports_bitwise_shift_operators() -> bool;
        supports_comma_separated_trim() -> bool;
        supports_empty_projections() -> bool;
        supports_filter_during_aggregation() -> bool;
        supports_group_by_expr() -> bool;
        supports_insert_table_alias() -> bool;
        supports_interval_options() -> bool;
        supports_nested_comments() -> bool;
        supports_notnull_operator() -> bool;
        supports_numeric_literal_underscores() -> bool;
        supports_select_wildcard_with_alias() -> bool;
        supports_string_escape_constant() -> bool;
        supports_unicode_string_literal() -> bool;
    }

    /// The tokeniser would take the sign in `x>-5`, or the start of a comment, for a part of the operator.
    fn is_custom_operator_part(&self, symbol: char) -> bool {
        !matches!(symbol, '+' | '-' | '/') && PostgreSqlDialect {}.is_custom_operator_part(symbol)
    }

    fn supports_named_fn_args_with_assignment_operator(&self) -> bool {
        true
    }

    /// sqlparser also reserves the words of other databases, such as `sample`, `top` and `view`.
    fn is_table_alias(&self, word: &Keyword, parser: &mut Parser) -> bool {
        use Keyword::*;
        self.step();
        let assigns = || {
            parser.peek_token_ref().token == Token::LParen
                || matches!(parser.peek_nth_token_ref(1).token, Token::Eq | Token::Period)
        };
        !ends_clause(word)
            && (*word != MATCH_CONDITION || parser.peek_token_ref().token != Token::LParen)
            && (*word != SET || !assigns())
            && !matches!(
                word,
                ASOF | CROSS | FULL | INNER | JOIN | LEFT | NATURAL | OUTER | RIGHT | TABLESAMPLE | USING
            )
    }

    fn is_column_alias(&self, word: &Keyword, _: &mut Parser) -> bool {
        !ends_clause(word)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        use Token::*;
        let level = match &parser.peek_token_ref().token {
            word if is_word(word, "isnull") => Precedence::Is,
            _ if starts_computed_escape(parser) => return Some(Ok(self.prec_value(Precedence::Like) + 1)),
            marker if *marker == QUALIFIED_OPERATOR => Precedence::PgOther,
            // sqlparser binds these no tighter than `=`, and so reads `a = b ~ c` as `(a = b) ~ c`.
            Tilde
            | TildeAsterisk
            | ExclamationMarkTilde
            | ExclamationMarkTildeAsterisk
            | DoubleTilde
            | DoubleTildeAsterisk
            | ExclamationMarkDoubleTilde
            | ExclamationMarkDoubleTildeAsterisk => Precedence::PgOther,
            // These are operators in other databases, and aliases here.
            Word(word)
                if matches!(word.keyword, Keyword::XOR | Keyword::DIV | Keyword::MATCH | Keyword::MEMBER) =>
            {
                return Some(Ok(self.prec_unknown()));
            }
            _ => return PostgreSqlDialect {}.get_next_precedence(parser),
        };
        Some(Ok(self.prec_value(level)))
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Parsed> {
        self.step();
        match &parser.peek_token_ref().token {
            // sqlparser reads `-x ^ 2` as `-(x ^ 2)`, and `@x + 1` as `(@x) + 1`.
            Token::Minus => {
                parser.advance_token();
                Some(
                    operand(parser, Precedence::AtTz)
                        .map(|expr| Expr::UnaryOp { op: UnaryOperator::Minus, expr }),
                )
            }
            // It takes NOT EXISTS for one operand, and so reads `NOT EXISTS (..) IS NULL` as `(NOT EXISTS (..)) IS NULL`.
            word if is_word(word, "not") && is_word(&parser.peek_nth_token_ref(1).token, "exists") => {
                parser.advance_token();
                Some(operand(parser, Precedence::UnaryNot).map(|expr| match *expr {
                    Expr::Exists { subquery, negated } => Expr::Exists { subquery, negated: !negated },
                    _ => Expr::UnaryOp { op: UnaryOperator::Not, expr },
                }))
            }
            // It takes the alias in `interval '36 hours' days` for a unit.
            word if is_word(word, "interval") && has_plural_alias(parser) => {
                parser.advance_token();
                Some(parser.parse_value().map(|text| {
                    Expr::Interval(Interval {
                        value: Box::new(Expr::Value(text)),
                        leading_field: None,
                        leading_precision: None,
                        last_field: None,
                        fractional_seconds_precision: None,
                    })
                }))
            }
            // It knows a subquery only by a first word, which `((SELECT 1) UNION ...)` lacks.
            Token::LParen if after_inner_brackets(parser, 0).is_some_and(continues_query) => {
                Some(subquery(parser))
            }
            Token::AtSign => Some(prefixed(parser, UnaryOperator::PGAbs)),
            Token::PGSquareRoot => Some(prefixed(parser, UnaryOperator::PGSquareRoot)),
            Token::PGCubeRoot => Some(prefixed(parser, UnaryOperator::PGCubeRoot)),
            Token::Tilde => Some(prefixed(parser, UnaryOperator::BitwiseNot)),
            // It takes the precision of `interval(2) '1.234'` for the value, and the value for an alias.
            word if is_word(word, "interval")
                && parser.peek_nth_token_ref(1).token == Token::LParen
                && matches!(
                    parser.peek_nth_token_ref(4).token,
                    Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_)
                ) =>
            {
                Some(
                    parser
                        .parse_data_type()
                        .and_then(|kind| Ok(cast(Expr::Value(parser.parse_value()?), kind))),
                )
            }
            // It takes `inet '1.2.3.4'` for a column and its alias, if it does not know the type.
            Token::Word(word)
                if matches!(parser.peek_nth_token_ref(1).token, Token::SingleQuotedString(_))
                    && (word.keyword == Keyword::NoKeyword || has_type(&word.value.to_lowercase())) =>
            {
                parser.maybe_parse(constant_of_unknown_type).transpose()
            }
            _ => None,
        }
    }

    fn parse_infix(&self, parser: &mut Parser, left: &Expr, precedence: u8) -> Option<Parsed> {
        use Keyword::{ASYMMETRIC, BETWEEN, DISTINCT, FROM, IN, IS, NOT, SYMMETRIC};
        let left = || Box::new(left.clone());
        if parser.consume_token(&QUALIFIED_OPERATOR) {
            return Some(parser.parse_infix(*left(), precedence));
        }
        if starts_computed_escape(parser) {
            parser.advance_token();
            let escape = BinaryOperator::Custom("ESCAPE".into());
            return Some(parser.parse_subexpr(precedence).map(|right| binary(*left(), escape, right)));
        }
        // sqlparser takes it for an alias.
        if is_word(&parser.peek_token_ref().token, "isnull") {
            parser.advance_token();
            return Some(Ok(Expr::IsNull(left())));
        }
        // sqlparser lets these take everything to their right, AND and OR too.
        if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
            return Some(operand(parser, Precedence::Is).map(|right| Expr::IsDistinctFrom(left(), right)));
        }
        if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) {
            return Some(operand(parser, Precedence::Is).map(|right| Expr::IsNotDistinctFrom(left(), right)));
        }
        // It takes COLLATE only after a name or a literal, and not after a cast.
        if parser.parse_keyword(Keyword::COLLATE) {
            return Some(
                parser.parse_object_name(false).map(|collation| Expr::Collate { expr: left(), collation }),
            );
        }
        let negated = parser.parse_keyword(NOT);
        if parser.parse_keywords(&[BETWEEN, ASYMMETRIC]) {
            return Some(parser.parse_between(*left(), negated));
        }
        if parser.parse_keywords(&[BETWEEN, SYMMETRIC]) {
            return Some(parser.parse_between(*left(), negated).map(either_way));
        }
        if parser.peek_keyword(IN) && starts_list_with_subquery(parser) {
            parser.advance_token();
            return Some(list(parser).map(|list| Expr::InList { expr: left(), list, negated }));
        }
        if negated {
            parser.prev_token();
        }
        None
    }
}

fn ends_clause(word: &Keyword) -> bool {
    use Keyword::*;
    matches!(
        word,
        ARRAY
            | END
            | EXCEPT
            | FETCH
            | FOR
            | FROM
            | GROUP
            | HAVING
            | INTERSECT
            | INTO
            | LATERAL
            | LIMIT
            | OFFSET
            | ON
            | ORDER
            | QUALIFY
            | RETURNING
            | SELECT
            | UNION
            | WHERE
            | WINDOW
            | WITH
    )
}

fn operand(parser: &mut Parser, tighter_than: Precedence) -> Result<Box<Expr>, ParserError> {
    parser.parse_subexpr(PostgreSqlDialect {}.prec_value(tighter_than)).map(Box::new)
}

fn prefixed(parser: &mut Parser, op: UnaryOperator) -> Parsed {
    parser.advance_token();
    operand(parser, Precedence::PgOther).map(|expr| Expr::UnaryOp { op, expr })
}

/// sqlparser takes only a constant after ESCAPE. Before a bracket, a cast or a concatenation, the word is read as an operator.
fn starts_computed_escape(parser: &Parser) -> bool {
    let next = &parser.peek_nth_token_ref(1).token;
    let goes_on = || matches!(parser.peek_nth_token_ref(2).token, Token::DoubleColon | Token::StringConcat);
    parser.peek_keyword(Keyword::ESCAPE) && (*next == Token::LParen || is_word(next, "cast") || goes_on())
}

/// At `interval`. PostgreSQL has no plural units, but whoever writes one after a bare number means it as one.
fn has_plural_alias(parser: &Parser) -> bool {
    let [text, next] = [1, 2].map(|ahead| &parser.peek_nth_token_ref(ahead).token);
    matches!(text, Token::SingleQuotedString(text) if text.trim().parse::<f64>().is_err())
        && ["years", "months", "weeks", "days", "hours", "minutes", "seconds"]
            .iter()
            .any(|it| is_word(next, it))
}

fn constant_of_unknown_type(parser: &mut Parser) -> Parsed {
    match parser.parse_data_type()? {
        kind @ DataType::Custom(..) => Ok(cast(Expr::Value(parser.parse_value()?), kind)),
        _ => parser.expected_ref("a type that the parser does not know", parser.peek_token_ref()),
    }
}

/// `BETWEEN SYMMETRIC`, from the plain `BETWEEN`.
fn either_way(between: Expr) -> Expr {
    let Expr::Between { expr, negated, low, high } = between.clone() else { return between };
    let reversed = Expr::Between { expr, negated, low: high, high: low };
    binary(between, if negated { BinaryOperator::And } else { BinaryOperator::Or }, reversed)
}

/// At the IN of `IN ((SELECT ...), ...)` or `IN ((SELECT ...) + 1)`, where sqlparser takes the first item for
/// the whole list.
fn starts_list_with_subquery(parser: &Parser) -> bool {
    after_inner_brackets(parser, 1).is_some_and(|next| *next != Token::RParen && !continues_query(next))
}

/// If two brackets open after the `skipped` tokens, the token that follows the inner pair.
fn after_inner_brackets<'a>(parser: &'a Parser, skipped: usize) -> Option<&'a Token> {
    let ahead = (parser.index()..).map(|index| &parser.token_at(index).token);
    let ahead = ahead.take_while(|token| **token != Token::EOF);
    let mut ahead = ahead.filter(|token| !matches!(token, Token::Whitespace(_))).skip(skipped);
    if [ahead.next()?, ahead.next()?] != [&Token::LParen; 2] {
        return None;
    }
    let mut open = 1;
    while open > 0 {
        match ahead.next()? {
            Token::LParen => open += 1,
            Token::RParen => open -= 1,
            _ => {}
        }
    }
    ahead.next()
}

fn subquery(parser: &mut Parser) -> Parsed {
    parser.expect_token(&Token::LParen)?;
    let query = parser.parse_query()?;
    parser.expect_token(&Token::RParen).map(|_| Expr::Subquery(query))
}

fn list(parser: &mut Parser) -> Result<Vec<Expr>, ParserError> {
    parser.expect_token(&Token::LParen)?;
    let items = parser.parse_comma_separated(Parser::parse_expr)?;
    parser.expect_token(&Token::RParen).map(|_| items)
}
