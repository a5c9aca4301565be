//! The text of a view or a default in a dump: other names of its tables, and the rest [fit for a script](for_script).

use std::ops::ControlFlow;

use berth_types::{Code, Error, Name, Result};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, Expr, Ident, Query, SelectItem, SetExpr, TableFactor, Visitor};
use datafusion::sql::sqlparser::tokenizer::{Location, Span};
use serde::{Deserialize, Serialize};

use super::script::{for_script, quoted};
use super::{with_expression, with_statement};
use crate::ast::folded;
use crate::functions::text::quoting::identifier;
use crate::walk::Walk;

/// The table that a view means by a name.
pub struct Meant<'a> {
    pub name: Name,
    pub columns: Option<&'a FormerColumns>,
}

/// The columns of a table that has changed since a view was made.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FormerColumns {
    /// Each one's name now, unless it was dropped, and its name then.
    pub names: Vec<(Option<String>, String)>,
    /// Whether a name or a `*` in the view might now mean another column. A list of aliases always might.
    pub are_needed: bool,
}

/// A view's query for a dump. `renamed` gives `None` for a name that is to stay. With `columns`, it yields those names.
pub fn for_dump<'a>(
    sql: &str,
    renamed: impl Fn(&Name) -> Option<Meant<'a>>,
    columns: Option<&[&str]>,
) -> Result<String> {
    let text = for_script(&with_tables_renamed(sql, renamed)?)?;
    let unnamed = with_statement(&text, |statement| {
        if let Statement::Statement(inner) = &statement
            && let ast::Statement::Query(query) = &**inner
        {
            return Ok(columns.filter(|columns| !yields(&query.body, columns)));
        }
        Err(Code::Syntax.error("syntax error: expected a query"))
    })?;
    let Some(columns) = unnamed else { return Ok(text) };
    let names = Vec::from_iter(columns.iter().map(|name| quoted(name))).join(", ");
    for_script(&format!("SELECT {names} FROM (\n{text}\n) AS named ({names})"))
}

/// Whether its text alone shows that it has these columns.
fn yields(body: &SetExpr, columns: &[&str]) -> bool {
    let name = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias: name, .. } | SelectItem::UnnamedExpr(Expr::Identifier(name)) => {
            Some(folded(name))
        }
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => parts.last().map(folded),
        _ => None,
    };
    let SetExpr::Select(select) = body else { return false };
    select.projection.iter().map(name).eq(columns.iter().map(|it| Some(it.to_string())))
}

/// The same for a default.
pub fn default_for_dump(sql: &str) -> Result<String> {
    let text = for_script(sql)?;
    with_expression(&text, |_| Ok(()))?;
    Ok(text)
}

/// For a new view, whose query `sql` is `statement`.
///
/// The parser takes a string for a table's name, and keeps no place for it. So no dump could give it a schema.
pub fn check_dumpable(sql: &str, statement: &Statement) -> Result<()> {
    for_script(sql)?;
    match Tables::of(statement).found.iter().all(|(parts, _)| has_place(parts)) {
        true => Ok(()),
        false => Err(Code::Syntax.error("syntax error: a table's name cannot be a string")),
    }
}

fn has_place(parts: &[Ident]) -> bool {
    parts.iter().all(|part| part.span != Span::empty())
}

fn with_tables_renamed<'a>(sql: &str, renamed: impl Fn(&Name) -> Option<Meant<'a>>) -> Result<String> {
    let mut tables = with_statement(sql, |statement| Ok(Tables::of(&statement)))?;
    tables.found.retain(|(parts, _)| has_place(parts));
    tables.found.sort_by_key(|(parts, _)| parts[0].span.start);
    let (mut out, mut copied) = (String::new(), 0);
    for (parts, alias) in tables.found {
        let written = Name::of_parts(parts.iter().map(folded).collect())?;
        let Some(Meant { name: now, columns }) = renamed(&written) else { continue };
        let columns = columns.filter(|it| it.are_needed || alias.is_some_and(|listed| listed > 0));
        let place = offset(sql, parts[0].span.start).zip(offset(sql, parts[parts.len() - 1].span.end));
        let (start, end) = place
            .filter(|(start, _)| *start >= copied)
            .ok_or_else(|| Error::internal(format!("{written} has lost its place in a query")))?;
        // A name in quotes needed no space around it.
        let gap = |neighbour: Option<char>| if neighbour.is_some_and(is_of_word) { " " } else { "" };
        out.extend([&sql[copied..start], gap(sql[..start].chars().next_back())]);
        let name =
            Vec::from_iter(now.schema.iter().chain([&now.table]).map(|part| identifier(part))).join(".");
        let as_then = |(now, then): &(Option<String>, String)| {
            format!("{} AS {}", now.as_deref().map_or("NULL".into(), quoted), quoted(then))
        };
        out += &match columns {
            Some(columns) => {
                format!(
                    "(SELECT {} FROM {name})",
                    Vec::from_iter(columns.names.iter().map(as_then)).join(", ")
                )
            }
            None => name,
        };
        if (now.table != written.table || columns.is_some()) && alias.is_none() {
            out += &format!(" AS {}", identifier(&written.table));
        }
        out += gap(sql[end..].chars().next());
        copied = end;
    }
    Ok(out + &sql[copied..])
}

fn is_of_word(it: char) -> bool {
    !it.is_ascii() || it.is_ascii_alphanumeric() || "_$\"'".contains(it)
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
    /// The parts of each name, and how many columns its alias lists.
    found: Vec<(Vec<Ident>, Option<usize>)>,
}

impl Tables {
    fn of(statement: &Statement) -> Tables {
        let mut tables = Tables::default();
        if let Statement::Statement(statement) = statement {
            let _ = statement.walk(&mut tables);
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

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, alias, args: None, .. } = factor {
            let parts: Vec<_> = name.0.iter().filter_map(|part| part.as_ident()).cloned().collect();
            let mut in_sight = self.with_names.iter().flat_map(|(names, count)| names.iter().take(*count));
            if parts.len() > 1 || parts.first().is_some_and(|only| in_sight.all(|with| *with != folded(only)))
            {
                self.found.push((parts, alias.as_ref().map(|alias| alias.columns.len())));
            }
        }
        ControlFlow::Continue(())
    }
}
