//! Writes an INSERT, UPDATE, DELETE or MERGE as the query that gives its [`Change`].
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
mod batch;
mod given_order;
mod insert;
mod lock;
mod merge;
mod original;
mod overwrite;
mod policies;
mod rows;
mod update;

use std::sync::Arc;

use berth_sql::change::{Action, Batching, Change, Kind, Needs, Original};
use berth_types::{Code, Command, Error, Layout, Result, Table, TableState};
use datafusion::sql::sqlparser::ast::{self, SetExpr};

use self::rows::{Rows, Slot, ascending, bare, case, constant};
use super::{Binder, Place, unsupported};
use crate::functions::internal::STORED_TEXT;
use crate::tree::{self, Expr, Query};
use crate::types::{Context, Type};

/// Writes one statement as its query.
struct Rewriter<'a, 'b> {
    binder: &'a mut Binder<'b>,
    state: Arc<TableState>,
    table: Arc<Table>,
    /// Whether a new row may get a key that the statement has not looked up.
    sets_key: bool,
    needs: Needs,
    /// What the result is sorted by.
    order: Option<Slot>,
    batching: Option<Batching>,
    original: Option<Original>,
    /// As [`Change::digested`], with the booleans.
    digested: Vec<(usize, Option<Slot>)>,
    /// Whether the table's policies bind the statement.
    is_restricted: bool,
    /// Whether a row has failed each of their checks, and the action that it then gets.
    violations: Vec<(Slot, Action)>,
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

/// A query's last step, before its RETURNING is bound.
struct Affected {
    rows: Rows,
    kind: Kind,
    action: Expr,
    /// The identity's columns.
    old_key: Vec<Slot>,
    /// All of the table's columns.
    new_row: Vec<Slot>,
}

impl Binder<'_> {
    /// `None` for a query that changes and locks no rows.
    pub(super) fn change(&mut self, statement: &ast::Statement) -> Result<Option<(Query, Change)>> {
        let (with, statement) = match statement {
            ast::Statement::Query(outer) => match &*outer.body {
                SetExpr::Insert(inner)
                | SetExpr::Update(inner)
                | SetExpr::Delete(inner)
                | SetExpr::Merge(inner) => {
                    let has_more =
                        outer.order_by.is_some() || outer.limit_clause.is_some() || outer.fetch.is_some();
                    if has_more || !outer.locks.is_empty() {
                        return Err(syntax(
                            "an INSERT, UPDATE, DELETE or MERGE has no ORDER BY, LIMIT or FOR UPDATE",
                        ));
                    }
                    (outer.with.as_ref(), inner)
                }
                _ if outer.locks.is_empty() => return Ok(None),
                _ => return lock::rewrite(self, outer).map(Some),
            },
            other => (None, other),
        };
        let with = with.map(|with| self.with(with)).transpose()?.unwrap_or_default();
        let rewrite = |binder: &mut Self| match statement {
            ast::Statement::Insert(insert) if insert.overwrite => overwrite::rewrite(binder, insert),
            ast::Statement::Insert(insert) => insert::rewrite(binder, insert),
            ast::Statement::Update(update) => update::rewrite_update(binder, update),
            ast::Statement::Delete(delete) => update::rewrite_delete(binder, delete),
            ast::Statement::Merge(merge) => merge::rewrite(binder, merge),
            other => Err(unsupported(other.to_string().split_whitespace().next().unwrap_or_default())),
        };
        let (mut query, mut change) = self.in_level(rewrite)?;
        if !change.needs.read.is_empty() && self.policies(&change.table)?.is_some() {
            self.rights.reads_target = true;
            (query, change) = self.in_level(rewrite)?;
        }
        let mut query = Query { with, ..query };
        if matches!(statement, ast::Statement::Insert(insert) if insert::shows_order(insert)) {
            given_order::keep(self, &mut query);
        }
        change.batching.take_if(|_| !Rewriter::fits_batches(self, &query));
        Ok(Some((query, change)))
    }
}

