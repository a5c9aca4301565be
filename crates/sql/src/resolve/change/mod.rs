//! Writes an INSERT, UPDATE, DELETE or MERGE as the query that gives its [`Change`], with every name resolved.
//!
//! From here on it is a query like any other: pruned, distributed, retried, and as large as it needs to be.
//!
//! ```text
//! UPDATE t SET n = n + d FROM u WHERE t.k = u.k RETURNING n
//!
//! SELECT Replace, k, k, new_n, new_n FROM (                          action, old key, new row, returned
//!     SELECT k, n + d AS new_n FROM (
//!         SELECT t.k, n, d, row_number() OVER (PARTITION BY t.k) AS nth FROM t, u WHERE t.k = u.k)
//!     WHERE nth = 1)                                                 a row that is joined twice changes once
//! ```
//!
//! Invariant: no two rows of the result delete the same row of the table, unless one is [`Action::Repeated`].

mod assign;
mod insert;
mod lock;
mod merge;
mod rows;
mod update;

use std::mem::replace;
use std::sync::Arc;

use berth_types::{Code, Column, ColumnType, Layout, Result, Table, Textual};
use datafusion::sql::planner::object_name_to_table_reference;
use datafusion::sql::sqlparser::ast::{
    DataType, Expr, Function, FunctionArguments, ObjectName, Query, SelectItem, SetExpr, Statement,
    TableAlias, TableFactor, TableWithJoins,
};

use self::rows::{Fields, Rows, Slot, order_by};
use super::calls::check_one_value_per_row;
use super::scope::{Origin, Resolver, exact, unsupported};
use crate::ast::{call, cast, plain_arguments, query, whole};
use crate::change::{Action, Change, Kind, Needs};
use crate::error;
use crate::functions::modifiers::fitting;
use crate::source::{BY_KEY, Source};

struct Lowering<'a, 'b> {
    resolver: &'a mut Resolver<'b>,
    table: Arc<Table>,
    fields: Fields,
    /// Whether a new row may get a key that the statement has not looked up.
    sets_key: bool,
    needs: Needs,
    /// What the result is sorted by.
    order: Option<Slot>,
}

/// The table that a statement changes, as one of the relations that it reads.
struct Target {
    /// By position. `None` for a dropped column.
    columns: Vec<Option<Slot>>,
    /// The identity's columns, as they are stored. Printing a value again might give another text, or fail.
    old_key: Vec<Slot>,
    /// Random numbers that tell equal rows apart, in a table without a key that is joined.
    tags: Vec<Slot>,
}

/// A query's last step, before its RETURNING is resolved.
struct Lowered {
    rows: Rows,
    kind: Kind,
    action: Expr,
    /// The identity's columns.
    old_key: Vec<Slot>,
    /// All of the table's columns.
    new_row: Vec<Slot>,
}

impl Resolver<'_> {
    /// Leaves a query in the place of a statement that changes rows, perhaps after a WITH clause.
    pub fn change(&mut self, statement: &mut Statement) -> Result<Change> {
        let (mut with, mut written) = (None, replace(statement, Statement::Query(query("SELECT 1"))));
        if let Statement::Query(outer) = written {
            (with, written) = match *outer.body {
                SetExpr::Insert(inner)
                | SetExpr::Update(inner)
                | SetExpr::Delete(inner)
                | SetExpr::Merge(inner)
                    if outer.order_by.is_none()
                        && outer.limit_clause.is_none()
                        && outer.fetch.is_none()
                        && outer.locks.is_empty() =>
                {
                    (outer.with, inner)
                }
                _ => {
                    return Err(syntax(
                        "an INSERT, UPDATE, DELETE or MERGE has no ORDER BY, LIMIT or FOR UPDATE",
                    ));
                }
            };
        }
        with.iter_mut().try_for_each(|with| self.with(with))?;
        let (mut lowered, change) = match written {
            Statement::Insert(insert) => insert::lower(self, insert),
            Statement::Update(update) => update::lower_update(self, update),
            Statement::Delete(delete) => update::lower_delete(self, delete),
            Statement::Merge(merge) => merge::lower(self, merge),
            other => Err(unsupported(other.to_string().split_whitespace().next().unwrap_or_default())),
        }?;
        lowered.with = with;
        *statement = Statement::Query(lowered);
        Ok(change)
    }
}

