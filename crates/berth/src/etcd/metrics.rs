//! What a member's etcd says of itself, even without a quorum.

use std::net::SocketAddr;

use anyhow::{Context, Result};

use crate::http;

pub struct Metrics(String);

impl Metrics {
    pub async fn read(etcd_metrics: SocketAddr) -> Result<Metrics> {
        Ok(Metrics(http::get(etcd_metrics, "/metrics").await.context("its etcd is silent")?.1))
    }

    /// Of one without labels.
    pub fn value(&self, name: &str) -> Result<f64> {
        let value = self.0.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok());
        value.with_context(|| format!("its etcd does not give {name}"))
    }
}