impl<'a, 'b> Rewriter<'a, 'b> {
    fn new(binder: &'a mut Binder<'b>, name: &ast::ObjectName) -> Result<Rewriter<'a, 'b>> {
        let state = binder.find_table(name)?;
        state.table.check_writable()?;
        let table = state.table.clone();
        let is_restricted = binder.policies(&table)?.is_some();
        // One run may change what the next is allowed.
        if is_restricted && binder.environment.is_batch {
            return Err(unsupported("a batch under row-level security"));
        }
        Ok(Rewriter {
            is_restricted,
            violations: Vec::new(),
            binder,
            state,
            table,
            sets_key: false,
            needs: Needs::default(),
            order: None,
            batching: None,
            original: None,
            digested: Vec::new(),
        })
    }

    /// Also gives the table's alias.
    fn of<'t>(
        binder: &'a mut Binder<'b>,
        target: &'t ast::TableFactor,
    ) -> Result<(Rewriter<'a, 'b>, Option<&'t ast::TableAlias>)> {
        match target {
            ast::TableFactor::Table { name, alias, args: None, sample: None, .. }
                if alias.as_ref().is_none_or(|alias| alias.columns.is_empty()) =>
            {
                Ok((Rewriter::new(binder, name)?, alias.as_ref()))
            }
            other => Err(syntax(format!("expected the name of a table, found {other}"))),
        }
    }

    /// The table's rows that `commands` may use. They are tagged if they have no key and `is_joined`, as a join may
    /// repeat them.
    fn target(
        &mut self,
        alias: Option<&ast::TableAlias>,
        is_joined: bool,
        commands: &[Command],
    ) -> Result<(Rows, Target)> {
        self.needs.select = true;
        let (mut relation, scope) = self.binder.table_relation(self.state.clone(), alias)?;
        self.binder.restrict(&mut relation, commands)?;
        let read = relation.columns.clone();
        let mut rows = Rows::new(Some(tree::FromItem::of(relation)), scope);
        let mut columns = vec![None; read.len()];
        for (at, column) in self.table.visible_columns() {
            columns[at] = Some(rows.add(self.binder, &column.name, read[at].value()));
        }
        let mut old_key = Vec::new();
        for at in self.table.identity() {
            old_key.push(rows.add(
                self.binder,
                &read[at].name,
                as_stored(&self.table.columns[at], &read[at]),
            ));
        }
        let mut tags = Vec::new();
        if is_joined && self.table.primary_key.is_empty() {
            // Two have 106 bits: of a trillion rows, some pair shares them once in 100 million statements.
            let random = Expr { kind: tree::Kind::Call(bare("random"), Vec::new()), of: Type::FLOAT8 };
            tags = (0..2).map(|_| rows.add(self.binder, "tag", random.clone())).collect();
            rows.nest(self.binder);
        }
        Ok((rows, Target { columns, old_key, tags }))
    }

    fn rows_of(&mut self, from: &[ast::TableWithJoins]) -> Result<Rows> {
        self.binder.from(from).map(|(from, scope)| Rows::new(from, scope))
    }

    fn condition(
        &mut self,
        scope: &mut super::Scope,
        condition: &ast::Expr,
        clause: &'static str,
    ) -> Result<Expr> {
        let bind =
            |binder: &mut Binder| binder.at(Place::plain(clause), |it| it.condition(condition, clause));
        self.binder.within(scope, bind).inspect(|condition| self.note_read(scope, condition))
    }

    fn compare(&mut self, left: Expr, symbol: &str, right: Expr) -> Result<Expr> {
        self.binder.operator(symbol, left.into(), right.into())
    }

    /// With the tags, these columns tell one row of the table from all others. They include the bucket key, so that
    /// rows need not move to be compared.
    fn distinguishing_columns(&self) -> Vec<usize> {
        match &self.table.layout {
            Layout::Bucketed { key, .. } if self.table.primary_key.is_empty() => key.clone(),
            _ => self.table.primary_key.clone(),
        }
    }

    /// Adds a value for each of the table's columns.
    fn add_row(&mut self, rows: &mut Rows, values: Vec<Expr>) -> Vec<Slot> {
        self.table
            .columns
            .iter()
            .zip(values)
            .map(|(column, value)| rows.add(self.binder, &column.name, value))
            .collect()
    }

    /// The table must be the first relation in the scope of `affected.rows`.
    fn finish(
        mut self,
        affected: Affected,
        returning: Option<&[ast::SelectItem]>,
    ) -> Result<(Query, Change)> {
        let Affected { mut rows, kind, action, old_key, new_row } = affected;
        let refusals = self.violations.iter().map(|(fails, action)| (rows.value(*fails), code(*action)));
        let action = case(refusals.collect(), action);
        let action = rows.add(self.binder, "action", action);
        if returning.is_some() && !new_row.is_empty() {
            // So that what is returned is what is stored, even if it is random.
            rows.nest(self.binder);
            for (index, (at, column)) in self.table.visible_columns().enumerate() {
                let value = self.binder.coerce(
                    rows.value(new_row[at]).into(),
                    Type::of_column(column),
                    Context::Assignment,
                )?;
                rows.scope.relations[0].columns[index].1 = value.clone();
                rows.scope.columns[index].1 = value;
            }
        }
        let are_sent = Vec::from_iter(self.digested.iter().filter_map(|(_, is_sent)| *is_sent));
        let slots = [&[action][..], &old_key, &new_row, &are_sent, rows.run.as_slice()].concat();
        let mut outputs = Vec::from_iter(slots.into_iter().map(|slot| rows.output(slot)));
        if let Some(items) = returning {
            (self.needs.select, self.batching) = (true, None);
            let bind = |binder: &mut Binder| binder.at(Place::plain("RETURNING"), |it| it.outputs(items));
            for (name, value) in self.binder.within(&mut rows.scope, bind)? {
                let value = self.binder.settled(value)?;
                self.note_read(&rows.scope, &value);
                outputs.push((name, value));
            }
        }
        let order = self.order.into_iter().map(|slot| ascending(rows.value(slot))).collect();
        Ok((Query { order, ..rows.select(self.binder, outputs) }, self.into_change(kind)))
    }

    /// Once all of the statement is bound.
    fn into_change(self, kind: Kind) -> Change {
        let Rewriter { table, mut needs, batching, original, digested, .. } = self;
        needs.select |= self.binder.uses.read.contains(&table.id);
        let may_duplicate_key = !table.primary_key.is_empty() && (self.sets_key || kind == Kind::Insert);
        Change {
            table,
            kind,
            may_duplicate_key,
            needs,
            only_locks: false,
            overwritten: Vec::new(),
            batching,
            original: original.map(Box::new),
            digested: digested.into_iter().map(|(at, is_sent)| (at, is_sent.is_some())).collect(),
        }
    }
}

impl Target {
    fn values(&self, rows: &Rows) -> Vec<Option<Expr>> {
        self.columns.iter().map(|slot| Some(rows.value((*slot)?))).collect()
    }

    fn column(&self, position: usize) -> Slot {
        self.columns[position].expect("a dropped column is in no key")
    }
}

/// A table's column as it is `read`, or the text that it is stored as.
fn as_stored(column: &berth_types::Column, read: &tree::Column) -> Expr {
    match column.textual {
        Some(_) => Expr { kind: tree::Kind::Call(&STORED_TEXT, vec![read.value()]), of: Type::TEXT },
        None => read.value(),
    }
}

fn code(action: Action) -> Expr {
    constant(action as i16, Type::INT2)
}

fn syntax(message: impl Into<String>) -> Error {
    Code::Syntax.error(message)
}
