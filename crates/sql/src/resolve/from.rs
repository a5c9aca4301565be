//! What a FROM clause brings into sight.

use super::floats::may_be_other_float;
use super::views::may_have_gained_zones;
use crate::desugar::json;
use crate::functions::text::reading::STORED;

use berth_types::{Code, Result};
use datafusion::sql::planner::object_name_to_table_reference;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, FunctionArg, Join, JoinConstraint, JoinOperator, ObjectName, Query, TableAlias,
    TableAliasColumnDef, TableFactor, TableFunctionArgs, TableWithJoins, Value, VisitMut,
};

use super::scope::{Column, Origin, Output, Relation, Resolver, Scope, exact, only, suffixed, unsupported};
use crate::ast::{binary, call, cast, folded, joined, plain_arguments, sql_type};
use crate::error;
use crate::source::Source;
use crate::suffix::Named;

/// A plain view's query, and the alias that all its uses have.
type ViewQuery = (Box<Query>, String);

/// Whose columns a join gives, and whose value a merged column has.
#[derive(Clone, Copy)]
enum Kept {
    Left,
    Right,
    Either,
    OnlyLeft,
    OnlyRight,
}

impl Resolver<'_> {
    pub fn from(&mut self, items: &mut [TableWithJoins]) -> Result<Scope> {
        let (mut all, outer_scopes) = (Scope::default(), self.scopes.len());
        for item in items {
            let own = self.within(&mut all, |resolver| resolver.joins(item, outer_scopes))?;
            all.extend(own)?;
        }
        Ok(all)
    }

    /// The scopes after the first `outer_scopes` are what stands to the left, which only LATERAL sees.
    fn joins(&mut self, item: &mut TableWithJoins, outer_scopes: usize) -> Result<Scope> {
        let mut left = self.relation_in_from(&mut item.relation, outer_scopes)?;
        for join in &mut item.joins {
            let right = self
                .within(&mut left, |resolver| resolver.relation_in_from(&mut join.relation, outer_scopes))?;
            left = self.not_lateral(outer_scopes, |resolver| resolver.join(left, right, join))?;
        }
        Ok(left)
    }

    fn not_lateral<T>(&mut self, outer_scopes: usize, work: impl FnOnce(&mut Self) -> T) -> T {
        let to_the_left = self.scopes.split_off(outer_scopes);
        let outcome = work(self);
        self.scopes.extend(to_the_left);
        outcome
    }

    fn join(&mut self, mut left: Scope, mut right: Scope, join: &mut Join) -> Result<Scope> {
        use JoinOperator as Is;
        let (kept, constraint) = match &mut join.join_operator {
            Is::Join(on) | Is::Inner(on) | Is::Left(on) | Is::LeftOuter(on) | Is::CrossJoin(on) => {
                (Kept::Left, on)
            }
            Is::Right(on) | Is::RightOuter(on) => (Kept::Right, on),
            Is::FullOuter(on) => (Kept::Either, on),
            Is::Semi(on) | Is::Anti(on) | Is::LeftSemi(on) | Is::LeftAnti(on) => (Kept::OnlyLeft, on),
            Is::RightSemi(on) | Is::RightAnti(on) => (Kept::OnlyRight, on),
            _ => return Err(unsupported("this kind of join")),
        };
        let shared: Option<Vec<String>> = match constraint {
            JoinConstraint::Using(names) => Some(names.iter().map(last_name).collect()),
            JoinConstraint::Natural => {
                let names = left.columns.iter().map(|column| column.name.clone());
                Some(names.filter(|name| right.columns.iter().any(|other| other.name == *name)).collect())
            }
            JoinConstraint::On(_) | JoinConstraint::None => None,
        };
        let (mut merged, mut equalities) = (Vec::new(), Vec::new());
        for name in shared.iter().flatten() {
            let (a, b) = (take(&mut left, name, "left")?, take(&mut right, name, "right")?);
            equalities.push(binary(a.clone(), BinaryOperator::Eq, b.clone()));
            let value = match kept {
                Kept::Left => crate::typing::merged::merged(a, b),
                Kept::Right => crate::typing::merged::merged(b, a),
                Kept::OnlyLeft => a,
                Kept::OnlyRight => b,
                Kept::Either => call("coalesce", [a, b]),
            };
            merged.push(Column { name: name.clone(), value });
        }
        let (relations, columns) = (left.relations.len(), left.columns.len());
        let mut both = left;
        both.extend(right)?;
        if shared.is_some() {
            let condition = joined(equalities, &BinaryOperator::And);
            *constraint = JoinConstraint::On(condition.unwrap_or(Expr::value(Value::Boolean(true))));
        } else {
            self.within(&mut both, |resolver| resolver.expressions(constraint, &[]))?;
        }
        match kept {
            Kept::OnlyLeft => drop((both.relations.drain(relations..), both.columns.drain(columns..))),
            Kept::OnlyRight => drop((both.relations.drain(..relations), both.columns.drain(..columns))),
            _ => {}
        }
        both.columns.splice(..0, merged);
        Ok(both)
    }

    fn relation_in_from(&mut self, relation: &mut TableFactor, outer_scopes: usize) -> Result<Scope> {
        if let TableFactor::Table {
            name,
            args: Some(TableFunctionArgs { args, .. }),
            alias,
            with_ordinality: false,
            ..
        }
        | TableFactor::Function { name, args, alias, with_ordinality: false, .. } = relation
            && let Some(columns) = as_arrays(&last_name(name), args)
        {
            let (function, mut alias) = (last_name(name), alias.take());
            let (names, mut array_exprs): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
            let named_by_alias = alias.as_ref().map_or(0, |alias| alias.columns.len());
            let mut scope = self.function(&function, &mut array_exprs, names.len(), &mut alias)?;
            for (index, name) in names
                .into_iter()
                .enumerate()
                .skip(named_by_alias)
                .filter_map(|(index, name)| Some((index, name?)))
            {
                scope.columns[index].name = name.to_owned();
                scope.relations[0].columns[index].name = name.to_owned();
            }
            *relation = TableFactor::UNNEST {
                alias,
                array_exprs,
                with_offset: false,
                with_offset_alias: None,
                with_ordinality: false,
            };
            return Ok(scope);
        }
        match relation {
            // Before its alias is found to name one column too many.
            TableFactor::Table { with_ordinality: true, .. }
            | TableFactor::Function { with_ordinality: true, .. }
            | TableFactor::UNNEST { with_ordinality: true, .. } => Err(unsupported("WITH ORDINALITY")),
            TableFactor::Table { name, args: None, alias, sample, .. } => {
                let (scope, view) = self.table(name, alias)?;
                if let Some((subquery, own)) = view {
                    let own = TableAlias { explicit: true, name: exact(own), columns: Vec::new(), at: None };
                    let query = TableFactor::Derived {
                        lateral: false,
                        subquery,
                        alias: Some(own),
                        sample: sample.take(),
                    };
                    *relation = TableFactor::NestedJoin {
                        table_with_joins: Box::new(TableWithJoins { relation: query, joins: Vec::new() }),
                        alias: alias.take(),
                    };
                }
                Ok(scope)
            }
            TableFactor::Table { name, args: Some(TableFunctionArgs { args, .. }), alias, .. }
            | TableFactor::Function { name, args, alias, .. } => {
                let function = last_name(name);
                *name = ObjectName::from(vec![function.as_str().into()]);
                let width = if function == "unnest" { args.len() } else { 1 };
                self.function(&function, args, width, alias)
            }
            TableFactor::UNNEST { array_exprs, alias, .. } => {
                let width = array_exprs.len();
                self.function("unnest", array_exprs, width, alias)
            }
            TableFactor::Derived { lateral, subquery, alias, .. } => {
                let in_sight = if *lateral { self.scopes.len() } else { outer_scopes };
                let outputs = self.not_lateral(in_sight, |resolver| resolver.query(subquery))?;
                let has_name = alias.is_some();
                let mut scope = self.named("subquery", outputs, alias)?;
                scope.relations.retain(|_| has_name);
                Ok(scope)
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let mut scope = self.joins(table_with_joins, outer_scopes)?;
                if let Some(alias) = alias.take() {
                    rename(scope.columns.iter_mut().map(|column| &mut column.name), &alias)?;
                    scope.relations = vec![Relation {
                        name: folded(&alias.name),
                        columns: scope.columns.clone(),
                        is_scalar: false,
                        origin: None,
                        primary_key: Vec::new(),
                    }];
                }
                Ok(scope)
            }
            other => Err(unsupported(format!("{other} in FROM"))),
        }
    }

    /// Also gives the query that is to stand in the place of a plain view.
    fn table(
        &mut self,
        name: &mut ObjectName,
        alias: &mut Option<TableAlias>,
    ) -> Result<(Scope, Option<ViewQuery>)> {
        let first_in_sight = self.open_views.last().map_or(0, |open| open.first_with_query);
        let (mut view, mut all_fields, mut origin) = (None, Vec::new(), None);
        let mut primary_key = None;
        // For each output that is stored as text, a NULL of its type.
        let (mut types, mut kept) = (Vec::new(), Vec::new());
        let (own, is_bare) = (last_name(name), name.0.len() == 1);
        let outputs = match self.with_queries[first_in_sight..]
            .iter_mut()
            .rfind(|with| is_bare && with.name == own)
        {
            Some(with) => {
                with.is_read = true;
                *name = exact(&with.relation).into();
                with.outputs.clone().ok_or_else(|| {
                    unsupported(format!(
                        "reading \"{own}\" before the first term of its WITH query has ended"
                    ))
                })?
            }
            None => {
                let written_schema = name.0.iter().rev().nth(1).and_then(|part| part.as_ident()).map(folded);
                let seen = self.as_bound(name)?;
                let reference = object_name_to_table_reference(name.clone(), true).map_err(error)?;
                let source = self.tables.get_table_source(reference).map_err(error)?;
                all_fields.extend(source.schema().fields().iter().map(|field| field.name().clone()));
                let table = source.downcast_ref().map(|Source(state)| &state.table);
                origin = alias.is_none().then(|| Origin { written_schema, table: table.cloned() });
                self.tables_read.extend(table.filter(|_| self.open_views.is_empty()).map(|table| table.id));
                let columns = seen.unwrap_or_else(|| match table {
                    Some(table) => {
                        table.visible_columns().map(|(at, column)| (at, column.name.clone())).collect()
                    }
                    None => all_fields.iter().cloned().enumerate().collect(),
                });
                if let Some(table) = table
                    && let Some(plain) = &table.plain_view
                {
                    let (query, outputs) = self.expanded(table, plain)?;
                    let listed = |index: usize| &table.columns[columns[index].0];
                    let floats = (0..columns.len()).filter(|index| may_be_other_float(listed(*index), plain));
                    let changed = may_have_gained_zones(table, plain, &columns).into_iter().chain(floats);
                    kept.extend(changed.map(|index| (index, sql_type(listed(index)))));
                    (view, all_fields) = (
                        Some((query, Named::View.alias(&table.name, 0))),
                        outputs.into_iter().map(|output| output.field).collect(),
                    );
                } else if let Some(table) = table {
                    let typed_null = |column: &berth_types::Column| {
                        column.textual.map(|_| cast(Expr::value(Value::Null), sql_type(column)))
                    };
                    types.extend(columns.iter().map(|(at, _)| typed_null(&table.columns[*at])));
                    let place = |key: &usize| columns.iter().position(|(at, _)| at == key);
                    primary_key = table.primary_key.iter().map(place).collect();
                }
                columns.into_iter().map(|(at, name)| Output { field: all_fields[at].clone(), name }).collect()
            }
        };
        let mut scope = self.named(&own, outputs, alias)?;
        scope.relations[0].origin = origin;
        scope.relations[0].primary_key = primary_key.unwrap_or_default();
        for (index, null) in types.into_iter().enumerate().filter_map(|(index, null)| Some((index, null?))) {
            scope.columns[index].value = call(STORED.name, [scope.columns[index].value.clone(), null]);
            scope.relations[0].columns[index] = scope.columns[index].clone();
        }
        for (index, kind) in kept {
            scope.columns[index].value = cast(scope.columns[index].value.clone(), kind);
            scope.relations[0].columns[index] = scope.columns[index].clone();
        }
        if all_fields.len() > scope.fields.len() {
            scope.fields = all_fields;
        }
        let is_plain = name.0.len() == 1
            && is_bare
            && view.is_none()
            && !own.contains(|letter: char| letter.is_uppercase() || letter == '.');
        // The binder would fold or split any other name that has no alias.
        alias.take_if(|alias| is_plain && alias.name.value == last_name(name));
        Ok((scope, view))
    }

    /// Its arguments see what stands to its left, with or without LATERAL.
    fn function(
        &mut self,
        name: &str,
        arguments: &mut impl VisitMut,
        width: usize,
        alias: &mut Option<TableAlias>,
    ) -> Result<Scope> {
        self.within(&mut Scope::default(), |resolver| resolver.expressions(arguments, &[]))?;
        let column = match alias {
            Some(alias) if width == 1 => folded(&alias.name),
            _ => name.to_owned(),
        };
        let output = |position| Output { name: column.clone(), field: suffixed(&column, position) };
        let mut scope = self.named(name, (0..width).map(output).collect(), alias)?;
        scope.relations[0].is_scalar = width == 1;
        let fields =
            scope.fields.iter().map(|field| TableAliasColumnDef { name: exact(field), data_type: None });
        alias.as_mut().expect("it has just been named").columns = fields.collect();
        Ok(scope)
    }

    /// The scope of one relation. Its alias becomes the binder's name for it.
    fn named(
        &mut self,
        own: &str,
        mut outputs: Vec<Output>,
        alias: &mut Option<TableAlias>,
    ) -> Result<Scope> {
        let name = alias.as_ref().map_or(own.to_owned(), |alias| folded(&alias.name));
        if let Some(alias) = alias {
            rename(outputs.iter_mut().map(|output| &mut output.name), alias)?;
        }
        let relation = exact(self.name_relation(&name));
        let column = |output: &Output| Column {
            name: output.name.clone(),
            value: Expr::CompoundIdentifier(vec![relation.clone(), exact(&output.field)]),
        };
        let columns: Vec<Column> = outputs.iter().map(column).collect();
        *alias = Some(TableAlias { explicit: true, name: relation, columns: Vec::new(), at: None });
        Ok(Scope {
            relations: vec![Relation {
                name,
                columns: columns.clone(),
                is_scalar: false,
                origin: None,
                primary_key: Vec::new(),
            }],
            columns,
            fields: outputs.into_iter().map(|output| output.field).collect(),
        })
    }
}

