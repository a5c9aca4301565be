//! INSERT, and its ON CONFLICT clause. The rows that it is given are the *proposed* ones, which that clause calls
//! `excluded`.

use std::mem::replace;

use berth_types::{Code, Result};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, ConflictTarget, DoUpdate, Expr, Insert, ObjectName, OnConflict, OnConflictAction,
    OnInsert, Query, SetExpr, TableAlias, TableObject, Value, Values,
};

use super::assign::has_row_subquery;
use super::assign::stored;
use super::rows::{Rows, Slot, alias, case, derived, row_number};
use super::{Lowered, Lowering, code, syntax};
use crate::ast::{binary, folded, joined, whole};
use crate::change::{Action, Change, Kind};
use crate::resolve::calls::check_one_value_per_row;
use crate::resolve::scope::{Column, Origin, Relation, Resolver, Scope, exact, unsupported};

const EXCLUDED: &str = "excluded";

struct Proposed {
    rows: Rows,
    /// All of the table's columns.
    row: Vec<Slot>,
    /// Each row's place in the statement, if that was asked for.
    place: Option<Slot>,
}

pub(super) fn lower(resolver: &mut Resolver, insert: Insert) -> Result<(Box<Query>, Change)> {
    let is_postgres = insert.into
        && !(insert.overwrite || insert.ignore || insert.replace_into || insert.has_table_keyword)
        && (&insert.or, &insert.partitioned, &insert.output) == (&None, &None, &None)
        && insert.assignments.is_empty();
    let (name, on_conflict) = match (&insert.table, insert.on) {
        (TableObject::TableName(name), None) if is_postgres => (name, None),
        (TableObject::TableName(name), Some(OnInsert::OnConflict(clause))) if is_postgres => {
            (name, Some(clause))
        }
        _ => return Err(syntax("expected INSERT INTO table ... [ON CONFLICT ...] [RETURNING ...]")),
    };
    let mut lowering = Lowering::new(resolver, name)?;
    let alias = insert.table_alias.map(|given| alias(given.alias));
    let action = on_conflict.map(|clause| lowering.on_conflict(clause)).transpose()?.flatten();
    lowering.needs.insert = true;
    lowering.needs.update = matches!(action, Some(OnConflictAction::DoUpdate(_)));
    // Looking for conflicts reorders the rows. But the first of a key is the one to keep, and clients match what is
    // returned to what they sent by position.
    let returns_reordered = action.is_some() && insert.returning.is_some();
    let is_ordered = returns_reordered || action == Some(OnConflictAction::DoNothing);
    let proposed = lowering.proposed(&insert.columns, insert.source, is_ordered)?;
    lowering.order = proposed.place.clone().filter(|_| returns_reordered);
    let mut lowered = match action {
        None => {
            let Proposed { rows, row, .. } = proposed;
            Lowered { rows, kind: Kind::Insert, action: code(Action::Add), old_key: Vec::new(), new_row: row }
        }
        Some(OnConflictAction::DoUpdate(update)) if lowering.only_overwrites(&update)? => {
            lowering.overwrite(proposed)
        }
        Some(OnConflictAction::DoUpdate(update)) => {
            lowering.insert_or_update(proposed, alias.clone(), update)?
        }
        Some(OnConflictAction::DoNothing) => lowering.insert_or_skip(proposed)?,
    };
    // RETURNING sees the table alone.
    let origin = alias.is_none().then(|| Origin::of(&lowering.table));
    let name = alias.map_or(lowering.table.local_name().to_owned(), |alias| folded(&alias.name));
    lowered.rows.scope = lowering.scope_of(name, &lowered.rows, &lowered.new_row);
    lowered.rows.scope.relations[0].origin = origin;
    lowering.finish(lowered, insert.returning)
}

impl Lowering<'_, '_> {
    /// None if there can be no conflict.
    fn on_conflict(&self, clause: OnConflict) -> Result<Option<OnConflictAction>> {
        let (table, key) = (self.table.local_name(), &self.table.primary_key);
        match &clause.conflict_target {
            None if clause.action != OnConflictAction::DoNothing => {
                return Err(syntax(
                    "ON CONFLICT DO UPDATE requires inference specification or constraint name",
                ));
            }
            None => {}
            Some(ConflictTarget::OnConstraint(name)) => {
                let name = name.0.last().and_then(|part| part.as_ident()).map(folded).unwrap_or_default();
                if key.is_empty() || name != format!("{table}_pkey") {
                    let message = format!("constraint \"{name}\" for table \"{table}\" does not exist");
                    return Err(Code::UndefinedObject.error(message));
                }
            }
            Some(ConflictTarget::Columns(names)) => {
                let named = names.iter().map(|name| self.position(&ObjectName::from(name.clone())));
                let named = named.collect::<Result<Vec<_>>>()?;
                if !named.iter().all(|each| key.contains(each))
                    || !key.iter().all(|each| named.contains(each))
                {
                    return Err(Code::InvalidColumnReference.error(format!(
                        "the columns of ON CONFLICT are not the primary key of \"{table}\""
                    )));
                }
            }
        }
        Ok(Some(clause.action).filter(|_| !key.is_empty()))
    }

