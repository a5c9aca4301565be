//! What a worker shows without a login: identifiers and counts, never SQL or data.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use serde::Serialize;

use crate::Worker;
use crate::listing::{Entry, Kind};

#[derive(Serialize)]
struct Shown {
    query: String,
    fragment: u16,
    attempt: u32,
    #[serde(flatten)]
    kind: Kind,
}

impl Worker {
    pub fn http(self: &Arc<Self>) -> Router {
        Router::new()
            .route("/healthz", get(health))
            .route("/metrics", get(metrics))
            .route("/v1/instances", get(instances))
            .with_state(self.clone())
    }
}

async fn health(State(worker): State<Arc<Worker>>) -> (StatusCode, String) {
    if worker.resources.cpu.is_stuck(Instant::now()) {
        return (StatusCode::SERVICE_UNAVAILABLE, "all its threads for queries are stuck\n".into());
    }
    let replicas = &worker.resources.replicas;
    if let Err(error) = replicas.check_disk().and_then(|()| replicas.check_heartbeats()) {
        return (StatusCode::SERVICE_UNAVAILABLE, error.message + "\n");
    }
    // Still a success, since a rolling restart may go on past it.
    if let Some(why) = replicas.why_drained().filter(|_| replicas.has_caught_up()) {
        return (StatusCode::OK, why + "\n");
    }
    let (status, text) = match replicas.identity() {
        Some(_) if replicas.has_caught_up() => (StatusCode::OK, "ok\n"),
        Some(_) => (StatusCode::SERVICE_UNAVAILABLE, "fetching from its peers what its disk lacks\n"),
        None => (StatusCode::SERVICE_UNAVAILABLE, "no coordinator has let this worker join yet\n"),
    };
    (status, text.into())
}

async fn metrics(State(worker): State<Arc<Worker>>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, berth_telemetry::CONTENT_TYPE)], berth_telemetry::render(&worker.registry))
}

async fn instances(State(worker): State<Arc<Worker>>) -> Json<Vec<Shown>> {
    let show = |Entry { query, fragment, attempt, kind }| Shown {
        query: query.to_string(),
        fragment: fragment.0,
        attempt: attempt.0,
        kind,
    };
    Json(worker.listing.entries().into_iter().map(show).collect())
}
