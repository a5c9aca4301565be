//! The console: pages that are built into the binary, and the JSON that they read.
//!
//! A page sends its token in a header. There is no cookie, so another site can do nothing in a user's name.

mod api;
mod tables;

use std::sync::Arc;

use axum::Router;
use axum::http::HeaderValue;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::{get, post};

use crate::Frontend;

/// Nothing from outside and nothing inline; and with trusted types, no string can become markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! assets {
    ($($media_type:literal: [$($name:literal),*]),*) => {
        &[$($((concat!("/console/", $name), $media_type, include_str!(concat!("assets/", $name)))),*),*]
    };
}

const ASSETS: &[(&str, &str, &str)] = assets! {
    "image/svg+xml": ["logo.svg"],
    "text/css; charset=utf-8": ["base.css", "cluster.css", "query.css"],
    "text/javascript; charset=utf-8": [
        "advice.js", "api.js", "attempts.js", "chart.js", "cluster.js", "dom.js", "findings.js", "format.js",
        "graph.js", "heat-map.js", "history.js", "login.js", "main.js", "queries.js", "query.js", "range.js",
        "reasons.js", "sql.js", "statements.js", "tables.js", "timeline.js"
    ]
};

pub fn api_routes() -> Router<Arc<Frontend>> {
    Router::new()
        .route("/console/api/login", post(api::login).delete(api::log_out))
        .route("/console/api/overview", get(api::overview))
        .route("/console/api/absent", get(api::absent))
        .route("/console/api/advice", get(api::advice))
        .route("/console/api/queries", get(api::queries))
        .route("/console/api/queries/{id}", get(api::query).delete(api::cancel))
        .route("/console/api/statements", get(api::statements))
        .route("/console/api/tables", get(tables::list))
        .layer(map_response(confine))
}

pub fn pages() -> Router<Arc<Frontend>> {
    let page = ("/", "text/html; charset=utf-8", include_str!("assets/index.html"));
    let mut router = Router::new();
    for &(path, media_type, text) in ASSETS.iter().chain([&page]) {
        router = router.route(path, get(([(CONTENT_TYPE, media_type)], text)));
    }
    router.layer(map_response(confine))
}

async fn confine(mut response: Response) -> Response {
    for (name, value) in [
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
        (CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
