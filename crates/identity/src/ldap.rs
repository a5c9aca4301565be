//! Finds a user and their groups in a directory, and then binds as that user.

use anyhow::{Context, Result};
use ldap3::{Ldap, LdapConnAsync, LdapConnSettings, Scope, SearchEntry, ldap_escape};
use reqwest::Url;

use crate::Person;

const INVALID_CREDENTIALS: u32 = 49;

#[derive(Clone)]
pub struct Directory {
    /// `ldaps://`, or `ldap://` for StartTLS.
    pub url: Url,
    /// The DNs under which users and groups are searched for.
    pub users: String,
    pub groups: String,
    pub name_attribute: String,
    /// The DN and the password to search with. None searches anonymously.
    pub searcher: Option<(String, String)>,
}

impl Directory {
    pub async fn check(&self, name: &str, password: &str) -> Result<Option<Person>> {
        // A server may take that for an anonymous bind, and accept it.
        if password.is_empty() {
            return Ok(None);
        }
        let starts_tls = self.url.scheme() == "ldap" && !crate::is_on_this_machine(&self.url);
        let settings = LdapConnSettings::new().set_starttls(starts_tls);
        let (connection, mut ldap) = LdapConnAsync::from_url_with_settings(settings, &self.url).await?;
        // Dropping the set ends the connection, also when the caller gives up.
        let mut driver = tokio::task::JoinSet::new();
        driver.spawn(connection.drive());
        if let Some((dn, password)) = &self.searcher {
            ldap.simple_bind(dn, password).await?.success().context("cannot bind as ldap-bind-dn")?;
        }
        let (attribute, escaped) = (&self.name_attribute, ldap_escape(name));
        let found = search(&mut ldap, &self.users, &format!("({attribute}={escaped})"), attribute).await?;
        // Directories ignore case and spaces, and each spelling would be a role of its own.
        let dn = match &found[..] {
            [(dn, names)] if names.iter().any(|it| it == name) => dn,
            _ => return Ok(None),
        };
        let filter = format!("(|(member={0})(uniqueMember={0})(memberUid={escaped}))", ldap_escape(dn));
        let groups = search(&mut ldap, &self.groups, &filter, "cn").await?;
        let bound = ldap.simple_bind(dn, password).await?;
        if bound.rc == INVALID_CREDENTIALS {
            return Ok(None);
        }
        bound.success()?;
        let groups = groups.into_iter().flat_map(|(_, names)| names).collect();
        Ok(Some(Person { name: name.to_owned(), groups }))
    }
}

/// Each entry's DN, and its values of `attribute`.
async fn search(
    ldap: &mut Ldap,
    base: &str,
    filter: &str,
    attribute: &str,
) -> Result<Vec<(String, Vec<String>)>> {
    let found = ldap.search(base, Scope::Subtree, filter, [attribute]).await?.success();
    let (entries, _) = found.with_context(|| format!("cannot search {base}"))?;
    let entries = entries.into_iter().map(SearchEntry::construct);
    Ok(entries.map(|entry| (entry.dn, entry.attrs.into_values().flatten().collect())).collect())
}
