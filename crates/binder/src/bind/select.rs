//! The outputs of a SELECT, and the clauses that may name them.

use std::collections::HashMap;

use crate::ast::folded;
use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast;

use super::expr::Bound;
use super::names::default_name;
use super::query::output_named_by;
use super::{Binder, Draft, List, Place, unsupported};
use crate::tree::{Body, Column, Distinct, Expr, Kind, Query, Select, SortKey};

const LIST: Place =
    Place { has_aggregates: true, has_windows: true, has_sets: true, ..Place::plain("SELECT") };
const HAVING: Place = Place { has_aggregates: true, ..Place::plain("HAVING") };
const QUALIFY: Place = Place { name: "QUALIFY", has_sets: false, ..LIST };

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &ast::Select, order: &[ast::OrderByExpr]) -> Result<Draft> {
        check_clauses(select)?;
        self.in_level(|binder| {
            let (from, mut input) = binder.from(&select.from)?;
            binder.level.end_of_input = binder.columns_made;
            binder
                .within(&mut input, |binder| binder.select_from(Select::of(Vec::new(), from), select, order))
        })
    }

    fn select_from(
        &mut self,
        mut bound: Select,
        select: &ast::Select,
        order: &[ast::OrderByExpr],
    ) -> Result<Draft> {
        let has_keys = !matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty());
        if has_keys || select.distinct.is_some() {
            self.level.subqueries = Some(HashMap::new());
        }
        self.name_windows(&select.named_window)?;
        let mut list = self.list(&select.projection)?;
        let condition = |binder: &mut Self, clause: &Option<ast::Expr>, place: Place| {
            clause.as_ref().map(|it| binder.at(place, |binder| binder.condition(it, place.name))).transpose()
        };
        bound.filter = condition(self, &select.selection, Place::plain("WHERE"))?;
        if has_keys
            || select.having.is_some()
            || select.qualify.is_some()
            || select.distinct.is_some()
            || !order.is_empty()
        {
            self.level.aliases = list.outputs.clone();
        }
        bound.having = condition(self, &select.having, HAVING)?;
        bound.qualify = condition(self, &select.qualify, QUALIFY)?;

        let columns = Vec::from_iter(list.outputs.iter().map(|(name, value)| self.column_for(name, value)));
        let mut keys = Vec::new();
        for key in order {
            let value = self.output_or_input(&key.expr, &mut list, &columns, "ORDER BY")?;
            keys.push(self.sort_key(value, key)?);
        }
        bound.grouping = self.group_by(&select.group_by, &mut list)?;
        bound.distinct = match &select.distinct {
            None | Some(ast::Distinct::All) => None,
            Some(ast::Distinct::Distinct) => Some(self.distinct_rows(&mut list, &columns, &keys)?),
            Some(ast::Distinct::On(on)) => Some(self.distinct_on(on, &mut list, &columns, &mut keys)?),
        };
        bound.values = list.outputs.into_iter().map(|(_, value)| value).collect();
        let mut query = Query { order: keys, ..Query::of(Body::Select(Box::new(bound)), columns) };
        self.check_grouping(&mut query)?;
        Ok(Draft { query, unknowns: list.unknowns })
    }

    fn list(&mut self, items: &[ast::SelectItem]) -> Result<List> {
        let mut list = List { outputs: Vec::new(), unknowns: Vec::new() };
        for (name, value) in self.at(LIST, |binder| binder.outputs(items))? {
            let value = if value.of().is_some() {
                self.settled(value)?
            } else {
                list.unknowns.push((list.outputs.len(), value.clone()));
                // A parameter stays open.
                let parameters = self.parameters.clone();
                let text = self.settled(value)?;
                self.parameters = parameters;
                text
            };
            list.outputs.push((name, value));
        }
        Ok(list)
    }

    /// The items of a SELECT or of RETURNING, with each `*` written out.
    pub(super) fn outputs(&mut self, items: &[ast::SelectItem]) -> Result<Vec<(String, Bound)>> {
        use ast::SelectItem as Item;
        let is_plain = |options: &ast::WildcardAdditionalOptions| options.to_string().is_empty();
        let mut outputs = Vec::new();
        for item in items {
            let columns = match item {
                Item::ExprWithAlias { alias, .. } if alias.quote_style == Some('\'') => {
                    return Err(Code::Syntax.error(format!("syntax error at or near {alias}")));
                }
                Item::ExprWithAlias { expr, alias } => {
                    outputs.push((folded(alias), self.expr(expr)?));
                    continue;
                }
                Item::UnnamedExpr(ast::Expr::Nested(inner))
                    if let ast::Expr::QualifiedWildcard(name, _) = &**inner =>
                {
                    self.all_of(name)?
                }
                Item::UnnamedExpr(expr) => {
                    outputs.push((default_name(expr), self.expr(expr)?));
                    continue;
                }
                Item::Wildcard(options) if is_plain(options) => match self.scopes.last() {
                    Some(input) if !(input.relations.is_empty() && input.columns.is_empty()) => {
                        input.columns.clone()
                    }
                    _ => return Err(Code::Syntax.error("SELECT * with no tables specified is not valid")),
                },
                Item::QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(name), options)
                    if is_plain(options) =>
                {
                    self.all_of(name)?
                }
                other => return Err(unsupported(other)),
            };
            outputs.extend(columns.into_iter().map(|(name, value)| (name, value.into())));
        }
        Ok(outputs)
    }

    /// An output that is compared or sorted can no longer take the type of what stands beside the query.
    pub(super) fn settle_output(&mut self, list: &mut List, position: usize) -> Result<Expr> {
        if let Some(at) = list.unknowns.iter().position(|(own, _)| *own == position) {
            list.outputs[position].1 = self.settled(list.unknowns.remove(at).1)?;
        }
        Ok(list.outputs[position].1.clone())
    }

    /// In ORDER BY and DISTINCT ON a bare name is first an output's. Inside an expression it is an input's.
    fn output_or_input(
        &mut self,
        key: &ast::Expr,
        list: &mut List,
        columns: &[Column],
        clause: &'static str,
    ) -> Result<Expr> {
        if let Some(position) = output_named_by(key, &list.outputs, clause)? {
            self.settle_output(list, position)?;
            return Ok(columns[position].value());
        }
        let value = self.at(Place { name: clause, ..LIST }, |binder| binder.typed(key))?;
        let Some(position) = list.outputs.iter().position(|(_, output)| *output == value) else {
            return Ok(value);
        };
        self.settle_output(list, position)?;
        Ok(columns[position].value())
    }

    fn distinct_rows(&mut self, list: &mut List, columns: &[Column], order: &[SortKey]) -> Result<Distinct> {
        if order.iter().any(|key| columns.iter().all(|column| key.value.kind != Kind::Column(column.id))) {
            let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
            return Err(Code::InvalidColumnReference.error(message));
        }
        for (position, unknown) in std::mem::take(&mut list.unknowns) {
            list.outputs[position].1 = self.settled(unknown)?;
        }
        columns.iter().try_for_each(|column| self.groupable(column.of))?;
        Ok(Distinct::Rows)
    }

    /// An order must begin with the keys. They are put in its sequence, and it is given those that it lacks.
    fn distinct_on(
        &mut self,
        on: &[ast::Expr],
        list: &mut List,
        columns: &[Column],
        order: &mut Vec<SortKey>,
    ) -> Result<Distinct> {
        let mut keys = Vec::new();
        for key in on {
            let key = self.output_or_input(key, list, columns, "DISTINCT ON")?;
            self.groupable(key.of)?;
            if !keys.contains(&key) {
                keys.push(key);
            }
        }
        if order.is_empty() {
            return Ok(Distinct::On(keys));
        }
        let leading = order.iter().take_while(|sort| keys.contains(&sort.value)).count();
        let missing =
            Vec::from_iter(keys.iter().filter(|key| order[..leading].iter().all(|sort| sort.value != **key)));
        if leading < order.len() && !missing.is_empty() {
            let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
            return Err(Code::InvalidColumnReference.error(message));
        }
        let ascending = |key: &Expr| SortKey { value: key.clone(), is_descending: false, nulls_first: false };
        order.extend(missing.into_iter().map(ascending));
        keys.sort_by_key(|key| order.iter().position(|sort| sort.value == *key));
        Ok(Distinct::On(keys))
    }
}

/// The parser reads the clauses of many dialects.
fn check_clauses(select: &ast::Select) -> Result<()> {
    if select.into.is_some() {
        return Err(unsupported("SELECT INTO"));
    }
    let has_foreign_clause = select.top.is_some()
        || select.exclude.is_some()
        || select.prewhere.is_some()
        || select.select_modifiers.is_some()
        || select.value_table_mode.is_some()
        || select.flavor != ast::SelectFlavor::Standard
        || !select.lateral_views.is_empty()
        || !select.connect_by.is_empty()
        || !select.cluster_by.is_empty()
        || !select.distribute_by.is_empty()
        || !select.sort_by.is_empty();
    if has_foreign_clause {
        return Err(Code::Syntax.error("syntax error: the SELECT has a clause of another dialect"));
    }
    Ok(())
}
