//! Queries and their clauses.

use std::collections::HashSet;

use berth_sql::functions::text::quoting::identifier;
use berth_types::{Error, Name, Result};

use super::expr::direction;
use super::{Printer, free_name, leading, name_of};
use crate::tree::{
    Body, Column, Distinct, Expr, FromItem, Grouping, JoinKind, Kind, Lot, Query, Relation, Select,
    SetOperator, Source, With,
};

impl Printer {
    /// With its brackets.
    pub(super) fn subquery(&mut self, query: &Query) -> Result<String> {
        Ok(format!("({})", self.query(query, &[])?))
    }

    /// Its outputs are given `names`, unless there are none.
    pub(super) fn query(&mut self, query: &Query, names: &[String]) -> Result<String> {
        self.depth += 1;
        let clauses = self.clauses(query, names)?.join(&self.new_line());
        self.depth -= 1;
        Ok(clauses)
    }

    fn clauses(&mut self, query: &Query, names: &[String]) -> Result<Vec<String>> {
        let mut clauses = Vec::new();
        if !query.with.is_empty() {
            let recursive = if query.with.iter().any(|with| with.is_recursive) { "RECURSIVE " } else { "" };
            clauses.push(format!("WITH {recursive}{}", self.list(&query.with, Self::with)?));
        }
        let own_names = if names.is_empty() { different_names(&query.columns) } else { names.to_vec() };
        match &query.body {
            Body::Select(select) => clauses.extend(self.select(select, &query.columns, names)?),
            Body::Values(rows) => {
                let rows =
                    self.list(rows, |printer, row| Ok(format!("({})", printer.list(row, Self::expr)?)))?;
                clauses.push(
                    match own_names.iter().zip(1..).all(|(name, number)| *name == format!("column{number}")) {
                        true => format!("VALUES {rows}"),
                        false => {
                            let outputs =
                                Vec::from_iter(own_names.iter().map(|name| leading(name))).join(", ");
                            format!("SELECT {outputs} FROM (VALUES {rows}) AS \"values\" ({outputs})")
                        }
                    },
                );
            }
            Body::SetOperation { operator, keeps_duplicates, inputs } => {
                for (position, input) in inputs.iter().enumerate() {
                    clauses
                        .extend((position > 0).then(|| {
                            operator.sql().to_owned() + if *keeps_duplicates { " ALL" } else { "" }
                        }));
                    let own = self.clauses(input, if position == 0 { &own_names } else { &[] })?;
                    match stands_bare(input, *operator, position) {
                        true => clauses.extend(own),
                        false => clauses.push(format!("({})", own.join(&self.new_line()))),
                    }
                }
            }
        }
        if !matches!(query.body, Body::Select(_)) {
            let outputs = query.columns.iter().zip(own_names);
            self.columns.extend(outputs.map(|(column, name)| (column.id, (String::new(), name))));
        }
        if !query.order.is_empty() {
            let keys = self.list(&query.order, |printer, key| {
                Ok(printer.key(&key.value, &query.columns)? + direction(key))
            })?;
            clauses.push(format!("ORDER BY {keys}"));
        }
        let [limit, offset] =
            [&query.limit, &query.offset].map(|count| count.as_ref().map(|it| self.count(it)).transpose());
        let (limit, offset) = (limit?, offset?.map(|count| format!("OFFSET {count}")));
        match query.with_ties {
            true => clauses.extend(
                offset.into_iter().chain(limit.map(|count| format!("FETCH FIRST {count} ROWS WITH TIES"))),
            ),
            false => clauses.extend(limit.map(|count| format!("LIMIT {count}")).into_iter().chain(offset)),
        }
        Ok(clauses)
    }

    fn with(&mut self, with: &With) -> Result<String> {
        let new = || (free_name(&with.name, &mut self.taken), different_names(&with.query.columns));
        let (name, columns) = self.with_queries.entry(with.id).or_insert_with(new).clone();
        Ok(format!("{} AS ({})", leading(&name), self.query(&with.query, &columns)?))
    }

