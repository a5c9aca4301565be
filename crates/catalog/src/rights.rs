//! Whether a role may do something. It reads nothing but the snapshot.

pub(crate) mod earlier;

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::{Code, Error, PUBLIC, PlainSource, Result, SYSTEM, TEMPORARY, Table, TableId, TableState};

use crate::access::{Access, Acl, EVERYONE, Grants, Object, Principal, Privileges, READ_ALL_DATA};
use crate::{Edit, SchemaEdit, Snapshot};

/// One role's, with those of its groups.
pub struct Rights<'a> {
    access: &'a Access,
    /// Itself first, and then all the groups that it is in, directly or not.
    roles: Vec<&'a str>,
    pub is_admin: bool,
}

impl Snapshot {
    /// Without the tables and views that are not listed for `principal`. None sees all.
    pub fn as_seen_by(self: Arc<Self>, principal: Option<&Principal>) -> Result<Arc<Snapshot>> {
        self.clone().as_seen_under(&self, principal)
    }

    /// The same by a later version, [with its grants for](Snapshot::with_grants_for) this one.
    pub fn as_seen_under(
        self: Arc<Self>,
        newest: &Snapshot,
        principal: Option<&Principal>,
    ) -> Result<Arc<Snapshot>> {
        let Some(principal) = principal else { return Ok(self) };
        let (rights, mut seen) = (newest.access.rights(principal)?, Snapshot::clone(&self));
        let is_listed = |table: &Table| rights.sees(table) && newest.was_listed(principal, table);
        let listed = self.tables.iter().filter(|(_, state)| is_listed(&state.table));
        // A table's sizes and ranges tell of its hidden rows too.
        let shown = |state: &Arc<TableState>| match newest.is_or_was_restricted(principal, state.table.id) {
            true => Arc::new(TableState::empty(state.table.clone())),
            false => state.clone(),
        };
        seen.tables = listed.map(|(key, state)| (key.clone(), shown(state))).collect();
        Ok(Arc::new(seen))
    }

    /// The database, its schemas, and their tables and views.
    pub fn objects(&self) -> impl Iterator<Item = Object> {
        let schemas = self.schemas.keys().cloned().chain([PUBLIC.to_owned()]).map(Object::Schema);
        [Object::Database]
            .into_iter()
            .chain(schemas)
            .chain(self.tables.values().map(|it| Object::Table(it.table.id)))
    }
}

impl Access {
    /// Fails once its role has been dropped, or the user who has set it may no longer do so.
    pub fn rights(&self, principal: &Principal) -> Result<Rights<'_>> {
        let denied =
            |why: &str| Code::Forbidden.error(format!("permission denied: role {} {why}", principal.name));
        let found = self.roles.get_key_value(&*principal.name).filter(|(_, role)| role.id == principal.id);
        let rights = self.rights_of(found.ok_or_else(|| denied("was dropped"))?.0);
        let is_member = |id| {
            let mut members =
                self.roles.iter().filter(|(_, it)| it.id == id).map(|(name, _)| self.rights_of(name));
            members.any(|it| it.is_admin || it.is_in(&principal.name) && !rights.is_admin)
        };
        if principal.set_by.is_none_or(is_member) {
            Ok(rights)
        } else {
            Err(denied("is not this user's to set"))
        }
    }

    pub fn rights_of<'a>(&'a self, name: &'a str) -> Rights<'a> {
        let (mut roles, mut next) = (vec![name], 0);
        while let Some(&role) = roles.get(next) {
            for group in self.roles.get(role).into_iter().flat_map(|role| &role.member_of) {
                if !roles.contains(&group.as_str()) {
                    roles.push(group);
                }
            }
            next += 1;
        }
        Rights { access: self, roles, is_admin: self.roles.get(name).is_some_and(|role| role.is_admin) }
    }
}

