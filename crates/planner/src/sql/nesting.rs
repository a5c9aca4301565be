//! Parsing, with a bound on how deep a statement's trees can be and enough stack for that depth.
//!
//! The parser's own limit counts brackets only: `1 + 1 + ...` and `UNION` chains are read in a loop into a
//! tree as deep as they are long, and merely dropping that overflows the stack. So tokens are counted first.

use std::ops::ControlFlow;

use berth_engine::error;
use berth_plan::{Code, Error, Result};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::DataFusionError;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::{DFParserBuilder, Statement};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Visit, Visitor};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

/// About 1,500 terms joined by OR, or 1,000 arms of a union.
const MOST_DEPTH: usize = 5000;
const MOST_BRACKETS: usize = 120;
/// Apart from AND and OR. Typing a chain of additions takes time by the cube of its length.
const MOST_EXPRESSION_DEPTH: usize = 128;
/// A relation adds several levels to a plan, wherever in the text it stands.
const RELATION_DEPTH: usize = 4;
const STACK_BYTES_PER_LEVEL: usize = 8 << 10;
const LEAST_STACK_BYTES: usize = 256 << 10;
/// Common table expressions are copied to each use, which can double a plan with each line of SQL.
const MOST_OPERATORS: usize = 5000;

/// Parses one statement and calls `work` with it. What `work` returns must not be deep.
pub fn with_statement<T>(sql: &str, work: impl FnOnce(Statement) -> Result<T>) -> Result<T> {
    let dialect = PostgreSqlDialect {};
    let tokens = Tokenizer::new(&dialect, sql).tokenize_with_location();
    let tokens = tokens.map_err(|cause| Code::Syntax.error(format!("syntax error: {cause}")))?;
    let depth = depth(&tokens).filter(|depth| *depth <= MOST_DEPTH).ok_or_else(too_deep)?;
    let stack_bytes = LEAST_STACK_BYTES + depth * STACK_BYTES_PER_LEVEL;
    stacker::maybe_grow(stack_bytes, stack_bytes, || {
        // The parser must not reach its own limit: it would back up, and report a syntax error.
        let parser = DFParserBuilder::new(tokens).with_dialect(&dialect).with_recursion_limit(2 * MOST_DEPTH);
        let mut statements =
            parser.build().and_then(|mut parser| parser.parse_statements()).map_err(error)?;
        match (statements.pop_front(), statements.is_empty()) {
            (Some(statement), true) if is_shallow(&statement) => work(statement),
            (Some(_), true) => Err(too_deep()),
            _ => Err(Code::Syntax.error("expected exactly one statement")),
        }
    })
}

fn too_deep() -> Error {
    Code::TooComplex.error("the statement is nested too deeply: shorten its longest expression or chain")
}

fn is_shallow(statement: &Statement) -> bool {
    struct Depth(usize);
    fn levels(expr: &Expr) -> usize {
        usize::from(!matches!(expr, Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. }))
    }
    impl Visitor for Depth {
        type Break = ();

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            self.0 += levels(expr);
            if self.0 > MOST_EXPRESSION_DEPTH { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }

        fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            self.0 -= levels(expr);
            ControlFlow::Continue(())
        }
    }
    !matches!(statement, Statement::Statement(inner) if inner.visit(&mut Depth(0)).is_break())
}

/// No tree that is built from these tokens is deeper. `None` if there are too many open brackets.
fn depth(tokens: &[TokenWithSpan]) -> Option<usize> {
    /// What is between two brackets: a list of items.
    #[derive(Default)]
    struct Level {
        deepest_item: usize,
        item_tokens: usize,
        item_brackets: usize,
    }
    let close = |level: &Level| level.deepest_item.max(level.item_tokens + level.item_brackets);
    let mut outer = Vec::new();
    let mut level = Level::default();
    let mut relations = 0;
    for token in tokens {
        match &token.token {
            Token::Whitespace(_) | Token::Number(..) | Token::SingleQuotedString(_) | Token::Period => {}
            Token::LParen | Token::LBracket | Token::LBrace if outer.len() == MOST_BRACKETS => return None,
            Token::LParen | Token::LBracket | Token::LBrace => outer.push(std::mem::take(&mut level)),
            Token::RParen | Token::RBracket | Token::RBrace if !outer.is_empty() => {
                let inside = close(&level);
                level = outer.pop()?;
                level.item_tokens += 1;
                level.item_brackets = level.item_brackets.max(inside);
            }
            Token::Comma => level = Level { deepest_item: close(&level), ..Level::default() },
            Token::Word(word) => match word.keyword {
                Keyword::SELECT | Keyword::JOIN | Keyword::VALUES | Keyword::TABLE => relations += 1,
                // The arms of a CASE are a list too.
                Keyword::WHEN | Keyword::THEN => {}
                _ => level.item_tokens += 1,
            },
            _ => level.item_tokens += 1,
        }
    }
    Some(outer.iter().map(close).sum::<usize>() + close(&level) + relations * RELATION_DEPTH)
}

pub fn check_size(plan: &LogicalPlan) -> datafusion::common::Result<()> {
    let mut operators = 0;
    let counted = plan.apply_with_subqueries(|_| {
        operators += 1;
        Ok(if operators > MOST_OPERATORS { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    })?;
    match counted {
        TreeNodeRecursion::Stop => Err(too_large()),
        _ => Ok(()),
    }
}

pub fn too_large() -> DataFusionError {
    let message = "the statement reads too many relations, counting each use of a WITH query: split it up";
    DataFusionError::External(Box::new(Code::TooComplex.error(message)))
}