    fn select(&mut self, select: &Select, columns: &[Column], names: &[String]) -> Result<Vec<String>> {
        let from = select.from.as_ref().map(|from| self.item(from)).transpose()?;
        let mut words = vec!["SELECT".to_owned()];
        match &select.distinct {
            None => {}
            Some(Distinct::Rows) => words.push("DISTINCT".to_owned()),
            Some(Distinct::On(keys)) => words.push(format!(
                "DISTINCT ON ({})",
                self.list(keys, |printer, key| printer.key(key, columns))?
            )),
        }
        words.push(self.list(select.values.iter().enumerate(), |printer, (position, value)| {
            let own = if let Kind::Column(id) = value.kind { printer.columns.get(&id) } else { None };
            let name = names.get(position).filter(|name| own.is_none_or(|(_, own)| own != *name));
            Ok(printer.expr(value)? + &name.map_or(String::new(), |name| format!(" AS {}", identifier(name))))
        })?);
        let mut clauses = vec![words.join(" ")];
        clauses.extend(from.map(|from| format!("FROM {from}")));
        clauses.extend(self.condition("WHERE", &select.filter)?);
        clauses.extend(select.grouping.as_ref().map(|it| self.group_by(it, select)).transpose()?.flatten());
        clauses.extend(self.condition("HAVING", &select.having)?);
        clauses.extend(self.condition("QUALIFY", &select.qualify)?);
        Ok(clauses)
    }

    fn condition(&mut self, word: &str, condition: &Option<Expr>) -> Result<Option<String>> {
        condition.as_ref().map(|condition| Ok(format!("{word} {}", self.expr(condition)?))).transpose()
    }

    fn group_by(&mut self, Grouping { keys, sets }: &Grouping, select: &Select) -> Result<Option<String>> {
        let key = |key: &Expr| match select.values.iter().position(|value| value == key) {
            Some(position) if !matches!(key.kind, Kind::Column(_)) => Ok((position + 1).to_string()),
            _ => self.key(key, &[]),
        };
        let keys = keys.iter().map(key).collect::<Result<Vec<_>>>()?;
        let aggregates = |value: &Expr| value.any(&|part| matches!(part.kind, Kind::Aggregate(_)));
        Ok(match sets {
            None if keys.is_empty() => {
                (!select.values.iter().any(aggregates)).then(|| "GROUP BY ()".to_owned())
            }
            None => Some(format!("GROUP BY {}", keys.join(", "))),
            Some(sets) => {
                let set = |set: &Vec<usize>| {
                    format!("({})", Vec::from_iter(set.iter().map(|at| &*keys[*at])).join(", "))
                };
                Some(format!("GROUP BY GROUPING SETS ({})", Vec::from_iter(sets.iter().map(set)).join(", ")))
            }
        })
    }

    /// One of ORDER BY, DISTINCT ON or GROUP BY, where a bare number is the position of an output.
    fn key(&mut self, key: &Expr, outputs: &[Column]) -> Result<String> {
        match &key.kind {
            Kind::Column(id) if let Some(position) = outputs.iter().position(|output| output.id == *id) => {
                Ok((position + 1).to_string())
            }
            Kind::Constant(_) => Ok(format!("{}::{}", self.expr(key)?, key.of.sql())),
            _ => self.expr(key),
        }
    }

    fn item(&mut self, item: &FromItem) -> Result<String> {
        let join = match item {
            FromItem::Relation(relation) => return self.relation(relation),
            FromItem::Join(join) => join,
        };
        let (left, mut right) = (self.item(&join.left)?, self.item(&join.right)?);
        if matches!(join.right, FromItem::Join(_)) {
            right = format!("({right})");
        }
        let kind = match join.kind {
            JoinKind::Inner if join.on.is_none() => "CROSS JOIN",
            JoinKind::Inner => "JOIN",
            JoinKind::Left => "LEFT JOIN",
            JoinKind::Right => "RIGHT JOIN",
            JoinKind::Full => "FULL JOIN",
            JoinKind::LeftSemi => "LEFT SEMI JOIN",
            JoinKind::LeftAnti => "LEFT ANTI JOIN",
            JoinKind::AsOf => "ASOF JOIN",
            JoinKind::LeftAsOf => "ASOF LEFT JOIN",
        };
        let on = self.condition(" ON", &join.on)?.unwrap_or_default();
        Ok(format!("{left}{}{kind} {right}{on}", self.new_line()))
    }

