//! Parsing, with a bound on how deep a statement's trees can be and enough stack for that depth.
//!
//! The parser's own limit counts brackets only: `1 + 1 + ...` and `UNION` chains are read in a loop into a
//! tree as deep as they are long, and merely dropping that overflows the stack. So tokens are counted first.

use std::collections::{HashMap, VecDeque};
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use berth_types::{Code, Error, Result};
use datafusion::sql::parser::{self, DFParserBuilder};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, GroupByExpr, ObjectName, Query, Select, SelectItem, SetExpr, Statement, Visitor,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::dialect::{OutOfSteps, Postgres};
use super::screen;
use crate::ast::{folded, query, whole};
use crate::walk::Walk;
use berth_sql::error;

/// About 1,500 terms joined by OR, or 1,000 arms of a union.
const DEPTH_MAX: usize = 5000;
const BRACKETS_MAX: usize = 120;
/// For the parser, which also runs outside a planner's budget, to tell which tables a query reads.
const STEPS_PER_TOKEN: usize = 100;
const STEPS_MIN: usize = 200_000;
/// Apart from AND and OR. Typing a chain of additions takes time by the cube of its length.
const EXPRESSION_DEPTH_MAX: usize = 128;
/// A relation adds several levels to a plan, wherever in the text it stands.
const RELATION_DEPTH: usize = 4;
/// More than it needs of the stack, as 400 joins already take seconds to bind.
const JOIN_DEPTH: usize = 12;
const STACK_BYTES_PER_LEVEL: usize = 8 << 10;
const STACK_BYTES_MIN: usize = 256 << 10;
/// Common table expressions are copied to each use, which can double a plan with each line of SQL.
const RELATIONS_MAX: usize = 1000;
/// As in PostgreSQL. It is a CUBE of 12 keys.
const GROUPING_SETS_MAX: usize = 4096;

/// Parses one statement and calls `work` with it. What `work` returns must not be deep.
pub fn with_statement<T>(sql: &str, work: impl FnOnce(Statement) -> Result<T>) -> Result<T> {
    let tokens = tokenise(sql)?;
    let depth = depth(&tokens).filter(|depth| *depth <= DEPTH_MAX).ok_or_else(too_deep)?;
    let stack_bytes = STACK_BYTES_MIN + depth * STACK_BYTES_PER_LEVEL;
    stacker::maybe_grow(stack_bytes, stack_bytes, || {
        let mut statements = parse(tokens).map_err(|cause| super::grammar::unless_valid(sql, cause))?;
        match (statements.pop_front(), statements.is_empty()) {
            (Some(parser::Statement::Statement(statement)), true) => {
                check_shape(&statement).and_then(|()| berth_sql::bounds::meter::folding(|| work(*statement)))
            }
            // DataFusion's parser has statements of its own.
            (Some(other), true) => {
                let text = other.to_string();
                let word = text.split_whitespace().next().unwrap_or_default();
                Err(Code::Unsupported.error(format!("not supported: {word}")))
            }
            _ => Err(Code::Syntax.error("expected exactly one statement")),
        }
    })
}

/// The same for text that must be one expression, and nothing more.
pub fn with_expression<T>(sql: &str, work: impl FnOnce(Expr) -> Result<T>) -> Result<T> {
    with_statement(&format!("SELECT {sql}"), |statement| {
        if let Statement::Query(mut given) = statement
            && let SetExpr::Select(select) = given.body.as_mut()
            && let [SelectItem::UnnamedExpr(value)] = &mut select.projection[..]
            && let value = std::mem::replace(value, whole(1))
            && given == query("SELECT 1")
        {
            return work(value);
        }
        Err(Code::Syntax.error("syntax error: expected one expression"))
    })
}

pub(super) fn raw_tokens(sql: &str) -> Result<Vec<TokenWithSpan>> {
    super::strings::tokens(sql)
}

fn tokenise(sql: &str) -> Result<Vec<TokenWithSpan>> {
    let tokens = raw_tokens(sql)?;
    screen::check(sql, &tokens)?;
    let mut tokens = super::tokens::repaired(tokens);
    tokens.iter_mut().for_each(|each| screen::keep_from_names(&mut each.token));
    Ok(tokens)
}

fn parse(tokens: Vec<TokenWithSpan>) -> Result<VecDeque<parser::Statement>> {
    let words = tokens.iter().filter(|token| !matches!(token.token, Token::Whitespace(_))).count();
    let dialect = Postgres::with_steps(STEPS_MIN + STEPS_PER_TOKEN * words);
    // The parser must not reach its own limit: it would back up, and report a syntax error.
    let parser = DFParserBuilder::new(tokens).with_dialect(&dialect).with_recursion_limit(2 * DEPTH_MAX);
    match catch_unwind(AssertUnwindSafe(|| parser.build()?.parse_statements())) {
        Ok(statements) => statements.map_err(error),
        Err(cause) if cause.is::<OutOfSteps>() => Err(too_deep()),
        Err(panic) => resume_unwind(panic),
    }
}

fn too_deep() -> Error {
    Code::TooComplex.error("the statement is nested too deeply: shorten its longest expression or chain")
}

