//! SET ROLE. The role is a setting, so transactions and savepoints undo it like any other.
//!
//! Invariant: the setting gives no rights by itself. Before each statement the session's user is found to be a member still.

use berth_binder::parse::skim;
use berth_catalog::{Principal, Privileges, Snapshot};
use berth_types::{Code, Result};

use super::Session;
use super::schemas::is_reserved;
use crate::introspection::lists_tables;
use crate::settings::ROLE;
use crate::sql::{Query, Reads, Statement};
use crate::users::{Login, Role};

/// Whether it may look a name up on the search path. Others must work while the catalog is down.
fn may_search(statement: &Statement) -> bool {
    match statement {
        Statement::Query(Query { reads: Reads::SystemTables, text, .. }) => lists_tables(text),
        Statement::Query(Query { text, .. }) => {
            skim::lexemes(text).any(|(word, _)| word.name().is_some_and(|it| it == "from" || it == "table"))
        }
        Statement::Set { .. }
        | Statement::SetDefaultModes(_)
        | Statement::ResetAll
        | Statement::Show(_)
        | Statement::Fetch { .. }
        | Statement::Move { .. }
        | Statement::Close(_)
        | Statement::Deallocate(_)
        | Statement::Idle(_)
        | Statement::CancelQuery(_) => false,
        _ => true,
    }
}

impl Session {
    /// Takes the rights of the role that the settings name, or else those of the session's user.
    pub fn assume_role(&mut self, snapshot: &Snapshot) -> Result<()> {
        self.user = self.login_as(None, snapshot)?;
        self.login = match self.settings.role() {
            Some(role) => self.login_as(Some(role), snapshot)?,
            None => self.user.clone(),
        };
        self.settings.follow(&self.login);
        self.skip_unusable_schemas();
        Ok(())
    }

    /// As in PostgreSQL, names are not looked for in a schema that the role may not use. A lone schema stays, since its
    /// refusal says more than a missing table would.
    pub fn skip_unusable_schemas(&mut self) {
        let Some(principal) =
            self.login.principal.as_ref().filter(|_| self.settings.listed_schemas().len() > 1)
        else {
            return self.settings.search_only(|_| true);
        };
        // If the edits or the role no longer stand, the statement says so.
        let edited = self.frontend.coordinator.catalog().cached().as_edited(self.edits()).ok();
        let rights = edited.as_ref().and_then(|edited| Some((edited, edited.access.rights(principal).ok()?)));
        self.settings.search_only(|schema| {
            rights.as_ref().is_none_or(|(edited, rights)| {
                is_reserved(schema)
                    || !edited.has_schema(schema)
                    || rights.check_schema(schema, Privileges::USAGE).is_ok()
            })
        });
    }

    /// One may just have been granted through another coordinator, by which a name would mean another table.
    pub(super) async fn confirm_skipped_schemas(&mut self, statement: &Statement) -> Result<()> {
        if self.settings.skips_schemas() && may_search(statement) {
            self.frontend.coordinator.catalog().sync().await?;
            self.skip_unusable_schemas();
        }
        Ok(())
    }

    /// After the settings have changed, for what a protocol asks between two statements.
    pub(super) fn follow_role(&mut self) {
        if *self.settings.role().unwrap_or(&self.user.name) != *self.login.name {
            // The next statement reports what is wrong.
            _ = self.assume_role(&self.frontend.coordinator.catalog().cached());
        }
        self.skip_unusable_schemas();
    }

    pub(super) fn login_as(&self, role: Option<&str>, snapshot: &Snapshot) -> Result<Login> {
        let rights = self.user.principal.as_ref().map(|it| snapshot.access.rights(it)).transpose()?;
        let own = rights.as_ref().map_or(self.user.role, |rights| Role::of(rights.is_admin));
        let Some(name) = role.filter(|name| !["none", &self.user.name].contains(name)) else {
            return Ok(Login { role: own, ..self.user.clone() });
        };
        let denied = || Code::Forbidden.error(format!("permission denied to set role \"{name}\""));
        if self.frontend.users.is_in_file(name) {
            return Err(denied());
        }
        let missing =
            || Code::InvalidSetting.error(format!("role \"{name}\" does not exist, or is not committed"));
        let role = snapshot.access.roles.get(name).ok_or_else(missing)?;
        // An admin's members are no admins, and do not become one in this way.
        if own != Role::Admin && (role.is_admin || !rights.is_some_and(|rights| rights.is_in(name))) {
            return Err(denied());
        }
        let set_by = self.user.principal.as_ref().filter(|_| own != Role::Admin).map(|user| user.id);
        let principal = Principal { name: name.into(), id: role.id, set_by };
        Ok(Login { name: principal.name.clone(), role: Role::of(role.is_admin), principal: Some(principal) })
    }

    /// Where a statement names a role.
    pub(super) fn role_meant_by<'a>(&'a self, written: &'a str) -> &'a str {
        match written {
            "current_user" | "current_role" => &self.login.name,
            "session_user" => &self.user.name,
            other => other,
        }
    }

    /// As in PostgreSQL, it leaves the role as it is.
    pub(super) fn reset_all(&mut self) -> Result<()> {
        let now = self.settings.get(ROLE)?;
        let lasting = self.transaction.settings_after.as_ref().unwrap_or(&self.settings).get(ROLE)?;
        self.reset_settings()?;
        for (role, is_local) in [(lasting, false), (now, true)] {
            if self.settings.get(ROLE)? != role {
                self.set(ROLE, Some(&role), is_local)?;
            }
        }
        Ok(())
    }
}
