//! GROUP BY, and the rule that a grouped query uses its input only in keys and aggregates.

use std::collections::HashSet;

use crate::ast::folded;
use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast;

use super::query::output_named_by;
use super::scope::only;
use super::{Binder, List, Place, unsupported};
use crate::tree::{Body, Column, ColumnId, Distinct, Expr, Grouping, Kind, Query, Relation, Source};

const GROUP_BY: Place = Place { has_sets: true, ..Place::plain("GROUP BY") };
/// As in PostgreSQL. It is a CUBE of 12 keys.
const SETS_MAX: usize = 4096;

/// Positions in the keys.
type Set = Vec<usize>;

#[derive(Default)]
struct Keys {
    values: Vec<Expr>,
    /// The position of the output that each was named as.
    outputs: Vec<Option<usize>>,
    /// Whether two outputs that have one value were named.
    has_twins: bool,
}

impl Binder<'_> {
    pub(super) fn group_by(
        &mut self,
        clause: &ast::GroupByExpr,
        list: &mut List,
    ) -> Result<Option<Grouping>> {
        let mut keys = Keys::default();
        let items = match clause {
            ast::GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => items,
            ast::GroupByExpr::All(modifiers) if modifiers.is_empty() => {
                for position in 0..list.outputs.len() {
                    let is_over_rows = |part: &Expr| {
                        matches!(part.kind, Kind::Aggregate(_) | Kind::Window(_) | Kind::Grouping(_))
                    };
                    if !list.outputs[position].1.any(&is_over_rows) {
                        let value = self.settle_output(list, position)?;
                        self.add_key(&mut keys, value, None)?;
                    }
                }
                return Ok(Some(Grouping { keys: keys.values, sets: None }));
            }
            other => return Err(Code::Syntax.error(format!("syntax error in {other}"))),
        };
        if items.is_empty() {
            return Ok(None);
        }
        let mut sets = vec![Set::new()];
        for item in items {
            let own = self.sets_of(item, &mut keys, list)?;
            check_count(sets.len().saturating_mul(own.len()))?;
            sets =
                sets.iter().flat_map(|set| own.iter().map(move |more| [&set[..], more].concat())).collect();
        }
        if sets.len() == 1 {
            return Ok(Some(Grouping { keys: keys.values, sets: None }));
        }
        // PostgreSQL takes them for two keys, of which a set may have one.
        if keys.has_twins {
            return Err(unsupported("grouping sets over two outputs that have one value"));
        }
        for set in &mut sets {
            let mut seen = HashSet::new();
            set.retain(|key| seen.insert(*key));
        }
        Ok(Some(Grouping { keys: keys.values, sets: Some(sets) }))
    }

    fn sets_of(&mut self, item: &ast::Expr, keys: &mut Keys, list: &mut List) -> Result<Vec<Set>> {
        let mut parts = |binder: &mut Self, parts: &[Vec<ast::Expr>]| -> Result<Vec<Set>> {
            parts.iter().map(|part| binder.set_of(part, keys, list)).collect()
        };
        match item {
            ast::Expr::Rollup(all) => {
                check_count(all.len() + 1)?;
                let parts = parts(self, all)?;
                Ok((0..=parts.len()).rev().map(|kept| parts[..kept].concat()).collect())
            }
            ast::Expr::Cube(all) => {
                check_count(2usize.saturating_pow(all.len() as u32))?;
                let with = |sets: Vec<Set>, part: &Set| {
                    sets.iter().flat_map(|set| [[&set[..], part].concat(), set.clone()]).collect()
                };
                Ok(parts(self, all)?.iter().fold(vec![Set::new()], with))
            }
            ast::Expr::GroupingSets(all) => {
                let mut sets = Vec::new();
                for set in all {
                    match &set[..] {
                        [one] => sets.extend(self.sets_of(one, keys, list)?),
                        _ => sets.push(self.set_of(set, keys, list)?),
                    }
                    check_count(sets.len())?;
                }
                Ok(sets)
            }
            // The parser reads them so inside GROUPING SETS.
            ast::Expr::Function(call) if let Some(nested) = as_sets(call) => {
                self.sets_of(&nested, keys, list)
            }
            key => Ok(vec![self.set_of(std::slice::from_ref(key), keys, list)?]),
        }
    }

    /// A bare name is first an input's, then an output's, and only then an outer query's.
    fn set_of(&mut self, items: &[ast::Expr], keys: &mut Keys, list: &mut List) -> Result<Set> {
        let mut set = Set::new();
        for item in items {
            let input = self.scopes.last().map_or(&[][..], |input| &input.columns);
            let output = match item {
                ast::Expr::Tuple(inner) => {
                    set.extend(self.set_of(inner, keys, list)?);
                    continue;
                }
                ast::Expr::Nested(inner) => {
                    set.extend(self.set_of(std::slice::from_ref(inner), keys, list)?);
                    continue;
                }
                ast::Expr::Identifier(word) if only(input, &folded(word))?.is_some() => None,
                _ => output_named_by(item, &list.outputs, "GROUP BY")?,
            };
            let value = match output {
                Some(position) => self.settle_output(list, position)?,
                None => self.at(GROUP_BY, |binder| binder.typed(item))?,
            };
            let output = output.or_else(|| list.outputs.iter().position(|(_, own)| *own == value));
            set.push(self.add_key(keys, value, output)?);
        }
        Ok(set)
    }

    fn add_key(&mut self, keys: &mut Keys, value: Expr, output: Option<usize>) -> Result<usize> {
        GROUP_BY.check(&value)?;
        self.groupable(value.of)?;
        let Some(at) = keys.values.iter().position(|key| *key == value) else {
            keys.values.push(value);
            keys.outputs.push(output);
            return Ok(keys.values.len() - 1);
        };
        keys.has_twins |= output.zip(keys.outputs[at]).is_some_and(|(one, other)| one != other);
        keys.outputs[at] = keys.outputs[at].or(output);
        Ok(at)
    }

    /// Makes a SELECT with an aggregate or HAVING a grouped one. A column of a table whose primary key is among the keys
    /// becomes a key too.
    pub(super) fn check_grouping(&self, query: &mut Query) -> Result<()> {
        let Body::Select(select) = &mut query.body else { return Ok(()) };
        let on = if let Some(Distinct::On(keys)) = &select.distinct { &keys[..] } else { &[] };
        let clauses = select.values.iter().chain(&select.having).chain(&select.qualify).chain(on);
        let clauses = Vec::from_iter(clauses.chain(query.order.iter().map(|key| &key.value)));
        let aggregates = |part: &Expr| matches!(part.kind, Kind::Aggregate(_) | Kind::Grouping(_));
        if select.grouping.is_none()
            && select.having.is_none()
            && !clauses.iter().any(|it| it.any(&aggregates))
        {
            return Ok(());
        }
        let grouping = select.grouping.get_or_insert(Grouping { keys: Vec::new(), sets: None });
        let relations = select.from.as_ref().map(|from| from.relations()).unwrap_or_default();
        let mut check = Check { grouping, relations, dependent: Vec::new() };
        clauses.into_iter().try_for_each(|clause| check.expression(clause))?;
        for key in check.dependent {
            grouping.sets.iter_mut().flatten().for_each(|set| set.push(grouping.keys.len()));
            grouping.keys.push(key);
        }
        Ok(())
    }
}

