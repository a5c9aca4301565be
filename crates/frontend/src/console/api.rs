//! What the pages ask for. It changes with them, so other programs should read the `system` tables.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::Extensions;
use berth_coordinator::{Advice, Overview, Viewer, stopped_by};
use berth_protocol::coordinators::{Detail, FindQueries, QueryKind, QueryRecord, QueryState};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Frontend;
use crate::http::Failure;
use crate::introspection::sized_tables;
use crate::users::{Login, Role};

const QUERIES_LISTED: usize = 100;

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Search {
    kind: QueryKind,
    containing: String,
    mine: bool,
}

pub async fn login(
    State(frontend): State<Arc<Frontend>>,
    login: Login,
    request: Extensions,
) -> Result<Json<Value>, Failure> {
    let token = frontend.token_for(&request).await?;
    Ok(Json(json!({"name": &*login.name, "is_admin": login.role == Role::Admin, "token": token})))
}

pub async fn log_out(
    State(frontend): State<Arc<Frontend>>,
    Json(token): Json<String>,
) -> Result<Json<()>, Failure> {
    Ok(Json(frontend.users.revoke_token(&token).await?))
}

pub async fn overview(
    State(frontend): State<Arc<Frontend>>,
    login: Login,
) -> Result<Json<Overview>, Failure> {
    Ok(Json(frontend.coordinator.overview(login.principal.as_ref()).await?))
}

pub async fn absent(State(frontend): State<Arc<Frontend>>, _: Login) -> Json<Vec<String>> {
    Json(frontend.coordinator.absent_coordinators().await)
}

pub async fn advice(State(frontend): State<Arc<Frontend>>, login: Login) -> Result<Json<Value>, Failure> {
    let Advice { dashboards, mut proposals, mut summaries } =
        frontend.coordinator.advice(login.viewer()).await?;
    let snapshot = frontend.coordinator.catalog().cached();
    let is_seen = sized_tables(&login, &snapshot)?;
    proposals.retain(|each| is_seen(&each.table));
    summaries.retain(|each| is_seen(&each.table));
    let cpu_us: u64 = dashboards.iter().map(|each| each.cpu_us).sum();
    let listed = dashboards.iter().take(QUERIES_LISTED);
    let listed = listed.map(|each| {
        json!({
            "sql": &*each.sql, "user": each.user, "runs": each.runs, "cpu_us": each.cpu_us,
            "reused": each.reused, "has_varied": each.has_varied, "saved_us": each.saved_us, "unsummarised": each.unsummarised,
        })
    });
    Ok(Json(
        json!({"cpu_us": cpu_us, "dashboards": Value::from_iter(listed), "proposals": proposals, "summaries": summaries}),
    ))
}

pub async fn queries(
    State(frontend): State<Arc<Frontend>>,
    login: Login,
    Query(Search { kind, containing, mine }): Query<Search>,
) -> Json<Value> {
    let user = if mine { Some(login.own()) } else { login.viewer() };
    let find = FindQueries { user: Viewer::name(user), kind, containing, most: QUERIES_LISTED };
    Json(frontend.coordinator.find_queries(user, &find).await.iter().map(show).collect())
}

#[derive(Deserialize)]
pub struct Chosen {
    application: Option<String>,
}

pub async fn statements(
    State(frontend): State<Arc<Frontend>>,
    login: Login,
    Query(chosen): Query<Chosen>,
) -> Json<Value> {
    let (applications, statements) =
        frontend.coordinator.statistics(login.viewer(), chosen.application.as_deref()).await;
    Json(json!({"applications": applications, "statements": statements}))
}

/// Null if it is forgotten or another user's.
pub async fn query(
    State(frontend): State<Arc<Frontend>>,
    login: Login,
    Path(id): Path<String>,
) -> Result<Json<Value>, Failure> {
    let found = frontend.coordinator.queries(login.viewer(), Detail::Of(id.parse()?)).await;
    let members = frontend.coordinator.catalog().cached().workers.clone();
    let workers = members.iter().map(|member| json!({"name": member.name, "zone": member.zone_name}));
    let shown =
        found.first().map(|query| json!({"query": show(query), "workers": Value::from_iter(workers)}));
    Ok(Json(shown.into()))
}

/// False if it has ended or is another user's.
pub async fn cancel(
    State(frontend): State<Arc<Frontend>>,
    login: Login,
    Path(id): Path<String>,
) -> Result<Json<bool>, Failure> {
    Ok(Json(frontend.coordinator.cancel(&id, login.viewer()).await?))
}

fn show(query: &QueryRecord) -> Value {
    let mut shown = json!(query);
    shown["id"] = query.id.to_string().into();
    if let QueryState::Failed(error) = &query.state {
        shown["stopped_by"] = stopped_by(error).into();
    }
    shown
}
