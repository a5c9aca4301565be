//! INSERT, and its ON CONFLICT clause. The rows that it is given are the *proposed* ones, which that clause calls
//! `excluded`.

use crate::ast::folded;
use berth_sql::change::{Action, Change, Kind};
use berth_types::{Code, Command, Result};
use datafusion::sql::sqlparser::ast::{
    self, ConflictTarget, DoUpdate, Insert, ObjectName, OnConflict, OnConflictAction, OnInsert, SetExpr,
    TableAlias, TableObject, Values,
};

use super::assign::{has_row_subquery, written_type};
use super::original::original;
use super::rows::{Rows, Slot, all, case, constant, derived, is, row_number, whole};
use super::{Affected, Rewriter, Target, code, syntax};
use crate::bind::policies::joined;
use crate::bind::{Binder, Origin, Scope, unsupported};
use crate::tree::{self, Body, Expr, Query, Test};
use crate::types::Type;

const EXCLUDED: &str = "excluded";

struct Proposed {
    rows: Rows,
    /// All of the table's columns.
    row: Vec<Slot>,
    /// Each row's place in the statement, if that was asked for.
    place: Option<Slot>,
}

pub(super) fn rewrite(binder: &mut Binder, insert: &Insert) -> Result<(Query, Change)> {
    let is_postgres = insert.into
        && !(insert.overwrite || insert.ignore || insert.replace_into || insert.has_table_keyword)
        && (&insert.or, &insert.partitioned, &insert.output) == (&None, &None, &None)
        && insert.assignments.is_empty();
    let (name, on_conflict) = match (&insert.table, &insert.on) {
        (TableObject::TableName(name), None) if is_postgres => (name, None),
        (TableObject::TableName(name), Some(OnInsert::OnConflict(clause))) if is_postgres => {
            (name, Some(clause))
        }
        _ => return Err(syntax("expected INSERT INTO table ... [ON CONFLICT ...] [RETURNING ...]")),
    };
    let mut rewriter = Rewriter::new(binder, name)?;
    let alias = insert.table_alias.as_ref().map(|given| alias(given.alias.clone()));
    let action = on_conflict.map(|clause| rewriter.on_conflict(clause)).transpose()?.flatten();
    rewriter.needs.insert = true;
    rewriter.needs.update = matches!(action, Some(OnConflictAction::DoUpdate(_)));
    if let Some(OnConflictAction::DoUpdate(update)) = action {
        let set = rewriter.set_list(&update.assignments)?;
        rewriter.needs.updated.extend(set.into_iter().flat_map(|(positions, _)| positions));
    }
    if on_conflict.is_some_and(|clause| clause.conflict_target.is_some()) {
        rewriter.needs.read.extend(&rewriter.table.primary_key);
    }
    // Looking for conflicts reorders the rows. But the first of a key is the one to keep, and clients match what is
    // returned to what they sent by position.
    let returns_reordered = (action.is_some() || rewriter.is_restricted) && insert.returning.is_some();
    let is_ordered = returns_reordered || action == Some(&OnConflictAction::DoNothing);
    let mut proposed = rewriter.proposed(&insert.columns, insert.source.as_deref(), is_ordered)?;
    rewriter.check_new(&mut proposed.rows, None, &proposed.row, &rewriter.with_select(&[Command::Insert]))?;
    rewriter.order = proposed.place.filter(|_| returns_reordered);
    let mut affected = match action {
        None => {
            let Proposed { rows, row, .. } = proposed;
            Affected {
                rows,
                kind: Kind::Insert,
                action: code(Action::Add),
                old_key: Vec::new(),
                new_row: row,
            }
        }
        Some(OnConflictAction::DoUpdate(update)) if rewriter.only_overwrites(update)? => {
            rewriter.overwrite(proposed)?
        }
        Some(OnConflictAction::DoUpdate(update)) => {
            rewriter.insert_or_update(proposed, alias.as_ref(), update)?
        }
        Some(OnConflictAction::DoNothing) => rewriter.insert_or_skip(proposed)?,
    };
    // RETURNING sees the table alone.
    let origin =
        alias.is_none().then(|| Origin { written_schema: None, table: Some(rewriter.table.clone()) });
    let name = alias.map_or(rewriter.table.local_name().to_owned(), |alias| folded(&alias.name));
    affected.rows.scope = rewriter.scope_of(name, &affected.rows, &affected.new_row);
    affected.rows.scope.relations[0].origin = origin;
    rewriter.finish(affected, insert.returning.as_deref())
}

