//! MERGE: each row of the source, with the row of the table that it matches if any, goes to the first WHEN clause
//! that wants it.

use berth_types::Result;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Merge, MergeAction, MergeClause, MergeClauseKind, MergeInsertExpr, MergeInsertKind,
    MergeUpdateExpr, Query, TableWithJoins, Value,
};

use super::rows::{Rows, Slot, case, row_number};
use super::{Lowered, Lowering, Target, code, syntax};
use crate::ast::{binary, folded, whole};
use crate::change::{Action, Change, Kind};
use crate::parse::{DEFAULT_VALUES, DO_NOTHING};
use crate::resolve::calls::check_one_value_per_row;
use crate::resolve::scope::{Resolver, Scope, unsupported};

/// A WHEN clause that does something.
struct Arm {
    /// Whether a row has gone to it.
    is_chosen: Expr,
    action: Action,
    /// None for a DELETE.
    new_row: Option<Vec<Expr>>,
}

pub(super) fn lower(resolver: &mut Resolver, merge: Merge) -> Result<(Box<Query>, Change)> {
    if !merge.into || merge.clauses.is_empty() {
        return Err(syntax("expected MERGE INTO table USING source ON condition WHEN ..."));
    }
    if merge.output.is_some() {
        return Err(unsupported("RETURNING in MERGE"));
    }
    let (mut lowering, alias) = Lowering::of(resolver, merge.table)?;
    let (mut rows, target) = lowering.target(alias, true)?;
    rows.extend(lowering.rows_of(vec![TableWithJoins { relation: merge.source, joins: Vec::new() }])?)?;
    let mut on = *merge.on;
    lowering.resolver.within(&mut rows.scope, |resolver| resolver.expressions(&mut on, &[]))?;
    let is_unmatched = |clause: &MergeClause| clause.clause_kind != MergeClauseKind::Matched;
    rows.join_on(on, merge.clauses.iter().any(is_unmatched));
    let is_matched = lowering.is_matched(&mut rows, &target);

    let chosen = lowering.choose_clause(&mut rows, &is_matched, &merge.clauses)?;
    rows.nest(&mut lowering.fields);
    rows.filter = Some(Expr::IsNotNull(Box::new(rows.value(&chosen))));
    let mut arms = Vec::new();
    for (clause, number) in merge.clauses.into_iter().zip(0..).filter(|(clause, _)| !does_nothing(clause)) {
        let (action, new_row) = lowering.effect(clause.action, &mut rows, &target)?;
        match action {
            Action::Add => lowering.needs.insert = true,
            Action::Replace => lowering.needs.update = true,
            Action::Delete => lowering.needs.delete = true,
            Action::Repeated => unreachable!("no clause asks for it"),
        }
        arms.push(Arm {
            is_chosen: binary(rows.value(&chosen), BinaryOperator::Eq, whole(number)),
            action,
            new_row,
        });
    }
    let mut new_row = Vec::new();
    for (position, column) in lowering.table.columns.iter().enumerate() {
        let values = arms
            .iter()
            .filter_map(|arm| Some((arm.is_chosen.clone(), arm.new_row.as_ref()?[position].clone())));
        new_row.push(case(values.collect(), super::assign::stored(Expr::value(Value::Null), column)));
    }
    let new_row = lowering.add_row(&mut rows, new_row);
    let actions = arms.iter().map(|arm| (arm.is_chosen.clone(), code(arm.action)));
    let action = rows.add(lowering.fields.named("action"), case(actions.collect(), code(Action::Add)));
    rows.nest(&mut lowering.fields);

    // Rows that match nothing go by their new values, or they would all meet on one worker.
    let either = |position: usize| {
        let old = rows.value(&target.column(position));
        case(vec![(rows.value(&is_matched), old)], rows.value(&new_row[position]))
    };
    let mut row: Vec<Expr> = lowering.distinguishing_columns().into_iter().map(either).collect();
    row.extend(rows.values(&target.tags).into_iter().chain([rows.value(&is_matched)]));
    let is_again = binary(row_number(row, None), BinaryOperator::Gt, whole(1));
    let is_repeated = binary(rows.value(&is_matched), BinaryOperator::And, is_again);
    let action = case(vec![(is_repeated, code(Action::Repeated))], rows.value(&action));
    let old_key = target.old_key;
    lowering.finish(Lowered { rows, kind: Kind::Replace, action, old_key, new_row }, None)
}

impl Lowering<'_, '_> {
    /// After an outer join with the table.
    pub(super) fn is_matched(&mut self, rows: &mut Rows, target: &Target) -> Slot {
        let never_null =
            target.tags.first().cloned().unwrap_or_else(|| target.column(self.table.primary_key[0]));
        let is_matched = Expr::IsNotNull(Box::new(rows.value(&never_null)));
        rows.add(self.fields.named("matched"), is_matched)
    }

    /// The number of a row's clause, or NULL if it has none or that one does nothing.
    fn choose_clause(&mut self, rows: &mut Rows, is_matched: &Slot, clauses: &[MergeClause]) -> Result<Slot> {
        let null = || Expr::value(Value::Null);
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
            match clause.predicate.clone() {
                Some(mut condition) => {
                    check_one_value_per_row(&condition, "the condition of a WHEN clause")?;
                    self.resolver.within(&mut scope, |resolver| resolver.expressions(&mut condition, &[]))?;
                    conditional.push((condition, number));
                }
                None => *last = Some(number),
            }
        }
        let [matched, unmatched] =
            choices.map(|(conditional, last)| case(conditional, last.unwrap_or_else(null)));
        let number = case(vec![(rows.value(is_matched), matched)], unmatched);
        Ok(rows.add(self.fields.named("clause"), number))
    }

    fn effect(
        &mut self,
        action: MergeAction,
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
            }) => Ok((Action::Replace, Some(self.updated(target.values(rows), assignments, rows)?))),
            MergeAction::Insert(insert) if is_marked(&insert, DEFAULT_VALUES) => {
                Ok((Action::Add, Some(self.with_defaults([].into_iter())?)))
            }
            MergeAction::Insert(MergeInsertExpr {
                columns,
                kind: MergeInsertKind::Values(mut values),
                insert_predicate: None,
                ..
            }) if values.rows.len() == 1 => {
                let (values, mut scope) = (values.rows.remove(0).content, source_only(&rows.scope));
                let mut given = Vec::new();
                for (position, value) in self.filled(&columns, values.len())?.into_iter().zip(values) {
                    given.push((position, self.assigned(position, value, &mut scope)?));
                }
                Ok((Action::Add, Some(self.with_defaults(given.into_iter())?)))
            }
            other => Err(syntax(format!("syntax error in THEN {other}"))),
        }
    }
}

/// Without the table, which comes first.
fn source_only(both: &Scope) -> Scope {
    let columns = both.columns[both.relations[0].columns.len()..].to_vec();
    Scope { relations: both.relations[1..].to_vec(), columns, fields: Vec::new() }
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

fn is_mark(value: &Expr, mark: &str) -> bool {
    matches!(value, Expr::Identifier(word) if folded(word) == mark)
}
