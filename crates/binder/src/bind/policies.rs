//! Row-level security, and which columns a statement reads.
//!
//! A table whose policies bind its reader becomes a [`Source::Restricted`], which is lowered to a filter under a
//! [barrier](berth_sql::fence). `change/policies.rs` has the checks of rows that are written.

use std::sync::Arc;

use berth_types::{
    Code, ColumnsRead, Command, Policy, PolicyCondition, Result, StoredSql, Table, TableState,
};

use super::expr::constant;
use super::{Binder, Environment, Place, Scope};
use crate::parse::with_expression;
use crate::tree::{Body, Expr, FromItem, Kind, Query, Relation, Restriction, Select, Source};
use crate::types::Type;

/// Those of one time that bind one reader.
type NamedPolicies<'a> = Vec<(&'a String, &'a Policy)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Clause {
    /// For a row that the table has.
    Using,
    /// For a new row.
    Check,
}

/// The text of a policy's condition.
#[derive(Clone, Copy)]
pub enum Text<'a> {
    New(&'a str),
    Stored(&'a PolicyCondition),
}

/// `SELECT true FROM table WHERE condition`, and that condition.
pub fn as_query(text: Text, state: &Arc<TableState>, environment: &Environment) -> Result<(Query, Expr)> {
    let mut binder = Binder::new(environment);
    binder.stored = Some(StoredSql::Resolved);
    let (relation, scope) = binder.table_relation(state.clone(), None)?;
    let row = Vec::from_iter(relation.columns.iter().map(|column| Some(column.value())));
    let condition = match text {
        Text::New(sql) => binder.policy_text(sql, scope)?,
        Text::Stored(condition) => binder.policy_condition("", condition, &state.table, &row)?,
    };
    if !binder.parameters.is_empty() {
        return Err(Code::UndefinedParameter.error("a policy cannot have parameters"));
    }
    let select = Select::of(vec![constant(true, Type::BOOL)], Some(FromItem::of(relation)));
    let body = Body::Select(Box::new(Select { filter: Some(condition.clone()), ..select }));
    Ok((Query::of(body, vec![binder.new_column("passes", Type::BOOL)]), condition))
}

impl<'a> Binder<'a> {
    /// Of the relations that have been bound so far, which are all in `query` if they are used.
    pub(super) fn note_columns_read(&mut self, query: &Query) {
        if self.rights.relations.is_empty() {
            return;
        }
        let used = query.used_columns();
        for (through, table, ids) in self.rights.relations.drain(..) {
            let columns = (0..ids.len()).filter(|at| used.contains(&ids[*at])).collect();
            self.uses.columns.insert(ColumnsRead { through, table, columns });
        }
    }

    /// `None` if all of the table's rows are open.
    pub(super) fn policies(&self, table: &Table) -> Result<Option<Vec<NamedPolicies<'a>>>> {
        match self.environment.rules.policies(self.rights.through, table.id) {
            Some(_) if self.environment.actor.refuses_policies => Err(Code::Forbidden.error(format!(
                "query would be affected by row-level security policy for table \"{}\"",
                table.local_name()
            ))),
            policies => Ok(policies),
        }
    }

    /// Leaves a table only those rows that all of `commands` may use.
    pub(super) fn restrict(&mut self, relation: &mut Relation, commands: &[Command]) -> Result<()> {
        let (Source::Table(state) | Source::Restricted(state, _)) = &relation.source else { return Ok(()) };
        if commands.is_empty() || self.policies(&state.0.table)?.is_none() {
            return Ok(());
        }
        let columns = self.copies(&relation.columns);
        let row = Vec::from_iter(columns.iter().map(|column| Some(column.value())));
        let clauses = Vec::from_iter(commands.iter().map(|command| (*command, Clause::Using)));
        let condition = self.is_allowed(&state.0.table, &clauses, &row)?;
        relation.source = Source::Restricted(state.clone(), Box::new(Restriction { columns, condition }));
        Ok(())
    }

    /// Whether a `row`, which has a value for each visible column, passes all of `clauses`.
    pub(super) fn is_allowed(
        &mut self,
        table: &Table,
        clauses: &[(Command, Clause)],
        row: &[Option<Expr>],
    ) -> Result<Expr> {
        let sets = self.policies(table)?.unwrap_or_else(|| vec![Vec::new()]);
        // A row must pass one condition of each. A policy for all commands would be in several.
        let mut choices = Vec::new();
        for (policies, &(command, clause)) in
            sets.iter().flat_map(|set| clauses.iter().map(move |it| (set, it)))
        {
            let mut own = vec![Vec::new()];
            for (name, policy) in
                policies.iter().filter(|(_, it)| it.command.is_none_or(|own| own == command))
            {
                let check = policy.check.as_ref().filter(|_| clause == Clause::Check);
                match check.or(policy.using.as_ref()) {
                    Some(condition) if policy.is_permissive => own[0].push((name, condition)),
                    Some(condition) => own.push(vec![(name, condition)]),
                    None => {}
                }
            }
            own.retain(|choice| !choices.contains(choice));
            choices.extend(own);
        }
        let mut terms = Vec::new();
        for choice in choices {
            let each = choice.into_iter().map(|(name, it)| self.policy_condition(name, it, table, row));
            terms.push(joined(each.collect::<Result<_>>()?, Kind::Or));
        }
        Ok(joined(terms, Kind::And))
    }

    fn policy_condition(
        &mut self,
        name: &str,
        condition: &PolicyCondition,
        table: &Table,
        row: &[Option<Expr>],
    ) -> Result<Expr> {
        condition.check(name, table, self.environment.tables)?;
        if !condition.sources.is_empty() && self.rights.open_policies.contains(&table.id) {
            let message =
                format!("infinite recursion detected in policy for relation \"{}\"", table.local_name());
            return Err(Code::InvalidObjectDefinition.error(message));
        }
        let seen =
            condition.columns.iter().filter_map(|it| Some((it.name.clone(), row.get(it.position)?.clone()?)));
        let scope = Scope::of(condition.alias.clone(), seen.collect());
        self.rights.open_policies.push(table.id);
        let bound = self.in_definition(condition.sources.clone(), StoredSql::Resolved, |binder| {
            let bind = |it: &mut Self| it.in_level(|it| it.policy_text(&condition.sql, scope.clone()));
            binder.by_its_age(bind, |_, _, _| false)
        });
        self.rights.open_policies.pop();
        bound
    }

    fn policy_text(&mut self, sql: &str, mut scope: Scope) -> Result<Expr> {
        with_expression(sql, |written| {
            let bind = |it: &mut Self| {
                it.at(Place::plain("policy expressions"), |it| it.condition(&written, "POLICY"))
            };
            self.within(&mut scope, bind)
        })
    }
}

/// Without any term, no row passes.
pub(super) fn joined(mut terms: Vec<Expr>, by: fn(Vec<Expr>) -> Kind) -> Expr {
    match terms.len() {
        0 => constant(false, Type::BOOL),
        1 => terms.remove(0),
        _ => Expr { kind: by(terms), of: Type::BOOL },
    }
}