    fn proposed(
        &mut self,
        names: &[ObjectName],
        source: Option<Box<Query>>,
        is_ordered: bool,
    ) -> Result<Proposed> {
        let (mut rows, mut given, mut place) = (Rows::default(), Vec::new(), None);
        if let Some(mut source) = source {
            let list = values_list(&mut source);
            let filled = list.map(|list| self.resolve_list(names, list, is_ordered)).transpose()?;
            let fields = match &filled {
                Some(filled) => (1..=filled.len() + 1).map(|number| format!("column{number}")).collect(),
                None => self
                    .resolver
                    .query(&mut source)?
                    .into_iter()
                    .map(|output| output.field)
                    .collect::<Vec<_>>(),
            };
            if fields.is_empty() {
                return Err(unsupported("an INSERT of rows with no columns"));
            }
            let relation = exact(self.resolver.name_relation("proposed"));
            let mut values =
                fields.iter().map(|field| Expr::CompoundIdentifier(vec![relation.clone(), exact(field)]));
            let order = match filled {
                Some(filled) => {
                    given.extend(filled.into_iter().zip(&mut values));
                    values.next()
                }
                None => {
                    let filled = self.filled(names, fields.len())?.into_iter().zip(values);
                    given.extend(filled.map(|(at, value)| (at, stored(value, &self.table.columns[at]))));
                    Some(row_number(Vec::new(), None))
                }
            };
            rows = Rows::new(vec![derived(source, Some(relation))], Scope::default());
            place = order.filter(|_| is_ordered).map(|order| rows.add(self.fields.named("place"), order));
        } else if !names.is_empty() {
            return Err(syntax("DEFAULT VALUES takes no list of columns"));
        }
        let row = self.with_defaults(given.into_iter())?;
        Ok(Proposed { row: self.add_row(&mut rows, row), rows, place })
    }

    /// Gives each cell of an INSERT's own VALUES list its column's type. Returns the columns that the list fills.
    fn resolve_list(
        &mut self,
        names: &[ObjectName],
        list: &mut Values,
        is_numbered: bool,
    ) -> Result<Vec<usize>> {
        let filled = self.filled(names, list.rows.first().map_or(0, |row| row.len()))?;
        for (row, number) in list.rows.iter_mut().zip(0..) {
            if row.len() != filled.len() {
                return Err(syntax("VALUES lists must all be the same length"));
            }
            for (cell, &position) in row.iter_mut().zip(&filled) {
                *cell =
                    self.assigned(position, replace(cell, Expr::value(Value::Null)), &mut Scope::default())?;
            }
            row.extend(is_numbered.then(|| whole(number)));
        }
        Ok(filled)
    }

    /// The visible columns of `row`, as those of a relation.
    fn scope_of(&self, name: String, rows: &Rows, row: &[Slot]) -> Scope {
        let column = |(position, column): (usize, &berth_types::Column)| Column {
            name: column.name.clone(),
            value: rows.value(&row[position]),
        };
        let columns: Vec<Column> = self.table.visible_columns().map(column).collect();
        Scope {
            relations: vec![Relation {
                is_scalar: false,
                name,
                columns: columns.clone(),
                origin: None,
                primary_key: Vec::new(),
            }],
            columns,
            fields: Vec::new(),
        }
    }

    fn key_of(&self, row: &[Slot]) -> Vec<Slot> {
        self.table.primary_key.iter().map(|&position| row[position].clone()).collect()
    }

    /// Whether the row that results is always the proposed one, so that the table need not be read.
    fn only_overwrites(&self, update: &DoUpdate) -> Result<bool> {
        let set = self.set_list(update.assignments.clone())?;
        let is_proposed = |(positions, value): &(Vec<usize>, Expr)| {
            matches!(value, Expr::CompoundIdentifier(words)
                if words.iter().map(folded).eq([EXCLUDED, &self.table.columns[positions[0]].name]))
        };
        let is_set = |position| set.iter().any(|(own, _)| own.contains(&position));
        let mut columns = self.table.visible_columns();
        Ok(update.selection.is_none()
            // The writer's upsert would leave a newer row alone.
            && self.table.version_by.is_none()
            && set.iter().all(is_proposed)
            && columns.all(|(position, _)| is_set(position) || self.table.primary_key.contains(&position)))
    }

