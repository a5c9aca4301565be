//! Who sent a request, by its header `Authorization`: a name and a password, or a token that was given for them.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::Extensions;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use berth_plan::{Code, Result};

use super::Failure;
use super::listener::Exposed;
use crate::Frontend;
use crate::users::Login;

impl Frontend {
    pub(crate) fn log_in(&self, header: Option<&[u8]>, request: &Extensions) -> Result<Login> {
        let header = header.and_then(|value| std::str::from_utf8(value).ok()).unwrap_or_default();
        let (scheme, secret) = header.split_once(' ').unwrap_or_default();
        let basic = if scheme.eq_ignore_ascii_case("basic") { name_and_password(secret) } else { None };
        if let Some(login) = self.users.trusted(basic.as_ref().map_or("admin", |(name, _)| name)) {
            return Ok(login);
        }
        if request.get::<Exposed>().is_some() {
            return Err(Code::BadLogin.error("this coordinator needs TLS: use https:// or grpc+tls://"));
        }
        match basic {
            Some((name, password)) => self.users.check_password(&name, &password),
            None if scheme.eq_ignore_ascii_case("bearer") => self.users.check_token(secret),
            None => Err(Code::BadLogin.error("log in with a name and a password, by basic authentication")),
        }
    }
}

/// Some Flight clients leave out the padding.
fn name_and_password(base64: &str) -> Option<(String, String)> {
    let text = String::from_utf8(BASE64_STANDARD_NO_PAD.decode(base64.trim_end_matches('=')).ok()?).ok()?;
    let (name, password) = text.split_once(':')?;
    Some((name.to_owned(), password.to_owned()))
}

impl FromRequestParts<Arc<Frontend>> for Login {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, frontend: &Arc<Frontend>) -> Result<Login, Failure> {
        let header = parts.headers.get(AUTHORIZATION).map(|value| value.as_bytes());
        Ok(frontend.log_in(header, &parts.extensions)?)
    }
}
