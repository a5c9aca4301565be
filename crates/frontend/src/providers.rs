//! Logins that an LDAP directory or an OIDC issuer vouches for.
//!
//! Each such user is a role, which is made at the first login, and whose groups follow the provider's at every login. A direct
//! member of [`LDAP`] or [`OIDC`] logs in only through that provider, and a provider opens no other role.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use berth_catalog::{Access, AccessEdit, Edit, Role, RoleChange};
use berth_coordinator::Coordinator;
use berth_identity::{Directory, Issuer, IssuerConfig, Person, is_token};
use berth_types::{Code, Result};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;

use crate::audit;

const LDAP: &str = "berth_ldap";
const OIDC: &str = "berth_oidc";
pub const WAIT_MAX: Duration = Duration::from_secs(4);
const BINDS_AT_ONCE: usize = 64;

#[derive(Clone, Default)]
pub struct ProvidersConfig {
    pub directory: Option<Directory>,
    pub issuer: Option<IssuerConfig>,
    /// A provider's group, and a role that its members are granted.
    pub group_roles: Vec<(String, String)>,
}

pub struct Providers {
    directory: Option<Directory>,
    issuer: Option<Issuer>,
    group_roles: Vec<(String, String)>,
    /// Names that no provider's user may have.
    reserved: BTreeSet<String>,
    coordinator: Arc<Coordinator>,
    binds: Semaphore,
    /// A pool opens many connections at once, of which only the first should commit.
    enrolling: Mutex<()>,
}

/// Whether it is a provider's user, so that no password of its own counts.
pub fn is_provided(role: &Role) -> bool {
    role.member_of.contains(LDAP) || role.member_of.contains(OIDC)
}

/// To follow `edits`. A role that leaves its provider loses its password, which it may have given itself.
pub fn passwords_to_clear(edits: &[AccessEdit], access: &Access) -> Vec<AccessEdit> {
    let leaves = |name: &str, provider: &str| {
        edits.iter().any(|edit| match edit {
            AccessEdit::Membership { group, member, is_granted: false } => {
                group == provider && member == name
            }
            AccessEdit::DropRole(group) => group == provider,
            _ => false,
        })
    };
    let leavers = access.roles.iter().filter(|(name, role)| {
        [LDAP, OIDC].into_iter().any(|provider| role.member_of.contains(provider) && leaves(name, provider))
            && !edits.contains(&AccessEdit::DropRole((*name).clone()))
    });
    let cleared = RoleChange { verifier: Some(String::new()), ..RoleChange::default() };
    leavers.map(|(name, _)| AccessEdit::AlterRole(name.clone(), cleared.clone())).collect()
}

/// In SQL, as it must be to be locked out.
fn can_be_named(role: &str) -> bool {
    !role.is_empty() && !role.contains('\0') && berth_catalog::check_name_size(role).is_ok()
}

impl Providers {
    pub fn new(
        config: ProvidersConfig,
        of_file: impl Iterator<Item = String>,
        coordinator: Arc<Coordinator>,
    ) -> Result<Providers> {
        let ProvidersConfig { directory, issuer, group_roles } = config;
        let issuer = issuer.map(Issuer::new).transpose();
        let issuer = issuer.map_err(|error| Code::InvalidSetting.error(format!("oidc-issuer: {error:#}")))?;
        let (binds, enrolling) = (Semaphore::new(BINDS_AT_ONCE), Mutex::new(()));
        let reserved = of_file.chain([LDAP.into(), OIDC.into()]).collect();
        Ok(Providers { directory, issuer, group_roles, reserved, coordinator, binds, enrolling })
    }

    pub fn is_empty(&self) -> bool {
        self.directory.is_none() && self.issuer.is_none()
    }

    pub fn takes_as_token(&self, secret: &str) -> bool {
        self.issuer.is_some() && is_token(secret)
    }

