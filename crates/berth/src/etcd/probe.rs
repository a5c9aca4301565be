//! A small child of an etcd member, which lives exactly as long. It does what the wrapper cannot once that
//! has become etcd: it has the learner promoted, and serves `/healthz` and `/metrics` as other nodes do.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::StatusCode;
use axum::routing::get;

use super::members::{Members, in_time};
use super::{Args, relay};
use crate::http;

/// Returns the address of its relay, if it is to have one. The listener is handed over as standard input.
pub fn spawn(with_relay: bool) -> Result<Option<SocketAddr>> {
    let relay = with_relay.then(|| TcpListener::bind((Ipv4Addr::LOCALHOST, 0))).transpose()?;
    let address = relay.as_ref().map(TcpListener::local_addr).transpose()?;
    let mut argv = std::env::args_os();
    Command::new("/proc/self/exe")
        .arg0(argv.next().unwrap_or_default())
        .args(argv)
        .args(["--probe", "--exit-with", &std::process::id().to_string()])
        .stdin(relay.map_or(Stdio::null(), |listener| OwnedFd::from(listener).into()))
        .spawn()
        .context("cannot start the member's probe")?;
    Ok(address)
}

pub async fn run(args: &Args, members: Members) -> Result<()> {
    let members = Arc::new(members);
    if args.relay {
        let listener = TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
        listener.set_nonblocking(true)?;
        tokio::spawn(relay::serve(listener.try_into()?, args.node.listen, members.clone()));
    }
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
    let listener = args.node.bind(args.http_port, "--http-port");
    let listener = listener.inspect_err(|error| tracing::error!(%error, "cannot serve /healthz"))?;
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
            && let Err(error) = in_time(quorum.member_promote(header.member_id())).await
        {
            tracing::debug!(%error, "not promoted yet");
        }
    }
}