/// Each column of a set-returning function as an array, with its name unless that is the function's.
fn as_arrays(function: &str, arguments: &[FunctionArg]) -> Option<Vec<(Option<&'static str>, Expr)>> {
    match function {
        "string_to_table" => Some(vec![(None, call("string_to_array", plain_arguments(arguments)?))]),
        _ if function.starts_with("json") => json::as_arrays(function, &plain_arguments(arguments)?),
        _ => None,
    }
}

/// Gives the first columns the names that an alias lists.
pub fn rename<'a>(names: impl ExactSizeIterator<Item = &'a mut String>, alias: &TableAlias) -> Result<()> {
    if alias.columns.len() > names.len() {
        let (table, available, given) = (folded(&alias.name), names.len(), alias.columns.len());
        return Err(Code::InvalidStatement.error(format!(
            "table \"{table}\" has {available} columns available but {given} columns specified"
        )));
    }
    names.zip(&alias.columns).for_each(|(name, given)| *name = folded(&given.name));
    Ok(())
}

/// Takes a column that a join merges out of one side.
fn take(side: &mut Scope, name: &str, which: &str) -> Result<Expr> {
    let Some(column) = only(&side.columns, name)?.cloned() else {
        let message = format!("column \"{name}\" specified in USING clause does not exist in {which} table");
        return Err(Code::UndefinedColumn.error(message));
    };
    side.columns.retain(|other| other.name != name);
    Ok(column.value)
}

fn last_name(name: &ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(folded).unwrap_or_default()
}
