//! What a session may do, and its statements about roles, grants and owners.
//!
//! What a statement reads and which rows it changes is checked by the coordinator, against its plan. Its DDL is checked
//! against the edits that it has added to its transaction, and again at the commit.
//! Both name tables by their ids, so a name cannot come to
//! mean another in between, and a new kind of statement cannot forget its check.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_catalog::{AccessEdit, Acl, Edit, Object, Pinned, Privileges, Rights, RoleChange, Snapshot};
use berth_coordinator::{Caller, Settings, Source};
use berth_types::{Code, Name, PUBLIC, RelationKind, Result, TEMPORARY, Table, TableId};
use berth_writer::TableSpec;

use super::{Outcome, Session, done};
use crate::sql::{AccessStatement, RoleOptions, Target};
use crate::users::Role;

impl AccessStatement {
    pub fn tag(&self) -> &'static str {
        match self {
            AccessStatement::CreateRole { .. } => "CREATE ROLE",
            AccessStatement::AlterRole { .. } | AccessStatement::RoleSetting { .. } => "ALTER ROLE",
            AccessStatement::CreateResourceGroup { .. } => "CREATE RESOURCE GROUP",
            AccessStatement::AlterResourceGroup { .. } => "ALTER RESOURCE GROUP",
            AccessStatement::DropResourceGroups { .. } => "DROP RESOURCE GROUP",
            AccessStatement::DropRoles { .. } => "DROP ROLE",
            AccessStatement::Membership { is_granted: true, .. } => "GRANT ROLE",
            AccessStatement::Membership { .. } => "REVOKE ROLE",
            AccessStatement::Grant { on: Target::FutureTablesIn { .. }, .. } => "ALTER DEFAULT PRIVILEGES",
            AccessStatement::Grant { is_granted: true, .. }
            | AccessStatement::GrantOnPlaces { is_granted: true, .. } => "GRANT",
            AccessStatement::Grant { .. } | AccessStatement::GrantOnPlaces { .. } => "REVOKE",
            AccessStatement::Owner { tag, .. } => tag,
            AccessStatement::Reassign { .. } => "REASSIGN OWNED",
            AccessStatement::Policy(statement) => statement.tag(),
        }
    }
}

impl Session {
    /// Runs `check` unless the session's user is one of the coordinator's own file.
    pub(super) fn check(&self, snapshot: &Snapshot, check: impl FnOnce(&Rights) -> Result<()>) -> Result<()> {
        self.login.principal.as_ref().map_or(Ok(()), |principal| check(&snapshot.access.rights(principal)?))
    }

    /// A role may have been made an admin, or have ceased to be one, or have been dropped. Only with `is_exact` is that
    /// known at once of another coordinator's commit.
    pub(super) async fn refresh_login(&mut self, is_exact: bool) -> Result<()> {
        let coordinator = &self.frontend.coordinator;
        self.settings.roles_group = coordinator.resource_group_of(&self.user.name);
        let (is_role, has_set_role) = (self.user.principal.is_some(), self.settings.role().is_some());
        let (is_exact, catalog) = (is_exact && (is_role || has_set_role), coordinator.catalog());
        // Nothing later asks whether the user is still a member of the role that it has set.
        let is_fresh = is_exact || is_role && has_set_role;
        let snapshot = if is_fresh { catalog.sync().await? } else { catalog.cached() };
        self.assume_role(&snapshot)?;
        self.transaction.seen.extend(is_exact.then_some(snapshot));
        Ok(())
    }

    /// Before an admin looks at others' work or stops it: a coordinator that was paused or is cut off may not have heard
    /// that the role is one no more. Other roles reach only their own, and need no catalog for that.
    pub(super) async fn confirm_admin(&mut self) -> Result<()> {
        self.refresh_login(self.login.role == Role::Admin).await
    }

    /// For the coordinator to check a plan by.
    pub(super) fn caller(&self) -> Option<Caller> {
        let (session_role, is_admins_session) = (self.user.own().role, self.user.role == Role::Admin);
        self.login.principal.clone().map(|principal| Caller { principal, session_role, is_admins_session })
    }

    /// A role may learn the columns only of those tables that are listed for it.
    pub(super) fn check_seen(&self, keys: &[String]) -> Result<()> {
        let Some(principal) = &self.login.principal else { return Ok(()) };
        let newest = self.frontend.coordinator.catalog().cached().as_edited(self.edits())?;
        let read =
            self.pinned_version().map(|version| version.snapshot().as_edited(self.edits())).transpose()?;
        let read = read.as_ref().unwrap_or(&newest);
        let mut tables = keys.iter().filter_map(|key| Some(&*read.tables.get(key)?.table));
        let granting = newest.clone().with_grants_for(read);
        tables.try_for_each(|table| granting.check_seen_by(principal, table))
    }