impl Rights<'_> {
    pub fn is_in(&self, role: &str) -> bool {
        self.roles.contains(&role)
    }

    pub(crate) fn groups(&self) -> impl Iterator<Item = &str> {
        self.roles[1..].iter().copied()
    }

    /// All the names by which a grant or a policy can mean it.
    pub(crate) fn grantees(&self) -> impl Iterator<Item = &str> {
        self.roles.iter().copied().chain([EVERYONE])
    }

    /// Whether the table's policies bind it.
    pub fn is_restricted(&self, table: TableId) -> bool {
        let acl = self.access.table(table);
        acl.row_security.as_ref().is_some_and(|it| it.is_enabled && (it.is_forced || !self.owns_by(acl)))
            && !self.is_admin
            && !self.access.roles.get(self.roles[0]).is_some_and(|role| role.bypasses_policies)
    }

    /// Whether it could itself read all that `view` reads. So it could of a table, which reads nothing.
    pub(crate) fn sees_through(&self, view: &Table, now: &Snapshot) -> bool {
        let is_open = |key: &str| now.tables.get(key).is_some_and(|source| self.reads_all_of(&source.table));
        view.sources().next().is_none()
            || self.may_act_as_owner(view)
            // The keys in an earlier definition may be those of other tables by now.
            || now.has_unchanged(view) && view.sources().all(is_open)
    }

    pub fn reads_all_of(&self, table: &Table) -> bool {
        self.check_table(table, Privileges::SELECT).is_ok() && !self.is_restricted(table.id)
    }

    /// A member of an admin owns that admin's views, but has not the rights with which they read.
    fn may_act_as_owner(&self, view: &Table) -> bool {
        let owner = self.access.table(view.id).owner.as_deref();
        self.is_admin
            || owner.is_some_and(|owner| self.is_in(owner) && !self.access.rights_of(owner).is_admin)
    }

    /// Whoever reads it, directly or not, and whatever has been granted.
    pub fn check_not_closed(&self, table: &Table) -> Result<()> {
        match self.access.table(table.id).is_closed && !self.is_admin {
            true => Err(Code::Forbidden.error(format!("permission denied: {}", Acl::why_closed(table)))),
            false => Ok(()),
        }
    }

    /// For `what` cannot follow policies.
    pub fn check_unrestricted(&self, table: &Table, what: &str) -> Result<()> {
        match self.is_restricted(table.id) {
            true => Err(Code::Unsupported.error(format!(
                "{what} is not supported with row-level security, which binds {} in table \"{}\"",
                self.roles[0], table.name
            ))),
            false => Ok(()),
        }
    }

    pub fn owns(&self, object: &Object) -> bool {
        self.owns_by(self.access.acl(object))
    }

    fn owns_by(&self, acl: &Acl) -> bool {
        self.is_admin || acl.owner.as_ref().is_some_and(|owner| self.is_in(owner))
    }

    fn granted(&self, acl: &Acl) -> Privileges {
        if self.owns_by(acl) {
            return Privileges::OF_TABLES | Privileges::OF_SCHEMAS;
        }
        let least =
            if self.is_in(READ_ALL_DATA) { Privileges::SELECT | Privileges::USAGE } else { Privileges::NONE };
        least | self.among(&acl.grants)
    }

    fn among(&self, grants: &Grants) -> Privileges {
        let own = self.grantees().filter_map(|role| grants.get(role));
        own.fold(Privileges::NONE, |all, granted| all | *granted)
    }

    /// Those on which it has been granted `needed`. An admin needs no grant.
    pub fn places(&self, needed: Privileges) -> Vec<String> {
        let places = self.access.places.iter().filter(|(_, grants)| self.among(grants).contains(needed));
        places.map(|(place, _)| place.clone()).collect()
    }

    pub fn on(&self, object: &Object) -> Privileges {
        let of_others =
            if matches!(object, Object::Table(_)) { Privileges::OF_SCHEMAS } else { Privileges::OF_TABLES };
        self.granted(self.access.acl(object)).without(of_others)
    }

    /// What it has been granted on that column itself.
    pub fn on_column(&self, table: TableId, position: usize) -> Privileges {
        self.access.table(table).columns.get(&position).map_or(Privileges::NONE, |grants| self.among(grants))
    }

    /// It needs one privilege on the table, or on each of `columns`. If there are none, any column will do.
    pub fn check_columns(&self, table: &Table, needed: Privileges, columns: &BTreeSet<usize>) -> Result<()> {
        let has = |position| self.on_column(table.id, position).contains(needed);
        self.check_named_by_a_view(table, needed).or_else(|refusal| match columns.is_empty() {
            true if table.visible_columns().any(|(position, _)| has(position)) => Ok(()),
            false if columns.iter().all(|position| has(*position)) => Ok(()),
            _ => Err(refusal),
        })
    }

    /// To write a view or a policy, it must be able to read what that reads.
    pub fn check_plain_sources(&self, sources: &[PlainSource], tables: &Snapshot) -> Result<()> {
        for source in sources {
            let Some(state) = tables.tables.get(&source.binding.key) else { continue };
            let read = source.columns.iter().filter(|seen| seen.read_as.is_some()).map(|seen| seen.position);
            self.check_table(&state.table, Privileges::NONE)?;
            self.check_columns(&state.table, Privileges::SELECT, &read.collect())?;
        }
        Ok(())
    }

    pub fn check_schema(&self, schema: &str, needed: Privileges) -> Result<()> {
        self.check(self.access.schema(schema), needed, format_args!("schema {schema}"))
    }

    /// To give a table this name. In `public`, one like `"sales.orders"` takes that name in `sales` too.
    pub fn check_place(&self, schema: &str, name: &str, snapshot: &Snapshot) -> Result<()> {
        self.check_schema(schema, Privileges::CREATE)?;
        match name
            .split_once('.')
            .filter(|(other, _)| schema == PUBLIC && (snapshot.has_schema(other) || *other == SYSTEM))
        {
            Some((other, _)) => self.check_schema(other, Privileges::CREATE),
            None => Ok(()),
        }
    }

    /// To name a table also takes USAGE on its schema.
    pub fn check_table(&self, table: &Table, needed: Privileges) -> Result<()> {
        if !table.is_temporary() && !table.is_system() {
            self.check_schema(table.schema_name(), Privileges::USAGE)?;
        }
        self.check_named_by_a_view(table, needed)
    }

    fn check_named_by_a_view(&self, table: &Table, needed: Privileges) -> Result<()> {
        // A built-in policy leaves each role its own rows.
        let needed = if table.is_system() { needed.without(Privileges::SELECT) } else { needed };
        self.check(self.access.table(table.id), needed, format_args!("{} {}", table.kind(), table.name))
    }

    pub fn check_owner(&self, table: &Table) -> Result<()> {
        self.check_table(table, Privileges::NONE)?;
        self.owns(&Object::Table(table.id)).then_some(()).ok_or_else(|| not_owner(table.kind(), &table.name))
    }

    pub fn check_schema_owner(&self, schema: &str) -> Result<()> {
        self.owns_by(self.access.schema(schema)).then_some(()).ok_or_else(|| not_owner("schema", schema))
    }

    /// Checks that it may read `table`, and that the owner of each view on the way may read that view's sources.
    /// `checked` gains them all. `tables` says what the views' names mean.
    pub fn check_read(
        &self,
        table: &Table,
        tables: &Snapshot,
        checked: &mut BTreeSet<TableId>,
    ) -> Result<()> {
        self.check_table(table, Privileges::SELECT)?;
        self.check_owners_read(table, tables, checked)
    }

    /// The same, but for its own right to `table`.
    pub fn check_owners_read(
        &self,
        table: &Table,
        tables: &Snapshot,
        checked: &mut BTreeSet<TableId>,
    ) -> Result<()> {
        let mut open = vec![table];
        while let Some(view) = open.pop() {
            if !checked.insert(view.id) || view.sources().next().is_none() {
                continue;
            }
            for source in view.sources().filter_map(|key| Some(&*tables.tables.get(key)?.table)) {
                self.check_as_owner(view, |owner| {
                    owner.check_named_by_a_view(source, Privileges::SELECT)?;
                    view.view.iter().try_for_each(|_| owner.check_unrestricted(source, "a materialized view"))
                })?;
                open.push(source);
            }
        }
        Ok(())
    }

    /// Runs `check` with the rights of the view's owner, unless it is the admins'.
    pub fn check_as_owner(&self, view: &Table, check: impl FnOnce(&Rights) -> Result<()>) -> Result<()> {
        let Some(owner) = &self.access.table(view.id).owner else { return Ok(()) };
        check(&self.access.rights_of(owner))
            .map_err(|error| error.at(format_args!("{} {}", view.kind(), view.name)))
    }

    /// `statement` has all the edits of the edit's statement, and `before` is what they follow. A new table is checked
    /// when it is drafted, and a grant when it is written.
    pub fn check_edit(&self, edit: &Edit, statement: &[Edit], before: &Snapshot) -> Result<()> {
        let table = |id: &TableId| before.retained_table(*id).map(|state| &*state.table);
        let check_place = |table: &Table| self.check_place(table.schema_name(), table.local_name(), before);
        let check_move = |from: &Table, to: &Table| {
            self.check_owner(from)?;
            let may_take_anothers = from.name != to.name && to.schema.is_none() && to.name.contains('.');
            if from.schema != to.schema || may_take_anothers { check_place(to) } else { Ok(()) }
        };
        match edit {
            // Not for a schema's owner: the schema that the table was dropped from may have been another of that name.
            Edit::Purge(id) => table(id).map_or(Ok(()), |dropped| self.check_owner(dropped)),
            Edit::Drop(id) => table(id).map_or(Ok(()), |dropped| {
                let goes_too = |key| {
                    before.tables.get(key).is_some_and(|it| statement.contains(&Edit::Drop(it.table.id)))
                };
                let is_truncated = |edit: &Edit| matches!(edit, Edit::Replace { old, .. } if old.id == *id);
                let takes_its_column = |edit: &Edit| match edit {
                    Edit::Alter { before: old, after } => (old.visible_columns()).any(|(at, _)| {
                        after.columns.get(at).is_some_and(|it| it.is_dropped)
                            && dropped.reads_column(&old.name, at)
                    }),
                    _ => false,
                };
                let follows_another = dropped.sources().any(goes_too)
                    || statement.iter().any(|edit| is_truncated(edit) || takes_its_column(edit));
                match follows_another || self.check_schema_owner(dropped.schema_name()).is_ok() {
                    true => Ok(()),
                    false => self.check_owner(dropped),
                }
            }),
            Edit::Alter { before: old, after } => {
                // A copy that the statement has just made has no owner yet but its original's.
                let original = statement.iter().find_map(|edit| match edit {
                    Edit::Replace { old: original, new } if *new == old.id => Some(original),
                    _ => None,
                });
                check_move(original.unwrap_or(old), after)?;
                // A view that is replaced needs what a new one does.
                let replacing = after.plain_view.as_ref().filter(|_| after.plain_view != old.plain_view);
                if replacing.is_some() && !self.may_act_as_owner(old) {
                    return Err(Code::Forbidden.error(format!(
                        "permission denied: only an admin may replace view {}, which an admin owns",
                        old.name
                    )));
                }
                replacing.map_or(Ok(()), |view| self.check_plain_sources(&view.sources, before))
            }
            Edit::Undrop(new) => {
                table(&new.id).map_or(Ok(()), |old| self.check_owner(old).and_then(|()| check_place(new)))
            }
            // CREATE TABLE AS may copy its new table into a better layout.
            Edit::Replace { old, .. } if statement.contains(&Edit::Publish(old.id)) => Ok(()),
            Edit::Replace { old, .. } => self.check_table(old, Privileges::TRUNCATE),
            // It comes with the edit that it guards against.
            Edit::Save { .. } => Ok(()),
            // Only an admin's RESTORE makes one.
            Edit::Labels(_) | Edit::Rewind { .. } | Edit::Fill { .. } | Edit::FormerNames { .. } => Ok(()),
            // A session can name no temporary schema but its own.
            Edit::Schema { name, .. } if name.starts_with(TEMPORARY) => Ok(()),
            Edit::Schema { edit: SchemaEdit::Create { .. }, .. } => {
                self.check(&self.access.database, Privileges::CREATE, format_args!("the database"))
            }
            Edit::Schema { name, .. } => self.check_schema_owner(name),
            Edit::Expire { table: id, .. } => table(id).map_or(Ok(()), |table| self.check_owner(table)),
            Edit::Publish(_) | Edit::Access(_) | Edit::Recycle { .. } | Edit::Unchanged { .. } => Ok(()),
        }
    }

    /// Whether a table is listed for it.
    pub fn sees(&self, table: &Table) -> bool {
        let is_open = |(at, grants): (&usize, _)| {
            table.columns.get(*at).is_some_and(|it| it.is_visible()) && self.among(grants) != Privileges::NONE
        };
        self.on(&Object::Table(table.id)) != Privileges::NONE
            || self.access.table(table.id).columns.iter().any(is_open)
    }

    /// Any privilege will do.
    pub fn check_seen(&self, table: &Table) -> Result<()> {
        self.check_table(table, if self.sees(table) { Privileges::NONE } else { Privileges::SELECT })
    }

    fn check(&self, acl: &Acl, needed: Privileges, object: std::fmt::Arguments) -> Result<()> {
        match needed.without(self.granted(acl)) {
            Privileges::NONE => Ok(()),
            lacking => Err(Code::Forbidden
                .error(format!("permission denied for {object}: {} lacks {lacking}", self.roles[0]))),
        }
    }
}

fn not_owner(kind: impl std::fmt::Display, name: &str) -> Error {
    Code::Forbidden.error(format!("must be owner of {kind} {name}"))
}
