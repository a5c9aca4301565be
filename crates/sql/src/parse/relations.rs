//! The text of a view or a default in a dump: other names of its tables, and the rest as it was written.
//!
//! Any role may have written it, and an admin restores it. So no part of it may reach psql as a statement of its own.

use std::ops::ControlFlow;

use berth_types::{Code, Error, Name, Result};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Ident, Query, TableFactor, Visit, Visitor};
use datafusion::sql::sqlparser::tokenizer::{Location, Span, Token};

use super::nesting::raw_tokens;
use super::{screen, with_statement};
use crate::ast::folded;
use crate::functions::text::quoting::identifier;

/// A view's query for a dump, which psql must read as Berth does. `renamed` gives `None` for a name that is to stay.
pub fn for_dump(sql: &str, renamed: impl Fn(&Name) -> Option<Name>) -> Result<String> {
    spaced(&with_tables_renamed(sql, renamed)?)
}

/// The same for a default. One that an earlier build stored may never have been screened.
pub fn default_for_dump(sql: &str) -> Result<String> {
    screen::check(sql, &raw_tokens(sql)?)?;
    spaced(sql)
}

/// The parser takes a string for a table's name, and keeps no place for it. So no dump could give it a schema.
///
/// It also takes `OPERATOR(()`, in which psql would wait for one more bracket. A window that is not used is not bound.
pub fn check_dumpable(statement: &Statement) -> Result<()> {
    let tables = Tables::of(statement);
    if tables.has_unknown_operator {
        return Err(Code::Unsupported.error("this OPERATOR() is not supported"));
    }
    match tables.found.iter().all(|(parts, _)| has_place(parts)) {
        true => Ok(()),
        false => Err(Code::Syntax.error("syntax error: a table's name cannot be a string")),
    }
}

fn has_place(parts: &[Ident]) -> bool {
    parts.iter().all(|part| part.span != Span::empty())
}

/// Parts what psql would read as one: `1e--` has no comment for it, and `:name` is a variable of its own.
fn spaced(sql: &str) -> Result<String> {
    let tokens = raw_tokens(sql)?;
    let words = tokens.iter().map(|each| &each.token).filter(|token| !matches!(token, Token::Whitespace(_)));
    let (mut out, mut copied, mut last) = (String::new(), 0, &Token::EOF);
    for (token, place) in words.zip(screen::places(sql, &tokens)) {
        let is_word =
            sql[place.clone()].starts_with(|it: char| !it.is_ascii_punctuation() || "_'\"".contains(it));
        let sticks = is_word && place.start == copied && matches!(last, Token::Number(..) | Token::Colon);
        out.extend([if sticks { " " } else { "" }, &sql[copied..place.end]]);
        (copied, last) = (place.end, token);
    }
    Ok(out + &sql[copied..])
}

fn with_tables_renamed(sql: &str, renamed: impl Fn(&Name) -> Option<Name>) -> Result<String> {
    let mut tables = with_statement(sql, |statement| Ok(Tables::of(&statement)))?;
    tables.found.retain(|(parts, _)| has_place(parts));
    tables.found.sort_by_key(|(parts, _)| parts[0].span.start);
    let (mut out, mut copied) = (String::new(), 0);
    for (parts, has_alias) in tables.found {
        let written = Name::of_parts(parts.iter().map(folded).collect())?;
        let Some(now) = renamed(&written) else { continue };
        let place = offset(sql, parts[0].span.start).zip(offset(sql, parts[parts.len() - 1].span.end));
        let (start, end) = place
            .filter(|(start, _)| *start >= copied)
            .ok_or_else(|| Error::internal(format!("{written} has lost its place in a query")))?;
        // A name in quotes needed no space around it.
        let gap = |neighbour: Option<char>| if neighbour.is_some_and(is_of_word) { " " } else { "" };
        out.extend([&sql[copied..start], gap(sql[..start].chars().next_back())]);
        out += &Vec::from_iter(now.schema.iter().chain([&now.table]).map(|part| identifier(part))).join(".");
        if now.table != written.table && !has_alias {
            out += &format!(" AS {}", identifier(&written.table));
        }
        out += gap(sql[end..].chars().next());
        copied = end;
    }
    Ok(out + &sql[copied..])
}

fn is_of_word(it: char) -> bool {
    !it.is_ascii() || it.is_ascii_alphanumeric() || "_$\"".contains(it)
}

/// Lines and columns count from one, and columns by characters.
fn offset(sql: &str, Location { line, column }: Location) -> Option<usize> {
    let start: usize = sql.split_inclusive('\n').take((line as usize).checked_sub(1)?).map(str::len).sum();
    Some(
        start
            + sql[start..].chars().take((column as usize).checked_sub(1)?).map(char::len_utf8).sum::<usize>(),
    )
}

#[derive(Default)]
struct Tables {
    /// For each open query, the names of its WITH queries, and how many of those are in sight.
    with_names: Vec<(Vec<String>, usize)>,
    /// The parts of each name, and whether it has an alias.
    found: Vec<(Vec<Ident>, bool)>,
    has_unknown_operator: bool,
}

impl Tables {
    fn of(statement: &Statement) -> Tables {
        let mut tables = Tables::default();
        if let Statement::Statement(statement) = statement {
            let _ = statement.visit(&mut tables);
        }
        tables
    }
}

impl Visitor for Tables {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let with_queries = query.with.iter().flat_map(|with| &with.cte_tables);
        let names: Vec<_> = with_queries.map(|with| folded(&with.alias.name)).collect();
        let in_sight = if query.with.as_ref().is_some_and(|with| with.recursive) { names.len() } else { 0 };
        self.with_names.push((names, in_sight));
        ControlFlow::Continue(())
    }

    /// The WITH queries are the first that are visited inside a query.
    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.with_names.pop();
        self.with_names.last_mut().into_iter().for_each(|(_, in_sight)| *in_sight += 1);
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let Expr::BinaryOp { op, .. }
        | Expr::AnyOp { compare_op: op, .. }
        | Expr::AllOp { compare_op: op, .. } = expr
        {
            self.has_unknown_operator |= matches!(op, BinaryOperator::PGCustomBinaryOperator(_));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, alias, args: None, .. } = factor {
            let parts: Vec<_> = name.0.iter().filter_map(|part| part.as_ident()).cloned().collect();
            let mut in_sight = self.with_names.iter().flat_map(|(names, count)| names.iter().take(*count));
            if parts.len() > 1 || parts.first().is_some_and(|only| in_sight.all(|with| *with != folded(only)))
            {
                self.found.push((parts, alias.is_some()));
            }
        }
        ControlFlow::Continue(())
    }
}