    /// Nor may it learn them from a mistake in `source`, whose planning has this outcome.
    pub(super) async fn concealing<T>(
        &self,
        outcome: Result<T>,
        source: Source,
        settings: &Settings,
        version: Option<&Pinned>,
    ) -> Result<T> {
        let (caller, planned) = (self.caller(), (&source, settings));
        self.frontend.coordinator.concealing(outcome, caller.as_ref(), planned, (self.edits(), version)).await
    }

    /// Before it is told anything about a table that DDL names. A schema's owner may drop what it does not see.
    pub(super) fn check_known(&self, table: &Table, snapshot: &Snapshot) -> Result<()> {
        self.check(snapshot, |it| {
            it.check_schema_owner(table.schema_name()).or_else(|_| it.check_seen(table))
        })
    }

    /// Before anything is loaded into it.
    pub(super) fn check_create(&self, spec: &TableSpec, snapshot: &Snapshot) -> Result<()> {
        self.check(snapshot, |rights| {
            let schema = spec.schema.as_deref().unwrap_or(PUBLIC);
            if !schema.starts_with(TEMPORARY) {
                rights.check_place(schema, &spec.name, snapshot)?;
            }
            spec.plain_view.iter().try_for_each(|view| rights.check_plain_sources(&view.sources, snapshot))
        })?;
        let materialized = spec.view.iter().flat_map(|view| &view.sources).map(|source| &source.table.name);
        self.check_sources(materialized, snapshot)
    }