impl<'a, 'b> Lowering<'a, 'b> {
    fn new(resolver: &'a mut Resolver<'b>, name: &ObjectName) -> Result<Lowering<'a, 'b>> {
        let reference = object_name_to_table_reference(name.clone(), true).map_err(error)?;
        let source = resolver.tables.get_table_source(reference).map_err(error)?;
        let Some(Source(state)) = source.downcast_ref() else {
            return Err(unsupported(format!("changing the rows of {name}")));
        };
        state.table.check_writable()?;
        let (table, fields, needs) = (state.table.clone(), Fields::default(), Needs::default());
        Ok(Lowering { table, resolver, fields, sets_key: false, needs, order: None })
    }

    /// Also gives the table's alias.
    fn of(
        resolver: &'a mut Resolver<'b>,
        target: TableFactor,
    ) -> Result<(Lowering<'a, 'b>, Option<TableAlias>)> {
        match target {
            TableFactor::Table { name, alias, args: None, sample: None, .. }
                if alias.as_ref().is_none_or(|alias| alias.columns.is_empty()) =>
            {
                Ok((Lowering::new(resolver, &name)?, alias))
            }
            other => Err(syntax(format!("expected the name of a table, found {other}"))),
        }
    }

    /// The table's rows. They are tagged if they have no key and `is_joined`, as a join may repeat them.
    fn target(&mut self, alias: Option<TableAlias>, is_joined: bool) -> Result<(Rows, Target)> {
        let SetExpr::Select(mut select) = *query("SELECT 1 FROM t").body else {
            unreachable!("it is a SELECT")
        };
        let origin = alias.is_none().then(|| Origin::of(&self.table));
        if let TableFactor::Table { name, alias: own, .. } = &mut select.from[0].relation {
            // By its key, since a WITH query of the same name does not hide it.
            let bare = || TableAlias {
                explicit: true,
                name: exact(self.table.local_name()),
                columns: Vec::new(),
                at: None,
            };
            (*name, *own) =
                (vec![exact(BY_KEY), exact(&self.table.name)].into(), alias.or_else(|| Some(bare())));
        }
        let mut rows = self.rows_of(select.from)?;
        rows.scope.relations[0].origin = origin;
        let mut columns = vec![None; self.table.columns.len()];
        for ((position, column), seen) in self.table.visible_columns().zip(rows.scope.columns.clone()) {
            columns[position] = Some(rows.add(self.fields.named(&column.name), seen.value));
        }
        let mut old_key = Vec::new();
        for position in self.table.identity() {
            let slot = columns[position].clone().expect("a dropped column is in no key");
            old_key.push(match stored_text(&rows.value(&slot)) {
                Some(text) => rows.add(self.fields.named(slot.name()), text),
                None => slot,
            });
        }
        let mut tags = Vec::new();
        if is_joined && self.table.primary_key.is_empty() {
            // Two have 106 bits: of a trillion rows, some pair shares them once in 100 million statements.
            tags = (0..2).map(|_| rows.add(self.fields.named("tag"), call("random", []))).collect();
            rows.nest(&mut self.fields);
        }
        Ok((rows, Target { columns, old_key, tags }))
    }

    fn rows_of(&mut self, mut from: Vec<TableWithJoins>) -> Result<Rows> {
        let scope = self.resolver.from(&mut from)?;
        Ok(Rows::new(from, scope))
    }

    /// With the tags, these columns tell one row of the table from all others. They include the bucket key, so that
    /// rows need not move to be compared.
    fn distinguishing_columns(&self) -> Vec<usize> {
        match &self.table.layout {
            Layout::Bucketed { key, .. } if self.table.primary_key.is_empty() => key.clone(),
            _ => self.table.primary_key.clone(),
        }
    }

