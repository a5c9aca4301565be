//! What a change may read and write of its own table.
//!
//! A row that the policies refuse is not dropped. It gets [`Action::Forbidden`] or [`Action::Protected`], at which
//! whoever is to store it fails, on a coordinator or a worker.

use std::collections::HashSet;

use berth_sql::change::Action;
use berth_types::{Command, Result};

use super::Rewriter;
use super::rows::{Rows, Slot, case, constant, is};
use crate::bind::Scope;
use crate::bind::policies::{Clause, joined};
use crate::tree::{ColumnId, Expr, Kind, Test};
use crate::types::{Context, Type};

impl Rewriter<'_, '_> {
    /// Notes the table's columns in something that the client has written. The table comes first in `scope`.
    pub(super) fn note_read(&mut self, scope: &Scope, value: &Expr) {
        if !scope.relations.is_empty() {
            let mut used = HashSet::new();
            value.each_part(&mut |part| used.extend(part.column()));
            self.note_used(scope, &used);
        }
    }

    pub(super) fn note_used(&mut self, scope: &Scope, used: &HashSet<ColumnId>) {
        let is_used = |part: &Expr| part.column().is_some_and(|id| used.contains(&id));
        let columns = self.table.visible_columns().zip(&scope.relations[0].columns);
        self.needs.read.extend(columns.filter(|(_, (_, value))| value.any(&is_used)).map(|((at, _), _)| at));
    }

    /// As in PostgreSQL, the policies for SELECT bind a change only if it reads a column.
    pub(super) fn with_select(&self, commands: &[Command]) -> Vec<Command> {
        commands.iter().copied().chain(self.binder.rights.reads_target.then_some(Command::Select)).collect()
    }

    /// Holds a new `row` to the policies of `commands`, in those of `rows` where `when` is true. It may nest them.
    pub(super) fn check_new(
        &mut self,
        rows: &mut Rows,
        when: Option<Slot>,
        row: &[Slot],
        commands: &[Command],
    ) -> Result<()> {
        let clause = |&it: &Command| (it, if it == Command::Select { Clause::Using } else { Clause::Check });
        let row = Vec::from_iter(row.iter().copied().map(Some));
        self.check(rows, when, &row, &Vec::from_iter(commands.iter().map(clause)), Action::Forbidden)
    }

    /// The same for a row that the table has.
    pub(super) fn check_old(
        &mut self,
        rows: &mut Rows,
        when: Slot,
        row: &[Option<Slot>],
        command: Command,
    ) -> Result<()> {
        self.check(rows, Some(when), row, &[(command, Clause::Using)], Action::Protected)
    }

    fn check(
        &mut self,
        rows: &mut Rows,
        when: Option<Slot>,
        row: &[Option<Slot>],
        clauses: &[(Command, Clause)],
        otherwise: Action,
    ) -> Result<()> {
        if !self.is_restricted {
            return Ok(());
        }
        // So that what is checked is what is stored, even if it is random.
        rows.nest(self.binder);
        let mut values = vec![None; row.len()];
        for (at, column) in self.table.visible_columns() {
            let stored = |slot| {
                self.binder.coerce(rows.value(slot).into(), Type::of_column(column), Context::Assignment)
            };
            values[at] = row[at].map(stored).transpose()?;
        }
        let mut fails = is(self.binder.is_allowed(&self.table, clauses, &values)?, Test::NotTrue);
        if let Some(when) = when {
            fails = case(vec![(rows.value(when), fails)], constant(false, Type::BOOL));
        }
        self.violations.push((rows.add(self.binder, "refused", fails), otherwise));
        Ok(())
    }

    /// Whether a row has failed a check so far. No later filter may drop it.
    pub(super) fn is_refused(&self, rows: &Rows) -> Option<Expr> {
        let each = self.violations.iter().map(|(slot, _)| rows.value(*slot));
        self.is_restricted.then(|| joined(each.collect(), Kind::Or))
    }
}
