//! Resource groups, and the settings of roles, one of which puts a role in a group.
//!
//! Invariant: the group that a role's settings name exists.

use berth_types::{Code, DEFAULT_GROUP, Error, Result, Share, ShareLimit, ShareLimits};

use crate::access::Access;

/// The setting.
pub const RESOURCE_GROUP: &str = "berth.resource_group";
/// Each has its own series of metrics.
const GROUPS_MAX: usize = 1000;
const NAME_BYTES_MAX: usize = 63;

impl Access {
    pub fn resource_group_of(&self, role: &str) -> Option<&str> {
        self.settings.get(role)?.get(RESOURCE_GROUP).map(String::as_str)
    }

    pub fn group_share(&self, name: &str) -> Result<Share> {
        Ok(Share::of_group(name, *self.resource_groups.get(name).ok_or_else(|| no_group(name))?))
    }

    pub fn group_shares(&self) -> impl Iterator<Item = (&str, Share)> {
        self.resource_groups.iter().map(|(name, limits)| (name.as_str(), Share::of_group(name, *limits)))
    }

    pub(crate) fn create_resource_group(&mut self, name: &str) -> Result<()> {
        if name == DEFAULT_GROUP {
            return Err(Code::ReservedName.error(format!("resource group name \"{name}\" is reserved")));
        }
        let is_plain = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-');
        if name.len() > NAME_BYTES_MAX || !name.bytes().all(is_plain) {
            return Err(Code::InvalidSetting.error(format!(
                "a resource group's name may have up to {NAME_BYTES_MAX} of a to z, 0 to 9, _ and -"
            )));
        }
        if self.resource_groups.contains_key(name) {
            return Err(Code::DuplicateObject.error(format!("resource group \"{name}\" already exists")));
        }
        if self.resource_groups.len() >= GROUPS_MAX {
            return Err(Code::TooComplex.error(format!("a cluster may have {GROUPS_MAX} resource groups")));
        }
        self.resource_groups.insert(name.to_owned(), ShareLimits::DEFAULT);
        Ok(())
    }

    pub(crate) fn alter_resource_group(&mut self, name: &str, limits: &[ShareLimit]) -> Result<()> {
        let group = self.resource_groups.get_mut(name).ok_or_else(|| no_group(name))?;
        limits.iter().for_each(|limit| group.set(*limit));
        Ok(())
    }

    pub(crate) fn drop_resource_group(&mut self, name: &str) -> Result<()> {
        if let Some(role) = self.settings.keys().find(|role| self.resource_group_of(role) == Some(name)) {
            return Err(Code::DependentObjects.error(format!(
                "resource group {name} cannot be dropped, since role {role} is in it: use ALTER ROLE ... RESET {RESOURCE_GROUP}"
            )));
        }
        self.resource_groups.remove(name).map(drop).ok_or_else(|| no_group(name))
    }

    pub(crate) fn set_for_role(&mut self, role: &str, name: &str, value: Option<&str>) -> Result<()> {
        if let (RESOURCE_GROUP, Some(group)) = (name, value) {
            self.group_share(group)?;
        }
        let own = self.settings.entry(role.to_owned()).or_default();
        match value {
            Some(value) => own.insert(name.to_owned(), value.to_owned()),
            None => own.remove(name),
        };
        if own.is_empty() {
            self.settings.remove(role);
        }
        Ok(())
    }
}

fn no_group(name: &str) -> Error {
    Code::UndefinedObject.error(format!("resource group \"{name}\" does not exist"))
}