/// Refuses what the binder would take too long over.
fn check_shape(statement: &Statement) -> Result<()> {
    statement.walk(&mut Shape::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Shape {
    expression_depth: usize,
    /// Those read so far, with WITH queries written out.
    relations: usize,
    /// That count at the start of each open query.
    starts: Vec<usize>,
    with_names: HashMap<*const Query, String>,
    with_sizes: HashMap<String, usize>,
}

fn levels(expr: &Expr) -> usize {
    usize::from(!matches!(expr, Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. }))
}

impl Visitor for Shape {
    type Break = Error;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        // The parser takes any tokens for the name in `OPERATOR()`. Those of PostgreSQL's own are plain operators by now.
        if let Expr::BinaryOp { op: op @ BinaryOperator::PGCustomBinaryOperator(_), .. } = expr {
            return ControlFlow::Break(Code::Unsupported.error(format!("not supported: {op}")));
        }
        self.expression_depth += levels(expr);
        if self.expression_depth > EXPRESSION_DEPTH_MAX {
            ControlFlow::Break(too_deep())
        } else {
            ControlFlow::Continue(())
        }
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        self.expression_depth -= levels(expr);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        match &select.group_by {
            GroupByExpr::Expressions(keys, _) if set_count(keys) > GROUPING_SETS_MAX => {
                let message = format!("a GROUP BY may make {GROUPING_SETS_MAX} grouping sets at most");
                ControlFlow::Break(Code::TooComplex.error(message))
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        for with in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.with_names.insert(with.query.as_ref(), folded(&with.alias.name));
        }
        self.starts.push(self.relations);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        if let (Some(start), Some(name)) =
            (self.starts.pop(), self.with_names.remove(&std::ptr::from_ref(query)))
        {
            let size = self.with_sizes.entry(name).or_default();
            *size = (*size).max(self.relations - start);
            self.relations = start;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<Error> {
        let name = name.0.last().and_then(|part| part.as_ident()).map(folded);
        self.relations += 1 + name.and_then(|name| self.with_sizes.get(&name)).unwrap_or(&0);
        if self.relations > RELATIONS_MAX {
            ControlFlow::Break(too_large())
        } else {
            ControlFlow::Continue(())
        }
    }
}

/// No tree that is built from these tokens is deeper. `None` if there are too many open brackets.
fn depth(tokens: &[TokenWithSpan]) -> Option<usize> {
    /// What is between two brackets: a list of items.
    #[derive(Default)]
    struct Level {
        deepest_item: usize,
        item_tokens: usize,
        item_brackets: usize,
        is_in_from: bool,
    }
    let close = |level: &Level| level.deepest_item.max(level.item_tokens + level.item_brackets);
    let mut outer = Vec::new();
    let mut level = Level::default();
    let mut relations = 0;
    for token in tokens {
        match &token.token {
            Token::Whitespace(_) | Token::Number(..) | Token::SingleQuotedString(_) | Token::Period => {}
            Token::LParen | Token::LBracket | Token::LBrace if outer.len() == BRACKETS_MAX => return None,
            Token::LParen | Token::LBracket | Token::LBrace => outer.push(std::mem::take(&mut level)),
            Token::RParen | Token::RBracket | Token::RBrace if !outer.is_empty() => {
                let inside = close(&level);
                level = outer.pop()?;
                level.item_tokens += 1;
                level.item_brackets = level.item_brackets.max(inside);
            }
            Token::Comma => {
                relations += if level.is_in_from { JOIN_DEPTH } else { 0 };
                level =
                    Level { deepest_item: close(&level), is_in_from: level.is_in_from, ..Level::default() };
            }
            Token::Word(word) => match word.keyword {
                Keyword::SELECT => (relations, level.is_in_from) = (relations + RELATION_DEPTH, false),
                Keyword::VALUES | Keyword::TABLE => relations += RELATION_DEPTH,
                Keyword::JOIN => relations += JOIN_DEPTH,
                Keyword::BY => level.is_in_from = false,
                Keyword::FROM => (level.item_tokens, level.is_in_from) = (level.item_tokens + 1, true),
                // The arms of a CASE are a list too.
                Keyword::WHEN | Keyword::THEN => {}
                _ => level.item_tokens += 1,
            },
            _ => level.item_tokens += 1,
        }
    }
    Some(outer.iter().map(close).sum::<usize>() + close(&level) + relations)
}

fn too_large() -> Error {
    Code::TooComplex
        .error("the statement reads too many relations, counting each use of a WITH query: split it up")
}

/// How many grouping sets these keys make.
fn set_count(keys: &[Expr]) -> usize {
    let of_key = |key: &Expr| match key {
        Expr::Rollup(parts) => parts.len() + 1,
        Expr::Cube(parts) => 2usize.saturating_pow(parts.len() as u32),
        Expr::GroupingSets(sets) => sets.iter().map(|set| set_count(set)).fold(0, usize::saturating_add),
        Expr::Tuple(keys) => set_count(keys),
        _ => 1,
    };
    keys.iter().map(of_key).fold(1, usize::saturating_mul)
}
