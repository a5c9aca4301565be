//! Changes to roles and grants. Whether their author may make them is checked by the session, and is a
//! [premise](crate::Premise) of the commit.

use std::sync::Arc;

use berth_types::{Code, Error, RelationKind, Result, RowSecurity, TableId};

use crate::Snapshot;
use crate::access::{Access, AccessEdit, Acl, EVERYONE, Grants, Object, Privileges, READ_ALL_DATA, Role};

const SINCE_FEATURE_VERSION: u32 = 2;
const ORPHANS_SINCE_FEATURE_VERSION: u32 = 3;
/// Each is in every checkpoint.
const ROLES_MAX: usize = 20_000;

impl Snapshot {
    pub(crate) fn edit_access(&mut self, edit: &AccessEdit) -> Result<()> {
        if self.feature_version < SINCE_FEATURE_VERSION {
            return Err(Code::Unsupported.error(
                "roles and grants are not supported until the cluster's upgrade is over: run FINISH UPGRADE",
            ));
        }
        match edit {
            AccessEdit::CreateRole(name) => self.access_mut().create_role(name)?,
            AccessEdit::AlterRole(name, change) => self.access_mut().role_mut(name)?.apply(change),
            AccessEdit::DropRole(name) => self.drop_role(name)?,
            AccessEdit::Membership { group, member, is_granted } => {
                self.access_mut().set_membership(group, member, *is_granted)?
            }
            AccessEdit::Grant { object, creator, grantee, privileges, is_granted } => {
                self.access.check_grantee(grantee)?;
                self.change_acl(object, |acl| match creator {
                    Some(creator) => grant(
                        acl.defaults.entry(creator.clone()).or_default(),
                        grantee,
                        *privileges,
                        *is_granted,
                    ),
                    None => {
                        grant(&mut acl.grants, grantee, *privileges, *is_granted);
                        // As in PostgreSQL, what is revoked on a table is revoked on its columns too.
                        for grants in acl.columns.values_mut().filter(|_| !is_granted) {
                            grant(grants, grantee, *privileges, false);
                        }
                    }
                })
            }
            AccessEdit::GrantOnPlace { place, grantee, privileges, is_granted } => {
                self.access.check_grantee(grantee)?;
                let places = &mut self.access_mut().places;
                grant(places.entry(place.clone()).or_default(), grantee, *privileges, *is_granted);
                places.retain(|_, grants| !grants.is_empty());
            }
            AccessEdit::GrantOnColumns { table, columns, grantee, privileges, is_granted } => {
                self.access.check_grantee(grantee)?;
                self.change_acl(&Object::Table(*table), |acl| {
                    for column in columns {
                        grant(acl.columns.entry(*column).or_default(), grantee, *privileges, *is_granted);
                    }
                })
            }
            AccessEdit::RowSecurity { table, is_enabled, is_forced } => {
                self.change_row_security(*table, |it| {
                    it.is_enabled = is_enabled.unwrap_or(it.is_enabled);
                    it.is_forced = is_forced.unwrap_or(it.is_forced);
                })
            }
            AccessEdit::Policy { table, name, policy: Some(policy) } => {
                policy.roles.iter().try_for_each(|role| self.access.check_grantee(role))?;
                self.change_row_security(*table, |it| _ = it.policies.insert(name.clone(), policy.clone()))
            }
            AccessEdit::Policy { table, name, policy: None } => {
                self.change_row_security(*table, |it| _ = it.policies.remove(name))
            }
            AccessEdit::Owner { object, owner } => {
                owner.iter().try_for_each(|owner| self.access.check_role(owner))?;
                self.change_acl(object, |acl| (acl.owner, acl.is_closed) = (owner.clone(), false))
            }
            AccessEdit::Created { table, creator, owner } => {
                owner.iter().try_for_each(|owner| self.access.check_role(owner))?;
                let schema = self.table(*table).map(|state| self.access.schema(state.table.schema_name()));
                let grants =
                    schema.and_then(|schema| schema.defaults.get(creator)).cloned().unwrap_or_default();
                self.change_acl(&Object::Table(*table), |acl| {
                    (acl.owner, acl.grants) = (owner.clone(), grants)
                })
            }
            AccessEdit::Restore { object, acl } => {
                let mut restored = acl.clone();
                restored.retain_roles(|name| name == EVERYONE || self.access.roles.contains_key(name));
                self.change_acl(object, |acl| *acl = restored)
            }
            AccessEdit::CreateResourceGroup(name) => self.access_mut().create_resource_group(name)?,
            AccessEdit::AlterResourceGroup(name, limits) => {
                self.access_mut().alter_resource_group(name, limits)?
            }
            AccessEdit::DropResourceGroup(name) => self.access_mut().drop_resource_group(name)?,
            AccessEdit::RoleSetting { role, name, value } => {
                self.access_mut().set_for_role(role, name, value.as_deref())?
            }
        }
        Ok(())
    }

