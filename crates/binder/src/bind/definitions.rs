//! Views and defaults, from the text that the catalog has. Its names mean what they did when it was stored.

use std::mem::take;
use std::sync::Arc;

use crate::parse::{with_asof_as_a_name, with_expression, with_statement};
use berth_sql::optimise::Optimiser;
use berth_types::{
    Code, Column, Error, PlainSource, PlainView, Result, SeenColumn, StoredSql, Table, TableState, View,
    ViewSource,
};
use datafusion::logical_expr::Volatility;
use datafusion::sql::sqlparser::ast;
use serde::{Deserialize, Serialize};

use super::expr::{Bound, Unknown};
use super::{Binder, Draft, Environment, OpenView, Place, Statement};
use crate::tree::{Expr, Kind, Query};
use crate::types::{Base, Context, Type};

/// Also what ends a circle of views, which two CREATE OR REPLACE at once can make.
const DEPTH_MAX: usize = 64;
/// As for the relations of a statement's own text.
const OPENED_MAX: usize = 1000;

/// An expression that is kept as text and put into other statements. So it must mean the same in all of them, and read
/// nothing with their callers' rights.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standalone {
    Default,
    /// Of EXECUTE.
    Argument,
}

/// The query of a new view. `replaced` is the view whose columns it must begin with.
pub fn new_view(
    statement: &ast::Statement,
    replaced: Option<&Table>,
    environment: &Environment,
) -> Result<Statement> {
    let mut binder = Binder::new(environment);
    binder.stored = Some(StoredSql::Resolved);
    let mut query = binder.query(as_query(statement)?)?;
    if !binder.parameters.is_empty() {
        return Err(Code::Unsupported.error("a view cannot have parameters"));
    }
    if let Some(replaced) = replaced {
        query = binder.in_place_of(query, replaced)?;
    }
    Ok(binder.finish(query, None))
}

/// That of a plain view which exists. An instant without an offset is read in the environment's zone.
pub fn plain_view(table: &Table, view: &PlainView, environment: &Environment) -> Result<Query> {
    in_own_zone(environment).view_query(table, view)
}

/// That of a materialized view, which gives `columns` if they are known. Its tables have no rows.
pub fn materialized_view(
    statement: &ast::Statement,
    view: &View,
    columns: &[Column],
    environment: &Environment,
) -> Result<Statement> {
    let source = |binding: berth_types::Binding| {
        let table = environment.tables.get(&binding.key).map(|state| &*state.table);
        let seen = |(position, column): (usize, &Column)| SeenColumn {
            position,
            name: column.name.clone(),
            read_as: None,
        };
        PlainSource {
            columns: table.into_iter().flat_map(Table::visible_columns).map(seen).collect(),
            binding,
        }
    };
    let mut binder = in_own_zone(environment);
    binder.earlier.is_materialized = true;
    let sources = view.bindings().into_iter().map(source).collect();
    let query = binder.stored_query(statement, StoredSql::of(&view.sql).0, sources, columns)?;
    Ok(binder.finish(query, None))
}

/// Calls `work` with the environment that a materialized view was created in. Any column may be NULL by now.
pub fn as_created<T>(
    view: &View,
    tables: &berth_sql::Tables,
    work: impl FnOnce(ast::Statement, &Environment) -> Result<T>,
) -> Result<T> {
    let as_it_was = |ViewSource { mut table, .. }| {
        table.columns.iter_mut().for_each(|column| column.nullable = true);
        (table.name.clone(), Arc::new(TableState::empty(Arc::new(table))))
    };
    let sources = view.with_present_types(|key| Some(&*tables.get(key)?.table)).sources;
    let tables = sources.into_iter().map(as_it_was).collect();
    let zone = berth_sql::literals::Zone::of_session(&view.time_zone)?;
    with_statement(&view.sql, |statement| work(statement, &Environment { zone, ..Environment::new(&tables) }))
}

/// The value of a column's default, which its type can be given by assignment. `form` is how to read its text.
pub fn default(column: &Column, form: StoredSql, environment: &Environment) -> Result<Expr> {
    in_own_zone(environment).default_as(column, form)
}

/// For an environment whose zone is the definition's, and not a reader's.
fn in_own_zone<'a>(environment: &'a Environment<'a>) -> Binder<'a> {
    let mut binder = Binder::new(environment);
    binder.earlier.zone = environment.zone.clone();
    binder
}