/// Whether the order of its rows decides what it stores or returns.
pub(super) fn shows_order(insert: &Insert) -> bool {
    insert.returning.is_some()
        || matches!(&insert.on, Some(OnInsert::OnConflict(clause)) if clause.action == OnConflictAction::DoNothing)
}

impl Rewriter<'_, '_> {
    /// None if there can be no conflict.
    fn on_conflict<'c>(&self, clause: &'c OnConflict) -> Result<Option<&'c OnConflictAction>> {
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
                if key.is_empty() || ![self.table.key_name(), self.table.default_key_name()].contains(&name) {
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
        Ok(Some(&clause.action).filter(|_| !key.is_empty()))
    }

    fn proposed(
        &mut self,
        names: &[ObjectName],
        source: Option<&ast::Query>,
        is_ordered: bool,
    ) -> Result<Proposed> {
        let (mut rows, mut given, mut place) = (Rows::default(), Vec::new(), None);
        if let Some(source) = source {
            let (mut query, filled) = match values_list(source) {
                Some(list) => self.listed(names, list, is_ordered)?,
                None => self.selected(names, source)?,
            };
            if let (Some(_), Body::Values(listed)) = (values_list(source), &query.body)
                && let [cells] = &listed[..]
                && let Some(proposed) = self.proposed_by_runs(&filled, cells)?
            {
                return Ok(proposed);
            }
            let digested = self.binder.add_sent_flags(&mut query)?;
            let columns = self.binder.copies(&query.columns);
            for (&position, column) in filled.iter().zip(&columns) {
                given.push((position, self.stored(position, column.value().into())?));
            }
            let order = columns
                .get(filled.len())
                .map_or_else(|| row_number(Vec::new(), None), |number| number.value());
            let are_sent = Vec::from_iter(digested.iter().map(|flag| flag.map(|at| columns[at].value())));
            rows = Rows::new(Some(derived(query, "proposed", columns, false)), Scope::default());
            for (&position, is_sent) in filled.iter().zip(are_sent) {
                self.digested.push((position, is_sent.map(|it| rows.add(self.binder, "is_sent", it))));
            }
            place = is_ordered.then(|| rows.add(self.binder, "place", order));
        } else if !names.is_empty() {
            return Err(syntax("DEFAULT VALUES takes no list of columns"));
        }
        let row = self.with_defaults(given.into_iter())?;
        Ok(Proposed { row: self.add_row(&mut rows, row), rows, place })
    }

    /// An INSERT of one row may be batched. None unless it is.
    fn proposed_by_runs(&mut self, filled: &[usize], cells: &[Expr]) -> Result<Option<Proposed>> {
        let (given, key) = (filled.iter().copied().zip(cells), self.table.primary_key.clone());
        let of_key = given.clone().filter(|(at, _)| key.is_empty() || key.contains(at));
        self.allow_batches(of_key.map(|(_, cell)| cell), true);
        let Some(mut rows) = self.runs() else { return Ok(None) };
        let row = self.with_defaults(given.map(|(at, cell)| (at, cell.clone())))?;
        Ok(Some(Proposed { row: self.add_row(&mut rows, row), place: rows.run, rows }))
    }

    /// An INSERT's own VALUES list, each of whose cells has its column's type, and the columns that it fills.
    fn listed(
        &mut self,
        names: &[ObjectName],
        list: &Values,
        is_numbered: bool,
    ) -> Result<(Query, Vec<usize>)> {
        let filled = self.filled(names, list.rows.first().map_or(0, |row| row.len()))?;
        if filled.is_empty() {
            return Err(syntax("a row of VALUES must have a value"));
        }
        let mut rows = Vec::with_capacity(list.rows.len());
        for (row, number) in list.rows.iter().zip(0..) {
            if row.len() != filled.len() {
                return Err(syntax("VALUES lists must all be the same length"));
            }
            let cells =
                row.iter().zip(&filled).map(|(cell, &at)| self.assigned(at, cell, &mut Scope::default()));
            rows.push(cells.chain(is_numbered.then(|| Ok(whole(number)))).collect::<Result<Vec<_>>>()?);
        }
        let types = filled
            .iter()
            .map(|at| written_type(&self.table.columns[*at]))
            .chain(is_numbered.then_some(Type::INT8));
        let columns = types
            .zip(1..)
            .map(|(of, number)| self.binder.new_column(format!("column{number}"), of))
            .collect();
        Ok((Query::of(Body::Values(rows), columns), filled))
    }

    /// An output that has no type of its own gets its column's.
    fn selected(&mut self, names: &[ObjectName], source: &ast::Query) -> Result<(Query, Vec<usize>)> {
        let draft = self.binder.draft(source)?;
        if draft.query.columns.is_empty() {
            return Err(unsupported("an INSERT of rows with no columns"));
        }
        let filled = self.filled(names, draft.query.columns.len())?;
        let outputs =
            draft.operands().into_iter().zip(&filled).map(|(output, &position)| match output.of() {
                Some(_) => self.binder.settled(output),
                None => self.stored(position, output),
            });
        let outputs = outputs.collect::<Result<_>>()?;
        let query = self.binder.retyped(draft, outputs);
        self.original = original(&self.table, &filled, &query);
        Ok((query, filled))
    }

    /// The visible columns of `row`, as those of a relation.
    fn scope_of(&self, name: String, rows: &Rows, row: &[Slot]) -> Scope {
        let columns =
            self.table.visible_columns().map(|(at, column)| (column.name.clone(), rows.value(row[at])));
        Scope::of(name, columns.collect())
    }

    fn key_of(&self, row: &[Slot]) -> Vec<Slot> {
        self.table.primary_key.iter().map(|&position| row[position]).collect()
    }

    /// Whether the row that results is always the proposed one, so that the table need not be read.
    fn only_overwrites(&self, update: &DoUpdate) -> Result<bool> {
        let set = self.set_list(&update.assignments)?;
        let is_proposed = |(positions, value): &(Vec<usize>, &ast::Expr)| {
            matches!(value, ast::Expr::CompoundIdentifier(words)
                if words.iter().map(folded).eq([EXCLUDED, &self.table.columns[positions[0]].name]))
        };
        let is_set = |position| set.iter().any(|(own, _)| own.contains(&position));
        let mut columns = self.table.visible_columns();
        Ok(update.selection.is_none()
            && !self.is_restricted
            // The writer's upsert would leave a newer row alone.
            && self.table.version_by.is_none()
            && set.iter().all(is_proposed)
            && columns.all(|(position, _)| is_set(position) || self.table.primary_key.contains(&position)))
    }

    fn overwrite(&mut self, Proposed { mut rows, row, .. }: Proposed) -> Result<Affected> {
        rows.nest(self.binder);
        let key = rows.values(&self.key_of(&row));
        let action = match rows.run {
            Some(run) => self.for_last_run(key, rows.value(run), Action::Add)?,
            None => self.once_for_each(key, Action::Add)?,
        };
        Ok(Affected { rows, kind: Kind::Upsert, action, old_key: Vec::new(), new_row: row })
    }

    /// Each proposed row beside the table's row of that key, if there is one.
    fn beside_the_table(
        &mut self,
        mut proposed: Rows,
        row: &[Slot],
        alias: Option<&TableAlias>,
        commands: &[Command],
    ) -> Result<(Rows, Target, Slot)> {
        proposed.nest(self.binder);
        proposed.scope = self.scope_of(EXCLUDED.to_owned(), &proposed, row);
        let (mut rows, target) = self.target(alias, true, commands)?;
        let source = rows.extend(proposed)?;
        let key = self.table.primary_key.clone().into_iter();
        let terms = key.map(|at| self.compare(rows.value(row[at]), "=", rows.value(target.column(at))));
        let on = all(terms.collect::<Result<_>>()?);
        rows.join_to(source, on, true);
        // A row that lacks a value counts as new, so that it is refused as it is stored.
        let is_matched = self.is_matched(&mut rows, &target);
        let is_matched =
            all([rows.value(is_matched)].into_iter().chain(self.is_complete(&rows, row)).collect());
        let is_matched = rows.add(self.binder, "is_matched", is_matched);
        Ok((rows, target, is_matched))
    }

    /// Also gives whether each row's key is taken, even by a row that policies hide. The client's names must not reach that row.
    fn with_taken_keys(&mut self, proposed: Rows, row: &[Slot]) -> Result<(Rows, Slot)> {
        let (mut rows, _, is_taken) =
            self.beside_the_table(proposed, row, Some(&alias("present".into())), &[])?;
        rows.scope = Scope::default();
        Ok((rows, is_taken))
    }

    /// Whether it has all the values that NOT NULL asks for outside the key. None if it asks for none.
    fn is_complete(&self, rows: &Rows, row: &[Slot]) -> Option<Expr> {
        let table = &self.table;
        let required =
            table.visible_columns().filter(|(at, it)| !it.nullable && !table.primary_key.contains(at));
        let terms = Vec::from_iter(required.map(|(at, _)| is(rows.value(row[at]), Test::NotNull)));
        (!terms.is_empty()).then(|| all(terms))
    }

    /// A new row also deletes its own key, which is absent. So if another transaction inserts that key first, this one
    /// conflicts and is run again, where a plain insert would have failed for good.
    fn insert_or_skip(&mut self, Proposed { rows, row, place }: Proposed) -> Result<Affected> {
        let (mut rows, is_taken) = self.with_taken_keys(rows, &row)?;
        let is_free = is(rows.value(is_taken), Test::False);
        rows.filter =
            Some(joined(self.is_refused(&rows).into_iter().chain([is_free]).collect(), tree::Kind::Or));
        let old_key = self.key_of(&row);
        let faults = self.is_refused(&rows).into_iter().chain(self.is_complete(&rows, &row));
        let alike = rows.values(&old_key).into_iter().chain(faults).collect();
        let nth = row_number(alike, place.map(|place| rows.value(place)));
        self.keep_first(&mut rows, nth)?;
        Ok(Affected { rows, kind: Kind::Replace, action: code(Action::Replace), old_key, new_row: row })
    }

    fn insert_or_update(
        &mut self,
        proposed: Proposed,
        alias: Option<&TableAlias>,
        update: &DoUpdate,
    ) -> Result<Affected> {
        let (Proposed { rows, row, .. }, DoUpdate { assignments, selection }) = (proposed, update);
        let (rows, is_taken) = match self.is_restricted {
            true => self.with_taken_keys(rows, &row).map(|(rows, is_taken)| (rows, Some(is_taken)))?,
            false => (rows, None),
        };
        let commands = self.with_select(&[Command::Update]);
        let (mut rows, target, is_matched) = self.beside_the_table(rows, &row, alias, &commands)?;
        if let Some(is_taken) = is_taken {
            let is_hidden = all(vec![rows.value(is_taken), is(rows.value(is_matched), Test::False)]);
            self.violations.push((rows.add(self.binder, "hidden", is_hidden), Action::Protected));
        }
        if let Some(condition) = selection {
            let condition = self.condition(&mut rows.scope, condition, "WHERE")?;
            let refused = self.is_refused(&rows).map(|is_refused| (is_refused, constant(true, Type::BOOL)));
            let arms = refused.into_iter().chain([(rows.value(is_matched), condition)]);
            rows.filter = Some(case(arms.collect(), constant(true, Type::BOOL)));
        }
        if has_row_subquery(assignments) {
            rows.nest(self.binder);
        }
        let is_updated = rows.value(is_matched);
        let updated = self.updated(target.values(&rows), assignments, &mut rows, Some(&is_updated))?;
        self.batching.take_if(|_| self.sets_key || has_row_subquery(assignments));
        self.batching.iter_mut().for_each(|batching| batching.takes_repeats = false);
        let either =
            |(updated, &proposed)| case(vec![(rows.value(is_matched), updated)], rows.value(proposed));
        let new_row = updated.into_iter().zip(&row).map(either).collect();
        let (old_key, new_row) = (self.key_of(&row), self.add_row(&mut rows, new_row));
        self.check_new(&mut rows, Some(is_matched), &new_row, &commands)?;
        let action = self.once_for_each(rows.values(&old_key), Action::Replace)?;
        Ok(Affected { rows, kind: Kind::Replace, action, old_key, new_row })
    }

    /// The `action`, but for a row whose key another row has. A NULL in a key is another mistake, which the writer finds.
    fn once_for_each(&mut self, key: Vec<Expr>, action: Action) -> Result<Expr> {
        let mut terms = Vec::from_iter(key.iter().map(|value| is(value.clone(), Test::NotNull)));
        terms.push(self.compare(row_number(key, None), ">", whole(1))?);
        Ok(case(vec![(all(terms), code(Action::Repeated))], code(action)))
    }
}

fn alias(name: ast::Ident) -> TableAlias {
    TableAlias { explicit: true, name, columns: Vec::new(), at: None }
}

/// The source, if it is only a VALUES list, perhaps in parentheses.
fn values_list(source: &ast::Query) -> Option<&Values> {
    let ast::Query { with: None, order_by: None, limit_clause: None, fetch: None, body, locks, .. } = source
    else {
        return None;
    };
    match &**body {
        _ if !locks.is_empty() => None,
        SetExpr::Values(list) => Some(list),
        SetExpr::Query(inner) => values_list(inner),
        _ => None,
    }
}
