//! HTTP: health and metrics for anyone.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;

use crate::Frontend;

impl Frontend {
    pub fn http(self: &Arc<Self>) -> Router {
        Router::new().route("/healthz", get(health)).route("/metrics", get(metrics)).with_state(self.clone())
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