    /// What TRUNCATE puts in a table's place has the same owner and grants, and its columns the same past.
    pub(crate) fn copy_acl(&mut self, old: TableId, new: TableId) {
        self.copy_former_names(old, new);
        if let Some(acl) = self.access.tables.get(&old).cloned() {
            self.access_mut().tables.insert(new, acl);
        }
    }

    /// Called after schemas were dropped, or tables forgotten.
    pub(crate) fn forget_acls(&mut self) {
        let Access { schemas, tables, .. } = &*self.access;
        let schemas = Vec::from_iter(schemas.keys().filter(|name| !self.has_schema(name)).cloned());
        let tables = Vec::from_iter(tables.keys().filter(|id| !self.retained.contains_key(*id)).copied());
        schemas.iter().for_each(|name| _ = self.access_mut().schemas.remove(name));
        tables.iter().for_each(|id| _ = self.access_mut().tables.remove(id));
    }

    fn access_mut(&mut self) -> &mut Access {
        Arc::make_mut(&mut self.access)
    }

    pub(crate) fn change_row_security(&mut self, table: TableId, change: impl FnOnce(&mut RowSecurity)) {
        self.change_acl(&Object::Table(table), |acl| {
            change(Arc::make_mut(acl.row_security.get_or_insert_default()));
            acl.row_security.take_if(|it| **it == RowSecurity::default());
        })
    }

    /// Of an object that is gone, there is nothing to change.
    fn change_acl(&mut self, object: &Object, change: impl FnOnce(&mut Acl)) {
        let mut acl = self.access.acl(object).clone();
        change(&mut acl);
        acl.columns.retain(|_, grants| !grants.is_empty());
        match object {
            Object::Database => self.access_mut().database = acl,
            Object::Schema(name) if self.has_schema(name) => {
                _ = self.access_mut().schemas.insert(name.clone(), acl)
            }
            Object::Table(id) if self.retained.contains_key(id) => {
                _ = self.access_mut().tables.insert(*id, acl)
            }
            _ => {}
        }
    }

