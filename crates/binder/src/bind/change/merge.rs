//! MERGE: each row of the source, with the row of the table that it matches if any, goes to the first WHEN clause
//! that wants it.

use crate::ast::folded;
use crate::parse::{DEFAULT_VALUES, DO_NOTHING};
use berth_sql::change::{Action, Change, Kind};
use berth_types::{Command, Result};
use datafusion::sql::sqlparser::ast::{
    self, Merge, MergeAction, MergeClause, MergeClauseKind, MergeInsertExpr, MergeInsertKind,
    MergeUpdateExpr, TableWithJoins,
};

use super::rows::{Rows, Slot, all, case, constant, is, row_number, whole};
use super::{Affected, Rewriter, Target, code, syntax};
use crate::bind::expr::{Bound, Unknown};
use crate::bind::{Binder, Scope, unsupported};
use crate::tree::{Expr, Query, Test};
use crate::types::Type;

/// A WHEN clause that does something.
struct Arm {
    /// Whether a row has gone to it.
    is_chosen: Expr,
    action: Action,
    /// None for a DELETE.
    new_row: Option<Vec<Expr>>,
}

pub(super) fn rewrite(binder: &mut Binder, merge: &Merge) -> Result<(Query, Change)> {
    if !merge.into || merge.clauses.is_empty() {
        return Err(syntax("expected MERGE INTO table USING source ON condition WHEN ..."));
    }
    if merge.output.is_some() {
        return Err(unsupported("RETURNING in MERGE"));
    }
    let (mut rewriter, alias) = Rewriter::of(binder, &merge.table)?;
    let (mut rows, target) = rewriter.target(alias, true, &rewriter.with_select(&[]))?;
    let source = rows
        .extend(rewriter.rows_of(&[TableWithJoins { relation: merge.source.clone(), joins: Vec::new() }])?)?;
    let on = rewriter.condition(&mut rows.scope, &merge.on, "JOIN conditions")?;
    let is_unmatched = |clause: &MergeClause| clause.clause_kind != MergeClauseKind::Matched;
    rows.join_to(source, on, merge.clauses.iter().any(is_unmatched));
    let is_matched = rewriter.is_matched(&mut rows, &target);

    let chosen = rewriter.choose_clause(&mut rows, is_matched, &merge.clauses)?;
    rows.nest(rewriter.binder);
    rows.filter = Some(is(rows.value(chosen), Test::NotNull));
    let mut arms = Vec::new();
    for (clause, number) in merge.clauses.iter().zip(0..).filter(|(clause, _)| !does_nothing(clause)) {
        let is_chosen = rewriter.compare(rows.value(chosen), "=", whole(number))?;
        let (action, new_row) = rewriter.effect(&clause.action, &is_chosen, &mut rows, &target)?;
        match action {
            Action::Add => rewriter.needs.insert = true,
            Action::Replace => rewriter.needs.update = true,
            Action::Delete => rewriter.needs.delete = true,
            _ => unreachable!("no clause asks for it"),
        }
        arms.push(Arm { is_chosen, action, new_row });
    }
    let mut new_row = Vec::new();
    for position in 0..rewriter.table.columns.len() {
        let values = arms
            .iter()
            .filter_map(|arm| Some((arm.is_chosen.clone(), arm.new_row.as_ref()?[position].clone())));
        new_row.push(case(values.collect(), rewriter.stored(position, Bound::Unknown(Unknown::Null))?));
    }
    let new_row = rewriter.add_row(&mut rows, new_row);
    let actions = arms.iter().map(|arm| (arm.is_chosen.clone(), code(arm.action)));
    let action = rows.add(rewriter.binder, "action", case(actions.collect(), code(Action::Add)));
    rows.nest(rewriter.binder);
    if rewriter.is_restricted {
        rewriter.check_merged(&mut rows, action, &target, &new_row)?;
    }

    // Rows that match nothing go by their new values, or they would all meet on one worker.
    let mut row = Vec::new();
    for position in rewriter.distinguishing_columns() {
        let old = rewriter.stored(position, rows.value(target.column(position)).into())?;
        row.push(case(vec![(rows.value(is_matched), old)], rows.value(new_row[position])));
    }
    row.extend(rows.values(&target.tags).into_iter().chain([rows.value(is_matched)]));
    let is_again = rewriter.compare(row_number(row, None), ">", whole(1))?;
    let action =
        case(vec![(all(vec![rows.value(is_matched), is_again]), code(Action::Repeated))], rows.value(action));
    let old_key = target.old_key;
    rewriter.finish(Affected { rows, kind: Kind::Replace, action, old_key, new_row }, None)
}

