//! Nodes' health and metrics: serving a worker's, and reading anybody's.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::body::Body;
use axum::http::StatusCode;
use berth_rpc::Unauthenticated;
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;

const TIMEOUT: Duration = Duration::from_secs(3);
const BODY_BYTES_MAX: usize = 16 << 20;
/// The least that hyper allows. No request here has a body, or more than a few headers.
const BUFFER_BYTES_MAX: usize = 8 << 10;
/// One request's whole time, which also ends a client that does not read its reply.
const CONNECTION_LIFE_MAX: Duration = Duration::from_secs(10);

/// Serves routes that need no login, so that no number of silent connections keeps a probe out.
pub async fn serve(listener: TcpListener, routes: axum::Router) {
    let (unauthenticated, mut builder) =
        (Unauthenticated::default(), Builder::new(TokioExecutor::new()).http1_only());
    builder.http1().keep_alive(false).max_buf_size(BUFFER_BYTES_MAX);
    loop {
        let Ok((socket, client)) = listener.accept().await else {
            // Out of file descriptors.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let pending = unauthenticated.admit(client.ip()).await;
        let (builder, service) = (builder.clone(), TowerToHyperService::new(routes.clone()));
        tokio::spawn(async move {
            let serving = builder.serve_connection(TokioIo::new(socket), service);
            pending.unless_evicted(tokio::time::timeout(CONNECTION_LIFE_MAX, serving)).await;
        });
    }
}

pub async fn get(address: SocketAddr, path: &str) -> Result<(StatusCode, String)> {
    let exchange = async {
        let client = Client::builder(TokioExecutor::new()).build_http::<Body>();
        let (head, body) = client.get(format!("http://{address}{path}").parse()?).await?.into_parts();
        let body = axum::body::to_bytes(Body::new(body), BODY_BYTES_MAX).await?;
        Ok((head.status, String::from_utf8_lossy(&body).into_owned()))
    };
    tokio::time::timeout(TIMEOUT, exchange).await.context("no answer")?
}

/// Fails with the node's own reason, if it gives one.
pub async fn check_health(address: SocketAddr) -> Result<()> {
    health(address).await.map(drop)
}

/// The same, with what a healthy node says: `ok`, unless it is drained.
pub async fn health(address: SocketAddr) -> Result<String> {
    let (status, body) = get(address, "/healthz").await?;
    anyhow::ensure!(status.is_success(), "{}", body.trim());
    Ok(body.trim().to_owned())
}