    /// The name of the role that `secret` opens, if any. A token needs no `name`, but must be of one that is given.
    pub async fn check(&self, name: Option<&str>, secret: &str) -> Result<Option<String>> {
        let (provider, answer) = match (&self.issuer, &self.directory, name) {
            (Some(issuer), ..) if is_token(secret) => (OIDC, timeout(WAIT_MAX, issuer.check(secret)).await),
            (_, Some(directory), Some(name)) => {
                let bind = async {
                    let _permit = self.binds.acquire().await;
                    directory.check(name, secret).await
                };
                (LDAP, timeout(WAIT_MAX, bind).await)
            }
            _ => return Ok(None),
        };
        let person = answer.map_err(Into::into).flatten().map_err(|error| {
            tracing::warn!(provider, error = format!("{error:#}"), "cannot check a login");
            Code::Unavailable
                .error("the identity provider cannot check logins now; the coordinator's log says why")
        })?;
        let Some(person) = person.filter(|person| name.is_none_or(|name| name == person.name)) else {
            return Ok(None);
        };
        Ok(self.enrol(&person, provider).await?.then_some(person.name))
    }

    /// Whether the person may log in.
    async fn enrol(&self, person: &Person, provider: &str) -> Result<bool> {
        let (catalog, mut turn, mut tries) = (self.coordinator.catalog(), None, 0);
        loop {
            let snapshot = catalog.sync().await?;
            let Some(edits) = self.edits_for(person, provider, &snapshot.access) else { return Ok(false) };
            if edits.is_empty() {
                return Ok(!self.roles_of(person, &snapshot.access).is_empty());
            }
            if turn.is_none() {
                turn = Some(self.enrolling.lock().await);
                continue;
            }
            let (changes, mut transaction) =
                (audit::describe(&edits, &snapshot), self.coordinator.writer().begin());
            edits.into_iter().for_each(|edit| transaction.edit(edit));
            let outcome = transaction.commit(pending()).await;
            audit::changes(provider, &changes, &outcome);
            // Another coordinator may have made the provider's group first, and then the role.
            tries += 1;
            if tries > 2 {
                return outcome.map(|_| !self.roles_of(person, &snapshot.access).is_empty());
            }
        }
    }

    fn roles_of(&self, person: &Person, access: &Access) -> BTreeSet<&str> {
        let mapped = self.group_roles.iter().filter(|(group, _)| person.groups.contains(group));
        mapped.map(|(_, role)| role.as_str()).filter(|role| access.roles.contains_key(*role)).collect()
    }

    /// What would bring the person's role up to date. None if they can have none.
    fn edits_for(&self, person: &Person, provider: &str, access: &Access) -> Option<Vec<Edit>> {
        let (name, wanted) = (&person.name, self.roles_of(person, access));
        let mapped = BTreeSet::from_iter(self.group_roles.iter().map(|(_, role)| role.as_str()));
        let membership = |group: &str, is_granted| AccessEdit::Membership {
            group: group.into(),
            member: name.clone(),
            is_granted,
        };
        let (role, mut edits) = (access.roles.get(name), Vec::new());
        match role {
            _ if mapped.contains(name.as_str()) || self.reserved.contains(name) => return None,
            Some(role) if role.member_of.contains(provider) => {}
            None if !wanted.is_empty() && can_be_named(name) => {
                edits.extend(
                    (!access.roles.contains_key(provider)).then(|| AccessEdit::CreateRole(provider.into())),
                );
                let login = RoleChange { can_login: Some(true), ..RoleChange::default() };
                edits.extend([
                    AccessEdit::CreateRole(name.clone()),
                    AccessEdit::AlterRole(name.clone(), login),
                ]);
                edits.push(membership(provider, true));
            }
            _ => return None,
        }
        let differs =
            |group: &&str| wanted.contains(group) != role.is_some_and(|it| it.member_of.contains(*group));
        edits.extend(
            mapped.into_iter().filter(differs).map(|group| membership(group, wanted.contains(group))),
        );
        Some(edits.into_iter().map(Edit::Access).collect())
    }
}
