//! Where the system under test is: from `berth up`'s file, or from the command line.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

#[derive(clap::Args)]
pub struct Options {
    /// The folder of a cluster that `berth up` started.
    #[arg(long)]
    cluster: Option<PathBuf>,
    /// Coordinators: postgres://..., or http://... for Trino.
    #[arg(long, value_delimiter = ',', env = "BERTH_URL", hide_env_values = true)]
    url: Vec<String>,
    /// HOST:PORT of each coordinator's /metrics, or the id of a local process.
    #[arg(long, value_delimiter = ',')]
    coordinator_metrics: Vec<String>,
    /// HOST:PORT of each worker's /metrics, or the id of a local process.
    #[arg(long, value_delimiter = ',')]
    worker_metrics: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Coordinator,
    Worker,
    Catalog,
}

/// An entry of cluster.json. Nodes named on the command line have only `http` or `pid`.
#[derive(Clone, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub pid: Option<i32>,
    pub http: Option<String>,
    pub host: Option<String>,
    url: Option<String>,
    #[serde(default)]
    pub argv: Vec<String>,
    #[serde(default)]
    pub data_dir: String,
}

#[derive(Default, Deserialize)]
pub struct Cluster {
    pub nodes: Vec<Node>,
    #[serde(skip)]
    pub urls: Vec<String>,
}

impl Options {
    pub fn cluster(&self) -> Result<Cluster> {
        let mut cluster = match &self.cluster {
            Some(dir) => {
                let path = dir.join("cluster.json");
                let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
                serde_json::from_slice(&text)?
            }
            None => Cluster::default(),
        };
        cluster.urls = cluster.nodes.iter().filter_map(|node| node.url.clone()).collect();
        if cluster.urls.is_empty() {
            cluster.urls.clone_from(&self.url);
        }
        ensure!(!cluster.urls.is_empty(), "name the cluster with --cluster or --url");
        let named = [(Role::Coordinator, &self.coordinator_metrics), (Role::Worker, &self.worker_metrics)];
        for (role, sources) in named {
            cluster.nodes.extend(sources.iter().map(|source| Node::metered(role, source)));
        }
        Ok(cluster)
    }
}

impl Node {
    fn metered(role: Role, source: &str) -> Self {
        let pid = source.parse().ok();
        let http = pid.is_none().then(|| format!("http://{}", source.trim_start_matches("http://")));
        Self {
            name: source.to_owned(),
            role,
            pid,
            http,
            host: None,
            url: None,
            argv: Vec::new(),
            data_dir: String::new(),
        }
    }
}