/// Fails unless `sql` can stand in that place. Says whether it is volatile.
pub fn check_standalone(sql: &str, place: Standalone) -> Result<bool> {
    let is_volatile = |part: &Expr| matches!(part.kind, Kind::Call(function, _) if function.volatility == Volatility::Volatile);
    let tables = berth_sql::Tables::new();
    let environment =
        Environment { has_stored_text: place == Standalone::Default, ..Environment::new(&tables) };
    let value = Binder::new(&environment).standalone(sql, place)?;
    Ok(matches!(value, Bound::Typed(value) if value.any(&is_volatile)))
}

impl Binder<'_> {
    pub(super) fn view_query(&mut self, table: &Table, view: &PlainView) -> Result<Query> {
        self.views_opened += 1;
        if self.open_views.len() == DEPTH_MAX || self.views_opened > OPENED_MAX {
            let message =
                format!("view \"{}\" is read through too many others, or through itself", table.name);
            return Err(Code::TooComplex.error(message));
        }
        let (form, sources) = (StoredSql::of(&view.sql).0, view.sources.clone());
        let outer = self.rights.through.replace(table.id);
        let environment = self.environment;
        let optimiser = || Optimiser::new(&environment.zone, environment.times);
        let mut bind = |sql: &str| {
            with_statement(sql, |statement| {
                self.stored_query(&statement, form, sources.clone(), &table.columns)
            })
        };
        let mut query = bind(&view.sql);
        // 0.1.0 took `asof` for an alias. Its text can be told from that of 0.2.0 only if it is no sound ASOF JOIN.
        if form == StoredSql::Written
            && let Some(sql) = with_asof_as_a_name(&view.sql).ok().filter(|sql| *sql != view.sql)
            && !query
                .as_ref()
                .is_ok_and(|query| crate::lower::lower(query, &[], usize::MAX, &optimiser()).is_ok())
        {
            query = bind(&sql).or(query);
        }
        self.rights.through = outer;
        query
    }

    /// Runs `work` for a stored text, which sees its `sources` and nothing of the statement around it.
    pub(super) fn in_definition<T>(
        &mut self,
        sources: Vec<PlainSource>,
        form: StoredSql,
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.open_views.push(OpenView { sources });
        let outer = (take(&mut self.scopes), take(&mut self.with_queries), self.stored.replace(form));
        let outcome = work(self);
        (self.scopes, self.with_queries, self.stored) = outer;
        self.open_views.pop();
        outcome
    }

    fn stored_query(
        &mut self,
        statement: &ast::Statement,
        form: StoredSql,
        sources: Vec<PlainSource>,
        columns: &[Column],
    ) -> Result<Query> {
        let lists = |query: &Query, actual: Type, listed: Type| {
            let mut outputs = query.columns.iter().zip(columns);
            outputs.any(|(output, column)| output.of.is(actual) && Type::of_column(column).is(listed))
        };
        self.in_definition(sources, form, |binder| {
            let query = binder.by_its_age(|binder| binder.query(as_query(statement)?), lists)?;
            if form == StoredSql::Written { binder.as_listed(query, columns) } else { Ok(query) }
        })
    }

    /// Binds a text. An earlier build's is bound again if its dates were local times, as it may show itself.
    /// `lists` is better evidence: it says whether an output of one type is listed in the catalog with another.
    pub(super) fn by_its_age<T>(
        &mut self,
        bind: impl Fn(&mut Self) -> Result<T>,
        lists: impl Fn(&T, Type, Type) -> bool,
    ) -> Result<T> {
        let outer = (take(&mut self.earlier.has_local_dates), take(&mut self.earlier.signs));
        let mut bound = bind(self);
        if self.is_earlier()
            && bound.as_ref().is_ok_and(|it| {
                self.earlier.signs.show_local_dates() || lists(it, Type::TIMESTAMPTZ, Type::TIMESTAMP)
            })
        {
            self.earlier.has_local_dates = true;
            let local = bind(self);
            if !local.as_ref().is_ok_and(|it| lists(it, Type::TIMESTAMP, Type::TIMESTAMPTZ)) {
                bound = local;
            }
        }
        (self.earlier.has_local_dates, self.earlier.signs) = outer;
        bound
    }

    /// Casts the outputs whose types are not those of the columns that the catalog lists.
    fn as_listed(&mut self, query: Query, columns: &[Column]) -> Result<Query> {
        let mut values = Vec::from_iter(query.columns.iter().map(|output| output.value()));
        for (value, column) in values.iter_mut().zip(columns) {
            let listed = Type { dimensions: value.of.dimensions, ..Type::of_column(column).unmodified() };
            if !passes_for(value.of, listed) && value.of.casts_to(listed, Context::Explicit) {
                *value = self.coerce(value.clone().into(), listed, Context::Explicit)?;
            }
        }
        Ok(self.retyped(Draft::of(query), values))
    }

    /// A view that an earlier build has typed can be replaced by its own text, and keeps those types.
    fn in_place_of(&mut self, query: Query, replaced: &Table) -> Result<Query> {
        let is_earlier = replaced.view_sql().is_some_and(|sql| StoredSql::of(sql).0 != StoredSql::Resolved);
        let mut has_date_as_instant = false;
        query.each_expr(&mut |part| {
            has_date_as_instant |= part.of == Type::TIMESTAMPTZ
                && matches!(&part.kind, Kind::Cast(date, _) if date.of == Type::DATE);
        });
        let keeps_type = |(output, column): (&crate::tree::Column, &Column)| {
            let (new, old) = (output.of, Type::of_column(column));
            let was_typed_so = match (new.base, old.base) {
                (Base::Int2 | Base::Int4, Base::Int4 | Base::Int8) => true,
                (
                    Base::Numeric | Base::Float4 | Base::Float8,
                    Base::Numeric | Base::Float4 | Base::Float8,
                ) => true,
                (Base::Timestamptz, Base::Timestamp) => has_date_as_instant,
                _ => passes_for(new, old),
            };
            new.form() == old.form() || is_earlier && new.is_array() == old.is_array() && was_typed_so
        };
        if query.columns.len() < replaced.columns.len()
            || !query.columns.iter().zip(&replaced.columns).all(keeps_type)
        {
            return Err(Code::InvalidDefinition
                .error("cannot drop, rename or change the columns of a view by replacing it"));
        }
        self.as_listed(query, &replaced.columns)
    }

    /// A materialized view that an earlier build has typed, with the types that its query has now.
    pub(super) fn with_present_types(&self, state: Arc<TableState>) -> Arc<TableState> {
        let Some(view) =
            state.table.view.as_ref().filter(|view| StoredSql::of(&view.sql).0 != StoredSql::Resolved)
        else {
            return state;
        };
        let outputs = as_created(view, self.environment.tables, |statement, environment| {
            Ok(materialized_view(&statement, view, &state.table.columns, environment)?.query.columns)
        });
        let mut table = Table::clone(&state.table);
        // Whatever is wrong with the view is reported when it is planned.
        for (column, output) in table.columns.iter_mut().zip(outputs.unwrap_or_default()) {
            let is_as_listed =
                output.of.base == Base::Numeric && Type::of_column(column).base == Base::Numeric;
            if let Some(now) = output.of.column(&column.name).filter(|_| !is_as_listed) {
                *column = now;
            }
        }
        Arc::new(TableState { table: Arc::new(table), ..TableState::clone(&state) })
    }

    /// It is checked at each use, since the catalog may be older than the check.
    pub(super) fn stored_default(&mut self, column: &Column) -> Result<Expr> {
        self.default_as(column, StoredSql::of(column.default.as_deref().unwrap_or_default()).0)
    }

    fn default_as(&mut self, column: &Column, form: StoredSql) -> Result<Expr> {
        let (outer, to) = (self.stored.replace(form), Type::of_column(column).unmodified());
        let value = match &column.default {
            Some(sql) => {
                self.by_its_age(|binder| binder.standalone(sql, Standalone::Default), |_, _, _| false)?
            }
            None => Bound::Unknown(Unknown::Null),
        };
        let value = match value {
            Bound::Typed(value) if value.of.casts_to(to, Context::Assignment) => value,
            other if form == StoredSql::Written => self.coerce(other, to, Context::Explicit)?,
            other => self.assign(other, to, &column.name)?,
        };
        self.stored = outer;
        Ok(value)
    }

    fn standalone(&mut self, sql: &str, place: Standalone) -> Result<Bound> {
        let name = if place == Standalone::Default { "a DEFAULT" } else { "an argument of EXECUTE" };
        let place = Place { has_references: false, ..Place::plain(name) };
        with_expression(sql, |value| self.at(place, |binder| binder.expr(&value)))
    }
}

/// Whether an earlier build would list a value of type `actual` as `listed`, and yet give it as it is.
fn passes_for(actual: Type, listed: Type) -> bool {
    let (actual, listed) = (actual.item(), listed.item());
    actual.base == listed.base
        || actual.is_text() && listed.is_text()
        || actual.base == Base::Numeric && (listed.is_integer() || listed.base == Base::Float8)
}

fn as_query(statement: &ast::Statement) -> Result<&ast::Query> {
    use ast::SetExpr::{Delete, Insert, Merge, Update};
    match statement {
        ast::Statement::Query(query)
            if !matches!(*query.body, Insert(_) | Update(_) | Delete(_) | Merge(_)) =>
        {
            Ok(query)
        }
        _ => Err(not_a_query()),
    }
}

fn not_a_query() -> Error {
    Code::Unsupported.error("a view must be a query that changes and locks no rows")
}