    /// Those of a materialized view, by key.
    pub(super) fn check_sources<'a>(
        &self,
        keys: impl IntoIterator<Item = &'a String>,
        snapshot: &Snapshot,
    ) -> Result<()> {
        let mut sources = keys.into_iter().filter_map(|key| snapshot.tables.get(key));
        self.check(snapshot, |rights| {
            sources.try_for_each(|source| {
                rights.check_table(&source.table, Privileges::SELECT)?;
                rights.check_unrestricted(&source.table, "a materialized view")
            })
        })
    }

    /// For what goes to the writer without a plan, and takes room before its statement ends.
    pub(super) async fn table_to_fill(&mut self, name: &Name, needed: Privileges) -> Result<Arc<Table>> {
        self.table_with_columns_to_fill(name, needed, &[]).await
    }

    /// Without `columns`, all of them are filled.
    pub(super) async fn table_with_columns_to_fill(
        &mut self,
        name: &Name,
        needed: Privileges,
        columns: &[String],
    ) -> Result<Arc<Table>> {
        let mut snapshot = self.snapshot().await?;
        let table = self.table_named(&snapshot, name)?;
        if self.login.principal.is_some() && self.settings.is_repeatable() {
            snapshot = self.newest().await?;
        }
        self.check(&snapshot, |rights| {
            if needed == Privileges::INSERT {
                let filled = table
                    .visible_columns()
                    .filter(|(_, it)| columns.is_empty() || columns.contains(&it.name));
                rights.check_table(&table, Privileges::NONE)?;
                rights.check_columns(&table, needed, &filled.map(|(at, _)| at).collect())?;
            } else {
                rights.check_table(&table, needed)?;
            }
            // As in PostgreSQL, no policy binds TRUNCATE.
            if needed == Privileges::TRUNCATE {
                Ok(())
            } else {
                rights.check_unrestricted(&table, "COPY FROM")
            }
        })?;
        Ok(table)
    }

    /// Makes a table that it has just created its user's.
    pub(super) fn take_ownership(&mut self, table: &Table, snapshot: &Snapshot) {
        let creator = self.login.name.to_string();
        let owner = self.login.principal.is_some().then(|| creator.clone());
        if owner.is_some() || snapshot.access.schema(table.schema_name()).defaults.contains_key(&creator) {
            self.edit_access(AccessEdit::Created { table: table.id, creator, owner });
        }
    }

    pub(super) fn edit_access(&mut self, edit: AccessEdit) {
        self.writes().edit(Edit::Access(edit));
    }

    pub(super) async fn access_statement(&mut self, statement: &AccessStatement) -> Result<Outcome> {
        let snapshot = self.newest().await?;
        let edits = self.access_edits(statement, &snapshot).await?;
        let cleared = crate::providers::passwords_to_clear(&edits, &snapshot.access);
        for edit in edits.into_iter().chain(cleared) {
            self.edit_access(edit);
        }
        // So that it is this statement that fails, if a role is missing or still owns something.
        self.newest().await?;
        Ok(done(statement.tag()))
    }

    async fn access_edits(
        &mut self,
        statement: &AccessStatement,
        snapshot: &Snapshot,
    ) -> Result<Vec<AccessEdit>> {
        let is_own_password = |name: &str, RoleOptions { change, valid_until, .. }: &RoleOptions| {
            let of_password = RoleChange { verifier: change.verifier.clone(), ..RoleChange::default() };
            *name == *self.login.name && *change == of_password && valid_until.is_none()
        };
        let needs_admin = match statement {
            AccessStatement::AlterRole { name, options } => !is_own_password(name, options),
            AccessStatement::Grant { .. }
            | AccessStatement::Owner { .. }
            | AccessStatement::Policy(_)
            | AccessStatement::RoleSetting { .. } => false,
            _ => true,
        };
        if needs_admin {
            self.check_admin(statement.tag())?;
        }
        let memberships = |groups: &[String], members: &[String], is_granted| {
            let pairs = groups
                .iter()
                .flat_map(|group| members.iter().map(move |member| (group.clone(), member.clone())));
            Vec::from_iter(pairs.map(|(group, member)| AccessEdit::Membership { group, member, is_granted }))
        };
        Ok(match statement {
            AccessStatement::CreateRole { name, .. } if self.frontend.users.is_in_file(name) => {
                return Err(
                    Code::DuplicateObject.error(format!("role \"{name}\" already exists, in users.toml"))
                );
            }
            AccessStatement::CreateRole { name, options: options @ RoleOptions { groups, .. } } => {
                let made = [
                    AccessEdit::CreateRole(name.clone()),
                    AccessEdit::AlterRole(name.clone(), self.role_change(options)?),
                ];
                made.into_iter().chain(memberships(groups, std::slice::from_ref(name), true)).collect()
            }
            AccessStatement::AlterRole { name, options } => {
                vec![AccessEdit::AlterRole(name.clone(), self.role_change(options)?)]
            }
            &AccessStatement::GrantOnPlaces { ref places, privileges, ref grantees, is_granted } => {
                let grantees =
                    grantees.iter().filter(|it| self.frontend.users.role_in_file(it) != Some(Role::Admin));
                let pairs =
                    grantees.flat_map(|grantee| places.iter().map(|place| (place.clone(), grantee.clone())));
                pairs
                    .map(|(place, grantee)| AccessEdit::GrantOnPlace {
                        place,
                        grantee,
                        privileges,
                        is_granted,
                    })
                    .collect()
            }
            AccessStatement::DropRoles { names, if_exists } => {
                let (present, absent): (Vec<_>, Vec<_>) = names
                    .iter()
                    .cloned()
                    .partition(|name| !if_exists || snapshot.access.roles.contains_key(name));
                self.notices
                    .extend(absent.iter().map(|name| format!("role \"{name}\" does not exist, skipping")));
                present.into_iter().map(AccessEdit::DropRole).collect()
            }
            AccessStatement::Membership { groups, members, is_granted } => {
                memberships(groups, members, *is_granted)
            }
            AccessStatement::Policy(statement) => Box::pin(self.policy_edits(statement, snapshot)).await?,
            &AccessStatement::Grant { ref on, privileges, ref on_columns, ref grantees, is_granted } => {
                let (creator, mut edits) = (self.creator_in(on, snapshot)?, Vec::new());
                let objects = self.owned_objects(on, snapshot)?;
                let mut grantees = BTreeSet::from_iter(grantees);
                // Those of the file can read everything as it is.
                let all = on_columns.iter().fold(privileges, |all, (more, _)| all | *more);
                grantees.retain(|name| !is_granted || !self.is_beyond_grants(name, all));
                // First, since a short statement can ask for very many.
                let bytes_of_each: usize = grantees.iter().map(|name| size_of::<Edit>() + name.len()).sum();
                let columns: usize = on_columns.iter().map(|(_, names)| names.len()).sum();
                self.charge_edits(objects.len() * bytes_of_each * (1 + columns))?;
                for object in objects {
                    for &(privileges, ref names) in on_columns {
                        let (table, columns) = columns_named(&object, names, snapshot)?;
                        edits.extend(grantees.iter().map(|&grantee| {
                            let (columns, grantee) = (columns.clone(), grantee.clone());
                            AccessEdit::GrantOnColumns { table, columns, grantee, privileges, is_granted }
                        }));
                    }
                    for &grantee in
                        grantees.iter().filter(|_| on_columns.is_empty() || privileges != Privileges::NONE)
                    {
                        let (object, creator, grantee) = (object.clone(), creator.clone(), grantee.clone());
                        edits.push(AccessEdit::Grant { object, creator, grantee, privileges, is_granted });
                    }
                }
                edits
            }
            AccessStatement::Owner { of, owner, .. } => {
                let owner = self.new_owner(owner, snapshot)?;
                let objects = self.owned_objects(of, snapshot)?;
                self.check_gives_no_view_to_an_admin(&objects, owner.as_deref(), snapshot)?;
                objects.into_iter().map(|object| AccessEdit::Owner { object, owner: owner.clone() }).collect()
            }
            AccessStatement::RoleSetting { role, name, value } => {
                self.role_setting_edits(role, name.as_deref(), value.as_deref(), snapshot)?
            }
            AccessStatement::CreateResourceGroup { name, if_not_exists: true, .. }
                if snapshot.access.resource_groups.contains_key(name) =>
            {
                self.notices.push(format!("resource group \"{name}\" already exists, skipping"));
                Vec::new()
            }
            AccessStatement::CreateResourceGroup { name, limits, .. } => vec![
                AccessEdit::CreateResourceGroup(name.clone()),
                AccessEdit::AlterResourceGroup(name.clone(), limits.clone()),
            ],
            AccessStatement::AlterResourceGroup { name, limits } => {
                vec![AccessEdit::AlterResourceGroup(name.clone(), limits.clone())]
            }
            AccessStatement::DropResourceGroups { names, if_exists } => {
                let is_dropped =
                    |name: &String| !if_exists || snapshot.access.resource_groups.contains_key(name);
                let (present, absent): (Vec<_>, Vec<_>) = names.iter().cloned().partition(is_dropped);
                self.notices.extend(
                    absent.iter().map(|it| format!("resource group \"{it}\" does not exist, skipping")),
                );
                present.into_iter().map(AccessEdit::DropResourceGroup).collect()
            }
            AccessStatement::Reassign { from, to } => {
                from.iter().try_for_each(|role| snapshot.access.check_role(role))?;
                let owner = self.new_owner(to, snapshot)?;
                let is_theirs =
                    |it: &Object| snapshot.access.acl(it).owner.as_ref().is_some_and(|it| from.contains(it));
                let recycled =
                    snapshot.recycled_tables().into_iter().map(|(it, _)| Object::Table(it.table.id));
                let objects = snapshot.objects().chain(recycled).filter(is_theirs);
                // A new owner opens it, which must be decided for each by name.
                let is_closed = |it: &Object| is_theirs(it) && snapshot.access.acl(it).is_closed;
                let mut tables = snapshot.tables.values().map(|state| &state.table);
                if let Some(closed) = tables.find(|table| is_closed(&Object::Table(table.id))) {
                    let why = Acl::why_closed(closed);
                    return Err(Code::DependentObjects.error(format!("{why}: do that or drop it first")));
                }
                objects.map(|object| AccessEdit::Owner { object, owner: owner.clone() }).collect()
            }
        })
    }

    fn role_change(&self, options: &RoleOptions) -> Result<RoleChange> {
        let instant = |text: &str| match &*text.trim().to_ascii_lowercase() {
            "infinity" => Ok(i64::MAX),
            "-infinity" => Ok(0),
            _ => berth_sql::literals::timestamptz(text, self.settings.time_zone()),
        };
        let valid_until_us = options.valid_until.as_deref().map(instant).transpose()?;
        Ok(RoleChange { valid_until_us, ..options.change.clone() })
    }

    pub(super) fn check_admin(&self, what: &str) -> Result<()> {
        match self.login.role {
            Role::Admin => Ok(()),
            _ => Err(Code::Forbidden.error(format!("permission denied: {what} needs an admin"))),
        }
    }

    fn is_beyond_grants(&self, name: &str, privileges: Privileges) -> bool {
        match self.frontend.users.role_in_file(name) {
            Some(Role::ReadOnly) => (Privileges::SELECT | Privileges::USAGE).contains(privileges),
            role => role == Some(Role::Admin),
        }
    }

    /// None stands for the admins. Nobody can give a view more rights than their own by giving it away.
    pub(super) fn new_owner(&self, name: &str, snapshot: &Snapshot) -> Result<Option<String>> {
        let name = self.role_meant_by(name);
        self.check_may_act_as(name, snapshot)?;
        let is_own = self.login.principal.is_none() && *name == *self.login.name;
        Ok((!is_own && self.frontend.users.role_in_file(name) != Some(Role::Admin)).then(|| name.to_owned()))
    }

    /// An admin's members are no admins, but its views read everything.
    fn check_gives_no_view_to_an_admin(
        &self,
        objects: &[Object],
        owner: Option<&str>,
        snapshot: &Snapshot,
    ) -> Result<()> {
        let is_view = |object: &Object| matches!(object, Object::Table(id) if snapshot.table(*id).is_some_and(|it| it.table.kind() != RelationKind::Table));
        match objects.iter().any(is_view)
            && owner.is_none_or(|owner| snapshot.access.rights_of(owner).is_admin)
        {
            true => self.check_admin("giving a view to an admin"),
            false => Ok(()),
        }
    }

    /// A name that is in the file means that user, though a role may have it too, as after a restore.
    fn check_may_act_as(&self, role: &str, snapshot: &Snapshot) -> Result<()> {
        let is_member = |rights: &Rights| rights.is_in(role) && !self.frontend.users.is_in_file(role);
        self.check(snapshot, |rights| match rights.is_admin || is_member(rights) {
            true => Ok(()),
            false => Err(Code::Forbidden.error(format!("must be member of role \"{role}\""))),
        })
    }

    fn creator_in(&self, target: &Target, snapshot: &Snapshot) -> Result<Option<String>> {
        let Target::FutureTablesIn { creator, .. } = target else { return Ok(None) };
        let creator = creator.as_deref().unwrap_or(&self.login.name);
        if !self.frontend.users.is_in_file(creator) {
            snapshot.access.check_role(creator)?;
        }
        self.check_may_act_as(creator, snapshot).map(|()| Some(creator.to_owned()))
    }

    /// Fails unless the session's user may grant on them all.
    fn owned_objects(&self, target: &Target, snapshot: &Snapshot) -> Result<Vec<Object>> {
        let table = |table: &Table| {
            self.check(snapshot, |it| it.check_owner(table)).map(|()| Object::Table(table.id))
        };
        let schema = |name: &String, check: &dyn Fn(&Rights) -> Result<()>| {
            snapshot
                .check_schema(name)
                .and_then(|()| self.check(snapshot, check))
                .map(|()| Object::Schema(name.clone()))
        };
        match target {
            Target::Database => self.check_admin("a grant on the database").map(|()| vec![Object::Database]),
            Target::Schemas(names) => BTreeSet::from_iter(names)
                .into_iter()
                .map(|name| schema(name, &|it| it.check_schema_owner(name)))
                .collect(),
            Target::FutureTablesIn { schemas, .. } => BTreeSet::from_iter(schemas)
                .into_iter()
                .map(|name| schema(name, &|it| it.check_schema(name, Privileges::CREATE)))
                .collect(),
            Target::Tables(names) => {
                let mut seen = BTreeSet::new();
                let tables = names.iter().map(|name| self.relation_named(snapshot, name, None));
                let tables = tables.filter(|found| found.as_ref().map_or(true, |it| seen.insert(it.id)));
                tables.map(|found| table(&*found?)).collect()
            }
            Target::TablesIn(schemas) => {
                schemas.iter().try_for_each(|name| snapshot.check_schema(name))?;
                BTreeSet::from_iter(schemas)
                    .into_iter()
                    .flat_map(|name| snapshot.tables_of_schema(name))
                    .map(|state| table(&state.table))
                    .collect()
            }
        }
    }
}

/// `object` is a table or a view.
fn columns_named(
    object: &Object,
    names: &[String],
    snapshot: &Snapshot,
) -> Result<(TableId, BTreeSet<usize>)> {
    let Object::Table(id) = *object else { unreachable!("nothing else has columns") };
    let table = &snapshot.table(id).expect("it was just found").table;
    let missing = |name| {
        Code::UndefinedColumn
            .error(format!("column \"{name}\" of relation \"{}\" does not exist", table.name))
    };
    Ok((
        id,
        names.iter().map(|name| table.position(name).ok_or_else(|| missing(name))).collect::<Result<_>>()?,
    ))
}
