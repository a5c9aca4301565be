//! What row-level security asks of the catalog.
//!
//! A policy names the tables that it reads by their keys, as a view does, and a rename is written into it. No edit may
//! take from a policy what it reads. But a table may come back, from the recycle bin or a backup, with a policy that lacks
//! something, or is [unbound](binding). Statements that need such a policy fail.

mod binding;
mod column_names;
mod transitions;

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::{
    Code, PolicyCondition, RelationKind, RestrictedReader, Result, RowRules, RowSecurity, Table,
};

use crate::access::Earlier;
use crate::system_schema::only_rows_of;
use crate::{AccessEdit, EVERYONE, Edit, Object, Principal, Snapshot};

/// Whom a statement is planned for. The default is bound by nothing.
#[derive(Debug, Clone, Copy, Default)]
pub struct Subject<'a> {
    pub principal: Option<&'a Principal>,
    /// The name and the role that its statements are recorded under. None for an admin of the coordinator's file.
    pub sender: Option<(&'a str, Option<u32>)>,
}

impl Earlier {
    fn row_rules<'a>(&self, subject: Subject, tables: impl Iterator<Item = &'a Arc<Table>>) -> RowRules {
        let then =
            Snapshot { access: self.access.clone(), tables: self.tables.clone(), ..Snapshot::default() };
        then.own_row_rules(subject, tables)
    }
}

