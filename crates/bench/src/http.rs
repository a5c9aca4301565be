//! Plain HTTP, for metrics, and for the engines that Berth is compared with.

use anyhow::{Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::http::request::Builder;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;

#[derive(Clone)]
pub struct Http(Client<HttpConnector, Full<Bytes>>);

impl Http {
    pub fn new() -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Self(Client::builder(TokioExecutor::new()).build(connector))
    }

    pub async fn send(&self, request: Builder, body: &str) -> Result<Bytes> {
        let response = self.0.request(request.body(Full::from(body.to_owned()))?).await?;
        ensure!(response.status().is_success(), "HTTP status {}", response.status());
        Ok(response.into_body().collect().await?.to_bytes())
    }
}