struct Check<'a> {
    grouping: &'a Grouping,
    relations: Vec<&'a Relation>,
    /// The columns that are in use, and that a grouped primary key settles.
    dependent: Vec<Expr>,
}

impl Check<'_> {
    fn expression(&mut self, expr: &Expr) -> Result<()> {
        if self.grouping.keys.contains(expr) {
            return Ok(());
        }
        match &expr.kind {
            Kind::Aggregate(_) => return Ok(()),
            Kind::Grouping(arguments) if arguments.iter().all(|it| self.grouping.keys.contains(it)) => {
                return Ok(());
            }
            Kind::Grouping(_) => {
                let message =
                    "arguments to GROUPING must be grouping expressions of the associated query level";
                return Err(Code::Grouping.error(message));
            }
            Kind::Column(id) if let Some(name) = self.ungrouped(*id) => {
                return Err(Code::Grouping.error(format!(
                    "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
                )));
            }
            Kind::Subquery(_, query) => {
                let mut loose = None;
                query.each_expr(&mut |part| {
                    if let (Kind::Column(id), None) = (&part.kind, &loose) {
                        loose = self.ungrouped(*id);
                    }
                });
                if let Some(name) = loose {
                    return Err(Code::Grouping
                        .error(format!("subquery uses ungrouped column \"{name}\" from outer query")));
                }
            }
            _ => {}
        }
        expr.children().into_iter().try_for_each(|child| self.expression(child))
    }

    /// Its name, if it is a column of the input that has no one value in a group.
    fn ungrouped(&mut self, id: ColumnId) -> Option<String> {
        let (relation, column) = self.relations.iter().find_map(|relation| {
            let at = relation.columns.binary_search_by_key(&id, |column| column.id).ok()?;
            Some((*relation, &relation.columns[at]))
        })?;
        let value = column.value();
        if self.grouping.keys.contains(&value) || self.dependent.contains(&value) {
            return None;
        }
        if let Source::Table(state) | Source::Restricted(state, _) = &relation.source
            && let key @ [_, ..] = &state.0.table.primary_key[..]
            && key.iter().all(|at| self.is_in_every_set(&relation.columns[*at]))
        {
            self.dependent.push(value);
            return None;
        }
        Some(format!("{}.{}", relation.alias, column.name))
    }

    fn is_in_every_set(&self, column: &Column) -> bool {
        let at = self.grouping.keys.iter().position(|key| key.kind == Kind::Column(column.id));
        at.is_some_and(|at| self.grouping.sets.iter().flatten().all(|set| set.contains(&at)))
    }
}

fn check_count(sets: usize) -> Result<()> {
    match sets <= SETS_MAX {
        true => Ok(()),
        false => Err(Code::TooComplex.error(format!("a GROUP BY may make {SETS_MAX} grouping sets at most"))),
    }
}

/// The ROLLUP or CUBE that looks like this call.
fn as_sets(call: &ast::Function) -> Option<ast::Expr> {
    let ([name], ast::FunctionArguments::List(list)) = (&call.name.0[..], &call.args) else { return None };
    let make = match &*folded(name.as_ident().filter(|word| word.quote_style.is_none())?) {
        "rollup" => ast::Expr::Rollup,
        "cube" => ast::Expr::Cube,
        _ => return None,
    };
    Some(make(crate::ast::plain_arguments(&list.args)?.into_iter().map(|part| vec![part]).collect()))
}