    /// The dropped tables that it owned fall to the admins. So do its dropped views, but without their grants: an older
    /// transaction may still read one, and would do so with the admins' rights.
    fn drop_role(&mut self, name: &str) -> Result<()> {
        self.access.check_role(name)?;
        let is_its = |acl: &Acl| acl.owner.as_deref() == Some(name);
        let tables = self.tables.values().filter(|state| is_its(self.access.table(state.table.id)));
        let schemas = self.access.schemas.iter().filter(|(_, acl)| is_its(acl));
        let tables = tables.map(|state| format!("{} {}", state.table.kind(), state.table.name));
        if let Some(owned) = schemas.map(|(schema, _)| format!("schema {schema}")).chain(tables).next() {
            return Err(Code::DependentObjects.error(format!(
                "role {name} cannot be dropped, since it owns {owned}: use REASSIGN OWNED, or drop that"
            )));
        }
        // Its members would lose a restrictive policy unnoticed.
        for (table, security) in self.tables_with_policies() {
            if let Some((policy, _)) = security.policies.iter().find(|(_, it)| it.roles.contains(name)) {
                return Err(Code::DependentObjects.error(format!(
                    "role {name} cannot be dropped, since policy {policy} of table {} names it: alter or drop that",
                    table.name
                )));
            }
        }
        let dropped = self.retained.values().filter_map(|table| Some(&table.dropped.as_ref()?.1.table));
        let orphans = dropped.filter(|table| {
            self.feature_version >= ORPHANS_SINCE_FEATURE_VERSION
                && table.kind() != RelationKind::Table
                && is_its(self.access.table(table.id))
        });
        let orphans = Vec::from_iter(orphans.map(|view| view.id));
        let Access { roles, database, schemas, tables, settings, places, .. } = self.access_mut();
        orphans.iter().for_each(|view| _ = tables.remove(view));
        roles.remove(name);
        settings.remove(name);
        places.values_mut().for_each(|grants| _ = grants.remove(name));
        roles.values_mut().for_each(|role| _ = role.member_of.remove(name));
        for acl in schemas.values_mut().chain(tables.values_mut()).chain([database]) {
            acl.retain_roles(|role| role != name);
            acl.defaults.remove(name);
        }
        Ok(())
    }
}

impl Access {
    pub fn check_role(&self, name: &str) -> Result<()> {
        if self.roles.contains_key(name) { Ok(()) } else { Err(no_role(name)) }
    }

    fn check_grantee(&self, name: &str) -> Result<()> {
        if name == EVERYONE { Ok(()) } else { self.check_role(name) }
    }

    fn role_mut(&mut self, name: &str) -> Result<&mut Role> {
        self.roles.get_mut(name).ok_or_else(|| no_role(name))
    }

    fn create_role(&mut self, name: &str) -> Result<()> {
        if name == EVERYONE || name.starts_with("pg_") {
            return Err(Code::ReservedName.error(format!("role name \"{name}\" is reserved")));
        }
        if self.roles.contains_key(name) {
            return Err(Code::DuplicateObject.error(format!("role \"{name}\" already exists")));
        }
        if self.roles.len() >= ROLES_MAX {
            return Err(Code::TooComplex.error(format!("a cluster may have {ROLES_MAX} roles")));
        }
        self.roles_made += 1;
        self.roles.insert(name.to_owned(), Role { id: self.roles_made, ..Role::default() });
        Ok(())
    }

    fn set_membership(&mut self, group: &str, member: &str, is_granted: bool) -> Result<()> {
        if group != READ_ALL_DATA {
            self.check_role(group)?;
        }
        if is_granted && self.rights_of(group).is_in(member) {
            return Err(
                Code::InvalidStatement.error(format!("role \"{group}\" is a member of role \"{member}\""))
            );
        }
        let groups = &mut self.role_mut(member)?.member_of;
        _ = if is_granted { groups.insert(group.to_owned()) } else { groups.remove(group) };
        Ok(())
    }
}

impl Acl {
    fn retain_roles(&mut self, is_kept: impl Fn(&str) -> bool) {
        self.owner.take_if(|owner| !is_kept(owner));
        for grants in self.defaults.values_mut().chain(self.columns.values_mut()).chain([&mut self.grants]) {
            grants.retain(|grantee, _| is_kept(grantee));
        }
        if let Some(security) = &mut self.row_security {
            Arc::make_mut(security).policies.retain(|_, policy| {
                policy.roles.retain(|role| is_kept(role));
                !policy.roles.is_empty()
            });
        }
    }
}

fn grant(grants: &mut Grants, grantee: &str, privileges: Privileges, is_granted: bool) {
    let before = grants.remove(grantee).unwrap_or_default();
    let after = if is_granted { before | privileges } else { before.without(privileges) };
    grants.extend((after != Privileges::NONE).then(|| (grantee.to_owned(), after)));
}

fn no_role(name: &str) -> Error {
    Code::UndefinedObject.error(format!("role \"{name}\" does not exist"))
}
