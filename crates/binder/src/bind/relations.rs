//! The things that FROM can name: tables, views, WITH queries and functions.

use std::sync::Arc;

use crate::ast::folded;
use berth_sql::reference::missing_table;
use berth_types::{Binding, Code, Command, Error, Name, RelationKind, Result, TableState};
use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast;

use super::definitions::{as_created, materialized_view};
use super::permissions::{combines_rows, relates_rows};
use super::{Binder, Origin, Place, Scope, rename, unsupported, words};
use crate::functions::Lowering;
use crate::tree::{Column, Expr, Kind, Relation, Same, Source};
use crate::types::Type;

const FUNCTIONS: Place = Place { has_sets: true, ..Place::plain("functions in FROM") };

/// The columns that a view has seen of a table, by position, with their names of that time.
type Seen = Vec<(usize, String)>;

impl Binder<'_> {
    /// A stored text may name any database, as earlier builds took each for this one.
    pub(super) fn qualified(&self, mut parts: Vec<String>) -> Result<Name> {
        if self.is_earlier() && parts.len() == 3 {
            parts.remove(0);
        }
        Name::of_parts(parts)
    }

    pub(super) fn named_relation(
        &mut self,
        name: &ast::ObjectName,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Relation, Scope)> {
        // The parser takes a string wherever it wants a name.
        let string =
            name.0.iter().filter_map(|part| part.as_ident()).find(|word| word.quote_style == Some('\''));
        if let Some(string) = string.filter(|_| !self.is_earlier()) {
            return Err(berth_types::Code::Syntax.error(format!("syntax error at or near \"{string}\"")));
        }
        let written = self.qualified(words(name))?;
        let is_it = |with: &&mut super::WithQuery| written.schema.is_none() && with.name == written.table;
        if let Some(with) = self.with_queries.iter_mut().rfind(is_it) {
            with.reads += 1;
            let too_early = || {
                unsupported(format!(
                    "reading \"{written}\" before the first term of its WITH query has ended"
                ))
            };
            let (id, columns) = (with.id, with.columns.clone().ok_or_else(too_early)?);
            let columns = self.copies(&columns);
            return self.relation_of(Source::With(id), &written.table, columns, alias);
        }
        let given = self.environment.given.filter(|_| self.open_views.is_empty());
        let (table, (relation, mut scope)) = match given.map(|find| find(&written)).transpose()?.flatten() {
            Some(given) => {
                let columns =
                    Vec::from_iter(given.columns.into_iter().map(|(name, of)| self.new_column(name, of)));
                let required = given.source.schema().fields().iter().position(|field| !field.is_nullable());
                let never_null = required.map(|at| columns[at].value());
                let (relation, mut scope) =
                    self.relation_of(Source::Given(Same(given.source)), &written.table, columns, alias)?;
                scope.relations[0].never_null = never_null;
                (None, (relation, scope))
            }
            None => {
                let (state, seen) = self.look_up(&written)?;
                if self.open_views.is_empty() {
                    self.uses.read.push(state.table.id);
                }
                let table = state.table.clone();
                let (mut relation, scope) = self.relation_as_seen(state, &written.table, seen, alias)?;
                let columns = relation.columns.iter().map(|column| column.id).collect();
                self.rights.relations.push((self.rights.through, table.id, columns));
                self.restrict(&mut relation, &[Command::Select])?;
                (Some(table), (relation, scope))
            }
        };
        scope.relations[0].origin =
            alias.is_none().then_some(Origin { written_schema: written.schema, table });
        Ok((relation, scope))
    }

    /// The table that a statement changes. No WITH query hides it, and it is not noted as read.
    pub(super) fn find_table(&mut self, name: &ast::ObjectName) -> Result<Arc<TableState>> {
        let written = self.qualified(words(name))?;
        if self.environment.given.map(|find| find(&written)).transpose()?.flatten().is_some() {
            return Err(unsupported(format!("changing the rows of {written}")));
        }
        Ok(self.look_up(&written)?.0)
    }

    /// Its scope has the visible columns alone.
    pub(super) fn table_relation(
        &mut self,
        state: Arc<TableState>,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Relation, Scope)> {
        let table = state.table.clone();
        let (relation, mut scope) = self.relation_as_seen(state, table.local_name(), None, alias)?;
        scope.relations[0].origin =
            alias.is_none().then_some(Origin { written_schema: None, table: Some(table) });
        Ok((relation, scope))
    }

    /// Inside a view it also gives the columns that the view has seen.
    fn look_up(&mut self, written: &Name) -> Result<(Arc<TableState>, Option<Seen>)> {
        let (tables, path) = (self.environment.tables, &self.environment.search_path);
        let (state, seen) = match self.open_views.last() {
            None => (path.find(written, tables), None),
            Some(open) => {
                let source = open.sources.iter().find(|source| source.binding.written == *written);
                let source =
                    source.ok_or_else(|| Error::internal(format!("a view has not bound {written}")))?;
                let seen = source.columns.iter().map(|seen| (seen.position, seen.name.clone()));
                (tables.get(&source.binding.key), Some(seen.collect()))
            }
        };
        let state = state.ok_or_else(|| {
            missing_table(&match &written.schema {
                Some(schema) => TableReference::partial(&**schema, &*written.table),
                None => TableReference::bare(&*written.table),
            })
        })?;
        let (uses, table) = (&mut self.uses, &state.table);
        if let Err(at) = uses.tables.binary_search_by_key(&table.id, |table| table.id) {
            uses.tables.insert(at, table.clone());
        }
        if seen.is_none() && uses.bindings.iter().all(|binding| binding.written != *written) {
            let tried = path.schemas_for(written).map(|schema| Name::key(schema, &written.table));
            uses.passed_over.extend(tried.take_while(|tried| *tried != table.name));
            uses.bindings.push(Binding { written: written.clone(), key: table.name.clone() });
        }
        Ok((state.clone(), seen))
    }

    fn relation_as_seen(
        &mut self,
        state: Arc<TableState>,
        name: &str,
        seen: Option<Seen>,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Relation, Scope)> {
        let state = self.with_present_types(state);
        let table = state.table.clone();
        let (source, columns) = match &table.plain_view {
            Some(view) => {
                let query = self.view_query(&table, view)?;
                let columns = table.columns.iter().zip(&query.columns);
                let columns =
                    columns.map(|(stored, output)| self.new_column(&stored.name, output.of)).collect();
                (Source::View(Same(state), Box::new(query)), columns)
            }
            None => {
                let columns = table.columns.iter().map(|it| self.new_column(&it.name, Type::of_column(it)));
                let columns = Vec::from_iter(columns);
                columns.iter().for_each(|column| self.note_column(column, None));
                (Source::Table(Same(state)), columns)
            }
        };
        let present = || Seen::from_iter(table.visible_columns().map(|(at, it)| (at, it.name.clone())));
        let values = |of: Seen| Vec::from_iter(of.into_iter().map(|(at, name)| (name, columns[at].value())));
        let fields = seen.as_ref().and_then(|seen| Some(present()).filter(|now| now != seen)).map(values);
        let seen = seen.unwrap_or_else(present);
        let is_required = |at: &usize| table.kind() == RelationKind::Table && !table.columns[*at].nullable;
        let never_null = seen.iter().map(|(at, _)| *at).find(is_required).map(|at| columns[at].value());
        let listed = alias.map_or(0, |alias| alias.columns.len());
        let (alias, mut scope) = aliased(name, values(seen), alias)?;
        let as_listed = |field: (String, Expr)| {
            scope.columns[..listed].iter().find(|(_, value)| *value == field.1).cloned().unwrap_or(field)
        };
        scope.relations[0].fields = fields.map(|fields| fields.into_iter().map(as_listed).collect());
        scope.relations[0].never_null = never_null;
        let is_opaque = self.environment.rules.opaque_views.contains(&table.id);
        if is_opaque && self.is_view_with_join(&source)? {
            self.uses.opaque_join = Some(table.name.clone());
        }
        self.uses.relates_hidden_rows |=
            is_opaque && matches!(&source, Source::View(_, query) if relates_rows(query));
        Ok((Relation { source, alias, columns, is_lateral: false, is_opaque, sample: None }, scope))
    }

    fn is_view_with_join(&self, source: &Source) -> Result<bool> {
        match source {
            Source::View(_, query) => Ok(combines_rows(query)),
            Source::Table(state) if let Some(view) = &state.0.table.view => {
                as_created(view, self.environment.tables, |statement, environment| {
                    Ok(combines_rows(
                        &materialized_view(&statement, view, &state.0.table.columns, environment)?.query,
                    ))
                })
            }
            _ => Ok(false),
        }
    }

    /// One whose columns are all in sight.
    pub(super) fn relation_of(
        &mut self,
        source: Source,
        name: &str,
        mut columns: Vec<Column>,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Relation, Scope)> {
        let (alias, scope) =
            aliased(name, columns.iter().map(|it| (it.name.clone(), it.value())).collect(), alias)?;
        columns.iter_mut().zip(&scope.columns).for_each(|(column, (name, _))| column.name.clone_from(name));
        Ok((Relation { source, alias, columns, is_lateral: false, is_opaque: false, sample: None }, scope))
    }

    /// Its arguments see what stands to its left, with or without LATERAL.
    pub(super) fn function_relation(
        &mut self,
        name: &ast::ObjectName,
        arguments: &[ast::FunctionArg],
        has_ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Relation, Scope)> {
        let own_name = words(name).pop().unwrap_or_default();
        let lists = match own_name == "unnest" && arguments.len() > 1 {
            true => arguments.chunks(1).collect(),
            false => vec![arguments],
        };
        let (mut calls, mut columns) = (Vec::new(), Vec::new());
        let only_name =
            alias.filter(|_| lists.len() == 1).map_or(own_name.clone(), |alias| folded(&alias.name));
        for arguments in lists {
            let mut written = crate::ast::call("", []);
            if let ast::Expr::Function(ast::Function {
                name: own,
                args: ast::FunctionArguments::List(list),
                ..
            }) = &mut written
            {
                (*own, list.args) = (name.clone(), arguments.to_vec());
            }
            // DataFusion's own gives rows here, and elsewhere an array.
            if own_name == "range" {
                written = crate::ast::call("unnest", [written]);
            }
            let call = self.in_level(|binder| binder.at(FUNCTIONS, |binder| binder.typed(&written)))?;
            if call.children().iter().any(|argument| argument.any(&is_set_call)) {
                return Err(
                    Code::Unsupported.error("set-returning functions must appear at top level of FROM")
                );
            }
            match &call.kind {
                Kind::Call(function, arguments) if !function.columns.is_empty() => {
                    let own = function.columns_for(arguments.first().map(|first| first.of));
                    columns.extend(own.into_iter().map(|(name, of)| self.new_column(name, of)));
                }
                _ => columns.push(self.new_column(&only_name, call.of)),
            }
            calls.push(call);
        }
        let is_scalar = columns.len() == 1 && !has_ordinality;
        columns.extend(has_ordinality.then(|| self.new_column("ordinality", Type::INT8)));
        let (relation, mut scope) =
            self.relation_of(Source::Functions { calls, has_ordinality }, &own_name, columns, alias)?;
        scope.relations[0].is_scalar = is_scalar;
        Ok((relation, scope))
    }
}

fn is_set_call(expr: &Expr) -> bool {
    matches!(&expr.kind, Kind::Call(function, _) if matches!(function.lowering, Lowering::Set(_)))
}

/// Also gives the relation's name.
fn aliased(
    name: &str,
    mut columns: Vec<(String, Expr)>,
    alias: Option<&ast::TableAlias>,
) -> Result<(String, Scope)> {
    alias.iter().try_for_each(|alias| rename(columns.iter_mut().map(|(name, _)| name), alias, "table"))?;
    let name = alias.map_or_else(|| name.to_owned(), |alias| folded(&alias.name));
    Ok((name.clone(), Scope::of(name, columns)))
}
