//! A small child of an etcd member, which lives exactly as long. It does what the wrapper cannot once that
//! has become etcd: it has the learner promoted, and serves `/healthz` and `/metrics` as other nodes do.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::StatusCode;
use axum::routing::get;

use super::members::Members;
use super::{Args, RETRY};
use crate::http;

/// The probe of the member's last run may hold the port for a moment yet.
const BIND_TRIES: u32 = 25;

pub fn spawn() -> Result<()> {
    let mut argv = std::env::args_os();
    Command::new("/proc/self/exe")
        .arg0(argv.next().unwrap_or_default())
        .args(argv)
        .args(["--probe", "--exit-with", &std::process::id().to_string()])
        .stdin(Stdio::null())
        .spawn()
        .context("cannot start the member's probe")?;
    Ok(())
}

pub async fn run(args: &Args, members: Members) -> Result<()> {
    let members = Arc::new(members);
    tokio::join!(promote(&members), serve(args, members.clone())).1
}

async fn serve(args: &Args, members: Arc<Members>) -> Result<()> {
    let unavailable = |error: anyhow::Error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}\n"));
    let health = async move || {
        let voting = members.in_quorum(members.own()).await.context("not a voting member of a quorum");
        voting.map(|_| "ok\n").map_err(unavailable)
    };
    let etcd_metrics = SocketAddr::new(args.node.listen, args.metrics_port);
    let metrics = async move || http::get(etcd_metrics, "/metrics").await.map_err(unavailable);
    let routes = axum::Router::new().route("/healthz", get(health)).route("/metrics", get(metrics));
    let mut tries = 1..BIND_TRIES;
    let listener = loop {
        match args.node.bind(args.http_port, "--http-port") {
            Err(_) if tries.next().is_some() => tokio::time::sleep(RETRY).await,
            outcome => {
                break outcome.inspect_err(|error| tracing::error!(%error, "cannot serve /healthz"))?;
            }
        }
    };
    Ok(axum::serve(listener, routes).await?)
}

/// Returns once the member votes. It answers clients only after it has applied the log up to its own
/// arrival, and the leader refuses to promote it until it is close behind.
async fn promote(members: &Members) {
    const POLL: Duration = Duration::from_millis(100);
    loop {
        tokio::time::sleep(POLL).await;
        let Ok(status) = members.status(members.own()).await else { continue };
        if !status.is_learner() {
            if members.in_quorum(members.own()).await.is_ok() {
                tracing::info!("the member votes");
                return;
            }
        } else if let (Some(header), Some(mut quorum)) = (status.header(), members.quorum_of_others().await)
            && let Err(error) = quorum.member_promote(header.member_id()).await
        {
            tracing::debug!(%error, "not promoted yet");
        }
    }
}
