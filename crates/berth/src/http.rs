//! Reading a node's health and metrics.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::body::Body;
use axum::http::StatusCode;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;

const TIMEOUT: Duration = Duration::from_secs(3);
const BODY_BYTES_MAX: usize = 16 << 20;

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
    let (status, body) = get(address, "/healthz").await?;
    anyhow::ensure!(status.is_success(), "{}", body.trim());
    Ok(())
}
