//! Asks an LDAP directory or an OIDC provider who a user is.
//!
//! Each check gives None for a wrong password or token, and an error if the provider cannot say. Callers bound its time.

mod ldap;
mod oidc;
mod person;

pub use ldap::Directory;
pub use oidc::{Issuer, IssuerConfig, is_token};
pub use person::Person;
pub use reqwest::Url;

/// Only such a provider is spoken to without TLS.
fn is_on_this_machine(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host.parse::<std::net::IpAddr>().is_ok_and(|address| address.is_loopback())
}