    /// Adds a value for each of the table's columns. Keys are compared, and rows returned, as they will be stored.
    fn add_row(&mut self, rows: &mut Rows, values: Vec<Expr>) -> Vec<Slot> {
        let columns = self.table.columns.iter().zip(values);
        let fitted = |column: &Column, value| match column.modifier {
            Some(modifier @ berth_types::Modifier::Unrounded(_)) => {
                cast(fitting(value, modifier, false, false), crate::ast::sql_type(column))
            }
            Some(modifier) => fitting(value, modifier, column.textual.is_some(), false),
            None => value,
        };
        columns
            .map(|(column, value)| rows.add(self.fields.named(&column.name), fitted(column, value)))
            .collect()
    }

    /// The table must be the first relation in the scope of `lowered.rows`.
    fn finish(
        mut self,
        lowered: Lowered,
        returning: Option<Vec<SelectItem>>,
    ) -> Result<(Box<Query>, Change)> {
        let Lowered { mut rows, kind, action, old_key, new_row } = lowered;
        let action = rows.add(self.fields.named("action"), cast(action, DataType::SmallInt(None)));
        if returning.is_some() && !new_row.is_empty() {
            // So that what is returned is what is stored, even if it is random.
            rows.nest(&mut self.fields);
            // The cast shows that the table declares a decimal's scale, wherever the value came from.
            let stored = self.table.visible_columns().map(|(position, column)| {
                let value = rows.value(&new_row[position]);
                match (column.kind, column.textual) {
                    (ColumnType::Decimal { .. }, _)
                    | (_, Some(Textual::Array(ColumnType::Decimal { .. }))) => {
                        cast(value, crate::ast::sql_type(column))
                    }
                    _ => value,
                }
            });
            for (index, value) in stored.collect::<Vec<_>>().into_iter().enumerate() {
                rows.scope.relations[0].columns[index].value = value.clone();
                rows.scope.columns[index].value = value;
            }
        }
        let slots = [&[action][..], &old_key, &new_row].concat();
        let mut outputs: Vec<_> =
            slots.iter().map(|slot| (slot.name().to_owned(), rows.value(slot))).collect();
        self.needs.select |= returning.is_some();
        for item in returning.into_iter().flatten() {
            check_one_value_per_row(&item, "RETURNING")?;
            let columns = self.resolver.within(&mut rows.scope, |resolver| resolver.item(item, false))?;
            outputs.extend(columns.into_iter().map(|column| (column.name, column.value)));
        }
        let outputs = outputs.into_iter().map(|(name, value)| (self.fields.named(&name), value));
        let mut query = rows.select(outputs.collect());
        query.order_by = self.order.as_ref().map(|slot| order_by(rows.value(slot)));
        Ok((query, self.into_change(kind)))
    }

    /// Once all of the statement is resolved.
    fn into_change(self, kind: Kind) -> Change {
        let Lowering { table, mut needs, .. } = self;
        needs.select |= self.resolver.tables_read.contains(&table.id);
        let may_duplicate_key = !table.primary_key.is_empty() && (self.sets_key || kind == Kind::Insert);
        Change { table, kind, may_duplicate_key, needs, only_locks: false }
    }
}

impl Target {
    fn values(&self, rows: &Rows) -> Vec<Option<Expr>> {
        self.columns.iter().map(|slot| Some(rows.value(slot.as_ref()?))).collect()
    }

    fn column(&self, position: usize) -> Slot {
        self.columns[position].clone().expect("a dropped column is in no key")
    }
}

/// The text that a column's `value` is read from, if it is stored as text.
fn stored_text(value: &Expr) -> Option<Expr> {
    let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = value else { return None };
    plain_arguments(&list.args)?.into_iter().next()
}

fn code(action: Action) -> Expr {
    whole(action as u64)
}

fn syntax(message: impl Into<String>) -> berth_types::Error {
    Code::Syntax.error(message)
}