impl Snapshot {
    /// For a statement that may read these tables and views. Without a `principal`, only views' owners are bound.
    pub fn row_rules<'a>(&self, subject: Subject, tables: impl Iterator<Item = &'a Arc<Table>>) -> RowRules {
        let tables = Vec::from_iter(tables);
        let mut rules = self.own_row_rules(subject, tables.iter().copied());
        if let Some(earlier) = subject.principal.and_then(|principal| self.earlier_for(principal)) {
            let related = tables.into_iter().filter(|table| earlier.related.contains(&table.id));
            let mut then = earlier.row_rules(subject, related);
            rules.opaque_views.append(&mut then.opaque_views);
            rules.earlier = (!then.is_empty()).then(|| Box::new(then));
        }
        rules
    }

    /// Whether one of `tables` is an earlier form, and other policies bind their readers today than did then.
    pub fn has_other_rules_than_then<'a>(
        &self,
        subject: Subject,
        tables: impl Iterator<Item = &'a Arc<Table>>,
    ) -> bool {
        let Some(earlier) = subject.principal.and_then(|principal| self.earlier_for(principal)) else {
            return false;
        };
        let tables = Vec::from_iter(tables);
        let (then, now) = (
            earlier.row_rules(subject, tables.iter().copied()),
            self.own_row_rules(subject, tables.iter().copied()),
        );
        tables.iter().any(|it| earlier.forms.contains(&it.id))
            && (then.tables, then.readers) != (now.tables, now.readers)
    }

    fn own_row_rules<'a>(
        &self,
        Subject { principal, sender }: Subject,
        tables: impl Iterator<Item = &'a Arc<Table>>,
    ) -> RowRules {
        let (mut secured, mut owners, mut rules) = (Vec::new(), Vec::new(), RowRules::default());
        let (mut own_rows, reader) = (None, principal.map(|it| self.access.rights_of(&it.name)));
        for table in tables {
            if reader.as_ref().is_some_and(|reader| !reader.sees_through(table, self)) {
                rules.opaque_views.insert(table.id);
            }
            if table.is_system() {
                let is_admin = reader.as_ref().is_some_and(|it| it.is_admin);
                own_rows = sender.filter(|_| !is_admin).map(|sender| (table.id, only_rows_of(sender, table)));
                continue;
            }
            let acl = self.access.table(table.id);
            secured.extend(acl.row_security.as_ref().map(|security| (table.id, security)));
            let owner = acl.owner.as_deref().filter(|_| table.kind() == RelationKind::View);
            owners.extend(owner.map(|owner| (Some(table.id), owner)));
        }
        if secured.is_empty() && own_rows.is_none() {
            return rules;
        }
        for (through, name) in principal.map(|it| (None, &*it.name)).into_iter().chain(owners) {
            let rights = self.access.rights_of(name);
            let binding = secured.iter().filter(|(table, _)| rights.is_restricted(*table));
            rules.tables.extend(binding.clone().map(|&(table, security)| (table, security.clone())));
            let tables = BTreeSet::from_iter(binding.map(|(table, _)| *table));
            if !tables.is_empty() {
                let roles = rights.grantees().map(str::to_owned).collect();
                rules.readers.insert(through, RestrictedReader { roles, tables });
            }
        }
        if let Some((table, security)) = own_rows {
            rules.tables.insert(table, Arc::new(security));
            let anybody = || RestrictedReader { roles: vec![EVERYONE.into()], tables: BTreeSet::new() };
            rules.readers.entry(None).or_insert_with(anybody).tables.insert(table);
        }
        rules
    }

    /// The visible ones.
    pub(crate) fn tables_with_policies(&self) -> impl Iterator<Item = (&Table, &RowSecurity)> {
        self.access.tables.iter().filter_map(|(id, acl)| {
            let security = acl.row_security.as_deref()?;
            Some((&*self.visible_table(*id)?.table, security))
        })
    }

    fn policy_conditions(&self) -> impl Iterator<Item = (&Table, &str, &Arc<PolicyCondition>)> {
        let tables = self.tables_with_policies();
        tables.flat_map(|(table, security)| security.conditions().map(move |(name, it)| (table, name, it)))
    }

    pub(crate) fn follow_rename_in_policies(&mut self, before: &str, renamed: &Table) {
        self.repoint_policies(|source| (source.binding.key == before).then(|| renamed.name.clone()));
    }

    /// Fails if `edits`, which lead to `after`, take from a policy what it reads. `dropped` has the keys of the tables
    /// that they drop, which others may have taken.
    pub(crate) fn check_policies(
        &self,
        edits: &[Edit],
        dropped: &BTreeSet<&str>,
        after: &Snapshot,
    ) -> Result<()> {
        let comes_back = |table: &Table, condition: &PolicyCondition| {
            edits.iter().any(|edit| match edit {
                Edit::Undrop(it) => it.id == table.id || condition.source_keys().any(|key| key == it.name),
                Edit::Access(AccessEdit::Restore { object, .. }) => *object == Object::Table(table.id),
                _ => false,
            })
        };
        let in_force = after.policy_conditions().filter(|(.., it)| it.unbound_source().is_none());
        for (table, name, condition) in in_force {
            // A table's successor shares its conditions, and so may a copy.
            let shared = || self.policy_conditions().filter(|(.., other)| Arc::ptr_eq(other, condition));
            let earlier = || shared().max_by_key(|(then, ..)| then.id == table.id);
            if let Err(lack) = condition.check(name, table, &after.tables)
                && !comes_back(table, condition)
                && earlier().is_none_or(|(then, ..)| condition.check(name, then, &self.tables).is_ok())
            {
                return Err(lack);
            }
            if let Some(key) = condition.source_keys().find(|key| dropped.contains(key))
                && earlier().is_some()
            {
                return Err(Code::DependentObjects.error(format!(
                    "cannot drop \"{key}\", because policy \"{name}\" of table \"{}\" depends on it",
                    table.name
                )));
            }
        }
        Ok(())
    }

    /// After a statement, so that it is the one to fail. The commit checks again.
    pub fn check_policies_after(self: &Arc<Self>, edits: &[Edit]) -> Result<()> {
        let makes_one = |edit: &Edit| {
            matches!(
                edit,
                Edit::Undrop(_) | Edit::Access(AccessEdit::Policy { .. } | AccessEdit::Restore { .. })
            )
        };
        match self.policy_conditions().next().is_some() || edits.iter().any(makes_one) {
            true => self.as_edited(edits).map_or(Ok(()), |after| {
                self.check_policies(edits, &BTreeSet::new(), &after)?;
                self.check_transition(edits, &after)
            }),
            false => Ok(()),
        }
    }
}