    fn overwrite(&mut self, Proposed { mut rows, row, .. }: Proposed) -> Lowered {
        rows.nest(&mut self.fields);
        let action = once_for_each(rows.values(&self.key_of(&row)), Action::Add);
        Lowered { rows, kind: Kind::Upsert, action, old_key: Vec::new(), new_row: row }
    }

    /// Each proposed row beside the table's row of that key, if there is one.
    fn beside_the_table(
        &mut self,
        mut proposed: Rows,
        row: &[Slot],
        alias: Option<TableAlias>,
    ) -> Result<(Rows, super::Target, Slot)> {
        proposed.nest(&mut self.fields);
        proposed.scope = self.scope_of(EXCLUDED.to_owned(), &proposed, row);
        let (mut rows, target) = self.target(alias, true)?;
        rows.extend(proposed)?;
        let is_equal =
            |&at: &usize| binary(rows.value(&row[at]), BinaryOperator::Eq, rows.value(&target.column(at)));
        let on = joined(self.table.primary_key.iter().map(is_equal).collect(), &BinaryOperator::And);
        rows.join_on(on.expect("the table has a key"), true);
        let is_matched = self.is_matched(&mut rows, &target);
        Ok((rows, target, is_matched))
    }

    /// A new row also deletes its own key, which is absent. So if another transaction inserts that key first, this one
    /// conflicts and is run again, where a plain insert would have failed for good.
    fn insert_or_skip(&mut self, Proposed { rows, row, place }: Proposed) -> Result<Lowered> {
        let (mut rows, _, is_matched) = self.beside_the_table(rows, &row, Some(alias(exact("present"))))?;
        rows.filter = Some(Expr::IsFalse(Box::new(Expr::Nested(Box::new(rows.value(&is_matched))))));
        let old_key = self.key_of(&row);
        let nth = row_number(rows.values(&old_key), place.map(|place| rows.value(&place)));
        let nth = rows.add(self.fields.named("nth"), nth);
        rows.nest(&mut self.fields);
        rows.filter = Some(binary(rows.value(&nth), BinaryOperator::Eq, whole(1)));
        Ok(Lowered { rows, kind: Kind::Replace, action: code(Action::Replace), old_key, new_row: row })
    }

    fn insert_or_update(
        &mut self,
        proposed: Proposed,
        alias: Option<TableAlias>,
        update: DoUpdate,
    ) -> Result<Lowered> {
        let (Proposed { rows, row, .. }, DoUpdate { assignments, selection }) = (proposed, update);
        let (mut rows, target, is_matched) = self.beside_the_table(rows, &row, alias)?;
        if let Some(mut condition) = selection {
            check_one_value_per_row(&condition, "WHERE")?;
            self.resolver.within(&mut rows.scope, |resolver| resolver.expressions(&mut condition, &[]))?;
            rows.filter =
                Some(case(vec![(rows.value(&is_matched), condition)], Expr::value(Value::Boolean(true))));
        }
        if has_row_subquery(&assignments) {
            rows.nest(&mut self.fields);
        }
        let updated = self.updated(target.values(&rows), assignments, &mut rows)?;
        let either =
            |(updated, proposed)| case(vec![(rows.value(&is_matched), updated)], rows.value(proposed));
        let new_row = updated.into_iter().zip(&row).map(either).collect();
        let (old_key, new_row) = (self.key_of(&row), self.add_row(&mut rows, new_row));
        let action = once_for_each(rows.values(&old_key), Action::Replace);
        Ok(Lowered { rows, kind: Kind::Replace, action, old_key, new_row })
    }
}

/// The `action`, but for a row whose key another row has. A NULL in a key is another mistake, which the writer finds.
fn once_for_each(key: Vec<Expr>, action: Action) -> Expr {
    let mut terms: Vec<Expr> = key.iter().map(|value| Expr::IsNotNull(Box::new(value.clone()))).collect();
    terms.push(binary(row_number(key, None), BinaryOperator::Gt, whole(1)));
    let is_repeated = joined(terms, &BinaryOperator::And).expect("there is a term");
    case(vec![(is_repeated, code(Action::Repeated))], code(action))
}

/// The source, if it is only a VALUES list, perhaps in parentheses.
fn values_list(source: &mut Query) -> Option<&mut Values> {
    let Query { with: None, order_by: None, limit_clause: None, fetch: None, body, .. } = source else {
        return None;
    };
    match body.as_mut() {
        SetExpr::Values(list) => Some(list),
        SetExpr::Query(inner) => values_list(inner),
        _ => None,
    }
}
