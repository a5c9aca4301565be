//! UPDATE and DELETE: the rows of the table that a condition chooses, each of them once.

use berth_types::Result;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Delete, Expr, FromTable, Query, TableAlias, TableWithJoins, Update, UpdateTableFromKind,
};

use super::assign::has_row_subquery;
use super::rows::{Rows, row_number};
use super::{Lowered, Lowering, Target, code, syntax};
use crate::ast::{binary, whole};
use crate::change::{Action, Change, Kind};
use crate::resolve::scope::Resolver;

pub(super) fn lower_update(resolver: &mut Resolver, update: Update) -> Result<(Box<Query>, Change)> {
    let is_postgres = update.table.joins.is_empty()
        && update.order_by.is_empty()
        && (&update.limit, &update.or, &update.output) == (&None, &None, &None);
    let others = match update.from {
        None if is_postgres => Vec::new(),
        Some(UpdateTableFromKind::AfterSet(others)) if is_postgres => others,
        _ => return Err(syntax("expected UPDATE table SET ... [FROM ...] [WHERE ...] [RETURNING ...]")),
    };
    let (mut lowering, alias) = Lowering::of(resolver, update.table.relation)?;
    lowering.needs.update = true;
    let (mut rows, target) = lowering.chosen(alias, others, update.selection)?;
    if has_row_subquery(&update.assignments) {
        rows.nest(&mut lowering.fields);
    }
    let new_row = lowering.updated(target.values(&rows), update.assignments, &mut rows)?;
    let (old_key, new_row) = (target.old_key, lowering.add_row(&mut rows, new_row));
    let lowered = Lowered { rows, kind: Kind::Replace, action: code(Action::Replace), old_key, new_row };
    lowering.finish(lowered, update.returning)
}

pub(super) fn lower_delete(resolver: &mut Resolver, delete: Delete) -> Result<(Box<Query>, Change)> {
    let is_postgres = delete.tables.is_empty()
        && delete.order_by.is_empty()
        && delete.limit.is_none()
        && delete.output.is_none();
    let table = match delete.from {
        FromTable::WithFromKeyword(mut only)
            if is_postgres && only.len() == 1 && only[0].joins.is_empty() =>
        {
            only.remove(0).relation
        }
        _ => return Err(syntax("expected DELETE FROM table [USING ...] [WHERE ...] [RETURNING ...]")),
    };
    let (mut lowering, alias) = Lowering::of(resolver, table)?;
    lowering.needs.delete = true;
    let (rows, target) = lowering.chosen(alias, delete.using.unwrap_or_default(), delete.selection)?;
    let (old_key, new_row) = (target.old_key, Vec::new());
    let lowered = Lowered { rows, kind: Kind::Delete, action: code(Action::Delete), old_key, new_row };
    lowering.finish(lowered, delete.returning)
}

impl Lowering<'_, '_> {
    /// A row that joins several rows of the `others` is kept with any one of them.
    fn chosen(
        &mut self,
        alias: Option<TableAlias>,
        others: Vec<TableWithJoins>,
        mut condition: Option<Expr>,
    ) -> Result<(Rows, Target)> {
        let is_joined = !others.is_empty();
        let (mut rows, target) = self.target(alias, is_joined)?;
        rows.extend(self.rows_of(others)?)?;
        self.resolver.within(&mut rows.scope, |resolver| resolver.expressions(&mut condition, &[]))?;
        rows.filter = condition;
        if is_joined {
            let columns = self.distinguishing_columns().into_iter().map(|position| target.column(position));
            let row = rows.values(&columns.chain(target.tags.clone()).collect::<Vec<_>>());
            let nth = rows.add(self.fields.named("nth"), row_number(row, None));
            rows.nest(&mut self.fields);
            rows.filter = Some(binary(rows.value(&nth), BinaryOperator::Eq, whole(1)));
        }
        Ok((rows, target))
    }
}
