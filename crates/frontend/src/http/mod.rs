//! The HTTP port: health and metrics for anyone; SQL, plans, Flight SQL and the console after a login.

mod api;
mod bodies;
mod listener;
mod login;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use berth_types::{Code, Error};
use serde_json::json;

use crate::Frontend;

pub use login::require_login;

pub const REQUEST_BYTES_MAX: usize = 16 << 20;
/// The name of the quota for all clients that have not logged in.
const ANONYMOUS: &str = "";

pub fn public_routes() -> Router<Arc<Frontend>> {
    Router::new().route("/healthz", get(health)).route("/metrics", get(metrics))
}

pub fn api_routes() -> Router<Arc<Frontend>> {
    Router::new().route("/v1/sql", post(api::sql)).route("/v1/plans", post(api::plan))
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
        let Error { code, message, .. } = self.0;
        let status = match code {
            Code::BadLogin => StatusCode::UNAUTHORIZED,
            Code::Forbidden => StatusCode::FORBIDDEN,
            Code::Busy | Code::TooManyConnections => StatusCode::TOO_MANY_REQUESTS,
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

pub fn grpc_status(Error { code, message, .. }: Error) -> tonic::Status {
    let grpc = match code {
        Code::BadLogin => tonic::Code::Unauthenticated,
        Code::Forbidden => tonic::Code::PermissionDenied,
        Code::UndefinedDatabase | Code::UndefinedTable | Code::UndefinedObject => tonic::Code::NotFound,
        Code::DuplicateTable => tonic::Code::AlreadyExists,
        Code::Unsupported => tonic::Code::Unimplemented,
        Code::Busy | Code::TooManyConnections | Code::DiskFull | Code::OutOfMemory => {
            tonic::Code::ResourceExhausted
        }
        Code::Cancelled => tonic::Code::Cancelled,
        Code::Unavailable | Code::Stopping => tonic::Code::Unavailable,
        Code::Conflict => tonic::Code::Aborted,
        Code::OutcomeUnknown => tonic::Code::Unknown,
        Code::Internal => tonic::Code::Internal,
        _ => tonic::Code::InvalidArgument,
    };
    // It travels in a header, whose size clients limit.
    tonic::Status::new(
        grpc,
        format!("{}: {}", code.sqlstate(), message.chars().take(2000).collect::<String>()),
    )
}

async fn health(State(frontend): State<Arc<Frontend>>) -> impl IntoResponse {
    match frontend.coordinator.ready() {
        Ok(()) => (StatusCode::OK, "ok\n".to_owned()),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")),
    }
}

async fn metrics(State(frontend): State<Arc<Frontend>>) -> Result<impl IntoResponse, Failure> {
    let text = frontend.coordinator.metrics().into_bytes();
    let charge = frontend.coordinator.quota(ANONYMOUS).charge(text.capacity())?;
    Ok(([(CONTENT_TYPE, berth_telemetry::CONTENT_TYPE)], bodies::charged_reply(text, charge)))
}
