//! A coordinator's settings for logins by LDAP and OIDC.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use berth_frontend::ProvidersConfig;
use berth_identity::{Directory, IssuerConfig, Url};

#[derive(clap::Args)]
#[group(id = "providers")]
#[command(next_help_heading = "Single sign-on")]
pub struct Args {
    /// The roles that members of the provider's groups get, each as GROUP=ROLE. Nobody else logs in through it
    #[arg(long, value_delimiter = ',', value_parser = group_role)]
    group_roles: Vec<(String, String)>,
    /// ldaps://HOST, or ldap://HOST for StartTLS
    #[arg(long)]
    ldap_url: Option<Url>,
    /// The DN under which users are, such as ou=people,dc=example,dc=com
    #[arg(long)]
    ldap_users: Option<String>,
    /// The DN under which groups are
    #[arg(long)]
    ldap_groups: Option<String>,
    /// The attribute with a user's name
    #[arg(long, default_value = "uid")]
    ldap_name_attribute: String,
    /// Who searches the directory [default: anonymous]
    #[arg(long)]
    ldap_bind_dn: Option<String>,
    /// A file with the password of --ldap-bind-dn
    #[arg(long)]
    pub ldap_bind_password_file: Option<PathBuf>,
    /// The issuer's URL, exactly as its tokens have it
    #[arg(long)]
    oidc_issuer: Option<String>,
    /// What a token's `aud` must contain
    #[arg(long)]
    oidc_audience: Option<String>,
    /// The claim with a user's name. Users must not be able to choose its value
    #[arg(long, default_value = "sub")]
    oidc_name_claim: String,
    /// The claim with a user's groups
    #[arg(long, default_value = "groups")]
    oidc_groups_claim: String,
}

impl Args {
    pub fn config(&self) -> Result<ProvidersConfig> {
        let directory = self.ldap_url.clone().map(|url| self.directory(url)).transpose()?;
        let issuer = self.oidc_issuer.clone().map(|url| self.issuer(url)).transpose()?;
        let has_provider = directory.is_some() || issuer.is_some();
        ensure!(
            has_provider != self.group_roles.is_empty(),
            "group-roles goes with ldap-url or oidc-issuer: set both or neither"
        );
        Ok(ProvidersConfig { directory, issuer, group_roles: self.group_roles.clone() })
    }

    fn directory(&self, url: Url) -> Result<Directory> {
        ensure!(
            matches!(url.scheme(), "ldap" | "ldaps") && url.has_host(),
            "ldap-url must be ldaps://HOST or ldap://HOST"
        );
        let searcher = |dn: String| {
            let file = self
                .ldap_bind_password_file
                .as_ref()
                .context("ldap-bind-dn needs ldap-bind-password-file")?;
            let text =
                std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
            anyhow::Ok((dn, text.lines().next().unwrap_or_default().to_owned()))
        };
        Ok(Directory {
            url,
            users: self.ldap_users.clone().context("ldap-url needs ldap-users")?,
            groups: self.ldap_groups.clone().context("ldap-url needs ldap-groups")?,
            name_attribute: self.ldap_name_attribute.clone(),
            searcher: self.ldap_bind_dn.clone().map(searcher).transpose()?,
        })
    }

    fn issuer(&self, url: String) -> Result<IssuerConfig> {
        Ok(IssuerConfig {
            url,
            audience: self.oidc_audience.clone().context("oidc-issuer needs oidc-audience")?,
            name_claim: self.oidc_name_claim.clone(),
            groups_claim: self.oidc_groups_claim.clone(),
        })
    }
}

fn group_role(text: &str) -> Result<(String, String)> {
    let (group, role) = text.rsplit_once('=').context("expected GROUP=ROLE")?;
    Ok((group.to_owned(), role.to_owned()))
}
