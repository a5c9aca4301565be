//! What names mean at one place in a statement.

use std::sync::Arc;

use berth_types::{Code, Error, PlainView, Result, Table, TableId};
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::sql::sqlparser::ast::{Expr, Ident};

use super::session::SessionValues;
use crate::suffix::NAME_SUFFIX;

pub struct Resolver<'a> {
    pub tables: &'a dyn ContextProvider,
    /// From the outermost query's to the innermost.
    pub scopes: Vec<Scope>,
    /// The binder's names for the relations of all open queries, whether they are in sight or not.
    pub relation_names: Vec<String>,
    pub with_queries: Vec<WithQuery>,
    /// In the whole statement, in scope or not.
    pub with_queries_declared: usize,
    /// Without them, the functions of the session stay calls.
    pub session: Option<&'a SessionValues>,
    /// The plain views whose queries are being resolved, from the outermost.
    pub open_views: Vec<OpenView>,
    /// How many have been opened.
    pub expansions: usize,
    /// Whether the statement is the query of a materialized view that exists.
    pub is_view: bool,
    /// The tables that are relations of the statement itself, and not only of its views.
    pub tables_read: Vec<TableId>,
}

pub struct OpenView {
    pub view: Arc<PlainView>,
    /// The WITH queries before this place are out of its sight.
    pub first_with_query: usize,
}

/// What a FROM clause, or a part of one, brings into sight.
#[derive(Clone, Default)]
pub struct Scope {
    pub relations: Vec<Relation>,
    /// What a bare name can mean, and `*` does.
    pub columns: Vec<Column>,
    /// The binder's names for all columns, with those that a join or an alias hides.
    pub fields: Vec<String>,
}

#[derive(Clone)]
pub struct Relation {
    pub name: String,
    pub columns: Vec<Column>,
    /// A function's, whose name also stands for its one column.
    pub is_scalar: bool,
    /// For a table or a view without an alias, whose columns may be named with its schema.
    pub origin: Option<Origin>,
    /// The places in `columns` of a table's primary key.
    pub primary_key: Vec<usize>,
}

#[derive(Clone)]
pub struct Origin {
    /// The schema that FROM has named it with.
    pub written_schema: Option<String>,
    /// `None` for a fragment of a submitted plan.
    pub table: Option<Arc<Table>>,
}

impl Origin {
    pub fn of(table: &Arc<Table>) -> Origin {
        Origin { written_schema: None, table: Some(table.clone()) }
    }

    /// For two relations of one name.
    pub fn is_same(&self, other: &Origin) -> bool {
        self.table.as_ref().map(|table| table.id) == other.table.as_ref().map(|table| table.id)
    }
}

#[derive(Clone)]
pub struct Column {
    pub name: String,
    /// A `relation.field`, or an expression of those that a join has merged.
    pub value: Expr,
}

/// A column of a query's result.
#[derive(Clone)]
pub struct Output {
    pub name: String,
    /// The binder's name for it.
    pub field: String,
}

pub struct WithQuery {
    pub name: String,
    /// The binder's name for it.
    pub relation: String,
    /// `None` until they are known. Only under RECURSIVE is it in sight before that.
    pub outputs: Option<Vec<Output>>,
    pub is_read: bool,
}

impl<'a> Resolver<'a> {
    pub fn new(tables: &'a dyn ContextProvider, session: &'a SessionValues, is_view: bool) -> Resolver<'a> {
        Resolver {
            tables,
            scopes: Vec::new(),
            relation_names: Vec::new(),
            with_queries: Vec::new(),
            with_queries_declared: 0,
            session: Some(session),
            open_views: Vec::new(),
            expansions: 0,
            is_view,
            tables_read: Vec::new(),
        }
    }

    /// Runs `work` with `scope` as the innermost.
    pub fn within<T>(&mut self, scope: &mut Scope, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.scopes.push(std::mem::take(scope));
        let outcome = work(self);
        *scope = self.scopes.pop().expect("it was pushed above");
        outcome
    }

    /// The binder's name for a new relation. It depends only on the queries around, so that two copies of a
    /// subquery stay equal.
    pub fn name_relation(&mut self, name: &str) -> String {
        let is_taken = self.relation_names.iter().any(|taken| taken == name);
        let name = if is_taken { suffixed(name, self.relation_names.len()) } else { name.to_owned() };
        self.relation_names.push(name.clone());
        name
    }
}

impl Scope {
    /// Adds what stands beside it in a FROM clause.
    pub fn extend(&mut self, other: Scope) -> Result<()> {
        let clash = |a: &Relation, b: &Relation| {
            a.name == b.name && a.origin.as_ref().zip(b.origin.as_ref()).is_none_or(|(a, b)| a.is_same(b))
        };
        if let Some(twice) =
            other.relations.iter().find(|new| self.relations.iter().any(|old| clash(old, new)))
        {
            let message = format!("table name \"{}\" specified more than once", twice.name);
            return Err(Code::DuplicateAlias.error(message));
        }
        self.relations.extend(other.relations);
        self.columns.extend(other.columns);
        self.fields.extend(other.fields);
        Ok(())
    }

    /// Tables of two schemas may have one name.
    pub fn relation(&self, name: &str) -> Result<Option<&Relation>> {
        let mut named = self.relations.iter().filter(|relation| relation.name == name);
        match (named.next(), named.next()) {
            (only, None) => Ok(only),
            _ => Err(Code::DuplicateAlias.error(format!("table reference \"{name}\" is ambiguous"))),
        }
    }
}

/// The one of `columns` that has this name.
pub fn only<'a>(columns: &'a [Column], name: &str) -> Result<Option<&'a Column>> {
    let mut named = columns.iter().filter(|column| column.name == name);
    match (named.next(), named.next()) {
        (only, None) => Ok(only),
        _ => Err(ambiguous(name)),
    }
}

pub fn ambiguous(name: &str) -> Error {
    Code::AmbiguousColumn.error(format!("column reference \"{name}\" is ambiguous"))
}

pub fn unsupported(feature: impl std::fmt::Display) -> Error {
    Code::Unsupported.error(format!("not supported: {feature}"))
}

pub fn suffixed(name: &str, number: usize) -> String {
    format!("{name}{NAME_SUFFIX}{number}")
}

/// The name that the client sees.
pub fn column_name(field: &str) -> &str {
    field.split(NAME_SUFFIX).next().unwrap_or(field)
}

pub fn exact(name: impl Into<String>) -> Ident {
    Ident::with_quote('"', name)
}
