//! UPDATE and DELETE: the rows of the table that a condition chooses, each of them once.

use berth_sql::change::{Action, Change, Kind};
use berth_types::{Command, Result};
use datafusion::sql::sqlparser::ast::{
    self, Delete, FromTable, TableAlias, TableWithJoins, Update, UpdateTableFromKind,
};

use super::assign::has_row_subquery;
use super::batch::required_value;
use super::rows::{Rows, row_number, whole};
use super::{Affected, Rewriter, Target, code, syntax};
use crate::bind::Binder;
use crate::tree::{self, Expr, Query};
use crate::types::{Base, Type};

pub(super) fn rewrite_update(binder: &mut Binder, update: &Update) -> Result<(Query, Change)> {
    let is_postgres = update.table.joins.is_empty()
        && update.order_by.is_empty()
        && (&update.limit, &update.or, &update.output) == (&None, &None, &None);
    let others = match &update.from {
        None if is_postgres => &[][..],
        Some(UpdateTableFromKind::AfterSet(others)) if is_postgres => others,
        _ => return Err(syntax("expected UPDATE table SET ... [FROM ...] [WHERE ...] [RETURNING ...]")),
    };
    let (mut rewriter, alias) = Rewriter::of(binder, &update.table.relation)?;
    rewriter.needs.update = true;
    let (mut rows, target) = rewriter.chosen(alias, others, update.selection.as_ref(), Command::Update)?;
    if has_row_subquery(&update.assignments) {
        rows.nest(rewriter.binder);
    }
    let new_row = rewriter.updated(target.values(&rows), &update.assignments, &mut rows, None)?;
    let overwrites = only_overwrites(&target.values(&rows), &new_row, rows.filter.as_ref());
    if others.is_empty() && !rewriter.sets_key && !has_row_subquery(&update.assignments) {
        rewriter.allow_batches_by_key(&rows, &target, overwrites);
    }
    let action = match rows.run.filter(|_| overwrites) {
        Some(run) => rewriter.for_last_run(rewriter.key(&rows, &target), rows.value(run), Action::Replace)?,
        None => code(Action::Replace),
    };
    let (old_key, new_row) = (target.old_key, rewriter.add_row(&mut rows, new_row));
    rewriter.check_new(&mut rows, None, &new_row, &rewriter.with_select(&[Command::Update]))?;
    let affected = Affected { rows, kind: Kind::Replace, action, old_key, new_row };
    rewriter.finish(affected, update.returning.as_deref())
}

pub(super) fn rewrite_delete(binder: &mut Binder, delete: &Delete) -> Result<(Query, Change)> {
    let is_postgres = delete.tables.is_empty()
        && delete.order_by.is_empty()
        && delete.limit.is_none()
        && delete.output.is_none();
    let table = match &delete.from {
        FromTable::WithFromKeyword(only) if is_postgres && only.len() == 1 && only[0].joins.is_empty() => {
            &only[0].relation
        }
        _ => return Err(syntax("expected DELETE FROM table [USING ...] [WHERE ...] [RETURNING ...]")),
    };
    let (mut rewriter, alias) = Rewriter::of(binder, table)?;
    rewriter.needs.delete = true;
    let others = delete.using.as_deref().unwrap_or_default();
    let (mut rows, target) = rewriter.chosen(alias, others, delete.selection.as_ref(), Command::Delete)?;
    if others.is_empty() {
        rewriter.allow_batches_by_key(&rows, &target, true);
    }
    // Later runs find the row gone.
    if let Some(run) = rows.run {
        let nth = row_number(rewriter.key(&rows, &target), Some(rows.value(run)));
        rewriter.keep_first(&mut rows, nth)?;
    }
    let (old_key, new_row) = (target.old_key, Vec::new());
    let affected = Affected { rows, kind: Kind::Delete, action: code(Action::Delete), old_key, new_row };
    rewriter.finish(affected, delete.returning.as_deref())
}

/// Whether an UPDATE reads none of the columns that it changes.
fn only_overwrites(old: &[Option<Expr>], new: &[Expr], filter: Option<&Expr>) -> bool {
    let pairs = old.iter().zip(new).filter_map(|(old, new)| Some((old.as_ref()?, new)));
    let (changed, values): (Vec<_>, Vec<_>) = pairs.filter(|(old, new)| !is_kept(old, new)).unzip();
    !values.into_iter().chain(filter).any(|value| value.any(&|part| changed.contains(&part)))
}

/// A new row may lack its column's modifier.
fn is_kept(old: &Expr, new: &Expr) -> bool {
    old == new
        || matches!(&new.kind, tree::Kind::Cast(own, _) if **own == *old && new.of == old.of.unmodified())
}

impl Rewriter<'_, '_> {
    fn key(&self, rows: &Rows, target: &Target) -> Vec<Expr> {
        self.table.primary_key.iter().map(|at| rows.value(target.column(*at))).collect()
    }

    /// If the statement's condition names one key.
    fn allow_batches_by_key(&mut self, rows: &Rows, target: &Target, takes_repeats: bool) {
        let key = self.key(rows, target);
        let values = key.iter().map(|column| required_value(rows.filter.as_ref()?, column));
        if let Some(values) = values.collect::<Option<Vec<_>>>().filter(|values| !values.is_empty()) {
            // Beside an instant, a local time that the clocks skip is the same as one after the gap.
            let is_fixed = self.binder.environment.zone.is_fixed();
            let tells = |(value, beside): &(&Expr, Type)| {
                is_fixed || beside.base != Base::Timestamptz || value.of.base == Base::Timestamptz
            };
            self.allow_batches(values.into_iter().filter(tells).map(|(value, _)| value), takes_repeats);
        }
    }

    /// A row that joins several rows of the `others` is kept with any one of them.
    fn chosen(
        &mut self,
        alias: Option<&TableAlias>,
        others: &[TableWithJoins],
        condition: Option<&ast::Expr>,
        command: Command,
    ) -> Result<(Rows, Target)> {
        let is_joined = !others.is_empty();
        let (mut rows, target) = self.target(alias, is_joined, &self.with_select(&[command]))?;
        let others = self.runs().map_or_else(|| self.rows_of(others), Ok)?;
        if let Some(others) = rows.extend(others)? {
            rows.cross_join(others);
        }
        rows.filter =
            condition.map(|condition| self.condition(&mut rows.scope, condition, "WHERE")).transpose()?;
        if is_joined {
            let columns = self.distinguishing_columns().into_iter().map(|position| target.column(position));
            let row = rows.values(&columns.chain(target.tags.clone()).collect::<Vec<_>>());
            self.keep_first(&mut rows, row_number(row, None))?;
        }
        Ok((rows, target))
    }

    /// Keeps the rows for which the window function `nth` is 1.
    pub(super) fn keep_first(&mut self, rows: &mut Rows, nth: Expr) -> Result<()> {
        let nth = rows.add(self.binder, "nth", nth);
        rows.nest(self.binder);
        rows.filter = Some(self.compare(rows.value(nth), "=", whole(1))?);
        Ok(())
    }
}
