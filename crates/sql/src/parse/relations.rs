//! Puts other names of tables into the text of a query, and keeps the rest as it was written.

use std::ops::ControlFlow;

use berth_types::{Error, Name, Result};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{Ident, Query, TableFactor, Visit, Visitor};
use datafusion::sql::sqlparser::tokenizer::Location;

use super::with_statement;
use crate::ast::folded;
use crate::functions::text::quoting::identifier;

/// `renamed` gives `None` for a name that is to stay.
pub fn with_tables_renamed(sql: &str, renamed: impl Fn(&Name) -> Option<Name>) -> Result<String> {
    let mut tables = Tables::default();
    with_statement(sql, |statement| {
        if let Statement::Statement(statement) = statement {
            let _ = statement.visit(&mut tables);
        }
        Ok(())
    })?;
    tables.found.sort_by_key(|(parts, _)| parts[0].span.start);
    let (mut out, mut copied) = (String::new(), 0);
    for (parts, has_alias) in tables.found {
        let written = Name::of_parts(parts.iter().map(folded).collect())?;
        let Some(now) = renamed(&written) else { continue };
        let place = offset(sql, parts[0].span.start).zip(offset(sql, parts[parts.len() - 1].span.end));
        let (start, end) = place
            .filter(|(start, _)| *start >= copied)
            .ok_or_else(|| Error::internal(format!("{written} has lost its place in a query")))?;
        out += &sql[copied..start];
        out += &Vec::from_iter(now.schema.iter().chain([&now.table]).map(|part| identifier(part))).join(".");
        if now.table != written.table && !has_alias {
            out += &format!(" AS {}", identifier(&written.table));
        }
        copied = end;
    }
    Ok(out + &sql[copied..])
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
                self.found.push((parts, alias.is_some()));
            }
        }
        ControlFlow::Continue(())
    }
}
