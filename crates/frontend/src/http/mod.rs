//! The HTTP port: health and metrics for anyone; SQL, plans, Flight SQL and the console after a login.

mod api;
mod listener;

use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRequestParts, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{Extensions, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use berth_plan::{Code, Error, Result};
use serde_json::json;

use crate::Frontend;
use crate::users::Login;

pub const REQUEST_BYTES_MAX: usize = 16 << 20;

pub fn routes() -> Router<Arc<Frontend>> {
    Router::new()
        .route("/healthz", get(health))
        .route("/metrics", get(metrics))
        .route("/v1/sql", post(api::sql))
        .route("/v1/plans", post(api::plan))
}

impl Frontend {
    /// By the header `Authorization`: a name and a password, or a token from Flight's handshake.
    pub(crate) fn log_in(&self, header: Option<&[u8]>, request: &Extensions) -> Result<Login> {
        let header = header.and_then(|value| std::str::from_utf8(value).ok()).unwrap_or_default();
        let (scheme, secret) = header.split_once(' ').unwrap_or_default();
        let basic = BASE64_STANDARD_NO_PAD
            .decode(secret.trim_end_matches('='))
            .ok()
            .and_then(|bytes| String::from_utf8(bytes).ok());
        let basic = basic
            .as_ref()
            .and_then(|text| text.split_once(':'))
            .filter(|_| scheme.eq_ignore_ascii_case("basic"));
        if let Some(login) = self.users.trusted(basic.map_or("admin", |(name, _)| name)) {
            return Ok(login);
        }
        if request.get::<listener::Exposed>().is_some() {
            return Err(Code::BadLogin.error("this coordinator needs TLS: use https:// or grpc+tls://"));
        }
        match basic {
            Some((name, password)) => self.users.check_password(name, password),
            None if scheme.eq_ignore_ascii_case("bearer") => self.users.check_token(secret),
            None => Err(Code::BadLogin.error("log in with a name and a password, by basic authentication")),
        }
    }
}

impl FromRequestParts<Arc<Frontend>> for Login {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, frontend: &Arc<Frontend>) -> Result<Login, Failure> {
        Ok(frontend
            .log_in(parts.headers.get(AUTHORIZATION).map(|value| value.as_bytes()), &parts.extensions)?)
    }
}

/// An error as JSON. It never asks for a login, so that no browser keeps a password and sends it unasked.
pub struct Failure(Error);

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let Error { code, message } = self.0;
        let status = match code {
            Code::BadLogin => StatusCode::UNAUTHORIZED,
            Code::Forbidden => StatusCode::FORBIDDEN,
            Code::Busy => StatusCode::TOO_MANY_REQUESTS,
            Code::Unavailable | Code::Stopping => StatusCode::SERVICE_UNAVAILABLE,
            Code::Conflict => StatusCode::CONFLICT,
            Code::DiskFull => StatusCode::INSUFFICIENT_STORAGE,
            Code::Internal | Code::OutcomeUnknown => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::BAD_REQUEST,
        };
        (status, axum::Json(json!({"error": {"sqlstate": code.sqlstate(), "message": message}})))
            .into_response()
    }
}

async fn health(State(frontend): State<Arc<Frontend>>) -> impl IntoResponse {
    match frontend.coordinator.ready() {
        Ok(()) => (StatusCode::OK, "ok\n".to_owned()),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")),
    }
}

async fn metrics(State(frontend): State<Arc<Frontend>>) -> impl IntoResponse {
    ([(CONTENT_TYPE, berth_telemetry::CONTENT_TYPE)], frontend.coordinator.metrics())
}