    pub(super) fn relation(&mut self, relation: &Relation) -> Result<String> {
        let mut shown = Vec::from_iter(relation.columns.iter().map(|column| column.id));
        let mut names = different_names(&relation.columns);
        let mut listed = names.len();
        // What it is called without an alias, and whether its columns need to be listed.
        let (text, own_name, lists_columns) = match &relation.source {
            Source::Table(state) | Source::Restricted(state, _) | Source::View(state, _) => {
                let (table, Name { schema, table: name }) = (&state.0.table, name_of(&state.0.table));
                shown = table.visible_columns().map(|(position, _)| relation.columns[position].id).collect();
                let own = Vec::from_iter(table.visible_columns().map(|(_, column)| column.name.clone()));
                let is_distinct = |names: &&Vec<String>| HashSet::<_>::from_iter(*names).len() == names.len();
                names = self.whole_rows.get(&shown).filter(is_distinct).unwrap_or(&own).clone();
                listed =
                    own.iter().zip(&names).rposition(|(own, name)| own != name).map_or(0, |last| last + 1);
                let text = format!("{}.{}", leading(&schema.unwrap_or_default()), identifier(&name));
                (text, (listed == 0).then_some(name), listed > 0)
            }
            Source::With(id) => {
                let (name, columns) = self.with_queries[id].clone();
                names = columns;
                (leading(&name), Some(name), false)
            }
            Source::Query(query) => {
                let (lateral, is_values) = (
                    if relation.is_lateral { "LATERAL " } else { "" },
                    matches!(query.body, Body::Values(_)),
                );
                (
                    format!("{lateral}({})", self.query(query, if is_values { &[] } else { &names })?),
                    None,
                    is_values,
                )
            }
            Source::Functions { calls, has_ordinality } => {
                // Only `unnest` has several calls.
                let call = match &calls[..] {
                    [only] => self.expr(only)?,
                    _ => {
                        self.call("unnest", &Vec::from_iter(calls.iter().flat_map(Expr::children).cloned()))?
                    }
                };
                (call + if *has_ordinality { " WITH ORDINALITY" } else { "" }, None, true)
            }
            Source::Given(_) => {
                return Err(Error::internal("a system table or a fragment cannot be printed"));
            }
        };
        // The copies of a subquery must be printed alike.
        let alias = match relation.columns.first().and_then(|first| self.columns.get(&first.id)) {
            Some((alias, _)) => alias.clone(),
            None if let (Source::With(_), Some(name)) = (&relation.source, &own_name)
                && *name == relation.alias
                && !self.relations.contains_key(name) =>
            {
                name.clone()
            }
            None => free_name(&relation.alias, &mut self.taken),
        };
        let list = Vec::from_iter(names[..listed].iter().map(|name| identifier(name))).join(", ");
        self.columns.extend(shown.iter().zip(names).map(|(id, name)| (*id, (alias.clone(), name))));
        self.relations.insert(alias.clone(), shown);
        let text = match own_name {
            Some(name) if name == alias => text,
            _ if lists_columns => format!("{text} AS {} ({list})", leading(&alias)),
            _ => format!("{text} AS {}", leading(&alias)),
        };
        let Some(sample) = &relation.sample else { return Ok(text) };
        let text = format!("{text} TABLESAMPLE {} ({})", sample.method, self.count(&sample.percent)?);
        Ok(match &sample.lot {
            Lot::Random(_) => text,
            Lot::Repeatable { written, .. } => format!("{text} REPEATABLE ({written})"),
        })
    }
}

/// Whether an input of a set operation needs no brackets. INTERSECT holds more tightly than the others.
fn stands_bare(input: &Query, outer: SetOperator, position: usize) -> bool {
    let has_clauses =
        !(input.with.is_empty() && input.order.is_empty() && input.limit.is_none() && input.offset.is_none());
    match input.body {
        _ if has_clauses => false,
        Body::SetOperation { operator, .. } => {
            position == 0 && (outer != SetOperator::Intersect || operator == outer)
        }
        _ => true,
    }
}

pub(super) fn different_names(columns: &[Column]) -> Vec<String> {
    let mut taken = HashSet::new();
    columns.iter().map(|column| free_name(&column.name, &mut taken)).collect()
}
