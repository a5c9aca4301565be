//! What must hold between a version and the next, whichever statement leads there: DDL, `UNDROP` or a restore.
//!
//! It is asked before every append and never in a replay, since a log that was accepted must stay so.

use std::collections::HashSet;

use berth_types::{Code, PlainSource, Result, Table, TableId};

use crate::{AccessEdit, EVERYONE, Edit, Object, Snapshot};

/// A policy's subquery, with a table that has columns of the types that it reads, in their places.
struct Link<'a> {
    table: &'a Table,
    policy: &'a str,
    wanted: &'a PlainSource,
    found: &'a Table,
}

impl Snapshot {
    /// `edits` lead from this version to `after`.
    pub(crate) fn check_transition(&self, edits: &[Edit], after: &Snapshot) -> Result<()> {
        if edits.is_empty() {
            return Ok(());
        }
        self.check_new_links(edits, after)?;
        edits.iter().try_for_each(|edit| self.check_restrictions_stay(edit, after))
    }

    fn links(&self) -> impl Iterator<Item = Link<'_>> {
        self.policy_conditions().flat_map(move |(table, policy, condition)| {
            condition.sources.iter().filter_map(move |wanted| {
                let found = &*self.tables.get(&wanted.binding.key)?.table;
                wanted.check(policy, Some(found)).is_ok().then_some(Link { table, policy, wanted, found })
            })
        })
    }

    /// Earlier builds kept no former names, but the policies that are in force know those that matter.
    pub(crate) fn learn_former_names(&mut self) {
        let known = |link: Link| {
            (
                link.found.id,
                Vec::from_iter(
                    link.wanted
                        .columns
                        .iter()
                        .filter(|it| it.may_be_read(link.found))
                        .map(|it| (it.position, it.name.clone())),
                ),
            )
        };
        for (table, names) in Vec::from_iter(self.links().map(known)) {
            self.add_former_names(table, &names);
        }
    }

    /// A policy that comes to read a table, or whose table comes back, must find the columns that it means.
    fn check_new_links(&self, edits: &[Edit], after: &Snapshot) -> Result<()> {
        let earlier = HashSet::<_>::from_iter(self.links().map(|link| (link.found.id, &link.wanted.columns)));
        for Link { table, policy, wanted, found } in after.links() {
            let mut ids = [&found.id].into_iter().chain(&after.retained[&found.id].replaces);
            let replaced = edits.iter().rev().fold(found.id, |id, edit| match edit {
                Edit::Replace { old, new } if *new == id => old.id,
                _ => id,
            });
            let was_linked = |id: &TableId| earlier.contains(&(*id, &wanted.columns));
            if ids.any(was_linked)
                || was_linked(&replaced)
                || is_checked_by_restore(table.id, replaced, edits)
            {
                continue;
            }
            let mut read = wanted.columns.iter().filter(|seen| seen.may_be_read(found));
            if let Some(seen) = read.find(|seen| !after.is_or_was_called(found, seen.position, &seen.name)) {
                return Err(Code::DependentObjects.error(format!(
                    "policy \"{policy}\" of table \"{}\" depends on column \"{}\" of \"{}\", which has \"{}\" in its place",
                    table.name, seen.name, found.name, found.columns[seen.position].name
                )));
            }
        }
        Ok(())
    }

    /// A restrictive policy goes with the last of its roles, and the rows that it hid would be open to their members.
    fn check_restrictions_stay(&self, edit: &Edit, after: &Snapshot) -> Result<()> {
        let (acls, gone): (Vec<_>, _) = match edit {
            Edit::Access(AccessEdit::Restore { object: Object::Table(id), acl }) => (vec![(id, acl)], None),
            // It is refused anyway for a table that is not in the recycle bin.
            Edit::Access(AccessEdit::DropRole(name)) => {
                let has_member =
                    |role: &String| self.access.roles.get(role).is_some_and(|it| it.member_of.contains(name));
                let has_members = after.access.roles.keys().any(has_member);
                (
                    self.access
                        .tables
                        .iter()
                        .filter(|(id, _)| has_members && after.is_recycled(**id))
                        .collect(),
                    Some(name),
                )
            }
            _ => return Ok(()),
        };
        let is_gone = |role: &&String| {
            gone.map_or_else(
                || *role != EVERYONE && !after.access.roles.contains_key(*role),
                |gone| gone == *role,
            )
        };
        for (id, acl) in acls {
            let policies =
                acl.row_security.iter().flat_map(|it| &it.policies).filter(|(_, it)| !it.is_permissive);
            for (name, policy) in policies {
                if let (Some(role), Some(state)) =
                    (policy.roles.iter().find(is_gone), after.retained_table(*id))
                {
                    let advice =
                        if gone.is_some() { ", which is in the recycle bin: purge it first" } else { "" };
                    return Err(Code::DependentObjects.error(format!(
                        "role {role} is needed by restrictive policy {name} of table {}{advice}",
                        state.table.name
                    )));
                }
            }
        }
        Ok(())
    }
}

/// A restore compares the tables that it finds with those of its backup, whose columns may have been renamed before.
fn is_checked_by_restore(table: TableId, source: TableId, edits: &[Edit]) -> bool {
    let restores = |edit: &Edit| matches!(edit, Edit::Access(AccessEdit::Restore { object, .. }) if *object == Object::Table(table));
    let changes_source = |edit: &Edit| matches!(edit, Edit::Alter { before: it, .. } | Edit::Undrop(it) | Edit::Replace { old: it, .. } if it.id == source);
    edits.iter().position(restores).is_some_and(|at| {
        let (before, after) = edits.split_at(at);
        (source < table || before.contains(&Edit::Publish(source))) && !after.iter().any(changes_source)
    })
}
