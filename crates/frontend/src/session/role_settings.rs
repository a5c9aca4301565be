//! `ALTER ROLE ... SET`: the settings that a role's sessions start with.

use berth_catalog::{AccessEdit, RESOURCE_GROUP, Snapshot};
use berth_coordinator::Coordinator;
use berth_types::{Code, Result};

use super::Session;
use crate::settings::{ISOLATION, ROLE, Settings, TRANSACTION_ISOLATION};
use crate::users::Login;

pub(super) fn at_login(coordinator: &Coordinator, login: &Login) -> Settings {
    let mut settings = Settings::new(login, coordinator.limits().statement_timeout);
    let snapshot = coordinator.catalog().cached();
    let own = snapshot.access.settings.get(&*login.name).into_iter().flatten();
    // The resource group is looked up for each query, so that a change reaches the sessions that are open.
    for (name, value) in own.filter(|(name, _)| *name != RESOURCE_GROUP) {
        if let Err(error) = settings.apply(name, value) {
            tracing::warn!(user = &*login.name, name, %error, "a role's setting is passed over");
        }
    }
    settings
}

impl Session {
    /// As in PostgreSQL, a role may change for itself whatever it could SET.
    pub(super) fn role_setting_edits(
        &self,
        role: &str,
        name: Option<&str>,
        value: Option<&str>,
        snapshot: &Snapshot,
    ) -> Result<Vec<AccessEdit>> {
        let role = self.role_meant_by(role);
        if *role != *self.login.name {
            self.check_admin("ALTER ROLE")?;
        }
        // One that has left the file may still have settings to take away.
        let has_left = value.is_none() && snapshot.access.settings.contains_key(role);
        if !self.frontend.users.is_in_file(role) && !has_left {
            snapshot.access.check_role(role)?;
        }
        let edit = |name: &str, value| AccessEdit::RoleSetting {
            role: role.to_owned(),
            name: name.to_owned(),
            value,
        };
        let Some(name) = name else {
            let names = snapshot.access.settings.get(role).into_iter().flat_map(|own| own.keys());
            let names = names.filter(|name| self.settings.check_may_set(name).is_ok());
            return Ok(names.map(|name| edit(name, None)).collect());
        };
        if name == TRANSACTION_ISOLATION {
            return Err(
                Code::InvalidSetting.error(format!("{name} lasts for one transaction: set {ISOLATION}"))
            );
        }
        if name == ROLE {
            return Err(Code::Unsupported.error("a role's sessions cannot start as another role"));
        }
        let mut trial = self.settings.clone();
        trial.check_may_set(name)?;
        value.iter().try_for_each(|value| trial.apply(name, value))?;
        let shown = trial.get(name)?;
        Ok(vec![edit(name, value.map(|value| if name == RESOURCE_GROUP { shown } else { value.to_owned() }))])
    }
}