impl Rewriter<'_, '_> {
    /// Unlike UPDATE and DELETE, a MERGE fails for a row that it may see and may not change.
    fn check_merged(
        &mut self,
        rows: &mut Rows,
        action: Slot,
        target: &Target,
        new_row: &[Slot],
    ) -> Result<()> {
        let commands = [
            (self.needs.insert, Action::Add, Command::Insert),
            (self.needs.update, Action::Replace, Command::Update),
            (self.needs.delete, Action::Delete, Command::Delete),
        ];
        for (_, own, command) in commands.into_iter().filter(|(is_used, ..)| *is_used) {
            let when = self.compare(rows.value(action), "=", code(own))?;
            let when = rows.add(self.binder, "chosen", when);
            if command == Command::Insert {
                self.check_new(rows, Some(when), new_row, &[command])?;
                continue;
            }
            self.check_old(rows, when, &target.columns, command)?;
            if command == Command::Update {
                self.check_new(rows, Some(when), new_row, &self.with_select(&[command]))?;
            }
        }
        Ok(())
    }

    /// After an outer join with the table.
    pub(super) fn is_matched(&mut self, rows: &mut Rows, target: &Target) -> Slot {
        let never_null =
            target.tags.first().copied().unwrap_or_else(|| target.column(self.table.primary_key[0]));
        let is_matched = is(rows.value(never_null), Test::NotNull);
        rows.add(self.binder, "matched", is_matched)
    }

    /// The number of a row's clause, or NULL if it has none or that one does nothing.
    fn choose_clause(&mut self, rows: &mut Rows, is_matched: Slot, clauses: &[MergeClause]) -> Result<Slot> {
        let null = || constant(None::<i64>, Type::INT8);
        // For the matched rows and for the others: the clauses with a condition, and the one without.
        let mut choices = [(Vec::new(), None), (Vec::new(), None)];
        for (clause, number) in clauses.iter().zip(0..) {
            let ((conditional, last), mut scope) = match clause.clause_kind {
                MergeClauseKind::Matched => (&mut choices[0], rows.scope.clone()),
                MergeClauseKind::NotMatched | MergeClauseKind::NotMatchedByTarget => {
                    (&mut choices[1], source_only(&rows.scope))
                }
                MergeClauseKind::NotMatchedBySource => return Err(unsupported("WHEN NOT MATCHED BY SOURCE")),
            };
            if last.is_some() {
                return Err(syntax("unreachable WHEN clause specified after unconditional WHEN clause"));
            }
            let number = if does_nothing(clause) { null() } else { whole(number) };
            match &clause.predicate {
                Some(condition) => conditional.push((self.condition(&mut scope, condition, "WHEN")?, number)),
                None => *last = Some(number),
            }
        }
        let [matched, unmatched] =
            choices.map(|(conditional, last)| case(conditional, last.unwrap_or_else(null)));
        let number = case(vec![(rows.value(is_matched), matched)], unmatched);
        Ok(rows.add(self.binder, "clause", number))
    }

    fn effect(
        &mut self,
        action: &MergeAction,
        is_chosen: &Expr,
        rows: &mut Rows,
        target: &Target,
    ) -> Result<(Action, Option<Vec<Expr>>)> {
        self.sets_key |= matches!(action, MergeAction::Insert(_));
        match action {
            MergeAction::Delete { .. } => Ok((Action::Delete, None)),
            MergeAction::Update(MergeUpdateExpr {
                assignments,
                update_predicate: None,
                delete_predicate: None,
                ..
            }) => Ok((
                Action::Replace,
                Some(self.updated(target.values(rows), assignments, rows, Some(is_chosen))?),
            )),
            MergeAction::Insert(insert) if is_marked(insert, DEFAULT_VALUES) => {
                Ok((Action::Add, Some(self.with_defaults([].into_iter())?)))
            }
            MergeAction::Insert(MergeInsertExpr {
                columns,
                kind: MergeInsertKind::Values(values),
                insert_predicate: None,
                ..
            }) if values.rows.len() == 1 => {
                let (values, mut scope) = (&values.rows[0].content, source_only(&rows.scope));
                let mut given = Vec::new();
                for (position, value) in self.filled(columns, values.len())?.into_iter().zip(values) {
                    given.push((position, self.assigned(position, value, &mut scope)?));
                }
                Ok((Action::Add, Some(self.with_defaults(given.into_iter())?)))
            }
            other => Err(syntax(format!("syntax error in THEN {other}"))),
        }
    }
}

/// The table, which comes first, is left with no name and no columns.
fn source_only(both: &Scope) -> Scope {
    let columns = both.columns[both.relations[0].columns.len()..].to_vec();
    let table = Scope::of(String::new(), Vec::new()).relations;
    Scope { relations: [&table[..], &both.relations[1..]].concat(), columns }
}

fn does_nothing(clause: &MergeClause) -> bool {
    match &clause.action {
        MergeAction::Insert(insert) => is_marked(insert, DO_NOTHING),
        MergeAction::Update(update) => update.assignments.iter().any(|each| is_mark(&each.value, DO_NOTHING)),
        MergeAction::Delete { .. } => false,
    }
}

fn is_marked(insert: &MergeInsertExpr, mark: &str) -> bool {
    matches!(&insert.kind, MergeInsertKind::Values(values) if values.rows.iter().flat_map(|row| row.first()).any(|value| is_mark(value, mark)))
}

fn is_mark(value: &ast::Expr, mark: &str) -> bool {
    matches!(value, ast::Expr::Identifier(word) if folded(word) == mark)
}
