//! Who sent a request, by its header `Authorization`: a name and a password, or a token that was given for them.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Query, Request, State};
use axum::http::Extensions;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use berth_types::{Code, Error, Name, Result};

use super::bodies::Upload;
use super::listener::Client;
use super::{Failure, grpc_status};
use crate::Frontend;
use crate::users::Login;

/// A request's headers, its session and its task. This also bounds the streams of HTTP/2 connections.
const REQUEST_OVERHEAD_BYTES: usize = 32 << 10;

/// The token that a request logged in with.
#[derive(Clone)]
struct Bearer(String);

impl Frontend {
    /// Only a password buys a new one, which would outlive the old one's logout and its hours.
    pub(crate) async fn token_for(&self, request: &Extensions) -> Result<String> {
        match request.get() {
            Some(Bearer(token)) => Ok(token.clone()),
            None => self.users.token(&Login::of(request)?).await,
        }
    }

    async fn log_in(&self, head: &mut Parts, client: &Client) -> Result<Login> {
        let _waiting = client.wait_to_log_in(head).await?;
        let header = head.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let (scheme, secret) = header.unwrap_or_default().split_once(' ').unwrap_or_default();
        let basic = if scheme.eq_ignore_ascii_case("basic") { name_and_password(secret) } else { None };
        if let Some(login) = self.users.trusted(basic.as_ref().map_or("admin", |(name, _)| name)) {
            return Ok(login);
        }
        if client.is_exposed {
            return Err(Code::BadLogin.error("this coordinator needs TLS: use https:// or grpc+tls://"));
        }
        match basic {
            Some((name, password)) => {
                if self.users.providers.takes_as_token(&password) {
                    head.extensions.insert(Bearer(password.clone()));
                }
                self.users.check_password(&name, &password, client.address).await
            }
            None if scheme.eq_ignore_ascii_case("bearer") => {
                head.extensions.insert(Bearer(secret.to_owned()));
                match self.users.providers.takes_as_token(secret) {
                    true => self.users.check_provided(None, secret, client.address).await,
                    false => self.users.check_token(secret, client.address).await,
                }
            }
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

/// Neither protocol has a field for a database. Clients name one in a header, or in the address.
fn check_database(head: &Parts) -> Result<()> {
    let Query(in_address) = Query::<Vec<(String, String)>>::try_from_uri(&head.uri)
        .map_err(|rejection| Code::InvalidSetting.error(rejection.body_text()))?;
    let in_address = in_address.iter().map(|(key, value)| (key.as_str(), value.as_bytes()));
    let in_headers = head.headers.iter().map(|(key, value)| (key.as_str(), value.as_bytes()));
    in_headers
        .chain(in_address)
        .filter(|(key, name)| ["catalog", "database", "dbname"].contains(key) && !name.is_empty())
        .try_for_each(|(_, name)| Name::check_database(&String::from_utf8_lossy(name)))
}

/// Middleware for every route that reads a body. It puts the [`Login`] in the request's extensions.
pub async fn require_login(State(frontend): State<Arc<Frontend>>, request: Request, next: Next) -> Response {
    let (mut head, body) = request.into_parts();
    let is_grpc = head.uri.path().starts_with("/arrow.flight.");
    let answering = async {
        let client =
            head.extensions.get::<Arc<Client>>().expect("the listener describes every client").clone();
        let login = frontend.log_in(&mut head, &client).await?;
        check_database(&head)?;
        client.logged_in(&frontend, &login)?;
        let charge = frontend.coordinator.quota(&login.name).charge(REQUEST_OVERHEAD_BYTES)?;
        let (body, upload) = Upload::charge(body, charge);
        head.extensions.insert(login);
        let response = next.run(Request::from_parts(head, body)).await;
        upload.refusal().map_or(Ok(response), Err)
    };
    answering.await.unwrap_or_else(|error| match is_grpc {
        true => grpc_status(error).into_http(),
        false => Failure(error).into_response(),
    })
}

impl FromRequestParts<Arc<Frontend>> for Login {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Frontend>) -> Result<Login, Failure> {
        Ok(Login::of(&parts.extensions)?)
    }
}

impl Login {
    pub(crate) fn of(request: &Extensions) -> Result<Login> {
        request.get().cloned().ok_or_else(|| Error::internal("a route does not require a login"))
    }
}
